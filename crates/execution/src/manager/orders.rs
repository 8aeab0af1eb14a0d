//! Takes the orders of a tenant's owners, and of the governors. See [`tess_protocol::directory`].
//!
//! **`passes.retired`.** If a handover or a recovery retires the key that issues a tenant's passes, the new
//! delegate becomes the issuer. Without one, the first of the new owners does.
//!
//! **`orders.chain`.** Each order has a number, and names the hash of the one before. Every subnet checks it
//! by itself, and takes only the next one.
//!
//! **`orders.same-cell`.** A restore frees the numbers of the cells that it loses, and the lost orders must be
//! submitted again. So a task that deletes or upgrades a cell also names the block time at which that was
//! created, and fails on any other. A cell that an order created has no such time, since the same order
//! creates it again.

use std::collections::BTreeMap;

use tess_crypto::PublicKey;
use tess_protocol::catalog::{self, CellEntry};
use tess_protocol::directory::{Action, Order, Ownership, SIGNERS_MAX, SignedOrder, Signers, Task};
use tess_protocol::introduction::Arrival;
use tess_protocol::manager::{Kept, Tenant};
use tess_protocol::pause::Paused;
use tess_protocol::restore::{Consulted, OwnersDigest, Part};
use tess_protocol::{CellId, Failure, Nonce, PassPolicy, SignedCall, TenantId, encode, keys};
use tess_routing::layout::Rows;
use tess_routing::{Answer, Router};
use tess_state::State;

use super::cells::Numbering;
use super::invalid;
use super::restored::{require_awaited_owners, require_open};
use super::stamps::Delegates;
use super::upgrade::Mode;
use crate::runner::Runner;

pub(super) const SIGNATURE_GAS: u64 = 100_000;
/// Encoding and hashing an order, twice.
const ORDER_BYTE_GAS: u64 = 4;
/// It has small order, so no call or signature is ever this key's.
const NO_DELEGATE: PublicKey = PublicKey([0; 32]);

/// Every key in the directory, and a peer's later delegate (rule `restore.governors`), with its next nonce for its tenant's manager.
pub(crate) fn signers(state: &mut State, router: &Router) -> BTreeMap<(TenantId, PublicKey), Nonce> {
    let here = router.here();
    let mut signers =
        Vec::from_iter(router.later_delegation(state).map(|it| (TenantId::OPERATOR, it.delegate)));
    state.read_all(Ownership::PREFIX.into(), |row_key, ownership: Ownership| {
        let tenant = TenantId(row_key.last_chunk().copied().map_or(0, u16::from_be_bytes));
        signers.extend(ownership.signers.keys.into_iter().map(|key| (tenant, key)));
    });
    let mut nonce = |(tenant, key)| state.read(&keys::nonce(CellId::manager(here, tenant), &key));
    signers.into_iter().map(|signer| (signer, nonce(signer).unwrap_or_default())).collect()
}

/// Why a task failed. These words are certified, so they are not those that clients show for a failure, which may change.
pub(super) fn in_words(answer: Result<Answer, Failure>) -> Result<(), String> {
    Err(match answer.unwrap_or_else(Answer::Failed) {
        Answer::Replied(_) => return Ok(()),
        Answer::Refused(_) => "the module's handler refused".into(),
        Answer::Failed(Failure::Invalid(why) | Failure::OverQuota(why) | Failure::Trapped(why)) => why,
        Answer::Failed(Failure::UnknownCell) => "there is no such cell".into(),
        Answer::Failed(Failure::OutOfGas) => "the module's handler ran out of gas".into(),
        Answer::Failed(_) => "the module's handler failed".into(),
    })
}

impl Runner<'_> {
    /// Rule `orders.chain`. A valid order takes its number even if what it asks fails here. That may differ between subnets,
    /// and their chains must not.
    pub(super) fn take_order(&mut self, call: &SignedCall, signed: SignedOrder) -> Result<Answer, Failure> {
        let (tenant, ctx) = (call.cell().tenant, self.ctx());
        let signatures = signed.approvals.len().min(2 * SIGNERS_MAX) as u64;
        ctx.charge(tenant, signatures * SIGNATURE_GAS + call.args().len() as u64 * ORDER_BYTE_GAS);
        let sole = Ownership::sole(ctx.account(tenant).terms.owner);
        let mut ownership = ctx.state.read(&Ownership::key(tenant)).unwrap_or(sole);
        // A batch is valid only if its calls name this network.
        signed.check(call.network(), tenant, &ownership).map_err(|why| invalid(why.to_string()))?;

        if let Action::HandOver { signers, delegate } = &signed.order.action {
            require_awaited_owners(ctx, tenant, OwnersDigest::of(signers, delegate.unwrap_or(NO_DELEGATE)))?;
        }

        if tenant == TenantId::OPERATOR {
            let bytes = ctx.state.write(&SignedOrder::key(signed.order.number), &signed);
            ctx.charge_row(tenant, bytes);
        }
        let (hash, Order { number, date, action, .. }) = (signed.order.hash(), signed.order);
        (ownership.orders, ownership.last_order, ownership.last_failure) = (number, hash, None);
        let (own_date, date) = (date.as_ref(), &date.clone().unwrap_or_default());
        let outcome = match action {
            Action::HandOver { signers, delegate } => {
                self.hand_over(tenant, &ownership, &signers, delegate.unwrap_or(NO_DELEGATE));
                (ownership.signers, ownership.handovers) = (signers, ownership.handovers.saturating_add(1));
                Ok(())
            }
            Action::Manage { only_on: Some(other), .. } | Action::NextEpoch { only_on: Some(other), .. }
                if other != call.cell().subnet =>
            {
                Ok(())
            }
            // Rule `restore.closed`. Its signers may have been retired.
            Action::Manage { .. } if let Err(closed) = require_open(self.ctx(), &Part::Owners(tenant)) => {
                in_words(Err(closed))
            }
            Action::Manage { tasks, .. } => {
                self.perform_ordered(tenant, tasks, date, Delegates::Present, |runner, task| {
                    runner.perform(call, task)
                })
            }
            Action::Recover { tenant, .. } | Action::CancelRecovery { tenant }
                if self.later_arrival(tenant, date).is_some() =>
            {
                Err(Arrival::refusal(tenant))
            }
            Action::Recover { tenant, owner } => self
                .check_same_tenant(tenant, date)
                .and_then(|()| self.begin_recovery(tenant, owner, hash, date)),
            Action::CancelRecovery { tenant } => self.cancel_recovery(tenant),
            Action::AddSubnet(founding) => {
                self.add_subnet(&founding, ownership.clone()).map_err(|why| why.to_string())
            }
            Action::NextEpoch { change, .. } => {
                self.order_change(call.cell().subnet, number, own_date, change).map_err(|why| why.to_string())
            }
        };
        ownership.last_failure = outcome.err();
        self.set_ownership(tenant, &ownership);
        Ok(Answer::Replied(encode(&ownership.last_failure)))
    }

    pub(super) fn perform(&mut self, call: &SignedCall, task: Task) -> Result<Answer, Failure> {
        self.check_same_cell(call.cell(), &task)?;
        match task {
            // Rule `import.closed`.
            Task::UpgradeFrom(..)
            | Task::UpgradeWithKept(..)
            | Task::UpgradeCreatedAt(..)
            | Task::Delete(_)
            | Task::DeleteCreatedAt(..)
            | Task::SetFamily(_)
            | Task::SetPassPolicy(_)
                if self.ctx().account(call.cell().tenant).is_importing =>
            {
                Err(super::import_has_not_ended())
            }
            Task::Admit(_)
            | Task::SetQuotas(_)
            | Task::LimitModules(_)
            | Task::Suspend(_)
            | Task::Resume(_) => self.govern_tenant(task),
            Task::SetMemory(memory) => self.set_memory(memory),
            Task::SetWidth(width) => self.set_width(width),
            Task::GiveUpOn(peer) => self.note_consulted(peer, Consulted::GivenUp),
            Task::Deploy(wasm) => self.deploy(call.cell().tenant, &wasm, None),
            Task::Create(create) => {
                let cell = CellId { number: create.number, ..call.cell() };
                let answer = self.create(call, create, Numbering::Vouched(None))?;
                // Rule `orders.same-cell`.
                self.ctx().state.write(&catalog::creation_time(cell), &tess_protocol::Time::default());
                Ok(answer)
            }
            Task::UpgradeFrom(from, upgrade) => self.upgrade(
                call,
                Some((from, Kept::default())),
                upgrade,
                Mode::Apply,
                &mut Default::default(),
            ),
            Task::UpgradeWithKept(from, upgrade, kept) | Task::UpgradeCreatedAt(_, from, upgrade, kept) => {
                self.upgrade(call, Some((from, kept)), upgrade, Mode::Apply, &mut Default::default())
            }
            Task::Delete(number) | Task::DeleteCreatedAt(_, number) => {
                self.delete(CellId { number, ..call.cell() })
            }
            Task::Pause(_, number, seconds) => super::pauses::set(
                self.ctx(),
                call.cell(),
                (Paused { number: Some(number), module: None }, seconds),
            ),
            Task::DeleteModule(module) => self.delete_module(call.cell().tenant, module),
            Task::SetFamily(set) => self.set_family(call.cell(), set),
            Task::SetPassPolicy(policy) => self.set_pass_policy(call.cell().tenant, policy),
        }
    }

    /// Rule `orders.same-cell`. A task for a cell that does not exist fails by itself.
    fn check_same_cell(&mut self, manager: CellId, task: &Task) -> Result<(), Failure> {
        let Some((number, created_at)) = task.expected_cell() else { return Ok(()) };
        let (cell, state) = (CellId { number, ..manager }, &mut self.ctx().state);
        if state.get(&CellEntry::key(cell)).is_none()
            || state.read::<tess_protocol::Time>(&catalog::creation_time(cell)).unwrap_or_default()
                == created_at.unwrap_or_default()
        {
            return Ok(());
        }
        Err(invalid(format!(
            "cell {cell} is not the one that the order was proposed for, and is left as it is. A restore may have freed its number"
        )))
    }

    /// Does all of a handover but write the new [`Ownership`].
    pub(super) fn hand_over(
        &mut self,
        tenant: TenantId,
        from: &Ownership,
        to: &Signers,
        delegate: PublicKey,
    ) {
        self.note_former_owners(tenant, from);
        let keys = [delegate].into_iter().filter(|it| *it != NO_DELEGATE).chain(to.keys.clone());
        self.replace_retired_issuer(tenant, &Vec::from_iter(keys));
        self.set_delegate(tenant, delegate);
        // The keys are evidently not lost, and the new owners might not know of the notice.
        self.end_recovery(tenant);
    }

    /// Rule `passes.retired`. To be called before the tenant goes to the keys in `next`. The first of them issues passes in place of
    /// a key that loses its say.
    pub(super) fn replace_retired_issuer(&mut self, tenant: TenantId, next: &[PublicKey]) {
        let ctx = self.ctx();
        let Some(policy) = ctx.account(tenant).pass_policy else { return };
        let signs = |it: Ownership| it.signers.keys.contains(&policy.issuer);
        let has_say = policy.issuer == ctx.account(tenant).terms.owner
            || ctx.state.read(&Ownership::key(tenant)).is_some_and(signs);
        if has_say && !next.contains(&policy.issuer) {
            ctx.set_pass_policy(tenant, Some(PassPolicy { issuer: next[0], ..policy }));
        }
    }

    pub(super) fn set_ownership(&mut self, tenant: TenantId, ownership: &Ownership) {
        let bytes = self.ctx().state.write(&Ownership::key(tenant), ownership);
        self.ctx().charge_row(tenant, bytes);
    }

    pub(super) fn set_delegate(&mut self, tenant: TenantId, owner: PublicKey) {
        let terms = Tenant { owner, ..self.ctx().account(tenant).terms.clone() };
        self.ctx().admit_tenant(tenant, terms);
    }
}
