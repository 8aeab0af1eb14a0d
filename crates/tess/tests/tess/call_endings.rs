//! What `tess` says of a call when the trouble is on its own machine.

use std::fs::{self, File};
use std::io;
use std::path::PathBuf;

use serde_json::json;
use tess_client::{Acceptance, Client};
use tess_cluster::Fault;
use tess_protocol::{Height, NodeIndex, NodeSet, SubnetId, Time, encode};

use crate::earlier_calls::owners_key;
use crate::exports::two_subnets;
use crate::net::eventually;
use crate::old_states::other_desk;
use crate::site::{Leashed, Site, options};

pub(crate) fn in_home(site: &Site, name: &str) -> PathBuf {
    site.path(&format!(".tess/client/{}/{name}", site.cluster.network().id))
}

/// Bug 854.
#[tokio::test]
async fn a_closed_standard_error_changes_no_exit_code() {
    let site = Site::with_counter(options()).await;
    for (words, code) in [("call counter add 1", 0), ("call nothing add 1", 1)] {
        let (_, closed) = io::pipe().unwrap();
        assert_eq!(site.command(words).stderr(closed).output().unwrap().status.code(), Some(code));
    }
}

/// Bug 825.
#[tokio::test]
async fn a_resend_that_fails_early_leaves_the_call_unknown() {
    let site = Site::with_counter(options()).await;
    fs::write(in_home(&site, "calls/0123456789abcdef"), "cut short").unwrap();

    site.expect("resend 0123456789abcdef", 4, "may have run");
}

/// Bug 856.
#[tokio::test]
async fn a_run_waits_for_a_paused_one_only_until_its_timeout() {
    let site = Site::with_counter(options()).await;
    let paused = File::create(in_home(&site, &format!("{}.lock", site.whoami()))).unwrap();
    paused.lock().unwrap();

    let mut second = Leashed::spawn(&mut site.command("call counter add 5 --timeout 1"));

    eventually("the run ends", async || second.0.try_wait().unwrap()).await;
    assert_eq!(second.0.wait().unwrap().code(), Some(1));
    paused.unlock().unwrap();
    assert_eq!(site.add(1), 1);
}

/// Bug 1027.
#[tokio::test]
async fn a_run_keeps_the_heights_of_subnets_that_it_does_not_know() {
    let site = Site::with_counter(options()).await;
    fs::write(in_home(&site, "seen.json"), "[0,0,0,17]").unwrap();

    site.add(1);

    let seen: Vec<u64> = serde_json::from_slice(&fs::read(in_home(&site, "seen.json")).unwrap()).unwrap();
    assert!(matches!(seen[..], [own, _, _, 17] if own > 0), "{seen:?}");
}

/// Bug 1302.
#[tokio::test]
async fn a_call_saves_its_height_beside_a_run_that_is_paused_while_it_saves_its_own() {
    let site = Site::with_counter(options()).await;
    let paused = File::create(in_home(&site, "seen.lock")).unwrap();
    paused.lock().unwrap();
    let aside = || {
        let files = fs::read_dir(in_home(&site, "")).unwrap().map(|entry| entry.unwrap());
        Vec::from_iter(
            files.filter(|it| it.file_name().to_str().unwrap().starts_with("seen-")).map(|it| it.path()),
        )
    };
    let heights = |file: &PathBuf| serde_json::from_slice::<Vec<u64>>(&fs::read(file).unwrap()).unwrap();
    let before = heights(&in_home(&site, "seen.json"))[0];

    site.add(1);

    assert!(aside().iter().any(|file| heights(file)[0] > before));
    // A later run obeys such a file, and moves its heights once it has the lock.
    fs::write(&aside()[0], "[1000000000]").unwrap();
    let read = || site.command("read counter count --timeout 2").output().unwrap().status.code();
    assert_eq!(read(), Some(1));
    paused.unlock().unwrap();
    assert_eq!(read(), Some(1));
    assert_eq!((heights(&in_home(&site, "seen.json"))[0], aside()), (1_000_000_000, vec![]));
}

/// Bug 1302.
#[tokio::test]
async fn json_tells_of_heights_that_could_not_be_saved() {
    let site = Site::with_counter(options()).await;
    fs::create_dir(in_home(&site, "seen.json.new")).unwrap();

    let output = site.command("call counter add 1 --json").output().unwrap();

    assert!(output.status.success());
    assert!(String::from_utf8_lossy(&output.stdout).contains(r#""warning":"cannot save the heights"#));
}

/// Bug 1162.
#[tokio::test]
async fn a_mistyped_resend_does_not_ask_to_be_tried_again() {
    let site = Site::with_counter(options()).await;

    site.expect("resend 0123456789abcdef", 2, "no call named");
    site.expect("resend 0123456789abcdef --dir elsewhere", 2, "there is no network");
}

/// Leaves a call to `0.1.1` waiting for the second subnet, and returns the command that resends it.
async fn leave_a_call_pending(site: &Site) -> String {
    site.json("deploy probe.wasm --name far --subnet 1");
    site.cluster.apply(SubnetId(1), NodeSet::only(NodeIndex(0)), Fault::Kill).unwrap();
    site.cluster.settle();
    let (to, then) = (json!({ "subnet": 1, "tenant": 1, "number": 1 }), hex::encode(probe::script(&[])));
    let ops = json!([{ "Forward": { "to": to, "method": "add", "args": "00", "tag": 0, "then": then } }]);
    let is_pending = |line: &str| site.run(&format!("{line} --timeout 3")).0 == 5;
    let kept = async || {
        is_pending(&format!("call 0.1.1 run {ops}"));
        fs::read_dir(in_home(site, "calls")).unwrap().next()
    };
    let resend = format!("resend {}", eventually("a kept call", kept).await.unwrap().file_name().display());
    eventually("it is accepted", async || is_pending(&resend).then_some(())).await;
    resend
}

/// Bug 825.
#[tokio::test]
async fn a_resend_remembers_that_its_call_was_accepted() {
    let site = Site::with_counter(two_subnets()).await;
    let resend = leave_a_call_pending(&site).await;

    site.suffer(&[0], Fault::Kill);

    assert_eq!(site.run(&format!("{resend} --timeout 3")).0, 5);
}

/// Bug 825. To `tess`, this looks just like the test above, so "pending" must stay true.
#[tokio::test]
async fn a_lost_call_that_reads_as_pending_gets_its_verdict_whatever_is_called_meanwhile() {
    let site = Site::with_counter(two_subnets()).await;
    site.back_up("safe");
    let resend = leave_a_call_pending(&site).await;
    site.restore(&[0], "safe");
    fs::write(site.path(".tess/nodes/0.0/data/do-not-wait-for-subnet-1"), "").unwrap();
    assert_eq!(site.run(&format!("{resend} --timeout 3")).0, 5);
    site.suffer(&[0], Fault::Start);
    fs::remove_file(in_home(&site, "seen.json")).unwrap();

    site.expect("call 0.1.1 add 1", 1, &format!("`tess {resend}`"));

    site.cluster.apply(SubnetId(1), NodeSet::only(NodeIndex(0)), Fault::Start).unwrap();
    site.expect("realign 0", 0, "");
    site.expect(&resend, 0, "");
    site.expect("call 0.1.1 add 1", 0, "");
}

/// Bug 1722.
#[tokio::test]
async fn a_call_is_not_pending_once_a_restore_has_lost_it_and_another_has_its_nonce() {
    let site = Site::with_counter(two_subnets()).await;
    site.back_up("safe");
    let resend = leave_a_call_pending(&site).await;
    site.restore(&[0], "safe");
    fs::write(site.path(".tess/nodes/0.0/data/do-not-wait-for-subnet-1"), "").unwrap();
    site.suffer(&[0], Fault::Start);
    fs::remove_file(in_home(&site, "seen.json")).unwrap();

    let elsewhere = other_desk(&site);
    eventually("another call", async || (elsewhere.run("call 0.1.1 add 1").0 == 0).then_some(())).await;

    assert_eq!(site.run(&resend).0, 4);
    site.suffer(&[0], Fault::Kill);
    assert_eq!(site.run(&format!("{resend} --timeout 3")).0, 4);
}

/// Makes the folder as a restore leaves it: the chain has none of the nonces that its calls took. Returns their names.
fn keep_lost_calls(site: &Site) -> [String; 5] {
    let (user, cell) = (Client::newcomer(owners_key(site)), "0.1.1".parse().unwrap());
    fs::create_dir(in_home(site, "accepted")).unwrap();
    let acceptance = encode(&Acceptance { height: Height(1), time: Time(0), provenance: None });
    let calls = [(1u64, true), (10, false), (100, true), (1000, true), (10_000, true)];
    calls.map(|(amount, is_pending)| {
        let call = user.sign(site.cluster.network().id, cell, "add", &encode(&amount)).unwrap();
        let name = hex::encode(&call.id().0.0[..8]);
        fs::write(in_home(site, &format!("calls/{name}")), call.bytes()).unwrap();
        if is_pending {
            fs::write(in_home(site, &format!("accepted/{name}")), &acceptance).unwrap();
        }
        name
    })
}

/// Bug 1822.
#[tokio::test]
async fn a_resend_gives_earlier_pending_calls_their_lost_nonces() {
    let site = Site::with_counter(options()).await;
    let names = keep_lost_calls(&site);

    eventually("a verdict", async || (site.run(&format!("resend {}", names[3])).0 == 0).then_some(())).await;

    assert_eq!(site.json("read counter count")["value"], 1101);
    // Or a later resend would run it again unasked, after another restore.
    assert!(!in_home(&site, &format!("accepted/{}", names[3])).exists());
}

/// Bugs 1822 and 2044.
#[tokio::test]
async fn a_new_call_neither_takes_a_pending_calls_nonce_nor_sends_that_call() {
    let site = Site::with_counter(options()).await;
    let names = keep_lost_calls(&site);

    site.expect("call counter add 7", 1, &format!("`tess resend {}`", names[0]));
    site.expect(&format!("resend {}", names[0]), 0, "");

    // A call of unknown outcome loses its nonce to the next, which is how a retry runs only once.
    assert_eq!(site.add(20), 21);
    site.expect("call counter add 7", 1, &format!("`tess resend {} --discard`", names[2]));
    site.expect(&format!("resend {} --discard", names[2]), 0, "Discarded");
    assert_eq!(site.add(20), 41);
}

/// Bug 1822. The first try's outcome was unknown, the retry was accepted, and a restore has lost that.
#[tokio::test]
async fn a_resend_does_not_take_the_nonce_of_a_pending_retry() {
    let site = Site::with_counter(options()).await;
    let names = keep_lost_calls(&site);
    let (network, cell) = (site.cluster.network().id, "0.1.1".parse().unwrap());
    let first_try = Client::newcomer(owners_key(&site)).sign(network, cell, "add", &encode(&7u64)).unwrap();
    let name = hex::encode(&first_try.id().0.0[..8]);
    fs::write(in_home(&site, &format!("calls/{name}")), first_try.bytes()).unwrap();

    site.expect(&format!("resend {name}"), 4, &format!("`tess resend {}`", names[0]));

    site.expect(&format!("resend {}", names[0]), 0, "");
    assert_eq!(site.add(0), 1);
}
