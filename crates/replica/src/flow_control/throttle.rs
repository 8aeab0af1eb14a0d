//! Rule `flow.checkpoint`. How long a node rests after each of the last blocks that its memory has room for.
//!
//! Without a rest it would execute them at once, and then nothing until the checkpoint has freed memory. A subnet that needs its
//! share would have no certificate for all that time.

use std::time::Duration;

use tess_protocol::Time;

/// With a block's own time, this stays within the 5 s in which a quorum must make progress.
const REST_MAX: Duration = Duration::from_secs(2);
/// A stop can last for a whole checkpoint, which has about this many parts.
const WRITES_PER_STOP: u32 = 4;
/// A stop this short keeps within those 5 s by itself, so a disk that is quick enough for it causes no rests.
const STOP_TOLERATED: Duration = Duration::from_millis(4_200);

/// Times the writes of checkpoints' parts, to tell how long a stop would last.
#[derive(Default)]
pub(super) struct Throttle {
    writing_since: Option<Time>,
    last_write: Duration,
}

impl Throttle {
    pub(super) fn write_began(&mut self, now: Time) {
        self.writing_since = Some(now);
    }

    pub(super) fn write_ended(&mut self, now: Time) {
        if let Some(began) = self.writing_since.take() {
            self.last_write = now.since(began);
        }
    }

    /// The rest after a block that has just been executed. The write under way counts too, since a disk may turn slow.
    pub(super) fn rest(&self, now: Time) -> Duration {
        let writing_for = self.writing_since.map_or(Duration::ZERO, |began| now.since(began));
        (writing_for.max(self.last_write) * WRITES_PER_STOP).saturating_sub(STOP_TOLERATED).min(REST_MAX)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_rest_follows_the_disk_up_to_its_limit() {
        let at = |ms| Time(0) + Duration::from_millis(ms);
        let mut throttle = Throttle::default();
        throttle.write_began(at(0));
        assert_eq!([1_000, 1_300, 60_000].map(|ms| throttle.rest(at(ms)).as_millis()), [0, 1_000, 2_000]);

        throttle.write_ended(at(1_300));

        assert_eq!(throttle.rest(at(60_000)).as_millis(), 1_000);
    }
}
