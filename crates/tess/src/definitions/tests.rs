use std::collections::BTreeSet;
use std::fs;

use super::Definitions;

/// A line of `---` parts the cell's root from its module `units`, and that from the library `money`.
fn uses(source: &str) -> BTreeSet<String> {
    let folder = tempfile::tempdir().unwrap();
    let mut parts = source.split("---");
    for file in ["cell.rs", "units.rs", "money.rs"] {
        fs::write(folder.path().join(file), parts.next().unwrap_or_default()).unwrap();
    }
    let crates = ["money", "cell"].map(|name| (name.into(), folder.path().join(format!("{name}.rs"))));
    Definitions::read(&crates).unwrap().used_by("cell", "step")
}

/// The names of what `step`, with that body, has lost once each `[[old|new]]` changes.
fn lost(body: &str, rest: &str) -> String {
    let source = format!("#[convert(FEE)] fn step(old: u64) -> u64 {{ {body} }} {rest}");
    let [old, new] = [0, 1].map(|side| {
        let choose = |part: &str| match part.split_once("]]") {
            Some((sides, after)) => format!("{}{after}", sides.split('|').nth(side).unwrap()),
            None => part.into(),
        };
        uses(&source.split("[[").map(choose).collect::<String>())
    });
    Vec::from_iter(old.difference(&new).map(|it| it.rsplit_once(':').unwrap().0)).join(" ")
}

#[test]
fn a_change_is_seen_however_the_conversion_reaches_it() {
    let fees = "mod a { pub struct Fee(u64); impl Fee { fn pence(self) -> u64 { 100 } } }
        mod b { pub struct Fee(u64); impl Fee { fn pence(self) -> u64 { 1 } } }";
    let rate = "pub const RATE: u64 = [[100|1000]];";
    for (body, rest, name) in [
        ("old * RATE", rate, "RATE"),
        ("(0..RATE).sum()", rate, "RATE"),
        (r#"format!("{old}{RATE}").parse().unwrap()"#, rate, "RATE"),
        ("minor(old)", &format!("fn minor(n: u64) -> u64 {{ n * RATE }} {rate}"), "RATE"),
        ("old * units::RATE", &format!("mod units; --- {rate}"), "RATE"),
        ("use units::*; old * RATE", &format!("mod units; --- {rate}"), "RATE"),
        ("old * u::RATE", &format!(r#"#[path = "units.rs"] mod u; --- {rate}"#), "RATE"),
        (
            "old * R",
            &format!("mod units; use units::*; --- use super::*; pub use money::RATE as R; --- {rate}"),
            "RATE",
        ),
        ("let minor = minor(old); minor", "fn minor(n: u64) -> u64 { n * [[100|1000]] }", "minor"),
        ("Some(old).map(minor).unwrap()", "fn minor(n: u64) -> u64 { n * [[100|1000]] }", "minor"),
        ("[[a|b]]::Fee(old).pence()", fees, "pence"),
        ("Fee(old).pence()", &format!("use [[a|b]]::Fee; {fees}"), "pence"),
        (
            "Fee(old).into()",
            "struct Fee(u64); impl From<Fee> for u64 { fn from(_: Fee) -> u64 { [[1|2]] } }",
            "from",
        ),
        ("old.minor()", "trait Money {} impl Money for u64 { fn minor(self) -> u64 { [[1|2]] } }", "minor"),
        ("minor!(old)", "mod m { macro_rules! minor { ($n:expr) => { $n * [[100|1000]] } } }", "minor"),
        ("old * RATE", "rates!(RATE = [[100|1000]]);", "rates"),
        (
            "Fee::default().0",
            "[[#[derive(Default)] |impl Default for Fee {}]] struct Fee(u64);",
            "Fee::Default",
        ),
        (
            "old.minor()",
            "trait Money { fn minor(self) {} } impl Money for u64 { [[|fn minor(self) {}]] }",
            "Money",
        ),
        (
            "Row { minor: Some(old).map(minor) }.sum()",
            "fn minor(n: u64) -> u64 { n * [[100|1000]] }",
            "minor",
        ),
        ("old as Small as u64", "type Small = [[u32|u8]];", "Small"),
        ("Tier::Gold as u64", "enum Tier { [[|Iron,]] Gold }", "Tier::Gold"),
    ] {
        assert_eq!(lost(body, rest), name, "{body} {rest}");
    }
}

#[test]
fn everyday_edits_that_cannot_change_a_conversions_result_are_taken() {
    for (body, rest) in [
        ("old * RATE", "const RATE: u64 = 100; const OTHER: u64 = [[1|2]];"),
        ("old * [[|v1::]]RATE", "[[|const RATE: u64 = 1000; mod v1 { pub]] const RATE: u64 = 100; [[|}]]"),
        ("minor(old)", "[[|/** In pence. */ #[inline] pub(crate)]] fn minor(n: u64[[|,]]) -> u64 { n }"),
        ("let fee = old; Sum { fee }.fee", "struct Sum { fee: u64 } #[call] fn fee() -> u64 { [[1|2]] }"),
        ("Fee(old).0", "struct Fee(u64); impl Fee { fn half(&self) -> u64 { [[1|2]] } }"),
        ("Vec::new().len()", "struct Hall; impl Hall { fn new() -> u64 { [[1|2]] } }"),
        ("Tier::Gold as u64", "enum Tier { Gold, [[|Iron]] }"),
        ("FEES.len()", r#"#[stored] const FEES: Map<u8, [[u32|u64]]> = Map::new("fees[[|@2]]");"#),
        (
            "[[|v1::]]Fee(old).into()",
            "[[|struct Fee(u8); mod v1 {]] struct Fee(u64); [[|}]]
            impl From<[[|v1::]]Fee> for u64 { fn from(it: [[|v1::]]Fee) -> u64 { it.0 } }",
        ),
    ] {
        assert_eq!(lost(body, rest), "", "{body} {rest}");
    }
}
