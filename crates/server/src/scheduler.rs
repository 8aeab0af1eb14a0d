//! Shares one thread between connections, by start-time fair queueing on the CPU time that their tasks use.
//!
//! Time is measured and not estimated, so the budget covers every kind of message, including those that only a
//! library sees, such as TLS handshakes and HTTP/2 control frames.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::future::poll_fn;
use std::rc::Rc;
use std::task::{Poll, Waker};
use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};
use tokio::sync::Notify;
use tokio::task;

/// After connections have used this much time, the thread's other tasks and its sockets are polled.
const ROUND: Duration = Duration::from_micros(500);

/// A task stops reading its socket once one poll has lasted this long.
const TIME_SLICE: Duration = Duration::from_micros(200);

/// A new connection starts with this debt, so that opening connections is no way to get ahead of the others.
const OPENING_COST: Duration = Duration::from_micros(100);

/// Decides which connection's task runs next. While the thread has time to spare, tasks run at once and free of charge.
#[derive(Default)]
pub(crate) struct Scheduler {
    /// The tasks that are ready, by the virtual time at which they may start and then by arrival.
    waiting: RefCell<BTreeMap<Ticket, Waker>>,
    tickets_issued: Cell<u64>,
    /// The waiting task whose turn it is.
    granted: Cell<Option<Ticket>>,
    virtual_time: Cell<u128>,
    round_used: Cell<Duration>,
    slice_began: Cell<Option<Instant>>,
    /// Work that the running task has asked others to do.
    surcharge: Cell<Duration>,
    is_paused: Cell<bool>,
    changed: Notify,
}

type Ticket = (u128, u64);

/// One task's standing with the scheduler.
pub(crate) struct Account {
    scheduler: Rc<Scheduler>,
    /// The virtual time up to which its past turns are paid for.
    next_start: u128,
    ticket: Option<Ticket>,
}

impl Scheduler {
    pub(crate) fn start() -> Rc<Self> {
        let scheduler = Rc::new(Self::default());
        task::spawn_local(scheduler.clone().grant_turns());
        scheduler
    }

    /// Each nanosecond that a task uses counts `cost_factor` times.
    pub(crate) fn open_account(self: &Rc<Self>, cost_factor: u32) -> Account {
        let next_start = self.virtual_time.get() + OPENING_COST.as_nanos() * u128::from(cost_factor);
        Account { scheduler: self.clone(), next_start, ticket: None }
    }

    pub(crate) fn set_paused(&self, is_paused: bool) {
        if self.is_paused.replace(is_paused) {
            self.changed.notify_one();
        }
    }

    /// Whether the running task has used up its turn.
    pub(crate) fn is_slice_over(&self) -> bool {
        self.slice_began.get().is_some_and(|began| began.elapsed() + self.surcharge.get() >= TIME_SLICE)
    }

    /// Charges the running task for work that will be done elsewhere.
    pub(crate) fn add_surcharge(&self, work: Duration) {
        self.surcharge.update(|surcharge| surcharge + work);
    }

    fn has_time(&self) -> bool {
        self.round_used.get() < ROUND && !self.is_paused.get()
    }

    async fn grant_turns(self: Rc<Self>) {
        loop {
            while self.waiting.borrow().is_empty() || self.is_paused.get() {
                self.changed.notified().await;
            }
            task::yield_now().await;
            self.round_used.take();
            while self.has_time() && self.grant_next() {
                while self.granted.get().is_some() {
                    self.changed.notified().await;
                }
                // A task that is still ready must queue again before the next turn is granted, or it would lose its place.
                let_woken_tasks_run().await;
            }
        }
    }

    fn grant_next(&self) -> bool {
        let Some((ticket, waker)) = self.waiting.borrow_mut().pop_first() else { return false };
        self.virtual_time.set(ticket.0);
        self.granted.set(Some(ticket));
        waker.wake();
        true
    }

    fn run_slice<T>(&self, poll: impl FnOnce() -> Poll<T>) -> Poll<T> {
        let began = Instant::now();
        self.slice_began.set(Some(began));
        self.surcharge.take();
        let polled = poll();
        self.slice_began.set(None);
        self.round_used.update(|used| used + began.elapsed() + self.surcharge.get());
        polled
    }
}

impl Account {
    /// Polls a task if it is its turn. Otherwise the task is woken when it is.
    pub(crate) fn poll<T>(
        &mut self,
        waker: &Waker,
        cost_factor: u32,
        poll: impl FnOnce() -> Poll<T>,
    ) -> Poll<T> {
        let scheduler = &*self.scheduler;
        match self.ticket {
            None if scheduler.has_time()
                && scheduler.granted.get().is_none()
                && scheduler.waiting.borrow().is_empty() =>
            {
                scheduler.run_slice(poll)
            }
            None => {
                let start = self.next_start.max(scheduler.virtual_time.get());
                let ticket = (start, scheduler.tickets_issued.replace(scheduler.tickets_issued.get() + 1));
                scheduler.waiting.borrow_mut().insert(ticket, waker.clone());
                scheduler.changed.notify_one();
                self.ticket = Some(ticket);
                Poll::Pending
            }
            Some((start, _)) if scheduler.granted.get() == self.ticket => {
                // The wall clock would charge a connection for the time that the thread was not running.
                let before = thread_cpu_time();
                let polled = scheduler.run_slice(poll);
                let used = thread_cpu_time() - before + scheduler.surcharge.get();
                self.next_start = start + used.as_nanos() * u128::from(cost_factor);
                self.return_ticket();
                polled
            }
            Some(_) => Poll::Pending,
        }
    }

    fn return_ticket(&mut self) {
        let Some(ticket) = self.ticket.take() else { return };
        if self.scheduler.granted.get() == Some(ticket) {
            self.scheduler.granted.set(None);
            self.scheduler.changed.notify_one();
        } else {
            self.scheduler.waiting.borrow_mut().remove(&ticket);
        }
    }
}

impl Drop for Account {
    fn drop(&mut self) {
        self.return_ticket();
    }
}

/// Goes to the back of the run queue. Unlike [`task::yield_now`], it does not wait for the sockets to be polled.
async fn let_woken_tasks_run() {
    let mut has_yielded = false;
    poll_fn(|cx| {
        if std::mem::replace(&mut has_yielded, true) {
            return Poll::Ready(());
        }
        cx.waker().wake_by_ref();
        Poll::Pending
    })
    .await;
}

fn thread_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("a thread's CPU time is not negative")
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Runs tasks that are always ready and use `work_us` in each poll, and returns how many polls each was given.
    fn polls_of(tasks: &[(u64, u32)]) -> Vec<u64> {
        let runtime = tokio::runtime::Builder::new_current_thread().build_local(Default::default()).unwrap();
        runtime.block_on(async {
            let (scheduler, total) = (Scheduler::start(), Rc::new(Cell::new(0)));
            let spawn = |&(work_us, cost_factor): &(u64, u32)| {
                let (mut account, total, mut polls) = (scheduler.open_account(cost_factor), total.clone(), 0);
                task::spawn_local(poll_fn(move |cx| {
                    account.poll(cx.waker(), cost_factor, || {
                        let until = thread_cpu_time() + Duration::from_micros(work_us);
                        while thread_cpu_time() < until {}
                        polls += 1;
                        cx.waker().wake_by_ref();
                        if total.replace(total.get() + 1) < 1000 { Poll::Pending } else { Poll::Ready(polls) }
                    })
                }))
            };
            let polls = futures_util::future::try_join_all(tasks.iter().map(spawn).collect::<Vec<_>>());
            polls.await.unwrap()
        })
    }

    #[test]
    fn busy_tasks_get_equal_time_and_not_equal_turns() {
        let polls = polls_of(&[(50, 1), (1000, 1), (1000, 1)]);
        assert!(polls[0] > 3 * polls[1] && polls[1] > 1, "{polls:?}");
    }

    #[test]
    fn a_task_whose_time_counts_for_more_gets_less_of_it() {
        let polls = polls_of(&[(100, 1), (100, 20), (100, 20)]);
        assert!(polls[0] > 3 * polls[1] && polls[1] > 1, "{polls:?}");
    }
}
