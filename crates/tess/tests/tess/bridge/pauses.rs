//! `tess pause`, and `tess deploy` of a cell that always has calls in flight.

use std::sync::atomic::AtomicBool;

use futures_util::future::join_all;
use tess_crypto::Hash;
use tess_protocol::keys::KeyRange;
use tess_protocol::usage::Statement;
use tess_protocol::{CellId, TenantId, Verdict, decode, encode};

use super::outboxes::Hook;
use super::*;
use crate::exports::two_subnets;
use crate::net::user;

/// Builds `relay-1.wasm` and `relay-2.wasm`, which differ in their answer handler's context. Returns the cells `near` and `far` of the first.
fn relays(site: &Site) -> [CellId; 2] {
    site.json("new relay");
    for (release, context) in [(1, "u32"), (2, "u64")] {
        let source = format!(
            "#![no_std] use tess_cell::prelude::*;
            #[call] fn echo() {{}}
            #[call] fn relay(to: CellId) -> Step<u8> {{ echo::call(to).forward(relayed::with(&{release})) }}
            #[answer] fn relayed(release: {context}, _answer: Answer<()>) -> u8 {{ release as u8 }}"
        );
        fs::write(site.path("relay/src/lib.rs"), source).unwrap();
        site.json(&format!("build relay --out relay-{release}.wasm"));
    }
    [("near", 0), ("far", 1)].map(|(name, subnet)| {
        site.json(&format!("deploy relay-1.wasm --name {name} --subnet {subnet}"))["cell"]
            .as_str()
            .unwrap()
            .parse()
            .unwrap()
    })
}

#[tokio::test(flavor = "multi_thread")]
async fn cells_that_always_await_answers_are_upgraded_and_no_call_fails() {
    for flag in ["", " --all"] {
        let site = Site::with_counter(Options { rtt: Duration::from_millis(20), ..two_subnets() }).await;
        let ([near, far], pool, is_over) = (relays(&site), site.pool(), Arc::new(AtomicBool::new(false)));
        let keep_busy = |number: u32| {
            let (pool, is_over, [from, to]) = (
                pool.clone(),
                is_over.clone(),
                if number.is_multiple_of(2) { [near, far] } else { [far, near] },
            );
            tokio::spawn(async move {
                let (client, mut releases) = (user(number), Vec::new());
                tokio::time::sleep(Duration::from_millis(u64::from(number) * 17)).await;
                while !is_over.load(Ordering::Relaxed) || from == near && releases.last() != Some(&2) {
                    let verdict = pool.call(&client, from, "relay", &encode(&to)).await.unwrap().verdict;
                    let Verdict::Replied(reply) = verdict else { panic!("{verdict:?}") };
                    releases.extend(reply);
                }
                releases
            })
        };
        let callers = Vec::from_iter((0..24).map(keep_busy));
        site.json(&format!("call near relay {}", json!([1, 1, far.number])));

        let [from, module] =
            [1, 2].map(|it| Hash::of(&fs::read(site.path(&format!("relay-{it}.wasm"))).unwrap()));
        site.json("deploy relay-2.wasm --name spare");
        let upgrade = encode(&(from, [0u8; 2], near.number, module, Vec::<u8>::new()));
        let check = format!("call 0.1.0 check_upgrade --hex {}", hex::encode(upgrade));
        eventually("a refusal", async || site.run(&check).1.find("await answers")).await;

        site.expect(&format!("deploy relay-2.wasm --name near{flag}"), 0, "clients' calls are paused");

        is_over.store(true, Ordering::Relaxed);
        assert!(join_all(callers).await.into_iter().all(|releases| releases.unwrap().is_sorted()));
        let release = site.json(&format!("call far relay {}", json!([0, 1, near.number])))["value"].take();
        assert_eq!(release, if flag.is_empty() { 1 } else { 2 });
    }
}

#[tokio::test]
async fn a_deploy_says_what_it_waits_for_and_leaves_no_pause_whether_it_gives_up_or_is_killed() {
    let shop = Shop::on(Site::with_counter(two_subnets()).await);
    let (site, [near, far]) = (&shop.site, relays(&shop.site));
    shop.far_subnet_suffers(Fault::Kill);
    site.expect(
        &format!("call {near} relay {} --timeout 3 --key ann.key", json!([1, 1, far.number])),
        5,
        "pending",
    );
    let echo = |seconds| site.run(&format!("call {near} echo --timeout {seconds} --key bob.key"));

    site.expect(
        &format!("deploy relay-2.wasm --name {near} --timeout 4"),
        3,
        "still awaits 1 answer from subnet 1",
    );
    assert_eq!(echo(5).0, 0);

    let deploy = Leashed::spawn(&mut site.command(&format!("deploy relay-2.wasm --name {near}")));
    eventually("the pause", async || echo(2).1.find("has paused it")).await;
    drop(deploy);
    site.json(&format!("call {near} echo --key cat.key"));
}

#[tokio::test]
async fn a_pause_outlasts_a_restore_holds_up_an_acknowledgement_and_stays_behind_in_a_move() {
    let shop = Shop::new(1).await;
    let hook = Hook::of(&shop);
    shop.site.json("call shop place ann 500 --key .tess/bridge.key");
    shop.site.json("pause shop");
    shop.site.back_up("safe");
    shop.site.restore(&[0], "safe");
    shop.site.suffer(&[0], Fault::Start);
    fs::remove_dir_all(shop.site.path(".tess/client")).unwrap();
    shop.say_the_outbox_is_new();
    let bridge = shop.bridge();

    hook.next().answer(200);
    shop.site.expect("call shop place bob 1 --timeout 3", 4, "send it again later");
    assert_eq!(shop.read("shop/orders/1"), "Unpaid");
    shop.site.expect("realign 0", 0, "");
    shop.site.json("pause shop --end");
    shop.settle().await;
    assert!(hook.0.try_recv().is_err());

    shop.site.json("pause counter");
    drop(bridge);
    shop.moved().await.site.add(1);
}

#[tokio::test]
async fn a_paused_call_takes_no_room_in_a_block() {
    let site = Site::with_counter(options()).await;
    let (pool, subnet) = (site.pool(), SubnetId(0));
    let calls = async || {
        let client = user(0);
        client.see(subnet, pool.newest_certificate(subnet).await.unwrap().header.height);
        let row = vec![KeyRange::only(Statement::key(TenantId(1)))];
        let reading = pool.read(Some(&client), subnet, row).await.unwrap();
        decode::<Statement>(&reading.pages[0].entries[0].1).unwrap().totals.calls
    };
    site.json("pause counter");
    let before = calls().await;

    site.expect("call counter add 1 --timeout 3", 4, "send it again later");

    assert_eq!(calls().await, before);
}
