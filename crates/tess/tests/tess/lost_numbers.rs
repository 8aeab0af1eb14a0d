//! Bug 4280. Whatever names a lost cell by its number reaches that cell once it is deployed again, and never another.

use std::collections::HashMap;
use std::fs;
use std::process::Command;

use serde_json::json;
use tess_client::Client;
use tess_cluster::{Fault, Options};
use tess_crypto::Hash;
use tess_protocol::catalog::CellName;
use tess_protocol::manager::Create;
use tess_protocol::{CellId, encode};

use crate::net::{PROBE, key, node};
use crate::site::{Site, options};

impl Site {
    /// As if the next cells were deployed from another machine.
    pub(crate) fn forget_numbers(&self) {
        _ = fs::remove_dir_all(self.path(&format!(".tess/client/{}/numbers", self.cluster.network().id)));
    }

    async fn backed_up() -> Self {
        let site = Self::with_counter(Options { nodes: 1, ..options() }).await;
        site.back_up("safe");
        site
    }

    fn lose_cells(&self) {
        self.restore(&[0], "safe");
        self.suffer(&[0], Fault::Start);
        self.forget_heights();
        self.expect("realign 0", 0, "");
    }

    fn probe(&self, name_and_flags: &str) -> CellId {
        let deployed = self.json(&format!("deploy probe.wasm --name {name_and_flags}"));
        deployed["cell"].as_str().unwrap().parse().unwrap()
    }
}

/// The second restore loses numbers that come from names.
#[tokio::test]
async fn no_call_read_or_message_for_a_lost_cell_reaches_another() {
    let site = Site::backed_up().await;
    for (user, [first, second]) in [(8, ["south", "north"]), (9, ["west", "east"])] {
        let [_, lost] = [first, second].map(|name| site.probe(name));
        let client = Client::newcomer(key(user));
        let call = client.sign(site.cluster.network().id, lost, "add", &encode(&500u64)).unwrap();

        site.lose_cells();
        site.forget_numbers();
        let others = ["annex", first].map(|name| site.probe(name));

        assert!(site.pool().send(&client, call).await.is_err());
        site.expect(&format!("read {lost} count"), 1, "there is no cell");
        let to = json!({ "subnet": 0, "tenant": 1, "number": lost.number });
        let message = json!({ "to": to, "method": "add", "args": "0500000000000000", "tag": 1, "then": "" });
        site.run(&format!("call counter run {}", json!([{ "Forward": message }])));
        for other in others {
            assert_eq!(site.json(&format!("call {other} add 0"))["value"], 0);
        }
        site.lose_cells();
    }
}

#[tokio::test]
async fn lost_cells_get_their_numbers_back_in_any_order() {
    let site = Site::backed_up().await;
    let [south, north] = ["south", "north"].map(|name| site.probe(name));
    assert_eq!([south.number, north.number], [2, 3]);

    site.lose_cells();
    let [annex, again] = ["annex", "north"].map(|name| site.probe(name));
    assert_eq!(again, north);
    site.forget_numbers();
    assert_eq!(site.probe("south --number 2"), south);
    site.expect("deploy probe.wasm --name south --number 4", 1, "cannot change its number");
    site.expect("deploy probe.wasm --name west --number 2", 3, "there is a cell 0.1.2 already");

    site.lose_cells();
    site.forget_numbers();
    site.probe("west");
    assert_eq!(site.probe("annex"), annex);
}

#[tokio::test]
async fn a_restored_subnet_takes_a_chosen_number_only_on_the_owners_word() {
    let site = Site::backed_up().await;
    site.lose_cells();
    let create = |number, name: Option<&str>| {
        let name = name.map(Into::into);
        hex::encode(encode(&Create { number, name, module: Hash::of(&PROBE), args: Vec::new() }))
    };
    let anothers = CellName::Plain("north".into()).numbers(1).next().unwrap();

    for args in [create(2, None), create(2, Some("south")), create(anothers, Some("south"))] {
        site.expect(&format!("call 0.1.0 create --hex {args}"), 3, "has been restored from a backup");
    }

    site.expect(&format!("call 0.1.0 create_at --hex {}0101000000", create(2, None)), 3, "only a name");
    site.json(&format!("call 0.1.0 create_at --hex {}00", create(2, None)));
    site.json("call 0.1.2 add 1");
}

/// A cell that took a lost one's name leaves that its count, and no later cell gets a count that has been used.
#[tokio::test]
async fn a_lost_cell_can_take_the_place_of_its_namesake() {
    let site = Site::backed_up().await;
    let delete = |cell: CellId| _ = site.json(&format!("delete {cell} --confirm {cell}"));
    site.lose_cells();
    (0..2).for_each(|_| delete(site.probe("north")));

    delete(site.probe("north --number 2 --nth 1"));

    assert_eq!(Some(site.probe("north").number), CellName::Plain("north".into()).numbers(3).next());
}

/// Bug 4821. Deleting the cell would retire the number that its lost calls need.
#[tokio::test]
async fn a_cell_that_has_come_back_with_the_wrong_count_keeps_its_number() {
    let site = Site::backed_up().await;
    site.lose_cells();
    let cell = site.probe("north --number 2");

    assert_eq!(site.probe("north --number 2 --nth 2"), cell);

    site.json("call north add 1");
    site.expect("deploy probe.wasm --name north --number 2 --nth 3", 3, "has run messages");
    site.json(&format!("delete {cell} --confirm {cell}"));
    assert_eq!(Some(site.probe("north").number), CellName::Plain("north".into()).numbers(3).next());
}

/// Bug 4820. An order's number counts as the owner's word, and is picked when it is proposed.
#[tokio::test]
async fn an_order_that_is_proposed_before_realign_takes_no_lost_number() {
    let site = Site::backed_up().await;
    let lost = site.probe("north");
    site.restore(&[0], "safe");
    site.suffer(&[0], Fault::Start);
    site.forget_heights();
    site.forget_numbers();

    site.expect("govern propose deploy probe.wasm --name annex", 0, "");

    site.expect("realign 0", 0, "");
    site.expect("govern sign order.json", 0, "");
    site.expect("govern submit order.json", 0, "");
    site.expect(&format!("read {lost} count"), 1, "there is no cell");
    site.json("call annex add 1");
}

/// Bug 4825.
#[tokio::test]
async fn a_tenant_that_has_moved_gives_no_lost_number_to_another_cell() {
    let site = Site::backed_up().await;
    let lost = site.probe("north");
    site.lose_cells();

    site.json("export all.export");
    let export = fs::read(site.path("all.export")).unwrap();
    drop(site);
    let site = Site::new(Options { nodes: 1, ..options() }).await;
    site.expect(&format!("admit 1 --name test --owner {}", site.whoami()), 0, "");
    fs::write(site.path("all.export"), export).unwrap();
    site.json("import all.export");

    assert_ne!(site.probe("annex"), lost);
}

/// The subnet cannot tell, until its operator does. The folder that deployed the lost cells can.
#[tokio::test]
async fn no_number_is_given_again_after_the_disks_have_gone_back_to_snapshots() {
    let site = Site::backed_up().await;
    let (data, snapshot) = (site.cluster.folder().data(node(0)), site.path("snapshot"));
    site.suffer(&[0], Fault::Kill);
    assert!(Command::new("cp").arg("-a").args([&data, &snapshot]).status().unwrap().success());
    tess_node::birth::record(&snapshot.join(tess_node::birth::FILE)).unwrap();
    site.suffer(&[0], Fault::Start);
    let north = site.probe("north");
    site.suffer(&[0], Fault::Kill);
    fs::remove_dir_all(&data).and_then(|()| fs::rename(snapshot, data)).unwrap();
    site.suffer(&[0], Fault::Start);
    site.forget_heights();

    assert_ne!(site.probe("south"), north);
    site.forget_numbers();
    site.expect("realign 0", 0, "");
    assert_ne!(site.probe("west"), north);
}

/// Bug 4660.
#[tokio::test]
#[should_panic(expected = "bug 4660")]
async fn two_names_that_pick_one_number_do_not_share_it_across_a_restore() {
    let (site, mut names) = (Site::backed_up().await, HashMap::new());
    let twins = |name: String| {
        let number = CellName::Plain(name.clone()).numbers(1).next();
        names.insert(number, name.clone()).map(|earlier| [earlier, name])
    };
    let [first, second] = (0..).map(|it| format!("shop-{it}")).find_map(twins).unwrap();
    site.lose_cells();
    let lost = site.probe(&first);

    site.lose_cells();
    site.forget_numbers();

    assert_ne!(site.probe(&second), lost, "bug 4660");
}
