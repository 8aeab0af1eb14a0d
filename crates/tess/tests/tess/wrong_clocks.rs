//! Bugs 3000 and 3001. A subnet is restored with clocks that read earlier than they did in the time that it has lost.

use std::fs;
use std::os::unix::fs::FileExt;
use std::process::Command;
use std::time::{Duration, Instant, UNIX_EPOCH};

use serde_json::{Value, json};
use tempfile::TempDir;
use tess_cluster::{Fault, Options};

use crate::bridge::Shop;
use crate::exports::two_subnets;
use crate::net::{TESS, eventually};
use crate::site::Site;

/// Longer than a restore takes, so that the restored chain has blocks at the lost ones' dates.
const LEAD: Duration = Duration::from_secs(8);

/// Adds the seconds that the file `LEAD` holds to the wall clock.
const SHIM: &str = r#"
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <time.h>
int clock_gettime(clockid_t clock, struct timespec *time) {
    static int (*real)(clockid_t, struct timespec *);
    static volatile unsigned char *seconds;
    if (!real) {
        seconds = mmap(0, 1, PROT_READ, MAP_SHARED, open(LEAD, O_RDONLY), 0);
        real = dlsym(RTLD_NEXT, "clock_gettime");
    }
    int result = real(clock, time);
    if (clock == CLOCK_REALTIME) time->tv_sec += *seconds;
    return result;
}"#;

/// The clocks of all nodes.
struct Clocks(TempDir);

impl Clocks {
    /// With options for two subnets of one node, which read these clocks.
    fn new() -> (Self, Options) {
        let dir = tempfile::tempdir().unwrap();
        fs::write(dir.path().join("lead"), [0]).unwrap();
        // Another process writes the launcher, so that no child of ours can be holding it open when it is run.
        let install = r#"printf %s "$2" | cc -shared -fPIC -x c -DLEAD="\"$PWD/lead\"" -o clock.so - -ldl &&
            printf '#!/bin/sh\nLD_PRELOAD="%s" exec "%s" "$@"\n' "$PWD/clock.so" "$1" >tess && chmod +x tess"#;
        let installed = Command::new("sh").current_dir(&dir).args(["-c", install, "sh", TESS, SHIM]).status();
        assert!(installed.unwrap().success());
        let options = Options { binary: dir.path().join("tess"), nodes: 1, ..two_subnets() };
        (Self(dir), options)
    }

    fn set(&self, lead: Duration) {
        let file = fs::OpenOptions::new().write(true).open(self.0.path().join("lead")).unwrap();
        file.write_at(&[lead.as_secs() as u8], 0).unwrap();
    }

    /// Returns once subnet 0's blocks are dated ahead.
    async fn run_fast(&self, site: &Site) {
        self.set(LEAD);
        let is_ahead = || {
            let now = UNIX_EPOCH.elapsed().unwrap();
            site.json("call counter add 0")["time_us"].as_u64() > Some((now + LEAD / 2).as_micros() as u64)
        };
        eventually("a fast block time", async || is_ahead().then_some(())).await;
    }

    /// Restores subnet 0, with the right time.
    fn restore(&self, site: &Site) {
        site.restore(&[0], "safe");
        self.set(Duration::ZERO);
        site.suffer(&[0], Fault::Start);
    }
}

#[tokio::test]
async fn a_bridge_repeats_no_lost_verdict_though_the_new_chain_has_blocks_of_its_date() {
    let (clocks, options) = Clocks::new();
    let shop = Shop::on(Site::with_counter(options).await);
    let bridge = shop.bridge();
    let saved = shop.repeat_until(200, "counter/add", "saved", "[1]").await;
    shop.site.back_up("safe");
    clocks.run_fast(&shop.site).await;
    let lost = shop.repeat_until(200, "counter/add", "lost", "[10]").await;
    drop(bridge);

    clocks.restore(&shop.site);
    // The chain is most likely still short of that block, in height and in time.
    let bridge = shop.bridge();
    shop.repeat_until(502, "counter/add", "lost", "[10]").await;
    drop(bridge);
    let is_past = |now: Value| ["height", "time_us"].iter().all(|it| now[it].as_u64() > lost[it].as_u64());
    eventually("the lost block's place", async || {
        is_past(shop.site.json("call counter add 0")).then_some(())
    })
    .await;

    let check = |shop: &Shop| {
        let _bridge = shop.bridge();
        assert_eq!(shop.call("counter/add", "lost", "[10]").0, 502);
        assert_eq!(shop.call("counter/add", "saved", "[1]"), (200, saved.clone()));
    };
    check(&shop);
    check(&shop.moved().await);
}

/// Bug 4721. The store could be a copy that lacks lost calls, so it needs its owner's word, as it does after any other restore.
#[tokio::test]
async fn a_bridge_that_was_stopped_knows_of_the_restore_though_the_new_chain_has_passed_its_last_block() {
    let (clocks, options) = Clocks::new();
    let shop = Shop::on(Site::with_counter(options).await);
    let basket = |pence: u64| json!(["ann", "basket", pence]).to_string();
    let bridge = shop.bridge();
    shop.repeat_until(200, "shop/check_out", "saved", &basket(500)).await;
    shop.settle().await;
    drop(bridge);
    shop.site.back_up("safe");
    clocks.run_fast(&shop.site).await;
    (0..20).for_each(|_| _ = shop.site.add(0));
    let bridge = shop.bridge();
    let last = shop.repeat_until(409, "shop/check_out", "refused", &basket(600)).await;
    drop(bridge);

    clocks.restore(&shop.site);
    shop.site.forget_heights();
    let is_past = |now: Value| ["height", "time_us"].iter().all(|it| now[it].as_u64() > last[it].as_u64());
    eventually("the lost block's place", async || {
        is_past(shop.site.json("call counter add 0")).then_some(())
    })
    .await;

    let _bridge = shop.bridge();
    assert_eq!(shop.call("shop/place", "new", r#"["bob", 500]"#).0, 502);
}

#[tokio::test]
async fn realign_delivers_a_message_that_is_dated_before_the_last_lost_one() {
    let (clocks, options) = Clocks::new();
    let site = Site::with_counter(options).await;
    site.json("deploy probe.wasm --name far --subnet 1");
    let add_far = |amount: u64| {
        let (to, args) =
            (json!({ "subnet": 1, "tenant": 1, "number": 1 }), hex::encode(amount.to_le_bytes()));
        let ops = json!([{ "Send": { "to": to, "method": "add", "args": args, "tag": 0, "then": "" } }]);
        site.json(&format!("call counter run {ops}"));
    };
    let far_reaches = async |sum: u64| {
        let far = || site.json("call 1.1.1 add 0")["value"].as_u64().filter(|far| *far >= sum);
        eventually("the message", async || far()).await
    };
    site.back_up("safe");
    clocks.run_fast(&site).await;
    // Lost messages follow each other without a pause, up to and past the dates that the restored chain will begin with.
    let began = Instant::now();
    while began.elapsed() < LEAD {
        add_far(0);
    }
    add_far(1);
    far_reaches(1).await;

    clocks.restore(&site);
    // Or the call would wait for the lost heights, and so for their dates.
    for home in fs::read_dir(site.path(".tess/client")).unwrap() {
        _ = fs::remove_file(home.unwrap().path().join("seen.json"));
    }
    add_far(10);
    site.expect("realign 0", 0, "now line up");
    add_far(100);

    assert_eq!(far_reaches(100).await, 111);
}
