//! An archive, unpacked where this release can run it.

use std::fs;
use std::path::PathBuf;
use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::Result;
use tempfile::TempDir;
use tess_cluster::{Binary, Folder, private_host};
use tess_old_data::{Expected, archive, run};
use tess_protocol::decode;

/// Only ever waited out by a test that is failing.
pub(crate) const TIMEOUT: Duration = Duration::from_secs(90);

pub(crate) struct Unpacked {
    dir: TempDir,
    pub(crate) folder: Folder,
}

impl Unpacked {
    /// The network moves to a loopback address of its own, so that tests can run side by side.
    pub(crate) fn new(name: &str) -> Self {
        let dir = TempDir::new().unwrap();
        run(Command::new("tar").arg("-xoJf").arg(archive(name)).arg("-C").arg(dir.path())).unwrap();
        let recorded = Folder::open(dir.path().join("network")).unwrap();
        let (host, _) = recorded.network().subnets[0].members[0].addresses.api.split_once(':').unwrap();
        let text = fs::read_to_string(recorded.network_file()).unwrap();
        fs::write(recorded.network_file(), text.replace(host, &private_host().unwrap())).unwrap();
        Self { folder: Folder::open(recorded.path()).unwrap(), dir }
    }

    pub(crate) fn path(&self, name: &str) -> PathBuf {
        self.dir.path().join(name)
    }

    pub(crate) fn expected(&self) -> Expected {
        decode(&fs::read(self.path("expected.bin")).unwrap()).unwrap()
    }

    pub(crate) fn assert_count_becomes(&self, count: u64) {
        let reply = run(&mut self.tess("call counter add 1")).unwrap();
        assert_eq!(reply.lines().next(), Some(&*count.to_string()), "{reply}");
    }

    /// This release's command, run in the archive's root.
    pub(crate) fn tess(&self, words: &str) -> Command {
        let mut tess = Command::new(Binary::Tess.build().unwrap());
        tess.current_dir(&self.dir).args(words.split(' '));
        tess.env("TESS_DIR", self.folder.path()).env("TESS_TIMEOUT", TIMEOUT.as_secs().to_string());
        tess
    }
}

pub(crate) async fn eventually<T>(attempt: impl AsyncFn() -> Result<T>) -> T {
    let began = Instant::now();
    loop {
        match attempt().await {
            Ok(value) => return value,
            Err(error) => assert!(began.elapsed() < TIMEOUT, "{error:#}"),
        }
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
}
