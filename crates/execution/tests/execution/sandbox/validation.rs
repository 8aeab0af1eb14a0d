//! What cannot be deployed, and what its author is told.

use tess_execution::sandbox::{Ending, validate};
use tess_protocol::Failure;

use super::rig::{Rig, module};

#[track_caller]
fn check(wasm: &[u8], words: &str) {
    let error = validate(wasm).unwrap_err().to_string();
    assert!(error.contains(words), "{error}");
}

#[test]
fn what_is_not_a_cell_is_refused() {
    check(b"#!/bin/sh", "not WebAssembly");
    check(&module("", "")[..40], "unexpected end");
    check(&module("", "(i32.const 1)"), "type mismatch");
    check(&wat::parse_str("(module)").unwrap(), "needs a memory");
    check(&wat::parse_str("(module (memory 1))").unwrap(), "__heap_base");
    check(&module(r#"(func (export "init"))"#, ""), "`init` must be a function from nothing to i64");
    check(&module(r#"(import "wasi" "clock" (func))"#, ""), "imports `wasi.clock`");
    check(&module(r#"(import "tess" "get" (func))"#, ""), "imports `tess.get`");
    check(&module(r#"(import "tess" "get" (memory 1))"#, ""), "imports `tess.get`");
}

#[test]
fn what_a_reset_could_not_undo_is_refused() {
    check(&module("(func $start) (start $start)", ""), "start function");
    check(
        &module("(table 1 funcref)", "(table.copy (i32.const 0) (i32.const 0) (i32.const 0))"),
        "bulk memory",
    );
    check(
        &module("(table 1 funcref)", "(drop (table.grow (ref.null func) (i32.const 1)))"),
        "reference types",
    );
    check(&module(r#"(data (i32.const 0) "x")"#, "(data.drop 0)"), "bulk memory");
    check(&module("(memory 1) (memory 1)", ""), "multiple memories");
}

#[test]
fn what_could_not_be_instantiated_is_refused() {
    check(&module(r#"(data (i32.const 65535) "xy")"#, ""), "data segment");
    check(&module("(table 1 funcref) (elem (i32.const 1) 0)", ""), "element segment");
    check(&module("(memory 33)", ""), "33 pages of memory; 32 is the most");
    check(&module("(table 1000000 funcref)", ""), "slots in its table");
}

#[test]
fn what_could_stall_the_compiler_is_refused() {
    check(&module("", &"(nop)".repeat(70_000)), "bytes in one function");
    check(&module(&"(func)".repeat(17_000), ""), "functions");
    check(&module(&format!("(func (local {}))", "i32 ".repeat(600)), ""), "locals");
    check(&module("", &["(local.get $a)".repeat(3_000), "(drop)".repeat(3_000)].concat()), "operand stack");
    check(&module(&format!("(func {})", "(loop)".repeat(20_000)).repeat(12), ""), "gas of compiling");
}

/// The rewritten module must be valid too, or every replica would stop when it compiled it.
#[test]
fn a_store_in_unreachable_code_compiles() {
    let wasm = module("", "(local.get $f) (block unreachable i32.const 1 i32.store) (drop)");
    assert!(!Rig::new(&wasm).call("go", &[]).ending.commits());
}

#[test]
fn a_module_without_functions_compiles() {
    let wasm = wat::parse_str(r#"(module (memory 0) (global (export "__heap_base") i32 (i32.const 0)))"#);
    assert_eq!(Rig::new(&wasm.unwrap()).call("go", &[]).ending, Ending::Failed(Failure::UnknownMethod));
}
