//! All that the machines must agree on, but for the time: a network's folder, with `plan.json` in it.

use std::collections::BTreeSet;
use std::fs;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use tess_cluster::{ApiTls, Fault, Folder, Options, Pace, Scheduled};

use crate::buyers::{Fleet, GATEWAYS_NAME, ListedGateways, Setup, issue_certificate};
use crate::sale::Part;
use crate::trace::{Line, Trace, World};
use crate::{Conditions, Script, Standard};

const PLAN_FILE: &str = "plan.json";
const TRACE_FILE: &str = "trace.jsonl";

#[derive(Clone, Debug, Serialize, Deserialize, clap::Args)]
pub struct Machines {
    /// The names or addresses of the machines that run nodes. Each gets an even share.
    #[arg(long, value_name = "NAME,...", value_delimiter = ',', required = true)]
    pub hosts: Vec<String>,
    /// Those of the machines that play the users. The first also checks and reports.
    #[arg(long, value_name = "NAME,...", value_delimiter = ',', required = true)]
    pub drivers: Vec<String>,
    /// Those of the machines that run gateways, which every buyer then knows. Without them each driver runs its own buyers' gateways.
    #[arg(long, value_name = "NAME,...", value_delimiter = ',', requires = "buyers")]
    #[serde(default)]
    pub gateway_hosts: Vec<String>,
    /// The first driver takes the results on this port. A host's nodes use three each of those after it.
    #[arg(long, default_value_t = 7099)]
    pub port: u16,
    /// Declares that someone will cut the hosts' power, and start them again, between these seconds of the sale.
    #[arg(long, value_name = "FROM..TO", value_parser = seconds)]
    pub power_cut: Option<Range<u64>>,
    /// The hosts that lose power, if not all do.
    #[arg(long, value_name = "NAME,...", value_delimiter = ',', requires = "power_cut")]
    pub cut_hosts: Vec<String>,
}

fn seconds(text: &str) -> Result<Range<u64>, &'static str> {
    let parse =
        |(from, to): (&str, &str)| Some(from.parse::<u32>().ok()?.into()..to.parse::<u32>().ok()?.into());
    text.split_once("..").and_then(parse).filter(|span| !span.is_empty()).ok_or("not a span such as 20..35")
}

pub struct Plan {
    pub(super) folder: Folder,
    pub(super) terms: Terms,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Terms {
    pub(super) machines: Machines,
    pub(super) world: World,
    pub(super) conditions: Conditions,
    pub(super) pace: Pace,
    /// If there is one, each driver plays its users as separate buyers, through gateways.
    pub(super) buyers: Option<Setup>,
    /// What to draw the trace from, unless the folder holds one.
    standard: Standard,
    /// The trace's own, so that a host need not read it. A declared power cut is not among them.
    pub(super) faults: Vec<Scheduled>,
    pub(super) end_us: u64,
}

impl Plan {
    /// Deals the keys of a new network. A plan that was in `dir` is replaced.
    pub fn write(
        dir: &Path,
        machines: Machines,
        standard: Standard,
        trace_file: Option<&Path>,
        conditions: Conditions,
        pace: Pace,
        buyers: Option<Setup>,
    ) -> Result<Self> {
        machines.validate()?;
        ensure!(
            conditions.link_mbit.is_none(),
            "`--link-mbit` works on one machine only; limit separate machines' links on those machines"
        );
        ensure!(
            conditions.sites.is_none() || machines.gateway_hosts.is_empty(),
            "`--gateway-hosts` have no sites; leave them out, and each driver runs gateways at every site"
        );
        let trace = trace_file.map_or_else(|| standard.trace(), Trace::read)?;
        let (world, scratch) = (trace.world, tempfile::tempdir()?);
        let first = Part { index: 0, count: machines.drivers.len() as u32 };
        let script = Script::prepare_for(first, conditions.with_memory_for(&world), trace, scratch.path())?;
        let script = script.with_needed_width();
        let (conditions, faults, end_us) = (script.conditions.clone(), script.faults.clone(), script.end_us);
        let cut_ends_in_time = machines.power_cut.as_ref().is_none_or(|cut| cut.end * 1_000_000 <= end_us);
        ensure!(cut_ends_in_time, "the power must be back before the trace ends");

        if Self::open(dir).is_ok() {
            fs::remove_dir_all(dir)?;
        }
        let (hosts, base_port) = (machines.hosts.clone(), machines.port + 1);
        let shape = Options { subnets: world.subnets, nodes: world.nodes, ..Options::new(PathBuf::new()) };
        let folder = Folder::create(dir, &Options { hosts, base_port, ..shape })?;
        if let Some(file) = trace_file {
            fs::copy(file, dir.join(TRACE_FILE))?;
        }
        let terms = Terms { machines, world, conditions, pace, buyers, standard, faults, end_us };
        fs::write(dir.join(PLAN_FILE), serde_json::to_vec(&terms)?)?;
        let plan = Self { folder, terms };
        if !plan.terms.machines.gateway_hosts.is_empty() {
            issue_certificate(GATEWAYS_NAME, &plan.gateways_tls())?;
        }
        ensure!(plan.nodes_a_host().0 > 0, "there are more hosts than nodes");
        Ok(plan)
    }

    pub fn open(dir: &Path) -> Result<Self> {
        let read = || anyhow::Ok(serde_json::from_slice(&fs::read(dir.join(PLAN_FILE))?)?);
        let terms = read().with_context(|| format!("there is no usable plan in {}", dir.display()))?;
        Ok(Self { folder: Folder::open(dir)?, terms })
    }

    /// The fewest and the most.
    pub fn nodes_a_host(&self) -> (usize, usize) {
        let (nodes, hosts) = (self.folder.network().nodes().count(), self.terms.machines.hosts.len());
        (nodes / hosts, nodes.div_ceil(hosts))
    }

    pub(super) fn gateways_a_host(&self) -> usize {
        self.terms.buyers.as_ref().and_then(|setup| setup.gateways).unwrap_or(1)
    }

    pub(super) fn gateways_tls(&self) -> ApiTls {
        let [certificate, key] = ["gateways.pem", "gateways.key"].map(|name| self.folder.path().join(name));
        ApiTls { certificate, key }
    }

    /// Those on the gateway hosts, if there are any.
    pub(super) fn listed_gateways(&self) -> Result<Option<ListedGateways>> {
        let of_hosts = self
            .terms
            .machines
            .gateway_hosts
            .iter()
            .map(|host| Fleet::addresses_on(host, self.gateways_a_host()));
        let (addresses, certificate) =
            (of_hosts.collect::<Result<Vec<_>>>()?.concat(), self.gateways_tls().certificate);
        Ok((!addresses.is_empty()).then_some(ListedGateways { addresses, certificate, are_remote: true }))
    }

    /// As the drivers see it, with the declared power cut.
    pub(super) fn trace(&self) -> Result<Trace> {
        let file = self.folder.path().join(TRACE_FILE);
        let trace = if file.exists() { Trace::read(&file)? } else { self.terms.standard.trace()? };
        Ok(trace.with(self.power_cut().into_iter().map(Line::Fault)))
    }

    fn power_cut(&self) -> Vec<Scheduled> {
        let Machines { power_cut: Some(cut), hosts, cut_hosts, .. } = &self.terms.machines else {
            return Vec::new();
        };
        let hosts = if cut_hosts.is_empty() { hosts } else { cut_hosts };
        let dark: BTreeSet<_> = hosts.iter().flat_map(|host| self.folder.nodes_on(host)).collect();
        let mut lines = Vec::new();
        for (second, fault) in [(cut.start, Fault::PowerOff), (cut.end, Fault::Start)] {
            for subnet in self.folder.network().subnet_ids() {
                let nodes = dark.iter().filter(|node| node.subnet == subnet).map(|node| node.index.0);
                lines.push(Scheduled { at_us: second * 1_000_000, subnet, nodes: nodes.collect(), fault });
            }
        }
        lines.retain(|line| !line.nodes.is_empty());
        lines
    }

    pub(super) fn check_start(&self, start: Option<SystemTime>) -> Result<()> {
        let is_needed = self.terms.machines.power_cut.is_some();
        ensure!(start.is_some() || !is_needed, "a plan with a power cut needs `--start`");
        Ok(())
    }

    pub(super) fn end(&self, start: SystemTime) -> SystemTime {
        start + Duration::from_micros(self.terms.end_us)
    }

    /// Where the results go.
    pub(super) fn first_driver(&self) -> (&str, u16) {
        (&self.terms.machines.drivers[0], self.terms.machines.port)
    }
}

impl Machines {
    fn validate(&self) -> Result<()> {
        let gateway_hosts = Some(&self.gateway_hosts).filter(|names| !names.is_empty());
        for names in [&self.hosts, &self.drivers].into_iter().chain(gateway_hosts) {
            let distinct: BTreeSet<_> = names.iter().collect();
            ensure!(!names.is_empty() && distinct.len() == names.len(), "name each machine once: {names:?}");
        }
        ensure!(self.cut_hosts.iter().all(|host| self.hosts.contains(host)), "only hosts can lose power");
        ensure!(self.port < u16::MAX, "there are no ports after {}", self.port);
        Ok(())
    }
}
