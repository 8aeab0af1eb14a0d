//! Queries on a real subnet, through `tess query`, the bridge and the Rust client.

use std::process::Stdio;

use listings::{Day, Read, Show, Slot};
use tess_client::{Client, ConnectionPool};
use tess_cluster::{Binary, Lie};
use tess_protocol::{CellId, Verdict, decode, encode};
use tess_query::{Querier, Query, Watch};

use super::*;
use crate::net::{TIMEOUT, key};

pub(super) struct User {
    pub(super) pool: ConnectionPool,
    pub(super) client: Client,
    cell: CellId,
    querier: Querier,
}

impl User {
    pub(super) fn of(shop: &Shop) -> Self {
        let read = shop.site.json("read listings rows 0");
        let (cell, client) = (read["cell"].as_str().unwrap().parse().unwrap(), Client::new(key(0)));
        client.see(SubnetId(0), tess_protocol::Height(read["height"].as_u64().unwrap()));
        Self { pool: shop.site.pool(), client, cell, querier: Querier::default() }
    }

    pub(super) async fn call(&self, method: &str, args: &impl borsh::BorshSerialize) -> Verdict {
        self.pool.call(&self.client, self.cell, method, &encode(args)).await.unwrap().verdict
    }

    pub(super) fn query(&self, method: &str, args: &impl borsh::BorshSerialize) -> Query {
        Query { cell: self.cell, method: method.into(), args: encode(args) }
    }

    /// Asserts that a call gets the same verdict, and returns the query's rounds.
    async fn compare(&self, method: &str, args: &impl borsh::BorshSerialize) -> u32 {
        let answer = self.querier.query(&self.pool, &self.client, &self.query(method, args)).await.unwrap();
        assert!(!matches!(answer.verdict, Verdict::Failed(_)), "{answer:?}");
        assert_eq!(answer.verdict, self.call(method, args).await);
        answer.rounds
    }

    async fn list(&self, days: std::ops::Range<i16>, is_on: bool) {
        let show = |day| {
            (
                Show { city: "Hull".into(), day: Day(day), slot: Slot::Matinee },
                is_on.then_some(day as u32 * 7),
            )
        };
        self.call("list", &Vec::from_iter(days.map(show))).await;
    }
}

async fn next_reply(watch: &mut Watch) -> Vec<u32> {
    loop {
        let answer = tokio::time::timeout(TIMEOUT, watch.next()).await.unwrap().unwrap();
        if let (Verdict::Replied(reply), false) = (answer.verdict, answer.is_stale) {
            return decode(&reply).unwrap();
        }
    }
}

#[tokio::test]
async fn a_query_ends_as_a_call_does_and_takes_few_rounds() {
    let shop = Shop::with_listings().await;
    let user = User::of(&shop);
    for from in (0..4_000u32).step_by(1_000) {
        user.call("fill", &(from, from + 1_000, 300u16)).await;
    }
    user.list(0..100, true).await;
    let walk =
        |count, is_backwards, joins| vec![Read::Walk { from: 5, to: 3_990, count, is_backwards, joins }];

    assert_eq!(user.compare("digest", &vec![Read::Get(1)]).await, 2, "the first round finds the module");
    assert_eq!(user.compare("digest", &walk(4, true, false)).await, 1);
    assert_eq!(user.compare("digest", &walk(4, false, true)).await, 2);
    assert_eq!(user.compare("latest", &("Hull", 5u8)).await, 3);
    assert_eq!(user.compare("latest", &("Hull", 5u8)).await, 1, "it remembers the rows");
    assert!(user.compare("digest", &vec![Read::FindGap { from: 0, to: 5_000 }]).await < 10);
    for reads in [walk(3_000, true, false), walk(300, false, true), vec![Read::Follow(9, 30)]] {
        user.compare("digest", &reads).await;
        assert!(user.compare("digest", &reads).await <= 2);
    }
}

/// The keys lie in runs with gaps of every size, so many a guess of where a page begins is wrong.
#[tokio::test]
async fn a_long_walk_in_either_direction_skips_and_repeats_no_row() {
    let shop = Shop::with_listings().await;
    let user = User::of(&shop);
    let starts =
        (0..12u32).map(|run| run * 2_000).chain([100_000, 103_000, 1 << 20, 1 << 31, u32::MAX - 2_001]);
    let mut rows = Vec::new();
    for (from, to) in starts.map(|from| (from, from + 2_000)) {
        user.call("fill", &(from, to, (from % 7) as u16 * 9)).await;
        rows.extend((from..to).flat_map(|key| [[key, key.wrapping_mul(2_654_435_761) % to]]));
    }

    for (count, is_backwards) in [(u32::MAX, false), (u32::MAX, true), (9_000, false), (15_000, true)] {
        let reads = vec![Read::Walk { from: 0, to: u32::MAX, count, is_backwards, joins: false }];
        let answer =
            user.querier.query(&user.pool, &user.client, &user.query("digest", &reads)).await.unwrap();

        rows.sort_by_key(|[key, _]| if is_backwards { !key } else { *key });
        let numbers = rows.iter().take(count as usize).flatten();
        let digest = numbers.fold(1, |digest, it| (digest ^ u64::from(*it)).wrapping_mul(0x100_0000_01b3));
        assert!(
            matches!(answer.verdict, Verdict::Replied(it) | Verdict::Refused(it) if it == encode(&digest))
        );
    }
}

/// Each user has a pool of its own, which has yet to learn who lies.
#[tokio::test]
async fn a_replica_that_alters_proofs_or_serves_old_ones_changes_no_answer() {
    let shop = Shop::with_listings_on(Options { binary: Binary::Rogue.build().unwrap(), ..options() }).await;
    let writer = User::of(&shop);
    for liar in 0..4 {
        shop.site.suffer(&[liar], Fault::Lie { how: Lie::Corrupt });
        for from in (0..6_000u32).step_by(2_000) {
            writer.call("fill", &(from, from + 2_000 - u32::from(liar), 40u16)).await;
        }
        let walk = |count, joins| Read::Walk { from: 7, to: 6_000, count, is_backwards: joins, joins };
        for reads in [vec![Read::Follow(9, 8)], vec![walk(30, true)], vec![walk(6_000, false)]] {
            let expected = writer.call("digest", &reads).await;
            let (pool, query) = (shop.site.pool(), writer.query("digest", &reads));
            let answer = Querier::default().query(&pool, &writer.client, &query).await.unwrap();
            assert!(answer.verdict == expected && !matches!(expected, Verdict::Failed(_)), "{answer:?}");
        }
        shop.site.suffer(&[liar], Fault::Heal);
    }
}

#[tokio::test]
async fn a_watched_query_follows_its_rows_whether_they_are_few_or_many() {
    let shop = Shop::with_listings().await;
    let user = User::of(&shop);
    user.call("fill", &(0u32, 1_000u32, 0u16)).await;
    let other = |day: u32| (day * 7).wrapping_mul(2_654_435_761) % 1_000;
    for count in [2u8, 20] {
        user.list(0..100, true).await;
        let query = user.query("latest", &("Hull", count));
        let mut watch = user.querier.watch(&user.pool, &user.client, query, Duration::ZERO);
        let latest = |past: u32| Vec::from_iter((0..past).rev().take(count.into()).map(other));

        assert_eq!(next_reply(&mut watch).await, latest(100));
        user.list(100..101, true).await;
        assert_eq!(next_reply(&mut watch).await, latest(101));
        user.list(30..101, false).await;
        assert_eq!(next_reply(&mut watch).await, latest(30));
    }
}

#[tokio::test]
async fn tess_and_the_bridge_run_queries_and_follow_an_upgrade_a_restore_and_a_move() {
    let shop = Shop::with_listings().await;
    shop.site.json("call listings fill 0 10 0");
    shop.site.back_up("safe");
    let bridge = shop.bridge();
    let ask = |shop: &Shop, method: &str, args| {
        shop.post("/query", json!({ "cell": "listings", "method": method, "args": args }))
    };
    let both = |shop: &Shop| {
        let (status, answer) = ask(shop, "latest", json!({ "city": "York", "count": 2 }));
        assert_eq!(
            (status, &answer["value"]),
            (200, &shop.site.json("query listings latest York 2")["value"])
        );
        answer["value"].clone()
    };
    let before = both(&shop);
    assert_eq!(before, shop.site.json("call listings latest York 2")["value"]);
    for ((status, answer), expected, words) in [
        (ask(&shop, "trick", json!(["Write"])), 422, "a query cannot write"),
        (
            ask(&shop, "fill", json!([0, 1, 0])),
            404,
            "no #[query] named `fill`, only [digest, latest, trick, walk]",
        ),
        (ask(&shop, "latest", json!(["York", 256])), 400, "count"),
        (ask(&shop, "latest", json!(["x".repeat(20_000), 1])), 400, "16384 bytes"),
    ] {
        assert!(status == expected && answer.to_string().contains(words), "{status} {answer}");
    }
    shop.site.expect("query listings trick Remove", 3, "a query cannot write");

    let mut watching = Leashed(
        shop.site
            .command("query listings latest York 2 --watch --json")
            .stdout(Stdio::piped())
            .spawn()
            .unwrap(),
    );
    let lines = BufReader::new(watching.0.stdout.take().unwrap()).lines();
    let mut watched =
        lines.map(|line| serde_json::from_str::<Value>(&line.unwrap()).unwrap()["value"].take());
    assert_eq!(watched.next().unwrap(), before);
    shop.site.json("call listings fill 0 7 0");
    let changed = both(&shop);
    assert_ne!(changed, before);
    assert!(watched.any(|value| value == changed));
    let source =
        include_str!("../../../../../testing/cells/listings/src/lib.rs").replace(".rev().take(", ".take(");
    shop.site.json("new listings-forwards");
    fs::write(shop.site.path("listings-forwards/src/lib.rs"), source).unwrap();
    shop.site.json("deploy listings-forwards --name listings");
    let upgraded = both(&shop);
    assert_ne!(upgraded, changed);
    assert!(watched.any(|value| value == upgraded));
    drop((watching, bridge));

    shop.site.restore(&[0], "safe");
    shop.site.suffer(&[0], Fault::Start);
    fs::remove_dir_all(shop.site.path(".tess/client")).unwrap();
    let bridge = shop.bridge();
    assert_eq!(both(&shop), before);
    drop(bridge);

    let shop = shop.moved().await;
    let _bridge = shop.bridge();
    assert_eq!(both(&shop), before);
}
