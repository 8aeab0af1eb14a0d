//! Guesses which keys the next cells will use, so that the state can fetch them early. A wrong guess costs only time.

use tess_crypto::Hash;
use tess_protocol::keys;
use tess_routing::{BlockContext, Body, CellHandle};
use tess_state::PREFETCHED_KEYS;

const MODULES_MAX: usize = 8;
const PATTERNS_MAX: usize = 3;
/// A module's first so many messages are learnt from, and then one in so many.
const SAMPLE_PERIOD: u64 = 16;
/// Only the start of a message's arguments is searched for a key.
const SEARCHED_BYTES: usize = 64;

/// Cells that share a module lay out their stores alike, so the keys that one used lead the way in the others.
#[derive(Default)]
pub(crate) struct AccessPredictor {
    modules: Vec<ModulePatterns>,
    /// The module of the running message, if that is being learnt from.
    sampled: Option<usize>,
    /// What [`sources_of`] gave for that message.
    sources: [Vec<u8>; 2],
    /// How many cells were guessed for last time. It starts small, since a block begins with no patterns known.
    window: usize,
}

struct ModulePatterns {
    module: Hash,
    messages: u64,
    /// The newest last.
    patterns: Vec<Pattern>,
}

/// How a module reads one of its maps or values.
struct Pattern {
    /// What all the keys have had in common. It begins with the item's name.
    prefix: Vec<u8>,
    /// With the `/` that ends a map's.
    name_len: usize,
    /// Where the rest of the last key was in its message, once keys have differed.
    origin: Option<Origin>,
}

/// Some bytes of one of a message's [sources](sources_of).
#[derive(Clone, Copy)]
struct Origin {
    source: usize,
    start: usize,
    len: usize,
    /// A number is little-endian in a message, and big-endian in a key.
    is_reversed: bool,
}

/// Where a map's key usually comes from: the arguments or the context, and the client.
fn sources_of(body: &Body) -> [&[u8]; 2] {
    let (input, client) = match body {
        Body::Client(call) => (call.args(), call.sender_bytes()),
        Body::Call { args, .. } | Body::Timer { args, .. } => (&args[..], &[][..]),
        Body::Answer { context, .. } => (&context[..], &[][..]),
    };
    [&input[..input.len().min(SEARCHED_BYTES)], client]
}

impl Origin {
    fn find(wanted: &[u8], sources: &[Vec<u8>; 2]) -> Option<Self> {
        let len = Some(wanted.len()).filter(|len| *len > 0)?;
        sources.iter().enumerate().find_map(|(source, bytes)| {
            bytes.windows(len).enumerate().find_map(|(start, bytes)| {
                let is_reversed = bytes.iter().rev().eq(wanted);
                (is_reversed || bytes == wanted).then_some(Self { source, start, len, is_reversed })
            })
        })
    }

    fn read<'a>(self, sources: [&[u8]; 2], buffer: &'a mut [u8; SEARCHED_BYTES]) -> Option<&'a [u8]> {
        let bytes = &mut buffer[..self.len];
        bytes.copy_from_slice(sources[self.source].get(self.start..self.start + self.len)?);
        if self.is_reversed {
            bytes.reverse();
        }
        Some(bytes)
    }
}

impl AccessPredictor {
    /// Call it before each message runs.
    pub(crate) fn begin(&mut self, module: Hash, body: &Body) {
        let known = self.modules.iter().position(|it| it.module == module);
        self.sampled = known.or((self.modules.len() < MODULES_MAX).then_some(self.modules.len()));
        let Some(index) = self.sampled else { return };
        if known.is_none() {
            self.modules.push(ModulePatterns { module, messages: 0, patterns: Vec::new() });
        }
        let messages = &mut self.modules[index].messages;
        *messages += 1;
        if *messages < SAMPLE_PERIOD || messages.is_multiple_of(SAMPLE_PERIOD) {
            sources_of(body).iter().zip(&mut self.sources).for_each(|(new, kept)| (*new).clone_into(kept));
        } else {
            self.sampled = None;
        }
    }

    /// The running message reads that key.
    #[inline]
    pub(crate) fn note(&mut self, key: &[u8]) {
        let Some(index) = self.sampled else { return };
        let patterns = &mut self.modules[index].patterns;
        let name_len = key.iter().position(|byte| *byte == b'/').map_or(key.len(), |slash| slash + 1);
        let (name, rest) = key.split_at(name_len);
        if let Some(pattern) = patterns.iter_mut().find(|it| it.prefix[..it.name_len] == *name) {
            if pattern.prefix != key {
                pattern.prefix.truncate(pattern.prefix.iter().zip(key).take_while(|(a, b)| a == b).count());
                pattern.origin = Origin::find(rest, &self.sources);
            }
            return;
        }
        if patterns.len() == PATTERNS_MAX {
            patterns.remove(0);
        }
        patterns.push(Pattern { prefix: key.to_vec(), name_len, origin: None });
    }

    /// Guesses for the first few of the cells that are about to run.
    pub(crate) fn prefetch(&mut self, ctx: &mut BlockContext, upcoming: impl Iterator<Item = CellHandle>) {
        self.window = (2 * self.window).clamp(2, PREFETCHED_KEYS / 2);
        ctx.prefetch(upcoming.take(self.window), |prefetcher, cell, module, next| {
            prefetcher.expect([&keys::cell(cell)]);
            self.guess(module, next, |name, rest| prefetcher.expect([&keys::cell_store(cell), name, rest]));
        });
    }

    /// Shows each key in two parts, or as much of it as can be told.
    fn guess(&self, module: &Hash, next: Option<&Body>, mut show: impl FnMut(&[u8], &[u8])) {
        let Some(known) = self.modules.iter().find(|it| it.module == *module) else { return };
        let mut buffer = [0; SEARCHED_BYTES];
        for Pattern { prefix, name_len, origin } in &known.patterns {
            match origin.zip(next).and_then(|(origin, body)| origin.read(sources_of(body), &mut buffer)) {
                Some(rest) => show(&prefix[..*name_len], rest),
                None => show(prefix, &[]),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use tess_crypto::SecretKey;
    use tess_protocol::{Call, CellId, NetworkId, Nonce, SubnetId, TenantId};

    use super::*;

    #[test]
    fn keys_that_come_from_the_arguments_or_the_caller_are_guessed_whole() {
        let (mut predictor, module) = (AccessPredictor::default(), Hash::default());
        let message = |user: u64| {
            let client = SecretKey::from_seed(Hash::of(&user.to_le_bytes()).0);
            let (cell, args) =
                (CellId::manager(SubnetId(0), TenantId(1)), &[&[9; 3][..], &user.to_le_bytes()].concat());
            let call = Call { network: NetworkId([0; 8]), cell, nonce: Nonce(0), method: "m", args };
            let keys = [
                [&b"orders/"[..], &user.to_be_bytes()].concat(),
                [&b"users/"[..], &client.public().0].concat(),
                b"terms".to_vec(),
            ];
            (Body::Client(call.sign(&client).unwrap()), keys)
        };
        for (body, keys) in [1_001, 77_002].map(message) {
            predictor.begin(module, &body);
            keys.iter().for_each(|key| predictor.note(key));
        }

        let ((body, keys), mut guessed) = (message(123_456), Vec::new());
        predictor.guess(&module, Some(&body), |name, rest| guessed.push([name, rest].concat()));

        assert_eq!(guessed, keys);
    }
}
