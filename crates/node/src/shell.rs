//! The core, what every task shares in order to feed it, and the loop that carries out its effects.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use futures_util::FutureExt;
use tess_protocol::NodeId;
use tess_protocol::api::Status;
use tess_replica::{Core, Done, Effect, Input, POLL_DELAY_MAX};
use tokio::sync::Notify;
use tokio::sync::mpsc::UnboundedReceiver;
use tokio::task;

use crate::admin::Counters;
use crate::api::{ApiLink, ForClients};
use crate::clock::Clock;
use crate::cpu_time::CpuTimer;
use crate::export::Export;
use crate::link::Links;
use crate::wire::Wire;
use crate::workers::Workers;

/// Bounds how long a jump of the wall clock goes unnoticed.
const SLEEP_MAX: Duration = Duration::from_secs(1);

/// How much one socket may feed the core before every other gets a turn.
const TURN_BYTES: usize = 64 << 10;

/// A peer that is over its budget is read at most this often, since each wake-up costs as much as several messages.
const PAUSE_MIN: Duration = Duration::from_millis(5);

/// Strangers must not be able to fill the log.
const COMPLAINT_INTERVAL: Duration = Duration::from_secs(1);

/// How the replica's life has ended, if not in an error.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Ended {
    Stopped,
    /// See [`Effect::Restart`].
    ToRestart,
}

pub(crate) struct Shell {
    pub(crate) clock: Clock,
    pub(crate) wire: Arc<Wire>,
    pub(crate) api: ApiLink,
    pub(crate) counters: Counters,
    pub(crate) export: Export,
    core: RefCell<Box<dyn Core>>,
    fed: Notify,
    /// Like `fed`, for inputs that can wait.
    fed_routine: Notify,
    quiet_until: Cell<Instant>,
}

impl Shell {
    pub(crate) fn new(me: NodeId, clock: Clock, wire: Arc<Wire>, api: ApiLink, core: Box<dyn Core>) -> Self {
        Self {
            clock,
            wire,
            api,
            counters: Counters::default(),
            export: Export::new(me),
            core: RefCell::new(core),
            fed: Notify::new(),
            fed_routine: Notify::new(),
            quiet_until: Cell::new(Instant::now()),
        }
    }

    /// There is no queue in front of the core, so a sender that outruns it is held back by its own socket.
    /// The poll joins the end of the run queue, behind every socket that was ready with this one.
    pub(crate) fn feed(&self, input: Input) {
        let mut core = self.core.borrow_mut();
        let fed = if core.can_wait(&input) { &self.fed_routine } else { &self.fed };
        core.handle(self.clock.now(), input);
        fed.notify_one();
    }

    async fn routine_input_is_due(&self) {
        self.fed_routine.notified().await;
        self.clock.sleep(POLL_DELAY_MAX).await;
    }

    /// Waits until the core will take more from `peer`. Meanwhile the peer is held back by its own socket.
    /// Returns whether there was a wait.
    pub(crate) async fn ready_for(&self, peer: NodeId) -> bool {
        let wait = self.core.borrow().ready_for(peer).since(self.clock.now());
        if !wait.is_zero() {
            self.clock.sleep(wait.max(PAUSE_MIN)).await;
        }
        !wait.is_zero()
    }

    pub(crate) fn status(&self) -> Status {
        self.core.borrow().status(self.clock.now())
    }

    /// Logs trouble that others can cause at will.
    pub(crate) fn complain(&self, trouble: &anyhow::Error) {
        if self.quiet_until.get() <= Instant::now() {
            self.quiet_until.set(Instant::now() + COMPLAINT_INTERVAL);
            tracing::warn!("{trouble:#}");
        }
    }

    /// Polls the core until `stop` is signalled, or the replica cannot go on.
    pub(crate) async fn drive(
        self: Rc<Self>,
        links: Links,
        mut workers: Workers,
        mut reports: UnboundedReceiver<Vec<Done>>,
        stop: Rc<Notify>,
    ) -> Result<Ended> {
        let mut cpu_timer = CpuTimer::new();
        let ended = loop {
            if let Some(time) = cpu_timer.take() {
                self.core.borrow_mut().handle(self.clock.now(), Input::CpuTime(time));
            }
            if let Some(ended) = self.poll(&links, &mut workers)? {
                break ended;
            }
            let wait = self
                .core
                .borrow()
                .deadline()
                .since(self.clock.now())
                .min(SLEEP_MAX)
                .min(self.api.sleep_max());
            tokio::select! {
                biased;
                () = stop.notified() => break Ended::Stopped,
                Some(done) = reports.recv() => self.collect(done),
                () = self.fed.notified() => {}
                () = self.routine_input_is_due() => {}
                () = self.api.has_input() => {}
                () = self.clock.sleep(wait), if !wait.is_zero() => {}
                () = task::yield_now(), if wait.is_zero() => {}
            }
            while let Ok(done) = reports.try_recv() {
                self.collect(done);
            }
            self.api.take_inputs().into_iter().for_each(|input| self.feed(input));
            // The coming poll covers all that has been fed so far.
            self.fed.notified().now_or_never();
            self.fed_routine.notified().now_or_never();
        };
        drop(reports);
        workers.finish();
        Ok(ended)
    }

    fn collect(&self, done: Vec<Done>) {
        let (now, mut core) = (self.clock.now(), self.core.borrow_mut());
        done.into_iter().for_each(|done| core.handle(now, Input::Done(done)));
    }

    fn poll(&self, links: &Links, workers: &mut Workers) -> Result<Option<Ended>> {
        self.counters.polls.add(1);
        let (wall, now) = (Clock::wall(), self.clock.now());
        self.core.borrow_mut().handle(now, Input::WallClock(wall));
        let effects = self.core.borrow_mut().poll(now);
        let departure = self.wire.departure();
        let mut for_clients = Vec::new();
        for effect in effects {
            match effect {
                Effect::Send { subnet, to, message } => {
                    self.export.catch(subnet, to, &message);
                    links.send(departure, subnet, to, &message);
                }
                Effect::Respond(connection, response) => {
                    for_clients.push(ForClients::Response(connection, response))
                }
                Effect::Notice(notice) => for_clients.push(ForClients::Notice(notice)),
                Effect::Work(job) => workers.assign(job),
                Effect::Halt(reason) => bail!("the replica has stopped: {reason}"),
                Effect::Restart => return Ok(Some(Ended::ToRestart)),
            }
        }
        self.api.send(for_clients);
        workers.dispatch();
        Ok(None)
    }
}

/// Keeps a socket that is always readable from starving the others.
#[derive(Default)]
pub(crate) struct Turn {
    bytes: usize,
}

impl Turn {
    pub(crate) async fn spend(&mut self, bytes: usize) {
        self.bytes += bytes;
        if self.bytes >= TURN_BYTES {
            self.bytes = 0;
            task::yield_now().await;
        }
    }
}
