//! Running `tess` in a folder of its own.

use std::fs;
use std::io::{BufRead, BufReader};
use std::net::TcpStream;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use serde_json::Value;
use tempfile::TempDir;
use tess_cluster::Folder;

use crate::net::{TESS, TIMEOUT};

/// An empty folder to work in.
pub(crate) struct Desk(TempDir);

/// A `tess` that runs until it is stopped.
pub(crate) struct Running {
    pub(crate) child: Child,
    lines: std::io::Lines<BufReader<std::process::ChildStdout>>,
}

impl Desk {
    pub(crate) fn new() -> Self {
        Self::within(&std::env::temp_dir())
    }

    pub(crate) fn within(folder: &Path) -> Self {
        let desk = Self(TempDir::new_in(folder).unwrap());
        fs::create_dir(desk.path(".tess")).unwrap();
        desk
    }

    pub(crate) fn path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    pub(crate) fn command(&self, line: &str) -> Command {
        let mut command = Command::new(TESS);
        command.current_dir(&self.0).args(line.split(' ')).env("TESS_TIMEOUT", TIMEOUT.as_secs().to_string());
        // So that what it builds goes with the folder.
        command.env_remove("CARGO_TARGET_DIR").env("CARGO_NET_OFFLINE", "true");
        command
    }

    pub(crate) fn start(&self, line: &str) -> Running {
        Running::start(&mut self.command(line))
    }

    /// The exit code, and all that was printed.
    pub(crate) fn run(&self, line: &str) -> (i32, String) {
        let output = self.command(line).output().unwrap();
        (output.status.code().unwrap(), String::from_utf8([output.stdout, output.stderr].concat()).unwrap())
    }

    #[track_caller]
    pub(crate) fn json(&self, line: &str) -> Value {
        let (code, said) = self.run(&format!("{line} --json"));
        assert_eq!(code, 0, "{said}");
        serde_json::from_str(&said).unwrap()
    }

    /// For a command that prints several results.
    #[track_caller]
    pub(crate) fn lines(&self, line: &str) -> Vec<Value> {
        let said = self.expect(&format!("--json {line}"), 0, "");
        said.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
    }

    #[track_caller]
    pub(crate) fn expect(&self, line: &str, code: i32, words: &str) -> String {
        let (exited, said) = self.run(line);
        assert!(exited == code && said.contains(words), "`tess {line}` exited with {exited}: {said}");
        said
    }

    pub(crate) fn any_node_listens(&self) -> bool {
        let folder = Folder::open(self.path(".tess")).unwrap();
        let mut members = folder.network().subnets.iter().flat_map(|subnet| &subnet.members);
        members.any(|member| TcpStream::connect(&member.addresses.api).is_ok())
    }
}

impl Running {
    pub(crate) fn start(command: &mut Command) -> Self {
        let mut child = command.arg("--json").stdout(Stdio::piped()).spawn().unwrap();
        let mut running = Self { lines: BufReader::new(child.stdout.take().unwrap()).lines(), child };
        let first = running.next();
        assert_eq!(first["ready"], true, "{first}");
        running
    }

    pub(crate) fn next(&mut self) -> Value {
        serde_json::from_str(&self.lines.next().expect("it ended early").unwrap()).unwrap()
    }

    pub(crate) fn signal(&self, name: &str) {
        signal(&self.child, name);
    }

    pub(crate) fn interrupt(mut self) {
        signal(&self.child, "INT");
        assert!(self.child.wait().unwrap().success());
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}

/// Through the shell, since a bare system has no program called `kill`.
pub(crate) fn signal(child: &Child, name: &str) {
    let script = format!("kill -{name} {}", child.id());
    assert!(Command::new("sh").args(["-c", &script]).status().unwrap().success());
}
