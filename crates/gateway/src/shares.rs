//! Rule `admission.new-keys`. Shares a tenant's places for new keys between this gateway's clients, since nodes see them all
//! as one address.

use std::collections::HashSet;
use std::time::{Duration, Instant};

use tess_client::Page;
use tess_crypto::PublicKey;
use tess_fair::Origin;
use tess_protocol::api::Rejection;
use tess_protocol::keys::{self, KeyRange};
use tess_protocol::manager::Tenant;
use tess_protocol::{CallId, Nonce, SignedCall, TenantId, decode};

use crate::Map;

/// How often the tenants' terms are read.
const READ_INTERVAL: Duration = Duration::from_secs(5);
/// An address may bring a tenant that takes only a trickle of new keys so many of them, in so much time.
const NEW_KEYS_MAX: usize = 4;
const NEW_KEYS_PERIOD: Duration = Duration::from_secs(120);

/// What the addresses hold in one subnet. Those that are reserved are not counted.
pub(crate) struct Shares {
    next_read: Instant,
    /// The tenants that take only a trickle of new keys, with their owners, whose keys take no place.
    short_of_keys: Map<TenantId, PublicKey>,
    /// The first calls to those tenants that are under way or were accepted, each with when it stops counting.
    new_keys: Map<Origin, Vec<(TenantId, CallId, Instant)>>,
}

impl Shares {
    pub(crate) fn new(now: Instant) -> Self {
        Self { next_read: now, short_of_keys: Map::default(), new_keys: Map::default() }
    }

    /// Forgets what no longer counts. Returns the ranges to read for [`Shares::follow`], if it is time.
    pub(crate) fn sweep(&mut self, now: Instant) -> Option<Vec<KeyRange>> {
        self.new_keys.retain(|_, calls| {
            calls.retain(|(.., until)| now < *until);
            !calls.is_empty()
        });
        (self.next_read <= now).then(|| {
            self.next_read = now + READ_INTERVAL;
            [keys::pass_policies(), keys::trickles(), keys::tenants()].map(KeyRange::under).into()
        })
    }

    pub(crate) fn follow(&mut self, pages: &[Page]) {
        let [pass_policies, trickles, tenants] = pages else { return };
        let id = |key: &[u8]| key.last_chunk().map(|id| TenantId(u16::from_be_bytes(*id)));
        // Only the nodes can tell which calls have good passes, and a tenant that requires them limits its guests itself.
        let ids = |page: &Page| HashSet::from_iter(page.entries.iter().filter_map(|(key, _)| id(key)));
        let short: HashSet<_> = &ids(trickles) - &ids(pass_policies);
        let owners = tenants.entries.iter().filter_map(|(key, terms)| {
            Some((id(key).filter(|id| short.contains(id))?, decode::<Tenant>(terms).ok()?.owner))
        });
        self.short_of_keys = owners.collect();
    }

    /// Counts a call against its address. Returns false, and counts nothing, if that has had its share.
    pub(crate) fn take(&mut self, now: Instant, call: &SignedCall, origin: Origin) -> bool {
        let tenant = call.cell().tenant;
        if origin.is_named || call.cell().is_manager() {
            return true;
        }
        if call.nonce() == Nonce(0)
            && self.short_of_keys.get(&tenant).is_some_and(|owner| *owner != call.sender())
        {
            let calls = self.new_keys.entry(origin).or_default();
            calls.retain(|(_, id, _)| *id != call.id());
            if calls.iter().filter(|(called, ..)| *called == tenant).count() == NEW_KEYS_MAX {
                return false;
            }
            calls.push((tenant, call.id(), now + NEW_KEYS_PERIOD));
        }
        true
    }

    /// Takes a call that has ended without a last verdict. Only some rejections show that it took no place, then or earlier.
    pub(crate) fn ended(&mut self, call: CallId, origin: Origin, why: &Rejection) {
        if let Some(calls) = self
            .new_keys
            .get_mut(&origin)
            .filter(|_| matches!(why, Rejection::Overloaded | Rejection::TenantFull))
        {
            calls.retain(|(_, id, _)| *id != call);
        }
    }
}

#[cfg(test)]
mod tests {
    use tess_crypto::SecretKey;
    use tess_fair::ConnectionId;
    use tess_protocol::manager::Quotas;
    use tess_protocol::{Call, CellId, NetworkId, SubnetId, encode};

    use super::*;

    /// The owner's nonces take no place in the trickle (rule `calls.guests`).
    #[test]
    fn an_owners_first_calls_to_a_flooded_tenant_are_not_rationed() {
        let (now, id) = (Instant::now(), TenantId(1));
        let [owner, guest] = [1, 2].map(|seed| SecretKey::from_seed([seed; 32]));
        let tenant = Tenant { name: "shop".into(), owner: owner.public(), quotas: Quotas::default() };
        let page = |key: Vec<u8>| Page { entries: vec![(key.into(), encode(&tenant).into())], rest: None };
        let mut shares = Shares::new(now);
        let nothing = Page { entries: Vec::new(), rest: None };
        shares.follow(&[nothing, page(keys::trickle(id)), page(keys::tenant(id))]);

        let origin = Origin { is_named: false, ..ConnectionId::local(0).origin };
        let taken = [owner, guest].map(|key| {
            let calls = (1..=10).map(|number| {
                let cell = CellId { subnet: SubnetId(0), tenant: id, number };
                let network = NetworkId(Default::default());
                Call { network, cell, nonce: Nonce(0), method: "", args: &[] }.sign(&key).unwrap()
            });
            calls.filter(|call| shares.take(now, call, origin)).count()
        });

        assert_eq!(taken, [10, NEW_KEYS_MAX]);
    }
}
