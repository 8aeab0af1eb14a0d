//! Rule `messages.cause`. Why a message runs, in terms that a restore from a backup does not change.

use borsh::{BorshDeserialize, BorshSerialize};
use tess_crypto::Hash;
use tess_protocol::{CallId, NetworkId, encode};

use crate::layout::{self, Rows};
use crate::{BlockContext, Body, Message};

/// Names a client's call, a send, a timer or a member's creation.
#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct CauseId {
    pub bytes: [u8; 16],
    /// A tenant can import or adopt any cause, even one that has been used. So no other tenant is shown that cause, or one that
    /// comes of it, but this, which the platform has made.
    substitute: Option<[u8; 16]>,
}

impl CauseId {
    /// The id of whatever these facts name. Their encoding goes into idempotency keys, so it must never change.
    pub fn of(facts: &impl BorshSerialize) -> Self {
        Self::from(Hash::of(&encode(&(b"tess/cause", facts))))
    }

    /// Within its tenant, this goes by bytes that the tenant has chosen.
    pub fn known_as(self, bytes: [u8; 16]) -> Self {
        Self { bytes, substitute: self.substitute.or(Some(self.bytes)) }
    }

    /// The id of something that this cause has begun.
    pub fn child(&self, bytes: [u8; 16]) -> Self {
        Self { bytes, substitute: self.substitute.map(|it| Self::of(&("child", it, bytes)).bytes) }
    }

    pub(crate) fn leave_tenant(&mut self) {
        self.bytes = self.substitute.take().unwrap_or(self.bytes);
    }
}

impl From<Hash> for CauseId {
    fn from(hash: Hash) -> Self {
        Self { bytes: *hash.0.first_chunk().expect("a hash is longer"), substitute: None }
    }
}

/// A chain carries at most this many labels.
const LABELS_MAX: usize = 16;

/// What began a chain, and what its steps so far have done that bears on the ids that later steps make.
#[derive(Clone, Debug, Default)]
pub struct Cause {
    pub id: CauseId,
    /// One for each id that earlier steps have made. Ids with one label are told apart by counting.
    pub labels: Vec<u64>,
    /// A step has walked its store or drawn randomness, so in another run the chain may deal with something else.
    pub has_searched: bool,
}

impl Cause {
    pub fn new(id: CauseId) -> Self {
        Self { id, ..Self::default() }
    }

    pub fn of_call(call: CallId) -> Self {
        Self::new(call.0.into())
    }

    /// Adds the labels of one more step. If they are too many to carry, they go into a new id, under which counting starts again.
    pub fn extend(&mut self, labels: &[u64]) {
        self.labels.extend(labels);
        if self.labels.len() > LABELS_MAX {
            self.id.bytes = CauseId::of(&("continued", self.id.bytes)).bytes;
            self.labels.clear();
        }
    }
}

impl Message {
    /// Whether version 15 or an earlier one made it, in a chain that no client began. Managers' own chains need no cause.
    pub fn lacks_cause(&self) -> bool {
        let is_for_a_cell = || match &self.body {
            Body::Call { from, method, .. } => !from.is_manager() || method.name == crate::RELAY,
            _ => false,
        };
        !self.return_stack.has_cause() && (!self.to.is_manager() || is_for_a_cell())
    }
}

impl BlockContext {
    /// Names a message that [lacks a cause](Message::lacks_cause) by its bytes, and by how many equal ones have come before it.
    pub fn give_cause(&mut self, network: NetworkId, message: &mut Message) {
        let bytes = CauseId::of(&("message", network, &*message)).bytes;
        let key = layout::causeless_messages(&bytes);
        let before: u64 = self.state.read(&key).unwrap_or(0);
        let row_bytes = self.state.write(&key, &(before + 1));
        self.charge_row(message.to.tenant, row_bytes);
        message.return_stack.set_cause(Cause::new(CauseId::of(&("equal", bytes, before))));
    }
}
