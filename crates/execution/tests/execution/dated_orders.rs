//! Rules `orders.dated` and `tenant.current`: in whatever order a subnet hears of them, an older act undoes no newer one.

use tess_protocol::catalog::Family;
use tess_protocol::directory::*;
use tess_protocol::introduction::*;
use tess_protocol::manager::*;
use tess_protocol::stamp::*;
use tess_protocol::*;

use crate::governors::{assert_invalid, hand_over, signed};
use crate::hostile::Dice;
use crate::introductions::{GOVERNORS, admit, everywhere, shop_on_the_first_subnet};
use crate::net::*;

impl Net {
    /// The order after subnet 0's last, dated now. Only that subnet takes it.
    fn order_on_the_first(&mut self, id: TenantId, action: Action, signers: &[Client]) -> SignedOrder {
        let date = self.date();
        let order = self.record(0, id).unwrap().ownership.next_order(self.network.id, id, action);
        let order = signed(&Order { date: Some(date), ..order }, signers);
        self.round();
        assert!(self.grants(signers[0], manager(0, id), ORDER, &order));
        order
    }

    fn shop(&mut self, subnet: u16) -> TenantRecord {
        self.record(subnet, SHOP).unwrap()
    }
}

fn shop_on_both_subnets() -> (Net, CellId) {
    let (mut net, second) = (shop_on_the_first_subnet(), manager(1, GOVERNORS));
    assert!(net.grants(OWNER, second, ADMIT, &admit(SHOP, ALICE)));
    (net, second)
}

const SUSPENSION: Suspend = Suspend { id: SHOP, grace_gas: 0 };

fn recovery() -> Action {
    Action::Recover { tenant: SHOP, owner: key(7).public() }
}

fn policy(guest_calls_per_s: u32) -> PassPolicy {
    PassPolicy { issuer: key(7).public(), guest_calls_per_s, guest_nonce_bytes: 0 }
}

fn quotas(cells: Option<u32>, assured_gas: Option<u64>) -> SetQuotas {
    let (name, storage_bytes, cell_calls_in_flight, calls_in_flight) = Default::default();
    SetQuotas { id: SHOP, name, cells, storage_bytes, cell_calls_in_flight, calls_in_flight, assured_gas }
}

/// Bug 1264.
#[test]
fn an_order_that_only_a_silent_subnet_has_lifts_no_later_suspension() {
    let (mut net, second) = shop_on_both_subnets();
    let missed = net.order_on_the_first(GOVERNORS, everywhere(Task::Resume(SHOP)), &[OWNER]);
    assert!(net.grants(OWNER, second, SUSPEND, &SUSPENSION));

    assert!(net.grants(OWNER, second, ORDER, &missed));

    assert!(net.shop(1).controls.is_suspended);
    let later = net.order_on_the_first(GOVERNORS, everywhere(Task::Resume(SHOP)), &[OWNER]);
    assert!(net.grants(OWNER, second, ORDER, &later) && !net.shop(1).controls.is_suspended);
}

/// Bug 1264.
#[test]
fn an_undated_order_that_only_a_silent_subnet_has_lifts_no_later_suspension() {
    let (mut net, second) = shop_on_both_subnets();
    let chain = net.record(1, GOVERNORS).unwrap().ownership;
    let missed =
        signed(&chain.next_order(net.network.id, GOVERNORS, everywhere(Task::Resume(SHOP))), &[OWNER]);
    assert!(net.grants(OWNER, second, SUSPEND, &SUSPENSION));

    assert!(net.grants(OWNER, second, ORDER, &missed));

    assert!(net.shop(1).controls.is_suspended, "the suspension was lifted");
}

/// Bug 2161.
#[test]
fn a_handover_that_is_taken_late_voids_no_newer_recovery() {
    let (mut net, second) = shop_on_both_subnets();
    let handover = net.order_on_the_first(SHOP, hand_over(1, &[BOB], Some(BOB)), &[ALICE, BOB]);
    let newer = net.order_on_the_first(GOVERNORS, recovery(), &[OWNER]);

    assert!(
        net.grants(ALICE, manager(1, SHOP), ORDER, &handover) && net.grants(OWNER, second, ORDER, &newer)
    );

    assert!(net.shop(0).is_being_recovered && net.shop(1).is_being_recovered);
}

/// Bug 2231.
#[test]
fn a_recovery_that_was_proposed_before_another_was_completed_yields_to_a_later_handover() {
    let (mut net, first) = (shop_on_the_first_subnet(), manager(0, GOVERNORS));
    net.order_on_the_first(SHOP, hand_over(1, &[BOB], Some(BOB)), &[ALICE, BOB]);
    let earlier = net.order_on_the_first(GOVERNORS, recovery(), &[OWNER]).order;
    let second = signed(&Order { number: earlier.number + 1, previous: earlier.hash(), ..earlier }, &[OWNER]);
    net.pass(RECOVERY_DELAY);
    assert!(net.grants(OWNER, first, COMPLETE_RECOVERY, &SHOP));
    net.order_on_the_first(SHOP, hand_over(1, &[ALICE], Some(ALICE)), &[7, ALICE]);

    assert!(net.grants(OWNER, first, ORDER, &second));

    assert!(!net.shop(0).is_being_recovered, "the older recovery has begun");
}

/// Bug 2162.
#[test]
fn a_retired_delegates_own_call_voids_no_order_from_before_its_retirement() {
    let (mut net, second) = shop_on_both_subnets();
    let suspension = net.order_on_the_first(GOVERNORS, everywhere(Task::Suspend(SUSPENSION)), &[OWNER]);
    let handover = net.order_on_the_first(GOVERNORS, hand_over(1, &[BOB], None), &[OWNER, BOB]);
    assert!(net.grants(OWNER, second, RESUME, &SHOP));

    assert!([suspension, handover].iter().all(|it| net.grants(OWNER, second, ORDER, it)));

    assert!(net.shop(1).controls.is_suspended, "the suspension was skipped");
}

/// Bug 2164.
#[test]
fn a_subnet_that_was_silent_and_ahead_at_the_proposal_skips_no_suspension() {
    let (mut net, second) = shop_on_both_subnets();
    let by_a_slower_clock = OrderDate { seen: Default::default(), elsewhere: net.now, handovers: 0 };
    net.round();
    assert!(net.grants(OWNER, second, RESUME, &SHOP));
    let chain = net.record(1, GOVERNORS).unwrap().ownership;
    let order = chain.next_order(net.network.id, GOVERNORS, everywhere(Task::Suspend(SUSPENSION)));

    assert!(net.grants(
        OWNER,
        second,
        ORDER,
        &signed(&Order { date: Some(by_a_slower_clock), ..order }, &[OWNER])
    ));

    assert!(net.shop(1).controls.is_suspended, "the suspension was skipped");
}

/// Bug 2164, with clocks that are behind.
#[test]
fn a_subnet_that_was_silent_and_behind_at_the_proposal_keeps_every_later_restriction() {
    let (mut net, second) = shop_on_both_subnets();
    let date = OrderDate { elsewhere: net.now + std::time::Duration::from_mins(1), ..Default::default() };
    assert!(net.grants(ALICE, manager(1, SHOP), SET_PASS_POLICY, &Some(policy(0))));
    assert!(net.grants(ALICE, manager(1, SHOP), VETO, &()));
    let give = |net: &mut Net, id, by, action| {
        let order = net.record(1, id).unwrap().ownership.next_order(net.network.id, id, action);
        let order = signed(&Order { date: Some(date.clone()), ..order }, &[by]);
        assert!(net.grants(by, manager(1, id), ORDER, &order));
    };

    give(&mut net, SHOP, ALICE, everywhere(Task::SetPassPolicy(None)));
    give(&mut net, GOVERNORS, OWNER, recovery());
    assert!(net.grants(OWNER, second, SUSPEND, &SUSPENSION));
    give(&mut net, GOVERNORS, OWNER, everywhere(Task::Resume(SHOP)));

    let shop = net.shop(1);
    assert!(shop.controls.is_suspended && shop.pass_policy.is_some() && !shop.is_being_recovered);
}

/// Bug 2162, for passes.
#[test]
fn a_waiver_voids_no_missed_demand_for_passes_and_the_newest_of_those_holds() {
    let (mut net, _) = shop_on_both_subnets();
    let missed = [1, 2]
        .map(|it| net.order_on_the_first(SHOP, everywhere(Task::SetPassPolicy(Some(policy(it)))), &[ALICE]));
    assert!(net.grants(ALICE, manager(1, SHOP), SET_PASS_POLICY, &None::<PassPolicy>));

    assert!(missed.iter().all(|it| net.grants(ALICE, manager(1, SHOP), ORDER, it)));

    assert_eq!(net.shop(1).pass_policy, Some(policy(2)));
}

#[test]
fn a_missed_suspension_and_resumption_leave_a_tenant_that_the_delegate_has_resumed_running() {
    let (mut net, second) = shop_on_both_subnets();
    let missed = [Task::Suspend(SUSPENSION), Task::Resume(SHOP)]
        .map(|it| net.order_on_the_first(GOVERNORS, everywhere(it), &[OWNER]));
    assert!(net.grants(OWNER, second, RESUME, &SHOP));

    assert!(missed.iter().all(|it| net.grants(OWNER, second, ORDER, it)));

    assert!(!net.shop(1).controls.is_suspended);
}

/// Bugs 1264 and 2021.
#[test]
fn a_missed_recovery_begins_after_neither_a_veto_nor_a_handover() {
    for is_veto in [true, false] {
        let (mut net, second) = shop_on_both_subnets();
        let missed = net.order_on_the_first(GOVERNORS, recovery(), &[OWNER]);
        match is_veto {
            true => assert!(net.grants(ALICE, manager(1, SHOP), VETO, &())),
            false => net.enact(SHOP, hand_over(1, &[BOB], Some(BOB)), &[BOB]),
        }

        assert!(net.grants(OWNER, second, ORDER, &missed));

        assert!(!net.shop(1).is_being_recovered);
        let later = net.order_on_the_first(GOVERNORS, recovery(), &[OWNER]);
        assert!(net.grants(OWNER, second, ORDER, &later) && net.shop(1).is_being_recovered);
    }
}

/// A change that either an order or the delegate can make: whose it is, its method, and its task.
fn any_change(dice: &mut Dice) -> (TenantId, &'static str, Task) {
    let value = dice.below(3) as u32;
    let creators = vec![CellId { number: value + 1, ..manager(0, SHOP) }];
    let family =
        Family { subnets: vec![SubnetId(2)], module: Default::default(), creators, earlier: Vec::new() };
    let name = dice.pick(&["a", "b"]).to_string();
    match dice.below(9) {
        0 => (GOVERNORS, SET_QUOTAS, Task::SetQuotas(quotas(Some(value), None))),
        1 => (GOVERNORS, SET_QUOTAS, Task::SetQuotas(quotas(Some(value), Some(value.into())))),
        2 => (GOVERNORS, LIMIT_MODULES, Task::LimitModules(LimitModules { id: SHOP, modules: value })),
        3 => (GOVERNORS, SET_WIDTH, Task::SetWidth(Width { cores: value as u8 + 1 })),
        4 => (GOVERNORS, SET_MEMORY, Task::SetMemory(Memory { mib: 1024 + value })),
        5 | 6 => (SHOP, SET_PASS_POLICY, Task::SetPassPolicy((value > 0).then_some(policy(value)))),
        _ => (SHOP, SET_FAMILY, Task::SetFamily(SetFamily { name, family: (value > 0).then_some(family) })),
    }
}

/// Bugs 2022 and 2024.
#[test]
fn a_subnet_that_takes_orders_late_ends_with_the_settings_of_one_that_took_them_at_once() {
    let signer = |id| if id == SHOP { ALICE } else { OWNER };
    let give_missed = |net: &mut Net, missed: &mut Vec<SignedOrder>| {
        for late in missed.drain(..) {
            assert!(net.grants(signer(late.order.tenant), manager(1, late.order.tenant), ORDER, &late));
        }
    };
    for seed in 0..20 {
        let (mut net, mut dice, mut missed) = (Net::without_tenants(3, 0, 1), Dice(seed, 0), Vec::new());
        net.round();
        assert!((0..2).all(|it| net.grants(OWNER, manager(it, GOVERNORS), ADMIT, &admit(SHOP, ALICE))));
        for step in 1..=30 {
            let (id, method, task) = any_change(&mut dice);
            if dice.below(2) == 0 {
                let (id, task) =
                    if step % 7 == 0 { (GOVERNORS, Task::Admit(admit(SHOP, ALICE))) } else { (id, task) };
                missed.push(net.order_on_the_first(id, everywhere(task), &[signer(id)]));
            } else {
                // A task is its kind, and then its method's arguments.
                let args = &encode(&task)[1..];
                // Rule `orders.restrict`: the missed demand would win.
                if task == Task::SetPassPolicy(None) {
                    give_missed(&mut net, &mut missed);
                }
                assert!((0..2).all(|it| net.grants_bytes(signer(id), manager(it, id), method, args)));
            }
            if step % 10 == 0 {
                give_missed(&mut net, &mut missed);
                let of_shop =
                    [keys::tenant, keys::tenant_controls, keys::pass_policy, |id| Family::key(id, "")];
                for key in of_shop.map(|key| key(SHOP)).into_iter().chain([keys::width(), keys::memory()]) {
                    assert_eq!(net.entries(0, key.clone()), net.entries(1, key), "seed {seed}, step {step}");
                }
            }
        }
    }
}

/// Bug 4064.
#[test]
fn a_tenant_that_arrives_without_storage_has_its_families() {
    let (mut net, mut without_storage) = (shop_on_the_first_subnet(), admit(SHOP, ALICE));
    assert!(net.grants_bytes(ALICE, manager(0, SHOP), DEPLOY, &PROBE));
    let family =
        Family { subnets: vec![SubnetId(0)], module: tess_crypto::Hash::of(&PROBE), ..Family::default() };
    assert!(net.grants(
        ALICE,
        manager(0, SHOP),
        SET_FAMILY,
        &SetFamily { name: "lot".into(), family: Some(family.clone()) }
    ));
    without_storage.tenant.quotas.storage_bytes = 0;

    assert!(net.grants(OWNER, manager(1, GOVERNORS), ADMIT, &without_storage));

    assert_eq!(net.values::<Family>(1, Family::key(SHOP, "lot")), [family]);
    assert_eq!(net.shop(1).terms, without_storage.tenant);
}

/// What is left of bug 2024. The deletion goes to every subnet that has the tenant, while a copy is on its way to another.
#[test]
#[should_panic(expected = "bug 2024")]
fn a_family_that_is_deleted_during_an_admission_is_not_left_on_the_new_subnet() {
    let mut net = Net::without_tenants(3, 0, 1);
    net.round();
    let set = |family| SetFamily { name: "lot".into(), family };
    let family = Family {
        subnets: vec![SubnetId(2)],
        module: Default::default(),
        creators: Vec::new(),
        earlier: Vec::new(),
    };
    assert!(net.grants(OWNER, manager(0, GOVERNORS), ADMIT, &admit(SHOP, ALICE)));
    assert!(net.grants(ALICE, manager(0, SHOP), SET_FAMILY, &set(Some(family))));
    net.call(OWNER, manager(1, GOVERNORS), ADMIT, &encode(&admit(SHOP, ALICE)));
    net.block(1);
    net.block(0);

    assert!(net.grants(ALICE, manager(0, SHOP), SET_FAMILY, &set(None)));
    assert!(net.record(1, SHOP).is_none());
    net.settle();

    assert!(net.record(1, SHOP).is_some());
    assert!(net.entries(1, Family::key(SHOP, "lot")).is_empty(), "bug 2024");
}

#[test]
fn a_retired_delegate_voids_no_later_order_on_a_subnet_that_has_missed_its_retirement() {
    let (mut net, second) = shop_on_both_subnets();
    let handover = net.order_on_the_first(GOVERNORS, hand_over(1, &[BOB], None), &[OWNER, BOB]);
    let suspension = net.order_on_the_first(GOVERNORS, everywhere(Task::Suspend(SUSPENSION)), &[BOB]);
    assert!(net.grants(OWNER, second, RESUME, &SHOP));

    assert!(net.grants(OWNER, second, ORDER, &handover) && net.grants(BOB, second, ORDER, &suspension));

    assert!(net.shop(1).controls.is_suspended);
}

#[test]
fn a_tenant_brings_its_stamps_to_a_further_subnet() {
    let (mut net, second) = (shop_on_the_first_subnet(), manager(1, GOVERNORS));
    let limit = |modules| LimitModules { id: SHOP, modules };
    let missed = net.order_on_the_first(GOVERNORS, everywhere(Task::LimitModules(limit(99))), &[OWNER]);
    assert!(net.grants(OWNER, manager(0, GOVERNORS), LIMIT_MODULES, &limit(2)));

    assert!(
        net.grants(OWNER, second, ADMIT, &admit(SHOP, ALICE)) && net.grants(OWNER, second, ORDER, &missed)
    );

    assert_eq!(net.shop(1).controls.modules, 2);
}

/// Bug 2020.
#[test]
fn an_admission_does_not_slip_past_an_order_about_the_tenant() {
    let suspension = everywhere(Task::Suspend(SUSPENSION));
    for action in [suspension, everywhere(Task::SetQuotas(quotas(Some(1), None))), recovery()] {
        let mut net = shop_on_the_first_subnet();
        let admission = net.call(OWNER, manager(1, GOVERNORS), ADMIT, &encode(&admit(SHOP, ALICE)));
        net.block(1);
        net.enact_on(1, action);

        net.settle();

        assert_invalid(net.verdict(admission), "as it was before order 1");
    }
}

#[test]
fn neither_an_unrelated_order_nor_one_of_a_parted_chain_holds_up_an_admission() {
    for has_parted in [false, true] {
        let (mut net, width) = (shop_on_the_first_subnet(), everywhere(Task::SetWidth(Width { cores: 1 })));
        net.enact_on(u16::from(!has_parted), width);
        if has_parted {
            (0..2).for_each(|_| _ = net.enact_on(1, everywhere(Task::Resume(SHOP))));
        }

        assert!(net.grants(OWNER, manager(1, GOVERNORS), ADMIT, &admit(SHOP, ALICE)));
    }
}

#[test]
fn the_orders_of_version_14_keep_their_bytes() {
    let (network, owner) = (shop_on_the_first_subnet().network.id, key(ALICE).public());
    let order = Ownership::sole(owner).next_order(network, GOVERNORS, recovery());
    let bytes = encode(&(network, GOVERNORS, 1_u64, [0_u8; 32], recovery()));
    assert_eq!((encode(&order), decode(&bytes)), (bytes.clone(), Ok(order)));
}

#[test]
fn only_the_newest_stamps_of_families_are_kept() {
    let (mut stamps, family) = (Stamps::default(), |number: usize| Setting::Family(number.to_string()));
    let at = |time: usize| Stamp { subnet: SubnetId(0), time: Time(time as u64), delegate: None };
    stamps.insert(Setting::Suspension, at(0));

    (1..=FAMILY_STAMPS_MAX + 1).for_each(|number| stamps.insert(family(number), at(number)));

    let is_kept = [Setting::Suspension, family(1), family(2)].map(|it| stamps.get(&it).is_some());
    assert_eq!(is_kept, [true, false, true]);
}
