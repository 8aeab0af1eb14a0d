//! More gateways than a dispatcher has places for. None of them answers, so any might have been the good one.

use std::collections::{BTreeMap, VecDeque};

use tess_client::dispatch::{Dispatcher, Job, Sources};
use tess_protocol::api::Request;
use tess_protocol::{CellId, Height, Time};

use crate::model::{CELL, Chain, SUBNET, ms, user};

/// Bug 153. The spares take their turns as they do in a pool, and the call has the default time of `tess`.
#[test]
fn a_large_call_goes_once_to_every_listed_gateway_and_each_has_time_to_answer() {
    for (listed, bytes) in [(65, 300 << 10), (100, 300 << 10), (100, 100 << 10), (100, 40 << 10)] {
        let (mut chain, client) = (Chain::new(), user(1));
        let certificate = chain.prove(Height(1), &[]).certificate;
        chain.verifier.certificate(SUBNET, &certificate).unwrap();
        let (network, manager) = (chain.verifier.network().id, CellId { number: 0, ..CELL });
        let call = client.sign(network, manager, "deploy", &vec![0; bytes]).unwrap();
        let mut dispatcher =
            Dispatcher::with_sources(chain.verifier, SUBNET, Sources::untrusted_gateways(listed, 0));
        let (mut places, mut spares) = (Vec::from_iter(0..64), VecDeque::from_iter(64..listed));
        let mut sent = BTreeMap::new();

        dispatcher.submit(Time(0), Job::Call { client, call, done: Box::new(drop) }, Time(0) + ms(20_000));
        for millis in 0..20_000 {
            let now = Time(0) + ms(millis as u64);
            dispatcher.tick(now);
            if millis % 1000 == 500 {
                for place in dispatcher.places_to_vacate(now, millis / 1000).iter() {
                    let leaver =
                        std::mem::replace(&mut places[usize::from(place.0)], spares.pop_front().unwrap());
                    assert!(
                        sent.get(&leaver).is_some_and(|at| now.since(*at) >= ms(5000)),
                        "{leaver} had no chance"
                    );
                    spares.push_back(leaver);
                    dispatcher.replaced(now, place);
                }
                dispatcher.search_for_a_good_gateway(now, millis / 1000);
            }
            let mut is_repeated = false;
            for (place, requests) in dispatcher.outboxes() {
                if requests.drain(..).any(|request| matches!(request, Request::Call(_))) {
                    is_repeated |= sent.insert(places[usize::from(place.0)], now).is_some();
                }
            }
            assert!(!is_repeated || sent.len() == listed, "a second copy went out before all had one");
        }

        assert_eq!(sent.len(), listed, "with {bytes} bytes");
    }
}
