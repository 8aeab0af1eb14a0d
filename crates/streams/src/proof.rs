//! The sender's slow work: making witnesses of a stream from the state.

use std::ops::Range;
use std::sync::Arc;

use tess_protocol::{CertifiedSlice, Endorsement, Height, NodeIndex, NodeSet, SubnetId};
use tess_state::Version;

/// Work for whoever can read the state. Its result goes to [`StreamSender::proven`](crate::StreamSender::proven).
pub struct ProofJob {
    pub(crate) subnet: SubnetId,
    pub(crate) purpose: Purpose,
    /// Empty if only an acknowledgement is owed.
    pub(crate) slices: Range<u64>,
    pub(crate) acknowledges: u64,
    pub(crate) credit: u8,
    pub(crate) endorsement: Arc<Endorsement>,
}

/// Whom a job is for, in its subnet.
#[derive(Clone, Copy)]
pub(crate) enum Purpose {
    Request(NodeIndex),
    Preview(NodeSet),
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
    /// The height of the version that it needs.
    pub fn height(&self) -> Height {
        self.endorsement.header.height
    }

    /// Proves as many of the slices as the credit allows, or none without the endorsed version.
    pub fn run(self, version: Option<&Version>) -> Proven {
        let version = version.filter(|version| version.root() == self.endorsement.header.root);
        let (mut certified, mut end) = (Vec::new(), self.slices.start);
        while let Some(version) = version
            && let Ok((witness, next)) = tess_routing::pack(version, self.subnet, end)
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
