//! Damage that knows how our formats are built: little-endian numbers, lengths before bytes, and decimal text.

use fastrand::Rng;

const INPUT_BYTES_MAX: usize = 1 << 17;

/// Mostly one change, since a second tends to hide what the first would have reached.
pub(crate) fn mutate(input: &mut Vec<u8>, donor: &[u8], rng: &mut Rng) {
    loop {
        change(input, donor, rng);
        input.truncate(INPUT_BYTES_MAX);
        if rng.u8(..3) > 0 {
            return;
        }
    }
}

fn change(input: &mut Vec<u8>, donor: &[u8], rng: &mut Rng) {
    if input.is_empty() {
        return input.push(rng.u8(..));
    }
    // Tags and counts come first, and would be lost among the hashes and signatures.
    let reach = if rng.u8(..4) == 0 { input.len().min(24) } else { input.len() };
    let at = rng.usize(..reach);
    let run = at..input.len().min(at + short(rng));
    match rng.u8(..16) {
        0 | 1 => input[at] ^= 1 << rng.u8(..8),
        2 => input[at] = rng.u8(..),
        3 => input[at] = rng.u8(..16),
        4 | 5 => input[at] = input[at].wrapping_add_signed(rng.i8(-4..=4)),
        6 | 7 => overwrite(input, at, &edge(rng).to_le_bytes()[..1 << rng.u8(..4)]),
        8 => overwrite(input, at, excerpt(donor, rng)),
        9 => _ = input.drain(run),
        10 => _ = input.splice(at..at, input[run].repeat(short(rng))),
        11 => _ = input.splice(at.., donor[rng.usize(..=donor.len())..].iter().copied()),
        12 => replace_number(input, at, rng),
        13 => overwrite_count(input, at, rng),
        _ => resize_field(input, at, donor, rng),
    }
}

fn short(rng: &mut Rng) -> usize {
    let most = 1 << rng.u8(..8);
    rng.usize(1..=most)
}

/// A power of two, or a neighbour of one.
fn edge(rng: &mut Rng) -> u64 {
    let power = if rng.bool() { 0 } else { 1u64 << rng.u8(..64) };
    power.wrapping_add_signed(rng.i64(-2..=1))
}

fn excerpt<'a>(donor: &'a [u8], rng: &mut Rng) -> &'a [u8] {
    let rest = &donor[rng.usize(..=donor.len())..];
    &rest[..rest.len().min(short(rng))]
}

fn overwrite(input: &mut [u8], at: usize, bytes: &[u8]) {
    input[at..].iter_mut().zip(bytes).for_each(|(old, new)| *old = *new);
}

fn replace_number(input: &mut Vec<u8>, from: usize, rng: &mut Rng) {
    let Some(start) = (from..input.len()).find(|at| input[*at].is_ascii_digit()) else { return };
    let digits = input[start..].iter().take_while(|byte| byte.is_ascii_digit()).count();
    input.splice(start..start + digits, edge(rng).to_string().into_bytes());
}

/// What the `u32` there says, if it could be the length of something after it.
fn length_at(input: &[u8], at: usize) -> Option<usize> {
    let (length, rest) = input.get(at..)?.split_first_chunk()?;
    Some(u32::from_le_bytes(*length) as usize).filter(|length| (1..=rest.len()).contains(length))
}

/// Heights, nonces and counts are small, which tells them from the bytes around them.
fn overwrite_count(input: &mut [u8], from: usize, rng: &mut Rng) {
    if let Some(at) = (from..input.len()).find(|at| length_at(input, *at).is_some()) {
        overwrite(input, at, &edge(rng).to_le_bytes()[..4 << rng.u8(..2)]);
    }
}

/// Grows or shrinks some bytes, and mends each length that seems to count them.
fn resize_field(input: &mut Vec<u8>, at: usize, donor: &[u8], rng: &mut Rng) {
    let (removed, added) = if rng.bool() { (short(rng), &[][..]) } else { (0, excerpt(donor, rng)) };
    let removed = removed.min(input.len() - at);
    for field in (at.saturating_sub(2048)..at.saturating_sub(3)).rev() {
        if let Some(length) = length_at(input, field).filter(|length| field + 4 + length >= at + removed) {
            overwrite(input, field, &((length + added.len() - removed) as u32).to_le_bytes());
        }
    }
    input.splice(at..at + removed, added.iter().copied());
}
