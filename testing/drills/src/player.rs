//! A child process that plays some of a drill's clients, so that they have threads and open files of their own.

use std::io::{BufRead, BufReader, Lines, Write};
use std::process::{Child, ChildStdin, ChildStdout, Command, Stdio};

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use serde::de::DeserializeOwned;

/// It prints `ready`, and from then on exchanges one line of JSON at a time. It exits when its input is closed,
/// which dropping this does.
pub(crate) struct Player {
    child: Child,
    input: ChildStdin,
    output: Lines<BufReader<ChildStdout>>,
}

impl Player {
    pub(crate) fn start(command: &mut Command) -> Result<Self> {
        let started = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn();
        let mut child = started.with_context(|| format!("could not start {:?}", command.get_program()))?;
        let (input, output) = child.stdin.take().zip(child.stdout.take()).expect("both are piped");
        Ok(Self { child, input, output: BufReader::new(output).lines() })
    }

    pub(crate) fn wait_until_ready(&mut self) -> Result<()> {
        let line = self.line()?;
        ensure!(line == "ready", "a player said {line:?} instead of being ready");
        Ok(())
    }

    pub(crate) fn send(&mut self, message: &impl Serialize) -> Result<()> {
        Ok(writeln!(self.input, "{}", serde_json::to_string(message)?)?)
    }

    /// Reads its last line, and waits for it to exit.
    pub(crate) fn finish<T: DeserializeOwned>(mut self) -> Result<T> {
        let results = serde_json::from_str(&self.line()?)?;
        drop(self.input);
        self.child.wait()?;
        Ok(results)
    }

    fn line(&mut self) -> Result<String> {
        Ok(self.output.next().context("a player stopped early")??)
    }
}
