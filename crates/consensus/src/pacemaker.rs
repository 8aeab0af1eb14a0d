//! Rules `time.round-trip`, `time.stretch`, `time.lag`, `making.opens`, `making.turn`, `making.grace` and `vote.skip`: every
//! wait of a round, worked out from one table of peers.
//!
//! The pacemaker knows no block and no vote, and nothing that it says can affect safety. Beside what it measures, its
//! waits follow only how many rounds are `unfinalized`, because all nodes see that alike whatever liars show them.
//!
//! **`time.round-trip`.** Every timer runs on a monotonic clock, and follows one estimate of the round trip.
//! A *heartbeat* goes with each vote for a block, and echoes the last heartbeat of every peer. A node smooths
//! the round trips to each peer as TCP does, leaves out the f slowest peers, and takes the slowest of the
//! rest. So liars cannot raise the estimate. Two samples in a row under a sixth of a peer's timeout start its
//! estimate afresh.
//!
//! ```text
//! timeout       = mean + 4 × deviation + 10 ms
//! usual delay   = own sync time + 1.5 × mean + timeout, but from 75 to 500 ms; and the stretched grace
//! rank delay    = the usual delay, or longer by `time.lag`
//! round timeout = (2f + 3) × rank delay, but at most 2 s + rank delay, or three rank delays if that is more
//! ```

mod peers;
mod stretch;
mod timing;

use std::time::Duration;

use tess_peers::RoundTrip;
use tess_protocol::{NodeIndex, Time};
use tess_signer::Committee;

use self::peers::PeerTable;
use self::stretch::Stretch;
pub use self::stretch::{CpuTime, StretchView};
pub use self::timing::Timing;
use self::timing::USUAL_PACE;
use crate::Heartbeat;
use crate::clocks::Echo;
use crate::gaps::OUTAGE_ROUNDS;

/// Rule `time.round-trip`. The usual rank delay follows the smoothed round trip up to this, so that four failing makers cost two seconds
/// at most. Only a lag that lasts takes the delay further (`time.lag`).
const RANK_DELAY_MAX: Duration = Duration::from_millis(500);
/// Rule `time.round-trip`. A round that needs a skip block gets one after this and one rank delay, or after three if that is later.
const ROUND_TIMEOUT_MAX: Duration = Duration::from_secs(2);
/// Rule `time.lag`. So many rounds are unfinalized after a restart in a bare quorum (`start.no-finalize`), with nothing else wrong.
const UNFINALIZED_USUAL: u64 = 2;
/// Rule `time.lag`. Any two nodes' quickest quorums share an honest node. So news of a round, and then a block, can pass through
/// that node within this many lags of the quickest quorum.
const RELAYED_LAGS: u32 = 4;
/// Rule `time.lag`. A sync that took longer than the first of these is tried again after the second.
const SLOW_SYNC: Duration = Duration::from_millis(100);
const SLOW_SYNC_RECHECK: Duration = Duration::from_secs(1);
/// Rule `making.opens`. An older date shortens the idle pace, or a liar could add a second to the age of the newest block.
const BACKDATING_MAX: Duration = Duration::from_millis(200);
/// Rule `making.opens`. Each unfinalized round past so many waits a millisecond longer to open, up to a wait that still lets the
/// three rounds after a restart fit well into 5 s.
const QUICK_ROUNDS: u64 = 128;
const OUTAGE_WAIT_MAX: Duration = Duration::from_millis(400);
const WAIT_FOR_VOTE_MAX: Duration = Duration::from_millis(20);

/// Measures the network, the disk and the processor, and says how long to wait for each step of a round.
pub(crate) struct Pacemaker {
    timing: Timing,
    me: NodeIndex,
    faults: usize,
    peers: PeerTable,
    stretch: Stretch,
    /// Rule `time.stretch`. Whether this node is the first maker of the current round.
    is_first: bool,
    /// How long this node's syncs have taken of late.
    sync_time: Duration,
    /// When the last sync was asked for, and when it was done.
    last_sync: (Time, Time),
    /// How long the last two took, less any wait for the one before.
    unqueued_sync_times: [Duration; 2],
    backoff: Duration,
}

/// Rule `making.opens`. What decides when a round opens. All times are monotonic.
pub(crate) struct RoundStart {
    pub(crate) entered: Time,
    /// When the parent block left its maker, and when its date was.
    pub(crate) parent_sent: Time,
    pub(crate) parent_dated: Time,
    pub(crate) is_after_skip_block: bool,
    /// Since when a block has been both needed and possible.
    pub(crate) work_since: Option<Time>,
}

/// How many more rounds are unfinalized than a restart explains.
pub(crate) fn failed_rounds(unfinalized: u64) -> u64 {
    unfinalized.saturating_sub(UNFINALIZED_USUAL)
}

impl Pacemaker {
    pub(crate) fn new(committee: &Committee, timing: Timing, now: Time) -> Self {
        Self {
            timing,
            me: committee.me,
            faults: committee.faults,
            peers: PeerTable::new(committee.me, committee.size, committee.faults, committee.quorum(), timing),
            stretch: Stretch::new(committee.size, timing.stretch_max),
            is_first: false,
            sync_time: Duration::ZERO,
            last_sync: (now, now),
            unqueued_sync_times: Default::default(),
            backoff: Duration::ZERO,
        }
    }

    /// Takes a peer's heartbeat, and the round trip that it showed, if any.
    pub(crate) fn heard(&mut self, now: Time, from: NodeIndex, heartbeat: &Heartbeat, echo: Option<Echo>) {
        self.peers.heard(now, from, Duration::from_millis(heartbeat.sync_ms.into()), echo);
        self.peers.told_round_trip(from, Duration::from_millis(heartbeat.round_trip_ms.into()));
        self.stretch.heard(from, heartbeat.stretch);
    }

    pub(crate) fn synced(&mut self, began: Time, now: Time) {
        self.sync_time = (3 * self.sync_time + now.since(began)) / 4;
        let (_, last_ended) = std::mem::replace(&mut self.last_sync, (began, now));
        let took = now.since(began.max(last_ended));
        let shared_last_sync = began < last_ended && took < SLOW_SYNC;
        if !shared_last_sync {
            self.unqueued_sync_times = [took, self.unqueued_sync_times[0]];
        }
    }

    /// To be called at the start of every poll. What has been heard counts from then on.
    pub(crate) fn update(&mut self, now: Time, syncing_since: Option<Time>) {
        self.peers.update(now, self.latest_sync_time(now, syncing_since));
    }

    pub(crate) fn report_cpu_time(&mut self, now: Time, time: CpuTime) {
        self.stretch.report(now, time);
    }

    /// Rule `time.stretch`. This node asks for a pace of at most half this time.
    pub(crate) fn report_time_to_fill_block(&mut self, time: Duration) {
        self.stretch.limit((time / 2).saturating_sub(self.timing.busy_pace));
    }

    /// Rule `time.stretch`. All nodes settle on a stretch as they vote for a block.
    pub(crate) fn voted(&mut self) {
        self.stretch.agree(self.me, self.faults);
    }

    pub(crate) fn set_first(&mut self, is_first: bool) {
        self.is_first = is_first;
    }

    /// Rule `time.lag`. A round that liars alone do not explain lengthens the backoff.
    pub(crate) fn round_ended(&mut self, unfinalized: u64) {
        if self.is_stalled(unfinalized) {
            self.backoff = (self.backoff() * 5 / 4).max(RANK_DELAY_MAX);
        }
    }

    pub(crate) fn finalized(&mut self) {
        self.backoff = self.backoff * 7 / 8;
    }

    pub(crate) fn peers(&self) -> &PeerTable {
        &self.peers
    }

    pub(crate) fn round_trip(&self) -> RoundTrip {
        self.peers.round_trip()
    }

    pub(crate) fn stretch_view(&self) -> StretchView {
        self.stretch.own_view(self.me)
    }

    pub(crate) fn sync_time(&self) -> Duration {
        self.sync_time
    }

    /// Rule `time.lag`. How long the last sync took, or the one under way has taken so far.
    pub(crate) fn latest_sync_time(&self, now: Time, syncing_since: Option<Time>) -> Duration {
        let (began, ended) = self.last_sync;
        ended.since(began).max(syncing_since.map_or(Duration::ZERO, |at| now.since(at)))
    }

    /// Rule `time.lead`. The shorter of the last two syncs, so that one pause does not pass for a slow disk.
    pub(crate) fn expected_sync_time(&self) -> Duration {
        self.unqueued_sync_times[0].min(self.unqueued_sync_times[1])
    }

    pub(crate) fn has_synced_since(&self, time: Time) -> bool {
        self.last_sync.0 >= time
    }

    /// Rule `time.lag`. After a slow sync, when to sync again to see whether that is over.
    pub(crate) fn disk_recheck_at(&self) -> Time {
        let (began, ended) = self.last_sync;
        if ended.since(began) > SLOW_SYNC { ended + SLOW_SYNC_RECHECK } else { Time::NEVER }
    }

    /// Whether more rounds have failed than one turn of each liar explains.
    pub(crate) fn is_stalled(&self, unfinalized: u64) -> bool {
        failed_rounds(unfinalized) > self.faults as u64
    }

    /// Rule `time.stretch`. The busy pace, as it has been stretched.
    pub(crate) fn pace(&self) -> Duration {
        self.timing.busy_pace + self.stretch.agreed(self.is_first)
    }

    /// The time between blocks while there is work: the pace, or a round trip if that is longer.
    pub(crate) fn period(&self) -> Duration {
        self.pace().max(self.round_trip().mean)
    }

    /// Rule `makers.remote`. Whether this node is so far from a quorum that its blocks would lengthen their rounds.
    pub(crate) fn is_remote(&self, now: Time) -> bool {
        self.round_trip().mean > self.peers.median_round_trip(now).max(self.pace()) * 5 / 4
    }

    /// By how much the pace is longer than usual.
    pub(crate) fn slack(&self) -> Duration {
        self.pace().saturating_sub(USUAL_PACE)
    }

    /// Rule `making.grace`. How long past its turn a maker may wait for batches.
    pub(crate) fn grace(&self) -> Duration {
        (self.pace().min(USUAL_PACE) / 10).max(self.stretched_grace())
    }

    /// The usual grace fits within the time that a timeout allows for processing. This one must be added to the rank delay.
    fn stretched_grace(&self) -> Duration {
        self.slack().min(self.timing.rank_delay) / 3
    }

    /// Rule `batches.seal`. How long a message may take to reach a quorum and this `maker`. A liar can at most double that.
    pub(crate) fn trip_to(&self, maker: Option<NodeIndex>) -> Duration {
        let RoundTrip { mean, deviation } = self.round_trip();
        maker.map_or(mean, |maker| self.peers.round_trip_to(maker).clamp(mean, 2 * mean)) / 2 + deviation
    }

    /// Rule `final.unanimous`. How long the vote to confirm waits for the last votes to finalize, which would save it.
    /// A liar can make every round wait so long in vain, and so can a distant node.
    pub(crate) fn wait_for_unanimity(&self) -> Duration {
        self.round_trip().mean.min(self.pace()) / 6 + self.slack() / 6
    }

    /// Rule `send.with-vote`. How long a message may wait for this node's next vote. That is less than the lead of a batch
    /// on its block (`batches.seal`).
    pub(crate) fn wait_for_vote(&self) -> Duration {
        (self.round_trip().mean * 2 / 3).min(WAIT_FOR_VOTE_MAX)
    }

    /// Rule `serve.current`. By how much each step of a round is slower than usual, if recent rounds have taken up to `period`.
    pub(crate) fn slowness(&self, period: Duration) -> Duration {
        self.peers.lateness_of_quorum().min(period.saturating_sub(self.timing.idle_pace))
    }

    /// Rule `time.round-trip`. How long each rank waits for the one before it, while blocks are being finalized.
    ///
    /// An honest maker's block takes one sync and half a round trip to arrive. Liars can add one round trip by hiding
    /// its parent from the maker, and one by hiding its batches from the voters. They cannot add more.
    pub(crate) fn usual_rank_delay(&self) -> Duration {
        let round_trip = self.round_trip();
        let needed = self.sync_time + round_trip.mean * 3 / 2 + round_trip.timeout();
        needed.min(RANK_DELAY_MAX).max(self.timing.rank_delay) + self.stretched_grace()
    }

    /// Rules `time.round-trip` and `time.lag`. The delay suits the quickest quorum. That may be one of liars who withhold
    /// their votes, so while rounds fail it backs off, but never far: no node can wait for a slow maker, which may be a
    /// liar.
    pub(crate) fn rank_delay(&self, unfinalized: u64) -> Duration {
        let longest_if = |holds| if holds { RANK_DELAY_MAX } else { Duration::ZERO };
        let backoff = self.backoff().max(longest_if(failed_rounds(unfinalized) > 0));
        // Some delays show in no heartbeat, such as the time to fetch a block's batches.
        let useful = self.peers.delay_for_all().max(longest_if(self.is_stalled(unfinalized)));
        self.usual_rank_delay().max(self.peers.delay_for_quorum()).max(backoff.min(useful))
    }

    /// Rules `time.round-trip` and `vote.skip`. When the skip block's turn comes. Liars can open a round early at some
    /// nodes, by showing work only to them. Those nodes tell the rest within f + 1 rank delays, an honest maker's turn comes
    /// f later, and its block is notarized within two more.
    ///
    /// Rule `time.lag`. An uncontested round waits for the votes of the slowest node, since a vote to skip would spoil it. Liars
    /// can make that wait long, but an honest quorum ends such a round without it.
    pub(crate) fn round_timeout(&self, unfinalized: u64, is_uncontested: bool) -> Duration {
        let slowest = if is_uncontested { self.peers.delay_for_all() } else { Duration::ZERO };
        let delay = self.rank_delay(unfinalized).max(slowest);
        (delay * (2 * self.faults as u32 + 3)).min(ROUND_TIMEOUT_MAX.max(2 * delay) + delay)
    }

    /// Rule `making.opens`. When the first maker should make its block.
    pub(crate) fn opens(&self, unfinalized: u64, round: RoundStart) -> Time {
        let RoundStart { entered, parent_sent, parent_dated, is_after_skip_block, work_since } = round;
        let unfinished = entered + self.wait_for_finalization(unfinalized);
        // Rule `vote.outage`. Nothing tells the time in an outage, so the parent's old date must not open the round.
        if unfinalized >= OUTAGE_ROUNDS {
            return unfinished;
        }
        // A first maker with a slow disk begins a sync early. Its block would otherwise queue behind its vote to finalize the parent.
        let slow_sync = Some(self.expected_sync_time()).filter(|time| self.is_first && *time > SLOW_SYNC);
        let idle_pace = self.timing.idle_pace.saturating_sub(slow_sync.unwrap_or_default());
        let idle = parent_sent.min(parent_dated + BACKDATING_MAX) + idle_pace;
        // The first maker allows for most of its sync, so that its block leaves little over a pace after the parent did, as the batches expect.
        let head_start =
            if self.is_first { (self.sync_time * 3 / 4).min(self.grace()) } else { Duration::ZERO };
        let busy = work_since.map_or(Time::NEVER, |since| since.max(parent_sent + self.pace() - head_start));
        // If the votes to finalize fell short, only another round can make up for it. A skip block is dated
        // like its parent, so it takes another round to tell the time.
        let unfinished = if unfinalized > 0 || is_after_skip_block { unfinished } else { Time::NEVER };
        idle.min(busy).min(unfinished).max(entered)
    }

    /// Rule `making.opens`. How long a round waits for its parent to be finalized. While rounds fail this follows no estimate, which
    /// liars could make differ from node to node. It grows in a long outage, since every round adds a block to execute.
    fn wait_for_finalization(&self, unfinalized: u64) -> Duration {
        let outage = Duration::from_millis(unfinalized.saturating_sub(QUICK_ROUNDS));
        let wait = self.timing.rank_delay.max(outage.min(OUTAGE_WAIT_MAX));
        if failed_rounds(unfinalized) > 0 { wait } else { self.usual_rank_delay() }.max(self.pace())
    }

    /// The backoff, as far as any node could need it and the quickest quorum can bear it. Whatever has lengthened it, a
    /// quick quorum therefore never waits long for a maker, and nothing has to put it back.
    fn backoff(&self) -> Duration {
        let bearable = RANK_DELAY_MAX.max(RELAYED_LAGS * self.peers.lag_of_quorum().unwrap_or_default());
        self.backoff.min(self.peers.delay_for_all()).min(bearable)
    }
}
