//! Describes this build in `BUILD`, so that a report says what its figures were measured with.

use std::env;
use std::path::PathBuf;

fn main() {
    // Cargo names a custom profile only in this path, which is `PROFILE/build/PACKAGE/out`.
    let out = PathBuf::from(env::var_os("OUT_DIR").expect("cargo sets it"));
    let profile = out.iter().rev().skip_while(|folder| *folder != "build").nth(1).unwrap_or_default();
    let mut words = vec![profile.to_string_lossy().into_owned()];

    let settings = env::vars_os().map(|(name, value)| format!("{}={}", name.display(), value.display()));
    words.extend(settings.filter(|setting| setting.starts_with("CARGO_PROFILE_")));
    let flags = env::var("CARGO_ENCODED_RUSTFLAGS").unwrap_or_default();
    words.extend(flags.split_terminator('\x1f').map(String::from));

    println!("cargo::rustc-env=BUILD={}", words.join(" "));
    // Other settings make another build, which runs this again in any case.
    println!("cargo::rerun-if-changed=build.rs");
}
