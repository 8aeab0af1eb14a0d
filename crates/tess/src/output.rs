//! Results go to standard output, for people or as JSON. Remarks go to standard error, and only to people.

use std::fmt::Display;
use std::io::{self, Write};
use std::process::{self, ExitCode};
use std::time::{Duration, UNIX_EPOCH};

use serde_json::{Value, json};
use tess_client::Error;
use tess_protocol::{Certificate, Time};
use tess_session::default_dir::shown;
use tess_session::home::name_of;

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

    pub(crate) fn warn_of_stale(self, certificate: &Certificate) {
        let height = certificate.header.height;
        self.remark(format!(
            "warning: this may not be the present state. No source has shown a newer height than {height}"
        ));
    }

    pub(crate) fn error(self, error: &anyhow::Error) -> Exit {
        let advice = match error.downcast_ref() {
            Some(Error::NonceReserved(call)) => format!(". {}", advice_on_pending(&name_of(*call))),
            _ => String::new(),
        };
        if self.is_json {
            self.result(json!({ "error": shown(format_args!("{error:#}{advice}")) }), "");
        } else {
            self.remark(format_args!("error: {error:#}{advice}"));
        }
        error.downcast_ref().map_or(Exit::Error, Exit::after)
    }
}

pub(crate) fn advice_on_pending(name: &str) -> String {
    format!("First run `tess resend {name}`, or give that call up with `tess resend {name} --discard`")
}

/// A text may quote a cell's panic, which must not be able to rewrite the terminal.
fn printable(text: impl Display) -> String {
    text.to_string().replace(|it: char| it.is_control() && !matches!(it, '\n' | '\t'), "\u{fffd}")
}

/// By this machine's clock.
pub(crate) fn age_of(time: Time) -> Duration {
    (Time::default() + UNIX_EPOCH.elapsed().unwrap_or_default()).since(time)
}
