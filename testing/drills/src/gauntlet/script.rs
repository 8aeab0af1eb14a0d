//! A trace under construction, in the format of gatehouse/onsale/README.md. Times are in seconds.

use std::ops::Range;

use fastrand::Rng;
use serde::Serialize;
use serde_json::{Value, json};
use tess_cell::CellId;
use tess_protocol::SubnetId;

use crate::gauntlet::beside::{Beside, Relay};
use crate::gauntlet::lodger::{Act, Order, Who};
use crate::gauntlet::squeeze::{Measure, Squeeze};

#[derive(Clone, Copy, Serialize)]
pub(crate) struct World {
    pub(crate) subnets: u32,
    pub(crate) nodes: u32,
    pub(crate) rtt_ms: u32,
    pub(crate) users: u32,
    pub(crate) wallets: u32,
    pub(crate) sections: u32,
    pub(crate) rows: u32,
    pub(crate) letters: u8,
    pub(crate) price: u32,
    pub(crate) balance: u32,
    pub(crate) limit: u32,
    pub(crate) hold_ms: u32,
    pub(crate) cell_kib: u32,
}

pub(crate) struct Script {
    pub(crate) world: World,
    pub(crate) rng: Rng,
    /// Multiplies the rates of crowds and pests.
    pub(crate) load: u32,
    lines: Vec<(u64, String)>,
    beside: Beside,
}

impl Script {
    pub(crate) fn new(world: World, seed: u64, load: u32) -> Self {
        Self { world, rng: Rng::with_seed(seed), load, lines: Vec::new(), beside: Beside::default() }
    }

    pub(crate) fn event(&mut self, at: f64, user: u32, mut event: Value) {
        event["user"] = user.into();
        self.line(at, event);
    }

    /// `fault` is its name, followed by its argument if it has one: `kill`, `delay 200`, `lie mute`.
    pub(crate) fn fault(&mut self, at: f64, fault: &str, subnet: u32, nodes: impl IntoIterator<Item = u32>) {
        let (name, argument) = fault.split_once(' ').unwrap_or((fault, ""));
        let mut line = json!({"fault": name, "subnet": subnet, "nodes": Vec::from_iter(nodes)});
        match name {
            "delay" => line["ms"] = argument.parse::<u32>().ok().into(),
            "throttle" => line["cpu_percent"] = argument.parse::<u32>().ok().into(),
            "lie" => line["how"] = argument.into(),
            _ => {}
        }
        self.line(at, line);
    }

    /// A fault, and at the end of the span whatever undoes it.
    pub(crate) fn spell(&mut self, span: Range<f64>, fault: &str, subnet: u32, nodes: Range<u32>) {
        self.fault(span.start, fault, subnet, nodes.clone());
        self.fault(span.end, repair(fault), subnet, nodes);
    }

    pub(crate) fn order(&mut self, at: f64, who: Who, cell: CellId, act: Act) {
        self.beside.orders.push(Order { at_us: micros(at), who, cell, act });
    }

    pub(crate) fn relay(&mut self, span: Range<f64>, subnet: u16, nodes: Range<u8>) {
        self.beside.relays.push(Relay { span_us: micros(span.start)..micros(span.end), subnet, nodes });
    }

    /// What the operator does to the second shop, on each of these subnets in turn. Give them in order of time.
    pub(crate) fn measure(&mut self, at: f64, subnets: Range<u16>, measure: Measure) {
        let seed = self.rng.u64(..);
        let squeeze = self.beside.squeeze.get_or_insert(Squeeze { seed, measures: Vec::new() });
        squeeze.measures.extend(subnets.map(|subnet| (micros(at), SubnetId(subnet), measure)));
    }

    /// The moments of a Poisson process.
    pub(crate) fn arrivals(&mut self, span: Range<f64>, per_second: u32) -> Vec<f64> {
        let next = |at: &f64| Some(at - (1.0 - self.rng.f64()).ln() / f64::from(per_second));
        std::iter::successors(Some(span.start), next).take_while(|at| *at < span.end).collect()
    }

    pub(crate) fn seat(&mut self) -> String {
        let letter = char::from(b'A' + self.rng.u8(..self.world.letters));
        format!("{}{letter}", self.rng.u32(1..=self.world.rows))
    }

    /// From one seat to three, all different.
    pub(crate) fn party(&mut self) -> Vec<String> {
        let size = self.rng.u32(1..=self.world.limit.min(3));
        let mut seats: Vec<_> = (0..size).map(|_| self.seat()).collect();
        seats.sort();
        seats.dedup();
        seats
    }

    /// The trace, and what a trace cannot say.
    pub(crate) fn finish(mut self) -> (String, Beside) {
        self.beside.orders.sort_by_key(|order| order.at_us);
        self.lines.sort_by_key(|(at_us, _)| *at_us);
        let world = format!("{}\n", json!({"world": self.world}));
        (std::iter::once(world).chain(self.lines.into_iter().map(|(_, line)| line)).collect(), self.beside)
    }

    fn line(&mut self, at: f64, mut line: Value) {
        let at_us = micros(at);
        line["at_us"] = at_us.into();
        self.lines.push((at_us, format!("{line}\n")));
    }
}

fn micros(seconds: f64) -> u64 {
    (seconds * 1e6) as u64
}

fn repair(fault: &str) -> &'static str {
    match fault {
        "kill" | "power_off" => "start",
        "pause" => "resume",
        _ => "heal",
    }
}
