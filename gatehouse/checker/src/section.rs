//! A model of a section.

use std::collections::{BTreeMap, HashMap, VecDeque};

use crate::Promise;
use crate::history::Message;
use crate::record::{Answer, Final, Op, Seat, Taken, Verdict, View, World};
use crate::replay::{Breach, Model, judge};

pub(crate) struct Section<'a> {
    world: &'a World,
    /// Free seats are left out, lapsed holds among them.
    seats: BTreeMap<Seat, Taken>,
    /// How many seats each key holds.
    holding: HashMap<u64, usize>,
    /// Every hold made, oldest first, with its expiry. Some have since been released or sold.
    expiries: VecDeque<(u64, Seat)>,
    digest: u64,
}

impl<'a> Section<'a> {
    pub(crate) fn new(world: &'a World) -> Self {
        Self { world, seats: BTreeMap::new(), holding: HashMap::new(), expiries: VecDeque::new(), digest: 0 }
    }

    fn set(&mut self, seat: Seat, state: Option<Taken>) {
        if let Some(old) = self.seats.remove(&seat) {
            self.digest = self.digest.wrapping_sub(term(seat, old));
            if let Taken::Held { key, .. } = old {
                let left = self.holding.remove(&key).map(|held| held - 1).filter(|left| *left > 0);
                self.holding.extend(left.map(|left| (key, left)));
            }
        }
        if let Some(new) = state {
            self.seats.insert(seat, new);
            self.digest = self.digest.wrapping_add(term(seat, new));
            if let Taken::Held { key, until } = new {
                *self.holding.entry(key).or_default() += 1;
                self.expiries.push_back((until, seat));
            }
        }
    }

    fn lapse_holds(&mut self, time: u64) {
        while let Some((_, seat)) = self.expiries.pop_front_if(|(until, _)| *until <= time) {
            if matches!(self.seats.get(&seat), Some(Taken::Held { until, .. }) if *until <= time) {
                self.set(seat, None);
            }
        }
    }

    fn is_free(&self, seat: Seat) -> bool {
        !self.seats.contains_key(&seat)
    }

    fn is_held_by(&self, seat: Seat, holder: u64) -> bool {
        matches!(self.seats.get(&seat), Some(Taken::Held { key, .. }) if *key == holder)
    }

    fn are_open_to(&self, seats: &[Seat], key: u64) -> bool {
        seats.iter().all(|seat| self.is_free(*seat) || self.is_held_by(*seat, key))
    }

    fn hold(&mut self, seats: &[Seat], key: u64, time: u64) -> Verdict {
        if !self.are_open_to(seats, key) {
            return Verdict::Taken;
        }
        let new: Vec<Seat> = seats.iter().copied().filter(|seat| self.is_free(*seat)).collect();
        if (self.holding.get(&key).unwrap_or(&0) + new.len()) as u64 > self.world.limit {
            return Verdict::Limit;
        }
        let until = time.saturating_add(self.world.hold_ms.saturating_mul(1000));
        new.into_iter().for_each(|seat| self.set(seat, Some(Taken::Held { key, until })));
        Verdict::Done
    }

    fn release(&mut self, seats: &[Seat], key: u64) -> Verdict {
        for &seat in seats {
            if self.is_held_by(seat, key) {
                self.set(seat, None);
            }
        }
        Verdict::Done
    }

    fn sell(&mut self, seats: &[Seat], key: u64, user: u32) -> Verdict {
        if !self.are_open_to(seats, key) {
            return Verdict::Taken;
        }
        seats.iter().for_each(|seat| self.set(*seat, Some(Taken::Sold { user })));
        Verdict::Done
    }
}

impl Model for Section<'_> {
    fn run(&mut self, message: &Message) -> Result<(), Breach> {
        let (call, time) = (&message.call, message.step().time);
        self.lapse_holds(time);
        let deserved = match &call.op {
            Op::Hold { seats, .. } => self.hold(seats, call.key, time),
            Op::Release { seats, .. } => self.release(seats, call.key),
            Op::Buy { seats, .. } => self.sell(seats, call.key, call.user),
            Op::Give { seat, to, .. } => {
                let before = self.seats.get(seat).copied();
                if before != Some(Taken::Sold { user: call.user }) {
                    return Err(Breach(Promise::OneHolder, format!("the seat given away was {before:?}")));
                }
                self.set(*seat, Some(Taken::Sold { user: *to }));
                Verdict::Done
            }
            Op::Topup { .. } => unreachable!("routes were checked, and a topup's has no section"),
        };
        judge(message.verdict(), deserved)
    }

    fn read(&mut self, _: u32, answer: &Answer) -> Result<(), String> {
        self.lapse_holds(answer.at.time);
        let expected = View::Seats { digest: self.digest };
        if answer.view == expected {
            Ok(())
        } else {
            Err(format!("shows {:?}, not {expected:?}", answer.view))
        }
    }

    fn read_final(&mut self, last: &Final) -> Result<(), String> {
        let Final::Section { at, seats, .. } = last else { unreachable!("a user is read from a wallet") };
        self.lapse_holds(at.time);
        let expected: Vec<(Seat, Taken)> = self.seats.iter().map(|(seat, taken)| (*seat, *taken)).collect();
        match (0..seats.len().max(expected.len())).find(|i| seats.get(*i) != expected.get(*i)) {
            Some(i) => Err(format!("shows {:?} where {:?} belongs", seats.get(i), expected.get(i))),
            None => Ok(()),
        }
    }
}

/// One seat's part of the digest in `gatehouse/checker/README.md`.
fn term(seat: Seat, taken: Taken) -> u64 {
    let who = match taken {
        Taken::Sold { user } => mix(user.into()),
        Taken::Held { key, until } => mix(mix(key).wrapping_add(until)),
    };
    mix(who.wrapping_add(seat.into()))
}

pub(crate) fn mix(x: u64) -> u64 {
    let x = x.wrapping_add(0x9e37_79b9_7f4a_7c15);
    let x = (x ^ (x >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let x = (x ^ (x >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    x ^ (x >> 31)
}
