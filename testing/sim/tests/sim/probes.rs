//! The probes by which a search says what it has reached.

use tess_sim::{Coverage, declared_probes};

#[test]
fn no_two_probes_share_a_name() {
    let names = declared_probes();
    let repeated: Vec<_> = names.windows(2).filter(|pair| pair[0] == pair[1]).collect();
    assert!(repeated.is_empty(), "{repeated:?}");
}

#[test]
fn a_probe_is_listed_whether_or_not_it_was_reached() {
    const NAME: &str = "catch-up: a snapshot is adopted";
    let row = |coverage: &Coverage| {
        let table = coverage.to_string();
        let row = table.lines().find_map(|line| line.strip_suffix(NAME)).unwrap();
        row.split_whitespace().collect::<Vec<_>>().join(" ")
    };
    let mut coverage = Coverage::default();
    assert_eq!(row(&coverage), "0 0 never");
    coverage.add(9, &[(NAME, 2)].into());
    coverage.add(7, &[(NAME, 3)].into());
    assert_eq!(row(&coverage), "2 5 7");
}
