//! Divides the machine's cores between the lanes of tests that have deadlines, so that a burst in one cannot starve another.

use std::ops::Range;
use std::process::Command;

use anyhow::Result;
use rustix::thread::{CpuSet, sched_getaffinity};

use crate::cargo;

/// Cores are given out in this many equal parts.
pub(crate) const PARTS: usize = 16;

/// The same command, on only those of the [`PARTS`] of the cores that this process may use.
pub(crate) fn confined(command: &Command, parts: Range<usize>) -> Result<Command> {
    let allowed = sched_getaffinity(None)?;
    let cores = Vec::from_iter((0..CpuSet::MAX_CPU).filter(|core| allowed.is_set(*core)));
    Ok(under(cargo::program("taskset", &format!("--cpu-list {}", list(&cores, parts))), command))
}

/// The same command, with only the processor time that the others leave, on any core.
pub(crate) fn at_low_priority(command: &Command) -> Command {
    under(cargo::program("nice", "-n 19"), command)
}

fn list(cores: &[usize], parts: Range<usize>) -> String {
    let share = &cores[cores.len() * parts.start / PARTS..cores.len() * parts.end / PARTS];
    Vec::from_iter(share.iter().map(usize::to_string)).join(",")
}

fn under(mut wrapper: Command, command: &Command) -> Command {
    wrapper.arg(command.get_program()).args(command.get_args());
    wrapper.envs(command.get_envs().filter_map(|(name, value)| Some((name, value?))));
    wrapper
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lanes_share_out_just_the_allowed_cores() {
        let cores = Vec::from_iter((0..12).chain(40..52));
        let lanes = [0..8, 8..13, 13..PARTS].map(|parts| list(&cores, parts));

        assert_eq!(lanes, ["0,1,2,3,4,5,6,7,8,9,10,11", "40,41,42,43,44,45,46", "47,48,49,50,51"]);
    }
}
