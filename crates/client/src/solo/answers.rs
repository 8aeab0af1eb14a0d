//! Which answers a client accepts.

use tess_protocol::api::{ReadAt, Rejection, Response, Tag};
use tess_protocol::{Proof, Verdict};

use super::{Context, Policy};
use crate::solo::limits::Awaited;
use crate::solo::request::{Kind, Request, Stage};
use crate::solo::sources::Source;
use crate::{CellReading, Invalid, Page, Reading, Receipt};

impl Policy {
    pub fn receive(&mut self, cx: &mut Context, from: Source, response: Response) {
        self.links.note_response(cx.now, from);
        let judged = match response {
            Response::Outcomes(proof) => self.outcomes(cx, from, &proof),
            Response::Read(tag, Ok(proof)) => {
                self.read_at(from, tag).map_or(Ok(()), |index| self.page(cx, index, from, &proof))
            }
            Response::Read(tag, Err(why)) => {
                self.read_at(from, tag).into_iter().for_each(|index| self.rejected(cx, index, from, &why));
                Ok(())
            }
            Response::NotAccepted(id, why) => {
                for index in 0..self.requests.len() {
                    let request = &self.requests[index];
                    if request.call().is_some_and(|call| call.id() == id)
                        && request.attempt_at(from).is_some()
                    {
                        self.rejected(cx, index, from, &why);
                    }
                }
                Ok(())
            }
            Response::Certificate(..)
            | Response::Status(..)
            | Response::Update(..)
            | Response::Time(..)
            | Response::Hint(_) => Ok(()),
        };
        if judged.is_err() {
            self.disconnected(cx, from);
        }
    }

    fn read_at(&self, source: Source, tag: Tag) -> Option<usize> {
        let is_it = |request: &Request| {
            request.call().is_none() && request.attempt_at(source).is_some_and(|it| it.tag == tag)
        };
        self.requests.iter().position(is_it)
    }

    /// Rules `hedge.failed` and `hedge.stalled`.
    fn rejected(&mut self, cx: &mut Context, index: usize, by: Source, why: &Rejection) {
        let request = &mut self.requests[index];
        self.links.note_rejection(by, request.cell.subnet, why);
        request.rejections.retain(|(source, _)| *source != by);
        request.rejections.push((by, matches!(why, Rejection::Overloaded | Rejection::Unavailable)));
        request.withdraw_from(by);
        self.hedge_now(cx, index);
        self.look_further(cx, index);
        let request = &self.requests[index];
        if request.is_later_page() && request.waiting().next().is_none() && *why != Rejection::Overloaded {
            self.restart_paging(cx, index);
        }
    }

    fn outcomes(&mut self, cx: &mut Context, from: Source, proof: &Proof) -> Result<(), Invalid> {
        let subnet = proof.certificate.header.subnet;
        let waits_for = |request: &Request, id| {
            request.call().is_some_and(|call| call.id() == id)
                && request.cell.subnet == subnet
                && request.attempt_at(from).is_some()
        };
        let receipts =
            cx.verifier.receipts(subnet, proof, |id| self.requests.iter().any(|it| waits_for(it, id)))?;
        let is_superseded = |it: &Receipt| {
            it.verdict == Verdict::Accepted
                && receipts.iter().any(|by| by.call == it.call && by.verdict != it.verdict)
        };
        for receipt in receipts.iter().filter(|receipt| !is_superseded(receipt)) {
            self.freshness.observe(cx.now, &proof.certificate.header);
            self.client.see(subnet, proof.certificate.header.height);
            for index in (0..self.requests.len()).rev() {
                if !waits_for(&self.requests[index], receipt.call) {
                    continue;
                }
                if receipt.verdict == Verdict::Accepted {
                    self.accepted(cx, index, from);
                    continue;
                }
                self.prefer(cx, index, from);
                if let Kind::Call { done, .. } = self.requests.remove(index).kind {
                    done(Ok(receipt.clone()));
                }
            }
        }
        Ok(())
    }

    /// The source that showed `Accepted` alone has its time to send the last verdict.
    fn accepted(&mut self, cx: &mut Context, index: usize, by: Source) {
        if self.requests[index].awaited() != Awaited::Call {
            return;
        }
        self.prefer(cx, index, by);
        let request = &mut self.requests[index];
        if let Kind::Call { is_accepted, .. } = &mut request.kind {
            *is_accepted = true;
        }
        request.reset(cx.now, Some(by));
        request.expect(cx.now, cx.now + self.links.limits.silence(Awaited::LastVerdict));
    }

    fn page(&mut self, cx: &mut Context, index: usize, from: Source, proof: &Proof) -> Result<(), Invalid> {
        let (request, header) = (&self.requests[index], &proof.certificate.header);
        let (Some(attempt), Kind::Read(read)) = (request.attempt_at(from), &request.kind) else {
            return Ok(());
        };
        let (at, ranges) = read.query(&attempt);
        let is_as_asked = at.admits(header.height);
        if !is_as_asked {
            return Err(Invalid::Height);
        }
        let reading = cx.verifier.reading(request.cell.subnet, proof, &ranges)?;
        let wait = cx.now - attempt.written.unwrap_or(cx.now);
        self.links.limits.note_page(cx.now, reading.pages.iter().map(Page::bytes).sum(), wait);
        self.freshness.observe(cx.now, header);

        if matches!(at, ReadAt::Exactly(_)) {
            self.accept(cx, index, from, reading);
        } else if cx.behaviour.checks_freshness && !self.freshness.is_fresh(header, read.made) {
            // Rule `fresh.stale`. A stale answer would not stop the clock, so the client goes on as if it had none.
            self.links.get_mut(from).into_iter().for_each(|link| link.proven = Default::default());
            self.rejected(cx, index, from, &Rejection::Unavailable);
        } else if header.height >= self.client.seen(header.subnet) {
            self.accept(cx, index, from, reading);
        } else {
            // Rule `fresh.floor`.
            self.send_to(cx, index, from);
        }
        Ok(())
    }

    /// Ends the read, or asks for its next page.
    fn accept(&mut self, cx: &mut Context, index: usize, from: Source, reading: Reading) {
        self.prefer(cx, index, from);
        let Request { cell, kind: Kind::Read(read), .. } = &mut self.requests[index] else { return };
        let stage = std::mem::replace(&mut read.stage, Stage::First);
        let (is_retained, is_later) = (!matches!(stage, Stage::Whole), matches!(stage, Stage::Later { .. }));
        let pages = match stage {
            Stage::Whole | Stage::First => CellReading::first_page(*cell, reading),
            Stage::Later { mut so_far, .. } => {
                let unread = so_far.append(*cell, reading.pages);
                Ok((*so_far, unread))
            }
        };
        match pages {
            Ok((so_far, unread)) if !unread.is_empty() => {
                if is_retained {
                    read.stage = Stage::Later { so_far: Box::new(so_far), unread };
                }
                if !(is_later && self.leave_slow_pager(cx, index, from)) {
                    self.restart(cx, index);
                }
            }
            // Rule `reads.never-overtaken`. Only a whole read counts as seen, or two long ones could overtake each other for ever.
            Ok((whole, _)) if !self.client.see(cell.subnet, whole.certificate.header.height) => {
                read.made = cx.now;
                self.restart(cx, index);
            }
            whole => {
                if let Kind::Read(read) = self.requests.remove(index).kind {
                    // Rule `fresh.window`. It may have aged on its way.
                    let has_aged =
                        |it: &CellReading| !self.freshness.is_fresh(&it.certificate.header, cx.now);
                    (read.done)(whole.map(|(whole, _)| CellReading { is_stale: has_aged(&whole), ..whole }));
                }
            }
        }
    }
}
