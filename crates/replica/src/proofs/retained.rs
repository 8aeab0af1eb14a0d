//! The heights that are kept for clients that read a large range page by page.

use std::collections::VecDeque;
use std::time::Duration;

use tess_protocol::limits::RETAINED_HEIGHT_LIFETIME;
use tess_protocol::{Certificate, Height, Time};

use crate::workers::StateTurn;

/// Readers share the height that was retained last for this long. That bounds how many are kept, however many ask.
const SHARING_TIME: Duration = Duration::from_millis(250);

/// However long it is read, a height is not kept for longer, because it keeps old nodes of the trie in memory.
const LIFETIME_MAX: Duration = Duration::from_secs(120);
/// How many heights may outlive their first lifetime. The oldest are kept, since their readers have most to lose.
const RENEWED_MAX: usize = 16;

/// The retained heights, oldest first.
#[derive(Default)]
pub(super) struct RetainedHeights(VecDeque<Retained>);

struct Retained {
    certificate: Certificate,
    since: Time,
    until: Time,
}

impl RetainedHeights {
    /// A retained certificate of at least `min`, or the time at which `newest` or a later one can be retained.
    pub(super) fn at_least(
        &mut self,
        now: Time,
        min: Height,
        newest: Certificate,
        turn: &mut StateTurn,
    ) -> Result<Certificate, Time> {
        match self.0.back() {
            Some(Retained { since, certificate: last, .. }) if now < *since + SHARING_TIME => {
                let is_usable = last.header.height >= min && turn.holds(last);
                if is_usable { Ok(*last) } else { Err(*since + SHARING_TIME) }
            }
            _ => {
                self.0.pop_back_if(|last| last.certificate == newest);
                let until = now + SHARING_TIME + RETAINED_HEIGHT_LIFETIME;
                self.0.push_back(Retained { certificate: newest, since: now, until });
                turn.retain(newest.header.height);
                Ok(newest)
            }
        }
    }

    /// The certificate of a retained height, which is then kept for another lifetime.
    pub(super) fn renew(&mut self, now: Time, height: Height) -> Option<Certificate> {
        let retained = self.0.iter_mut().find(|it| it.certificate.header.height == height)?;
        retained.until =
            (now + RETAINED_HEIGHT_LIFETIME).clamp(retained.until, retained.since + LIFETIME_MAX);
        Some(retained.certificate)
    }

    /// When a height is next no longer needed.
    pub(super) fn next_expiry(&self) -> Time {
        self.0.iter().map(|retained| retained.until).min().unwrap_or(Time::NEVER)
    }

    pub(super) fn expire(&mut self, now: Time, turn: &mut StateTurn) {
        let mut kept = 0;
        self.0.retain(|Retained { certificate, since, until }| {
            let is_renewed = now >= *since + SHARING_TIME + RETAINED_HEIGHT_LIFETIME;
            let is_kept = now < *until && !(is_renewed && kept == RENEWED_MAX);
            kept += usize::from(is_kept);
            if !is_kept {
                turn.release(certificate.header.height);
            }
            is_kept
        });
    }
}
