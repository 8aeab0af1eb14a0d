//! What only the nodes' logs show.
//!
//! A replica that computes another state than its peers signs nothing that counts, fetches theirs and goes on. So
//! every certificate in the record agrees, though the replicas did not.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};

/// The first line of each log that reports an error, such as a wrong state or a damaged disk. `out` is the run's folder.
pub(crate) fn alarms(out: &Path) -> Result<Vec<String>> {
    let first_alarm = |(path, log): &(PathBuf, String)| {
        Some(format!("{}: {}", path.display(), log.lines().find(|line| is_alarming(line))?))
    };
    Ok(read(out)?.iter().filter_map(first_alarm).collect())
}

/// How many downloads of a snapshot were cut short by the node's end.
pub(crate) fn cut_downloads(out: &Path) -> Result<usize> {
    Ok(read(out)?.iter().map(|(_, log)| cut_downloads_in(log)).sum())
}

fn read(out: &Path) -> Result<Vec<(PathBuf, String)>> {
    let mut logs = Vec::new();
    for file in fs::read_dir(out.join("logs"))? {
        let path = file?.path();
        let log = String::from_utf8_lossy(&fs::read(&path)?).into_owned();
        ensure!(log.contains(" INFO "), "{} does not show the node at work", path.display());
        logs.push((path, log));
    }
    Ok(logs)
}

fn is_alarming(line: &str) -> bool {
    line.contains(" ERROR ") || line.contains("fetched from peers")
}

/// A node may also leave a download because blocks have brought it up to date.
fn cut_downloads_in(log: &str) -> usize {
    let was_cut = |life: &&str| {
        life.rfind("fetching a snapshot") > life.rfind("the snapshot is complete").max(life.rfind("Serving"))
    };
    log.rsplit("listening").skip(1).filter(was_cut).count()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_that_mends_its_own_state_is_noticed() {
        assert!(is_alarming(
            "13:09:27Z ERROR tess_replica: this replica's state differs from the certified one"
        ));
        assert!(is_alarming(
            "13:09:27Z  WARN tess_replica: the log is damaged; what it lost will be fetched from peers"
        ));
        assert!(!is_alarming("13:09:27Z  WARN tess_replica: a peer sent an invalid batch"));
    }

    #[test]
    fn only_a_download_that_a_restart_interrupts_is_cut() {
        let [start, fetch, done] = ["listening\n", "fetching a snapshot\n", "the snapshot is complete\n"];
        assert_eq!(cut_downloads_in(&[start, fetch, done, start, fetch].concat()), 0);
        assert_eq!(cut_downloads_in(&[start, fetch, done, fetch, start, fetch, start].concat()), 2);
    }
}
