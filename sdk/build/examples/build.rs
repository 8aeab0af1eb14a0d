//! `cargo run -p tess-build --example build -- CRATE_DIR OUT.wasm`

use anyhow::{Result, bail};

fn main() -> Result<()> {
    let args: Vec<String> = std::env::args().skip(1).collect();
    let [crate_dir, out] = args.as_slice() else { bail!("give a crate's folder and a file to write") };
    Ok(std::fs::write(out, tess_build::build_cell(crate_dir)?)?)
}
