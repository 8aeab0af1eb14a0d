//! **`time.stretch`.** Rounds cost a fixed amount of CPU each, so a subnet that is short of it makes fewer.
//!
//! The busy pace *stretches* while CPU is short. The *slack* is the pace less 50 ms. Each node asks for a
//! stretch in its heartbeats:
//!
//! ```text
//! wish = 30 ms × (time that the voting thread waits for a processor ÷ time that it runs − 1.2), up to 100 ms
//! ```
//!
//! The waiting counts for less while over a fifth of the processors that the node may use are idle, down to
//! two fifths of it when two fifths are idle. A node never asks for a pace at which the last block's rate of
//! gas would fill more than half a block. The wish rises within 0.15 s and falls within 2 s.
//!
//! A node also says which stretch it *supports*: the longest that it has heard f + 1 nodes ask for. As it
//! votes, it adopts the longest that f + 1 nodes supported in the round before. The first maker adopts the
//! longest that 2f + 1 did. Both lie between two honest nodes' wishes, so liars can neither cause a stretch
//! nor prevent one. And whatever they tell each node, none expects the first maker sooner than it comes.

use std::cmp::Reverse;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use tess_protocol::{NodeIndex, Time};

/// A thread on a machine with CPU to spare waits for a processor for less than this many times as long as it runs.
const CONTENTION_FREE: f64 = 1.2;
/// The stretch that a node asks for, for each unit of contention beyond that.
const STRETCH_PER_CONTENTION: Duration = Duration::from_millis(30);
/// A wish rises with the first of these time constants, and falls with the second. Too short a pace builds a backlog,
/// while too long a one costs only the difference.
const RISE: Duration = Duration::from_millis(150);
const FALL: Duration = Duration::from_secs(2);

/// How long the thread that votes has run, and how long it has waited for a processor, since the last such report.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct CpuTime {
    pub running: Duration,
    pub waiting: Duration,
}

/// What a node says of the stretch in its heartbeats.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StretchView {
    /// By how much it would like the busy pace to be stretched.
    pub wish_ms: u8,
    /// The longest stretch that it has heard f + 1 nodes wish for.
    pub supported_ms: u8,
}

/// Works out how much longer than the busy pace this node would like rounds to be, and how much longer they are.
pub(crate) struct Stretch {
    max: Duration,
    /// The recent reports, fading with [`RISE`].
    recent: CpuTime,
    reported_at: Time,
    own_wish: Duration,
    /// A longer stretch would overfill the blocks, and so lower the subnet's throughput.
    useful_max: Duration,
    /// What each node said in its last heartbeat.
    views: Vec<StretchView>,
    /// The longest stretches that 2f + 1 nodes and f + 1 nodes support.
    agreed: (u8, u8),
}

impl Stretch {
    pub(crate) fn new(nodes: usize, max: Duration) -> Self {
        let (recent, reported_at, own_wish, agreed) = Default::default();
        let views = vec![StretchView::default(); nodes];
        Self { max, recent, reported_at, own_wish, useful_max: max, views, agreed }
    }

    pub(crate) fn limit(&mut self, useful_max: Duration) {
        self.useful_max = useful_max.min(self.max);
    }

    pub(crate) fn report(&mut self, now: Time, time: CpuTime) {
        let elapsed = now.since(std::mem::replace(&mut self.reported_at, now));
        let kept = |constant| (-elapsed.div_duration_f64(constant)).exp();
        let CpuTime { running, waiting } = &mut self.recent;
        *running = running.mul_f64(kept(RISE)) + time.running;
        *waiting = waiting.mul_f64(kept(RISE)) + time.waiting;
        let contention = waiting.div_duration_f64(Duration::from_micros(1).max(*running));
        let wanted = STRETCH_PER_CONTENTION.mul_f64((contention - CONTENTION_FREE).max(0.0));
        let wanted = wanted.min(self.useful_max);
        let kept = kept(if wanted > self.own_wish { RISE } else { FALL });
        self.own_wish = self.own_wish.mul_f64(kept) + wanted.mul_f64(1.0 - kept);
    }

    pub(crate) fn heard(&mut self, from: NodeIndex, view: StretchView) {
        self.views[usize::from(from.0)] = view;
    }

    pub(crate) fn own_view(&self, me: NodeIndex) -> StretchView {
        self.views[usize::from(me.0)]
    }

    /// Settles on a stretch that lies between two honest nodes' wishes. All nodes do so as they vote, from the views
    /// that came with the last round's votes, and so reach the same unless liars tell them different things.
    pub(crate) fn agree(&mut self, me: NodeIndex, faults: usize) {
        let longest_but = |skipped: usize, part: fn(&StretchView) -> u8| {
            part(self.views.clone().select_nth_unstable_by_key(skipped, |view| Reverse(part(view))).1)
        };
        let supported_ms = longest_but(faults, |view| view.wish_ms);
        let supported = |skipped| longest_but(skipped, |view| view.supported_ms);
        self.agreed = (supported(2 * faults), supported(faults));
        let wish_ms = self.own_wish.as_millis().try_into().unwrap_or(u8::MAX);
        self.heard(me, StretchView { wish_ms, supported_ms });
    }

    /// Of the 2f + 1 nodes that support the first maker's stretch, f + 1 are honest and have told everyone. So every
    /// other node waits at least as long, whatever liars have told it.
    pub(crate) fn agreed(&self, is_first_maker: bool) -> Duration {
        let millis = if is_first_maker { self.agreed.0 } else { self.agreed.1 };
        Duration::from_millis(millis.into()).min(self.max)
    }
}
