use std::collections::{BTreeSet, VecDeque};

use fastrand::Rng;
use tess_disk::{Disk, MemoryDisk};
use tess_state::{
    Checkpoint, Download, Error, Progress, Received, SnapshotResponse, VALUE_BYTES_MAX, VersionNumber,
};

use crate::model::*;

type Peer = usize;

const PEERS: usize = 6;
const REQUESTS_PER_PEER: usize = 3;
const ROUND_TRIP_MS: u64 = 30;

/// A client, and one state that answers for all its peers.
struct Scene {
    server: Keeper,
    model: Model,
    client: Keeper,
    download: Download,
    spilling: Option<Checkpoint>,
    now_ms: u64,
    bytes: usize,
    /// Who has answered how.
    liars: BTreeSet<Peer>,
    is_gone: bool,
}

impl Scene {
    fn new(model: Model, client: Keeper) -> Self {
        let (server, root) = state_of(&model, 1);
        let download = Download::new(1, root);
        Self {
            server,
            model,
            client,
            download,
            spilling: None,
            now_ms: 0,
            bytes: 0,
            liars: BTreeSet::new(),
            is_gone: false,
        }
    }

    /// One round trip. `meddle` may change a response's bytes, or lose it by clearing them.
    fn round(&mut self, mut meddle: impl FnMut(Peer, &mut Vec<u8>)) {
        let requests = self.download.requests(&mut self.client, PEERS * REQUESTS_PER_PEER);
        let (turn, id) =
            ((self.now_ms / ROUND_TRIP_MS) as usize, requests.first().map(|request| request.id()));
        self.now_ms += ROUND_TRIP_MS;
        assert!(self.now_ms < 60_000, "the download is stuck");
        for (peer, request) in (turn..).map(|turn| turn % PEERS).zip(requests) {
            let mut bytes = borsh::to_vec(&self.server.serve(&request)).unwrap();
            self.bytes += bytes.len();
            meddle(peer, &mut bytes);
            if let Ok(response) = borsh::from_slice::<SnapshotResponse>(&bytes) {
                match self.download.receive(&mut self.client, response) {
                    Received::False => _ = self.liars.insert(peer),
                    Received::Gone => self.is_gone = true,
                    Received::True | Received::Ignored => {}
                }
            }
        }
        // What was lost is asked for again.
        if let Some((root, _)) = id {
            self.download.retarget(self.download.version(), root);
        }
        self.spilling = match self.spilling.take() {
            Some(part) => write_part(&mut self.client, part),
            None => self.download.spill(&mut self.client).unwrap(),
        };
    }

    fn run_until(&mut self, done: impl Fn(&mut Self) -> bool) {
        while !done(self) {
            self.round(|_, _| {});
        }
    }

    fn move_on(&mut self, version: VersionNumber, rng: &mut Rng, every: u32) {
        rewrite(&mut self.server, &mut self.model, rng, every);
        change(&mut self.server, &mut self.model, rng, 20);
        self.download.retarget(version, self.server.commit(version).unwrap());
        self.server.release(version - 1);
    }

    /// Returns the client, which now equals the server, and the bytes that it took.
    fn finish(mut self) -> (Keeper, usize) {
        self.run_until(|scene| scene.download.is_complete() && scene.spilling.is_none());
        let version = self.download.version();
        self.client.adopt(self.download, |_| false);
        assert_holds(&mut self.client, version, &self.model);
        assert!(self.client.versions().eq([version]));
        assert_eq!(self.client.commit(version + 1).ok(), self.server.root(version));
        (self.client, self.bytes)
    }
}

fn size(model: &Model) -> usize {
    model.iter().map(|(key, value)| key.len() + value.len()).sum()
}

/// Bug 3120. The client's pages have several buckets, and none is in memory.
#[test]
fn a_download_reads_only_the_clients_pages_that_differ_and_fetches_no_more_for_that() {
    let rng = &mut Rng::with_seed(1);
    let old = Model::from_iter((0..60_000u32).map(|row| (row.to_be_bytes().to_vec(), vec![rng.u8(..); 200])));
    let mut new = old.clone();
    new.values_mut().step_by(200).for_each(|value| value[0] ^= 1);
    let disk = MemoryDisk::new();
    let (mut client, _) = open(&disk, 1 << 20);
    old.iter().for_each(|(key, value)| client.put(key, value));
    client.commit(0).unwrap();
    save(&mut client, 0);
    let (_, warm_bytes) = Scene::new(new.clone(), state_of(&old, 0).0).finish();

    let mut scene = Scene::new(new, open(&disk, 64 << 20).0);
    let before = scene.client.records_read();
    scene.run_until(|scene| scene.download.is_complete());

    let reads = scene.client.records_read() - before;
    assert!((300..1_500).contains(&reads), "{reads} reads for 300 changes");
    assert_eq!(scene.finish().1, warm_bytes);
}

#[test]
fn any_state_can_become_any_other_and_leaves_nothing_of_the_old() {
    for seed in 0..60 {
        let rng = &mut Rng::with_seed(seed);
        let (mut scratch, mut model) = (Keeper::in_memory(), Model::new());
        change(&mut scratch, &mut model, rng, [0, 1, 30, 3000][seed as usize % 4]);
        let (client, _) = state_of(&model, 0);
        if seed % 7 == 0 {
            model.clear();
        }
        change(&mut scratch, &mut model, rng, [0, 5, 2000][seed as usize % 3]);

        let (mut client, _) = Scene::new(model.clone(), client).finish();
        assert_eq!(client.resident_bytes(), state_of(&model, 0).0.resident_bytes());
    }
}

#[test]
fn an_empty_node_fetches_everything_once_in_a_few_round_trips() {
    let model = rows(60_000, &mut Rng::with_seed(1));
    let mut scene = Scene::new(model.clone(), Keeper::in_memory());
    scene.run_until(|scene| scene.download.is_complete());
    assert!(scene.now_ms <= 12 * ROUND_TRIP_MS, "{} ms", scene.now_ms);
    assert!(scene.finish().1 < size(&model) * 105 / 100);
}

/// Responses come one at a time, as from real peers, so most requests are made of what one response has left out.
#[test]
fn most_responses_of_a_long_download_are_full() {
    let (mut server, root) = state_of(&rows(400_000, &mut Rng::with_seed(1)), 1);
    let (mut client, mut download) = (Keeper::in_memory(), Download::new(1, root));
    let (mut open, mut sizes) = (VecDeque::from(download.requests(&mut client, 8)), Vec::new());
    while let Some(request) = open.pop_front() {
        let response = server.serve(&request);
        sizes.push(borsh::object_length(&response).unwrap());
        assert_eq!(download.receive(&mut client, response), Received::True);
        open.extend(download.requests(&mut client, 8));
    }
    let mean = sizes.iter().sum::<usize>() / sizes.len();
    println!("{} responses, of {mean} bytes", sizes.len());
    assert!(download.is_complete() && mean > tess_state::SNAPSHOT_RESPONSE_BYTES * 2 / 3);
}

#[test]
fn a_node_a_little_behind_fetches_little() {
    let rng = &mut Rng::with_seed(2);
    let model = rows(60_000, rng);
    let mut scene = Scene::new(model.clone(), state_of(&model, 0).0);
    scene.move_on(2, rng, 1000);
    assert!(scene.finish().1 < size(&model) / 30);
}

#[test]
fn a_download_keeps_what_it_has_while_its_target_moves() {
    let rng = &mut Rng::with_seed(3);
    let model = rows(100_000, rng);
    let mut scene = Scene::new(model.clone(), Keeper::in_memory());
    for version in 2..9 {
        let before = scene.bytes;
        scene.run_until(|scene| scene.download.is_complete() || scene.bytes > before + 3_000_000);
        scene.move_on(version, rng, 2000);
    }
    assert!(scene.finish().1 < size(&model) * 5 / 4);
}

#[test]
fn false_pieces_are_named_and_lost_ones_asked_for_again() {
    for seed in 0..30 {
        let rng = &mut Rng::with_seed(seed);
        let mut model = rows(8000, rng);
        let (client, _) = state_of(&if seed % 2 == 0 { Model::new() } else { model.clone() }, 0);
        rewrite(&mut Keeper::in_memory(), &mut model, rng, 3);
        let mut scene = Scene::new(model, client);
        while !scene.download.is_complete() {
            scene.round(|peer, bytes| match peer {
                0 => *bytes.last_mut().unwrap() ^= 1,
                1 => bytes.clear(),
                2 | 3 => {
                    let index = rng.usize(..bytes.len());
                    bytes[index] = rng.u8(..);
                }
                _ => {}
            });
        }
        let liars = &scene.liars;
        assert!(liars.contains(&0) && liars.iter().all(|peer| [0, 2, 3].contains(peer)));
        scene.finish();
    }
}

#[test]
fn a_version_that_nobody_holds_is_gone_and_cannot_be_finished() {
    let mut scene = Scene::new(rows(8000, &mut Rng::with_seed(4)), Keeper::in_memory());
    scene.round(|_, _| {});
    scene.server.commit(2).unwrap();
    scene.server.release(1);
    scene.run_until(|scene| scene.is_gone);

    assert_eq!(scene.download.finish(&mut scene.client), Err(Error::Incomplete(1)));
    assert_eq!(scene.client.versions().count(), 0);
}

#[test]
fn a_download_larger_than_memory_resumes_after_a_power_cut() {
    const BUDGET: usize = 2 << 20;
    let (disk, rng) = (MemoryDisk::new(), &mut Rng::with_seed(5));
    let model = rows(120_000, rng);
    let (mut client, _) = open(&disk, BUDGET);
    client.put(b"old", b"row");
    client.commit(0).unwrap();
    save(&mut client, 0);

    let mut scene = Scene::new(model.clone(), client);
    scene.run_until(|scene| {
        // The budget, and the responses that were on their way when it was reached.
        assert!(scene.client.resident_bytes() < BUDGET + (16 << 20));
        scene.bytes > size(&model) * 3 / 4 && scene.spilling.is_none()
    });
    disk.power_cut(1);

    let (mut client, restored) = open(&disk, BUDGET);
    assert_eq!((restored, client.get(b"old")), (Some(0), Some(&b"row"[..])));
    let mut scene = Scene::new(model.clone(), client);
    scene.move_on(2, rng, 5000);
    let model = scene.model.clone();
    let (mut client, bytes) = scene.finish();
    assert!(bytes < size(&model) / 2, "{bytes}");

    save(&mut client, 2);
    assert_holds(&mut open(&disk, BUDGET).0, 2, &model);
}

/// Bug 154. Beside an old state, the first life's outlines go down to the leaves, which are then fetched whoever has them.
#[test]
fn a_download_that_is_cut_many_times_goes_on_from_its_last_partial_trie() {
    for is_moving in [false, true] {
        let (disk, rng) = (MemoryDisk::new(), &mut Rng::with_seed(15));
        let (mut client, _) = open(&disk, 2 << 20);
        rows(5000, rng).iter().for_each(|(key, value)| client.put(key, value));
        client.commit(0).unwrap();
        save(&mut client, 0);
        let mut scene = Scene::new(rows(100_000, rng), client);
        let state_bytes = size(&scene.model);
        for version in 2.. {
            let enough = scene.bytes + state_bytes / 3;
            scene.run_until(|scene| {
                (scene.bytes > enough || scene.download.is_complete()) && scene.spilling.is_none()
            });
            if scene.download.is_complete() {
                break;
            }
            assert!(scene.bytes < 3 * state_bytes / 2, "{} bytes, moving: {is_moving}", scene.bytes);
            scene.client = open(&disk, 2 << 20).0;
            if is_moving {
                scene.move_on(version, rng, 50_000);
            }
        }
        scene.finish();
    }
}

#[test]
fn a_download_starts_again_after_damage_to_what_it_builds_on() {
    let (disk, rng) = (MemoryDisk::new(), &mut Rng::with_seed(6));
    let mut model = rows(3000, rng);
    let (mut client, _) = open(&disk, usize::MAX);
    rewrite(&mut client, &mut model, rng, 1);
    client.commit(0).unwrap();
    save(&mut client, 0);
    let mut scene = Scene::new(model, open(&disk, usize::MAX).0);
    scene.move_on(2, rng, 10);

    disk.power_cut(1);
    scene.run_until(|scene| scene.client.health().is_err());
    scene.client.reset();
    scene.finish();
}

/// The damaged files may hold the only copy of some rows, should the download never end.
#[test]
fn a_download_beside_a_damaged_checkpoint_leaves_its_files_until_the_new_state_is_saved() {
    let (disk, rng) = (MemoryDisk::new(), &mut Rng::with_seed(9));
    let (mut client, _) = open(&disk, 1 << 20);
    rows(2000, rng).iter().for_each(|(key, value)| client.put(key, value));
    client.commit(0).unwrap();
    save(&mut client, 0);
    let segment = disk.open("state-segment-00000000").unwrap();
    segment.truncate(segment.size().unwrap() / 2).unwrap();
    let contents = |names: &[String]| {
        let read = |name: &String| {
            let file = disk.open(name).unwrap();
            let mut bytes = vec![0; file.size().unwrap() as usize];
            file.read_at(0, &mut bytes).unwrap();
            bytes
        };
        Vec::from_iter(names.iter().map(read))
    };
    let names = disk.list().unwrap();
    let (damaged, model) = (contents(&names), rows(30_000, rng));

    let (mut client, _) = Scene::new(model.clone(), open(&disk, 1 << 20).0).finish();

    let probes = tess_failpoints::take_probe_counts();
    assert!(probes.contains_key("checkpoint: partial tries are saved beside a damaged checkpoint"));
    assert!(contents(&names) == damaged);
    save(&mut client, 1);
    assert!(!disk.list().unwrap().contains(&"state-segment-00000000".into()));
    assert_holds(&mut open(&disk, 1 << 20).0, 1, &model);
}

type Files = Vec<(String, Vec<u8>)>;

fn files(disk: &MemoryDisk) -> Files {
    let read = |name: String| {
        let file = disk.open(&name).unwrap();
        let mut bytes = vec![0; file.size().unwrap() as usize];
        file.read_at(0, &mut bytes).unwrap();
        (name, bytes)
    };
    disk.list().unwrap().into_iter().map(read).collect()
}

#[track_caller]
fn assert_keeps(disk: &MemoryDisk, kept: &Files) {
    let all = files(disk);
    kept.iter().for_each(|file| assert!(all.contains(file), "{} is changed or gone", file.0));
}

/// The checkpoint of version 0 has lost a segment, or has a garbled manifest, or is sound beside a torn one.
fn damaged_disks(rng: &mut Rng) -> [MemoryDisk; 3] {
    let disks = [(); 3].map(|()| {
        let disk = MemoryDisk::new();
        let (mut state, _) = open(&disk, 1 << 20);
        rows(5000, rng).iter().for_each(|(key, value)| state.put(key, value));
        state.commit(0).unwrap();
        save(&mut state, 0);
        disk
    });
    disks[0].remove("state-segment-00000000").unwrap();
    let manifest = disks[1].open("state-manifest-1").unwrap();
    manifest.truncate(50).and_then(|()| manifest.sync()).unwrap();
    disks[2].open("state-manifest-0").unwrap();
    disks
}

/// Bug 154. No life is long enough for half of the download.
#[test]
fn a_download_beside_a_damaged_checkpoint_resumes_after_each_power_cut() {
    let rng = &mut Rng::with_seed(12);
    let model = rows(100_000, rng);
    for disk in damaged_disks(rng) {
        let damaged = files(&disk);
        let mut scene = Scene::new(model.clone(), open(&disk, 2 << 20).0);
        for life in 0.. {
            let enough = scene.bytes + size(&model) / 3;
            scene.run_until(|scene| {
                (scene.bytes > enough || scene.download.is_complete()) && scene.spilling.is_none()
            });
            assert_keeps(&disk, &damaged);
            if scene.download.is_complete() {
                break;
            }
            assert!(life < 6, "the download begins again in each life");
            disk.power_cut(life);
            scene.client = open(&disk, 2 << 20).0;
        }

        save(&mut scene.finish().0, 1);
        let names = disk.list().unwrap();
        assert!(!names.iter().any(|name| name.starts_with("state-repair")), "{names:?}");
        assert!(disk.bytes_used() < 3 * size(&model) as u64 / 2);
        assert_holds(&mut open(&disk, 1 << 20).0, 1, &model);
    }
}

/// Bug 154. Each life gets one operation further with a checkpoint, and every other one ends in a power cut.
#[test]
fn checkpoints_that_are_cut_short_beside_a_damaged_one_neither_pile_up_nor_harm_it() {
    let rng = &mut Rng::with_seed(13);
    let model = rows(10_000, rng);
    for disk in damaged_disks(rng) {
        let mut damaged = files(&disk);
        // The manifest that completes the new checkpoint may take the place of one.
        damaged.retain(|(name, _)| name.starts_with("state-segment"));
        let limit = disk.bytes_used() + 2 * size(&model) as u64;
        for life in 0.. {
            let (mut state, version) = open(&disk, 16 << 20);
            if version == Some(1) {
                assert_holds(&mut state, 1, &model);
                break;
            }
            assert_keeps(&disk, &damaged);
            assert!(disk.bytes_used() < limit, "{} bytes in life {life}", disk.bytes_used());
            model.iter().for_each(|(key, value)| state.put(key, value));
            state.commit(1).unwrap();
            disk.fail_after(life);
            let mut part = begin_saving(&mut state, 1);
            while let Ok(Progress::More(next)) = part.write().map(|it| state.checkpointed(it).unwrap()) {
                part = next;
            }
            disk.repair();
            if life % 2 == 0 {
                disk.power_cut(life);
            }
        }
    }
}

/// A repair ends with a crash before anything is cleared away. The node starts on the new checkpoint, which then rots.
#[test]
fn what_is_left_of_one_repair_does_not_condemn_the_files_of_the_next() {
    let rng = &mut Rng::with_seed(14);
    let model = rows(100, rng);
    let [_, damaged, _] = damaged_disks(rng);
    // This torn manifest is not overwritten, so the start after the crash finds damage too.
    damaged.open("state-manifest-0").unwrap();
    let mut cases = 0;
    for operations in 0..30 {
        let disk = damaged.fork();
        let (mut state, _) = open(&disk, usize::MAX);
        model.iter().for_each(|(key, value)| state.put(key, value));
        state.commit(1).unwrap();
        disk.fail_after(operations);
        let is_cut_short = begin_saving(&mut state, 1).write().is_err();
        disk.repair();
        if open(&disk, usize::MAX).1 == Some(1) {
            cases += u32::from(is_cut_short);
            disk.open("state-manifest-1").unwrap().truncate(50).unwrap();
            let mut kept = files(&disk);
            kept.retain(|(name, _)| name.starts_with("state-segment"));
            assert_eq!(open(&disk, usize::MAX).1, None);
            assert_keeps(&disk, &kept);
        }
    }
    assert!(cases > 0);
}

#[test]
fn what_outlives_its_neighbours_is_not_fetched_again() {
    let rng = &mut Rng::with_seed(7);
    let mut model = rows(60_000, rng);
    let (client, _) = state_of(&model, 0);
    // The branches above the rows that are left go with the others, so the two tries differ in depth.
    let first_kept = model.keys().nth(50_000).unwrap().clone();
    model = model.split_off(&first_kept);
    let mut scene = Scene::new(model.clone(), client);
    scene.move_on(2, rng, 1000);

    assert!(scene.finish().1 < size(&model) / 10);
}

#[test]
fn a_download_that_cannot_keep_up_takes_a_bounded_part_of_the_disk() {
    let (disk, rng) = (MemoryDisk::new(), &mut Rng::with_seed(8));
    let model = rows(40_000, rng);
    let mut scene = Scene::new(model.clone(), open(&disk, 2 << 20).0);

    for version in 2..42 {
        let before = scene.bytes;
        scene.run_until(|scene| scene.bytes > before + size(&model) / 3);
        assert!(disk.bytes_used() < 8 * size(&model) as u64, "{} after {}", disk.bytes_used(), scene.bytes);
        scene.move_on(version, rng, 3);
    }

    assert!(scene.bytes > 12 * size(&model));
    assert!(
        tess_failpoints::take_probe_counts()
            .contains_key("catch-up: a download that does not converge starts again")
    );
    scene.finish();
}

/// A spine with a deep chain of rows for each tooth, which makes each tooth a twig below the one before.
fn comb(teeth: usize, rng: &mut Rng) -> Model {
    let mut row = |tooth: usize, depth: usize| {
        let mut key = vec![0; 200];
        for bit in [tooth, teeth + depth] {
            key[bit / 8] |= 128 >> (bit % 8);
        }
        (key, vec![rng.u8(..); 20])
    };
    (0..teeth).flat_map(|tooth| (0..496).map(move |depth| (tooth, depth))).map(|(a, b)| row(a, b)).collect()
}

/// Fetches as a backup does, one request at a time. The target moves after each `bytes_per_target`, until `moves` are used up.
/// Returns the bytes fetched, and fails if the download starts again.
fn fetch_in_order(model: Model, client: Keeper, moves: u64, bytes_per_target: usize) -> usize {
    let (mut scene, rng) = (Scene::new(model, client), &mut Rng::with_seed(0));
    let mut moved = 0;
    while let Some(request) = scene.download.requests(&mut scene.client, 1).pop() {
        let response = scene.server.serve(&request);
        scene.bytes += borsh::object_length(&response).unwrap();
        assert_eq!(scene.download.receive(&mut scene.client, response), Received::True);
        let mut part = scene.download.spill(&mut scene.client).unwrap();
        while let Some(next) = part {
            part = write_part(&mut scene.client, next);
        }
        let probes = tess_failpoints::take_probe_counts();
        assert!(!probes.contains_key("catch-up: a download that does not converge starts again"));
        if moved < moves && scene.bytes > (moved as usize + 1) * bytes_per_target {
            moved += 1;
            scene.move_on(1 + moved, rng, 50_000);
        }
    }
    assert_eq!(moved, moves);
    scene.finish().1
}

/// Bug 4006.
#[test]
fn a_download_of_deep_keys_ends_whether_or_not_its_target_moves() {
    let model = comb(700, &mut Rng::with_seed(1));
    for moves in [0, 9] {
        let bytes = fetch_in_order(model.clone(), open(&MemoryDisk::new(), 8 << 20).0, moves, 3 << 20);
        assert!(bytes < size(&model) * 3 / 2, "{bytes}");
    }
}

/// Bug 4006. The cleaner and the size of pages go by that estimate too.
#[test]
fn a_store_knows_its_size_however_deep_its_keys_lie() {
    let (disk, model) = (MemoryDisk::new(), comb(400, &mut Rng::with_seed(1)));
    let (mut state, _) = open(&disk, 1 << 20);
    model.iter().for_each(|(key, value)| state.put(key, value));
    state.commit(0).unwrap();
    save(&mut state, 0);

    let (estimate, bytes) = (state.saved_bytes_if_over_budget().unwrap(), disk.bytes_used());
    assert!((bytes / 2..bytes * 2).contains(&estimate), "{estimate} for {bytes}");
}

/// Bug 4044. The outlines that find the changed rows are much larger than those rows.
#[test]
fn a_download_beside_a_store_of_the_old_format_ends_whether_or_not_its_target_moves() {
    let old = Model::from_iter((0..1u32 << 17).map(|row| (row.to_be_bytes().to_vec(), vec![1; 100])));
    let mut new = old.clone();
    new.values_mut().step_by(300).for_each(|value| value[0] ^= 1);
    let disk = crate::old_format::old_store(&old, 0);
    for moves in [0, 3] {
        fetch_in_order(new.clone(), open(&disk.fork(), 1 << 20).0, moves, 200 << 10);
    }
}

/// Bug 4248. Every row changes between two tries, and each ends half way.
#[test]
fn a_copy_that_fails_again_and_again_keeps_one_try_and_can_give_that_up_too() {
    let (disk, rng) = (MemoryDisk::new(), &mut Rng::with_seed(16));
    let first = rows(20_000, rng);
    save(&mut Scene::new(first.clone(), open(&disk, 1 << 20).0).finish().0, 1);
    let (state_bytes, mut model) = (disk.bytes_used(), first.clone());
    let trimmed = |count| {
        let (mut client, _) = open(&disk, 1 << 20);
        let mut part = client.trim_partial_tries(count).unwrap();
        while let Some(next) = part {
            part = write_part(&mut client, next);
        }
        client
    };
    for version in 2..8 {
        let mut scene = Scene::new(model, trimmed(1));
        assert!(disk.bytes_used() < state_bytes * 5 / 2, "{} beside {state_bytes}", disk.bytes_used());
        scene.move_on(version, rng, 1);
        scene.run_until(|scene| scene.bytes > size(&first) / 2 && scene.spilling.is_none());
        model = scene.model;
    }

    assert_holds(&mut trimmed(0), 1, &first);

    assert!(disk.bytes_used() < state_bytes * 3 / 2, "{} beside {state_bytes}", disk.bytes_used());
}

/// Bug 142. Each refresh is interrupted once, and both of its lives save partial tries.
#[test]
fn a_copy_that_is_refreshed_again_and_again_frees_its_old_data() {
    let (disk, rng) = (MemoryDisk::new(), &mut Rng::with_seed(11));
    let mut model = rows(20_000, rng);
    for version in 2..40 {
        let mut scene = Scene::new(model, open(&disk, 1 << 20).0);
        scene.move_on(version, rng, 30);
        let before = disk.syncs();
        scene.run_until(|scene| disk.syncs() > before && scene.spilling.is_none());
        scene.client = open(&disk, 1 << 20).0;
        scene.download = Download::new(version, scene.server.root(version).unwrap());
        model = scene.model.clone();
        save(&mut scene.finish().0, version);
        assert!(disk.bytes_used() < 3 * size(&model) as u64, "{} bytes at {version}", disk.bytes_used());
    }
}

#[test]
fn a_download_outlasts_more_targets_than_it_keeps_partial_tries_for() {
    let rng = &mut Rng::with_seed(9);
    let mut scene = Scene::new(rows(20_000, rng), Keeper::in_memory());

    for version in 2..22 {
        scene.round(|_, _| {});
        scene.move_on(version, rng, 1000);
    }

    scene.finish();
    assert!(
        tess_failpoints::take_probe_counts()
            .contains_key("catch-up: the least of many partial tries is given up")
    );
}

/// A spill saves nodes of version 1, which the partial trie shares. Saving version 0 must not remove them.
#[test]
fn versions_that_share_nodes_with_an_abandoned_download_can_still_be_saved() {
    let (disk, rng) = (MemoryDisk::new(), &mut Rng::with_seed(10));
    let (mut client, _) = open(&disk, 8 << 20);
    client.commit(0).unwrap();
    let mut model = rows(40_000, rng);
    rewrite(&mut client, &mut model, rng, 1);
    client.commit(1).unwrap();
    let mut scene = Scene::new(model.clone(), client);
    scene.move_on(2, rng, 30);
    scene.run_until(|scene| disk.bytes_used() > size(&model) as u64 / 2 && scene.spilling.is_none());

    let Scene { mut client, download, .. } = scene;
    drop(download);
    save(&mut client, 0);
    save(&mut client, 1);

    disk.power_cut(1);
    assert_holds(&mut open(&disk, usize::MAX).0, 1, &model);
}

/// Saved or not, and whatever they share with the download, while later checkpoints clean the files that they were in.
#[test]
fn versions_that_are_kept_outlast_downloads_and_later_checkpoints() {
    for seed in 0..9 {
        let (disk, rng) = (MemoryDisk::new(), &mut Rng::with_seed(seed));
        let (mut client, _) = open(&disk, [1 << 18, 1 << 20, 8 << 20][seed as usize % 3]);
        let (mut model, mut kept, mut version) = (rows(6_000, rng), Vec::<(VersionNumber, Model)>::new(), 1);
        rewrite(&mut client, &mut model, rng, 1);
        for _ in 0..3 {
            for _ in 0..5 {
                version += 1;
                let every = rng.u32(1..6);
                rewrite(&mut client, &mut model, rng, every);
                client.commit(version).unwrap();
                if rng.bool() {
                    save(&mut client, version);
                    if rng.bool() {
                        client.clean().unwrap();
                    }
                    let old = client.all_at(kept.iter().map(|it| it.0));
                    let mut part = client.spill(&old).unwrap();
                    while let Some(next) = part {
                        part = write_part(&mut client, next);
                    }
                }
                if rng.u32(0..3) == 0 {
                    kept.push((version, model.clone()));
                } else if version % 10 != 6 {
                    client.release(version);
                }
            }
            version += 5;
            let mut scene = Scene::new(model, client);
            let every = [1, 3, 50][rng.usize(0..3)];
            scene.move_on(version, rng, every);
            scene.run_until(|scene| scene.download.is_complete() && scene.spilling.is_none());
            (client, model) = (scene.client, scene.model);
            client.adopt(scene.download, |old| kept.iter().any(|it| it.0 == old));
            kept.iter().for_each(|(old, model)| assert_holds(&mut client, *old, model));
            save(&mut client, version);
            kept.iter().for_each(|(old, model)| assert_holds(&mut client, *old, model));
        }

        disk.power_cut(seed);
        assert_holds(&mut open(&disk, 1 << 20).0, version, &model);
    }
}

#[test]
fn values_of_the_largest_size_are_downloaded_and_saved() {
    let (disk, mut model) = (MemoryDisk::new(), rows(1_000, &mut Rng::with_seed(0)));
    model.extend((0..5).map(|part| (vec![5, 33, part], vec![part; VALUE_BYTES_MAX])));
    let (mut client, _) = Scene::new(model.clone(), open(&disk, 1 << 20).0).finish();
    save(&mut client, 1);
    assert_holds(&mut open(&disk, 1 << 20).0, 1, &model);
}
