//! Results go to standard output, for people or as JSON. Remarks go to standard error, and only to people.

use std::fmt::Display;
use std::io::{self, Write};
use std::process::{self, ExitCode};
use std::time::{Duration, UNIX_EPOCH};

use serde_json::{Value, json};
use tess_client::{CellReading, Error};
use tess_protocol::{CellId, Certificate, Time};

use crate::default_dir::shown;

/// Twice the age of any state that an honest replica of a healthy subnet serves.
const AGE_MAX: Duration = Duration::from_secs(10);

/// Listed in `tess --help`. Clap too exits with 2.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Exit {
    Done = 0,
    Error = 1,
    Usage = 2,
    CertifiedNo = 3,
    Unknown = 4,
    Pending = 5,
    Unfinished = 6,
}

impl Exit {
    /// How a command ends when the client library gives this error.
    pub(crate) fn after(error: &Error) -> Self {
        match error {
            Error::Unknown { .. } | Error::Closed => Self::Unknown,
            Error::Pending { .. } => Self::Pending,
            Error::ManagerDenied(_) => Self::CertifiedNo,
            _ => Self::Error,
        }
    }
}

impl From<Exit> for ExitCode {
    fn from(exit: Exit) -> Self {
        Self::from(exit as u8)
    }
}

#[derive(Clone, Copy)]
pub(crate) struct Output {
    pub(crate) is_json: bool,
}

impl Output {
    pub(crate) fn result(self, json: Value, text: impl Display) {
        let written = if self.is_json {
            writeln!(io::stdout(), "{json}")
        } else {
            writeln!(io::stdout(), "{}", printable(text))
        };
        // As when `head` has had enough. A call may have run by now, and an error would say that it had not.
        if written.is_err() {
            process::exit(Exit::Unknown as i32);
        }
    }

    pub(crate) fn remark(self, text: impl Display) {
        if !self.is_json {
            // A remark that cannot be shown must not change the exit code, which tells whether a call ran.
            _ = writeln!(io::stderr(), "{}", printable(shown(text)));
        }
    }

    /// Returns whether the state may not be the present one: the client library has marked it, or it [`looks_old`].
    pub(crate) fn warn_if_stale(self, certificate: &Certificate, is_marked: bool) -> bool {
        let is_stale = is_marked || looks_old(certificate);
        if is_stale {
            self.remark(format!(
                "warning: this may not be the present state. By this machine's clock, height {} is {:.0?} old",
                certificate.header.height,
                age(certificate)
            ));
        }
        is_stale
    }

    pub(crate) fn error(self, error: &anyhow::Error) -> Exit {
        if self.is_json {
            self.result(json!({ "error": shown(format_args!("{error:#}")) }), "");
        } else {
            self.remark(format_args!("error: {error:#}"));
        }
        error.downcast_ref().map_or(Exit::Error, Exit::after)
    }
}

/// A text may quote a cell's panic, which must not be able to rewrite the terminal.
fn printable(text: impl Display) -> String {
    text.to_string().replace(|it: char| it.is_control() && !matches!(it, '\n' | '\t'), "\u{fffd}")
}

/// A run of `tess` has seen too little to know the subnet's time, so it goes by the machine's date. That may be wrong, so it
/// only ever leads to a warning.
pub(crate) fn looks_old(certificate: &Certificate) -> bool {
    age(certificate) > AGE_MAX
}

fn age(certificate: &Certificate) -> Duration {
    age_of(certificate.header.time)
}

/// By this machine's clock.
pub(crate) fn age_of(time: Time) -> Duration {
    (Time::default() + UNIX_EPOCH.elapsed().unwrap_or_default()).since(time)
}

/// What was read of a cell, as JSON.
pub(crate) fn reading(cell: CellId, reading: &CellReading, value: Value) -> Value {
    let CellReading { certificate, summary, is_stale, .. } = reading;
    let mut json = json!({
        "cell": cell.to_string(), "height": certificate.header.height, "time_us": certificate.header.time, "seq": summary.seq,
        "certificate": certificate, "is_stale": *is_stale || looks_old(certificate),
    });
    json["value"] = value;
    json
}

pub(crate) fn certified(certificate: &Certificate) -> String {
    format!("certified by subnet {} at height {}", certificate.header.subnet, certificate.header.height)
}

/// "1 node", "4 nodes".
pub(crate) fn count(number: usize, noun: &str) -> String {
    format!("{number} {noun}{}", if number == 1 { "" } else { "s" })
}

/// "0, 1, 2".
pub(crate) fn joined(items: impl IntoIterator<Item = impl Display>) -> String {
    Vec::from_iter(items.into_iter().map(|item| item.to_string())).join(", ")
}
