//! Rule Q10. Paces the calls that a tenant's cells forward for another tenant.
//!
//! All that one cell sends to another keeps its order, so the next cell cannot put its own tenant's work ahead of those.
//! They are therefore let in only as fast as they are answered, which keeps the queue that they make to about a second.

use borsh::{BorshDeserialize, BorshSerialize};
use tess_protocol::{SubnetId, TenantId, Time};

use crate::bounds::{PACING_PERIOD, VISITOR_MESSAGES};
use crate::{Slot, Traffic};

/// Of one tenant's forwards to one subnet, in the chains that one other tenant began.
#[derive(Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Pace {
    in_flight: u64,
    /// The last period of running time in which one was answered.
    period: u64,
    /// How many were answered in that period, and in the one before it.
    answers: [u64; 2],
}

fn period_of(running: Time) -> u64 {
    running.0 / PACING_PERIOD.as_micros() as u64
}

impl Pace {
    fn answers_at(&self, running: Time) -> [u64; 2] {
        match period_of(running) - self.period {
            0 => self.answers,
            1 => [0, self.answers[0]],
            _ => [0, 0],
        }
    }

    fn has_room(&self, running: Time) -> bool {
        let [latest, before] = self.answers_at(running);
        self.in_flight < VISITOR_MESSAGES + latest.max(before)
    }
}

impl Traffic {
    /// Whether a call in a chain that `origin` began waits, rather than be forwarded to that subnet now.
    pub(crate) fn is_paced(&self, slot: Slot, origin: TenantId, subnet: SubnetId, number: u64) -> bool {
        let (cell, ledger) = (self.id(slot), &self.router.ledger);
        if self.account_of(slot).controls.is_suspended || self.router.is_in_trouble(subnet) {
            return false;
        }
        let has_room =
            ledger.paces.get(&(cell.tenant, origin, subnet)).is_none_or(|it| it.has_room(ledger.running));
        self.router.waiting.has_earlier(cell, (subnet, Some(origin)), number)
            || !(has_room || self.free_turns.contains(&(cell, origin, subnet)))
    }

    pub(crate) fn note_forward(&mut self, slot: Slot, origin: TenantId, subnet: SubnetId) {
        let cell = self.id(slot);
        self.free_turns.remove(&(cell, origin, subnet));
        self.router.ledger.paces.entry((cell.tenant, origin, subnet)).or_default().in_flight += 1;
    }

    pub(crate) fn note_answer(&mut self, tenant: TenantId, origin: TenantId, subnet: SubnetId) {
        let (key, ledger) = ((tenant, origin, subnet), &mut self.router.ledger);
        let Some(pace) = ledger.paces.get_mut(&key) else { return };
        let [latest, before] = pace.answers_at(ledger.running);
        *pace = Pace {
            in_flight: pace.in_flight - 1,
            period: period_of(ledger.running),
            answers: [latest + 1, before],
        };
        if pace.in_flight == 0 {
            ledger.paces.remove(&key);
        }
    }
}
