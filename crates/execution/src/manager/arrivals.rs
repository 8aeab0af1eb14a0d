//! Rule `tenant.introduced`. Admits a tenant as another subnet's manager has shown it.
//!
//! **`tenant.current`.** Suppose that this subnet has taken an order about a tenant that it lacked. That
//! order found no tenant here, and will not come again. So the subnet admits no copy of the tenant from
//! before that order, unless the two subnets' chains of orders have parted.
//!
//! **`tenant.arrived`.** An order that the other subnet had already taken neither begins a recovery of that
//! tenant here, nor lifts the suspension that it came with. Such orders are known by their numbers, unless
//! the answer shows that the two chains have parted, or the order is dated after the arrival.

use borsh::{BorshDeserialize, BorshSerialize};
use tess_crypto::Hash;
use tess_protocol::directory::Ownership;
use tess_protocol::introduction::{
    Arrival, INTRODUCTION_AGE_MAX, Introduction, NOT_INTRODUCED, Reservation, TenantRecord, TenantStatus,
};
use tess_protocol::manager::{Admit, Controls, SetFamily};
use tess_protocol::stamp::{OrderDate, Setting, Stamps};
use tess_protocol::{CellId, Failure, SubnetId, TenantId, Time, decode};
use tess_routing::layout::Rows;

use super::invalid;
use super::tenants::other_owner;
use crate::runner::Runner;

/// What another subnet has under a tenant's number.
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

pub(super) fn no_proof(id: TenantId) -> Failure {
    invalid(format!("that is no proof of the owners of tenant {id}"))
}

impl Runner<'_> {
    /// A tenant that comes by an `order` keeps the source's terms, which that order then changes as it does on any subnet.
    /// Returns whether the tenant is new, and the source had only reserved its number.
    pub(super) fn arrive(
        &mut self,
        Admit { id, tenant }: Admit,
        order: Option<u64>,
        TenantRows { source, read_at, status, families, has_parted }: TenantRows,
    ) -> Result<bool, Failure> {
        let here = self.ctx().router().here();
        let rows @ [.., stamps, governors] = status.each_ref().map(Option::as_deref);
        let chain = governors.filter(|_| !has_parted).and_then(|row| decode::<Ownership>(row).ok());
        let (orders, last_order) = chain.map(|it| (it.orders, it.last_order)).unwrap_or_default();
        let (delegate, record) = match TenantStatus::from_rows(rows) {
            // A copy of the notice could outlive a veto, and without one the lost key would stay the owner here.
            Ok(TenantStatus::Admitted(it)) if it.is_being_recovered => {
                return Err(invalid(format!(
                    "tenant {id} is being recovered. Admit it here once that has ended"
                )));
            }
            Ok(TenantStatus::Admitted(it)) => (it.terms.owner, Some(*it)),
            Ok(TenantStatus::Reserved(it)) if it.subnet == here => (it.owner, None),
            _ => return Err(no_proof(id)),
        };
        let is_recent = self.ctx().time().since(read_at) <= INTRODUCTION_AGE_MAX;
        let families = families.filter(|_| is_recent).ok_or_else(|| invalid(NOT_INTRODUCED))?;
        if record.is_some()
            && !has_parted
            && let Some(number) = self.first_order_about(id, (orders, last_order), order)
        {
            return Err(invalid(format!(
                "subnet {source} showed tenant {id} as it was before order {number}. Submit that there, and admit it again"
            )));
        }
        if tenant.owner != delegate {
            return Err(other_owner(id));
        }
        let (is_ahead, ctx) = (orders > self.orders_taken(), self.ctx());
        ctx.state.delete(&Introduction::key(id));
        ctx.state.delete(&Reservation::key(id));
        let Some(TenantRecord { terms, ownership, controls, pass_policy, .. }) = record else {
            ctx.admit_tenant(id, tenant);
            return Ok(true);
        };
        ctx.admit_tenant(id, if order.is_some() { terms } else { tenant });
        if let Some(stamps) = stamps.and_then(|row| decode::<Stamps>(row).ok()) {
            let bytes = ctx.state.write(&Stamps::key(id), &stamps);
            ctx.charge_row(TenantId::OPERATOR, bytes);
        }
        if controls != Controls::default() {
            ctx.set_controls(id, controls);
        }
        if pass_policy.is_some() {
            ctx.set_pass_policy(id, pass_policy);
        }
        if is_ahead {
            let bytes =
                ctx.state.write(&Arrival::key(id), &Arrival { orders, is_suspended: controls.is_suspended });
            ctx.charge_row(TenantId::OPERATOR, bytes);
            self.stamp(id, vec![Setting::Arrival], None);
        }
        let ownership = Ownership { last_failure: None, ..ownership };
        if ownership != Ownership::sole(delegate) {
            self.set_ownership(id, &ownership);
        }
        // The quota may rise later, and the families will not come again, so they need no room. Only one that lives here can
        // fail, if a restore has lost its module, and `tess realign` names that.
        let quota = std::mem::replace(&mut self.ctx().account(id).terms.quotas.storage_bytes, u64::MAX);
        families.into_iter().for_each(|family| _ = self.set_family(CellId::manager(here, id), family));
        self.ctx().account(id).terms.quotas.storage_bytes = quota;
        Ok(false)
    }

    /// Rule `tenant.current`. An order that this subnet took while it lacked the tenant did nothing here, and will not come again.
    /// This finds one that follows the source's last, but for the order that admits the tenant.
    fn first_order_about(
        &mut self,
        id: TenantId,
        (orders, last): (u64, Hash),
        admitting: Option<u64>,
    ) -> Option<u64> {
        let next = orders.saturating_add(1);
        for number in next..=self.orders_taken() {
            match self.taken_order(number) {
                // The chains have parted, so the source will never take these orders.
                Some(order) if number == next && order.previous != last => break,
                Some(order) if !order.concerns(id) || admitting == Some(number) => {}
                _ => return Some(number),
            }
        }
        None
    }

    /// Rule `tenant.arrived`. How the tenant came here, if that already reflects the order that is being carried out.
    /// It cannot reflect one that was proposed after the arrival, whatever its number.
    pub(super) fn later_arrival(&mut self, id: TenantId, date: &OrderDate) -> Option<Arrival> {
        let taken = self.orders_taken();
        let arrival = self.ctx().state.read(&Arrival::key(id)).filter(|it: &Arrival| it.orders > taken);
        // Version 14 stamped no arrival.
        arrival
            .filter(|_| *date == OrderDate::default() || self.is_changed_since(date, id, &Setting::Arrival))
    }
}
