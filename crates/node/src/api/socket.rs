//! `GET /v1/socket`: a WebSocket on which each binary frame is a `Vec` of requests or of responses.

use std::rc::Rc;
use std::time::{Duration, Instant};

use futures_util::stream::{SplitSink, SplitStream};
use futures_util::{SinkExt, StreamExt};
use tess_protocol::decode;
use tess_protocol::limits::FRAME_BYTES_MAX;
use tokio::io::{self, AsyncWriteExt};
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

/// How much may be on its way in while a round trip is being imposed. It plays the part of a TCP window.
const ARRIVING_BYTES_MAX: usize = 1 << 20;

/// What any frame counts for in its socket's turn, however short.
const FRAME_COST_BYTES: usize = 256;

/// How long an offender gets to read why it was closed.
const FAREWELL_TIME_MAX: Duration = Duration::from_secs(2);

/// The most that a close frame has room for.
const REASON_BYTES_MAX: usize = 123;

type WebSocket = WebSocketStream<Socket>;

pub(super) async fn serve(shell: &Shell, guest: Rc<Guest>, socket: Socket, already_read: Vec<u8>) {
    let config = WebSocketConfig::default()
        .read_buffer_size(READ_BUFFER_BYTES)
        .max_frame_size(Some(FRAME_BYTES_MAX))
        .max_message_size(Some(FRAME_BYTES_MAX));
    let socket = WebSocket::from_partially_read(socket, already_read, Role::Server, Some(config)).await;
    let (mut sink, mut stream) = socket.split();
    let (connection, arriving) = (Connection::open(shell, guest.clone()), Queue::default());
    let ended = tokio::select! {
        biased;
        ended = read(shell, &guest, &connection, &arriving, &mut stream) => ended,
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
    connection: &Connection<'_>,
    arriving: &Queue,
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
        arriving.push(shell.wire.arrival(), frame);
        deliver_due(connection, arriving)?;
        while arriving.bytes() > ARRIVING_BYTES_MAX {
            arriving.ready(&shell.clock).await;
            deliver_due(connection, arriving)?;
        }
        turn.spend(cost).await;
    }
    // What was sent before the client left still arrives, as on a real network.
    while !arriving.is_empty() {
        arriving.ready(&shell.clock).await;
        deliver_due(connection, arriving)?;
    }
    Ok(())
}

async fn deliver(shell: &Shell, connection: &Connection<'_>, arriving: &Queue) -> Result<(), CloseFrame> {
    loop {
        arriving.ready(&shell.clock).await;
        deliver_due(connection, arriving)?;
    }
}

fn deliver_due(connection: &Connection, arriving: &Queue) -> Result<(), CloseFrame> {
    while let Some(frame) = arriving.pop_due(Instant::now()) {
        let requests = decode(&frame)
            .map_err(|error| offence(CloseCode::Invalid, &format!("the frame was ignored: {error}")))?;
        connection.submit(requests, frame.len());
    }
    Ok(())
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
