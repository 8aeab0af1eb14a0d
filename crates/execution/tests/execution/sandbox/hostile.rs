//! Modules written to get away with something.

use tess_crypto::Hash;
use tess_execution::sandbox::{CodeCache, Ending, Run, Sandbox};
use tess_protocol::Failure;
use tess_protocol::limits::MESSAGE_GAS_MAX;

use super::rig::{Rig, World, module};

const OUT_OF_GAS: Run = Run { ending: Ending::Failed(Failure::OutOfGas), gas: MESSAGE_GAS_MAX };
const GET: &str = r#"(import "tess" "get" (func $get (param i32 i32 i32 i32) (result i32)))"#;

fn go(fields: &str, body: &str) -> Run {
    Rig::new(&module(fields, body)).call("go", &[])
}

fn trapped(why: &str) -> Ending {
    Ending::Failed(Failure::Trapped(why.into()))
}

#[test]
fn no_loop_is_free() {
    for turn in [
        "(br 0)",
        "(br_table 0 0 (local.get $a))",
        "(memory.fill (i32.const 0) (i32.const 0) (i32.const 65536)) (br 0)",
        "(drop (memory.grow (i32.const -1))) (br 0)",
        "(drop (call $get (i32.const 0) (i32.const 0) (i32.const 0) (i32.const 0))) (br 0)",
    ] {
        assert_eq!(go(GET, &format!("(loop {turn})")), OUT_OF_GAS, "{turn}");
    }
}

#[test]
fn a_tree_of_calls_without_a_loop_runs_out_of_gas() {
    let fork = "(func $fork (param $n i32) (if (local.get $n) (then
        (call $fork (i32.sub (local.get $n) (i32.const 1)))
        (call $fork (i32.sub (local.get $n) (i32.const 1))))))";
    assert_eq!(go(fork, "(call $fork (i32.const 100))"), OUT_OF_GAS);
}

/// These figures are part of the protocol: replicas that differ on one of them would fork.
#[test]
fn gas_and_depth_are_the_same_on_every_machine() {
    let count_to_1000 = "(loop (br_if 0 (i32.ne (i32.const 1000)
        (local.tee $a (i32.add (local.get $a) (i32.const 1))))))";
    assert_eq!(go("", count_to_1000).gas, 9_268);

    let dive = go("(func $dive (call $dive))", "(call $dive)");
    assert_eq!(dive, Run { ending: trapped("it called too deep"), gas: 34_686 });
}

#[test]
fn a_handler_may_use_all_of_its_gas_and_no_more() {
    let mut cell = Rig::new(&module("", "(memory.fill (i32.const 9) (i32.const 1) (i32.const 5000))"));
    let with_plenty = cell.call("go", &[]);

    cell.gas_max = with_plenty.gas;
    assert_eq!(cell.call("go", &[]), with_plenty);
    cell.gas_max -= 1;
    assert_eq!(cell.call("go", &[]), Run { gas: cell.gas_max, ..OUT_OF_GAS });
}

#[test]
fn every_way_out_of_a_function_gives_its_stack_back() {
    for exit in
        ["", "(return)", "(br 0)", "(block (br_if 1 (i32.const 1)))", "(block (br_table 0 1 (i32.const 1)))"]
    {
        let often = "(loop (call $f) (br_if 0 (i32.ne (i32.const 10000)
            (local.tee $a (i32.add (local.get $a) (i32.const 1))))))";
        assert_eq!(go(&format!("(func $f {exit})"), often).ending, Ending::Reply(vec![]), "{exit}");
    }
}

/// If the machine's stack ended first, the sandbox would panic.
#[test]
fn our_count_of_the_stack_runs_out_before_the_machines() {
    // The same sums before and after a call, which an optimiser would keep in the frame.
    let sum =
        |n| format!("(f64.store (i32.const 8) (f64.convert_i32_s (i32.xor (local.get 0) (i32.const {n}))))");
    let sums: String = (0..100).map(sum).collect();
    let hoard = format!("(param i32) {sums} (call $deep (local.get 0)) {sums}");
    // Values that only `local.get` and `local.set` make, by going round a loop.
    let get: String = (1..=60).map(|local| format!("local.get {local} ")).collect();
    let set: String = (1..=60).map(|local| format!("local.set {local} ")).collect();
    let rotate = format!("loop {get} {set} local.get 0 br_if 0 end ");
    let (make, spend) = (format!("{rotate} {get}").repeat(3), format!("{set} {rotate}").repeat(3));
    let rotations =
        format!("(param i32) (local {}) {make} (call $deep (local.get 0)) {spend}", "f64 ".repeat(60));
    // The smallest frame, the most arguments, and the largest frame.
    let arguments = format!("(param i32) (call $wide {})", "(i64.const 0)".repeat(32));
    let (pushes, drops) = ("local.get 1 ".repeat(255), "drop ".repeat(255));
    let largest =
        format!("(param i32) (local {}) {pushes} (call $deep (local.get 0)) {drops}", "f64 ".repeat(512));

    let gas =
        [&hoard, &rotations, "(param i32) (call $deep (local.get 0))", &arguments, &largest].map(|deep| {
            let wide = format!("(func $wide (param {}) (call $deep (i32.const 0)))", "i64 ".repeat(32));
            let run = go(&format!("(func $deep {deep}) {wide}"), "(call $deep (local.get $a))");
            assert_eq!(run.ending, trapped("it called too deep"));
            run.gas
        });

    // The gas shows how deep each got. It is the same on every machine.
    assert_eq!(gas, [4_287_333, 97_038, 32_643, 34_308, 42_676]);
}

#[test]
fn nothing_is_left_for_the_next_message() {
    let spoilers = [
        "(i64.store (i32.const 65528) (i64.const -1))",
        "(i64.store offset=30000 (i32.const 2767) (i64.const -1))",
        "(memory.fill (i32.const 1) (i32.const 7) (i32.const 65535))",
        "(memory.copy (i32.const 40000) (i32.const 0) (i32.const 9000))",
        "(drop (call $get (i32.const 0) (i32.const 0) (i32.const 50000) (i32.const 9000)))",
        "(memory.fill (i32.const 0) (i32.const 7) (i32.const 65536))",
        "(f32.store offset=20479 (i32.const 0) (f32.const -1.1))",
        "(local.set $a (i32.const 4095)) (i32.store8 (local.get $a) (i32.const 1))
         (i64.store offset=248 (local.get $a) (i64.const -1)) (i64.store offset=3000 (local.get $a) (i64.const -1))",
        "(i32.store8 (local.get $a) (i32.const 0)) (i32.store (local.tee $a (i32.const 9000)) (i32.const 1))",
        "(i32.store8 (local.get $a) (i32.const 0))
         (local.set $a (i32.const 9000)) (i32.store (local.get $a) (local.tee $a (i32.const 20000)))",
        "(local.set $a (i32.const 9000)) (if (i32.const 0) (then (i32.store (local.get $a) (i32.const 1))))
         (i32.store (local.get $a) (i32.const 1))",
        "(local.set $a (i32.const 9000)) (if (i32.const 0) (then (i32.store (local.get $a) (i32.const 1)))
         (else (i32.store (local.get $a) (i32.const 1))))",
        "(i32.store8 (local.get $a) (i32.const 0)) (loop (i32.store8 offset=1 (local.get $a) (local.get $a))
         (br_if 0 (i32.lt_u (local.tee $a (i32.add (local.get $a) (i32.const 5001))) (i32.const 60000))))",
        "(i32.store (select (i32.const 100) (i32.const 40000) (i32.const 0)) (i32.const 1))",
        "(i32.store (block (result i32) (drop (br_if 0 (i32.const 40000) (i32.const 1))) (i32.const 100)) (i32.const 1))",
        "(i64.store offset=248 (i32.const 40959) (i64.const -1))",
        "(global.set $secret (i64.const 1))",
        "(drop (memory.grow (i32.const 1)))",
    ];
    // Hashes its memory, its global and its size into the reply, and only then spoils them.
    let look =
        "(loop (local.set $b (i64.add (i64.mul (local.get $b) (i64.const 31)) (i64.load (local.get $a))))
            (br_if 0 (i32.ne (i32.const 65536) (local.tee $a (i32.add (local.get $a) (i32.const 8))))))
        (i64.store (i32.const 1) (i64.add (local.get $b)
            (i64.add (global.get $secret) (i64.extend_i32_u (memory.size)))))
        (i64.const 9)";
    for (spoiler, end) in spoilers.iter().flat_map(|spoiler| [(spoiler, ""), (spoiler, "(unreachable)")]) {
        let fields = format!(
            r#"{GET} (global $secret (mut i64) (i64.const 0)) (data (i32.const 16) "static")
               (func (export "call:look") (result i64) (local $a i32) (local $b i64) {look})"#
        );
        let mut cell = Rig::new(&module(&fields, &format!("{spoiler} {end}")));
        cell.world.store.insert(vec![], vec![1; 9000]);
        let fresh = cell.call("look", &[]);
        assert!(fresh.ending.commits());

        cell.call("go", &[1; 5000]);

        assert_eq!(cell.call("look", &[]), fresh, "{spoiler} {end}");
    }
}

#[test]
fn a_fill_is_undone_wherever_it_starts_and_ends() {
    // Traps unless all memory but the invocation is zero, then fills the range given in the arguments.
    let body = "(loop (if (i32.gt_u (i32.sub (local.get $a) (i32.const 1024)) (i32.const 111))
            (then (local.set $b (i64.or (local.get $b) (i64.load (local.get $a))))))
          (br_if 0 (i32.ne (i32.const 196608) (local.tee $a (i32.add (local.get $a) (i32.const 8))))))
        (if (i64.ne (local.get $b) (i64.const 0)) (then unreachable))
        (memory.fill (i32.load (i32.const 1128)) (i32.const 1) (i32.load (i32.const 1132)))
        (i32.store8 (i32.const 0) (i32.const 0))";
    let mut cell = Rig::new(&module("(memory 3)", body));
    let edges = [0u32, 1, 4095, 4096, 4097, 4104, 8192, 100_000, 192_512, 196_607, 196_608];
    for (start, end) in edges.iter().flat_map(|start| edges.map(|end| (*start, end))) {
        if let Some(len) = end.checked_sub(start) {
            let run = cell.call("go", &[start, len].map(u32::to_le_bytes).concat());
            assert_eq!(run.ending, Ending::Reply(vec![]), "before {start}..{end}");
        }
    }
}

#[test]
fn the_host_does_not_follow_wild_pointers() {
    let outside = trapped("it passed the host an address outside its memory");
    let get = "(drop (call $get (i32.const -1) (i32.const 2) (i32.const 0) (i32.const 0)))";
    assert_eq!(go(GET, get).ending, outside);
    assert_eq!(go("", "(return (i64.const -1))").ending, outside);
}

#[test]
fn arguments_that_cannot_fit_are_a_failure() {
    let run = Rig::new(&module("(memory 1 1)", "")).call("go", &[0; 70_000]);
    assert_eq!(run.ending, trapped("the arguments do not fit in its memory"));
}

#[test]
fn every_nan_has_the_same_bits() {
    let nan = "(f64.store (i32.const 1) (f64.div (local.get $f) (local.get $f))) (return (i64.const 9))";
    assert_eq!(go("", nan).ending, Ending::Reply(0x7ff8_0000_0000_0000_u64.to_le_bytes().into()));
}

/// Each sandbox is dropped before the next is made, so they share nothing but the folder, like two processes.
#[test]
fn machine_code_is_shared_through_a_folder_and_a_spoilt_file_is_replaced() {
    let folder = tempfile::tempdir().unwrap();
    let wasm = module("", "(drop (i64.const 2027))");
    let load =
        || Sandbox::<World>::new(Some(CodeCache::new(folder.path().into()))).load(Hash::of(&wasm), &wasm);
    load().unwrap();
    let file = std::fs::read_dir(&folder).unwrap().next().unwrap().unwrap().path();
    let (code, written) = (std::fs::read(&file).unwrap(), file.metadata().unwrap().modified().unwrap());

    load().unwrap();
    assert_eq!(file.metadata().unwrap().modified().unwrap(), written);

    let mut torn = code.clone();
    torn[4096..4200].fill(0);
    for spoilt in [&b"of another version"[..], &torn] {
        std::fs::write(&file, spoilt).unwrap();
        load().unwrap();
        assert_eq!(std::fs::read(&file).unwrap(), code);
    }
}

#[test]
fn the_folder_of_machine_code_is_kept_to_its_limit() {
    let folder = tempfile::tempdir().unwrap();
    std::fs::write(folder.path().join("notes"), "not ours").unwrap();
    let mut sandbox = Sandbox::<World>::new(Some(CodeCache::with_limit(folder.path().into(), 100_000)));

    for wasm in (0..50).map(|n| module("", &format!("(drop (i32.const {n}))"))) {
        sandbox.load(Hash::of(&wasm), &wasm).unwrap();
    }

    let sizes = std::fs::read_dir(&folder).unwrap().map(|file| file.unwrap().metadata().unwrap().len());
    assert!((50_000..120_000).contains(&sizes.sum::<u64>()) && folder.path().join("notes").exists());
}
