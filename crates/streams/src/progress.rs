//! How far a chain of blocks has taken the streams to and from one other subnet.

use tess_routing::SliceSpan;

/// A prediction of the stream's head, made by applying rules `slices.in-order` and `slices.acknowledged` to blocks that are
/// not yet executed.
#[derive(Clone, Copy, Default)]
pub(crate) struct Progress {
    /// The slice that routing will take next. `None` while the stream has stopped at one that cannot be decoded.
    pub(crate) next_slice: Option<u64>,
    pub(crate) acknowledged: u64,
}

impl Progress {
    /// If `span` brings the next slice, the one after its last.
    pub(crate) fn slice_after(&self, span: &SliceSpan) -> Option<u64> {
        self.next_slice.filter(|next| span.slices.contains(next)).map(|_| span.slices.end)
    }

    pub(crate) fn is_advanced_by(&self, span: &SliceSpan) -> bool {
        self.slice_after(span).is_some() || span.acknowledges > self.acknowledged
    }

    /// Whether `span` can never advance it, now or after other spans.
    pub(crate) fn has_passed(&self, span: &SliceSpan) -> bool {
        let has_later_slices =
            !span.slices.is_empty() && self.next_slice.is_some_and(|next| span.slices.end > next);
        !has_later_slices && span.acknowledges <= self.acknowledged
    }

    pub(crate) fn advance(&mut self, span: &SliceSpan) {
        self.next_slice = self.slice_after(span).or(self.next_slice);
        self.acknowledged = self.acknowledged.max(span.acknowledges);
    }
}
