use std::sync::OnceLock;
use std::{fmt, io};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use tess_crypto::{Hash, PublicKey, SecretKey, Signature, SignatureBatch, threshold};

use crate::limits::{BATCH_BYTES_MAX, BATCH_DRAWS_MAX, BATCH_PARCELS_MAX};
use crate::{
    BatchId, BlockHash, CertifiedSlice, Epoch, Height, Identity, IssuedPass, Malformed, NetworkId, NodeIndex,
    Pass, SignedCall, Subnet, SubnetId, decode, encode,
};

/// Randomness for the cells that asked for it at `height`, signed only after that height was finalized.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Draw {
    pub height: Height,
    /// The final block of that height. A restored subnet comes to its heights again, and must not draw the same.
    pub block: BlockHash,
    pub signature: threshold::Signature,
}

impl Draw {
    /// What the subnet's certifying key signs.
    pub fn message(network: NetworkId, subnet: SubnetId, height: Height, block: BlockHash) -> Vec<u8> {
        encode(&(b"tess/draw", network, subnet, height, block))
    }
}

// Flags in the length before a call.
/// Its [`IssuedPass`] follows it, less the parts that the other two flags leave out.
const HAS_PASS: usize = 1 << 30;
/// The pass has the issuer of the batch's last pass before it.
const SAME_ISSUER: usize = 1 << 29;
/// It has that one's times.
const SAME_TIMES: usize = 1 << 28;

const AUTHOR_NAMESPACE: &[u8] = b"tess/batch";

/// Input to a subnet, gathered and spread by one node, its *author*. Blocks name batches by hash.
#[derive(Clone, Eq)]
pub struct Batch {
    id: BatchId,
    bytes: Bytes,
    /// Empty only in a [compact](Self::compact) batch whose calls nobody has asked for.
    calls: OnceLock<Vec<SignedCall>>,
    parcels: Vec<CertifiedSlice>,
    draws: Vec<Draw>,
    endorsers: Vec<PublicKey>,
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
        Self::seal_all(salt, calls, parcels, draws, &[])
    }

    /// Rule `streams.carriers`. A carrier's batch, with the key of each signature in the slices' endorsements, in order.
    pub fn seal_carried(salt: u64, parcels: &[CertifiedSlice], endorsers: &[PublicKey]) -> Self {
        Self::seal_all(salt, &[], parcels, &[], endorsers)
    }

    fn seal_all(
        salt: u64,
        calls: &[SignedCall],
        parcels: &[CertifiedSlice],
        draws: &[Draw],
        endorsers: &[PublicKey],
    ) -> Self {
        let mut bytes = Vec::with_capacity(calls.iter().map(|call| 4 + call.size()).sum::<usize>() + 32);
        put_len(&mut bytes, calls.len());
        let mut last_pass = None;
        for call in calls {
            put_call(&mut bytes, call, last_pass);
            last_pass = call.pass().or(last_pass);
        }
        bytes.extend(encode(&(salt, parcels, draws, endorsers)));
        let (contents, origin) = (Hash::of(&bytes), Origin { epoch: Epoch::FIRST, author: None });
        bytes.extend(encode(&origin));
        let (calls, parcels, draws) = (calls.to_vec().into(), parcels.to_vec(), draws.to_vec());
        let (id, endorsers) = (id_of(contents, origin), endorsers.to_vec());
        Self { id, bytes: bytes.into(), calls, parcels, draws, endorsers, contents, origin }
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
        let mut rest = &bytes[..];
        let calls = take_calls(&bytes, &mut rest)?.into();
        let (_salt, parcels, draws, endorsers, origin): (u64, Vec<CertifiedSlice>, Vec<_>, Vec<_>, _) =
            decode(rest)?;
        if parcels.len() > BATCH_PARCELS_MAX || draws.len() > BATCH_DRAWS_MAX {
            return Err(Malformed("the batch has too many parcels or draws".into()));
        }
        let signatures: usize = parcels.iter().map(|slice| slice.endorsement.signatures.len()).sum();
        if ![0, signatures].contains(&endorsers.len()) {
            return Err(Malformed("the batch's endorsers do not match its slices' signatures".into()));
        }
        let contents = Hash::of(without_origin(&bytes, origin));
        Ok(Self { id: id_of(contents, origin), bytes, calls, parcels, draws, endorsers, contents, origin })
    }

    /// Who the batch says its author is. That is true of a valid batch.
    pub fn author(&self) -> Option<NodeIndex> {
        self.origin.author.map(|(author, _)| author)
    }

    /// The author, if it is a node of `subnet` in this epoch, and its signature is good.
    pub fn proven_author(&self, subnet: &Subnet) -> Option<NodeIndex> {
        self.author().filter(|_| Self::have_true_authors([self], subnet))
    }

    /// Whether each batch has its [proven author](Self::proven_author), or names none. Many cost less each than one.
    pub fn have_true_authors<'a>(batches: impl IntoIterator<Item = &'a Self>, subnet: &Subnet) -> bool {
        Self::authors_signatures(batches, subnet).is_some_and(|signatures| signatures.verify())
    }

    /// The signatures that must be good for that, or `None` if some author is no node of `subnet` in this epoch.
    pub fn authors_signatures<'a>(
        batches: impl IntoIterator<Item = &'a Self>,
        subnet: &Subnet,
    ) -> Option<SignatureBatch> {
        let mut signatures = SignatureBatch::new();
        for batch in batches {
            let Some((author, signature)) = batch.origin.author else { continue };
            let key = subnet.member(author).filter(|_| batch.epoch() == subnet.epoch)?.link;
            signatures.push_known(
                key,
                AUTHOR_NAMESPACE,
                &encode(&(batch.epoch(), batch.contents)),
                signature,
            );
        }
        Some(signatures)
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

    /// Whether any maker may name it, because it holds only calls or a carrier's slices. Any other is a maker's own, for one block.
    pub fn is_for_any_block(&self) -> bool {
        self.check_count() > 0
            && self.parcels.is_empty() == self.endorsers.is_empty()
            && self.draws.is_empty()
    }

    pub fn calls(&self) -> &[SignedCall] {
        self.calls.get_or_init(|| {
            take_calls(&self.bytes, &mut &self.bytes[..]).expect("they have been read before")
        })
    }

    pub fn call_count(&self) -> usize {
        u32::from_le_bytes(*self.bytes.first_chunk().expect("a batch begins with that")) as usize
    }

    /// How many calls and carried signatures its checkers must check.
    pub fn check_count(&self) -> usize {
        self.call_count() + self.endorsers.len()
    }

    /// The same batch in half the memory. It reads its calls from its bytes again if they are asked for.
    pub fn compact(&self) -> Self {
        let (bytes, parcels, draws) = (self.bytes.clone(), self.parcels.clone(), self.draws.clone());
        Self { bytes, calls: OnceLock::new(), parcels, draws, endorsers: self.endorsers.clone(), ..*self }
    }

    pub fn parcels(&self) -> &[CertifiedSlice] {
        &self.parcels
    }

    /// The keys under which a carrier's slices are checked. They are in the batch so that its verdict depends on its bytes alone,
    /// whichever epochs a node knows of. Whether they are the right keys is for the voters to see.
    pub fn endorsers(&self) -> &[PublicKey] {
        &self.endorsers
    }

    pub fn draws(&self) -> &[Draw] {
        &self.draws
    }
}

impl PartialEq for Batch {
    fn eq(&self, other: &Self) -> bool {
        self.bytes == other.bytes
    }
}

fn id_of(contents: Hash, origin: Origin) -> BatchId {
    BatchId(Hash::of(&encode(&(AUTHOR_NAMESPACE, contents, origin))))
}

fn without_origin(bytes: &[u8], origin: Origin) -> &[u8] {
    &bytes[..bytes.len() - encode(&origin).len()]
}

fn put_call(bytes: &mut Vec<u8>, call: &SignedCall, last: Option<&IssuedPass>) {
    let Some(IssuedPass { issuer, pass }) = call.pass() else {
        put_len(bytes, call.bytes().len());
        return bytes.extend_from_slice(call.bytes());
    };
    let times = |pass: &Pass| [pass.valid_from, pass.valid_until];
    let same_issuer = if last.is_some_and(|last| last.issuer == *issuer) { SAME_ISSUER } else { 0 };
    let same_times = if last.is_some_and(|last| times(&last.pass) == times(pass)) { SAME_TIMES } else { 0 };
    put_len(bytes, call.bytes().len() | HAS_PASS | same_issuer | same_times);
    bytes.extend_from_slice(call.bytes());
    if same_issuer == 0 {
        bytes.extend(issuer.0);
    }
    if same_times == 0 {
        times(pass).iter().for_each(|time| bytes.extend(time.0.to_le_bytes()));
    }
    bytes.extend(pass.signature.0);
}

/// `rest` is the end of `batch`, whose bytes the calls share.
fn take_calls(batch: &Bytes, rest: &mut &[u8]) -> Result<Vec<SignedCall>, Malformed> {
    let count = take::<u32>(rest)? as usize;
    let mut calls = Vec::with_capacity(count.min(rest.len() / SignedCall::BYTES_MIN));
    let (mut holders, mut passes) =
        (Vec::with_capacity(calls.capacity()), Vec::with_capacity(calls.capacity()));
    for index in 0..count {
        let (call, pass) = take_call(batch, rest, passes.last())?;
        calls.push(call);
        holders.extend(pass.is_some().then_some(index));
        passes.extend(pass);
    }
    SignedCall::hand_out(&mut calls, holders, passes);
    Ok(calls)
}

fn take_call(
    batch: &Bytes,
    rest: &mut &[u8],
    last: Option<&IssuedPass>,
) -> Result<(SignedCall, Option<IssuedPass>), Malformed> {
    let word = take::<u32>(rest)? as usize;
    let flags = if word & HAS_PASS == 0 { 0 } else { word & (HAS_PASS | SAME_ISSUER | SAME_TIMES) };
    let bytes = rest.split_off(..word & !flags).ok_or_else(|| Malformed("the batch is cut short".into()))?;
    let call = SignedCall::parse(batch.slice_ref(bytes))?;
    if flags == 0 {
        return Ok((call, None));
    }
    let last = || last.ok_or_else(|| Malformed("the batch's first pass is not whole".into()));
    let issuer = if flags & SAME_ISSUER == 0 { take(rest)? } else { last()?.issuer };
    let pass =
        if flags & SAME_TIMES == 0 { take(rest)? } else { Pass { signature: take(rest)?, ..last()?.pass } };
    Ok((call, Some(IssuedPass { issuer, pass })))
}

fn take<T: BorshDeserialize>(rest: &mut &[u8]) -> Result<T, Malformed> {
    T::deserialize(rest).map_err(|error| Malformed(error.to_string()))
}

fn put_len(bytes: &mut Vec<u8>, len: usize) {
    bytes.extend((len as u32).to_le_bytes());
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
        write!(f, "batch {:?}: {} calls, {} parcels", self.id, self.call_count(), self.parcels.len())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Call, CellId, Nonce, TenantId, Time};

    fn call(client: u8, pass: Option<(u8, u64)>) -> SignedCall {
        let cell = CellId { subnet: SubnetId(0), tenant: TenantId(1), number: 1 };
        let call = Call { network: NetworkId([0; 8]), cell, nonce: Nonce(0), method: "hold", args: &[0; 12] };
        let call = call.sign_salted(&SecretKey::from_seed([client; 32]), [0; 8]).unwrap();
        let Some((issuer, until)) = pass else { return call };
        let issuer = SecretKey::from_seed([issuer; 32]);
        let pass = Pass::issue(&issuer, call.pass_subject(), Time(1), Time(until));
        call.with_pass(IssuedPass { issuer: issuer.public(), pass })
    }

    #[test]
    fn passes_come_back_whole_and_a_batch_repeats_neither_their_issuer_nor_their_times() {
        let passes = [Some((9, 5)), Some((9, 5)), None, Some((9, 6)), Some((8, 6)), Some((9, 5))];
        let calls = Vec::from_iter((0..).zip(passes).map(|(client, pass)| call(client, pass)));
        let batches =
            Vec::from_iter((0..=calls.len()).map(|count| Batch::seal(0, &calls[..count], &[], &[])));

        let added = Vec::from_iter(batches.windows(2).map(|pair| pair[1].size() - pair[0].size()));

        assert_eq!(added, [261, 213, 149, 229, 245, 261]);
        for batch in batches {
            let read = decode::<Batch>(&encode(&batch)).unwrap();
            assert_eq!((&read, read.id(), read.calls()), (&batch, batch.id(), batch.calls()));
            assert_eq!(batch.compact().calls(), batch.calls());
        }
    }

    #[test]
    fn a_carriers_batch_has_one_key_for_each_signature() {
        let mut slice = CertifiedSlice::deserialize(&mut &[0; 200][..]).unwrap();
        slice.endorsement.signatures = vec![Signature([0; 64]); 3];
        let is_read = |keys| {
            let batch = Batch::seal_carried(0, std::slice::from_ref(&slice), &vec![PublicKey([1; 32]); keys]);
            decode::<Batch>(&encode(&batch)).is_ok()
        };

        assert_eq!([2, 3, 4].map(is_read), [false, true, false]);
    }

    #[test]
    fn a_batch_whose_first_pass_refers_to_an_earlier_one_is_malformed() {
        let whole = Batch::seal(0, &[call(0, Some((9, 5))), call(1, Some((9, 5)))], &[], &[]).bytes;

        let without_the_first = [&1u32.to_le_bytes(), &whole[4 + 261..]].concat();

        assert_eq!(
            Batch::parse(without_the_first.into()).unwrap_err().0,
            "the batch's first pass is not whole"
        );
    }
}
