//! The holds that both systems are offered.

use std::ops::Range;

use fastrand::Rng;
use gatehouse_onsale::trace::World;

use crate::MEMBERS;

/// One subnet's share of the launch's users, and seats enough that most holds succeed: a refusal is less work.
pub(crate) const WORLD: World = World {
    subnets: 1,
    nodes: MEMBERS,
    rtt_ms: 0,
    users: 250_000,
    wallets: 4_000,
    sections: 8_000,
    cell_kib: 0,
    ..World::LAUNCH
};

/// Heaps grow and files are extended at first. Neither system is judged on that.
const WARM_UP_US: u64 = 2_000_000;

#[derive(Clone, Copy, Debug)]
pub struct Load {
    pub calls_per_s: u32,
    /// After the warm-up.
    pub seconds: u32,
}

/// Of one seat, so that in etcd it is the least that a compare-and-swap can be.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Hold {
    pub at_us: u64,
    pub user: u32,
    pub section: u32,
    pub seat: u32,
}

impl Load {
    /// Poisson arrivals, even over users and seats. The same load always gives the same holds.
    pub fn holds(self) -> impl Iterator<Item = Hold> + Send {
        let (mut rng, mut now_us) = (Rng::with_seed(self.calls_per_s.into()), 0.0);
        std::iter::from_fn(move || {
            now_us -= 1e6 / f64::from(self.calls_per_s) * (1.0 - rng.f64()).ln();
            let at_us = Some(now_us as u64).filter(|at_us| *at_us < self.measured_us().end)?;
            let (user, section, seat) =
                (rng.u32(..WORLD.users), rng.u32(..WORLD.sections), rng.u32(..WORLD.seats()));
            Some(Hold { at_us, user, section, seat })
        })
    }

    pub(crate) fn measured_us(self) -> Range<u64> {
        WARM_UP_US..WARM_UP_US + u64::from(self.seconds) * 1_000_000
    }
}
