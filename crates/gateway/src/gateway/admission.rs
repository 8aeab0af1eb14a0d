//! Decides at once whether a client's request is refused, held for an unknown subnet, or given a permit and queued.

use std::time::Duration;

use bytes::Bytes;
use tess_client::clock;
use tess_client::dispatch::Question;
use tess_crypto::Hash;
use tess_protocol::api::{Query, Read, ReadAt, Rejection, Request, Response, Subscription, Tag};
use tess_protocol::begin::BEGIN;
use tess_protocol::limits::SUBSCRIPTION_HEARTBEAT;
use tess_protocol::{CellId, Height, SignedCall, SubnetId, TenantId};
use tess_server::SessionId;

use super::{Admitted, Kind, State};
use crate::budget::Permit;
use crate::calls::Unchecked;
use crate::clients::Session;
use crate::reads::Purpose;
use crate::unknown_subnets::{NO_SUCH_SUBNET, Subject};
use crate::upstream::Selection;

/// A call counts as one more request for each this many bytes.
const CALL_BYTES_A_REQUEST: usize = 4 << 10;
/// Clients ping with the last id, which no subnet has.
const PING_SUBNET: SubnetId = SubnetId(u16::MAX);

impl State {
    pub(super) fn admit(&mut self, session: SessionId, request: Request) {
        let Some(&Session { subnet, .. }) = self.clients.sessions.get(&session) else { return };
        if let Request::Subscribe(tag, _) | Request::Unsubscribe(tag) = request {
            self.unknown_subnets.unsubscribe(session, tag);
        }
        if let Some((subject, subnet)) = Subject::of(&request, subnet)
            && request.call().is_none_or(|call| call.network() == self.upstream.network().id)
            && let Some(permit) = self.permit_to_hold(session, subnet)
        {
            if let Subject::Subscription(tag) = subject {
                self.subscriptions.unsubscribe((session, tag));
            }
            return self.unknown_subnets.hold(session, subject, subnet, permit);
        }
        let nothing = || Selection::new(subnet, Vec::new(), true);
        let refusal = match request {
            Request::Call(call) => self.admit_call(session, call, None),
            Request::CallWithPass(call, pass) => self.admit_call(session, call, Some(pass)),
            Request::Read(tag, Read { height_min, ranges }) => self.admit_query(
                session,
                tag,
                Query { subnet, at: ReadAt::Newest { min: height_min }, ranges },
                None,
            ),
            Request::Query(tag, query) => self.admit_query(session, tag, query, None),
            Request::QueryFor(tag, query, reader) => self.admit_query(session, tag, query, Some(reader)),
            Request::Certificate(tag, height) => {
                let newest = Kind::Shared(Purpose::NewestCertificate, Height::GENESIS);
                let kind = height.map_or(newest, |_| Kind::Ask(Question::Certificate(height)));
                self.enqueue(session, tag, nothing(), kind).err().map(|_| Response::Certificate(tag, None))
            }
            Request::Status(tag) => {
                // The protocol has no way to refuse a status, except to close the connection.
                if let Err(why) = self.enqueue(session, tag, nothing(), Kind::Ask(Question::Status)) {
                    self.clients.outboxes.close(session, &why.to_string());
                }
                None
            }
            Request::Subscribe(tag, subscription) => {
                let refused = self.admit_subscription(session, tag, subscription).err();
                refused
                    .inspect(|_| self.subscriptions.unsubscribe((session, tag)))
                    .map(|why| Response::Update(tag, Err(why)))
            }
            Request::Time(tag, subnet, salt) => {
                self.admit_salt(session, tag, subnet, salt).err().map(|why| Response::Time(tag, Err(why)))
            }
            Request::Unsubscribe(tag) => return self.subscriptions.unsubscribe((session, tag)),
            Request::Hints => None,
        };
        refusal.into_iter().for_each(|refusal| self.clients.respond(session, refusal));
    }

    /// Returns the refusal, if there is one.
    fn admit_call(&mut self, session: SessionId, call: SignedCall, pass: Option<Bytes>) -> Option<Response> {
        self.clients.counters.calls += 1;
        // A repeat needs no room. To refuse it would make its sender give up on the original.
        let under_way = self.clients.sessions[&session].calls.get(&call.id());
        if under_way.is_some_and(|it| it.signature == call.signature() && it.pass == pass) {
            return None;
        }
        let permit = if call.network() == self.upstream.network().id {
            let (subnet, cost) = (call.cell().subnet, 1 + call.bytes().len() / CALL_BYTES_A_REQUEST);
            if call.cell() == CellId::manager(subnet, TenantId::OPERATOR) && call.method() == BEGIN {
                self.permit_before_first_block(session, subnet, cost)
            } else {
                self.permit(session, subnet, cost)
            }
        } else {
            Err(Rejection::WrongNetwork)
        };
        match permit {
            Ok(permit) => {
                self.calls.push(Unchecked { session, call, pass, permit });
                None
            }
            Err(why) => Some(Subject::Call(call.id(), call.cell()).refusal(why)),
        }
    }

    /// Returns the refusal, if there is one.
    fn admit_query(
        &mut self,
        session: SessionId,
        tag: Tag,
        Query { subnet, at, ranges }: Query,
        reader: Option<u16>,
    ) -> Option<Response> {
        // Only a gateway that the operator has named may speak for others.
        let reader = reader.filter(|_| session.origin.is_named).unwrap_or(session.origin.digest());
        self.clients.counters.reads += 1;
        let kind = if let ReadAt::Newest { min } | ReadAt::AnyAge { min } = at {
            Kind::Shared(Purpose::Read, min)
        } else {
            Kind::Page(at, reader)
        };
        let allows_any_age = matches!(at, ReadAt::AnyAge { .. });
        self.enqueue(session, tag, Selection::new(subnet, ranges, allows_any_age), kind)
            .err()
            .map(|why| Response::Read(tag, Err(why)))
    }

    fn admit_subscription(
        &mut self,
        session: SessionId,
        tag: Tag,
        subscription: Subscription,
    ) -> Result<(), Rejection> {
        let Subscription { subnet, height_min, interval_ms, ranges } = subscription;
        let permit = self.permit(session, subnet, 1)?;
        let selection = Selection::new(subnet, ranges, false);
        let terms = (height_min, Duration::from_millis(interval_ms.into()).min(SUBSCRIPTION_HEARTBEAT));
        self.subscriptions.subscribe(clock::now(), (session, tag), &selection, terms)?;
        let kind = Kind::Shared(Purpose::FirstUpdate, height_min);
        self.admitted.push(Admitted { session, tag, selection, kind, permit, since: clock::now() });
        Ok(())
    }

    fn admit_salt(
        &mut self,
        session: SessionId,
        tag: Tag,
        subnet: SubnetId,
        salt: Hash,
    ) -> Result<(), Rejection> {
        self.check_serves(subnet)?;
        self.clients.sessions.entry(session).and_modify(|it| it.salts += 1);
        for (session, tag) in self.salts[usize::from(subnet.0)].push((session, tag), salt) {
            self.clients.counters.overloaded += 1;
            self.clients.tell_time(session, tag, Err(Rejection::Overloaded));
        }
        Ok(())
    }

    fn enqueue(
        &mut self,
        session: SessionId,
        tag: Tag,
        selection: Selection,
        kind: Kind,
    ) -> Result<(), Rejection> {
        let permit = match kind {
            Kind::Ask(Question::Status) => self.permit_before_first_block(session, selection.subnet, 1)?,
            _ => self.permit(session, selection.subnet, 1)?,
        };
        self.admitted.push(Admitted { session, tag, selection, kind, permit, since: clock::now() });
        Ok(())
    }

    /// Room for a request to wait in `UnknownSubnets`, if it should. Without it, [`Self::permit`] decides at once.
    fn permit_to_hold(&mut self, session: SessionId, subnet: SubnetId) -> Option<Permit> {
        if self.upstream.network().subnet(subnet).is_some() || subnet == PING_SUBNET || self.is_draining {
            return None;
        }
        self.budget.take(session.origin, &self.clients.sessions[&session].used, subnet, 1)
    }

    pub(super) fn check_serves(&self, subnet: SubnetId) -> Result<(), Rejection> {
        if usize::from(subnet.0) >= self.progress.len() {
            // Any other subnet may have been added since the list was read.
            return Err(if subnet == PING_SUBNET { NO_SUCH_SUBNET } else { Rejection::Unavailable });
        } else if self.is_draining || self.has_stalled(subnet) {
            return Err(Rejection::Unavailable);
        }
        Ok(())
    }

    fn permit(&mut self, session: SessionId, subnet: SubnetId, cost: usize) -> Result<Permit, Rejection> {
        self.check_serves(subnet)?;
        self.make_room(session, subnet, cost)
    }

    /// Rule `start.begin`. A subnet that waits for a governor looks stalled, but its statuses and the governor's word must pass.
    fn permit_before_first_block(
        &mut self,
        session: SessionId,
        subnet: SubnetId,
        cost: usize,
    ) -> Result<Permit, Rejection> {
        let is_unseen = self.progress.get(usize::from(subnet.0)).is_some_and(|it| it.0 == Height::GENESIS);
        if !is_unseen || self.is_draining {
            self.check_serves(subnet)?;
        }
        self.make_room(session, subnet, cost)
    }

    fn make_room(&mut self, session: SessionId, subnet: SubnetId, cost: usize) -> Result<Permit, Rejection> {
        loop {
            let own = self.clients.sessions.get_mut(&session).expect("its request is being admitted");
            if let Some(permit) = self.budget.take(session.origin, &own.used, subnet, cost) {
                return Ok(permit);
            }
            self.clients.counters.overloaded += 1;
            let call = own.drop_long_wait(clock::now()).ok_or(Rejection::Overloaded)?;
            self.clients.respond(session, Response::NotAccepted(call, Rejection::Overloaded));
        }
    }
}
