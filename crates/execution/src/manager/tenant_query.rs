//! **`tenant.introduced`.** Whoever admits a tenant could pick a proof from before a handover, so the manager asks another
//! subnet itself, through the streams.
//!
//! For any admission that `tenant.one-number` does not cover, the manager asks through the streams for the
//! tenant's reservation, or for the tenant on another subnet. It takes an answer that is at most 30 s old. A
//! proof tells it only whom to ask. The tenant gets the owners, chain of orders, controls, pass policy and
//! families that the answer shows.
//!
//! **`tenant.handed-over`.** A handover is complete once each subnet has taken it, or lacks the tenant at a
//! block time over 30 s after the others took it. No earlier answer can admit the tenant then.

use borsh::{BorshDeserialize, BorshSerialize};
use tess_crypto::{Hash, PublicKey};
use tess_protocol::catalog::Family;
use tess_protocol::directory::{Ownership, SignedOrder};
use tess_protocol::introduction::{
    INTRODUCTION_AGE_MAX, Introduction, NOT_INTRODUCED, REGISTRAR, Reservation, TenantStatus,
};
use tess_protocol::limits::ARGS_BYTES_MAX;
use tess_protocol::manager::Admit;
use tess_protocol::restore::Part;
use tess_protocol::stamp::{SUPERSEDED, Setting};
use tess_protocol::{CellId, Failure, SubnetId, TenantId, decode, encode};
use tess_routing::layout::Rows;
use tess_routing::{Answer, CellHandle, Name, Request, ReturnStack};

use super::admissions::{self, Entry};
use super::arrivals::TenantRows;
use super::introductions::family_in;
use super::restored::require_open;
use super::tenants::check_owner;
use super::{check_name, invalid};
use crate::runner::Runner;

/// From one of the operator's managers to another. Takes a [`Query`], and replies with [`TenantRows`].
pub(super) const QUERY_TENANT: &str = "query_tenant";

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct Query {
    id: TenantId,
    /// The key that `admit` named.
    owner: PublicKey,
    /// The number and hash of the last of the governors' orders that the asking subnet has taken.
    last_order: Option<(u64, Hash)>,
}

impl Runner<'_> {
    /// Admits the tenant at once if it can, and otherwise takes the return stack and asks. `order` permits it, or else the delegate.
    pub(super) fn admit_or_ask(
        &mut self,
        handle: CellHandle,
        admit: Admit,
        order: Option<u64>,
        return_stack: &mut ReturnStack,
    ) -> Result<Answer, Failure> {
        let id = admit.id;
        if self.ctx().router().account(id).is_some() {
            return self.admit_again(admit, order);
        }
        check_name(&admit.tenant.name)?;
        if self.is_unused_number(id) {
            check_owner(admit.tenant.owner)?;
            self.ctx().admit_tenant(id, admit.tenant);
            return Ok(self.welcome(id, order, true));
        }
        let source = self.recent_introduction(id).map(|it| it.source);
        let peer = source.or_else(|| self.reserved_for(id)).unwrap_or(REGISTRAR);
        let router = self.ctx().router();
        if router.destination(peer) == router.here() {
            return Err(invalid(NOT_INTRODUCED));
        }
        let governors = self.ctx().state.read::<Ownership>(&Ownership::key(TenantId::OPERATOR));
        let query = Query {
            id,
            owner: admit.tenant.owner,
            last_order: governors.map(|it| (it.orders, it.last_order)),
        };
        let entry = Entry::Admit { ticket: self.ctx().ticket(), asked_at: self.ctx().time() };
        let answer = admissions::push(self.ctx(), handle, entry, return_stack)?;
        self.ask(handle, peer, query, encode(&(admit, entry, order)), ReturnStack::default());
        Ok(answer)
    }

    pub(super) fn answer_query(
        &mut self,
        handle: CellHandle,
        from: CellId,
        args: &[u8],
        return_stack: ReturnStack,
    ) {
        let Some(query @ Query { id, owner, last_order }) = decode(args).ok().filter(|_| from.is_manager())
        else {
            return self.ctx().answer(handle, return_stack, Answer::Failed(Failure::UnknownMethod));
        };
        if let Err(closed) = require_open(self.ctx(), &Part::Owners(id)) {
            return self.ctx().answer(handle, return_stack, Answer::Failed(closed));
        }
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
        let has_parted = last_order.is_some_and(|(number, hash)| {
            let next = ctx.state.read::<SignedOrder>(&SignedOrder::key(number.saturating_add(1)));
            next.is_some_and(|it| it.order.previous != hash)
        });
        let mut rows = TenantRows {
            source: ctx.router().here(),
            read_at: ctx.time(),
            status,
            families: Some(families),
            has_parted,
        };
        if encode(&rows).len() > ARGS_BYTES_MAX {
            rows.families = None;
        }
        ctx.answer(handle, return_stack, Answer::Replied(encode(&rows)));
    }

    /// The context is the `admit` that waits, its entry and its order. There is none where the registrar has only passed the question on.
    pub(super) fn finish_query(
        &mut self,
        handle: CellHandle,
        mut context: &[u8],
        answer: &Answer,
    ) -> Result<Answer, Failure> {
        let Ok(admit) = Admit::deserialize(&mut context) else { return Ok(answer.clone()) };
        // A question that version 14 stored has no entry, and carries the return stack itself.
        let Ok(entry) = Entry::deserialize(&mut context) else {
            return self.admit_as_answered(admit, None, answer);
        };
        if admissions::is_asking(self.ctx(), entry) {
            let order = decode(context).unwrap_or_default();
            let answer = self.admit_as_answered(admit, order, answer).unwrap_or_else(Answer::Failed);
            admissions::end(self.ctx(), handle, &answer, |it| it == entry);
        }
        Ok(Answer::Replied(Vec::new()))
    }

    fn admit_as_answered(
        &mut self,
        admit: Admit,
        order: Option<u64>,
        answer: &Answer,
    ) -> Result<Answer, Failure> {
        let Answer::Replied(rows) = answer else { return Err(invalid(NOT_INTRODUCED)) };
        let mut rows: TenantRows = decode(rows).map_err(|_| invalid(NOT_INTRODUCED))?;
        let id = admit.id;
        if self.ctx().router().account(id).is_some() {
            return self.admit_again(admit, order);
        }
        rows.families = rows.families.or_else(|| Some(self.recent_introduction(id)?.families));
        let is_new = self.arrive(admit, order, rows)?;
        Ok(self.welcome(id, order, is_new))
    }

    fn welcome(&mut self, id: TenantId, order: Option<u64>, is_new: bool) -> Answer {
        let Some(order) = order else {
            self.stamp(id, Vec::from_iter(is_new.then_some(Setting::Admission)), None);
            return Answer::Replied(Vec::new());
        };
        let failure = self.catch_up_on_orders(order, id, is_new);
        self.end_ordered_admission(order, failure)
    }

    /// An order changes nothing, or one governor could set the terms back to those of any old admission.
    fn admit_again(&mut self, admit: Admit, order: Option<u64>) -> Result<Answer, Failure> {
        match order {
            Some(order) => Ok(self.end_ordered_admission(order, Some(SUPERSEDED.into()))),
            None => self.admit_and_stamp(admit),
        }
    }

    fn recent_introduction(&mut self, id: TenantId) -> Option<Introduction> {
        let ctx = self.ctx();
        let kept = ctx.state.read::<Introduction>(&Introduction::key(id));
        kept.filter(|it| ctx.time().since(it.proven_at) <= INTRODUCTION_AGE_MAX)
    }

    fn reserved_for(&mut self, id: TenantId) -> Option<SubnetId> {
        self.ctx().state.read(&Reservation::key(id)).map(|it: Reservation| it.subnet)
    }

    fn ask(
        &mut self,
        handle: CellHandle,
        peer: SubnetId,
        query: Query,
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
