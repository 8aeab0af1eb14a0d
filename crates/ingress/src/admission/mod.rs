//! The way of a client's call from its arrival until it is taken for a batch.
//!
//! ```text
//! offer -> unverified calls -> signature check -> admission queue -> take
//!          (by origin)         (on a worker)      (by tenant, class of caller and origin)
//! ```
//!
//! Anyone can put any sender and tenant in a call. So until its signature is checked, a call counts only against the
//! connection that it came by, and that connection's origin.
//!
//! **`admission.width`.** One check of clients' signatures takes up to 256 calls for every two cores of the
//! subnet's width, and the table that counts their recent calls has 4 MiB for each core. A block's limits,
//! and so what a liar can send, are the same at every width.
//!
//! **`admission.passes`.** If a tenant requires passes, the first node checks the pass with the call's
//! signature, and a false one counts as a forgery. The pass goes into the batch, so every replica holds the
//! call to it (`calls.guests`). Callers without one have the least weight, and each node admits 1 / n of
//! their allowance.

mod check;
mod new_keys;
mod queue;
mod room;
mod tenant;
mod unverified;
mod usage;
mod window;

use std::collections::BTreeMap;
use std::time::Duration;

pub use check::{CheckedCalls, SignatureCheck};
use check::{Unverified, Verified};
use new_keys::NewKeys;
use queue::{Queue, Standing};
use tess_crypto::PublicKey;
use tess_fair::{ConnectionId, Origin};
use tess_peers::RateLimiter;
use tess_protocol::api::Rejection;
use tess_protocol::directory::is_veto;
use tess_protocol::manager::Width;
use tess_protocol::{CallId, IssuedPass, Nonce, Pass, PassPolicy, SignedCall, TenantId, Time, decode};
pub use unverified::HURRIED_CHECK_INTERVAL;
use unverified::UnverifiedCalls;
pub use window::BlockReport;

use crate::CallCoordinates;

/// A call that has waited this long for its check is refused, because another replica may have room for it.
const WAIT_MAX: Duration = Duration::from_millis(400);
/// The most that may wait at one stage. It holds several of the largest calls.
const BYTES_MAX: usize = 8 << 20;
/// Guests may save up their allowance for this long.
const GUEST_BURST: Duration = Duration::from_secs(1);

/// What the state says of a tenant that admission needs to know.
#[derive(Clone, Copy, Debug)]
pub struct TenantTerms {
    pub owner: PublicKey,
    /// The owner's next nonce for its manager.
    pub owner_nonce: Nonce,
    /// Tenants that all want more than there is share the subnet in proportion to this.
    pub weight: u64,
    pub pass_policy: Option<PassPolicy>,
    pub is_suspended: bool,
    /// Whether only its owner may call it.
    pub is_private: bool,
    /// If it takes only a trickle of new keys, the block time up to which this node has used its part of that.
    pub trickle_used_until: Option<Time>,
}

/// A call that admission has given up, and the connection that must be told.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Refusal {
    pub connection: ConnectionId,
    pub call: CallId,
    pub why: Rejection,
}

/// Calls that have left the queue, with their connections.
pub struct Taken {
    /// For the batch.
    pub calls: Vec<(SignedCall, ConnectionId)>,
    /// Rule `batches.coordinates`. One for each of those.
    pub coordinates: Vec<CallCoordinates>,
    /// Copies of calls that were executed while these waited. They take nothing from anyone's share.
    pub executed: Vec<(SignedCall, ConnectionId)>,
}

/// Decides which of the calls that clients send to this node go into its batches, and in which order.
pub struct Admission {
    tenants: BTreeMap<TenantId, TenantTerms>,
    /// The keys that sign a tenant's orders may call its manager too. Each has its next nonce for that.
    signers: BTreeMap<(TenantId, PublicKey), Nonce>,
    /// This node's part of the allowance of each tenant that requires passes.
    guests: BTreeMap<TenantId, RateLimiter>,
    unverified: UnverifiedCalls,
    queue: Queue,
    new_keys: NewKeys,
    refusals: Vec<Refusal>,
    nodes: usize,
    /// The time of the last block executed, and when it was executed by this node's own clock.
    block_time: (Time, Time),
}

impl Admission {
    /// `nodes` is the size of the subnet. `seed` must be secret.
    pub fn new(nodes: usize, seed: u64) -> Self {
        Self {
            tenants: BTreeMap::new(),
            signers: BTreeMap::new(),
            guests: BTreeMap::new(),
            unverified: UnverifiedCalls::new(),
            queue: Queue::new(nodes, seed),
            new_keys: NewKeys::new(nodes),
            refusals: Vec::new(),
            nodes,
            block_time: Default::default(),
        }
    }

    /// Takes the tenants from the newest state, whose block has the time `block_time`.
    pub fn follow(&mut self, now: Time, block_time: Time, tenants: BTreeMap<TenantId, TenantTerms>) {
        let guests = tenants.iter().filter_map(|(id, terms)| {
            let per_second = terms.pass_policy?.guest_calls_per_s.into();
            let mut limiter = self.guests.get(id).copied().unwrap_or(RateLimiter::new(0, GUEST_BURST));
            limiter.set_rate(per_second);
            Some((*id, limiter))
        });
        self.guests = guests.collect();
        self.queue.window.set_weights(tenants.iter().map(|(id, terms)| (*id, terms.weight)));
        self.new_keys.follow(tenants.iter().filter_map(|(id, terms)| Some((*id, terms.trickle_used_until?))));
        (self.tenants, self.block_time) = (tenants, (block_time, now));
    }

    /// Takes the signers from the newest state's directory.
    pub fn set_signers(&mut self, signers: &BTreeMap<(TenantId, PublicKey), Nonce>) {
        self.signers.clone_from(signers);
    }

    /// Rule `admission.width`. Takes the width that the subnet states.
    pub fn set_width(&mut self, width: Width) {
        self.unverified.set_width(width);
        self.queue.set_width(width);
    }

    /// Takes the time between this node's batches.
    pub fn set_period(&mut self, period: Duration) {
        self.queue.window.round = period;
    }

    /// Rule `hints.turn`. While this node is about to make a block, calls are checked as they come.
    pub fn set_hurried(&mut self, is_hurried: bool) {
        self.unverified.is_hurried = is_hurried;
    }

    /// Rule `flow.rate`. Holds the calls of the whole subnet to about this much gas a second, from the next block on.
    pub fn set_ceiling(&mut self, gas_per_s: Option<u64>) {
        self.queue.window.ceiling = gas_per_s;
    }

    /// Accepts a call for a signature check. A refusal here is cheap, and changes nothing, so it may go by what the call
    /// claims.
    pub fn offer(
        &mut self,
        now: Time,
        call: SignedCall,
        pass: Option<&[u8]>,
        from: ConnectionId,
    ) -> Result<(), Rejection> {
        let cell = call.cell();
        let terms = self.tenants.get(&cell.tenant).ok_or(Rejection::UnknownCell(cell))?;
        let is_owner = || call.sender() == terms.owner;
        if terms.is_suspended && !is_veto(&call) {
            return Err(Rejection::Suspended);
        }
        let (standing, pass) = match (terms.pass_policy, pass) {
            _ if cell.is_manager() => {
                let signers = self.signers.get(&(cell.tenant, call.sender())).copied();
                let next = is_owner().then_some(terms.owner_nonce).or(signers).ok_or(Rejection::NotOwner)?;
                // An owner's calls go first, so anyone who has kept its old ones could otherwise hold up all others.
                if call.nonce() < next {
                    return Err(Rejection::NonceUsed { next });
                }
                (Standing::Owner, None)
            }
            _ if terms.is_private && !is_owner() => return Err(Rejection::NotOwner),
            (None, _) => (Standing::Client, None),
            _ if is_owner() => (Standing::Client, None),
            (Some(policy), Some(pass)) => (Standing::Client, Some(self.claimed_pass(now, policy, pass)?)),
            (Some(policy), None) if policy.guest_calls_per_s == 0 => return Err(Rejection::PassRequired),
            (Some(_), None) => (Standing::Guest, None),
        };
        let is_over_allowance = standing == Standing::Guest
            && self.guests.get(&cell.tenant).is_some_and(|limiter| !limiter.allows(now));
        if is_over_allowance || !self.queue.has_room(&call, standing, from) {
            return Err(Rejection::Overloaded);
        }
        let call = match pass {
            Some(pass) => call.with_pass(pass),
            None => call,
        };
        if !self.has_place(now, &call, from.origin) {
            return Err(Rejection::Overloaded);
        }
        self.unverified.push(Unverified { call, standing, from, since: now }, &mut self.refusals);
        Ok(())
    }

    /// Whether [`Admission::offer`] would keep this call's pass.
    pub fn needs_pass(&self, call: &SignedCall) -> bool {
        self.issuer_for(call).is_some()
    }

    fn issuer_for(&self, call: &SignedCall) -> Option<PublicKey> {
        let terms = self.tenants.get(&call.cell().tenant)?;
        let is_exempt = call.cell().is_manager() || call.sender() == terms.owner;
        terms.pass_policy.filter(|_| !is_exempt).map(|policy| policy.issuer)
    }

    /// Rule `admission.new-keys`. Whether the call needs no place for a new key, or its address may have another.
    fn has_place(&mut self, now: Time, call: &SignedCall, origin: Origin) -> bool {
        !self.is_guests_first(call) || self.new_keys.allows(self.block_time(now), call.cell().tenant, origin)
    }

    /// Takes that place. Returns false, and takes nothing, if the address has had its share.
    fn take_place(&mut self, now: Time, call: &SignedCall, origin: Origin) -> bool {
        let has_place = self.has_place(now, call, origin);
        if has_place && self.is_guests_first(call) {
            self.new_keys.take(self.block_time(now), call.cell().tenant, origin);
        }
        has_place
    }

    /// Whether the call would need a place for the nonce of a caller without a pass (rule `calls.guests`).
    fn is_guests_first(&self, call: &SignedCall) -> bool {
        call.nonce() == Nonce(0)
            && !call.cell().is_manager()
            && call.pass().is_none()
            && self.tenants.get(&call.cell().tenant).is_some_and(|terms| call.sender() != terms.owner)
    }

    /// About the time that a block would bear now.
    fn block_time(&self, now: Time) -> Time {
        let (block_time, executed_at) = self.block_time;
        block_time + now.since(executed_at)
    }

    /// Passes are judged by block time, so that all nodes agree on them whatever their own clocks say.
    fn claimed_pass(&self, now: Time, policy: PassPolicy, bytes: &[u8]) -> Result<IssuedPass, Rejection> {
        let time = self.block_time(now);
        let pass = decode::<Pass>(bytes).ok().filter(|pass| pass.is_valid_at(time));
        pass.map(|pass| IssuedPass { pass, issuer: policy.issuer }).ok_or(Rejection::BadPass)
    }

    /// Forgets a closed connection, and those of its calls that have not been checked.
    pub fn closed(&mut self, connection: ConnectionId) {
        self.unverified.forget(connection);
    }

    /// When [`Admission::start_check`] next has a check to start. `next_take` is when the next batch is due.
    pub fn next_check(&self, next_take: Time) -> Time {
        self.unverified.next_check(next_take)
    }

    /// The signatures to check now, if it is time. There is no further check until this one is finished.
    pub fn start_check(&mut self, now: Time, next_take: Time) -> Option<SignatureCheck> {
        (self.next_check(next_take) <= now).then(|| self.unverified.start_check(now, &mut self.refusals))
    }

    /// Queues the calls whose signatures were good, and charges the others to their connections.
    pub fn finish_check(&mut self, now: Time, checked: CheckedCalls) {
        self.unverified.finish_check(now, &checked);
        let (verified, forged) = checked.into_parts();
        for (forged, why) in forged {
            // Rule `admission.verdicts`. The state that named the issuer may have been outdated during the check.
            let is_outdated = why == Rejection::BadPass
                && forged.call.pass().map(|pass| pass.issuer) != self.issuer_for(&forged.call);
            self.refusals.push(forged.refuse(if is_outdated { Rejection::Unavailable } else { why }));
        }
        for call in verified {
            let guests = self.guests.get_mut(&call.tenant()).filter(|_| call.standing() == Standing::Guest);
            if let Some(limiter) = guests {
                if !limiter.allows(now) {
                    self.refusals.push(call.overloaded());
                    continue;
                }
                // Every node has an equal part of the allowance.
                limiter.spend(now, self.nodes as u64);
            }
            self.queue.push(now, call);
        }
        self.queue.shed(now, &mut self.refusals);
    }

    /// Whether a good part of the next batch is having its signatures checked. A batch that waits may miss its block.
    pub fn is_checking(&self) -> bool {
        self.unverified.checking().is_some_and(|calls| 2 * calls >= self.queue.len())
    }

    /// Whether a verified call waits. [`Admission::take`] may still return none, while the subnet is overloaded.
    pub fn has_calls(&self) -> bool {
        !self.queue.is_empty()
    }

    /// How many calls wait, verified or not.
    pub fn waiting_calls(&self) -> usize {
        self.unverified.len() + self.queue.len()
    }

    /// The calls for the next batch. It stops at the call that reaches `bytes_max`, which may
    /// therefore pass it, so that a large call neither starves nor blocks others. The calls always fit in a batch.
    pub fn take(&mut self, now: Time, bytes_max: usize, is_executed: impl Fn(CallId) -> bool) -> Taken {
        let (mut calls, executed) = self.queue.take(now, bytes_max, is_executed);
        let has_admitted = !calls.is_empty();
        calls.retain(|call| {
            let is_taken = self.take_place(now, call.call(), call.connection().origin);
            if !is_taken {
                self.refusals.push(call.overloaded());
            }
            is_taken
        });
        if has_admitted && calls.is_empty() {
            self.queue.window.cancel(now);
        }
        let coordinates = calls.iter().map(|call| call.coordinates).collect();
        Taken { calls: calls.into_iter().map(Verified::into_parts).collect(), coordinates, executed }
    }

    /// Counts the calls of a peer's valid batch against their senders.
    pub fn observe(&mut self, calls: &[SignedCall]) {
        self.queue.observe(calls);
    }

    /// Rule `admission.window`. Takes a block that has been executed.
    pub fn executed(&mut self, now: Time, block: &BlockReport) {
        self.queue.executed(now, block);
    }

    /// The calls that have been given up since the last time.
    pub fn take_refusals(&mut self, now: Time) -> Vec<Refusal> {
        if now >= self.next_expiry() {
            self.queue.shed(now, &mut self.refusals);
        }
        std::mem::take(&mut self.refusals)
    }

    /// When a call may next have waited too long.
    pub fn next_expiry(&self) -> Time {
        self.queue.next_expiry()
    }

    /// Whether rule `admission.window` or `admission.pace` limits calls.
    pub fn is_overloaded(&self) -> bool {
        self.queue.window.is_limiting()
    }
}
