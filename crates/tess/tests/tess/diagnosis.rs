//! `tess usage`, `tess top` and `tess trace`.

use futures_util::future::join_all;
use probe::{Message, Op, script};
use serde_json::json;
use tess_client::{Client, ConnectionPool};
use tess_cluster::{Fault, Options};
use tess_crypto::SecretKey;
use tess_protocol::api::ReadAt;
use tess_protocol::keys::KeyRange;
use tess_protocol::usage::Statement;
use tess_protocol::{CellId, TenantId, decode};

use crate::net::{SUBNET, eventually, node};
use crate::site::{Site, options};

/// Bug 370.
#[tokio::test(flavor = "multi_thread")]
async fn top_names_the_tenant_that_uses_most_gas_though_another_runs_more_messages() {
    let site = Site::with_counter(options()).await;
    site.expect(&format!("admit 2 --name reports --owner {}", site.whoami()), 0, "Tenant 2");
    site.json("deploy probe.wasm --name hog --tenant 2");
    let calls = |pool: ConnectionPool, cell: &str, op: Op, at_once: usize| {
        let (cell, args): (CellId, _) = (cell.parse().unwrap(), script(&[op]));
        tokio::spawn(async move {
            let client = Client::newcomer(SecretKey::from_seed([7; 32]));
            loop {
                join_all((0..at_once).map(|_| pool.call(&client, cell, "run", &args))).await;
            }
        })
    };
    let load =
        [calls(site.pool(), "0.1.1", Op::Add(1), 48), calls(site.pool(), "0.2.1", Op::Burn(15_000_000), 1)];

    let has_run = async || (site.json("usage --tenant 2")["messages"].as_u64() > Some(15)).then_some(());
    eventually("a dozen costly calls", has_run).await;
    let (top, usage) = (site.lines("top"), site.lines("usage --all"));
    site.expect("top", 0, "0.2.1 hog");
    load.iter().for_each(|it| it.abort());

    assert!(usage[1]["messages"].as_u64() > usage[2]["messages"].as_u64().map(|it| 3 * it), "{usage:?}");
    assert_eq!([&top[0]["name"], &top[0]["cells"][0]["name"], &top[1]["name"]], ["reports", "hog", "test"]);
}

#[tokio::test]
async fn all_nodes_give_one_bill_even_one_that_was_wiped() {
    let site = Site::with_counter(options()).await;
    let before = site.json("usage");
    (1..=3).for_each(|sum| assert_eq!(site.add(1), sum));
    site.suffer(&[3], Fault::Wipe);
    site.add(1);

    let (bill, pool) = (site.json("usage"), site.pool());
    let rise = |figure: &str| bill[figure].as_u64().unwrap() - before[figure].as_u64().unwrap();
    assert!(rise("messages") == 4 && rise("calls") >= 4 && bill["quotas"]["cells"]["used"] == 1, "{bill}");
    let at = ReadAt::Newest { min: pool.newest_certificate(SUBNET).await.unwrap().header.height };
    for index in 0..4 {
        let read = || pool.query_from(node(index), at, vec![KeyRange::only(Statement::key(TenantId(1)))]);
        let reading = eventually("the node's statement", async || read().await.ok()).await;
        let totals = decode::<Statement>(&reading.pages[0].entries[0].1).unwrap().totals;
        assert_eq!(
            json!([totals.gas.to_string(), totals.call_bytes]),
            json!([bill["gas"], bill["call_bytes"]])
        );
    }
    site.expect("usage --tenant 9", 1, "there is no tenant 9");
}

#[tokio::test]
async fn trace_follows_a_refused_call_to_the_line_that_panicked_on_another_subnet() {
    let site = Site::with_counter(Options { subnets: 2, nodes: 1, ..options() }).await;
    site.json("deploy probe.wasm --name back --subnet 1");
    let back = tess_cell::CellId { subnet: 1, tenant: 1, number: 1 };
    let forwarding = |op| hex::encode(script(&[Op::Forward(Message::run(back, &[op], 0))]));

    let refused = site.expect(
        &format!("--json call counter run --hex {}", forwarding(Op::Panic("no such\x1b lot".into()))),
        3,
        "",
    );
    let call =
        serde_json::from_str::<serde_json::Value>(&refused).unwrap()["call"].as_str().unwrap().to_owned();

    assert!(!refused.contains("lib.rs"));
    let said = site.expect(&format!("trace {call} --key stranger.key"), 0, "0.1.1 > 1.1.1 call:run failed");
    assert!(said.contains("probe/src/lib.rs:") && said.contains("no such\u{fffd} lot"), "{said}");
    assert!(said.lines().nth(1).unwrap().contains("was told that its call to 1.1.1 failed"), "{said}");

    let traced = site.lines(&format!("call counter run --trace --hex {}", forwarding(Op::Burn(3_000_000))));
    assert_eq!(Vec::from_iter(traced[1..].iter().map(|step| &step["cell"])), ["0.1.1", "1.1.1", "0.1.1"]);
    assert!(traced[2]["gas"].as_u64() > Some(2_000_000) && traced[3]["gas"].as_u64() < Some(1_000_000));
    assert_eq!(Vec::from_iter(site.lines("trace").iter().map(|line| &line["call"])), [&call]);
    site.expect("call counter add 1 --trace --key stranger.key", 1, "the call was not sent");
    site.expect("trace 5f0c", 1, "64 hex digits");
    site.expect(&format!("trace {}", "0".repeat(64)), 0, "No step of that call is recorded");
}
