//! Listening on every address of a name.

use std::fmt;
use std::future::poll_fn;
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::task::{Context, Poll, ready};

use socket2::{Domain, SockRef, Socket, Type};
use tokio::io::Interest;
use tokio::net::TcpStream;

use crate::resolver::SYSTEM;

/// The kernel lowers this to `net.core.somaxconn`. A sale's buyers arrive all at once.
pub const BACKLOG_MAX: usize = 4096;

/// One port on one or more addresses. It belongs to the runtime in which it first accepts.
#[derive(Debug)]
pub struct Listener {
    addresses: Vec<SocketAddr>,
    unregistered: Vec<Socket>,
    /// They are streams only to the runtime, whose own listener would register every socket that it accepts.
    registered: Vec<TcpStream>,
}

impl Listener {
    /// Listens on each address of `host:port` that this machine has, with Nagle's algorithm off. It fails if there is none,
    /// or if one is in use, since some of those who dial the name would then reach another program.
    pub async fn bind(address: &str) -> io::Result<Self> {
        let unresolved = |error| io::Error::other(format!("its name does not resolve: {error}"));
        Self::bind_all(SYSTEM.resolve(address).await.map_err(unresolved)?)
    }

    fn bind_all(candidates: Vec<SocketAddr>) -> io::Result<Self> {
        let mut listener = Self { addresses: Vec::new(), unregistered: Vec::new(), registered: Vec::new() };
        let mut failure = io::Error::from(ErrorKind::AddrNotAvailable);
        for mut address in candidates {
            // If the port is 0, the kernel chooses it only once.
            address.set_port(listener.addresses.first().unwrap_or(&address).port());
            match listen(address) {
                Ok(socket) => {
                    listener.addresses.extend(socket.local_addr()?.as_socket());
                    listener.unregistered.push(socket);
                }
                Err(error) if error.kind() == ErrorKind::AddrInUse => return Err(error),
                Err(error) => failure = error,
            }
        }
        if listener.addresses.is_empty() { Err(failure) } else { Ok(listener) }
    }

    /// Takes over the other's sockets.
    pub fn merge(&mut self, other: Self) {
        self.addresses.extend(other.addresses);
        self.unregistered.extend(other.unregistered);
        self.registered.extend(other.registered);
    }

    /// There is at least one.
    pub fn addresses(&self) -> &[SocketAddr] {
        &self.addresses
    }

    /// Accepted sockets inherit the options that are set on these.
    pub fn sockets(&self) -> impl Iterator<Item = SockRef<'_>> {
        self.unregistered.iter().map(SockRef::from).chain(self.registered.iter().map(SockRef::from))
    }

    /// Changes how many dials the kernel holds for each address. It ignores further ones, and their clients repeat them.
    pub fn set_backlog(&self, dials: usize) {
        // It fails only for a socket that cannot listen.
        self.sockets().for_each(|socket| drop(socket.listen(dials.try_into().unwrap_or(i32::MAX))));
    }

    /// Nothing is lost if the future is dropped. The addresses take turns, so a flood on one does not shut out the others.
    pub async fn accept(&mut self) -> io::Result<(TcpStream, SocketAddr)> {
        let (socket, address) = self.accept_unregistered().await?;
        Ok((TcpStream::from_std(socket)?, address))
    }

    /// The same, but the socket belongs to no runtime yet, so that another thread can take it. It does not block.
    pub async fn accept_unregistered(&mut self) -> io::Result<(std::net::TcpStream, SocketAddr)> {
        while let Some(socket) = self.unregistered.last() {
            self.registered.push(TcpStream::from_std(socket.try_clone()?.into())?);
            self.unregistered.pop();
        }
        self.registered.rotate_left(1);
        poll_fn(|cx| {
            let mut polls = self.registered.iter().map(|socket| poll_accept(socket, cx));
            polls.find(Poll::is_ready).unwrap_or(Poll::Pending)
        })
        .await
    }
}

fn poll_accept(
    listener: &TcpStream,
    cx: &mut Context,
) -> Poll<io::Result<(std::net::TcpStream, SocketAddr)>> {
    loop {
        ready!(listener.poll_read_ready(cx))?;
        let (socket, address) = match listener.try_io(Interest::READABLE, || SockRef::from(listener).accept())
        {
            Err(error) if error.kind() == ErrorKind::WouldBlock => continue,
            accepted => accepted?,
        };
        let socket = std::net::TcpStream::from(socket);
        socket.set_nonblocking(true)?;
        return Poll::Ready(Ok((socket, address.as_socket().ok_or(ErrorKind::InvalidData)?)));
    }
}

/// Its addresses, with commas between them.
impl fmt::Display for Listener {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(&Vec::from_iter(self.addresses.iter().map(SocketAddr::to_string)).join(","))
    }
}

fn listen(address: SocketAddr) -> io::Result<Socket> {
    let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
    socket.set_nonblocking(true)?;
    socket.set_reuse_address(true)?;
    // Accepted sockets inherit this.
    socket.set_tcp_nodelay(true)?;
    socket.bind(&address.into())?;
    socket.listen(BACKLOG_MAX as i32)?;
    Ok(socket)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// RFC 5737 keeps this address for documents. It is only ever bound, never dialled.
    const FOREIGN: [u8; 4] = [203, 0, 113, 7];

    #[tokio::test]
    async fn a_name_is_served_on_each_of_its_addresses_that_this_machine_has() {
        let candidates = [[127, 0, 0, 1], FOREIGN, [127, 0, 0, 2]].map(|ip| (ip, 0).into());
        let mut listener = Listener::bind_all(candidates.into()).unwrap();
        let port = listener.addresses()[0].port();
        for ip in [[127, 0, 0, 2], [127, 0, 0, 1]] {
            let client = TcpStream::connect(SocketAddr::from((ip, port))).await.unwrap();
            assert_eq!(listener.accept().await.unwrap().1, client.local_addr().unwrap());
        }
    }

    #[test]
    fn a_name_is_refused_if_one_address_is_in_use_or_none_is_this_machines() {
        let other = std::net::TcpListener::bind("127.0.0.2:0").unwrap();
        let taken = other.local_addr().unwrap();
        let candidates = vec![([127, 0, 0, 1], taken.port()).into(), taken];
        assert_eq!(Listener::bind_all(candidates).unwrap_err().kind(), ErrorKind::AddrInUse);
        let foreign = Listener::bind_all(vec![(FOREIGN, 0).into()]);
        assert_eq!(foreign.unwrap_err().kind(), ErrorKind::AddrNotAvailable);
    }
}
