//! An anonymous network namespace. Only descriptors and threads refer to it, so it vanishes with them however the process ends.

use std::fs::{self, File};
use std::io::Write;
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::process::{self, Command, Stdio};
use std::sync::Arc;
use std::{panic, thread};

use anyhow::{Context, Result, ensure};
use nix::sched::{CloneFlags, setns, unshare};

#[derive(Clone)]
pub(crate) struct Namespace(pub(super) Arc<OwnedFd>);

impl Namespace {
    pub(super) fn create() -> Result<Self> {
        on_new_thread(|| {
            unshare(CloneFlags::CLONE_NEWNET)
                .context("`--link-mbit` needs root, to make network namespaces")?;
            Ok(Self(Arc::new(File::open("/proc/thread-self/ns/net")?.into())))
        })
    }

    /// Moves this thread here for good, with the sockets, threads and processes that it makes from now on.
    pub(crate) fn enter(&self) -> Result<()> {
        setns(self.0.as_fd(), CloneFlags::CLONE_NEWNET).context("cannot enter a network namespace")
    }

    /// Does the work here, and leaves the calling thread where it is.
    pub(crate) fn run<T: Send>(&self, work: impl FnOnce() -> Result<T> + Send) -> Result<T> {
        on_new_thread(|| self.enter().and_then(|()| work()))
    }

    /// By which another process can open it.
    pub(super) fn path(&self) -> String {
        format!("/proc/{}/fd/{}", process::id(), self.0.as_raw_fd())
    }

    /// Has `ip` or `tc` carry out these commands here.
    pub(super) fn configure(&self, program: &str, commands: &[String]) -> Result<()> {
        self.run(|| {
            let child = Command::new(program)
                .args(["-batch", "-"])
                .stdin(Stdio::piped())
                .stderr(Stdio::piped())
                .spawn();
            let mut child = child
                .with_context(|| format!("`--link-mbit` needs `{program}`, from the package iproute2"))?;
            writeln!(child.stdin.take().expect("it was piped above"), "{}", commands.join("\n"))?;
            let output = child.wait_with_output()?;
            ensure!(
                output.status.success(),
                "`{program}` refused {commands:?}: {}",
                String::from_utf8_lossy(&output.stderr)
            );
            Ok(())
        })
    }

    /// One column of a device's line in `/proc/net/dev`.
    pub(super) fn device_counter(&self, device: &str, column: usize) -> Result<u64> {
        let table = self.run(|| Ok(fs::read_to_string("/proc/thread-self/net/dev")?))?;
        let line = table.lines().find_map(|line| line.trim_start().strip_prefix(device)?.strip_prefix(':'));
        Ok(line
            .and_then(|line| line.split_whitespace().nth(column))
            .with_context(|| format!("{device} is gone"))?
            .parse()?)
    }
}

fn on_new_thread<T: Send>(work: impl FnOnce() -> T + Send) -> T {
    thread::scope(|scope| scope.spawn(work).join().unwrap_or_else(|panic| panic::resume_unwind(panic)))
}
