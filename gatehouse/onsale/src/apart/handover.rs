//! Results travel to the first driver: a line of JSON, the files that it lists, and one byte back as a receipt.
//!
//! The first driver takes each kind only while it is waiting for that kind, and a sender tries until it has its
//! receipt. So a host keeps its nodes up for exactly as long as they are needed. Nothing is authenticated: the
//! machines of a benchmark share all its keys.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, ErrorKind, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::path::{Path, PathBuf};
use std::thread;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tempfile::NamedTempFile;

use super::{Plan, RECORDS_WITHIN, time_until};
use crate::record::Measured;

const NOTE_BYTES_MAX: u64 = 1 << 20;
const SILENCE_MAX: Duration = Duration::from_secs(30);
const RETRY_PAUSE: Duration = Duration::from_secs(1);
pub(super) const ACCEPT_PAUSE: Duration = Duration::from_millis(50);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum Sender {
    Driver,
    Host,
    Gateways,
}

#[derive(Serialize, Deserialize)]
struct Note {
    /// Tells this sale from an earlier one whose machines are still trying.
    start: SystemTime,
    from: (Sender, String),
    bill: Measured,
    file_bytes: Vec<u64>,
}

/// One machine's view of where results go.
#[derive(Clone, Copy)]
pub(super) struct Handover<'a> {
    pub(super) plan: &'a Plan,
    pub(super) start: SystemTime,
}

impl Handover<'_> {
    /// `bill` is asked anew for each attempt.
    pub(super) fn send(
        self,
        (sender, name): (Sender, &str),
        mut bill: impl FnMut() -> Measured,
        files: &[PathBuf],
        deadline: SystemTime,
    ) -> Result<()> {
        let file_bytes =
            files.iter().map(|file| Ok(fs::metadata(file)?.len())).collect::<Result<Vec<_>>>()?;
        let mut note = Note { start: self.start, from: (sender, name.into()), bill: bill(), file_bytes };
        while let Err(error) = self.attempt(&note, files) {
            if time_until(deadline).is_zero() {
                return Err(error.context("the first driver never took this machine's results"));
            }
            thread::sleep(RETRY_PAUSE);
            note.bill = bill();
        }
        Ok(())
    }

    fn attempt(self, note: &Note, files: &[PathBuf]) -> Result<()> {
        let mut socket = Bounded::new(TcpStream::connect(self.plan.first_driver())?, RECORDS_WITHIN)?;
        socket.write_all((serde_json::to_string(note)? + "\n").as_bytes())?;
        for (file, bytes) in files.iter().zip(&note.file_bytes) {
            // A node's log goes on growing.
            io::copy(&mut File::open(file)?.take(*bytes), &mut socket)?;
        }
        Ok(socket.read_exact(&mut [0])?)
    }

    /// Returns the bills that have come by the deadline, by name. The files go into `folder`.
    pub(super) fn gather(
        self,
        (sender, names): (Sender, &[String]),
        (folder, extension): (&Path, &str),
        deadline: SystemTime,
    ) -> Result<BTreeMap<String, Measured>> {
        let (listener, bills) = (listen(self.plan)?, Mutex::new(BTreeMap::new()));
        let receive = |socket| -> Result<()> {
            let (mut socket, mut line) =
                (BufReader::new(Bounded::new(socket, RECORDS_WITHIN)?), String::new());
            (&mut socket).take(NOTE_BYTES_MAX).read_line(&mut line)?;
            let Note { start, from: (kind, name), bill, file_bytes } = serde_json::from_str(&line)?;
            let place =
                names.iter().position(|it| *it == name).filter(|_| (start, kind) == (self.start, sender));
            let Some(place) = place else { return Ok(()) };
            // Files get their names only once all are whole, since one that is cut short would spoil the others' record.
            let mut files = Vec::new();
            for bytes in file_bytes {
                let mut file = NamedTempFile::new_in(folder)?;
                ensure!(io::copy(&mut (&mut socket).take(bytes), &mut file)? == bytes, "{name} broke off");
                files.push(file.into_temp_path());
            }
            for (number, file) in files.into_iter().enumerate() {
                file.persist(folder.join(format!("handed-{place}-{number}.{extension}")))?;
            }
            bills.lock().insert(name, bill);
            Ok(socket.get_mut().write_all(b"\n")?)
        };
        thread::scope(|scope| {
            while bills.lock().len() < names.len() && !time_until(deadline).is_zero() {
                match listener.accept() {
                    Ok((socket, _)) => drop(scope.spawn(|| {
                        receive(socket).map_err(|error| eprintln!("warning: a handover failed: {error:#}"))
                    })),
                    Err(error) if error.kind() == ErrorKind::WouldBlock => thread::sleep(ACCEPT_PAUSE),
                    Err(error) => return Err(error),
                }
            }
            Ok(())
        })?;
        Ok(bills.into_inner())
    }
}

/// For the first driver. Its `accept` does not block.
pub(super) fn listen(plan: &Plan) -> Result<TcpListener> {
    let (host, port) = plan.first_driver();
    let listener = TcpListener::bind((tess_cluster::listening_host(host), port))
        .with_context(|| format!("cannot listen for the other machines on port {port}"))?;
    listener.set_nonblocking(true)?;
    Ok(listener)
}

/// A socket that fails after a silence, and also at a deadline, since a failing network may trickle for hours.
struct Bounded {
    socket: TcpStream,
    deadline: Instant,
}

impl Bounded {
    fn new(socket: TcpStream, within: Duration) -> io::Result<Self> {
        socket.set_read_timeout(Some(SILENCE_MAX))?;
        socket.set_write_timeout(Some(SILENCE_MAX))?;
        Ok(Self { socket, deadline: Instant::now() + within })
    }

    fn in_time(&self) -> io::Result<&TcpStream> {
        (Instant::now() < self.deadline).then_some(&self.socket).ok_or(ErrorKind::TimedOut.into())
    }
}

impl Read for Bounded {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.in_time()?.read(buffer)
    }
}

impl Write for Bounded {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.in_time()?.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.socket.flush()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_handover_that_trickles_ends_at_its_deadline() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut sender = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let mut socket = Bounded::new(listener.accept().unwrap().0, Duration::from_millis(100)).unwrap();
        thread::spawn(move || {
            while sender.write_all(&[0]).is_ok() {
                thread::sleep(Duration::from_millis(5));
            }
        });

        assert_eq!(io::copy(&mut socket, &mut io::sink()).unwrap_err().kind(), ErrorKind::TimedOut);
    }
}
