//! The build script of each program that runs a node. It aligns the code for `src/huge_pages.rs`.

pub(crate) fn main() {
    println!("cargo::rerun-if-changed=Cargo.toml");
    println!("cargo::rustc-link-arg-bins=-Wl,-z,max-page-size=0x200000");
}
