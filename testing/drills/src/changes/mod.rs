//! In mid-sale, the governors replace every member of a subnet, or move the network to another release. All orders go through `tess`.

use std::ffi::OsStr;
use std::fs;
use std::os::unix::fs::symlink;
use std::path::{self, Path, PathBuf};
use std::process::Command;
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use gatehouse_onsale::report::Report;
use tess_cluster::{Binary, Cluster, Fault, Folder};
use tess_protocol::api::Phase;
use tess_protocol::{Addresses, Epoch, NodeId, NodeIndex, NodeSet, PROTOCOL_VERSION, SubnetId};

use crate::nodes::{eventually, node, strike};
use crate::{Drill, Figures};

const WAIT_MS_MAX: f64 = 2_500.0;
const NEXT_VERSION: u16 = PROTOCOL_VERSION + 1;

type Scenario = fn(&Drill, &mut Figures) -> Result<()>;

pub(crate) fn run(drill: &Drill) -> Result<Figures> {
    let mut all = drill.figures();
    for (name, scenario) in drill.chosen::<Scenario>(&[("members", members), ("release", release)])? {
        let mut figures = drill.figures();
        scenario(&drill.act(name), &mut figures)?;
        all.include(name, figures);
    }
    Ok(all)
}

/// Subnet 1 renews its shares. Subnet 0 replaces f dead members, and then the others f at a time, each of which runs until it has lost its seat.
fn members(drill: &Drill, figures: &mut Figures) -> Result<()> {
    let report = sale(drill, 90, figures, |cluster, figures| {
        let (folder, subnet) = (cluster.folder(), &cluster.network().subnets[0]);
        let seats = Vec::from_iter(subnet.everyone().iter());
        let groups = seats.chunks(subnet.faults()).map(|group| NodeSet::from_iter(group.iter().copied()));
        let steps =
            [(SubnetId(1), NodeSet::EMPTY)].into_iter().chain(groups.map(|group| (SubnetId(0), group)));
        for (epoch, (id, replaced)) in (1..).map(Epoch).zip(steps) {
            if replaced.contains(NodeIndex(0)) {
                cluster.apply(id, replaced, Fault::Kill)?;
            }
            reshare(folder, id, replaced)?;
            let began = Instant::now();
            cluster.apply(id, replaced, Fault::Kill)?;
            cluster.settle();
            replaced.iter().try_for_each(|index| seat_newcomer(folder, NodeId { subnet: id, index }))?;
            cluster.apply(id, replaced, Fault::Wipe)?;
            wait_for(
                cluster,
                cluster.network().nodes().filter(|node| node.subnet == id),
                "tess_epoch",
                epoch.0.into(),
            )?;
            figures
                .add(format!("epoch {epoch}: all serve after"), began.elapsed().as_secs_f64(), "s")
                .in_full()
                .at_most(30.0);
        }
        eventually("the erasure of old shares", || {
            cluster.network().nodes().try_fold(true, |all, node| Ok(all && folder.sets_of_shares(node)? == 1))
        })
    })?;
    figures.waits(&report, 2);
    Ok(())
}

/// Orders the change, holds the ceremony and activates its result. A newcomer has a folder of its own, and its leaver's addresses.
fn reshare(folder: &Folder, id: SubnetId, replaced: NodeSet) -> Result<()> {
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
    order(folder, proposal)?;
    thread::scope(|scope| {
        let take_part = |config: &PathBuf| {
            tess(folder, ["reshare", "--wait=60", "--json", &format!("--config={}", config.display())])
        };
        let members = Vec::from_iter(configs.iter().map(|config| scope.spawn(move || take_part(config))));
        let said = members
            .into_iter()
            .map(|member| member.join().expect("it does not panic"))
            .collect::<Result<Vec<_>>>()?;
        let said: serde_json::Value = serde_json::from_str(&said[0])?;
        tess(folder, ["govern", "activate", said["file"].as_str().context("the ceremony named no result")?])
            .map(drop)
    })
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

/// One node is down during the switch. Afterwards it starts the old release, and so does one that has switched.
fn release(drill: &Drill, figures: &mut Figures) -> Result<()> {
    let report = sale(drill, 40, figures, |cluster, figures| {
        let folder = cluster.folder();
        strike(cluster, 1, Fault::Kill)?;
        order(folder, ["release".into(), NEXT_VERSION.to_string()])?;
        let refuses =
            |words: &[&str]| tess(folder, words).is_err_and(|why| why.to_string().contains("Yet to stage"));
        ensure!(refuses(&["govern", "activate", "--quorum"]), "a release that nobody has was not refused");
        fs::create_dir_all(folder.releases())?;
        symlink(
            Binary::Rogue.build()?.canonicalize()?,
            folder.releases().join(format!("tess-protocol-{NEXT_VERSION}")),
        )?;
        let others = || cluster.network().nodes().filter(|other| *other != node(1));
        wait_for(cluster, others(), &format!(r#"tess_release_staged{{version="{NEXT_VERSION}"}}"#), 1)?;
        let status = tess(folder, ["status"])?;
        ensure!(
            status.contains(&format!("Yet to stage tess-protocol-{NEXT_VERSION}: 0.1\n")),
            "the status is {status}"
        );
        ensure!(refuses(&["govern", "activate"]), "the node that is down was not waited for");

        sleep(Duration::from_secs(drill.pick(10, 0)));
        tess(folder, ["govern", "activate", "--quorum"])?;
        wait_for(cluster, others(), "tess_protocol_version", NEXT_VERSION.into())?;
        for (name, index, seconds_max) in [("that was down", 1, 30.0), ("that restarts", 2, 10.0)] {
            strike(cluster, index, Fault::Kill)?;
            let began = Instant::now();
            strike(cluster, index, Fault::Start)?;
            wait_for(cluster, [node(index)].into_iter(), "tess_protocol_version", NEXT_VERSION.into())?;
            figures
                .add(format!("the node {name} serves after"), began.elapsed().as_secs_f64(), "s")
                .in_full()
                .at_most(seconds_max);
        }
        Ok(())
    })?;
    for (kind, op) in report.ops.iter().filter(|(_, op)| op.count > 0) {
        let longest = op.waits.max_ms.ms().unwrap_or(f64::INFINITY);
        figures.add(format!("{}: longest wait", kind.name()), longest, "ms").in_full().at_most(WAIT_MS_MAX);
    }
    Ok(())
}

fn sale(
    drill: &Drill,
    seconds: u64,
    figures: &mut Figures,
    change: impl FnOnce(&Cluster, &mut Figures) -> Result<()> + Send,
) -> Result<Report> {
    [Binary::Tess, Binary::Rogue].into_iter().try_for_each(|binary| binary.build().map(drop))?;
    let seconds = drill.pick(seconds, 15);
    let (script, stage) = drill.stage(drill.standard(2, seconds).trace()?, |_| {})?;
    stage.play(&script, &drill.sale_options(), |clock| {
        sleep(clock.instant(1_000_000).saturating_duration_since(Instant::now()));
        change(&stage.cluster, figures)?;
        figures
            .add("all changes are made after", clock.now_us() as f64 / 1e6, "s")
            .in_full()
            .at_most(seconds as f64);
        Ok(())
    })?;
    drill.conclude(stage, figures)
}

/// Until each of these nodes has served with that value of a metric.
fn wait_for(
    cluster: &Cluster,
    mut nodes: impl Iterator<Item = NodeId>,
    metric: &str,
    value: u64,
) -> Result<()> {
    cluster.settle();
    nodes.try_for_each(|node| {
        eventually(&format!("node {node} serving with {metric} at {value}"), || {
            Ok(cluster
                .status(node)
                .is_ok_and(|it| it.phase == Phase::Serving && it.metric(metric) == Some(value)))
        })
    })
}

fn order(folder: &Folder, proposal: impl IntoIterator<Item = String>) -> Result<()> {
    tess(folder, ["govern".into(), "propose".into()].into_iter().chain(proposal))?;
    tess(folder, ["govern", "sign", "order.json"])?;
    tess(folder, ["govern", "submit", "order.json"])?;
    Ok(fs::remove_file(folder.path().join("order.json"))?)
}

fn tess(folder: &Folder, words: impl IntoIterator<Item = impl AsRef<OsStr>>) -> Result<String> {
    tess_in(folder.path(), words)
}

fn tess_in(folder: &Path, words: impl IntoIterator<Item = impl AsRef<OsStr>>) -> Result<String> {
    let mut tess = Command::new(Binary::Tess.build()?.canonicalize()?);
    let output =
        tess.current_dir(folder).args(words).args(["--dir", "."]).output().context("cannot run tess")?;
    ensure!(output.status.success(), "{tess:?} failed: {}", String::from_utf8_lossy(&output.stderr));
    Ok(String::from_utf8(output.stdout)?)
}
