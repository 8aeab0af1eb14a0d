//! Processes whose standard error is full, because its reader has hung.

use std::fs;
use std::io::{ErrorKind, Write};
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::process::{Child, Command, ExitStatus};

use rustix::process::{Pid, Signal, kill_process};
use tess_client::{ConnectionPool, Options, Upstream};
use tess_cluster::{Gateway, private_host};

use crate::net::*;

struct Unread {
    child: Child,
    _reader: UnixStream,
}

impl Unread {
    fn start(program: &str, config: &Path) -> Self {
        let (reader, mut writer) = UnixStream::pair().unwrap();
        writer.set_nonblocking(true).unwrap();
        while !writer.write(&[b'.'; 64]).is_err_and(|error| error.kind() == ErrorKind::WouldBlock) {}
        writer.set_nonblocking(false).unwrap();
        let mut command = Command::new(TESS);
        command
            .args([program, "--config"])
            .arg(config)
            .env("TESS_LOG", "debug")
            .stderr(OwnedFd::from(writer));
        Self { child: command.spawn().unwrap(), _reader: reader }
    }

    async fn exit(&mut self) -> ExitStatus {
        eventually("the process to end", async || self.child.try_wait().unwrap()).await
    }

    async fn terminate(&mut self) -> ExitStatus {
        kill_process(Pid::from_child(&self.child), Signal::TERM).unwrap();
        self.exit().await
    }
}

impl Drop for Unread {
    fn drop(&mut self) {
        _ = self.child.kill();
        _ = self.child.wait();
    }
}

#[tokio::test]
async fn a_node_and_a_gateway_serve_and_stop_though_nothing_reads_their_logs() {
    let mut net = Net::of_13().await;
    let folder = net.cluster.folder().clone();
    // The quorum now needs node 0.
    net.kill(0..5);
    let mut unread_node = Unread::start("node", &folder.config_file(node(0)));
    let (address, file) = (format!("{}:7200", private_host().unwrap()), folder.path().join("gateway.toml"));
    fs::write(&file, toml::to_string(&Gateway::config(&folder, &address).unwrap()).unwrap()).unwrap();
    let mut unread_gateway = Unread::start("gateway", &file);
    let options = Options { timeout: TIMEOUT, ..Options::default() };
    net.pool = ConnectionPool::with_upstream(
        net.pool.verifier().clone(),
        &Upstream::Gateways(vec![address]),
        options,
    );

    assert_eq!(sum(&net.add(&user(1), 7).await), 7);

    // Its port is in use, so it has an error to print.
    assert_eq!(Unread::start("gateway", &file).exit().await.code(), Some(1));
    assert!(unread_gateway.terminate().await.success());
    assert!(unread_node.terminate().await.success());
}
