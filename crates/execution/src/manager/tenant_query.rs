//! Rule `tenant.introduced`, for an `admit` that comes without a proof. The manager asks the registrar itself, through the streams.

use tess_crypto::PublicKey;
use tess_protocol::catalog::Family;
use tess_protocol::introduction::{NOT_INTRODUCED, REGISTRAR, Reservation, TenantStatus};
use tess_protocol::limits::ARGS_BYTES_MAX;
use tess_protocol::manager::Admit;
use tess_protocol::{CellId, Failure, SubnetId, TenantId, decode, encode};
use tess_routing::layout::Rows;
use tess_routing::{Answer, CellHandle, Name, Request, ReturnStack};

use super::introductions::{TenantRows, family_in};
use super::invalid;
use crate::runner::Runner;

/// From one of the operator's managers to another. Takes a [`TenantId`] and the owner that `admit` named, and replies with [`TenantRows`].
pub(super) const QUERY_TENANT: &str = "query_tenant";

impl Runner<'_> {
    /// Admits the tenant at once if it can, and otherwise takes the return stack and asks.
    pub(super) fn admit_or_ask(
        &mut self,
        handle: CellHandle,
        admit: Admit,
        return_stack: &mut ReturnStack,
    ) -> Result<Answer, Failure> {
        let (query, context) = ((admit.id, admit.tenant.owner), encode(&admit));
        match self.admit(admit) {
            Err(failure) if failure == invalid(NOT_INTRODUCED) => {
                let peer = self.reserved_for(query.0).unwrap_or(REGISTRAR);
                if peer == self.ctx().router().here() {
                    return Err(failure);
                }
                self.ask(handle, peer, query, context, std::mem::take(return_stack));
                Ok(Answer::Replied(Vec::new()))
            }
            answer => answer,
        }
    }

    pub(super) fn answer_query(
        &mut self,
        handle: CellHandle,
        from: CellId,
        args: &[u8],
        return_stack: ReturnStack,
    ) {
        let Some(query @ (id, owner)) = decode(args).ok().filter(|_| from.is_manager()) else {
            return self.ctx().answer(handle, return_stack, Answer::Failed(Failure::UnknownMethod));
        };
        // This does nothing unless we are the registrar, and the number is free.
        _ = self.reserve((id, Reservation { subnet: from.subnet, owner }));
        // That subnet gets our answer about its own reservation first, so it will have the tenant.
        if let Some(first) = self.reserved_for(id).filter(|first| *first != from.subnet) {
            return self.ask(handle, first, query, Vec::new(), return_stack);
        }
        let (ctx, mut families) = (self.ctx(), Vec::new());
        ctx.state
            .read_all(Family::key(id, ""), |key, family| families.push(family_in(id, key, Some(family))));
        let status = TenantStatus::keys(id).map(|key| ctx.state.get(&key).map(<[u8]>::to_vec));
        let rows = encode(&TenantRows { read_at: ctx.time(), status, families });
        let answer = if rows.len() <= ARGS_BYTES_MAX {
            Answer::Replied(rows)
        } else {
            Answer::Failed(invalid(NOT_INTRODUCED))
        };
        ctx.answer(handle, return_stack, answer);
    }

    /// The context is the `admit` that waits. There is none where the registrar has only passed the question on.
    pub(super) fn finish_query(&mut self, context: &[u8], answer: &Answer) -> Result<Answer, Failure> {
        let Ok(admit) = decode::<Admit>(context) else { return Ok(answer.clone()) };
        let Answer::Replied(rows) = answer else { return Err(invalid(NOT_INTRODUCED)) };
        let rows = decode(rows).map_err(|_| invalid(NOT_INTRODUCED))?;
        if self.ctx().router().account(admit.id).is_none() {
            self.keep_introduction(admit.id, rows)?;
        }
        self.admit(admit)
    }

    fn reserved_for(&mut self, id: TenantId) -> Option<SubnetId> {
        self.ctx().state.read(&Reservation::key(id)).map(|it: Reservation| it.subnet)
    }

    fn ask(
        &mut self,
        handle: CellHandle,
        peer: SubnetId,
        query: (TenantId, PublicKey),
        context: Vec<u8>,
        return_stack: ReturnStack,
    ) {
        let (to, name) = (CellId::manager(peer, TenantId::OPERATOR), || Name::from(QUERY_TENANT));
        let request =
            Request { to, method: name().into(), args: encode(&query), handler: name().into(), context };
        self.ctx().occupy(handle, peer, &return_stack);
        self.ctx().call(handle, request, return_stack);
    }
}
