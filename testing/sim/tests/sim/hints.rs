//! Rules `hints.turn` and `hints.shares` beside faults, and `hints.unhurried`. `counts.rs` has the trips that they save.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use probe::Op;
use tess_client::Receipt;
use tess_liar::Lie;
use tess_protocol::{CellId, NodeIndex, NodeSet, Time, Verdict, decode, encode};
use tess_replica::PeerMessage;
use tess_sim::{LinkModel, Setup, Sim, Ticket};

use crate::stories::SECOND;

const CALLS_PER_S: u32 = 625;

/// A subnet, and a pool that is busy enough to ask for hints. Each call adds one to a cell's counter.
struct Sale {
    sim: Sim,
    cell: CellId,
    padding: usize,
    open: Vec<(Time, Ticket<Receipt>)>,
    /// What each call that has been answered made the counter.
    counts: Vec<u64>,
}

impl Sale {
    fn new(nodes: u8, link_model: LinkModel) -> Self {
        let mut sim = Sim::new(Setup { nodes, link_model, real_signatures: false, ..Setup::default() });
        let cell = sim.install_probe(0, 1);
        let mut sale = Self { sim, cell, padding: 0, open: Vec::new(), counts: Vec::new() };
        sale.run_for(2 * SECOND);
        sale
    }

    /// Returns the waits of the calls that were answered meanwhile, shortest first.
    fn run_for(&mut self, time: Duration) -> Vec<Duration> {
        let mut waits = Vec::new();
        for _ in 0..(time * CALLS_PER_S).as_secs() {
            let client = self.sim.new_client();
            let ticket = match self.padding {
                0 => self.sim.begin_call(&client, self.cell, "add", &1u64),
                bytes => {
                    let script = vec![Op::Reply(vec![0; 8]), Op::Reply(vec![0; bytes])];
                    self.sim.begin_call(&client, self.cell, "run", &script)
                }
            };
            self.open.push((self.sim.now(), ticket));
            self.sim.run_for(SECOND / CALLS_PER_S);
            self.collect(&mut waits);
        }
        waits.sort();
        waits
    }

    fn collect(&mut self, waits: &mut Vec<Duration>) {
        for (sent, ticket) in self.open.extract_if(.., |(_, ticket)| ticket.answer().is_some()) {
            let Verdict::Replied(count) = self.sim.wait(&ticket).verdict else { panic!("refused") };
            self.counts.extend(decode::<u64>(&count).ok());
            waits.push(self.sim.now().since(sent));
        }
    }

    /// Those of the first four nodes.
    fn invitations(&self) -> u64 {
        (0..4).map(|node| self.sim.metric(node, "tess_invitations_total")).sum()
    }

    /// If an answer had been lost or a call had run twice, some count would be given twice or not at all.
    fn assert_each_call_ran_once(mut self) {
        let open = &self.open;
        assert!(self.sim.run_until(30 * SECOND, |_| open.iter().all(|(_, it)| it.answer().is_some())));
        self.collect(&mut Vec::new());
        self.counts.sort_unstable();
        assert!(self.counts.iter().copied().eq(1..=self.counts.len() as u64));
    }
}

#[test]
fn calls_meet_their_time_while_four_makers_lie_or_are_down() {
    let faults: [fn(&mut Sim); 3] =
        [|sim| sim.lie(0..4, Lie::Mute), |sim| sim.lie(0..4, Lie::Corrupt), |sim| sim.kill(0..4)];
    for (kind, fault) in faults.into_iter().enumerate() {
        let mut sale = Sale::new(13, LinkModel::default());

        fault(&mut sale.sim);
        let (first, later) = (sale.run_for(3 * SECOND), sale.run_for(2 * SECOND));

        let (longest, median) = (first[first.len() - 1], later[later.len() / 2]);
        println!("fault {kind}: longest {longest:?}, then a median of {median:?}");
        assert!(longest < SECOND && median < Duration::from_millis(165));
        sale.assert_each_call_ran_once();
    }
}

#[test]
fn outcomes_that_only_the_client_has_certified_outlast_a_power_cut_of_all_nodes() {
    for delay in [0, 15, 30].map(Duration::from_millis) {
        let mut sale = Sale::new(13, LinkModel::default());
        sale.run_for(delay);

        sale.sim.power_off(0..13);
        sale.sim.run_for(SECOND / 10);
        sale.sim.start(0..13);

        sale.assert_each_call_ran_once();
    }
}

#[test]
fn makers_stop_inviting_calls_that_their_links_are_too_thin_for() {
    let invitations = |link_mbit_s| {
        let mut sale = Sale::new(4, LinkModel { link_mbit_s, ..LinkModel::default() });
        sale.padding = 1_200;
        sale.run_for(4 * SECOND);
        let before = sale.invitations();
        sale.run_for(2 * SECOND);
        sale.invitations() - before
    };

    let (wide, thin) = (invitations(1_000), invitations(15));

    assert!(wide >= 35 && thin == 0, "{wide} and {thin}");
}

/// Rule `hints.unhurried`.
#[test]
fn shares_leave_with_votes_except_to_a_node_that_has_other_callers() {
    let mut sale = Sale::new(13, LinkModel { work_us: 3_000..=6_000, ..LinkModel::default() });
    sale.run_for(SECOND);
    let (shares, votes) = (Rc::new(RefCell::new(Vec::new())), Rc::new(RefCell::new(BTreeSet::new())));
    let (seen_shares, seen_votes) = (shares.clone(), votes.clone());
    let call_node_0 = |sale: &mut Sale| {
        let client = sale.sim.new_client();
        let call = sale.sim.sign(&client, sale.cell, "add", &encode(&0u64));
        sale.sim.send_as_stranger(0, vec![call]);
        sale.run_for(SECOND);
    };
    call_node_0(&mut sale);
    sale.sim.meddle(move |it| match &it.message {
        PeerMessage::HeaderShare(share) if it.from != 0 => {
            seen_shares.borrow_mut().push((it.from, share.header.height, it.at, it.to))
        }
        PeerMessage::Consensus(..) => _ = seen_votes.borrow_mut().insert((it.from, it.at)),
        _ => {}
    });

    (0..2).for_each(|_| call_node_0(&mut sale));

    let (shares, votes) = (shares.take(), votes.take());
    let to_others = Vec::from_iter(shares.iter().filter(|(.., to)| to.len() > 1));
    let with_votes = to_others.iter().filter(|(from, _, at, _)| votes.contains(&(*from, *at))).count();
    assert!(to_others.len() > 400 && with_votes > to_others.len() / 2, "{with_votes} of {}", to_others.len());
    let first_height = shares[0].1;
    for (from, height, at, _) in to_others.iter().filter(|it| it.1 > first_height) {
        let to_node_0 =
            shares.iter().find(|it| (it.0, it.1) == (*from, *height) && it.3.contains(NodeIndex(0)));
        let (_, _, sent_at, to) = to_node_0.unwrap();
        assert!(sent_at <= at && at.since(*sent_at) <= Duration::from_millis(20), "{to:?}");
    }
    let early = shares.iter().filter(|(.., to)| *to == NodeSet::only(NodeIndex(0))).count();
    assert!(early >= with_votes * 9 / 10, "{early} of {with_votes}");
}
