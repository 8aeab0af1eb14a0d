//! A large map gains a field through `tess deploy`, while it is being written.

use std::collections::BTreeMap;
use std::fs;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures_util::future::try_join_all;
use serde_json::json;
use tess_client::{Client, ConnectionPool, Keys};
use tess_cluster::{Fault, Options};
use tess_crypto::SecretKey;
use tess_protocol::migration::Migration;
use tess_protocol::{CellId, Height, Verdict, decode, encode};

use crate::net::{eventually, module};
use crate::site::{Leashed, Site, options};

const PAYERS: u64 = 100;

/// Returns the cell `orders`, once it has all its rows.
pub(crate) async fn deploy_orders(site: &Site, rows: u64) -> CellId {
    for release in ["v1", "v2"] {
        fs::write(site.path(&format!("{release}.wasm")), module(&format!("testing/cells/orders-{release}")))
            .unwrap();
    }
    let cell = site.json(&format!("deploy v1.wasm --name orders --init {rows}"))["cell"].take();
    let last = async || site.json(&format!("read orders orders {}", rows - 1))["value"].as_object().map(drop);
    eventually("the last row", last).await;
    cell.as_str().unwrap().parse().unwrap()
}

/// Pays for orders all over the map that no other payer touches, and checks each reply. Returns what it paid, and the last height.
async fn pay(
    pool: ConnectionPool,
    cell: CellId,
    payer: u64,
    rows: u64,
    is_done: Arc<AtomicBool>,
) -> (BTreeMap<u64, u64>, Height) {
    let client = Client::newcomer(SecretKey::from_seed([payer as u8; 32]));
    let mut paid = BTreeMap::new();
    for turn in (0..).take_while(|_| !is_done.load(Ordering::Relaxed)) {
        let number = (turn % 40 + payer) * 7_919 % (rows / PAYERS) * PAYERS + payer;
        let receipt = pool.call(&client, cell, "pay", &encode(&(number, 1u64))).await.unwrap();
        assert_eq!(
            receipt.verdict,
            Verdict::Replied(encode(paid.entry(number).and_modify(|it| *it += 1).or_insert(1u64)))
        );
    }
    (paid, client.seen(cell.subnet))
}

/// Once a fifth is copied, `tess` and a node are killed. That node comes back empty, and another is restarted later.
async fn rows_gain_a_field_under_load(rows: u64) {
    let site = Site::with_counter(options()).await;
    let (cell, pool, is_done) = (deploy_orders(&site, rows).await, site.pool(), Arc::<AtomicBool>::default());
    let reader = Client::newcomer(SecretKey::from_seed([255; 32]));
    let manager = pool.manager(&reader, cell.subnet, cell.tenant);
    let payers = Vec::from_iter(
        (0..PAYERS).map(|payer| tokio::spawn(pay(pool.clone(), cell, payer, rows, is_done.clone()))),
    );

    let deploy = Leashed::spawn(&mut site.command("deploy v2.wasm --name orders"));
    while !matches!(manager.migration(cell.number).await, Ok(Some(Migration::Copying { rows: done, .. })) if done > rows / 5)
    {
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    drop(deploy);
    site.suffer(&[1], Fault::Wipe);
    site.json("deploy v2.wasm --name orders");
    site.suffer(&[2], Fault::Kill);
    site.suffer(&[2], Fault::Start);
    eventually("the old copy to go", async || {
        manager.migration(cell.number).await.ok()?.is_none().then_some(())
    })
    .await;
    is_done.store(true, Ordering::Relaxed);

    let payers = try_join_all(payers).await.unwrap();
    let paid = BTreeMap::from_iter(payers.iter().flat_map(|(paid, _)| paid.clone()));
    payers.iter().for_each(|(_, height)| _ = reader.see(cell.subnet, *height));
    let (mut cursor, mut next) = (pool.cursor(&reader, cell, &[Keys::Prefix(&[])]).await.unwrap(), 0u64);
    while let entries @ [_, ..] = &cursor.next(10_000).await.unwrap().entries[..] {
        for (key, value) in entries {
            assert_eq!(key[..], [b"orders@2/", &next.to_be_bytes()[..]].concat());
            assert_eq!(decode(value), Ok((*paid.get(&next).unwrap_or(&0), (next % 365) as u16, [next; 8])));
            next += 1;
        }
    }
    assert!(next == rows && paid.len() as u64 > PAYERS);
    assert_eq!(site.json("read orders orders 366")["value"]["due_day"], json!(1));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_large_map_gains_a_field_under_load_while_tess_and_nodes_are_killed() {
    rows_gain_a_field_under_load(150_000).await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "it takes a minute, and 4 GB"]
async fn a_million_rows_gain_a_field_under_load_while_tess_and_nodes_are_killed() {
    rows_gain_a_field_under_load(1_000_000).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_migration_can_be_cancelled_and_may_outlast_the_timeout() {
    let site = Site::with_counter(Options { rtt: Duration::from_millis(60), ..options() }).await;
    let cell = deploy_orders(&site, 300_000).await;
    let manager =
        site.pool().manager(&Client::newcomer(SecretKey::from_seed([1; 32])), cell.subnet, cell.tenant);
    let deploy = Leashed::spawn(&mut site.command("deploy v2.wasm --name orders"));
    eventually("the copying", async || manager.migration(cell.number).await.ok()?).await;
    // Bug 371.
    assert_eq!(site.add(1), 1);
    drop(deploy);

    site.expect("deploy probe.wasm --name orders", 1, "is being upgraded to another module");
    site.expect("cancel-upgrade orders", 0, "goes on as it was");
    site.expect("cancel-upgrade orders", 1, "no upgrade of orders is under way");
    site.expect("logs orders", 0, "the upgrade was cancelled");

    site.expect("deploy v2.wasm --name orders --timeout 5", 0, "rows converted");
    assert_eq!(site.json("read orders orders 366")["value"]["due_day"], json!(1));
}
