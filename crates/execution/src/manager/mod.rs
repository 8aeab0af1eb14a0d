//! The built-in cell of each tenant. This file checks a call's sender and picks its method.

mod cells;
mod methods;
mod tenants;
mod upgrade;

use borsh::BorshDeserialize;
use tess_protocol::limits::NAME_BYTES_MAX;
use tess_protocol::manager::{
    ADMIT, BARRIER, CHECK_UPGRADE, CREATE, DEPLOY, LIMIT_MODULES, LimitModules, RANDOM, REALIGN, RESUME,
    SET_MEMORY, SET_PASS_POLICY, SUSPEND, UPGRADE, UPGRADE_FROM, UpgradeFrom,
};
use tess_protocol::{Failure, SignedCall, TenantId, decode};
use tess_routing::{Answer, Body, Slot, WayBack};

use self::upgrade::Mode;
use crate::draws;
use crate::runner::Runner;

const MANAGER_GAS: u64 = 20_000;
/// Decoding a manager's arguments.
const ARGUMENT_BYTE_GAS: u64 = 1;

impl Runner<'_> {
    pub(crate) fn manage(&mut self, slot: Slot, body: &Body, way_back: WayBack) {
        let tenant = self.traffic().id(slot).tenant;
        self.traffic().charge(tenant, MANAGER_GAS);
        let answer = match body {
            Body::Client(call) => self.obey(call),
            Body::Call { from, method, .. } if method.name == RANDOM && from.tenant == tenant => {
                return draws::ask(self.traffic(), slot, way_back);
            }
            _ => Err(Failure::UnknownMethod),
        };
        self.traffic().answer(slot, way_back, answer.unwrap_or_else(Answer::Failed));
    }

    fn obey(&mut self, call: &SignedCall) -> Result<Answer, Failure> {
        let tenant = call.cell().tenant;
        // Routing lets no client through but the owner, who may have been replaced while the call waited.
        if call.sender() != self.traffic().account(tenant).terms.owner {
            return Err(invalid("the tenant has a new owner"));
        }
        // Rule I7. A manager describes no method.
        if call.args_type().is_some() {
            return Err(Failure::other_types());
        }
        self.traffic().charge(tenant, call.args().len() as u64 * ARGUMENT_BYTE_GAS);
        match call.method() {
            ADMIT | SUSPEND | RESUME | LIMIT_MODULES | REALIGN | SET_MEMORY
                if tenant != TenantId::OPERATOR =>
            {
                Err(invalid(format!("only the operator may call `{}`", call.method())))
            }
            ADMIT => self.admit(arguments(call)?),
            SUSPEND => self.suspend(arguments(call)?),
            RESUME => self.control(arguments(call)?, |controls| controls.is_suspended = false),
            LIMIT_MODULES => {
                let LimitModules { id, modules } = arguments(call)?;
                self.control(id, |controls| controls.modules = modules)
            }
            SET_MEMORY => self.set_memory(arguments(call)?),
            REALIGN => self.realign(arguments(call)?),
            DEPLOY => self.deploy(tenant, call.args()),
            CREATE => self.create(call, arguments(call)?),
            UPGRADE => self.upgrade(call, None, arguments(call)?, Mode::Apply),
            UPGRADE_FROM | CHECK_UPGRADE => {
                let UpgradeFrom { from, upgrade, .. } = arguments(call)?;
                let mode = if call.method() == CHECK_UPGRADE { Mode::CheckOnly } else { Mode::Apply };
                self.upgrade(call, Some(from), upgrade, mode)
            }
            BARRIER => Ok(Answer::Replied(Vec::new())),
            SET_PASS_POLICY => {
                let policy: Option<tess_protocol::PassPolicy> = arguments(call)?;
                if policy.is_some_and(|policy| policy.issuer.has_small_order()) {
                    return Err(invalid("the issuer's key has small order"));
                }
                self.traffic().set_pass_policy(call.cell().tenant, policy);
                Ok(Answer::Replied(Vec::new()))
            }
            _ => Err(Failure::UnknownMethod),
        }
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
