//! Rules `subnet.joins`, `tenant.one-number` and `tenant.introduced`: no key gains on one subnet a say that it has on no other.

use tess_protocol::directory::*;
use tess_protocol::epoch::{Membership, Resharing};
use tess_protocol::introduction::*;
use tess_protocol::manager::*;
use tess_protocol::*;

use crate::governors::{assert_invalid, hand_over, signed};
use crate::hostile::Dice;
use crate::net::*;

pub(crate) const GOVERNORS: TenantId = TenantId::OPERATOR;
const KEYS: [Client; 4] = [OWNER, ALICE, BOB, 7];

pub(crate) fn admit(id: TenantId, owner: Client) -> Admit {
    Admit { id, tenant: Tenant { name: "a".into(), owner: key(owner).public(), quotas: Quotas::default() } }
}

pub(crate) fn everywhere(task: Task) -> Action {
    Action::Manage { only_on: None, tasks: vec![task] }
}

impl Net {
    /// Whether the manager replied. The call may also have been turned away, so its nonce is read afresh.
    pub(crate) fn grants(
        &mut self,
        by: Client,
        cell: CellId,
        method: &str,
        args: &impl borsh::BorshSerialize,
    ) -> bool {
        self.grants_bytes(by, cell, method, &encode(args))
    }

    pub(crate) fn grants_bytes(&mut self, by: Client, cell: CellId, method: &str, args: &[u8]) -> bool {
        let nonce = self.values(cell.subnet.0, keys::nonce(cell, &key(by).public()).into()).pop();
        let call = self.submit(&self.sign_call(by, cell, nonce.unwrap_or_default(), method, args));
        self.block(cell.subnet.0);
        self.answer_for_a_pause(cell.subnet.0, call);
        if matches!(method, ADMIT | CENSUS | COMPLETE_ADMISSION) {
            self.settle();
        }
        self.outcomes(call).last().is_some_and(|it| matches!(it.verdict, Verdict::Replied(_)))
    }

    pub(crate) fn record(&mut self, subnet: u16, id: TenantId) -> Option<TenantRecord> {
        let state = &mut self.subnets[usize::from(subnet)].state;
        let rows = TenantStatus::keys(id).map(|key| state.get(&key).map(<[u8]>::to_vec));
        TenantStatus::from_rows(rows.each_ref().map(Option::as_deref)).unwrap().record()
    }

    /// The tenant on each subnet that has it and has joined.
    fn copies(&mut self, id: TenantId) -> Vec<(u16, TenantRecord)> {
        let all = (0..self.subnets.len() as u16).filter_map(|it| Some((it, self.record(it, id)?)));
        all.filter(|(_, it)| it.terms.owner != joining_key().public()).collect()
    }

    fn owners(&mut self, id: TenantId) -> Vec<Client> {
        let keys = self.copies(id).remove(0).1.ownership.signers.keys;
        KEYS.into_iter().filter(|it| keys.contains(&key(*it).public())).collect()
    }

    /// The present owners sign, with the `new` ones, and every subnet that has the tenant takes the order.
    pub(crate) fn enact(&mut self, id: TenantId, action: Action, new: &[Client]) {
        let (copies, owners) = (self.copies(id), self.owners(id));
        let signers = Vec::from_iter(KEYS.into_iter().filter(|it| owners.contains(it) || new.contains(it)));
        let order = copies[0].1.ownership.next_order(self.network.id, id, action);
        let order = signed(&Order { date: Some(self.date()), ..order }, &signers);
        for (subnet, _) in &copies {
            assert!(
                self.grants(owners[0], manager(*subnet, id), ORDER, &order),
                "subnet {subnet}: {order:?}"
            );
        }
        copies.into_iter().for_each(|(subnet, _)| self.complete(owners[0], subnet, &order.order));
    }

    /// Tries to complete the order's admissions.
    fn complete(&mut self, by: Client, subnet: u16, order: &Order) {
        for task in order.tasks_on(SubnetId(subnet)) {
            if let Task::Admit(Admit { id, .. }) = task {
                self.grants(by, manager(subnet, GOVERNORS), COMPLETE_ADMISSION, &(order.number, id));
            }
        }
    }

    pub(crate) fn addition(&self, subnet: u16) -> Action {
        let (network, membership) =
            (self.network.id, Membership::of(&self.network.subnets[usize::from(subnet)]));
        let mut it = Resharing {
            network,
            subnet: SubnetId(subnet),
            epoch: Epoch::FIRST,
            membership,
            sign_offs: vec![],
        };
        it.sign_offs = vec![it.sign(&self.identities[usize::from(subnet)].voting)];
        Action::AddSubnet(it.into())
    }

    pub(crate) fn genesis(&mut self, of: u16, from: u16) -> Join {
        let genesis = self.prove(from, [SubnetGenesis::key(SubnetId(of))]);
        Join { genesis, added: Join::added_up_to(SubnetId(of), &self.network) }
    }

    pub(crate) fn as_anyone(&mut self, subnet: u16, method: &str, args: &impl borsh::BorshSerialize) -> bool {
        self.verdict_for_anyone(subnet, method, args) == Some(replied(&()))
    }

    fn verdict_for_anyone(
        &mut self,
        subnet: u16,
        method: &str,
        args: &impl borsh::BorshSerialize,
    ) -> Option<Verdict> {
        let cell = manager(subnet, GOVERNORS);
        let nonce =
            self.values(subnet, keys::nonce(cell, &joining_key().public()).into()).pop().unwrap_or_default();
        let call = Call { network: self.network.id, cell, nonce, method, args: &encode(args) };
        let call = self.submit(&call.sign(&joining_key()).unwrap());
        self.block(subnet);
        self.outcomes(call).last().map(|it| it.verdict.clone())
    }
}

/// Bugs 751 and 754.
#[test]
fn a_new_subnet_obeys_nobody_until_it_has_proof_of_the_present_governors() {
    let mut net = Net::without_tenants(3, 2, 1);
    net.round();
    net.enact(GOVERNORS, hand_over(2, &[ALICE, BOB], None), &[ALICE, BOB]);
    let too_early = net.genesis(1, 0);
    net.enact(GOVERNORS, net.addition(1), &[]);
    net.enact(GOVERNORS, net.addition(2), &[]);

    let own = Ownership::sole(key(OWNER).public()).next_order(net.network.id, GOVERNORS, net.addition(1));
    assert!(!net.grants(OWNER, manager(1, GOVERNORS), ORDER, &signed(&own, &[OWNER])));
    let order = SignedOrder { approvals: vec![own.approve(&joining_key())], order: own };
    for verdict in [
        net.verdict_for_anyone(1, ORDER, &order),
        net.verdict_for_anyone(1, ADMIT, &admit(SHOP, OWNER)),
        net.verdict_for_anyone(1, SET_WIDTH, &Width { cores: 2 }),
    ] {
        assert_invalid(verdict.unwrap(), "no governors yet");
    }
    let (good, mut forged) = (net.genesis(1, 0), net.genesis(1, 0));
    forged.genesis.certificate.signature = too_early.genesis.certificate.signature;
    let longer_list = Join { added: [good.added.clone(), good.added.clone()].concat(), ..good.clone() };
    for bad in [too_early, forged, longer_list, net.genesis(2, 0)] {
        assert!(!net.as_anyone(1, JOIN, &bad));
    }

    assert!(net.as_anyone(1, JOIN, &good));

    let governors = net.record(1, GOVERNORS).unwrap();
    assert!(governors.has_same_owners(&net.record(0, GOVERNORS).unwrap()) && governors.ownership.orders == 2);
    assert!(!net.as_anyone(1, JOIN, &good));
}

/// Bug 1170.
#[test]
fn a_plain_admit_on_every_subnet_at_once_gives_all_one_owner() {
    for first in 0..3 {
        for owners in [[ALICE; 3], [ALICE, BOB, BOB]] {
            let mut net = Net::without_tenants(3, 0, 1);
            net.round();
            let calls = [0, 1, 2].map(|turn| {
                let (subnet, args) = ((first + turn) % 3, encode(&admit(SHOP, owners[usize::from(turn)])));
                let call = net.call(OWNER, manager(subnet, GOVERNORS), ADMIT, &args);
                net.round();
                call
            });
            net.settle();

            let copies = net.copies(SHOP);
            let is_granted = calls.map(|call| net.verdict(call) == replied(&()));
            assert_eq!(is_granted, owners.map(|it| key(it).public() == copies[0].1.terms.owner));
            assert_eq!(copies.len(), is_granted.iter().filter(|it| **it).count());
        }
    }
}

/// Bug 1120.
#[test]
fn the_delegate_cannot_give_a_tenants_number_to_another_key_where_a_subnet_lacks_it() {
    for first in 0..3 {
        let mut net = Net::without_tenants(3, 0, 1);
        let try_all_ways = |net: &mut Net, subnet: u16, owner: Client| {
            let reservation = Reservation { subnet: SubnetId(subnet), owner: key(owner).public() };
            net.grants(OWNER, manager(0, GOVERNORS), RESERVE, &(SHOP, reservation));
            (0..3).any(|from| {
                let proof = net.prove(from, TenantStatus::keys(SHOP));
                net.grants(OWNER, manager(subnet, GOVERNORS), INTRODUCE, &(SHOP, proof));
                net.grants(OWNER, manager(subnet, GOVERNORS), ADMIT, &admit(SHOP, owner))
            })
        };
        net.round();
        assert!(try_all_ways(&mut net, first, ALICE));

        for subnet in 0..3 {
            assert!(!net.grants(OWNER, manager(subnet, GOVERNORS), ADMIT, &admit(SHOP, BOB)));
            assert!(!try_all_ways(&mut net, subnet, BOB));
        }
        assert!((0..3).all(|subnet| try_all_ways(&mut net, subnet, ALICE)));
    }
}

/// Bugs 750 to 754 and 1120.
#[test]
fn whatever_is_ordered_and_whenever_a_subnet_is_added_all_subnets_agree_on_who_may_do_what() {
    let mut arrivals = 0;
    for seed in 0..20 {
        let (mut net, mut dice) = (Net::without_tenants(4, 2, 1), Dice(seed, 0));
        let (mut subnets, mut old_proofs) = (2, Vec::new());
        net.round();
        net.enact(GOVERNORS, everywhere(Task::Admit(admit(SHOP, ALICE))), &[]);
        for step in 0..60 {
            let [one, other] = [(); 2].map(|()| dice.pick(&KEYS));
            let pair = Vec::from_iter(KEYS.into_iter().filter(|it| [one, other].contains(it)));
            let handover = hand_over(pair.len() as u8, &pair, (dice.below(10) < 7).then_some(one));
            let (anywhere, shop) = (dice.below(4) as u16, net.record(0, SHOP).unwrap());
            let policy = PassPolicy { issuer: key(one).public(), guest_calls_per_s: 0, guest_nonce_bytes: 0 };
            match dice.below(12) {
                0 => net.enact(GOVERNORS, handover, &pair),
                1 | 2 if shop.controls.is_suspended => {
                    net.enact(GOVERNORS, everywhere(Task::Resume(SHOP)), &[])
                }
                1 => net.enact(SHOP, handover, &pair),
                2 => net.enact(SHOP, everywhere(Task::SetPassPolicy(Some(policy))), &[]),
                3 => net.enact(GOVERNORS, everywhere(Task::Suspend(Suspend { id: SHOP, grace_gas: 0 })), &[]),
                4 if !shop.is_being_recovered => {
                    net.enact(GOVERNORS, Action::Recover { tenant: SHOP, owner: key(one).public() }, &[]);
                }
                4 | 5 => {
                    let owner = net.owners(SHOP)[0];
                    for (subnet, _) in net.copies(SHOP) {
                        assert!(net.grants(owner, manager(subnet, SHOP), VETO, &()));
                    }
                }
                6 => {
                    let (had, set) = (
                        net.copies(SHOP).len(),
                        SetQuotas {
                            id: SHOP,
                            name: Some("b".into()),
                            cells: None,
                            storage_bytes: None,
                            cell_calls_in_flight: None,
                            calls_in_flight: None,
                            assured_gas: None,
                        },
                    );
                    net.enact(GOVERNORS, everywhere(Task::SetQuotas(set)), &[]);
                    assert_eq!(net.copies(SHOP).len(), had);
                }
                7 if subnets < 4 => {
                    net.enact(GOVERNORS, net.addition(subnets), &[]);
                    let genesis = net.genesis(subnets, dice.below(subnets.into()) as u16);
                    assert!(net.as_anyone(subnets, JOIN, &genesis));
                    subnets += 1;
                }
                7..=9 => {
                    let (governor, proof) =
                        (net.owners(GOVERNORS)[0], net.prove(0, TenantStatus::keys(SHOP)));
                    let had = net.copies(SHOP).len();
                    net.grants(governor, manager(anywhere, GOVERNORS), INTRODUCE, &(SHOP, &proof));
                    net.enact(
                        GOVERNORS,
                        everywhere(Task::Admit(Admit { id: SHOP, tenant: shop.terms })),
                        &[],
                    );
                    let expected = if shop.is_being_recovered { had } else { subnets.into() };
                    assert_eq!(net.copies(SHOP).len(), expected);
                    arrivals += (expected - had) as u32;
                }
                _ => {
                    let operator = manager(anywhere, GOVERNORS);
                    let own =
                        Ownership::sole(key(one).public()).next_order(net.network.id, GOVERNORS, handover);
                    if !net.owners(GOVERNORS).contains(&one) {
                        net.grants(one, operator, ORDER, &signed(&own, &pair));
                    }
                    if let Some(proof) = old_proofs.get(dice.below(step + 1)) {
                        net.grants(one, operator, INTRODUCE, &(SHOP, proof));
                    }
                    KEYS.into_iter().for_each(|it| _ = net.grants(one, operator, ADMIT, &admit(SHOP, it)));
                }
            }
            old_proofs.push(net.prove(0, TenantStatus::keys(SHOP)));
            net.now = net.now + INTRODUCTION_AGE_MAX;
            net.round();

            for id in [GOVERNORS, SHOP] {
                let mut copies = Vec::from_iter(net.copies(id).into_iter().map(|(_, it)| it));
                copies
                    .iter_mut()
                    .for_each(|it| (it.ownership.last_failure, it.terms.name) = Default::default());
                assert!(copies.iter().all(|it| *it == copies[0]), "seed {seed}, step {step}: {copies:#?}");
            }
        }
    }
    assert!(arrivals >= 20, "the tenant came to an added subnet only {arrivals} times");
}

/// Bug 1120.
#[test]
fn a_proof_from_just_before_a_handover_gives_the_retired_key_no_subnet() {
    let mut net = Net::without_tenants(2, 0, 1);
    net.round();
    assert!(net.grants(OWNER, manager(0, GOVERNORS), ADMIT, &admit(SHOP, ALICE)));
    let proof = net.prove(0, TenantStatus::keys(SHOP));
    net.enact(SHOP, hand_over(1, &[BOB], Some(BOB)), &[BOB]);

    net.grants(OWNER, manager(1, GOVERNORS), INTRODUCE, &(SHOP, proof));
    net.grants(OWNER, manager(1, GOVERNORS), ADMIT, &admit(SHOP, ALICE));

    assert!(net.record(1, SHOP).is_none_or(|it| it.terms.owner == key(BOB).public()));
}

/// Bug 1380.
#[test]
fn a_subnet_that_is_not_listed_proves_nothing() {
    let mut net = Net::without_tenants(3, 2, 1);
    net.round();
    let proof = net.prove(1, TenantStatus::keys(SHOP));

    let verdict = net.manage(manager(0, GOVERNORS), INTRODUCE, &encode(&(SHOP, &proof)));

    assert_invalid(verdict, "no other subnet has certified");
}

/// The founding governor's order for every subnet, which subnet 0 takes. Nobody completes an admission.
fn only_order(net: &mut Net, tasks: Vec<Task>) -> Verdict {
    let order = net.next_order(GOVERNORS, Action::Manage { only_on: None, tasks });
    net.grants(OWNER, manager(0, GOVERNORS), ORDER, &signed(&order, &[OWNER]));
    replied(&net.record(0, GOVERNORS).unwrap().ownership.last_failure)
}

#[test]
fn a_tenant_whose_admission_is_completed_late_gets_all_that_was_ordered_meanwhile() {
    let (mut net, operator) = (Net::without_tenants(1, 0, 1), manager(0, GOVERNORS));
    net.round();
    let limit = Task::LimitModules(LimitModules { id: SHOP, modules: 3 });
    assert_eq!(
        only_order(&mut net, vec![Task::Admit(admit(SHOP, ALICE)), limit]),
        replied(&Some(ADMISSION_WAITS))
    );
    only_order(&mut net, vec![Task::Suspend(Suspend { id: SHOP, grace_gas: 0 })]);
    net.enact_on(0, Action::Recover { tenant: SHOP, owner: key(BOB).public() });
    assert_eq!(net.record(0, SHOP), None);

    assert!(net.grants(OWNER, operator, COMPLETE_ADMISSION, &(1_u64, SHOP)));

    let shop = net.record(0, SHOP).unwrap();
    assert!(shop.controls.is_suspended && shop.controls.modules == 3 && shop.is_being_recovered);
}

#[test]
fn one_governor_completes_only_what_was_ordered_and_only_once() {
    let (mut net, operator) = (Net::without_tenants(2, 0, 1), manager(0, GOVERNORS));
    net.round();
    net.enact_on(
        0,
        Action::Manage { only_on: Some(SubnetId(1)), tasks: vec![Task::Admit(admit(RIVAL, BOB))] },
    );
    net.enact_on(0, everywhere(Task::Admit(admit(SHOP, ALICE))));
    assert_eq!(net.record(0, GOVERNORS).unwrap().ownership.last_failure, None);
    let mut renamed = admit(SHOP, ALICE);
    renamed.tenant.name = "b".into();
    net.enact_on(0, everywhere(Task::Admit(renamed)));

    for unordered in [(1_u64, RIVAL), (2, RIVAL), (4, RIVAL)] {
        assert!(!net.grants(OWNER, operator, COMPLETE_ADMISSION, &unordered));
    }
    net.grants(OWNER, operator, COMPLETE_ADMISSION, &(2_u64, SHOP));

    assert_eq!((net.record(0, RIVAL), net.record(0, SHOP).unwrap().terms.name), (None, "b".into()));
}

/// Bug 4032. Order 1 admits the shop, but is completed only on subnet 0. The shop is then suspended and resumed by orders, and
/// the delegate cuts its quota and suspends it before it is retired.
fn shop_that_a_retired_delegate_has_restricted(added: usize) -> Net {
    let (mut net, first) = (Net::without_tenants(2, added, 1), manager(0, GOVERNORS));
    net.round();
    let suspension = Suspend { id: SHOP, grace_gas: 0 };
    for task in [Task::Admit(admit(SHOP, ALICE)), Task::Suspend(suspension), Task::Resume(SHOP)] {
        let order = net.enact_on(0, everywhere(task));
        assert!(added == 1 || net.grants(OWNER, manager(1, GOVERNORS), ORDER, &order));
    }
    net.round();
    let mut cut = admit(SHOP, ALICE);
    cut.tenant.quotas.cells = 5;
    assert!(net.grants(OWNER, first, ADMIT, &cut) && net.grants(OWNER, first, SUSPEND, &suspension));
    net.enact(GOVERNORS, hand_over(2, &[ALICE, BOB], None), &[ALICE, BOB]);
    net
}

/// Bug 4032.
#[test]
fn one_governor_who_completes_an_old_admission_lifts_no_suspension_and_no_cut() {
    let mut net = shop_that_a_retired_delegate_has_restricted(0);

    assert!(net.grants(BOB, manager(1, GOVERNORS), COMPLETE_ADMISSION, &(1_u64, SHOP)));

    let shop = net.record(1, SHOP).unwrap();
    assert_eq!((shop.controls.is_suspended, shop.terms.quotas.cells), (true, 5));
}

/// Bug 4032. That governor chooses which of the earlier orders the subnet has copies of.
#[test]
fn an_added_subnet_completes_no_admission_from_before_its_time() {
    let (mut net, second) = (shop_that_a_retired_delegate_has_restricted(1), manager(1, GOVERNORS));
    net.enact(GOVERNORS, net.addition(1), &[]);
    let join = net.genesis(1, 0);
    assert!(net.as_anyone(1, JOIN, &join));

    for number in 1..=5 {
        let copy = net.prove(0, [SignedOrder::key(number)]);
        assert!(net.grants(BOB, second, INTRODUCE, &(GOVERNORS, copy)));
        net.grants(BOB, second, COMPLETE_ADMISSION, &(1_u64, SHOP));
        assert_eq!(net.record(1, SHOP), None);
    }

    net.enact(GOVERNORS, everywhere(Task::Admit(admit(SHOP, ALICE))), &[]);
    assert!(net.record(1, SHOP).unwrap().controls.is_suspended);
}

/// Tenant `SHOP` is Alice's, on subnet 0 alone.
pub(crate) fn shop_on_the_first_subnet() -> Net {
    let mut net = Net::without_tenants(2, 0, 1);
    net.round();
    assert!(net.grants(OWNER, manager(0, GOVERNORS), ADMIT, &admit(SHOP, ALICE)));
    net
}

impl Net {
    /// The founding governor's next order, which only that subnet takes.
    pub(crate) fn enact_on(&mut self, subnet: u16, action: Action) -> SignedOrder {
        let chain = self.record(subnet, GOVERNORS).unwrap().ownership;
        let order = Order { date: Some(self.date()), ..chain.next_order(self.network.id, GOVERNORS, action) };
        let order = signed(&order, &[OWNER]);
        assert!(self.grants(OWNER, manager(subnet, GOVERNORS), ORDER, &order));
        self.complete(OWNER, subnet, &order.order);
        order
    }
}

/// Bug 1044.
#[test]
fn a_key_that_loses_its_say_issues_no_more_passes() {
    let issuer_after = |issuer: Client, change: &dyn Fn(&mut Net)| {
        let mut net = shop_on_the_first_subnet();
        let policy = PassPolicy { issuer: key(issuer).public(), guest_calls_per_s: 3, guest_nonce_bytes: 64 };
        assert!(net.grants(ALICE, manager(0, SHOP), SET_PASS_POLICY, &Some(policy)));
        change(&mut net);
        let now = net.record(0, SHOP).unwrap().pass_policy.unwrap();
        KEYS.into_iter().find(|it| now == PassPolicy { issuer: key(*it).public(), ..policy }).unwrap()
    };
    let to = |keys: &'static [Client], delegate| {
        move |net: &mut Net| net.enact(SHOP, hand_over(1, keys, delegate), keys)
    };
    let recover = |net: &mut Net| {
        net.enact_on(0, Action::Recover { tenant: SHOP, owner: key(BOB).public() });
        let due = net.now + RECOVERY_DELAY;
        while net.now <= due {
            net.now = net.now + std::time::Duration::from_mins(9);
            net.block(0);
        }
        assert!(net.grants(OWNER, manager(0, GOVERNORS), COMPLETE_RECOVERY, &SHOP));
    };
    let in_two_steps =
        |net: &mut Net| [to(&[ALICE, BOB], None), to(&[BOB], None)].iter().for_each(|step| step(net));

    assert_eq!(issuer_after(ALICE, &to(&[BOB], Some(7))), 7);
    assert_eq!(issuer_after(ALICE, &to(&[BOB, 7], None)), BOB);
    assert_eq!(issuer_after(ALICE, &in_two_steps), BOB);
    assert_eq!(issuer_after(ALICE, &recover), BOB);
    assert_eq!(issuer_after(ALICE, &to(&[BOB, ALICE], Some(BOB))), ALICE);
    assert_eq!(issuer_after(7, &to(&[BOB], Some(BOB))), 7);
}

/// Bug 1381.
#[test]
fn missed_orders_undo_neither_the_veto_nor_the_suspension_that_a_tenant_arrived_with() {
    for is_by_order in [false, true] {
        let (mut net, second) = (shop_on_the_first_subnet(), manager(1, GOVERNORS));
        let recover = Action::Recover { tenant: SHOP, owner: key(BOB).public() };
        let admission = is_by_order.then(|| everywhere(Task::Admit(admit(SHOP, ALICE))));
        let actions = admission.into_iter().chain([recover.clone(), everywhere(Task::Resume(SHOP))]);
        let missed = Vec::from_iter(actions.map(|action| net.enact_on(0, action)));
        assert!(net.grants(ALICE, manager(0, SHOP), VETO, &()));
        assert!(net.grants(OWNER, manager(0, GOVERNORS), SUSPEND, &Suspend { id: SHOP, grace_gas: 0 }));

        let proof = net.prove(0, TenantStatus::keys(SHOP));
        assert!(net.grants(OWNER, second, INTRODUCE, &(SHOP, proof)));
        assert!(is_by_order || net.grants(OWNER, second, ADMIT, &admit(SHOP, ALICE)));
        assert!(missed.iter().all(|order| net.grants(OWNER, second, ORDER, order)));
        net.complete(OWNER, 1, &missed[0].order);

        let state =
            |net: &mut Net| net.record(1, SHOP).map(|it| (it.is_being_recovered, it.controls.is_suspended));
        assert_eq!(state(&mut net), Some((false, true)));
        net.enact(GOVERNORS, recover, &[]);
        net.enact(GOVERNORS, everywhere(Task::Resume(SHOP)), &[]);
        assert_eq!(state(&mut net), Some((true, false)));
    }
}

/// Bug 1630.
#[test]
fn a_subnet_whose_addition_was_abandoned_names_no_owners() {
    for is_by_order in [false, true] {
        // The new subnet's operators can certify anything. Here a twin of the network lets them.
        let [mut net, mut twin] = [(); 2].map(|()| Net::without_tenants(2, 1, 1));
        net.round();
        twin.round();
        twin.enact_on(0, twin.addition(1));
        let proof = added_subnets_proof_that_bob_owns_the_shop(&mut twin);

        net.grants(OWNER, manager(0, GOVERNORS), INTRODUCE, &(SHOP, proof));
        if is_by_order {
            net.enact_on(0, everywhere(Task::Admit(admit(SHOP, ALICE))));
        } else {
            net.grants(OWNER, manager(0, GOVERNORS), ADMIT, &admit(SHOP, ALICE));
        }

        assert!(net.record(0, SHOP).is_none_or(|it| it.ownership.signers.keys != [key(BOB).public()]));
    }
}

/// Bugs 1744 and 1745. These bytes were a handover with further predecessors.
#[test]
fn no_order_follows_several() {
    let signers = Signers { threshold: 1, keys: vec![key(OWNER).public()] };
    let merge = encode(&(6_u8, signers, Some(key(OWNER).public()), vec![[0_u8; 32]]));

    assert!(decode::<Action>(&merge).is_err());
}

/// Bug 1631.
#[test]
fn subnets_that_were_given_two_orders_of_one_number_each_obey_only_their_own_chain() {
    let (mut net, second) = (shop_on_the_first_subnet(), manager(1, GOVERNORS));
    let action = Action::CancelRecovery { tenant: SHOP };
    let rival = Ownership::sole(key(OWNER).public()).next_order(net.network.id, GOVERNORS, action);
    net.enact_on(0, everywhere(Task::Resume(SHOP)));
    net.grants(OWNER, second, ORDER, &signed(&rival, &[OWNER]));

    let next = net.enact_on(0, hand_over(1, &[OWNER], Some(OWNER)));

    assert!(!net.grants(OWNER, second, ORDER, &next));
    let own =
        Order { number: 2, previous: rival.hash(), action: hand_over(1, &[OWNER], Some(OWNER)), ..rival };
    assert!(net.grants(OWNER, second, ORDER, &signed(&own, &[OWNER])));
}

fn added_subnets_proof_that_bob_owns_the_shop(twin: &mut Net) -> Proof {
    let genesis = twin.genesis(1, 0);
    assert!(twin.as_anyone(1, JOIN, &genesis));
    assert!(twin.grants(OWNER, manager(1, GOVERNORS), ADMIT, &admit(SHOP, ALICE)));
    twin.enact(SHOP, hand_over(1, &[BOB], Some(ALICE)), &[BOB]);
    twin.prove(1, TenantStatus::keys(SHOP))
}

/// Bug 1630.
#[test]
fn an_abandoned_addition_that_follows_the_admission_names_no_owners() {
    let [mut net, mut twin] = [(); 2].map(|()| Net::without_tenants(2, 1, 1));
    net.round();
    twin.round();
    let admission = twin.enact_on(0, everywhere(Task::Admit(admit(SHOP, ALICE))));
    twin.enact_on(0, twin.addition(1));
    let proof = added_subnets_proof_that_bob_owns_the_shop(&mut twin);

    net.grants(OWNER, manager(0, GOVERNORS), INTRODUCE, &(SHOP, proof));
    assert!(net.grants(OWNER, manager(0, GOVERNORS), ORDER, &admission));
    net.complete(OWNER, 0, &admission.order);

    assert_ne!(net.owners(SHOP), [BOB], "bug 1630: a subnet that was never added has named the owners");
}

/// Bug 1120.
#[test]
fn an_order_with_a_proof_from_just_before_a_handover_gives_the_retired_key_no_subnet() {
    let mut net = shop_on_the_first_subnet();
    let proof = net.prove(0, TenantStatus::keys(SHOP));
    net.enact(SHOP, hand_over(1, &[BOB], Some(BOB)), &[BOB]);

    net.grants(OWNER, manager(1, GOVERNORS), INTRODUCE, &(SHOP, proof));
    net.enact_on(1, everywhere(Task::Admit(admit(SHOP, ALICE))));
    net.settle();

    assert!(net.record(1, SHOP).is_none_or(|it| it.terms.owner == key(BOB).public()), "bug 1120");
}

/// Subnet 0 loses these reservations, and is migrated, as if an earlier version had admitted the tenants.
fn upgrade_registrar(net: &mut Net, older: impl Iterator<Item = TenantId> + Clone) {
    let Host { state, twin, summary, .. } = &mut net.subnets[0];
    for state in [state].into_iter().chain(twin.as_mut().map(|(_, it)| it)) {
        older.clone().for_each(|id| state.delete(&Reservation::key(id)));
        state.delete(&[keys::PRIVATE, 254]);
        let last_block = state.get(&keys::last_block()).unwrap().to_vec();
        state.put(&keys::last_block(), &encode(&Block { version: 14, ..Block::clone(&summary.block) }));
        tess_routing::Migration { state, network: &net.network, here: REGISTRAR }.run();
        state.put(&keys::last_block(), &last_block);
    }
}

#[test]
fn an_introduction_of_an_earlier_version_still_keeps_its_number() {
    let (mut net, owner) = (Net::without_tenants(1, 0, 1), key(ALICE).public());
    net.round();
    let row = (1_u16, net.now, 3_u64, 0_u8, owner, Ownership::sole(owner), Controls::default(), 0_u8, 0_u32);
    let Host { state, twin, .. } = &mut net.subnets[0];
    for state in [state].into_iter().chain(twin.as_mut().map(|(_, it)| it)) {
        state.put(&Introduction::key(SHOP), &encode(&row));
    }

    upgrade_registrar(&mut net, [].into_iter());

    assert_eq!(net.values::<Introduction>(0, Introduction::key(SHOP))[0].source, SubnetId(1));
    assert!(!net.grants(OWNER, manager(0, GOVERNORS), ADMIT, &admit(SHOP, BOB)));
}

/// Bug 2170.
#[test]
fn no_order_waits_for_the_census() {
    let mut net = Net::without_tenants(2, 0, 1);
    net.round();
    upgrade_registrar(&mut net, [].into_iter());

    net.cut_off.insert(1);
    net.enact_on(0, everywhere(Task::Admit(admit(SHOP, ALICE))));
    net.enact_on(0, hand_over(1, &[OWNER], None));
    net.cut_off.clear();
    net.settle();

    assert!(net.record(0, SHOP).is_some_and(|it| it.terms.owner == key(ALICE).public()));
}

/// How many different tenants have an older tenant's number, after an order gives it to another key.
fn tenants_after_an_order_for_an_older_number(has_census: bool) -> usize {
    let mut net = Net::without_tenants(2, 0, 1);
    net.round();
    assert!(net.grants(OWNER, manager(1, GOVERNORS), ADMIT, &admit(SHOP, ALICE)));
    upgrade_registrar(&mut net, [SHOP].into_iter());
    if has_census {
        assert!(net.grants(OWNER, manager(0, GOVERNORS), CENSUS, &()));
    }
    net.enact(GOVERNORS, everywhere(Task::Admit(admit(SHOP, BOB))), &[]);
    net.copies(SHOP).len()
}

#[test]
fn after_the_census_no_order_gives_an_older_tenants_number_again() {
    assert_eq!(tenants_after_an_order_for_an_older_number(true), 1);
}

/// Bug 2025.
#[test]
fn before_the_census_no_order_gives_an_older_tenants_number_again() {
    assert_eq!(tenants_after_an_order_for_an_older_number(false), 1, "bug 2025");
}

/// Bug 2025.
#[test]
fn after_an_upgrade_no_number_of_an_older_tenant_is_given_again() {
    let (mut net, registrar, new) = (Net::without_tenants(3, 0, 1), manager(0, GOVERNORS), TenantId(999));
    // They fill more than one answer.
    let (older, last) = ((1..=401).map(TenantId), TenantId(401));
    net.round();
    older.clone().for_each(|id| assert!(net.grants(OWNER, manager(2, GOVERNORS), ADMIT, &admit(id, ALICE))));
    for way in 0..3 {
        upgrade_registrar(&mut net, older.clone());

        let reservation = Reservation { subnet: SubnetId(1), owner: key(BOB).public() };
        match way {
            0 => _ = net.grants(OWNER, registrar, ADMIT, &admit(last, BOB)),
            1 => _ = net.grants(OWNER, registrar, RESERVE, &(last, reservation)),
            _ => {}
        }
        net.grants(OWNER, manager(1, GOVERNORS), ADMIT, &admit(last, BOB));

        assert_eq!(net.copies(last).len(), 1, "way {way}");
    }
    assert!(net.grants(OWNER, registrar, ADMIT, &admit(last, ALICE)));
    assert!(net.grants(OWNER, registrar, ADMIT, &admit(new, BOB)));
}

/// Bug 4.
#[test]
fn a_manager_learns_a_peers_present_height_or_that_it_lacks_the_tenant() {
    let mut net = Net::without_tenants(2, 0, 1);
    net.round();
    let ask = |net: &mut Net, peer: u16| {
        let call = net.call(ALICE, manager(0, SHOP), PEER_HEIGHT, &encode(&peer));
        net.settle();
        net.verdict(call)
    };
    assert!(net.grants(OWNER, manager(0, GOVERNORS), ADMIT, &admit(SHOP, ALICE)));
    assert_eq!(ask(&mut net, 1), replied(&None::<Height>));
    assert!(matches!(ask(&mut net, 2), Verdict::Failed(Failure::Invalid(_))));

    assert!(net.grants(OWNER, manager(1, GOVERNORS), ADMIT, &admit(SHOP, ALICE)));
    let before = net.subnets[1].summary.block.height;

    let Verdict::Replied(reply) = ask(&mut net, 1) else { panic!("it failed") };
    assert!(decode::<Option<Height>>(&reply).unwrap() > Some(before));
}

/// Bug 1803. Without any room, one question may still wait.
#[test]
fn questions_to_a_silent_subnet_keep_to_the_quota() {
    for (calls_in_flight, waiting) in [(2, 2), (0, 1)] {
        let mut net = Net::of(2);
        net.admit(SHOP, Quotas { calls_in_flight, ..Quotas::default() });
        net.settle();
        net.cut_off.insert(1);

        let calls = [(); 16].map(|()| net.call(OWNER, manager(0, SHOP), PEER_HEIGHT, &encode(&1_u16)));
        net.wait(3);
        net.cut_off.clear();
        net.settle();

        let verdicts = calls.map(|call| net.verdict(call));
        let (answered, refused) = verdicts.split_at(waiting);
        assert!(answered.iter().all(|it| matches!(it, Verdict::Replied(_))), "{verdicts:?}");
        assert!(
            refused.iter().all(|it| matches!(it, Verdict::Failed(Failure::OverQuota(_)))),
            "{verdicts:?}"
        );
    }
}

/// An `admit` on subnet 1, whose question the registrar has yet to get.
fn admit_in_an_outage() -> (Net, CallId) {
    let mut net = Net::of(2);
    net.cut_off.insert(0);
    let call = net.call(OWNER, manager(1, GOVERNORS), ADMIT, &encode(&admit(RIVAL, ALICE)));
    (net, call)
}

/// Bug 1003.
#[test]
fn a_barrier_waits_for_an_admit_that_asks_another_subnet() {
    let (mut net, admit) = admit_in_an_outage();
    let barriers = [false, true].map(|it| net.call(OWNER, manager(1, GOVERNORS), BARRIER, &encode(&it)));
    net.wait(30);
    assert_eq!(barriers.map(|it| net.verdict(it)), [Verdict::Accepted, Verdict::Accepted]);

    net.cut_off.clear();
    net.settle();

    assert!(barriers.into_iter().chain([admit]).all(|it| net.verdict(it) == replied(&())));
    assert!(net.record(1, RIVAL).is_some());
}

/// Bug 1003.
#[test]
fn a_barrier_ends_an_admit_that_has_long_had_no_answer() {
    let (mut net, admit) = admit_in_an_outage();
    let first = net.call(OWNER, manager(1, GOVERNORS), BARRIER, &[]);
    net.wait(30);

    assert_eq!(net.manage(manager(1, GOVERNORS), BARRIER, &[]), replied(&()));
    assert!(matches!(net.verdict(admit), Verdict::Failed(Failure::Invalid(_))));
    assert_eq!(net.verdict(first), replied(&()));

    net.cut_off.clear();
    net.settle();
    assert!(net.record(1, RIVAL).is_none());
    assert!(net.grants(OWNER, manager(1, GOVERNORS), ADMIT, &self::admit(RIVAL, ALICE)));
}
