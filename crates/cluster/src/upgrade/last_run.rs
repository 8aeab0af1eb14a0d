//! Runs nodes under the releases that wrote their folders, until they have stopped for an upgrade.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::{Duration, Instant, UNIX_EPOCH};
use std::{fs, thread};

use anyhow::Result;
use tess_node::{Config, ControlMessage, Listen};
use tess_protocol::NodeId;
use toml::Table;

use crate::probe::Probe;
use crate::supervisor::{self, Step, Supervised};
use crate::{Folder, Options};

const PROBE_INTERVAL: Duration = Duration::from_millis(200);
/// How long after the stop a quorum of each subnet must have reached it.
const QUORUM_TIMEOUT: Duration = Duration::from_secs(120);
/// How long the other nodes are waited for after that.
const STRAGGLER_TIMEOUT: Duration = Duration::from_secs(15);
const FIRST_WITH_RELEASES: u16 = 11;

/// `nodes` has the version that runs each. Whether they stopped is for their folders to say. Returns what to tell the user if not.
pub(super) fn run_to_stop(
    folder: &Folder,
    nodes: &BTreeMap<NodeId, u16>,
    target: u16,
    notice: Duration,
) -> Result<String> {
    let stop_at = (UNIX_EPOCH.elapsed()? + notice).as_secs();
    let mut running = BTreeMap::new();
    for (&node, &version) in nodes {
        // A node that has switched runs too, since one that missed the handover switches only on seeing such peers.
        let options = Options {
            stop_at: (version < target).then_some(stop_at),
            ..Options::new(folder.program(version))
        };
        let file = settings_file(folder, node);
        fs::write(&file, settings(folder.settings(node, &options)?, version)?)?;
        let kept = Supervised::new(node, folder.clone(), file, &options, ControlMessage::default())?;
        kept.order(Step::Start);
        running.insert(node, kept);
    }
    supervisor::settle(running.values());
    let late = await_stop(folder, &running, target, notice);
    let exit = running.values().find_map(|kept| kept.exits().pop());

    running.values().for_each(|kept| kept.order(Step::Stop));
    supervisor::settle(running.values());
    nodes.keys().try_for_each(|node| fs::remove_file(settings_file(folder, *node)))?;
    let late = late.map(|node| format!("See {}", folder.log(node).display()));
    Ok(exit.map(|exit| format!("Its {exit}")).or(late).unwrap_or_default())
}

/// Returns a node that still runs and has not stopped, if there is one.
fn await_stop(
    folder: &Folder,
    running: &BTreeMap<NodeId, Supervised>,
    target: u16,
    notice: Duration,
) -> Option<NodeId> {
    let has_ended = |node| {
        let status = folder.ask_status(node).and_then(Probe::status);
        status.is_ok_and(|it| it.has_stopped() || it.metric("tess_protocol_version") >= Some(target.into()))
    };
    let mut deadline = Instant::now() + notice + QUORUM_TIMEOUT;
    loop {
        let alive = running.iter().filter(|(_, kept)| kept.pid().is_some()).map(|(node, _)| *node);
        let (ended, late): (Vec<NodeId>, Vec<NodeId>) = alive.partition(|node| has_ended(*node));
        let is_needed = |node: &NodeId| {
            let peers = |nodes: &[NodeId]| nodes.iter().filter(|it| it.subnet == node.subnet).count();
            (peers(&ended) + 1..=peers(&ended) + peers(&late)).contains(&folder.quorum(node.subnet))
        };
        if !late.iter().any(is_needed) {
            deadline = deadline.min(Instant::now() + STRAGGLER_TIMEOUT);
        }
        if late.is_empty() || Instant::now() >= deadline {
            return late.first().copied();
        }
        thread::sleep(PROBE_INTERVAL);
    }
}

/// These are apart from `node.toml`, so that a kill leaves no stop there.
fn settings_file(folder: &Folder, node: NodeId) -> PathBuf {
    folder.config_file(node).with_file_name("upgrade.toml")
}

/// A node refuses a setting that its release does not know.
fn settings(config: Config, version: u16) -> Result<String> {
    let Listen { peer, api, .. } = &config.listen;
    let mut table = Table::try_from(&config)?;
    table.retain(|name, _| {
        ["network", "identity", "data", "module_cache", "stop_at"].contains(&name)
            || name == "releases" && version >= FIRST_WITH_RELEASES
    });
    table.insert("listen".into(), Table::try_from(BTreeMap::from([("peer", peer), ("api", api)]))?.into());
    Ok(toml::to_string(&table)?)
}
