//! The main thread's way to the connection threads.

use std::cell::{Cell, RefCell};
use std::time::Instant;

use tess_client::clock;
use tess_protocol::api::Response;
use tess_server::SessionId;
use tokio::sync::mpsc;

use crate::Map;
use crate::connection_thread::{Batch, Output, Unhandled};
use crate::metrics::Samples;

/// What gathers for each connection thread, until [`Outboxes::flush`].
pub(crate) struct Outboxes {
    threads: Vec<Outbox>,
    /// The bytes of proofs that have been sent, and that their threads have yet to copy out.
    sent_bytes: Unhandled,
    /// Those who wait for the threads' samples, by the number of their question.
    askers: RefCell<Map<u64, mpsc::Sender<Samples>>>,
    questions: Cell<u64>,
}

struct Outbox {
    sender: mpsc::UnboundedSender<Batch<Output>>,
    /// With the bytes of their proofs.
    outputs: RefCell<(Vec<Output>, usize)>,
}

impl Outboxes {
    pub(crate) fn new(senders: Vec<mpsc::UnboundedSender<Batch<Output>>>) -> Self {
        let threads = senders.into_iter().map(|sender| Outbox { sender, outputs: RefCell::default() });
        let (sent_bytes, askers, questions) = Default::default();
        Self { threads: threads.collect(), sent_bytes, askers, questions }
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
        self.push(session, Output::Close(Some(session), reason.into()), 0);
    }

    pub(crate) fn close_all(&self, reason: &str) {
        self.push_to_each(|| Output::Close(None, reason.into()));
    }

    /// Each thread's samples, once it has handled all that has gathered for it.
    pub(crate) fn ask_each(&self) -> impl Future<Output = Vec<Samples>> + use<> {
        let (count, number) = (self.threads.len(), self.questions.replace(self.questions.get() + 1));
        let ((sender, mut answers), mut askers) = (mpsc::channel(count), self.askers.borrow_mut());
        askers.retain(|_, asker| !asker.is_closed());
        askers.insert(number, sender);
        self.push_to_each(|| Output::Sample(number));
        self.flush(clock::now());
        async move {
            let mut all = Vec::new();
            while all.len() < count && answers.recv_many(&mut all, count).await > 0 {}
            all
        }
    }

    pub(crate) fn answer(&self, number: u64, samples: Samples) {
        self.askers.borrow().get(&number).map(|asker| asker.try_send(samples));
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
        self.sent_bytes.bytes()
    }

    fn push_to_each(&self, output: impl Fn() -> Output) {
        self.threads.iter().for_each(|thread| thread.outputs.borrow_mut().0.push(output()));
    }

    fn push(&self, session: SessionId, output: Output, bytes: usize) {
        let thread = &self.threads[(session.number % self.threads.len() as u64) as usize];
        let (outputs, total) = &mut *thread.outputs.borrow_mut();
        outputs.push(output);
        *total += bytes;
    }
}
