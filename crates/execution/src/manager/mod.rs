//! The built-in cell of each tenant. This file checks a call's sender and picks its method.

mod admissions;
mod arrivals;
mod barrier;
mod cells;
mod census;
mod deletion;
mod deployment;
mod epochs;
mod families;
mod import;
mod indexes;
mod introductions;
mod members;
mod methods;
mod migration;
mod ordered_admissions;
mod orders;
mod pauses;
mod peer_height;
mod purge;
mod recovery;
mod restored;
mod stamps;
mod tenant_query;
mod tenants;
mod upgrade;
mod upgrading;

use borsh::BorshDeserialize;
use tess_protocol::directory::{COMPLETE_RECOVERY, ORDER, Ownership, Task, VETO};
use tess_protocol::epoch::ACTIVATE;
use tess_protocol::introduction::{CENSUS, COMPLETE_ADMISSION, INTRODUCE, JOIN, RESERVE};
use tess_protocol::limits::NAME_BYTES_MAX;
use tess_protocol::manager::{
    ABANDON_IMPORT, ADMIT, ANSWER_REALIGN, BARRIER, BEGIN_IMPORT, CANCEL_UPGRADE, CHECK_ROWS, CHECK_UPGRADE,
    CREATE, CREATE_AT, DELETE, DELETE_MODULE, DEPLOY, END_IMPORT, END_RESTORE, IMPORT, LEARN_FAMILY,
    LIMIT_MODULES, MEASURE_UPGRADE, PEER_HEIGHT, RANDOM, REALIGN, RESUME, SET_FAMILY, SET_FAMILY_MODULE,
    SET_MEMORY, SET_PASS_POLICY, SET_QUOTAS, SET_WIDTH, SUSPEND, TRACE, UPGRADE, UPGRADE_FROM, UPLOAD,
    UpgradeFrom, UpgradeTrial,
};
use tess_protocol::pause::PAUSE;
use tess_protocol::restore::{AWAITS_REALIGN, LEARN_MEMBER, LEARN_OWNERS, SET_CLOSED};
use tess_protocol::{CellId, Failure, PassPolicy, SignedCall, TenantId, decode, encode};
use tess_routing::layout::Rows;
use tess_routing::{Answer, Body, CellHandle, Message, ReturnStack};

use self::cells::Numbering;
use self::census::Waiting;
pub(crate) use self::deletion::refuse_if_deleted;
pub(crate) use self::deployment::next_compilation;
pub use self::epochs::EpochRows;
pub(crate) use self::epochs::{end_epoch, skip_to_epoch};
pub(crate) use self::import::import_has_not_ended;
pub(crate) use self::migration::{has_migrations, mark_written, migrating_tenants, spare_maps};
pub(crate) use self::orders::signers;
pub(crate) use self::pauses::paused_cells;
pub(crate) use self::purge::{has_purges, purge};
pub(crate) use self::recovery::postpone_after_a_gap;
use self::tenant_query::QUERY_TENANT;
use self::upgrade::Mode;
use crate::runner::Runner;
use crate::{draws, trace};

const MANAGER_GAS: u64 = 20_000;
/// Decoding a manager's arguments.
const ARGUMENT_BYTE_GAS: u64 = 1;

impl Runner<'_> {
    pub(crate) fn manage(&mut self, handle: CellHandle, body: Body, mut return_stack: ReturnStack) {
        let tenant = self.ctx().id(handle).tenant;
        self.ctx().charge(tenant, MANAGER_GAS);
        // Rule `restore.gate`. Another subnet would admit a tenant with the owners that it is shown.
        let is_gated = self.ctx().suspects_restore()
            && match &body {
                Body::Client(call) => !restored::passes_gate(call, self.ctx().router().is_judging_restore()),
                Body::Call { from, method, .. } => method.name == QUERY_TENANT && from.is_manager(),
                _ => false,
            };
        let answer = match &body {
            Body::Client(call)
                if is_gated && self.ctx().knows_restore() && !restored::passes_gate(call, false) =>
            {
                Err(invalid(AWAITS_REALIGN))
            }
            _ if is_gated => {
                let message = Message { to: self.ctx().id(handle), body, return_stack };
                self.ctx().take_back(handle);
                return self.ctx().wait(&message, None);
            }
            Body::Client(call) => self.obey(handle, call, &mut return_stack).inspect(|_| {
                if restored::needs_witnesses(call) {
                    self.ctx().tell_witnesses();
                }
            }),
            // A state from before version 14 may have the timer that gave migrations their turns.
            Body::Timer { handler, .. } => {
                let manager = self.ctx().id(handle);
                return crate::timers::uncount(self.ctx(), manager, handler);
            }
            Body::Call { from, method, .. } if method.name == RANDOM && from.tenant == tenant => {
                return draws::ask(self.ctx(), handle, return_stack);
            }
            Body::Call { from, method, args }
                if method.name == QUERY_TENANT && [from.tenant, tenant] == [TenantId::OPERATOR; 2] =>
            {
                self.after_census(
                    handle,
                    Waiting::Query { from: *from, args: args.to_vec() },
                    &mut return_stack,
                )
            }
            Body::Call { from, method, args } if method.name == CENSUS && from.is_manager() => {
                self.list_tenants(args)
            }
            Body::Answer { handler, context, answer, .. }
                if handler.name == CENSUS && tenant == TenantId::OPERATOR =>
            {
                self.continue_census(handle, context, answer, &mut return_stack)
            }
            Body::Answer { handler, context, answer, .. }
                if handler.name == QUERY_TENANT && tenant == TenantId::OPERATOR =>
            {
                self.finish_query(handle, context, answer)
            }
            Body::Call { from, method, .. } if method.name == PEER_HEIGHT && from.is_manager() => {
                Ok(peer_height::answer(self.ctx()))
            }
            Body::Answer { handler, answer, .. } if handler.name == PEER_HEIGHT => {
                Ok(peer_height::pass_on(answer))
            }
            Body::Call { from, method, args } if from.tenant == tenant => {
                return self.serve_cell(handle, *from, method, args, return_stack);
            }
            // Any other call of a manager's relays a cell's request.
            Body::Answer { from, context, answer, .. } => {
                let asker = decode(context).unwrap_or(*from);
                return self.answer_cell(handle, asker, *from, answer.clone(), return_stack);
            }
            Body::Call { .. } => Err(Failure::UnknownMethod),
        };
        self.ctx().answer(handle, return_stack, answer.unwrap_or_else(Answer::Failed));
    }

    /// A method that will answer in a later block takes the return stack.
    fn obey(
        &mut self,
        handle: CellHandle,
        call: &SignedCall,
        return_stack: &mut ReturnStack,
    ) -> Result<Answer, Failure> {
        let tenant = call.cell().tenant;
        self.check_sender(call)?;
        self.check_owners_are_open(call)?;
        if call.method() != JOIN && !self.has_been_added(call.cell().subnet) {
            return Err(invalid("this subnet has no governors yet. Submit the order that adds it"));
        }
        // Rule `types.calls`. A manager describes no method.
        if call.args_type().is_some() {
            return Err(Failure::other_types());
        }
        self.ctx().charge(tenant, call.args().len() as u64 * ARGUMENT_BYTE_GAS);
        match call.method() {
            ADMIT | SUSPEND | RESUME | LIMIT_MODULES | REALIGN | ANSWER_REALIGN | COMPLETE_RECOVERY
            | SET_MEMORY | SET_WIDTH | SET_QUOTAS | ACTIVATE | JOIN | INTRODUCE | RESERVE | CENSUS
            | COMPLETE_ADMISSION | LEARN_FAMILY | LEARN_MEMBER | LEARN_OWNERS | SET_CLOSED | END_RESTORE
                if tenant != TenantId::OPERATOR =>
            {
                Err(invalid(format!("only the operator may call `{}`", call.method())))
            }
            // Rule `import.closed`.
            UPGRADE | UPGRADE_FROM | DELETE | SET_FAMILY | SET_FAMILY_MODULE | SET_PASS_POLICY
                if self.ctx().account(tenant).is_importing =>
            {
                Err(import_has_not_ended())
            }
            ADMIT => self.after_census(handle, Waiting::Admit(arguments(call)?), return_stack),
            COMPLETE_ADMISSION => self.after_census(handle, Waiting::Ordered(arguments(call)?), return_stack),
            CENSUS => self.after_census(handle, Waiting::Nothing, return_stack),
            JOIN => self.join(arguments(call)?),
            INTRODUCE => self.introduce(arguments(call)?),
            RESERVE => self.after_census(handle, Waiting::Reserve(arguments(call)?), return_stack),
            SUSPEND => self.perform_and_stamp(call, Task::Suspend(arguments(call)?)),
            RESUME => self.perform_and_stamp(call, Task::Resume(arguments(call)?)),
            SET_QUOTAS => self.perform_and_stamp(call, Task::SetQuotas(arguments(call)?)),
            LIMIT_MODULES => self.perform_and_stamp(call, Task::LimitModules(arguments(call)?)),
            SET_MEMORY => self.perform_and_stamp(call, Task::SetMemory(arguments(call)?)),
            SET_WIDTH => self.perform_and_stamp(call, Task::SetWidth(arguments(call)?)),
            REALIGN => self.realign(arguments(call)?),
            ANSWER_REALIGN => self.answer_realign(arguments(call)?),
            LEARN_FAMILY => self.learn_family(arguments(call)?),
            LEARN_MEMBER => self.learn_member(arguments(call)?),
            LEARN_OWNERS => self.learn_owners(arguments(call)?),
            SET_CLOSED => self.set_closed(arguments(call)?),
            END_RESTORE => self.end_restore(),
            DEPLOY => self.deploy(tenant, call.args(), Some(return_stack)),
            UPLOAD => self.upload(call, arguments(call)?, return_stack),
            CREATE => self.create(call, arguments(call)?, Numbering::Checked),
            CREATE_AT => {
                let (create, nth) = arguments(call)?;
                self.create(call, create, Numbering::Vouched(nth))
            }
            UPGRADE => self.upgrade(call, None, arguments(call)?, Mode::Apply, return_stack),
            UPGRADE_FROM | CHECK_UPGRADE => {
                let UpgradeFrom { from, upgrade, kept, .. } = arguments(call)?;
                let trial = &mut UpgradeTrial::default();
                let mode = if call.method() == CHECK_UPGRADE { Mode::CheckOnly(trial) } else { Mode::Apply };
                self.upgrade(call, Some((from, kept)), upgrade, mode, return_stack)
            }
            CHECK_ROWS | MEASURE_UPGRADE => {
                let (next_row, UpgradeFrom { from, upgrade, kept, .. }) = arguments(call)?;
                let mut trial = UpgradeTrial { next_row, ..Default::default() };
                let answer = self.upgrade(
                    call,
                    Some((from, kept)),
                    upgrade,
                    Mode::CheckOnly(&mut trial),
                    return_stack,
                )?;
                let reply = if call.method() == CHECK_ROWS { trial.next_row } else { encode(&trial) };
                Ok(if let Answer::Replied(_) = answer { Answer::Replied(reply) } else { answer })
            }
            CANCEL_UPGRADE => Ok(self.cancel_migration(CellId { number: arguments(call)?, ..call.cell() })),
            DELETE => self.delete(CellId { number: arguments(call)?, ..call.cell() }),
            PAUSE => pauses::set(self.ctx(), call.cell(), arguments(call)?),
            DELETE_MODULE => self.delete_module(tenant, arguments(call)?),
            SET_FAMILY => self.perform_and_stamp(call, Task::SetFamily(arguments(call)?)),
            SET_FAMILY_MODULE => {
                let set = self.family_with_module(tenant, arguments(call)?)?;
                self.perform_and_stamp(call, Task::SetFamily(set))
            }
            BEGIN_IMPORT => self.begin_import(call.cell(), arguments(call)?),
            IMPORT => self.import(call.cell(), arguments(call)?),
            END_IMPORT => self.end_import(tenant),
            ABANDON_IMPORT => self.abandon_import(call.cell()),
            BARRIER => barrier::begin(self.ctx(), handle, call, return_stack),
            PEER_HEIGHT => peer_height::ask(self.ctx(), handle, arguments(call)?, return_stack),
            TRACE => {
                trace::watch(self.ctx(), tenant, arguments(call)?);
                Ok(Answer::Replied(Vec::new()))
            }
            SET_PASS_POLICY => self.perform_and_stamp(call, Task::SetPassPolicy(arguments(call)?)),
            ORDER => self.take_order(call, arguments(call)?),
            VETO => arguments(call).map(|()| Answer::Replied(encode(&self.veto(tenant)))),
            ACTIVATE => match self.activate(call.cell().subnet, arguments(call)?) {
                Ok(()) => Ok(Answer::Replied(Vec::new())),
                Err(why) => Err(invalid(why.to_string())),
            },
            COMPLETE_RECOVERY => self.complete_recovery(arguments(call)?),
            _ => Err(Failure::UnknownMethod),
        }
    }

    /// Routing lets through only the tenant's own keys, but they may have been replaced while the call waited.
    fn check_sender(&mut self, call: &SignedCall) -> Result<(), Failure> {
        let (tenant, sender, method) = (call.cell().tenant, call.sender(), call.method());
        let signs = |ownership: Ownership| ownership.signers.keys.contains(&sender);
        if (tenant, method) == (TenantId::OPERATOR, ORDER)
            && let Some(later) = self.ctx().later_delegation()
        {
            restored::require_later_delegate(later, sender)
        } else if sender == self.ctx().account(tenant).terms.owner {
            Ok(())
        } else if !self.ctx().state.read(&Ownership::key(tenant)).is_some_and(signs) {
            Err(invalid("the tenant has a new owner"))
        } else if matches!(
            method,
            ORDER
                | VETO
                | COMPLETE_RECOVERY
                | ACTIVATE
                | INTRODUCE
                | CENSUS
                | BARRIER
                | PEER_HEIGHT
                | COMPLETE_ADMISSION
                | UPLOAD
        ) {
            Ok(())
        } else {
            let has_task = matches!(
                method,
                ADMIT
                    | SET_QUOTAS
                    | LIMIT_MODULES
                    | SUSPEND
                    | RESUME
                    | SET_MEMORY
                    | SET_WIDTH
                    | DEPLOY
                    | CREATE
                    | CREATE_AT
                    | UPGRADE
                    | UPGRADE_FROM
                    | DELETE
                    | DELETE_MODULE
                    | SET_FAMILY
                    | SET_FAMILY_MODULE
                    | SET_PASS_POLICY
                    | PAUSE
            );
            Err(invalid(match has_task {
                true => format!("this key is not the delegate, so it can `{method}` only by an order"),
                false => {
                    format!("only the delegate can `{method}`, and this key is not. A handover can name one")
                }
            }))
        }
    }

    fn set_pass_policy(&mut self, tenant: TenantId, policy: Option<PassPolicy>) -> Result<Answer, Failure> {
        if policy.is_some_and(|policy| policy.issuer.has_small_order()) {
            return Err(invalid("the issuer's key has small order"));
        }
        self.ctx().set_pass_policy(tenant, policy);
        Ok(Answer::Replied(Vec::new()))
    }
}

fn arguments<T: BorshDeserialize>(call: &SignedCall) -> Result<T, Failure> {
    decode(call.args()).map_err(|_| invalid(format!("those are not the arguments of `{}`", call.method())))
}

fn check_name(name: &str) -> Result<(), Failure> {
    match name.len() {
        1..=NAME_BYTES_MAX => Ok(()),
        len => Err(invalid(format!("a name has 1 to {NAME_BYTES_MAX} bytes, not {len}"))),
    }
}

/// The text may quote names from a module, so it is cut to a size that fits any outcome.
fn invalid(why: impl Into<String>) -> Failure {
    const BYTES_MAX: usize = 3_000;
    let mut why: String = why.into();
    why.truncate(why.floor_char_boundary(BYTES_MAX));
    Failure::Invalid(why)
}
