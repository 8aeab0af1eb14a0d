//! Rule `migration.copy`: a map of any size is converted while its cell goes on running.

use std::collections::BTreeMap;

use tess_cell::{Call, CellId, Map};
use tess_kit::{Failure, Module, Net, No, User};
use tess_protocol::manager::{CANCEL_UPGRADE, DELETE, Quotas};

use crate::releases::*;

const ROWS: u32 = 30_000;
const OLD: Map<u32, u32> = Map::new("rows");
const NEW: Map<u32, (u32, u32)> = Map::new("rows@2");
const ADD_KEY: &str =
    "#[convert(R)] fn add_key(key: u32, old: u32) -> (u32, u32) { assert!(old != 13); (old, key) }";

fn first() -> Module {
    release(
        r#"#[stored] const R: Map<u32, u32> = Map::new("rows");
        #[call] fn fill(from: u32, to: u32) { (from..to).for_each(|key| R.insert(&key, &1)) }
        #[call] fn set(key: u32, value: u32) { if value == 0 { R.remove(&key) } else { R.insert(&key, &value) } }"#,
    )
}

fn later(name: &str, conversions: &str) -> Module {
    release(&format!(
        r#"#[stored] const R: Map<u32, (u32, u32)> = Map::new("{name}"); {conversions}
        #[call] fn set(key: u32, value: u32) {{ if value == 0 {{ R.remove(&key) }} else {{ R.insert(&key, &(value, key)) }} }}"#
    ))
}

/// Returns the second release too, which is deployed already.
fn filled() -> (Net, CellId, Module) {
    let ((mut net, cell), second) = (start(&first()), later("rows@2", ADD_KEY));
    (0..ROWS).step_by(2_000).for_each(|from| call(&mut net, cell, "fill", (from, from + 2_000)));
    // Otherwise a block would take each `set` to cost as much as a `fill`, and accept only a few.
    call(&mut net, cell, "set", (0u32, 1u32));
    net.create(&second, &());
    (net, cell, second)
}

/// Apart from the lines in the cells' logs.
fn storage(net: &mut Net) -> u64 {
    const LINE_BYTES: usize = 52;
    let logged: usize =
        net.cells(1).into_iter().flat_map(|cell| net.logs(cell)).map(|line| LINE_BYTES + line.len()).sum();
    net.usage(0, 1).levels.storage_bytes - logged as u64
}

fn set(cell: CellId, key: u32, value: u32) -> Call<'static, ()> {
    Call::new(cell, "set", &(key, value))
}

#[test]
fn every_row_is_converted_once_whatever_the_cell_writes_and_deletes_meanwhile() {
    let (mut net, cell, second) = filled();
    let (mut model, before) = (BTreeMap::from_iter((0..ROWS).map(|key| (key, 1))), storage(&mut net));
    let (upgrade, mut blocks) = (net.begin_upgrade(cell, &second, &()).unwrap(), Vec::new());

    for block in 0..20u32 {
        let writes =
            (0..200).map(|index| ((block * 150 + index) * 7_919 % (ROWS + 500), (block + index) % 4));
        let calls = Vec::from_iter(writes.map(|(key, value)| {
            _ = if value == 0 { model.remove(&key) } else { model.insert(key, value) };
            net.send(&User::named("ann"), set(cell, key, value))
        }));
        net.step();

        assert!(calls.iter().all(|call| net.outcome(call) == Some(Ok(()))), "a call waited in block {block}");
        blocks.push(net.outcome(&upgrade).map(Result::unwrap).is_some());
        if blocks.ends_with(&[true]) {
            assert!(
                net.entries(cell, &NEW)
                    .into_iter()
                    .eq(model.iter().map(|(key, value)| (*key, (*value, *key))))
            );
        } else {
            assert!(net.entries(cell, &OLD).into_iter().eq(model.clone()));
        }
    }

    assert!(!blocks[5] && blocks[15] && net.entries(cell, &OLD).is_empty(), "{blocks:?}");
    (0..ROWS + 500)
        .filter(|key| model.contains_key(key) != (*key < ROWS))
        .for_each(|key| call(&mut net, cell, "set", (key, u32::from(key < ROWS))));
    // One row records the types that `fill` had.
    assert_eq!(storage(&mut net) - before - 36, u64::from(ROWS) * ("@2".len() + size_of::<u32>()) as u64);
}

#[test]
fn a_conversion_that_panics_late_leaves_the_cell_and_its_storage_as_they_were() {
    let (mut net, cell, second) = filled();
    let before = storage(&mut net);

    // The first row turns bad only once it has been copied.
    for key in [ROWS - 1, 0] {
        let upgrade = net.begin_upgrade(cell, &second, &()).unwrap();
        (0..4).for_each(|_| net.step());
        _ = net.send(&User::named("ann"), set(cell, key, 13));

        let outcome = net.wait(upgrade);
        assert!(
            matches!(&outcome, Err(No::Failed(Failure::Trapped(why))) if why.contains("old != 13")),
            "{outcome:?}"
        );
        assert!(net.logs(cell).last().unwrap().starts_with("the upgrade failed: panicked"));
        assert_eq!(
            (net.entries(cell, &OLD).len(), net.entries(cell, &NEW).len(), storage(&mut net)),
            (ROWS as usize, 0, before)
        );
        call(&mut net, cell, "set", (key, 1u32));
    }

    net.upgrade(cell, &second, &()).unwrap();
}

#[test]
fn a_migration_ends_when_it_is_cancelled_or_its_cell_is_deleted_and_admits_no_second_meanwhile() {
    let (mut net, cell, second) = filled();
    let (before, manager) = (storage(&mut net), CellId { number: 0, ..cell });
    let upgrade = net.begin_upgrade(cell, &second, &()).unwrap();
    (0..3).for_each(|_| net.step());
    let to_any_other = Call::<(), ()>::new(manager, "upgrade", &(cell.number, [0u8; 32], 0u32));
    let rival = net.send(&User::owner(), to_any_other);

    assert_eq!(net.call(&User::owner(), Call::<bool>::new(manager, CANCEL_UPGRADE, &cell.number)), Ok(true));
    assert!(matches!(net.wait(rival), Err(No::Failed(Failure::Invalid(why))) if why.contains("under way")));
    assert_eq!(net.wait(upgrade), Err(No::Failed(Failure::Invalid("the upgrade was cancelled".into()))));
    assert_eq!(storage(&mut net), before);

    let upgrade = net.begin_upgrade(cell, &second, &()).unwrap();
    (0..3).for_each(|_| net.step());
    _ = net.send(&User::named("ann"), set(cell, 1, 2));
    net.step();
    net.call(&User::owner(), Call::<()>::new(manager, DELETE, &cell.number)).unwrap();
    assert_eq!(net.wait(upgrade), Err(No::Failed(Failure::UnknownCell)));
    let (mut twin, ..) = filled();
    twin.delete(cell).unwrap();
    assert_eq!(storage(&mut net), storage(&mut twin));
}

#[test]
fn a_copy_that_would_fill_the_tenants_storage_is_given_up_before_a_call_fails() {
    let (mut net, cell, second) = filled();
    let storage_bytes = storage(&mut net) * 3 / 2;
    net.set_quotas(1, Quotas { storage_bytes, ..Quotas::default() });
    let upgrade = net.begin_upgrade(cell, &second, &()).unwrap();

    for block in 0..12 {
        let from = ROWS + 100 * block;
        let fill = net.send(&User::named("ann"), Call::<()>::new(cell, "fill", &(from, from + 100)));
        net.step();
        assert_eq!(net.outcome(&fill), Some(Ok(())));
    }

    assert!(
        matches!(net.wait(upgrade), Err(No::Failed(Failure::OverQuota(why))) if why.contains("second copy"))
    );
}

#[test]
fn an_upgrade_that_skips_a_generation_runs_each_conversion_in_order_and_then_the_handlers() {
    let (mut net, cell, _) = filled();
    let double = "fn double(old: (u32, u32)) -> (u32, u32) { (2 * old.0, old.1) }";
    let raise = "fn raise() { R.insert(&7, &(R.get(&7).unwrap().0 + 1, 7)) }";

    let between =
        format!("{ADD_KEY} #[upgrade(after = add_key)] {raise} #[convert(R, after = raise)] {double}");
    assert_refused(&mut net, cell, &later("rows@3", &between), "First deploy a release from before");
    let last =
        format!("{ADD_KEY} #[convert(R, after = add_key)] {double} #[upgrade(after = double)] {raise}");
    net.upgrade(cell, &later("rows@3", &last), &()).unwrap();

    let expected = (0..ROWS).map(|key| (key, (2 + u32::from(key == 7), key)));
    assert!(net.entries(cell, &Map::<u32, (u32, u32)>::new("rows@3")).into_iter().eq(expected));
}

#[test]
fn a_new_generation_excuses_no_change_of_type() {
    let (mut net, cell, _) = filled();
    let both = r#"#[stored] const OLD: Map<u32, (u32, u32)> = Map::new("rows");"#;

    assert_refused(&mut net, cell, &later("rows@2", ""), "add a conversion");
    assert_refused(
        &mut net,
        cell,
        &later("rows@2", &[ADD_KEY, both].concat()),
        "different types or generations",
    );
}

/// Methods that work on the bytes beneath both generations of the map.
const RAW: &str = r#"#[call] fn sees(map: String) -> [bool; 2] {
        let key = [map.as_bytes(), &[0; 4]].concat();
        [store::with_prefix(map.as_bytes()).next().is_some(), store::get(&key).is_some()]
    }
    #[call] fn next(from: String) -> Option<Vec<u8>> { store::range_from(from.as_bytes()).next().map(|it| it.0) }
    #[call] fn put(key: String) { store::put(key.as_bytes(), &[]) }
    #[call] fn delete(key: String) { store::delete(key.as_bytes()) }"#;

/// Bug 789.
#[test]
fn no_handler_sees_or_changes_the_spare_copy() {
    for is_cancelled in [false, true] {
        let (mut net, cell, _) = filled();
        // So many rows that freeing them takes several blocks.
        (ROWS..4 * ROWS).step_by(2_000).for_each(|from| call(&mut net, cell, "fill", (from, from + 2_000)));
        let first = format!(r#"#[stored] const R: Map<u32, u32> = Map::new("rows"); {RAW}"#);
        net.upgrade(cell, &release(&first), &()).unwrap();
        call(&mut net, cell, "put", "z".to_string());
        let look = r#"#[upgrade(after = add_key)] fn look() { assert!(sees("rows/".into()) == [false; 2] && R.get(&0).is_some()) }"#;
        let upgrade = net.begin_upgrade(cell, &later("rows@2", &[ADD_KEY, RAW, look].concat()), &()).unwrap();
        let check = |net: &mut Net, own: &str, spare: &str| {
            let (ann, row) = (User::named("ann"), format!("{spare}\0\0\0\0"));
            let seen = [own, spare]
                .map(|map| net.send(&ann, Call::<[bool; 2]>::new(cell, "sees", &map.to_string())));
            let next = net.send(&ann, Call::<Option<Vec<u8>>>::new(cell, "next", &spare.to_string()));
            let [put, delete] =
                ["put", "delete"].map(|method| net.send(&ann, Call::<()>::new(cell, method, &row)));
            net.step();

            assert!(
                !net.entries(cell, &OLD).is_empty() && !net.entries(cell, &NEW).is_empty(),
                "{spare} is gone"
            );
            assert_eq!(seen.map(|it| net.outcome(&it)), [Some(Ok([true; 2])), Some(Ok([false; 2]))]);
            let after = if spare < own { format!("{own}\0\0\0\0") } else { "z".into() };
            assert_eq!(net.outcome(&next), Some(Ok(Some(after.into_bytes()))));
            let put = net.outcome(&put);
            assert!(matches!(put, Some(Err(No::Failed(Failure::Trapped(_))))), "{spare}: {put:?}");
            assert_eq!(net.outcome(&delete), Some(Ok(())));
        };

        (0..20).for_each(|_| net.step());
        check(&mut net, "rows/", "rows@2/");
        if is_cancelled {
            net.send(
                &User::owner(),
                Call::<bool>::new(CellId { number: 0, ..cell }, CANCEL_UPGRADE, &cell.number),
            );
            check(&mut net, "rows/", "rows@2/");
        } else {
            while net.outcome(&upgrade).is_none() {
                net.step();
            }
            check(&mut net, "rows@2/", "rows/");
        }
    }
}
