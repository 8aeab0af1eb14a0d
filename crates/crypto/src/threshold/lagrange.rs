//! Finds the value at zero of a polynomial whose values are points.
//!
//! The weight of the value at `x` is the product, over the other positions `y`, of `y / (y - x)`.
//! As scalars those weights are 255 bits long. As fractions they are tiny, so where they fit we sum
//! with their numerators and divide by the common denominator once.

use super::curve::{Point, Scalar};

/// `values` holds one or more distinct, non-zero positions with the value at each.
pub(super) fn interpolate(values: &[(u128, Point)]) -> Point {
    with_fractions(values).unwrap_or_else(|| with_scalars(values))
}

fn with_fractions(values: &[(u128, Point)]) -> Option<Point> {
    let fractions: Vec<_> = values.iter().map(|&(x, _)| fraction(x, values)).collect::<Option<_>>()?;
    let common = fractions
        .iter()
        .try_fold(1, |common, &(_, below)| (common / gcd(common, below)).checked_mul(below))?;

    let mut terms = Vec::with_capacity(values.len());
    for (&(x, point), (above, below)) in values.iter().zip(fractions) {
        let negative = others(x, values).filter(|&y| y < x).count() % 2 == 1;
        terms.push((point.negated_if(negative), above.checked_mul(common / below)?.to_le_bytes()));
    }
    let sum = Point::weighted_sum(&terms);
    Some(if common == 1 { sum } else { sum.times(Scalar::from_integer(common).inverse()) })
}

/// The size of `x`'s weight, in lowest terms.
fn fraction(x: u128, values: &[(u128, Point)]) -> Option<(u128, u128)> {
    let (above, below) = others(x, values).try_fold((1u128, 1u128), |(above, below), y| {
        Some((above.checked_mul(y)?, below.checked_mul(y.abs_diff(x))?))
    })?;
    let shared = gcd(above, below);
    Some((above / shared, below / shared))
}

fn with_scalars(values: &[(u128, Point)]) -> Point {
    let weight = |x| {
        let one = Scalar::from_integer(1);
        let (above, below) = others(x, values)
            .map(Scalar::from_integer)
            .fold((one, one), |(above, below), y| (above * y, below * (y - Scalar::from_integer(x))));
        (above * below.inverse()).to_bytes()
    };
    Point::weighted_sum(&values.iter().map(|&(x, point)| (point, weight(x))).collect::<Vec<_>>())
}

fn others(x: u128, values: &[(u128, Point)]) -> impl Iterator<Item = u128> {
    values.iter().map(|&(y, _)| y).filter(move |&y| y != x)
}

fn gcd(a: u128, b: u128) -> u128 {
    if b == 0 { a } else { gcd(b, a % b) }
}
