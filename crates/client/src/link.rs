//! One WebSocket to one replica, made again whenever it breaks.

use std::time::Duration;

use bytes::Bytes;
use futures_util::{SinkExt, StreamExt};
use tess_protocol::api::Response;
use tess_protocol::limits::FRAME_BYTES_MAX;
use tess_protocol::{NodeIndex, decode};
use tokio::sync::mpsc;
use tokio::task::AbortHandle;
use tokio::time::timeout;
use tokio_tungstenite::tungstenite::Message;
use tokio_tungstenite::tungstenite::protocol::WebSocketConfig;

/// A replica that has fallen this far behind loses further frames, and their requests go to others.
const FRAMES_QUEUED_MAX: usize = 256;
const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
const REDIAL_MIN: Duration = Duration::from_millis(50);
const REDIAL_MAX: Duration = Duration::from_millis(500);
/// The WebSocket library clears this much before every read, so more is not faster.
const READ_BUFFER_BYTES: usize = 16 * 1024;

pub(crate) enum Event {
    Connected,
    Responses(Vec<Response>),
    Disconnected,
}

pub(crate) struct Link {
    frames: mpsc::Sender<Bytes>,
    task: AbortHandle,
}

struct Dialer {
    replica: NodeIndex,
    url: String,
    frames: mpsc::Receiver<Bytes>,
    events: mpsc::Sender<(NodeIndex, Event)>,
    redial: Duration,
}

type Broken = Box<dyn std::error::Error + Send + Sync>;

impl Link {
    pub(crate) fn open(replica: NodeIndex, url: String, events: mpsc::Sender<(NodeIndex, Event)>) -> Self {
        let (sender, frames) = mpsc::channel(FRAMES_QUEUED_MAX);
        let dialer = Dialer { replica, url, frames, events, redial: REDIAL_MIN };
        Self { frames: sender, task: tokio::spawn(dialer.run()).abort_handle() }
    }

    pub(crate) fn send(&self, frame: Bytes) {
        drop(self.frames.try_send(frame));
    }
}

impl Drop for Link {
    fn drop(&mut self) {
        self.task.abort();
    }
}

impl Dialer {
    async fn run(mut self) {
        let mut first = None;
        loop {
            if let Err(reason) = self.converse(first).await {
                tracing::debug!(url = self.url, "no link: {reason}");
            }
            // The dispatcher is about to send these elsewhere.
            while self.frames.try_recv().is_ok() {}
            if self.events.send((self.replica, Event::Disconnected)).await.is_err() {
                return;
            }
            // A frame that comes now is meant for this replica in particular, and is worth trying at once.
            first = timeout(self.redial, self.frames.recv()).await.ok().flatten();
            self.redial = REDIAL_MAX.min(self.redial * 2);
        }
    }

    async fn converse(&mut self, first: Option<Bytes>) -> Result<(), Broken> {
        let config = WebSocketConfig::default()
            .read_buffer_size(READ_BUFFER_BYTES)
            .max_frame_size(Some(FRAME_BYTES_MAX))
            .max_message_size(Some(FRAME_BYTES_MAX));
        let connecting = tokio_tungstenite::connect_async_with_config(&self.url, Some(config), true);
        let (socket, _) = timeout(CONNECT_TIMEOUT, connecting).await??;
        self.events.send((self.replica, Event::Connected)).await?;

        // Both at once, or each end could wait for the other to read.
        let (mut sink, mut stream) = socket.split();
        let writing = async {
            if let Some(frame) = first {
                sink.send(Message::Binary(frame)).await?;
            }
            while let Some(frame) = self.frames.recv().await {
                sink.send(Message::Binary(frame)).await?;
            }
            Ok(())
        };
        let reading = async {
            while let Some(message) = stream.next().await {
                if let Message::Binary(frame) = message? {
                    self.events.send((self.replica, Event::Responses(decode(&frame)?))).await?;
                    self.redial = REDIAL_MIN;
                }
            }
            Ok(())
        };
        tokio::select! {
            ended = writing => ended,
            ended = reading => ended,
        }
    }
}
