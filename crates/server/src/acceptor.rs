//! One port that is served by several threads: when a dial is accepted, and which thread gets it.
//!
//! **`clients.threads`.** A gateway gives each of its threads, or workers, an equal part of its places and of
//! its buffers. All connections of an address are on one thread. So the limits that each thread keeps by
//! address are those of the whole process, and need no lock. An address gets a second thread only when its
//! first is full. A thread also counts as full while its worker is silent, or while it holds over half of its
//! buffers and another has room.
//!
//! Reserved addresses and HTTP proxies are spread over all threads. The clients of an HTTP proxy stay where
//! its connections are, so one of them can have a share of each thread's time, places and buffers. A header
//! of the PROXY protocol is read before the thread is chosen. All other limits are on the main thread.
//!
//! **`clients.admission`.** A dial that is accepted and never served costs a tenth of a handshake, and a
//! waiting crowd makes ever more of them. So a gateway accepts no dial while each thread that takes newcomers
//! has 64 addresses that wait for a handshake. Only one worker for each core takes newcomers at a time. The
//! kernel's backlog then shrinks to what was accepted in the last 0.4 s, and the kernel drops what that
//! cannot hold. A dial that its client has already closed reaches no thread.
//!
//! That backlog knows no fairness, so no one stranger may be able to cause this. Silent sockets therefore do
//! not count, and an address counts once. However many dials one address makes, they are taken out of the
//! others' way, and wait in its own account.

use std::cell::Cell;
use std::collections::VecDeque;
use std::collections::btree_map::{BTreeMap, Entry};
use std::io::ErrorKind;
use std::net::{SocketAddr, TcpStream};
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tess_fair::Origin;
use tess_net::{BACKLOG_MAX, Listener};
use tokio::sync::mpsc;
use tokio::{task, time};

use crate::{Limits, Prefix, Proxies, handshake, proxy};

/// A thread has enough to do while this many addresses wait for a handshake. That is about 20 ms of work.
const WAITING_ADDRESSES_MAX: usize = 64;

/// While dials are mostly left to the kernel, its backlog is set to what was accepted in this time. So few clients have left by their turn,
/// however slow the machine is.
const BACKLOG_TIME: Duration = Duration::from_millis(400);
const BACKLOG_MIN: usize = 64;

/// New addresses go to one thread until it has this many connections, since a thread with few would wake for each message.
const PACKED_CONNECTIONS: usize = 1_024;

/// A thread with this many waiting addresses is passed over for one with fewer. Their handshakes take a fraction of one burst.
const HANDSHAKES_A_BURST: usize = 4;

/// The most accepted dials that may be on their way to one thread. Each holds a file.
pub const DIALS_IN_TRANSIT_MAX: usize = 256;

/// How often a listener that has stopped accepting looks at the threads again.
pub(crate) const ADMISSION_POLL: Duration = Duration::from_millis(2);

const ABSENCE_POLL: Duration = Duration::from_millis(100);

/// A listener lets other tasks run after accepting this many connections.
pub(crate) const ACCEPTS_AT_ONCE: u64 = 32;

/// When the process is out of files or memory, accepting again at once would only spin.
const ACCEPT_PAUSE: Duration = Duration::from_millis(50);

/// Accepts the dials of one port, and hands each to a thread.
pub struct Acceptor {
    threads: Vec<Thread>,
    /// How many of them take new addresses at a time. More than there are cores would only lengthen the queue of handshakes.
    at_once: usize,
    /// How many connections each origin has on each thread.
    homes: Mutex<BTreeMap<(Origin, usize), u32>>,
    reserved: Vec<Prefix>,
    proxies: Proxies,
    queues_handshakes: bool,
    /// Of each thread.
    places: usize,
    /// How many dials have found every thread full.
    overflows: AtomicUsize,
    closed_micros: AtomicU64,
    abandoned: AtomicU64,
}

struct Thread {
    dials: mpsc::Sender<Dial>,
    connections: AtomicUsize,
    status: Arc<ThreadStatus>,
}

/// What the acceptor knows of a thread, besides its connections.
#[derive(Default)]
pub(crate) struct ThreadStatus {
    /// The addresses whose first bytes have come and which wait for a turn, and the new ones that are in transit.
    pub(crate) waiting_addresses: AtomicUsize,
    /// Whether its connections hold over half of its buffers.
    pub(crate) is_short_of_buffers: AtomicBool,
    /// Whether it is in another process, which is silent or has ended.
    pub(crate) is_absent: AtomicBool,
}

/// The size of the kernel's backlog, and what has happened since it was chosen.
struct Backlog {
    dials: usize,
    since: Instant,
    accepted: usize,
    /// For how long dials were left to the kernel.
    closed: Duration,
}

/// One thread's end of an [`Acceptor`].
pub struct Dials {
    pub(crate) receiver: mpsc::Receiver<Dial>,
    /// The number of its first session, and the step to the next. No two sessions of a port have the same.
    pub(crate) numbering: (u64, u64),
    pub(crate) status: Arc<ThreadStatus>,
}

/// An accepted connection on its way to its thread.
pub(crate) struct Dial {
    pub(crate) socket: TcpStream,
    pub(crate) address: SocketAddr,
    pub(crate) assignment: Box<dyn Counted>,
}

/// Counts a connection on its thread, and keeps its address there, until it is dropped.
pub(crate) trait Counted: Send {
    fn has_arrived(&mut self);
}

/// The count of a connection in the accepting process.
struct Assignment {
    acceptor: Arc<Acceptor>,
    origin: Origin,
    thread: usize,
    /// Whether it still counts among the thread's waiting addresses.
    is_new_in_transit: bool,
}

impl Acceptor {
    /// Returns an end for each thread. The limits, and the dials that may be `in_transit`, are those of one thread.
    pub fn new(
        (threads, at_once): (usize, usize),
        in_transit: usize,
        limits: &Limits,
        proxies: Proxies,
    ) -> (Arc<Self>, Vec<Dials>) {
        let pair = |thread| {
            let ((dials, receiver), status) = (mpsc::channel(in_transit), Arc::<ThreadStatus>::default());
            let own = Thread { dials, connections: AtomicUsize::new(0), status: status.clone() };
            (own, Dials { receiver, numbering: (thread as u64, threads as u64), status })
        };
        let (threads, ends) = (0..threads).map(pair).unzip();
        let acceptor = Self {
            threads,
            at_once,
            homes: Mutex::default(),
            reserved: limits.reserved.clone(),
            proxies,
            queues_handshakes: limits.queues_handshakes,
            places: limits.connections_max,
            overflows: AtomicUsize::new(0),
            closed_micros: AtomicU64::new(0),
            abandoned: AtomicU64::new(0),
        };
        (Arc::new(acceptor), ends)
    }

    /// It never returns. Dropping it closes the port. So many connections of proxies may wait for their headers, and then the oldest go.
    pub async fn accept(self: Arc<Self>, mut listener: Listener, headers_max: usize, has_tls: bool) {
        let (mut headers, bad_headers) =
            (VecDeque::<task::JoinHandle<()>>::new(), Rc::<Cell<u64>>::default());
        crate::transport::prepare(&listener);
        let mut backlog =
            Backlog { since: Instant::now(), accepted: 0, closed: Duration::ZERO, dials: BACKLOG_MAX };
        for count in 1u64.. {
            while self.queues_handshakes && self.has_enough() {
                let began = Instant::now();
                time::sleep(ADMISSION_POLL).await;
                self.closed_micros.fetch_add(began.elapsed().as_micros() as u64, Ordering::Relaxed);
                backlog.closed += began.elapsed();
            }
            let (socket, address) = next_dial(&mut listener).await;
            backlog.count(Instant::now()).into_iter().for_each(|dials| listener.set_backlog(dials));
            // A dial that met a full backlog is repeated by its kernel for half a minute, even once its client has closed it.
            if self.queues_handshakes && handshake::has_left(&socket, !has_tls) {
                self.abandoned.fetch_add(1, Ordering::Relaxed);
            } else if Prefix::any_contains(&self.proxies.tcp, address.ip()) {
                if headers.len() >= headers_max {
                    headers.retain(|task| !task.is_finished());
                    headers
                        .drain(..headers.len().saturating_sub(headers_max * 3 / 4))
                        .for_each(|task| task.abort());
                }
                let (acceptor, bad_headers) = (self.clone(), bad_headers.clone());
                headers.push_back(task::spawn_local(async move {
                    let Ok(socket) = tokio::net::TcpStream::from_std(socket) else { return };
                    if let Some((socket, client)) = proxy::past_header(socket, address, &bad_headers).await {
                        acceptor.send(socket, client).await;
                    }
                }));
                while headers.pop_front_if(|task| task.is_finished()).is_some() {}
            } else {
                self.send(socket, address).await;
            }
            if count.is_multiple_of(ACCEPTS_AT_ONCE) {
                task::yield_now().await;
            }
        }
    }

    /// Whether any thread takes dials.
    pub fn has_a_thread(&self) -> bool {
        !self.threads.iter().all(Thread::is_absent)
    }

    /// For how long in all dials have been left to the kernel.
    pub fn closed_time(&self) -> Duration {
        Duration::from_micros(self.closed_micros.load(Ordering::Relaxed))
    }

    /// How many dials reached no thread, because their clients had closed them.
    pub fn abandoned(&self) -> u64 {
        self.abandoned.load(Ordering::Relaxed)
    }

    /// Waits while too many are on their way to its thread. It drops the dial if that thread is absent meanwhile, since all others wait too.
    async fn send(self: &Arc<Self>, socket: TcpStream, address: SocketAddr) {
        let assignment = Box::new(self.assign(address));
        let thread = &self.threads[assignment.thread];
        let absence = async {
            while !thread.is_absent() {
                time::sleep(ABSENCE_POLL).await;
            }
        };
        tokio::select! {
            biased;
            _ = thread.dials.send(Dial { socket, address, assignment }) => {}
            () = absence => {}
        }
    }

    fn assign(self: &Arc<Self>, address: SocketAddr) -> Assignment {
        let is_named = Prefix::any_contains(&self.reserved, address.ip());
        let (origin, mut homes) = (Origin::new(address.ip(), is_named), self.homes.lock());
        let mut own = homes.range((origin, 0)..=(origin, usize::MAX)).map(|((_, thread), _)| *thread);
        let is_new = own.clone().next().is_none();
        let thread = if is_named || Prefix::any_contains(&self.proxies.http, address.ip()) {
            let evenness =
                |thread: &usize| (self.is_full(*thread), homes.get(&(origin, *thread)), self.load(*thread));
            (0..self.threads.len()).min_by_key(evenness)
        } else {
            own.find(|thread| !self.is_full(*thread)).or_else(|| self.with_room())
        };
        // Only its own thread can evict a connection, so when all are full they take turns.
        let thread = thread.unwrap_or_else(|| {
            let count = self.threads.len();
            let mut turns = (0..count).map(|_| self.overflows.fetch_add(1, Ordering::Relaxed) % count);
            turns.find(|thread| !self.threads[*thread].is_absent()).unwrap_or(0)
        });
        *homes.entry((origin, thread)).or_default() += 1;
        self.threads[thread].connections.fetch_add(1, Ordering::Relaxed);
        self.threads[thread].status.waiting_addresses.fetch_add(is_new.into(), Ordering::Relaxed);
        Assignment { acceptor: self.clone(), origin, thread, is_new_in_transit: is_new }
    }

    /// Of the threads with the shortest queues of handshakes, the first that is not yet packed, or else the emptiest.
    fn with_room(&self) -> Option<usize> {
        let packed = PACKED_CONNECTIONS.min(self.places / 2).saturating_sub(1);
        let bursts = |thread: usize| self.threads[thread].waiting() / HANDSHAKES_A_BURST;
        self.takers().min_by_key(|thread| (bursts(*thread), self.load(*thread).max(packed)))
    }

    /// The threads that new addresses go to, unless all are full.
    fn takers(&self) -> impl Iterator<Item = usize> {
        (0..self.threads.len()).filter(|thread| !self.is_full(*thread)).take(self.at_once)
    }

    fn has_enough(&self) -> bool {
        match self.takers().next() {
            Some(_) => self.takers().all(|thread| self.threads[thread].has_enough()),
            None => self.threads.iter().all(|thread| thread.has_enough() || thread.is_absent()),
        }
    }

    /// A thread that is short of buffers would soon evict, so it counts as full while another has both places and buffers.
    fn is_full(&self, thread: usize) -> bool {
        let has_places = |thread: usize| self.load(thread) < self.places && !self.threads[thread].is_absent();
        let is_short =
            |thread: usize| self.threads[thread].status.is_short_of_buffers.load(Ordering::Relaxed);
        !has_places(thread)
            || is_short(thread) && (0..self.threads.len()).any(|other| has_places(other) && !is_short(other))
    }

    fn load(&self, thread: usize) -> usize {
        self.threads[thread].connections.load(Ordering::Relaxed)
    }
}

impl Backlog {
    /// Counts a dial. Returns the backlog's new size, if it should change.
    fn count(&mut self, now: Instant) -> Option<usize> {
        self.accepted += 1;
        let elapsed = Some(now - self.since).filter(|elapsed| *elapsed >= BACKLOG_TIME)?;
        let served = self.accepted as f64 * BACKLOG_TIME.div_duration_f64(elapsed);
        let dials = if self.closed > elapsed / 2 {
            (served as usize).clamp(BACKLOG_MIN, BACKLOG_MAX)
        } else {
            BACKLOG_MAX
        };
        let old = std::mem::replace(self, Self { since: now, accepted: 0, closed: Duration::ZERO, dials });
        (dials != old.dials).then_some(dials)
    }
}

impl Thread {
    fn is_absent(&self) -> bool {
        self.status.is_absent.load(Ordering::Relaxed)
    }

    fn waiting(&self) -> usize {
        self.status.waiting_addresses.load(Ordering::Relaxed)
    }

    fn has_enough(&self) -> bool {
        self.waiting() >= WAITING_ADDRESSES_MAX
    }
}

impl Counted for Assignment {
    fn has_arrived(&mut self) {
        let was_counted = std::mem::take(&mut self.is_new_in_transit);
        self.acceptor.threads[self.thread]
            .status
            .waiting_addresses
            .fetch_sub(was_counted.into(), Ordering::Relaxed);
    }
}

impl Drop for Assignment {
    fn drop(&mut self) {
        self.has_arrived();
        self.acceptor.threads[self.thread].connections.fetch_sub(1, Ordering::Relaxed);
        if let Entry::Occupied(mut count) = self.acceptor.homes.lock().entry((self.origin, self.thread)) {
            *count.get_mut() -= 1;
            if *count.get() == 0 {
                count.remove();
            }
        }
    }
}

/// Outlasts every failure to accept, and logs the first.
pub(crate) async fn next_dial(listener: &mut Listener) -> (TcpStream, SocketAddr) {
    let mut has_failed = false;
    loop {
        match listener.accept_unregistered().await {
            Ok(dial) => return dial,
            Err(error) if error.kind() == ErrorKind::ConnectionAborted => {}
            Err(error) => {
                if !std::mem::replace(&mut has_failed, true) {
                    tracing::warn!("cannot accept a connection: {error}");
                }
                time::sleep(ACCEPT_PAUSE).await;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::rc::Rc;

    use tokio::io::AsyncWriteExt;
    use tokio::net::TcpSocket;

    use super::*;
    use crate::{ADMIN_LIMITS, ConnectionTable};

    fn limits(connections_max: usize) -> Limits {
        Limits { connections_max, reserved: vec![[10, 0, 0, 99].into()], ..ADMIN_LIMITS }
    }

    #[test]
    fn an_address_keeps_to_one_thread_until_that_is_full_unless_it_is_reserved_and_threads_fill_in_turn() {
        let (acceptor, _dials) = Acceptor::new((3, 3), DIALS_IN_TRANSIT_MAX, &limits(4), Proxies::default());
        let assign = |hosts: &[u8]| {
            let all = Vec::from_iter(hosts.iter().map(|host| acceptor.assign(([10, 0, 0, *host], 1).into())));
            Vec::from_iter(all.iter().map(|it| it.thread))
        };

        assert_eq!(assign(&[1, 2, 3, 4, 5, 6, 7, 8, 9]), [0, 0, 1, 1, 2, 2, 0, 1, 2]);
        assert_eq!(assign(&[9, 9, 9, 2, 9, 2]), [0, 0, 0, 1, 0, 1]);
        assert_eq!(assign(&[9; 15]), [0, 0, 0, 0, 1, 1, 1, 1, 2, 2, 2, 2, 0, 1, 2]);
        assert_eq!(assign(&[99; 6]), [0, 1, 2, 0, 1, 2]);
        assert!(acceptor.homes.lock().is_empty());
    }

    /// The first second of a sale: one thread would take them all, and keep them waiting beside idle cores.
    #[test]
    fn a_crowd_is_spread_over_empty_threads_and_a_trickle_is_packed_onto_one() {
        let (acceptor, _dials) =
            Acceptor::new((8, 8), DIALS_IN_TRANSIT_MAX, &limits(10_000), Proxies::default());
        let assign = |network, host| acceptor.assign(([10, 1, network, host], 1).into());
        let loads = || [0, 1, 2, 3, 4, 5, 6, 7].map(|thread| acceptor.load(thread));

        let crowd = Vec::from_iter((0..32).map(|host| assign(0, host)));
        assert_eq!(loads(), [4; 8]);
        drop(crowd);

        let mut trickle = Vec::new();
        for host in 0..32 {
            trickle.push_mut(assign(1, host)).has_arrived();
        }
        assert_eq!(loads(), [32, 0, 0, 0, 0, 0, 0, 0]);
    }

    #[test]
    fn an_absent_thread_gets_no_dial_and_one_that_is_short_of_buffers_only_if_all_are() {
        let (acceptor, dials) = Acceptor::new((3, 1), DIALS_IN_TRANSIT_MAX, &limits(2), Proxies::default());
        let assign = || acceptor.assign(([10, 0, 0, 1], 1).into());
        let _first = assign();

        dials[0].status.is_absent.store(true, Ordering::Relaxed);
        dials[1].status.is_short_of_buffers.store(true, Ordering::Relaxed);

        assert_eq!([(); 8].map(|()| assign()).map(|it| it.thread), [2, 2, 1, 1, 1, 2, 1, 2]);
    }

    #[test]
    fn only_as_many_threads_as_there_are_cores_take_newcomers_and_an_idle_one_beyond_them_admits_nobody() {
        let (acceptor, _dials) =
            Acceptor::new((4, 2), DIALS_IN_TRANSIT_MAX, &limits(100), Proxies::default());
        let assign = |hosts: std::ops::Range<u8>| {
            Vec::from_iter(hosts.map(|host| acceptor.assign(([10, 0, 1, host], 1).into())))
        };

        let mut first = assign(0..2 * WAITING_ADDRESSES_MAX as u8);
        assert!(first.iter().all(|it| it.thread < 2) && acceptor.has_enough());
        first.iter_mut().for_each(Assignment::has_arrived);
        assert!(!acceptor.has_enough());

        let _later = assign(128..255);
        assert_eq!([0, 1, 2, 3].map(|thread| acceptor.load(thread)), [100, 100, 36, 19]);
    }

    #[test]
    fn the_backlog_holds_what_is_served_in_its_time_but_only_while_dials_are_left_there() {
        let start = Instant::now();
        let mut backlog = Backlog { dials: BACKLOG_MAX, since: start, accepted: 0, closed: BACKLOG_TIME };

        let changes = (1..=600).filter_map(|dial| backlog.count(start + BACKLOG_TIME / 200 * dial));

        assert_eq!(Vec::from_iter(changes), [200, BACKLOG_MAX]);
        backlog.closed = BACKLOG_TIME;
        assert_eq!(backlog.count(start + 100 * BACKLOG_TIME), None, "a shortage long ago says nothing");
    }

    async fn dial(port: SocketAddr, from: [u8; 4], bytes: &[u8]) -> tokio::net::TcpStream {
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind((from, 0).into()).unwrap();
        let mut stream = socket.connect(port).await.unwrap();
        stream.write_all(bytes).await.unwrap();
        stream
    }

    async fn until(is_so: impl Fn() -> bool) {
        time::timeout(Duration::from_secs(60), async {
            while !is_so() {
                task::yield_now().await
            }
        })
        .await
        .unwrap();
    }

    /// Otherwise what a rush has left behind keeps its last buyers out. The thread takes no dial.
    #[tokio::test(flavor = "local")]
    async fn dials_that_their_clients_have_closed_do_not_stop_the_accepting() {
        let (acceptor, mut dials) =
            Acceptor::new((1, 1), DIALS_IN_TRANSIT_MAX, &limits(1000), Proxies::default());
        let listener = Listener::bind("127.0.0.1:0").await.unwrap();
        let port = listener.addresses()[0];
        for host in 0..100 {
            dial(port, [127, 5, 0, host], b"hello").await;
        }
        let _buyer = dial(port, [127, 6, 0, 1], b"hello").await;

        task::spawn_local(acceptor.clone().accept(listener, 0, true));

        let first = dials[0].receiver.recv().await.unwrap();
        assert_eq!((first.address.ip(), acceptor.abandoned()), ([127, 6, 0, 1].into(), 100));
    }

    /// Rule `clients.admission`. The thread is paused, and so begins no handshake.
    #[tokio::test(flavor = "local")]
    async fn only_many_addresses_that_have_spoken_stop_the_accepting_and_all_are_served_later() {
        let ((acceptor, mut dials), table) = (
            Acceptor::new((1, 1), DIALS_IN_TRANSIT_MAX, &limits(1000), Proxies::default()),
            ConnectionTable::new(limits(1000)),
        );
        let listener = Listener::bind("127.0.0.1:0").await.unwrap();
        let (port, mut clients) = (listener.addresses()[0], Vec::new());
        table.scheduler.set_paused(true);
        task::spawn_local(Rc::clone(&table).receive(dials.remove(0), |_, _| std::future::pending()));
        task::spawn_local(acceptor.clone().accept(listener, 0, true));

        for host in 0..100 {
            clients.extend([
                dial(port, [127, 1, 0, 1], b"flood").await,
                dial(port, [127, 2, 0, host], b"").await,
            ]);
        }
        for host in 1..WAITING_ADDRESSES_MAX as u8 {
            clients.push(dial(port, [127, 3, 0, host], b"hello").await);
        }
        until(|| table.open_connections() == clients.len() && table.handshakes().waiting == 163).await;
        for host in 0..50 {
            clients.push(dial(port, [127, 4, 0, host], b"hello").await);
        }
        let closed = acceptor.closed_time();
        until(|| acceptor.closed_time() > closed + 10 * ADMISSION_POLL).await;
        assert!(table.open_connections() <= clients.len() - 49);

        table.scheduler.set_paused(false);
        until(|| table.handshakes().begun == 213).await;
        assert_eq!(table.handshakes().refused, 0);
    }
}
