//! Gateways as processes. Each has a folder `gateways/NAME` in the network's, with `gateway.toml` and `log`.

use std::collections::BTreeMap;
use std::fs::{self, OpenOptions};
use std::io::Write;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use rustix::process::{Pid, Signal, kill_process, kill_process_group};
use tess_gateway::Config;

use crate::folder::split;
use crate::probe::Probe;
use crate::usage::number_field;
use crate::{Cores, Folder, listening_host, process_cpu};

const PROBE_INTERVAL: Duration = Duration::from_millis(20);

/// One gateway. Dropping it kills the process, which also stops by itself if the launcher dies.
pub struct Gateway {
    binary: PathBuf,
    home: PathBuf,
    admin: String,
    cores: Option<Cores>,
    process: Option<Child>,
    /// Of the processes that it has been before.
    past: GatewayUsage,
}

/// What the test build of a gateway can be told to do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum GatewayLie {
    /// Takes calls and says nothing.
    Swallow,
    /// Answers reads with old proofs.
    Replay,
}

/// As the operating system counts it, killed processes included.
#[derive(Clone, Copy, Debug, Default)]
pub struct GatewayUsage {
    pub cpu: Duration,
    pub peak_rss_bytes: u64,
}

impl Gateway {
    /// The usual settings for a gateway of this network at `host:port`. Its admin port is the next one.
    pub fn config(folder: &Folder, address: &str) -> Result<Config> {
        let (host, port) = split(address)?;
        let host = listening_host(host);
        let mut config = Config::new(folder.network_file(), format!("{host}:{port}"));
        config.listen.admin = Some(format!("{host}:{}", u32::from(port) + 1));
        Ok(config)
    }

    /// Starts `BINARY gateway`. `config` must have an admin port.
    pub fn start(binary: &Path, folder: &Folder, name: &str, config: &Config) -> Result<Self> {
        Self::start_on(None, binary, folder, name, config)
    }

    /// The same, on cores that have been set aside.
    pub fn start_on(
        cores: Option<Cores>,
        binary: &Path,
        folder: &Folder,
        name: &str,
        config: &Config,
    ) -> Result<Self> {
        let home = folder.path().join("gateways").join(name);
        fs::create_dir_all(&home).with_context(|| format!("cannot create {}", home.display()))?;
        let text =
            format!("# The launcher writes this file anew at each start.\n{}", toml::to_string(config)?);
        fs::write(home.join("gateway.toml"), text)?;
        let admin = config.listen.admin.clone().context("a launched gateway needs an admin port")?;
        let mut gateway =
            Self { binary: binary.into(), home, admin, cores, process: None, past: GatewayUsage::default() };
        gateway.restart()?;
        Ok(gateway)
    }

    /// Starts the gateways that the network file lists, and blocks until they are ready.
    pub fn start_listed(binary: &Path, folder: &Folder, timeout: Duration) -> Result<Vec<Self>> {
        let start = |(index, address): (usize, &String)| {
            Self::start(binary, folder, &index.to_string(), &Self::config(folder, address)?)
        };
        let mut gateways =
            folder.network().gateways.iter().enumerate().map(start).collect::<Result<Vec<_>>>()?;
        gateways.iter_mut().try_for_each(|gateway| gateway.wait_ready(timeout))?;
        Ok(gateways)
    }

    /// Kills the process if there is one, and starts another.
    pub fn restart(&mut self) -> Result<()> {
        self.kill();
        let log = OpenOptions::new().create(true).append(true).open(self.log())?;
        let mut command = Command::new(&self.binary);
        command.args(["gateway", "--supervised", "--config"]).arg(self.home.join("gateway.toml"));
        // In a group of its own, so that Ctrl-C reaches only the launcher.
        command.stdin(Stdio::piped()).stdout(log.try_clone()?).stderr(log).process_group(0);
        let spawned = match self.cores {
            Some(cores) => cores.on_them(|| command.spawn())?,
            None => command.spawn(),
        };
        self.process = Some(spawned.with_context(|| format!("starting {}", self.binary.display()))?);
        Ok(())
    }

    pub fn kill(&mut self) {
        self.past = self.usage();
        if let Some(mut process) = self.process.take() {
            // Once it has been reaped, its number may be another's. Its workers have then ended too.
            if let Ok(None) = process.try_wait() {
                _ = kill_process_group(Pid::from_child(&process), Signal::KILL);
            }
            _ = process.wait();
        }
    }

    /// Sends SIGTERM, and returns at once.
    pub fn terminate(&mut self) -> Result<()> {
        ensure!(self.exit().is_none(), "the gateway has already stopped");
        Ok(kill_process(Pid::from_child(self.process.as_ref().context("it was killed")?), Signal::TERM)?)
    }

    /// Stops or wakes the process and its workers.
    pub fn freeze(&mut self, is_frozen: bool) {
        if let Some(process) = &mut self.process
            && let Ok(None) = process.try_wait()
        {
            _ = kill_process_group(
                Pid::from_child(process),
                if is_frozen { Signal::STOP } else { Signal::CONT },
            );
        }
    }

    /// Needs the test build. `None` makes it honest again.
    pub fn lie(&mut self, lie: Option<GatewayLie>) -> Result<()> {
        let order = match lie {
            Some(GatewayLie::Swallow) => "swallow",
            Some(GatewayLie::Replay) => "replay",
            None => "heal",
        };
        let stdin = self.process.as_mut().and_then(|process| process.stdin.as_mut());
        Ok(writeln!(stdin.context("the gateway is not running")?, "{order}")?)
    }

    /// Blocks until it has a proof from some subnet.
    pub fn wait_ready(&mut self, timeout: Duration) -> Result<()> {
        let began = Instant::now();
        while !self.metrics().is_ok_and(|metrics| metrics.get("tess_gateway_ready") == Some(&1)) {
            if let Some(exit) = self.exit() {
                bail!("{exit}");
            }
            ensure!(began.elapsed() < timeout, "a gateway is not ready; see {}", self.log().display());
            thread::sleep(PROBE_INTERVAL);
        }
        Ok(())
    }

    /// How it ended, with its log, if it has stopped without being killed.
    pub fn exit(&mut self) -> Option<String> {
        let status = self.process.as_mut()?.try_wait().ok()??;
        let log = fs::read_to_string(self.log()).unwrap_or_default();
        Some(format!("the gateway in {} stopped ({status}). Its log:\n{log}", self.home.display()))
    }

    /// Blocks for a round trip.
    pub fn metrics(&self) -> Result<BTreeMap<String, u64>> {
        Probe::send(&self.admin, "/metrics")?.metrics()
    }

    /// `None` once it has been killed.
    pub fn pid(&self) -> Option<u32> {
        self.process.as_ref().map(Child::id)
    }

    /// Those of its worker processes.
    pub fn worker_pids(&self) -> Vec<u32> {
        let children =
            self.pid().and_then(|pid| fs::read_to_string(format!("/proc/{pid}/task/{pid}/children")).ok());
        children.unwrap_or_default().split_whitespace().filter_map(|pid| pid.parse().ok()).collect()
    }

    pub fn usage(&self) -> GatewayUsage {
        let pids = Vec::from_iter(self.pid().into_iter().chain(self.worker_pids()));
        let peak_kib = |pid| number_field(&fs::read_to_string(format!("/proc/{pid}/status")).ok()?, "VmHWM");
        GatewayUsage {
            cpu: self.past.cpu + pids.iter().copied().filter_map(process_cpu).sum::<Duration>(),
            peak_rss_bytes: self.past.peak_rss_bytes.max(pids.iter().filter_map(peak_kib).sum::<u64>() << 10),
        }
    }

    pub fn log(&self) -> PathBuf {
        self.home.join("log")
    }
}

impl Drop for Gateway {
    fn drop(&mut self) {
        self.kill();
    }
}
