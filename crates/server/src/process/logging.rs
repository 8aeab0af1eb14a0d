//! The process's log. Neither serving nor stopping ever waits for whatever reads it.

use std::sync::OnceLock;
use std::time::Duration;
use std::{env, io, panic, process, thread};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use tracing_appender::non_blocking::{ErrorCounter, NonBlockingBuilder};
use tracing_subscriber::filter::{LevelFilter, Targets};
use tracing_subscriber::layer::SubscriberExt;
use tracing_subscriber::util::SubscriberInitExt;

/// While this many lines wait for the reader, further ones are dropped.
const LINES_QUEUED_MAX: usize = 4096;
/// How long the process's last lines may wait for the reader.
const EXIT_DELAY_MAX: Duration = Duration::from_secs(3);
const PANIC_EXIT_CODE: i32 = 101;

static DROPPED: OnceLock<ErrorCounter> = OnceLock::new();

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Log {
    pub level: String,
    pub format: LogFormat,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LogFormat {
    Text,
    Json,
}

impl Default for Log {
    fn default() -> Self {
        Self { level: "info".into(), format: LogFormat::Text }
    }
}

/// Runs all of a process's work, with its log going to standard error. The process must exit straight after.
/// See [`exit_on_panic`] for `is_compiling`.
pub fn with_log(log: &Log, is_compiling: fn() -> bool, work: impl FnOnce() -> Result<()>) -> Result<()> {
    let targets = match env::var("TESS_LOG") {
        Ok(levels) => parse_levels(&levels).context("cannot use TESS_LOG")?,
        Err(_) => parse_levels(&log.level).context("cannot use `level` under [log]")?,
    };
    let queue =
        NonBlockingBuilder::default().buffered_lines_limit(LINES_QUEUED_MAX).thread_name("log-writer");
    let (writer, _flush_on_drop) = queue.finish(io::stderr());
    _ = DROPPED.set(writer.error_counter());
    let registry = tracing_subscriber::registry().with(targets);
    let lines = tracing_subscriber::fmt::layer().with_writer(writer);
    match log.format {
        LogFormat::Text => registry.with(lines).try_init()?,
        LogFormat::Json => registry.with(lines.json().flatten_event(true)).try_init()?,
    }
    exit_on_panic(is_compiling);
    let ended = work();
    exit_soon(ended.is_err().into());
    ended
}

/// How many lines have been dropped because the reader was behind.
pub fn dropped_log_lines() -> u64 {
    DROPPED.get().map_or(0, |counter| counter.dropped_lines() as u64)
}

/// A node with one dead task or worker would look alive. Stopping is always safe.
///
/// A panic of the compiler is caught instead, since every node would meet it in the same block, and at every start.
/// `is_compiling` says whether the calling thread is in the compiler.
pub fn exit_on_panic(is_compiling: fn() -> bool) {
    let report = panic::take_hook();
    panic::set_hook(Box::new(move |panic| {
        if is_compiling() {
            return tracing::error!("the compiler {panic}");
        }
        exit_soon(PANIC_EXIT_CODE);
        report(panic);
        process::exit(PANIC_EXIT_CODE);
    }));
}

/// Ends the process even if this thread goes on to wait for standard error.
fn exit_soon(code: i32) {
    _ = thread::Builder::new().spawn(move || {
        thread::sleep(EXIT_DELAY_MAX);
        process::exit(code);
    });
}

/// The library would take a word that is no level for the name of a module, and then log nothing else.
fn parse_levels(list: &str) -> Result<Targets> {
    let mut targets = Targets::new();
    for entry in list.split(',') {
        let (module, word) =
            entry.split_once('=').map_or((None, entry), |(module, word)| (Some(module), word));
        let level = word.trim().parse::<LevelFilter>().ok().filter(|_| !word.trim().is_empty());
        let level = level.with_context(|| {
            format!("`{word}` is not a log level. The levels are off, error, warn, info, debug and trace")
        })?;
        targets = match module.map(str::trim) {
            Some(module) => {
                ensure!(!module.contains('-'), "a module's name has `_` where `{module}` has `-`");
                targets.with_target(module, level)
            }
            None => targets.with_default(level),
        };
    }
    Ok(targets)
}

#[cfg(test)]
mod tests {
    use tracing::Level;

    use super::*;

    #[test]
    fn spaces_and_capitals_in_a_list_of_levels_change_nothing() {
        let targets = parse_levels("Info , tess_client = debug ").unwrap();
        assert!(
            targets.would_enable("tess_node", &Level::INFO)
                && !targets.would_enable("tess_node", &Level::DEBUG)
        );
        assert!(targets.would_enable("tess_client::link", &Level::DEBUG));
    }

    #[test]
    fn a_word_that_is_no_level_is_refused_by_name() {
        for (list, word) in [
            ("warning", "`warning`"),
            ("info,a=verbose", "`verbose`"),
            ("", "``"),
            ("tess-node=info", "`tess-node`"),
        ] {
            let said = parse_levels(list).unwrap_err().to_string();
            assert!(said.contains(word), "{said}");
        }
    }
}
