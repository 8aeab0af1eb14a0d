//! The promises, and the evidence gathered against them.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::sync::{Mutex, PoisonError};

use serde::Serialize;

/// One bug can break a promise a million times. This many examples are kept, and the rest are counted.
const EXAMPLES_MAX: usize = 10;

/// A broken promise, and how the record shows it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Violation {
    pub promise: String,
    pub evidence: String,
}

/// Numbered as in `docs/reference/promises.md`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Promise {
    Saved = 1,
    OneChain,
    NonceOrder,
    ExactlyOnce,
    PairOrder,
    ReadFloor,
    Finalizing,
    OneOrder,
    Answered,
    Forgery,
    Resend,
    TrueReads,
    TimeRises,
    TimeIsReal,
    OneHolder,
    Refusals,
    Successes,
    Busy,
    Money,
    FinalState,
    WholeRecord,
}

impl fmt::Display for Promise {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let words = match self {
            Self::Saved => "a saved call is never lost or reversed",
            Self::OneChain => "a height has one block and one state root",
            Self::NonceOrder => "a client's calls to a cell run in nonce order",
            Self::ExactlyOnce => "every message runs exactly once",
            Self::PairOrder => "messages between two cells run in the order sent",
            Self::ReadFloor => "a read is never older than what its client has seen",
            Self::Finalizing => "a subnet with a quorum keeps finalizing",
            Self::OneOrder => "all that ran fits one order",
            Self::Answered => "a call that takes its nonce gets an outcome",
            Self::Forgery => "a forged call never runs or uses up a nonce",
            Self::Resend => "a resend returns the call's one outcome",
            Self::TrueReads => "a read shows its cell at the stated height",
            Self::TimeRises => "block time never goes back",
            Self::TimeIsReal => "block time is within 2 s of real time",
            Self::OneHolder => "no seat has two holders",
            Self::Refusals => "every refusal is deserved",
            Self::Successes => "a call succeeds only within the rules",
            Self::Busy => "busy is said only while a needed subnet is in trouble",
            Self::Money => "money is conserved",
            Self::FinalState => "the final state is what the calls made it",
            Self::WholeRecord => "the record is whole",
        };
        write!(f, "P{}: {words}", *self as u8)
    }
}

#[derive(Default)]
pub(crate) struct Findings(Mutex<BTreeMap<Promise, Evidence>>);

#[derive(Default)]
struct Evidence {
    count: usize,
    /// The first in sorted order, so that the report does not depend on how threads were scheduled.
    examples: BTreeSet<String>,
}

impl Findings {
    pub(crate) fn add(&self, promise: Promise, example: String) {
        let mut all = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        let evidence = all.entry(promise).or_default();
        evidence.count += 1;
        evidence.examples.insert(example);
        if evidence.examples.len() > EXAMPLES_MAX {
            evidence.examples.pop_last();
        }
    }

    pub(crate) fn into_violations(self) -> Vec<Violation> {
        let mut violations = Vec::new();
        for (promise, evidence) in self.0.into_inner().unwrap_or_else(PoisonError::into_inner) {
            let more = evidence.count - evidence.examples.len();
            let rest = (more > 0).then(|| format!("and {more} more"));
            for evidence in evidence.examples.into_iter().chain(rest) {
                violations.push(Violation { promise: promise.to_string(), evidence });
            }
        }
        violations
    }
}

/// `broken!(findings, Promise, "evidence {x}")`
macro_rules! broken {
    ($findings:expr, $promise:ident, $($evidence:tt)+) => {
        $findings.add($crate::Promise::$promise, format!($($evidence)+))
    };
}
pub(crate) use broken;
