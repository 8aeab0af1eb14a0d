//! Everything that is fuzzed.

mod disk;
mod documents;
mod live;
mod trie;
mod wire;

use fastrand::Rng;

use crate::{Subject, Target};

/// The slowest first, so that a run on a few cores ends sooner.
pub const SUBJECTS: &[Subject] = &[
    Subject { name: "live-peer", target: live::peer },
    Subject { name: "live-client", target: live::client },
    Subject { name: "module", target: documents::module },
    Subject { name: "checkpoint", target: disk::checkpoint },
    Subject { name: "snapshot-response", target: trie::snapshot_response },
    Subject { name: "interface", target: documents::interface },
    Subject { name: "schema", target: documents::schema },
    Subject { name: "config", target: documents::config },
    Subject { name: "network-file", target: documents::network_file },
    Subject { name: "log", target: disk::log },
    Subject { name: "witness", target: trie::witness },
    Subject { name: "snapshot-request", target: trie::snapshot_request },
    Subject { name: "responses", target: wire::responses },
    Subject { name: "parcel", target: wire::parcel },
    Subject { name: "peer-message", target: wire::peer_message },
    Subject { name: "batch", target: wire::batch },
    Subject { name: "requests", target: wire::requests },
    Subject { name: "call", target: wire::call },
    Subject { name: "slice", target: wire::slice },
    Subject { name: "link-pieces", target: wire::link_pieces },
    Subject { name: "hello", target: wire::hello },
];

/// A target whose samples are all known at the start.
fn fixed(samples: Vec<Vec<u8>>, mut feed: impl FnMut(&[u8]) -> bool + 'static) -> Box<dyn Target> {
    struct Fixed<F>(Vec<Vec<u8>>, F);

    impl<F: FnMut(&[u8]) -> bool> Target for Fixed<F> {
        fn sample(&mut self, rng: &mut Rng) -> Vec<u8> {
            rng.choice(&self.0).expect("there are samples").clone()
        }

        fn feed(&mut self, input: &[u8]) -> bool {
            self.1(input)
        }
    }

    assert!(samples.iter().all(|sample| feed(sample)), "a sample is not valid");
    Box::new(Fixed(samples, feed))
}
