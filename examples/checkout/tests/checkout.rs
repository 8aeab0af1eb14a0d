use checkout::{CHARGES, Charge, ORDERS, Order, Refusal, charged, place};
use tess_kit::{Module, Net, No, User};

#[test]
fn an_order_waits_in_the_outbox_until_the_first_word_on_its_charge() {
    let (mut net, bridge) = (Net::new(), User::named("bridge"));
    let shop = net.create(&Module::this_crate(), &bridge.key());
    for (customer, order) in [("ann", 1), ("bob", 2)] {
        assert_eq!(net.call(&bridge, place::call(shop, &customer.into(), &500)), Ok(order));
    }
    let (id, first) =
        net.entries(shop, CHARGES.waiting()).into_iter().min_by_key(|(_, it)| it.order).unwrap();
    assert_eq!(first, Charge { order: 1, customer: "ann".into(), pence: 500 });

    let stranger = net.call(&User::named("ann"), charged::call(shop, &id, &200, &"forged".into()));
    assert_eq!(stranger, Err(No::Refused(Refusal::NotTheBridge)));
    assert!(net.call(&bridge, charged::call(shop, &id, &202, &"challenge".into())).is_err());
    net.call(&bridge, charged::call(shop, &id, &402, &"no funds".into())).unwrap();
    net.call(&bridge, charged::call(shop, &id, &200, &"repeated".into())).unwrap();

    assert_eq!(
        net.entries(shop, &ORDERS),
        [(1, Order::Declined { reason: "no funds".into() }), (2, Order::Unpaid)]
    );
    assert_eq!(net.entries(shop, CHARGES.waiting()).len(), 1);
}
