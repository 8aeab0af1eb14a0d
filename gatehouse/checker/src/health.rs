//! What the faults did to each subnet, and when.

use std::ops::{Range, RangeInclusive};

use crate::load::Record;
use crate::record::FaultKind;

/// "New events meet the target within 20 s of any repair", so that is how long draining may last.
pub(crate) const DRAIN_US: u64 = 20_000_000;

#[derive(Clone, Copy, Default)]
struct Node {
    stopped: bool,
    paused: bool,
    lying: bool,
    slowed: bool,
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
        let spells = self.spells(subnet, during.start..=during.end);
        let (mut spans, mut from_us) = (Vec::new(), during.start);
        for outage in spells.filter(|spell| !spell.has_quorum(Node::is_sound)) {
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
        !(self.stopped || self.paused || self.lying || self.slowed || self.behind)
    }

    fn suffer(&mut self, fault: FaultKind, new_side: usize) {
        match fault {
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
            FaultKind::Delay | FaultKind::Throttle => self.slowed = true,
            FaultKind::Lie | FaultKind::Miscompute => self.lying = true,
            FaultKind::Heal => (self.lying, self.slowed, self.isolated, self.side) = (false, false, false, 0),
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
                nodes[usize::from(*node)].suffer(fault.fault, spells.len() + 1);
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
