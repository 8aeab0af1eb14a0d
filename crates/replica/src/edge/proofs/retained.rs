//! The heights that are kept for clients that read a large range page by page.
//!
//! **`proofs.paging`.** A height is retained for paging only when a client asks, and at most four are in a
//! second. Each page renews it for 10 s, up to 2 minutes, but only 16 heights outlive their first 10 s.
//!
//! A height counts against the address that renews it, and against the one that a gateway names as its
//! reader. The address with most gives one up, and among equals the oldest stay. A named gateway's readers
//! keep 8 in any case, and together count as three addresses.
//!
//! Heights also go, whatever their age, while old states pass their budget on the disk (`state.old`). Of those that cost any, one
//! that nobody has renewed goes first, and then one of the address with most. The last is spared, as a lease is (`disk.space`).

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tess_fair::Origin;
use tess_protocol::limits::RETAINED_HEIGHT_LIFETIME;
use tess_protocol::{Height, Time};
use tess_state::VersionTable;

use crate::workers::CertifiedVersion;

/// Readers share the height that was retained last for this long. That bounds how many are kept, however many ask.
const SHARING_TIME: Duration = Duration::from_millis(250);

/// However long it is read, a height is not kept for longer, because it keeps old nodes of the trie in memory.
const LIFETIME_MAX: Duration = Duration::from_secs(120);
/// How many heights may outlive their first lifetime. They are shared by address.
const RENEWED_MAX: usize = 16;
/// A named gateway's readers together count as so many addresses. It is a limit because the gateway may be inventing them.
const NAMED_SHARES: u32 = 3;
/// How many readers of one height are remembered: in each class of origins, and of one origin.
const READERS_MAX: usize = 256;
const ORIGIN_READERS_MAX: usize = 4;

/// Who reads a page. Anyone can name any digest, so a page counts against its origin too.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Reader {
    pub(super) origin: Origin,
    /// Of the origin's own address, unless that is a gateway which has named its client.
    pub(super) digest: u16,
}

/// What heights count against. All that one address reads, directly or through honest gateways, counts against one account.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Account {
    Digest(u16),
    NamedGateway(u64),
}

/// Whether nobody vouches for a reader's digest, and how many heights the reader has.
type Rank = (bool, u32);

impl Reader {
    /// The accounts of its digest and of its origin, each with what one height counts for there.
    fn accounts(self) -> [(Account, u32); 2] {
        let of_origin = if self.origin.is_named {
            (Account::NamedGateway(self.origin.address), 1)
        } else {
            (Account::Digest(self.origin.digest()), NAMED_SHARES)
        };
        [(Account::Digest(self.digest), NAMED_SHARES), of_origin]
    }

    fn rank(self, heights: u128) -> Rank {
        (!self.origin.is_named && self.digest != self.origin.digest(), heights.count_ones())
    }
}

/// The retained heights, oldest first.
#[derive(Default)]
pub(super) struct RetainedHeights(VecDeque<Retained>);

struct Retained {
    certified: CertifiedVersion,
    since: Time,
    until: Time,
    /// Who has renewed it, and until when.
    readers: BTreeMap<Reader, Time>,
}

impl Retained {
    fn readers(&self, now: Time) -> Vec<Reader> {
        self.readers.iter().filter(|(_, until)| now < **until).map(|(reader, _)| *reader).collect()
    }

    fn is_renewed(&self, now: Time) -> bool {
        now >= self.since + SHARING_TIME + RETAINED_HEIGHT_LIFETIME
    }
}

impl RetainedHeights {
    /// A retained version of at least `min`, or the time at which `newest` or a later one can be retained.
    pub(super) fn at_least(
        &mut self,
        now: Time,
        min: Height,
        newest: CertifiedVersion,
    ) -> Result<CertifiedVersion, Time> {
        match self.0.back() {
            Some(Retained { since, certified: last, .. }) if now < *since + SHARING_TIME => {
                if last.height() >= min { Ok(last.clone()) } else { Err(*since + SHARING_TIME) }
            }
            _ => {
                self.0.pop_back_if(|last| last.certified.certificate == newest.certificate);
                let until = now + SHARING_TIME + RETAINED_HEIGHT_LIFETIME;
                self.0.push_back(Retained {
                    certified: newest.clone(),
                    since: now,
                    until,
                    readers: BTreeMap::new(),
                });
                Ok(newest)
            }
        }
    }

    /// The version of a retained height, which is then kept for another lifetime.
    pub(super) fn renew(&mut self, now: Time, height: Height, reader: Reader) -> Option<CertifiedVersion> {
        let retained = self.0.iter_mut().find(|it| it.certified.height() == height)?;
        retained.until =
            (now + RETAINED_HEIGHT_LIFETIME).clamp(retained.until, retained.since + LIFETIME_MAX);
        retained.readers.retain(|_, until| now < *until);
        // The last reader is always remembered. Otherwise a height could be renewed without counting against anyone.
        let others = retained
            .readers
            .iter()
            .filter(|(it, _)| it.origin.is_named == reader.origin.is_named && **it != reader);
        let neighbours = others.clone().filter(|(it, _)| it.origin == reader.origin);
        let displaced = if neighbours.clone().count() >= ORIGIN_READERS_MAX {
            neighbours.min_by_key(|(_, until)| **until)
        } else if others.clone().count() >= READERS_MAX {
            others.min_by_key(|(_, until)| **until)
        } else {
            None
        };
        if let Some((&displaced, _)) = displaced {
            retained.readers.remove(&displaced);
        }
        retained.readers.insert(reader, retained.until);
        Some(retained.certified.clone())
    }

    /// When a height is next no longer needed.
    pub(super) fn next_expiry(&self) -> Time {
        self.0.iter().map(|retained| retained.until).min().unwrap_or(Time::NEVER)
    }

    pub(super) fn expire(&mut self, now: Time) {
        self.0.retain(|retained| now < retained.until);
        while let Some(place) = self.surplus(now) {
            self.0.remove(place);
        }
    }

    /// Gives heights up while old states take too much of the disk.
    pub(super) fn end_costly(&mut self, now: Time, versions: &VersionTable) {
        while !self.0.is_empty() && versions.is_short_of_disk() {
            let newest = versions.newest_on_disk();
            let costly = self.0.iter().take_while(|it| Some(it.certified.height().0) <= newest);
            let readers = Vec::from_iter(costly.map(|it| it.readers(now)));
            if readers.is_empty() || (readers.len() == 1 && !versions.old_versions_exceed(2, 0)) {
                return;
            }
            let place = readers.iter().position(Vec::is_empty).or_else(|| greediest(&readers));
            self.0.remove(place.unwrap_or(0));
        }
    }

    /// While too many heights are renewed, the place of the one that must go.
    fn surplus(&self, now: Time) -> Option<usize> {
        let renewed = || self.0.iter().take_while(|retained| retained.is_renewed(now));
        renewed().nth(RENEWED_MAX)?;
        greediest(&Vec::from_iter(renewed().map(|it| it.readers(now))))
    }
}

/// Rule `proofs.paging`. Of the heights that have these readers, the place of the one whose readers use most.
///
/// A height counts for the reader with the least [`usage`], so nobody can have another's height dropped by reading it too. Among
/// equals the newest goes, since its readers have least to lose. The most modest readers of named gateways keep half in any case.
pub(super) fn greediest(readers: &[Vec<Reader>]) -> Option<usize> {
    let usage = usage(readers);
    let least = |place: usize, only_named: bool| {
        let readers = readers[place].iter().filter(|reader| reader.origin.is_named || !only_named);
        readers.map(|reader| usage[reader]).min()
    };
    let mut kept = Vec::from_iter((0..readers.len()).filter_map(|place| Some((least(place, true)?, place))));
    kept.sort_unstable();
    kept.truncate(RENEWED_MAX / 2);
    let places = (0..readers.len()).filter(|place| kept.iter().all(|(_, kept)| kept != place));
    places.max_by_key(|place| least(*place, false))
}

/// How much each reader of these heights is held to use: the count of the fuller of its two accounts, and then of the other.
///
/// Only the heights of readers whose [`Rank`] is no higher than its own are counted. So a gateway's modest users do not answer for its
/// greedy ones. A stranger who names another's digest adds nothing to a reader who is vouched for, and at most doubles any other's count.
fn usage(readers: &[Vec<Reader>]) -> BTreeMap<Reader, (u32, u32)> {
    // Sets of heights, with a bit for each place. Heights come due four a second, so there are seldom many over `RENEWED_MAX`.
    let mut of_reader = BTreeMap::<Reader, u128>::new();
    for (place, readers) in readers.iter().enumerate() {
        for reader in readers {
            *of_reader.entry(*reader).or_default() |= 1 << place.min(127);
        }
    }
    let mut held = BTreeMap::<(Account, Rank), u128>::new();
    for (reader, &own) in &of_reader {
        for (account, _) in reader.accounts() {
            *held.entry((account, reader.rank(own))).or_default() |= own;
        }
    }
    let usage_of = |(&reader, &own): (&Reader, &u128)| {
        let [first, second] = reader.accounts().map(|(account, weight)| {
            let no_higher = held.range((account, Rank::default())..=(account, reader.rank(own)));
            weight * no_higher.fold(0, |all, (_, heights)| all | heights).count_ones()
        });
        (reader, (first.max(second), first.min(second)))
    };
    of_reader.iter().map(usage_of).collect()
}
