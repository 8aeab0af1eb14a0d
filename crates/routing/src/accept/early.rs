//! Calls that came before their turn (rule `nonces.early`).
//!
//! Each is one row, at the end of its tenant's queue. The ways to find one are kept only in memory, so a call
//! that is in order never looks for them in the trie, and one that is early costs a single write.
//!
//! **`nonces.early`.** A call up to 256 nonces ahead is *early*. It waits in the state, and is accepted
//! straight after its predecessor, even into a full inbox. A client may have one for each nonce, and 128 KiB
//! of them for a tenant. An owner that calls its manager may have 4 MiB. Others get `NonceEarly`.
//!
//! **`nonces.expiry`.** A block ends by turning away early calls that have waited 20 s of running time, and a
//! tenant's oldest beyond 8 MiB. Whoever waits for them is told.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use tess_crypto::PublicKey;
use tess_protocol::api::Rejection;
use tess_protocol::{CallId, CellId, Nonce, SignedCall, TenantId, Time, keys};
use tess_state::State;

use crate::BlockContext;
use crate::bounds::{
    CLIENT_EARLY_BYTES_MAX, EARLY_LIFETIME, EARLY_OVERHEAD_BYTES, OWNER_EARLY_BYTES_MAX,
    TENANT_EARLY_BYTES_MAX,
};
use crate::layout::{self, Rows, number_of, numbered};

/// When it is dropped, in running time, and the call.
type Row = (Time, SignedCall);

/// An index of one tenant's early calls.
#[derive(Default, PartialEq)]
pub(crate) struct EarlyCalls {
    /// By ticket, so the oldest is first.
    queue: BTreeMap<u64, Early>,
    tickets: BTreeMap<Turn, u64>,
    client_bytes: BTreeMap<PublicKey, u64>,
    bytes: u64,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Turn {
    cell: CellId,
    client: PublicKey,
    nonce: Nonce,
}

#[derive(PartialEq)]
struct Early {
    call: CallId,
    turn: Turn,
    bytes: u64,
    expiry: Time,
}

impl Early {
    fn new(call: &SignedCall, expiry: Time) -> Self {
        let turn = Turn { cell: call.cell(), client: call.sender(), nonce: call.nonce() };
        Self { call: call.id(), turn, bytes: call.bytes().len() as u64 + EARLY_OVERHEAD_BYTES, expiry }
    }
}

impl EarlyCalls {
    pub(crate) fn load(state: &mut State, tenant: TenantId) -> Self {
        let mut calls = Self::default();
        state.read_all(layout::early_calls(tenant), |key, (expiry, call): Row| {
            calls.insert(number_of(key), Early::new(&call, expiry));
        });
        calls
    }

    /// Whether the call that follows this one is waiting for it.
    pub(crate) fn has_successor(&self, call: &SignedCall) -> bool {
        self.tickets.contains_key(&Turn {
            cell: call.cell(),
            client: call.sender(),
            nonce: call.nonce().next(),
        })
    }

    fn insert(&mut self, ticket: u64, early: Early) {
        self.bytes += early.bytes;
        *self.client_bytes.entry(early.turn.client).or_default() += early.bytes;
        self.tickets.insert(early.turn, ticket);
        self.queue.insert(ticket, early);
    }

    fn remove(&mut self, ticket: u64) -> Option<Early> {
        let early = self.queue.remove(&ticket)?;
        self.tickets.remove(&early.turn);
        self.bytes -= early.bytes;
        if let Entry::Occupied(mut bytes) = self.client_bytes.entry(early.turn.client) {
            *bytes.get_mut() -= early.bytes;
            if *bytes.get() == 0 {
                bytes.remove();
            }
        }
        Some(early)
    }

    /// Removes the oldest call, if it has had its time or the tenant has too many.
    fn evict(&mut self, now: Time) -> Option<(u64, Early)> {
        let (&ticket, oldest) = self.queue.first_key_value()?;
        if oldest.expiry > now && self.bytes <= TENANT_EARLY_BYTES_MAX {
            return None;
        }
        Some((ticket, self.remove(ticket)?))
    }
}

impl BlockContext {
    pub(crate) fn keep_early_call(&mut self, call: &SignedCall, next: Nonce) -> Result<(), Rejection> {
        let early = Early::new(call, self.router.counters.running + EARLY_LIFETIME);
        let Turn { cell, client, .. } = early.turn;
        let calls = self.router.early.entry(cell.tenant).or_default();
        if let Some(kept) = calls.tickets.get(&early.turn).and_then(|ticket| calls.queue.get(ticket)) {
            return if kept.call == early.call { Ok(()) } else { Err(Rejection::NonceEarly { next }) };
        }
        let bytes_max = if cell.is_manager() { OWNER_EARLY_BYTES_MAX } else { CLIENT_EARLY_BYTES_MAX };
        if calls.client_bytes.get(&client).unwrap_or(&0) + early.bytes > bytes_max {
            return Err(Rejection::NonceEarly { next });
        }

        let ticket = self.ticket();
        let bytes =
            self.state.write(&numbered(layout::early_calls(cell.tenant), ticket), &(early.expiry, call));
        self.charge_row(cell.tenant, bytes);
        self.router.early.entry(cell.tenant).or_default().insert(ticket, early);
        Ok(())
    }

    pub(crate) fn release_early_call(
        &mut self,
        cell: CellId,
        client: PublicKey,
        nonce: Nonce,
    ) -> Option<SignedCall> {
        let calls = self.router.early.get_mut(&cell.tenant).filter(|it| !it.tickets.is_empty())?;
        let ticket = *calls.tickets.get(&Turn { cell, client, nonce })?;
        calls.remove(ticket);
        let key = numbered(layout::early_calls(cell.tenant), ticket);
        let (_, call): Row = self.state.read(&key)?;
        self.state.delete(&key);
        Some(call)
    }

    /// Rule `nonces.expiry`. Done at the end of a block, so that calls which it merely shuffled are never dropped.
    pub(crate) fn expire_early_calls(&mut self) -> Vec<(CallId, Rejection)> {
        let mut dropped = Vec::new();
        for (tenant, calls) in &mut self.router.early {
            let mut last = None;
            while let Some((ticket, Early { call, turn, .. })) = calls.evict(self.router.counters.running) {
                let next = self.state.read(&keys::nonce(turn.cell, &turn.client)).unwrap_or_default();
                dropped.push((call, Rejection::NonceEarly { next }));
                last = Some(ticket);
            }
            if let Some(last) = last {
                let queue = layout::early_calls(*tenant);
                self.state.delete_range(&queue, &numbered(queue.clone(), last + 1));
            }
        }
        dropped
    }
}
