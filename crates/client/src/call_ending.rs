//! **`end.one-way`.** How a call that was given to a pool ends, whatever goes wrong on its way.
//!
//! Once anyone could find or send a call, it ends only with its verdict, as pending or as unknown, or as
//! rejected for its own bytes. An error of a read or of the store never stands in for those. Only the first
//! write can fail a call. If that write may have taken effect, the call is unknown, and is stored again
//! before it is sent. See journal/one-record-for-each-call.md.

use std::time::Duration;

use tess_protocol::SignedCall;

use crate::dispatch::{Done, Job};
use crate::{Client, Error, Receipt, Trouble};

/// Gives a call up unless a dispatcher has ended it. Otherwise its client would take it to be under way for ever, and every
/// later call to that cell would wait for its nonce.
struct CallGuard {
    client: Client,
    call: SignedCall,
    has_ended: bool,
}

impl Job {
    /// The same job, except that a client's call ends only in one of the ways that [`Error`] lists.
    pub(crate) fn with_guarded_ending(self) -> Self {
        match self {
            Self::Call { client, call, done } => {
                Self::Call { done: guarded(&client, &call, done), client, call }
            }
            Self::Resend { client, call, done } => {
                Self::Resend { done: guarded(&client, &call, done), client, call }
            }
            other => other,
        }
    }
}

pub(crate) fn guarded(
    client: &Client,
    call: &SignedCall,
    done: impl FnOnce(Result<Receipt, Error>) + Send + 'static,
) -> Done<Receipt> {
    let guard = CallGuard { client: client.clone(), call: call.clone(), has_ended: false };
    Box::new(move |ending| done(guard.end(ending)))
}

impl CallGuard {
    fn end(mut self, ending: Result<Receipt, Error>) -> Result<Receipt, Error> {
        let (waited, trouble) = match ending {
            Ok(_) | Err(Error::Rejected(_) | Error::Unknown { .. } | Error::Pending { .. }) => {
                self.has_ended = true;
                return ending;
            }
            Err(Error::Closed) => return ending,
            // The others are errors of the search for the call's subnet.
            Err(Error::ReadTimedOut { waited, trouble }) => (waited, trouble),
            Err(_) => (Duration::ZERO, Trouble::SubnetNotFound(self.call.cell().subnet)),
        };
        Err(Error::Unknown { waited, trouble }.knowing_accepted(self.client.accepted_at(&self.call)))
    }
}

impl Drop for CallGuard {
    fn drop(&mut self) {
        if !self.has_ended {
            self.client.gave_up(&self.call);
        }
    }
}
