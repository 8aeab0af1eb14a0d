//! Connecting to the first of a name's addresses that answers (RFC 8305).

use std::net::SocketAddr;
use std::time::Duration;
use std::{fmt, io, thread};

use futures_util::future::select_all;
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use tokio::net::TcpStream;
use tokio::runtime;
use tokio::time::{sleep, timeout};

use crate::resolver::SYSTEM;

/// The next address is tried when an attempt has failed, or has had no answer for this long.
const ATTEMPT_DELAY: Duration = Duration::from_millis(200);

/// Past this the kernel would back off, and be slow to notice that a partition has ended. So a new socket joins a silent one.
const NEW_SOCKET_DELAY: Duration = Duration::from_millis(1200);
/// The most sockets that wait for one address.
const SOCKETS_MAX: u32 = 3;

/// Why a name could not be reached. Its text does not depend on the order in which the addresses were tried.
#[derive(Debug)]
pub enum DialError {
    Unresolved(io::Error),
    /// What became of each address.
    Unanswered(Vec<(SocketAddr, io::Error)>),
}

/// Connects to `host:port`, with Nagle's algorithm off. `limit` applies to each address apart, and not to the look-up, which
/// the system's resolver bounds.
pub async fn connect(address: &str, limit: Duration) -> Result<TcpStream, DialError> {
    race(SYSTEM.resolve(address).await.map_err(DialError::Unresolved)?, limit).await
}

/// The same for code that blocks. It may be called inside a runtime.
pub fn connect_blocking(address: &str, limit: Duration) -> io::Result<std::net::TcpStream> {
    let dial = || {
        let runtime = runtime::Builder::new_current_thread().enable_all().build()?;
        let socket = runtime.block_on(connect(address, limit))?.into_std()?;
        socket.set_nonblocking(false)?;
        Ok(socket)
    };
    thread::scope(|scope| {
        thread::Builder::new().spawn_scoped(scope, dial)?.join().expect("a dial does not panic")
    })
}

async fn race(addresses: Vec<SocketAddr>, limit: Duration) -> Result<TcpStream, DialError> {
    let first = first_to_succeed(addresses.into_iter(), ATTEMPT_DELAY, |address| attempt(address, limit));
    first.await.map(|(_, socket)| socket).map_err(DialError::Unanswered)
}

/// Tries each target when a try has failed, or the last has gone on for `delay`. Returns the first success, or else every
/// failure, sorted by target.
pub async fn first_to_succeed<K: Copy + Ord, T, E, F: Future<Output = Result<T, E>>>(
    mut targets: impl ExactSizeIterator<Item = K>,
    delay: Duration,
    try_one: impl Fn(K) -> F,
) -> Result<(K, T), Vec<(K, E)>> {
    let (mut tries, mut failures) = (FuturesUnordered::new(), Vec::new());
    loop {
        if let Some(target) = targets.next() {
            tries.push(try_one(target).map(move |result| (target, result)));
        }
        let ended = tokio::select! {
            ended = tries.next() => ended,
            () = sleep(delay), if targets.len() > 0 => continue,
        };
        match ended {
            Some((target, Ok(success))) => return Ok((target, success)),
            Some((target, Err(error))) => failures.push((target, error)),
            None => break,
        }
    }
    failures.sort_by_key(|(target, _)| *target);
    Err(failures)
}

async fn attempt(address: SocketAddr, limit: Duration) -> io::Result<TcpStream> {
    let silent = |_| io::Error::new(io::ErrorKind::TimedOut, format!("no answer in {limit:?}"));
    let dial = |earlier: u32| async move {
        if earlier > 0 {
            sleep(NEW_SOCKET_DELAY * earlier).await;
        }
        TcpStream::connect(address).await
    };
    let socket =
        timeout(limit, select_all((0..SOCKETS_MAX).map(dial).map(Box::pin))).await.map_err(silent)?.0?;
    socket.set_nodelay(true)?;
    Ok(socket)
}

impl fmt::Display for DialError {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Unresolved(error) => write!(f, "its name does not resolve: {error}"),
            Self::Unanswered(failures) => match &failures[..] {
                [(_, error)] => write!(f, "{error}"),
                _ => {
                    let each: Vec<_> =
                        failures.iter().map(|(address, error)| format!("{address}: {error}")).collect();
                    write!(f, "{}", each.join("; "))
                }
            },
        }
    }
}

impl std::error::Error for DialError {}

impl From<DialError> for io::Error {
    fn from(error: DialError) -> Self {
        match &error {
            DialError::Unanswered(failures) if !failures.is_empty() => Self::new(failures[0].1.kind(), error),
            _ => Self::other(error),
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::net::{TcpListener, TcpSocket};

    use super::*;

    const FOR_EVER: Duration = Duration::from_secs(3600);

    /// A port that drops every dial, since its queue is full.
    async fn silent_port() -> (SocketAddr, TcpListener, Vec<TcpStream>) {
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
        let listener = socket.listen(0).unwrap();
        let (address, mut queued) = (listener.local_addr().unwrap(), Vec::new());
        while let Ok(socket) = attempt(address, Duration::from_millis(300)).await {
            queued.push(socket);
        }
        (address, listener, queued)
    }

    fn closed_port() -> (SocketAddr, TcpSocket) {
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
        (socket.local_addr().unwrap(), socket)
    }

    #[tokio::test]
    async fn addresses_that_are_silent_or_closed_do_not_hide_one_that_works() {
        let (silent, closed) = (silent_port().await, closed_port());
        let open = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let addresses = vec![silent.0, closed.0, silent.0, open.local_addr().unwrap()];
        let socket = timeout(Duration::from_secs(60), race(addresses, FOR_EVER)).await.unwrap().unwrap();
        assert_eq!(socket.peer_addr().unwrap(), open.local_addr().unwrap());
    }

    #[tokio::test]
    async fn a_slow_try_goes_on_after_the_next_has_begun() {
        let try_one = |target: u8| async move {
            sleep(if target == 0 { 3 * ATTEMPT_DELAY } else { FOR_EVER }).await;
            Ok::<_, ()>(())
        };
        assert_eq!(first_to_succeed(0..2, ATTEMPT_DELAY, try_one).await, Ok((0, ())));
    }

    #[tokio::test]
    async fn a_failure_gives_the_cause_for_each_address() {
        let (silent, closed) = (silent_port().await, closed_port());
        let said = race(vec![silent.0, closed.0], Duration::from_secs(1)).await.unwrap_err().to_string();
        assert!(said.contains(&format!("{}: no answer in 1s", silent.0)), "{said}");
        assert!(said.contains(&format!("{}: Connection refused", closed.0)), "{said}");
    }
}
