use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use serde_json::json;

use crate::Globals;
use crate::output::Exit;

const COUNTER: &str = include_str!("../../../../examples/counter/src/lib.rs");
const TEST: &str = include_str!("../../../../examples/counter/tests/counter.rs");

#[derive(clap::Args)]
pub(crate) struct Args {
    /// The folder to make. Its last part names the crate and the cell
    folder: PathBuf,
    /// The `sdk` folder of a copy of the source [default: the one that this program was built from]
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
    let sdk = sdk.unwrap_or_else(|| concat!(env!("CARGO_MANIFEST_DIR"), "/../../sdk").into());
    let part = |name| {
        let mend = "get a copy of the source, and name its `sdk` folder with --sdk or TESS_SDK";
        sdk.join(name).canonicalize().with_context(|| format!("the SDK is not in {}; {mend}", sdk.display()))
    };
    let (cell, kit) = (json!(part("cell")?), json!(part("kit")?));

    // The empty workspace keeps cargo from looking for one in the folders above.
    let manifest = format!(
        "[package]\nname = \"{name}\"\nversion = \"0.1.0\"\nedition = \"2024\"\n\n\
         [dependencies]\ntess-cell = {{ path = {cell} }}\n\n\
         [dev-dependencies]\ntess-kit = {{ path = {kit} }}\n\n[workspace]\n"
    );
    let test = TEST.replace("use counter::", &format!("use {}::", name.replace('-', "_")));
    for part in ["src", "tests"] {
        fs::create_dir_all(folder.join(part))
            .with_context(|| format!("cannot create {}", folder.display()))?;
    }
    fs::write(folder.join("Cargo.toml"), manifest)?;
    fs::write(folder.join(".gitignore"), "/target\n/.tess\n*.key\n*.wasm\n")?;
    fs::write(folder.join("src/lib.rs"), COUNTER)?;
    fs::write(folder.join("tests/cell.rs"), test)?;
    // Starts from the versions that the SDK was tested with. Cargo drops the rest.
    if let Ok(lock) = fs::read(sdk.join("../Cargo.lock")) {
        fs::write(folder.join("Cargo.lock"), lock)?;
    }

    let shown = folder.display();
    globals
        .output()
        .result(json!({ "folder": folder }), format!("Made a counter in {shown}/src/lib.rs, with tests."));
    globals
        .output()
        .remark(format!("Next: `cd {shown}` and `tess dev`, or `tess deploy` if a network is up."));
    globals.output().remark(format!("Then, in that folder: `tess call {name} add 5`."));
    Ok(Exit::Done)
}
