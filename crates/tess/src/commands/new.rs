use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use serde_json::json;

use crate::Globals;
use crate::output::Exit;
use crate::sdk_link::{self, LINK};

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
    let source = sdk_link::find_source(sdk)?;

    // The workspace keeps cargo from looking for one in the folders above.
    let manifest = format!(
        "[package]\nname = \"{name}\"\nversion = \"0.1.0\"\nedition = \"2024\"\n\n\
         [dependencies]\ntess-cell = {{ path = \"{LINK}/sdk/cell\" }}\n\n\
         [dev-dependencies]\ntess-kit = {{ path = \"{LINK}/sdk/kit\" }}\n\n[workspace]\nexclude = [\"{LINK}\"]\n"
    );
    let test = TEST.replace("use counter::", &format!("use {}::", name.replace('-', "_")));
    for part in ["src", "tests"] {
        fs::create_dir_all(folder.join(part))
            .with_context(|| format!("cannot create {}", folder.display()))?;
    }
    fs::write(folder.join("Cargo.toml"), manifest)?;
    fs::write(folder.join(".gitignore"), format!("/target\n/.tess\n/{LINK}\n*.key\n*.wasm\n"))?;
    sdk_link::create(&folder, &source)?;
    fs::write(folder.join("src/lib.rs"), COUNTER)?;
    fs::write(folder.join("tests/cell.rs"), test)?;
    // Starts from the versions that the SDK was tested with. Cargo drops the rest.
    if let Ok(lock) = fs::read(source.join("Cargo.lock")) {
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
