//! The machines wait for one another through the first driver, each on one connection that lasts the whole sale.
//!
//! So a sale opens as soon as all are ready, and a machine that fails before then stops the others at once.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{ErrorKind, Read, Write};
use std::net::{Shutdown, TcpStream};
use std::thread;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use tess_protocol::NetworkId;

use super::Plan;
use super::handover::{ACCEPT_PAUSE, Sender, listen};

/// How long a machine waits for the others to be started.
const JOINED_WITHIN: Duration = Duration::from_secs(600);
/// How long it waits for any later step of theirs before the sale. The longest is the ageing of a store.
const STEP_WITHIN: Duration = Duration::from_secs(900);
const GREETED_WITHIN: Duration = Duration::from_secs(5);
const RETRY_PAUSE: Duration = Duration::from_millis(200);

type Machine = (Sender, String);

pub(super) enum Barrier {
    First { others: BTreeMap<Machine, TcpStream>, patience: Option<Duration> },
    Other(TcpStream),
}

impl Barrier {
    /// Returns once all drivers have come, and all hosts too if they wait `with_hosts`.
    pub(super) fn join(plan: &Plan, (sender, name): (Sender, &str), with_hosts: bool) -> Result<Self> {
        let (machines, network) = (&plan.terms.machines, plan.folder.network().id);
        let deadline = Instant::now() + JOINED_WITHIN;
        let mut barrier = if (sender, name) == (Sender::Driver, plan.first_driver().0) {
            let drivers = machines.drivers[1..].iter().map(|name| (Sender::Driver, name.clone()));
            let hosts = machines.hosts.iter().map(|name| (Sender::Host, name.clone()));
            let gateways = machines.gateway_hosts.iter().map(|name| (Sender::Gateways, name.clone()));
            let hosts = hosts.chain(gateways).filter(|_| with_hosts);
            Self::First {
                others: accept_all(plan, drivers.chain(hosts).collect(), deadline)?,
                patience: None,
            }
        } else {
            let mut socket = loop {
                match TcpStream::connect(plan.first_driver()) {
                    Err(_) if Instant::now() < deadline => thread::sleep(RETRY_PAUSE),
                    connected => break connected.context("the first driver cannot be reached")?,
                }
            };
            socket.set_read_timeout(Some(STEP_WITHIN))?;
            socket.write_all(&serde_json::to_vec(&(network, (sender, name)))?)?;
            Self::Other(socket)
        };
        barrier.wait().context("not all machines came; do they have one plan, and one `--start` or none?")?;
        Ok(barrier)
    }

    /// For a host of either kind: waits for the others, and returns when the sale opens.
    pub(super) fn opening(plan: &Plan, host: (Sender, &str)) -> Result<SystemTime> {
        let mut barrier = Self::join(plan, host, true)?;
        barrier.wait().context("the world was not laid out")?;
        barrier.wait()
    }

    /// Returns the same time on every machine.
    pub(super) fn wait(&mut self) -> Result<SystemTime> {
        self.wait_and_add(Duration::ZERO)
    }

    /// Returns the time at which the last machine came, plus the first driver's `margin`.
    ///
    /// If a machine has failed or is too late, the first driver gets an error. Until the sale is open, so do the others once that has given up.
    pub(super) fn wait_and_add(&mut self, margin: Duration) -> Result<SystemTime> {
        let mut micros = [0; 8];
        match self {
            Self::Other(socket) => {
                let answered = socket.write_all(&[0]).and_then(|()| socket.read_exact(&mut micros));
                // A late answer must not pass for that of the next step.
                answered
                    .inspect_err(|_| _ = socket.shutdown(Shutdown::Both))
                    .context("the first driver has given up")?;
            }
            Self::First { others, patience } => {
                let deadline = Instant::now() + patience.unwrap_or(STEP_WITHIN);
                let comes = |socket: &mut TcpStream| {
                    let left =
                        deadline.saturating_duration_since(Instant::now()).max(Duration::from_millis(1));
                    socket.set_read_timeout(Some(left)).and_then(|()| socket.read_exact(&mut [0])).is_ok()
                };
                let failed = others.extract_if(.., |_, socket| !comes(socket));
                let failed = Vec::from_iter(failed.map(|((_, name), _)| name));
                micros = ((UNIX_EPOCH.elapsed()? + margin).as_micros() as u64).to_le_bytes();
                if failed.is_empty() || patience.is_some() {
                    others.values_mut().for_each(|socket| _ = socket.write_all(&micros));
                }
                ensure!(failed.is_empty(), "{failed:?} failed, or came too late");
            }
        }
        Ok(UNIX_EPOCH + Duration::from_micros(u64::from_le_bytes(micros)))
    }

    /// The sale has its time, which is all that hosts wait for. From now on the first driver waits for another no longer than `patience`,
    /// and the others for it twice as long.
    pub(super) fn open(&mut self, patience: Duration) -> Result<()> {
        match self {
            Self::First { others, patience: own } => {
                *own = Some(patience);
                others.retain(|(sender, _), _| *sender == Sender::Driver);
            }
            Self::Other(socket) => socket.set_read_timeout(Some(2 * patience))?,
        }
        Ok(())
    }

    /// For the first driver. Whether that one has come to every step so far.
    pub(super) fn has_driver(&self, name: &str) -> bool {
        matches!(self, Self::First { others, .. } if others.contains_key(&(Sender::Driver, name.into())))
    }
}

fn accept_all(
    plan: &Plan,
    mut missing: BTreeSet<Machine>,
    deadline: Instant,
) -> Result<BTreeMap<Machine, TcpStream>> {
    let (listener, mut others) = (listen(plan)?, BTreeMap::new());
    while !missing.is_empty() {
        ensure!(Instant::now() < deadline, "these machines never came: {missing:?}");
        let socket = match listener.accept() {
            Err(error) if error.kind() == ErrorKind::WouldBlock => {
                thread::sleep(ACCEPT_PAUSE);
                continue;
            }
            accepted => accepted?.0,
        };
        socket.set_read_timeout(Some(GREETED_WITHIN))?;
        let greeting = serde_json::Deserializer::from_reader(&socket).into_iter().next();
        // A machine of an earlier sale may still be offering its results.
        if let Some(Ok::<(NetworkId, Machine), _>((network, machine))) = greeting
            && network == plan.folder.network().id
            && missing.remove(&machine)
        {
            others.insert(machine, socket);
        }
    }
    Ok(others)
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;

    use super::*;

    #[test]
    fn a_driver_that_never_comes_to_rest_is_named_and_left_behind() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let pair =
            || (TcpStream::connect(listener.local_addr().unwrap()).unwrap(), listener.accept().unwrap().0);
        let ((_silent, to_silent), (mut prompt, to_prompt)) = (pair(), pair());
        prompt.write_all(&[0]).unwrap();
        to_prompt.peek(&mut [0]).unwrap();
        let others = [("late", to_silent), ("prompt", to_prompt)]
            .map(|(name, it)| ((Sender::Driver, name.into()), it));
        let mut first = Barrier::First { others: others.into(), patience: None };
        first.open(Duration::from_millis(50)).unwrap();

        assert_eq!(first.wait().unwrap_err().to_string(), r#"["late"] failed, or came too late"#);

        prompt.read_exact(&mut [0; 8]).unwrap();
        assert!(first.has_driver("prompt") && !first.has_driver("late"));
    }
}
