//! Takes the governors, and tenants' owners, from other subnets' certified rows. See [`tess_protocol::introduction`].

use borsh::{BorshDeserialize, BorshSerialize};
use tess_protocol::catalog::Family;
use tess_protocol::directory::{Action, Ownership, SIGNERS_MAX, SignedOrder};
use tess_protocol::introduction::{
    Arrival, INTRODUCTION_AGE_MAX, Introduction, Join, NOT_INTRODUCED, REGISTRAR, Reservation, SubnetGenesis,
    TenantStatus,
};
use tess_protocol::keys::KeyRange;
use tess_protocol::manager::{Controls, SetFamily, Tenant};
use tess_protocol::stamp::{OrderDate, Setting, Stamps};
use tess_protocol::{CellId, Failure, Network, Proof, SignedCall, SubnetId, TenantId, Time, decode};
use tess_routing::Answer;
use tess_routing::layout::Rows;
use tess_state::Witness;

use super::orders::SIGNATURE_GAS;
use super::tenants::{PROOF_GAS, check_owner, other_owner};
use super::{arguments, invalid};
use crate::runner::Runner;

/// What another subnet had under a tenant's number, by a proof or by its manager's answer.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct TenantRows {
    pub(super) source: SubnetId,
    pub(super) read_at: Time,
    /// Under [`TenantStatus::keys`].
    pub(super) status: [Option<Vec<u8>>; 8],
    /// `None` if they did not fit in the answer.
    pub(super) families: Option<Vec<SetFamily>>,
    /// Whether its further orders are known not to follow ours, so that we will never take them.
    pub(super) has_parted: bool,
}

impl TenantRows {
    pub(super) fn introduction(self, id: TenantId, here: SubnetId) -> Result<Introduction, Failure> {
        let Self { source, read_at: proven_at, status, families, has_parted } = self;
        let rows @ [terms, .., stamps, governors] = status.each_ref().map(Option::as_deref);
        let (delegate, ownership, controls, pass_policy) = match TenantStatus::from_rows(rows) {
            // A copy of the notice could outlive a veto, and without one the lost key would stay the owner here.
            Ok(TenantStatus::Admitted(it)) if it.is_being_recovered => {
                return Err(invalid(format!(
                    "tenant {id} is being recovered. Admit it here once that has ended"
                )));
            }
            Ok(TenantStatus::Admitted(it)) => (
                it.terms.owner,
                Ownership { last_failure: None, ..it.ownership },
                it.controls,
                it.pass_policy,
            ),
            Ok(TenantStatus::Reserved(it)) if it.subnet == here => {
                (it.owner, Ownership::sole(it.owner), Controls::default(), None)
            }
            _ => return Err(no_proof(id)),
        };
        let chain = governors.filter(|_| !has_parted).and_then(|row| decode::<Ownership>(row).ok());
        let (orders, last_order) = chain.map(|it| (it.orders, it.last_order)).unwrap_or_default();
        let families = families.ok_or_else(|| invalid(NOT_INTRODUCED))?;
        Ok(Introduction {
            source,
            proven_at,
            orders,
            only_for: None,
            delegate,
            ownership,
            controls,
            pass_policy,
            families,
            stamps: stamps.and_then(|row| decode(row).ok()).unwrap_or_default(),
            last_order: (terms.is_some() && !has_parted).then_some(last_order),
            terms: terms.and_then(|row| decode(row).ok()),
        })
    }
}

pub(super) fn family_in(id: TenantId, key: &[u8], family: Option<Family>) -> SetFamily {
    SetFamily { name: String::from_utf8_lossy(&key[Family::key(id, "").len()..]).into(), family }
}

fn no_proof(id: TenantId) -> Failure {
    invalid(format!("that is no proof of the owners of tenant {id}"))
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

    /// Rule `tenant.introduced`. It admits nobody, so any one governor may send it ahead of an order.
    pub(super) fn introduce(&mut self, call: &SignedCall) -> Result<Answer, Failure> {
        let (id, proof, missed): (TenantId, Proof, Vec<SignedOrder>) =
            arguments(call).map(|(id, proof)| (id, proof, Vec::new())).or_else(|_| arguments(call))?;
        if id == TenantId::OPERATOR {
            return self.keep_earlier_orders(&proof);
        }
        if self.ctx().router().account(id).is_some() {
            return Ok(Answer::Replied(Vec::new()));
        }
        let only_for = missed.first().map(|next| next.order.hash());
        let network = self.network_after(missed)?;
        let witness = self.check_proof_in(&network, &proof)?;
        let rows = TenantStatus::keys(id).map(|key| witness.get(&key).ok());
        if rows.contains(&None) {
            return Err(no_proof(id));
        }
        let KeyRange { start, end, .. } = KeyRange::under(Family::key(id, ""));
        let families = witness.range(&start, &end).entries.into_iter();
        let rows = TenantRows {
            source: proof.certificate.header.subnet,
            read_at: proof.certificate.header.time,
            status: rows.map(|row| row.flatten().map(<[u8]>::to_vec)),
            families: Some(families.map(|(key, row)| family_in(id, key, decode(row).ok())).collect()),
            has_parted: false,
        };
        let introduction = Introduction { only_for, ..rows.introduction(id, self.ctx().router().here())? };
        let is_outdated =
            |kept: Introduction| kept.only_for.is_some() || kept.proven_at <= introduction.proven_at;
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

    /// Admits a tenant that this subnet lacks, without asking another.
    pub(super) fn create_tenant(&mut self, id: TenantId, terms: Tenant) -> Result<(), Failure> {
        if self.is_unused_number(id) {
            check_owner(terms.owner)?;
            self.ctx().admit_tenant(id, terms);
            return Ok(());
        }
        let under_way = SignedOrder::key(self.orders_taken() + 1);
        let order = self.ctx().state.read(&under_way).map(|it: SignedOrder| it.order.hash());
        let kept = self.ctx().state.read::<Introduction>(&Introduction::key(id));
        let kept = kept.filter(|it| it.only_for.is_none() || it.only_for == order);
        self.admit_introduced(id, terms, kept.ok_or_else(|| invalid(NOT_INTRODUCED))?)
    }

    pub(super) fn admit_introduced(
        &mut self,
        id: TenantId,
        terms: Tenant,
        introduction: Introduction,
    ) -> Result<(), Failure> {
        self.check_is_current(id, &introduction)?;
        let Introduction {
            proven_at,
            orders,
            delegate,
            ownership,
            controls,
            pass_policy,
            families,
            stamps,
            ..
        } = introduction;
        let (taken, ctx) = (self.orders_taken(), self.ctx());
        if ctx.time().since(proven_at) > INTRODUCTION_AGE_MAX {
            return Err(invalid(NOT_INTRODUCED));
        }
        if terms.owner != delegate {
            return Err(other_owner(id));
        }
        ctx.state.delete(&Introduction::key(id));
        ctx.state.delete(&Reservation::key(id));
        ctx.admit_tenant(id, terms);
        if stamps != Stamps::default() {
            let bytes = ctx.state.write(&Stamps::key(id), &stamps);
            ctx.charge_row(TenantId::OPERATOR, bytes);
        }
        if orders > taken {
            let bytes =
                ctx.state.write(&Arrival::key(id), &Arrival { orders, is_suspended: controls.is_suspended });
            ctx.charge_row(TenantId::OPERATOR, bytes);
        }
        if controls != Controls::default() {
            ctx.set_controls(id, controls);
        }
        if pass_policy.is_some() {
            ctx.set_pass_policy(id, pass_policy);
        }
        if orders > taken {
            self.stamp(id, vec![Setting::Arrival], None);
        }
        if ownership != Ownership::sole(delegate) {
            self.set_ownership(id, &ownership);
        }
        let manager = CellId::manager(self.ctx().router().here(), id);
        // One that does not fit the quota is left out, and then no cell fits either.
        families.into_iter().for_each(|family| _ = self.set_family(manager, family));
        Ok(())
    }

    /// Rule `tenant.current`. An order that this subnet took while it lacked the tenant did nothing here, and will not come again.
    fn check_is_current(&mut self, id: TenantId, introduction: &Introduction) -> Result<(), Failure> {
        let &Introduction { source, orders, last_order: Some(last), .. } = introduction else {
            return Ok(());
        };
        let (next, taken, ctx) = (orders.saturating_add(1), self.orders_taken(), self.ctx());
        for number in next..=taken {
            let row = ctx.state.get(&SignedOrder::key(number)).unwrap_or_default();
            let (bytes, order) = (row.len() as u64, decode::<SignedOrder>(row).map(|it| it.order));
            ctx.charge_row(TenantId::OPERATOR, bytes);
            match order {
                // The chains have parted, so the source will never take these orders.
                Ok(order) if number == next && order.previous != last => break,
                Ok(order) if !order.concerns(id) => {}
                _ => {
                    return Err(invalid(format!(
                        "subnet {source} showed tenant {id} as it was before order {number}. Submit that there, and admit it again"
                    )));
                }
            }
        }
        Ok(())
    }

    /// Rule `tenant.arrived`. How the tenant came here, if that already reflects the order that is being carried out.
    /// It cannot reflect one that was proposed after the arrival, whatever its number.
    pub(super) fn later_arrival(&mut self, id: TenantId, date: Option<&OrderDate>) -> Option<Arrival> {
        let taken = self.orders_taken();
        let arrival = self.ctx().state.read(&Arrival::key(id)).filter(|it: &Arrival| it.orders > taken);
        arrival.filter(|_| date.is_none() || self.is_changed_since(date, id, &Setting::Arrival))
    }

    /// Of the governors' orders. One that is being carried out does not count yet.
    fn orders_taken(&mut self) -> u64 {
        self.ctx().state.read(&Ownership::key(TenantId::OPERATOR)).map_or(0, |it: Ownership| it.orders)
    }

    /// Only the registrar can know that.
    pub(super) fn is_unused_number(&mut self, id: TenantId) -> bool {
        let ctx = self.ctx();
        ctx.router().here() == REGISTRAR
            && ctx.router().account(id).is_none()
            && [Reservation::key(id), Introduction::key(id)].iter().all(|key| ctx.state.get(key).is_none())
    }

    /// With the subnets that the governors' next orders will add. It checks those as `order` does, and carries none out.
    fn network_after(&mut self, orders: Vec<SignedOrder>) -> Result<Network, Failure> {
        let (mut network, ctx) = (self.listed_network(), self.ctx());
        let sole = Ownership::sole(ctx.account(TenantId::OPERATOR).terms.owner);
        let mut chain = ctx.state.read(&Ownership::key(TenantId::OPERATOR)).unwrap_or(sole);
        for signed in orders {
            ctx.charge(
                TenantId::OPERATOR,
                signed.approvals.len().min(2 * SIGNERS_MAX) as u64 * SIGNATURE_GAS,
            );
            signed.check(network.id, TenantId::OPERATOR, &chain).map_err(|why| invalid(why.to_string()))?;
            (chain.orders, chain.last_order) = (signed.order.number, signed.order.hash());
            match signed.order.action {
                Action::HandOver { signers, .. } => chain.signers = signers,
                Action::AddSubnet(founding) if usize::from(founding.subnet.0) == network.subnets.len() => {
                    ctx.charge(TenantId::OPERATOR, founding.membership.members.len() as u64 * SIGNATURE_GAS);
                    if founding.check_founding().is_ok() {
                        network.add_subnet(founding.subnet, founding.membership);
                    }
                }
                _ => {}
            }
        }
        Ok(network)
    }

    fn check_proof<'p>(&mut self, proof: &'p Proof) -> Result<Witness<'p>, Failure> {
        let network = self.listed_network();
        self.check_proof_in(&network, proof)
    }

    fn check_proof_in<'p>(&mut self, network: &Network, proof: &'p Proof) -> Result<Witness<'p>, Failure> {
        self.ctx().charge(TenantId::OPERATOR, PROOF_GAS);
        let is_of_a_peer = proof.certificate.header.subnet != self.ctx().router().here();
        tess_routing::certified_witness(network, proof)
            .filter(|_| is_of_a_peer)
            .ok_or_else(|| invalid("no other subnet has certified that proof"))
    }
}
