//! The one way in which a tenant gets a new owner without its old ones: after seven days without their veto.
//!
//! **`recovery.delay`.** A gap of over ten minutes between two blocks does not count towards the seven days.
//!
//! **`recovery.veto`.** A veto ends a recovery, even while the tenant is suspended.

use std::time::Duration;

use tess_crypto::{Hash, PublicKey};
use tess_protocol::directory::{Ownership, RECOVERY_DELAY, Recovery};
use tess_protocol::manager::no_such_tenant;
use tess_protocol::restore::Part;
use tess_protocol::stamp::{OrderDate, SUPERSEDED, Setting};
use tess_protocol::{Block, Failure, TenantId, keys};
use tess_routing::layout::Rows;
use tess_routing::{Answer, BlockContext};

use super::invalid;
use super::restored::require_open;
use crate::runner::Runner;

/// A subnet that works makes a block every few seconds.
const BLOCK_GAP_MAX: Duration = Duration::from_mins(10);

/// Rule `recovery.delay`. Nobody can veto while the subnet is down, or in a jump of its clock, so such time does not count.
pub(crate) fn postpone_after_a_gap(ctx: &mut BlockContext) {
    let Some(last) = ctx.state.read::<Block>(&keys::last_block()) else { return };
    let (gap, mut recoveries) = (ctx.time().since(last.time), Vec::new());
    if gap > BLOCK_GAP_MAX {
        ctx.state.read_all(Recovery::PREFIX.into(), |_, recovery: Recovery| recoveries.push(recovery));
    }
    for recovery in recoveries {
        ctx.state.write(&Recovery::key(recovery.tenant), &Recovery { due: recovery.due + gap, ..recovery });
    }
}

impl Runner<'_> {
    pub(super) fn begin_recovery(
        &mut self,
        tenant: TenantId,
        owner: PublicKey,
        order: Hash,
        date: &OrderDate,
    ) -> Result<(), String> {
        let ctx = self.ctx();
        ctx.router().account(tenant).ok_or(no_such_tenant(tenant))?;
        if ctx.state.read(&Recovery::vetoed_key(tenant)) == Some(order) {
            self.end_recovery(tenant);
            return Ok(());
        }
        if date.handovers < self.handovers(tenant) || self.is_changed_since(date, tenant, &Setting::Recovery)
        {
            return Err(SUPERSEDED.into());
        }
        let ctx = self.ctx();
        let recovery = Recovery { tenant, owner, order, due: ctx.time() + RECOVERY_DELAY };
        ctx.state.write(&Recovery::key(tenant), &recovery);
        Ok(())
    }

    /// Rule `recovery.veto`. Returns whether there was a recovery.
    pub(super) fn veto(&mut self, tenant: TenantId) -> bool {
        self.stamp(tenant, vec![Setting::Recovery], None);
        self.end_recovery(tenant).is_some()
    }

    fn handovers(&mut self, tenant: TenantId) -> u32 {
        self.ctx().state.read(&Ownership::key(tenant)).map_or(0, |it: Ownership| it.handovers)
    }

    pub(super) fn cancel_recovery(&mut self, tenant: TenantId) -> Result<(), String> {
        self.ctx().router().account(tenant).ok_or(no_such_tenant(tenant))?;
        self.end_recovery(tenant).map(drop).ok_or(format!("tenant {tenant} is not being recovered"))
    }

    pub(super) fn end_recovery(&mut self, tenant: TenantId) -> Option<Recovery> {
        let recovery = self.ctx().state.read(&Recovery::key(tenant))?;
        self.ctx().state.delete(&Recovery::key(tenant));
        Some(recovery)
    }

    pub(super) fn complete_recovery(&mut self, tenant: TenantId) -> Result<Answer, Failure> {
        let Some(recovery @ Recovery { owner, due, .. }) = self.ctx().state.read(&Recovery::key(tenant))
        else {
            return Err(invalid(format!("tenant {tenant} is not being recovered")));
        };
        require_open(self.ctx(), &Part::Recovery(tenant))?;
        let left = due.since(self.ctx().time());
        if !left.is_zero() {
            let minutes = left.as_micros().div_ceil(60_000_000);
            let left = format!("{} h {} min", minutes / 60, minutes % 60);
            return Err(invalid(format!("the owners of tenant {tenant} have {left} left in which to veto")));
        }
        self.end_recovery(tenant);
        self.replace_retired_issuer(tenant, &[owner]);
        let handovers = self.handovers(tenant);
        self.set_ownership(tenant, &Ownership::recovered(&recovery, handovers));
        self.set_delegate(tenant, owner);
        Ok(Answer::Replied(Vec::new()))
    }
}
