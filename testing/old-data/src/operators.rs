//! What operators and governors do with `tess`, of any release.

use std::fs;
use std::path::PathBuf;
use std::process::Command;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result};
use serde_json::Value;
use tess_cluster::{Cluster, Fault};
use tess_protocol::{Addresses, NodeId, SubnetId};

use crate::run;

const TIMEOUT: Duration = Duration::from_secs(90);

/// The keys that sign every order of an archive whose network has several governors.
pub const TWO_GOVERNORS: [&str; 2] = ["network/operator.key", "second/operator.key"];

/// A release's `tess`, run in an archive's root.
pub struct Operators {
    pub tess: PathBuf,
    pub root: PathBuf,
}

impl Operators {
    pub fn command(&self, words: &str) -> Command {
        let mut tess = Command::new(&self.tess);
        tess.current_dir(&self.root).args(words.split(' '));
        tess.env("TESS_DIR", self.root.join("network")).env("TESS_TIMEOUT", TIMEOUT.as_secs().to_string());
        tess
    }

    pub fn run(&self, words: &str) -> Result<String> {
        run(&mut self.command(words))
    }

    /// One string of the command's result.
    pub fn field(&self, words: &str, name: &str) -> Result<String> {
        let result: Value = serde_json::from_str(&self.run(&format!("{words} --json"))?)?;
        Ok(result[name].as_str().with_context(|| format!("{result} has no `{name}`"))?.into())
    }

    pub fn order(&self, proposal: &str, keys: &[&str]) -> Result<()> {
        self.run(&format!("govern propose {proposal}"))?;
        for key in keys {
            self.run(&format!("govern sign order.json --key {key}"))?;
        }
        self.run("govern submit order.json")?;
        Ok(fs::remove_file(self.root.join("order.json"))?)
    }

    /// Holds the ceremony of a subnet of four. Returns the file of its result, relative to the root.
    pub fn reshare(&self, subnet: SubnetId) -> Result<String> {
        let attend = |seat| {
            self.field(&format!("reshare --wait 60 --config network/nodes/{subnet}.{seat}/node.toml"), "file")
        };
        thread::scope(|scope| {
            let members = [0, 1, 2, 3].map(|seat| scope.spawn(move || attend(seat)));
            members.into_iter().try_fold(String::new(), |_, it| it.join().expect("it does not panic"))
        })
    }

    /// Kills the member, and gives its seat, its folder and its addresses to a newcomer.
    pub fn replace(&self, cluster: &Cluster, node: NodeId, keys: &[&str]) -> Result<()> {
        let NodeId { subnet, index } = node;
        cluster.apply(subnet, [index].into_iter().collect(), Fault::Kill)?;
        cluster.settle();
        let (home, config) = (format!("network/nodes/{node}"), cluster.folder().config_file(node));
        let settings = fs::read(&config)?;
        fs::remove_dir_all(self.root.join(&home))?;

        let Addresses { peer, api } = &cluster.network().member(node).context("no such seat")?.addresses;
        let keygen =
            format!("keygen --dir {home} --name new-{index} --subnet {subnet} --peer {peer} --api {api}");
        fs::write(self.root.join("entry.toml"), self.run(&keygen)?)?;
        fs::write(config, settings)?;
        self.order(&format!("members --subnet {subnet} --seat {index}=entry.toml"), keys)?;
        self.run(&format!("govern activate {}", self.reshare(subnet)?))?;
        cluster.apply(subnet, [index].into_iter().collect(), Fault::Start)?;
        cluster.wait_ready(TIMEOUT, |_, _| ())
    }
}
