use std::fmt;
use std::str::FromStr;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use tess_crypto::Hash;

use crate::Malformed;

macro_rules! id {
    ($(#[$doc:meta])* $name:ident($inner:ty)) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
        pub struct $name(pub $inner);

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                fmt::Display::fmt(&self.0, f)
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                fmt::Debug::fmt(&self.0, f)
            }
        }
    };
}

id!(
    /// A subnet's place in the network file.
    SubnetId(u16)
);
id!(
    /// A node's place in its subnet.
    NodeIndex(u8)
);
id!(
    /// Who owns a cell and pays for it in quota. Tenant 0 is the network's operator.
    TenantId(u16)
);
id!(
    /// A block's place in the chain, and the round that made it. Height 0 is the empty genesis.
    Height(u64)
);
id!(
    /// A stretch of one subnet's chain that has one committee. Nothing that is signed for one epoch counts in another.
    Epoch(u32)
);
id!(
    /// A maker's place in one round; 0 goes first.
    Rank(u8)
);
id!(
    /// A call's place among those of one client to one cell, from 0 and without gaps.
    Nonce(u64)
);
id!(
    /// The hash of a call, without its signature.
    CallId(Hash)
);
id!(
    /// The hash of a batch, signatures included.
    BatchId(Hash)
);
id!(
    /// The hash of a block.
    BlockHash(Hash)
);

impl TenantId {
    pub const OPERATOR: Self = Self(0);
}

impl Epoch {
    /// The epoch of the keys in the network file, and of all that was written before protocol version 10.
    pub const FIRST: Self = Self(0);
}

impl Height {
    pub const GENESIS: Self = Self(0);

    pub fn next(self) -> Self {
        self.plus(1)
    }

    /// Saturates, because peers and clients may name any height.
    pub fn plus(self, heights: u64) -> Self {
        Self(self.0.saturating_add(heights))
    }

    pub fn minus(self, heights: u64) -> Self {
        Self(self.0.saturating_sub(heights))
    }

    /// How far this is above `lower`; 0 if it is not.
    pub fn above(self, lower: Self) -> u64 {
        self.0.saturating_sub(lower.0)
    }
}

impl Nonce {
    pub fn next(self) -> Self {
        Self(self.0.saturating_add(1))
    }
}

/// Drawn at random when a network is founded, so that nothing signed for one network counts in another.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct NetworkId(#[serde(with = "hex")] pub [u8; 8]);

impl fmt::Display for NetworkId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&hex::encode(self.0))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct NodeId {
    pub subnet: SubnetId,
    pub index: NodeIndex,
}

impl fmt::Display for NodeId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}.{}", self.subnet, self.index)
    }
}

/// Where a cell lives, whose it is, and the number its tenant gave it. Written `subnet.tenant.number`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct CellId {
    pub subnet: SubnetId,
    pub tenant: TenantId,
    pub number: u32,
}

impl CellId {
    /// The built-in cell through which a tenant manages its cells on one subnet.
    pub fn manager(subnet: SubnetId, tenant: TenantId) -> Self {
        Self { subnet, tenant, number: 0 }
    }

    pub fn is_manager(self) -> bool {
        self.number == 0
    }
}

impl fmt::Display for CellId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}.{}.{}", self.subnet, self.tenant, self.number)
    }
}

impl FromStr for CellId {
    type Err = Malformed;

    fn from_str(text: &str) -> Result<Self, Malformed> {
        let parse = || {
            let mut parts = text.splitn(3, '.');
            Some(Self {
                subnet: SubnetId(parts.next()?.parse().ok()?),
                tenant: TenantId(parts.next()?.parse().ok()?),
                number: parts.next()?.parse().ok()?,
            })
        };
        parse().ok_or_else(|| Malformed(format!("`{text}` is not of the form subnet.tenant.number")))
    }
}

/// Some of one subnet's nodes.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct NodeSet(u64);

impl NodeSet {
    pub const EMPTY: Self = Self(0);

    /// An index that no subnet can have gives the empty set.
    pub fn only(node: NodeIndex) -> Self {
        Self(1u64.checked_shl(node.0.into()).unwrap_or(0))
    }

    pub fn contains(self, node: NodeIndex) -> bool {
        self.0 & Self::only(node).0 != 0
    }

    /// Returns whether the node is new to the set.
    pub fn insert(&mut self, node: NodeIndex) -> bool {
        let before = *self;
        *self = self.union(Self::only(node));
        *self != before
    }

    pub fn without(self, node: NodeIndex) -> Self {
        self.minus(Self::only(node))
    }

    pub fn union(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }

    pub fn minus(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }

    pub fn len(self) -> usize {
        self.0.count_ones() as usize
    }

    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    pub fn iter(self) -> impl Iterator<Item = NodeIndex> + Clone {
        (0..(u64::BITS - self.0.leading_zeros()) as u8)
            .map(NodeIndex)
            .filter(move |node| self.contains(*node))
    }
}

impl FromIterator<NodeIndex> for NodeSet {
    fn from_iter<I: IntoIterator<Item = NodeIndex>>(nodes: I) -> Self {
        nodes.into_iter().map(Self::only).fold(Self::EMPTY, Self::union)
    }
}

impl fmt::Debug for NodeSet {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_set().entries(self.iter()).finish()
    }
}
