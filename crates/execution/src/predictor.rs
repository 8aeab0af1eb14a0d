//! Guesses which keys the next cells will use, so that the state can fetch them early. A wrong guess costs only time.

use tess_crypto::Hash;
use tess_protocol::keys;
use tess_routing::{BlockContext, CellHandle};
use tess_state::PREFETCHED_KEYS;

const MODULES_MAX: usize = 8;
const PREFIXES_MAX: usize = 3;

/// Cells that share a module lay out their stores alike, so the keys that one used lead the way in the others.
#[derive(Default)]
pub(crate) struct AccessPredictor {
    /// For each module, how the keys that it reads start, the newest last.
    modules: Vec<(Hash, Vec<Vec<u8>>)>,
    /// How many cells were guessed for last time. It starts small, since a block begins with no habits known.
    window: usize,
}

impl AccessPredictor {
    /// Keys that agree in half their length are taken for entries of one map, and remembered by what they share.
    pub(crate) fn note(&mut self, module: &Hash, key: &[u8]) {
        let Some((_, prefixes)) = self.modules.iter_mut().find(|(known, _)| known == module) else {
            if self.modules.len() < MODULES_MAX {
                self.modules.push((*module, vec![key.to_vec()]));
            }
            return;
        };
        for prefix in prefixes.iter_mut() {
            let shared = prefix.iter().zip(key).take_while(|(a, b)| a == b).count();
            if shared == prefix.len() || 2 * shared >= key.len() {
                return prefix.truncate(shared);
            }
        }
        if prefixes.len() == PREFIXES_MAX {
            prefixes.remove(0);
        }
        prefixes.push(key.to_vec());
    }

    /// Guesses for the first few of the cells that are about to run.
    pub(crate) fn prefetch(&mut self, ctx: &mut BlockContext, upcoming: impl Iterator<Item = CellHandle>) {
        self.window = (2 * self.window).clamp(2, PREFETCHED_KEYS / 2);
        ctx.prefetch(upcoming.take(self.window), |prefetcher, cell, module| {
            let habit = self.modules.iter().find(|(known, _)| known == module);
            for prefix in habit.into_iter().flat_map(|(_, prefixes)| prefixes) {
                prefetcher.expect([&keys::cell_store(cell), prefix]);
            }
            prefetcher.expect([&keys::cell(cell)]);
        });
    }
}
