//! The replica's thread. One loop reads the links, feeds and polls the core, and carries out its effects.
//!
//! A wake-up costs several times as much as the message that it is for, and votes come in bursts. So the loop works in ticks:
//! after a message that completes nothing, it ignores its sockets for [`Core::tick`], and then reads all that has come.

use std::io;
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use tess_protocol::api::Status;
use tess_protocol::{NodeId, Time};
use tess_replica::{Core, CpuTime, Effect, Input};
use tokio::sync::oneshot;

use crate::api::{ApiLink, ForClients};
use crate::clock;
use crate::cpu_time::CpuTimer;
use crate::export::Export;
use crate::link::Links;
use crate::mailbox::{Mail, Mailbox, ShellHandle};
use crate::spare_cpu::SpareCpu;
use crate::workers::Workers;

/// Bounds how long a jump of the wall clock goes unnoticed.
const SLEEP_MAX: Duration = Duration::from_secs(1);

const STACK_BYTES: usize = 8 << 20;

/// How the replica's life has ended, if not in an error.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Ended {
    Stopped,
    /// See [`Effect::Restart`].
    ToRestart,
    /// See [`Effect::SetAside`].
    ToSetAside,
    /// See [`Effect::Switch`].
    ToSwitch(u16, bool),
}

/// All that belongs to the replica's thread.
pub(crate) struct Shell {
    pub(crate) core: ScheduledCore,
    pub(crate) links: Links,
    pub(crate) api: ApiLink,
    pub(crate) export: Arc<Export>,
    pub(crate) workers: Workers,
}

/// The core, and when it must next be polled.
pub(crate) struct ScheduledCore {
    core: Box<dyn Core + Send>,
    poll_at: Time,
    /// Whether an input that can wait has been fed since the last sleep.
    has_routine_input: bool,
    polls: u64,
    wake_ups: u64,
}

/// Dropping it stops the replica, and waits for that.
pub(crate) struct ShellThread {
    handle: ShellHandle,
    ended: oneshot::Receiver<Result<Ended>>,
    thread: Option<JoinHandle<()>>,
}

impl ScheduledCore {
    pub(crate) fn new(core: Box<dyn Core + Send>) -> Self {
        Self { core, poll_at: Time(0), has_routine_input: false, polls: 0, wake_ups: 0 }
    }

    /// There is no queue in front of the core, so a sender that outruns it is held back by its own socket.
    pub(crate) fn feed(&mut self, input: Input) {
        let (now, delay) = (clock::now(), self.core.poll_delay(&input));
        self.poll_at = self.poll_at.min(now + delay);
        self.has_routine_input |= !delay.is_zero();
        self.core.handle(now, input);
    }

    /// Rule `peers.budget`. How long it is until the core will take more from `peer`.
    pub(crate) fn wait_for(&self, peer: NodeId) -> Duration {
        self.core.ready_for(peer).since(clock::now())
    }

    pub(crate) fn tenant_metrics(&self) -> Vec<(String, u64)> {
        self.core.tenant_metrics()
    }

    pub(crate) fn status(&self) -> Status {
        self.core.status(clock::now())
    }

    /// How long to ignore the sockets for, if more of a burst may be on its way.
    fn take_tick(&mut self) -> Option<Duration> {
        std::mem::take(&mut self.has_routine_input).then(|| self.core.tick()).filter(|tick| !tick.is_zero())
    }

    fn time_to_poll(&self) -> Duration {
        self.poll_at.since(clock::now())
    }

    fn poll(&mut self, cpu_time: Option<CpuTime>) -> Vec<Effect> {
        self.polls += 1;
        if let Some(time) = cpu_time {
            self.core.handle(clock::now(), Input::CpuTime(time));
        }
        let (wall, now) = (clock::wall(), clock::now());
        self.core.handle(now, Input::WallClock(wall));
        let effects = self.core.poll(now);
        self.poll_at = self.core.deadline().min(now + SLEEP_MAX);
        effects
    }
}

impl Shell {
    pub(crate) fn start(self, handle: ShellHandle, mailbox: Mailbox) -> io::Result<ShellThread> {
        let (report, ended) = oneshot::channel();
        let thread = thread::Builder::new().name("replica".into()).stack_size(STACK_BYTES);
        let thread = thread.spawn(move || _ = report.send(self.run(mailbox)))?;
        Ok(ShellThread { handle, ended, thread: Some(thread) })
    }

    pub(crate) fn samples(&self) -> Vec<(&'static str, u64)> {
        let own = [("tess_polls_total", self.core.polls), ("tess_wake_ups_total", self.core.wake_ups)];
        own.into_iter().chain(self.links.samples()).collect()
    }

    /// Runs until it is told to stop, or the replica cannot go on.
    fn run(mut self, mut mailbox: Mailbox) -> Result<Ended> {
        crate::time_slice::shorten();
        let (mut cpu_timer, mut spare_cpu, mut mail) = (CpuTimer::new(), SpareCpu::new(), Vec::new());
        let mut wake_at = Instant::now();
        let ended = 'life: loop {
            if let Some(tick) = self.core.take_tick() {
                mailbox.ignore_sockets(wake_at.min(Instant::now() + tick));
                wake_at = Instant::now();
            }
            self.links.note_ready(mailbox.watch_sockets(wake_at, &mut mail)?);
            self.core.wake_ups += 1;

            let mut has_requests = self.api.next_look().is_some_and(|at| at <= Instant::now());
            for mail in mail.drain(..) {
                match mail {
                    Mail::Done(done) => done.into_iter().for_each(|done| self.core.feed(Input::Done(done))),
                    Mail::Requests => has_requests = true,
                    Mail::Visit(visit) => visit(&mut self),
                    Mail::Stop => break 'life Ended::Stopped,
                }
            }
            let mut links_due = self.links.run(&mut self.core);
            if has_requests || self.core.time_to_poll().is_zero() {
                self.api.take_inputs().into_iter().for_each(|input| self.core.feed(input));
            }
            if self.core.time_to_poll().is_zero() {
                let effects = self.core.poll(cpu_timer.take().map(|time| spare_cpu.discount(time)));
                self.workers.set_yielding(self.core.core.is_yielding());
                if let Some(ended) = self.carry_out(effects)? {
                    break ended;
                }
                links_due = self.links.run(&mut self.core);
                self.workers.run_brief_jobs().into_iter().for_each(|done| self.core.feed(Input::Done(done)));
            }
            let others = [links_due, self.api.next_look()].into_iter().flatten();
            wake_at = others.fold(Instant::now() + self.core.time_to_poll(), Instant::min);
        };
        drop(mailbox);
        self.workers.finish();
        Ok(ended)
    }

    fn carry_out(&mut self, effects: Vec<Effect>) -> Result<Option<Ended>> {
        let (now, mut for_clients) = (Instant::now(), Vec::new());
        for effect in effects {
            match effect {
                Effect::Send { subnet, to, message } => {
                    self.export.catch(subnet, to, &message);
                    self.links.send(now, subnet, to, &message);
                }
                Effect::Respond(connection, response) => {
                    for_clients.push(ForClients::Response(connection, response))
                }
                Effect::Notice(notice) => for_clients.push(ForClients::Notice(notice)),
                Effect::Work(job) => self.workers.assign(job),
                Effect::Directory(network, changes) => self.links.follow(network, changes),
                Effect::Halt(reason) => bail!("the replica has stopped: {reason}"),
                Effect::Switch(version, is_behind) => return Ok(Some(Ended::ToSwitch(version, is_behind))),
                Effect::SetAside => return Ok(Some(Ended::ToSetAside)),
                Effect::Restart => return Ok(Some(Ended::ToRestart)),
            }
        }
        self.workers.dispatch();
        self.api.send(for_clients);
        Ok(None)
    }
}

impl ShellThread {
    pub(crate) fn stop(&self) {
        self.handle.post(Mail::Stop);
    }

    /// Waits until the replica has ended, and its workers have finished the jobs in hand.
    pub(crate) async fn ended(&mut self) -> Result<Ended> {
        (&mut self.ended).await.context("the replica's thread has died")?
    }
}

impl Drop for ShellThread {
    fn drop(&mut self) {
        self.stop();
        let _ = self.thread.take().map(JoinHandle::join);
    }
}
