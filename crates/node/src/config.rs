//! The configuration file, and the two files that it names. `node.toml`, beside this crate's manifest,
//! explains each setting.

use std::num::NonZero;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Deserializer, Serialize, de};
use tess_protocol::manager::Memory;
use tess_protocol::{Epoch, Identity, Network, Time};
use tess_replica::Timing;
use tess_server::Prefix;
use tess_server::process::{ApiTls, Log, read_network, read_text};

use crate::KeyFolder;

const MEMORY_BUDGET_MIB: usize = Memory::MIB_DEFAULT as usize;
const CLIENTS_MAX: NonZero<usize> = NonZero::new(4096).unwrap();
/// The last Unix time of ten digits, in the year 2286.
const STOP_AT_MAX: u64 = 9_999_999_999;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    pub network: PathBuf,
    pub identity: PathBuf,
    pub data: PathBuf,
    /// See [`crate::KeyFolder`]. By default it is `keys`, beside the identity.
    pub keys: Option<PathBuf>,
    /// Where later releases are staged. By default that is beside the running program.
    pub releases: Option<PathBuf>,
    #[serde(default = "default_memory_budget_mib")]
    pub memory_budget_mib: usize,
    pub module_cache: Option<PathBuf>,
    /// In seconds since the Unix epoch.
    /// With it, all nodes end at the same block, which a change of protocol version needs. It is off because the subnet
    /// then executes nothing more, so set it only for such an upgrade. There is no gain in speed to measure. See
    /// journal/versions.md.
    #[serde(default, deserialize_with = "read_stop_at")]
    pub stop_at: Option<u64>,
    #[serde(default)]
    pub listen: Listen,
    /// Hides clients' requests from the network; answers are verified either way. It is off because it needs a
    /// certificate. Turn it on when clients come over a public network, or from an https page. The gain was not
    /// measured. Its cost is known only for gateways: see journal/gateway.md.
    pub api_tls: Option<ApiTls>,
    #[serde(default)]
    pub pace: Pace,
    #[serde(default)]
    pub log: Log,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Listen {
    pub peer: Option<String>,
    pub api: Option<String>,
    /// Serves metrics, probes and `tess backup`. It is off because it asks for no password. Turn it on for every node
    /// that is monitored or backed up, at an address that only your own machines reach. The gain was not measured, and
    /// no journal entry covers the choice; journal/bugs/bug-35-interrupted-backups.md is about the backups.
    pub admin: Option<String>,
    pub clients_max: NonZero<usize>,
    /// These addresses have connections that no stranger can evict, and go first when the node is short of time. The
    /// list is empty because only the operator knows whom to trust with that. Name your own gateways whenever you run
    /// any. The gain was not measured by itself. See journal/accounts.md and
    /// journal/bugs/bug-68-stale-mark-and-renewed-heights.md.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub gateways: Vec<Prefix>,
    /// These addresses must speak the PROXY protocol, which keeps fairness by address behind a balancer. The list is empty
    /// because whoever is on it can claim any address. The gain was not measured. See journal/proxies.md.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub proxies: Vec<Prefix>,
}

/// Each that is set overrides its part of the replica's [`Timing`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Pace {
    pub busy_ms: Option<u64>,
    #[serde(default, deserialize_with = "idle_pace")]
    pub idle_ms: Option<u64>,
    pub rank_delay_ms: Option<u64>,
}

fn default_memory_budget_mib() -> usize {
    MEMORY_BUDGET_MIB
}

/// A node whose stop is in a smaller unit would run on past its peers' stop.
fn read_stop_at<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<u64>, D::Error> {
    match u64::deserialize(deserializer)? {
        seconds @ ..=STOP_AT_MAX => Ok(Some(seconds)),
        number => Err(de::Error::custom(format!(
            "`stop_at` is a Unix time in seconds, of 10 digits, as `date +%s` prints it. This one has {}. \
             If it is in milliseconds, leave out the last three",
            number.ilog10() + 1
        ))),
    }
}

/// Rule `serve.current`. An idle subnet's newest block must stay well under 5 s old, even if some makers fail.
const IDLE_MS_MAX: u64 = 2000;

fn idle_pace<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<u64>, D::Error> {
    match Option::deserialize(deserializer)? {
        ms @ (None | Some(..=IDLE_MS_MAX)) => Ok(ms),
        _ => Err(de::Error::custom(format!(
            "`idle_ms` may be at most {IDLE_MS_MAX}, since a node serves only while its newest block is recent. Lower it, or leave it out"
        ))),
    }
}

/// A `stop_at` as operators write it, and as a date.
pub fn describe_stop(seconds: u64) -> String {
    if seconds > STOP_AT_MAX {
        return seconds.to_string();
    }
    format!("{seconds} ({})", humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_secs(seconds)))
}

impl Default for Listen {
    fn default() -> Self {
        Self {
            peer: None,
            api: None,
            admin: None,
            clients_max: CLIENTS_MAX,
            gateways: Vec::new(),
            proxies: Vec::new(),
        }
    }
}

impl Config {
    pub fn new(network: impl Into<PathBuf>, identity: impl Into<PathBuf>, data: impl Into<PathBuf>) -> Self {
        Self {
            network: network.into(),
            identity: identity.into(),
            data: data.into(),
            keys: None,
            releases: None,
            memory_budget_mib: MEMORY_BUDGET_MIB,
            module_cache: None,
            stop_at: None,
            listen: Listen::default(),
            api_tls: None,
            pace: Pace::default(),
            log: Log::default(),
        }
    }

    pub fn read(file: &Path) -> Result<Self> {
        let text = read_text(file).with_context(|| format!("cannot read {}", file.display()))?;
        // The parser's error shows the line, and what it expected there.
        let mut config: Self =
            toml::from_str(&text).with_context(|| format!("there is a mistake in {}", file.display()))?;
        let tls = config.api_tls.iter_mut().flat_map(|tls| [&mut tls.certificate, &mut tls.key]);
        let paths = [&mut config.network, &mut config.identity, &mut config.data];
        for path in paths
            .into_iter()
            .chain(&mut config.keys)
            .chain(&mut config.releases)
            .chain(&mut config.module_cache)
            .chain(tls)
        {
            *path = file.with_file_name("").join(&path);
        }
        Ok(config)
    }

    /// Reads the network and the identity, and checks that they belong together.
    pub fn replica(&self) -> Result<tess_replica::Config> {
        let keys = KeyFolder::new(self);
        let network = keys.founded(&read_network(&self.network)?)?;
        let identity = Self::check_identity(keys.identities()?.into_iter().next(), &network)
            .with_context(|| format!("cannot use the identity {}", self.identity.display()))?;
        Ok(tess_replica::Config {
            test_limits: Default::default(),
            network: Arc::new(network),
            identity,
            key_store: Some(Arc::new(keys)),
            memory_budget_bytes: self.memory_budget_mib.saturating_mul(1 << 20),
            module_cache: Some(self.module_cache.clone().unwrap_or_else(|| self.data.join("modules"))),
            disk_readers: Some(crate::disk_readers::disk_readers()?),
            timing: self.pace.timing(),
            stopwatch: Some(crate::cpu_time::lap),
            stop_at: self.stop_at.map(|seconds| Time::default() + Duration::from_secs(seconds)),
        })
    }

    fn check_identity(identity: Option<Identity>, network: &Network) -> Result<Identity> {
        let identity = identity
            .context("neither it nor the key folder has any shares; put back a copy of that folder")?;
        ensure!(
            identity.network == network.id,
            "it is of network {}, not of {}",
            identity.network,
            network.id
        );
        let keys = (identity.voting.public(), identity.link.public());
        let listed = network.member(identity.node).is_some_and(|member| (member.voting, member.link) == keys);
        ensure!(
            listed || identity.epoch > Epoch::FIRST,
            "its keys are not those of node {} in the network file",
            identity.node
        );
        Ok(identity)
    }
}

impl Pace {
    fn timing(self) -> Timing {
        let usual = Timing::default();
        Timing {
            busy_pace: self.busy_ms.map_or(usual.busy_pace, Duration::from_millis),
            stretch_max: if self.busy_ms.is_some() { Duration::ZERO } else { usual.stretch_max },
            idle_pace: self.idle_ms.map_or(usual.idle_pace, Duration::from_millis),
            rank_delay: self.rank_delay_ms.map_or(usual.rank_delay, Duration::from_millis),
        }
    }
}
