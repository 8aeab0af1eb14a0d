//! What tenants and operators write: modules, their interfaces, and a node's files.

use std::sync::Arc;

use tess_client::Verifier;
use tess_execution::sandbox::validate;
use tess_interface::{Interface, Item, Plan, Schema, Type, sections};
use tess_node::Config;
use tess_protocol::{Addresses, Network, decode, encode};

use super::fixed;
use crate::Target;
use crate::bench::{PROBE, key};

/// A little of each thing that a cell may have. A compiler's output would be mostly more of the same.
const MODULE: &str = r#"(module
    (import "tess" "get" (func $get (param i32 i32 i32 i32) (result i32)))
    (type $step (func (param i32) (result i32)))
    (memory 2) (table 2 funcref) (elem (i32.const 0) $double) (data (i32.const 64) "count")
    (global $top (mut i32) (i32.const 1024)) (global (export "__heap_base") i32 (i32.const 2048))
    (func $double (type $step) (i32.shl (local.get 0) (i32.const 1)))
    (func (export "init") (result i64) (memory.fill (i32.const 0) (i32.const 0) (i32.const 9)) (i64.const 1))
    (func (export "call:add") (result i64) (local i32 f64)
        (block (loop (br_table 0 1 (local.tee 0 (call_indirect (type $step) (local.get 0) (i32.const 0))))))
        (if (call $get (i32.const 64) (i32.const 5) (global.get $top) (memory.grow (i32.const 1)))
            (then (f64.store offset=8 (i32.const 0) (f64.sqrt (local.get 1))))
            (else (memory.copy (i32.const 0) (i32.const 8) (i32.trunc_sat_f64_s (local.get 1)))))
        (i64.load (i32.const 0))))"#;

pub(super) fn module() -> Box<dyn Target> {
    fixed(vec![wat::parse_str(MODULE).expect("the module is valid")], |input| validate(input).is_ok())
}

/// An input is a description, and some bytes to be shown as each of the types in it.
pub(super) fn interface() -> Box<dyn Target> {
    let items = Interface::of(&PROBE).expect("the SDK wrote it").items;
    let texts = items.iter().flat_map(serde_json::to_vec).filter(|text| text.len() < 1000);
    let values = [vec![0; 8], encode(&("name", 1u8, 2u64)), encode(&vec![(1u8, 2u8); 3])];
    let samples = texts.flat_map(|text| values.clone().map(|value| encode(&(&text, value))));
    fixed(samples.collect(), |input| {
        let Ok((text, bytes)) = decode::<(Vec<u8>, Vec<u8>)>(input) else { return false };
        let Ok(interface) = Interface::of(&with_section(b"\0asm\x01\0\0\0", "tess.interface", &text)) else {
            return false;
        };
        let show = |shape: &Type| _ = shape.decode(&bytes).and_then(|json| shape.encode(&json));
        for item in &interface.items {
            match item {
                Item::Init(it) | Item::Upgrade(it) | Item::Call(it) | Item::Answer(it) | Item::Timer(it) => {
                    [&it.args, &it.reply, &it.refusal].into_iter().for_each(show);
                }
                Item::Value(stored) => show(&stored.value),
                Item::Map(map) => {
                    show(&map.value);
                    _ = map
                        .decode_key(&[&map.prefix()[..], &bytes].concat())
                        .and_then(|it| map.encode_key(&it));
                }
            }
        }
        true
    })
}

/// An input is a section `tess.schema`. Upgrades are planned to and from a module that has it.
pub(super) fn schema() -> Box<dyn Target> {
    const LINES: &str = r#"{"kind":"map","name":"records","key":["u64",null],"value":["u16","u16"]}
        {"kind":"conversion","name":"b","after":"a","map":"records","from":["raw","raw"],"to":["u16","u16"]}
        {"kind":"conversion","name":"a","digests":"1f"} {"kind":"requires","name":"b","digests":"1f"}
        {"kind":"replaces","name":"old","after":"a"}"#;
    let exports = r#"(module (func (export "upgrade:a") (export "convert:b") (export "timer:wake")))"#;
    let (exports, probe) = (wat::parse_str(exports).expect("the module is valid"), Schema::of(&PROBE));
    let lines = sections(&PROBE, "tess.schema").flat_map(|text| text.split(|byte| *byte == b'\n'));
    let samples = lines.filter(|line| line.len() < 1000).chain([LINES.as_bytes()]).map(<[u8]>::to_vec);
    fixed(samples.collect(), move |input| {
        let schema = Schema::of(&with_section(&exports, "tess.schema", input));
        for (old, new) in [(&probe, &schema), (&schema, &probe), (&schema, &schema)] {
            if let Ok(plan) = Plan::new(old, "old", new) {
                plan.obstacles().chain(plan.leftovers()).for_each(drop);
                (0..plan.conversions.len()).for_each(|index| drop(plan.unconverted_at(index)));
            }
        }
        schema.flaw.is_none()
    })
}

fn with_section(module: &[u8], name: &str, text: &[u8]) -> Vec<u8> {
    let section = [&[name.len() as u8], name.as_bytes(), text].concat();
    let length = [0, 7, 14].map(|shift| (section.len() >> shift) as u8 | 0x80);
    [module, &[0], &length, &[0], &section].concat()
}

pub(super) fn network_file() -> Box<dyn Target> {
    let file = |(subnets, nodes)| {
        let network = Network::deal([3; 32], key(0).public(), subnets, nodes, |_| Addresses::default()).0;
        serde_json::to_vec(&network).expect("a network is plain data")
    };
    fixed([(1, 1), (2, 1), (1, 4)].map(file).into(), |input| {
        let Ok(network) = serde_json::from_slice::<Network>(input) else { return false };
        if network.validate().is_ok() {
            assert!(network.nodes().all(|node| network.member(node).is_some()));
        }
        // Checking a key takes as long as reading fifty files.
        if input.len().is_multiple_of(61) {
            _ = Verifier::new(Arc::new(network));
        }
        true
    })
}

pub(super) fn config() -> Box<dyn Target> {
    let lines =
        include_str!("../../../../crates/node/node.toml").lines().map(|line| line.trim_start_matches("# "));
    let settings: Vec<_> = lines.filter(|line| line.starts_with('[') || line.contains(" = ")).collect();
    fixed(vec![settings.join("\n").into(), settings[..3].join("\n").into()], |input| {
        toml::from_slice::<Config>(input).is_ok()
    })
}
