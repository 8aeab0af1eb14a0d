//! Playing a script against a shop that has been laid out, and writing the record.

mod audit;
mod clock;
mod director;
mod lane;
mod ledger;
mod part;
pub(crate) mod relay;
mod ticks;
mod transport;
mod unheard;
mod watch;

use std::sync::{Arc, mpsc};
use std::thread;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result};
pub use clock::Clock;
use director::Director;
pub(crate) use lane::{Lane, Share};
pub(crate) use ledger::{Counts, Ledger};
pub use part::Part;
use tess_client::{ConnectionPool, Upstream, Verifier};
use tess_cluster::Cluster;
use tokio::runtime::{self, LocalOptions};
use tokio::sync::{oneshot, watch as signal};
use transport::Pooled;
pub(crate) use transport::{Then, Transport};
pub(crate) use unheard::Unheard;

use crate::buyers::{Buyers, Player};
use crate::cost;
use crate::links::Links;
use crate::progress::Progress;
use crate::record::{Measured, Record, Run};
use crate::script::Script;
use crate::shop::Shop;
use crate::trace::Cell;

/// From starting the threads to the first event.
const WARM_UP: Duration = Duration::from_millis(1_500);
/// About a fifth of a core. On a full machine a thread gets no more than its fair share, and a lane that needs
/// more falls behind for good.
const EVENTS_PER_S_A_LANE: u64 = 12_000;
/// Real clients have processors of their own, and do not queue behind the nodes for one. Separate buyers usually get no
/// such priority: they dial when they are kept waiting, and each dial would take CPU from the gateways that keep them.
const LANE_NICENESS: i32 = -10;
/// On one machine, whoever writes to a socket pays for waking its reader, which no real gateway does for its buyers. A
/// player that naps is seldom waiting on its sockets. The naps count as wait.
const PLAYER_NAP: Duration = Duration::from_micros(800);
/// A lane gathers new requests itself, so its pool lingers only for the sake of repeats.
const POOL_LINGER: Duration = Duration::from_millis(1);

pub struct Sale<'a> {
    pub shop: &'a Shop,
    pub script: &'a Script,
    /// `None` if the nodes are someone else's to start, strike and measure.
    pub cluster: Option<Arc<Cluster>>,
    pub links: Option<Arc<Links>>,
    pub options: &'a Options,
}

#[derive(Clone, Debug)]
pub struct Options {
    /// How long requests for one subnet gather before they are sent together, at most. It is part of every wait.
    pub linger: Duration,
    /// Which replicas the lanes use, unless they play separate buyers.
    pub upstream: Upstream,
    pub part: Part,
    /// When the first event is due, if not as soon as possible. The drivers of all parts must agree on it.
    pub start: Option<SystemTime>,
    /// How long after the trace the driver gives up, if it is not done. Without this it waits for as long as answers keep coming.
    pub ends_within: Option<Duration>,
    /// Whether the faults that the trace leaves in place last until what plays beside it has returned, since that may hold a
    /// stopped node's port. It is only for a sale of one part, and what plays beside it must not wait for a repair.
    pub repairs_after_beside: bool,
    pub progress: Progress,
}

/// What this process does about its part's users.
#[derive(Clone, Copy)]
pub(crate) enum Role<'a> {
    /// It plays them, on a few shared sockets.
    Pool,
    /// It has other processes play them as separate buyers.
    Supervisor(&'a Buyers),
    /// It is one of those processes.
    Player(&'a Player),
}

impl Default for Options {
    fn default() -> Self {
        let (part, start, ends_within, progress) = Default::default();
        Self {
            linger: Duration::from_millis(10),
            upstream: Upstream::ReplicasByTraffic,
            part,
            start,
            ends_within,
            repairs_after_beside: false,
            progress,
        }
    }
}

impl Sale<'_> {
    /// Writes this part's entries, and returns the rest of the record for the caller to finish. `beside` gets a
    /// thread and the sale's clock, for whatever else should happen meanwhile. If there are other parts, it begins only once
    /// this one is at rest. The final reads then wait for it, so it should last until the others are at rest too.
    pub fn play(&self, record: &Record, beside: impl FnOnce(Clock) -> Result<()> + Send) -> Result<Run> {
        self.play_with(None, record, beside)
    }

    /// The same, with each user as a separate client if there are `buyers`.
    pub fn play_with(
        &self,
        buyers: Option<&Buyers>,
        record: &Record,
        beside: impl FnOnce(Clock) -> Result<()> + Send,
    ) -> Result<Run> {
        let mut run = self.play_as(buyers.map_or(Role::Pool, Role::Supervisor), record, beside)?;
        buyers.inspect(|buyers| buyers.add_to(&mut run.measured, record));
        Ok(run)
    }

    pub(crate) fn play_as(
        &self,
        role: Role,
        record: &Record,
        beside: impl FnOnce(Clock) -> Result<()> + Send,
    ) -> Result<Run> {
        let (world, part) = (self.script.world, self.options.part);
        let [yardstick_us, batched_check_us] = match role {
            // Only their supervisor's are reported.
            Role::Player(_) => [0.0; 2],
            _ => [cost::yardstick(), cost::batched_check()].map(|cpu| cpu.as_secs_f64() * 1e6),
        };
        let warm_up = WARM_UP
            + match role {
                Role::Pool => Duration::ZERO,
                Role::Supervisor(buyers) => buyers.warm_up(),
                Role::Player(player) => player.warm_up(),
            };
        let start = self.options.start.unwrap_or_else(|| SystemTime::now() + warm_up);
        let clock =
            Clock::starting_at(start).context("the time to start passed before this driver was ready")?;
        // Until shortly before, another part may still be laying out the world.
        thread::sleep(clock.instant(0).saturating_duration_since(Instant::now()).saturating_sub(warm_up));

        let prefix = if let Role::Player(player) = role {
            format!("buyers{}-", player.site_suffix())
        } else {
            String::new()
        };
        let ledger = |name: String| {
            record.writer(&format!("{prefix}{name}")).map(|tape| Ledger::new(tape, clock, world))
        };
        let lanes = match role {
            Role::Pool => self.lanes().len(),
            Role::Supervisor(buyers) => buyers.players(),
            Role::Player(_) => 1,
        };
        let ledgers = (0..lanes).map(|lane| ledger(format!("events-{}-{lane}", part.index)));
        let (ledgers, notes) =
            (ledgers.collect::<Result<Vec<_>>>()?, ledger(format!("nodes-{}", part.index))?);
        let unheard: Vec<_> = (0..world.subnets).map(|_| Arc::<Unheard>::default()).collect();

        let (faults, measured) = thread::scope(|scope| {
            let (at_rest, is_at_rest) = mpsc::channel();
            let beside = scope.spawn(move || {
                _ = (part.count > 1).then(|| is_at_rest.recv());
                beside(clock)
            });
            // The lanes work until this is dropped, whether the director ends well or badly.
            let (playing, _) = signal::channel(());
            let (mut sent, mut threads) = (Vec::new(), Vec::new());
            for (lane, ledger) in ledgers.iter().enumerate() {
                let ((tell, told), unheard, playing) = (oneshot::channel(), &unheard, playing.subscribe());
                let tell = move || _ = tell.send(());
                let run = move || match role {
                    Role::Pool => run_lane(
                        playing,
                        Duration::ZERO,
                        self.play_pooled(self.lanes()[lane], ledger.clone(), unheard, tell),
                    ),
                    Role::Supervisor(buyers) => {
                        buyers.supervise(lane, (start, self.options.ends_within), ledger, tell)
                    }
                    Role::Player(player) => {
                        run_lane(playing, PLAYER_NAP, player.play(self, ledger.clone(), unheard, tell))
                    }
                };
                threads.push(thread::Builder::new().name(format!("lane-{lane}")).spawn_scoped(scope, run)?);
                sent.push(told);
            }
            if let Role::Supervisor(buyers) = role {
                threads.push(scope.spawn(move || buyers.run_gateways(clock, self.script.end_us)));
            }
            let directed = crate::runtime_for(world.subnets)?.block_on(async {
                let players_are_done =
                    || !matches!(role, Role::Supervisor(_)) || threads.iter().all(|it| it.is_finished());
                let parts_are_done = || {
                    _ = at_rest.send(());
                    part.count == 1 || beside.is_finished()
                };
                let others_are_done = || players_are_done() && parts_are_done();
                let may_repair = || !self.options.repairs_after_beside || beside.is_finished();
                Director::new(self, role, &notes, &ledgers, &unheard)
                    .direct(record, sent, may_repair, others_are_done)
                    .await
            });
            drop((playing, at_rest));
            for thread in threads.into_iter().chain([beside]) {
                thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))?;
            }
            directed
        })?;
        drop(unheard);
        ledgers.iter().chain([&notes]).try_for_each(|ledger| ledger.close())?;

        let seqs =
            |cell: fn(u32) -> Cell, count| (0..count).map(|n| self.shop.opening_seq(cell(n))).collect();
        Ok(Run {
            version: Record::VERSION,
            world,
            conditions: self.script.conditions.clone(),
            live_rows: self.shop.live_rows,
            start_unix_us: clock.start_unix_us,
            end_us: self.script.end_us,
            events: self.script.events,
            section_seq: seqs(Cell::Section, world.sections),
            wallet_seq: seqs(Cell::Wallet, world.wallets),
            faults,
            measured: Measured { yardstick_us, batched_check_us, build: cost::build(), ..measured },
        })
    }

    fn lanes(&self) -> Vec<Share> {
        let sites = self.script.conditions.sites.as_ref();
        let sites = sites.map_or(vec![None], |sites| (0..sites.names.len()).map(Some).collect());
        let (part, mut lanes) = (self.options.part, Vec::new());
        for (subnet, peak_per_s) in self.shop.network().subnet_ids().zip(&self.script.peak_per_s) {
            let ways =
                (peak_per_s / u64::from(part.count) / sites.len() as u64).div_ceil(EVENTS_PER_S_A_LANE);
            for users in part.split(ways.clamp(1, 16) as u32) {
                lanes.extend(sites.iter().map(|&site| Share { subnet, users, site }));
            }
        }
        lanes
    }

    /// Puts this thread at its users' site, and returns the network as they know it. Sites share no verifier, or each would learn of a
    /// height as soon as any had.
    async fn move_to_site(&self, share: Share) -> Result<Arc<Verifier>> {
        let Some((sites, site)) = self.script.conditions.sites.as_ref().zip(share.site) else {
            return Ok(self.shop.verifier.clone());
        };
        let network = match &self.links {
            Some(links) => links.enter_site(site).map(|()| self.shop.network().clone())?,
            None => Arc::new(
                relay::start(self.shop.network(), share.subnet, site, |node| sites.user_to_node(site, node))
                    .await?,
            ),
        };
        Ok(Arc::new(Verifier::new(network)?))
    }

    /// Calls `sent` when its last event has gone, and returns only if something fails.
    async fn play_pooled(
        &self,
        share: Share,
        ledger: Arc<Ledger>,
        unheard: &[Arc<Unheard>],
        sent: impl FnOnce(),
    ) -> Result<()> {
        raise_lane_priority();
        let verifier = self.move_to_site(share).await?;
        let number = u64::from(share.users.index) + share.site.unwrap_or(0) as u64;
        let transport = Pooled {
            shop: self.shop,
            pool: ConnectionPool::numbered(verifier, &self.options.upstream, self.pool_options(), number),
        };
        transport.connect(share.subnet, WARM_UP / 2).await;
        Lane::new(self, share, &transport, ledger, &unheard[usize::from(share.subnet.0)])
            .play(self.options.linger)
            .await?;
        sent();
        std::future::pending().await
    }

    fn pool(&self, verifier: Arc<Verifier>, upstream: &Upstream) -> ConnectionPool {
        ConnectionPool::with_upstream(verifier, upstream, self.pool_options())
    }

    /// A pool never gives up on a request: the director decides when the sale is over.
    fn pool_options(&self) -> tess_client::Options {
        let timeout = Duration::from_micros(self.script.end_us) + Duration::from_secs(3_600);
        tess_client::Options { linger: self.options.linger.min(POOL_LINGER), timeout }
    }
}

/// Gives this thread to `play`, which goes on listening for answers until `playing` closes. It sleeps for
/// `nap` whenever it has nothing to do, before it looks at its sockets.
fn run_lane(
    mut playing: signal::Receiver<()>,
    nap: Duration,
    play: impl Future<Output = Result<()>>,
) -> Result<()> {
    let mut builder = runtime::Builder::new_current_thread();
    if !nap.is_zero() {
        builder.on_thread_park(move || thread::sleep(nap));
    }
    builder.enable_all().build_local(LocalOptions::default())?.block_on(async {
        tokio::select! {
            failed = play => failed,
            _ = playing.changed() => Ok(()),
        }
    })
}

/// Most users may not do this. The report shows how late the lanes were either way.
pub(crate) fn raise_lane_priority() {
    let _ = rustix::process::setpriority_process(Some(rustix::thread::gettid()), LANE_NICENESS);
}
