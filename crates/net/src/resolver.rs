//! Look-ups of names, shared by the whole process.

use std::collections::BTreeMap;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::{Mutex, PoisonError};
use std::time::{Duration, Instant};
use std::{io, thread};

use tokio::sync::watch;
use tokio::time::timeout;

/// A name is looked up at most this often, however often it is dialled.
const REFRESH_INTERVAL: Duration = Duration::from_secs(1);
/// A name that has resolved before waits only this long for a newer answer.
const REFRESH_WAIT: Duration = Duration::from_millis(100);

pub(crate) static SYSTEM: Resolver = Resolver::new(|address| Ok(address.to_socket_addrs()?.collect()));

type LookUp = fn(&str) -> io::Result<Vec<SocketAddr>>;

/// Keeps each name's last good addresses, and runs at most one look-up for each at a time.
///
/// A look-up has a thread of its own. So it goes on when its caller gives up, and neither a runtime nor the process waits for it
/// to end.
pub(crate) struct Resolver {
    look_up: LookUp,
    names: Mutex<BTreeMap<String, watch::Sender<Name>>>,
}

#[derive(Default)]
struct Name {
    addresses: Vec<SocketAddr>,
    /// Why the last look-up failed.
    error: Option<String>,
    is_being_looked_up: bool,
    looked_up_at: Option<Instant>,
    uses: usize,
}

impl Resolver {
    const fn new(look_up: LookUp) -> Self {
        Self { look_up, names: Mutex::new(BTreeMap::new()) }
    }

    /// Returns at least one address. Each call begins one further on, so an address that accepts connections and then
    /// hangs cannot hide the others.
    pub(crate) async fn resolve(&self, address: &str) -> io::Result<Vec<SocketAddr>> {
        if let Ok(literal) = address.parse() {
            return Ok(vec![literal]);
        }
        let name = self
            .names
            .lock()
            .unwrap_or_else(PoisonError::into_inner)
            .entry(address.into())
            .or_default()
            .clone();
        let (is_known, mut watcher) = (!name.borrow().addresses.is_empty(), name.subscribe());
        let has_begun = self.refresh(address, &name);
        let ended = async { drop(watcher.wait_for(|name| !name.is_being_looked_up).await) };
        if !is_known {
            ended.await;
        } else if has_begun {
            _ = timeout(REFRESH_WAIT, ended).await;
        }

        let mut addresses = Vec::new();
        name.send_modify(|name| {
            addresses.clone_from(&name.addresses);
            addresses.rotate_left(name.uses % name.addresses.len().max(1));
            name.uses += 1;
        });
        if addresses.is_empty() {
            return Err(io::Error::other(name.borrow().error.as_deref().unwrap_or("it has no address")));
        }
        Ok(addresses)
    }

    /// Begins a look-up if one is due, and returns whether it did.
    fn refresh(&self, address: &str, name: &watch::Sender<Name>) -> bool {
        let is_due = name.send_if_modified(|name| {
            let is_due = !name.is_being_looked_up
                && name.looked_up_at.is_none_or(|then| then.elapsed() >= REFRESH_INTERVAL);
            name.is_being_looked_up |= is_due;
            is_due
        });
        if is_due {
            let (look_up, address, shared) = (self.look_up, address.to_owned(), name.clone());
            let work = move || {
                let found = look_up(&address);
                shared.send_modify(|name| name.conclude(found));
            };
            if let Err(error) = thread::Builder::new().name("resolver".into()).spawn(work) {
                name.send_modify(|name| name.conclude(Err(error)));
            }
        }
        is_due
    }
}

impl Name {
    fn conclude(&mut self, found: io::Result<Vec<SocketAddr>>) {
        self.error = found.as_ref().err().map(io::Error::to_string);
        if let Some(found) = found.ok().filter(|found| !found.is_empty()) {
            self.addresses = alternate_families(found);
        }
        (self.is_being_looked_up, self.looked_up_at) = (false, Some(Instant::now()));
    }
}

/// RFC 8305, section 4. Where one family is broken, the second attempt already uses the other.
fn alternate_families(found: Vec<SocketAddr>) -> Vec<SocketAddr> {
    let (is_first_v4, mut counts, mut places) = (found[0].is_ipv4(), [0, 0], Vec::new());
    for address in found {
        let family = usize::from(address.is_ipv4() != is_first_v4);
        if places.iter().all(|(_, placed)| *placed != address) {
            places.push(((counts[family], family), address));
            counts[family] += 1;
        }
    }
    places.sort_unstable();
    places.into_iter().map(|(_, address)| address).collect()
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering};

    use tokio::time::sleep;

    use super::*;

    fn addresses(text: &str) -> Vec<SocketAddr> {
        text.split(' ').map(|address| address.parse().unwrap()).collect()
    }

    #[tokio::test]
    async fn a_slow_look_up_outlives_the_callers_who_gave_up_on_it() {
        static LOOK_UPS: AtomicUsize = AtomicUsize::new(0);
        let resolver = Resolver::new(|_| {
            LOOK_UPS.fetch_add(1, Ordering::Relaxed);
            thread::sleep(Duration::from_millis(500));
            Ok(addresses("127.0.0.1:1"))
        });
        while timeout(Duration::from_millis(20), resolver.resolve("slow:1")).await.is_err() {}
        assert_eq!(LOOK_UPS.load(Ordering::Relaxed), 1);
    }

    #[tokio::test]
    async fn a_name_keeps_its_addresses_while_its_server_fails_or_hangs_and_then_follows_a_move() {
        static STAGE: AtomicUsize = AtomicUsize::new(0);
        let resolver = Resolver::new(|_| {
            while STAGE.load(Ordering::Relaxed) == 2 {
                thread::sleep(Duration::from_millis(10));
            }
            match STAGE.load(Ordering::Relaxed) {
                0 => Ok(addresses("127.0.0.1:1")),
                1 => Err(io::Error::other("no server")),
                _ => Ok(addresses("127.0.0.2:1")),
            }
        });
        for stage in 0..3 {
            STAGE.store(stage, Ordering::Relaxed);
            assert_eq!(resolver.resolve("node:1").await.unwrap(), addresses("127.0.0.1:1"));
            sleep(REFRESH_INTERVAL).await;
        }
        STAGE.store(3, Ordering::Relaxed);
        while resolver.resolve("node:1").await.unwrap() != addresses("127.0.0.2:1") {
            sleep(REFRESH_WAIT).await;
        }
    }

    #[tokio::test]
    async fn a_name_that_never_resolved_gives_the_cause() {
        let resolver = Resolver::new(|_| Err(io::Error::other("no such name")));
        assert_eq!(resolver.resolve("node:1").await.unwrap_err().to_string(), "no such name");
    }

    #[tokio::test]
    async fn families_alternate_and_each_use_begins_one_address_further_on() {
        let resolver = Resolver::new(|_| Ok(addresses("[::1]:1 [::2]:1 [::1]:1 127.0.0.1:1")));
        assert_eq!(resolver.resolve("node:1").await.unwrap(), addresses("[::1]:1 127.0.0.1:1 [::2]:1"));
        assert_eq!(resolver.resolve("node:1").await.unwrap(), addresses("127.0.0.1:1 [::2]:1 [::1]:1"));
    }
}
