//! What the examples and Gatehouse do not show of the kit.

mod causes;
mod conversions;
mod cryptography;
mod declaration_pairs;
mod declarations;
mod guards;
mod index_stories;
mod indexes;
mod kept_modules;
mod keys;
mod message_types;
mod migrations;
mod paces;
mod pauses;
mod queries;
mod releases;
mod stored_types;

use counter::{COUNT, add};
use tess_cell::{Call, CellId, Never};
use tess_kit::{Failure, Module, Net, No, User};

fn counter() -> Module {
    Module::build("../../examples/counter")
}

#[test]
fn a_call_that_is_turned_away_does_not_hold_up_the_next() {
    let (mut net, ann) = (Net::new(), User::named("ann"));
    let first = net.create(&counter(), &());
    let second = CellId { number: 2, ..first };
    assert!(matches!(net.call(&ann, add::call(second, &1)), Err(No::TurnedAway(_))));

    assert_eq!(net.create(&counter(), &()), second);

    assert_eq!(net.call(&ann, add::call(second, &1)), Ok(1));
}

#[test]
fn an_upgrade_keeps_the_store() {
    let (mut net, ann) = (Net::new(), User::named("ann"));
    let cell = net.create(&counter(), &());
    net.call(&ann, add::call(cell, &3)).unwrap();

    net.upgrade(cell, &releases::release(r#"#[stored] const COUNT: Value<u64> = Value::new("count");"#), &())
        .unwrap();

    assert_eq!(net.call(&ann, add::call(cell, &3)), Err(No::Failed(Failure::UnknownMethod)));
    assert_eq!(net.get(cell, &COUNT), Some(3));
}

#[test]
#[should_panic = "the reply has another type"]
fn a_reply_of_the_wrong_type_is_the_tests_mistake() {
    let mut net = Net::new();
    let cell = net.create(&counter(), &());
    _ = net.call(&User::named("ann"), Call::<u32, Never>::new(cell, "add", &1u64));
}
