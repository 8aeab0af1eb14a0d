//! What a manager does between a restore and the comparison with its peers, and with whatever that has found to differ.
//!
//! **`restore.gate`.** A restored subnet has the keys and settings of its backup, which may have been retired since. So while
//! a restore is suspected, its managers run only the methods that [`passes_gate`] lists. Any other call waits,
//! since a new disk also raises the suspicion for some blocks, and fails once the restore is certain.
//!
//! **`restore.compared`.** `end_restore` ends the suspicion once every peer has answered a question of `realign`, or
//! the governors have given up on it. Only a peer's present delegate can get that answer. On subnet 0 a census
//! follows (`tenant.census`), so that no number is given out again.
//!
//! **`restore.closed`.** Before that, `tess realign` closes each [`Part`] that differs from a peer's. Only a later run opens it.
//!
//! **`restore.owners`.** A tenant goes to the owners that a peer proves, if the peer also proves that the owners whom this
//! subnet knows have handed it over. So whoever brings the proof, only an order of theirs takes the tenant from them.

use tess_crypto::PublicKey;
use tess_protocol::catalog::{self, CellName, Member};
use tess_protocol::directory::{COMPLETE_RECOVERY, ORDER, Ownership, VETO};
use tess_protocol::introduction::{CENSUS, Census, INTRODUCE, JOIN, REGISTRAR};
use tess_protocol::manager::{
    ANSWER_REALIGN, BARRIER, END_RESTORE, LEARN_FAMILY, PEER_HEIGHT, REALIGN, RESUME, SET_FAMILY,
    SET_PASS_POLICY, SUSPEND, Tenant, no_such_tenant,
};
use tess_protocol::restore::{
    Consulted, Delegation, Difference, LEARN_MEMBER, LEARN_OWNERS, ORDERS_SKIPPED, OwnersDigest, Part,
    SET_CLOSED,
};
use tess_protocol::{Failure, Proof, SignedCall, SubnetId, TenantId, decode, encode};
use tess_routing::layout::{Rows, row_bytes};
use tess_routing::{Answer, BlockContext};

use super::cells::pay_for_name;
use super::tenants::require_peer;
use super::{census, check_name, invalid};
use crate::runner::Runner;

/// Rule `restore.gate`. A method that is not named here waits, so a new one is safe by default. So does an order while the
/// subnet `is_judging` the restore (rule `restore.governors`).
pub(super) fn passes_gate(call: &SignedCall, is_judging: bool) -> bool {
    // The governors' lost orders name the delegate and the peers that `realign` needs. A tenant's would let a retired key part its chain.
    const OPERATORS: [&str; 12] = [
        ORDER,
        JOIN,
        INTRODUCE,
        CENSUS,
        SUSPEND,
        REALIGN,
        ANSWER_REALIGN,
        LEARN_FAMILY,
        LEARN_MEMBER,
        LEARN_OWNERS,
        SET_CLOSED,
        END_RESTORE,
    ];
    let is_operators = call.cell().tenant == TenantId::OPERATOR && OPERATORS.contains(&call.method());
    gives_no_power(call) || is_operators && !(is_judging && call.method() == ORDER)
}

/// Rule `restore.governors`.
pub(super) fn require_later_delegate(later: Delegation, sender: PublicKey) -> Result<(), Failure> {
    if sender == later.delegate {
        return Ok(());
    }
    Err(invalid(
        "this subnet has been restored from before a handover of the governors. Until it has that, it takes orders only from their \
         present delegate, whose `tess realign` brings it the lost ones",
    ))
}

/// Rule `restore.witnessed`. Whether the call can change what `realign` compares. To lose any other is like losing an ordinary call.
pub(super) fn needs_witnesses(call: &SignedCall) -> bool {
    matches!(
        call.method(),
        ORDER | VETO | COMPLETE_RECOVERY | SET_FAMILY | SET_PASS_POLICY | SUSPEND | RESUME
    )
}

fn gives_no_power(call: &SignedCall) -> bool {
    matches!(call.method(), VETO | BARRIER | PEER_HEIGHT)
}

/// Rule `restore.closed`.
pub(super) fn require_open(ctx: &mut BlockContext, part: &Part) -> Result<(), Failure> {
    if ctx.state.get(&part.key()).is_some() { Err(is_closed(part)) } else { Ok(()) }
}

/// Rule `restore.closed`. A retired key could otherwise hand the tenant to a thief before the true handover is submitted again.
pub(super) fn require_awaited_owners(
    ctx: &mut BlockContext,
    id: TenantId,
    next: OwnersDigest,
) -> Result<(), Failure> {
    if ctx.state.read(&Part::Owners(id).key()).is_none_or(|it: Difference| it == Difference::Owners(next)) {
        return Ok(());
    }
    Err(invalid(format!(
        "since a restore, tenant {id} can be handed only to the owners that it has on the other subnets"
    )))
}

pub(super) fn is_closed(part: &Part) -> Failure {
    let what = match part {
        Part::Owners(id) => format!("the owners of tenant {id}"),
        Part::Recovery(id) => format!("the recovery of tenant {id}"),
        Part::Family(_, name) => format!("family {name:?}"),
    };
    invalid(format!(
        "since a restore, this subnet and another differ in {what}. Once they agree, the operator must run `tess realign` again"
    ))
}

impl Runner<'_> {
    /// Rule `restore.closed`. The rightful owners may need their lost orders to get their say back.
    pub(super) fn check_owners_are_open(&mut self, call: &SignedCall) -> Result<(), Failure> {
        if gives_no_power(call) || call.method() == ORDER {
            return Ok(());
        }
        require_open(self.ctx(), &Part::Owners(call.cell().tenant))
    }

    pub(super) fn set_closed(&mut self, (part, why): (Part, Option<Difference>)) -> Result<Answer, Failure> {
        if let Part::Family(_, name) = &part {
            check_name(name)?;
        } else if part.tenant() == TenantId::OPERATOR {
            return Err(invalid("the governors cannot be closed out"));
        }
        let ctx = self.ctx();
        match why {
            Some(why) => {
                let bytes = ctx.state.write(&part.key(), &why);
                ctx.charge_row(TenantId::OPERATOR, bytes);
            }
            None => ctx.state.delete(&part.key()),
        }
        Ok(Answer::Replied(Vec::new()))
    }

    pub(super) fn note_consulted(&mut self, peer: SubnetId, how: Consulted) -> Result<Answer, Failure> {
        require_peer(self.ctx(), peer)?;
        let bytes = self.ctx().state.write(&Consulted::key(peer), &how);
        self.ctx().charge_row(TenantId::OPERATOR, bytes);
        Ok(Answer::Replied(Vec::new()))
    }

    /// Rule `restore.compared`.
    pub(super) fn end_restore(&mut self) -> Result<Answer, Failure> {
        let (network, ctx) = (self.listed_network(), self.ctx());
        let (here, mut answered) = (ctx.router().here(), Vec::new());
        for peer in network.subnet_ids().filter(|it| *it != here) {
            match ctx.state.read(&Consulted::key(peer)) {
                Some(Consulted::Answered) => answered.push(peer),
                Some(Consulted::GivenUp) => {}
                None => {
                    return Err(invalid(format!("subnet {peer} has yet to answer a question of `realign`")));
                }
            }
        }
        answered.iter().for_each(|peer| ctx.state.delete(&Consulted::key(*peer)));
        if here == REGISTRAR {
            census::go_on_at(ctx, Census::FIRST);
        }
        Ok(Answer::Replied(encode(&ctx.clear_restore())))
    }

    /// Rule `restore.owners`. To be called before the owners' own order takes the tenant from them.
    pub(super) fn note_former_owners(&mut self, tenant: TenantId, ownership: &Ownership) {
        // Every subnet keeps the governors' orders themselves.
        if tenant != TenantId::OPERATOR {
            let ctx = self.ctx();
            let former = OwnersDigest::of(&ownership.signers, ctx.account(tenant).terms.owner);
            let bytes = ctx.state.write(&OwnersDigest::former_key(tenant, ownership.handovers), &former);
            ctx.charge_row(tenant, bytes);
        }
    }

    /// Rule `restore.owners`. A recovery is never learnt, since the owners may have vetoed it here.
    pub(super) fn learn_owners(&mut self, (tenant, proof): (TenantId, Proof)) -> Result<Answer, Failure> {
        let account = self.ctx().router().account(tenant).ok_or_else(|| invalid(no_such_tenant(tenant)))?;
        let delegate = account.terms.owner;
        let ours = self.ctx().state.read(&Ownership::key(tenant)).unwrap_or(Ownership::sole(delegate));
        let witness = self.check_proof(&proof)?;
        let rows =
            OwnersDigest::proven_keys(tenant, ours.handovers).map(|key| witness.get(&key).ok().flatten());
        let successors = || -> Option<(PublicKey, Ownership)> {
            let [former, terms, theirs] = rows;
            let (terms, theirs): (Tenant, Ownership) = (decode(terms?).ok()?, decode(theirs?).ok()?);
            (decode(former?).ok() == Some(OwnersDigest::of(&ours.signers, delegate))
                && theirs.recoveries() == ours.recoveries())
            .then_some((terms.owner, theirs))
        };
        let (delegate, theirs) = successors().ok_or_else(|| {
            invalid(format!("that is no proof that the owners of tenant {tenant} have handed it over"))
        })?;
        self.hand_over(tenant, &ours, &theirs.signers, delegate);
        // The chain goes on from the peer's last order, so no order before that can be given here again.
        let has_skipped_tasks = theirs.orders.saturating_sub(ours.orders)
            > u64::from(theirs.handovers.saturating_sub(ours.handovers));
        let last_failure = has_skipped_tasks.then(|| ORDERS_SKIPPED.into());
        self.set_ownership(tenant, &Ownership { last_failure, ..theirs });
        Ok(Answer::Replied(Vec::new()))
    }

    /// Rule `family.one-home`. A deleted name stays on its subnet, which would give it a second cell again.
    pub(super) fn learn_member(
        &mut self,
        (tenant, member, proof): (TenantId, Member, Proof),
    ) -> Result<Answer, Failure> {
        if self.check_proof(&proof)?.get(&member.key(tenant)).ok().flatten().is_none() {
            return Err(invalid("that is no proof of that member"));
        }
        let (ctx, living) = (self.ctx(), member.key(tenant));
        let deleted = catalog::deleted_name(tenant, &CellName::Member(member).digest());
        pay_for_name(ctx, TenantId::OPERATOR, &living);
        if let Some(bytes) = ctx.state.get(&deleted).map(|row| row_bytes(&deleted, row))
            && ctx.state.get(&living).is_none()
        {
            ctx.state.delete(&deleted);
            let usage = ctx.usage_mut(tenant);
            usage.storage_bytes = usage.storage_bytes.saturating_sub(bytes);
        }
        Ok(Answer::Replied(Vec::new()))
    }
}
