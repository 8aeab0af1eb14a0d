//! The sender's slow work: making witnesses of a stream from the state.

use std::ops::Range;
use std::sync::Arc;

use tess_protocol::{CertifiedSlice, Endorsement, NodeId};
use tess_state::State;

/// Work for whoever owns the state. Its result goes to [`StreamSender::proven`](crate::StreamSender::proven).
pub struct ProofJob {
    pub(crate) to: NodeId,
    /// Empty if only an acknowledgement is owed.
    pub(crate) slices: Range<u64>,
    pub(crate) acknowledges: u64,
    pub(crate) credit: u8,
    pub(crate) endorsement: Arc<Endorsement>,
}

/// The result of a [`ProofJob`].
pub struct Proven {
    pub(crate) job: ProofJob,
    /// Empty if the endorsed version of the state is no longer held.
    pub(crate) certified: Vec<CertifiedSlice>,
    /// The first slice that they leave out.
    pub(crate) end: u64,
}

impl ProofJob {
    /// Proves as many of the slices as the credit allows.
    pub fn run(self, state: &mut State) -> Proven {
        let header = self.endorsement.header;
        let (mut certified, mut end) = (Vec::new(), self.slices.start);
        while state.root(header.height.0) == Some(header.root)
            && let Ok((witness, next)) = tess_routing::pack(state, header.height, self.to.subnet, end)
        {
            certified
                .push(CertifiedSlice { endorsement: (*self.endorsement).clone(), witness: witness.into() });
            end = next;
            if end >= self.slices.end || certified.len() == usize::from(self.credit) {
                break;
            }
        }
        Proven { job: self, certified, end }
    }
}
