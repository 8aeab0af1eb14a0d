//! Parts of a map, as `tess read`, the bridge and the Rust client give them.

use listings::ROWS;
use tess_client::{Client, Keys};

use super::*;
use crate::net::key;

impl Shop {
    /// Its cell `listings` has five shows, whose prices are their places in the map.
    pub(super) async fn with_listings() -> Self {
        Self::with_listings_on(Options { nodes: 1, ..options() }).await
    }

    pub(super) async fn with_listings_on(options: Options) -> Self {
        let shop = Self::on(Site::with_counter(options).await);
        fs::write(shop.site.path("listings.wasm"), module("testing/cells/listings")).unwrap();
        shop.site.json("deploy listings.wasm");
        let shows = json!([
            [["Leeds", 9, "Matinee"], 1],
            [["York", -1, { "Evening": true }], 2],
            [["York", 5, "Matinee"], 3],
            [["York", 5, { "Late": [null] }], 4],
            [["Yorkshire", 0, "Matinee"], 5],
        ]);
        shop.site.json(&format!("call listings list {shows}"));
        shop
    }
}

fn prices(mut answer: Value) -> Vec<u64> {
    answer["value"].take().as_array().unwrap().iter().map(|entry| entry[1].as_u64().unwrap()).collect()
}

#[tokio::test]
async fn tess_and_the_bridge_read_a_map_by_a_prefix_backwards_and_up_to_a_limit() {
    let shop = Shop::with_listings().await;
    let _bridge = shop.bridge();
    let ask = |mut bounds: Value| {
        (bounds["cell"], bounds["item"]) = ("listings".into(), "shows".into());
        shop.post("/read", bounds)
    };

    for (flags, bounds, expected) in [
        ("--prefix York", json!({ "prefix": "York" }), &[2, 3, 4][..]),
        (
            r#"--prefix ["York",5] --reverse"#,
            json!({ "prefix": { "city": "York", "day": 5 }, "reverse": true }),
            &[4, 3],
        ),
        ("--reverse --limit 2", json!({ "reverse": true, "limit": 2 }), &[5, 4]),
        (
            r#"--prefix York --from ["York",0] --limit 1"#,
            json!({ "prefix": ["York"], "from": ["York", 0], "limit": 1 }),
            &[3],
        ),
        ("--from M --to Yorkshire", json!({ "from": "M", "to": "Yorkshire" }), &[2, 3, 4]),
        ("--from Z --to A --reverse", json!({ "from": "Z", "to": "A", "reverse": true }), &[]),
        ("--limit 0", json!({ "limit": 0 }), &[]),
    ] {
        assert_eq!(prices(shop.site.json(&format!("read listings shows {flags}"))), expected, "{flags}");
        assert_eq!(prices(ask(bounds).1), expected, "{flags}");
    }
    for (bounds, words) in [
        (json!({ "prefix": { "day": 5 } }), "no field `day`"),
        (json!({ "prefix": ["York", 5, "Matinee", 1] }), "not the start of a key"),
        (json!({ "prefix": null }), "not the start of a key"),
        (json!({ "limit": -1 }), "expected u32"),
        (json!({ "limit": 1, "key": ["York", 5, "Matinee"] }), "need a map, and no key"),
    ] {
        let (status, answer) = ask(bounds);
        assert!(status == 400 && answer["error"].as_str().unwrap().contains(words), "{status} {answer}");
    }
    shop.site.expect("read listings rows --prefix 1", 1, "Use `from` and `to`");
}

/// Bug 4788.
#[tokio::test]
async fn a_bound_with_a_slip_in_its_json_is_not_taken_for_a_city() {
    let shop = Shop::with_listings().await;
    let read = |bound: &str| format!("read listings shows --prefix {bound}");

    for bound in [r#"["York",5.0]"#, r#"["York",5,]"#, "[York,5]", r#"{"town":"York"}"#] {
        shop.site.expect(&read(bound), 1, "is not the start of a key");
    }
    assert_eq!(prices(shop.site.json(&read("\u{feff}[\"York\",5]"))), [3, 4]);
    assert_eq!(shop.site.json(&read(r#"["[York]"]"#))["value"], json!([]));
}

#[tokio::test]
async fn limits_and_directions_hold_across_pages() {
    let shop = Shop::with_listings().await;
    let filled = shop.site.json("call listings fill 0 1000 500");
    let (cell, reader) = (filled["cell"].as_str().unwrap().parse().unwrap(), Client::new(key(0)));
    reader.see(SubnetId(0), tess_protocol::Height(filled["height"].as_u64().unwrap()));
    let [start, end] = [10, 990].map(|number| ROWS.key(&number));

    let wanted = [Keys::Last(&start, &end, 700), Keys::Last(&start, &end, 3), Keys::First(&start, &end, 400)];
    let reading = shop.site.pool().read_cell(&reader, cell, &wanted).await.unwrap();

    let numbers = (290..990).rev().chain((987..990).rev()).chain(10..410);
    assert!(reading.entries.iter().map(|(key, _)| key.to_vec()).eq(numbers.map(|number| ROWS.key(&number))));
}
