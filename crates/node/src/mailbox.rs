//! How the other threads reach the replica's, and how that one sleeps.

use std::os::fd::{AsFd, AsRawFd};
use std::sync::{Arc, Condvar, Mutex, PoisonError};
use std::time::Instant;
use std::{io, mem};

use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Registry, Token, Waker};
use tess_replica::{Done, Input};
use tokio::sync::oneshot;

use crate::clock::Alarm;
use crate::lock;
use crate::shell::Shell;

/// The token of whatever only ends a sleep. Sockets have the small numbers.
const WAKE_UP: Token = Token(usize::MAX);

/// More ready sockets than this are left for the next turn.
const EVENTS_MAX: usize = 256;

pub(crate) enum Mail {
    Done(Vec<Done>),
    /// Clients' requests wait in the API's inbox.
    Requests,
    Visit(Box<dyn FnOnce(&mut Shell) + Send>),
    Stop,
}

/// The other threads' end. It needs no bound, since each sender waits for an answer or is bounded by the replica.
#[derive(Clone)]
pub(crate) struct ShellHandle(Arc<Shared>);

/// The end of the replica's thread. Dropping it refuses all further mail.
pub(crate) struct Mailbox {
    shared: Arc<Shared>,
    poll: Poll,
    events: Events,
    alarm: Alarm,
}

struct Shared {
    state: Mutex<State>,
    ends_watch: Waker,
    ends_tick: Condvar,
}

struct State {
    mail: Vec<Mail>,
    reader: Reader,
}

/// What the replica's thread is doing. Mail costs a system call only if it has to end a sleep.
#[derive(Clone, Copy, PartialEq)]
enum Reader {
    Awake,
    WatchingSockets,
    IgnoringSockets,
    Gone,
}

pub(crate) fn open() -> io::Result<(ShellHandle, Mailbox)> {
    let (poll, alarm) = (Poll::new()?, Alarm::new()?);
    poll.registry().register(&mut SourceFd(&alarm.as_fd().as_raw_fd()), WAKE_UP, Interest::READABLE)?;
    let shared = Arc::new(Shared {
        state: Mutex::new(State { mail: Vec::new(), reader: Reader::Awake }),
        ends_watch: Waker::new(poll.registry(), WAKE_UP)?,
        ends_tick: Condvar::new(),
    });
    Ok((
        ShellHandle(shared.clone()),
        Mailbox { shared, poll, events: Events::with_capacity(EVENTS_MAX), alarm },
    ))
}

impl ShellHandle {
    /// Returns false if the replica has stopped.
    pub(crate) fn post(&self, mail: Mail) -> bool {
        let mut state = lock(&self.0.state);
        if state.reader == Reader::Gone {
            return false;
        }
        state.mail.push(mail);
        let reader = mem::replace(&mut state.reader, Reader::Awake);
        drop(state);
        match reader {
            Reader::WatchingSockets => self.0.ends_watch.wake().expect("an open eventfd can be written"),
            Reader::IgnoringSockets => self.0.ends_tick.notify_one(),
            Reader::Awake | Reader::Gone => {}
        }
        true
    }

    /// Runs `visit` on the replica's thread, unless the replica has stopped.
    pub(crate) fn tell(&self, visit: impl FnOnce(&mut Shell) + Send + 'static) {
        self.post(Mail::Visit(Box::new(visit)));
    }

    /// The same, and waits for the result.
    pub(crate) async fn ask<T: Send + 'static>(
        &self,
        visit: impl FnOnce(&mut Shell) -> T + Send + 'static,
    ) -> Option<T> {
        let (sender, answer) = oneshot::channel();
        self.tell(move |shell| _ = sender.send(visit(shell)));
        answer.await.ok()
    }

    pub(crate) fn feed(&self, input: Input) {
        self.tell(|shell| shell.core.feed(input));
    }
}

impl Mailbox {
    pub(crate) fn registry(&self) -> io::Result<Registry> {
        self.poll.registry().try_clone()
    }

    /// Sleeps until mail comes or `until`, whatever arrives on the sockets. So their senders wake nobody.
    pub(crate) fn ignore_sockets(&self, until: Instant) {
        let (mut state, wait) = (lock(&self.shared.state), until.saturating_duration_since(Instant::now()));
        if state.mail.is_empty() && !wait.is_zero() {
            state.reader = Reader::IgnoringSockets;
            let waited = self.shared.ends_tick.wait_timeout(state, wait);
            waited.unwrap_or_else(PoisonError::into_inner).0.reader = Reader::Awake;
        }
    }

    /// Sleeps until mail comes, a socket is ready, or `until`. Then moves the mail into `mail`, which must be empty.
    pub(crate) fn watch_sockets(&mut self, until: Instant, mail: &mut Vec<Mail>) -> io::Result<&Events> {
        let is_early = Instant::now() < until;
        let mut state = lock(&self.shared.state);
        let sleeps = is_early && state.mail.is_empty();
        if sleeps {
            state.reader = Reader::WatchingSockets;
        }
        drop(state);
        if sleeps {
            self.alarm.set(until);
        }
        match self.poll.poll(&mut self.events, (!sleeps).then(Default::default)) {
            Err(error) if error.kind() != io::ErrorKind::Interrupted => return Err(error),
            _ => {}
        }
        let mut state = lock(&self.shared.state);
        state.reader = Reader::Awake;
        mem::swap(&mut state.mail, mail);
        Ok(&self.events)
    }
}

impl Drop for Mailbox {
    fn drop(&mut self) {
        let unread =
            mem::replace(&mut *lock(&self.shared.state), State { mail: Vec::new(), reader: Reader::Gone });
        drop(unread);
    }
}
