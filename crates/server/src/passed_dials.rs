//! Dials for a thread of another process. The [`Acceptor`](crate::Acceptor) treats it as any other thread: its sockets are passed
//! over a Unix socket, and it reports what has become of them.

use std::collections::{BTreeMap, VecDeque};
use std::io::{self, ErrorKind, IoSlice, IoSliceMut};
use std::net::SocketAddr;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use borsh::{BorshDeserialize, BorshSerialize};
use socket2::{Domain, Socket, Type};
use tokio::sync::mpsc;
use tokio::{task, time};
use tokio_seqpacket::UnixSeqpacket;
use tokio_seqpacket::ancillary::{AncillaryMessageWriter, OwnedAncillaryMessage};

use crate::acceptor::{ADMISSION_POLL, Counted, DIALS_IN_TRANSIT_MAX, Dial, Dials};

/// Of dials, or of the numbers of those that have ended. The kernel allows 253 files in a message.
const ITEMS_A_MESSAGE: usize = 64;
const MESSAGE_BYTES_MAX: usize = 32 * ITEMS_A_MESSAGE;

/// What has happened in the other process. Dials are numbered from 0, in the order in which they were passed.
#[derive(Default, BorshSerialize, BorshDeserialize)]
struct Report {
    /// How many dials have reached their thread in all.
    arrived: u64,
    waiting_addresses: usize,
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

impl Dials {
    /// The sockets for [`Dials::pass_on`] and [`Dials::passed`].
    pub fn socket_pair() -> io::Result<(OwnedFd, OwnedFd)> {
        let (one, other) = Socket::pair(Domain::UNIX, Type::SEQPACKET.nonblocking(), None)?;
        Ok((one.into(), other.into()))
    }

    /// Passes each dial to another process, and counts it as this thread's until that reports its end. Returns once that process has gone.
    pub async fn pass_on(mut self, socket: OwnedFd) -> io::Result<()> {
        let (socket, mut buffer) = (UnixSeqpacket::try_from(socket)?, vec![0; MESSAGE_BYTES_MAX]);
        let (mut in_transit, mut open) = (VecDeque::<Box<dyn Counted>>::new(), BTreeMap::new());
        let (mut dials, mut arrived, mut waiting) = (Vec::new(), 0, 0);
        loop {
            let room = (DIALS_IN_TRANSIT_MAX - in_transit.len()).min(ITEMS_A_MESSAGE);
            tokio::select! {
                1.. = self.receiver.recv_many(&mut dials, room) => {
                    send_dials(&socket, &dials).await?;
                    in_transit.extend(dials.drain(..).map(|dial| dial.assignment));
                }
                length = socket.recv(&mut buffer) => {
                    let length @ 1.. = length? else { return Ok(()) };
                    let report: Report = borsh::from_slice(&buffer[..length])?;
                    self.waiting_addresses.fetch_add(report.waiting_addresses, Ordering::Relaxed);
                    self.waiting_addresses.fetch_sub(waiting, Ordering::Relaxed);
                    for (number, mut assignment) in (arrived..report.arrived).zip(std::iter::from_fn(|| in_transit.pop_front())) {
                        assignment.has_arrived();
                        open.insert(number, assignment);
                    }
                    report.ended.iter().for_each(|number| drop(open.remove(number)));
                    (arrived, waiting) = (report.arrived, report.waiting_addresses);
                }
            }
        }
    }

    /// The other end of [`Dials::pass_on`], for this one of so many threads. The future must run beside the server, and ends once the
    /// accepting process has gone.
    pub fn passed(
        socket: OwnedFd,
        (thread, threads): (usize, usize),
    ) -> (Self, impl Future<Output = io::Result<()>>) {
        let ((dials, receiver), waiting) =
            (mpsc::channel(DIALS_IN_TRANSIT_MAX), Arc::<AtomicUsize>::default());
        let own = Self { receiver, thread, threads, waiting_addresses: waiting.clone() };
        let work = async move {
            let (socket, (sender, events)) = (UnixSeqpacket::try_from(socket)?, mpsc::unbounded_channel());
            tokio::select! {
                ended = receive_dials(&socket, dials, sender) => ended,
                ended = send_reports(&socket, events, &waiting) => ended,
            }
        };
        (own, work)
    }
}

async fn send_dials(socket: &UnixSeqpacket, dials: &[Dial]) -> io::Result<()> {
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
    waiting_addresses: &AtomicUsize,
) -> io::Result<()> {
    let (mut report, mut gathered) = (Report::default(), Vec::new());
    loop {
        tokio::select! {
            1.. = events.recv_many(&mut gathered, ITEMS_A_MESSAGE) => {}
            () = time::sleep(ADMISSION_POLL), if report.waiting_addresses > 0 => {}
            else => return Ok(()),
        }
        // A new connection counts as waiting only once its socket has been polled.
        task::yield_now().await;
        for event in gathered.drain(..) {
            let (Event::Arrived(number) | Event::Ended(number)) = event;
            report.arrived = report.arrived.max(number + 1);
            report.ended.extend(matches!(event, Event::Ended(_)).then_some(number));
        }
        report.waiting_addresses = waiting_addresses.load(Ordering::Relaxed);
        socket.send(&borsh::to_vec(&report)?).await?;
        report.ended.clear();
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
