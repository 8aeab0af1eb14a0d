//! Rule `waiting.progress`, over random call graphs, fan-outs, quotas and outages.

use probe::Op::{self, *};
use probe::{Event, Message, script};
use tess_crypto::Hash;
use tess_failpoints::{Failpoint, set_only};
use tess_protocol::catalog::Family;
use tess_protocol::limits::BLOCK_GAS_MAX;
use tess_protocol::manager::{CREATE_MEMBER, FIND_MEMBER, SET_FAMILY, SetFamily};
use tess_protocol::{CallId, CellId, SubnetId, Verdict, encode, keys};
use tess_routing::layout;

use crate::net::*;
use crate::progress::{drain, draw, make_draws, room, without_twins};
use crate::quotas::BUSY;
use crate::sandbox::differential::Rng;
use crate::stories::seeds;
use crate::waves::of_width;

const FAILING: u16 = 3;
/// No handler makes more calls than the least quota, so none has a reason to fail.
const SENDS_MAX: usize = 6;

/// Cells that call only each other, and the clients' calls to them, each with how often it must add 1 in all.
struct Workload {
    cells: Vec<CellId>,
    calls: Vec<(CallId, u64)>,
}

impl Workload {
    fn script(&self, rng: &mut Rng, cell: CellId, depth: u32) -> (Vec<Op>, u64) {
        if depth == 0 || rng.below(6) == 0 {
            return (vec![Add(1)], 1);
        }
        let to = rng.pick(&self.cells);
        let [(then, after), (asked, there)] = [cell, to].map(|it| self.script(rng, it, depth - 1));
        let call = ask(to, &asked, 0).then(&then);
        let (ops, adds) = match rng.below(8) {
            0 => (vec![SetTimer { at_us: 0, script: script(&then) }], after),
            1 => (vec![Send(draw(cell, 0).then(&then))], after),
            2 | 3 => (vec![Forward(call)], there + after),
            _ => {
                // The last send insists on room, and so on all before it.
                let sends = rng.pick(&[1, 2, SENDS_MAX]) as u32;
                (vec![Flood(call, sends - 1), Send(ask(to, &[], 0))], u64::from(sends - 1) * (there + after))
            }
        };
        ([vec![Add(1)], ops].concat(), adds + 1)
    }

    fn begin(&mut self, net: &mut Net, rng: &mut Rng) {
        let cell = rng.pick(&self.cells);
        let (ops, adds) = self.script(rng, cell, 3);
        self.calls.push((net.send(self.calls.len() as u32, cell, &ops), adds));
    }

    fn missing_adds(&self, net: &mut Net) -> u64 {
        let due: u64 = self.calls.iter().filter(|it| net.verdict(it.0) != BUSY).map(|it| it.1).sum();
        due - self.cells.iter().map(|cell| net.count(*cell)).sum::<u64>()
    }

    fn failures(&self, net: &mut Net) -> Vec<tess_cell::Failure> {
        let records = self.cells.iter().flat_map(|cell| net.records(*cell));
        records.filter_map(|it| if let Event::Failed(why) = it.event { Some(why) } else { None }).collect()
    }
}

/// What a story may have besides its long outage.
#[derive(Clone, Copy, PartialEq)]
enum Extra {
    /// Subnet 1 is also cut off, for the last 8 s in which calls begin.
    ShortOutage,
    /// Late in the outage a cell creates members, whose `init` may lack room, and another cell then looks for one.
    Family,
}

fn ask_manager(net: &mut Net, cell: CellId, method: &str, args: Vec<u8>) -> CallId {
    net.send(ALICE, cell, &[Forward(Message::new(at(manager(cell.subnet.0, cell.tenant)), method, args, 0))])
}

/// The two cells are on subnet 2, where the workload holds no room.
fn find_behind_creations(net: &mut Net, rng: &mut Rng, exposed: &Workload) -> Verdict {
    let [creator, finder] = [10, 11].map(|number| net.probe(2, RIVAL, number));
    let home = rng.pick(&[0, 1]);
    let family = Family {
        subnets: vec![SubnetId(home)],
        module: Hash::of(&PROBE),
        creators: vec![creator],
        earlier: Vec::new(),
    };
    let set = encode(&SetFamily { name: "lot".into(), family: Some(family) });
    for subnet in [home, 2] {
        assert_eq!(net.manage(manager(subnet, RIVAL), SET_FAMILY, &set), replied(&()));
    }
    for cell in &exposed.cells {
        let init = script(&vec![Send(ask(*cell, &[], 0)); SENDS_MAX]);
        ask_manager(net, creator, CREATE_MEMBER, encode(&("lot", cell.number.to_string(), init)));
    }
    net.wait(2);
    let find = ask_manager(net, finder, FIND_MEMBER, encode(&("lot", "none")));
    net.wait(5);
    net.verdict(find)
}

fn story(seed: u64, extra: Option<Extra>) {
    let rng = &mut Rng((seed + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15));
    let mut net = without_twins(of_width(4, 1 + seed as u8 % 3));
    for tenant in [SHOP, RIVAL] {
        net.admit(tenant, room(rng.pick(&[6, 8, 20]), rng.pick(&[6, 12, 100])));
    }
    let mut workload = |tenant, subnets: &[u16]| Workload {
        cells: subnets.iter().zip(1..).map(|(subnet, number)| net.probe(*subnet, tenant, number)).collect(),
        calls: Vec::new(),
    };
    let mut spared = workload(SHOP, rng.pick(&[&[0][..], &[0, 0], &[0, 1], &[0, 0, 1, 2]]));
    let mut exposed = workload(RIVAL, &[0, 0, 1, FAILING]);

    let outage_begins = rng.below(10);
    for second in 0..20 {
        if second == outage_begins {
            match rng.below(3) {
                0 => net.partitions.insert([1, FAILING]),
                _ => net.cut_off.insert(FAILING),
            };
        }
        net.cut_off.extend((extra == Some(Extra::ShortOutage) && second == 12).then_some(1));
        for _ in 0..rng.pick(&[0, 1, 5]) {
            spared.begin(&mut net, rng);
            exposed.begin(&mut net, rng);
        }
        make_draws(&mut net);
        net.wait(1);
    }
    net.cut_off.remove(&1);
    for _ in 0..300 {
        make_draws(&mut net);
        net.wait(1);
    }

    let failures = spared.failures(&mut net);
    if extra == Some(Extra::ShortOutage) && !failures.is_empty() {
        // The tenant did use subnet 1, so calls without room towards it may have failed. None may be left waiting.
        assert!(failures.iter().all(|it| *it == tess_cell::Failure::Busy), "seed {seed}: {failures:?}");
        assert!(spared.calls.iter().all(|it| net.verdict(it.0) != Verdict::Accepted), "seed {seed}");
        for (_, place) in (0..FAILING).flat_map(|it| net.entries(it, layout::waiting_places())) {
            let cell: CellId = borsh::BorshDeserialize::deserialize(&mut &place[..]).unwrap();
            assert_ne!(cell.tenant, SHOP, "seed {seed}: an outage that has ended holds up work");
        }
    } else {
        assert_eq!(spared.missing_adds(&mut net), 0, "seed {seed}: an unused subnet's outage held up work");
        assert!(
            spared.calls.iter().all(|it| matches!(net.verdict(it.0), Verdict::Replied(_))
                || extra == Some(Extra::ShortOutage) && net.verdict(it.0) == BUSY),
            "seed {seed}"
        );
    }
    // What waits for the outage costs no more, however long that lasts.
    let waiting = |net: &mut Net| [0, 1, FAILING].map(|it| net.entries(it, layout::waiting_places()).len());
    let before: usize = waiting(&mut net).iter().sum();
    net.wait(60);
    assert!(waiting(&mut net).iter().sum::<usize>() <= before, "seed {seed}: the queues grow");
    assert!((0..4).all(|it| net.block(it).gas_used < BLOCK_GAS_MAX / 10), "seed {seed}: a message spins");
    if extra == Some(Extra::Family) {
        let found = find_behind_creations(&mut net, rng, &exposed);
        assert_eq!(found, replied(&None::<CellId>), "seed {seed}: another cell's creation held up a lookup");
    }

    drain(&mut net, 1_000);
    assert!(exposed.calls.iter().all(|it| net.verdict(it.0) != Verdict::Accepted), "seed {seed}");
    let failures = exposed.failures(&mut net);
    assert!(failures.iter().all(|it| *it == tess_cell::Failure::Busy), "seed {seed}: {failures:?}");
    assert!(!failures.is_empty() || exposed.missing_adds(&mut net) == 0, "seed {seed}");
    // Each answer handler leaves a record, or else a line that says why it failed.
    for cell in exposed.cells {
        let lines = net.entries(cell.subnet.0, keys::cell_logs(cell));
        let lines = lines.iter().map(|(_, line)| String::from_utf8_lossy(line));
        let dropped = Vec::from_iter(lines.filter(|it| it.contains("answered") && !it.contains("waits for")));
        assert!(dropped.is_empty(), "seed {seed}: {dropped:?}");
    }
}

fn stories(extra: Option<Extra>) {
    set_only([Failpoint::TinyGroups, Failpoint::RouterCompared]);
    seeds().flat_map(|seed| 4 * seed..4 * seed + 4).for_each(|seed| story(seed, extra));
}

#[test]
fn an_outage_holds_up_only_the_tenants_that_use_it_and_afterwards_nothing_is_missing() {
    stories(None);
}

/// Bug 2121.
#[test]
fn a_short_outage_within_a_long_one_holds_up_nothing_once_it_has_ended() {
    stories(Some(Extra::ShortOutage));
}

/// Bug 2120.
#[test]
fn creations_that_wait_for_an_outage_hold_up_no_other_cells_lookup() {
    stories(Some(Extra::Family));
}
