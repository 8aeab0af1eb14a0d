use std::{fmt, io};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use tess_crypto::{Hash, SecretKey, Signature, threshold};

use crate::limits::{BATCH_BYTES_MAX, BATCH_DRAWS_MAX, BATCH_PARCELS_MAX};
use crate::{
    BatchId, CertifiedSlice, Epoch, Height, Identity, IssuedPass, Malformed, NetworkId, NodeIndex,
    SignedCall, Subnet, SubnetId, decode, encode,
};

/// Randomness for the cells that asked for it at `height`, signed only after that height was finalized.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Draw {
    pub height: Height,
    pub signature: threshold::Signature,
}

impl Draw {
    /// What the subnet's certifying key signs.
    pub fn message(network: NetworkId, subnet: SubnetId, height: Height) -> Vec<u8> {
        encode(&(b"tess/draw", network, subnet, height))
    }
}

/// Set in the length before a call if its [`IssuedPass`] follows it.
const PASS_BIT: usize = 1 << 30;

const AUTHOR_NAMESPACE: &[u8] = b"tess/batch";

/// Input to a subnet, gathered and spread by one node, its *author*. Blocks name batches by hash.
#[derive(Clone, PartialEq, Eq)]
pub struct Batch {
    id: BatchId,
    bytes: Bytes,
    calls: Vec<SignedCall>,
    parcels: Vec<CertifiedSlice>,
    draws: Vec<Draw>,
    /// The hash of all the bytes before `origin`.
    contents: Hash,
    origin: Origin,
}

/// The last bytes of a batch.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Origin {
    epoch: Epoch,
    /// With its signature on the epoch and the contents. A batch without one counts against the maker of the block that names it.
    author: Option<(NodeIndex, Signature)>,
}

impl Batch {
    /// `salt` tells apart batches with the same contents: a call that was turned away may be sent again.
    /// The batch is of the first epoch until it is signed.
    pub fn seal(salt: u64, calls: &[SignedCall], parcels: &[CertifiedSlice], draws: &[Draw]) -> Self {
        let mut bytes = Vec::with_capacity(calls.iter().map(|call| 4 + call.size()).sum::<usize>() + 32);
        put_len(&mut bytes, calls.len());
        for call in calls {
            put_len(&mut bytes, call.bytes().len() | if call.pass().is_some() { PASS_BIT } else { 0 });
            bytes.extend_from_slice(call.bytes());
            bytes.extend(call.pass().map(encode).unwrap_or_default());
        }
        bytes.extend(encode(&(salt, parcels, draws)));
        let (contents, origin) = (Hash::of(&bytes), Origin { epoch: Epoch::FIRST, author: None });
        bytes.extend(encode(&origin));
        let (calls, parcels, draws) = (calls.to_vec(), parcels.to_vec(), draws.to_vec());
        Self { id: id_of(contents, origin), bytes: bytes.into(), calls, parcels, draws, contents, origin }
    }

    /// The same batch, with this node as its author. The link key signs, since safety does not depend on authors.
    pub fn signed_by(self, node: &Identity) -> Self {
        self.signed_with(node.epoch, node.node.index, &node.link)
    }

    /// The same, for a caller that may hold no other key of the node's.
    pub fn signed_with(self, epoch: Epoch, node: NodeIndex, link_key: &SecretKey) -> Self {
        let signature = link_key.sign(AUTHOR_NAMESPACE, &encode(&(epoch, self.contents)));
        let origin = Origin { epoch, author: Some((node, signature)) };
        let bytes = [without_origin(&self.bytes, self.origin), &encode(&origin)].concat().into();
        Self { id: id_of(self.contents, origin), bytes, origin, ..self }
    }

    pub fn parse(bytes: Bytes) -> Result<Self, Malformed> {
        if bytes.len() > BATCH_BYTES_MAX {
            return Err(Malformed(format!("a batch of {} bytes is too large", bytes.len())));
        }
        let mut rest = bytes.clone();
        let mut calls = Vec::new();
        for _ in 0..take_len(&mut rest)? {
            let len = take_len(&mut rest)?;
            let call = SignedCall::parse(take(&mut rest, len & !PASS_BIT)?)?;
            calls.push(match len & PASS_BIT {
                0 => call,
                _ => call.with_pass(decode(&take(&mut rest, IssuedPass::BYTES)?)?),
            });
        }
        let (_salt, parcels, draws, origin): (u64, Vec<_>, Vec<_>, _) = decode(&rest)?;
        if parcels.len() > BATCH_PARCELS_MAX || draws.len() > BATCH_DRAWS_MAX {
            return Err(Malformed("the batch has too many parcels or draws".into()));
        }
        let contents = Hash::of(without_origin(&bytes, origin));
        Ok(Self { id: id_of(contents, origin), bytes, calls, parcels, draws, contents, origin })
    }

    /// Who the batch says its author is. That is true of a valid batch.
    pub fn author(&self) -> Option<NodeIndex> {
        self.origin.author.map(|(author, _)| author)
    }

    /// The author, if it is a node of `subnet` in this epoch, and its signature is good.
    pub fn proven_author(&self, subnet: &Subnet) -> Option<NodeIndex> {
        let (author, signature) = self.origin.author.filter(|_| self.epoch() == subnet.epoch)?;
        let message = encode(&(self.epoch(), self.contents));
        subnet.member(author)?.link.verify(AUTHOR_NAMESPACE, &message, &signature).then_some(author)
    }

    /// Only a block of this epoch may name the batch.
    pub fn epoch(&self) -> Epoch {
        self.origin.epoch
    }

    pub fn id(&self) -> BatchId {
        self.id
    }

    pub fn size(&self) -> usize {
        self.bytes.len()
    }

    /// Whether it has calls, and neither stream slices nor a draw.
    pub fn has_only_calls(&self) -> bool {
        !self.calls.is_empty() && self.parcels.is_empty() && self.draws.is_empty()
    }

    pub fn calls(&self) -> &[SignedCall] {
        &self.calls
    }

    pub fn parcels(&self) -> &[CertifiedSlice] {
        &self.parcels
    }

    pub fn draws(&self) -> &[Draw] {
        &self.draws
    }
}

fn id_of(contents: Hash, origin: Origin) -> BatchId {
    BatchId(Hash::of(&encode(&(AUTHOR_NAMESPACE, contents, origin))))
}

fn without_origin(bytes: &[u8], origin: Origin) -> &[u8] {
    &bytes[..bytes.len() - encode(&origin).len()]
}

fn take(rest: &mut Bytes, len: usize) -> Result<Bytes, Malformed> {
    if len > rest.len() {
        return Err(Malformed("the batch is cut short".into()));
    }
    Ok(rest.split_to(len))
}

fn put_len(bytes: &mut Vec<u8>, len: usize) {
    bytes.extend((len as u32).to_le_bytes());
}

fn take_len(rest: &mut Bytes) -> Result<usize, Malformed> {
    bytes::Buf::try_get_u32_le(rest).map(|len| len as usize).map_err(|error| Malformed(error.to_string()))
}

impl BorshSerialize for Batch {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.bytes.serialize(writer)
    }
}

impl BorshDeserialize for Batch {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Ok(Self::parse(Vec::<u8>::deserialize_reader(reader)?.into())?)
    }
}

impl fmt::Debug for Batch {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "batch {:?}: {} calls, {} parcels", self.id, self.calls.len(), self.parcels.len())
    }
}
