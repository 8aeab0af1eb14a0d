//! Rules `restore.gate`, `restore.compared`, `restore.closed` and `restore.owners`.

use std::collections::{BTreeMap, BTreeSet};

use tess_client::SharedSettings;
use tess_crypto::Hash;
use tess_governance::differences::{Finding, Kind, Tenants, compare, parts_to_close};
use tess_protocol::catalog::{CellName, FAMILY_LISTS_MAX, Family, Member};
use tess_protocol::directory::*;
use tess_protocol::introduction::*;
use tess_protocol::manager::*;
use tess_protocol::restore::*;
use tess_protocol::*;

use crate::families::{create, created, family, request, set_everywhere};
use crate::governors::{hand_over, signed};
use crate::hostile::Dice;
use crate::introductions::{GOVERNORS, admit, everywhere};
use crate::net::*;
use crate::placing::{members, placed, restore_all_nodes};
use crate::restores::{backup, note, notes, restore};

/// Enough for over f makers to have doubted.
const GATE_S: u64 = 11;

impl Net {
    /// Sends a call with the nonce that the state has, which a restore may have set back, and makes a block.
    fn begin(&mut self, by: Client, cell: CellId, method: &str, args: &impl borsh::BorshSerialize) -> CallId {
        let nonce = self.values(cell.subnet.0, keys::nonce(cell, &key(by).public()).into()).pop();
        let call = self.submit(&self.sign_call(by, cell, nonce.unwrap_or_default(), method, &encode(args)));
        self.block(cell.subnet.0);
        call
    }

    fn has_replied(&self, call: CallId) -> bool {
        self.outcomes(call).iter().any(|it| matches!(it.verdict, Verdict::Replied(_)))
    }

    #[track_caller]
    fn operate(&mut self, subnet: u16, method: &str, args: &impl borsh::BorshSerialize) -> Vec<u8> {
        let call = self.begin(OWNER, manager(subnet, GOVERNORS), method, args);
        let Verdict::Replied(reply) = self.verdict(call) else {
            panic!("`{method}`: {:?}", self.verdict(call))
        };
        reply
    }

    fn line_up(&mut self, subnet: u16, peer: u16, backup_height: Option<Height>) {
        let args = |head| Realign { peer: SubnetId(peer), head, backup_height };
        let question = self.operate(subnet, REALIGN, &args(None));
        assert!(self.grants_bytes(
            OWNER,
            manager(peer, GOVERNORS),
            ANSWER_REALIGN,
            &[encode(&subnet), question].concat()
        ));
        let head = self.prove(peer, [keys::realign_answer(SubnetId(subnet))]);
        let call = self.begin(OWNER, manager(subnet, GOVERNORS), REALIGN, &args(Some(head)));
        if !self.has_replied(call) {
            assert_eq!((refusal(self, call), backup_height), (NEEDS_BACKUP_HEIGHT.into(), None));
            let first_height = self.subnets[usize::from(subnet)].maker_since;
            self.line_up(subnet, peer, Some(Height(first_height.0 - 1)));
        }
    }

    fn shop_on(&mut self, subnet: u16) -> Tenants {
        let settings = self.record(subnet, SHOP).map(|it| SharedSettings {
            delegate: it.terms.owner,
            ownership: it.ownership,
            recovery: self.values(subnet, Recovery::key(SHOP)).pop(),
            pass_policy: it.pass_policy,
            is_suspended: it.controls.is_suspended,
            families: self
                .values(subnet, Family::key(SHOP, "lot"))
                .into_iter()
                .map(|it| ("lot".into(), it))
                .collect(),
        });
        settings.map(|it| (SHOP, it)).into_iter().collect()
    }

    fn learn_owners(&mut self, subnet: u16, peer: u16) -> bool {
        let handovers = self.record(subnet, SHOP).map_or(0, |it| it.ownership.handovers);
        let proof = self.prove(peer, OwnersDigest::proven_keys(SHOP, handovers));
        self.grants(OWNER, manager(subnet, GOVERNORS), LEARN_OWNERS, &(SHOP, proof))
    }

    /// The calls of `tess realign`, with its own comparison. Returns what stays closed.
    pub(crate) fn realign(&mut self, subnet: u16) -> BTreeMap<Part, Difference> {
        let peers = Vec::from_iter((0..self.subnets.len() as u16).filter(|it| *it != subnet));
        for &peer in &peers {
            self.line_up(subnet, peer, None);
            self.learn_owners(subnet, peer);
            let family = (Family::key(SHOP, "lot"), self.prove(peer, [Family::key(SHOP, "lot")]));
            self.grants(OWNER, manager(subnet, GOVERNORS), LEARN_FAMILY, &family);
        }
        let theirs = peers.iter().map(|peer| (SubnetId(*peer), self.shop_on(*peer))).collect();
        let mut findings = compare(SubnetId(subnet), &self.shop_on(subnet), &theirs);
        for (name, cells) in members(self) {
            if cells.len() > 1 && cells.iter().any(|(on, _)| *on == subnet) {
                let kind = Kind::TwoCells(Member { family: "lot".into(), name }, [manager(0, SHOP); 2]);
                findings.push(Finding { tenant: SHOP, peer: SubnetId(subnet), kind });
            }
        }
        let closed = parts_to_close(&findings);
        for part in [Part::Owners(SHOP), Part::Recovery(SHOP), lots()] {
            self.operate(subnet, SET_CLOSED, &(&part, closed.get(&part)));
        }
        self.operate(subnet, END_RESTORE, &());
        closed
    }
}

fn lots() -> Part {
    Part::Family(SHOP, "lot".into())
}

fn refusal(net: &Net, call: CallId) -> String {
    let Verdict::Failed(Failure::Invalid(why)) = net.verdict(call) else { panic!("{:?}", net.verdict(call)) };
    why
}

/// Every name that the protocol gives to a method, so that a new one is tried too.
fn methods() -> BTreeSet<String> {
    let files = std::fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/../protocol/src")).unwrap();
    let sources = String::from_iter(files.filter_map(|it| std::fs::read_to_string(it.unwrap().path()).ok()));
    let named = sources.lines().filter_map(|line| line.strip_prefix("pub const ")?.split_once(": &str = \""));
    let methods = named.filter(|(name, text)| text.strip_suffix("\";") == Some(&name.to_lowercase()));
    methods.map(|(name, _)| name.to_lowercase()).collect()
}

/// Bugs 3600 and 1260.
#[test]
fn until_it_is_compared_a_restored_subnet_runs_only_the_methods_that_comparing_needs() {
    let harmless = [VETO, BARRIER, PEER_HEIGHT];
    let comparing =
        [REALIGN, ANSWER_REALIGN, LEARN_FAMILY, LEARN_MEMBER, LEARN_OWNERS, SET_CLOSED, END_RESTORE];
    let operators = [&harmless[..], &comparing, &[ORDER, JOIN, INTRODUCE, CENSUS, SUSPEND]].concat();
    assert!([DEPLOY, ADMIT, pause::PAUSE, epoch::ACTIVATE].iter().all(|it| methods().contains(*it)));

    for (tenant, expected) in [(SHOP, &harmless[..]), (GOVERNORS, &operators)] {
        let mut net = Net::of(2);
        let rows = backup(&mut net, 0);
        restore_all_nodes(&mut net, 0, &rows);
        let calls = Vec::from_iter(
            methods().into_iter().map(|it| (net.begin(OWNER, manager(0, tenant), &it, &()), it)),
        );
        net.wait(GATE_S);

        let is_gated = |call| net.verdict(call) == Verdict::Failed(Failure::Invalid(AWAITS_REALIGN.into()));
        let run = calls.iter().filter(|(call, _)| !is_gated(*call)).map(|(_, method)| &method[..]);
        assert_eq!(BTreeSet::from_iter(run), BTreeSet::from_iter(expected.iter().copied()));
    }
}

/// Bug 4264. However slow the rounds are.
#[test]
fn a_managing_call_waits_out_the_suspicion_that_a_new_disk_raises() {
    let mut net = Net::with_nodes(1, 4);
    (net.subnets[0].maker, net.subnets[0].maker_since) = (Some(NodeIndex(0)), Height(u64::MAX));
    let call = net.begin(OWNER, manager(0, SHOP), SET_PASS_POLICY, &None::<PassPolicy>);
    net.wait(60);
    assert_eq!(net.verdict(call), Verdict::Accepted);

    (net.subnets[0].maker, net.subnets[0].maker_since) = (None, Height::GENESIS);
    net.wait(2);

    assert_eq!(net.verdict(call), replied(&()));
}

#[test]
fn a_managing_call_ends_though_a_cells_request_waits_before_it() {
    let mut net = Net::with_nodes(1, 13);
    let [house] = net.probes([0]);
    set_everywhere(&mut net, &family(&[0], &[house]));
    let rows = backup(&mut net, 0);
    restore_all_nodes(&mut net, 0, &rows);
    let request = net.send(ALICE, house, &create(house, "vase", &[]));
    net.block(0);

    let call = net.begin(OWNER, manager(0, SHOP), DELETE, &house.number);
    net.wait(GATE_S);

    assert_eq!((refusal(&net, call), net.verdict(request)), (AWAITS_REALIGN.into(), Verdict::Accepted));
}

#[test]
fn the_suspicion_ends_only_when_each_peer_has_answered_or_the_governors_have_given_up_on_it() {
    let mut net = Net::of(3);
    let rows = backup(&mut net, 0);
    restore_all_nodes(&mut net, 0, &rows);
    net.cut_off.insert(1);
    net.line_up(0, 2, None);
    let early = net.begin(OWNER, manager(0, GOVERNORS), END_RESTORE, &());
    assert!(refusal(&net, early).contains("subnet 1 has yet to answer"));

    net.enact_on(0, everywhere(Task::GiveUpOn(SubnetId(1))));

    assert_eq!(net.operate(0, END_RESTORE, &()), encode(&true));
    assert!(net.grants(OWNER, manager(0, GOVERNORS), ADMIT, &admit(RIVAL, BOB)), "the census waits for it");
    // An answer counts once, so a call of `end_restore` that anyone sends again after the next restore opens nothing.
    assert!(!net.grants(OWNER, manager(0, GOVERNORS), END_RESTORE, &()));
}

/// Bug 1260.
#[test]
fn a_restored_registrar_gives_a_tenants_number_to_no_retired_key_and_no_stranger() {
    let mut net = Net::without_tenants(2, 0, 1);
    net.round();
    let rows = backup(&mut net, 0);
    let admission = net.enact_on(0, everywhere(Task::Admit(admit(SHOP, ALICE))));
    net.operate(1, ORDER, &admission);
    assert!(net.grants(OWNER, manager(1, GOVERNORS), COMPLETE_ADMISSION, &(1u64, SHOP)));
    net.enact(SHOP, hand_over(1, &[BOB], Some(BOB)), &[BOB]);
    restore_all_nodes(&mut net, 0, &rows);
    net.operate(0, ORDER, &admission);

    for is_realigned in [false, true] {
        if is_realigned {
            net.realign(0);
        }
        net.begin(OWNER, manager(0, GOVERNORS), COMPLETE_ADMISSION, &(1u64, SHOP));
        net.begin(OWNER, manager(0, GOVERNORS), ADMIT, &admit(SHOP, 7));
        net.wait(GATE_S);
        assert_eq!(net.record(0, SHOP), None);
    }
    assert!(net.grants(OWNER, manager(0, GOVERNORS), ADMIT, &admit(SHOP, BOB)));
}

#[test]
fn a_retired_key_can_neither_act_nor_part_the_chain_and_its_successor_needs_no_lost_order() {
    let mut net = Net::of(2);
    let [cell] = net.probes([0]);
    let rows = backup(&mut net, 0);
    net.enact(SHOP, hand_over(1, &[ALICE], Some(ALICE)), &[ALICE]);
    net.enact(SHOP, hand_over(1, &[BOB], Some(BOB)), &[BOB]);
    restore_all_nodes(&mut net, 0, &rows);

    let theft =
        Ownership::sole(key(OWNER).public()).next_order(net.network.id, SHOP, hand_over(1, &[7], Some(7)));
    let calls = [
        net.begin(OWNER, manager(0, SHOP), ORDER, &signed(&theft, &[OWNER, 7])),
        net.begin(OWNER, manager(0, SHOP), DELETE, &cell.number),
    ];
    assert_eq!(net.realign(0), BTreeMap::new());
    net.wait(1);

    assert_eq!(calls.map(|call| refusal(&net, call)), [AWAITS_REALIGN; 2]);
    assert_eq!(net.record(0, SHOP), net.record(1, SHOP));
    assert!(net.grants(BOB, manager(0, SHOP), DELETE, &cell.number));
}

#[test]
fn owners_are_learnt_only_if_those_here_have_handed_the_tenant_over() {
    let mut net = Net::of(2);
    let hand_over_on = |net: &mut Net, subnet, from, to| {
        let chain = net.record(subnet, SHOP).unwrap().ownership;
        let order =
            signed(&chain.next_order(net.network.id, SHOP, hand_over(1, &[to], Some(to))), &[from, to]);
        assert!(net.grants(from, manager(subnet, SHOP), ORDER, &order));
    };
    // Subnet 1 misses the handover, and follows the retired key.
    hand_over_on(&mut net, 0, OWNER, ALICE);
    hand_over_on(&mut net, 1, OWNER, 7);
    hand_over_on(&mut net, 1, 7, 8);
    assert!(!net.learn_owners(0, 1));

    let mut net = Net::of(2);
    net.enact_on(1, Action::Recover { tenant: SHOP, owner: key(7).public() });
    wait_out_a_recovery(&mut net, 1);
    assert!(net.grants(OWNER, manager(1, GOVERNORS), COMPLETE_RECOVERY, &SHOP));
    assert!(!net.learn_owners(0, 1));
}

fn wait_out_a_recovery(net: &mut Net, subnet: u16) {
    for _ in 0..=RECOVERY_DELAY.as_secs() / 540 {
        net.now = net.now + std::time::Duration::from_secs(540);
        net.block(subnet);
    }
}

#[test]
fn a_tenant_whose_owners_differ_takes_its_lost_orders_but_runs_no_task_and_is_shown_to_no_other_subnet() {
    let mut net = Net::without_tenants(2, 0, 1);
    assert!(net.grants(OWNER, manager(0, GOVERNORS), ADMIT, &admit(SHOP, OWNER)));
    let bob = OwnersDigest::of(&Ownership::sole(key(BOB).public()).signers, key(BOB).public());
    net.operate(0, SET_CLOSED, &(Part::Owners(SHOP), Some(Difference::Owners(bob))));

    let call = net.begin(OWNER, manager(0, SHOP), SET_PASS_POLICY, &None::<PassPolicy>);
    assert!(refusal(&net, call).contains("differ in the owners of tenant 1"));
    assert!(!net.grants(OWNER, manager(1, GOVERNORS), ADMIT, &admit(SHOP, OWNER)));
    net.enact(SHOP, everywhere(Task::Deploy(wat::parse_str("(module)").unwrap())), &[]);
    assert!(net.record(0, SHOP).unwrap().ownership.last_failure.unwrap().contains("since a restore"));
    // Bug 4265.
    let theft =
        net.record(0, SHOP).unwrap().ownership.next_order(net.network.id, SHOP, hand_over(1, &[7], Some(7)));
    assert!(!net.grants(OWNER, manager(0, SHOP), ORDER, &signed(&theft, &[OWNER, 7])));
    net.enact(SHOP, hand_over(1, &[BOB], Some(BOB)), &[BOB]);

    net.operate(0, SET_CLOSED, &(Part::Owners(SHOP), None::<Difference>));
    assert!(net.grants(BOB, manager(0, SHOP), SET_PASS_POLICY, &None::<PassPolicy>));
}

#[test]
fn a_recovery_that_was_vetoed_after_the_backup_is_never_completed() {
    let mut net = Net::of(2);
    net.enact(GOVERNORS, Action::Recover { tenant: SHOP, owner: key(7).public() }, &[]);
    let rows = backup(&mut net, 0);
    assert!([0, 1].iter().all(|subnet| net.grants(OWNER, manager(*subnet, SHOP), VETO, &())));
    restore_all_nodes(&mut net, 0, &rows);

    assert_eq!(Vec::from_iter(net.realign(0).into_keys()), [Part::Recovery(SHOP)]);
    wait_out_a_recovery(&mut net, 0);

    assert!(!net.grants(OWNER, manager(0, GOVERNORS), COMPLETE_RECOVERY, &SHOP));
    assert!(net.grants(OWNER, manager(0, SHOP), VETO, &()));
    assert_eq!(net.realign(0), BTreeMap::new());
}

/// Bug 4003. The second cell is deleted, and its name then leads to the first again.
#[test]
fn a_name_that_a_copied_folder_gave_a_second_cell_is_closed_until_that_is_deleted() {
    let mut net = Net::of(2);
    let [house] = net.probes([0]);
    let first = family(&[0], &[house]);
    set_everywhere(&mut net, &first);
    let rows = backup(&mut net, 0);
    set_everywhere(&mut net, &placed(&first, &[1]));
    let open = |net: &mut Net, client| {
        let call = net.send(client, house, &create(house, "vase", &[]));
        net.wait(3);
        net.verdict(call)
    };
    let true_one = created(open(&mut net, 1)).cell;
    restore(&mut net, 0, &rows);
    net.cut_off.insert(1);
    let second = created(open(&mut net, 2)).cell;
    net.cut_off.clear();

    assert_eq!(net.realign(0), [(lots(), Difference::Names)].into());
    assert!(matches!(open(&mut net, 3), Verdict::Refused(_)));
    assert!(net.grants(OWNER, manager(0, SHOP), DELETE, &second.number));
    let member = Member { family: "lot".into(), name: "vase".into() };
    let proof = net.prove(1, [member.key(SHOP)]);
    net.operate(0, LEARN_MEMBER, &(SHOP, member, proof));

    assert_eq!(net.realign(0), BTreeMap::new());
    assert_eq!(created(open(&mut net, 4)).cell, true_one);
}

/// The first try must be refused.
fn realign_as_asked(net: &mut Net, backup_height: Height) {
    let [unsure, _] = [None, Some(backup_height)].map(|backup_height| {
        let args = |head| Realign { peer: SubnetId(1), head, backup_height };
        let question = net.operate(0, REALIGN, &args(None));
        net.grants_bytes(OWNER, manager(1, GOVERNORS), ANSWER_REALIGN, &[encode(&0u16), question].concat());
        let head = net.prove(1, [keys::realign_answer(SubnetId(0))]);
        net.begin(OWNER, manager(0, GOVERNORS), REALIGN, &args(Some(head)))
    });
    assert_eq!(refusal(net, unsure), NEEDS_BACKUP_HEIGHT);
    net.settle();
}

/// Bug 3000. The maker of the first block after the restore vouches and names its old incarnation, and the clocks hide the pause.
#[test]
fn a_liar_and_slow_clocks_cannot_make_realigning_drop_a_message() {
    let mut net = Net::of(2);
    let [from, to] = net.probes([0, 1]);
    let Block { height, time, incarnation, .. } = net.subnets[0].summary.block;
    let rows = backup(&mut net, 0);
    (1..4).for_each(|tag| note(&mut net, from, to, tag));
    net.settle();
    restore(&mut net, 0, &rows);
    let host = &mut net.subnets[0];
    let honest = std::mem::replace(&mut host.incarnation, incarnation);
    host.clock_error = time.0 as i64 - net.now.0 as i64;
    note(&mut net, from, to, 9);
    (net.subnets[0].incarnation, net.subnets[0].maker_since) = (honest, height.next());

    realign_as_asked(&mut net, height);

    assert_eq!(notes(&mut net, to, 9), [9]);
}

/// Bug 4022.
#[test]
fn realigning_asks_for_the_backups_height_if_the_peer_has_forgotten_what_it_took() {
    let mut net = Net::of(2);
    let [from, to] = net.probes([0, 1]);
    note(&mut net, from, to, 5_000);
    let (rows, backup_height) = (backup(&mut net, 0), net.subnets[0].summary.block.height);
    net.subnets.iter_mut().for_each(|it| it.twin = None);
    for tag in 0..=Incarnation::EARLIER_MAX as u32 + 1 {
        net.subnets[0].incarnation.0 += 1;
        note(&mut net, from, to, tag);
        net.block(1);
    }
    restore_all_nodes(&mut net, 0, &rows);
    note(&mut net, from, to, 5_001);

    realign_as_asked(&mut net, backup_height);

    assert_eq!(notes(&mut net, to, 5_000), [5_000, 5_001]);
}

/// The tenant changes hands and changes its family, while retired keys and removed creators keep trying, and subnets go back to any
/// backup of their present chain. One subnet is never restored, so that some subnet knows the truth.
struct Story {
    net: Net,
    dice: Dice,
    houses: [CellId; 3],
    /// The last is the present one.
    owners: Vec<Client>,
    family: Option<Family>,
    backups: [Vec<crate::restores::Rows>; 2],
    unrealigned: BTreeSet<u16>,
    /// None of these may ever reply.
    forbidden: Vec<CallId>,
    /// What the story has come across.
    seen: BTreeSet<&'static str>,
}

impl Story {
    fn new(seed: u64) -> Self {
        let mut net = Net::of(3);
        let houses = net.probes([0, 1, 2]);
        let family = family(&[0, 1], &houses);
        set_everywhere(&mut net, &family);
        let backups = [0, 1].map(|subnet| vec![backup(&mut net, subnet)]);
        let (unrealigned, forbidden, seen) = Default::default();
        Self {
            net,
            dice: Dice(seed, 0),
            houses,
            owners: vec![OWNER],
            family: Some(family),
            backups,
            unrealigned,
            forbidden,
            seen,
        }
    }

    fn owner(&self) -> Client {
        self.owners[self.owners.len() - 1]
    }

    /// Whether the subnet took it.
    fn set_family_on(&mut self, subnet: u16) -> bool {
        let set = SetFamily { name: "lot".into(), family: self.family.clone() };
        self.net.grants(self.owner(), manager(subnet, SHOP), SET_FAMILY, &set)
    }

    /// A change is made only while every subnet can take it, and no request is under way.
    fn change(&mut self, subnet: u16) {
        self.net.settle();
        let (owner, is_empty) = (self.owner(), members(&mut self.net).is_empty());
        match (self.dice.below(4), &mut self.family) {
            (0, _) => {
                let (next, chain) =
                    (self.owners.len() as Client + 2_000_000, self.net.record(2, SHOP).unwrap().ownership);
                let order = chain.next_order(self.net.network.id, SHOP, hand_over(1, &[next], Some(next)));
                let order = signed(&order, &[owner, next]);
                assert!((0..3).all(|subnet| self.net.grants(owner, manager(subnet, SHOP), ORDER, &order)));
                return self.owners.push(next);
            }
            (_, None) => self.family = Some(family(&[subnet], &self.houses)),
            (1, Some(family)) if is_empty && family.earlier.is_empty() => self.family = None,
            (2, Some(family)) if family.earlier.len() + 1 < FAMILY_LISTS_MAX => {
                *family = placed(family, &[subnet])
            }
            (_, Some(family)) => {
                family.creators = Vec::from_iter(self.houses.into_iter().filter(|_| self.dice.below(3) > 0))
            }
        }
        assert!((0..3).all(|subnet| self.set_family_on(subnet)));
    }

    fn trespass(&mut self, subnet: u16, turn: u32) {
        let Some(last) = self.owners.len().checked_sub(1).filter(|it| *it > 0) else { return };
        let (retired, house) = (self.owners[self.dice.below(last)], self.houses[usize::from(subnet)]);
        let chain = self.net.record(subnet, SHOP).unwrap().ownership;
        let order =
            |action| encode(&signed(&chain.next_order(self.net.network.id, SHOP, action), &[retired]));
        let create = Create { number: 100 + turn, name: None, module: Hash::of(&PROBE), args: Vec::new() };
        let (method, args) = match self.dice.below(5) {
            0 => (DELETE, encode(&house.number)),
            1 => (CREATE, encode(&create)),
            2 => (SET_FAMILY, encode(&SetFamily { name: "lot".into(), family: None })),
            3 => (ORDER, order(everywhere(Task::Create(create)))),
            _ => (ORDER, order(hand_over(1, &[retired], Some(retired)))),
        };
        let cell = manager(subnet, SHOP);
        let nonce = self.net.values(subnet, keys::nonce(cell, &key(retired).public()).into()).pop();
        let call =
            self.net.submit(&self.net.sign_call(retired, cell, nonce.unwrap_or_default(), method, &args));
        self.forbidden.push(call);
    }

    fn ask_for_a_member(&mut self, house: CellId, turn: u32) {
        let may_change = self.family.as_ref().is_some_and(|it| it.creators.contains(&house));
        // A request to create may be answered with a member that is there already, so a removed creator asks for a new name.
        let name = if may_change { self.dice.below(6) } else { 100 + turn as usize }.to_string();
        let ops = match self.dice.below(3) {
            0 if may_change => request(house, DELETE_MEMBER, encode(&("lot", name))),
            _ => create(house, &name, &[]),
        };
        let call = self.net.send(turn, house, &ops);
        self.forbidden.extend((!may_change).then_some(call));
    }

    /// Realigns every restored subnet, and mends what stays closed as `tess realign` says to.
    fn mend(&mut self) {
        for subnet in self.unrealigned.clone() {
            let closed = self.net.realign(subnet);
            self.seen.extend(closed.iter().map(|closed| match closed {
                (Part::Owners(_), _) => "other owners",
                (_, Difference::Names) => "other lists",
                _ => "another copy",
            }));
        }
        for subnet in self.unrealigned.clone() {
            self.net.realign(subnet);
        }
        self.net.wait(3);
        self.check();
        for subnet in self.unrealigned.clone() {
            // The backup has members that were deleted before their family was.
            let ours = self.net.values::<Family>(subnet, Family::key(SHOP, "lot")).pop();
            if ours.is_some_and(|ours| self.family.as_ref().is_none_or(|it| !it.continues(&ours))) {
                for (key, entry) in self.net.entries(subnet, catalog::CellEntry::prefix(SHOP)) {
                    if matches!(decode::<catalog::CellEntry>(&entry).unwrap().name, CellName::Member(_)) {
                        assert!(self.net.grants(
                            self.owner(),
                            manager(subnet, SHOP),
                            DELETE,
                            &catalog::number_in(&key)
                        ));
                    }
                }
            }
            assert!(self.set_family_on(subnet));
        }
        for subnet in std::mem::take(&mut self.unrealigned) {
            assert_eq!(self.net.realign(subnet), BTreeMap::new());
        }
    }

    fn check(&mut self) {
        assert!(
            !self.forbidden.iter().any(|call| self.net.has_replied(*call)),
            "a retired key or creator has acted"
        );
        for (name, cells) in members(&mut self.net) {
            let is_shut = |subnet: &u16| {
                self.net.subnets[usize::from(*subnet)].summary.suspects_restore
                    || self.net.values::<Difference>(*subnet, lots().key()) == [Difference::Names]
            };
            let open = cells.iter().map(|(subnet, _)| *subnet).collect::<Vec<_>>();
            assert!(open.len() - open.into_iter().filter(is_shut).count() <= 1, "{name} is {cells:?}");
        }
    }

    fn play(&mut self) {
        for turn in 1..150 {
            let subnet = self.dice.below(3) as u16;
            match (self.dice.below(20), self.backups.get_mut(usize::from(subnet))) {
                (0..5, _) if self.unrealigned.is_empty() => self.change(subnet),
                (5, Some(backups)) if self.unrealigned.is_empty() => {
                    backups.push(backup(&mut self.net, subnet))
                }
                (6 | 7, Some(backups)) => {
                    backups.truncate(1 + self.dice.below(backups.len()));
                    restore_all_nodes(&mut self.net, subnet, &backups[backups.len() - 1]);
                    self.unrealigned.insert(subnet);
                }
                (8 | 9, _) => self.mend(),
                (10..15, _) => self.trespass(subnet, turn),
                _ => self.ask_for_a_member(self.houses[usize::from(subnet)], turn),
            }
            self.net.round();
            self.check();
        }
        self.mend();
    }
}

/// Bugs 3600, 4019 and 4033. `STORIES` sets the number of seeds.
#[test]
fn after_any_restores_no_retired_key_or_creator_acts_and_no_name_leads_to_two_cells() {
    let mut seen = BTreeSet::new();
    for seed in 0..std::env::var("STORIES").map_or(20, |it| it.parse().unwrap()) {
        eprintln!("seed {seed}");
        let mut story = Story::new(seed);
        story.play();
        seen.append(&mut story.seen);
    }
    assert_eq!(Vec::from_iter(seen), ["another copy", "other lists", "other owners"]);
}
