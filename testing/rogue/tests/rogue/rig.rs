use std::ops::Deref;
use std::time::{Duration, Instant};
use std::{fs, thread};

use tempfile::TempDir;
use tess_cluster::{Cluster, Fault, Options};
use tess_protocol::{Height, NodeId, NodeIndex, SubnetId};

/// Only ever waited out by a test that is failing.
pub(crate) const TIMEOUT: Duration = Duration::from_secs(120);

pub(crate) fn options() -> Options {
    let mut options = Options::new(env!("CARGO_BIN_EXE_tess-rogue"));
    options.pace.idle_ms = Some(50);
    options
}

pub(crate) fn node(index: u8) -> NodeId {
    NodeId { subnet: SubnetId(0), index: NodeIndex(index) }
}

pub(crate) fn eventually(mut happened: impl FnMut() -> bool) {
    let began = Instant::now();
    while !happened() {
        assert!(began.elapsed() < TIMEOUT, "it never happened");
        thread::sleep(Duration::from_millis(10));
    }
}

/// The letter that `ps` would show, if the process exists.
pub(crate) fn process_state(pid: u32) -> Option<char> {
    fs::read_to_string(format!("/proc/{pid}/stat")).ok()?.rsplit_once(") ")?.1.chars().next()
}

/// Nodes that make empty blocks quickly.
pub(crate) struct Net {
    pub(crate) cluster: Cluster,
    pub(crate) dir: TempDir,
}

impl Net {
    pub(crate) fn serving() -> Self {
        Self::of(4)
    }

    pub(crate) fn of(nodes: u8) -> Self {
        let dir = TempDir::new().unwrap();
        let net = Self { cluster: Cluster::create(&dir, Options { nodes, ..options() }).unwrap(), dir };
        net.wait_ready(TIMEOUT, |_, _| ()).unwrap();
        net
    }

    pub(crate) fn suffer(&self, nodes: &[u8], fault: Fault) {
        self.apply(SubnetId(0), nodes.iter().copied().map(NodeIndex).collect(), fault).unwrap();
        self.settle();
    }

    pub(crate) fn finalized(&self, index: u8) -> Height {
        self.status(node(index)).map_or(Height::GENESIS, |status| status.finalized)
    }

    pub(crate) fn await_height(&self, index: u8, height: Height) {
        eventually(|| self.finalized(index) >= height);
    }
}

impl Deref for Net {
    type Target = Cluster;

    fn deref(&self) -> &Cluster {
        &self.cluster
    }
}
