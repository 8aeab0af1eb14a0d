//! Orders of the governors and of a tenant's owners, and the recovery of a tenant.

use std::time::Duration;

use probe::Op;
use tess_crypto::{Hash, PublicKey};
use tess_protocol::api::Rejection;
use tess_protocol::directory::*;
use tess_protocol::manager::*;
use tess_protocol::*;

use crate::net::*;

const GOVERNORS: TenantId = TenantId::OPERATOR;
const A: Client = 11;
const B: Client = 12;
const C: Client = 13;
const D: Client = 14;
const DELEGATE: Client = 15;

pub(crate) fn hand_over(threshold: u8, keys: &[Client], delegate: Option<Client>) -> Action {
    let public = |client: Client| key(client).public();
    let signers = Signers { threshold, keys: keys.iter().copied().map(public).collect() };
    Action::HandOver { signers, delegate: delegate.map(public) }
}

fn everywhere(tasks: impl Into<Vec<Task>>) -> Action {
    Action::Manage { only_on: None, tasks: tasks.into() }
}

fn suspend(id: TenantId) -> Action {
    everywhere([Task::Suspend(Suspend { id, grace_gas: 0 })])
}

fn recover_for_bob() -> Action {
    Action::Recover { tenant: SHOP, owner: key(BOB).public() }
}

pub(crate) fn signed(order: &Order, by: &[Client]) -> SignedOrder {
    SignedOrder { order: order.clone(), approvals: by.iter().map(|it| order.approve(&key(*it))).collect() }
}

pub(crate) fn done() -> Verdict {
    replied(&None::<String>)
}

fn not_taken(why: BadOrder) -> Verdict {
    Verdict::Failed(Failure::Invalid(why.to_string()))
}

#[track_caller]
pub(crate) fn assert_invalid(verdict: Verdict, words: &str) {
    assert!(matches!(&verdict, Verdict::Failed(Failure::Invalid(why)) if why.contains(words)), "{verdict:?}");
}

impl Net {
    /// A, B and C govern, and any two of them can give an order.
    fn governed(subnets: u16) -> Self {
        let mut net = Self::of(subnets);
        assert_eq!(net.order(GOVERNORS, hand_over(2, &[A, B, C], Some(DELEGATE)), &[OWNER, A, B]), done());
        net
    }

    fn terms(&mut self, subnet: u16, tenant: TenantId) -> Tenant {
        self.values(subnet, keys::tenant(tenant)).remove(0)
    }

    fn ownership(&mut self, subnet: u16, tenant: TenantId) -> Ownership {
        let sole = Ownership::sole(self.terms(subnet, tenant).owner);
        self.values(subnet, Ownership::key(tenant)).pop().unwrap_or(sole)
    }

    pub(crate) fn next_order(&mut self, tenant: TenantId, action: Action) -> Order {
        Order {
            date: Some(self.date()),
            ..self.ownership(0, tenant).next_order(self.network.id, tenant, action)
        }
    }

    pub(crate) fn ask_manager(&mut self, by: Client, manager: CellId, method: &str, args: &[u8]) -> Verdict {
        let call = self.call(by, manager, method, args);
        self.block(manager.subnet.0);
        self.verdict(call)
    }

    fn deliver(&mut self, by: Client, subnet: u16, order: &SignedOrder) -> Verdict {
        self.ask_manager(by, manager(subnet, order.order.tenant), ORDER, &encode(order))
    }

    /// The first signer sends it to every subnet. Returns the verdict of the last.
    pub(crate) fn order(&mut self, tenant: TenantId, action: Action, by: &[Client]) -> Verdict {
        let order = signed(&self.next_order(tenant, action), by);
        let verdicts = (0..self.subnets.len() as u16).map(|subnet| self.deliver(by[0], subnet, &order));
        Vec::from_iter(verdicts).pop().unwrap()
    }

    fn is_turned_away(&mut self, client: Client, tenant: TenantId) -> bool {
        let manager = manager(0, tenant);
        let nonce = self.values(0, keys::nonce(manager, &key(client).public()).into()).pop();
        let call = self.submit(&self.sign_call(client, manager, nonce.unwrap_or_default(), VETO, &[]));
        self.block(0);
        self.rejection(call) == Some(Rejection::NotOwner)
    }

    fn is_suspended(&self, subnet: usize) -> bool {
        self.subnets[subnet].summary.suspended == [SHOP]
    }

    fn complete_recovery(&mut self) -> Verdict {
        self.ask_manager(C, manager(0, GOVERNORS), COMPLETE_RECOVERY, &encode(&SHOP))
    }

    /// With a block every ten minutes.
    pub(crate) fn pass(&mut self, time: Duration) {
        for _ in 0..time.as_secs() / 600 {
            self.now = self.now + Duration::from_mins(10) - BLOCK_INTERVAL;
            self.block(0);
        }
    }
}

#[test]
fn the_operator_is_the_first_governor_and_has_no_say_once_it_has_handed_over() {
    let mut net = Net::governed(2);

    assert!(net.is_turned_away(OWNER, GOVERNORS));
    let stranger = not_taken(BadOrder::Stranger(key(OWNER).public()));
    assert_eq!(net.order(GOVERNORS, suspend(SHOP), &[A, OWNER]), stranger);
    assert_eq!(net.order(GOVERNORS, suspend(SHOP), &[C, A]), done());
    assert!(net.is_suspended(0) && net.is_suspended(1));
}

#[test]
fn governors_replace_one_of_their_number_without_its_help() {
    let mut net = Net::governed(1);

    assert_eq!(net.order(GOVERNORS, hand_over(2, &[A, B, D], None), &[A, B]), done());

    assert!(net.is_turned_away(C, GOVERNORS) && net.is_turned_away(DELEGATE, GOVERNORS));
    assert_eq!(net.order(GOVERNORS, suspend(SHOP), &[A, C]), not_taken(BadOrder::Stranger(key(C).public())));
    assert_eq!(net.order(GOVERNORS, suspend(SHOP), &[D, B]), done());
}

#[test]
fn a_replayed_order_does_not_run_again() {
    let mut net = Net::governed(1);
    let suspension = signed(&net.next_order(GOVERNORS, suspend(SHOP)), &[A, B]);
    assert_eq!(net.deliver(A, 0, &suspension), done());
    assert_eq!(net.ask_manager(DELEGATE, manager(0, GOVERNORS), RESUME, &encode(&SHOP)), replied(&()));

    assert_eq!(net.deliver(C, 0, &suspension), not_taken(BadOrder::OutOfSequence { number: 2, next: 3 }));
    assert!(!net.is_suspended(0));
}

#[test]
fn an_order_is_taken_only_in_its_own_network_chain_and_place() {
    let mut net = Net::governed(1);
    let order = net.next_order(GOVERNORS, suspend(SHOP));
    let (network, before) = (NetworkId([9; 8]), net.ownership(0, GOVERNORS));

    for (altered, why) in [
        (Order { network, ..order.clone() }, BadOrder::OtherNetwork(network)),
        (Order { tenant: SHOP, ..order.clone() }, BadOrder::OtherTenant(SHOP)),
        (Order { number: 3, ..order.clone() }, BadOrder::OutOfSequence { number: 3, next: 2 }),
        (Order { previous: Hash::of(b"a fork"), ..order.clone() }, BadOrder::OtherChain(order.previous)),
    ] {
        let args = encode(&signed(&altered, &[A, B, C]));
        assert_eq!(net.ask_manager(A, manager(0, GOVERNORS), ORDER, &args), not_taken(why));
    }

    assert!(net.ownership(0, GOVERNORS) == before && !net.is_suspended(0));
    assert_eq!(net.deliver(A, 0, &signed(&order, &[A, B, C])), done());
}

#[test]
fn one_governor_cannot_pass_for_two() {
    let mut net = Net::governed(1);
    let (order, other) =
        (net.next_order(GOVERNORS, suspend(SHOP)), net.next_order(GOVERNORS, suspend(RIVAL)));
    let mut borrowed = signed(&order, &[A]);
    borrowed.approvals.push(other.approve(&key(B)));

    for (attempt, why) in [
        (signed(&order, &[]), BadOrder::TooFew { which: "present", signed: 0, needed: 2 }),
        (signed(&order, &[A]), BadOrder::TooFew { which: "present", signed: 1, needed: 2 }),
        (signed(&order, &[A, A]), BadOrder::SignedTwice(key(A).public())),
        (signed(&order, &[A, DELEGATE]), BadOrder::Stranger(key(DELEGATE).public())),
        (borrowed, BadOrder::Forged(key(B).public())),
    ] {
        assert_eq!(net.deliver(A, 0, &attempt), not_taken(why));
    }
    let coup = net.order(GOVERNORS, hand_over(2, &[A, D], None), &[A, D]);
    assert_eq!(coup, not_taken(BadOrder::TooFew { which: "present", signed: 1, needed: 2 }));
    assert!(!net.is_suspended(0));
}

#[test]
fn no_handover_leaves_the_network_to_keys_that_cannot_govern() {
    let (mut net, zeros) = (Net::governed(1), PublicKey([0; 32]));
    let signers = Signers { threshold: 2, keys: vec![key(A).public(), key(B).public(), zeros] };

    for (action, why) in [
        (hand_over(0, &[], None), BadOrder::BadSigners),
        (hand_over(3, &[A, B], None), BadOrder::BadSigners),
        (hand_over(2, &[A, A, B], None), BadOrder::BadSigners),
        (hand_over(9, &Vec::from_iter(0..17), None), BadOrder::BadSigners),
        (hand_over(2, &[A, B, C, D], None), BadOrder::NoMajority),
        (hand_over(2, &[A, D], None), BadOrder::TooFew { which: "new", signed: 1, needed: 2 }),
        (Action::HandOver { signers, delegate: None }, BadOrder::SmallOrder(zeros)),
    ] {
        assert_eq!(net.order(GOVERNORS, action, &[A, B]), not_taken(why));
    }
}

#[test]
fn only_the_delegate_suspends_and_sets_quotas_alone() {
    let (mut net, operator) = (Net::governed(1), manager(0, GOVERNORS));
    let tenant = Tenant { quotas: Quotas { cells: 3, ..Quotas::default() }, ..net.terms(0, SHOP) };
    let (admit, suspend) = (encode(&Admit { id: SHOP, tenant }), encode(&Suspend { id: SHOP, grace_gas: 0 }));

    for (method, args) in [(ADMIT, admit), (SUSPEND, suspend)] {
        assert_invalid(net.ask_manager(A, operator, method, &args), "only by an order");
        assert_eq!(net.ask_manager(DELEGATE, operator, method, &args), replied(&()));
    }
    assert!(net.is_suspended(0) && net.terms(0, SHOP).quotas.cells == 3);
}

#[test]
fn admitting_a_tenant_again_never_changes_its_owner() {
    let mut net = Net::governed(1);
    let theft = Admit { id: SHOP, tenant: Tenant { owner: key(BOB).public(), ..net.terms(0, SHOP) } };

    assert_invalid(net.ask_manager(DELEGATE, manager(0, GOVERNORS), ADMIT, &encode(&theft)), "another owner");
    assert_ne!(net.order(GOVERNORS, everywhere([Task::Admit(theft)]), &[A, B, C]), done());

    assert!(net.terms(0, SHOP).owner == key(OWNER).public() && net.is_turned_away(BOB, SHOP));
}

#[test]
fn subnets_keep_one_chain_though_an_order_fails_on_one_of_them() {
    let mut net = Net::governed(2);
    let admit = Task::Admit(Admit { id: RIVAL, tenant: net.terms(0, SHOP) });
    net.order(GOVERNORS, Action::Manage { only_on: Some(SubnetId(0)), tasks: vec![admit] }, &[A, B]);
    net.ask_manager(A, manager(0, GOVERNORS), introduction::COMPLETE_ADMISSION, &encode(&(2_u64, RIVAL)));

    assert_eq!(net.order(GOVERNORS, suspend(RIVAL), &[A, B]), replied(&Some("there is no tenant 2")));

    assert_eq!(net.subnets[0].summary.suspended, [RIVAL]);
    assert_eq!(net.order(GOVERNORS, suspend(SHOP), &[A, B]), done());
    assert_eq!(net.ownership(0, GOVERNORS), net.ownership(1, GOVERNORS));
}

#[test]
fn a_tenant_of_two_of_three_keys_changes_its_code_only_by_their_order() {
    let mut net = Net::of(1);
    let policy = PassPolicy { issuer: key(D).public(), guest_calls_per_s: 0, guest_nonce_bytes: 0 };
    net.manage(manager(0, SHOP), SET_PASS_POLICY, &encode(&Some(policy)));
    assert_eq!(net.order(SHOP, hand_over(2, &[A, B, C], None), &[OWNER, A, B]), done());
    let (cell, second) = (CellId { number: 1, ..manager(0, SHOP) }, [&PROBE[..], &[0, 2, 1, b'x']].concat());
    let args = probe::script(&[Op::Note(1)]);
    let create = Create { number: 1, name: None, module: Hash::of(&PROBE), args };
    let upgrade = Upgrade { number: 1, module: Hash::of(&second), args: Vec::new() };

    assert!(net.is_turned_away(OWNER, SHOP));
    for (method, args) in [(DEPLOY, second.clone()), (CREATE, encode(&create)), (UPGRADE, encode(&upgrade))] {
        assert_invalid(net.ask_manager(A, manager(0, SHOP), method, &args), "only by an order");
    }
    assert_eq!(net.order(SHOP, everywhere([Task::Create(create)]), &[B, C]), done());
    let tasks = [Task::Deploy(second), Task::UpgradeFrom(Hash::of(&PROBE), upgrade.clone())];
    assert_eq!(net.order(SHOP, everywhere(tasks), &[C, A]), done());

    assert_eq!(net.summary_of(cell).unwrap().module, upgrade.module);
    // A cell that trusts whoever created it must not trust the one owner who happened to send the order.
    assert_eq!(encode(&net.records(cell)[0].from), [0; 33]);
}

#[test]
fn a_tenants_owners_cannot_give_the_governors_orders() {
    let mut net = Net::of(1);
    net.admit(RIVAL, Quotas::default());
    let admit = Task::Admit(Admit { id: RIVAL, tenant: net.terms(0, RIVAL) });
    let tasks = [admit, Task::Resume(RIVAL), Task::LimitModules(LimitModules { id: SHOP, modules: 0 })];
    let others = [suspend(SHOP), recover_for_bob(), Action::CancelRecovery { tenant: SHOP }];

    for action in tasks.map(|task| everywhere([Task::SetPassPolicy(None), task])).into_iter().chain(others) {
        assert_eq!(net.order(RIVAL, action, &[OWNER]), not_taken(BadOrder::NotGovernors));
    }
}

#[test]
fn a_tenant_is_recovered_after_seven_days_and_no_sooner() {
    let mut net = Net::governed(1);
    let kept_order = signed(&net.next_order(SHOP, hand_over(1, &[D], Some(D))), &[BOB, D]);
    assert_invalid(net.complete_recovery(), "not being recovered");
    assert_eq!(net.order(GOVERNORS, recover_for_bob(), &[A, B]), done());

    net.pass(RECOVERY_DELAY - Duration::from_mins(10));
    assert_invalid(net.complete_recovery(), "0 h 10 min left");
    assert!(net.is_turned_away(BOB, SHOP));
    net.pass(Duration::from_mins(10));
    assert_eq!(net.complete_recovery(), replied(&()));

    assert!(net.is_turned_away(OWNER, SHOP));
    assert_eq!(net.ask_manager(BOB, manager(0, SHOP), DEPLOY, &PROBE), replied(&Hash::of(&PROBE)));
    assert_invalid(net.deliver(BOB, 0, &kept_order), "follows another");
    assert_invalid(net.complete_recovery(), "not being recovered");
}

#[test]
fn time_in_which_the_subnet_made_no_blocks_does_not_count_towards_a_recovery() {
    let mut net = Net::governed(1);
    net.order(GOVERNORS, recover_for_bob(), &[A, B]);
    net.pass(Duration::from_hours(1));

    net.now = net.now + 2 * RECOVERY_DELAY;

    assert_invalid(net.complete_recovery(), "167 h 0 min left");
}

#[test]
fn a_veto_a_handover_or_the_governors_end_a_recovery_for_good() {
    let endings: [fn(&mut Net); 3] = [
        |net| assert_eq!(net.ask_manager(D, manager(0, SHOP), VETO, &[]), replied(&true)),
        |net| assert_eq!(net.order(SHOP, hand_over(1, &[D], None), &[D, OWNER]), done()),
        |net| assert_eq!(net.order(GOVERNORS, Action::CancelRecovery { tenant: SHOP }, &[A, B]), done()),
    ];
    for end in endings {
        let mut net = Net::governed(1);
        net.order(SHOP, hand_over(2, &[OWNER, D], None), &[OWNER, D]);
        net.order(GOVERNORS, recover_for_bob(), &[A, B]);
        net.pass(RECOVERY_DELAY);

        end(&mut net);

        assert_invalid(net.complete_recovery(), "not being recovered");
        assert!(net.is_turned_away(BOB, SHOP));
    }
}

#[test]
fn governors_cannot_keep_an_owner_from_its_veto_by_a_suspension_or_by_quotas() {
    let mut net = Net::of(1);
    net.admit(RIVAL, Quotas::default());
    let ([ours], theirs) = (net.probes([0]), net.probe(0, RIVAL, 1));
    net.order(GOVERNORS, hand_over(2, &[A, B, C], None), &[OWNER, A, B]);
    net.run(ours, &[Op::Burn(15_000_000)]);
    let quotas =
        Quotas { cells: 0, storage_bytes: 0, cell_calls_in_flight: 0, calls_in_flight: 0, assured_gas: 0 };
    let starve = Task::Admit(Admit { id: SHOP, tenant: Tenant { quotas, ..net.terms(0, SHOP) } });
    for action in [everywhere([starve]), suspend(SHOP), recover_for_bob()] {
        assert_eq!(net.order(GOVERNORS, action, &[A, B]), done());
    }

    let veto = net.call(OWNER, manager(0, SHOP), VETO, &[]);
    for _ in 0..600 {
        net.send(ALICE, theirs, &[]);
        net.block(0);
    }

    assert_eq!(net.verdict(veto), replied(&true));
}

#[test]
fn the_governors_own_tenant_cannot_be_recovered() {
    let recovery = Action::Recover { tenant: GOVERNORS, owner: key(BOB).public() };
    assert_eq!(Net::governed(1).order(GOVERNORS, recovery, &[A, B]), not_taken(BadOrder::RecoversGovernors));
}

#[test]
fn the_tasks_of_an_order_and_the_handovers_of_a_tenant_are_bounded() {
    let mut net = Net::of(1);
    let many = everywhere(vec![Task::SetPassPolicy(None); TASKS_MAX + 1]);
    assert_eq!(net.order(SHOP, many, &[OWNER]), not_taken(BadOrder::TaskCount));

    let mut hand_over = || net.order(SHOP, hand_over(1, &[OWNER], None), &[OWNER]);
    (0..HANDOVERS_MAX).for_each(|_| assert_eq!(hand_over(), done()));
    assert_eq!(hand_over(), not_taken(BadOrder::TooManyHandovers));
}
