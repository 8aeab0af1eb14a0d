//! Lints the Python scripts of `testing/open-bugs`, and checks their format.

use std::process::Command;

use crate::cargo;

const VERSION: &str = "0.17.9";

pub(crate) fn check() -> Vec<Command> {
    let tools = cargo::root().join("target/tools").join(format!("ruff-{VERSION}"));
    let program = tools.join("bin/ruff");
    let install = (!program.exists()).then(|| {
        let mut install = cargo::program("python3", "-m pip install --quiet --target");
        install.arg(&tools).arg(format!("ruff=={VERSION}"));
        install
    });
    let checks = ["check", "format --check"]
        .map(|task| cargo::program(&program, &format!("{task} --no-cache testing/open-bugs")));
    install.into_iter().chain(checks).collect()
}
