//! The gateways of one machine, with TLS.

use std::fs;
use std::net::{SocketAddr, ToSocketAddrs};
use std::num::NonZeroU16;
use std::path::{Path, PathBuf};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use tess_cluster::{ApiTls, Cores, Folder, Gateway, GatewayUsage, listening_host, private_host};
use tess_protocol::Network;
use tokio::runtime::Runtime;

use super::Setup;
use crate::Sites;
use crate::sale::relay;

/// That of the gateways on machines of their own, in their one certificate. It is never looked up.
pub(crate) const GATEWAYS_NAME: &str = "gateways.invalid";
const FIRST_PORT: u16 = 7200;
/// If more gateways than this are asked for, each asks a pair of upstream ones, which alone ask the replicas.
const DIRECT_GATEWAYS_MAX: usize = 3;
/// An upstream gateway must carry these alone if its partner fails.
const GATEWAYS_A_PAIR: usize = 16;
/// An upstream gateway gets many requests in each frame already.
const UPSTREAM_LINGER_MS: u16 = 5;
/// A gateway that needs more places than this is told how many.
const PLACES_BY_DEFAULT: u64 = 20_000;
const READY_WITHIN: Duration = Duration::from_secs(240);

/// Dropping it stops the gateways, and deletes their folders.
pub struct Fleet {
    /// The upstream ones come last.
    pub(super) gateways: Vec<Gateway>,
    pub(super) addresses: Vec<SocketAddr>,
    pub(super) machine: Machine,
    certificate_file: PathBuf,
    dir: PathBuf,
    /// It runs the relays that keep sites apart.
    _relays: Option<Runtime>,
}

/// The gateways that buyers know.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct ListedGateways {
    pub(crate) addresses: Vec<SocketAddr>,
    /// In a PEM file. It is its own root.
    pub(crate) certificate: PathBuf,
    /// Whether they are on machines of their own. They then go by [`GATEWAYS_NAME`], and are told each buyer's address.
    pub(crate) are_remote: bool,
}

/// Where a fleet runs.
pub(crate) struct Machine {
    pub(crate) host: String,
    /// Its place among the machines whose gateways serve the same buyers, and how many such machines there are.
    pub(crate) index: usize,
    pub(crate) count: usize,
    /// Those buyers, at one site.
    pub(crate) users: u64,
    /// That of all the machines, if the buyers are on others.
    pub(crate) shared_tls: Option<ApiTls>,
}

impl Machine {
    pub(super) fn this(users: u64) -> Result<Self> {
        Ok(Self { host: private_host()?, index: 0, count: 1, users, shared_tls: None })
    }
}

pub(crate) fn issue_certificate(name: &str, files: &ApiTls) -> Result<()> {
    // The usual kind on the web. The library's default is P-384, whose signatures cost ten times as much.
    let key = rcgen::KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)?;
    fs::write(&files.certificate, rcgen::CertificateParams::new([name.into()])?.self_signed(&key)?.pem())?;
    Ok(fs::write(&files.key, key.serialize_pem())?)
}

impl Fleet {
    /// Starts `count` gateways for clients, and any upstream ones. `binary` must be the test build if they are to lie.
    pub fn start(folder: &Folder, binary: &Path, count: usize) -> Result<Self> {
        Self::start_with(
            folder,
            binary,
            count,
            &Setup { gateways: Some(count), ..Setup::default() },
            None,
            Machine::this(0)?,
        )
    }

    /// With `sites`, each has `count` gateways, which ask the replicas at their distances. They are listed site by site.
    pub(crate) fn start_with(
        folder: &Folder,
        binary: &Path,
        count: usize,
        setup: &Setup,
        sites: Option<&Sites>,
        machine: Machine,
    ) -> Result<Self> {
        let (host, cores) = (&machine.host, setup.own_cores);
        let dir = folder.path().join("gateways").join(host);
        fs::create_dir_all(&dir)?;
        let own_tls = ApiTls { certificate: dir.join("certificate.pem"), key: dir.join("key.pem") };
        let tls = match &machine.shared_tls {
            Some(shared) => shared.clone(),
            None => issue_certificate(host, &own_tls).map(|()| own_tls)?,
        };
        // Gateways need room for the users of those that fail.
        let places = (machine.users * 8 / 5).div_ceil((machine.count * count) as u64);

        let (relays, networks) = sites.map(|sites| start_relays(folder, sites, &dir)).transpose()?.unzip();
        let (at_a_site, count) = (count, count * networks.as_ref().map_or(1, Vec::len));
        let has_two_tiers =
            setup.gateways.is_some_and(|asked| asked > DIRECT_GATEWAYS_MAX) && sites.is_none();
        let pairs = if has_two_tiers { count.div_ceil(GATEWAYS_A_PAIR) } else { 0 };
        let total = count + 2 * pairs;
        let from_here = if listening_host(host) == host { host } else { "127.0.0.1" };
        let addresses = |host| Vec::from_iter(ports().take(total).map(|port| format!("{host}:{port}")));
        let (addresses, upstream) = (addresses(&host[..]), addresses(from_here).split_off(count));
        let threads =
            setup.threads_each(cores.map_or(thread::available_parallelism()?.get(), Cores::count), count);
        let start = |(index, address): (usize, &String)| {
            let mut config = Gateway::config(folder, address)?;
            config.threads = NonZeroU16::new(threads as u16);
            if let Some(networks) = &networks {
                config.network = networks[index / at_a_site].clone();
            }
            if index < count {
                config.listen.handshake_queue = setup.handshake_queue;
                config.api_tls = Some(tls.clone());
                config.limits.connections = setup
                    .gateway_places
                    .or((places > PLACES_BY_DEFAULT && !has_two_tiers).then_some(places as usize));
                if machine.shared_tls.is_some() {
                    config.listen.proxies =
                        vec![String::from("0.0.0.0/0").try_into().map_err(anyhow::Error::msg)?];
                }
                config.upstream.gateways = upstream.chunks(2).cycle().nth(index).unwrap_or_default().to_vec();
                config.upstream.trusted = total > count;
            } else {
                // As `docs/operate/gateways.md` advises.
                config.linger_ms = UPSTREAM_LINGER_MS;
                config.listen.reserved = vec![[127, 0, 0, 1].into()];
                config.limits.requests_a_connection = 16_384;
            }
            Gateway::start_on(cores, binary, folder, &format!("{host}/{index}"), &config)
        };
        let mut gateways = addresses.iter().enumerate().rev().map(start).collect::<Result<Vec<_>>>()?;
        gateways.iter_mut().try_for_each(|gateway| gateway.wait_ready(READY_WITHIN))?;
        gateways.reverse();
        let addresses = Self::addresses_on(host, count)?;
        Ok(Self { gateways, addresses, machine, certificate_file: tls.certificate, dir, _relays: relays })
    }

    /// Those of a fleet with `count` gateways for clients.
    pub(crate) fn addresses_on(host: &str, count: usize) -> Result<Vec<SocketAddr>> {
        let found = (host, 0).to_socket_addrs().ok().and_then(|mut all| all.find(SocketAddr::is_ipv4));
        let ip = found.with_context(|| format!("`{host}` has no IPv4 address"))?.ip();
        Ok(ports().take(count).map(|port| (ip, port).into()).collect())
    }

    pub(super) fn listed(&self) -> ListedGateways {
        ListedGateways {
            addresses: self.addresses.clone(),
            certificate: self.certificate_file.clone(),
            are_remote: false,
        }
    }

    /// Of those that serve clients.
    pub fn addresses(&self) -> &[SocketAddr] {
        &self.addresses
    }

    /// The certificate that they all present, in PEM. It is its own root.
    pub fn certificate_file(&self) -> &Path {
        &self.certificate_file
    }

    /// The upstream ones included.
    pub fn gateways(&mut self) -> &mut [Gateway] {
        &mut self.gateways
    }

    /// Summed over all of them.
    pub fn usage(&self) -> GatewayUsage {
        self.gateways.iter().map(Gateway::usage).fold(GatewayUsage::default(), |sum, usage| GatewayUsage {
            cpu: sum.cpu + usage.cpu,
            peak_rss_bytes: sum.peak_rss_bytes + usage.peak_rss_bytes,
        })
    }
}

/// Each gateway's admin port is the next.
fn ports() -> impl Iterator<Item = u16> {
    (FIRST_PORT..).step_by(2)
}

/// Returns their runtime, and for each site a network file that leads through them.
fn start_relays(folder: &Folder, sites: &Sites, dir: &Path) -> Result<(Runtime, Vec<PathBuf>)> {
    let runtime = crate::runtime_for(folder.network().subnets.len() as u16)?;
    let write = |site: usize| {
        let (mut network, file) =
            (Network::clone(folder.network()), dir.join(format!("network-{site}.json")));
        for subnet in folder.network().subnet_ids() {
            network =
                runtime.block_on(relay::start(&network, subnet, site, |node| sites.between(site, node)))?;
        }
        fs::write(&file, serde_json::to_vec(&network)?)?;
        Ok(file)
    };
    let files = (0..sites.names.len()).map(write).collect::<Result<_>>()?;
    Ok((runtime, files))
}

impl Drop for Fleet {
    fn drop(&mut self) {
        self.gateways.clear();
        _ = fs::remove_dir_all(&self.dir);
    }
}
