//! An index that is half built when its tenant is backed up and exported.

use super::*;

const ROWS: u64 = 14_000;

async fn assert_becomes_whole(shop: &Shop) {
    let count = async || shop.site.run("query scores count").1.lines().next()?.parse::<u64>().ok();
    assert_eq!(eventually("the index", count).await, ROWS);
    let best = shop.site.json("read scores by_score --reverse --limit 1")["value"].take();
    assert_eq!(best, json!([[{ "value": ROWS, "key": 0 }, null]]));
}

#[tokio::test]
async fn a_build_that_lacks_storage_goes_on_after_a_restore_and_after_a_move() {
    let shop = Shop::new(1).await;
    shop.site.json("new scores");
    let deploy = |index: &str, more: &str| {
        let source = format!(
            r#"#![no_std] use tess_cell::prelude::*;
            #[stored({index})] const SCORES: Map<u64, u64> = Map::new("scores");
            #[call] fn fill(from: u64) {{ (from..from + 2_000).for_each(|key| SCORES.insert(&key, &({ROWS} - key))) }} {more}"#
        );
        fs::write(shop.site.path("scores/src/lib.rs"), source).unwrap();
        shop.site.json("deploy scores");
    };
    deploy("", "");
    (0..ROWS).step_by(2_000).for_each(|from| drop(shop.site.json(&format!("call scores fill {from}"))));
    shop.site.json("admit 1 --storage-mib 1");
    deploy(
        "index(BY_SCORE, self: u64)",
        "#[upgrade] fn on_every_upgrade() { BY_SCORE.build() } #[query] fn count() -> u64 { BY_SCORE.iter().count() as u64 }",
    );
    eventually("a deferred timer", async || shop.site.run("logs scores").1.find("storage")).await;
    shop.site.expect("query scores count", 3, "is not ready");
    shop.site.back_up("safe");
    shop.site.json("admit 1 --storage-mib 100");
    assert_becomes_whole(&shop).await;

    shop.site.restore(&[0], "safe");
    shop.site.suffer(&[0], Fault::Start);
    fs::remove_dir_all(shop.site.path(".tess/client")).unwrap();
    shop.site.expect("query scores count", 3, "is not ready");
    drop(shop.bridge());

    assert_becomes_whole(&shop.moved().await).await;
}
