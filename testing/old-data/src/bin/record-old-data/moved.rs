//! Has an old release's bridge take three orders, kills it while one is unpaid, and exports its tenant.

use std::fs;
use std::time::Duration;

use anyhow::Result;
use serde_json::json;
use tempfile::TempDir;
use tess_old_data::{Operators, Shop, Up};
use tokio::time::{sleep, timeout};

use crate::Release;
use crate::network::TIMEOUT;

pub(crate) async fn record(release: &Release) -> Result<()> {
    let (work, out) = (TempDir::new()?, TempDir::new()?);
    let tess = Operators { tess: release.folder.join("tess"), root: work.path().into() };
    let _up = Up::start(&mut tess.command("up --nodes 1"))?;
    fs::write(work.path().join("shop.wasm"), release.module("checkout")?)?;
    let key = tess.run("whoami --key network/bridge.key")?;
    tess.run(&format!("deploy shop.wasm --init {}", key.trim()))?;

    let shop = Shop::open(&tess, &[], 2)?;
    let answers = [shop.order("ann")?, shop.order("bob")?, shop.order("cy")?];
    let two_are_paid = async {
        while shop.posts().len() < 3 || tess.run("read shop orders")?.matches("Paid").count() < 2 {
            sleep(Duration::from_millis(100)).await;
        }
        anyhow::Ok(())
    };
    timeout(TIMEOUT, two_are_paid).await??;
    fs::write(out.path().join("expected.json"), json!([answers, shop.posts()]).to_string())?;
    shop.bridge.kill()?;

    tess.run("export shop.export")?;
    for (from, name) in [(".", "shop.export"), ("network", "bridge.key"), ("network", "client")] {
        fs::rename(work.path().join(from).join(name), out.path().join(name))?;
    }
    release.pack("moved", out.path())
}
