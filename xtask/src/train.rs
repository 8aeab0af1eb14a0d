//! Builds the programs with a profile of their own work, so that the compiler lays out and inlines what is really hot.
//! See journal/a-trained-build.md.

use std::env;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};

use crate::cargo;

/// A branch that no sale takes is compiled for size. So these also cover faults, catching up and the disk.
const SALES: [&str; 3] = [
    "--subnets 2 --scale 0.08 --cell-kib 5 --seconds 20",
    "--subnets 2 --scale 0.03 --cell-kib 5 --seconds 35 --faults chaos",
    "--subnets 1 --nodes 4 --scale 0.03 --cell-kib 200 --seconds 15 --live --cold --memory-mib 64",
];

const PROGRAMS: [&str; 3] = ["tess", "tess-rogue", "gatehouse-onsale"];

pub(crate) fn run() -> Result<()> {
    let mut merge = merger()?;
    let (work, trained) = (cargo::programs("train")?, cargo::programs("trained")?);
    let counts = work.join("counts");
    if counts.exists() {
        fs::remove_dir_all(&counts)?;
    }

    let programs = build(&work, "generate", &counts)?;
    for options in SALES {
        let mut sale = cargo::program(programs.join("gatehouse-onsale"), &format!("onsale {options} --out"));
        // With `%m`, all processes of a program add to one file.
        sale.env("LLVM_PROFILE_FILE", counts.join("%m.profraw")).env(cargo::BINARIES, &programs);
        let record = work.join("sale");
        if record.exists() {
            fs::remove_dir_all(&record)?;
        }
        cargo::run(sale.arg(record))?;
    }
    let profile = work.join("merged.profdata");
    // A sparse profile leaves out the functions that never ran, such as a gateway's, so they are compiled as usual.
    cargo::run(merge.args(["merge", "--sparse", "-o"]).arg(&profile).arg(&counts))?;

    let programs = build(&work, "use", &profile)?;
    fs::create_dir_all(&trained)?;
    for name in PROGRAMS {
        fs::copy(programs.join(name), trained.join(name))?;
    }
    eprintln!("The programs are in {}.", trained.display());
    Ok(())
}

/// Returns the folder of the programs. Both builds must differ in this flag alone, or the profile names other functions.
fn build(work: &Path, step: &str, profile: &Path) -> Result<PathBuf> {
    let host = rustc("--print host-tuple")?;
    // Naming a target keeps the flag away from build scripts and macros.
    let mut build =
        cargo::command(&format!("build --locked --profile training --target {host} --target-dir"));
    build.arg(work).args(PROGRAMS.into_iter().flat_map(|name| ["--package", name]));
    cargo::run(build.env("CARGO_ENCODED_RUSTFLAGS", format!("-Cprofile-{step}={}", profile.display())))?;
    Ok(work.join(host).join("training"))
}

/// `llvm-profdata`, of the compiler's own LLVM. It is checked first, since it is needed only after a long build.
fn merger() -> Result<Command> {
    let tools = Path::new(&rustc("--print target-libdir")?).with_file_name("bin");
    let path = env::var_os("PATH").unwrap_or_default();
    let path = env::join_paths([tools].into_iter().chain(env::split_paths(&path)))?;
    let command = |words: &str| {
        let mut command = cargo::program("llvm-profdata", words);
        command.env("PATH", &path);
        command
    };

    let compiler = rustc("--version --verbose")?;
    let wanted = llvm_release(&compiler).context("rustc does not name its LLVM")?;
    let advice = format!("this needs llvm-profdata of LLVM {wanted}: run `rustup component add llvm-tools`");
    let found = command("--version").output().context(advice.clone())?.stdout;
    ensure!(llvm_release(&String::from_utf8(found)?) == Some(wanted), advice);
    Ok(command(""))
}

fn rustc(words: &str) -> Result<String> {
    let output = cargo::program("rustc", words).output().context("cannot start rustc")?;
    ensure!(output.status.success(), "`rustc {words}` failed");
    Ok(String::from_utf8(output.stdout)?.trim().to_owned())
}

/// The major version in what `rustc` or an LLVM tool says of itself.
fn llvm_release(text: &str) -> Option<u32> {
    let (_, version) = text.split_once("LLVM version")?;
    version.trim_start_matches([':', ' ']).split('.').next()?.parse().ok()
}

#[cfg(test)]
mod tests {
    use super::llvm_release;

    #[test]
    fn the_compiler_and_the_tool_name_their_llvm_differently() {
        assert_eq!(llvm_release("release: 1.95.0\nLLVM version: 22.1.2"), Some(22));
        assert_eq!(
            llvm_release("LLVM (http://llvm.org/):\n  LLVM version 22.1.2-rust-1.95.0-stable\n"),
            Some(22)
        );
        assert_eq!(llvm_release(""), None);
    }
}
