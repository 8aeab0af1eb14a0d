//! The gateways of one machine, with TLS, and the faults that they suffer.

use std::fs;
use std::net::SocketAddr;
use std::num::NonZeroU16;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use tess_cluster::{ApiTls, Cores, Folder, Gateway, GatewayLie, GatewayUsage, private_host};
use tess_protocol::Network;
use tokio::runtime::Runtime;

use crate::Sites;
use crate::sale::relay;

const FIRST_PORT: u16 = 7200;
/// With more gateways than this, each asks a pair of upstream ones, which alone ask the replicas.
const DIRECT_GATEWAYS_MAX: usize = 3;
/// An upstream gateway must carry these alone if its partner fails.
const GATEWAYS_A_PAIR: usize = 16;
/// An upstream gateway gets many requests in each frame already.
const UPSTREAM_LINGER_MS: u16 = 5;
/// More would only take files from a process that may have 20,000.
const THREADS_MAX: usize = 8;
const READY_WITHIN: Duration = Duration::from_secs(240);

/// Dropping it stops the gateways, and deletes their folders.
pub struct Fleet {
    /// The upstream ones come last.
    gateways: Vec<Gateway>,
    addresses: Vec<SocketAddr>,
    certificate_file: PathBuf,
    /// It runs the relays that keep sites apart.
    _relays: Option<Runtime>,
}

/// What befalls a faulty gateway, in turn.
#[derive(Clone, Copy)]
enum Fault {
    Crash,
    Lie(GatewayLie),
}

const FAULTS: [Fault; 3] = [Fault::Lie(GatewayLie::Replay), Fault::Lie(GatewayLie::Swallow), Fault::Crash];

impl Fleet {
    /// Starts `count` gateways for clients, and any upstream ones. `binary` must be the test build if they are to lie.
    pub fn start(folder: &Folder, binary: &Path, count: usize) -> Result<Self> {
        Self::start_with(folder, binary, count, true, None, None)
    }

    /// With `sites`, each has `count` gateways, which ask the replicas at their distances. They are listed site by site.
    pub(super) fn start_with(
        folder: &Folder,
        binary: &Path,
        count: usize,
        handshake_queue: bool,
        cores: Option<Cores>,
        sites: Option<&Sites>,
    ) -> Result<Self> {
        let host = private_host()?;
        let dir = folder.path().join("gateways").join(&host);
        let tls = ApiTls { certificate: dir.join("certificate.pem"), key: dir.join("key.pem") };
        // The usual kind on the web. The library's default is P-384, whose signatures cost ten times as much.
        let key = rcgen::KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)?;
        let certificate = rcgen::CertificateParams::new([host.clone()])?.self_signed(&key)?;
        fs::create_dir_all(&dir)?;
        fs::write(&tls.certificate, certificate.pem())?;
        fs::write(&tls.key, key.serialize_pem())?;

        let (relays, networks) = sites.map(|sites| start_relays(folder, sites, &dir)).transpose()?.unzip();
        let (at_a_site, count) = (count, count * networks.as_ref().map_or(1, Vec::len));
        let pairs =
            if count > DIRECT_GATEWAYS_MAX && sites.is_none() { count.div_ceil(GATEWAYS_A_PAIR) } else { 0 };
        let total = count + 2 * pairs;
        let addresses: Vec<_> =
            (FIRST_PORT..).step_by(2).take(total).map(|port| format!("{host}:{port}")).collect();
        let threads = (cores.map_or(thread::available_parallelism()?.get(), Cores::count) / count)
            .clamp(1, THREADS_MAX);
        let start = |(index, address): (usize, &String)| {
            let mut config = Gateway::config(folder, address)?;
            config.threads = NonZeroU16::new(threads as u16);
            if let Some(networks) = &networks {
                config.network = networks[index / at_a_site].clone();
            }
            if index < count {
                config.listen.handshake_queue = handshake_queue;
                config.api_tls = Some(tls.clone());
                config.upstream.gateways =
                    addresses[count..].chunks(2).cycle().nth(index).unwrap_or_default().to_vec();
                config.upstream.trusted = total > count;
            } else {
                // As `docs/operations.md` advises.
                config.linger_ms = UPSTREAM_LINGER_MS;
                config.listen.reserved = vec![[127, 0, 0, 1].into()];
                config.limits.requests_a_connection = 16_384;
            }
            Gateway::start_on(cores, binary, folder, &format!("{host}/{index}"), &config)
        };
        let mut gateways = addresses.iter().enumerate().rev().map(start).collect::<Result<Vec<_>>>()?;
        gateways.iter_mut().try_for_each(|gateway| gateway.wait_ready(READY_WITHIN))?;
        gateways.reverse();
        let addresses = addresses[..count].iter().map(|address| address.parse()).collect::<Result<_, _>>()?;
        Ok(Self { gateways, addresses, certificate_file: tls.certificate, _relays: relays })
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

    /// A sixth of those that serve clients, and one of each upstream pair, each replay old proofs, swallow calls and
    /// crash, for a third of the time each. They begin at different places in that cycle. Blocks until all are well.
    pub fn suffer_faults(&mut self, during: Range<Instant>) -> Result<()> {
        let upstream = (self.addresses.len()..self.gateways.len()).step_by(2);
        let victims: Vec<_> = (0..self.addresses.len().div_ceil(6)).chain(upstream).collect();
        let turn = (during.end - during.start) / FAULTS.len() as u32;
        for step in 0..=FAULTS.len() {
            thread::sleep((during.start + turn * step as u32).saturating_duration_since(Instant::now()));
            for (place, &victim) in victims.iter().enumerate() {
                let (gateway, fault) =
                    (&mut self.gateways[victim], |step| FAULTS[(place + step) % FAULTS.len()]);
                match step.checked_sub(1).map(fault) {
                    Some(Fault::Crash) => gateway.restart()?,
                    Some(Fault::Lie(_)) => gateway.lie(None)?,
                    None => {}
                }
                match (step < FAULTS.len()).then(|| fault(step)) {
                    Some(Fault::Crash) => gateway.kill(),
                    Some(Fault::Lie(lie)) => gateway.lie(Some(lie))?,
                    None => {}
                }
            }
        }
        Ok(())
    }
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
        _ = self.certificate_file.parent().map(fs::remove_dir_all);
    }
}
