//! `GET /v1/socket`: a WebSocket on which each binary frame is a `Vec` of requests or of responses.

use std::rc::Rc;
use std::time::{Duration, Instant};

use futures_util::stream::{SplitSink, SplitStream};
use futures_util::{SinkExt, StreamExt};
use tess_protocol::api::Request;
use tess_protocol::decode;
use tess_protocol::limits::{FRAME_BYTES_MAX, FRAME_REQUESTS_MAX, FRAME_STATUS_REQUESTS_MAX};
use tokio::io::{self, AsyncWriteExt};
use tokio::sync::Notify;
use tokio_tungstenite::WebSocketStream;
use tokio_tungstenite::tungstenite::protocol::frame::coding::CloseCode;
use tokio_tungstenite::tungstenite::protocol::{CloseFrame, Role, WebSocketConfig};
use tokio_tungstenite::tungstenite::{Error, Message};

use super::Socket;
use super::connection::Connection;
use crate::crowd::Guest;
use crate::queue::Queue;
use crate::shell::{Shell, Turn};

/// The library clears this much before every read, so it is a cost for each frame.
const READ_BUFFER_BYTES: usize = 8 << 10;

/// How far reading may run ahead of the core. While a delay is imposed, the larger plays a TCP window's part.
const ARRIVING_BYTES_MAX: usize = 16 << 10;
const DELAYED_BYTES_MAX: usize = 1 << 20;

/// What these count for in their socket's turn, however few bytes they take.
const FRAME_COST_BYTES: usize = 256;
const REQUEST_COST_BYTES: usize = 128;
const STATUS_COST_BYTES: usize = 16 << 10;

/// How long an offender gets to read why it was closed.
const FAREWELL_TIME_MAX: Duration = Duration::from_secs(2);

/// The most that a close frame has room for.
const REASON_BYTES_MAX: usize = 123;

type WebSocket = WebSocketStream<Socket>;

/// Frames that have been read, and have yet to reach the core.
#[derive(Default)]
struct Arriving {
    frames: Queue,
    taken: Notify,
}

pub(super) async fn serve(shell: &Shell, guest: Rc<Guest>, socket: Socket, already_read: Vec<u8>) {
    let config = WebSocketConfig::default()
        .read_buffer_size(READ_BUFFER_BYTES)
        .max_frame_size(Some(FRAME_BYTES_MAX))
        .max_message_size(Some(FRAME_BYTES_MAX));
    let socket = WebSocket::from_partially_read(socket, already_read, Role::Server, Some(config)).await;
    let (mut sink, mut stream) = socket.split();
    let (connection, arriving) = (Connection::open(shell, guest.clone()), Arriving::default());
    let ended = tokio::select! {
        biased;
        ended = read(shell, &guest, &arriving, &mut stream) => ended,
        ended = deliver(shell, &connection, &arriving) => ended,
        _ = write(&connection, &mut sink) => Ok(()),
    };
    drop(connection);
    if let Ok(socket) = sink.reunite(stream) {
        shell.clock.within(FAREWELL_TIME_MAX, close(socket, ended.err())).await;
    }
}

async fn read(
    shell: &Shell,
    guest: &Guest,
    arriving: &Arriving,
    stream: &mut SplitStream<WebSocket>,
) -> Result<(), CloseFrame> {
    let mut turn = Turn::default();
    while let Some(message) = stream.next().await {
        let frame = match message {
            Ok(Message::Binary(frame)) => frame,
            Ok(Message::Text(_)) => return Err(offence(CloseCode::Unsupported, "frames must be binary")),
            Ok(Message::Close(_)) => break,
            Ok(_) => {
                guest.worked();
                turn.spend(FRAME_COST_BYTES).await;
                continue;
            }
            Err(Error::Capacity(_)) => {
                return Err(offence(
                    CloseCode::Size,
                    &format!("a frame has at most {FRAME_BYTES_MAX} bytes"),
                ));
            }
            Err(_) => break,
        };
        guest.worked();
        let cost = FRAME_COST_BYTES + frame.len();
        let due = shell.wire.arrival();
        arriving.frames.push(due, frame);
        let bytes_max = if due > Instant::now() { DELAYED_BYTES_MAX } else { ARRIVING_BYTES_MAX };
        while arriving.frames.bytes() > bytes_max {
            arriving.taken.notified().await;
        }
        turn.spend(cost).await;
    }
    // What was sent before the client left still arrives, as on a real network.
    while !arriving.frames.is_empty() {
        arriving.taken.notified().await;
    }
    Ok(())
}

async fn deliver(shell: &Shell, connection: &Connection<'_>, arriving: &Arriving) -> Result<(), CloseFrame> {
    let mut turn = Turn::default();
    loop {
        arriving.frames.ready(&shell.clock).await;
        let Some(frame) = arriving.frames.pop() else { continue };
        arriving.taken.notify_waiters();
        let (requests, cost) = parse(&frame)?;
        connection.submit(requests, frame.len());
        turn.spend(cost).await;
    }
}

/// A frame's requests, and what they count for in a turn.
fn parse(frame: &[u8]) -> Result<(Vec<Request>, usize), CloseFrame> {
    let too_many =
        |most, what| offence(CloseCode::Size, &format!("malformed: a frame has at most {most} {what}"));
    if frame.first_chunk().is_some_and(|&count| u32::from_le_bytes(count) as usize > FRAME_REQUESTS_MAX) {
        return Err(too_many(FRAME_REQUESTS_MAX, "requests"));
    }
    let requests: Vec<Request> = decode(frame)
        .map_err(|error| offence(CloseCode::Invalid, &format!("the frame was ignored: {error}")))?;
    let statuses = requests.iter().filter(|request| matches!(request, Request::Status(_))).count();
    if statuses > FRAME_STATUS_REQUESTS_MAX {
        return Err(too_many(FRAME_STATUS_REQUESTS_MAX, "requests for the status"));
    }
    let cost = FRAME_COST_BYTES + requests.len() * REQUEST_COST_BYTES + statuses * STATUS_COST_BYTES;
    Ok((requests, cost))
}

async fn write(connection: &Connection<'_>, sink: &mut SplitSink<WebSocket, Message>) -> Result<(), Error> {
    loop {
        sink.feed(Message::Binary(connection.next_frame().await)).await?;
        while let Some(frame) = connection.frame_now().await {
            sink.feed(Message::Binary(frame)).await?;
        }
        sink.flush().await?;
    }
}

fn offence(code: CloseCode, reason: &str) -> CloseFrame {
    CloseFrame { code, reason: reason[..reason.floor_char_boundary(REASON_BYTES_MAX)].into() }
}

async fn close(mut socket: WebSocket, offence: Option<CloseFrame>) -> anyhow::Result<()> {
    socket.close(offence).await?;
    // Closing with input unread would reset the connection, and the client might never see the reason.
    socket.get_mut().shutdown().await?;
    io::copy(socket.get_mut(), &mut io::sink()).await?;
    Ok(())
}
