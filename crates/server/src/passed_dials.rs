//! Dials for a thread of another process. The [`Acceptor`](crate::Acceptor) treats it as any other thread: its sockets are passed
//! over a Unix socket, and it reports what has become of them.

use std::cell::Cell;
use std::collections::{BTreeMap, VecDeque};
use std::io::{self, ErrorKind, IoSlice, IoSliceMut};
use std::net::SocketAddr;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use socket2::{Domain, Socket, Type};
use tokio::sync::mpsc;
use tokio::{task, time};
use tokio_seqpacket::UnixSeqpacket;
use tokio_seqpacket::ancillary::{AncillaryMessageWriter, OwnedAncillaryMessage};

use crate::acceptor::{ADMISSION_POLL, Counted, DIALS_IN_TRANSIT_MAX, Dial, Dials, ThreadStatus};

/// Of dials, or of the numbers of those that have ended. The kernel allows 253 files in a message.
const ITEMS_A_MESSAGE: usize = 64;
const MESSAGE_BYTES_MAX: usize = 32 * ITEMS_A_MESSAGE;

/// After the kernel has refused to pass dials.
const RESEND_PAUSE: Duration = Duration::from_millis(10);

/// The other process reports at least this often. Its silence is counted in these periods, and not in time, so that a process which was
/// itself paused does not blame the other.
const HEARTBEAT: Duration = Duration::from_millis(250);
const SILENT_BEATS_TO_ABSENCE: u32 = 3;
/// Its clients have dialled again by then.
const SILENT_BEATS_MAX: u32 = 16;
/// Many processes may start at once on few cores.
const SILENT_BEATS_AT_START_MAX: u32 = 240;
/// A process's sessions are numbered so many steps after those of the one that it replaces.
const SESSIONS_A_PROCESS: u64 = 1 << 36;

/// The accepting process's end of a thread that runs in other processes, one after another.
pub struct PassedDials(Dials);

/// Why dials can no longer be passed to a process.
#[derive(Debug, thiserror::Error)]
pub enum WorkerFault {
    #[error("it has ended")]
    Ended(#[from] io::Error),
    #[error("it has stopped answering")]
    Silent,
}

/// What has happened in the other process. Dials are numbered from 0, in the order in which they were passed.
#[derive(Default, BorshSerialize, BorshDeserialize)]
struct Report {
    /// How many dials have reached their thread in all.
    arrived: u64,
    waiting_addresses: usize,
    is_short_of_buffers: bool,
    /// Since the last report.
    ended: Vec<u64>,
}

/// Reports a passed dial's arrival and its end.
struct Receipt {
    number: u64,
    events: mpsc::UnboundedSender<Event>,
}

enum Event {
    Arrived(u64),
    Ended(u64),
}

impl PassedDials {
    pub fn new(dials: Dials) -> Self {
        Self(dials)
    }

    /// The sockets for [`Self::pass_on`] and [`Dials::passed`].
    pub fn socket_pair() -> io::Result<(OwnedFd, OwnedFd)> {
        let (one, other) = Socket::pair(Domain::UNIX, Type::SEQPACKET.nonblocking(), None)?;
        Ok((one.into(), other.into()))
    }

    /// What the next process must give [`Dials::passed`].
    pub fn next_numbering(&mut self) -> (u64, u64) {
        let (first, step) = self.0.numbering;
        self.0.numbering.0 += SESSIONS_A_PROCESS * step;
        (first, step)
    }

    /// Passes each dial to another process, and counts it as this thread's until that reports its end, or until this is dropped.
    /// `has_reported` is set once that process runs.
    pub async fn pass_on(&mut self, socket: OwnedFd, has_reported: &Cell<bool>) -> WorkerFault {
        let (status, silent_beats) = (self.0.status.clone(), Cell::new(0));
        let heard = || {
            silent_beats.set(0);
            has_reported.set(true);
            status.is_absent.store(false, Ordering::Relaxed);
        };
        let watch = async {
            while silent_beats.get()
                < if has_reported.get() { SILENT_BEATS_MAX } else { SILENT_BEATS_AT_START_MAX }
            {
                time::sleep(HEARTBEAT).await;
                silent_beats.update(|beats| beats + 1);
                if has_reported.get() && silent_beats.get() >= SILENT_BEATS_TO_ABSENCE {
                    status.is_absent.store(true, Ordering::Relaxed);
                }
            }
        };
        tokio::select! {
            error = self.exchange(socket, heard) => error.err().unwrap_or(ErrorKind::UnexpectedEof.into()).into(),
            () = watch => WorkerFault::Silent,
        }
    }

    /// Has the acceptor choose other threads until the next process reports.
    pub fn mark_absent(&mut self) {
        self.0.status.is_absent.store(true, Ordering::Relaxed);
    }

    /// Closes the dials that wait for the next process, so that their clients dial again and get another thread.
    pub fn turn_away(&mut self) {
        while self.0.receiver.try_recv().is_ok() {}
    }

    async fn exchange(&mut self, socket: OwnedFd, heard: impl Fn()) -> io::Result<()> {
        let (socket, mut buffer) = (UnixSeqpacket::try_from(socket)?, vec![0; MESSAGE_BYTES_MAX]);
        let (mut in_transit, mut open) = (VecDeque::<Box<dyn Counted>>::new(), BTreeMap::new());
        let (Dials { receiver, status, .. }, mut dials, mut arrived) = (&mut self.0, Vec::new(), 0);
        let mut waiting = ReportedWaiting(status, 0);
        loop {
            // Only the loss of the other end is its fault. The kernel also refuses while it lacks memory, and while this user
            // has more files in transit than it may open.
            match send_dials(&socket, &dials).await {
                Ok(()) => in_transit.extend(dials.drain(..).map(|dial: Dial| dial.assignment)),
                Err(error) if matches!(error.kind(), ErrorKind::BrokenPipe | ErrorKind::ConnectionReset) => {
                    return Err(error);
                }
                Err(_) => {}
            }
            let room = (receiver.max_capacity() - in_transit.len()).min(ITEMS_A_MESSAGE);
            let is_refused = !dials.is_empty();
            tokio::select! {
                1.. = receiver.recv_many(&mut dials, room), if !is_refused => {}
                () = time::sleep(RESEND_PAUSE), if is_refused => {}
                length = socket.recv(&mut buffer) => {
                    let length @ 1.. = length? else { return Ok(()) };
                    let report: Report = borsh::from_slice(&buffer[..length])?;
                    heard();
                    waiting.set(report.waiting_addresses);
                    status.is_short_of_buffers.store(report.is_short_of_buffers, Ordering::Relaxed);
                    for (number, mut assignment) in (arrived..report.arrived).zip(std::iter::from_fn(|| in_transit.pop_front())) {
                        assignment.has_arrived();
                        open.insert(number, assignment);
                    }
                    report.ended.iter().for_each(|number| drop(open.remove(number)));
                    arrived = report.arrived;
                }
            }
        }
    }
}

/// The part of a thread's waiting addresses that its present process has reported. It ends with that process.
struct ReportedWaiting<'a>(&'a ThreadStatus, usize);

impl ReportedWaiting<'_> {
    fn set(&mut self, count: usize) {
        self.0.waiting_addresses.fetch_add(count, Ordering::Relaxed);
        self.0.waiting_addresses.fetch_sub(std::mem::replace(&mut self.1, count), Ordering::Relaxed);
    }
}

impl Drop for ReportedWaiting<'_> {
    fn drop(&mut self) {
        self.set(0);
    }
}

impl Dials {
    /// The other end of [`PassedDials::pass_on`]. The future must run beside the server, and ends once the accepting process has gone.
    pub fn passed(socket: OwnedFd, numbering: (u64, u64)) -> (Self, impl Future<Output = io::Result<()>>) {
        let ((dials, receiver), status) =
            (mpsc::channel(DIALS_IN_TRANSIT_MAX), Arc::<ThreadStatus>::default());
        let own = Self { receiver, numbering, status: status.clone() };
        let work = async move {
            let (socket, (sender, events)) = (UnixSeqpacket::try_from(socket)?, mpsc::unbounded_channel());
            tokio::select! {
                ended = receive_dials(&socket, dials, sender) => ended,
                ended = send_reports(&socket, events, &status) => ended,
            }
        };
        (own, work)
    }
}

async fn send_dials(socket: &UnixSeqpacket, dials: &[Dial]) -> io::Result<()> {
    if dials.is_empty() {
        return Ok(());
    }
    let addresses = borsh::to_vec(&Vec::from_iter(dials.iter().map(|dial| dial.address)))?;
    let mut space = [0; MESSAGE_BYTES_MAX];
    let mut files = AncillaryMessageWriter::new(&mut space);
    files.add_fds(&Vec::from_iter(dials.iter().map(|dial| dial.socket.as_fd())))?;
    socket.send_vectored_with_ancillary(&[IoSlice::new(&addresses)], &mut files).await.map(drop)
}

async fn receive_dials(
    socket: &UnixSeqpacket,
    dials: mpsc::Sender<Dial>,
    events: mpsc::UnboundedSender<Event>,
) -> io::Result<()> {
    let (mut buffer, mut space, mut numbers) = (vec![0; MESSAGE_BYTES_MAX], vec![0; MESSAGE_BYTES_MAX], 0..);
    loop {
        let (length @ 1.., messages) =
            socket.recv_vectored_with_ancillary(&mut [IoSliceMut::new(&mut buffer)], &mut space).await?
        else {
            return Ok(());
        };
        let mut files = messages.into_messages().flat_map(|message| match message {
            OwnedAncillaryMessage::FileDescriptors(files) => Vec::from_iter(files),
            _ => Vec::new(),
        });
        for (address, number) in
            borsh::from_slice::<Vec<SocketAddr>>(&buffer[..length])?.into_iter().zip(&mut numbers)
        {
            // The kernel closes the last sockets of a message if this process is out of files.
            let assignment = Box::new(Receipt { number, events: events.clone() });
            let Some(file) = files.next() else { continue };
            dials
                .send(Dial { socket: file.into(), address, assignment })
                .await
                .or(Err(ErrorKind::BrokenPipe))?;
        }
    }
}

async fn send_reports(
    socket: &UnixSeqpacket,
    mut events: mpsc::UnboundedReceiver<Event>,
    status: &ThreadStatus,
) -> io::Result<()> {
    let (mut report, mut gathered) = (Report::default(), Vec::new());
    loop {
        socket.send(&borsh::to_vec(&report)?).await?;
        report.ended.clear();
        let period = if report.waiting_addresses > 0 { ADMISSION_POLL } else { HEARTBEAT };
        if time::timeout(period, events.recv_many(&mut gathered, ITEMS_A_MESSAGE)).await == Ok(0) {
            return Ok(());
        }
        // A new connection counts as waiting only once its socket has been polled.
        task::yield_now().await;
        for event in gathered.drain(..) {
            let (Event::Arrived(number) | Event::Ended(number)) = event;
            report.arrived = report.arrived.max(number + 1);
            report.ended.extend(matches!(event, Event::Ended(_)).then_some(number));
        }
        report.waiting_addresses = status.waiting_addresses.load(Ordering::Relaxed);
        report.is_short_of_buffers = status.is_short_of_buffers.load(Ordering::Relaxed);
    }
}

impl Counted for Receipt {
    fn has_arrived(&mut self) {
        _ = self.events.send(Event::Arrived(self.number));
    }
}

impl Drop for Receipt {
    fn drop(&mut self) {
        _ = self.events.send(Event::Ended(self.number));
    }
}
