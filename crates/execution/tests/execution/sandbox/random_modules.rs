//! Modules from `wasm-smith`. `TESS_MODULES=N` tries more of them.

use arbitrary::Unstructured;
use tess_crypto::Hash;
use tess_execution::sandbox::{Ending, Run, validate};
use tess_protocol::Failure;

use super::rig::Rig;

const HANDLERS: [&str; 4] = ["a", "b", "c", "d"];

fn seeds() -> std::ops::Range<u64> {
    0..std::env::var("TESS_MODULES").map_or(300, |count| count.parse().unwrap())
}

fn noise(seed: u64, len: usize) -> Vec<u8> {
    (0u64..).flat_map(|block| Hash::of(&[seed, block].map(u64::to_le_bytes).concat()).0).take(len).collect()
}

fn random_module(seed: u64) -> Vec<u8> {
    let imports = r#"(module
        (import "tess" "get" (func (param i32 i32 i32 i32) (result i32)))
        (import "tess" "next" (func (param i32 i32 i32 i32) (result i64)))
        (import "tess" "put" (func (param i32 i32 i32 i32)))
        (import "tess" "log_text" (func (param i32 i32))))"#;
    let handlers = HANDLERS.map(|name| format!(r#"(func (export "call:{name}") (result i64) unreachable)"#));
    let config = wasm_smith::Config {
        available_imports: Some(wat::parse_str(imports).unwrap()),
        exports: Some(wat::parse_str(format!("(module {})", handlers.concat())).unwrap()),
        min_types: 4,
        min_funcs: 4,
        max_funcs: 12,
        max_instructions: 400,
        min_globals: 2,
        max_globals: 8,
        min_memories: 1,
        max_memory32_bytes: 3 << 16,
        max_table_elements: 64,
        max_element_segments: 1,
        // Half keep their accesses in bounds, and so get much further.
        disallow_traps: seed.is_multiple_of(2),
        allow_start_export: false,
        bulk_memory_enabled: false,
        custom_page_sizes_enabled: false,
        exceptions_enabled: false,
        extended_const_enabled: false,
        gc_enabled: false,
        memory64_enabled: false,
        multi_value_enabled: false,
        reference_types_enabled: false,
        simd_enabled: false,
        tail_call_enabled: false,
        threads_enabled: false,
        wide_arithmetic_enabled: false,
        ..Default::default()
    };
    let wasm =
        wasm_smith::Module::new(config, &mut Unstructured::new(&noise(seed, 20_000))).unwrap().to_bytes();
    with_a_window(&wasm)
}

/// Adds `__heap_base`, and a handler `look` that replies with a hash of all memory and integer globals.
fn with_a_window(wasm: &[u8]) -> Vec<u8> {
    let text = wasmprinter::print_bytes(wasm).unwrap();
    let mix = |value: &str| format!("(local.set 1 (i64.add (i64.mul (local.get 1) (i64.const 31)) {value}))");
    let globals = text.lines().filter(|line| line.starts_with("  (global")).enumerate();
    let globals = globals.map(|(index, line)| match line {
        _ if line.contains("i64") => mix(&format!("(global.get {index})")),
        _ if line.contains("i32") => mix(&format!("(i64.extend_i32_u (global.get {index}))")),
        _ => String::new(),
    });
    let text = format!(
        r#"{} (global (export "__heap_base") i32 (i32.const 0))
           (func (export "call:look") (result i64) (local i32 i64) {}
             (loop {} (br_if 0 (i32.ne (i32.shl (memory.size) (i32.const 16))
               (local.tee 0 (i32.add (local.get 0) (i32.const 8))))))
             (i32.store8 (i32.const 0) (i32.const 0)) (i64.store (i32.const 1) (local.get 1)) (i64.const 9)))"#,
        text.trim_end().strip_suffix(')').unwrap(),
        globals.collect::<String>(),
        mix("(i64.load (local.get 0))"),
    );
    wat::parse_str(text).unwrap()
}

fn enter(cell: &mut Rig, handler: &str, args: &[u8]) -> Run {
    cell.gas_max = 1_000_000;
    cell.call(handler, args)
}

#[test]
fn a_reused_instance_cannot_be_told_from_a_fresh_one() {
    let (mut valid, mut returned) = (0, 0);
    for seed in seeds() {
        let wasm = random_module(seed);
        if validate(&wasm).is_err() {
            continue;
        }
        valid += 1;
        let mut reused = Rig::new(&wasm);
        for (turn, handler) in HANDLERS.into_iter().flat_map(|handler| [handler, "look"]).enumerate() {
            let mut fresh = Rig::new(&wasm);
            fresh.world = reused.world.clone();
            let args = noise(seed, turn % 3 * 700);
            let run = enter(&mut reused, handler, &args);
            assert_eq!(run, enter(&mut fresh, handler, &args), "seed {seed}, {handler}");
            assert_eq!(reused.world, fresh.world, "seed {seed}, {handler}");
            // A random result is rarely a well-formed ending, but shows that the handler ran to its end.
            let ran = matches!(&run.ending, Ending::Failed(Failure::Trapped(why))
                if why.contains("ending") || why.contains("address"));
            returned += u64::from(ran);
        }
    }
    println!("{valid} valid modules; {returned} handlers ran to their end");
    assert!(valid > seeds().end / 3 && returned > valid, "too few were tried: {valid}, {returned}");
}

#[test]
fn a_damaged_module_is_refused_or_runs() {
    for seed in seeds() {
        let wasm = random_module(seed);
        let damaged = noise(!seed, 90)
            .as_chunks()
            .0
            .iter()
            .map(|&[high, low, byte]| {
                let mut damaged = wasm.clone();
                damaged[usize::from(u16::from_be_bytes([high, low])) % wasm.len()] = byte;
                damaged
            })
            .filter(|damaged| validate(damaged).is_ok())
            .collect::<Vec<_>>();
        if let Some(damaged) = damaged.first() {
            let mut cell = Rig::new(damaged);
            assert!(HANDLERS.iter().all(|handler| enter(&mut cell, handler, &[]).gas <= 1_000_000));
        }
    }
}
