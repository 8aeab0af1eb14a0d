//! A `#[query]` ends alike in a client and as a call.

use fastrand::Rng;
use listings::{Read, Trick, digest, fill, trick};
use tess_cell::{Call, CellId};
use tess_kit::{Failure, Module, Net, No, Quotas, User};

use crate::releases::*;

fn listings() -> (Net, CellId) {
    start(&Module::build("../../testing/cells/listings"))
}

fn any_read(rng: &mut Rng) -> Read {
    let [from, to] = [(); 2].map(|()| rng.u32(..3_000));
    match rng.u8(..5) {
        0 => Read::Get(from),
        1 => Read::Follow(from, rng.u8(..20)),
        2 => Read::FindGap { from, to },
        _ => Read::Walk { from, to, count: 1 << rng.u8(..10), is_backwards: rng.bool(), joins: rng.bool() },
    }
}

#[test]
fn a_query_gives_what_the_same_function_gives_as_a_call() {
    let ((mut net, cell), ann, rng) = (listings(), User::named("ann"), &mut Rng::with_seed(75));
    for _ in 0..40 {
        let from = rng.u32(..3_000);
        net.call(&ann, fill::call(cell, &from, &(from + rng.u32(..150)), &rng.u16(..40))).unwrap();
        for _ in 0..10 {
            let reads = Vec::from_iter((0..rng.usize(..5)).map(|_| any_read(rng)));

            let answer = net.query(&ann, digest::call(cell, &reads));

            assert!(matches!(answer, Ok(_) | Err(No::Refused(_))), "{answer:?}");
            assert_eq!(answer, net.call(&ann, digest::call(cell, &reads)), "{reads:?}");
        }
    }
}

#[test]
fn a_query_that_does_more_than_read_fails_in_the_same_words_either_way() {
    use Trick::*;
    let ((mut net, cell), ann) = (listings(), User::named("ann"));
    for deed in [Write, Remove, Send, Forward, MakeId, AskForTheOwner, WalkTheStore] {
        let answer = net.query(&ann, trick::call(cell, &deed));

        assert!(
            matches!(&answer, Err(No::Failed(Failure::Trapped(why))) if why.contains("a query cannot")),
            "{answer:?}"
        );
        assert_eq!(answer, net.call(&ann, trick::call(cell, &deed)));
    }
    for deed in [Spin, Hoard, Hash, Divide(0.0), TellTheCaller] {
        assert_eq!(
            net.query(&ann, trick::call(cell, &deed)),
            net.call(&ann, trick::call(cell, &deed)),
            "{deed:?}"
        );
    }
}

#[test]
fn a_query_walks_more_rows_than_a_call_can_though_its_tenant_is_full_and_suspended() {
    let ((mut net, cell), ann) = (listings(), User::named("ann"));
    (0..30_000)
        .step_by(2_000)
        .for_each(|from| net.call(&ann, fill::call(cell, &from, &(from + 2_000), &0)).unwrap());
    let reads = vec![Read::Walk { from: 0, to: u32::MAX, count: u32::MAX, is_backwards: true, joins: false }];
    assert_eq!(net.call(&ann, digest::call(cell, &reads)), Err(No::Failed(Failure::OutOfGas)));

    net.set_quotas(1, Quotas { storage_bytes: 0, ..Quotas::default() });
    net.suspend(0, 1, 0);

    assert!(matches!(net.query(&ann, digest::call(cell, &reads)), Ok(_) | Err(No::Refused(_))));
}

#[test]
fn a_query_sees_one_whole_copy_of_a_map_throughout_its_migration_and_an_outbox() {
    let with = |declared: &str, mark: &str| {
        release(&format!(
            r#"{declared} #[stored] const MAIL: Outbox<u8> = Outbox::new("mail");
            #[call] fn fill(from: u32) {{ (from..from + 2_000).for_each(|key| R.insert(&key, &1)); MAIL.push(&"a", &0); }}
            #[{mark}] fn waiting() -> u64 {{ MAIL.waiting().iter().count() as u64 }}
            #[query] fn total() -> u64 {{ R.iter().rev().map(|(_, value)| u64::from(value)).sum() }}"#
        ))
    };
    let (mut net, cell) = start(&with(r#"#[stored] const R: Map<u32, u8> = Map::new("rows");"#, "call"));
    (0..30_000u32).step_by(2_000).for_each(|from| call(&mut net, cell, "fill", from));
    let doubled = r#"#[stored] const R: Map<u32, u16> = Map::new("rows@2"); #[convert(R)] fn double(old: u8) -> u16 { 2 * old as u16 }"#;
    let ask =
        |net: &mut Net, method| net.query(&User::named("ann"), Call::<u64>::new(cell, method, &())).unwrap();

    let (upgrade, mut blocks) = (net.begin_upgrade(cell, &with(doubled, "query"), &()).unwrap(), 0);
    while net.outcome(&upgrade).is_none() {
        assert_eq!(ask(&mut net, "total"), 30_000);
        net.step();
        blocks += 1;
    }

    assert!(blocks > 2);
    assert_eq!([ask(&mut net, "total"), ask(&mut net, "waiting")], [60_000, 1]);
}

#[test]
fn a_module_that_is_uploaded_in_parts_answers_calls_and_queries() {
    let wasm =
        tess_build::build_cell_once(concat!(env!("CARGO_MANIFEST_DIR"), "/../../testing/cells/listings"));
    // A custom section without a name, of 2^20 bytes.
    let padded = [&wasm.unwrap()[..], &[0, 0x80, 0x80, 0x40], &vec![0; 1 << 20]].concat();
    let ((mut net, cell), ann) = (start(&Module::from_wasm(&padded)), User::named("ann"));
    net.call(&ann, fill::call(cell, &0, &9, &0)).unwrap();

    let ask = || digest::call(cell, &vec![Read::Follow(3, 2)]);
    let answer = net.query(&ann, ask());

    assert!(matches!(answer, Ok(_) | Err(No::Refused(_))) && answer == net.call(&ann, ask()), "{answer:?}");
}

/// Bug 4039.
#[test]
fn each_copy_of_a_module_that_threads_have_compiled_together_outlives_the_others() {
    use tess_execution::query::{Circumstances, Query, QueryModule, Rows};

    let listings =
        tess_build::build_cell_once(concat!(env!("CARGO_MANIFEST_DIR"), "/../../testing/cells/listings"))
            .unwrap();
    let query = Query { cell: "0.1.1".parse().unwrap(), method: "digest".into(), args: vec![0; 4] };
    let (time, height, caller) = (Default::default(), Default::default(), tess_crypto::PublicKey([0; 32]));
    for round in 0..8 {
        // A custom section makes it a module that no other test has compiled.
        let (wasm, together) =
            ([&listings[..], &[0, 3, 1, b'x', round]].concat(), std::sync::Barrier::new(4));
        let compile = || {
            together.wait();
            QueryModule::compile(&wasm).unwrap()
        };
        let mut copies = std::thread::scope(|scope| {
            Vec::from([(); 4].map(|()| scope.spawn(compile)).map(|it| it.join().unwrap()))
        });

        while let Some(copy) = copies.pop() {
            let at = Circumstances { caller, time, height, seq: 0 };
            assert!(copy.run(&query, at, &mut Rows::default()).is_ok());
        }
    }
}
