//! What the faults did to each subnet, and when.

use std::collections::BTreeSet;
use std::ops::{Range, RangeInclusive};

use crate::load::Record;
use crate::record::{Fault, FaultKind};

/// "New events meet the target within 20 s of any repair", so that is how long draining may last.
pub(crate) const DRAIN_US: u64 = 20_000_000;

/// How many delays a subnet may take to make progress, beyond its usual limit, when its quorum includes delayed nodes. A call
/// takes about five, and the timers must first grow in a few rounds that fail.
const DELAYS_ALLOWED: u64 = 20;

#[derive(Clone, Copy, Default)]
struct Node {
    stopped: bool,
    paused: bool,
    lying: bool,
    throttled: bool,
    /// What is added to each message that it sends.
    delay_us: Option<u64>,
    isolated: bool,
    /// Which partition it is in. Side 0 is the rest of the subnet.
    side: usize,
    /// Wiped or rewound, and not yet caught up.
    behind: bool,
}

/// A stretch of time in which a subnet may have been in one condition.
///
/// A fault takes effect at an unknown moment between two times, so neighbouring spells overlap.
struct Spell {
    from_us: u64,
    until_us: u64,
    nodes: Vec<Node>,
}

pub(crate) struct Health {
    subnets: Vec<Vec<Spell>>,
}

impl Health {
    pub(crate) fn of(record: &Record) -> Self {
        Self { subnets: (0..record.run.world.subnets).map(|subnet| spells(record, subnet)).collect() }
    }

    /// Whether more than two thirds of the subnet were connected, honest and at full speed throughout.
    pub(crate) fn had_quorum(&self, subnet: u16, during: RangeInclusive<u64>) -> bool {
        self.spells(subnet, during).all(|spell| spell.has_quorum(Node::is_sound))
    }

    /// The parts of that time in which it certainly had such a quorum.
    pub(crate) fn spans_with_quorum(&self, subnet: u16, during: Range<u64>) -> Vec<Range<u64>> {
        self.spans_with(subnet, during, Node::is_sound)
    }

    /// The parts of that time in which it had to make progress and made none for over `limit_us`. Delayed nodes are connected,
    /// so a quorum that needs them has to make progress too, within a limit that grows with their delay.
    pub(crate) fn overdue(&self, subnet: u16, during: Range<u64>, limit_us: u64) -> Vec<Range<u64>> {
        let nodes = self.spells(subnet, during.start..=during.end).flat_map(|spell| &spell.nodes);
        let delays: BTreeSet<_> = nodes.filter_map(|node| node.delay_us).chain([0]).collect();
        let overdue_within = |delay_us: u64| {
            let counts = |node: &Node| node.is_connected() && node.delay_us.is_none_or(|own| own <= delay_us);
            let mut spans = self.spans_with(subnet, during.clone(), counts);
            spans.retain(|span| {
                span.end - span.start > limit_us.saturating_add(delay_us.saturating_mul(DELAYS_ALLOWED))
            });
            spans
        };
        delays.into_iter().flat_map(overdue_within).collect()
    }

    fn spans_with(&self, subnet: u16, during: Range<u64>, counts: impl Fn(&Node) -> bool) -> Vec<Range<u64>> {
        let spells = self.spells(subnet, during.start..=during.end);
        let (mut spans, mut from_us) = (Vec::new(), during.start);
        for outage in spells.filter(|spell| !spell.has_quorum(&counts)) {
            spans.push(from_us..outage.from_us);
            from_us = from_us.max(outage.until_us);
        }
        spans.push(from_us..during.end);
        spans.retain(|span| !span.is_empty());
        spans
    }

    /// Whether the subnet was slowed, cut off or without a quorum at any moment.
    pub(crate) fn was_in_trouble(&self, subnet: u16, during: RangeInclusive<u64>) -> bool {
        self.spells(subnet, during).any(|spell| !spell.has_quorum(|node| node.is_sound() && !node.isolated))
    }

    pub(crate) fn was_lying(&self, subnet: u16, node: u8, during: RangeInclusive<u64>) -> bool {
        self.spells(subnet, during).any(|spell| spell.nodes[usize::from(node)].lying)
    }

    pub(crate) fn was_delayed(&self, subnet: u16, node: u8, during: RangeInclusive<u64>) -> bool {
        self.spells(subnet, during).any(|spell| spell.nodes[usize::from(node)].delay_us.is_some())
    }

    fn spells(&self, subnet: u16, during: RangeInclusive<u64>) -> impl Iterator<Item = &Spell> {
        let spells = self.subnets[usize::from(subnet)].iter();
        spells.filter(move |spell| spell.from_us <= *during.end() && *during.start() <= spell.until_us)
    }
}

impl Spell {
    fn has_quorum(&self, counts: impl Fn(&Node) -> bool) -> bool {
        let on_side = |side| self.nodes.iter().filter(|node| node.side == side && counts(node)).count();
        self.nodes.iter().any(|node| 3 * on_side(node.side) > 2 * self.nodes.len())
    }
}

impl Node {
    fn is_sound(&self) -> bool {
        self.is_connected() && self.delay_us.is_none()
    }

    /// A throttled node does not count, since the record does not say how slow that makes it.
    fn is_connected(&self) -> bool {
        !(self.stopped || self.paused || self.lying || self.throttled || self.behind)
    }

    fn suffer(&mut self, fault: &Fault, new_side: usize) {
        match fault.fault {
            FaultKind::Kill | FaultKind::PowerOff => (self.stopped, self.paused) = (true, false),
            FaultKind::Start => self.stopped = false,
            FaultKind::Wipe | FaultKind::Rewind => {
                (self.stopped, self.paused, self.behind) = (false, false, true);
            }
            FaultKind::SaveDisk => {}
            FaultKind::Pause => self.paused = true,
            FaultKind::Resume => self.paused = false,
            FaultKind::Partition => self.side = new_side,
            FaultKind::Isolate => self.isolated = true,
            FaultKind::Delay => self.delay_us = Some(fault.ms.saturating_mul(1_000)),
            FaultKind::Throttle => self.throttled = true,
            FaultKind::Lie | FaultKind::Miscompute => self.lying = true,
            FaultKind::Heal => {
                (self.lying, self.throttled, self.isolated) = (false, false, false);
                (self.delay_us, self.side) = (None, 0);
            }
        }
    }
}

fn spells(record: &Record, subnet: u16) -> Vec<Spell> {
    let caught_up = record.catch_ups.iter().filter(|catch_up| catch_up.subnet == subnet);
    let mut caught_up: Vec<(u64, u8)> = caught_up.filter_map(|c| Some((c.served_us?, c.node))).collect();
    caught_up.sort_unstable();
    let mut caught_up = caught_up.into_iter().peekable();
    let mut faults = record.run.faults.iter().filter(|fault| fault.subnet == subnet).peekable();

    let mut spells = Vec::new();
    let mut nodes = vec![Node::default(); usize::from(record.run.world.nodes)];
    let mut from_us = 0;
    loop {
        let before = nodes.clone();
        let next_fault_us = faults.peek().map_or(u64::MAX, |fault| fault.began_us);
        let (began_us, applied_us) = if let Some((at, node)) = caught_up.next_if(|c| c.0 < next_fault_us) {
            if let Some(node) = nodes.get_mut(usize::from(node)) {
                node.behind = false;
            }
            (at, at)
        } else if let Some(fault) = faults.next() {
            for node in &fault.nodes {
                nodes[usize::from(*node)].suffer(fault, spells.len() + 1);
            }
            (fault.began_us, fault.applied_us)
        } else {
            spells.push(Spell { from_us, until_us: u64::MAX, nodes });
            return spells;
        };
        spells.push(Spell { from_us, until_us: applied_us, nodes: before });
        from_us = began_us;
    }
}
