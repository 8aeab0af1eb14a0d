//! Signals belong to the whole process, so the test starts itself again.

use std::cell::Cell;
use std::process::Command;
use std::sync::Arc;
use std::time::Duration;
use std::{env, fs, thread};

use anyhow::Result;
use rustix::process::{Signal, getpid, kill_process};
use tess_disk::Disk;
use tess_node::{Args, Build, Opened};
use tess_protocol::api::Status;
use tess_protocol::{NodeId, Time};
use tess_replica::{Core, Effect, Input};

use crate::rig::{Net, TIMEOUT, id};

const CHILDS_CONFIG: &str = "TESS_TEST_CONFIG";

struct Lives(Cell<u32>);

impl Build for Lives {
    fn open(&self, _: tess_replica::Config, _: Arc<dyn Disk>, now: Time) -> Result<Opened> {
        let is_first = self.0.replace(self.0.get() + 1) == 0;
        Ok((Box::new(Life { is_first, ends: now + TIMEOUT }), Vec::new()))
    }
}

/// The first gets SIGTERM just as it asks to start again.
struct Life {
    is_first: bool,
    ends: Time,
}

impl Core for Life {
    fn handle(&mut self, _: Time, _: Input) {}

    fn poll(&mut self, now: Time) -> Vec<Effect> {
        if self.is_first {
            kill_process(getpid(), Signal::TERM).unwrap();
            // Another thread may be the one to handle it.
            thread::sleep(Duration::from_millis(20));
            return vec![Effect::Restart];
        }
        Vec::from_iter((now >= self.ends).then(|| Effect::Halt("the signal was lost".into())))
    }

    fn deadline(&self) -> Time {
        self.ends
    }

    fn ready_for(&self, _: NodeId) -> Time {
        Time(0)
    }

    fn status(&self, _: Time) -> Status {
        unreachable!("nobody asks")
    }
}

/// Bug 201. It was lost about one time in two.
#[test]
fn a_sigterm_between_two_lives_stops_the_node() {
    if let Some(config) = env::var_os(CHILDS_CONFIG) {
        let args = Args { config: config.into(), supervised: false, check: false };
        return tess_node::run_build(&args, &Lives(Cell::new(0))).unwrap();
    }
    let net = Net::new();
    let config = net.dir.path().join("node.toml");
    fs::write(&config, toml::to_string(&net.config(id(0, 0))).unwrap()).unwrap();
    for _ in 0..16 {
        let name = "signals::a_sigterm_between_two_lives_stops_the_node";
        let mut child = Command::new(env::current_exe().unwrap());

        let output =
            child.args(["--exact", "--nocapture", name]).env(CHILDS_CONFIG, &config).output().unwrap();

        let said = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        assert!(output.status.success() && said.contains("stopped cleanly"), "{said}");
    }
}
