//! Rule `family.one-home`.

use std::collections::BTreeSet;

use probe::{Message, Op, script};
use tess_crypto::Hash;
use tess_protocol::catalog::{self, CellName, Created, Family, Member};
use tess_protocol::keys::LogLine;
use tess_protocol::manager::*;
use tess_protocol::*;

use crate::deletion::{all_keys, usage};
use crate::net::*;

pub(crate) fn family(subnets: &[u16], creators: &[CellId]) -> Family {
    let subnets = subnets.iter().copied().map(SubnetId).collect();
    Family { subnets, module: Hash::of(&PROBE), creators: creators.into(), earlier: Vec::new() }
}

pub(crate) fn set_on(net: &mut Net, subnet: u16, family: Option<Family>) -> Verdict {
    net.manage(manager(subnet, SHOP), SET_FAMILY, &encode(&SetFamily { name: "lot".into(), family }))
}

pub(crate) fn set_everywhere(net: &mut Net, family: &Family) {
    for subnet in 0..net.subnets.len() as u16 {
        assert_eq!(set_on(net, subnet, Some(family.clone())), replied(&()));
    }
}

/// Has `cell` ask its manager, and pass the answer on.
pub(crate) fn request(cell: CellId, method: &str, args: Vec<u8>) -> [Op; 1] {
    [Op::Forward(Message::new(at(manager(cell.subnet.0, cell.tenant)), method, args, 0))]
}

pub(crate) fn create(cell: CellId, name: &str, init: &[Op]) -> [Op; 1] {
    request(cell, CREATE_MEMBER, encode(&("lot", name, script(init))))
}

pub(crate) fn created(verdict: Verdict) -> Created {
    let Verdict::Replied(reply) = verdict else { panic!("{verdict:?}") };
    decode(&reply).unwrap()
}

fn failed(failure: tess_cell::Failure) -> Verdict {
    Verdict::Refused(encode(&failure))
}

fn lot(name: &str) -> CellName {
    CellName::Member(Member { family: "lot".into(), name: name.into() })
}

pub(crate) fn last_line(net: &mut Net, cell: CellId) -> String {
    net.values::<LogLine>(cell.subnet.0, keys::cell_logs(cell)).pop().unwrap().text
}

#[test]
fn creators_on_three_subnets_that_race_for_names_get_one_cell_for_each() {
    let mut net = Net::of(3);
    let creators = net.probes([0, 1, 2]);
    let terms = family(&[1, 2], &creators);
    set_everywhere(&mut net, &terms);

    let mut race =
        |name: u32| creators.map(|it| net.send(ALICE, it, &create(it, &name.to_string(), &[Op::Add(1)])));
    let races = Vec::from_iter((0..100).map(&mut race));
    net.settle();

    let mut cells = BTreeSet::new();
    for (name, calls) in races.into_iter().enumerate() {
        let answers = calls.map(|call| created(net.verdict(call)));
        let cell = answers[0].cell;
        assert!(
            answers.iter().all(|it| it.cell == cell) && answers.iter().filter(|it| it.is_new).count() == 1
        );
        assert_eq!((cell.subnet, net.count(cell)), (terms.homes_of(&name.to_string()).next().unwrap(), 1));
        cells.insert(cell);
    }
    assert_eq!(cells.len(), 100);
    assert!((30..70).contains(&cells.iter().filter(|cell| cell.subnet.0 == 1).count()));
}

#[test]
fn members_that_come_and_go_leave_only_their_numbers_and_their_names_count_and_never_share_a_number() {
    let mut net = Net::of(2);
    let [house] = net.probes([0]);
    set_everywhere(&mut net, &family(&[1], &[house]));
    net.admit(SHOP, Quotas { cells: 1, ..Quotas::default() });
    let live_and_die = |net: &mut Net, deletes_itself: bool| {
        let lot = created(net.run(house, &create(house, "clock", &[Op::Fill { values: 5, bytes: 50 }]))).cell;
        assert_eq!(
            net.run(house, &request(house, FIND_MEMBER, encode(&("lot", "clock")))),
            replied(&Some(lot))
        );
        match deletes_itself {
            true => assert_eq!(net.run(lot, &request(lot, DELETE_SELF, Vec::new())), replied(&())),
            false => assert_eq!(
                net.run(house, &request(house, DELETE_MEMBER, encode(&("lot", "clock")))),
                replied(&true)
            ),
        }
        lot.number
    };
    let before = usage(&mut net, 1).storage_bytes;
    let first = live_and_die(&mut net, true);
    let mut keys = all_keys(&mut net, 1);

    let numbers = BTreeSet::from_iter((1..10).map(|turn| live_and_die(&mut net, turn % 2 == 0)));

    assert!(numbers.len() == 9 && !numbers.contains(&first));
    keys.extend(numbers.iter().map(|&number| catalog::retired_number(CellId { number, ..manager(1, SHOP) })));
    keys.sort();
    assert_eq!((all_keys(&mut net, 1), usage(&mut net, 1).storage_bytes), (keys, before + 10 * 24 + 40));
    assert_eq!(net.run(house, &request(house, DELETE_MEMBER, encode(&("lot", "clock")))), replied(&false));
    let reuse = Create { number: first, name: None, module: Hash::of(&PROBE), args: Vec::new() };
    assert!(matches!(
        net.manage(manager(1, SHOP), CREATE, &encode(&reuse)),
        Verdict::Failed(Failure::Invalid(_))
    ));
}

#[test]
fn a_member_gets_no_number_that_the_owner_has_used() {
    let mut net = Net::of(1);
    let [house] = net.probes([0]);
    set_everywhere(&mut net, &family(&[0], &[house]));
    let numbers = Vec::from_iter(lot("a").numbers(1).take(3));
    net.probe(0, SHOP, numbers[0]);
    net.probe(0, SHOP, numbers[1]);
    net.manage(manager(0, SHOP), DELETE, &encode(&numbers[1]));

    assert_eq!(created(net.run(house, &create(house, "a", &[]))).cell.number, numbers[2]);
}

#[test]
fn only_the_cells_that_the_owner_has_named_create_and_delete() {
    let mut net = Net::of(2);
    net.admit(RIVAL, Quotas::default());
    let ([house, other], rivals) = (net.probes([0, 0]), net.probe(0, RIVAL, 1));
    set_everywhere(&mut net, &family(&[1], &[house]));
    let lot = created(net.run(house, &create(house, "a", &[]))).cell;
    let invalid = failed(tess_cell::Failure::Invalid);

    assert_eq!(net.run(other, &create(other, "b", &[])), invalid);
    assert!(last_line(&mut net, other).ends_with("cell 0.1.2 is not among the creators of family \"lot\""));
    assert_eq!(net.run(other, &request(other, DELETE_MEMBER, encode(&("lot", "a")))), invalid);
    assert_eq!(net.run(other, &request(other, DELETE_SELF, Vec::new())), invalid);
    let as_the_house = encode(&(house, "lot", "a", 2u8));
    assert_eq!(
        net.run(other, &request(lot, "relay", as_the_house)),
        failed(tess_cell::Failure::UnknownMethod)
    );
    assert_eq!(net.run(rivals, &create(house, "b", &[])), failed(tess_cell::Failure::UnknownMethod));
    // The home has the last word, so the owner can stop a creator while its own subnet is down.
    set_on(&mut net, 1, Some(family(&[1], &[])));
    assert_eq!(net.run(house, &create(house, "b", &[])), invalid);
    assert!(last_line(&mut net, house).starts_with("a request to manager 1.1.0 failed: cell 0.1.1 is not"));

    assert_eq!((usage(&mut net, 0).cells, usage(&mut net, 1).cells), (2, 1));
}

#[test]
fn a_member_whose_init_refuses_is_not_created() {
    let mut net = Net::of(2);
    let [house] = net.probes([0]);
    set_everywhere(&mut net, &family(&[1], &[house]));

    let refusing = [Op::Add(1), Op::Refuse(b"no".into())];
    assert_eq!(net.run(house, &create(house, "a", &refusing)), Verdict::Refused(b"no".into()));

    let Created { cell, is_new, .. } = created(net.run(house, &create(house, "a", &[])));
    assert_eq!((is_new, net.count(cell), usage(&mut net, 1).cells), (true, 0, 1));
}

#[test]
fn a_family_keeps_its_subnets_its_module_and_the_types_of_its_init() {
    let mut net = Net::of(2);
    let [house] = net.probes([0]);
    set_everywhere(&mut net, &family(&[1], &[house]));
    let counter =
        tess_build::build_cell_once(concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples/counter")).unwrap();
    net.manage(manager(1, SHOP), DEPLOY, &counter);
    let of_counters =
        |creators: &[CellId]| Some(Family { module: Hash::of(&counter), ..family(&[1], creators) });
    let is_refused = |verdict: Verdict, words| matches!(verdict, Verdict::Failed(Failure::Invalid(why)) if why.contains(words));

    assert!(is_refused(net.manage(manager(1, SHOP), DELETE_MODULE, &Hash::of(&PROBE).0), "in use"));
    assert!(is_refused(set_on(&mut net, 1, Some(family(&[0, 1], &[house]))), "cannot change"));
    assert!(is_refused(set_on(&mut net, 1, Some(family(&[], &[house]))), "different subnets"));
    assert!(is_refused(set_on(&mut net, 1, Some(family(&[2], &[house]))), "different subnets"));
    assert!(is_refused(set_on(&mut net, 1, of_counters(&[house])), "other types"));
    let lot = created(net.run(house, &create(house, "a", &[]))).cell;
    assert!(is_refused(set_on(&mut net, 1, None), "has members"));

    assert_eq!(set_on(&mut net, 1, of_counters(&[])), replied(&()));
    net.manage(manager(1, SHOP), DELETE, &encode(&lot.number));
    assert_eq!(set_on(&mut net, 1, None), replied(&()));
    for module in [Hash::of(&PROBE), Hash::of(&counter)] {
        assert_eq!(net.manage(manager(1, SHOP), DELETE_MODULE, &module.0), replied(&()));
    }
}

/// Bug 1963. Half of the requests are relayed.
#[test]
fn creations_whose_init_lacks_room_wait_for_it() {
    let mut net = crate::quotas::net_with_room(3, 8, 8);
    let [house, far] = net.probes([0, 2]);
    set_everywhere(&mut net, &family(&[0, 1], &[house]));
    let init = vec![Op::Send(ask(far, &[Op::Add(1)], 0)); 3];

    let calls = Vec::from_iter((0..30).map(|it| net.send(it, house, &create(house, &it.to_string(), &init))));
    net.settle();

    assert!(calls.into_iter().all(|call| created(net.verdict(call)).is_new));
    assert_eq!(net.count(far), 90);
}

/// Bug 1963.
#[test]
fn a_suspension_fails_no_creation_that_follows_an_answer() {
    let mut net = Net::of(2);
    let [house, far] = net.probes([0, 1]);
    set_everywhere(&mut net, &family(&[0], &[house]));
    let then = create(house, "vase", &[Op::Send(ask(far, &[Op::Add(1)], 0))]);
    let call = net.send(ALICE, house, &[Op::Forward(ask(far, &[], 0).then(&then))]);
    net.block(0);

    net.manage(manager(0, TenantId::OPERATOR), SUSPEND, &encode(&Suspend { id: SHOP, grace_gas: 1 << 36 }));
    net.settle();

    assert!(created(net.verdict(call)).is_new && net.count(far) == 1);
}

/// Bug 2120. Chains that are stuck beyond subnet 1 hold the room that `init` needs.
#[test]
fn a_relayed_creation_that_waits_holds_up_only_its_own_cells_requests() {
    let mut net = crate::quotas::net_with_room(3, 20, 20);
    let [busy, house, other, far] = net.probes([0, 1, 1, 2]);
    set_everywhere(&mut net, &family(&[0], &[house, other]));
    net.cut_off.insert(2);
    let chains = [Op::Flood(ask(house, &[Op::Forward(ask(far, &[], 0))], 0), 20)];
    net.send(ALICE, busy, &[Op::SetTimer { at_us: 0, script: script(&chains) }]);
    net.wait(10);

    let find = |cell| request(cell, FIND_MEMBER, encode(&("lot", "vase")));
    let vase = net.send(0, house, &create(house, "vase", &[Op::Send(ask(house, &[], 0))]));
    let [own, others] = [house, other].map(|cell| net.send(0, cell, &find(cell)));
    let quiet = net.send(0, other, &create(other, "bowl", &[]));
    net.wait(30);

    assert_eq!(net.verdict(others), replied(&None::<CellId>));
    assert!(created(net.verdict(quiet)).is_new);
    assert_eq!([vase, own].map(|call| net.verdict(call)), [Verdict::Accepted, Verdict::Accepted]);
    crate::progress::drain(&mut net, 30);
    assert_eq!(net.verdict(own), replied(&Some(created(net.verdict(vase)).cell)));
}
