//! An input is a whole folder: names and contents. A damaged one may lose data, but must not invent any.

use std::sync::Arc;

use tess_disk::{Disk, Log, MemoryDisk};
use tess_protocol::{decode, encode};
use tess_state::{Progress, State};

use super::fixed;
use super::trie::{contents, fill};
use crate::Target;

type Folder = Vec<(String, Vec<u8>)>;

fn pack(disk: &MemoryDisk) -> Vec<u8> {
    let read = |name: String| {
        let file = disk.open(&name)?;
        let mut bytes = vec![0; file.size()? as usize];
        file.read_at(0, &mut bytes).map(|()| (name, bytes))
    };
    let folder = disk.list().and_then(|names| names.into_iter().map(read).collect::<Result<Folder, _>>());
    encode(&folder.expect("the disk is healthy"))
}

fn unpack(input: &[u8]) -> Option<Arc<MemoryDisk>> {
    let disk = MemoryDisk::new();
    for (name, bytes) in decode::<Folder>(input).ok()? {
        disk.open(&name).and_then(|file| file.write_at(0, &bytes)).expect("the disk is healthy");
    }
    Some(Arc::new(disk))
}

pub(super) fn log() -> Box<dyn Target> {
    let disk = MemoryDisk::new();
    let mut log = Log::open(Arc::new(disk.clone())).expect("an empty disk opens").0.with_segment_bytes(200);
    let records: Vec<_> = (0..7).map(|number| vec![number; usize::from(number) * 5]).collect();
    let mut samples = Vec::new();
    for (height, record) in (0..).zip(&records) {
        log.append(height, record);
        log.sync().expect("the disk is healthy");
        samples.push(pack(&disk));
    }
    fixed(samples, move |input| {
        let Some(Ok((mut log, recovered))) = unpack(input).map(|disk| Log::open(disk)) else { return false };
        let mut written = records.iter();
        assert!(recovered.records.iter().all(|found| written.any(|it| it == found)), "a false record");
        log.append(9, b"it goes on");
        log.sync().and_then(|()| log.prune(5)).expect("the disk is healthy");
        true
    })
}

pub(super) fn checkpoint() -> Box<dyn Target> {
    let disk = MemoryDisk::new();
    let mut state = State::open(Arc::new(disk.clone()), 1 << 20).expect("an empty disk opens").0;
    fill(&mut state, 16);
    let (mut models, mut samples) = (Vec::new(), Vec::new());
    for version in 2..4 {
        state.put(b"version", &encode(&version));
        let version = state.commit(version).expect("the state is healthy");
        let mut progress = state.checkpoint(&version, Vec::new()).map(Progress::More);
        while let Progress::More(part) = progress.expect("the state is healthy") {
            progress = state.checkpointed(part.write().expect("the disk is healthy"));
        }
        models.push((version.height(), contents(&mut state)));
        samples.push(pack(&disk));
    }
    fixed(samples, move |input| {
        let Some(Ok((mut state, restored))) = unpack(input).map(|disk| State::open(disk, 1 << 20)) else {
            return false;
        };
        let found = contents(&mut state);
        match restored {
            Some(restored) if state.health().is_ok() => {
                assert!(models.contains(&(restored.version, found)), "a false state");
            }
            Some(_) => {}
            None => assert!(found.is_empty(), "a state from nowhere"),
        }
        true
    })
}
