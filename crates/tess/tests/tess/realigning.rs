//! `tess realign` keeps closed what differs after a restore, and each way out that it names works.

use std::fs;
use std::process::Command;
use std::time::Duration;

use serde_json::Value;
use tess_cluster::{Cluster, Fault, Options};
use tess_protocol::SubnetId;

use crate::net::{TIMEOUT, node};
use crate::site::{Site, options};

/// Two subnets of one node. The cell `lots`, on the first, may create members of the family `lot` there.
async fn auction() -> Site {
    let site = Site::with_counter(Options { subnets: 2, nodes: 1, ..options() }).await;
    for cell in ["lots", "lot"] {
        let source = format!("{}/../../testing/cells/{cell}", env!("CARGO_MANIFEST_DIR"));
        fs::write(site.path(&format!("{cell}.wasm")), tess_build::build_cell_once(source).unwrap()).unwrap();
    }
    site.json("deploy lots.wasm");
    site.json("family lot.wasm --subnets 0 --creator lots");
    site
}

impl Site {
    fn open_lot(&self, name: &str) -> Value {
        self.json(&format!("call lots open {name}"))["value"]["cell"].take()
    }

    fn start_the_first_subnet(&self) {
        self.suffer(&[0], Fault::Start);
        self.forget_heights();
    }

    fn afflict_the_second_subnet(&self, fault: Fault) {
        self.cluster.apply(SubnetId(1), self.cluster.network().subnets[1].everyone(), fault).unwrap();
    }

    fn go_back(&self) {
        self.restore(&[0], "safe");
        self.start_the_first_subnet();
    }
}

fn id(cell: &Value) -> String {
    format!("{}.{}.{}", cell["subnet"], cell["tenant"], cell["number"])
}

/// The first subnet's folder goes back to before the second has made the lot `vase`, and it stays down. Returns that lot's cell.
fn put_back_by_copy(site: &Site, is_snapshot: bool) -> String {
    let (data, copy) = (site.cluster.folder().data(node(0)), site.path("copy"));
    site.suffer(&[0], Fault::Kill);
    assert!(Command::new("cp").arg("-a").args([&data, &copy]).status().unwrap().success());
    if is_snapshot {
        tess_node::birth::record(&copy.join(tess_node::birth::FILE)).unwrap();
    }
    site.suffer(&[0], Fault::Start);
    site.json("family lot.wasm --subnets 1");
    let first = id(&site.open_lot("vase"));
    site.json("call lot/vase bid 500");
    site.suffer(&[0], Fault::Kill);
    fs::remove_dir_all(&data).and_then(|()| fs::rename(copy, data)).unwrap();
    first
}

/// Bug 4003.
#[tokio::test]
async fn a_folder_that_is_put_back_by_copy_counts_as_restored() {
    let site = auction().await;
    put_back_by_copy(&site, false);
    site.afflict_the_second_subnet(Fault::Kill);
    site.start_the_first_subnet();

    site.expect(
        "deploy lots.wasm --name more --subnet 0 --without-subnet 1",
        3,
        "its operator must first run `tess realign`",
    );
    // The suspicion outlasts a restart.
    site.suffer(&[0], Fault::Kill);
    site.start_the_first_subnet();
    site.expect(
        "deploy lots.wasm --name more --subnet 0 --without-subnet 1",
        3,
        "its operator must first run `tess realign`",
    );
    site.afflict_the_second_subnet(Fault::Start);
    site.expect("realign 0", 0, "");

    site.expect("call lots open vase", 3, "Taken");
    site.expect("read lot/vase best", 0, "500");
}

/// Bug 4003. Nothing on the disk shows it.
#[tokio::test]
async fn a_disk_that_goes_back_to_a_snapshot_counts_as_restored() {
    let site = auction().await;
    put_back_by_copy(&site, true);
    tokio::time::sleep(Duration::from_secs(5)).await;
    site.start_the_first_subnet();

    site.expect("deploy lots.wasm --name more --subnet 0", 3, "its operator must first run `tess realign`");
    site.expect("realign 0", 0, "");

    site.expect("call lots open vase", 3, "Taken");
    site.expect("read lot/vase best", 0, "500");
}

/// Bugs 4440 and 4441.
#[tokio::test]
async fn retired_governors_give_a_restored_subnet_no_order_and_the_present_ones_need_none_of_their_keys() {
    let site = auction().await;
    let [ann] = site.governors(["ann"]);
    site.back_up("safe");
    // A folder remembers what it has signed, and the heights that it has seen.
    let move_key = |from: &str, to: &str| {
        fs::create_dir(site.path(to)).unwrap();
        for file in ["operator.key", "network.json"] {
            fs::copy(site.path(from).join(file), site.path(to).join(file)).unwrap();
        }
    };
    move_key(".tess", "signer");
    site.draft("width 2", &["signer"]);
    fs::rename(site.path("order.json"), site.path("retired.json")).unwrap();
    site.enact(&format!("governors {ann} --delegate {ann}"), &[".tess", "ann"]);
    site.go_back();
    move_key("ann", "new");

    site.expect("govern submit retired.json", 1, "only from their present delegate");

    site.expect("realign 0 --dir new", 0, "Subnet 0 takes managing calls");
    site.expect("suspend 1 --dir new", 0, "");
}

#[tokio::test]
async fn a_network_whose_whole_folder_is_copied_suspects_no_restore() {
    let site = auction().await;
    let everyone = |subnet: u16| site.cluster.network().subnets[usize::from(subnet)].everyone();
    (0..2).for_each(|subnet| site.cluster.apply(SubnetId(subnet), everyone(subnet), Fault::Kill).unwrap());
    assert!(
        Command::new("cp")
            .arg("-a")
            .args([".tess", "moved"].map(|it| site.path(it)))
            .status()
            .unwrap()
            .success()
    );

    let moved = Cluster::open(site.path("moved"), options()).unwrap();
    moved.wait_ready(TIMEOUT, |_, _| {}).unwrap();

    site.json("deploy lots.wasm --name more --subnet 0 --dir moved");
}

/// Bug 4785. Like `rsync`, it leaves the files alone that have not changed.
#[tokio::test]
async fn a_network_whose_whole_folder_is_put_back_suspects_no_restore() {
    let (desk, _room) = (crate::desk::Desk::new(), crate::net::room().await);
    let shell = |line| {
        assert!(Command::new("sh").current_dir(desk.path("")).args(["-c", line]).status().unwrap().success())
    };
    fs::write(desk.path("probe.wasm"), &*crate::net::PROBE).unwrap();
    let up = desk.start("up --subnets 2 --nodes 1");
    desk.json("deploy probe.wasm");
    up.interrupt();
    shell("cp -a .tess saved");
    desk.start("up").interrupt();
    shell(
        "cd .tess && find . -type f | while read file; do cmp -s $file ../saved/$file || mv $file $(mktemp -p ..); done && \
         cd ../saved && find . -type f | while read file; do [ -e ../.tess/$file ] || cp -p $file ../.tess/$file; done",
    );

    let _up = desk.start("up");

    (0..2)
        .for_each(|subnet| _ = desk.json(&format!("deploy probe.wasm --name on{subnet} --subnet {subnet}")));
}

/// Bug 4003. The only subnet that could tell the first of its snapshot is down.
#[tokio::test]
async fn a_name_that_has_two_cells_leads_to_neither_until_one_is_deleted() {
    let site = auction().await;
    let first = put_back_by_copy(&site, true);
    site.afflict_the_second_subnet(Fault::Kill);
    site.start_the_first_subnet();
    let second = id(&site.open_lot("vase"));
    site.afflict_the_second_subnet(Fault::Start);
    site.cluster.wait_ready(TIMEOUT, |_, _| ()).unwrap();

    site.expect("read lot/vase best", 1, "both have that name");
    site.expect("realign 0", 3, &format!(r#"Cells {second} and {first} are both member "vase""#));
    site.expect("call lots open clock", 3, "NotOpened");
    site.expect("status", 0, "tenant 1 is partly closed");
    site.json(&format!("delete {second} --confirm {second}"));
    site.expect("realign 0", 0, "");

    site.expect("read lot/vase best", 0, "500");
    site.expect("call lots open vase", 3, "Taken");
}

/// Bugs 4019 and 3600.
#[tokio::test]
async fn a_family_that_was_deleted_or_set_up_anew_is_closed_until_its_owner_has_mended_it() {
    let site = auction().await;
    site.json("family lot.wasm --name gone --subnets 0 --creator lots");
    site.back_up("safe");
    ["lot", "gone"].iter().for_each(|name| _ = site.json(&format!("delete --family {name}")));
    site.json("family lot.wasm --subnets 1 --creator lots");
    site.open_lot("vase");
    site.go_back();

    let said = site.expect("realign 0", 3, r#"Family "lot" of tenant 1 differs on subnet 1"#);
    assert!(said.contains(r#"Family "gone" of tenant 1 is missing on subnet 1"#), "{said}");
    site.expect("call lots open vase", 3, "NotOpened");
    site.expect("family lot.wasm --name gone", 1, "name the cells that may create");
    site.json("family lot.wasm");
    site.json("delete --family gone");
    site.expect("realign 0", 0, "");

    site.expect("call lots open vase", 3, "Taken");
}

#[tokio::test]
async fn a_retired_key_manages_nothing_and_the_present_owner_gets_the_tenant_back() {
    let site = auction().await;
    site.back_up("safe");
    let heir = site.party("heir", "whoami", "key");
    site.enact(&format!("owners {heir}"), &[".tess", "heir"]);
    site.draft("passes require --dir heir", &["heir"]);
    site.expect("govern submit order.json --dir heir", 0, "");
    site.go_back();
    fs::remove_dir_all(site.path("heir/client")).unwrap();

    site.expect("delete 0.1.1 --confirm 0.1.1", 3, "its operator must first run `tess realign`");
    // Bug 4262.
    let said = site.expect("realign 0 --accept 1", 0, "though it differs from subnet 1 in its pass policy");

    assert!(said.contains("Tenant 1 now has the owners that it has on subnet 1"), "{said}");
    // Bug 4260.
    site.expect("govern submit order.json --dir heir", 3, "Propose their tasks again");
    site.expect("delete 0.1.1 --confirm 0.1.1", 1, "is not the owner");
    site.expect("realign 0", 3, "Tenant 1 has another pass policy on subnet 1");
    site.expect("passes require --dir heir", 0, "");
    site.expect("realign 0", 0, "");
}

#[tokio::test]
async fn the_governors_can_give_up_on_a_peer_that_is_gone() {
    let site = auction().await;
    site.back_up("safe");
    site.afflict_the_second_subnet(Fault::Kill);
    site.restore(&[0], "safe");
    fs::write(site.cluster.folder().data(node(0)).join("do-not-wait-for-subnet-1"), "").unwrap();
    site.start_the_first_subnet();
    site.cluster.wait_ready(TIMEOUT, |_, _| ()).unwrap();

    // Rule `restore.governors`. Orders wait that long for a peer that is silent.
    tokio::time::sleep(Duration::from_secs(10)).await;
    site.expect("realign 0 --timeout 3", 1, "`tess govern propose give-up PEER --subnet 0`");
    site.draft("give-up 1 --subnet 0 --timeout 5", &[".tess"]);
    site.expect("govern submit order.json --timeout 3", 1, "Subnet 0 has taken order 1");

    site.expect("realign 0", 0, "the governors have given up on it");
    assert_eq!(site.open_lot("vase")["subnet"], 0);
    site.json("delete 0.1.1 --confirm 0.1.1");
    // Bug 4263.
    site.expect("family lot.wasm --no-creators", 0, "no cell may create its members");
    site.expect(&format!("admit 2 --subnet 0 --name new --owner {}", site.whoami()), 0, "Tenant 2");
}
