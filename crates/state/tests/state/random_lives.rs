//! Random changes, checkpoints, cleaning, evictions, downloads and power cuts, in any order, against plain maps.

use std::collections::BTreeMap;

use fastrand::Rng;
use tess_disk::MemoryDisk;
use tess_state::{Checkpoint, Cleaned, Cleaning, Download, Progress, Received};

use crate::deep_paths::change_combs;
use crate::forks::Threads;
use crate::model::*;
use crate::old_format::old_store;

const ROOMY: usize = 1 << 30;

type Change = fn(&mut Keeper, &mut Model, &mut Rng);

/// A state that does all that a replica's does, in any order, beside a model of each version that it holds.
struct Rough {
    rng: Rng,
    change: Change,
    disk: MemoryDisk,
    budget: usize,
    state: Keeper,
    version: u64,
    floor: u64,
    held: BTreeMap<u64, Model>,
    /// The version that is durable, and the one that is being saved.
    saved: BTreeMap<u64, Model>,
    part: Option<Checkpoint>,
    /// A step of cleaning, before and after it has been run.
    cleaning: Option<Cleaning>,
    cleaned: Option<Cleaned>,
    download: Option<(Download, Keeper, Model)>,
}

impl Rough {
    fn new(seed: u64) -> Self {
        let disk = MemoryDisk::new();
        let mut state = open(&disk, 0).0;
        state.commit(0).unwrap();
        save(&mut state, 0);
        Self::on(disk, Model::new(), change_combs, seed)
    }

    /// The disk has `model` as version 0.
    fn on(disk: MemoryDisk, model: Model, change: Change, seed: u64) -> Self {
        let budget = [0, 60_000, 400_000, ROOMY][seed as usize % 4];
        let (state, held) = (open(&disk, budget).0, BTreeMap::from([(0, model)]));
        let (rng, saved) = (Rng::with_seed(seed), held.clone());
        let (version, floor, part, cleaning, cleaned, download) = Default::default();
        Self {
            rng,
            change,
            disk,
            budget,
            state,
            version,
            floor,
            held,
            saved,
            part,
            cleaning,
            cleaned,
            download,
        }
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
            134..138 | 160..180 => self.clean(),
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
        (self.change)(&mut self.state, &mut model, &mut self.rng);
        self.version += 1;
        self.state.commit(self.version).unwrap();
        self.held.insert(self.version, model);
        self.download.take_if(|(download, ..)| download.version() <= self.version);
    }

    fn write(&mut self) {
        let Some(part) = self.part.take() else { return };
        match self.state.checkpointed(part.write_on(&Threads::default(), 3).unwrap()).unwrap() {
            Progress::More(part) => self.part = Some(part),
            Progress::Durable(version) => self.saved.retain(|saved, _| *saved >= version),
            Progress::Done => {}
        }
    }

    fn clean(&mut self) {
        if let Some(cleaned) = self.cleaned.take() {
            assert_eq!(cleaned.trouble(), None);
            self.state.cleaned(cleaned);
            self.part = self.part.take().or_else(|| self.state.release_files().unwrap());
        } else if let Some(step) = self.cleaning.take() {
            self.cleaned = Some(step.run());
        } else {
            self.cleaning = self.state.next_cleaning();
        }
    }

    fn aim_download(&mut self, newest: u64) {
        let (mut model, version) = (self.held[&newest].clone(), self.version + 200);
        (0..4).for_each(|_| (self.change)(&mut Keeper::in_memory(), &mut model, &mut self.rng));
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
        (_, self.cleaned) = (self.cleaning.take().map(Cleaning::run), None);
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
fn twigs_split_beside_cleaning_leases_downloads_and_rolling_back_and_no_version_is_harmed() {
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

/// Rows of a few hundred bytes, so that pages have several buckets, and grow, split and shrink.
fn change_rows(state: &mut Keeper, model: &mut Model, rng: &mut Rng) {
    for _ in 0..[1, 10, 200][rng.usize(..3)] {
        let key = rng.u32(..3_000).reverse_bits().to_be_bytes().to_vec();
        match rng.u16(..1_000) {
            0 => {
                let end = vec![key[0].saturating_add(rng.u8(1..20))];
                state.delete_range(&key, &end);
                model.retain(|held, _| !(&key..&end).contains(&held));
            }
            1..150 => {
                state.delete(&key);
                model.remove(&key);
            }
            _ => {
                let mut value = vec![0; rng.usize(100..400)];
                rng.fill(&mut value);
                state.put(&key, &value);
                model.insert(key, value);
            }
        }
    }
}

/// Each life begins on a store of the old format, so that its conversion meets all the rest.
#[test]
fn pages_split_and_are_converted_and_cleaned_beside_all_else_and_no_version_is_harmed() {
    let seeds = std::env::var("TESS_SEEDS").map_or(4, |seeds| seeds.parse().unwrap());
    for seed in 0..seeds {
        println!("seed {seed}");
        let model = rows(3_000, &mut Rng::with_seed(seed));
        let mut rough = Rough::on(old_store(&model, 0), model, change_rows, seed);
        for _ in 0..2_500 {
            if rough.part.is_none() && seed % 8 > 2 && rough.rng.u8(..) == 0 {
                rough.part = rough.state.spill_newest().unwrap();
            }
            rough.step();
        }
        rough.cut_power();
    }
    let reached = tess_failpoints::take_probe_counts();
    for probe in ["checkpoint: segments are cleaned", "checkpoint: the old format's segments are given up"] {
        assert!(reached.contains_key(probe), "never reached: {probe}");
    }
}
