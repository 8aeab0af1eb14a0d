//! `GET /v1/socket`: a WebSocket on which each binary message is a list of requests or of responses.

mod decoder;
mod early_read;

use std::future::poll_fn;
use std::io;
use std::mem::MaybeUninit;
use std::pin::Pin;
use std::rc::Rc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::{Buf, Bytes};
use hyper::Uri;
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt, ReadBuf};
use tokio::time;
use tokio_tungstenite::tungstenite::protocol::frame::FrameHeader;
use tokio_tungstenite::tungstenite::protocol::frame::coding::{CloseCode, Control, Data, OpCode};

use self::decoder::{Decoder, Message};
pub(crate) use self::early_read::EarlyRead;
use crate::requests::{BadMessage, Screened};
use crate::scheduler::Scheduler;
use crate::server::Client;
use crate::session::{HEADER_ROOM, Outgoing, Session};
use crate::table::MemoryCharge;
use crate::transport::Socket;

const READ_BYTES: usize = 16 << 10;

/// What the service is taken to spend on a request. Reading one can take a thirtieth of that.
const REQUEST_COST: Duration = Duration::from_micros(1);

/// How long a client gets to read why it was closed.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(2);

/// The most that a close frame has room for.
const REASON_BYTES_MAX: usize = 123;

/// The contents of the close frame that ends a socket.
#[derive(Debug)]
struct Close {
    code: CloseCode,
    reason: String,
}

/// Why a socket is no longer served.
enum End {
    /// The client has gone, or cannot be reached.
    Lost(io::Error),
    Close(Close),
}

/// A connection that has been told to go on as a WebSocket.
pub(crate) struct Upgraded {
    pub(crate) uri: Uri,
    pub(crate) early: Option<EarlyRead>,
    pub(crate) socket: Socket,
    /// What was read beyond the HTTP request.
    pub(crate) already_read: Vec<u8>,
}

/// One open WebSocket. Between messages it holds no buffer.
struct WebSocket {
    socket: Socket,
    session: Session,
    decoder: Decoder,
    scheduler: Rc<Scheduler>,
    /// Messages, with their lengths, that cost more than the turn in which they came. They are passed on in the next, so
    /// that a connection pays before it makes work for others, and many new ones cannot each have a full frame for free.
    deferred: Vec<(Screened, usize)>,
    /// If the first message is this, it has been served already, as an [`EarlyRead`].
    repeat: Option<Vec<u8>>,
    /// Why the socket must close, once the deferred messages have been passed on.
    closing: Option<Close>,
    /// For the decoder's buffers, the deferred messages and `repeat`.
    read_charge: MemoryCharge,
    /// The answer to the newest ping. Older ones need none, so pings cannot pile up.
    pong: Option<Vec<u8>>,
    /// What is left of the frame that is being written.
    unwritten: Bytes,
}

pub(crate) async fn serve(
    client: &Client,
    Upgraded { uri, early, socket, already_read }: Upgraded,
) -> io::Result<()> {
    let mut websocket = WebSocket {
        socket,
        session: Session::open(client, client.connection.id.get().origin, &uri),
        decoder: Decoder::default(),
        scheduler: client.connection.table.scheduler.clone(),
        deferred: Vec::new(),
        repeat: None,
        closing: None,
        read_charge: MemoryCharge::new(&client.connection, 0),
        pong: None,
        unwritten: Bytes::new(),
    };
    if let Some(EarlyRead { screened, repeat }) = early {
        websocket.session.submit(screened, repeat.len());
        websocket.repeat = Some(repeat);
    }
    websocket.receive(&already_read);
    drop((uri, already_read));
    let close = match poll_fn(|cx| websocket.poll(cx)).await {
        End::Lost(error) => return Err(error),
        End::Close(close) => close,
    };
    let WebSocket { socket, session, unwritten, mut read_charge, decoder, deferred, repeat, .. } = websocket;
    drop((session, decoder, deferred, repeat));
    read_charge.set(unwritten.len());
    Box::pin(time::timeout(CLOSE_TIMEOUT, close.send(socket, unwritten))).await?
}

impl WebSocket {
    fn poll(&mut self, cx: &mut Context) -> Poll<End> {
        if let Poll::Ready(Err(end)) = self.poll_read(cx) {
            return Poll::Ready(end);
        }
        match self.poll_write(cx) {
            Poll::Ready(Err(end)) => Poll::Ready(end),
            _ => Poll::Pending,
        }
    }

    fn poll_read(&mut self, cx: &mut Context) -> Poll<Result<(), End>> {
        let mut space = [MaybeUninit::uninit(); READ_BYTES];
        for (screened, bytes) in std::mem::take(&mut self.deferred) {
            self.session.submit(screened, bytes);
        }
        self.charge_for_reading();
        while self.deferred.is_empty() {
            if let Some(close) = self.closing.take() {
                return Poll::Ready(Err(End::Close(close)));
            }
            let mut buffer = ReadBuf::uninit(&mut space);
            ready!(Pin::new(&mut self.socket).poll_read(cx, &mut buffer)).map_err(End::Lost)?;
            if buffer.filled().is_empty() {
                return Poll::Ready(Err(End::Lost(io::ErrorKind::UnexpectedEof.into())));
            }
            self.receive(buffer.filled());
        }
        cx.waker().wake_by_ref();
        Poll::Pending
    }

    fn receive(&mut self, bytes: &[u8]) {
        let fed = self.decoder.feed(bytes, |message| {
            match message {
                Message::Binary(message) => {
                    if self.repeat.take().is_some_and(|repeat| repeat == message) {
                        return Ok(());
                    }
                    let screened = Screened::decode(message)?;
                    self.scheduler.add_surcharge(REQUEST_COST * screened.requests.len() as u32);
                    if self.scheduler.is_slice_over() {
                        self.deferred.push((screened, message.len()));
                    } else {
                        self.session.submit(screened, message.len());
                    }
                }
                Message::Ping(payload) => self.pong = Some([&[0; HEADER_ROOM], payload].concat()),
            }
            Ok(())
        });
        self.closing = fed.err();
        self.charge_for_reading();
    }

    fn charge_for_reading(&mut self) {
        let repeat = self.repeat.as_ref().map_or(0, Vec::capacity);
        let deferred =
            self.deferred.iter().map(|(screened, bytes)| bytes + size_of_val(&screened.requests[..]));
        self.read_charge.set(self.decoder.memory_bytes() + deferred.sum::<usize>() + repeat);
    }

    fn poll_write(&mut self, cx: &mut Context) -> Poll<Result<(), End>> {
        loop {
            while !self.unwritten.is_empty() {
                match ready!(Pin::new(&mut self.socket).poll_write(cx, &self.unwritten)).map_err(End::Lost)? {
                    0 => return Poll::Ready(Err(End::Lost(io::ErrorKind::WriteZero.into()))),
                    written => self.unwritten.advance(written),
                }
            }
            self.unwritten = match self.pong.take() {
                Some(pong) => framed(OpCode::Control(Control::Pong), pong),
                None => match self.session.poll_outgoing(cx) {
                    Poll::Ready(Outgoing::Frame(frame)) => framed(OpCode::Data(Data::Binary), frame),
                    Poll::Ready(Outgoing::Close(reason)) => {
                        return Poll::Ready(Err(End::Close(Close::new(CloseCode::Away, &reason))));
                    }
                    Poll::Pending => {
                        // An empty slice would keep its frame's memory.
                        self.unwritten = Bytes::new();
                        return Pin::new(&mut self.socket).poll_flush(cx).map_err(End::Lost);
                    }
                },
            };
        }
    }
}

/// Makes a frame of a buffer that holds [`HEADER_ROOM`] and then the payload.
fn framed(opcode: OpCode, mut buffer: Vec<u8>) -> Bytes {
    let (header, length) =
        (FrameHeader { opcode, ..FrameHeader::default() }, (buffer.len() - HEADER_ROOM) as u64);
    let start = HEADER_ROOM - header.len(length);
    header.format(length, &mut &mut buffer[start..HEADER_ROOM]).expect("there is room for any header");
    let mut frame = Bytes::from(buffer);
    frame.advance(start);
    frame
}

impl Close {
    fn new(code: CloseCode, reason: &str) -> Self {
        Self { code, reason: reason[..reason.floor_char_boundary(REASON_BYTES_MAX)].into() }
    }

    async fn send(self, mut socket: Socket, unwritten: Bytes) -> io::Result<()> {
        let payload =
            [&[0; HEADER_ROOM][..], &u16::from(self.code).to_be_bytes(), self.reason.as_bytes()].concat();
        socket.write_all(&unwritten).await?;
        socket.write_all(&framed(OpCode::Control(Control::Close), payload)).await?;
        socket.shutdown().await?;
        // Closing with input unread would reset the connection, and the client might never see the reason.
        tokio::io::copy(&mut socket, &mut tokio::io::sink()).await.map(drop)
    }
}

impl From<BadMessage> for Close {
    fn from(bad: BadMessage) -> Self {
        let code = if matches!(bad, BadMessage::TooMany(..)) { CloseCode::Size } else { CloseCode::Invalid };
        Self::new(code, &bad.to_string())
    }
}
