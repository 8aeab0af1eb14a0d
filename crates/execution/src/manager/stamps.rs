//! **`orders.dated`.** Stamps what is changed without an order, and keeps older orders from undoing it. See [`tess_protocol::stamp`].
//!
//! A subnet stamps each setting that a delegate changes with its block time, and stamps a veto likewise. An
//! order leaves alone what was stamped after the order's date, unless that was done by a delegate who has
//! since been replaced. A recovery also yields to a handover that its date does not count. A tenant brings
//! its stamps to a further subnet. An order without a date is older than every stamp.
//!
//! **`orders.restrict`.** An order always prevails over the lifting of a suspension, or of a demand for
//! passes. And it overrules a delegate's suspension, a pass policy or a veto only if its date has the time of
//! the subnet that stamped that.
//!
//! **`orders.same-tenant`.** A restore frees the numbers of the tenants that it loses. So an order does nothing
//! to a tenant that the delegate admitted after the order's date, by the clock of the subnet that admitted it.
//! An admission is exempt, with the tasks that follow it, since it names the tenant's key and fails on another.

use tess_protocol::directory::Task;
use tess_protocol::introduction::{ADMISSION_WAITS, Arrival};
use tess_protocol::manager::{Admit, SetQuotas, Tenant};
use tess_protocol::stamp::{OrderDate, SUPERSEDED, Setting, Stamp, Stamps};
use tess_protocol::{Failure, SignedCall, TenantId};
use tess_routing::Answer;
use tess_routing::layout::Rows;

use super::orders::in_words;
use crate::runner::Runner;

/// Whose stamps stand against an order.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Delegates {
    /// A retired delegate could otherwise void later orders on a subnet that has missed its retirement.
    Present,
    /// Rule `tenant.ordered`.
    PresentAndRetired,
}

impl Runner<'_> {
    /// Does what the delegate asks.
    pub(super) fn perform_and_stamp(&mut self, call: &SignedCall, task: Task) -> Result<Answer, Failure> {
        let group = call.cell().tenant;
        let (id, settings) = (task.subject().unwrap_or(group), task.settings());
        let answer = self.perform(call, task)?;
        self.stamp(id, settings, Some(group));
        Ok(answer)
    }

    /// A call of `admit` must name every field, so only those that it changes are stamped.
    pub(super) fn admit_and_stamp(&mut self, admit: Admit) -> Result<Answer, Failure> {
        let set = SetQuotas::from(admit.clone());
        let changes = set.changes(&self.ctx().account(set.id).terms);
        let answer = self.admit(admit)?;
        self.stamp(set.id, changes, Some(TenantId::OPERATOR));
        Ok(answer)
    }

    /// Does an order's tasks in turn until one fails. It leaves out what has been superseded, and all about a tenant that it admits
    /// and this subnet lacks. `group` has given the order.
    pub(super) fn perform_ordered(
        &mut self,
        group: TenantId,
        tasks: Vec<Task>,
        date: &OrderDate,
        delegates: Delegates,
        perform: impl Fn(&mut Self, Task) -> Result<Answer, Failure>,
    ) -> Result<(), String> {
        let (mut outcome, mut awaited, mut named) = (Ok(()), Vec::new(), Vec::new());
        for mut task in tasks {
            let (id, mut later) = (task.subject().unwrap_or(group), task.settings());
            if matches!(task, Task::Admit(_)) && self.ctx().router().account(id).is_none() {
                awaited.push(id);
            }
            if awaited.contains(&id) {
                continue;
            }
            if matches!(task, Task::Admit(_)) {
                named.push(id);
            } else if task.subject().is_some() && !named.contains(&id) {
                self.check_same_tenant(id, date)?;
            }
            if task == Task::Resume(id) && self.later_arrival(id, date).is_some_and(|it| it.is_suspended) {
                return Err(Arrival::refusal(id));
            }
            self.forget_lifted_restrictions(id);
            later.retain(|setting| self.is_changed_by(delegates, date, id, setting));
            if !later.is_empty() {
                outcome = Err(SUPERSEDED.into());
                match &mut task {
                    Task::SetQuotas(set) => _ = set.remove(|it| later.contains(it)),
                    Task::Admit(admit) => {
                        let mut set = SetQuotas::from(admit.clone());
                        set.remove(|it| later.contains(it));
                        let now = self.ctx().account(id).terms.clone();
                        admit.tenant = set.applied_to(Tenant { owner: admit.tenant.owner, ..now });
                    }
                    _ => continue,
                }
            }
            in_words(perform(self, task))?;
        }
        if awaited.is_empty() { outcome } else { Err(ADMISSION_WAITS.into()) }
    }

    /// Rule `orders.restrict`. Lifting a suspension, or a demand for passes, stands against no order. It may be a retired delegate's
    /// doing, or only seem later by another subnet's clock.
    fn forget_lifted_restrictions(&mut self, id: TenantId) {
        let ctx = self.ctx();
        let Some(account) = ctx.router().account(id) else { return };
        let (is_resumed, is_waived) = (!account.controls.is_suspended, account.pass_policy.is_none());
        let mut stamps: Stamps = ctx.state.read(&Stamps::key(id)).unwrap_or_default();
        if (is_resumed && stamps.remove(&Setting::Suspension))
            | (is_waived && stamps.remove(&Setting::PassPolicy))
        {
            ctx.state.write(&Stamps::key(id), &stamps);
        }
    }

    /// `by` is the tenant whose delegate has made the change, if one has.
    pub(super) fn stamp(&mut self, id: TenantId, settings: Vec<Setting>, by: Option<TenantId>) {
        if settings.is_empty() {
            return;
        }
        let ctx = self.ctx();
        let delegate = by.map(|group| (group, ctx.account(group).terms.owner));
        let stamp = Stamp { subnet: ctx.router().here(), time: ctx.time(), delegate };
        let mut stamps: Stamps = ctx.state.read(&Stamps::key(id)).unwrap_or_default();
        settings.into_iter().for_each(|setting| stamps.insert(setting, stamp));
        let bytes = ctx.state.write(&Stamps::key(id), &stamps);
        ctx.charge_row(by.unwrap_or(id), bytes);
    }

    /// Rule `orders.same-tenant`.
    pub(super) fn check_same_tenant(&mut self, id: TenantId, date: &OrderDate) -> Result<(), String> {
        let stamps: Stamps = self.ctx().state.read(&Stamps::key(id)).unwrap_or_default();
        match stamps.get(&Setting::Admission) {
            Some(stamp) if date.seen.get(&stamp.subnet).is_some_and(|seen| *seen < stamp.time) => {
                Err(format!(
                    "tenant {id} was admitted after the order was proposed, and is left as it is. A restore may have freed its number"
                ))
            }
            _ => Ok(()),
        }
    }

    pub(super) fn is_changed_since(&mut self, date: &OrderDate, id: TenantId, setting: &Setting) -> bool {
        self.is_changed_by(Delegates::Present, date, id, setting)
    }

    fn is_changed_by(
        &mut self,
        delegates: Delegates,
        date: &OrderDate,
        id: TenantId,
        setting: &Setting,
    ) -> bool {
        let ctx = self.ctx();
        let stamps: Stamps = ctx.state.read(&Stamps::key(id)).unwrap_or_default();
        stamps.get(setting).is_some_and(|stamp| {
            date.is_before(setting, stamp)
                && (delegates == Delegates::PresentAndRetired
                    || stamp.delegate.is_none_or(|(group, key)| ctx.account(group).terms.owner == key))
        })
    }
}
