//! Which answers a buyer accepts.

use tess_client::{CellReading, Invalid, Reading};
use tess_protocol::api::{ReadAt, Response, Tag};
use tess_protocol::{Proof, Verdict};

use super::{Buyer, Context};
use crate::buyers::request::{
    ACCEPTED_SILENCE, CONNECT_SILENCE, Comparison, Kind, READ_SILENCE, Request, Stage,
};
use crate::buyers::sources::Source;

impl Buyer {
    pub(in crate::buyers) fn receive(&mut self, cx: &mut Context, from: Source, response: Response) {
        let judged = match response {
            Response::Outcomes(proof) => self.outcomes(cx, from, &proof),
            Response::Read(tag, Ok(proof)) => {
                self.read_at(from, tag).map_or(Ok(()), |index| self.page(cx, index, from, &proof))
            }
            Response::Read(tag, Err(_)) => {
                self.read_at(from, tag).into_iter().for_each(|index| self.rejected(cx, index, from));
                Ok(())
            }
            Response::NotAccepted(id, _) => {
                for index in 0..self.requests.len() {
                    let request = &self.requests[index];
                    if request.call().is_some_and(|call| call.id() == id)
                        && request.attempt_at(from).is_some()
                    {
                        self.rejected(cx, index, from);
                    }
                }
                Ok(())
            }
            Response::Certificate(..) | Response::Status(..) | Response::Update(..) => Ok(()),
        };
        if judged.is_err() {
            self.drop_source(cx, from, true);
        }
    }

    /// Rule F4. From now on two gateways are enough.
    pub(super) fn third_is_late(&mut self, cx: &mut Context, index: usize) {
        if let Kind::Read(read) = &mut self.requests[index].kind {
            read.comparison.iter_mut().for_each(|comparison| comparison.third_late_at = None);
        }
        self.accept_newest_if_enough(cx, index);
    }

    fn read_at(&self, source: Source, tag: Tag) -> Option<usize> {
        let is_it = |request: &Request| {
            request.call().is_none() && request.attempt_at(source).is_some_and(|it| it.tag == tag)
        };
        self.requests.iter().position(is_it)
    }

    /// Rule H3.
    fn rejected(&mut self, cx: &mut Context, index: usize, by: Source) {
        self.requests[index].withdraw_from(by);
        self.hedge_now(cx, index);
        if self.requests[index].is_later_page() && self.requests[index].attempts.is_empty() {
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
        for receipt in receipts {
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
    fn accepted(&mut self, cx: &Context, index: usize, by: Source) {
        let Kind::Call { is_accepted: is_accepted @ false, .. } = &mut self.requests[index].kind else {
            return;
        };
        *is_accepted = true;
        self.prefer(cx, index, by);
        let overdue_at = self.after(cx, ACCEPTED_SILENCE);
        let request = &mut self.requests[index];
        request.attempts.retain(|attempt| attempt.source == by);
        (request.tried, request.rounds, request.overdue_at) = (vec![by], 0, overdue_at);
    }

    fn page(&mut self, cx: &mut Context, index: usize, from: Source, proof: &Proof) -> Result<(), Invalid> {
        let third_late_at = self.after(cx, CONNECT_SILENCE + READ_SILENCE);
        let (request, header) = (&mut self.requests[index], &proof.certificate.header);
        let (Some(attempt), Kind::Read(read)) = (request.attempt_at(from), &mut request.kind) else {
            return Ok(());
        };
        let (at, ranges) = read.query(attempt.height_min);
        let is_as_asked = match at {
            ReadAt::Newest { min } | ReadAt::Retained { min } => header.height >= min,
            ReadAt::Exactly(height) => header.height == height,
        };
        if !is_as_asked {
            return Err(Invalid::Height);
        }
        let reading = cx.verifier.reading(request.cell.subnet, proof, ranges)?;
        if matches!(at, ReadAt::Exactly(_)) {
            self.accept(cx, index, from, reading);
            return Ok(());
        }

        self.freshness.observe(cx.now, header);
        if !cx.checks_freshness || self.freshness.is_fresh(cx.now, header, read.made) {
            self.accept_unless_overtaken(cx, index, from, reading);
        } else {
            let new = Comparison { answers: Vec::new(), third_late_at: Some(third_late_at) };
            let Comparison { answers, .. } = read.comparison.get_or_insert(new);
            answers.retain(|(source, ..)| *source != from);
            answers.push((from, reading, cx.now));
            self.hedge_now(cx, index);
            self.accept_newest_if_enough(cx, index);
        }
        Ok(())
    }

    /// Rules F4 and F5.
    fn accept_newest_if_enough(&mut self, cx: &mut Context, index: usize) {
        let request = &self.requests[index];
        let Some(Comparison { answers, third_late_at }) = request.comparison() else { return };
        let sources = answers.iter().map(|(source, ..)| *source);
        if self.sources.are_enough(sources, cx.faults(request.cell.subnet), third_late_at.is_none())
            && let Some((source, reading, arrived)) =
                answers.iter().max_by_key(|(_, reading, _)| reading.certificate.header.height).cloned()
        {
            self.freshness.adopt(&reading.certificate.header, arrived);
            self.accept_unless_overtaken(cx, index, source, reading);
        }
    }

    /// Rule F1.
    fn accept_unless_overtaken(&mut self, cx: &mut Context, index: usize, from: Source, reading: Reading) {
        if let Kind::Read(read) = &mut self.requests[index].kind {
            read.comparison = None;
        }
        let header = &reading.certificate.header;
        if self.client.see(header.subnet, header.height) {
            self.accept(cx, index, from, reading);
        } else {
            self.send_to(cx, index, from);
        }
    }

    /// Ends the read, or asks for its next page.
    fn accept(&mut self, cx: &mut Context, index: usize, from: Source, reading: Reading) {
        self.prefer(cx, index, from);
        let Request { cell, kind: Kind::Read(read), .. } = &mut self.requests[index] else { return };
        let stage = std::mem::replace(&mut read.stage, Stage::First);
        let is_retained = !matches!(stage, Stage::Whole);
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
                self.restart_at_primary(cx, index);
            }
            whole => {
                if let Kind::Read(read) = self.requests.remove(index).kind {
                    (read.done)(whole.map(|(whole, _)| whole));
                }
            }
        }
    }
}
