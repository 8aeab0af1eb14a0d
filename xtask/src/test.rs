//! `cargo xtask test`: all that a change must pass. `journal/quicker-tests.md` has each step's time.

use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result};

use crate::steps::{Step, StepRunner};
use crate::{cargo, deny, ruff, web};

/// The tests that run real nodes, in nextest's words. They mostly wait, and all other tests mostly compute.
const DRILLS: &str = "package(gatehouse-drills)";
const NETWORKS: &str = "kind(test) & (package(tess) | package(tess-rogue) | package(gatehouse-onsale))";
const OPEN_BUGS: &str = "package(tess-open-bugs)";

pub(crate) fn run() -> Result<()> {
    // Rustup's minimal profile, as in container images, has neither.
    if !(cargo::has("fmt") && cargo::has("clippy")) {
        cargo::run(&mut cargo::program("rustup", "component add rustfmt clippy"))
            .context("please install rustfmt and clippy")?;
    }
    cargo::run(&mut cargo::command("fmt --all --check"))?;
    web::install_tools()?;
    // The tests of `onsale --link-mbit` and of `tess bridge` need these.
    for (program, package) in [("ip", "iproute2"), ("curl", "curl")] {
        if Command::new(program).arg("-V").output().is_err() {
            web::install(&[package])?;
        }
    }
    if !cargo::program("python3", "-m pip --version").output().is_ok_and(|it| it.status.success()) {
        web::install(&["python3", "python3-pip"])?;
    }

    let runner = StepRunner::new();
    runner.run(builds()?);
    if runner.has_passed("build") && runner.has_passed("web-build") {
        runner.run(tests(&cargo::programs("debug")?)?);
    }
    runner.conclude()
}

fn builds() -> Result<Vec<Step>> {
    // Cargo locks a target folder while it works, so the lints have their own.
    let mut clippy = cargo::command("clippy --workspace --all-targets --target-dir");
    clippy.arg(cargo::programs("lints")?).args(["--", "--deny", "warnings"]);
    Ok(vec![
        Step { name: "licences", commands: deny::check().iter().map(at_low_priority).collect() },
        Step { name: "lints", commands: vec![at_low_priority(&clippy)] },
        Step { name: "python", commands: ruff::check() },
        Step { name: "build", commands: vec![cargo::command("build --workspace --bins --tests")] },
        Step { name: "web-build", commands: web::build_and_check()? },
    ])
}

fn tests(programs: &Path) -> Result<Vec<Step>> {
    let path = web::path()?;
    let command = |words: &str, last: &[&str]| {
        let mut command = cargo::command(words);
        command.args(last).env(cargo::BINARIES, programs).env("PATH", &path);
        command
    };
    let nextest = |filter: &str| command("nextest run --workspace --no-fail-fast --filterset", &[filter]);
    let step = |name, command| Step { name, commands: vec![command] };
    let mut steps = if cargo::has("nextest") {
        vec![
            step(
                "computing",
                at_low_priority(&nextest(&format!("not ({DRILLS}) & not ({NETWORKS}) & not ({OPEN_BUGS})"))),
            ),
            step("networks", nextest(NETWORKS)),
            step("open-bugs", nextest(OPEN_BUGS)),
            step("drills", nextest(DRILLS)),
            // Nextest leaves out the examples in documentation.
            step("examples", at_low_priority(&command("test --workspace --doc --quiet", &[]))),
        ]
    } else {
        vec![step("tests", command("test --workspace --no-fail-fast", &[]))]
    };
    steps.push(step("web", web::tests()?));
    Ok(steps)
}

/// The same command, with only the processor time that the other steps leave.
fn at_low_priority(command: &Command) -> Command {
    let mut nice = cargo::program("nice", "-n 19");
    nice.arg(command.get_program()).args(command.get_args());
    nice.envs(command.get_envs().filter_map(|(name, value)| Some((name, value?))));
    nice
}
