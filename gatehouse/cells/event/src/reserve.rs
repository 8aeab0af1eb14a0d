//! Storage that orders set aside for what follows them, so that a full store stops the sale but not the gates or the refunds.
//!
//! A handler fails only if it grows a full store. So one that must work frees as much of this padding as it may write.

use tess_cell::prelude::*;

/// It holds the refunds that one sweep begins.
pub(crate) const SWEEP_BYTES: u32 = 128 << 10;
/// What an admission adds to its order, at most.
const ADMISSION_BYTES: u32 = 60;
/// It holds one refund, or a gate and its nonce.
pub(crate) const ENTRY_BYTES: u32 = 512;
const PAGE_BYTES: u32 = 1 << 10;

#[stored]
pub const RESERVE: Value<Reserve> = Value::new("reserve");

/// Zeros, in pages of which only the last may be short.
#[stored]
pub const PADDING: Map<u32, Raw> = Map::new("padding");

/// In bytes of padding.
#[data]
pub struct Reserve {
    pub wanted: u32,
    pub held: u32,
}

/// It also makes up for what has been taken out since the last order, as far as its gas allows.
pub(crate) fn keep_for(tickets: u32) {
    let mut reserve = RESERVE.get().unwrap_or(Reserve { wanted: SWEEP_BYTES, held: 0 });
    reserve.wanted += tickets * ADMISSION_BYTES;
    reserve.hold(reserve.wanted.min(reserve.held + 2 * SWEEP_BYTES));
}

/// For tickets that are being admitted, or never will be. Those from before protocol version 14 had nothing kept for them.
pub(crate) fn release_for(tickets: u32) {
    let Some(mut reserve) = RESERVE.get() else { return };
    reserve.wanted = SWEEP_BYTES.max(reserve.wanted - tickets * ADMISSION_BYTES);
    reserve.hold(reserve.held.saturating_sub(tickets * ADMISSION_BYTES));
}

pub(crate) fn take_out(bytes: u32) {
    if let Some(reserve) = RESERVE.get() {
        reserve.hold(reserve.held.saturating_sub(bytes));
    }
}

impl Reserve {
    fn hold(&self, held: u32) {
        for page in held.min(self.held) / PAGE_BYTES..held.max(self.held).div_ceil(PAGE_BYTES) {
            match held.saturating_sub(page * PAGE_BYTES).min(PAGE_BYTES) {
                0 => PADDING.remove(&page),
                bytes => PADDING.insert(&page, &Raw(vec![0; bytes as usize])),
            }
        }
        RESERVE.set(&Self { wanted: self.wanted, held });
    }
}
