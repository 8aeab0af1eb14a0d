//! The network of a drill whose organiser and buyers are in `gatehouse/box-office/drill`.

use std::fs;
use std::path::{self, Path};
use std::process::Command;
use std::time::Duration;

use anyhow::{Result, ensure};
use serde::Serialize;
use serde_json::json;
use tess_cluster::{Binary, Cluster, Gateway, Options};

use crate::Drill;
use crate::nodes::TIMEOUT;
use crate::player::Player;

/// One subnet, its gateways with their default settings, and the process that plays all the people.
pub(crate) struct BoxOffice {
    pub(crate) cluster: Cluster,
    pub(crate) gateways: Vec<Gateway>,
    pub(crate) player: Player,
}

impl BoxOffice {
    /// Returns once the script has deployed its event.
    pub(crate) fn open(drill: &Drill, gateways: u8, script: &str, plan: &impl Serialize) -> Result<Self> {
        let (tess, out) = (path::absolute(Binary::Tess.build()?)?, path::absolute(&drill.out)?);
        let (nodes, rtt) = (drill.pick(13, 4), Duration::from_millis(drill.pick(30, 0)));
        let options = Options { nodes, rtt, gateways, ..Options::new(tess.clone()) };
        let cluster = Cluster::create(out.join("nodes"), options)?;
        cluster.wait_ready(TIMEOUT, |_, _| {})?;
        let gateways = Gateway::start_listed(&tess, cluster.folder(), TIMEOUT)?;
        let organiser = out.join("organiser");
        admit_organiser(&tess, &cluster, &organiser)?;

        let place = json!({
            "tess": tess,
            "dir": organiser,
            "out": out,
            "nodes": cluster.folder().path(),
            "node_pids": Vec::from_iter(cluster.network().nodes().filter_map(|node| cluster.pid(node))),
            "gateway_pids": Vec::from_iter(gateways.iter().filter_map(Gateway::pid)),
        });
        let mut command = Command::new("node");
        command.current_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join("../../gatehouse/box-office"));
        command.args(["--import", "tsx", script, &place.to_string(), &json!(plan).to_string()]);
        let mut player = Player::start(&mut command)?;
        player.wait_until_ready()?;
        Ok(Self { cluster, gateways, player })
    }
}

/// The organiser gets what any tenant does: the network file, and an admitted key.
fn admit_organiser(tess: &Path, cluster: &Cluster, organiser: &Path) -> Result<()> {
    let run = |dir: &Path, words: &[&str]| {
        let output = Command::new(tess).arg("--dir").arg(dir).args(words).output()?;
        ensure!(output.status.success(), "tess {}: {}", words[0], String::from_utf8_lossy(&output.stderr));
        Ok(String::from_utf8(output.stdout)?)
    };
    fs::create_dir_all(organiser)?;
    fs::copy(cluster.folder().network_file(), organiser.join("network.json"))?;
    let owner = run(organiser, &["whoami"])?;
    run(cluster.folder().path(), &["admit", "1", "--name=festival", "--owner", owner.trim()]).map(drop)
}
