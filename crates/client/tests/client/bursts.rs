//! Rule `frames.bursts`. Waits are on the model's clock.

use std::collections::BTreeSet;
use std::time::Duration;

use tess_client::dispatch::Sources;
use tess_client::{Client, Reading, Receipt};
use tess_protocol::NodeIndex;
use tess_protocol::api::Request;

use crate::model::{Manner, Model, Slot, ms, user};

/// A server that makes 10 calls and 30 reads every 10 ms, each for another user.
struct Server {
    model: Model,
    users: Vec<Client>,
    turns: usize,
    calls: Vec<Slot<Receipt>>,
    reads: Vec<Slot<Reading>>,
}

impl Server {
    fn busy() -> Self {
        let (model, users) = (Model::with_sources(Sources::few_replicas), (0..9_973).map(user).collect());
        let mut server = Self { model, users, turns: 0, calls: vec![], reads: vec![] };
        (0..100).for_each(|_| _ = server.tick());
        Self { calls: vec![], reads: vec![], ..server }
    }

    /// Returns the requests that left at once.
    fn tick(&mut self) -> Vec<(NodeIndex, Request)> {
        self.model.sent.clear();
        for turn in self.turns..self.turns + 40 {
            let user = &self.users[turn % self.users.len()];
            if turn % 4 == 0 {
                self.calls.push(self.model.call(user))
            } else {
                self.reads.push(self.model.read(user))
            }
        }
        self.turns += 40;
        self.model.run(ms(1));
        let sent = self.model.sent.clone();
        self.model.run(ms(9));
        sent
    }
}

fn p99<T>(slots: &[Slot<T>]) -> Duration {
    let mut waits = Vec::from_iter(slots.iter().inspect(|slot| _ = slot.answer()).map(Slot::wait));
    waits.sort();
    waits[waits.len() * 99 / 100]
}

#[test]
fn requests_that_leave_together_share_a_frame_and_the_replicas_in_use_share_the_frames() {
    let (mut server, mut frames) = (Server::busy(), [0; 13]);

    for _ in 0..500 {
        let replicas = BTreeSet::from_iter(server.tick().into_iter().map(|(replica, _)| replica));
        replicas.into_iter().for_each(|replica| frames[usize::from(replica.0)] += 1);
    }

    assert!(frames.iter().sum::<usize>() < 550, "{frames:?}");
    assert_eq!(frames.iter().filter(|frames| (70..140).contains(*frames)).count(), 5, "{frames:?}");
}

#[test]
fn a_call_that_soon_follows_another_goes_the_same_way_and_users_who_keep_sending_are_spread() {
    let (mut server, steady) = (Server::busy(), Vec::from_iter((20_000..20_030).map(user)));
    let mut tick = || {
        steady.iter().for_each(|user| _ = server.model.call(user));
        let sent = server.tick();
        let way = |user: &Client| {
            sent.iter().find(|(_, it)| it.call().is_some_and(|it| it.sender() == user.public()))
        };
        Vec::from_iter(steady.iter().map(|user| way(user).unwrap().0))
    };

    let ways = Vec::from_iter((0..100).map(|_| tick()));

    assert!(ways[..10].iter().flatten().all(|way| *way == ways[0][0]), "{ways:?}");
    assert!(ways[50..].iter().all(|later| *later == ways[50]), "{ways:?}");
    assert_eq!(BTreeSet::from_iter(&ways[50]).len(), 5);
}

/// These are the limits of the second row. A burst's only evidence is what later bursts get from other replicas.
#[test]
fn bursts_get_past_four_of_the_five_replicas_in_use() {
    for fault in [Manner::Dead, Manner::Paused, Manner::Slow, Manner::Swallows, Manner::Corrupts] {
        let mut server = Server::busy();
        let in_use = BTreeSet::from_iter((0..50).flat_map(|_| server.tick()).map(|(replica, _)| replica.0));
        server.model.make(in_use.into_iter().take(4), fault.clone());

        (0..500).for_each(|_| _ = server.tick());
        server.model.run(ms(5_000));

        let waits = (p99(&server.calls), p99(&server.reads));
        assert!(waits.0 < ms(1_000) && waits.1 < ms(500), "{fault:?}: {waits:?}");
    }
}
