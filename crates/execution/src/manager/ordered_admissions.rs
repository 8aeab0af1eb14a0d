//! **`tenant.ordered`.** An order ends in its own block, and so only permits an admission. Any governor then completes it, which
//! goes the way of a call of `admit`. The orders that found no tenant meanwhile are carried out as it arrives.
//! So no order waits for another subnet.
//!
//! That governor acts alone, and picks the moment, so completing must undo nothing. Those orders lift no suspension that the
//! tenant comes with, and yield to every later change that it brings, even a retired delegate's. An added subnet completes no
//! order from before it was added.

use tess_protocol::directory::{Action, Order, Ownership, SignedOrder, Task};
use tess_protocol::introduction::ADMISSION_WAITS;
use tess_protocol::manager::Admit;
use tess_protocol::{Failure, TenantId, decode, encode};
use tess_routing::Answer;
use tess_routing::layout::Rows;

use super::invalid;
use super::stamps::Delegates;
use crate::runner::Runner;

impl Runner<'_> {
    /// What that order of the governors permits here.
    pub(super) fn ordered_admission(&mut self, number: u64, id: TenantId) -> Result<Admit, Failure> {
        let (here, order) = (self.ctx().router().here(), self.taken_order(number));
        let admits = |task: &Task| match task {
            Task::Admit(admit) if admit.id == id => Some(admit.clone()),
            _ => None,
        };
        let admit = order.and_then(|it| it.tasks_on(here).iter().find_map(admits));
        admit.filter(|_| !self.is_before_addition(number)).ok_or_else(|| {
            invalid(format!("this subnet has taken no order {number} that admits tenant {id} to it"))
        })
    }

    /// Whether this subnet was added after that order, of which it then has only a copy. It has every order since its addition,
    /// so a missing one is from before too.
    fn is_before_addition(&mut self, number: u64) -> bool {
        let here = self.ctx().router().here();
        let adds_us = |order: Order| matches!(order.action, Action::AddSubnet(it) if it.subnet == here);
        usize::from(here.0) >= self.network.founding_subnets()
            && (number..=self.orders_taken()).any(|later| self.taken_order(later).is_none_or(adds_us))
    }

    /// To be called as the tenant arrives. Returns why order `first` was not carried out in full. A tenant that another subnet has
    /// had shows what became of its recoveries there.
    pub(super) fn catch_up_on_orders(&mut self, first: u64, id: TenantId, is_new: bool) -> Option<String> {
        let (here, mut failure) = (self.ctx().router().here(), None);
        let lifts_own_suspension = {
            let came_suspended = self.ctx().account(id).controls.is_suspended;
            move |task: &Task| came_suspended && *task == Task::Resume(id)
        };
        for number in first..=self.orders_taken() {
            let Some(order) = self.taken_order(number) else { continue };
            let date = order.date.clone().unwrap_or_default();
            let outcome = match order.action {
                Action::Recover { tenant, owner } if tenant == id && is_new => {
                    self.begin_recovery(id, owner, order.hash(), &date)
                }
                Action::CancelRecovery { tenant } if tenant == id && is_new => self.cancel_recovery(id),
                _ => {
                    let tasks = order.tasks_on(here).iter().filter(|it| it.subject() == Some(id));
                    self.perform_ordered(
                        TenantId::OPERATOR,
                        tasks.filter(|it| !lifts_own_suspension(it)).cloned().collect(),
                        &date,
                        Delegates::PresentAndRetired,
                        Self::govern_tenant,
                    )
                }
            };
            failure = failure.or(outcome.err().filter(|_| number == first));
        }
        failure
    }

    /// Replies as `order` would have, and records that if the order is still the last and admits no further tenant.
    pub(super) fn end_ordered_admission(&mut self, number: u64, failure: Option<String>) -> Answer {
        let (reply, here) = (encode(&failure), self.ctx().router().here());
        let tasks = self.taken_order(number).map(|it| it.tasks_on(here).to_vec()).unwrap_or_default();
        let ctx = self.ctx();
        let is_awaited =
            |task: &Task| matches!(task, Task::Admit(it) if ctx.router().account(it.id).is_none());
        if !tasks.iter().any(is_awaited)
            && let Some(chain) = ctx.state.read::<Ownership>(&Ownership::key(TenantId::OPERATOR))
            && (chain.orders, chain.last_failure.as_deref()) == (number, Some(ADMISSION_WAITS))
        {
            self.set_ownership(TenantId::OPERATOR, &Ownership { last_failure: failure, ..chain });
        }
        Answer::Replied(reply)
    }

    /// An added subnet may lack the orders from before it joined.
    pub(super) fn taken_order(&mut self, number: u64) -> Option<Order> {
        let ctx = self.ctx();
        let row = ctx.state.get(&SignedOrder::key(number))?;
        let (bytes, signed) = (row.len() as u64, decode::<SignedOrder>(row));
        ctx.charge_row(TenantId::OPERATOR, bytes);
        signed.ok().map(|it| it.order)
    }

    /// Of the governors' orders. One that is being carried out does not count yet.
    pub(super) fn orders_taken(&mut self) -> u64 {
        self.ctx().state.read(&Ownership::key(TenantId::OPERATOR)).map_or(0, |it: Ownership| it.orders)
    }
}
