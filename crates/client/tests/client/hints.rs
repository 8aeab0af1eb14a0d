//! Rules `hints.turn` and `hints.shares`, with the replicas played by hand.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use tess_client::dispatch::{Dispatcher, Job};
use tess_client::{Client, Invalid, Receipt, Verifier};
use tess_crypto::threshold::{self, SecretShare};
use tess_protocol::api::{Hint, Request, Response};
use tess_protocol::keys::{self, KeyRange};
use tess_protocol::*;

use crate::model::{CELL, Chain, SUBNET, ms, user};

struct Pool {
    dispatcher: Dispatcher,
    network: Network,
    secrets: Vec<SecretShare>,
    chain: Chain,
    now: Time,
    users: u32,
    hint_requests: usize,
}

struct Sent {
    call: CallId,
    to: u8,
    receipt: Arc<OnceLock<Receipt>>,
}

impl Pool {
    fn quiet() -> Self {
        let (network, identities) = Network::deal([1; 32], user(0).public(), 1, 13, |_| Addresses::default());
        let verifier = Arc::new(Verifier::new(network.clone().into()).unwrap());
        Self {
            dispatcher: Dispatcher::new(verifier, SUBNET).unwrap(),
            secrets: identities.into_iter().map(|identity| identity.certifying).collect(),
            network,
            chain: Chain::new(),
            now: Time(0),
            users: 0,
            hint_requests: 0,
        }
    }

    fn busy() -> Self {
        let mut pool = Self::quiet();
        (0..512).for_each(|_| drop(pool.call()));
        assert_eq!(pool.hint_requests, 13);
        pool
    }

    fn call(&mut self) -> Sent {
        self.users += 1;
        self.call_as(&user(self.users))
    }

    fn call_as(&mut self, client: &Client) -> Sent {
        let call = client.sign(self.network.id, CELL, "add", &[]).unwrap();
        let (id, receipt) = (call.id(), Arc::<OnceLock<_>>::default());
        let slot = receipt.clone();
        let done = Box::new(move |ending: Result<_, _>| slot.set(ending.unwrap()).unwrap());
        self.dispatcher.submit(self.now, Job::Call { client: client.clone(), call, done }, Time::NEVER);
        let mut to = None;
        for (replica, requests) in self.dispatcher.outboxes() {
            self.hint_requests += requests.iter().filter(|it| **it == Request::Hints).count();
            to = to.or(requests.drain(..).any(|it| it.call().is_some()).then_some(replica.0));
        }
        Sent { call: id, to: to.unwrap(), receipt }
    }

    fn hint(&mut self, from: u8, hint: Hint) -> Option<Invalid> {
        self.dispatcher.receive(self.now, NodeIndex(from), Response::Hint(hint))
    }

    /// How many of the next 26 calls go to this replica.
    fn calls_to(&mut self, replica: u8) -> usize {
        (0..26).filter(|_| self.call().to == replica).count()
    }

    /// Runs the call in a new block.
    fn execute(&mut self, call: CallId) -> (Header, Bytes) {
        let key = keys::outcome_chunk(self.chain.height().next(), 0);
        let outcomes = vec![Outcome { call, seq: 1, verdict: Verdict::Replied(vec![7]) }];
        self.chain.state.put(&key, &encode(&OutcomeChunk { time: self.now, provenance: None, outcomes }));
        self.chain.certify(self.now);
        let proof = self.chain.prove(self.chain.height(), &[KeyRange::only(key)]);
        (proof.certificate.header, proof.witness)
    }

    fn share(&mut self, from: impl IntoIterator<Item = u8>, header: Header) {
        for from in from {
            let share = self.secrets[usize::from(from)].sign(&header.message(self.network.id));
            assert_eq!(self.hint(from, Hint::Share(header, share)), None);
        }
    }
}

#[test]
fn a_pool_with_few_calls_asks_for_no_hints_and_heeds_none() {
    let mut pool = Pool::quiet();
    for _ in 0..600 {
        pool.now = pool.now + ms(5);
        pool.call();
    }

    pool.hint(3, Hint::Turn { height: Height(2), lasts_ms: 60, calls: 1000 });

    assert_eq!(pool.hint_requests, 0);
    assert!(pool.calls_to(3) < 13);
}

#[test]
fn calls_go_to_the_last_replica_that_invited_them_until_its_time_is_up() {
    let mut pool = Pool::busy();

    pool.hint(3, Hint::Turn { height: Height(2), lasts_ms: 60, calls: 1000 });
    assert_eq!(pool.calls_to(3), 26);
    pool.hint(8, Hint::Turn { height: Height(2), lasts_ms: 60, calls: 1000 });
    assert_eq!(pool.calls_to(8), 26);
    pool.now = pool.now + ms(60);
    assert!(pool.calls_to(8) < 13);
}

#[test]
fn a_replica_gets_no_more_calls_than_it_has_invited() {
    let mut pool = Pool::busy();

    pool.hint(3, Hint::Turn { height: Height(2), lasts_ms: 60, calls: 26 });

    assert_eq!(pool.calls_to(3), 26);
    assert!(pool.calls_to(3) < 13);
}

#[test]
fn a_users_run_of_calls_to_one_cell_keeps_to_one_replica_after_the_first() {
    let (mut pool, client) = (Pool::busy(), user(9999));
    let mut replicas = Vec::new();
    for maker in 0..13 {
        pool.now = pool.now + ms(50);
        pool.hint(maker, Hint::Turn { height: Height(2), lasts_ms: 60, calls: 1000 });
        replicas.push(pool.call_as(&client).to);
    }

    assert_eq!(replicas[0], 0);
    assert!(replicas[1..].iter().all(|replica| *replica == replicas[1]), "{replicas:?}");
}

#[test]
fn a_replica_that_always_invites_gets_a_fifth_of_the_time() {
    let mut pool = Pool::busy();
    let mut lured = 0;
    for _ in 0..10_000 {
        pool.now = pool.now + ms(1);
        pool.hint(3, Hint::Turn { height: Height(2), lasts_ms: u8::MAX, calls: 1000 });
        lured += usize::from(pool.call().to == 3);
    }

    // It has its usual part of the rest too.
    assert!((2_000..3_200).contains(&lured), "{lured}");
}

#[test]
fn a_quorums_shares_and_a_witness_answer_a_call_in_either_order() {
    let mut pool = Pool::busy();
    let (first, second) = (pool.call(), pool.call());

    let (header, witness) = pool.execute(first.call);
    pool.hint(first.to, Hint::Outcomes(header, witness));
    pool.share(0..8, header);
    pool.share([0], header);
    assert!(first.receipt.get().is_none());
    pool.share([12], header);
    let (header, witness) = pool.execute(second.call);
    pool.share(4..13, header);
    pool.hint(second.to, Hint::Outcomes(header, witness));

    let stranger = Verifier::new(pool.network.into()).unwrap();
    for receipt in [first, second].map(|sent| sent.receipt.get().cloned().unwrap()) {
        assert_eq!(receipt.verdict, Verdict::Replied(vec![7]));
        assert_eq!(stranger.certificate(SUBNET, &receipt.certificate), Ok(()));
    }
}

#[test]
fn four_false_shares_certify_nothing_and_their_senders_are_then_ignored() {
    let mut pool = Pool::busy();
    let (first, second) = (pool.call(), pool.call());
    let (header, witness) = pool.execute(first.call);
    pool.hint(first.to, Hint::Outcomes(header, witness));
    for liar in 0..4 {
        pool.hint(liar, Hint::Share(header, pool.secrets[usize::from(liar)].sign(b"something else")));
    }

    pool.share(4..12, header);
    assert!(first.receipt.get().is_none());
    pool.share([12], header);
    assert!(first.receipt.get().is_some());

    let (header, witness) = pool.execute(second.call);
    pool.hint(second.to, Hint::Outcomes(header, witness));
    pool.share(0..12, header);
    assert!(second.receipt.get().is_none());
}

#[test]
fn a_false_witness_is_held_against_its_sender_and_not_against_the_last_signer() {
    let mut pool = Pool::busy();
    let (first, second) = (pool.call(), pool.call());
    let ((header, _), (_, later_witness)) = (pool.execute(first.call), pool.execute(second.call));

    pool.hint(12, Hint::Outcomes(header, later_witness));
    pool.share(0..9, header);

    assert!(second.receipt.get().is_none());
    pool.hint(12, Hint::Turn { height: Height(2), lasts_ms: 60, calls: 1000 });
    assert_eq!(pool.calls_to(12), 0);
    pool.hint(8, Hint::Turn { height: Height(2), lasts_ms: 60, calls: 1000 });
    assert_eq!(pool.calls_to(8), 26);
}

#[test]
fn shares_that_a_handover_has_renewed_need_no_new_keys() {
    let mut pool = Pool::busy();
    pool.secrets = threshold::deal_again([3; 32], &pool.network.subnets[0].certifying, &pool.secrets).1;
    pool.now = pool.now + Duration::from_secs(1);
    let sent = pool.call();

    let (header, witness) = pool.execute(sent.call);
    pool.hint(sent.to, Hint::Outcomes(header, witness));
    pool.share(0..9, header);

    assert!(sent.receipt.get().is_some());
}

#[test]
fn a_turns_calls_go_to_the_current_maker_once_its_block_is_signed_without_them() {
    let hedged = |is_signed, is_answered| {
        let mut pool = Pool::busy();
        pool.hint(3, Hint::Turn { height: Height(2), lasts_ms: 60, calls: 1000 });
        let calls = Vec::from_iter((0..20).map(|_| pool.call().call));
        let (header, witness) = pool.execute(calls[0]);
        if is_answered {
            pool.hint(3, Hint::Outcomes(header, witness));
        }
        pool.share(if is_signed { 4..13 } else { 4..12 }, header);
        pool.now = pool.now + ms(300);
        pool.hint(8, Hint::Turn { height: Height(6), lasts_ms: 60, calls: 1000 });

        pool.dispatcher.tick(pool.now);

        let to_maker = pool.dispatcher.outboxes().filter(|(to, _)| to.0 == 8).flat_map(|(_, it)| it.iter());
        to_maker.filter(|request| request.call().is_some_and(|call| calls.contains(&call.id()))).count()
    };

    assert_eq!([hedged(true, false), hedged(false, false), hedged(true, true)], [20, 0, 0]);
}

#[test]
fn a_turns_calls_are_spread_if_they_might_miss_the_current_makers_block() {
    let mut pool = Pool::busy();
    pool.hint(3, Hint::Turn { height: Height(2), lasts_ms: 60, calls: 1000 });
    let calls = Vec::from_iter((0..20).map(|_| pool.call().call));
    let (header, _) = pool.execute(calls[0]);
    pool.share(4..13, header);
    pool.now = pool.now + ms(270);
    pool.hint(8, Hint::Turn { height: Height(6), lasts_ms: 60, calls: 1000 });
    pool.now = pool.now + ms(30);

    pool.dispatcher.tick(pool.now);

    let is_hedge = |request: &&Request| request.call().is_some_and(|call| calls.contains(&call.id()));
    let hedges = Vec::from_iter(pool.dispatcher.outboxes().map(|(_, it)| it.iter().filter(is_hedge).count()));
    assert!(hedges.iter().sum::<usize>() == 20 && hedges.iter().all(|calls| *calls < 10), "{hedges:?}");
}
