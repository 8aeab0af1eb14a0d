//! The attacks that once stopped or slowed a subnet.

use crate::Statement::*;
use crate::{Attack, Ending, Recipe};

/// Each costs more gas a second than a subnet has, or did great harm at the rate given.
pub fn attacks() -> Vec<Attack> {
    let plain = Recipe::default;
    // More instances than fit in memory, in a chain of calls that never ends.
    let ring = Recipe {
        modules: 129,
        pages: 32,
        statements: vec![TouchPage],
        turns: 32,
        ending: Ending::PassOn,
        ..plain()
    };
    // Values that are live across nested loops, which an optimising compiler takes a minute over.
    let bomb = Recipe { modules: 16, operands: 250, nesting: 2_600, idle_functions: 1, ..plain() };
    // Large values are deleted, and restored when the handler refuses.
    let churn = Recipe {
        keys: 3_000,
        value_bytes: 65_536,
        statements: vec![Delete],
        turns: 6_000,
        ending: Ending::Refuse,
        ..plain()
    };
    // Searches down the deepest path that keys can make.
    let deep = Recipe {
        keys: 2_016,
        depth: 2_016,
        probe_bytes: 0,
        statements: vec![Next],
        turns: u32::MAX,
        ..plain()
    };
    // Logs are kept even when the handler refuses.
    let logs = Recipe {
        modules: 64,
        value_bytes: 512,
        statements: vec![Log],
        turns: 64,
        ending: Ending::Refuse,
        ..plain()
    };
    vec![
        ring.attack("ring", 20),
        bomb.attack("bomb", 100),
        churn.attack("churn", 200),
        deep.attack("deep", 200),
        logs.attack("logs", 5_000),
    ]
}

/// A thousand different modules of just over 100 KB of code, called in turn. This is honest load, which must be served.
pub fn thousand_modules() -> Attack {
    let statements = vec![Load, Add, Store, If, Multiply, Move, Call, Select];
    let recipe = Recipe {
        modules: 1_000,
        statements,
        unrolled: 20,
        functions: 4,
        idle_functions: 83,
        ..Recipe::default()
    };
    recipe.attack("thousand-modules", 1_000)
}
