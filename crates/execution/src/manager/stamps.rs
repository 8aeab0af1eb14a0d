//! Rule `orders.dated`. Stamps what is changed without an order, and keeps older orders from undoing it. See [`tess_protocol::stamp`].

use tess_protocol::directory::Task;
use tess_protocol::introduction::{Arrival, Introduction};
use tess_protocol::manager::{Admit, SetQuotas, Tenant};
use tess_protocol::stamp::{OrderDate, SUPERSEDED, Setting, Stamp, Stamps};
use tess_protocol::{Failure, SignedCall, TenantId};
use tess_routing::Answer;
use tess_routing::layout::Rows;

use super::orders::in_words;
use crate::runner::Runner;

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
        let changes = self.ctx().router().account(set.id).map(|old| set.changes(&old.terms));
        let answer = self.admit(admit)?;
        self.stamp(set.id, changes.unwrap_or_default(), Some(TenantId::OPERATOR));
        Ok(answer)
    }

    /// Does an order's tasks in turn until one fails, and leaves out what has been superseded.
    pub(super) fn perform_ordered(
        &mut self,
        call: &SignedCall,
        tasks: Vec<Task>,
        date: Option<&OrderDate>,
    ) -> Result<(), String> {
        let mut outcome = Ok(());
        for mut task in tasks {
            let (id, mut later) = (task.subject().unwrap_or(call.cell().tenant), task.settings());
            if task == Task::Resume(id) && self.later_arrival(id, date).is_some_and(|it| it.is_suspended) {
                return Err(Arrival::refusal(id));
            }
            // A tenant's stamps arrive with it, so it is admitted before they are looked at.
            let arrives = matches!(task, Task::Admit(_)) && self.ctx().router().account(id).is_none();
            let mut at_source = None;
            if arrives {
                at_source =
                    self.ctx().state.read(&Introduction::key(id)).and_then(|it: Introduction| it.terms);
                in_words(self.perform(call, task.clone()))?;
            }
            later.retain(|setting| self.is_changed_since(date, id, setting));
            if arrives && later.is_empty() {
                continue;
            }
            if !later.is_empty() {
                outcome = Err(SUPERSEDED.into());
                match &mut task {
                    Task::SetQuotas(set) => _ = set.remove(|it| later.contains(it)),
                    Task::Admit(admit) => {
                        let mut set = SetQuotas::from(admit.clone());
                        set.remove(|it| later.contains(it));
                        let now = at_source.unwrap_or_else(|| self.ctx().account(id).terms.clone());
                        admit.tenant = set.applied_to(Tenant { owner: admit.tenant.owner, ..now });
                    }
                    _ => continue,
                }
            }
            in_words(self.perform(call, task))?;
        }
        outcome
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

    /// A retired delegate's stamps do not count. It could otherwise void later orders on a subnet that has missed its retirement.
    pub(super) fn is_changed_since(
        &mut self,
        date: Option<&OrderDate>,
        id: TenantId,
        setting: &Setting,
    ) -> bool {
        let (Some(date), ctx) = (date, self.ctx()) else { return false };
        let stamps: Stamps = ctx.state.read(&Stamps::key(id)).unwrap_or_default();
        stamps.get(setting).is_some_and(|stamp| {
            date.is_before(stamp)
                && stamp.delegate.is_none_or(|(group, key)| ctx.account(group).terms.owner == key)
        })
    }
}
