//! Founds a network as its operators would: a `tess keygen` and a `tess ceremony` for each node, each in a folder
//! of its own.

use std::fs;
use std::path::Path;
use std::process::{Child, Command, Stdio};

use anyhow::{Context, Result, ensure};
use tess_protocol::{Addresses, Identity, NodeId};

use crate::folder::{IDENTITY_FILE, NETWORK_FILE};

/// They all start at once, so a participant that is later than this has failed.
const WAIT_SECONDS: &str = "120";

/// Leaves in `path` what dealing would. The ceremony numbers the nodes, so their addresses come in no order.
pub(crate) fn hold(tess: &Path, path: &Path, places: &[(NodeId, Addresses)]) -> Result<()> {
    let start = |dir: &Path, words: &[&str]| {
        let mut command = Command::new(tess);
        command.current_dir(path).args(words).arg("--dir").arg(dir);
        command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().context("cannot start tess")
    };
    let home = |place: &NodeId| path.join("nodes").join(format!("guest-{place}"));

    fs::create_dir_all(path)?;
    let mut roster = finish(start(path, &["keygen", "--operator"])?)?;
    for (place, Addresses { peer, api }) in places {
        let (name, subnet) = (format!("guest-{place}"), place.subnet.to_string());
        let words = ["keygen", "--name", &name, "--subnet", &subnet, "--peer", peer, "--api", api];
        roster += &finish(start(&home(place), &words)?)?;
    }
    fs::write(path.join("roster.toml"), roster)?;

    let attend =
        |(place, _): &(NodeId, _)| start(&home(place), &["ceremony", "roster.toml", "--wait", WAIT_SECONDS]);
    let guests: Vec<_> = places.iter().map(attend).collect();
    // All are waited for before any failure counts, so that none is left running.
    let endings: Vec<_> = guests.into_iter().map(|guest| finish(guest?)).collect();
    endings.into_iter().try_for_each(|ending| ending.map(drop))?;

    let mut files = Vec::new();
    for home in places.iter().map(|(place, _)| home(place)) {
        let Identity { node, .. } = serde_json::from_slice(&fs::read(home.join(IDENTITY_FILE))?)?;
        files.push(fs::read(home.join(NETWORK_FILE))?);
        fs::remove_file(home.join(NETWORK_FILE))?;
        fs::rename(&home, home.with_file_name(node.to_string()))?;
    }
    files.dedup();
    ensure!(files.len() == 1, "the participants ended with different network files");
    Ok(fs::write(path.join(NETWORK_FILE), &files[0])?)
}

fn finish(child: Child) -> Result<String> {
    let output = child.wait_with_output()?;
    ensure!(output.status.success(), "tess failed: {}", String::from_utf8_lossy(&output.stderr));
    Ok(String::from_utf8(output.stdout)?)
}
