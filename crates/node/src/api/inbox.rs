//! The queue of clients' requests from the API's thread to the core's.
//!
//! **`clients.calls`.** The thread that votes takes 256 KiB of calls, or one frame, between two polls. While
//! 2 MiB wait for it, no socket is read. While calls keep coming it is not woken for them, but takes them
//! when it is awake anyway, at least every 20 ms.

use std::collections::VecDeque;
use std::sync::Mutex;
use std::task::Waker;

use tess_protocol::api::Request;
use tess_replica::Input;

use crate::lock;
use crate::mailbox::{Mail, ShellHandle};

/// What a request counts for besides its own bytes, so that a bound on bytes also bounds the work of tiny requests.
pub(super) const REQUEST_BYTES: usize = 256;

/// The core takes about this much between two polls, which is a few hundred calls and well under a millisecond.
const TAKE_BYTES: usize = 256 << 10;

/// Past this the API's thread stops reading its sockets.
const FULL_BYTES: usize = 2 << 20;

/// Inputs for the core, each with what it counts for.
pub(super) struct Inbox {
    queue: Mutex<Queue>,
    shell: ShellHandle,
}

#[derive(Default)]
struct Queue {
    inputs: VecDeque<(Input, usize)>,
    bytes: usize,
    /// Whether the core's thread has promised to look again soon, so that calls need not wake it.
    is_watched: bool,
    /// The API's thread, while it waits for room.
    pusher: Option<Waker>,
}

/// What requests count for in a queue.
pub(super) fn queued_bytes(requests: &[Request]) -> usize {
    REQUEST_BYTES * requests.len() + borsh::object_length(requests).unwrap_or(0)
}

impl Inbox {
    pub(super) fn new(shell: ShellHandle) -> Self {
        Self { queue: Mutex::default(), shell }
    }

    /// Moves `inputs` into the inbox, and returns whether it is full. If so, `waker` is woken when it no longer is.
    pub(super) fn push(&self, inputs: &mut Vec<Input>, waker: &Waker) -> bool {
        let mut queue = lock(&self.queue);
        let (bytes_before, mut wakes_core) =
            (queue.bytes, !inputs.is_empty() && !queue.is_watched || inputs.iter().any(is_answered_at_once));
        for input in inputs.drain(..) {
            let bytes = match &input {
                Input::Requests(_, requests) => queued_bytes(requests),
                _ => REQUEST_BYTES,
            };
            queue.bytes += bytes;
            queue.inputs.push_back((input, bytes));
        }
        let is_full = queue.bytes >= FULL_BYTES;
        queue.pusher = is_full.then(|| waker.clone());
        wakes_core |= bytes_before < TAKE_BYTES && queue.bytes >= TAKE_BYTES;
        drop(queue);
        if wakes_core {
            self.shell.post(Mail::Requests);
        }
        is_full
    }

    /// The next inputs, and whether there are more. `is_watched` promises that this will soon be called again.
    pub(super) fn take(&self, is_watched: impl FnOnce(&[Input]) -> bool) -> (Vec<Input>, bool) {
        let (mut queue, mut inputs) = (lock(&self.queue), Vec::new());
        let before = queue.bytes;
        while before - queue.bytes < TAKE_BYTES
            && let Some((input, bytes)) = queue.inputs.pop_front()
        {
            queue.bytes -= bytes;
            inputs.push(input);
        }
        if queue.bytes < FULL_BYTES {
            queue.pusher.take().into_iter().for_each(Waker::wake);
        }
        queue.is_watched = is_watched(&inputs);
        (inputs, !queue.inputs.is_empty())
    }
}

/// A call waits for the next batch anyway, and nothing waits for a close.
fn is_answered_at_once(input: &Input) -> bool {
    let is_call = |request: &Request| request.call().is_some();
    matches!(input, Input::Requests(_, requests) if !requests.iter().all(is_call))
}
