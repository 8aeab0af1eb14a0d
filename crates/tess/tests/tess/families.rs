//! Bug 3003. `tess deploy --all` takes the families of its cells along.

use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;

use serde_json::{Value, json};
use tess_client::Client;
use tess_cluster::Options;
use tess_protocol::directory::ORDER;
use tess_protocol::manager::SetFamily;
use tess_protocol::{CellId, SubnetId, TenantId, encode};

use crate::desk::Desk;
use crate::net::room;
use crate::site::{Site, options};
use crate::stored_types::build;

const HOUSE: &str = r#"#[call] fn release() -> u8 { 1 } #[answer] fn opened(_answer: Answer<Created, Raw>) {}
    #[call] fn open(name: String) -> Step<()> { Family::new("lot").create(&name, &()).forward(opened::with()) }"#;

/// Builds `first.wasm` and `second.wasm`. The house and its family's members `a` and `b` run the first.
fn found_house(desk: &Desk, second_extra: &str) {
    build(desk, "first", HOUSE);
    build(desk, "second", &(HOUSE.replace("{ 1 }", "{ 2 }") + second_extra));
    desk.json("deploy first.wasm --name house");
    desk.json("family first.wasm --name lot --creator house");
    ["a", "b"].iter().for_each(|name| open(desk, name));
}

fn open(desk: &Desk, name: &str) {
    desk.json(&format!("call house open {name}"));
}

fn release(desk: &Desk, member: &str) -> Value {
    desk.json(&format!("call lot/{member} release"))["value"].take()
}

#[tokio::test]
async fn members_that_are_created_during_or_after_an_upgrade_of_all_run_the_new_module() {
    let (desk, _room) = (Desk::new(), room().await);
    let _up = desk.start("up --subnets 2 --nodes 1");
    found_house(&desk, "");

    let is_done = AtomicBool::new(false);
    let (code, said) = thread::scope(|scope| {
        scope.spawn(|| {
            for number in (0..).take_while(|_| !is_done.load(Ordering::Relaxed)) {
                open(&desk, &format!("n{number} --key other.key"));
            }
        });
        let ending = desk.run("deploy second.wasm --name lot/a --all");
        is_done.store(true, Ordering::Relaxed);
        ending
    });
    assert!(code == 0 && said.contains("New members of lot will run it"), "{said}");
    open(&desk, "after");

    assert_eq!(release(&desk, "after"), 2);
    let modules =
        Vec::from_iter(desk.lines("cells --family lot").into_iter().map(|mut it| it["module"].take()));
    assert!(modules.len() > 3 && modules.iter().all(|it| *it == modules[0]), "{modules:?}");
}

#[tokio::test]
async fn a_family_that_was_kept_back_follows_when_the_command_is_run_again_without_the_option() {
    let (desk, _room) = (Desk::new(), room().await);
    let _up = desk.start("up --nodes 1");
    found_house(&desk, "");

    desk.expect("deploy second.wasm --name house --all --keep-family", 0, "Family lot keeps its module");
    open(&desk, "kept");
    assert_eq!(desk.json("deploy second.wasm --name lot/a --all")["families"], json!(["lot"]));
    open(&desk, "late");

    assert_eq!(["a", "b", "kept", "late"].map(|member| release(&desk, member)), [2, 2, 1, 2]);
}

#[tokio::test]
async fn no_member_is_upgraded_if_the_family_refuses_the_module() {
    let (desk, _room) = (Desk::new(), room().await);
    let _up = desk.start("up --subnets 2 --nodes 1");
    found_house(&desk, "#[init] fn init(_price: u64) {}");

    desk.expect("deploy second.wasm --name lot/a --all", 3, "--keep-family");
    open(&desk, "c");

    assert_eq!(["a", "b", "c"].map(|member| release(&desk, member)), [1, 1, 1]);
}

/// Bug 3084. The house shares its module with the members, and their family has gone ahead of them.
#[tokio::test]
async fn an_upgrade_of_all_by_a_cell_that_is_no_member_takes_no_family_back_to_an_earlier_module() {
    let (desk, _room) = (Desk::new(), room().await);
    let _up = desk.start("up --nodes 1");
    found_house(&desk, "");
    desk.json("family second.wasm --name lot");

    desk.expect("deploy first.wasm --name house --all", 1, "--keep-family");
    desk.expect("deploy first.wasm --name house --all --keep-family", 0, "runs this module already");
    open(&desk, "c");
    assert_eq!(["a", "c"].map(|member| release(&desk, member)), [1, 2]);

    assert_eq!(desk.json("deploy second.wasm --name house --all")["cells"], 3);
}

/// Bug 4055. Two machines have the tenant's key, and each names another subnet.
#[tokio::test]
async fn two_changes_of_a_familys_subnets_at_once_leave_it_with_one_history() {
    let site = Site::with_counter(Options { subnets: 3, nodes: 1, ..options() }).await;
    std::fs::create_dir(site.path("other")).unwrap();
    for file in ["network.json", "user.key"] {
        std::fs::copy(site.path(".tess").join(file), site.path("other").join(file)).unwrap();
    }
    for race in 0..6 {
        let family = format!("family probe.wasm --name lot{race}");
        site.json(&format!("{family} --creator counter --subnets 0,{}", race % 2));
        let second = if race % 2 == 0 { 1 } else { 0 };
        let runs = [format!("{family} --subnets 2"), format!("{family} --subnets {second} --dir other")];
        for mut run in runs.map(|line| site.command(&line).spawn().unwrap()) {
            run.wait().unwrap();
        }

        site.json(&format!("{family} --no-creators --subnets 1,2"));
    }
}

/// The tenant's key, in another program than `tess`.
fn owner(site: &Site) -> Client {
    let seed = hex::FromHex::from_hex(std::fs::read_to_string(site.path(".tess/user.key")).unwrap().trim());
    Client::new(tess_crypto::SecretKey::from_seed(seed.unwrap()))
}

/// The family lives on subnet 0, and `order.json` would add subnet 1. Subnet 2 alone has been told that it is added, as by a `tess family`
/// that has got no further.
async fn with_a_change_under_way() -> (Site, Client) {
    let site = Site::with_counter(Options { subnets: 3, nodes: 1, ..options() }).await;
    site.json("family probe.wasm --name lot --creator counter --subnets 0");
    site.draft("family probe.wasm --name lot --subnets 1", &[".tess"]);
    let owner = owner(&site);
    let manager = site.pool().manager(&owner, SubnetId(2), TenantId(1));
    manager.deploy(&crate::net::PROBE).await.unwrap();
    let mut family = manager.family("lot").await.unwrap().unwrap();
    family.place_on(vec![SubnetId(2)]);
    manager.set_family(&SetFamily { name: "lot".into(), family: Some(family) }).await.unwrap();
    (site, owner)
}

/// Bug 4786.
#[tokio::test]
async fn an_order_gives_a_family_no_list_while_another_is_on_its_way() {
    let (site, _) = with_a_change_under_way().await;

    site.expect("govern submit order.json", 1, "no subnet was sent the order: subnet 2 has been given other");

    site.json("family probe.wasm --name lot --subnets 2");
    site.expect("govern submit order.json", 3, "could not carry it out");
    site.enact("family probe.wasm --name lot --subnets 1", &[".tess"]);
    assert_eq!(site.json("family probe.wasm --name lot")["earlier"], json!([[0], [2]]));
}

/// What is left of bug 4055. The order was checked just before subnet 2 got its list.
#[tokio::test]
#[should_panic(expected = "the subnets disagree about where family `lot` lives")]
async fn an_order_that_races_with_the_delegate_leaves_a_family_with_one_history() {
    let (site, owner) = with_a_change_under_way().await;
    let order = tess_governance::file::read(&site.path("order.json"), site.cluster.network().id).unwrap();

    site.pool()
        .call(&owner, CellId::manager(SubnetId(0), TenantId(1)), ORDER, &encode(&order))
        .await
        .unwrap();

    site.json("family probe.wasm --name lot --no-creators");
}

/// What is left of bug 1046.
#[tokio::test]
#[should_panic(expected = "bug 1046")]
async fn no_subnet_deletes_a_family_that_has_a_member_on_another() {
    let site = Site::with_counter(Options { subnets: 2, nodes: 1, ..options() }).await;
    build(&site, "house", HOUSE);
    site.json("deploy house.wasm");
    site.json("family house.wasm --name lot --creator house --subnets 1");
    open(&site, "vase");
    let manager = site.pool().manager(&owner(&site), SubnetId(0), TenantId(1));

    let deleted = manager.set_family(&SetFamily { name: "lot".into(), family: None }).await;

    assert!(deleted.is_err(), "bug 1046");
}
