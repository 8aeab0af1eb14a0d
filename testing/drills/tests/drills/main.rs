//! The short form of each drill. No wait is judged here.

use gatehouse_drills::{Drill, Figures, Form, Name, Trial};
use gatehouse_onsale::Progress;

fn run(name: Name) -> anyhow::Result<Figures> {
    in_short_form(|drill| name.run(drill))
}

fn in_short_form(play: impl FnOnce(&Drill) -> anyhow::Result<Figures>) -> anyhow::Result<Figures> {
    // The usual temporary folder may be in memory, where no state is cold.
    let out = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let (out, choices) = (out.path().to_owned(), Default::default());
    let drill = Drill { out, form: Form::Short, progress: Progress::Hidden, choices };
    play(&drill)
}

fn passes(name: Name) {
    let figures = run(name).unwrap();
    assert!(figures.are_met(), "{figures}");
}

#[test]
fn the_gauntlets_smallest_trial() {
    let figures = in_short_form(|drill| Trial::Hermits.run(drill, 1, 1)).unwrap();
    assert!(figures.are_met(), "{figures}");
}

#[test]
fn ceremony() {
    passes(Name::Ceremony);
}

#[test]
fn soak() {
    passes(Name::Soak);
}

#[test]
fn far_behind() {
    passes(Name::FarBehind);
}

#[test]
fn big_state() {
    passes(Name::BigState);
}

#[test]
fn cold_state() {
    passes(Name::ColdState);
}

#[test]
fn world() {
    passes(Name::World);
}

/// Without root, it sees only that the drill is refused for that reason.
#[test]
fn thin_links() {
    match run(Name::ThinLinks) {
        Ok(figures) => assert!(figures.are_met(), "{figures}"),
        Err(error) => assert!(format!("{error:#}").contains("`--link-mbit` needs root"), "{error:#}"),
    }
}

#[test]
fn comebacks() {
    passes(Name::Comebacks);
}

#[test]
fn changes() {
    passes(Name::Changes);
}

#[test]
fn blackout() {
    passes(Name::Blackout);
}

#[test]
fn bad_disks() {
    passes(Name::BadDisks);
}

#[test]
fn weak_makers() {
    passes(Name::WeakMakers);
}

#[test]
fn slow_execution() {
    passes(Name::SlowExecution);
}

#[test]
fn slow_machine() {
    passes(Name::SlowMachine);
}

#[test]
fn slow_subnet() {
    passes(Name::SlowSubnet);
}

#[test]
fn overload() {
    passes(Name::Overload);
}

#[test]
fn hostile() {
    passes(Name::Hostile);
}

#[test]
fn many_modules() {
    passes(Name::ManyModules);
}

#[test]
fn fresh_keys() {
    passes(Name::FreshKeys);
}

#[test]
fn greedy_tenant() {
    passes(Name::GreedyTenant);
}

#[test]
fn watchers() {
    passes(Name::Watchers);
}

#[test]
fn gateway_costs() {
    passes(Name::GatewayCosts);
}

#[test]
fn rush() {
    passes(Name::Rush);
}

#[test]
fn storms() {
    passes(Name::Storms);
}

#[test]
fn lots() {
    passes(Name::Lots);
}
