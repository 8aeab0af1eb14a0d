//! **`delete.purge`.** Frees the rows of deleted cells, a little in each block, and gives their storage back as they go.
//!
//! A cell gets here once it has drained and its own row has gone, so nothing can read or write what is left of it.
//!
//! Before cells run, a block spends up to an eighth of its gas on this. It goes round the tenants, and each
//! one's cells, in turns of 1,000,000. Each row gives back its storage, and a guest's nonce also gives back
//! its room. Nonces from before version 10 give back only storage.

use tess_protocol::keys::{self, KeyRange};
use tess_protocol::migration::Migration;
use tess_protocol::{CellId, TenantId, Time, catalog, decode};
use tess_routing::bounds::{LOOKUP_GAS, ROW_GAS};
use tess_routing::layout::{self, Rows, row_bytes};
use tess_routing::{BlockContext, GuestNonces, TimerCount, timer_bytes};
use tess_state::State;

use super::cells::CELL_ROW_BYTES;
use crate::host_context::pay_for_disk;
use crate::timers::{self, TimerRow};

/// All purges together take this part of a block's gas at most, since its replies wait for them.
const BLOCK_PART: u64 = 8;
/// One cell's turn, so that a large cell does not hold up the others.
const TURN_GAS: u64 = 1_000_000;
/// Looking for each kind of row, and keeping the cell's place.
const TURN_OVERHEAD_GAS: u64 = 8 * LOOKUP_GAS + ROW_GAS;
/// A row costs this, and 1 a byte, apart from the price of the disk.
const PURGED_ROW_GAS: u64 = 1_000;

pub(crate) fn has_purges(state: &mut State) -> bool {
    let all = KeyRange::under(catalog::deletions());
    state.next(&all.start, &all.end).is_some()
}

/// Goes round the tenants from where the last block stopped. Each gives its turn to the next of its deleted cells.
pub(crate) fn purge(ctx: &mut BlockContext, block_gas: u64) {
    if !has_purges(&mut ctx.state) {
        return;
    }
    let (all, gas_max) = (KeyRange::under(catalog::deletions()), ctx.gas_used() + block_gas / BLOCK_PART);
    let mut from: Vec<u8> = ctx.state.read(&layout::next_purge()).unwrap_or_else(|| all.start.clone());
    while ctx.gas_used() < gas_max {
        let Some(key) = next_round(&mut ctx.state, &all, &from) else { break };
        let tenant = TenantId(u16::from_be_bytes([key[all.start.len()], key[all.start.len() + 1]]));
        let (own, cursor) =
            (KeyRange::under(key[..all.start.len() + 2].to_vec()), layout::next_purged_cell(tenant));
        let own_from = ctx.state.read(&cursor).unwrap_or(key);
        let Some(key) = next_round(&mut ctx.state, &own, &own_from) else { break };
        let Some(nonces) = ctx.state.read(&key) else { break };
        let cell = CellId { subnet: ctx.router().here(), tenant, number: catalog::number_in(&key) };
        let gas_max = gas_max.min(ctx.gas_used() + TURN_GAS);
        Turn { ctx, cell, nonces, gas_max }.run();
        match ctx.state.next(&KeyRange::only(key).end, &own.end).map(|(next, _)| next.to_vec()) {
            Some(next) => _ = ctx.state.write(&cursor, &next),
            None => ctx.state.delete(&cursor),
        }
        from = own.end;
    }
    if has_purges(&mut ctx.state) {
        ctx.state.write(&layout::next_purge(), &from);
    } else {
        ctx.state.delete(&layout::next_purge());
    }
}

/// The range's first key at or after `from`, or else its very first.
fn next_round(state: &mut State, range: &KeyRange, from: &[u8]) -> Option<Vec<u8>> {
    [from, &range.start]
        .into_iter()
        .find_map(|from| state.next(from, &range.end).map(|(key, _)| key.to_vec()))
}

struct Turn<'a> {
    ctx: &'a mut BlockContext,
    cell: CellId,
    nonces: GuestNonces,
    gas_max: u64,
}

impl Turn<'_> {
    fn run(mut self) {
        let (cell, key) = (self.cell, catalog::deletion(self.cell));
        let stored = |_: &mut GuestNonces, bytes: u64| bytes;
        let is_done = self.free_rows(keys::cell_store(cell).into(), stored)
            && self.free_rows(keys::cell_nonces(cell).into(), |nonces, _| nonces.free_one())
            && self.free_rows(keys::cell_logs(cell), stored)
            && self.free_rows(Migration::marks(cell).into(), stored)
            && self.free_rows(layout::former_method(cell, ""), stored)
            && self.free_rows(layout::former_modules(cell), stored)
            && self.free_timers();
        self.ctx.charge(cell.tenant, TURN_OVERHEAD_GAS);
        if is_done {
            self.give_back(CELL_ROW_BYTES);
            self.ctx.release_guest_nonces(cell, self.nonces);
            self.ctx.state.delete(&layout::numbered(layout::draining(cell.tenant), cell.number.into()));
            self.ctx.state.delete(&key);
        } else {
            self.ctx.state.write(&key, &self.nonces);
        }
    }

    fn has_gas(&self) -> bool {
        self.ctx.gas_used() < self.gas_max
    }

    fn free_rows(&mut self, prefix: Vec<u8>, counted: impl Fn(&mut GuestNonces, u64) -> u64) -> bool {
        free_rows(self.ctx, self.cell, prefix, self.gas_max, |bytes| counted(&mut self.nonces, bytes))
    }

    /// Returns whether none is left. A tenant's timers lie in order of time, so each handler's are looked for from the
    /// earliest that it may have, until its count is reached.
    fn free_timers(&mut self) -> bool {
        let (cell, counts) = (self.cell, layout::timer_count(self.cell, ""));
        let end = KeyRange::under(layout::timers(cell.tenant)).end;
        while let Some((key, mut left)) = self.ctx.state.first::<TimerCount>(counts.clone()) {
            while left.count > 0 && self.has_gas() {
                let from = layout::timer(cell.tenant, left.from.0, left.from.1);
                let Some((found, row)) = self.ctx.state.next(&from, &end) else {
                    left.count = 0;
                    break;
                };
                let (found, bytes) = (found.to_vec(), row.len() as u64);
                let (at, to, handler, args): TimerRow = decode(row).expect("only this code writes timers");
                left.from = (at, timers::ticket_in(&found) + 1);
                self.ctx.charge(cell.tenant, PURGED_ROW_GAS + bytes);
                if to == cell && key[counts.len()..] == *handler.as_bytes() {
                    self.ctx.state.delete(&found);
                    self.ctx.charge(cell.tenant, ROW_GAS);
                    self.give_back(timer_bytes(&handler, &args));
                    self.note_timer_gone(at);
                    left.count -= 1;
                }
            }
            if left.count > 0 {
                self.ctx.state.write(&key, &left);
                return false;
            }
            self.ctx.state.delete(&key);
        }
        true
    }

    /// Otherwise the subnet would make a block for a timer that is no longer there.
    fn note_timer_gone(&mut self, at: Time) {
        let tenant = self.cell.tenant;
        if self.ctx.usage_mut(tenant).next_timer == Some(at) {
            let first = self.ctx.state.first::<TimerRow>(layout::timers(tenant));
            self.ctx.usage_mut(tenant).next_timer = first.map(|(_, (at, ..))| at);
        }
    }

    fn give_back(&mut self, bytes: u64) {
        give_back(self.ctx, self.cell.tenant, bytes);
    }
}

/// Deletes rows of the cell until the block has used `gas_max`, and returns whether none is left. `counted` says what a row of that
/// size counted for in the tenant's storage.
pub(super) fn free_rows(
    ctx: &mut BlockContext,
    cell: CellId,
    prefix: Vec<u8>,
    gas_max: u64,
    mut counted: impl FnMut(u64) -> u64,
) -> bool {
    let rows = KeyRange::under(prefix);
    loop {
        let (mut keys, mut freed, mut gas) = (Vec::new(), 0, 0);
        // The price of the disk is known only afterwards, so a tenant that pays it frees a few rows at a time.
        let pays_for_disk = ctx.pays_for_disk(cell.tenant);
        let gas_left = gas_max.saturating_sub(ctx.gas_used());
        let batch_gas = if pays_for_disk { gas_left.min(32 * PURGED_ROW_GAS) } else { gas_left };
        let mut is_cut_short = false;
        ctx.state.scan(&rows.start, &rows.end, |key, value| {
            is_cut_short = gas >= batch_gas;
            if !is_cut_short {
                gas += PURGED_ROW_GAS + (key.len() + value.len()) as u64;
                freed += counted(row_bytes(key, value));
                keys.push(key.to_vec());
            }
            !is_cut_short
        });
        for key in keys.iter().filter(|_| pays_for_disk) {
            pay_for_disk(ctx, cell.tenant, |it| it.fetch_key(cell, key));
        }
        if let Some(last) = keys.pop() {
            ctx.state.delete_range(&rows.start, &KeyRange::only(last).end);
            ctx.charge(cell.tenant, gas);
            give_back(ctx, cell.tenant, freed);
        }
        if !is_cut_short || ctx.gas_used() >= gas_max {
            return !is_cut_short;
        }
    }
}

pub(super) fn give_back(ctx: &mut BlockContext, tenant: TenantId, bytes: u64) {
    let usage = ctx.usage_mut(tenant);
    usage.storage_bytes = usage.storage_bytes.saturating_sub(bytes);
}
