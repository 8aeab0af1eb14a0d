//! The heights that are kept for clients that read a large range page by page.

use std::collections::VecDeque;
use std::time::Duration;

use tess_protocol::limits::RETAINED_HEIGHT_LIFETIME;
use tess_protocol::{Certificate, Height, Time};

use crate::workers::StateTurn;

/// Readers share the height that was retained last for this long. That bounds how many are kept, however many ask.
const SHARING_TIME: Duration = Duration::from_millis(250);

/// The retained certificates, oldest first, each with the time at which it was retained.
#[derive(Default)]
pub(super) struct RetainedHeights(VecDeque<(Time, Certificate)>);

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
            Some((since, last)) if now < *since + SHARING_TIME => {
                let is_usable = last.header.height >= min && turn.holds(last);
                if is_usable { Ok(*last) } else { Err(*since + SHARING_TIME) }
            }
            _ => {
                self.0.pop_back_if(|(_, last)| *last == newest);
                self.0.push_back((now, newest));
                turn.retain(newest.header.height);
                Ok(newest)
            }
        }
    }

    pub(super) fn exactly(&self, height: Height) -> Option<Certificate> {
        self.0.iter().map(|(_, certificate)| *certificate).find(|it| it.header.height == height)
    }

    /// When the oldest height is no longer needed.
    pub(super) fn next_expiry(&self) -> Time {
        self.0.front().map_or(Time::NEVER, |(since, _)| *since + SHARING_TIME + RETAINED_HEIGHT_LIFETIME)
    }

    pub(super) fn expire(&mut self, now: Time, turn: &mut StateTurn) {
        while self.next_expiry() <= now
            && let Some((_, certificate)) = self.0.pop_front()
        {
            turn.release(certificate.header.height);
        }
    }
}
