//! What has been proved of a block. Only a check of signatures or of a hash makes one of these values.

use tess_protocol::{Block, BlockHash, Height};

use crate::{Ballot, Step};

/// Shows that a quorum has voted to notarize a block or one of its descendants, or that the block is final.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Notarized {
    pub(crate) height: Height,
    pub(crate) block: BlockHash,
}

/// Shows that a quorum has voted to finalize a block or one of its descendants.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Confirmable {
    pub(crate) block: Notarized,
    /// The height of the block that the quorum voted for.
    pub(crate) voted_at: Height,
}

/// Shows that a block or one of its descendants has a confirmation, a unanimous finalization or a certificate.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Finalized(pub(crate) Notarized);

/// What a quorum of votes shows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Proof {
    Notarized(Notarized),
    Confirmable(Confirmable),
    Finalized(Finalized),
}

impl Notarized {
    /// The same of `block`'s parent. Returns `None` if this proof is of another block.
    pub fn of_parent(self, block: &Block) -> Option<Self> {
        self.is_of(block).then_some(Self { height: block.height.minus(1), block: block.parent })
    }

    /// Whether this is the proof of `block`.
    pub fn is_of(self, block: &Block) -> bool {
        (self.height, self.block) == (block.height, block.hash())
    }
}

impl Confirmable {
    /// The same of `block`'s parent. Returns `None` if this proof is of another block.
    pub fn of_parent(self, block: &Block) -> Option<Self> {
        Some(Self { block: self.block.of_parent(block)?, ..self })
    }

    /// The vote that this proof supports.
    pub fn ballot(self) -> Ballot {
        Ballot::confirm(self.block.height, self.block.block)
    }
}

impl Finalized {
    /// Every chain begins with the default block.
    pub fn genesis() -> Self {
        Self(Notarized { height: Height::GENESIS, block: Block::default().hash() })
    }

    /// The same of `block`'s parent. Returns `None` if this proof is of another block.
    pub fn of_parent(self, block: &Block) -> Option<Self> {
        self.0.of_parent(block).map(Self)
    }

    /// A final block is notarized, since its honest voters held a notarization.
    pub fn notarized(self) -> Notarized {
        self.0
    }
}

impl Proof {
    /// The caller has checked the signatures of a quorum that [settles](crate::Quorum::settles) `ballot`.
    pub(crate) fn of_quorum(Ballot { step, height, block }: Ballot) -> Self {
        let notarized = Notarized { height, block };
        match step {
            Step::Notarize => Self::Notarized(notarized),
            Step::Finalize | Step::FinalizePastStop => {
                Self::Confirmable(Confirmable { block: notarized, voted_at: height })
            }
            Step::Confirm => Self::Finalized(Finalized(notarized)),
        }
    }

    /// What every kind of quorum shows.
    pub fn notarized(self) -> Notarized {
        let (Self::Notarized(notarized)
        | Self::Confirmable(Confirmable { block: notarized, .. })
        | Self::Finalized(Finalized(notarized))) = self;
        notarized
    }
}
