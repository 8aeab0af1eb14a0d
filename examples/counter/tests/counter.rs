use counter::{COUNT, add};
use tess_kit::{Failure, Module, Net, No, User};

#[test]
fn all_users_add_to_one_count() {
    let mut net = Net::new();
    let counter = net.create(&Module::this_crate(), &());

    assert_eq!(net.call(&User::named("ann"), add::call(counter, &5)), Ok(5));
    assert_eq!(net.call(&User::named("bob"), add::call(counter, &2)), Ok(7));

    assert_eq!(net.get(counter, &COUNT), Some(7));
}

#[test]
fn an_overflow_fails_and_changes_nothing() {
    let (mut net, ann) = (Net::new(), User::named("ann"));
    let counter = net.create(&Module::this_crate(), &());
    net.call(&ann, add::call(counter, &1)).unwrap();

    let outcome = net.call(&ann, add::call(counter, &u64::MAX));

    assert!(matches!(outcome, Err(No::Failed(Failure::Trapped(why))) if why.contains("src/lib.rs:")));
    assert_eq!(net.get(counter, &COUNT), Some(1));
}
