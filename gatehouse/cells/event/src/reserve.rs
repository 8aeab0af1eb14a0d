//! Storage that orders set aside for what follows them, so that a full store stops the sale but not the gates or the refunds.
//!
//! A handler fails only if it grows a full store. So one that must work frees as much of this padding as it may write.
//! It must do so itself: over the quota, room that an earlier message has freed is of no use.

use tess_cell::prelude::*;

/// It holds what no order has a share for: gates, further changes of an account's holder, and the refunds of tickets from before protocol version 18.
pub(crate) const SWEEP_BYTES: u32 = 128 << 10;
/// What an admission adds to its order, at most.
const ADMISSION_BYTES: u32 = 60;
/// It holds a gate or an account's new holder, the padding for its nonce, and the organiser's nonce.
pub(crate) const NEW_KEY_BYTES: u32 = 512;
/// It holds an account's new holder, and the padding for its nonce.
const SIGN_IN_BYTES: u32 = 192;
/// Sign-ins take nothing from a reserve that lacks this much.
const LENT_BYTES_MAX: u32 = SWEEP_BYTES / 2;
/// What a key's nonce takes of its tenant's storage.
pub(crate) const NONCE_BYTES: u32 = 64;
/// What one call's gas allows.
const REFILL_BYTES_MAX: u32 = 2 * SWEEP_BYTES;
const PAGE_BYTES: u32 = 1 << 10;
/// What a page stores beside its zeros.
const PAGE_OVERHEAD_BYTES: u32 = 36;

#[stored]
pub const RESERVE: Value<Reserve> = Value::new("reserve");

/// How much of the reserve orders have added for their tickets' refunds. It stays when those end, for the rows that they leave.
#[stored]
pub const REFUND_SHARES: Value<u32> = Value::new("refund_shares");

/// Zeros, in pages of which only the last may be short.
#[stored]
pub const PADDING: Map<u32, Raw> = Map::new("padding");

/// Padding for each gate or new holder of an account that has yet to call. A full tenant takes a key's first call only if that frees the room for its nonce.
#[stored]
pub const NONCE_PADDING: Map<PublicKey, Raw> = Map::new("nonce_padding");

/// By buyer, padding that each order renews. Only a change of that account's holder frees it, so no other buyer can use it up.
#[stored]
pub const HOLDER_PADDING: Map<u32, Raw> = Map::new("holder_padding");

/// In bytes of padding.
#[data]
pub struct Reserve {
    pub wanted: u32,
    pub held: u32,
}

/// Each ticket gets a share for its admission, and `refund_bytes` for its refund.
pub(crate) fn keep_for(tickets: u32, refund_bytes: u32) {
    let mut reserve = RESERVE.get().unwrap_or(Reserve { wanted: SWEEP_BYTES, held: 0 });
    reserve.wanted += tickets * (ADMISSION_BYTES + refund_bytes);
    REFUND_SHARES.set(&(spare_wanted() - SWEEP_BYTES + tickets * refund_bytes));
    reserve.add(REFILL_BYTES_MAX);
}

pub(crate) fn keep_for_nonce(key: &PublicKey) {
    NONCE_PADDING.insert(key, &Raw(vec![0; NONCE_BYTES as usize]));
}

/// Returns whether any was kept.
pub(crate) fn release_for_nonce(key: &PublicKey) -> bool {
    NONCE_PADDING.get(key).inspect(|_| NONCE_PADDING.remove(key)).is_some()
}

/// Makes up for what has been taken out, so that the sale and passkeys cannot have that room.
#[inline(never)]
pub(crate) fn refill() {
    if let Some(reserve) = RESERVE.get().filter(|it| it.held < it.wanted) {
        reserve.add(REFILL_BYTES_MAX);
    }
}

/// With its row's overhead, it also holds the caller's nonce.
pub(crate) fn keep_for_holder(buyer: u32) {
    HOLDER_PADDING.insert(&buyer, &Raw(vec![0; SIGN_IN_BYTES as usize]));
}

/// A sign-in voids a lost device's codes, so it should work in a full store. But buyers can make many, so they get only so much.
pub(crate) fn lend_for_sign_in(buyer: u32) {
    if can_lend() {
        take_out(SIGN_IN_BYTES);
    } else if !release_for_holder(buyer) {
        refill();
    }
}

pub(crate) fn lend_for_restore(buyer: u32) {
    if can_lend() || !release_for_holder(buyer) {
        take_out(NEW_KEY_BYTES);
    }
}

/// Loans come before a buyer's own padding, since joins and orders make up for them while the store has room.
#[inline(never)]
fn can_lend() -> bool {
    RESERVE.get().is_some_and(|it| it.wanted.saturating_sub(it.held) < LENT_BYTES_MAX)
}

/// Returns whether any was kept.
#[inline(never)]
fn release_for_holder(buyer: u32) -> bool {
    HOLDER_PADDING.get(&buyer).inspect(|_| HOLDER_PADDING.remove(&buyer)).is_some()
}

/// For a refund that has ended, which freed `bytes` and so many tickets. What was kept for those stays, if the reserve is short.
pub(crate) fn put_back(bytes: u32, tickets: u32) {
    if let Some(reserve) = RESERVE.get() {
        reserve.without(tickets).add(padding_within(reserve.stored_bytes() + bytes) - reserve.held);
    }
}

/// For tickets that are being admitted, or never will be. Those from before protocol version 14 had nothing kept for them.
pub(crate) fn release_for(tickets: u32) {
    if let Some(reserve) = RESERVE.get() {
        reserve.without(tickets).hold(reserve.held.saturating_sub(tickets * ADMISSION_BYTES));
    }
}

/// It leaves the admissions' share.
pub(crate) fn take_out(bytes: u32) {
    if let Some(reserve) = RESERVE.get() {
        let spare = reserve.held.saturating_sub(reserve.wanted - spare_wanted());
        reserve.hold(reserve.held - bytes.min(spare));
    }
}

/// A cancelled event admits nobody, so its sweep may have the admissions' share too.
pub(crate) fn release_for_sweep(bytes: u32) {
    exchange(bytes, 0);
}

/// For a step of the sweep, which has stored `bytes` and freed others.
#[inline(never)]
pub(crate) fn exchange(bytes: u32, freed_bytes: u32) {
    if let Some(reserve) = RESERVE.get() {
        let held = padding_within((reserve.stored_bytes() + freed_bytes).saturating_sub(bytes));
        reserve.hold(held.min(reserve.wanted.max(reserve.held)));
    }
}

/// All that is wanted but the admissions' share.
#[inline(never)]
fn spare_wanted() -> u32 {
    SWEEP_BYTES + REFUND_SHARES.get().unwrap_or(0)
}

/// The most padding that takes no more storage than this.
fn padding_within(stored_bytes: u32) -> u32 {
    let row_bytes = PAGE_BYTES + PAGE_OVERHEAD_BYTES;
    stored_bytes / row_bytes * PAGE_BYTES + (stored_bytes % row_bytes).saturating_sub(PAGE_OVERHEAD_BYTES)
}

impl Reserve {
    fn stored_bytes(&self) -> u32 {
        self.held + self.held.div_ceil(PAGE_BYTES) * PAGE_OVERHEAD_BYTES
    }

    fn without(&self, tickets: u32) -> Self {
        Self { wanted: spare_wanted().max(self.wanted - tickets * ADMISSION_BYTES), held: self.held }
    }

    fn add(&self, bytes: u32) {
        self.hold(self.wanted.min(self.held + bytes));
    }

    #[inline(never)]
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
