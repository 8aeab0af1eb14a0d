//! JSON converts to exactly the bytes that the SDK's own types have.

use probe::{Message, Op, script};
use serde_json::{Value, json};
use tess_cell::{Caller, CellId, Map, encode};
use tess_interface::{Interface, Plan, Schema, StoredMap, Type};

fn interface(crate_dir: &str) -> Interface {
    let wasm = tess_build::build_cell_once(format!("{}/../../{crate_dir}", env!("CARGO_MANIFEST_DIR")));
    Interface::of(&wasm.unwrap()).unwrap()
}

#[track_caller]
fn check(kind: &Type, json: Value, bytes: Vec<u8>) {
    assert_eq!(kind.encode(&json).unwrap(), bytes);
    assert_eq!(kind.decode(&bytes).unwrap(), json);
}

#[test]
fn the_counter_describes_itself() {
    let counter = interface("examples/counter");
    let add = counter.call("add").unwrap();
    assert_eq!(format!("{} -> {} or {}", add.args, add.reply, add.refusal), "{n: u64} -> u64 or never");
    assert_eq!(add.args.encode(&json!([5])).unwrap(), encode(&5u64));
    check(&counter.value("count").unwrap().value, json!(u64::MAX.to_string()), encode(&u64::MAX));
}

#[test]
fn refusals_and_maps_are_described() {
    let registry = interface("examples/registry");
    let taken = encode(&registry::Refusal::Taken { by: Caller::Client([0xab; 32]) });
    check(
        &registry.call("claim").unwrap().refusal,
        json!({"Taken": {"by": {"Client": "ab".repeat(32)}}}),
        taken,
    );

    let key = registry.map("owners").unwrap().encode_key(&json!("14C")).unwrap();
    assert_eq!(key, registry::OWNERS.key(&"14C".into()));
}

#[test]
fn nested_arguments_go_both_ways() {
    let call = Message::new(CellId { subnet: 1, tenant: 2, number: 3 }, "add", vec![9], 4);
    let json = json!({"ops": [
        "Spin",
        {"Put": ["00ff", ""]},
        {"Send": {"to": {"subnet": 1, "tenant": 2, "number": 3}, "method": "add", "args": "09", "tag": 4, "then": ""}},
    ]});
    let bytes = script(&[Op::Spin, Op::Put(vec![0, 0xff], vec![]), Op::Send(call)]);
    check(&interface("testing/cells/probe").call("run").unwrap().args, json, bytes);
}

#[test]
fn numbers_keep_their_signs_and_sizes() {
    let kind = Type::Tuple(vec![Type::I8, Type::I128, Type::F64, Type::Option(Type::Bool.into())]);
    let json = json!([-128, i128::MIN.to_string(), 0.5, true]);
    check(&kind, json, encode(&(-128i8, i128::MIN, 0.5f64, Some(true))));
}

#[test]
fn keys_are_those_of_the_sdk() {
    const MAP: Map<(i16, String, u64), ()> = Map::new("map");
    let key = Type::Tuple(vec![Type::I16, Type::String, Type::U64]);
    let map = StoredMap { name: "map".into(), key, value: Type::Tuple(vec![]) };
    let (json, stored) = (json!([-2, "a\0b", 7]), MAP.key(&(-2, "a\0b".into(), 7)));
    assert_eq!((map.encode_key(&json).unwrap(), map.decode_key(&stored).unwrap()), (stored, json));
}

#[test]
fn a_mistake_is_named_with_its_place() {
    let args = Type::Struct(vec![("seats".into(), Type::List(Type::U8.into()))]);
    let error = |json| args.encode(&json).unwrap_err().to_string();
    assert_eq!(error(json!({"seats": [1, 256]})), "seats: expected u8, but found 256");
    assert_eq!(error(json!({})), "seats: expected [u8], but found null");
    assert_eq!(
        error(json!({"seat": []})),
        r#"expected {seats: [u8]}, but found {"seat":[]}: there is no field `seat`"#
    );
}

#[test]
fn bytes_cannot_claim_endless_length() {
    assert!(Type::List(Type::Tuple(vec![]).into()).decode(&[0xff; 4]).is_err());
    assert!(Type::String.decode(&[0xff; 4]).is_err());
    assert!(Type::U8.decode(&[1, 2]).is_err());
}

/// Bug 145.
#[test]
fn what_is_there_never_looks_absent() {
    let option = |inner: Type| Type::Option(inner.into());
    check(&option(Type::Tuple(vec![])), json!({"Some": null}), encode(&Some(())));

    let nested = option(option(option(Type::U8)));
    check(&nested, Value::Null, vec![0]);
    check(&nested, json!({"Some": null}), vec![1, 0]);
    check(&nested, json!({"Some": {"Some": null}}), vec![1, 1, 0]);
    check(&nested, json!(7), vec![1, 1, 1, 7]);
    check(&option(Type::F64), json!("inf"), encode(&Some(f64::INFINITY)));
}

/// Bug 145.
#[test]
fn a_float_is_sent_as_it_was_written_or_refused() {
    for value in (1..40).map(|number| 100.0 * f64::from(number) / 7.0) {
        let json = serde_json::from_str(&value.to_string()).unwrap();
        assert_eq!(Type::F64.encode(&json).unwrap(), encode(&value), "{value}");
    }
    assert!(Type::F32.encode(&json!(1e40)).is_err());
}

/// The SDK of version 9 wrote its callees' items into `tess.named`, beside the cell's own.
#[test]
fn an_older_modules_item_is_compared_even_if_a_callees_has_its_name() {
    let line = |kind| format!(r#"{{"kind":"value","name":"a","value":"{kind}"}}"#);
    let schema = |sections: [(&str, String); 2]| {
        let sections = sections.map(|(name, text)| {
            [&[0, (1 + name.len() + text.len()) as u8, name.len() as u8], name.as_bytes(), text.as_bytes()]
                .concat()
        });
        Schema::of(&[&b"\0asm\x01\0\0\0"[..], &sections.concat()].concat())
    };
    let old = schema([("tess.interface", line("u64")), ("tess.named", line("bool") + &line("u64"))]);

    for (kind, obstacles) in [("u64", 0), ("i64", 1)] {
        let new = schema([
            ("tess.interface", line(kind)),
            ("tess.schema", r#"{"kind":"replaces","name":"old"}"#.into()),
        ]);
        assert_eq!(Plan::new(&old, "old", &new).unwrap().obstacles().count(), obstacles);
    }
}

/// Bug 1640.
#[test]
fn other_bytes_allow_no_more_items_that_take_none() {
    let kind = Type::Tuple(vec![Type::String, Type::List(Type::Tuple(Vec::new()).into())]);
    let decodes = |count: u32| kind.decode(&tess_cell::encode(&("x".repeat(8_000), count))).is_ok();

    assert_eq!([1_000, 1_000_000].map(decodes), [true, false]);
}

/// Bug 1785.
#[test]
fn fixed_numbers_are_written_as_version_13_wrote_them() {
    let (kind, bytes) =
        (Type::Tuple(vec![Type::U64, Type::I64, Type::F32]), encode(&(u64::MAX, i64::MIN, 0.1f32)));
    assert_eq!(
        kind.decode_with(&bytes, tess_interface::Numbers::Fixed).unwrap().to_string(),
        "[18446744073709551615,-9223372036854775808,0.10000000149011612]"
    );
}
