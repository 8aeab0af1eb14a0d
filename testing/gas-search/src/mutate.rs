//! Random recipes, and random changes to them.

use fastrand::Rng;
use tess_hostile::{Ending, Recipe, Statement};

const STATEMENTS_MAX: usize = 6;
/// These keep one measurement to about a second. Within them a module can still pass each of the platform's limits.
const STATEMENTS_IN_ALL_MAX: u32 = 300_000;
const SETUP_GAS_MAX: u32 = 1_000_000_000;
const DATA_BYTES_MAX: u32 = 700_000;

/// A number of a recipe, with its least and greatest values.
type Gene = (fn(&mut Recipe) -> &mut u32, u32, u32);

const CODE: [Gene; 8] = [
    (|recipe| &mut recipe.unrolled, 1, 60_000),
    (|recipe| &mut recipe.nesting, 0, 9_000),
    (|recipe| &mut recipe.operands, 0, 250),
    (|recipe| &mut recipe.locals, 0, 500),
    (|recipe| &mut recipe.turns, 1, 20_000_000),
    (|recipe| &mut recipe.functions, 1, 2_000),
    (|recipe| &mut recipe.idle_functions, 0, 2_000),
    (|recipe| &mut recipe.modules, 1, 140),
];
const PADDING: [Gene; 8] = [
    (|recipe| &mut recipe.pages, 1, 32),
    (|recipe| &mut recipe.table_slots, 1, 4_096),
    (|recipe| &mut recipe.table_functions, 1, 2_000),
    (|recipe| &mut recipe.types, 0, 240),
    (|recipe| &mut recipe.parameters, 0, 32),
    (|recipe| &mut recipe.handlers, 0, 250),
    (|recipe| &mut recipe.data_segments, 0, 250),
    (|recipe| &mut recipe.segment_bytes, 0, DATA_BYTES_MAX),
];
const STORE: [Gene; 4] = [
    (|recipe| &mut recipe.keys, 0, 160_000),
    (|recipe| &mut recipe.depth, 1, 2_016),
    (|recipe| &mut recipe.probe_bytes, 0, 256),
    (|recipe| &mut recipe.value_bytes, 0, 65_536),
];

/// One statement in a loop. If it calls the host, it has a store of a random shape to work on.
pub(crate) fn first(statement: Statement, rng: &mut Rng) -> Recipe {
    let mut recipe = Recipe { statements: vec![statement], ..Recipe::default() };
    (recipe.unrolled, recipe.turns) = (rng.u32(1..200), rng.u32(1..20_000));
    if statement <= Statement::Log {
        STORE.iter().for_each(|gene| redraw(&mut recipe, *gene, rng));
    }
    bounded(recipe)
}

/// The recipe with a few things changed.
pub(crate) fn mutant(mut recipe: Recipe, rng: &mut Rng) -> Recipe {
    for _ in 0..rng.u32(1..=3) {
        let statement = Statement::ALL[rng.usize(..Statement::ALL.len())];
        let place = rng.usize(..recipe.statements.len());
        match rng.u32(..10) {
            0 if recipe.statements.len() < STATEMENTS_MAX => recipe.statements.insert(place + 1, statement),
            1 if recipe.statements.len() > 1 => _ = recipe.statements.remove(place),
            0 | 1 => recipe.statements[place] = statement,
            2 => {
                let endings = [Ending::Reply, Ending::Refuse, Ending::Trap, Ending::Panic, Ending::PassOn];
                recipe.ending = endings[rng.usize(..endings.len())];
            }
            _ => {
                let genes = [&CODE[..], &PADDING, &STORE].concat();
                redraw(&mut recipe, genes[rng.usize(..genes.len())], rng);
            }
        }
    }
    bounded(recipe)
}

/// Extremes are the likeliest to be slow, and between them each order of magnitude is as likely as any other.
fn redraw(recipe: &mut Recipe, (number, least, most): Gene, rng: &mut Rng) {
    let number = number(recipe);
    *number = match rng.u32(..5) {
        0 => least,
        1 => most,
        2 => (f64::from(*number + 1) * 4f64.powf(rng.f64() * 2.0 - 1.0)) as u32,
        _ => f64::from(most).powf(rng.f64()) as u32,
    }
    .clamp(least, most);
}

fn bounded(mut recipe: Recipe) -> Recipe {
    let in_a_function =
        recipe.unrolled * recipe.statements.len() as u32 + recipe.nesting + recipe.operands + 4;
    let functions_max = (STATEMENTS_IN_ALL_MAX / in_a_function).max(1);
    recipe.functions = recipe.functions.min(functions_max);
    recipe.idle_functions = recipe.idle_functions.min(functions_max - recipe.functions);
    recipe.segment_bytes = recipe.segment_bytes.min(DATA_BYTES_MAX / recipe.data_segments.max(1));
    recipe.keys = recipe.keys.min(SETUP_GAS_MAX / recipe.key_gas());
    let adapters = recipe.types + recipe.table_functions.min(recipe.table_slots) + recipe.data_segments;
    let weight = in_a_function * (recipe.functions + recipe.idle_functions) + 100 * adapters;
    recipe.modules = recipe.modules.min(STATEMENTS_IN_ALL_MAX / weight).max(1);
    recipe
}
