//! The tables of where a real sale's time went. No wait is judged here.

use std::path::Path;
use std::process::{Command, Output};

fn onsale(words: &str, dir: &Path, levels: &str) -> Output {
    let mut command = Command::new(env!("CARGO_BIN_EXE_gatehouse-onsale"));
    command.args(words.split(' ')).arg(dir).env("TESS_LOG", levels).output().unwrap()
}

#[test]
fn a_calls_steps_add_up_to_its_wait_and_a_sale_without_them_is_refused() {
    let out = tempfile::tempdir().unwrap();
    let sale = "onsale --scale 0.001 --subnets 2 --nodes 4 --seconds 3 --cell-kib 0 --out";
    assert!(onsale(sale, out.path(), "info,timeline=debug").status.success());

    let tables = gatehouse_onsale::timeline::Timeline::of(out.path()).unwrap().0;

    for table in &tables[..2] {
        let ((_, all), steps) = table.rows.split_last().unwrap();
        assert!(all[0] >= 90.0, "a call takes at least six trips of 15 ms, and not {all:?}");
        assert!((steps.iter().map(|(_, figures)| figures[0]).sum::<f64>() - all[0]).abs() < 0.01);
    }
    let text = String::from_utf8(onsale("timeline", out.path(), "info").stdout).unwrap();
    for label in ["| disk: the vote is synced |", "slices to the far makers", "| replica |", "| subnet "] {
        assert!(text.contains(label), "{text}");
    }

    std::fs::read_dir(out.path().join("logs"))
        .unwrap()
        .for_each(|log| std::fs::write(log.unwrap().path(), "").unwrap());
    let said = String::from_utf8(onsale("timeline", out.path(), "info").stderr).unwrap();
    assert!(said.contains("TESS_LOG=info,timeline=debug"), "{said}");
}
