//! What buyers do: pick seats that look free, then buy or release them, and now and then give one away.
//!
//! A follow-up takes no notice of whether the call before it succeeded. If it did, it would shun the sections
//! that are sold out, and they would lose their share of the traffic.

use std::collections::VecDeque;
use std::ops::Range;

use fastrand::Rng;

use super::skew::Skew;
use crate::trace::{Action, Event, Op, Seat, Sender, World};

/// Twenty equally likely sizes: the median is 2 and the mean 2.45.
const PARTIES: [u32; 20] = [1, 1, 1, 1, 1, 2, 2, 2, 2, 2, 2, 2, 2, 3, 3, 3, 4, 4, 5, 6];
/// How many places a party considers before it tries one that is taken.
const PLACES_CONSIDERED: usize = 2;
const BUYS_AFTER_HOLD_PERCENT: u32 = 90;
/// How long after a hold its buy or release comes, and a gift after its buy.
const DECIDING_US: Range<u64> = 500_000..5_000_000;
const GIVING_US: Range<u64> = 2_000_000..6_000_000;
/// With `--hot-cell`: the section, and how long after a hold there its release comes.
const HOT_SECTION: u32 = 0;
const HOT_HOLD_US: Range<u64> = 250_000..u64::MAX;
/// Resends, and a quarter of the reads, come from those who called within this time.
const RECENT_US: u64 = 1_000_000;

/// The seats as they would be if every call ran the moment it was due. Only a guide to picking them.
pub(super) struct Venue {
    world: World,
    skew: Skew,
    /// For each seat of each section, the second from which it is free.
    free_from_s: Vec<u32>,
    /// Whether only [`Crowd::hot_call`] takes seats in the hot section. Buys would sell it out.
    has_hot_cell: bool,
}

#[derive(Clone)]
struct Party {
    at_us: u64,
    user: u32,
    section: u32,
    seats: Range<Seat>,
    has_seats: bool,
}

impl Venue {
    pub(super) fn new(world: World, even: bool, has_hot_cell: bool) -> Self {
        let seats = world.sections as usize * world.seats() as usize;
        Self { world, skew: Skew::new(world, even), free_from_s: vec![0; seats], has_hot_cell }
    }

    fn seats(&mut self, section: u32, seats: &Range<Seat>) -> &mut [u32] {
        let first = section as usize * self.world.seats() as usize + seats.start as usize;
        &mut self.free_from_s[first..][..seats.len()]
    }

    fn seat_party(&mut self, at_us: u64, user: u32, rng: &mut Rng) -> Party {
        let (size, mut section) = (self.party_size(rng), self.skew.section(rng));
        while self.has_hot_cell && section == HOT_SECTION {
            section = self.skew.section(rng);
        }
        self.seat_party_in(section, size, at_us, user, rng)
    }

    fn party_size(&self, rng: &mut Rng) -> u32 {
        PARTIES[rng.usize(..PARTIES.len())].min(self.world.letters).min(self.world.limit)
    }

    fn seat_party_in(&mut self, section: u32, size: u32, at_us: u64, user: u32, rng: &mut Rng) -> Party {
        let World { rows, letters, .. } = self.world;
        let mut party = Party { at_us, user, section, seats: 0..0, has_seats: false };
        for _ in 0..PLACES_CONSIDERED {
            let first = rng.u32(..rows) * letters + rng.u32(..=letters - size);
            party.seats = first..first + size;
            party.has_seats =
                self.seats(party.section, &party.seats).iter().all(|from| *from <= second(at_us));
            if party.has_seats {
                break;
            }
        }
        party
    }

    fn free_from(&mut self, party: &Party, at_us: u64) {
        if party.has_seats {
            self.seats(party.section, &party.seats).fill(second(at_us));
        }
    }
}

fn second(at_us: u64) -> u32 {
    (at_us / 1_000_000).try_into().unwrap_or(u32::MAX)
}

/// The people, or the bots.
pub(super) struct Crowd {
    sender: Sender,
    users: Range<u32>,
    holds: VecDeque<Party>,
    hot_holds: VecDeque<Party>,
    is_release_next: bool,
    buys: VecDeque<Party>,
    callers: VecDeque<(u64, u32)>,
}

impl Crowd {
    pub(super) fn new(sender: Sender, users: Range<u32>) -> Self {
        let (holds, hot_holds, buys, callers) = Default::default();
        Self { sender, users, holds, hot_holds, is_release_next: false, buys, callers }
    }

    pub(super) fn read(&self, at_us: u64, venue: &Venue, rng: &mut Rng) -> Event {
        let caller = if rng.u32(..4) == 0 { self.recent_caller(rng) } else { None };
        let user = caller.unwrap_or_else(|| venue.skew.user(&self.users, rng));
        let is_look = rng.u32(..100) < 80;
        let action =
            if is_look { Action::Look { section: venue.skew.section(rng) } } else { Action::Tickets };
        Event { at_us, user, sender: self.sender, action }
    }

    pub(super) fn call(&mut self, at_us: u64, venue: &mut Venue, rng: &mut Rng) -> Event {
        let (sender, draw) = (self.sender, rng.u32(..100));
        if draw >= 98
            && let Some(user) = self.recent_caller(rng)
        {
            return Event { at_us, user, sender, action: Action::Resend };
        }
        let newcomer = venue.skew.user(&self.users, rng);
        let (user, op) = match draw {
            0..45 => {
                let party = venue.seat_party(at_us, newcomer, rng);
                venue.free_from(&party, at_us.saturating_add(venue.world.terms().hold_us));
                self.holds.push_back(party.clone());
                (party.user, Op::Hold { section: party.section, seats: party.seats.collect() })
            }
            45..75 => {
                let follows = rng.u32(..100) < BUYS_AFTER_HOLD_PERCENT;
                let held = if follows { ripe(&mut self.holds, at_us, DECIDING_US) } else { None };
                let party = held.unwrap_or_else(|| venue.seat_party(at_us, newcomer, rng));
                venue.free_from(&party, u64::MAX);
                self.buys.push_back(Party { at_us, ..party.clone() });
                (party.user, Op::Buy { section: party.section, seats: party.seats.collect() })
            }
            75..85 => {
                let held = ripe(&mut self.holds, at_us, DECIDING_US);
                let party = held.unwrap_or_else(|| venue.seat_party(at_us, newcomer, rng));
                venue.free_from(&party, at_us);
                (party.user, Op::Release { section: party.section, seats: party.seats.collect() })
            }
            85..88 => {
                let bought = ripe(&mut self.buys, at_us, GIVING_US);
                let party = bought.unwrap_or_else(|| venue.seat_party(at_us, newcomer, rng));
                let to = venue.skew.user(&self.users, rng);
                (party.user, Op::Give { section: party.section, seat: rng.u32(party.seats), to })
            }
            _ => (newcomer, Op::Topup { amount: 10 * rng.u64(1..=50) }),
        };
        self.called(at_us, user, op)
    }

    /// A hold in the hot section, or the release of an earlier one. So its seats change in every block.
    pub(super) fn hot_call(&mut self, at_us: u64, venue: &mut Venue, rng: &mut Rng) -> Event {
        // Holds and releases alternate. Otherwise each would come in bursts as long as a hold.
        self.is_release_next = !self.is_release_next;
        if self.is_release_next
            && let Some(party) = ripe(&mut self.hot_holds, at_us, HOT_HOLD_US)
        {
            venue.free_from(&party, at_us);
            return self.called(
                at_us,
                party.user,
                Op::Release { section: party.section, seats: party.seats.collect() },
            );
        }
        let (user, size) = (venue.skew.user(&self.users, rng), venue.party_size(rng));
        let party = venue.seat_party_in(HOT_SECTION, size, at_us, user, rng);
        venue.free_from(&party, u64::MAX);
        self.hot_holds.push_back(party.clone());
        self.called(at_us, user, Op::Hold { section: party.section, seats: party.seats.collect() })
    }

    fn called(&mut self, at_us: u64, user: u32, op: Op) -> Event {
        while self.callers.pop_front_if(|(called_us, _)| *called_us + RECENT_US < at_us).is_some() {}
        self.callers.push_back((at_us, user));
        Event { at_us, user, sender: self.sender, action: Action::Call(op) }
    }

    fn recent_caller(&self, rng: &mut Rng) -> Option<u32> {
        (!self.callers.is_empty()).then(|| self.callers[rng.usize(..self.callers.len())].1)
    }
}

/// The oldest party of that age. Any that are older have walked away.
fn ripe(parties: &mut VecDeque<Party>, now_us: u64, age_us: Range<u64>) -> Option<Party> {
    while parties.pop_front_if(|party| now_us - party.at_us >= age_us.end).is_some() {}
    parties.pop_front_if(|party| now_us - party.at_us >= age_us.start)
}
