//! Bug 3073. A restore loses the creation of an outbox's cell after it has paid, and the cell is created again.

use super::outboxes::Hook;
use super::*;

/// It names each payment by its customer alone. It can be a family's creator and its member.
const EDITS: [(&str, &str); 2] = [
    ("&cell::new_id(&(&customer, pence))", "&customer.clone()"),
    (
        "#[init]",
        "#[call] fn open(name: String) -> Step<Created, Raw> {
            Family::new(\"branch\").create(&name, &BRIDGE.get().unwrap()).forward(opened::with())
        }
        #[answer] fn opened(answer: Answer<Created, Raw>) -> Result<Created, Raw> {
            let Answer::Reply(created) = answer else { panic!() };
            Ok(created)
        }
        #[init]",
    ),
];

struct Chain {
    shop: Shop,
    hook: Hook,
}

impl Chain {
    /// Its backup has the cell `shop` and the family `branch`.
    async fn backed_up() -> Self {
        Self::backed_up_on(1).await
    }

    async fn backed_up_on(nodes: u8) -> Self {
        let shop = Shop::new(nodes).await;
        shop.deploy_edited_checkout("chain", &EDITS, "");
        shop.site.json("build chain --out chain.wasm");
        shop.site.json("family chain.wasm --name branch --creator shop");
        shop.site.back_up("safe");
        Self { hook: Hook::of(&shop), shop }
    }

    /// Nothing outside the network remembers what was lost, and the owner lets the entries go, so that their keys show.
    fn restore_and_forget(&self) {
        self.shop.say_the_outbox_is_new();
        self.shop.site.restore(&[0], "safe");
        self.shop.site.suffer(&[0], Fault::Start);
        fs::remove_dir_all(self.shop.site.path(".tess/client")).unwrap();
        self.shop.site.expect("realign 0", 0, "Subnet 0 takes managing calls and creates new names again");
    }

    fn deploy(&self, name: &str) -> Value {
        let init = self.shop.bridge_key();
        self.shop.site.json(&format!("deploy chain.wasm --name {name} --init {init}"))["cell"].take()
    }

    fn open(&self, name: &str) -> Value {
        self.shop.site.json(&format!("call shop open {name}"))["value"]["cell"].take()
    }

    fn delete(&self, cell: &Value) {
        self.shop.site.json(&format!("delete {0} --confirm {0}", cell.as_str().unwrap()));
    }

    fn charge_ann(&self, cell: &str) {
        self.shop.site.json(&format!("call {cell} place ann 500 --key .tess/bridge.key"));
    }

    fn bridge(&self, cell: &str, more_settings: &str) -> Running {
        let site = &self.shop.site;
        let settings = fs::read_to_string(site.path("bridge.toml")).unwrap();
        fs::write(site.path("one.toml"), settings.replace("'shop'", &format!("'{cell}'")) + more_settings)
            .unwrap();
        let log = fs::File::create(site.path("bridge.log")).unwrap();
        Running::start(site.command("bridge --config one.toml --key another.key").stderr(log))
    }

    fn key_of_anns_charge(&self, cell: &str) -> String {
        self.charge_ann(cell);
        self.key_posted_by(self.bridge(cell, ""))
    }

    /// The post stays unanswered until the bridge has gone, so it is not repeated.
    fn key_posted_by(&self, bridge: Running) -> String {
        let post = self.hook.next();
        drop(bridge);
        header_in(&post.head, "idempotency-key").unwrap().into()
    }
}

#[tokio::test]
async fn cells_that_come_back_with_each_others_numbers_keep_their_own_keys_also_through_a_move() {
    let chain = Chain::backed_up().await;
    let cells = ["north", "south"].map(|name| chain.deploy(name));
    let keys = ["north", "south"].map(|name| chain.key_of_anns_charge(name));
    assert_ne!(keys[0], keys[1]);

    chain.restore_and_forget();

    assert_eq!(["south --number 3", "north --number 4"].map(|name| chain.deploy(name)), cells);
    assert_eq!(["north", "south"].map(|name| chain.key_of_anns_charge(name)), keys);

    chain.delete(&cells[1]);
    let module = fs::read(chain.shop.site.path("chain.wasm")).unwrap();
    let shop = chain.shop.moved().await;
    fs::write(shop.site.path("chain.wasm"), module).unwrap();
    let moved = Chain { hook: Hook::of(&shop), shop };
    moved.deploy("north");
    assert_ne!(moved.key_of_anns_charge("north"), keys[0]);
    assert_eq!(moved.key_posted_by(moved.bridge("south", "")), keys[1]);
}

/// A call names its cell by number, and cells put each other's ids in the names of payments.
#[tokio::test]
async fn a_member_comes_back_with_its_number_and_its_keys_though_other_creations_stay_lost() {
    let chain = Chain::backed_up().await;
    let [_, south] = ["north", "south"].map(|name| chain.open(name));
    let keys = ["branch/north", "branch/south"].map(|name| chain.key_of_anns_charge(name));
    assert_ne!(keys[0], keys[1]);

    chain.restore_and_forget();

    let again = chain.open("south");
    assert_eq!(chain.key_of_anns_charge("branch/south"), keys[1]);
    assert_eq!(again, south);
}

#[tokio::test]
async fn each_cell_of_one_name_has_its_own_keys_and_one_that_may_be_either_posts_nothing() {
    let chain = Chain::backed_up().await;
    let first = chain.deploy("north");
    let first_key = chain.key_of_anns_charge("north");
    chain.delete(&first);
    chain.deploy("north");
    let second_key = chain.key_of_anns_charge("north");
    assert_ne!(first_key, second_key);

    let site = &chain.shop.site;
    site.restore(&[0], "safe");
    site.suffer(&[0], Fault::Start);
    fs::remove_dir_all(site.path(&format!(".tess/client/{}", site.cluster.network().id))).unwrap();
    site.expect("realign 0", 0, "");
    chain.deploy("south");
    let either = chain.deploy("north");
    chain.charge_ann("north");
    let bridge = chain.bridge("north", "");

    let has_refused = async || {
        assert!(chain.hook.0.try_recv().is_err(), "the entry was posted");
        fs::read_to_string(site.path("bridge.log")).unwrap().find("add `nth = 1`")
    };
    eventually("a warning", has_refused).await;
    drop(bridge);
    assert_eq!(chain.key_posted_by(chain.bridge("north", "nth = 1")), first_key);
    chain.delete(&either);
    chain.deploy("north");
    assert_eq!(chain.key_of_anns_charge("north"), second_key);
}

/// Adds a subnet of one node by `order.json`, and admits the tenant there. Returns the node and its admin port.
fn add_subnet(site: &Site) -> (Leashed, String) {
    let [peer, api, admin] = [(); 3].map(|()| site.free_address());
    let keygen = format!("keygen --dir new --name new --subnet 1 --peer {peer} --api {api}");
    fs::write(site.path("roster.toml"), site.command(&keygen).output().unwrap().stdout).unwrap();
    fs::copy(site.path(".tess/network.json"), site.path("new/network.json")).unwrap();
    site.json("ceremony roster.toml --add-subnet --dir new");
    let settings = format!(
        "network = 'network.json'\nidentity = 'identity.json'\ndata = 'data'\n[listen]\nadmin = '{admin}'"
    );
    fs::write(site.path("new/node.toml"), settings).unwrap();
    let node = Leashed::spawn(&mut site.command("node --config new/node.toml"));
    for step in ["propose subnet new/subnet.json", "sign order.json", "submit order.json"] {
        site.expect(&format!("govern {step}"), 0, "");
    }
    site.expect(&format!("admit 1 --name test --owner {}", site.whoami()), 0, "");
    (node, admin.to_string())
}

/// The backup knows neither of the family's new list nor of the subnet that it names.
#[tokio::test]
async fn members_on_an_added_subnet_keep_their_names_and_keys_through_a_restore_an_upgrade_and_a_move() {
    const NODES: [u8; 4] = [0, 1, 2, 3];
    let chain = Chain::backed_up_on(4).await;
    let site = &chain.shop.site;
    let subnet_of = |cell: &Value| cell["subnet"].as_u64().unwrap();
    let north = chain.open("north");
    let (node, _) = add_subnet(site);
    site.expect("family chain.wasm --name branch --subnets 1", 0, "puts new names on subnets 1");
    let south = chain.open("south");
    assert_eq!([&north, &south].map(subnet_of), [0, 1]);
    assert_eq!(chain.open("north"), north);
    let keys = ["branch/north", "branch/south"].map(|name| chain.key_of_anns_charge(name));

    site.restore(&NODES, "safe");
    site.suffer(&NODES, Fault::Start);
    site.forget_heights();
    let mut again = site.command("call shop open south --key ann.key --json");
    let mut again = Leashed(again.stdout(std::process::Stdio::piped()).spawn().unwrap());
    let waits = async || site.run("logs shop").1.find("must run `tess realign`");
    eventually("the request waits", waits).await;
    site.expect("delete 0.1.1 --confirm 0.1.1", 3, "must first run `tess realign`");
    site.expect("govern submit order.json", 0, "Subnet 0 has taken order 1");
    site.expect("export all.export --while-running", 1, "the latest subnets of family `branch`");
    site.expect("realign 0", 0, "Subnet 0 takes managing calls and creates new names again");

    assert_eq!(
        serde_json::from_reader::<_, Value>(again.0.stdout.take().unwrap()).unwrap()["value"]["cell"],
        south
    );
    // The restore has lost this one, and it comes back on the other subnet.
    assert_eq!(subnet_of(&chain.open("north")), 1);
    assert_eq!(chain.key_of_anns_charge("branch/north"), keys[0]);

    site.expect("family chain.wasm --name branch --subnets 0", 0, "puts new names on subnets 0");
    site.expect("delete --family branch", 1, "several lists");
    chain.shop.deploy_edited_checkout(
        "next",
        &[EDITS[0], EDITS[1], ("#[init]", "#[call] fn two() {} #[init]")],
        " --all",
    );
    ["west", "south"].iter().for_each(|name| _ = chain.open(name));
    ["west", "south"].iter().for_each(|name| _ = site.json(&format!("call branch/{name} two")));

    let shop = chain.shop.moved().await;
    drop(node);
    let moved = Chain { hook: Hook::of(&shop), shop };
    assert_eq!(moved.open("south"), south);
    assert_eq!(subnet_of(&moved.open("east")), 0);
    assert_eq!(moved.key_posted_by(moved.bridge("branch/south", "")), keys[1]);
}

/// Bug 3600. The backup has neither the family's module nor the list that names its subnet.
#[tokio::test]
async fn a_subnet_that_is_restored_from_before_a_family_came_names_the_command_that_brings_it_back() {
    let chain = Chain::backed_up().await;
    let site = &chain.shop.site;
    let (node, admin) = add_subnet(site);
    site.json("family chain.wasm --name unchanged --subnets 0 --creator shop");
    site.json(&format!("backup added --from {admin}"));
    site.json("family chain.wasm --name branch --subnets 1");
    site.json("family chain.wasm --name annex --subnets 0 --no-creators");
    let south = chain.open("south");
    assert_eq!(south["subnet"], 1);

    drop(node);
    fs::remove_dir_all(site.path("new/data")).unwrap();
    site.json("restore added --config new/node.toml");
    let _node = Leashed::spawn(&mut site.command("node --config new/node.toml"));
    site.forget_heights();
    eventually("the suspicion shows", async || site.run("status").1.find("see RestoreSuspected")).await;
    let gauges = || {
        let gauge = |subnet: &Value| {
            let metrics = subnet["nodes"][0]["metrics"].as_array()?;
            metrics.iter().find(|it| it[0] == "tess_suspects_restore")?[1].as_u64()
        };
        Vec::from_iter(site.lines("status").iter().filter_map(gauge))
    };
    eventually("the gauge rises", async || (gauges() == [0, 1]).then_some(())).await;

    let said = site.expect("realign 1", 3, r#"Family "branch" of tenant 1 differs on subnet 0"#);
    assert!(said.contains(r#"Family "annex""#) && !said.contains("unchanged"), "{said}");
    eventually("the gauge falls", async || (gauges() == [0, 0]).then_some(())).await;
    assert!(!site.expect("status", 0, "").contains("RestoreSuspected"));
    assert_ne!(site.run("call shop open south").0, 0);
    site.expect("logs shop", 0, "The owner mends that with `tess family SOURCE");

    for name in ["annex", "branch"] {
        let line = said.lines().find(|line| line.contains(name)).unwrap();
        let command = line.split('`').nth(1).unwrap().strip_prefix("tess ").unwrap();
        site.json(&command.replace("SOURCE", "chain.wasm").replace("NAME", name));
    }
    assert!(!site.expect("realign 1", 0, "").contains("differs"));
    assert_eq!(chain.open("south"), south);
}

/// Rule `restore.suspected`. No step of the operator's is needed.
#[tokio::test]
async fn names_are_created_after_every_node_in_turn_was_wiped_or_restored_and_all_were_restarted() {
    let chain = Chain::backed_up_on(4).await;
    let site = &chain.shop.site;
    for index in 0..4 {
        match index % 2 {
            0 => site.restore(&[index], "safe"),
            _ => {
                site.suffer(&[index], Fault::Kill);
                fs::remove_dir_all(site.cluster.folder().data(crate::net::node(index))).unwrap();
            }
        }
        site.suffer(&[index], Fault::Start);
        site.cluster.wait_ready(crate::net::TIMEOUT, |_, _| {}).unwrap();
        chain.open(&format!("after-{index}"));
    }

    site.suffer(&[0, 1, 2, 3], Fault::Kill);
    site.suffer(&[0, 1, 2, 3], Fault::Start);

    assert!(chain.open("last").is_object());
}
