//! Before version 16, a slice's stamp was its date, and a stream's head told how far a subnet had got among those dates.

use tess_protocol::SubnetId;

use super::Migration;
use crate::StreamHead;
use crate::layout::{self, Rows};
use crate::streams::origins::note_dated;

pub(super) fn note_last_taken(Migration { state, .. }: &mut Migration<'_>) {
    let mut next = Some(SubnetId(0));
    // A stream's head is the first of its rows.
    while let Some(from) = next
        && let Some((key, _)) = state.next(&layout::stream_head(from), &[layout::stream_head(from)[0] + 1])
    {
        let peer = SubnetId(u16::from_be_bytes([key[1], key[2]]));
        if let Some(StreamHead { received_stamp, .. }) = state.read(&layout::stream_head(peer)) {
            note_dated(state, peer, received_stamp);
        }
        next = peer.0.checked_add(1).map(SubnetId);
    }
}
