//! Guesses which keys the next cells will use, so that the state can fetch them early. A wrong guess costs only time.

use tess_crypto::Hash;
use tess_protocol::keys;
use tess_routing::{Slot, Traffic};
use tess_state::FORESEEN_KEYS;

const MODULES_MAX: usize = 8;
const KEYS_MAX: usize = 2;

/// Cells that share a module lay out their stores alike, so the keys that one used lead the way in the others.
#[derive(Default)]
pub(crate) struct Habits {
    /// For each module, the keys that it read last, newest first.
    modules: Vec<(Hash, [Vec<u8>; KEYS_MAX])>,
    foreseen: Option<Slot>,
}

impl Habits {
    pub(crate) fn note(&mut self, module: &Hash, key: &[u8]) {
        if let Some((_, keys)) = self.modules.iter_mut().find(|(known, _)| known == module) {
            if keys[0] != key {
                keys.rotate_right(1);
                key.clone_into(&mut keys[0]);
            }
        } else if self.modules.len() < MODULES_MAX {
            self.modules.push((*module, Default::default()));
        }
    }

    /// To be told before a cell runs.
    pub(crate) fn foresee(&mut self, traffic: &Traffic, running: Slot) {
        if Some(running) <= self.foreseen {
            return;
        }
        let mut guesses = Vec::with_capacity(FORESEEN_KEYS);
        for slot in traffic.opened_from(running).take(FORESEEN_KEYS / KEYS_MAX) {
            let habit = self.modules.iter().find(|(module, _)| *module == traffic.row(slot).summary.module);
            let used = habit.into_iter().flat_map(|(_, keys)| keys);
            guesses.extend(used.map(|key| keys::cell_data(traffic.id(slot), key)));
            self.foreseen = Some(slot);
        }
        traffic.state.foresee(&guesses);
    }
}
