//! A new cluster of etcd, as processes.

use std::fs::{self, File};
use std::path::Path;
use std::process::{Child, Command};
use std::time::Duration;

use anyhow::{Context, Result, ensure};

use crate::MEMBERS;

/// Without these, each of the 13 sizes its scheduler for all the cores, and collects garbage four times as often.
const TUNING: [(&str, &str); 2] = [("GOGC", "400"), ("GOMAXPROCS", "4")];
/// A busy etcd logs a warning for every slow call, which would slow it further; and without the pre-vote one
/// member that is starved of time can unseat the leader.
const FLAGS: [&str; 3] = ["--logger=zap", "--log-level=error", "--pre-vote"];

/// Dropping it kills them.
pub(super) struct Members {
    pub(super) client_addresses: Vec<String>,
    processes: Vec<Child>,
}

impl Members {
    pub(super) fn start(program: &Path, dir: &Path) -> Result<Self> {
        // Its own loopback addresses, so that etcd's usual ports are free.
        let net = format!("127.{}.{}", fastrand::u8(1..255), fastrand::u8(..));
        let peer_url = |member| format!("http://{net}.{member}:2380");
        let everyone: Vec<_> = (1..=MEMBERS).map(|member| format!("{member}={}", peer_url(member))).collect();
        let mut members = Self { client_addresses: Vec::new(), processes: Vec::new() };
        fs::create_dir_all(dir)?;
        for member in 1..=MEMBERS {
            let (client, log) =
                (format!("{net}.{member}:2379"), File::create(dir.join(format!("{member}.log")))?);
            // It dies with this thread, however that ends.
            let mut command = Command::new("setpriv");
            command.args(["--pdeathsig", "KILL"]).arg(program).args(FLAGS).envs(TUNING);
            command.arg("--data-dir").arg(dir.join(member.to_string())).args([
                format!("--name={member}"),
                format!("--initial-cluster={}", everyone.join(",")),
                format!("--listen-peer-urls={}", peer_url(member)),
                format!("--initial-advertise-peer-urls={}", peer_url(member)),
                format!("--listen-client-urls=http://{client}"),
                format!("--advertise-client-urls=http://{client}"),
            ]);
            let process = command.stdout(log.try_clone()?).stderr(log).spawn();
            members.processes.push(process.context("cannot start etcd through `setpriv`")?);
            members.client_addresses.push(client);
        }
        Ok(members)
    }

    pub(super) fn cpu(&self) -> Duration {
        self.processes.iter().filter_map(|process| tess_cluster::process_cpu(process.id())).sum()
    }

    pub(super) fn check_alive(&mut self) -> Result<()> {
        for (process, member) in self.processes.iter_mut().zip(1..) {
            ensure!(process.try_wait()?.is_none(), "etcd's member {member} has exited; see {member}.log");
        }
        Ok(())
    }
}

impl Drop for Members {
    fn drop(&mut self) {
        self.processes.iter_mut().for_each(|process| drop(process.kill()));
        self.processes.iter_mut().for_each(|process| drop(process.wait()));
    }
}
