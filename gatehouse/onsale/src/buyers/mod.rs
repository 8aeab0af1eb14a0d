//! `--buyers`: every user is a separate client with a TLS connection of its own, through gateways.
//!
//! ```text
//! driver --starts--> players (processes) --a connection for each user--> gateways --> replicas
//! ```
//!
//! The driver starts a [`Fleet`] of gateways and some players, and itself only watches the nodes. Each player has a
//! share of the users, and writes its own part of the record. `gatehouse/onsale/README.md` says what is and is not shared.

mod connection;
mod crowd;
mod fleet;
mod gateway_faults;
mod player;
mod shared_checks;
mod shortages;

use std::io::{BufRead, BufReader, Lines, Write};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::process::{Child, ChildStdin, ChildStdout, Command, Stdio};
use std::time::{Duration, SystemTime};
use std::{fs, thread};

use anyhow::{Context, Result, bail};
pub use fleet::Fleet;
pub(crate) use fleet::{GATEWAYS_NAME, ListedGateways, Machine, issue_certificate};
use parking_lot::{Mutex, MutexGuard};
pub(crate) use player::Player;
pub use player::run_player;
use player::{Assignment, Update};
use serde::{Deserialize, Serialize};
use shared_checks::VerifiedCertificates;
pub use tess_client::solo::Behaviour;
use tess_cluster::{Binary, Cores, Folder};

pub use crate::delay::connect_as;
use crate::record::{BuyersUsage, Measured};
use crate::sale::{Clock, Ledger, Part};
use crate::{Record, Script};

/// Above this, more open files would not help, since a player has one thread.
const FILES_USED_MAX: u64 = 20_000;
/// A player keeps up with this many, even if each is a new buyer's.
const EVENTS_PER_S_A_PLAYER: u64 = 2_000;
/// So that a buyer who doubts one gateway has two others to ask.
const GATEWAYS_MIN: usize = 3;
/// More would only take files from a process that may have 20,000.
const GATEWAY_THREADS_MAX: usize = 8;

/// How a sale's buyers are played.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Setup {
    /// How many gateways serve each machine's buyers, or each of its sites', or run on each gateway host.
    pub gateways: Option<usize>,
    /// The cores that the gateways have to themselves, if any. They must be set aside before the nodes start.
    #[serde(skip)]
    pub own_cores: Option<Cores>,
    /// Each gateway's threads, if not its share of the cores.
    #[serde(default)]
    pub gateway_threads: Option<usize>,
    /// Each gateway's places, if not its share of the users and three fifths more.
    #[serde(default)]
    pub gateway_places: Option<usize>,
    /// When a sixth of the gateways are faulty, in microseconds of the trace.
    pub faults_us: Option<Range<u64>>,
    /// If a quarter of the gateways run at a quarter of their speed throughout, the seed that they are drawn from.
    #[serde(default)]
    pub slow_seed: Option<u64>,
    /// Whether the gateways are of the test build even without `faults_us`.
    /// They can then be given faults by hand. It is off so that a sale measures the real program. Turn it on in a drill
    /// that strikes gateways itself. There is no gain in speed to measure. See journal/storms.md.
    pub can_lie: bool,
    /// Turning this off shows that a crowd can collapse its gateways.
    pub handshake_queue: bool,
    /// Whether replicas refuse buyers, as at launch size they must refuse most.
    /// Buyers then cannot escape their gateways. It is off because the client policy lets them go on to the replicas.
    /// Turn it on to judge the gateways alone. There is no gain in speed to measure. See journal/storms.md.
    pub replicas_refuse: bool,
    /// For how long before the sale the users connect. It is off because the cold sale is the one that is judged. Turn it on to
    /// see what pages that are already open would gain. See journal/gateway-threads.md.
    #[serde(default)]
    pub warm_up: Option<Duration>,
    /// The buyers' round trip to the gateways, if it is not the world's.
    pub rtt_ms: Option<u64>,
    /// Whether players have priority over the gateways, and share no checks of certificates, so that each dial takes CPU
    /// from the gateways. It is off because real buyers have processors of their own. Turn it on to make a storm harder.
    /// See journal/tests-made-strict-again.md.
    pub compete_for_cpu: bool,
    pub behaviour: Behaviour,
}

/// One machine's gateways and players, ready for a sale. Dropping it stops them.
pub struct Buyers {
    players: Vec<Mutex<PlayerProcess>>,
    /// `None` if the gateways have machines of their own.
    fleet: Option<Mutex<Fleet>>,
    setup: Setup,
    usage: Mutex<BuyersUsage>,
}

/// The driver's end of a player.
struct PlayerProcess {
    child: Child,
    stdin: ChildStdin,
    stdout: Lines<BufReader<ChildStdout>>,
    usage: BuyersUsage,
    cpu_s: f64,
}

impl Default for Setup {
    fn default() -> Self {
        let (gateways, faults_us, can_lie, replicas_refuse, rtt_ms, compete_for_cpu, behaviour) =
            Default::default();
        Self {
            gateways,
            own_cores: None,
            gateway_threads: None,
            gateway_places: None,
            warm_up: None,
            slow_seed: None,
            faults_us,
            can_lie,
            handshake_queue: true,
            replicas_refuse,
            rtt_ms,
            compete_for_cpu,
            behaviour,
        }
    }
}

impl Setup {
    /// The threads of each of a machine's `gateways`. A gateway wakes only those that its connections need.
    pub fn threads_each(&self, cores: usize, gateways: usize) -> usize {
        self.gateway_threads.unwrap_or((cores / gateways).clamp(1, GATEWAY_THREADS_MAX))
    }

    pub(crate) fn binary(&self) -> Result<PathBuf> {
        if self.can_lie || self.faults_us.is_some() { Binary::Rogue } else { Binary::Tess }.build()
    }
}

impl Buyers {
    /// Blocks until all are ready. `program` is this crate's own, and `out` the run's folder.
    pub fn start(
        setup: &Setup,
        program: &Path,
        folder: &Folder,
        script: &Script,
        part: Part,
        out: &Path,
    ) -> Result<Self> {
        Self::start_with(None, setup, program, folder, script, part, out)
    }

    /// The same, with no gateways of its own if some are `listed`.
    pub(crate) fn start_with(
        listed: Option<ListedGateways>,
        setup: &Setup,
        program: &Path,
        folder: &Folder,
        script: &Script,
        part: Part,
        out: &Path,
    ) -> Result<Self> {
        let sites = script.conditions.sites.as_ref();
        let places = sites.map_or(vec![None], |sites| (0..sites.names.len()).map(Some).collect());
        let parts = part.count * places.len() as u32;
        let users = u64::from(script.world.users.div_ceil(parts));
        let files = tess_cluster::raise_open_files().min(FILES_USED_MAX);
        // Players need room for their buyers' hedges. Where they have the cores to themselves, each gets less to do.
        let users_a_player = if listed.is_some() { files / 4 } else { files * 2 / 5 };
        let events_per_s = script.peak_per_s.iter().sum::<u64>() / u64::from(parts);
        let cores = thread::available_parallelism()?.get() as u64;
        let players = users
            .div_ceil(users_a_player)
            .max(events_per_s.div_ceil(EVENTS_PER_S_A_PLAYER).min(cores / 2)) as u32;
        let start_fleet = || {
            let count = setup.gateways.unwrap_or(GATEWAYS_MIN + usize::from(setup.slow_seed.is_some()));
            Fleet::start_with(folder, &setup.binary()?, count, setup, sites, Machine::this(users)?)
        };
        let fleet = listed.is_none().then(start_fleet).transpose()?;
        let listed = listed.or(fleet.as_ref().map(Fleet::listed)).expect("one of the two is there");
        let at_a_site = listed.addresses.len() / places.len();

        let verified = VerifiedCertificates::create()?;
        let spawn = |(part, site): (Part, Option<usize>)| {
            let assignment = Assignment {
                part,
                site,
                folder: folder.path().into(),
                record: out.into(),
                gateways: ListedGateways {
                    addresses: listed.addresses[site.unwrap_or(0) * at_a_site..][..at_a_site].to_vec(),
                    ..listed.clone()
                },
                verified: verified.path(),
                setup: setup.clone(),
            };
            PlayerProcess::spawn(program, &assignment, script).map(Mutex::new)
        };
        let players = part
            .split(players)
            .flat_map(|part| places.iter().map(move |site| (part, *site)))
            .map(spawn)
            .collect::<Result<Vec<_>>>()?;
        players.iter().try_for_each(|player| player.lock().receive().map(drop))?;
        Ok(Self { players, fleet: fleet.map(Mutex::new), setup: setup.clone(), usage: Mutex::default() })
    }

    /// The gateways, for a drill or a test to meddle with.
    pub fn fleet(&self) -> MutexGuard<'_, Fleet> {
        self.fleet.as_ref().expect("`start` has made one").lock()
    }

    pub(crate) fn warm_up(&self) -> Duration {
        self.setup.warm_up.unwrap_or_default()
    }

    pub(crate) fn players(&self) -> usize {
        self.players.len()
    }

    /// Starts one player, and copies its counts to `ledger` until it has finished. It calls `sent` when the player
    /// has sent its last event.
    pub(crate) fn supervise(
        &self,
        player: usize,
        (start, ends_within): (SystemTime, Option<Duration>),
        ledger: &Ledger,
        sent: impl FnOnce(),
    ) -> Result<()> {
        let (mut player, mut sent) = (self.players[player].lock(), Some(sent));
        player.send(&(start, ends_within))?;
        loop {
            match player.receive()? {
                Update::Ready => {}
                Update::Playing { counts, usage, has_sent_all } => {
                    ledger.set_counts(counts);
                    player.usage = usage;
                    sent.take_if(|_| has_sent_all).into_iter().for_each(|sent| sent());
                }
                Update::Finished { cpu_s } => {
                    ledger.set_counts(Default::default());
                    player.cpu_s = cpu_s;
                    sent.into_iter().for_each(|sent| sent());
                    return Ok(());
                }
            }
        }
    }

    /// Measures the gateways over the trace, and gives them their faults. Blocks until the trace ends.
    pub(crate) fn run_gateways(&self, clock: Clock, end_us: u64) -> Result<()> {
        if let Some(fleet) = &self.fleet {
            *self.usage.lock() = Fleet::serve_sale(fleet, &self.setup, clock, end_us)?;
        }
        Ok(())
    }

    /// Adds what the gateways and players used, once every player has finished, and keeps the gateways' logs.
    pub(crate) fn add_to(&self, measured: &mut Measured, record: &Record) {
        let mut usage = self.usage.lock().in_yardsticks(measured.yardstick_us);
        for player in self.players.iter().map(Mutex::lock) {
            usage = usage + player.usage;
            measured.driver_cpu_s += player.cpu_s;
        }
        measured.buyers = Some(usage);
        let logs: PathBuf = record.dir().with_file_name("logs");
        _ = fs::create_dir_all(&logs);
        let Some(fleet) = &self.fleet else { return };
        for (index, gateway) in fleet.lock().gateways().iter_mut().enumerate() {
            measured.crashes.extend(gateway.exit());
            _ = fs::copy(gateway.log(), logs.join(format!("gateway-{index}.log")));
        }
    }
}

impl PlayerProcess {
    fn spawn(program: &Path, assignment: &Assignment, script: &Script) -> Result<Self> {
        let mut command = Command::new(program);
        let spawned = command.arg("player").stdin(Stdio::piped()).stdout(Stdio::piped()).spawn();
        let mut child = spawned.with_context(|| format!("cannot start {}", program.display()))?;
        let (stdin, stdout) = child.stdin.take().zip(child.stdout.take()).expect("both were piped above");
        let stdout = BufReader::new(stdout).lines();
        let mut player = Self { child, stdin, stdout, usage: BuyersUsage::default(), cpu_s: 0.0 };
        player.send(assignment)?;
        player.send(script)?;
        Ok(player)
    }

    fn send(&mut self, message: &impl Serialize) -> Result<()> {
        Ok(self.stdin.write_all((serde_json::to_string(message)? + "\n").as_bytes())?)
    }

    fn receive(&mut self) -> Result<Update> {
        let Some(line) = self.stdout.next() else { bail!("a player has stopped ({})", self.child.wait()?) };
        Ok(serde_json::from_str(&line?)?)
    }
}

impl Drop for PlayerProcess {
    fn drop(&mut self) {
        _ = self.child.kill();
        _ = self.child.wait();
    }
}
