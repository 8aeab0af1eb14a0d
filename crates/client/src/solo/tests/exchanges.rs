//! The recorded exchanges, which the TypeScript client must repeat to the millisecond. Time is simulated, and nothing is jittered.
//!
//! After a change of the algorithm, run this with `RECORD=1`, and read the file's diff. `RECORD=5000` draws that many scenes.

use std::collections::BTreeMap;
use std::sync::Mutex;

use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::*;

const FILE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/exchanges.json");
const DRAWN: u64 = 80;
const PLAYED_MS: u64 = 45_000;
/// How long a refusal, a rejection or the answer to a ping takes.
const AT_ONCE_MS: u64 = 30;

/// How long a source takes to open, or `never` or `refuses`; and how long to answer, or `swallows`, `rejects`, `overloaded`,
/// `unavailable` or `closes`.
type Script = (Value, Value);

#[derive(Clone, Serialize, Deserialize, Debug, PartialEq)]
struct Exchange {
    name: String,
    /// In the order of the client's list.
    gateways: Vec<Script>,
    replicas: Script,
    /// No connection that exists at any time in this span says anything again.
    cut: (u64, u64),
    /// When each is made, and whether it is a `call` or a `read`.
    requests: Vec<(u64, String)>,
    /// Each millisecond in which the client acts, and then `+` for a dial, `-` for a close, `>` for a request, `?` for a ping and
    /// `=` for a request's answer. Gateways count from 0, and replicas from 100 in the order of their first dials.
    record: String,
}

enum Event {
    Request(usize),
    Opened,
    Failed,
    Response(Response),
}

struct Player<'a> {
    exchange: &'a Exchange,
    scene: &'a mut Scene,
    now_ms: u64,
    /// By time, and then in the order in which they were caused.
    events: Vec<(u64, Option<Source>, Event)>,
    gateways: Vec<Source>,
    replicas: Vec<Source>,
    dialed_ms: BTreeMap<usize, u64>,
    record: BTreeMap<u64, Vec<String>>,
}

impl Player<'_> {
    fn play(&mut self) -> String {
        let (began, behaviour) = (Instant::now(), Behaviour { checks_freshness: false, redials: false });
        let verifier = Verifier::new(self.scene.verifier.network().clone()).unwrap();
        let (client, count) = (self.scene.client.clone(), self.exchange.gateways.len());
        let mut buyer = Policy::new(client, count, Time(0), Duration::from_millis(30), began);
        self.gateways = buyer.links.sources.gateways().to_vec();
        let (mut left, answered) = (self.exchange.requests.len(), Arc::new(Mutex::new(Vec::new())));
        let mut cx = Context { now: began, verifier: &verifier, behaviour, actions: &mut Vec::new() };
        while left > 0 {
            self.events.sort_by_key(|(at_ms, ..)| *at_ms);
            let event_ms = self.events.first().map_or(u64::MAX, |(at_ms, ..)| *at_ms);
            let timer_ms = buyer.deadline().map(|at| (at - began).as_micros().div_ceil(1000) as u64);
            self.now_ms = event_ms.min(timer_ms.unwrap_or(u64::MAX));
            if self.now_ms > PLAYED_MS {
                break;
            }
            cx.now = began + Duration::from_millis(self.now_ms);
            match (event_ms == self.now_ms).then(|| self.events.remove(0)) {
                Some((_, _, Event::Request(index))) => {
                    let answered = answered.clone();
                    let note = move || answered.lock().unwrap().push(index);
                    match &*self.exchange.requests[index].1 {
                        "call" => {
                            buyer.send(&mut cx, self.scene.call.clone(), false, Box::new(move |_| note()))
                        }
                        _ => buyer.read(&mut cx, CELL, &[], Box::new(move |_| note())),
                    }
                }
                Some((_, Some(source), Event::Opened)) => buyer.opened(&mut cx, source),
                Some((_, Some(source), Event::Response(it))) => buyer.receive(&mut cx, source, it),
                Some((_, source, _)) => buyer.disconnected(&mut cx, source.unwrap()),
                None => buyer.tick(&mut cx),
            }
            buyer.close_idle(&mut cx);
            cx.actions.drain(..).for_each(|action| self.perform(action));
            for index in answered.lock().unwrap().drain(..) {
                self.note('=', index);
                left -= 1;
            }
        }
        self.record.values_mut().for_each(|acts| acts.sort());
        Vec::from_iter(self.record.iter().map(|(ms, acts)| format!("{ms}{}", acts.concat()))).join(" ")
    }

    fn perform(&mut self, action: Action) {
        let (Action::Connect(source, _) | Action::Send(source, _) | Action::Close(source)) = action;
        if !source.is_gateway() && !self.replicas.contains(&source) {
            self.replicas.push(source);
        }
        let place = |list: &[Source]| list.iter().position(|it| *it == source);
        let place = place(&self.gateways).unwrap_or_else(|| 100 + place(&self.replicas).unwrap());
        let (opens, answers) = self.exchange.gateways.get(place).unwrap_or(&self.exchange.replicas);
        let reaction = match action {
            Action::Connect(..) => {
                self.note('+', place);
                self.dialed_ms.insert(place, self.now_ms);
                let refusal = (opens == "refuses").then_some((AT_ONCE_MS, Event::Failed));
                opens.as_u64().map(|ms| (ms, Event::Opened)).or(refusal)
            }
            Action::Close(_) => {
                self.note('-', place);
                self.events.retain(|(_, of, _)| *of != Some(source));
                None
            }
            Action::Send(_, request) => {
                let is_ping = matches!(request, api::Request::Query(0, _));
                self.note(if is_ping { '?' } else { '>' }, place);
                self.respond(request, &if is_ping { json!(AT_ONCE_MS) } else { answers.clone() })
            }
        };
        let (from, to) = self.exchange.cut;
        if let Some((after_ms, event)) = reaction
            && (self.now_ms + after_ms < from || self.dialed_ms[&place] >= to)
        {
            self.events.push((self.now_ms + after_ms, Some(source), event));
        }
    }

    fn respond(&mut self, request: api::Request, answers: &Value) -> Option<(u64, Event)> {
        let why = match answers.as_str() {
            None => {
                return Some((answers.as_u64()?, Event::Response(self.scene.answer(request, None).1.pop()?)));
            }
            Some("swallows") => return None,
            Some("closes") => return Some((AT_ONCE_MS, Event::Failed)),
            Some("overloaded") => Rejection::Overloaded,
            Some("unavailable") => Rejection::Unavailable,
            Some(_) => Rejection::NonceEarly { next: Nonce(0) },
        };
        let response = match request {
            api::Request::Query(tag, _) => Response::Read(tag, Err(why)),
            _ => Response::NotAccepted(self.scene.call.id(), why),
        };
        Some((AT_ONCE_MS, Event::Response(response)))
    }

    fn note(&mut self, act: char, number: usize) {
        self.record.entry(self.now_ms).or_default().push(format!("{act}{number}"));
    }
}

fn played(exchange: &Exchange, scene: &mut Scene) -> Exchange {
    let requests = exchange.requests.iter().enumerate();
    let events = requests.map(|(index, (at_ms, _))| (*at_ms, None, Event::Request(index))).collect();
    let (now_ms, gateways, replicas, dialed_ms, record) = Default::default();
    let record = Player { exchange, scene, now_ms, events, gateways, replicas, dialed_ms, record }.play();
    Exchange { record, ..exchange.clone() }
}

fn drawn(seed: u64) -> Exchange {
    let mut rng = fastrand::Rng::with_seed(seed);
    let opens = json!([90, 93, 97, 250, 700, 2500, 7000, "never", "never", "refuses"]);
    let answers =
        json!([60, 290, 900, 8000, "swallows", "swallows", "rejects", "overloaded", "unavailable", "closes"]);
    let count = rng.usize(3..9);
    let mut script = || (opens[rng.usize(..10)].clone(), answers[rng.usize(..10)].clone());
    let (gateways, replicas) = ((0..count).map(|_| script()).collect(), script());
    let mut requests = vec![(0, "read".to_string())];
    (0..rng.usize(..3)).for_each(|_| requests.push((rng.u64(1..20_000), "read".into())));
    requests.sort();
    rng.choice(&mut requests).unwrap().1 = "call".into();
    let from = rng.u64(..10_000);
    let cut = if rng.u8(..3) == 0 { (from, from + rng.u64(..20_000)) } else { (0, 0) };
    Exchange { name: format!("drawn {seed}"), gateways, replicas, cut, requests, record: String::new() }
}

#[test]
fn a_buyer_acts_as_the_recorded_exchanges_say() {
    crate::solo::dials::JITTERS.set(false);
    let mut exchanges: Vec<Exchange> = serde_json::from_slice(&std::fs::read(FILE).unwrap()).unwrap();
    let scene = &mut Scene::new();
    if let Ok(count) = std::env::var("RECORD") {
        exchanges.retain(|exchange| !exchange.name.starts_with("drawn"));
        exchanges.extend((0..DRAWN.max(count.parse().unwrap())).map(drawn));
        let lines = exchanges.iter().map(|it| serde_json::to_string(&played(it, scene)).unwrap());
        return std::fs::write(FILE, format!("[\n{}\n]\n", Vec::from_iter(lines).join(",\n"))).unwrap();
    }

    exchanges.iter().for_each(|exchange| assert_eq!(played(exchange, scene), *exchange));
}
