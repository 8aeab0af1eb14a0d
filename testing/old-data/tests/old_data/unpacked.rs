//! An archive, unpacked where this release can run it.

use std::fs;
use std::path::PathBuf;
use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::Result;
use tempfile::TempDir;
use tess_cluster::{Binary, Folder, private_host};
use tess_old_data::{Expected, Operators, archive, run};
use tess_protocol::decode;

/// Only ever waited out by a test that is failing.
pub(crate) const TIMEOUT: Duration = Duration::from_secs(90);

pub(crate) struct Unpacked {
    dir: TempDir,
    pub(crate) folder: Folder,
    pub(crate) operators: Operators,
    _turn: Option<fs::File>,
}

impl Unpacked {
    /// The network moves to a loopback address of its own, so that tests can run side by side.
    pub(crate) fn new(name: &str) -> Self {
        let files = Self::unpack(name, None);
        let recorded = &files.folder;
        let (host, _) = recorded.network().subnets[0].members[0].addresses.api.split_once(':').unwrap();
        let text = fs::read_to_string(recorded.network_file()).unwrap();
        fs::write(recorded.network_file(), text.replace(host, &private_host().unwrap())).unwrap();
        Self { folder: Folder::open(recorded.path()).unwrap(), ..files }
    }

    /// Newcomers' addresses are certified, and cannot be moved. So the tests of such an archive take turns.
    pub(crate) fn at_recorded_address(name: &str) -> Self {
        let turn = fs::File::create(std::env::temp_dir().join(format!("tess-old-data-{name}.lock"))).unwrap();
        turn.lock().unwrap();
        Self::unpack(name, Some(turn))
    }

    fn unpack(name: &str, _turn: Option<fs::File>) -> Self {
        let dir = TempDir::new().unwrap();
        run(Command::new("tar").arg("-xoJf").arg(archive(name)).arg("-C").arg(dir.path())).unwrap();
        let operators = Operators { tess: Binary::Tess.build().unwrap(), root: dir.path().into() };
        Self { folder: Folder::open(dir.path().join("network")).unwrap(), operators, dir, _turn }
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

    /// Returns once the nodes have let go of their folders.
    pub(crate) async fn await_unlocked(&self) {
        for data in self.folder.members().map(|node| self.folder.data(node)) {
            eventually(async || Ok(fs::File::open(&data)?.try_lock()?)).await;
        }
    }

    pub(crate) fn go_back_to_before(&self, version: u16) {
        for data in self.folder.members().map(|node| self.folder.data(node)) {
            fs::remove_dir_all(&data).unwrap();
            let old = data.with_extension(format!("before-{version}"));
            run(Command::new("cp").arg("-a").arg(old).arg(data)).unwrap();
        }
    }

    /// This release's command, run in the archive's root.
    pub(crate) fn tess(&self, words: &str) -> Command {
        self.operators.command(words)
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
