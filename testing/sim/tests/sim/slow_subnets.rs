//! Promise P53. The faults of `drill slow-subnet`, where each node has processors of its own.

use std::time::Duration;

use probe::{Message, Op};
use tess_protocol::manager::Quotas;
use tess_protocol::{CellId, Failure, SubnetId, Verdict, decode, encode};
use tess_sim::{Setup, Sim};

use crate::neighbours::{PROBE, SHOP, move_in, whole_block};
use crate::stories::SECOND;

const SLOW: SubnetId = SubnetId(3);
const STEPS_A_SECOND: u32 = 100;

/// A script that adds one where it runs, and then at each of these cells.
fn chain(cells: &[CellId]) -> Vec<Op> {
    let forward =
        cells.split_first().map(|(next, rest)| Message::run(decode(&encode(next)).unwrap(), &chain(rest), 0));
    [Op::Add(1)].into_iter().chain(forward.map(Op::Forward)).collect()
}

#[test]
fn a_subnet_that_is_throttled_and_then_cut_off_delays_no_call_that_does_not_need_it() {
    let mut sim = Sim::new(Setup { subnets: 4, nodes: 4, real_signatures: false, ..Setup::default() });
    let quotas = Quotas { calls_in_flight: 130, ..whole_block() };
    let cells = [0, 1, 2, 3].map(|subnet| move_in(&mut sim, subnet, SHOP, quotas, &PROBE));
    sim.let_client_give_up(false);
    let slow_nodes = 12..16;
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
        for _ in 0..8 {
            let [[wallet, _], [_, section], [friend, _]] = [(); 3].map(|()| cells[rng.usize(..4)]);
            // The routes of a hold, a buy and a gift.
            let route = match rng.u8(..100) {
                ..67 => vec![section],
                67..97 => vec![wallet, section],
                _ => vec![wallet, section, friend],
            };
            let client = sim.new_client();
            let call = sim.begin_call(&client, route[0], "run", &chain(&route[1..]));
            if route.iter().any(|cell| cell.subnet == SLOW) {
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
