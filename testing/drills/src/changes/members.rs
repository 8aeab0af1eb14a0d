//! Replacing members, and bringing back those whose machines are lost.

use std::fs;
use std::ops::Range;
use std::path::{self, PathBuf};
use std::process::Command;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use gatehouse_onsale::record::Entry;
use gatehouse_onsale::{Record, Report, Stage};
use tess_cluster::{Fault, Folder};
use tess_protocol::{Addresses, NodeId, NodeIndex, NodeSet, SubnetId};

use super::added_subnet::AddedSubnet;
use super::governors::{self, FOUNDER, order};
use super::{add_longest_waits, all_at_once, output_of, sale, tess, tess_in, wait_for};
use crate::nodes::{SUBNET, eventually, node};
use crate::{Drill, Figures};

const ADDED_WAIT_MS_MAX: f64 = 500.0;
/// A handover is compared with this long a span before it, in which no ceremony runs and the same nodes are dead.
const USUAL_SPAN_US: u64 = 2_000_000;
/// Calls that are due this long before an activation may still be under way at the handover.
const LEAD_US: u64 = 1_000_000;

/// A governor is replaced, and subnet 1 renews its shares. Subnet 0 replaces f dead members, and then the others f at a time, each of
/// which runs until it has lost its seat. Last a subnet is added, whose nodes begin by knowing only the retired keys.
pub(super) fn replace_all(drill: &Drill, figures: &mut Figures) -> Result<()> {
    let (mut handovers, mut added) = (Vec::new(), None);
    let report = sale(drill, 90, figures, |stage @ Stage { cluster, .. }, clock, figures| {
        let (folder, subnet) = (cluster.folder(), &cluster.network().subnets[0]);
        let signers = governors::replace_one(folder)?;
        let seats = Vec::from_iter(subnet.everyone().iter());
        let groups = seats.chunks(subnet.faults()).map(|group| NodeSet::from_iter(group.iter().copied()));
        for (id, replaced) in
            [(SubnetId(1), NodeSet::EMPTY)].into_iter().chain(groups.map(|group| (SUBNET, group)))
        {
            if replaced.contains(NodeIndex(0)) {
                cluster.apply(id, replaced, Fault::Kill)?;
            }
            let result = reshare(folder, &signers, id, replaced)?;
            sleep(Duration::from_micros(drill.pick(USUAL_SPAN_US + LEAD_US, 0)));
            let from_us = clock.now_us().saturating_sub(LEAD_US);
            let epoch = activate(folder, &result)?;
            handovers.push((epoch, from_us..clock.now_us()));

            let began = Instant::now();
            cluster.apply(id, replaced, Fault::Kill)?;
            cluster.settle();
            replaced.iter().try_for_each(|index| seat_newcomer(folder, NodeId { subnet: id, index }))?;
            cluster.apply(id, replaced, Fault::Wipe)?;
            wait_for(
                cluster,
                cluster.network().nodes().filter(|node| node.subnet == id),
                "tess_epoch",
                epoch,
            )?;
            figures
                .add(format!("epoch {epoch}: all serve after"), began.elapsed().as_secs_f64(), "s")
                .in_full()
                .at_most(30.0);
        }
        added.insert(AddedSubnet::found(stage, &signers)?).buy(stage, figures)?;
        eventually("the erasure of old shares", || {
            cluster.network().nodes().try_fold(true, |all, node| Ok(all && folder.sets_of_shares(node)? == 1))
        })
    })?;
    drop(added);
    for (epoch, span_us) in handovers {
        let usual = longest_call_ms(drill, span_us.start.saturating_sub(USUAL_SPAN_US)..span_us.start)?;
        figures.add(format!("epoch {epoch}: longest call just before"), usual, "ms");
        figures
            .add(format!("epoch {epoch}: the handover adds"), longest_call_ms(drill, span_us)? - usual, "ms")
            .in_full()
            .at_most(ADDED_WAIT_MS_MAX);
    }
    figures.waits(&report, 2);
    add_longest_waits(&report, figures);
    Ok(())
}

fn longest_call_ms(drill: &Drill, span_us: Range<u64>) -> Result<f64> {
    let is_within = |entry: &Entry| entry.due_us().is_some_and(|due_us| span_us.contains(&due_us));
    let report = Report::of_those(&Record::within(&drill.out), is_within)?;
    let calls = report.ops.iter().filter(|(kind, op)| !kind.is_read() && op.count > 0);
    Ok(calls.map(|(_, op)| op.waits.max_ms.ms().unwrap_or(f64::INFINITY)).fold(0.0, f64::max))
}

/// After a resharing, f + 1 machines are lost with all their files, which leaves too few shares to sign. Their operators bring them back
/// from safe copies of the keys, and a backup that is some seconds old. Calls wait meanwhile, since there is no quorum.
pub(super) fn restore_lost_machines(drill: &Drill, figures: &mut Figures) -> Result<()> {
    sale(drill, 40, figures, |Stage { cluster, .. }, _, figures| {
        let (folder, subnet) = (cluster.folder(), &cluster.network().subnets[0]);
        let lost = Vec::from_iter((0..).map(node).take(subnet.faults() + 1));
        let members = || cluster.network().nodes().filter(|node| node.subnet == SUBNET);
        let shell = |node, line| {
            output_of(
                Command::new("sh")
                    .current_dir(folder.config_file(node).with_file_name("."))
                    .args(["-c", line]),
            )
        };

        let result = reshare(folder, &[FOUNDER], SUBNET, NodeSet::EMPTY)?;
        all_at_once(&lost, |node| shell(*node, "mkdir safe && cp -a identity.json keys safe"))?;
        let epoch = activate(folder, &result)?;
        wait_for(cluster, members(), "tess_epoch", epoch)?;
        tess(folder, ["backup", "backup", "--from", &folder.admin_address(node(0))?])?;
        sleep(Duration::from_secs(drill.pick(5, 1)));

        let (seats, began) = (NodeSet::from_iter(lost.iter().map(|node| node.index)), Instant::now());
        cluster.apply(SUBNET, seats, Fault::Kill)?;
        cluster.settle();
        all_at_once(&lost, |node| {
            shell(*node, "rm -r data identity.json keys && cp -a safe/* .")?;
            tess(folder, ["restore", "backup", &format!("--config={}", folder.config_file(*node).display())])
        })?;
        figures.add("the files are restored after", began.elapsed().as_secs_f64(), "s");
        let began = Instant::now();
        cluster.apply(SUBNET, seats, Fault::Start)?;
        wait_for(cluster, members(), "tess_epoch", epoch)?;
        figures
            .add("from their start, all serve after", began.elapsed().as_secs_f64(), "s")
            .in_full()
            .at_most(30.0);
        Ok(())
    })
    .map(drop)
}

/// Returns the new epoch.
fn activate(folder: &Folder, result: &str) -> Result<u64> {
    let said: serde_json::Value =
        serde_json::from_str(&tess(folder, ["govern", "activate", result, "--json"])?)?;
    said["epoch"].as_u64().context("the activation named no epoch")
}

/// Orders the change, holds the ceremony and returns its result's file. A newcomer has a folder of its own, and its leaver's addresses.
fn reshare(folder: &Folder, signers: &[&str], id: SubnetId, replaced: NodeSet) -> Result<String> {
    let (mut proposal, mut configs) = (vec!["members".into(), format!("--subnet={id}")], Vec::new());
    for node in folder.network().nodes().filter(|node| node.subnet == id) {
        let mut config = folder.config_file(node);
        if replaced.contains(node.index) {
            let Addresses { peer, api } = &folder.network().member(node).context("it is listed")?.addresses;
            let (home, words) = (
                newcomers_home(folder, node)?,
                format!("keygen --name=new-{node} --subnet={id} --peer={peer} --api={api}"),
            );
            fs::create_dir(&home)?;
            fs::write(home.join("entry.toml"), tess_in(&home, words.split(' '))?)?;
            proposal.push(format!("--seat={}={}", node.index, home.join("entry.toml").display()));
            fs::copy(std::mem::replace(&mut config, home.join("node.toml")), home.join("node.toml"))?;
        }
        configs.push(path::absolute(config)?);
    }
    order(folder, signers, &proposal)?;
    let said = all_at_once(&configs, |config| {
        tess(folder, ["reshare", "--wait=60", "--json", &format!("--config={}", config.display())])
    })?;
    let said: serde_json::Value = serde_json::from_str(&said[0])?;
    Ok(said["file"].as_str().context("the ceremony named no result")?.into())
}

fn newcomers_home(folder: &Folder, node: NodeId) -> Result<PathBuf> {
    Ok(path::absolute(folder.config_file(node).with_file_name(format!("../new-{node}")))?)
}

/// The launcher runs one node for each seat, so the newcomer's secrets take the place of its stopped leaver's.
fn seat_newcomer(folder: &Folder, node: NodeId) -> Result<()> {
    let (home, in_seat) =
        (newcomers_home(folder, node)?, |name| folder.config_file(node).with_file_name(name));
    fs::remove_dir_all(in_seat("keys"))?;
    Ok(["identity.json", "keys"]
        .into_iter()
        .try_for_each(|name| fs::rename(home.join(name), in_seat(name)))?)
}
