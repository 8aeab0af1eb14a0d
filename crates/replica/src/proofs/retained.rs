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
/// How many heights may outlive their first lifetime. They are shared by origin, and then by reader.
const RENEWED_MAX: usize = 16;
/// How many readers of one height are remembered: in each class of origins, and of one origin.
const READERS_MAX: usize = 256;
const ORIGIN_READERS_MAX: usize = 4;

/// Who reads a page. Anyone can name any digest, so it only divides its origin's share.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Reader {
    pub(super) origin: Origin,
    /// Of the origin's own address, unless that is a gateway which has named its client.
    pub(super) digest: u16,
}

/// The retained heights, oldest first.
#[derive(Default)]
pub(super) struct RetainedHeights(VecDeque<Retained>);

struct Retained {
    certificate: Certificate,
    since: Time,
    until: Time,
    /// Who has renewed it, and until when.
    readers: BTreeMap<Reader, Time>,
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
    pub(super) fn renew(&mut self, now: Time, height: Height, reader: Reader) -> Option<Certificate> {
        let retained = self.0.iter_mut().find(|it| it.certificate.header.height == height)?;
        retained.until =
            (now + RETAINED_HEIGHT_LIFETIME).clamp(retained.until, retained.since + LIFETIME_MAX);
        retained.readers.retain(|_, until| now < *until);
        let others = retained
            .readers
            .keys()
            .filter(|it| it.origin.is_named == reader.origin.is_named && **it != reader);
        let neighbours = others.clone().filter(|it| it.origin == reader.origin);
        if others.count() < READERS_MAX && neighbours.count() < ORIGIN_READERS_MAX {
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
    /// It is of the class that has over half of them. A height counts for the reader with the least [`usage`], so nobody can have
    /// another's height dropped by reading it too. Among equals the newest goes, since its readers have least to lose.
    fn surplus(&self, now: Time) -> Option<usize> {
        let renewed = || self.0.iter().take_while(|retained| retained.is_renewed(now));
        renewed().nth(RENEWED_MAX)?;
        let readers = |retained: &Retained| {
            Vec::from_iter(
                retained.readers.iter().filter(|(_, until)| now < **until).map(|(reader, _)| *reader),
            )
        };
        let readers = Vec::from_iter(renewed().map(readers));
        let usage = usage(&readers);
        let is_named = |place: usize| readers[place].iter().any(|reader| reader.origin.is_named);
        let are_most_named = (0..readers.len()).filter(|place| is_named(*place)).count() > RENEWED_MAX / 2;
        let places = (0..readers.len()).filter(|place| is_named(*place) == are_most_named);
        places.max_by_key(|place| readers[*place].iter().map(|reader| usage[reader]).min())
    }
}

/// How much each reader of these heights is held to use. It is the sum of two counts of heights, and in both only readers who have
/// no more than it has are counted.
///
/// - Those of its origin. So an origin gains little by inventing readers, and a gateway's modest users do not answer for its
///   greedy ones.
/// - Those of its digest through any origin. So an address gains little by using many gateways, and an origin that names
///   another's digest can at most double that count.
fn usage(readers: &[Vec<Reader>]) -> BTreeMap<Reader, u32> {
    // Sets of heights, with a bit for each place. Heights come due four a second, so there are seldom many over `RENEWED_MAX`.
    let mut of_reader = BTreeMap::<Reader, u128>::new();
    for (place, readers) in readers.iter().enumerate() {
        for reader in readers {
            *of_reader.entry(*reader).or_default() |= 1 << place.min(127);
        }
    }
    let (mut of_origin, mut of_digest) = (BTreeMap::new(), BTreeMap::new());
    for (reader, own) in &of_reader {
        *of_origin.entry((reader.origin, own.count_ones())).or_default() |= own;
        *of_digest.entry((reader.digest, own.count_ones())).or_default() |= own;
    }
    let usage_of = |(&reader, own): (&Reader, &u128)| {
        let own = own.count_ones();
        (reader, held_up_to(&of_origin, reader.origin, own) + held_up_to(&of_digest, reader.digest, own))
    };
    of_reader.iter().map(usage_of).collect()
}

/// How many heights a group has for its readers with at most `own` each. `held` is by group and by that number.
fn held_up_to<G: Ord + Copy>(held: &BTreeMap<(G, u32), u128>, group: G, own: u32) -> u32 {
    held.range((group, 0)..=(group, own)).fold(0, |all, (_, heights)| all | heights).count_ones()
}
