//! Which sections are popular, and which users are busy.

use std::ops::Range;

use fastrand::Rng;

use crate::trace::World;

const HOT_SHARE: f64 = 0.1;
/// Of all events, the looks, holds, releases, and resends of those two. The rest go to wallets.
const SENT_TO_SECTIONS: f64 = (2.0 * 0.8 + 0.55 / 0.98) / 3.0;

pub(super) struct Skew {
    world: World,
    /// For each section, the chance of drawing it or an earlier one.
    cumulative: Vec<f64>,
    /// Where in that each of a power of two of equal ranges of draws begins, and the last one ends. It saves most of a search.
    guide: Vec<u32>,
    /// The chance that a user's wallet is on subnet 0, if that is not left to luck.
    wallet_on_first: Option<f64>,
}

impl Skew {
    pub(super) fn new(world: World, even: bool) -> Self {
        let (sections, subnets) = (world.sections as usize, usize::from(world.subnets));
        let mut shares = if even { vec![1.0 / sections as f64; sections] } else { by_rank(sections) };
        let mut wallet_on_first = None;
        if !even && (4..=16).contains(&subnets) {
            let double = 2.0 / subnets as f64;
            shares = favour_first_subnet(&shares, subnets, double);
            // Wallets make up whatever the sections could not.
            let of_sections: f64 = shares.iter().step_by(subnets).sum();
            wallet_on_first = Some((double - SENT_TO_SECTIONS * of_sections) / (1.0 - SENT_TO_SECTIONS));
        }
        let cumulative = shares.iter().scan(0.0, |sum, share| {
            *sum += share;
            Some(*sum)
        });
        let (cumulative, ranges) = (Vec::from_iter(cumulative), sections.next_power_of_two());
        let begins =
            |range: usize| cumulative.partition_point(|sum| *sum <= range as f64 / ranges as f64) as u32;
        Self { world, guide: (0..=ranges).map(begins).collect(), cumulative, wallet_on_first }
    }

    pub(super) fn section(&self, rng: &mut Rng) -> u32 {
        let draw = rng.f64();
        let range = (draw * (self.guide.len() - 1) as f64) as usize;
        let (first, last) = (self.guide[range], self.guide[range + 1]);
        let later = self.cumulative[first as usize..last as usize].partition_point(|sum| *sum <= draw);
        (first + later as u32).min(self.world.sections - 1)
    }

    pub(super) fn user(&self, among: &Range<u32>, rng: &mut Rng) -> u32 {
        let wanted = self.wallet_on_first.map(|chance| rng.f64() < chance);
        let is_on_first = |user| self.world.subnet_of(self.world.wallet_of(user)).0 == 0;
        // Bounded, because a handful of users may all be on the wrong side.
        let suited = (0..256)
            .map(|_| rng.u32(among.clone()))
            .find(|user| wanted.is_none_or(|wanted| wanted == is_on_first(*user)));
        suited.unwrap_or_else(|| rng.u32(among.clone()))
    }
}

/// The hot section, then Zipf's law with exponent 0.5.
fn by_rank(sections: usize) -> Vec<f64> {
    let weights = (1..sections).map(|rank| (rank as f64).sqrt().recip());
    let sum: f64 = weights.clone().sum();
    [HOT_SHARE].into_iter().chain(weights.map(|weight| weight / sum * (1.0 - HOT_SHARE))).collect()
}

/// Deals the ranks to sections so that subnet 0's add up to `target`, which leaves Zipf's law as it is.
fn favour_first_subnet(by_rank: &[f64], subnets: usize, target: f64) -> Vec<f64> {
    let (first, others): (Vec<_>, Vec<_>) = (1..by_rank.len()).partition(|section| section % subnets == 0);
    let (mut first, mut others) = (first.into_iter(), others.into_iter());
    let (mut owed, mut left) = (target - HOT_SHARE, 1.0 - HOT_SHARE);
    let mut shares = by_rank.to_vec();
    for &share in &by_rank[1..] {
        let needs_above_average = owed * (first.len() + others.len()) as f64 > left * first.len() as f64;
        let section = if others.len() == 0 || (first.len() > 0 && needs_above_average) {
            owed -= share;
            first.next()
        } else {
            others.next()
        };
        shares[section.expect("there is a section for each rank")] = share;
        left -= share;
    }
    shares
}
