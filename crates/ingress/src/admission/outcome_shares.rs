//! Rule V7. Shares each tenant's allowance for large outcomes between addresses.
//!
//! An outcome keeps its room for 90 s, so it is too late to share once the allowance is full. Instead an address may hold
//! only as much as is still free. One that wants it all gets half, and the rest is there for whoever holds less.
//!
//! A gateway is one address, and gives each of its clients an alias. What an alias holds beyond a quarter of the address's share
//! stops that client, and not the others. Anyone can invent aliases, so the address's own limit still holds for the rest.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tess_crypto::PublicKey;
use tess_fair::Origin;
use tess_protocol::api::Alias;
use tess_protocol::limits::{ARGS_BYTES_MAX, OUTCOME_LIFETIME};
use tess_protocol::{CallId, CellId, Nonce, OutcomeRoom, SignedCall, TenantId, Time};

/// Until a call has run, it may turn out to have the largest reply.
const CALL_BYTES: u64 = ARGS_BYTES_MAX as u64;
/// Longer than an early call waits in the state. A call that has had no outcome by then was lost.
const SENT_LIFETIME: Duration = Duration::from_secs(25);
/// A call that has been accepted for longer than this may be waiting for a subnet that is cut off.
const ACCEPTED_LIFETIME: Duration = Duration::from_secs(2);
/// For an address that holds no large outcome, one part in this many counts as free. It may want only small replies.
const FREE_PART_MIN: u64 = 8;
/// Of what is left of the node's part, one in this many counts as free. For an unused part, that is the same as above.
const PART_DIVISOR: u64 = 4;
/// An address may pass its share by so many calls that come before those under way, which may be early and waiting for them.
const GAP_CALLS: u64 = 8;
/// A gateway knows neither what is free nor how many gateways there are. This leaves half if one address uses sixteen.
const GATEWAY_PARTS: u64 = 32;
/// An alias may hold one part in this many of its address's share.
const ALIAS_DIVISOR: u64 = 4;
/// An address that has passed its share may still hold as much as so many aliases, if none counts for more than it may hold.
/// Each of them takes a fifth of what is free, so an address that invents them gets 1 - (4/5)³, which is under half.
const FULL_ALIASES_MAX: usize = 3;

/// Whom a call counts against. A named gateway's users are counted cell by cell, so that those of one cannot shut out the rest.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Holder {
    tenant: TenantId,
    origin: Origin,
    cell: Option<CellId>,
    /// A call that has an alias counts against that, and also against the holder that is the same but has none.
    alias: Option<Alias>,
}

/// A client's calls to a cell, and one's place among them.
type Turn = (CellId, PublicKey, Nonce);

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    /// It has gone into a batch, and has no outcome yet.
    Sent(Turn),
    Accepted(CellId),
    /// It counts in full only against calls to cells that give large replies. Otherwise one slow subnet could stop every call.
    Delayed(CellId),
    /// It has a large outcome of so many bytes.
    Held(u64),
}

#[derive(Default, PartialEq)]
struct Holding {
    /// The calls that are sent or accepted.
    under_way: u64,
    sent: BTreeSet<(Turn, CallId)>,
    delayed: u64,
    held_bytes: u64,
}

/// Follows the calls that a node or a gateway has taken, until their outcomes are pruned.
pub struct OutcomeShares {
    /// An address may be doing the same at every node or gateway, so each shares out one part in so many.
    parts: u64,
    /// Whether the calls under way of all addresses count against each. At a gateway, that is left to the nodes.
    is_node: bool,
    /// Only the tenants whose allowances can run short.
    rooms: BTreeMap<TenantId, OutcomeRoom>,
    calls: BTreeMap<CallId, (Holder, Stage, Time)>,
    expiries: BTreeSet<(Time, CallId)>,
    holdings: BTreeMap<Holder, Holding>,
    /// The aliases of each holder that has any, in the order of [`Holding::bytes`].
    aliases: BTreeSet<(Holder, u64, Alias)>,
    /// The calls under way of all the addresses that are not named.
    under_way: BTreeMap<TenantId, u64>,
    /// The cells that have given any of these calls a large outcome. The tenants' quotas of cells bound it.
    large_cells: BTreeSet<CellId>,
}

impl Holder {
    fn of(call: &SignedCall, origin: Origin, alias: Option<Alias>) -> Self {
        Self { tenant: call.cell().tenant, origin, cell: origin.is_named.then_some(call.cell()), alias }
    }
}

impl Holding {
    /// The most that its calls can come to hold.
    fn bytes(&self) -> u64 {
        self.held_bytes + (self.under_way + self.delayed) * CALL_BYTES
    }

    fn add(&mut self, call: CallId, stage: Stage, sign: i64) {
        let add = |sum: &mut u64, amount: u64| *sum = sum.saturating_add_signed(sign * amount as i64);
        match stage {
            Stage::Sent(_) | Stage::Accepted(_) => add(&mut self.under_way, 1),
            Stage::Delayed(_) => add(&mut self.delayed, 1),
            Stage::Held(bytes) => add(&mut self.held_bytes, bytes),
        }
        match stage {
            Stage::Sent(turn) if sign > 0 => _ = self.sent.insert((turn, call)),
            Stage::Sent(turn) => _ = self.sent.remove(&(turn, call)),
            _ => {}
        }
    }

    /// Whether the call's client has calls to the same cell that have no outcome, all with higher nonces.
    fn awaits(&self, call: &SignedCall) -> bool {
        let (cell, client) = (call.cell(), call.sender());
        let first = self.sent.range(((cell, client, Nonce(0)), CallId(Default::default()))..).next();
        first.is_some_and(|((to, from, nonce), _)| (*to, *from) == (cell, client) && call.nonce() < *nonce)
    }
}

impl OutcomeShares {
    pub(super) fn new(nodes: usize) -> Self {
        let (rooms, calls, expiries, holdings, aliases, under_way, large_cells) = Default::default();
        Self {
            parts: nodes as u64,
            is_node: true,
            rooms,
            calls,
            expiries,
            holdings,
            aliases,
            under_way,
            large_cells,
        }
    }

    pub fn of_gateway() -> Self {
        Self { parts: GATEWAY_PARTS, is_node: false, ..Self::new(0) }
    }

    pub fn follow(&mut self, rooms: impl Iterator<Item = (TenantId, OutcomeRoom)>) {
        self.rooms = rooms.collect();
    }

    /// Whether the address, and its client if it names one, has room for the call.
    pub fn allows(&mut self, now: Time, call: &SignedCall, origin: Origin, alias: Option<Alias>) -> bool {
        self.expire(now);
        let holder = Holder::of(call, origin, None);
        let (Some(room), Some(holding)) = (self.rooms.get(&holder.tenant), self.holdings.get(&holder)) else {
            return true;
        };
        let free = room.allowance.saturating_sub(room.used_bytes);
        // Rule O5. A lying node can use up all the rest, but not this node's part.
        let part = if self.is_node { room.part(self.parts).saturating_sub(room.part_bytes) } else { 0 };
        let is_full = free == 0;
        let free = free.max(part * self.parts / PART_DIVISOR);
        let free = match holding.held_bytes {
            // A stranger behind the gateway could otherwise use up its share with calls that have small replies.
            0 if origin.is_named => return true,
            0 => free.max(room.allowance / FREE_PART_MIN),
            _ => free,
        };
        let all =
            if self.is_node && !origin.is_named { self.under_way[&holder.tenant] } else { holding.under_way };
        let may_be_large = !origin.is_named && (is_full || self.large_cells.contains(&call.cell()));
        let delayed = |of: &Holding| if may_be_large { of.delayed } else { of.delayed.min(room.waiting) };
        let (share, gap) = (free / self.parts, if holding.awaits(call) { GAP_CALLS } else { 0 });
        let calls = (holding.under_way + delayed(holding) + all).saturating_sub(2 * gap);
        let has_room = holding.held_bytes + calls * CALL_BYTES < share;
        if alias.is_none() {
            return has_room;
        }

        let alias_share = share / ALIAS_DIVISOR;
        let has_alias_room = self.holdings.get(&Holder { alias, ..holder }).is_none_or(|own| {
            let calls = own.under_way + delayed(own);
            own.held_bytes + calls.saturating_sub(gap) * CALL_BYTES < alias_share
        });
        let largest = self.aliases.range((holder, 0, 0)..=(holder, u64::MAX, Alias::MAX)).rev();
        let excess: u64 =
            largest.take(FULL_ALIASES_MAX).map(|(_, bytes, _)| bytes.saturating_sub(alias_share)).sum();
        let rest = (holding.bytes() - excess).saturating_sub(gap.min(holding.under_way) * CALL_BYTES);
        let has_room_without_excess = rest < FULL_ALIASES_MAX as u64 * alias_share
            && rest + all.saturating_sub(gap) * CALL_BYTES < share;
        has_alias_room && (has_room || has_room_without_excess)
    }

    pub fn take(&mut self, now: Time, call: &SignedCall, origin: Origin, alias: Option<Alias>) {
        let holder = Holder::of(call, origin, alias);
        if self.rooms.contains_key(&holder.tenant) && !self.calls.contains_key(&call.id()) {
            let stage = Stage::Sent((call.cell(), call.sender(), call.nonce()));
            self.insert(call.id(), holder, stage, now + SENT_LIFETIME);
        }
    }

    /// Takes news of a call, which may be another node's.
    pub fn note(&mut self, now: Time, call: CallId, progress: CallProgress) {
        let Some(&(_, stage, _)) = self.calls.get(&call) else { return };
        let (Stage::Sent((cell, ..)) | Stage::Accepted(cell) | Stage::Delayed(cell)) = stage else { return };
        let next = match (stage, progress) {
            (Stage::Sent(_), CallProgress::Accepted) => Some((Stage::Accepted(cell), ACCEPTED_LIFETIME)),
            (Stage::Sent(_), CallProgress::TurnedAway) => None,
            // A second copy of a call is turned away, though the first has been accepted.
            (_, CallProgress::Accepted | CallProgress::TurnedAway) => return,
            (_, CallProgress::Ended { counted_bytes: 0 }) => None,
            (_, CallProgress::Ended { counted_bytes }) => {
                self.large_cells.insert(cell);
                Some((Stage::Held(counted_bytes), OUTCOME_LIFETIME))
            }
        };
        if let (Some((holder, _)), Some((stage, lifetime))) = (self.remove(call), next) {
            self.insert(call, holder, stage, now + lifetime);
        }
    }

    pub fn expire(&mut self, now: Time) {
        while let Some(&(_, call)) = self.expiries.first().filter(|(until, _)| *until <= now) {
            if let Some((holder, Stage::Accepted(cell))) = self.remove(call) {
                self.insert(call, holder, Stage::Delayed(cell), now + OUTCOME_LIFETIME);
            }
        }
    }

    fn insert(&mut self, call: CallId, holder: Holder, stage: Stage, until: Time) {
        self.calls.insert(call, (holder, stage, until));
        self.expiries.insert((until, call));
        self.count(call, holder, stage, 1);
    }

    fn remove(&mut self, call: CallId) -> Option<(Holder, Stage)> {
        let (holder, stage, until) = self.calls.remove(&call)?;
        self.expiries.remove(&(until, call));
        self.count(call, holder, stage, -1);
        Some((holder, stage))
    }

    /// Adds a call to the sums (1), or takes it out (-1).
    fn count(&mut self, call: CallId, holder: Holder, stage: Stage, sign: i64) {
        let all = self.under_way.entry(holder.tenant).or_default();
        if matches!(stage, Stage::Sent(_) | Stage::Accepted(_)) && !holder.origin.is_named {
            *all = all.saturating_add_signed(sign);
        }
        let address = Holder { alias: None, ..holder };
        self.update(address, |holding| holding.add(call, stage, sign));
        if let Some(alias) = holder.alias {
            let (before, after) = self.update(holder, |holding| holding.add(call, stage, sign));
            self.aliases.remove(&(address, before, alias));
            self.aliases.extend((after > 0).then_some((address, after, alias)));
        }
    }

    /// Changes a holding, and returns its bytes before and after.
    fn update(&mut self, holder: Holder, change: impl FnOnce(&mut Holding)) -> (u64, u64) {
        let holding = self.holdings.entry(holder).or_default();
        let before = holding.bytes();
        change(holding);
        let after = holding.bytes();
        if *holding == Holding::default() {
            self.holdings.remove(&holder);
        }
        (before, after)
    }
}

/// What a block has done with a call.
#[derive(Clone, Copy, Debug)]
pub enum CallProgress {
    TurnedAway,
    Accepted,
    /// It has its last verdict, of which so much counts against its tenant's allowance.
    Ended {
        counted_bytes: u64,
    },
}

#[cfg(test)]
mod tests {
    use tess_crypto::SecretKey;
    use tess_protocol::{Call, NetworkId, SubnetId};

    use super::*;

    /// A call that waits in an inbox keeps room for the largest reply, however long ago it was accepted.
    #[test]
    fn aliases_get_an_address_no_more_calls_that_wait_in_an_inbox() {
        let (tenant, origin) = (TenantId(1), Origin { address: 1, is_named: false });
        let (cell, key) = (CellId { subnet: SubnetId(0), tenant, number: 1 }, SecretKey::from_seed([1; 32]));
        let network = NetworkId(Default::default());
        let sign = |nonce| Call { network, cell, nonce: Nonce(nonce), method: "", args: &[] }.sign(&key);
        let calls = Vec::from_iter((0..3_000).map(|nonce| sign(nonce).unwrap()));
        let taken = |alias: fn(u32) -> Option<Alias>| {
            let (mut shares, mut now, mut waiting) = (OutcomeShares::new(4), Time::default(), 0);
            for (number, call) in (0..).zip(&calls) {
                now = now + Duration::from_millis(20);
                let room = OutcomeRoom { allowance: 16 << 20, used_bytes: 0, waiting, part_bytes: 0 };
                shares
                    .follow([(tenant, OutcomeRoom { used_bytes: waiting * CALL_BYTES, ..room })].into_iter());
                if shares.allows(now, call, origin, alias(number)) {
                    shares.take(now, call, origin, alias(number));
                    shares.note(now, call.id(), CallProgress::Accepted);
                    waiting += 1;
                }
            }
            shares.expire(now + OUTCOME_LIFETIME);
            shares.expire(now + 2 * OUTCOME_LIFETIME);
            assert!(shares.holdings.is_empty() && shares.aliases.is_empty(), "an alias is remembered");
            waiting
        };

        let honest = taken(|_| None);
        let invented = [|_| Some(0), |it| Some(it % 2), |it| Some(it / 300), Some].map(taken);

        assert!(invented.iter().all(|calls| *calls <= honest), "{invented:?} against {honest}");
    }
}
