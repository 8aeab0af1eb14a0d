//! What clients ask of a replica.

use tess_protocol::api::{Phase, Rejection, Request, Response};
use tess_protocol::{CellId, SignedCall, TenantId, Time};

use super::Replica;
use crate::{ConnectionId, Core};

impl Replica {
    pub(super) fn on_request(&mut self, now: Time, phase: Phase, connection: ConnectionId, request: Request) {
        let available = if phase == Phase::Serving { Ok(()) } else { Err(Rejection::Unavailable) };
        match request {
            Request::Call(call) => self.on_call(now, phase, connection, call, None),
            Request::CallWithPass(call, pass) => self.on_call(now, phase, connection, call, Some(&pass)),
            Request::Read(tag, read) => {
                self.tallies.add("tess_reads_total", 1);
                let certified = self.certifier.height();
                if let Err(why) =
                    available.and_then(|()| self.desk.read(now, certified, connection, tag, read))
                {
                    self.out.respond(connection, Response::Read(tag, Err(why)));
                }
            }
            Request::Query(tag, _) => {
                self.out.respond(connection, Response::Read(tag, Err(Rejection::Unavailable)))
            }
            Request::Subscribe(tag, _) => {
                self.out.respond(connection, Response::Update(tag, Err(Rejection::Unavailable)))
            }
            Request::Unsubscribe(_) => {}
            Request::Certificate(tag, height) => {
                let certificate = height.map_or(self.certifier.newest(), |height| self.certifier.at(height));
                self.out.respond(connection, Response::Certificate(tag, certificate.copied()));
            }
            Request::Status(tag) => {
                self.out.respond(connection, Response::Status(tag, Box::new(self.status(now))))
            }
        }
    }

    fn check_address(&self, call: &SignedCall) -> Result<(), Rejection> {
        if call.network() != self.network {
            Err(Rejection::WrongNetwork)
        } else if call.cell().subnet != self.me.subnet {
            Err(Rejection::WrongSubnet(self.me.subnet))
        } else {
            Ok(())
        }
    }

    fn on_call(
        &mut self,
        now: Time,
        phase: Phase,
        connection: ConnectionId,
        call: SignedCall,
        pass: Option<&[u8]>,
    ) {
        let id = call.id();
        if let Err(why) = self.try_call(now, phase, connection, call, pass) {
            self.out.reject(connection, id, why);
        }
    }

    fn try_call(
        &mut self,
        now: Time,
        phase: Phase,
        connection: ConnectionId,
        call: SignedCall,
        pass: Option<&[u8]>,
    ) -> Result<(), Rejection> {
        self.check_address(&call)?;
        // Rule V5. The operator must be able to suspend a tenant that has made every replica lag.
        let is_for_operator = call.cell() == CellId::manager(self.me.subnet, TenantId::OPERATOR);
        if phase != Phase::Serving && !(is_for_operator && self.is_only_lagging()) {
            return Err(Rejection::Unavailable);
        }
        // Rule A3.
        let is_coming = self.intake.recent.contains(call.id())
            && !self.desk.loses_patience(now, self.intake.tried_until, call.id());
        if is_coming || self.desk.knows(call.id()) {
            self.desk.watch(now, connection, call.id(), &mut self.out);
            Ok(())
        } else {
            self.admission.offer(now, call, pass, connection)
        }
    }
}
