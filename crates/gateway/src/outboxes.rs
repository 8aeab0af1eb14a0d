//! The main thread's way to the connection threads.

use std::cell::{Cell, RefCell};
use std::time::Instant;

use tess_client::clock;
use tess_protocol::api::Response;
use tess_server::SessionId;
use tokio::sync::{mpsc, watch};

use crate::connection_thread::{Batch, Output, Question, Unhandled};
use crate::metrics::{Samples, ThreadSamples};

/// What gathers for each connection thread, until [`Outboxes::flush`].
pub(crate) struct Outboxes {
    threads: Vec<Outbox>,
    /// The bytes of proofs that have been sent, and that their threads have yet to copy out.
    sent_bytes: Unhandled,
    samples: watch::Sender<ThreadSamples>,
    questions: Cell<u64>,
}

struct Outbox {
    sender: mpsc::UnboundedSender<Batch<Output>>,
    /// With the bytes of their proofs.
    outputs: RefCell<(Vec<Output>, usize)>,
}

impl Outboxes {
    pub(crate) fn new(senders: Vec<mpsc::UnboundedSender<Batch<Output>>>) -> Self {
        let samples = watch::Sender::new(ThreadSamples::new(senders.len()));
        let threads = senders.into_iter().map(|sender| Outbox { sender, outputs: RefCell::default() });
        let (sent_bytes, questions) = Default::default();
        Self { threads: threads.collect(), sent_bytes, samples, questions }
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
        self.push_to_each(|_| Output::Close(None, reason.into()));
    }

    /// The sums of the threads' samples, once each has handled all that has gathered for it, or has been lost.
    pub(crate) fn ask_each(&self) -> impl Future<Output = Samples> + use<> {
        self.questions.update(|questions| questions + 1);
        let (number, mut samples) = (self.questions.get(), self.samples.subscribe());
        self.push_to_each(|thread| Output::Sample(Question { number, thread }));
        self.flush(clock::now());
        async move {
            samples.wait_for(|it| it.have_all_answered(number)).await.map(|it| it.sums()).unwrap_or_default()
        }
    }

    pub(crate) fn answer(&self, question: Question, samples: Samples) {
        self.samples.send_modify(|all| all.set(question, samples));
    }

    /// Nobody waits any longer for what the thread has been asked.
    pub(crate) fn lose(&self, thread: usize) {
        self.samples.send_modify(|all| all.lose(Question { number: self.questions.get(), thread }));
    }

    pub(crate) fn thread_of(&self, session: SessionId) -> usize {
        (session.number % self.threads.len() as u64) as usize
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

    fn push_to_each(&self, output: impl Fn(usize) -> Output) {
        for (index, thread) in self.threads.iter().enumerate() {
            thread.outputs.borrow_mut().0.push(output(index));
        }
    }

    fn push(&self, session: SessionId, output: Output, bytes: usize) {
        let thread = &self.threads[self.thread_of(session)];
        let (outputs, total) = &mut *thread.outputs.borrow_mut();
        outputs.push(output);
        *total += bytes;
    }
}
