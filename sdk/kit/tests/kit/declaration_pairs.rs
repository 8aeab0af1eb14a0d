//! Every pair of many ways to declare one item. One module has them all, and a release is that module with one of them renamed.

use std::collections::BTreeSet;

use tess_interface::{Obstacle, Plan, Schema};

use crate::releases::try_build;

/// What version 15's SDK built from `source()` without `#[data]` on its aliases.
const OF_VERSION_15: &[u8] = include_bytes!("declarations-15.module");

const TYPES: &str = "
    #[data] type Pounds = u64; #[data] type Pence = u64; #[data] type Price = Pounds; #[data] type Cost = Pounds;
    #[data] type Pair = (Pounds, Pence); type Loose = u64; #[data] type Veiled = Loose; type Twin<T> = (T, T);
    mod gbp { use crate::*; #[data] pub type Amount = u64; #[data] pub type Tally = u64; #[data] pub struct Sum(u64); }
    mod gbx { use crate::*; #[data] pub type Amount = u64; #[data] pub struct Sum(u64); pub mod gbx {} }
    mod exports { pub use crate::gbx::*; }
    #[data] type Total = gbp::Sum; #[data] struct Count(u64);
    trait Unit { type Of; } impl Unit for u8 { type Of = Pence; }
    macro_rules! pence { () => { Pence } } macro_rules! unit { ($name:ident) => { type $name = u64; } } unit!(Made);";

/// What stands before the constant, its type, and its meaning: its description, the path of its `#[data]` type, and then each alias
/// after its position. `?` is an alias that the module cannot show the meaning of.
const DECLARATIONS: [(&str, &str, &str); 32] = [
    ("", "(u64, u64)", "pair -"),
    ("", "(Pounds, u64)", "pair - 0Pounds"),
    ("", "(Pence, u64)", "pair - 0Pence"),
    ("", "(u64, Pounds)", "pair - 1Pounds"),
    ("", "(u64, crate::Pence)", "pair - 1Pence"),
    ("", "(Pounds, Pence)", "pair - 0Pounds 1Pence"),
    ("", "(Pence, Pounds)", "pair - 0Pence 1Pounds"),
    ("", "(Price, u64)", "pair - 0Price 0Pounds"),
    ("", "(Cost, u64)", "pair - 0Cost 0Pounds"),
    ("", "Pair", "pair - Pair 0Pounds 1Pence"),
    ("", "(alloc::boxed::Box<Pence>, u64)", "pair - 0Pence"),
    ("", "(gbp::Amount, u64)", "pair - 0gbp"),
    ("", "(gbx::Amount, u64)", "pair - 0gbx"),
    ("use gbp::Amount;", "(Amount, u64)", "pair - 0gbp"),
    ("use crate::gbx::*;", "(Amount, u64)", "pair - 0gbx"),
    ("use exports::Amount;", "(Amount, u64)", "pair - 0gbx"),
    ("", "(Loose, u64)", "pair - ?"),
    ("", "(Veiled, u64)", "pair - ?"),
    ("", "Twin<Pounds>", "pair - ?"),
    ("", "(<u8 as Unit>::Of, u64)", "pair - ?"),
    ("", "(Made, u64)", "pair - ?"),
    ("use gbp::*; type Tally = Pence;", "(Tally, u64)", "pair - ?"),
    ("type PublicKey = Pence;", "(PublicKey, u64)", "pair - ?"),
    ("", "(pence!(), u64)", "pair - ?"),
    ("use gbp::Amount; fn inner() { use gbx::Amount;", "(Amount, u64)", "pair - ?"),
    ("", "gbp::Sum", "sum gbp"),
    ("", "gbx::Sum", "sum gbx"),
    ("use gbp::Sum;", "Sum", "sum gbp"),
    ("use exports::*;", "Sum", "sum gbx"),
    ("", "Total", "sum gbp Total"),
    // An unmarked alias of the same name casts doubt on this one.
    ("", "Count", "count crate ?"),
    ("type Count = crate::Count;", "Vec<Count>", "counts crate ?"),
];

/// Version 15 recorded nothing of an alias that has a built-in name, or that a macro stands for.
const UNSEEN_BY_VERSION_15: [&str; 2] = ["(PublicKey, u64)", "(pence!(), u64)"];

fn source() -> String {
    let item = |(index, (before, kind, _)): (usize, &(&str, &str, &str))| {
        let end = if before.contains('{') { "}" } else { "" };
        format!(
            "mod d{index} {{ use crate::*; {before} #[stored] const A: Value<{kind}> = Value::new(\"d{index:02}\"); {end} }}\n"
        )
    };
    TYPES.to_owned() + &String::from_iter(DECLARATIONS.iter().enumerate().map(item))
}

/// For each declaration, the release in which it is that of the value `its`.
fn releases(wasm: &[u8]) -> Vec<Schema> {
    let release = |index| {
        let (mut wasm, name) = (wasm.to_vec(), format!("\"d{index:02}\""));
        while let Some(at) = wasm.windows(5).position(|it| it == name.as_bytes()) {
            wasm[at..at + 5].copy_from_slice(b"\"its\"");
        }
        Schema::of(&wasm)
    };
    (0..DECLARATIONS.len()).map(release).collect()
}

/// The description and the path, and the aliases.
fn meaning(index: usize) -> (Vec<&'static str>, BTreeSet<&'static str>) {
    let words = DECLARATIONS[index].2.split(' ');
    (words.clone().take(2).collect(), words.skip(2).collect())
}

fn refusal(old: &Schema, hash: &str, new: &Schema) -> Option<String> {
    let plan = Plan::new(old, hash, new).unwrap();
    plan.obstacles().find(|(it, _)| matches!(it, Obstacle::Rows("its"))).map(|(_, why)| why)
}

/// Bugs 786 and 1708.
#[test]
fn an_upgrade_is_taken_only_if_two_declarations_are_shown_to_agree() {
    let vouched = "1".repeat(64);
    let present =
        releases(&try_build("", &format!("{} tess_cell::replaces!({vouched:?});", source())).unwrap());
    let earlier = releases(OF_VERSION_15);
    let pairs = (0..DECLARATIONS.len()).flat_map(|old| (0..DECLARATIONS.len()).map(move |new| (old, new)));
    let mut wrong = Vec::new();

    for (old, new) in pairs {
        let ((old_type, were), (new_type, are)) = (meaning(old), meaning(new));
        let is_one_bare = old_type == new_type && (were.is_empty() || are.is_empty());
        let is_known = !were.contains("?") && !are.contains("?");
        let agrees =
            is_one_bare || old_type == new_type && is_known && (were.is_subset(&are) || are.is_subset(&were));
        let mut check = |case: &str, refusal: Option<String>, is_taken: bool| {
            if refusal.is_none() != is_taken {
                wrong
                    .push(format!("{case}: {:?} to {:?}: {refusal:?}", DECLARATIONS[old], DECLARATIONS[new]));
            }
        };

        check("present", refusal(&present[old], "other", &present[new]), agrees);
        if !UNSEEN_BY_VERSION_15.contains(&DECLARATIONS[old].1) {
            check("from version 15", refusal(&earlier[old], "other", &present[new]), is_one_bare);
        }
        if old == new || is_known {
            check("vouched", refusal(&present[old], &vouched, &present[new]), old == new || agrees);
        }
        if old == new || old_type != new_type {
            check("vouched from version 15", refusal(&earlier[old], &vouched, &present[new]), old == new);
        }
    }

    assert!(wrong.is_empty(), "{}", wrong.join("\n"));
    for (old, new) in [(1, 2), (1, 3), (5, 6), (11, 12)] {
        assert!(refusal(&earlier[old], &vouched, &present[new]).is_some(), "a vouch excuses {old} to {new}");
    }
}
