//! **`tenant.census`.** A restored registrar has forgotten numbers, and before version 14 a tenant could be admitted without it.
//!
//! After a restore, or an upgrade from version 14 or older, subnet 0 gives out no number until each other subnet has listed
//! its tenants, once, through the streams. It reserves the numbers of those that it lacks.

use borsh::{BorshDeserialize, BorshSerialize};
use tess_crypto::PublicKey;
use tess_protocol::introduction::{CENSUS, Census, Reservation};
use tess_protocol::manager::{Admit, Tenant};
use tess_protocol::restore::Consulted;
use tess_protocol::{CellId, Failure, SubnetId, TenantId, decode, encode, keys};
use tess_routing::layout::Rows;
use tess_routing::{Answer, BlockContext, CellHandle, Name, Request, ReturnStack};

use super::invalid;
use crate::runner::Runner;

/// So many fit in one answer.
const TENANTS_MAX: usize = 400;

/// A request that waits for the census.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) enum Waiting {
    Nothing,
    Admit(Admit),
    Reserve((TenantId, Reservation)),
    Query { from: CellId, args: Vec<u8> },
    Ordered((u64, TenantId)),
}

/// Has the census go on there, or at the next subnet that the governors have not given up on. It ends after the last.
pub(super) fn go_on_at(ctx: &mut BlockContext, mut next: Census) {
    while ctx.state.read(&Consulted::key(next.subnet)) == Some(Consulted::GivenUp) {
        next = Census { subnet: SubnetId(next.subnet.0 + 1), ..Census::FIRST };
    }
    match ctx.router().destination(next.subnet) == next.subnet {
        true => _ = ctx.state.write(&Census::KEY, &next),
        false => ctx.state.delete(&Census::KEY),
    }
}

impl Runner<'_> {
    /// Serves the request if the census is over. Otherwise it takes the return stack, and asks the next subnet.
    pub(super) fn after_census(
        &mut self,
        handle: CellHandle,
        waiting: Waiting,
        return_stack: &mut ReturnStack,
    ) -> Result<Answer, Failure> {
        let id = match &waiting {
            Waiting::Nothing => None,
            Waiting::Admit(Admit { id, .. }) | Waiting::Reserve((id, _)) | Waiting::Ordered((_, id)) => {
                Some(*id)
            }
            Waiting::Query { args, .. } => TenantId::deserialize(&mut &args[..]).ok(),
        };
        let ctx = self.ctx();
        if id.is_none_or(|id| ctx.router().account(id).is_none())
            && let Some(next) = ctx.state.read::<Census>(&Census::KEY)
        {
            let (to, name) = (CellId::manager(next.subnet, TenantId::OPERATOR), || Name::from(CENSUS));
            let (args, context) = (encode(&next.after), encode(&(next, waiting)));
            let request = Request { to, method: name().into(), args, handler: name().into(), context };
            ctx.occupy(handle, next.subnet, return_stack);
            ctx.call(handle, request, std::mem::take(return_stack));
            return Ok(Answer::Replied(Vec::new()));
        }
        match waiting {
            Waiting::Nothing => {}
            Waiting::Admit(admit) => return self.admit_or_ask(handle, admit, None, return_stack),
            Waiting::Ordered((order, id)) => {
                let admit = self.ordered_admission(order, id)?;
                return self.admit_or_ask(handle, admit, Some(order), return_stack);
            }
            Waiting::Reserve(args) => return self.reserve(args),
            Waiting::Query { from, args } => {
                self.answer_query(handle, from, &args, std::mem::take(return_stack))
            }
        }
        Ok(Answer::Replied(Vec::new()))
    }

    /// Lists the first tenants after the one in `args`, each with its delegate.
    pub(super) fn list_tenants(&mut self, args: &[u8]) -> Result<Answer, Failure> {
        let after: TenantId = decode(args).map_err(|_| Failure::UnknownMethod)?;
        let mut tenants = Vec::new();
        self.ctx().state.read_all(keys::tenants(), |key, terms: Tenant| {
            let id = TenantId(key.last_chunk().copied().map_or(0, u16::from_be_bytes));
            tenants.extend((id > after).then_some((id, terms.owner)));
        });
        tenants.truncate(TENANTS_MAX);
        Ok(Answer::Replied(encode(&tenants)))
    }

    pub(super) fn continue_census(
        &mut self,
        handle: CellHandle,
        context: &[u8],
        answer: &Answer,
        return_stack: &mut ReturnStack,
    ) -> Result<Answer, Failure> {
        let (asked @ Census { subnet, .. }, waiting) = decode(context).map_err(|_| Failure::UnknownMethod)?;
        let tenants = if let Answer::Replied(list) = answer { decode(list).ok() } else { None };
        let tenants: Vec<(TenantId, PublicKey)> = tenants.ok_or_else(|| {
            invalid(format!(
                "subnet {subnet} has not listed its tenants. Try again once it runs this release"
            ))
        })?;
        let ctx = self.ctx();
        // Another request may have got this answer first.
        if ctx.state.read(&Census::KEY) == Some(asked) {
            for &(id, owner) in &tenants {
                if ctx.router().account(id).is_none() && ctx.state.get(&Reservation::key(id)).is_none() {
                    let bytes = ctx.state.write(&Reservation::key(id), &Reservation { subnet, owner });
                    ctx.charge_row(TenantId::OPERATOR, bytes);
                }
            }
            let next = match tenants.get(TENANTS_MAX - 1) {
                Some(&(after, _)) => Census { subnet, after },
                None => Census { subnet: SubnetId(subnet.0 + 1), ..Census::FIRST },
            };
            go_on_at(ctx, next);
        }
        self.after_census(handle, waiting, return_stack)
    }
}
