//! Promise P53. The faults of `drill slow-subnet`, where each node has processors of its own.

use std::time::Duration;

use probe::{Message, Op};
use tess_protocol::manager::Quotas;
use tess_protocol::{CellId, Failure, SubnetId, Verdict, decode, encode};
use tess_sim::{Setup, Sim};

use crate::neighbours::{PROBE, SHOP, move_in, whole_block};
use crate::stories::SECOND;

const FIRST_SLOW: SubnetId = SubnetId(3);
const STEPS_A_SECOND: u32 = 100;

/// A script that adds one where it runs, and then at each of these cells.
fn chain(cells: &[CellId]) -> Vec<Op> {
    let forward =
        cells.split_first().map(|(next, rest)| Message::run(decode(&encode(next)).unwrap(), &chain(rest), 0));
    [Op::Add(1)].into_iter().chain(forward.map(Op::Forward)).collect()
}

#[test]
fn a_subnet_that_is_throttled_and_then_cut_off_delays_no_call_that_does_not_need_it() {
    slow_down(Setup { subnets: 4, real_signatures: false, ..Setup::default() }, 1, 130);
}

/// Rule `streams.carriers`. A carrier's streams share its batches, so a slow one must not hold up the rest.
#[test]
fn three_such_subnets_delay_no_call_that_their_carriers_bring_from_others() {
    slow_down(Setup { subnets: 7, ..crate::many_streams::setup(1) }, 3, 40);
}

/// Each subnet has four nodes, and takes 200 calls a second.
fn slow_down(setup: Setup, slow_subnets: u16, calls_in_flight: u32) {
    let (subnets, slow) = (setup.subnets, FIRST_SLOW.0..FIRST_SLOW.0 + slow_subnets);
    let mut sim = Sim::new(Setup { nodes: 4, ..setup });
    let quotas = Quotas { calls_in_flight, ..whole_block() };
    let cells = Vec::from_iter((0..subnets).map(|subnet| move_in(&mut sim, subnet, SHOP, quotas, &PROBE)));
    sim.let_client_give_up(false);
    let slow_nodes = 4 * usize::from(slow.start)..4 * usize::from(slow.end);
    let (mut rng, mut open, mut dependent) = (fastrand::Rng::with_seed(0), Vec::new(), Vec::new());
    let mut longest = [Duration::ZERO; 2];

    for step in 0..30 * STEPS_A_SECOND {
        match (step / STEPS_A_SECOND, step % 10) {
            (..15, 0) => sim.resume(slow_nodes.clone()),
            (..15, _) => sim.pause(slow_nodes.clone()),
            _ => {
                sim.resume(slow_nodes.clone());
                sim.isolate(slow_nodes.clone());
            }
        }
        for _ in 0..2 * subnets {
            let [[wallet, _], [_, section], [friend, _]] = [(); 3].map(|()| cells[rng.usize(..cells.len())]);
            // The routes of a hold, a buy and a gift.
            let route = match rng.u8(..100) {
                ..67 => vec![section],
                67..97 => vec![wallet, section],
                _ => vec![wallet, section, friend],
            };
            let client = sim.new_client();
            let call = sim.begin_call(&client, route[0], "run", &chain(&route[1..]));
            if route.iter().any(|cell| slow.contains(&cell.subnet.0)) {
                dependent.push(call);
            } else {
                open.push((sim.now(), usize::from(route.len() > 1), call));
            }
        }
        sim.run_for(SECOND / STEPS_A_SECOND);
        open.retain(|(sent, kind, call)| {
            longest[*kind] = longest[*kind].max(sim.now().since(*sent));
            let answer = call.answer().map(|it| &it.as_ref().unwrap().verdict);
            assert!(matches!(answer, None | Some(Verdict::Replied(_))), "{answer:?}");
            answer.is_none()
        });
    }

    let mut verdicts = dependent.iter().filter_map(|call| Some(&call.answer()?.as_ref().ok()?.verdict));
    assert!(verdicts.any(|it| *it == Verdict::Failed(Failure::Busy)), "the story needs a full quota");
    assert!(longest[0] < SECOND && longest[1] < 2 * SECOND, "holds and chains waited {longest:?}");
}
