//! One line on standard error that says what is going on.

use std::io::{IsTerminal, stderr};
use std::time::Duration;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Progress {
    #[default]
    Hidden,
    /// Each line replaces the last.
    Terminal,
    Log,
}

impl Progress {
    pub fn for_stderr() -> Self {
        if stderr().is_terminal() { Self::Terminal } else { Self::Log }
    }

    pub fn show(self, line: &str) {
        match self {
            Self::Hidden => {}
            Self::Terminal => eprint!("\r\x1b[K{line}"),
            Self::Log => eprintln!("{line}"),
        }
    }

    pub fn clear(self) {
        if self == Self::Terminal {
            self.show("");
        }
    }

    /// Keeps the line up to date until the work is done.
    pub async fn during<T>(self, work: impl Future<Output = T>, mut line: impl FnMut() -> String) -> T {
        let period = Duration::from_millis(if self == Self::Terminal { 500 } else { 5_000 });
        let mut work = std::pin::pin!(work);
        loop {
            self.show(&line());
            if let Ok(done) = tokio::time::timeout(period, &mut work).await {
                return done;
            }
        }
    }
}
