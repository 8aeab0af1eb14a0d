//! This release imports older ones' exports, and goes on with their bridges' stores.

use std::fs;
use std::process::Command;

use anyhow::ensure;
use serde_json::Value;
use tempfile::TempDir;
use tess_cluster::Binary;
use tess_old_data::{Operators, Posts, Shop, Up, archive, run};

use crate::unpacked::eventually;

async fn import(version: u16, bridge_flags: &[&str]) {
    let dir = TempDir::new().unwrap();
    let (path, tess) = (
        |name| dir.path().join(name),
        Operators { tess: Binary::Tess.build().unwrap(), root: dir.path().into() },
    );
    run(Command::new("tar").arg("-xoJf").arg(archive(&format!("moved-{version}"))).arg("-C").arg(dir.path()))
        .unwrap();
    let (answers, mut posts): ([Value; 3], Posts) =
        serde_json::from_slice(&fs::read(path("expected.json")).unwrap()).unwrap();
    let _up = Up::start(&mut tess.command("up --nodes 1")).unwrap();
    run(Command::new("cp").arg("-a").args(["bridge.key", "client", "network"].map(path))).unwrap();

    tess.run("import shop.export").unwrap();
    let shop = Shop::open(&tess, bridge_flags, u64::MAX).unwrap();

    for (customer, first) in ["ann", "bob", "cy"].into_iter().zip(answers) {
        assert_eq!(eventually(async || shop.order(customer)).await, first);
    }
    assert_eq!(eventually(async || shop.order("dee")).await["value"], 4);
    eventually(async || {
        let orders = tess.run("read shop orders")?;
        ensure!(orders.matches("Paid").count() == 4, "{orders}");
        Ok(())
    })
    .await;
    let mut again = shop.posts();
    again.retain(|_, charge| charge["customer"] != "dee");
    posts.retain(|_, charge| charge["customer"] == "cy");
    assert_eq!(
        (again.len(), again),
        (1, posts),
        "only the open entry is posted again, and under its first key"
    );
}

#[tokio::test]
async fn an_export_and_a_bridge_of_version_17_keep_every_answer_and_charge_nobody_twice() {
    import(17, &[]).await;
}

#[tokio::test]
async fn an_export_and_a_bridge_of_version_18_keep_every_answer_and_charge_nobody_twice() {
    import(18, &[]).await;
}

#[tokio::test]
async fn an_export_and_a_bridge_of_version_19_keep_every_answer_and_charge_nobody_twice() {
    import(19, &[]).await;
}

#[tokio::test]
async fn an_export_and_a_bridge_of_version_16_keep_every_answer_and_charge_nobody_twice() {
    import(16, &[]).await;
}

/// Its exports have no nonces, so the manual asks for that flag.
#[tokio::test]
async fn an_export_and_a_bridge_of_version_15_keep_every_answer_and_charge_nobody_twice() {
    import(15, &["--forget-lost-keys"]).await;
}
