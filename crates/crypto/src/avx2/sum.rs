//! The sum of many multiples of points, by Pippenger's method.
//!
//! A scalar is two signed halves, since most of an equation's have only the lower one. Each lane takes 32 bits of a half, and
//! cuts them into windows. For each window it sorts the points by the size of their digits, and adds them up from the largest.
//! A point is then in as many of the totals at the end of each size as its digit says, so the window's sum is the sum of those totals.

use std::array::from_fn;

use bytemuck::Zeroable;

use super::LANES;
use super::point::{Addends, Curve, PackedAddend, PackedPoint, Points};
use crate::equation::Term;
use crate::kept::{Kept, kept};

const LANE_BITS: usize = 32;
/// Of a digit of eight bits, which is the widest.
const SIZE_MAX: usize = 128;

/// What a lane does next: it adds this point, or subtracts it if the digit is negative.
#[derive(Clone, Copy, Default)]
struct Step {
    point: u32,
    digit: i16,
}

struct Scratch {
    addends: Kept<PackedAddend>,
    /// The lower and the upper halves that are not zero, each with the index of its point.
    halves: [Kept<(u32, i128)>; 2],
    steps: Kept<[Step; LANES]>,
    /// For each size and lane, the total of the points whose digits are at least so large.
    totals: Kept<PackedPoint>,
}

/// Into how many windows a lane's bits are cut, for so many halves. Each window takes one addition for each half, and a dearer
/// one for each size of digit.
pub(super) fn windows_for(halves: usize) -> usize {
    match halves {
        ..9 => 11,
        9..40 => 8,
        40..75 => 7,
        75..140 => 6,
        140..390 => 5,
        390.. => 4,
    }
}

#[target_feature(enable = "avx2")]
pub(super) fn is_small(terms: &mut [Term], windows_for: impl Fn(usize) -> usize) -> bool {
    let (curve, halves) = (Curve::new(), [kept!((u32, i128)), kept!((u32, i128))]);
    let mut scratch = Scratch {
        addends: kept!(PackedAddend),
        halves,
        steps: kept!([Step; LANES]),
        totals: kept!(PackedPoint),
    };
    if !scratch.read(&curve, terms) {
        return false;
    }
    let sums = [0, 1].map(|half| scratch.sums_of_half(&curve, half, &windows_for));
    let mut total = sums[1].broadcast(LANES - 1);
    for part in (0..2 * LANES - 1).rev() {
        total.double_alike(LANE_BITS);
        curve.add(&mut total, &sums[part / LANES].broadcast(part % LANES));
    }
    total.are_small()
}

impl Scratch {
    /// Returns whether every point is on the curve.
    #[target_feature(enable = "avx2")]
    fn read(&mut self, curve: &Curve, terms: &mut [Term]) -> bool {
        let count = u32::try_from(terms.len()).expect("so many terms would take 256 GiB");
        for (point, Term { scalar, .. }) in (0..count).zip(&*terms) {
            let [lower, upper] =
                [0, 1].map(|half| i128::from_le_bytes(scalar.as_bytes().as_chunks().0[half]));
            for (halves, half) in self.halves.iter_mut().zip([lower, upper + i128::from(lower < 0)]) {
                halves.extend((half != 0).then_some((point, half)));
            }
        }
        self.addends.resize(terms.len(), PackedAddend::ZERO);
        let (mut given, mut unknown) = (kept!(usize), kept!(usize));
        for (place, term) in terms.iter().enumerate() {
            if term.x == [0; 32] { &mut unknown } else { &mut given }.push(place);
        }
        for four in given.chunks(LANES) {
            let [places] = in_lanes(four);
            let (points, are_right) =
                curve.complete(&places.map(|it| terms[it].point), &places.map(|it| terms[it].x));
            curve.addends(&points).scatter(&mut self.addends, places);
            tess_failpoints::probe!("coordinates: a true one is used", are_right[0]);
            tess_failpoints::probe!("coordinates: a false one is replaced", !are_right[0]);
            unknown
                .extend(four.iter().zip(are_right).filter(|(_, is_right)| !is_right).map(|(place, _)| place));
        }
        unknown.chunks(2 * LANES).all(|places| match places.len() > LANES {
            true => self.decompress::<2>(curve, terms, in_lanes(places)),
            false => self.decompress::<1>(curve, terms, in_lanes(places)),
        })
    }

    #[target_feature(enable = "avx2")]
    fn decompress<const N: usize>(
        &mut self,
        curve: &Curve,
        terms: &mut [Term],
        places: [[usize; LANES]; N],
    ) -> bool {
        let groups = curve.decompress(&places.map(|four| four.map(|it| terms[it].point)));
        for (points, places) in groups.iter().zip(places) {
            let Some(points) = points else { return false };
            curve.addends(points).scatter(&mut self.addends, places);
            places.into_iter().zip(points.x.to_bytes()).for_each(|(place, x)| terms[place].x = x);
        }
        true
    }

    /// In each lane, the sum of the points times that lane's bits of one half.
    #[target_feature(enable = "avx2")]
    fn sums_of_half(&mut self, curve: &Curve, half: usize, windows_for: impl Fn(usize) -> usize) -> Points {
        let (mut sums, windows) = (Points::IDENTITY, windows_for(self.halves[half].len()));
        let start = |window: usize| window * LANE_BITS / windows;
        for window in (0..windows).rev() {
            let counts = self.sort(half, start(window), start(window + 1) - start(window));
            self.add_window(curve, &mut sums, &counts);
            sums.double(start(window) - start(window.saturating_sub(1)));
        }
        sums
    }

    /// Lists each lane's steps for one window, the largest digits first. Returns how many it has of each size.
    #[target_feature(enable = "avx2")]
    fn sort(&mut self, half: usize, start: usize, bits: usize) -> Vec<[u32; LANES]> {
        let size = |digit: i16| usize::from(digit.unsigned_abs());
        let mut counts = vec![[0; LANES]; 1 + (1 << (bits - 1))];
        for (_, half) in self.halves[half].iter() {
            for (lane, digit) in digits(*half, start, bits).into_iter().enumerate() {
                counts[size(digit)][lane] += 1;
            }
        }
        let mut next = [[0; LANES]; SIZE_MAX + 1];
        for size in (1..counts.len()).rev() {
            next[size - 1] = from_fn(|lane| next[size][lane] + counts[size][lane]);
        }
        let steps_max = next[0].into_iter().fold(0, u32::max);
        self.steps.resize(self.halves[half].len(), Default::default());
        for &(point, half) in self.halves[half].iter() {
            for (lane, digit) in digits(half, start, bits).into_iter().enumerate() {
                let next = &mut next[size(digit)][lane];
                self.steps[*next as usize][lane] = Step { point, digit };
                *next += 1;
            }
        }
        self.steps.truncate(steps_max as usize);
        counts
    }

    /// Adds the points times their digits to `sums`.
    #[target_feature(enable = "avx2")]
    fn add_window(&mut self, curve: &Curve, sums: &mut Points, counts: &[[u32; LANES]]) {
        let places = |sizes: [usize; LANES]| from_fn(|lane| LANES * sizes[lane] + lane);
        let sizes = |steps: &[Step; LANES]| steps.map(|step| usize::from(step.digit.unsigned_abs()));
        let Some(largest) = self.steps.first().and_then(|steps| sizes(steps).into_iter().max()) else {
            return;
        };
        // A lane whose digits are all smaller than another's has no total at first.
        let mut ended = [largest + 1; LANES];
        let places_max = self.totals.len().max(LANES * (largest + 2));
        self.totals.resize(places_max, Zeroable::zeroed());
        let mut total = Points::IDENTITY;
        total.scatter(&mut self.totals, places(ended));
        // A lane that has come to its zeros goes on adding, but the total of that size is never read.
        for (index, steps) in self.steps.iter().enumerate() {
            let next = self.steps.get(index + 1);
            next.into_iter().flatten().for_each(|step| self.addends[step.point as usize].prefetch());
            let addends = steps.map(|step| &self.addends[step.point as usize]);
            total.add_affine(&Addends::gather(addends, steps.map(|step| step.digit < 0)));
            if next.is_none_or(|next| sizes(next) != sizes(steps)) {
                total.scatter(&mut self.totals, places(sizes(steps)));
            }
        }
        for size in (1..=largest).rev() {
            ended = from_fn(|lane| if counts[size][lane] > 0 { size } else { ended[lane] });
            curve.add(sums, &Points::gather(&self.totals, places(ended)));
        }
    }
}

/// The last place stands in for those that are missing.
fn in_lanes<const N: usize>(places: &[usize]) -> [[usize; LANES]; N] {
    from_fn(|group| from_fn(|lane| places[(group * LANES + lane).min(places.len() - 1)]))
}

/// One digit from each lane's bits of `half`, by Booth's rule: a window's top bit counts negative, and once more in the window above.
#[inline]
fn digits(half: i128, start: usize, bits: usize) -> [i16; LANES] {
    [half << 1, half >> 31, half >> 63, half >> 95].map(|lane| {
        let with_bit_below = (lane as u64 >> start) as i16 & ((2 << bits) - 1);
        ((with_bit_below + 1) >> 1) - (with_bit_below >> bits << bits)
    })
}
