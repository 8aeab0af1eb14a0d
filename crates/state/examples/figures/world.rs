//! A state shaped like a subnet's, and the owner's side of checkpoints.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use fastrand::Rng;
use tess_state::{Checkpoint, Progress, State, Version, VersionNumber};

pub(crate) const CELLS: u64 = 5000;

pub(crate) struct World {
    pub(crate) state: State,
    pub(crate) version: VersionNumber,
    held: VecDeque<Version>,
    pub(crate) rows_per_cell: u64,
    pub(crate) value_bytes: usize,
    /// Values are random, so that they cannot be packed.
    noise: Rng,
    /// How long each part of a checkpoint held the state's thread.
    pub(crate) pauses: Vec<Duration>,
}

pub(crate) fn key(cell: u64, row: u64) -> [u8; 26] {
    let mut key = [1; 26];
    key[1..9].copy_from_slice(&cell.to_be_bytes());
    key[10..18].copy_from_slice(&row.wrapping_mul(0x9e37_79b9_7f4a_7c15).to_be_bytes());
    key
}

impl World {
    /// `CELLS` cells of `rows_per_cell` rows, laid out 20 cells to a version.
    pub(crate) fn lay_out(state: State, rows_per_cell: u64, value_bytes: usize) -> Self {
        let mut world = Self {
            state,
            version: 0,
            held: VecDeque::new(),
            rows_per_cell,
            value_bytes,
            noise: Rng::with_seed(0),
            pauses: Vec::new(),
        };
        for cell in 0..CELLS {
            (0..rows_per_cell).for_each(|row| world.write(&key(cell, row)));
            if cell % 20 == 19 {
                world.commit();
            }
        }
        world
    }

    /// Unless `even`: a tenth go to cell 0, and the rest follow Zipf with exponent 0.5.
    pub(crate) fn draw(&self, rng: &mut Rng, even: bool) -> [u8; 26] {
        let cell = match rng.u8(0..10) {
            _ if even => rng.u64(..CELLS),
            0 => 0,
            _ => (rng.f64().powi(2) * CELLS as f64) as u64,
        };
        key(cell, rng.u64(..self.rows_per_cell))
    }

    pub(crate) fn write(&mut self, key: &[u8]) {
        let mut value = [0; 1024];
        self.noise.fill(&mut value[..self.value_bytes]);
        self.state.put(key, &value[..self.value_bytes]);
    }

    /// Keeps the last three versions.
    pub(crate) fn commit(&mut self) -> Version {
        self.version += 1;
        let version = self.state.commit(self.version).unwrap();
        self.held.push_front(version.clone());
        self.held.truncate(3);
        if self.state.wants_checkpoint() {
            self.save();
        }
        version
    }

    pub(crate) fn save(&mut self) {
        let start = Instant::now();
        let newest = self.state.version(self.version).unwrap();
        let part = self.state.checkpoint(&newest, Vec::new()).unwrap();
        self.pauses.push(start.elapsed());
        self.pauses.extend(write_all(&mut self.state, part));
        // The files that this replaces go with the next checkpoint.
        while let Some(step) = self.state.next_cleaning() {
            self.state.cleaned(step.run());
        }
    }
}

pub(crate) fn write_all(state: &mut State, mut part: Checkpoint) -> Vec<Duration> {
    let mut pauses = Vec::new();
    loop {
        let written = part.write().unwrap();
        let start = Instant::now();
        let progress = state.checkpointed(written).unwrap();
        pauses.push(start.elapsed());
        let Progress::More(next) = progress else { return pauses };
        part = next;
    }
}
