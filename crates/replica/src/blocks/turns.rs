//! **`hints.turn`.** When a node invites busy clients to send their calls straight to it, because it will make the next block.
//!
//! Those calls skip the trip from their author to the maker. In return one node checks a whole block's calls and sends them to
//! all its peers, so it invites only while that is quick. See journal/hints.md.
//!
//! The first maker of a coming block invites calls for one and a quarter rounds. It times that so that the
//! first calls arrive a fifth of a round after the block before its own is made. Each connection is offered
//! twice its part of 1,024 calls, but no more than 1,024. In the last quarter of the round the maker checks
//! the calls as they come, and it seals them as it makes its block. A call that is too late goes into its
//! next batch.
//!
//! The maker invites nobody while admission limits calls, a round trip is as long as a round, or recent
//! blocks are over 224 KiB. Nor does it for 15 s after two such blocks in a row took over one and a half
//! round trips, two syncs and 8 ms to be notarized. Each further slow block doubles that pause, up to 8
//! minutes.

use std::time::Duration;

use tess_ingress::HURRIED_CHECK_INTERVAL;
use tess_protocol::{Height, Time};

/// A maker invites no calls while recent blocks have been larger than this, which is about what it may seal in a round.
const BLOCK_BYTES_MAX: usize = 224 << 10;
/// What a block may take to be notarized beyond one and a half round trips and two syncs.
const SLOW_BLOCK_MARGIN: Duration = Duration::from_millis(8);
/// After two slow blocks in a row, its link is taken to be too thin for so long. Each further one doubles that, up to so often.
const PAUSE: Duration = Duration::from_secs(15);
const PAUSE_DOUBLINGS_MAX: u32 = 5;

/// What consensus expects of the next two blocks.
pub(crate) struct Forecast {
    /// The next block to be made, and when.
    pub(crate) height: Height,
    pub(crate) due: Time,
    /// Whether this node ranks first for that one, and for the one after it.
    pub(crate) is_first: [bool; 2],
    pub(crate) period: Duration,
    pub(crate) round_trip: Duration,
}

/// Times this node's invitations, and the checks of the calls that they bring.
#[derive(Default)]
pub(crate) struct Turns {
    /// The last height that calls were invited for.
    invited: Height,
    /// The height of the last block that was made with such calls and when, until it is notarized.
    made: Option<(Height, Time)>,
    /// How many of those in a row were slow to be.
    slow_blocks: u32,
    /// As of a time. It rises by a millisecond a second at most, since the queues of a thin link lengthen round trips too.
    least_round_trip: Option<(Duration, Time)>,
    paused_until: Time,
    /// Of recent blocks, smoothed.
    block_bytes: usize,
    is_hurried: bool,
    deadline: Option<Time>,
}

impl Turns {
    /// Returns for which height and how long to invite calls now, if at all. There is no `forecast` while this node wants none.
    pub(crate) fn poll(&mut self, now: Time, forecast: Option<Forecast>) -> Option<(Height, Duration)> {
        (self.is_hurried, self.deadline) = (false, None);
        let Forecast { height, due, is_first, period, round_trip } = forecast?;
        if is_first[0] && self.has_invited(height) && now < due + period {
            let hurried_from = due - period / 4;
            self.is_hurried = now >= hurried_from;
            self.deadline = Some(hurried_from.max(now + HURRIED_CHECK_INTERVAL));
        }
        if round_trip >= period || self.block_bytes > BLOCK_BYTES_MAX || now < self.paused_until {
            return None;
        }
        let ahead = (0..2).find(|ahead| is_first[*ahead] && !self.has_invited(height.plus(*ahead as u64)))?;
        // The first call should come just after the block before was made. One that came sooner would have been in time for that
        // block, while one that goes to the last maker for too long only travels in its batch.
        let at = due + period * ahead as u32 - period - round_trip + period / 5;
        if now < at {
            self.deadline = Some(self.deadline.map_or(at, |other| other.min(at)));
            return None;
        }
        (self.invited, self.deadline) = (height.plus(ahead as u64), Some(now + HURRIED_CHECK_INTERVAL));
        Some((self.invited, period * 5 / 4))
    }

    /// Whether calls may have come for this node's block at `height`.
    pub(crate) fn has_invited(&self, height: Height) -> bool {
        self.invited >= height
    }

    /// Whether such a block is about to be made.
    pub(crate) fn is_hurried(&self) -> bool {
        self.is_hurried
    }

    pub(crate) fn made(&mut self, now: Time, height: Height) {
        self.made = Some((height, now));
    }

    /// Takes the newest notarized height. Any block needs a round trip and two syncs to get there.
    pub(crate) fn notarized(&mut self, now: Time, height: Height, round_trip: Duration, sync_time: Duration) {
        let risen = self.least_round_trip.map(|(least, at)| least + now.since(at) / 1000);
        let round_trip = risen.map_or(round_trip, |risen| risen.min(round_trip));
        self.least_round_trip = (!round_trip.is_zero()).then_some((round_trip, now));
        if let Some((_, made_at)) = self.made.take_if(|(made, _)| *made <= height) {
            let is_slow = now.since(made_at) > round_trip * 3 / 2 + 2 * sync_time + SLOW_BLOCK_MARGIN;
            self.slow_blocks = if is_slow { self.slow_blocks + 1 } else { 0 };
            if let Some(doublings) = self.slow_blocks.checked_sub(2) {
                self.paused_until = now + PAUSE * (1 << doublings.min(PAUSE_DOUBLINGS_MAX));
            }
        }
    }

    pub(crate) fn finalized(&mut self, bytes: usize) {
        self.block_bytes = (3 * self.block_bytes + bytes) / 4;
    }

    pub(crate) fn deadline(&self) -> Time {
        self.deadline.unwrap_or(Time::NEVER)
    }
}
