//! A certified slice is a proof of one stream's head and of some of its slices (rule `slices.certified`).
//!
//! **`slices.certified`.** A *certified slice* is an endorsed header, and a witness of one stream's head and
//! any of its slices.

use std::ops::Range;

use tess_protocol::limits::{PARCEL_BYTES_MAX, SLICE_BYTES_MAX};
use tess_protocol::{CertifiedSlice, SubnetId, decode, keys::KeyRange};
use tess_state::{Pruner, Version, Witness};

use crate::StreamHead;
use crate::layout::{self, decode_row, number_of, numbered};

/// A witness ends with the slice that takes it past its limit, and the way to that slice. The endorsement comes on top.
const WITNESS_BYTES_MAX: usize = PARCEL_BYTES_MAX - SLICE_BYTES_MAX - 16 * 1024;

/// What a certified slice would bring to the subnet that takes it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SliceSpan {
    pub source: SubnetId,
    /// Empty if the certified slice only acknowledges. It may start before the slice that [`pack`] was asked for.
    pub slices: Range<u64>,
    /// How many slices the source had sent by then, of which these may be only the first.
    pub sent: u64,
    /// How many of the receiver's slices the source has taken.
    pub acknowledges: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadSlice {
    #[error("the certified slice is larger than {PARCEL_BYTES_MAX} bytes")]
    TooLarge,
    #[error("the certified slice's witness is malformed")]
    Malformed,
    #[error("the certified slice's witness does not hash to its endorsed root")]
    WrongRoot,
    #[error("the certified slice shows no stream from another subnet to this one")]
    NotForUs,
}

/// Proves the head of the stream to `to` and as many slices from `from_slice` on as fit.
///
/// Returns the witness, and the slice that the next certified slice should start from.
pub fn pack(version: &Version, to: SubnetId, from_slice: u64) -> Result<(Vec<u8>, u64), tess_state::Error> {
    let head_key = KeyRange::only(layout::stream_head(to));
    let head: StreamHead = version.get(&head_key.start)?.as_deref().map(decode_row).unwrap_or_default();
    let from_slice = from_slice.max(head.acknowledged);
    let slices = [from_slice, head.sent].map(|number| numbered(layout::slices(to), number));
    let mut ranges = vec![head_key.bounds()];
    ranges.extend((from_slice < head.sent).then_some((&slices[0][..], &slices[1][..])));

    let bytes = version.witness(&ranges, WITNESS_BYTES_MAX)?;
    let contents = Witness::parse(&bytes).ok().and_then(|witness| Contents::of(&witness, to));
    let end = contents.map_or(0, |contents| contents.last_run().end);
    Ok((bytes, end.max(from_slice)))
}

/// Checks all of a certified slice but the signatures of its endorsement.
pub fn inspect(slice: &CertifiedSlice, here: SubnetId) -> Result<SliceSpan, BadSlice> {
    let header = &slice.endorsement.header;
    if slice.size() > PARCEL_BYTES_MAX {
        return Err(BadSlice::TooLarge);
    }
    let witness = Witness::parse(&slice.witness).map_err(|_| BadSlice::Malformed)?;
    if witness.root() != header.root {
        return Err(BadSlice::WrongRoot);
    }
    span_shown(&witness, header.subnet, here).ok_or(BadSlice::NotForUs)
}

/// What [`inspect`] would find if the certified slice were genuine. Nothing is checked.
pub fn claimed_span(slice: &CertifiedSlice, here: SubnetId) -> Option<SliceSpan> {
    span_shown(&Witness::parse(&slice.witness).ok()?, slice.endorsement.header.subnet, here)
}

fn span_shown(witness: &Witness, source: SubnetId, here: SubnetId) -> Option<SliceSpan> {
    let contents = Contents::of(witness, here).filter(|_| source != here)?;
    let StreamHead { sent, received, .. } = contents.head;
    Some(SliceSpan { source, slices: contents.last_run(), sent, acknowledges: received })
}

/// Keeps only the stream's head and its `needed` slices. The chain has the earlier ones already, the block has no room for later ones, and any
/// other rows are a lying sender's padding. `span` is what [`inspect`] found.
///
/// The root does not change, so the endorsement still holds. Whatever shares a leaf with a row that is kept stays.
pub fn trim(
    slice: &CertifiedSlice,
    span: &SliceSpan,
    here: SubnetId,
    needed: Range<u64>,
) -> (SliceSpan, CertifiedSlice) {
    let trimmed = || {
        let (head, prefix) = (layout::stream_head(here), layout::slices(here));
        let is_needed =
            |key: &&[u8]| *key == head || key.starts_with(&prefix) && needed.contains(&number_of(key));
        let shown = Witness::parse(&slice.witness).ok()?;
        let keys: Vec<_> = shown.entries().map(|(key, _)| key).filter(is_needed).collect();
        let witness = Pruner::new(&slice.witness).ok()?.keep(&keys);
        let slices = Contents::of(&Witness::parse(&witness).ok()?, here)?.last_run();
        let slice = CertifiedSlice { endorsement: slice.endorsement.clone(), witness: witness.into() };
        Some((SliceSpan { slices, ..*span }, slice))
    };
    trimmed().unwrap_or_else(|| (span.clone(), slice.clone()))
}

/// What a witness shows of the stream to one subnet.
pub(crate) struct Contents<'a> {
    pub(crate) head: StreamHead,
    /// In order, but not always without gaps: small slices share a leaf with the head, and are shown with it.
    pub(crate) slices: Vec<(u64, &'a [u8])>,
}

impl<'a> Contents<'a> {
    pub(crate) fn of(witness: &Witness<'a>, to: SubnetId) -> Option<Self> {
        let head = decode(witness.get(&layout::stream_head(to)).ok()??).ok()?;
        let prefix = layout::slices(to);
        let slices = witness.entries().filter(|(key, _)| key.starts_with(&prefix));
        Some(Self { head, slices: slices.map(|(key, slice)| (number_of(key), slice)).collect() })
    }

    fn last_run(&self) -> Range<u64> {
        let end = self.slices.last().map_or(self.head.acknowledged, |(last, _)| last.saturating_add(1));
        let numbers = self.slices.iter().rev().map(|(number, _)| *number);
        let run = numbers.zip((0..end).rev()).take_while(|(number, expected)| number == expected).count();
        end - run as u64..end
    }
}
