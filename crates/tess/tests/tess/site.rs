//! A small network in a desk's `.tess`, with a counter on it, as an operator and a tenant would set it up.

use std::fs;
use std::ops::Deref;
use std::process::{Child, Command, Stdio};
use std::sync::atomic::{AtomicU16, Ordering};

use serde_json::{Value, json};
use tess_client::{ConnectionPool, Upstream, Verifier};
use tess_cluster::{Cluster, Fault, Options};
use tess_protocol::{Addresses, NodeIndex, SubnetId};

use crate::desk::{Desk, signal};
use crate::net::{PROBE, Room, SUBNET, TESS, TIMEOUT, node, room};

pub(crate) struct Site {
    pub(crate) cluster: Cluster,
    desk: Desk,
    _room: Room,
}

/// A process that is killed when this is dropped.
pub(crate) struct Leashed(pub(crate) Child);

pub(crate) fn options() -> Options {
    let mut options = Options { admin: true, ..Options::new(TESS) };
    options.pace.idle_ms = Some(100);
    options
}

impl Site {
    pub(crate) async fn new(options: Options) -> Self {
        let (_room, desk) = (room().await, Desk::new());
        fs::write(desk.path("probe.wasm"), &*PROBE).unwrap();
        let cluster = Cluster::create(desk.path(".tess"), options).unwrap();
        cluster.wait_ready(TIMEOUT, |_, _| {}).unwrap();
        Self { cluster, desk, _room }
    }

    pub(crate) async fn with_counter(options: Options) -> Self {
        let site = Self::new(options).await;
        site.expect(&format!("admit 1 --name test --owner {}", site.whoami()), 0, "Tenant 1, test,");
        site.json("deploy probe.wasm --name counter");
        site
    }

    pub(crate) fn pool(&self) -> ConnectionPool {
        let verifier = Verifier::new(self.cluster.network().clone()).unwrap();
        let options = tess_client::Options { timeout: TIMEOUT, ..Default::default() };
        ConnectionPool::with_upstream(verifier.into(), &Upstream::AllReplicas, options)
    }

    pub(crate) fn whoami(&self) -> String {
        self.json("whoami")["key"].as_str().unwrap().into()
    }

    /// Returns the sum.
    pub(crate) fn add(&self, amount: u64) -> Value {
        self.json(&format!("call counter add {amount}"))["value"].take()
    }

    /// Interrupts a `tess call` that waits for subnet 1, which is paused meanwhile. Returns the command that sends it again.
    /// Its reply is 5, as a `u64`.
    pub(crate) fn interrupted_call(&self) -> String {
        self.interrupted_call_and(|_| {})
    }

    /// The same. `meanwhile` runs before the other subnet can answer.
    pub(crate) fn interrupted_call_and(&self, meanwhile: impl FnOnce(&str)) -> String {
        let apply = |fault| {
            self.cluster.apply(SubnetId(1), self.cluster.network().subnets[1].everyone(), fault).unwrap();
            self.cluster.settle();
        };
        let then = hex::encode(probe::script(&[probe::Op::Reply(5u64.to_le_bytes().into())]));
        let to = json!({ "subnet": 1, "tenant": 1, "number": 1 });
        let ops = json!([{ "Forward": { "to": to, "method": "add", "args": "", "tag": 0, "then": then } }]);
        let client = fs::read_dir(self.path(".tess/client")).unwrap().flatten().find(|it| it.path().is_dir());
        let kept = || fs::read_dir(client.as_ref().unwrap().path().join("calls")).unwrap().count();
        assert_eq!(kept(), 0, "a call that has ended is still kept");

        apply(Fault::Pause);
        let mut call = self.command(&format!("call 0.1.1 run {ops}")).stderr(Stdio::piped()).spawn().unwrap();
        while kept() == 0 {
            assert!(call.try_wait().unwrap().is_none(), "it ended before its call was kept");
            std::thread::sleep(std::time::Duration::from_millis(20));
        }
        signal(&call, "INT");
        let output = call.wait_with_output().unwrap();
        let said = String::from_utf8(output.stderr).unwrap();
        assert_eq!(output.status.code(), Some(4), "{said}");
        let resend = &said[said.find("resend ").unwrap()..][.."resend ".len() + 16];
        meanwhile(resend);
        apply(Fault::Resume);
        resend.into()
    }

    pub(crate) fn addresses(&self, index: u8) -> &Addresses {
        &self.cluster.network().member(node(index)).unwrap().addresses
    }

    pub(crate) fn admin(&self, index: u8) -> String {
        self.cluster.folder().admin_address(node(index)).unwrap()
    }

    /// On this network's own loopback address, where nothing else will take it. The port is above those of its nodes, and below
    /// those that the system gives out.
    pub(crate) fn free_address(&self) -> String {
        static NEXT_PORT: AtomicU16 = AtomicU16::new(17_000);
        let (host, _) = self.addresses(0).api.rsplit_once(':').unwrap();
        format!("{host}:{}", NEXT_PORT.fetch_add(1, Ordering::Relaxed))
    }

    /// From node 0.0.
    pub(crate) fn back_up(&self, folder: &str) {
        self.json(&format!("backup {folder} --from {}", self.admin(0)));
    }

    /// Kills these nodes, and gives them the backup in place of their data folders.
    pub(crate) fn restore(&self, nodes: &[u8], backup: &str) {
        self.suffer(nodes, Fault::Kill);
        for index in nodes {
            fs::remove_dir_all(self.cluster.folder().data(node(*index))).unwrap();
            self.json(&format!("restore {backup} --config .tess/nodes/0.{index}/node.toml"));
        }
    }

    /// Deletes `seen*.json`, as the manual says to after a restore.
    pub(crate) fn forget_heights(&self) {
        let folder = self.path(&format!(".tess/client/{}", self.cluster.network().id));
        let files = fs::read_dir(folder).unwrap().map(|it| it.unwrap());
        for file in files.filter(|it| it.file_name().to_string_lossy().starts_with("seen")) {
            fs::remove_file(file.path()).unwrap();
        }
    }

    pub(crate) fn suffer(&self, nodes: &[u8], fault: Fault) {
        self.cluster.apply(SUBNET, nodes.iter().copied().map(NodeIndex).collect(), fault).unwrap();
        self.cluster.settle();
    }
}

impl Deref for Site {
    type Target = Desk;

    fn deref(&self) -> &Desk {
        &self.desk
    }
}

impl Leashed {
    pub(crate) fn spawn(command: &mut Command) -> Self {
        Self(command.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap())
    }
}

impl Drop for Leashed {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}
