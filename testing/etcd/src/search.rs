//! Finds the highest rate that passes: doubles until one fails, then halves the gap.

/// It stops when the lowest rate that failed is within this factor of the highest that passed.
const PRECISION: f64 = 1.1;
/// A system that fails this has nothing to report.
const CALLS_PER_S_MIN: u32 = 100;

#[derive(Clone, Copy, Debug)]
pub struct Search {
    first: u32,
    passed: Option<u32>,
    failed: Option<u32>,
}

impl Search {
    pub fn from(calls_per_s: u32) -> Self {
        Self { first: calls_per_s, passed: None, failed: None }
    }

    /// One that tries only to do better than this one did.
    pub fn beyond(&self) -> Self {
        let to_beat = self.passed.unwrap_or(CALLS_PER_S_MIN);
        Self { first: self.failed.unwrap_or(self.first), passed: Some(to_beat), failed: None }
    }

    /// `None` when it is over.
    pub fn next_rate(&self) -> Option<u32> {
        match (self.passed, self.failed) {
            (None, None) => Some(self.first),
            (Some(passed), None) if passed < self.first => Some(self.first),
            (Some(passed), None) => passed.checked_mul(2),
            (None, Some(failed)) => Some(failed / 2).filter(|rate| *rate >= CALLS_PER_S_MIN),
            (Some(passed), Some(failed)) => {
                let (passed, failed) = (f64::from(passed), f64::from(failed));
                (failed > passed * PRECISION).then(|| (passed * failed).sqrt() as u32)
            }
        }
    }

    pub fn note(&mut self, calls_per_s: u32, passed: bool) {
        *if passed { &mut self.passed } else { &mut self.failed } = Some(calls_per_s);
    }
}
