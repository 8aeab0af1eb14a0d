use std::{fmt, io};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use tess_crypto::{Hash, threshold};

use crate::limits::{BATCH_BYTES_MAX, BATCH_DRAWS_MAX, BATCH_PARCELS_MAX};
use crate::{BatchId, CertifiedSlice, Height, Malformed, NetworkId, SignedCall, SubnetId, decode, encode};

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

/// Set in the length before a call if [`SignedCall::has_checked_pass`].
const CHECKED_PASS_BIT: usize = 1 << 31;

/// Input to a subnet, gathered and spread by one node. Blocks name batches by hash.
#[derive(Clone, PartialEq, Eq)]
pub struct Batch {
    id: BatchId,
    bytes: Bytes,
    calls: Vec<SignedCall>,
    parcels: Vec<CertifiedSlice>,
    draws: Vec<Draw>,
}

impl Batch {
    /// `salt` tells apart batches with the same contents: a call that was turned away may be sent again.
    pub fn seal(salt: u64, calls: &[SignedCall], parcels: &[CertifiedSlice], draws: &[Draw]) -> Self {
        let mut bytes =
            Vec::with_capacity(calls.iter().map(|call| 4 + call.bytes().len()).sum::<usize>() + 32);
        put_len(&mut bytes, calls.len());
        for call in calls {
            put_len(
                &mut bytes,
                call.bytes().len() | if call.has_checked_pass() { CHECKED_PASS_BIT } else { 0 },
            );
            bytes.extend_from_slice(call.bytes());
        }
        bytes.extend(encode(&(salt, parcels, draws)));
        Self {
            id: BatchId(Hash::of(&bytes)),
            bytes: bytes.into(),
            calls: calls.to_vec(),
            parcels: parcels.to_vec(),
            draws: draws.to_vec(),
        }
    }

    pub fn parse(bytes: Bytes) -> Result<Self, Malformed> {
        if bytes.len() > BATCH_BYTES_MAX {
            return Err(Malformed(format!("a batch of {} bytes is too large", bytes.len())));
        }
        let mut rest = bytes.clone();
        let mut calls = Vec::new();
        for _ in 0..take_len(&mut rest)? {
            let len = take_len(&mut rest)?;
            let call = SignedCall::parse(take(&mut rest, len & !CHECKED_PASS_BIT)?)?;
            calls.push(if len & CHECKED_PASS_BIT == 0 { call } else { call.with_checked_pass() });
        }
        let (_salt, parcels, draws): (u64, Vec<_>, Vec<_>) = decode(&rest)?;
        if parcels.len() > BATCH_PARCELS_MAX || draws.len() > BATCH_DRAWS_MAX {
            return Err(Malformed("the batch has too many parcels or draws".into()));
        }
        Ok(Self { id: BatchId(Hash::of(&bytes)), bytes, calls, parcels, draws })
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
