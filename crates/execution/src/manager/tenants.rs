//! The operator's methods, which admit and control tenants and realign streams.

use tess_crypto::PublicKey;
use tess_protocol::directory::Task;
use tess_protocol::manager::{
    Admit, Controls, LimitModules, Memory, Realign, SetQuotas, Suspend, Width, no_such_tenant,
};
use tess_protocol::restore::Consulted;
use tess_protocol::{Failure, SubnetId, TenantId, encode};
use tess_routing::{Answer, BlockContext, RealignQuestion};

use super::{check_name, invalid};
use crate::runner::Runner;

/// Checking a threshold signature under a key that has not been prepared, and a witness.
pub(super) const PROOF_GAS: u64 = 3_000_000;

pub(super) fn check_owner(owner: PublicKey) -> Result<(), Failure> {
    owner.refuse_small_order().map(drop).map_err(|_| invalid("the owner's key has small order"))
}

/// An owner changes only by the owners' own order, or by a recovery that they could have vetoed.
pub(super) fn other_owner(id: TenantId) -> Failure {
    invalid(format!("tenant {id} has another owner, which `admit` cannot change"))
}

impl Runner<'_> {
    /// Does a task that has a [`Task::subject`].
    pub(super) fn govern_tenant(&mut self, task: Task) -> Result<Answer, Failure> {
        match task {
            Task::Admit(admit) => self.admit(admit),
            Task::SetQuotas(set) => self.set_quotas(&set),
            Task::LimitModules(LimitModules { id, modules }) => self.control(id, |it| it.modules = modules),
            Task::Suspend(suspend) => self.suspend(suspend),
            Task::Resume(id) => self.control(id, |it| it.is_suspended = false),
            _ => Err(Failure::UnknownMethod),
        }
    }

    /// Changes the terms of a tenant that this subnet has.
    pub(super) fn admit(&mut self, Admit { id, tenant }: Admit) -> Result<Answer, Failure> {
        check_name(&tenant.name)?;
        let account = self.ctx().router().account(id).ok_or_else(|| invalid(no_such_tenant(id)))?;
        if account.terms.owner != tenant.owner {
            return check_owner(tenant.owner).and(Err(other_owner(id)));
        }
        self.ctx().admit_tenant(id, tenant);
        Ok(Answer::Replied(Vec::new()))
    }

    fn set_quotas(&mut self, set: &SetQuotas) -> Result<Answer, Failure> {
        let account = self.ctx().router().account(set.id).ok_or_else(|| invalid(no_such_tenant(set.id)))?;
        let tenant = set.applied_to(account.terms.clone());
        self.admit(Admit { id: set.id, tenant })
    }

    /// Rule `gas.operator`.
    fn suspend(&mut self, Suspend { id, grace_gas }: Suspend) -> Result<Answer, Failure> {
        if id == TenantId::OPERATOR {
            return Err(invalid("the operator cannot be suspended"));
        }
        let answer = self.control(id, |controls| controls.is_suspended = true)?;
        let now = self.ctx().time();
        let usage = self.ctx().usage_mut(id);
        (usage.grace_gas, usage.renewed_at) = (grace_gas, now);
        Ok(answer)
    }

    fn control(&mut self, id: TenantId, change: impl FnOnce(&mut Controls)) -> Result<Answer, Failure> {
        let ctx = self.ctx();
        let account = ctx.router().account(id);
        let mut controls = account.ok_or_else(|| invalid(no_such_tenant(id)))?.controls;
        change(&mut controls);
        ctx.set_controls(id, controls);
        Ok(Answer::Replied(Vec::new()))
    }

    /// Rule `gas.disk`.
    pub(super) fn set_memory(&mut self, memory @ Memory { mib }: Memory) -> Result<Answer, Failure> {
        let (least, most) = (Memory::MIB_MIN, Memory::MIB_MAX);
        if !(least..=most).contains(&mib) {
            return Err(invalid(format!("a subnet's memory is {least} to {most} MiB, not {mib}")));
        }
        self.ctx().set_memory(memory);
        Ok(Answer::Replied(Vec::new()))
    }

    /// Rule `groups.plan`.
    pub(super) fn set_width(&mut self, width @ Width { cores }: Width) -> Result<Answer, Failure> {
        if !(1..=Width::CORES_MAX).contains(&cores) {
            return Err(invalid(format!("a subnet's width is 1 to {} cores, not {cores}", Width::CORES_MAX)));
        }
        self.ctx().set_width(width);
        Ok(Answer::Replied(Vec::new()))
    }

    pub(super) fn realign(
        &mut self,
        Realign { peer, head, backup_height }: Realign,
    ) -> Result<Answer, Failure> {
        let network = self.listed_network();
        let ctx = self.ctx();
        require_peer(ctx, peer)?;
        let Some(proof) = head else { return Ok(Answer::Replied(encode(&ctx.begin_realigning(peer)))) };
        ctx.charge(TenantId::OPERATOR, PROOF_GAS);
        let has_moved = ctx.finish_realigning(&network, peer, &proof, backup_height).map_err(invalid)?;
        self.note_consulted(peer, Consulted::Answered)?;
        Ok(Answer::Replied(encode(&has_moved)))
    }

    pub(super) fn answer_realign(
        &mut self,
        (restored, question): (SubnetId, RealignQuestion),
    ) -> Result<Answer, Failure> {
        require_peer(self.ctx(), restored)?;
        let has_dealt = self.ctx().answer_realigning(restored, question).map_err(invalid)?;
        Ok(Answer::Replied(encode(&has_dealt)))
    }
}

pub(super) fn require_peer(ctx: &BlockContext, peer: SubnetId) -> Result<(), Failure> {
    if ctx.router().destination(peer) == ctx.router().here() {
        return Err(invalid(format!("subnet {peer} is not a peer of this one")));
    }
    Ok(())
}
