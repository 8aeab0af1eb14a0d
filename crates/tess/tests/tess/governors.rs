//! `tess govern`, used by parties that share nothing but the network file and the orders' files.

use std::fs;

use serde_json::{Value, json};
use tess_cluster::{Fault, Options};
use tess_protocol::SubnetId;

use crate::net::{PROBE, TIMEOUT};
use crate::site::{Site, options};

impl Site {
    /// Gives a party a folder of its own, and returns the public key that `command` makes there.
    pub(crate) fn party(&self, name: &str, command: &str, field: &str) -> String {
        let key = self.json(&format!("{command} --dir {name}"))[field].as_str().unwrap().into();
        fs::copy(self.path(".tess/network.json"), self.path(name).join("network.json")).unwrap();
        key
    }

    pub(crate) fn governors<const N: usize>(&self, names: [&str; N]) -> [String; N] {
        names.map(|name| self.party(name, "keygen --operator", "operator"))
    }

    /// Writes `order.json`, and has each party sign it. Returns what it was shown to mean.
    #[track_caller]
    pub(crate) fn draft(&self, proposal: &str, signers: &[&str]) -> String {
        let _ = fs::remove_file(self.path("order.json"));
        self.expect(&format!("govern propose {proposal}"), 0, "Signed by: nobody yet");
        signers.iter().for_each(|dir| _ = self.json(&format!("govern sign order.json --dir {dir}")));
        self.expect("govern show order.json", 0, "")
    }

    /// The first signer submits it.
    #[track_caller]
    pub(crate) fn enact(&self, proposal: &str, signers: &[&str]) -> String {
        let meaning = self.draft(proposal, signers);
        self.expect(&format!("govern submit order.json --dir {}", signers[0]), 0, "Subnet 0 has taken order");
        meaning
    }

    fn directories(&self) -> Vec<Value> {
        self.expect("govern status --json", 0, "").lines().map(|line| line.parse().unwrap()).collect()
    }
}

#[tokio::test]
async fn governors_take_over_from_the_operator_and_replace_each_other_while_a_subnet_is_down() {
    let site = Site::with_counter(Options { subnets: 2, ..options() }).await;
    let [ann, ben, cy, dee] = site.governors(["ann", "ben", "cy", "dee"]);
    let subnet_1 = |fault| {
        site.cluster.apply(SubnetId(1), site.cluster.network().subnets[1].everyone(), fault).unwrap();
        site.cluster.wait_ready(TIMEOUT, |_, _| ()).unwrap();
    };

    let meaning = site.enact(&format!("governors {ann} {ben} {cy}"), &[".tess", "ann", "ben"]);
    assert!(
        meaning.contains("An order takes 2 of 3 keys") && meaning.contains("No key alone may admit"),
        "{meaning}"
    );
    site.expect("suspend 1", 1, "is not the governors' delegate");
    site.expect("suspend 1 --dir ann", 1, "is not the governors' delegate");

    site.draft("admit 1 --cells 7 --modules 9", &[]);
    fs::copy(site.path("order.json"), site.path("copy.json")).unwrap();
    site.json("govern sign order.json --dir ann");
    site.json("govern sign order.json --dir ann");
    site.expect(
        "govern submit order.json order.json --dir ann",
        1,
        "1 of the present keys have signed, and it takes 2",
    );
    site.json("govern sign copy.json --dir cy");
    site.json("govern sign copy.json --dir dee");
    site.expect("govern submit order.json copy.json", 1, "is not among the governors");
    subnet_1(Fault::Kill);
    site.expect("govern submit order.json copy.json --dir ben --timeout 5", 1, "Subnet 0 has taken order 2");

    site.draft(&format!("governors {ann} {ben} {dee} --delegate {dee} --follow 0"), &["ann", "ben"]);
    subnet_1(Fault::Start);
    site.expect(
        "govern submit order.json --dir ann",
        0,
        "Subnet 1 had missed order 2, and has now taken it.",
    );
    site.expect("govern submit order.json --dir ann", 0, "Subnet 1 has taken order 3");
    site.expect("govern submit copy.json --dir ann", 1, "this is order 2, and the next must be order 4");

    for directory in site.directories() {
        let governors = &directory["governors"];
        assert_eq!(governors["signers"], json!({ "threshold": 2, "keys": [ann, ben, dee] }));
        assert_eq!((&governors["orders"], &governors["delegate"]), (&json!(3), &json!(dee)));
    }
    let terms = site.json("admit 1 --subnet 1 --dir dee");
    assert_eq!((&terms["tenant"]["quotas"]["cells"], &terms["controls"]["modules"]), (&json!(7), &json!(9)));
    site.draft("suspend 9", &["ann", "dee"]);
    site.expect("govern submit order.json --dir dee", 3, "could not carry it out: there is no tenant 9");
    assert_eq!(site.add(1), 1);
}

#[tokio::test]
async fn a_suspended_owner_sees_a_recovery_and_vetoes_it() {
    let site = Site::with_counter(options()).await;
    let thief = site.party("thief", "whoami", "key");
    site.expect(&format!("admit 1 --owner {thief}"), 1, "tess govern propose");

    site.json("admit 1 --assured-gas 0 --storage-mib 0");
    site.enact("suspend 1 --grace-gas 0", &[".tess"]);
    let meaning = site.enact(&format!("recover 1 --owner {thief}"), &[".tess"]);
    assert!(meaning.contains("Take tenant 1 from its owners") && meaning.contains(&thief), "{meaning}");
    site.suffer(&[0, 1, 2, 3], Fault::Kill);
    site.suffer(&[0, 1, 2, 3], Fault::Start);
    site.cluster.wait_ready(TIMEOUT, |_, _| ()).unwrap();

    site.expect("govern complete-recovery 1", 3, "left in which to veto");
    site.expect("status", 0, &format!("The governors can give tenant 1 to key {thief} in 167 hours"));
    site.expect("govern veto --dir thief", 1, "is not among the owners of tenant 1");
    site.expect("govern veto", 0, "Tenant 1 is no longer being recovered");
    site.expect("govern complete-recovery 1", 3, "not being recovered");
    assert_eq!(site.directories()[0]["recoveries"], json!([]));
}

#[tokio::test]
async fn two_of_a_tenants_three_owners_deploy_together_and_none_can_alone() {
    let site = Site::with_counter(options()).await;
    let [ann, ben, cy] = ["ann", "ben", "cy"].map(|name| site.party(name, "whoami", "key"));
    fs::write(site.path("second.wasm"), [&PROBE[..], &[0, 2, 1, b'x']].concat()).unwrap();
    site.add(5);
    site.json("passes require");

    site.draft(&format!("owners {ann} {ben} {cy}"), &[".tess", "ann"]);
    site.expect("govern submit order.json", 1, "1 of the new keys have signed, and it takes 2");
    site.enact(&format!("owners {ann} {ben} {cy}"), &[".tess", "ann", "cy"]);

    site.expect("deploy second.wasm --name counter --dir ann", 3, "only by an order");
    site.enact("passes waive", &["ben", "cy"]);
    let meaning = site.enact("deploy second.wasm --name counter", &["ann", "ben"]);
    assert!(meaning.contains("Replace the code of cell number 1"), "{meaning}");
    site.enact("deploy probe.wasm --name other", &["cy", "ann"]);

    site.expect(
        "govern propose deploy second.wasm --name counter -o next.json",
        1,
        "runs this module already",
    );
    assert_eq!((site.add(1), site.json("call other add 2")["value"].take()), (json!(6), json!(2)));
}

#[tokio::test]
async fn a_signer_is_not_misled_by_an_altered_foreign_or_rival_order() {
    let site = Site::with_counter(options()).await;
    let hidden = site.draft("admit 1 --name a\u{1b}[2K\n\u{202e}b", &[]);
    assert!(hidden.contains(r#""a\u{1b}[2K\n\u{202e}b""#), "{hidden}");
    site.draft("suspend 1", &[".tess"]);
    site.expect("govern propose resume 1", 1, "order.json exists");
    let (text, hash) = (
        fs::read_to_string(site.path("order.json")).unwrap(),
        site.json("govern show order.json")["hash"].take(),
    );

    let grace = hex::encode(tess_protocol::manager::Suspend::GRACE_GAS.to_le_bytes());
    for (altered, why) in [
        (text.replace(&grace, &"0".repeat(16)), "is not on this order"),
        (text.replace(&site.cluster.network().id.to_string(), "0101010101010101"), "is for network 0101"),
        (text.replace(&grace, ""), "it is damaged"),
        (text.replacen('{', r#"{"meaning": "nothing much","#, 1), "unknown field"),
    ] {
        fs::write(site.path("altered.json"), &altered).unwrap();
        ["show", "sign", "submit"]
            .iter()
            .for_each(|verb| _ = site.expect(&format!("govern {verb} altered.json"), 1, why));
        assert_eq!(fs::read_to_string(site.path("altered.json")).unwrap(), altered);
    }
    fs::write(site.path("mailed.json"), format!("\u{feff}{}", text.replace('\n', "\r\n"))).unwrap();
    site.expect("govern show mailed.json", 0, "Suspend tenant 1");

    site.draft("resume 1", &[]);
    site.expect("govern sign order.json", 1, "you have signed another order 1");
    site.json(&format!("govern sign order.json --instead-of {}", hash.as_str().unwrap()));
}

/// Bug 4067.
#[tokio::test]
async fn owners_without_a_delegate_pause_a_cell_by_an_order_and_are_sent_to_no_other() {
    let site = Site::with_counter(Options { subnets: 2, nodes: 1, ..options() }).await;
    let partner = site.party("partner", "whoami", "key");
    site.expect(
        &format!("govern propose owners {} {partner} --threshold 1 --out weak.json", site.whoami()),
        0,
        "part their chains",
    );
    site.enact(&format!("owners {} {partner}", site.whoami()), &[".tess", "partner"]);
    site.expect("pause counter", 3, "only by an order");
    site.expect("cancel-upgrade counter", 3, "A handover can name one");

    let meaning = site.enact("pause counter --seconds 900", &[".tess", "partner"]);

    assert!(meaning.contains("to cell number 1 away for 900 s"), "{meaning}");
    let (code, said) = site.run("call counter add 1 --timeout 2 --key other.key");
    assert!(code != 0 && said.contains("paused"), "{said}");
    site.enact("pause counter --end", &[".tess", "partner"]);
    site.add(0);
}
