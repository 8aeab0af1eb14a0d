//! What the model shows: that the rules are safe, and that each of them is needed. `--nocapture` prints each fork.

use std::fmt::Debug;
use std::hash::Hash;
use std::thread;

use stateright::{Checker, HasDiscoveries, Model};
use tess_failpoints::Failpoint;

use crate::model::{Fault, Flaw, Kind, Subnet};

fn check(subnet: Subnet) -> Option<&'static str> {
    search(subnet, subnet.flaw.is_some(), subnet.failpoint())
}

/// Visits every state, unless it finds one that breaks a property. Returns that property.
pub(crate) fn search<M>(
    subnet: M,
    is_breadth_first: bool,
    failpoint: Option<Failpoint>,
) -> Option<&'static str>
where
    M: Model<State: Clone + Hash + PartialEq + Send + Sync, Action: Clone + Debug + PartialEq>
        + Copy
        + Debug
        + Send
        + Sync
        + 'static,
{
    let threads = thread::available_parallelism().map_or(1, usize::from).min(8);
    let search = subnet.checker().threads(threads).finish_when(HasDiscoveries::AnyFailures);
    // Breadth first finds a short story, and depth first needs less memory.
    let (states, found) = if is_breadth_first {
        let done = search.spawn_bfs().join();
        // The stories are replayed on this thread.
        tess_failpoints::set_only(failpoint);
        (done.unique_state_count(), done.discoveries())
    } else {
        let done = search.spawn_dfs().join();
        (done.unique_state_count(), done.discoveries())
    };
    tess_failpoints::set_only([]);
    let (broken, story) = found.into_iter().next().map(|(name, path)| (name, path.into_actions())).unzip();
    println!("{subnet:?}: {states} states, broken: {broken:?} in {:?} steps", story.as_ref().map(Vec::len));
    story.iter().flatten().for_each(|step| println!("    {step:?}"));
    broken
}

fn is_safe(fault: Fault, heights: u64, signs_headers: bool) -> bool {
    check(Subnet { signs_headers, ..Subnet::new(fault, heights) }).is_none()
}

fn forks(fault: Fault, flaw: Flaw) -> bool {
    (2..=3).any(|heights| check(Subnet { flaw: Some(flaw), ..Subnet::new(fault, heights) }).is_some())
}

#[test]
fn a_liar_cannot_fork_with_any_restarts_and_snapshots() {
    assert!(is_safe(Fault::Liar, 4, false));
    assert!(is_safe(Fault::Liar, 2, true));
}

#[test]
fn nodes_that_lose_their_disks_in_turn_cannot_fork() {
    assert!(is_safe(Fault::OldDisks, 3, false));
    assert!(is_safe(Fault::OldDisks, 1, true));
}

#[test]
#[ignore = "takes minutes; `cargo xtask model` runs it"]
fn nodes_that_lose_their_disks_in_turn_cannot_fork_over_four_heights() {
    for shared in 0..4 {
        assert_eq!(check(Subnet { shared_heights: Some(shared), ..Subnet::new(Fault::OldDisks, 4) }), None);
    }
}

#[test]
fn each_of_rules_s1_to_s4_is_needed_and_so_is_the_sync() {
    for flaw in [
        Flaw::Set(Failpoint::VotesBelowMark),
        Flaw::Set(Failpoint::SnapshotLowersMark),
        Flaw::NoProof(Kind::Notarize),
        Flaw::NoProof(Kind::Finalize),
        Flaw::Set(Failpoint::NoFinalizationRule),
        Flaw::Set(Failpoint::FinalizingKeepsRound),
        Flaw::NoSync,
    ] {
        assert!(forks(Fault::Liar, flaw), "{flaw:?}");
    }
}

#[test]
fn each_part_of_rule_s5_is_needed() {
    for flaw in [
        Flaw::NoProof(Kind::Header),
        Flaw::Set(Failpoint::HeadersRepeat),
        Flaw::Set(Failpoint::HeadersRestart),
    ] {
        let subnet = Subnet { signs_headers: true, flaw: Some(flaw), ..Subnet::new(Fault::Liar, 2) };
        assert!(check(subnet).is_some(), "{flaw:?}");
    }
}

/// Going to W is slack, since rule `start.repaired` waits for a block above W. One of the two is needed.
#[test]
fn each_part_of_rule_s6_is_needed() {
    for flaw in [
        Flaw::Set(Failpoint::StartWithoutQuorum),
        Flaw::RepairedInStartRound(Some(Failpoint::StartInOwnRound)),
        Flaw::NoNonce,
    ] {
        assert!(forks(Fault::OldDisks, flaw), "{flaw:?}");
    }
}

#[test]
fn rule_s7_is_needed() {
    assert!(forks(Fault::OldDisksThenLiar, Flaw::Set(Failpoint::FinalizeAtStart)));
}

#[test]
fn rule_s8_is_needed() {
    assert!(forks(Fault::OldDisksThenLiar, Flaw::Set(Failpoint::RepairedEarly)));
}

#[test]
fn rule_s9_gives_a_stop_one_certificate_with_a_liar_and_any_restarts_and_needs_its_disk() {
    let subnet = Subnet { signs_headers: true, has_stop: true, ..Subnet::new(Fault::Liar, 1) };
    assert_eq!(check(subnet), None);
    assert_eq!(
        check(Subnet { flaw: Some(Flaw::StopNotLogged), ..subnet }),
        Some("a block has one certified root")
    );
}

/// Bug 28. A liar can sign for heights that are long past, and so complete a quorum that holds a forgotten vote.
#[test]
fn a_later_liar_cannot_use_what_a_repaired_node_signed() {
    let is_safe = (2..=3).all(|heights| is_safe(Fault::OldDisksThenLiar, heights, false));
    assert!(is_safe, "a later liar has a second block finalized");
}

#[test]
fn that_takes_confirmations_and_rule_f2_and_a_repair_above_the_round_of_the_start() {
    for flaw in [Flaw::NoConfirmation, Flaw::ConfirmsBesideRival, Flaw::RepairedInStartRound(None)] {
        assert!(forks(Fault::OldDisksThenLiar, flaw), "{flaw:?}");
    }
}

#[test]
fn a_second_finalized_block_gets_no_second_certificate() {
    let subnet = Subnet::new(Fault::OldDisksThenLiar, 1);
    assert_eq!(check(Subnet { signs_headers: true, judges_only_certificates: true, ..subnet }), None);
}
