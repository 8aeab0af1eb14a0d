//! The heights that are kept for clients that read a large range page by page.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tess_fair::Origin;
use tess_protocol::limits::RETAINED_HEIGHT_LIFETIME;
use tess_protocol::{Certificate, Height, Time};

use crate::workers::StateTurn;

/// Readers share the height that was retained last for this long. That bounds how many are kept, however many ask.
const SHARING_TIME: Duration = Duration::from_millis(250);

/// However long it is read, a height is not kept for longer, because it keeps old nodes of the trie in memory.
const LIFETIME_MAX: Duration = Duration::from_secs(120);
/// How many heights may outlive their first lifetime. They are shared by origin.
const RENEWED_MAX: usize = 16;
/// How many readers of one height are remembered, in each class of origins.
const READERS_MAX: usize = 64;

/// The retained heights, oldest first.
#[derive(Default)]
pub(super) struct RetainedHeights(VecDeque<Retained>);

struct Retained {
    certificate: Certificate,
    since: Time,
    until: Time,
    /// Who has renewed it, and until when.
    readers: BTreeMap<Origin, Time>,
}

impl Retained {
    fn is_renewed(&self, now: Time) -> bool {
        now >= self.since + SHARING_TIME + RETAINED_HEIGHT_LIFETIME
    }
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
                self.0.push_back(Retained {
                    certificate: newest,
                    since: now,
                    until,
                    readers: BTreeMap::new(),
                });
                turn.retain(newest.header.height);
                Ok(newest)
            }
        }
    }

    /// The certificate of a retained height, which is then kept for another lifetime.
    pub(super) fn renew(&mut self, now: Time, height: Height, reader: Origin) -> Option<Certificate> {
        let retained = self.0.iter_mut().find(|it| it.certificate.header.height == height)?;
        retained.until =
            (now + RETAINED_HEIGHT_LIFETIME).clamp(retained.until, retained.since + LIFETIME_MAX);
        retained.readers.retain(|_, until| now < *until);
        let others = retained.readers.keys().filter(|it| it.is_named == reader.is_named && **it != reader);
        if others.count() < READERS_MAX {
            retained.readers.insert(reader, retained.until);
        }
        Some(retained.certificate)
    }

    /// When a height is next no longer needed.
    pub(super) fn next_expiry(&self) -> Time {
        self.0.iter().map(|retained| retained.until).min().unwrap_or(Time::NEVER)
    }

    pub(super) fn expire(&mut self, now: Time, turn: &mut StateTurn) {
        self.0.retain(|retained| {
            if now >= retained.until {
                turn.release(retained.certificate.header.height);
            }
            now < retained.until
        });
        while let Some(surplus) = self.surplus(now).and_then(|place| self.0.remove(place)) {
            turn.release(surplus.certificate.header.height);
        }
    }

    /// While too many heights are renewed, the place of the one that must go.
    ///
    /// It is of the class that has over half of them. A height counts for the reader that has fewest, so nobody can have another's
    /// height dropped by reading it too. Among equals the newest goes, since its readers have least to lose.
    fn surplus(&self, now: Time) -> Option<usize> {
        let renewed = || self.0.iter().take_while(|retained| retained.is_renewed(now));
        renewed().nth(RENEWED_MAX)?;
        let readers = |retained: &Retained| {
            Vec::from_iter(
                retained.readers.iter().filter(|(_, until)| now < **until).map(|(reader, _)| *reader),
            )
        };
        let readers = Vec::from_iter(renewed().map(readers));
        let mut held = BTreeMap::<Origin, usize>::new();
        readers.iter().flatten().for_each(|reader| *held.entry(*reader).or_default() += 1);
        let is_named = |place: usize| readers[place].iter().any(|reader| reader.is_named);
        let are_most_named = (0..readers.len()).filter(|place| is_named(*place)).count() > RENEWED_MAX / 2;
        let places = (0..readers.len()).filter(|place| is_named(*place) == are_most_named);
        places.max_by_key(|place| readers[*place].iter().map(|reader| held[reader]).min())
    }
}
