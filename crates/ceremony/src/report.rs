//! A participant's signed word on why it has stopped, which others pass on.

use borsh::{BorshDeserialize, BorshSerialize};
use tess_crypto::{Hash, Signature};
use tess_protocol::{NodeId, encode};

use crate::{Keys, Message, Roster};

const NAMESPACE: &[u8] = b"tess/ceremony-report";

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Report {
    pub witness: NodeId,
    /// The witness's greeting. It is new in each attempt, so the report counts in no other.
    pub greeting: Hash,
    pub culprits: Vec<NodeId>,
    pub fault: String,
}

impl Report {
    pub fn sign(self, roster: &Roster, keys: &Keys) -> Message {
        let signature = keys.voting.sign(NAMESPACE, &self.signed_bytes(roster));
        Message::Blame { report: self.into(), signature }
    }

    pub(crate) fn is_signed(&self, roster: &Roster, signature: &Signature) -> bool {
        let witness = roster.entry(self.witness);
        witness.is_some_and(|it| it.voting.verify(NAMESPACE, &self.signed_bytes(roster), signature))
    }

    fn signed_bytes(&self, roster: &Roster) -> Vec<u8> {
        encode(&(roster.fingerprint(), self))
    }
}
