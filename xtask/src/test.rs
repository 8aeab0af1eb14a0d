//! `cargo xtask test`: all that a change must pass. `journal/quicker-tests.md` has each step's time.

use std::fs::{self, File};
use std::ops::Range;
use std::path::Path;
use std::process::Command;
use std::thread;

use anyhow::{Context, Result};

use crate::cores::{self, PARTS, at_low_priority};
use crate::steps::{self, Step, StepRunner};
use crate::{cargo, deny, ruff, web};

/// The tests that use real sockets and clocks, in nextest's words. They mostly wait, and all other tests mostly compute.
const DRILLS: &str = "package(gatehouse-drills)";
const NETWORKS: &str = "package(tess-net) | package(tess-server) | package(tess-node) | package(tess-gateway) | package(tess-ceremony) \
    | package(tess-cluster) | package(tess) | package(tess-rogue) | package(tess-old-data) | package(tess-open-bugs) \
    | package(tess-bridge) | package(gatehouse-onsale) | package(gatehouse-peers) | package(tess-bridge) | (package(tess-client) & test(/^sockets::/))";

/// Each is a profile in `.config/nextest.toml`.
const NEXTEST_LANES: [&str; 3] = ["computing", "networks", "drills"];

pub(crate) fn run() -> Result<()> {
    // Rustup's minimal profile, as in container images, has neither.
    if !(cargo::has("fmt") && cargo::has("clippy")) {
        cargo::run(&mut cargo::program("rustup", "component add rustfmt clippy"))
            .context("please install rustfmt and clippy")?;
    }
    cargo::run(&mut cargo::command("fmt --all --check"))?;

    let runner = StepRunner::new(&cargo::programs("test-runs")?)?;
    let checks = checks()?;
    thread::scope(|scope| {
        // No test waits for these.
        if steps::run_side_by_side() {
            scope.spawn(|| runner.run(checks));
        } else {
            runner.run(checks);
        }
        build_and_test(&runner)
    })?;
    runner.conclude()
}

fn checks() -> Result<Vec<Step>> {
    // Cargo locks a target folder while it works, so the lints have their own.
    let mut clippy = cargo::command("clippy --workspace --all-targets --target-dir");
    clippy.arg(cargo::programs("lints")?).args(["--", "--deny", "warnings"]);
    Ok(vec![
        Step { name: "licences", commands: deny::check().iter().map(at_low_priority).collect() },
        Step { name: "lints", commands: vec![at_low_priority(&clippy)] },
    ])
}

fn build_and_test(runner: &StepRunner) -> Result<()> {
    thread::scope(|scope| {
        let build =
            Step { name: "build", commands: vec![cargo::command("build --workspace --bins --tests")] };
        scope.spawn(|| runner.run(vec![build]));
        install_tools()?;
        runner.run(vec![
            Step { name: "python", commands: ruff::check() },
            Step { name: "web-build", commands: web::build_and_check()? },
        ]);
        anyhow::Ok(())
    })?;
    if runner.has_passed("build") && runner.has_passed("web-build") {
        runner.run(tests(&cargo::programs("debug")?, runner.folder())?);
        for lane in NEXTEST_LANES {
            // A lane that did not start has none, and has failed.
            let report = cargo::root().join("target/nextest").join(lane).join("junit.xml");
            _ = fs::rename(report, runner.folder().join(lane).with_extension("xml"));
        }
    }
    Ok(())
}

fn install_tools() -> Result<()> {
    web::install_tools()?;
    // The tests of `onsale --link-mbit` and of `tess bridge` need these.
    for (program, package) in [("ip", "iproute2"), ("curl", "curl")] {
        if Command::new(program).arg("-V").output().is_err() {
            web::install(&[package])?;
        }
    }
    // Gateways are tested behind these. Debian starts each as a service, which nobody has asked for.
    for proxy in ["nginx", "haproxy"] {
        if [proxy, &format!("/usr/sbin/{proxy}")]
            .iter()
            .all(|it| Command::new(it).arg("-v").output().is_err())
        {
            web::install(&[proxy])?;
            _ = Command::new("systemctl").args(["disable", "--now", proxy]).output();
        }
    }
    if !cargo::program("python3", "-m pip --version").output().is_ok_and(|it| it.status.success()) {
        web::install(&["python3", "python3-pip"])?;
    }
    Ok(())
}

fn tests(programs: &Path, results: &Path) -> Result<Vec<Step>> {
    let path = web::path()?;
    let command = |words: &str| {
        let mut command = cargo::command(words);
        command.env(cargo::BINARIES, programs).env("PATH", &path);
        command
    };
    let step = |name, command| Step { name, commands: vec![command] };
    if !cargo::has("nextest") {
        return Ok(vec![
            step("tests", command("test --workspace --no-fail-fast")),
            step("web", web::tests()?),
        ]);
    }

    // With this list nextest needs no cargo, whose lock the next release's build holds.
    let list = results.join("programs.json");
    let listing = "nextest list --workspace --list-type binaries-only --message-format json";
    cargo::run(command(listing).stdout(File::create(&list)?))?;
    let nextest = |lane: &str, filter: &str| {
        let mut nextest = command("nextest run --no-fail-fast --profile");
        nextest.args([lane, "--filterset", filter, "--binaries-metadata"]).arg(&list);
        nextest
    };
    // Tests of networks mostly wait, so a lane has more threads than cores. `threads-required` says how many each takes.
    let on_own_cores = |mut command: Command, parts: Range<usize>, threads: Option<&str>| {
        if !steps::run_side_by_side() {
            return Ok(command);
        }
        command.args(threads.into_iter().flat_map(|threads| ["--test-threads", threads]));
        cores::confined(&command, parts)
    };
    // The drill `changes` needs it. Built here, it takes no time from tests that have deadlines.
    let mut next_release = cargo::program(cargo::root().join("testing/drills/next-release.sh"), "");
    next_release.arg(programs);
    // Nextest leaves out the examples in documentation.
    let examples = command("test --workspace --doc --quiet");
    Ok(vec![
        step("next-release", at_low_priority(&next_release)),
        step(
            "computing",
            at_low_priority(&nextest("computing", &format!("not ({DRILLS}) & not ({NETWORKS})"))),
        ),
        step("networks", on_own_cores(nextest("networks", NETWORKS), 0..8, Some("36"))?),
        step("drills", on_own_cores(nextest("drills", DRILLS), 8..12, Some("40"))?),
        step("web", on_own_cores(web::tests()?, 12..PARTS, None)?),
        step("examples", at_low_priority(&examples)),
    ])
}
