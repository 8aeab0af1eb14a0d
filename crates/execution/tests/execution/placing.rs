//! Rules `family.lists`, `family.restored` and `restore.suspected`.

use std::collections::{BTreeMap, BTreeSet};

use tess_protocol::catalog::{CellEntry, CellName, FAMILY_LISTS_MAX, Family};
use tess_protocol::manager::*;
use tess_protocol::*;

use crate::deletion::usage;
use crate::families::{create, created, family, last_line, request, set_everywhere, set_on};
use crate::hostile::Dice;
use crate::net::*;
use crate::restores::{Rows, backup, restore};

pub(crate) fn placed(family: &Family, subnets: &[u16]) -> Family {
    let mut family = family.clone();
    family.place_on(subnets.iter().copied().map(SubnetId).collect());
    family
}

/// Each name's cells, on all subnets.
pub(crate) fn members(net: &mut Net) -> BTreeMap<String, Vec<(u16, CellEntry)>> {
    let mut members = BTreeMap::<_, Vec<_>>::new();
    for subnet in 0..net.subnets.len() as u16 {
        for entry in net.values::<CellEntry>(subnet, CellEntry::prefix(SHOP)) {
            if let CellName::Member(member) = &entry.name {
                members.entry(member.name.clone()).or_default().push((subnet, entry));
            }
        }
    }
    members
}

pub(crate) fn restore_all_nodes(net: &mut Net, subnet: u16, rows: &Rows) {
    restore(net, subnet, rows);
    let host = &mut net.subnets[usize::from(subnet)];
    (host.maker_since, net.may_answer_twice) = (host.summary.block.height.next(), true);
}

/// It takes its nonce from the state, which a restore may have set back.
fn manage(net: &mut Net, manager: CellId, method: &str, args: &[u8]) -> Vec<u8> {
    let nonce = net.values(manager.subnet.0, keys::nonce(manager, &key(OWNER).public()).into())[0];
    let call = net.submit(&net.sign_call(OWNER, manager, nonce, method, args));
    net.block(manager.subnet.0);
    match net.verdict(call) {
        Verdict::Replied(reply) => reply,
        other => panic!("`{method}`: {other:?}"),
    }
}

#[test]
fn new_names_go_to_the_new_list_and_every_earlier_name_stays() {
    let mut net = Net::of(3);
    let [house] = net.probes([0]);
    let first = family(&[0], &[house]);
    set_everywhere(&mut net, &first);
    let open = |net: &mut Net, name| created(net.run(house, &create(house, name, &[])));
    let delete = |net: &mut Net, name| net.run(house, &request(house, DELETE_MEMBER, encode(&("lot", name))));
    let [old, _] = ["old", "gone"].map(|name| open(&mut net, name).cell);
    delete(&mut net, "gone");

    let second = placed(&first, &[1]);
    set_everywhere(&mut net, &second);
    let middle = open(&mut net, "middle").cell;
    set_everywhere(&mut net, &placed(&second, &[2]));

    let answers = ["old", "middle", "new", "gone"].map(|name| open(&mut net, name));
    assert_eq!(
        answers.map(|it| (it.cell.subnet.0, it.is_new)),
        [(0, false), (1, false), (2, true), (0, true)]
    );
    assert_eq!([answers[0].cell, answers[1].cell], [old, middle]);
    let find = request(house, FIND_MEMBER, encode(&("lot", "middle")));
    assert_eq!(net.run(house, &find), replied(&Some(middle)));
    assert_eq!(delete(&mut net, "middle"), replied(&true));
    assert_eq!(net.run(house, &find), replied(&None::<CellId>));
    assert_eq!(open(&mut net, "middle").cell.subnet.0, 1);
    let first_homes = members(&mut net).into_values().map(|cells| cells[0].1.first_home.map(|it| it.0));
    assert!(first_homes.eq([None, Some(0), Some(0), None]));
}

#[test]
fn a_subnet_that_is_past_its_quotas_takes_a_new_list_and_passes_new_names_on() {
    let mut net = Net::of(2);
    let [house] = net.probes([1]);
    let first = family(&[0], &[house]);
    set_everywhere(&mut net, &first);
    let old = created(net.run(house, &create(house, "old", &[]))).cell;
    let quotas =
        Quotas { cells: 1, storage_bytes: usage(&mut net, 0).storage_bytes - 1, ..Quotas::default() };
    let tenant = Tenant { name: "shop".into(), owner: key(OWNER).public(), quotas };
    net.manage(manager(0, TenantId::OPERATOR), ADMIT, &encode(&Admit { id: SHOP, tenant }));
    assert_eq!(
        net.run(house, &create(house, "new", &[])),
        Verdict::Refused(encode(&tess_cell::Failure::OverQuota))
    );

    set_everywhere(&mut net, &placed(&first, &[1]));

    assert_eq!(created(net.run(house, &create(house, "new", &[]))).cell.subnet.0, 1);
    assert_eq!(created(net.run(house, &create(house, "old", &[]))).cell, old);
}

#[test]
fn lists_are_only_added_and_a_family_that_has_several_stays() {
    let mut net = Net::of(2);
    let [house] = net.probes([0]);
    let (first, is_refused) =
        (family(&[0], &[house]), |it| matches!(it, Verdict::Failed(Failure::Invalid(_))));
    let mut last = first.clone();
    for list in 1..FAMILY_LISTS_MAX as u16 {
        last = placed(&last, &[list % 2]);
        set_everywhere(&mut net, &last);
    }

    assert!(is_refused(set_on(&mut net, 0, Some(placed(&last, &[0, 1])))));
    assert!(is_refused(set_on(&mut net, 0, Some(placed(&first, &[0, 1])))));
    assert!(is_refused(set_on(&mut net, 0, None)));
    assert_eq!(created(net.run(house, &create(house, "far", &[]))).cell.subnet.0, 1);
    // As an order does that was drafted before the lists were added.
    assert_eq!(set_on(&mut net, 0, Some(family(&[0], &[]))), replied(&()));
    assert_eq!(net.values::<Family>(0, Family::all()), [Family { creators: Vec::new(), ..last }]);
}

/// Bug 3003.
#[test]
fn a_change_of_module_leaves_the_creators_as_they_are_by_then() {
    let mut net = Net::of(2);
    let [house] = net.probes([0]);
    let (terms, module) = (family(&[1], &[house]), tess_crypto::Hash::of(b"another"));
    set_everywhere(&mut net, &terms);

    manage(&mut net, manager(0, SHOP), SET_FAMILY_MODULE, &encode(&("lot", module)));

    assert_eq!(net.values::<Family>(0, Family::all()), [Family { module, ..terms }]);
}

#[test]
fn a_home_that_is_restored_to_before_a_new_list_creates_no_second_cell() {
    // The control: a subnet that is not told of its restore, by its nodes or by a peer, does.
    for (is_told, cells) in [(false, 2), (true, 1)] {
        let mut net = Net::of(2);
        let [house] = net.probes([0]);
        let first = family(&[0], &[house]);
        set_everywhere(&mut net, &first);
        let old = created(net.run(house, &create(house, "old", &[]))).cell;
        let rows = backup(&mut net, 0);
        set_everywhere(&mut net, &placed(&first, &[1]));
        let far = net.send(1, house, &create(house, "far", &[]));
        net.settle();
        let far = created(net.verdict(far)).cell;

        if is_told {
            restore_all_nodes(&mut net, 0, &rows)
        } else {
            net.cut_off.insert(1);
            restore(&mut net, 0, &rows)
        }
        let calls =
            [(2, "old"), (3, "far")].map(|(client, name)| net.send(client, house, &create(house, name, &[])));
        net.wait(10);

        assert_eq!((created(net.verdict(calls[0])).cell, members(&mut net)["far"].len()), (old, cells));
        if is_told {
            assert!(last_line(&mut net, house).contains("tess realign"));
            net.realign(0);
            net.wait(3);
            assert_eq!(created(net.verdict(calls[1])).cell, far);
        }
    }
}

#[test]
fn a_maker_with_a_new_disk_or_a_liar_holds_requests_only_until_others_vouch_and_keeps_their_order() {
    let mut net = Net::of(1);
    let [house] = net.probes([0]);
    set_everywhere(&mut net, &family(&[0], &[house]));

    net.subnets[0].maker_since = Height(u64::MAX);
    let creation = net.send(ALICE, house, &create(house, "a", &[]));
    assert!(net.block(0).summary.next_timer.is_some() && net.verdict(creation) == Verdict::Accepted);
    net.subnets[0].maker_since = Height::GENESIS;
    let deletion = net.send(ALICE, house, &request(house, DELETE_MEMBER, encode(&("lot", "a"))));
    net.block(0);

    assert!(created(net.verdict(creation)).is_new);
    assert_eq!(net.verdict(deletion), replied(&true));
}

#[test]
fn no_name_has_two_cells_whichever_subnets_hear_of_lists_late_or_are_restored() {
    let mut used = BTreeSet::new();
    for seed in 0..12 {
        let (mut net, mut dice) = (Net::of(4), Dice(seed, 0));
        let houses = net.probes([0, 1, 2, 3]);
        let mut latest = family(&[0, 1], &houses);
        set_everywhere(&mut net, &latest);
        let (mut backups, mut restored) =
            ([0, 1, 2, 3].map(|subnet| backup(&mut net, subnet)), BTreeSet::new());
        for turn in 1..300 {
            let subnet = dice.below(4) as u16;
            let (house, name) = (houses[usize::from(subnet)], dice.below(5 + turn / 6).to_string());
            match dice.below(40) {
                0 if latest.earlier.len() + 1 < FAMILY_LISTS_MAX => {
                    latest = placed(&latest, &[subnet, (subnet + 1 + dice.below(3) as u16) % 4]);
                }
                // A restored subnet takes no change.
                1..6 if !restored.contains(&subnet) => {
                    let set = SetFamily { name: "lot".into(), family: Some(latest.clone()) };
                    manage(&mut net, manager(subnet, SHOP), SET_FAMILY, &encode(&set));
                }
                // A backup of a chain that was lost is never restored.
                6 => backups[usize::from(subnet)] = backup(&mut net, subnet),
                7 => {
                    restore_all_nodes(&mut net, subnet, &backups[usize::from(subnet)]);
                    restored.insert(subnet);
                }
                8..12 if restored.remove(&subnet) => _ = net.realign(subnet),
                12..15 => {
                    _ = net.send(turn as u32, house, &request(house, DELETE_MEMBER, encode(&("lot", name))))
                }
                _ => _ = net.send(turn as u32, house, &create(house, &name, &[])),
            }
            net.round();
            for (name, cells) in members(&mut net) {
                assert_eq!(cells.len(), 1, "seed {seed}, turn {turn}: {name} is {cells:?}");
                used.insert((cells[0].0, cells[0].1.first_home.is_some()));
            }
        }
    }
    assert_eq!(used.len(), 6);
}
