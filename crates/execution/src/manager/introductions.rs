//! Takes other subnets' certified rows: the governors, and word of where a tenant is. See [`tess_protocol::introduction`].
//!
//! **`subnet.joins`.** A new subnet begins with no governor and no tenant. The older subnets record their
//! governors as they add it, and it obeys nothing until it is shown a certified proof of that row.
//!
//! **`tenant.one-number`.** Only subnet 0 admits a tenant on the governors' word alone, or reserves its
//! number for one key on one other subnet. It does either once for each number.

use tess_protocol::catalog::Family;
use tess_protocol::directory::SignedOrder;
use tess_protocol::introduction::{Introduction, Join, REGISTRAR, Reservation, SubnetGenesis, TenantStatus};
use tess_protocol::keys::KeyRange;
use tess_protocol::manager::SetFamily;
use tess_protocol::{Failure, Header, Proof, SubnetId, TenantId, decode};
use tess_routing::Answer;
use tess_routing::layout::Rows;
use tess_state::Witness;

use super::arrivals::no_proof;
use super::invalid;
use super::tenants::{PROOF_GAS, check_owner};
use crate::runner::Runner;

pub(super) fn family_in(id: TenantId, key: &[u8], family: Option<Family>) -> SetFamily {
    SetFamily { name: String::from_utf8_lossy(&key[Family::key(id, "").len()..]).into(), family }
}

impl Runner<'_> {
    /// Rule `subnet.joins`.
    pub(super) fn join(&mut self, Join { genesis, added }: Join) -> Result<Answer, Failure> {
        let here = self.ctx().router().here();
        if self.has_been_added(here) {
            return Err(invalid("this subnet has its governors"));
        }
        let row = self.check_proof(&genesis)?.get(&SubnetGenesis::key(here)).ok().flatten();
        let own_key = &self.network.subnets[usize::from(here.0)].certifying.key;
        let genesis = row
            .and_then(|row| decode::<SubnetGenesis>(row).ok())
            .filter(|it| it.added == SubnetGenesis::digest(&added))
            .filter(|_| added.last().is_some_and(|it| it.certifying.key == *own_key))
            .ok_or_else(|| invalid("that is no proof that this subnet has been added"))?;
        for (subnet, membership) in (self.network.founding_subnets() as u16..).zip(&added) {
            self.list_subnet(SubnetId(subnet), membership);
        }
        self.set_ownership(TenantId::OPERATOR, &genesis.governors);
        self.set_delegate(TenantId::OPERATOR, genesis.delegate);
        Ok(Answer::Replied(Vec::new()))
    }

    /// Rule `tenant.one-number`.
    pub(super) fn reserve(&mut self, (id, reservation): (TenantId, Reservation)) -> Result<Answer, Failure> {
        check_owner(reservation.owner)?;
        let router = self.ctx().router();
        if router.here() != REGISTRAR || router.destination(reservation.subnet) == REGISTRAR {
            return Err(invalid(format!("subnet {REGISTRAR} reserves numbers, for the other subnets")));
        }
        if self.is_unused_number(id) {
            let bytes = self.ctx().state.write(&Reservation::key(id), &reservation);
            self.ctx().charge_row(TenantId::OPERATOR, bytes);
        }
        Ok(Answer::Replied(Vec::new()))
    }

    /// Rule `tenant.introduced`. It admits nobody, so any one governor may send it.
    pub(super) fn introduce(&mut self, (id, proof): (TenantId, Proof)) -> Result<Answer, Failure> {
        if id == TenantId::OPERATOR {
            return self.keep_earlier_orders(&proof);
        }
        if self.ctx().router().account(id).is_some() {
            return Ok(Answer::Replied(Vec::new()));
        }
        let (witness, here) = (self.check_proof(&proof)?, self.ctx().router().here());
        let rows = TenantStatus::keys(id).map(|key| witness.get(&key).ok());
        match TenantStatus::from_rows(rows.map(Option::flatten)) {
            Ok(TenantStatus::Admitted(_)) => {}
            Ok(TenantStatus::Reserved(it)) if it.subnet == here => {}
            _ => return Err(no_proof(id)),
        }
        let KeyRange { start, end, .. } = KeyRange::under(Family::key(id, ""));
        let families = witness.range(&start, &end).entries.into_iter();
        let families = families.map(|(key, row)| family_in(id, key, decode(row).ok())).collect();
        let Header { subnet: source, time: proven_at, .. } = proof.certificate.header;
        let introduction = Introduction { source, proven_at, families };
        let is_outdated = |kept: Introduction| kept.proven_at <= proven_at;
        let key = Introduction::key(id);
        if self.ctx().state.read(&key).is_none_or(is_outdated) {
            let bytes = self.ctx().state.write(&key, &introduction);
            self.ctx().charge_row(TenantId::OPERATOR, bytes);
        }
        Ok(Answer::Replied(Vec::new()))
    }

    /// Stores them without carrying them out, for an older subnet that loses them in a restore. The chain of hashes would prove
    /// the orders, but not that their signatures are all there.
    fn keep_earlier_orders(&mut self, proof: &Proof) -> Result<Answer, Failure> {
        let (witness, taken, ctx) = (self.check_proof(proof)?, self.orders_taken(), self.ctx());
        for key in (1..=taken).map(SignedOrder::key) {
            if let Ok(Some(row)) = witness.get(&key)
                && let Ok(signed) = decode::<SignedOrder>(row)
                && ctx.state.get(&key).is_none()
            {
                let bytes = ctx.state.write(&key, &signed);
                ctx.charge_row(TenantId::OPERATOR, bytes);
            }
        }
        Ok(Answer::Replied(Vec::new()))
    }

    /// Only the registrar can know that.
    pub(super) fn is_unused_number(&mut self, id: TenantId) -> bool {
        let ctx = self.ctx();
        ctx.router().here() == REGISTRAR
            && ctx.router().account(id).is_none()
            && [Reservation::key(id), Introduction::key(id)].iter().all(|key| ctx.state.get(key).is_none())
    }

    pub(super) fn check_proof<'p>(&mut self, proof: &'p Proof) -> Result<Witness<'p>, Failure> {
        let network = self.listed_network();
        self.ctx().charge(TenantId::OPERATOR, PROOF_GAS);
        let is_of_a_peer = proof.certificate.header.subnet != self.ctx().router().here();
        tess_routing::certified_witness(&network, proof)
            .filter(|_| is_of_a_peer)
            .ok_or_else(|| invalid("no other subnet has certified that proof"))
    }
}
