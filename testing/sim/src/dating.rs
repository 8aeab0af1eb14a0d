//! How far ahead an honest maker may have dated a block, beyond what the clocks of that moment excuse.
//!
//! There are two reasons only. A maker whose disk is slow adds to its time (rule `time.lead`), and a maker goes by the clocks that it
//! has last heard, which may have been set right since (rule `time.clocks`).

use std::collections::BTreeMap;
use std::time::Duration;

use tess_protocol::{NodeIndex, Time};

/// Rule `time.clocks`.
pub(crate) const READINGS_LAST: Duration = Duration::from_secs(4);
/// Rule `time.lead`.
const QUICK_SYNC: Duration = Duration::from_millis(100);
const DISK_LEAD_MAX: Duration = Duration::from_secs(1);

/// Keeps the latest such date that a maker of one subnet has used.
#[derive(Clone, Default)]
pub(crate) struct Dating {
    /// The lead that wrong clocks excuse now.
    lead: Duration,
    /// A greater one that they did, and when that ended.
    earlier: (Duration, Time),
    is_healed: bool,
    /// The latest date that each node has had a reason for.
    allowed: BTreeMap<NodeIndex, Time>,
    latest: Time,
}

impl Dating {
    pub(crate) fn allow_lead(&mut self, now: Time, lead: Duration) {
        if lead < self.lead && self.lead >= self.earlier_lead(now) {
            self.earlier = (self.lead, now);
        }
        self.lead = if self.is_healed { Duration::ZERO } else { lead };
    }

    /// From now on no clock excuses anything, and only what was heard before still counts.
    pub(crate) fn heal(&mut self, now: Time) {
        self.allow_lead(now, Duration::ZERO);
        self.is_healed = true;
    }

    fn earlier_lead(&self, now: Time) -> Duration {
        if now.since(self.earlier.1) <= READINGS_LAST { self.earlier.0 } else { Duration::ZERO }
    }

    /// An honest node takes a turn. The median of the clocks that it has last `heard` is so far ahead, and its disk takes so long to `sync`.
    pub(crate) fn note_turn(&mut self, now: Time, node: NodeIndex, heard: Duration, sync: Duration) {
        let believed = heard.min(self.lead.max(self.earlier_lead(now)));
        if !believed.is_zero() {
            let for_disk = sync.saturating_sub(QUICK_SYNC).min(DISK_LEAD_MAX);
            let allowed = self.allowed.entry(node).or_default();
            *allowed = (now + believed + for_disk).max(*allowed);
        }
    }

    /// Only a maker's own reasons excuse its block, and they excuse no later date than the block has.
    pub(crate) fn note_block(&mut self, maker: NodeIndex, date: Time) {
        self.latest = self.latest.max(date.min(self.allowed.get(&maker).copied().unwrap_or_default()));
    }

    pub(crate) fn latest(&self) -> Time {
        self.latest
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);
    const LEAD: Duration = Duration::from_secs(60);
    const NONE: Duration = Duration::ZERO;
    const MAKER: NodeIndex = NodeIndex(0);
    const HEALED: Time = Time(1_000_000_000);

    /// How far past the clocks' last reading a block may be dated, after one turn so long after they were set right.
    fn excess(after: Duration, heard: Duration, sync: Duration) -> Duration {
        let mut dating = Dating::default();
        dating.allow_lead(Time(0), LEAD);
        dating.heal(HEALED);
        dating.allow_lead(HEALED, LEAD);
        dating.note_turn(HEALED + after, MAKER, heard, sync);
        dating.note_block(MAKER, Time::NEVER);
        dating.latest().since(HEALED + LEAD)
    }

    #[test]
    fn a_slow_disk_adds_what_the_rule_allows_and_no_more() {
        assert_eq!(excess(NONE, LEAD, QUICK_SYNC), NONE);
        assert_eq!(excess(NONE, LEAD, SECOND), SECOND - QUICK_SYNC);
        assert_eq!(excess(NONE, LEAD, 9 * SECOND), SECOND);
    }

    #[test]
    fn old_readings_count_until_they_are_renewed_or_lapse() {
        assert_eq!(excess(SECOND, LEAD, NONE), SECOND);
        assert_eq!(excess(SECOND, NONE, 9 * SECOND), NONE);
        assert_eq!(excess(5 * SECOND, LEAD, 9 * SECOND), NONE);
    }

    #[test]
    fn what_is_heard_counts_only_as_far_as_wrong_clocks_excused_it() {
        assert_eq!(excess(NONE, 2 * LEAD, NONE), NONE);
    }

    #[test]
    fn a_reason_excuses_only_the_blocks_of_the_node_that_had_it() {
        let mut dating = Dating::default();
        dating.allow_lead(Time(0), LEAD);
        dating.note_turn(HEALED, MAKER, LEAD, NONE);

        dating.note_block(NodeIndex(1), HEALED + LEAD);
        assert_eq!(dating.latest(), Time(0));
        dating.note_block(MAKER, HEALED + SECOND);
        assert_eq!(dating.latest(), HEALED + SECOND);
    }
}
