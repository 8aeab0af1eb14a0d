use std::fs;
use std::path::{self, Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde_json::json;

use crate::Globals;
use crate::output::Exit;
use crate::sdk_link::{self, LINK};

const COUNTER: &str = include_str!("../../../../examples/counter/src/lib.rs");
const TEST: &str = include_str!("../../../../examples/counter/tests/counter.rs");

const MEMBERS: &str = "\"cells/*\"";

#[derive(clap::Args)]
pub(crate) struct Args {
    /// The folder to make. Its last part names the crate and the cell
    folder: PathBuf,
    /// Make a workspace for several cells that use each other's crates. `tess new FOLDER/cells/NAME` then adds each
    #[arg(long)]
    workspace: bool,
    /// The `sdk` folder of a copy of the source [default: the one that this program was built from]
    #[arg(long, env = "TESS_SDK", value_name = "FOLDER")]
    sdk: Option<PathBuf>,
}

pub(crate) fn run(Args { folder, workspace, sdk }: Args, globals: &Globals) -> Result<Exit> {
    ensure!(!folder.exists(), "{} exists already; choose another name", folder.display());
    let name = folder.file_name().and_then(|name| name.to_str()).unwrap_or_default();
    ensure!(
        name.starts_with(|first: char| first.is_ascii_alphabetic())
            && name.chars().all(|it| it.is_ascii_alphanumeric() || it == '-' || it == '_'),
        "`{name}` cannot name a crate; start with a letter, and go on with letters, digits, `-` and `_`"
    );
    let source = sdk_link::find_source(sdk)?;

    let shown = folder.display();
    let create =
        |part| fs::create_dir_all(folder.join(part)).with_context(|| format!("cannot create {shown}"));
    let [cell, kit] =
        ["cell", "kit"].map(|part| format!("tess-{part} = {{ path = \"{LINK}/sdk/{part}\" }}\n"));
    // A workspace keeps cargo from looking for one in the folders above.
    let own_workspace = format!("[workspace]\nexclude = [\"{LINK}\"]\n");
    if workspace {
        create("cells")?;
        let manifest = format!(
            "{own_workspace}members = [{MEMBERS}]\nresolver = \"3\"\n\n[workspace.dependencies]\n{cell}{kit}"
        );
        write_root(&folder, &manifest, &source)?;
        let text = format!("Made a workspace. Add each cell with `tess new {shown}/cells/NAME`.");
        globals.output().result(json!({ "folder": folder }), text);
        return Ok(Exit::Done);
    }

    ["src", "tests"].into_iter().try_for_each(create)?;
    let package = |cell: &str, kit: &str| {
        format!(
            "[package]\nname = \"{name}\"\nversion = \"0.1.0\"\nedition = \"2024\"\n\n\
             [dependencies]\n{cell}\n[dev-dependencies]\n{kit}"
        )
    };
    if is_in_workspace(&path::absolute(&folder)?) {
        fs::write(
            folder.join("Cargo.toml"),
            package("tess-cell.workspace = true\n", "tess-kit.workspace = true\n"),
        )?;
    } else {
        write_root(&folder, &format!("{}\n{own_workspace}", package(&cell, &kit)), &source)?;
    }
    fs::write(folder.join("src/lib.rs"), COUNTER)?;
    let test = TEST.replace("use counter::", &format!("use {}::", name.replace('-', "_")));
    fs::write(folder.join("tests/cell.rs"), test)?;

    globals
        .output()
        .result(json!({ "folder": folder }), format!("Made a counter in {shown}/src/lib.rs, with tests."));
    globals
        .output()
        .remark(format!("Next: `cd {shown}` and `tess dev`, or `tess deploy` if a network is up."));
    globals.output().remark(format!("Then, in that folder: `tess call {name} add 5`."));
    Ok(Exit::Done)
}

/// Cargo takes the SDK behind two links for two libraries, so cells that use each other must share their workspace's link.
fn is_in_workspace(folder: &Path) -> bool {
    let cells = folder.parent().filter(|parent| parent.ends_with("cells"));
    cells.is_some_and(|it| {
        tess_node::read_text(it.with_file_name("Cargo.toml"))
            .is_ok_and(|it| it.contains(MEMBERS) && it.contains(LINK))
    })
}

fn write_root(folder: &Path, manifest: &str, source: &Path) -> Result<()> {
    fs::write(folder.join("Cargo.toml"), manifest)?;
    fs::write(folder.join(".gitignore"), format!("/target\n/.tess\n/{LINK}\n*.key\n*.wasm\n"))?;
    // Starts from the versions that the SDK was tested with. Cargo drops the rest.
    if let Ok(lock) = fs::read(source.join("Cargo.lock")) {
        fs::write(folder.join("Cargo.lock"), lock)?;
    }
    sdk_link::create(folder, source)
}
