//! Each node has a supervisor: a thread that starts, signals and reaps its processes and copies its disk, one
//! step after another. So a slow step holds up only later steps on the same node.

use std::fs::{self, File, OpenOptions};
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, ChildStdin, Command, Stdio};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};
use std::{fmt, thread};

use anyhow::{Context, Result};
use rustix::process::{self, Pid, Signal, WaitId, WaitIdOptions};
use rustix::thread::{LinkNameSpaceType, move_into_link_name_space};
use tess_node::ControlMessage;
use tess_protocol::NodeId;

use crate::{Folder, Options, Usage};

const THROTTLE_PERIOD: Duration = Duration::from_millis(100);

/// How long a node gets to stop by itself.
const GRACE: Duration = Duration::from_secs(3);

const LOG_TAIL_BYTES: u64 = 4096;

/// A node that stopped, or could not start, when no fault said so.
#[derive(Clone, Debug)]
pub struct Exit {
    pub node: NodeId,
    pub reason: String,
    pub log_tail: String,
}

impl fmt::Display for Exit {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "node {} {}. Its log ends:\n{}", self.node, self.reason, self.log_tail)
    }
}

pub(crate) enum Step {
    Start,
    Kill,
    /// Like `Kill`, but politely.
    Stop,
    EraseDisk,
    SaveDisk,
    RestoreDisk,
    Pause(bool),
    Impose {
        orders: ControlMessage,
        cpu_percent: u8,
    },
    /// Dropped when its turn comes, which tells the other end that all earlier steps are done.
    Mark(Sender<()>),
}

/// The launcher's end of a supervisor.
pub(crate) struct Supervised {
    steps: Sender<Step>,
    record: Arc<Record>,
}

struct Record {
    node: NodeId,
    folder: Folder,
    life: Mutex<Life>,
}

struct Life {
    /// Not yet reaped, so the number cannot have passed to another process.
    pid: Option<Pid>,
    /// Whether its end, when it comes, needs no report.
    excused: bool,
    /// Of processes that have been reaped.
    past: Usage,
    exits: Vec<Exit>,
}

impl Supervised {
    pub(crate) fn new(
        node: NodeId,
        folder: Folder,
        config_file: PathBuf,
        options: &Options,
        orders: ControlMessage,
    ) -> io::Result<Self> {
        let life = Mutex::new(Life { pid: None, excused: false, past: Usage::none(node), exits: Vec::new() });
        let (record, (steps, inbox)) = (Arc::new(Record { node, folder, life }), mpsc::channel());
        let supervisor = Supervisor {
            record: record.clone(),
            binary: options.binary.clone(),
            config_file,
            namespace: options.namespaces.get(&node).cloned(),
            process: None,
            orders,
            paused: false,
            cpu_percent: 100,
            throttled_since: Instant::now(),
        };
        // A node asks to be killed when its parent dies, and its parent is this thread.
        thread::Builder::new().name(format!("supervisor {node}")).spawn(move || supervisor.run(&inbox))?;
        Ok(Self { steps, record })
    }

    pub(crate) fn order(&self, step: Step) {
        self.steps.send(step).expect("a supervisor runs for as long as its channel is open");
    }

    /// `None` unless a process is alive, and meant to be.
    pub(crate) fn pid(&self) -> Option<u32> {
        let life = self.record.look();
        life.pid.filter(|_| !life.excused).map(number)
    }

    pub(crate) fn usage(&self) -> Usage {
        let mut life = self.record.look();
        let usage = life.pid.map_or(life.past, |pid| life.past.with_process(number(pid)));
        life.past.peak_rss_bytes = usage.peak_rss_bytes;
        usage
    }

    pub(crate) fn exits(&self) -> Vec<Exit> {
        self.record.look().exits.clone()
    }
}

/// Blocks until these supervisors have taken every step that was ordered so far.
pub(crate) fn settle<'a>(nodes: impl Iterator<Item = &'a Supervised>) {
    let (mark, marks_dropped) = mpsc::channel();
    nodes.for_each(|kept| kept.order(Step::Mark(mark.clone())));
    drop(mark);
    let _ = marks_dropped.recv();
}

impl Record {
    /// Exits are noticed here, by whoever next asks, so that an idle supervisor need not wake up to check.
    fn look(&self) -> MutexGuard<'_, Life> {
        let mut life = self.life.lock().expect("nothing panics while holding this");
        if let Some(reason) =
            life.pid.filter(|_| !life.excused).and_then(|pid| ending(pid, WaitIdOptions::NOHANG))
        {
            life.excused = true;
            life.exits.push(self.exit(reason));
        }
        life
    }

    fn exit(&self, reason: String) -> Exit {
        Exit { node: self.node, reason, log_tail: tail(&self.folder.log(self.node)).unwrap_or_default() }
    }
}

struct Supervisor {
    record: Arc<Record>,
    binary: PathBuf,
    config_file: PathBuf,
    namespace: Option<Arc<OwnedFd>>,
    process: Option<Process>,
    orders: ControlMessage,
    paused: bool,
    cpu_percent: u8,
    throttled_since: Instant,
}

struct Process {
    child: Child,
    stdin: ChildStdin,
    told: Option<ControlMessage>,
    frozen: bool,
}

impl Supervisor {
    fn run(mut self, steps: &Receiver<Step>) {
        loop {
            let patience = self.regulate();
            match steps.recv_timeout(patience) {
                Ok(step) => {
                    if let Err(error) = self.take(step) {
                        let exit = self.record.exit(format!("could not be managed: {error:#}"));
                        self.record.look().exits.push(exit);
                    }
                }
                Err(RecvTimeoutError::Timeout) => {}
                Err(RecvTimeoutError::Disconnected) => return self.end(Duration::ZERO),
            }
        }
    }

    fn take(&mut self, step: Step) -> Result<()> {
        let Record { node, folder, .. } = &*self.record;
        let (data, saved) = (folder.data(*node), folder.saved_data(*node));
        match step {
            Step::Start => self.start()?,
            Step::Kill => self.end(Duration::ZERO),
            Step::Stop => self.end(GRACE),
            Step::EraseDisk => erase(&data).context("erasing its disk")?,
            Step::SaveDisk => {
                self.process.iter_mut().for_each(|process| process.freeze(true));
                copy(&data, &saved).context("saving its disk")?;
            }
            Step::RestoreDisk => copy(&saved, &data).context("restoring its disk")?,
            Step::Pause(paused) => self.paused = paused,
            Step::Impose { orders, cpu_percent } => {
                if cpu_percent != self.cpu_percent {
                    self.throttled_since = Instant::now();
                }
                (self.orders, self.cpu_percent) = (orders, cpu_percent);
            }
            Step::Mark(mark) => drop(mark),
        }
        Ok(())
    }

    /// Brings the process in line with its lasting faults. Returns how long it can be left so.
    fn regulate(&mut self) -> Duration {
        let Some(process) = &mut self.process else { return Duration::MAX };
        if self.paused || self.cpu_percent == 0 {
            process.freeze(true);
            return Duration::MAX;
        }
        process.tell(&self.orders);
        let share = THROTTLE_PERIOD * u32::from(self.cpu_percent) / 100;
        let phase = self.throttled_since.elapsed().as_micros() % THROTTLE_PERIOD.as_micros();
        let phase = Duration::from_micros(phase as u64);
        process.freeze(phase >= share);
        match self.cpu_percent {
            100 => Duration::MAX,
            _ if phase < share => share - phase,
            _ => THROTTLE_PERIOD - phase,
        }
    }

    fn start(&mut self) -> Result<()> {
        let life = self.record.look();
        if life.pid.is_some() && !life.excused {
            return Ok(());
        }
        drop(life);
        self.end(Duration::ZERO);

        let Record { node, folder, .. } = &*self.record;
        if let Some(namespace) = &self.namespace {
            // A process starts in the namespace of the thread that spawns it.
            move_into_link_name_space(namespace.as_fd(), Some(LinkNameSpaceType::Network))?;
        }
        let log = OpenOptions::new().create(true).append(true).open(folder.log(*node))?;
        let mut command = Command::new(&self.binary);
        command.args(["node", "--supervised", "--config"]).arg(&self.config_file);
        // Panics keep their backtraces. Those of errors would only push the reason out of the log's tail.
        command.env("RUST_LIB_BACKTRACE", "0");
        command.envs(folder.may_begin().then_some((tess_node::MAY_BEGIN_VARIABLE, "1")));
        // In a group of its own, so that Ctrl-C reaches only the launcher.
        command.stdin(Stdio::piped()).stdout(log.try_clone()?).stderr(log).process_group(0);
        let mut child = command.spawn().with_context(|| format!("starting {}", self.binary.display()))?;

        let mut life = self.record.look();
        (life.pid, life.excused) = (Some(Pid::from_child(&child)), false);
        let stdin = child.stdin.take().expect("it was piped above");
        self.process = Some(Process { child, stdin, told: None, frozen: false });
        Ok(())
    }

    fn end(&mut self, grace: Duration) {
        self.paused = false;
        let Some(mut process) = self.process.take() else { return };
        let pid = Pid::from_child(&process.child);
        let mut life = self.record.look();
        life.past.peak_rss_bytes = life.past.with_process(number(pid)).peak_rss_bytes;
        life.excused = true;
        drop(life);

        if !grace.is_zero() {
            process.signal(Signal::TERM);
            process.freeze(false);
            let asked = Instant::now();
            while asked.elapsed() < grace && ending(pid, WaitIdOptions::NOHANG).is_none() {
                thread::sleep(Duration::from_millis(10));
            }
        }
        process.signal(Signal::KILL);
        ending(pid, WaitIdOptions::empty());

        let mut life = self.record.look();
        (life.past, life.pid) = (life.past.with_process(number(pid)), None);
        let _ = process.child.wait();
    }
}

impl Process {
    fn tell(&mut self, orders: &ControlMessage) {
        if self.told.as_ref() != Some(orders) {
            let line = serde_json::to_string(orders).expect("orders have only string keys") + "\n";
            // This fails only if it has exited, which is reported as such.
            let _ = self.stdin.write_all(line.as_bytes());
            self.told = Some(orders.clone());
        }
    }

    fn freeze(&mut self, frozen: bool) {
        if self.frozen != frozen {
            self.signal(if frozen { Signal::STOP } else { Signal::CONT });
            self.frozen = frozen;
        }
    }

    fn signal(&self, signal: Signal) {
        process::kill_process(Pid::from_child(&self.child), signal).expect("our own child, not yet reaped");
    }
}

/// How a child ended, if it has. It is left unreaped, so that its CPU time can be read.
fn ending(pid: Pid, options: WaitIdOptions) -> Option<String> {
    let options = options | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
    let status = rustix::io::retry_on_intr(|| process::waitid(WaitId::Pid(pid), options)).ok()??;
    let exited = status.exit_status().map(|code| format!("exited with code {code}"));
    exited.or_else(|| status.terminating_signal().map(|signal| format!("was killed by signal {signal}")))
}

fn number(pid: Pid) -> u32 {
    pid.as_raw_pid().cast_unsigned()
}

fn erase(folder: &Path) -> io::Result<()> {
    if folder.exists() { fs::remove_dir_all(folder) } else { Ok(()) }
}

fn copy(from: &Path, to: &Path) -> io::Result<()> {
    erase(to)?;
    fs::create_dir(to)?;
    // A node that never got as far as making its folder has an empty disk.
    fs::create_dir_all(from)?;
    for entry in fs::read_dir(from)? {
        let entry = entry?;
        // It stands for a snapshot of the disk, which no node can tell from the disk itself.
        if entry.file_name() != tess_node::birth::FILE {
            fs::copy(entry.path(), to.join(entry.file_name()))?;
        }
    }
    Ok(())
}

fn tail(log: &Path) -> io::Result<String> {
    let (mut file, mut bytes) = (File::open(log)?, Vec::new());
    let start = file.seek(SeekFrom::Start(file.metadata()?.len().saturating_sub(LOG_TAIL_BYTES)))?;
    file.read_to_end(&mut bytes)?;
    let text = String::from_utf8_lossy(&bytes);
    let whole_lines = text.split_once('\n').filter(|(_, rest)| start > 0 && !rest.is_empty());
    Ok(whole_lines.map_or(&*text, |(_, rest)| rest).into())
}
