//! What happens when a replica speaks.

use std::time::Duration;

use tess_protocol::api::{Rejection, Response, Tag};
use tess_protocol::{Height, NodeIndex, NodeSet, Proof, Time, Verdict};

use super::Dispatcher;
use super::convoy::turn_of;
use super::health::scramble;
use super::job::{Pending, Work};
use crate::{Invalid, Receipt, Trouble};

/// The first pause after a replica asks for time. It doubles with each copy sent.
const PAUSE_MIN: Duration = Duration::from_millis(25);
const PAUSE_MAX: Duration = Duration::from_secs(2);

impl Dispatcher {
    pub fn receive(&mut self, now: Time, from: NodeIndex, response: Response) {
        let judged = match response {
            Response::Certificate(tag, _) | Response::Status(tag, _) => {
                return self.told(from, tag, response);
            }
            Response::Read(tag, _) if self.was_asked(from, tag) => return self.told(from, tag, response),
            Response::Update(..) => return,
            _ if self.health.is_shunned(from) => return,
            Response::Outcomes(proof) => self.outcomes(now, from, &proof),
            Response::Read(tag, Ok(proof)) => self.read(now, from, tag, &proof),
            Response::Read(tag, Err(rejection)) => {
                if self.pending.get(&tag).is_some_and(|pending| matches!(pending.work, Work::Read { .. })) {
                    self.rejected(now, from, tag, rejection);
                }
                Ok(())
            }
            Response::NotAccepted(call, rejection) => {
                for tag in self.calls.get(&call).cloned().unwrap_or_default() {
                    self.rejected(now, from, tag, rejection.clone());
                }
                Ok(())
            }
        };
        if let Err(invalid) = judged {
            tracing::debug!(replica = %self.node(from), "shunned for {invalid}");
            self.health.lied(now, from);
            self.abandon(now, from, &Trouble::Invalid(self.node(from), invalid));
        }
    }

    fn was_asked(&self, replica: NodeIndex, tag: Tag) -> bool {
        let pending = self.pending.get(&tag);
        pending.is_some_and(|pending| {
            matches!(pending.work, Work::Ask { .. }) && pending.tried.contains(replica)
        })
    }

    fn told(&mut self, from: NodeIndex, tag: Tag, response: Response) {
        if self.was_asked(from, tag)
            && let Some(Pending { work: Work::Ask { done, .. }, .. }) = self.pending.remove(&tag)
        {
            done(Ok(response));
        }
    }

    /// A proof is as good from one replica as from another, so every call that it speaks of is answered.
    fn outcomes(&mut self, now: Time, from: NodeIndex, proof: &Proof) -> Result<(), Invalid> {
        for receipt in self.verifier.receipts(self.subnet, proof, |call| self.calls.contains_key(&call))? {
            self.proved(from, receipt.certificate.header.height);
            let mut tags = self.calls.get(&receipt.call).cloned().unwrap_or_default();
            let Some(last) = tags.pop() else { continue };
            for tag in tags {
                self.outcome(now, from, tag, receipt.clone());
            }
            self.outcome(now, from, last, receipt);
        }
        Ok(())
    }

    fn outcome(&mut self, now: Time, from: NodeIndex, tag: Tag, receipt: Receipt) {
        let Some(mut pending) = self.pending.remove(&tag) else { return };
        if let Work::Call { client, call, is_repeat, accepted: None, .. } = &pending.work {
            if call.sender() == client.public() {
                client.settled(call);
            }
            if !self.paused.is_empty() {
                self.paused.remove(&turn_of(call));
                self.send_followers(now, turn_of(call));
            }
            if !is_repeat {
                self.answered(now, from, &pending);
            }
        }
        if receipt.verdict == Verdict::Accepted {
            if let Work::Call { accepted, .. } = &mut pending.work {
                *accepted = Some(receipt.height);
            }
            self.pending.insert(tag, pending);
            return;
        }
        self.retire(tag, &pending);
        if let Work::Call { client, done, .. } = pending.work {
            client.see(self.subnet, receipt.certificate.header.height);
            done(Ok(receipt));
        }
    }

    fn read(&mut self, now: Time, from: NodeIndex, tag: Tag, proof: &Proof) -> Result<(), Invalid> {
        // The slower copies of a hedged read are dropped here, unverified.
        let Some(Pending { work: Work::Read { client, ranges, height_min, .. }, waiting_on, .. }) =
            self.pending.get(&tag)
        else {
            return Ok(());
        };
        let height = proof.certificate.header.height;
        if height < *height_min {
            return Err(Invalid::Height);
        }
        let reading = self.verifier.reading(self.subnet, proof, ranges)?;
        // While this was on its way, the user may have been shown something newer.
        let is_newest = client.as_ref().is_none_or(|client| client.see(self.subnet, height));
        let was_last_hope = *waiting_on == NodeSet::only(from);
        self.proved(from, height);

        let Some(mut pending) = self.pending.remove(&tag) else { return Ok(()) };
        if is_newest {
            // A liar can pad a witness to make every page short, so short pages move the reader on.
            if reading.breaks_off_early() {
                self.health.missed(pending.work.kind(), from);
            } else {
                self.answered(now, from, &pending);
            }
            if let Work::Read { done, .. } = pending.work {
                done(Ok(reading));
            }
        } else if !was_last_hope {
            pending.waiting_on = pending.waiting_on.without(from);
            self.pending.insert(tag, pending);
        } else if self.health.trusted(pending.work.kind()).contains(self.freshest.1) {
            // A replica that lags could lose this race every time.
            self.send(now, tag, pending, NodeSet::only(self.freshest.1));
        } else {
            self.send_to_next(now, tag, pending, 1);
        }
        Ok(())
    }

    fn rejected(&mut self, now: Time, from: NodeIndex, tag: Tag, rejection: Rejection) {
        // A replica that was not asked has no say, and each one that was has it once.
        if !self.pending.get(&tag).is_some_and(|pending| pending.waiting_on.contains(from)) {
            return;
        }
        let Some(mut pending) = self.pending.remove(&tag) else { return };
        pending.waiting_on = pending.waiting_on.without(from);

        let is_accepted = matches!(pending.work, Work::Call { accepted: Some(_), .. });
        if is_lasting(&rejection) && !is_accepted && pending.refused(from, &rejection) > self.faults {
            self.retire(tag, &pending);
            return pending.reject(now, rejection);
        }
        if !matches!(rejection, Rejection::NonceEarly { .. }) {
            self.health.missed(pending.work.kind(), from);
        }
        let asks_for_time = matches!(rejection, Rejection::Overloaded | Rejection::NonceEarly { .. });
        pending.trouble = Trouble::Rejected(self.node(from), rejection);

        if !pending.waiting_on.is_empty() {
            self.pending.insert(tag, pending);
        } else if asks_for_time || pending.copies > 2 * self.faults {
            let pause = pause(&pending, asks_for_time, self.faults, tag);
            if let Work::Call { call, accepted: None, .. } = &pending.work {
                self.paused.insert(turn_of(call), tag);
            }
            self.park(tag, pending, now + pause);
        } else {
            self.send_to_next(now, tag, pending, 1);
        }
    }

    fn answered(&mut self, now: Time, from: NodeIndex, pending: &Pending) {
        let kind = pending.work.kind();
        // Another replica's proof may bring the news first, but only the one that was asked can have passed it on.
        let by = if pending.copies == 1 { pending.tried.iter().next().unwrap_or(from) } else { from };
        if pending.waiting_on.contains(by) {
            self.health.answered(kind, by);
        }
        // Once it has been hedged, the wait says more about the timer than about the subnet. But if a replica
        // asked earlier is still the first to answer, the timer was too short and must learn that.
        if pending.sent == pending.started || !pending.waiting_on.contains(from) {
            self.paces[kind as usize].record(now, pending.started, pending.serial);
        }
    }

    fn proved(&mut self, by: NodeIndex, height: Height) {
        if height > self.freshest.0 {
            self.freshest = (height, by);
        }
    }
}

/// Whether every honest replica would say the same, now and a moment later.
fn is_lasting(rejection: &Rejection) -> bool {
    use Rejection::*;
    match rejection {
        BadSignature | WrongNetwork | WrongSubnet(_) | UnknownCell(_) | NotOwner | TenantFull => true,
        NonceUsed { .. } | ReadTooLarge | BadPass => true,
        NonceEarly { .. } | Overloaded | Unavailable | Stale { .. } | HeightNotRetained(_) => false,
    }
}

/// Between half and all of a doubling pause, so that requests turned away together do not return together.
fn pause(pending: &Pending, asked_for_time: bool, faults: usize, tag: Tag) -> Duration {
    let doublings = if asked_for_time { pending.copies } else { pending.copies - 2 * faults };
    let pause = PAUSE_MAX.min(PAUSE_MIN * (1 << doublings.min(8)));
    pause / 2 + pause * (scramble(u64::from(tag) ^ pending.sent.0) % 128) as u32 / 256
}
