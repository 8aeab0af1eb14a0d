//! Cells that live outside this repository.

use std::fs;
use std::path::Path;

use tempfile::TempDir;
use tess_build::build_cell;
use tess_interface::Interface;

/// A crate that uses the SDK, and the registry cell for its types.
fn tenant(source: &str) -> TempDir {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    let (sdk, registry) = (root.join("sdk/cell"), root.join("examples/registry"));
    let manifest = format!(
        "[package]\nname = 'my-cell'\nedition = '2024'\n\
         [dependencies]\ntess-cell.path = {sdk:?}\nregistry.path = {registry:?}\n"
    );
    let folder = TempDir::new().unwrap();
    fs::create_dir(folder.path().join("src")).unwrap();
    fs::write(folder.path().join("Cargo.toml"), manifest).unwrap();
    // The versions that have been fetched already.
    fs::copy(root.join("Cargo.lock"), folder.path().join("Cargo.lock")).unwrap();
    edit(&folder, source);
    folder
}

fn edit(tenant: &TempDir, source: &str) {
    fs::write(tenant.path().join("src/lib.rs"), format!("#![no_std]\nuse tess_cell::prelude::*;\n{source}"))
        .unwrap();
}

#[test]
fn a_tenant_fixes_a_mistake_and_gets_a_module_with_only_its_own_handlers() {
    let tenant = tenant("#[call] async fn claim_for_me() {}");
    let error = format!("{:#}", build_cell(&tenant).unwrap_err());
    assert!(error.contains("cells do not await") && error.contains("src/lib.rs:3"), "{error}");

    edit(
        &tenant,
        "#[call] fn go(to: CellId, name: String) { registry::claim::call(to, &name).send().unwrap() }",
    );
    let modules = std::thread::scope(|scope| {
        [(); 4].map(|()| scope.spawn(|| build_cell(&tenant).unwrap())).map(|builder| builder.join().unwrap())
    });

    assert!(modules.iter().all(|module| *module == modules[0]));
    let exports = |name: &str| modules[0].windows(name.len()).any(|bytes| bytes == name.as_bytes());
    assert!(exports("call:go") && !exports("call:claim"));
    assert_eq!(Interface::of(&modules[0]).unwrap().items.len(), 1);
}

#[test]
fn a_folder_without_a_crate_is_named() {
    assert_eq!(build_cell("/nowhere").unwrap_err().to_string(), "there is no Cargo.toml in /nowhere");
}

/// Bug 188.
#[test]
fn raw_bytes_anywhere_but_last_do_not_build() {
    let tenant = tenant("");
    for source in [
        "#[call] fn pair(_a: Raw, _b: Raw) {}",
        "#[data] struct File(Raw); #[call] fn get() -> (Option<File>, u8) { (None, 0) }",
        "#[data] enum Body { Some(Raw), None } #[timer] fn due(_bodies: [Body; 2]) {}",
        "#[stored] const FILES: Value<Vec<Raw>> = Value::new(\"files\");",
        "const FILES: Map<u8, (Raw, u8)> = Map::new(\"files\"); #[call] fn clear() { FILES.remove(&0) }",
    ] {
        edit(&tenant, source);
        let error = format!("{:#}", build_cell(&tenant).map(drop).expect_err(source));
        assert!(error.contains("it must come last"), "{error}");
    }

    edit(&tenant, "#[data] enum Body { Some(u8, Option<Raw>), None } #[call] fn put(_n: u8, _body: Body) {}");
    build_cell(&tenant).unwrap();
}

/// Bug 198.
#[test]
fn crates_of_one_name_that_share_a_target_folder_get_their_own_modules() {
    get_their_own_modules_though_they_share("target-dir");
}

#[test]
fn crates_of_one_name_that_share_a_build_folder_get_their_own_modules() {
    get_their_own_modules_though_they_share("build-dir");
}

fn get_their_own_modules_though_they_share(setting: &str) {
    let shared = TempDir::new().unwrap();
    let tenants = ["first", "second"].map(|method| {
        let tenant = tenant(&format!("#[call] fn {method}() {{}}"));
        fs::create_dir(tenant.path().join(".cargo")).unwrap();
        let config = format!("build.{setting} = {:?}", shared.path());
        fs::write(tenant.path().join(".cargo/config.toml"), config).unwrap();
        (method, tenant)
    });

    for (method, tenant) in tenants.iter().cycle().take(3) {
        let interface = Interface::of(&build_cell(tenant).unwrap()).unwrap();
        assert!(interface.call(method).is_some(), "the module of `{method}` has {interface:?}");
    }
}

/// Bug 198. Cargo's list of a workspace's members lacks these.
#[test]
fn cells_whose_own_libraries_have_one_name_get_their_own_modules() {
    let shared = TempDir::new().unwrap();
    let tenants = ["u8", "u16"].map(|kind| {
        let tenant = tenant("#[call] fn price(_price: prices::Price) {}");
        let write = |file: &str, text: String| {
            fs::create_dir_all(tenant.path().join(file).parent().unwrap()).unwrap();
            fs::write(tenant.path().join(file), text).unwrap();
        };
        write("prices/Cargo.toml", "[package]\nname = 'prices'\nedition = '2024'".into());
        write("prices/src/lib.rs", format!("#![no_std] pub type Price = {kind};"));
        write(".cargo/config.toml", format!("build.target-dir = {:?}", shared.path()));
        let manifest = fs::read_to_string(tenant.path().join("Cargo.toml")).unwrap();
        write("Cargo.toml", format!("{manifest}prices.path = 'prices'\n"));
        (kind, tenant)
    });

    for (kind, tenant) in &tenants {
        let interface = Interface::of(&build_cell(tenant).unwrap()).unwrap();
        let args = interface.call("price").unwrap().args.to_string();
        assert!(args.contains(kind), "the cell whose price is a {kind} takes {args}");
    }
}

/// An unmarked alias in stored data would make each operator add a `replaces!` for their own module before an upgrade.
#[test]
fn the_shipped_cells_say_what_all_their_stored_data_means() {
    let root = std::path::Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    for folder in ["gatehouse/cells/event", "gatehouse/cells/section", "gatehouse/cells/wallet"] {
        let schema = tess_interface::Schema::of(&tess_build::build_cell(root.join(folder)).unwrap());

        let plan = tess_interface::Plan::new(&schema, "its own", &schema).unwrap();

        assert_eq!(Vec::from_iter(plan.obstacles().map(|(_, why)| why)), [""; 0], "{folder}");
    }
}
