//! Imports into subnets that the export lacks.

use std::fs;

use tess_cluster::Options;

use crate::exports::{destination, leave, two_subnets};
use crate::names::kill_the_second_subnet;
use crate::net::module;
use crate::site::Site;

/// A tenant with one cell on subnet 0, which may create the members of a family on these subnets.
async fn house(options: Options, subnets: &str) -> Site {
    let site = Site::with_counter(options).await;
    for (name, folder) in [("house", "lots"), ("lot", "lot")] {
        fs::write(site.path(&format!("{name}.wasm")), module(&format!("testing/cells/{folder}"))).unwrap();
    }
    site.json("deploy house.wasm");
    site.json(&format!("family lot.wasm --creator house --subnets {subnets}"));
    site
}

async fn export_without_the_second_subnet(subnets: &str) -> Vec<u8> {
    let old = house(two_subnets(), subnets).await;
    kill_the_second_subnet(&old);
    old.json("export all.export --without-subnet 1");
    leave(old)
}

fn open_lots(site: &Site) {
    (0..8).for_each(|number| _ = site.json(&format!("call house open n{number}")));
    assert!(site.lines("cells --family lot").iter().any(|it| it["cell"].as_str().unwrap().starts_with("1.")));
}

/// Bugs 4054, 4064 and 4380.
#[tokio::test]
async fn an_export_without_a_subnet_needs_the_same_word_and_that_subnet_and_then_has_its_families() {
    let file = export_without_the_second_subnet("0,1").await;

    let smaller = destination(Options { subnets: 1, ..two_subnets() }, &file).await;
    smaller.expect(
        "import all.export --without-subnet 1",
        1,
        "nothing was changed: the export needs a subnet 1",
    );
    smaller.expect("cells", 0, "0 cells");
    drop(smaller);
    let new = destination(two_subnets(), &file).await;
    new.expect("import all.export", 1, "nothing was changed: subnet 1 was down at the export");
    new.expect("admit 1 --subnet 1 --storage-mib 0", 0, "");
    new.expect("import all.export --without-subnet 1", 3, "storage");
    new.json("import --abandon");
    new.expect("admit 1 --storage-mib 100", 0, "");

    new.json("import all.export --without-subnet 1");

    open_lots(&new);
}

/// Bug 4064.
#[tokio::test]
async fn an_import_names_a_family_whose_module_was_only_on_the_subnet_that_was_left_out() {
    let new = destination(two_subnets(), &export_without_the_second_subnet("1").await).await;

    new.expect("import all.export --without-subnet 1", 3, "`tess family SOURCE --name lot`");

    fs::write(new.path("lot.wasm"), module("testing/cells/lot")).unwrap();
    new.json("family lot.wasm");
    open_lots(&new);
}

/// Bug 4242.
#[tokio::test]
async fn a_tenant_has_the_same_digest_on_a_larger_network() {
    let old = house(Options { subnets: 1, ..two_subnets() }, "0").await;
    let digest = old.json("export all.export")["digest"].take();
    let new = destination(two_subnets(), &leave(old)).await;

    new.json("import all.export");

    assert_eq!(new.json("export again.export")["digest"], digest);
}
