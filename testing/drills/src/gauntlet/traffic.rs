//! Shapes of traffic, which the trials mix.

use std::ops::Range;

use gatehouse_diary::{Ending, Errand};
use serde_json::{Value, json};
use tess_cell::CellId;

use crate::gauntlet::lodger::{Act, DIARIES, Who, cell};
use crate::gauntlet::script::Script;

impl Script {
    /// Any op, on any seats. Few of its gifts are the giver's to give; `gifts` has those that are.
    pub(crate) fn whim(&mut self) -> Value {
        let section = self.rng.u32(..self.world.sections);
        match self.rng.u32(..20) {
            0..5 => json!({"op": "hold", "section": section, "seats": self.party()}),
            5..9 => json!({"op": "buy", "section": section, "seats": self.party()}),
            9..11 => json!({"op": "release", "section": section, "seats": self.party()}),
            11..13 => json!({"op": "topup", "amount": self.rng.u32(1..100)}),
            13 => give(section, &self.seat(), self.rng.u32(..self.world.users)),
            14..18 => json!({"op": "look", "section": section}),
            _ => json!({"op": "tickets"}),
        }
    }

    /// Whims. Now and then a call is sent again, or followed by a read while its answer is on the way.
    pub(crate) fn crowd(&mut self, span: Range<f64>, per_second: u32, users: Range<u32>) {
        for at in self.arrivals(span, per_second * self.load) {
            let (user, whim) = (self.rng.u32(users.clone()), self.whim());
            let sequel = match self.rng.u32(..20) {
                0 if is_call(&whim) => Some(json!({"op": "resend"})),
                1 => Some(json!({"op": "tickets"})),
                _ => None,
            };
            self.event(at, user, whim);
            if let Some(sequel) = sequel {
                let later = at + self.rng.f64() / 2.0;
                self.event(later, user, sequel);
            }
        }
    }

    /// Calls marked `bot` or `forged`.
    pub(crate) fn pests(&mut self, mark: &str, span: Range<f64>, per_second: u32, users: Range<u32>) {
        for at in self.arrivals(span, per_second * self.load) {
            let (user, mut whim) = (self.rng.u32(users.clone()), self.whim());
            if is_call(&whim) {
                whim[mark] = true.into();
                self.event(at, user, whim);
            }
        }
    }

    /// Tickets that are bought and then passed along, every `gap` seconds or so, whether or not they have arrived.
    /// A giver tries to give twice, and a ticket often goes back, so chains that break get another chance.
    pub(crate) fn gifts(&mut self, span: Range<f64>, tickets: u32, gap: f64, users: Range<u32>) {
        for _ in 0..tickets {
            let (section, seat) = (self.rng.u32(..self.world.sections), self.seat());
            let circle: [u32; 3] = std::array::from_fn(|_| self.rng.u32(users.clone()));
            let mut at = span.start + self.rng.f64() * gap;
            self.event(at, circle[0], json!({"op": "buy", "section": section, "seats": [seat]}));
            for turn in 0.. {
                at += gap * (0.5 + self.rng.f64());
                if at >= span.end {
                    break;
                }
                let [giver, friend, rival] = [0, 1, 2].map(|step| circle[(turn + step) % 3]);
                self.event(at, giver, give(section, &seat, friend));
                self.event(at, giver, give(section, &seat, rival));
                self.event(at + gap / 4.0, friend, json!({"op": "tickets"}));
            }
        }
    }

    pub(crate) fn diary(&mut self) -> CellId {
        cell(self.rng.u32(..self.world.subnets), self.rng.u32(1..=DIARIES))
    }

    /// From one of so few clients that each has many calls in flight.
    pub(crate) fn errand(&mut self, at: f64, diary: CellId, errand: Errand) {
        let who = Who::Client(self.rng.u32(..8));
        self.order(at, who, diary, Act::Errand(errand));
    }

    /// The lodger's crowd. Its timers are for round times, so that many fall due together.
    pub(crate) fn errands(&mut self, span: Range<f64>, per_second: u32) {
        for at in self.arrivals(span, per_second * self.load) {
            let (home, to) = (self.diary(), self.diary());
            let errand = match self.rng.u32(..200) {
                0..80 => Errand::Wake(to, [1, 250_000, 1_000_000, 5_000_000][self.rng.usize(..4)]),
                80..115 => Errand::Send(to),
                115..150 => Errand::Forward(to),
                150..160 => Errand::Upset(to),
                160..170 => Errand::Draw,
                170..180 => Errand::Store(100),
                180..190 => Errand::Spoil(to, Ending::Refuse),
                190..199 => Errand::Spoil(to, Ending::Panic),
                _ => Errand::Spoil(to, Ending::Spin),
            };
            self.errand(at, home, errand);
        }
    }
}

fn give(section: u32, seat: &str, to: u32) -> Value {
    json!({"op": "give", "section": section, "seat": seat, "to": to})
}

fn is_call(event: &Value) -> bool {
    event["op"] != "look" && event["op"] != "tickets"
}
