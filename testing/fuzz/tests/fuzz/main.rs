//! A short run of every target, and controls which show that a run can fail.

mod state_memory;

use std::time::Duration;

use fastrand::Rng;
use tess_fuzz::{Plan, SUBJECTS, Subject, Target, fuzz};

const SHORT: Plan =
    Plan { seed: 0, inputs: 5_000, time_max: Duration::MAX, patience: Duration::from_secs(120) };

#[test]
fn no_target_minds_a_few_thousand_mutants() {
    for subject in SUBJECTS {
        let report = fuzz(*subject, SHORT).unwrap_or_else(|finding| panic!("{}: {finding}", subject.name));
        assert!((1..report.inputs).contains(&report.accepted), "{} is not put to the test", subject.name);
    }
}

/// Reads a length, and does something careless with it.
struct Careless(fn(usize, &[u8]));

impl Target for Careless {
    fn sample(&mut self, _: &mut Rng) -> Vec<u8> {
        b"\x05\0\0\0hello".into()
    }

    fn feed(&mut self, input: &[u8]) -> bool {
        input
            .split_first_chunk()
            .map(|(length, rest)| self.0(u32::from_le_bytes(*length) as usize, rest))
            .is_some()
    }
}

fn problem(target: fn() -> Box<dyn Target>, plan: Plan) -> String {
    fuzz(Subject { name: "control", target }, plan).unwrap_err().problem
}

#[test]
fn a_panic_is_found() {
    let problem = problem(|| Box::new(Careless(|length, rest| _ = rest[..length].len())), SHORT);
    assert!(problem.starts_with("it panicked: range end index"), "{problem}");
}

#[test]
fn an_allocation_on_a_lengths_word_is_found() {
    let reserve = || -> Box<dyn Target> {
        Box::new(Careless(|length, _| drop(std::hint::black_box(Vec::<u8>::with_capacity(length >> 4)))))
    };
    assert!(problem(reserve, SHORT).starts_with("it allocated"));
}

#[test]
fn a_hang_is_found() {
    let wait_for_the_rest = || -> Box<dyn Target> {
        Box::new(Careless(|length, rest| {
            if rest.len() < length {
                std::thread::sleep(Duration::MAX);
            }
        }))
    };
    assert_eq!(problem(wait_for_the_rest, Plan { patience: Duration::from_millis(100), ..SHORT }), "it hung");
}
