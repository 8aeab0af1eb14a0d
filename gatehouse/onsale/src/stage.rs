//! A network on this machine with a shop laid out on it, ready for one sale.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{fs, thread};

use anyhow::{Result, ensure};
use tess_cluster::{Binary, Cluster, PageCacheEvictor, Scheduled};

use crate::Conditions;
use crate::buyers::Buyers;
use crate::links::Links;
use crate::progress::Progress;
use crate::record::{Measured, Record, Run};
use crate::sale::{Clock, Options, Sale};
use crate::script::Script;
use crate::shop::Shop;
use crate::trace::World;

/// It gets deleted, so its name is one that nothing of the user's will have.
pub(crate) const NODES_FOLDER: &str = "onsale-nodes";
const READY_WITHIN: Duration = Duration::from_secs(240);
/// Nodes get this long to go quiet, and the time to write what they store at this rate. The launch's layout is 26 GB on one disk.
const QUIET_WITHIN: Duration = Duration::from_secs(20);
const SLOW_DISK_BYTES_PER_S: u64 = 200 << 20;
/// An idle node uses well under this share of a core; one that is writing a checkpoint, far more.
const QUIET_CORES_A_NODE: f64 = 0.04;
const QUIET_BYTES: u64 = 4 << 20;

/// Dropping it stops the nodes and deletes their disks. Their logs are kept.
pub struct Stage {
    pub cluster: Arc<Cluster>,
    pub shop: Shop,
    layout: Duration,
    cache_budget_mib: usize,
    nodes: Nodes,
    links: Option<Arc<Links>>,
}

/// Dropping it stops them, moves their logs to `out/logs` and deletes the rest.
pub(crate) struct Nodes {
    pub(crate) cluster: Arc<Cluster>,
    pub(crate) out: PathBuf,
}

impl Stage {
    /// The nodes that the script needs, which a caller may want to adjust. Builds their program.
    pub fn cluster_options(script: &Script) -> Result<tess_cluster::Options> {
        Ok(tess_cluster::Options {
            admin: true,
            ..Self::options_for(script.world, &script.conditions, &script.faults)?
        })
    }

    pub(crate) fn options_for(
        world: World,
        conditions: &Conditions,
        faults: &[Scheduled],
    ) -> Result<tess_cluster::Options> {
        let needs_rogue = faults.iter().any(|scheduled| tess_cluster::needs_rogue(&scheduled.fault));
        let binary = if needs_rogue { Binary::Rogue } else { Binary::Tess }.build()?;
        let mut options = tess_cluster::Options::new(binary);
        (options.subnets, options.nodes, options.rtt) =
            (world.subnets, world.nodes, Duration::from_millis(world.rtt_ms));
        options.memory_budget_mib = conditions.memory_mib.map(|mib| mib as usize);
        if let Some(sites) = &conditions.sites {
            // The nodes cannot tell where a client is, so the driver adds its users' round trips.
            (options.rtt, options.rtt_by_index) = (Duration::ZERO, sites.table());
        }
        Ok(options)
    }

    /// `out` is the run's folder. What an earlier run left there is replaced.
    pub fn set(
        script: &Script,
        options: tess_cluster::Options,
        out: &Path,
        progress: Progress,
    ) -> Result<Self> {
        Record::within(out).clear()?;
        if script.conditions.cold {
            PageCacheEvictor::check(out)?;
        }
        let cache_budget_mib = options.memory_budget_mib.unwrap_or(script.conditions.cache_budget_mib());
        // Usually there are none, and whatever cannot be removed fails later with a better message.
        let _ = fs::remove_dir_all(out.join(NODES_FOLDER));
        let _ = ["report.json", "report.html"].map(|stale| fs::remove_file(out.join(stale)));
        progress.show("starting the nodes");
        let (dir, Conditions { link_mbit, sites, .. }) = (out.join(NODES_FOLDER), &script.conditions);
        let (cluster, links) = match link_mbit {
            Some(mbit) => {
                let (cluster, links) = Links::create_cluster(*mbit, sites.as_ref(), &dir, options)?;
                (Arc::new(cluster), Some(Arc::new(links)))
            }
            None => (Arc::new(Cluster::create(dir, options)?), None),
        };
        let nodes = Nodes { cluster: cluster.clone(), out: out.to_owned() };
        let show = |ready, of| {
            if progress == Progress::Terminal {
                progress.show(&format!("starting the nodes: {ready} of {of}"));
            }
        };
        Links::as_driver(links.as_deref(), || cluster.wait_ready(READY_WITHIN, show))?;

        let started = Instant::now();
        let shop = Shop::new(cluster.folder(), script.world)?.under(&script.conditions);
        // Cargo may have to download something, which it cannot do from the driver's host.
        shop.build_modules(progress)?;
        let laid_out = Links::as_driver(links.as_deref(), || {
            shop.lay_out(progress).and_then(|()| shop.add_costly_cells(&script.faults))
        });
        let crashes: Vec<_> = cluster.unexpected_exits().iter().map(ToString::to_string).collect();
        ensure!(crashes.is_empty(), "nodes stopped while the world was laid out:\n{}", crashes.join("\n"));
        laid_out.map(|()| Self { cluster, shop, layout: started.elapsed(), cache_budget_mib, nodes, links })
    }

    /// Plays the script and finishes its record. See [`Sale::play`] for `beside`.
    pub fn play(
        &self,
        script: &Script,
        options: &Options,
        beside: impl FnOnce(Clock) -> Result<()> + Send,
    ) -> Result<()> {
        self.play_with(None, script, options, beside)
    }

    /// The same, with each user as a separate client if there are `buyers`.
    pub fn play_with(
        &self,
        buyers: Option<&Buyers>,
        script: &Script,
        options: &Options,
        beside: impl FnOnce(Clock) -> Result<()> + Send,
    ) -> Result<()> {
        options.progress.show("waiting for the nodes to go quiet");
        self.wait_for_quiet();
        let record = Record::within(&self.nodes.out);
        let sale = Sale {
            shop: &self.shop,
            script,
            cluster: Some(self.cluster.clone()),
            links: self.links.clone(),
            options,
        };
        let run = Links::as_driver(self.links.as_deref(), || sale.play_with(buyers, &record, beside))?;
        record.finish(&Run {
            measured: Measured {
                layout_s: self.layout.as_secs_f64(),
                cache_budget_mib: self.cache_budget_mib,
                ..run.measured
            },
            ..run
        })
    }

    /// What the layout left them to do must not be charged to the sale.
    fn wait_for_quiet(&self) {
        const SAMPLE: Duration = Duration::from_millis(500);
        let cpu = || self.cluster.usage().iter().map(|node| node.cpu).sum::<Duration>();
        // Nodes that all wait for one disk use little CPU.
        let written =
            || self.cluster.running().into_iter().map(|node| self.cluster.disk_bytes(node)).sum::<u64>();
        let allowed = SAMPLE.mul_f64(QUIET_CORES_A_NODE * self.cluster.running().len() as f64);
        // The nodes notice a lull only with their next idle block.
        thread::sleep(Duration::from_secs(2));
        let started = Instant::now();
        while started.elapsed() < QUIET_WITHIN + Duration::from_secs(written() / SLOW_DISK_BYTES_PER_S) {
            let before = (cpu(), written());
            thread::sleep(SAMPLE);
            if cpu().saturating_sub(before.0) <= allowed && written().abs_diff(before.1) <= QUIET_BYTES {
                return;
            }
        }
        eprintln!("the nodes are still busy with the layout, which will slow the sale");
    }
}

impl Drop for Nodes {
    fn drop(&mut self) {
        self.cluster.stop();
        let (folder, logs) = (self.cluster.folder(), self.out.join("logs"));
        let _ = fs::create_dir_all(&logs);
        for node in folder.network().nodes() {
            let _ = fs::rename(folder.log(node), logs.join(format!("{node}.log")));
        }
        let _ = fs::remove_dir_all(self.out.join(NODES_FOLDER));
    }
}
