//! Witnesses and snapshots, held to a model: whatever passes under the true root must be true.

use std::collections::BTreeMap;

use fastrand::Rng;
use tess_crypto::Hash;
use tess_protocol::{decode, encode};
use tess_state::{Download, SnapshotRequest, SnapshotResponse, State, Witness};

use super::fixed;
use crate::Target;

pub(super) type Model = BTreeMap<Vec<u8>, Vec<u8>>;

pub(super) const END: &[u8] = &[0xff; 8];

/// Few letters, so that keys share prefixes and are prefixes of each other.
fn some_key(rng: &mut Rng) -> Vec<u8> {
    (0..rng.usize(1..6)).map(|_| [0, 1, 0x7f, 0xfe][rng.usize(..4)]).collect()
}

/// Fills the state as version 1, with leaves of both kinds.
pub(super) fn fill(state: &mut State, entries: usize) -> (Model, Hash) {
    let mut rng = Rng::with_seed(1);
    let entry = |index: usize| {
        let bytes = if index % 16 == 7 { 1100 } else { rng.usize(..24) };
        (some_key(&mut rng), vec![rng.u8(..); bytes])
    };
    let model: Model = (0..entries).map(entry).collect();
    model.iter().for_each(|(key, value)| state.put(key, value));
    (model, state.commit(1).expect("the state is healthy").root())
}

pub(super) fn contents(state: &mut State) -> Model {
    let mut found = Model::new();
    state.scan(&[], END, |key, value| found.insert(key.into(), value.into()).is_none());
    found
}

pub(super) fn witness() -> Box<dyn Target> {
    let (mut state, mut rng) = (State::in_memory(), Rng::with_seed(2));
    let (model, root) = fill(&mut state, 100);
    let prove = |_| {
        let (start, bytes_max) = (some_key(&mut rng), rng.usize(..1500));
        let end = if rng.bool() { [&start[..], &[0]].concat() } else { END.into() };
        state.version(1).and_then(|it| it.witness(&[(&start, &end)], bytes_max)).expect("the version is held")
    };
    fixed((0..64).map(prove).collect(), move |input| {
        let Ok(witness) = Witness::parse(input) else { return false };
        let is_trusted = witness.root() == root;
        for _ in 0..if is_trusted { 32 } else { 2 } {
            let start = some_key(&mut rng);
            let (value, page) = (witness.get(&start), witness.range(&start, END));
            if is_trusted {
                assert!(value.is_err() || value == Ok(model.get(&start).map(Vec::as_slice)), "a false value");
                let end = page.resume.unwrap_or(END.into());
                let truth = model.range(start..end).map(|(key, value)| (&key[..], &value[..]));
                assert!(truth.eq(page.entries), "a false range");
            }
        }
        let is_true = |(key, value): (&[u8], &[u8])| model.get(key).is_some_and(|truth| truth == value);
        assert!(!is_trusted || witness.entries().all(is_true), "a false entry");
        true
    })
}

/// A download into an empty state, or into one that has most of the contents and so asks for outlines.
struct Fetch {
    client: State,
    download: Download,
}

impl Fetch {
    fn begin(root: Hash, entries_held: usize) -> Self {
        let mut client = State::in_memory();
        fill(&mut client, entries_held);
        Self { client, download: Download::new(1, root) }
    }

    /// Whatever is still unanswered is asked again.
    fn requests(&mut self, root: Hash) -> Vec<SnapshotRequest> {
        self.download.retarget(1, root);
        self.download.requests(&mut self.client, 2)
    }
}

const SNAPSHOT_ENTRIES: usize = 40;

pub(super) fn snapshot_request() -> Box<dyn Target> {
    let mut server = State::in_memory();
    let (_, root) = fill(&mut server, SNAPSHOT_ENTRIES);
    let mut samples = Vec::new();
    for entries_held in [0, SNAPSHOT_ENTRIES - 1] {
        let mut fetch = Fetch::begin(root, entries_held);
        while !fetch.download.is_complete() {
            for request in fetch.requests(root) {
                samples.push(encode(&request));
                fetch.download.receive(&mut fetch.client, server.serve(&request));
            }
        }
    }
    fixed(samples, move |input| {
        let Ok(request) = decode(input) else { return false };
        server.serve(&request);
        server.health().expect("a request cannot hurt the server");
        true
    })
}

pub(super) fn snapshot_response() -> Box<dyn Target> {
    struct Responses {
        server: State,
        model: Model,
        root: Hash,
        fetch: Fetch,
        /// The true answer to the open request, until a mutant of it has been read.
        answer: Option<Vec<u8>>,
    }

    impl Target for Responses {
        fn sample(&mut self, rng: &mut Rng) -> Vec<u8> {
            while self.answer.is_none() {
                if self.fetch.download.is_complete() {
                    let next =
                        Fetch::begin(self.root, if rng.bool() { 0 } else { rng.usize(..SNAPSHOT_ENTRIES) });
                    let Fetch { mut client, download, .. } = std::mem::replace(&mut self.fetch, next);
                    download.finish(&mut client).expect("it is complete");
                    assert!(contents(&mut client) == self.model, "a false snapshot");
                }
                let Some(request) = self.fetch.requests(self.root).pop() else { continue };
                let response = self.server.serve(&request);
                // Some true answers get through, so that mutants meet downloads at every stage.
                if rng.u8(..8) == 0 {
                    self.fetch.download.receive(&mut self.fetch.client, response);
                } else {
                    self.answer = Some(encode(&response));
                }
            }
            self.answer.clone().unwrap_or_default()
        }

        fn feed(&mut self, input: &[u8]) -> bool {
            let Ok(response) = decode::<SnapshotResponse>(input) else { return false };
            self.fetch.download.receive(&mut self.fetch.client, response);
            self.fetch.client.health().expect("a response cannot hurt the client");
            self.answer = None;
            true
        }
    }

    let mut server = State::in_memory();
    let (model, root) = fill(&mut server, SNAPSHOT_ENTRIES);
    Box::new(Responses { server, model, root, fetch: Fetch::begin(root, 0), answer: None })
}
