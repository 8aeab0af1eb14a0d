//! The configuration file. `gateway.toml`, beside this crate's manifest, explains each setting.

use std::num::NonZeroU16;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use tess_protocol::limits::SUBNET_NODES_MAX;
use tess_server::process::{ApiTls, Log, read_text};
use tess_server::{Prefix, Proxies};

/// A gateway's settings.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    pub network: PathBuf,
    /// How many threads serve connections, if not one for each core.
    pub threads: Option<NonZeroU16>,
    #[serde(default = "default_linger_ms")]
    pub linger_ms: u16,
    #[serde(default = "default_drain_s")]
    pub drain_s: u16,
    #[serde(default = "default_notice_s")]
    pub notice_s: u16,
    pub listen: Listen,
    /// Hides clients' requests from the network; answers are verified either way. It is off because it needs a
    /// certificate. Turn it on when clients come over a public network, or from an https page. The gain was not
    /// measured. A handshake costs about 290 µs: see journal/gateway.md.
    pub api_tls: Option<ApiTls>,
    #[serde(default)]
    pub upstream: UpstreamConfig,
    #[serde(default)]
    pub limits: Limits,
    #[serde(default)]
    pub log: Log,
}

/// Where a gateway listens, and for whom it keeps places.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Listen {
    pub api: String,
    /// Serves metrics and probes. It is off because it asks for no password. Turn it on for every gateway that is
    /// monitored, at an address that only your own machines reach. The gain was not measured, and no journal entry
    /// covers the choice; journal/gateway.md has what else an operator sees.
    pub admin: Option<String>,
    /// These addresses have places of their own, and are not held to 32 uncached reads for each round trip. The list
    /// is empty because they may take half of whatever is short. Name the gateways that stand in front of this one. The
    /// gain was not measured by itself. See journal/accounts.md.
    #[serde(default)]
    pub reserved: Vec<Prefix>,
    /// These addresses must speak the PROXY protocol, which keeps fairness by address behind a balancer. The list is empty
    /// because whoever is on it can claim any address. The gain was not measured. See journal/proxies.md.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub proxies: Vec<Prefix>,
    /// The same for proxies that speak HTTP, and name their clients in `Forwarded` or `X-Forwarded-For`. Without it such a
    /// proxy's clients share one address's limits. See journal/proxies.md.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub http_proxies: Vec<Prefix>,
    #[serde(default = "default_handshake_queue")]
    pub handshake_queue: bool,
}

/// The gateways that this one asks. With none, it asks the replicas.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct UpstreamConfig {
    /// Gateways that ask the same two share those two's sockets to the replicas, and their caches. The list is empty
    /// because that adds a hop, and needs more processes. Fill it when there are too many gateways for the replicas. The
    /// gain was not measured by itself. See journal/gateway.md.
    pub gateways: Vec<String>,
    /// Skips the check of upstream gateways' proofs, which is a pairing for each height of each subnet. For 16 gateways
    /// and two subnets that is 0.8 of a core, or 44 µs an event; this was calculated, and not measured. It is off
    /// because a lying upstream could then have this gateway pass on false proofs, which its clients would refuse. Turn
    /// it on only behind your own gateways. See journal/gateway.md.
    pub trusted: bool,
}

/// The bounds on what clients can make a gateway hold. Those that may be left out then grow with the machine.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Limits {
    pub connections: Option<usize>,
    pub buffers_mib: Option<usize>,
    pub requests_a_subnet: usize,
    pub requests_a_connection: usize,
    pub feeds: Option<usize>,
    pub subscriptions_a_connection: usize,
}

fn default_linger_ms() -> u16 {
    8
}

fn default_handshake_queue() -> bool {
    true
}

fn default_drain_s() -> u16 {
    10
}

fn default_notice_s() -> u16 {
    5
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            connections: None,
            buffers_mib: None,
            requests_a_subnet: 65_536,
            requests_a_connection: 256,
            feeds: None,
            subscriptions_a_connection: 64,
        }
    }
}

impl Listen {
    pub(crate) fn all_proxies(&self) -> Proxies {
        Proxies { tcp: self.proxies.clone(), http: self.http_proxies.clone() }
    }
}

impl Config {
    pub(crate) fn linger(&self) -> Duration {
        Duration::from_millis(self.linger_ms.into())
    }

    /// The defaults, with the two settings that have none.
    pub fn new(network: impl Into<PathBuf>, api: impl Into<String>) -> Self {
        Self {
            network: network.into(),
            threads: None,
            linger_ms: default_linger_ms(),
            notice_s: default_notice_s(),
            drain_s: default_drain_s(),
            listen: Listen {
                api: api.into(),
                admin: None,
                reserved: Vec::new(),
                proxies: Vec::new(),
                http_proxies: Vec::new(),
                handshake_queue: true,
            },
            api_tls: None,
            upstream: UpstreamConfig::default(),
            limits: Limits::default(),
            log: Log::default(),
        }
    }

    pub fn read(file: &Path) -> Result<Self> {
        let text = read_text(file).with_context(|| format!("cannot read {}", file.display()))?;
        let mut config =
            Self::parse(&text).with_context(|| format!("there is a mistake in {}", file.display()))?;
        let tls = config.api_tls.iter_mut().flat_map(|tls| [&mut tls.certificate, &mut tls.key]);
        for path in tls.chain([&mut config.network]) {
            *path = file.with_file_name("").join(&path);
        }
        Ok(config)
    }

    fn parse(text: &str) -> Result<Self> {
        let config: Self = toml::from_str(text)?;
        let UpstreamConfig { gateways, trusted } = &config.upstream;
        ensure!(
            gateways.len() <= SUBNET_NODES_MAX,
            "there can be {SUBNET_NODES_MAX} upstream gateways at most"
        );
        ensure!(
            !trusted || !gateways.is_empty(),
            "`trusted` is for upstream gateways, and never for replicas"
        );
        for address in gateways {
            let socket = address.strip_prefix("https://").unwrap_or(address);
            let is_valid = socket
                .rsplit_once(':')
                .is_some_and(|(host, port)| !host.contains('/') && port.parse::<u16>().is_ok());
            ensure!(is_valid, "`{address}` under [upstream] should be `host:port` or `https://host:port`");
        }
        Ok(config)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_example_file_shows_the_defaults() {
        let example = Config::parse(include_str!("../gateway.toml")).unwrap();
        assert_eq!(example, Config::new("network.json", "0.0.0.0:7200"));
    }

    #[test]
    fn the_configuration_in_the_kubernetes_manifest_parses() {
        let (_, rest) =
            include_str!("../../../deploy/kubernetes/gateway.yaml").split_once("gateway.toml: |").unwrap();
        assert!(Config::parse(rest.split_once("---").unwrap().0).unwrap().api_tls.is_some());
    }

    #[test]
    fn an_upstream_must_be_an_address() {
        let with = |address| {
            Config::parse(
                &include_str!("../gateway.toml")
                    .replace("gateways = []", &format!("gateways = ['{address}']")),
            )
        };
        assert!(["inner:7200", "https://[::1]:7200"].into_iter().all(|address| with(address).is_ok()));
        assert!(
            ["nonsense", "http://inner:7200", "inner:"].into_iter().all(|address| with(address).is_err())
        );
    }

    #[test]
    fn replicas_cannot_be_trusted() {
        assert!(
            Config::parse(&include_str!("../gateway.toml").replace("trusted = false", "trusted = true"))
                .is_err()
        );
    }
}
