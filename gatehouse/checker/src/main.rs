//! `gatehouse-checker DIR` exits with 0 if the record passes, 1 if it does not, and 2 if it is unreadable.

use std::path::PathBuf;
use std::process::ExitCode;

fn main() -> ExitCode {
    let args: Vec<PathBuf> = std::env::args_os().skip(1).map(PathBuf::from).collect();
    let [dir] = &args[..] else {
        eprintln!("usage: gatehouse-checker DIR\n\nDIR is the output of an on-sale, or the record in it.");
        return ExitCode::from(2);
    };
    let nested = dir.join("record");
    match gatehouse_checker::check(if nested.is_dir() { &nested } else { dir }) {
        Ok(violations) if violations.is_empty() => {
            println!("The record passes: every promise was kept.");
            ExitCode::SUCCESS
        }
        Ok(violations) => {
            for same in violations.chunk_by(|a, b| a.promise == b.promise) {
                println!("BROKEN: {}", same[0].promise);
                same.iter().for_each(|violation| println!("  - {}", violation.evidence));
            }
            ExitCode::FAILURE
        }
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::from(2)
        }
    }
}
