//! Guesses which keys the next cells will use, so that the state can fetch them early. A wrong guess costs only time.

use tess_crypto::Hash;
use tess_protocol::keys;
use tess_routing::{BlockContext, CellHandle, Message};
use tess_state::FORESEEN_KEYS;

const MODULES_MAX: usize = 8;
const HABITS_MAX: usize = 3;
/// How much of a message's input is searched for the number at the end of a key, and how often in a block for one habit.
const SEARCHED_BYTES: usize = 32;
const SEARCHES_MAX: u8 = 4;
const NUMBER_BYTES: usize = size_of::<u32>();

/// Keys of one map or value that a module reads.
struct Habit {
    /// What they have in common.
    prefix: Vec<u8>,
    /// If they end in a number from the message's input, as a map's keys often do: all that is before it, and its place in the input.
    number: Option<(Vec<u8>, usize)>,
    searches: u8,
}

/// A number is little-endian in a message, and big-endian in a key.
fn number_at(input: &[u8], at: usize) -> Option<[u8; NUMBER_BYTES]> {
    Some(u32::from_le_bytes(*input.get(at..)?.first_chunk()?).to_be_bytes())
}

impl Habit {
    fn new(key: &[u8]) -> Self {
        Self { prefix: key.to_vec(), number: None, searches: 0 }
    }

    fn search(&mut self, key: &[u8], input: &[u8]) {
        self.searches += 1;
        if let Some((stem, number)) = key.split_last_chunk()
            && let Some(at) = (0..input.len()).find(|at| number_at(input, *at) == Some(*number))
        {
            (self.number, self.searches) = (Some((stem.to_vec(), at)), SEARCHES_MAX);
        }
    }
}

/// Cells that share a module lay out their stores alike, so the keys that one used lead the way in the others.
#[derive(Default)]
pub(crate) struct AccessPredictor {
    /// Each module's habits, the newest last.
    modules: Vec<(Hash, Vec<Habit>)>,
    /// The start of the running message's input.
    input: Vec<u8>,
    /// How many cells were guessed for last time. It starts small, since a block begins with no habits known.
    window: usize,
}

impl AccessPredictor {
    pub(crate) fn begin(&mut self, message: &Message) {
        self.input.clear();
        self.input.extend(message.input().iter().take(SEARCHED_BYTES));
    }

    /// Keys that agree in half their length are taken for entries of one map, and remembered by what they share.
    pub(crate) fn note(&mut self, module: &Hash, key: &[u8]) {
        let Some((_, habits)) = self.modules.iter_mut().find(|(known, _)| known == module) else {
            if self.modules.len() < MODULES_MAX {
                self.modules.push((*module, vec![Habit::new(key)]));
            }
            return;
        };
        for habit in habits.iter_mut() {
            let shared = habit.prefix.iter().zip(key).take_while(|(a, b)| a == b).count();
            if shared == habit.prefix.len() || 2 * shared >= key.len() {
                if shared < key.len() && habit.searches < SEARCHES_MAX {
                    habit.search(key, &self.input);
                }
                return habit.prefix.truncate(shared);
            }
        }
        if habits.len() == HABITS_MAX {
            habits.remove(0);
        }
        habits.push(Habit::new(key));
    }

    /// Guesses for the first few of the cells that are about to run.
    pub(crate) fn foresee(&mut self, ctx: &mut BlockContext, upcoming: impl Iterator<Item = CellHandle>) {
        self.window = (2 * self.window).clamp(2, FORESEEN_KEYS / 2);
        ctx.foresee(upcoming.take(self.window), |foresight, cell, module, input| {
            let habits = self.modules.iter().find(|(known, _)| known == module);
            for Habit { prefix, number, .. } in habits.into_iter().flat_map(|(_, habits)| habits) {
                match number.as_ref().and_then(|(stem, at)| Some((stem, number_at(input, *at)?))) {
                    Some((stem, number)) => foresight.expect([&keys::cell_store(cell), stem, &number]),
                    None => foresight.expect([&keys::cell_store(cell), prefix]),
                }
            }
            foresight.expect([&keys::cell(cell)]);
        });
    }
}
