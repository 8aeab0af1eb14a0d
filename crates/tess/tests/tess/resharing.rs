//! Replacing members with the commands that operators and governors use.

use std::fs;
use std::process::Stdio;

use tess_client::Client;
use tess_cluster::{Fault, Gateway, Options};
use tess_crypto::SecretKey;
use tess_protocol::{Verdict, encode};

use crate::net::{PATIENCE, TESS, eventually, node};
use crate::site::{Leashed, Site, options};

impl Site {
    /// Makes a newcomer's folder, and has the governor give it this seat. Returns its settings' file.
    fn order_newcomer(&self, seat: u8, name: &str) -> String {
        let (host, _) = self.addresses(0).api.rsplit_once(':').unwrap();
        let port = 7_500 + 10 * u16::from(seat);
        let keygen = format!(
            "keygen --dir {name} --name {name} --subnet 0 --peer {host}:{port} --api {host}:{}",
            port + 1
        );
        fs::write(self.path("entry.toml"), self.command(&keygen).output().unwrap().stdout).unwrap();
        fs::write(self.path(name).join("network.json"), self.json("network-file").to_string()).unwrap();
        let settings =
            "network = 'network.json'\nidentity = 'identity.json'\ndata = 'data'\n[pace]\nidle_ms = 100";
        fs::write(self.path(name).join("node.toml"), settings).unwrap();
        self.order(&format!("members --subnet 0 --seat {seat}=entry.toml"));
        format!("{name}/node.toml")
    }

    fn order(&self, proposal: &str) {
        _ = fs::remove_file(self.path("order.json"));
        for step in [&format!("propose {proposal}"), "sign order.json", "submit order.json"] {
            self.expect(&format!("govern {step}"), 0, "");
        }
    }

    /// Returns each member's exit code, and what it said.
    fn reshare(&self, settings: &[String], options: &str) -> Vec<(i32, String)> {
        let start = |file| {
            let mut command = self.command(&format!("reshare --config {file} {options}"));
            command.stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap()
        };
        let ends =
            Vec::from_iter(settings.iter().map(start)).into_iter().map(|it| it.wait_with_output().unwrap());
        ends.map(|end| (end.status.code().unwrap(), String::from_utf8(end.stderr).unwrap())).collect()
    }

    fn founders(&self) -> [String; 4] {
        [0, 1, 2, 3].map(|seat| self.cluster.folder().config_file(node(seat)).display().to_string())
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn every_member_dies_and_is_replaced_while_clients_keep_the_founding_file() {
    let site = Site::with_counter(Options { gateways: 1, ..options() }).await;
    let _gateway = Gateway::start_listed(TESS.as_ref(), site.cluster.folder(), PATIENCE).unwrap();
    let (pool, user) = (site.pool(), Client::new(SecretKey::from_seed([9; 32])));
    let add =
        async || pool.call(&user, "0.1.1".parse().unwrap(), "add", &encode(&1u64)).await.unwrap().verdict;
    let (mut settings, mut newcomers) = (site.founders(), Vec::new());

    for seat in 0..4u8 {
        site.suffer(&[seat], Fault::Kill);
        let name = format!("firm-{seat}");
        settings[usize::from(seat)] = site.order_newcomer(seat, &name);
        site.reshare(&settings, "--wait 60").iter().for_each(|(code, said)| assert_eq!(*code, 0, "{said}"));
        site.expect(&format!("govern activate {name}/resharing-{}.json", seat + 1), 0, "");
        newcomers.push(Leashed::spawn(&mut site.command(&format!("node --config {name}/node.toml"))));

        let is_whole = async || site.run("status").1.contains("4 of 4 nodes serving").then_some(());
        eventually("the newcomer serves", is_whole).await;
        assert_eq!(add().await, Verdict::Replied(encode(&u64::from(seat + 1))));
        eventually("the pool finds it", async || pool.status(node(seat)).await.ok()).await;
    }

    assert_eq!(site.json("call counter add 1 --via-gateways")["value"], 5);
    drop(_gateway);
    assert_eq!(site.add(1), 6);
}

#[tokio::test]
async fn a_resharing_needs_an_order_and_one_that_lacks_a_member_names_it_and_changes_nothing() {
    let site = Site::with_counter(options()).await;
    let settings = site.founders();
    site.expect(&format!("reshare --config {}", settings[0]), 1, "no order that names this node");
    site.order("members --subnet 0");

    for (code, said) in site.reshare(&settings[..3], "--wait 10") {
        assert!(code == 1 && said.contains("(node 0.3) sent no greeting in time"), "{said}");
    }

    assert_eq!(site.add(1), 1);
    assert!(site.reshare(&settings, "--wait 60").iter().all(|(code, _)| *code == 0));
    site.expect(&format!("govern activate {}", settings[0].replace("node.toml", "resharing-1.json")), 0, "");
    assert_eq!(site.add(1), 2);
}
