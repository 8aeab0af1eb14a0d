//! A running `tess up`, `tess node` or `tess bridge`, of any release.

use std::io::{BufRead, BufReader};
use std::process::{Child, Command, Stdio};

use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Signal, kill_process};

/// Dropping it is a user's Ctrl-C.
pub struct Up(Child);

impl Up {
    pub fn node(tess_node: &mut Command) -> Result<Self> {
        Ok(Self(tess_node.stdout(Stdio::null()).stderr(Stdio::null()).spawn()?))
    }

    /// Returns once the network is ready.
    pub fn start(tess_up: &mut Command) -> Result<Self> {
        let (mut up, mut line) = (Self(tess_up.arg("--json").stdout(Stdio::piped()).spawn()?), String::new());
        BufReader::new(up.0.stdout.as_mut().context("it has no output")?).read_line(&mut line)?;
        ensure!(line.contains(r#""ready":true"#), "`tess up` did not start: {line}");
        Ok(up)
    }

    /// Its nodes are killed with it.
    pub fn kill(mut self) -> Result<()> {
        Ok(self.0.kill()?)
    }
}

impl Drop for Up {
    fn drop(&mut self) {
        let _ = kill_process(Pid::from_child(&self.0), Signal::INT);
        let _ = self.0.wait();
    }
}
