//! Deep paths take few reads of the disk, however they were written (bug 79).

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use fastrand::Rng;
use tess_disk::MemoryDisk;
use tess_state::{Checkpoint, Download, Progress, Received};

use crate::hooked::hooked;
use crate::model::*;

const ROOMY: usize = 1 << 30;

/// The depth of `key` in the last checkpoint, and the reads that it takes with nothing in memory.
fn cost_of(disk: &MemoryDisk, key: &[u8]) -> (u64, u64) {
    let reads = Arc::new(AtomicU64::new(0));
    let counter = reads.clone();
    let counted = hooked(disk.fork(), move |bytes| {
        counter.fetch_add(1, Relaxed);
        assert!(bytes < 8 << 10, "a read is far larger than any record here");
    });
    let (mut state, _) = Keeper::open(counted, ROOMY).unwrap();
    let before = reads.load(Relaxed);
    state.get(key);
    state.health().unwrap();
    (state.levels_descended(), reads.load(Relaxed) - before)
}

/// A path of 256 branches leads to this key, once each of its teeth is there. Its turns are those of `pattern`.
fn spine(pattern: u8) -> Vec<u8> {
    vec![pattern; 32]
}

/// The key that leaves the spine at `depth`.
fn tooth(pattern: u8, depth: usize) -> Vec<u8> {
    let mut key = spine(pattern);
    key[depth / 8] ^= 0x80 >> (depth % 8);
    key
}

/// Writes each tooth twice, in that order, with a checkpoint and a restart after each write.
fn assert_stays_cheap(order: &[usize]) {
    for (pattern, tooth_bytes) in [(0, 0), (0xff, 0), (0, 3_000), (0xff, 3_000), (0x5a, 3_000)] {
        let disk = MemoryDisk::new();
        for (version, depth) in (1..).zip(order.iter().chain(order)) {
            let (mut state, _) = open(&disk, 0);
            if version == 1 {
                state.put(&spine(pattern), &[0; 1_000]);
            }
            state.put(&tooth(pattern, *depth), &vec![version as u8 ^ (version / 257) as u8; 1 + tooth_bytes]);
            // Other writes come between those of the path.
            state.put(&[!pattern], &[version as u8; 4_000]);
            state.commit(version).unwrap();
            save(&mut state, version);
            if version % 256 == 0 {
                let (depth, reads) = cost_of(&disk, &spine(pattern));
                assert!(depth >= 256 && reads <= 40, "{reads} reads for {depth} levels");
            }
        }
    }
}

#[test]
fn a_path_that_is_written_from_the_bottom_up_one_checkpoint_at_a_time_takes_few_reads() {
    assert_stays_cheap(&Vec::from_iter((0..256).rev()));
}

#[test]
fn a_path_that_is_written_from_the_top_down_or_in_any_order_takes_few_reads() {
    let mut order = Vec::from_iter(0..256);
    assert_stays_cheap(&order);
    Rng::with_seed(1).shuffle(&mut order);
    assert_stays_cheap(&order);
}

/// Keys on and around four spines, so that paths are deep and lopsided, and their weights keep changing sides.
fn change_combs(state: &mut Keeper, model: &mut Model, rng: &mut Rng) {
    for _ in 0..[1, 3, 60][rng.usize(..3)] {
        let mut key = tooth([0, 0xff, 0x5a, 0xa5][rng.usize(..4)], rng.usize(..96));
        if rng.bool() {
            key[rng.usize(12..14)] ^= 1 << rng.u8(..8);
        }
        if rng.u8(..4) == 0 {
            state.delete(&key);
            model.remove(&key);
        } else {
            let value = value(rng);
            state.put(&key, &value);
            model.insert(key, value);
        }
    }
}

/// Moving a run must disturb no version that shares it, whether that is older, newer or spilled, in memory or evicted.
#[test]
fn runs_move_between_commits_evictions_spills_and_power_cuts_and_every_version_stays_whole() {
    for seed in 0..12 {
        let (disk, rng) = (MemoryDisk::new(), &mut Rng::with_seed(seed));
        let budget = [0, 40_000, 200_000, ROOMY][seed as usize % 4];
        let (mut saved, mut durable) = (BTreeMap::from([(0, Model::new())]), 0);
        for _ in 0..4 {
            let (mut state, restored) = open(&disk, budget);
            let mut version = restored.unwrap_or(0);
            assert!(version >= durable);
            let mut model = saved[&version].clone();
            let mut held = BTreeMap::from_iter(restored.map(|version| (version, model.clone())));
            let (mut next, mut floor) = (None, version);
            disk.fail_after(rng.u64(..2_000));
            loop {
                version += 1;
                change_combs(&mut state, &mut model, rng);
                state.commit(version).unwrap();
                held.insert(version, model.clone());
                if held.len() > 5 {
                    let old = *held.keys().nth(rng.usize(..5).max(rng.usize(..5))).unwrap();
                    if rng.u8(..8) == 0 {
                        assert_holds(&mut state, old, &held[&old]);
                    }
                    state.release(old);
                    held.remove(&old);
                }
                if next.is_none() && rng.u8(..4) == 0 {
                    let old = state.all_at(held.keys().copied());
                    next = state.spill(&old).unwrap();
                }
                let part = next.take().unwrap_or_else(|| {
                    let (older, contents) = held.range(floor + 1..).next().unwrap();
                    floor = if rng.bool() { *older } else { version };
                    saved.insert(floor, if floor == version { model.clone() } else { contents.clone() });
                    begin_saving(&mut state, floor)
                });
                let Ok(written) = part.write() else { break };
                match state.checkpointed(written).unwrap() {
                    Progress::More(part) => next = Some(part),
                    Progress::Durable(version) => durable = version,
                    Progress::Done => {}
                }
                saved.retain(|version, _| *version >= durable);
            }
            disk.repair();
            held.iter().for_each(|(version, model)| assert_holds(&mut state, *version, model));
            disk.power_cut(rng.u64(..));

            // Each read leaves two fifths of the bytes behind, or goes down eight levels.
            for pattern in [0, 0xff, 0x5a, 0xa5] {
                let (depth, reads) = cost_of(&disk, &spine(pattern));
                let size_steps = (disk.bytes_used() as f64 / 1_000.0).log(5.0 / 3.0).max(0.0) as u64;
                assert!(reads <= 2 + size_steps + depth / 8, "{reads} reads for {depth} levels");
            }
        }
    }
}

/// A node without peers could not get it back, and must go on saving all the rest.
#[test]
fn rot_in_a_run_that_would_be_moved_does_not_fail_the_checkpoint() {
    let mut rotted = 0;
    for seed in 0..200 {
        let disk = MemoryDisk::new();
        let (mut state, _) = open(&disk, ROOMY);
        state.put(&spine(0), &[0; 1_000]);
        // The lowest ten branches fill one record, so the root has one of its own.
        (0..11).for_each(|depth| state.put(&tooth(0, depth), &[1; 30]));
        state.commit(1).unwrap();
        save(&mut state, 1);
        disk.damage(seed);
        let (mut state, restored) = open(&disk, ROOMY);
        state.put(&tooth(0, 0), &[2; 30]);
        if restored.is_none() || state.commit(2).is_err() {
            continue;
        }

        save(&mut state, 2);

        let (mut state, _) = open(&disk, ROOMY);
        assert_eq!(state.get(&tooth(0, 0)), Some(&[2; 30][..]));
        assert!(state.get(&tooth(0, 5)).is_none_or(|value| value == [1; 30]));
        rotted += usize::from(state.health().is_err());
    }
    assert!(rotted > 20, "the rot was found only {rotted} times");
}

/// A state that does all that a replica's does, in any order, beside a model of each version that it holds.
struct Rough {
    rng: Rng,
    disk: MemoryDisk,
    budget: usize,
    state: Keeper,
    version: u64,
    floor: u64,
    held: BTreeMap<u64, Model>,
    /// The version that is durable, and the one that is being saved.
    saved: BTreeMap<u64, Model>,
    part: Option<Checkpoint>,
    download: Option<(Download, Keeper, Model)>,
}

impl Rough {
    fn new(seed: u64) -> Self {
        let (disk, budget) = (MemoryDisk::new(), [0, 60_000, 400_000, ROOMY][seed as usize % 4]);
        let (mut state, held) = (open(&disk, budget).0, BTreeMap::from([(0, Model::new())]));
        state.commit(0).unwrap();
        save(&mut state, 0);
        let (rng, saved) = (Rng::with_seed(seed), held.clone());
        Self { rng, disk, budget, state, version: 0, floor: 0, held, saved, part: None, download: None }
    }

    fn step(&mut self) {
        let any = *self.held.keys().nth(self.rng.usize(..self.held.len())).unwrap();
        let newest = *self.held.last_key_value().unwrap().0;
        match self.rng.u32(..200) {
            0..50 => self.execute(newest),
            // The oldest stay for long, as leased states do.
            50..100 if any != newest && self.held.len() > 6 => {
                if self.held.keys().nth(1) < Some(&any) || self.rng.u8(..16) == 0 {
                    self.state.release(any);
                    self.held.remove(&any);
                }
            }
            100..130 if self.part.is_none() && any > self.floor => {
                self.floor = any;
                self.saved.insert(any, self.held[&any].clone());
                self.part = Some(begin_saving(&mut self.state, any));
            }
            130..134 if self.part.is_none() => {
                let old = self.state.all_at(self.held.keys().copied());
                self.part = self.state.spill(&old).unwrap();
            }
            134..138 => self.state.close_unused_segments(),
            138..140 => assert_holds(&mut self.state, any, &self.held[&any]),
            140 if any >= self.floor => {
                let version = self.state.at(any);
                self.state.roll_back(&version).unwrap();
                self.held.split_off(&(any + 1));
            }
            141 if self.rng.bool() => self.aim_download(newest),
            142 if self.rng.u8(..4) == 0 => self.download = None,
            143 if self.rng.u8(..4) == 0 => self.cut_power(),
            144..160 => self.fetch(),
            _ => self.write(),
        }
    }

    fn execute(&mut self, newest: u64) {
        let mut model = self.held[&newest].clone();
        change_combs(&mut self.state, &mut model, &mut self.rng);
        self.version += 1;
        self.state.commit(self.version).unwrap();
        self.held.insert(self.version, model);
        self.download.take_if(|(download, ..)| download.version() <= self.version);
    }

    fn write(&mut self) {
        let Some(part) = self.part.take() else { return };
        match self.state.checkpointed(part.write().unwrap()).unwrap() {
            Progress::More(part) => self.part = Some(part),
            Progress::Durable(version) => self.saved.retain(|saved, _| *saved >= version),
            Progress::Done => {}
        }
    }

    fn aim_download(&mut self, newest: u64) {
        let (mut model, version) = (self.held[&newest].clone(), self.version + 200);
        (0..4).for_each(|_| change_combs(&mut Keeper::in_memory(), &mut model, &mut self.rng));
        let (server, root) = state_of(&model, version);
        let mut download = self.download.take().map_or(Download::new(version, root), |(it, ..)| it);
        download.retarget(version, root);
        self.download = Some((download, server, model));
    }

    fn fetch(&mut self) {
        let Some((download, server, _)) = &mut self.download else { return };
        for request in download.requests(&mut self.state, 3) {
            assert_eq!(download.receive(&mut self.state, server.serve(&request)), Received::True);
        }
        if let Some((download, _, model)) = self.download.take_if(|(download, ..)| download.is_complete()) {
            (self.version, self.floor) = (download.version(), download.version());
            self.state.adopt(download, |old| old % 2 == 0);
            self.held.retain(|old, _| old % 2 == 0);
            self.held.insert(self.version, model);
        } else if let Some((download, ..)) = self.download.as_mut().filter(|_| self.part.is_none()) {
            self.part = download.spill(&mut self.state).unwrap();
        }
    }

    /// It falls at any step of the part that is being written.
    fn cut_power(&mut self) {
        self.held.iter().for_each(|(version, model)| assert_holds(&mut self.state, *version, model));
        self.disk.fail_after(self.rng.u64(..8));
        _ = self.part.take().map(Checkpoint::write);
        self.disk.repair();
        self.disk.power_cut(self.rng.u64(..));
        let (state, version) = open(&self.disk, self.budget);
        let damage = state.damage_at_open();
        assert!(damage.iter().all(|it| it.contains("manifest")), "more than a torn manifest: {damage:?}");
        (self.state, self.floor, self.download) = (state, version.unwrap(), None);
        self.saved.retain(|version, _| *version == self.floor);
        self.held = self.saved.clone();
        assert_holds(&mut self.state, self.floor, &self.held[&self.floor]);
    }
}

#[test]
fn spills_of_the_newest_version_beside_cleaning_downloads_and_rolling_back_harm_no_version() {
    for seed in 4..8 {
        let (mut rough, mut spills) = (Rough::new(seed), 0);
        for _ in 0..3_000 {
            if rough.part.is_none() && rough.rng.u8(..40) == 0 {
                rough.part = rough.state.spill_newest().unwrap();
                spills += usize::from(rough.part.is_some());
            }
            rough.step();
        }
        rough.cut_power();
        assert!(spills > 10);
    }
    assert!(tess_failpoints::take_probe_counts().contains_key("checkpoint: segments are cleaned"));
}

#[test]
fn runs_move_beside_cleaning_leases_downloads_and_rolling_back_and_no_version_is_harmed() {
    for seed in 0..4 {
        let mut rough = Rough::new(seed);
        (0..4_000).for_each(|_| rough.step());
        rough.cut_power();
    }
    let reached = tess_failpoints::take_probe_counts();
    for probe in [
        "checkpoint: segments are cleaned",
        "checkpoint: an old version is spilled",
        "checkpoint: a version is saved during a download",
    ] {
        assert!(reached.contains_key(probe), "never reached: {probe}");
    }
}
