//! The main thread's way to the connection threads.

use std::cell::RefCell;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Instant;

use tess_client::clock;
use tess_protocol::api::Response;
use tess_server::{Server, SessionId};
use tokio::sync::{mpsc, oneshot};

use crate::connection_thread::{Batch, Output};

/// What gathers for each connection thread, until [`Outboxes::flush`].
pub(crate) struct Outboxes {
    threads: Vec<Outbox>,
    /// The bytes of proofs that have been sent, and that their threads have yet to copy out.
    sent_bytes: Arc<AtomicUsize>,
}

struct Outbox {
    sender: mpsc::UnboundedSender<Batch<Output>>,
    /// With the bytes of their proofs.
    outputs: RefCell<(Vec<Output>, usize)>,
}

impl Outboxes {
    pub(crate) fn new(senders: Vec<mpsc::UnboundedSender<Batch<Output>>>) -> Self {
        let threads = senders.into_iter().map(|sender| Outbox { sender, outputs: RefCell::default() });
        Self { threads: threads.collect(), sent_bytes: Arc::default() }
    }

    pub(crate) fn respond(&self, session: SessionId, response: Response) {
        let bytes = match &response {
            Response::Read(_, Ok(proof)) | Response::Update(_, Ok(proof)) => proof.witness.len(),
            _ => 0,
        };
        self.push(session, Output::Respond(session, response), bytes);
    }

    pub(crate) fn await_room(&self, session: SessionId) {
        self.push(session, Output::AwaitRoom(session), 0);
    }

    /// Ends a session once what is queued for it has been written, and tells its client why.
    pub(crate) fn close(&self, session: SessionId, reason: &str) {
        let reason = reason.to_owned();
        self.push(session, Output::Run(Box::new(move |server| server.close(session, &reason))), 0);
    }

    /// Has each thread run this, after all that has gathered for it.
    pub(crate) fn ask_each<T: Send + 'static>(
        &self,
        ask: fn(&Server) -> T,
    ) -> impl Future<Output = Vec<T>> + use<T> {
        let answers = Vec::from_iter(self.threads.iter().map(|thread| {
            let (sender, answer) = oneshot::channel();
            thread
                .outputs
                .borrow_mut()
                .0
                .push(Output::Run(Box::new(move |server| _ = sender.send(ask(server)))));
            answer
        }));
        self.flush(clock::now());
        async {
            let mut all = Vec::new();
            for answer in answers {
                all.extend(answer.await);
            }
            all
        }
    }

    /// `now` is when the states among them were judged to be current.
    pub(crate) fn flush(&self, now: Instant) {
        for thread in &self.threads {
            let (outputs, bytes) = thread.outputs.take();
            if !outputs.is_empty() {
                _ = thread.sender.send(Batch::new(now, outputs, bytes, &self.sent_bytes));
            }
        }
    }

    pub(crate) fn sent_bytes(&self) -> usize {
        self.sent_bytes.load(Ordering::Relaxed)
    }

    fn push(&self, session: SessionId, output: Output, bytes: usize) {
        let thread = &self.threads[(session.number % self.threads.len() as u64) as usize];
        let (outputs, total) = &mut *thread.outputs.borrow_mut();
        outputs.push(output);
        *total += bytes;
    }
}
