use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use serde_json::json;

use crate::Globals;
use crate::output::Exit;

const COUNTER: &str = include_str!("../../../../examples/counter/src/lib.rs");

#[derive(clap::Args)]
pub(crate) struct Args {
    /// The folder to make. Its last part names the crate and the cell
    folder: PathBuf,
    /// The folder of the `tess-cell` crate [default: the one that this program was built beside]
    #[arg(long, env = "TESS_SDK", value_name = "FOLDER")]
    sdk: Option<PathBuf>,
}

pub(crate) fn run(Args { folder, sdk }: Args, globals: &Globals) -> Result<Exit> {
    ensure!(!folder.exists(), "{} exists already; choose another name", folder.display());
    let name = folder.file_name().and_then(|name| name.to_str()).unwrap_or_default();
    ensure!(
        name.starts_with(|first: char| first.is_ascii_alphabetic())
            && name.chars().all(|it| it.is_ascii_alphanumeric() || it == '-' || it == '_'),
        "`{name}` cannot name a crate; start with a letter, and go on with letters, digits, `-` and `_`"
    );
    let sdk = sdk.unwrap_or_else(|| concat!(env!("CARGO_MANIFEST_DIR"), "/../../sdk/cell").into());
    let sdk =
        sdk.canonicalize().with_context(|| format!("the SDK is not in {}; use --sdk", sdk.display()))?;

    // The empty workspace keeps cargo from looking for one in the folders above.
    let manifest = format!(
        "[package]\nname = \"{name}\"\nversion = \"0.1.0\"\nedition = \"2024\"\n\n\
         [dependencies]\ntess-cell = {{ path = {} }}\n\n[workspace]\n",
        json!(sdk)
    );
    fs::create_dir_all(folder.join("src")).with_context(|| format!("cannot create {}", folder.display()))?;
    fs::write(folder.join("Cargo.toml"), manifest)?;
    fs::write(folder.join(".gitignore"), "/target\n/.tess\n*.wasm\n")?;
    fs::write(folder.join("src/lib.rs"), COUNTER)?;

    let shown = folder.display();
    globals.output().result(json!({ "folder": folder }), format!("Made a counter in {shown}/src/lib.rs."));
    globals.output().remark(format!("Next: `tess deploy {shown}`, then `tess call {name} add 5`."));
    Ok(Exit::Done)
}
