//! Rule `catch-up.same-chain`. When a chain stood still, so that a date alone can show that a block is not on it.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::Time;

/// Longer than an idle round.
const GAP_MIN: Duration = Duration::from_secs(2);
const GAPS_MAX: usize = 256;

/// Spans of time in which a chain has no block, oldest first, each as the dates of a block and its child.
///
/// Two chains of one subnet cannot grow at once, since each needs a quorum. So the blocks that only one of them has are dated
/// within gaps of the other. A chain's first gap runs from 1970 to its founding.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TimeGaps(Vec<(Time, Time)>);

impl TimeGaps {
    pub fn is_gap(parent: Time, child: Time) -> bool {
        child.since(parent) >= GAP_MIN
    }

    /// If there are too many, the shortest of the older half is forgotten.
    pub fn push(&mut self, parent: Time, child: Time) {
        self.0.push((parent, child));
        if self.0.len() > GAPS_MAX {
            let shortest = (0..GAPS_MAX / 2).min_by_key(|&index| self.0[index].1.since(self.0[index].0));
            self.0.remove(shortest.unwrap_or(0));
        }
    }

    /// Whether the chain surely has no block of this date.
    pub fn contains(&self, time: Time) -> bool {
        self.0.iter().any(|(parent, child)| *parent < time && time < *child)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn many_short_gaps_push_out_neither_a_long_one_nor_a_recent_one() {
        let (mut gaps, second) = (TimeGaps::default(), |seconds| Time(0) + Duration::from_secs(seconds));
        gaps.push(second(0), second(1000));

        (100..1000)
            .for_each(|gap| gaps.push(second(10 * gap), second(10 * gap + if gap == 900 { 2 } else { 5 })));

        assert_eq!(gaps.0.len(), GAPS_MAX);
        assert_eq!(
            [999, 1000, 9000, 9001, 9002].map(|at| gaps.contains(second(at))),
            [true, false, false, true, false]
        );
    }
}
