//! Queries that meet a client's limits, a lost height or a bad gateway. Each gives the verdict of a call, or an error.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use futures_util::{SinkExt, StreamExt};
use listings::Read;
use tess_client::{ConnectionPool, Upstream};
use tess_protocol::api::{Query, ReadAt, Rejection, Request, Response};
use tess_protocol::{Failure, Verdict, decode, encode};
use tess_query::{Answer, Error, Querier};
use tokio::sync::mpsc;
use tokio_tungstenite::{accept_async, client_async};

use super::queries::User;
use super::*;

/// What a gateway does with a request for a later page.
#[derive(Clone, Copy, Debug)]
enum Page {
    Passes,
    Refuses,
    Holds(Duration),
}

/// The addresses of three gateways in front of one node, for one client. `manner` is told whether the gateway is the first to have
/// been asked for a later page, and how many later pages have been asked for.
async fn gateways(shop: &Shop, manner: impl Fn(bool, usize) -> Page + Send + Sync + 'static) -> Vec<String> {
    let (manner, counts) = (Arc::new(manner), Arc::new((std::sync::OnceLock::new(), AtomicUsize::new(0))));
    let mut addresses = Vec::new();
    for gateway in 0..3 {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        addresses.push(listener.local_addr().unwrap().to_string());
        let (node, manner, counts) = (shop.site.addresses(0).api.clone(), manner.clone(), counts.clone());
        tokio::spawn(async move {
            let (down, up) =
                (listener.accept().await.unwrap().0, tokio::net::TcpStream::connect(node).await.unwrap());
            [&down, &up].iter().for_each(|it| it.set_nodelay(true).unwrap());
            let mut client = accept_async(down).await.unwrap();
            let mut node = client_async("ws://node/v1/socket", up).await.unwrap().0;
            let (pass, mut passed) = mpsc::unbounded_channel::<Request>();
            loop {
                tokio::select! {
                    Some(Ok(message)) = node.next() => drop(client.send(message).await),
                    Some(request) = passed.recv() => drop(node.send(encode(&vec![request]).into()).await),
                    Some(Ok(message)) = client.next() => {
                        for request in decode::<Vec<Request>>(&message.into_data()).unwrap_or_default() {
                            let Request::Query(tag, Query { at: ReadAt::Exactly(height), .. }) = request else {
                                _ = pass.send(request);
                                continue;
                            };
                            let is_first = *counts.0.get_or_init(|| gateway) == gateway;
                            match manner(is_first, counts.1.fetch_add(1, Ordering::Relaxed)) {
                                Page::Passes => _ = pass.send(request),
                                Page::Refuses => {
                                    let refusal = Response::Read(tag, Err(Rejection::HeightNotRetained(height)));
                                    _ = client.send(encode(&vec![refusal]).into()).await;
                                }
                                Page::Holds(time) => {
                                    let pass = pass.clone();
                                    tokio::spawn(async move {
                                        tokio::time::sleep(time).await;
                                        _ = pass.send(request);
                                    });
                                }
                            }
                        }
                    }
                }
            }
        });
    }
    addresses
}

async fn pool_through(
    shop: &Shop,
    manner: impl Fn(bool, usize) -> Page + Send + Sync + 'static,
) -> ConnectionPool {
    let addresses = gateways(shop, manner).await;
    let (verifier, options) = (shop.site.pool().verifier().clone(), tess_client::Options::default());
    ConnectionPool::with_upstream(verifier, &Upstream::Gateways(addresses), options)
        .with_timeout(Duration::from_secs(60))
}

/// Each row leads to a lower one, so no guess finds it.
async fn with_chain() -> (Shop, User) {
    let shop = Shop::with_listings().await;
    let user = User::of(&shop);
    user.call("link", &Vec::from_iter((1..=300u32).map(|row| (row, row - 1)))).await;
    (shop, user)
}

async fn ask(user: &User, pool: &ConnectionPool, reads: &Vec<Read>) -> Result<Answer, Error> {
    Querier::default().query(pool, &user.client, &user.query("digest", reads)).await
}

/// Bugs 4014 and 4052.
#[tokio::test]
async fn a_query_outlasts_lost_heights_and_a_gateway_that_refuses_or_holds_its_pages() {
    let (shop, user) = with_chain().await;
    let reads = vec![Read::Follow(300, 180)];
    let expected = user.call("digest", &reads).await;
    let manners: [fn(bool, usize) -> Page; 3] = [
        |_, count| if count % 170 == 169 { Page::Refuses } else { Page::Passes },
        |is_first, _| if is_first { Page::Refuses } else { Page::Passes },
        |is_first, _| if is_first { Page::Holds(Duration::from_millis(800)) } else { Page::Passes },
    ];

    for manner in manners {
        let pool = pool_through(&shop, manner).await;
        let answer = tokio::time::timeout(pool.timeout(), ask(&user, &pool, &reads)).await;
        assert_eq!(answer.unwrap().unwrap().verdict, expected);
    }
}

/// Bug 4014.
#[tokio::test]
async fn a_query_of_too_many_rounds_has_no_verdict() {
    let (shop, user) = with_chain().await;

    let answer = ask(&user, &user.pool, &vec![Read::Follow(300, 255)]).await;

    assert!(matches!(answer, Err(Error::TooManyRounds)), "{answer:?}");
    shop.site.expect(r#"query listings digest [{"Follow":[300,255]}]"#, 1, "Send it as a call");
}

/// Bug 4783.
#[tokio::test(flavor = "multi_thread")]
async fn a_bridge_says_that_a_query_has_too_many_rounds_though_they_outlast_its_timeout() {
    let (shop, _) = with_chain().await;
    let file = shop.site.path(".tess/network.json");
    let mut network: Value = serde_json::from_slice(&fs::read(&file).unwrap()).unwrap();
    network["gateways"] = gateways(&shop, |_, _| Page::Holds(Duration::from_millis(50))).await.into();
    fs::write(file, network.to_string()).unwrap();
    let _bridge = shop.site.start("bridge --config bridge.toml --via-gateways --timeout 9");

    let args = json!([[{ "Follow": [300, 255] }]]);
    let (status, answer) =
        shop.post("/query", json!({ "cell": "listings", "method": "digest", "args": args }));

    assert!(status == 422 && answer.to_string().contains("Send it as a call"), "{status} {answer}");
}

/// Bug 4028. Every gateway is slow, so the query takes over 4 s at one height.
#[tokio::test]
async fn a_slow_query_is_stale_if_its_cell_has_changed_and_is_otherwise_of_a_newer_height() {
    let (shop, user) = with_chain().await;
    let pool = pool_through(&shop, |_, _| Page::Holds(Duration::from_millis(250))).await;
    let reads = vec![Read::Follow(300, 22)];
    let write = async {
        loop {
            user.call("link", &vec![(1_000u32, 0u32)]).await;
        }
    };

    let busy = tokio::select! { answer = ask(&user, &pool, &reads) => answer.unwrap(), () = write => unreachable!() };
    // The last write may still be under way, and a further one runs after it.
    user.call("link", &vec![(1_000u32, 0u32)]).await;
    let asked = pool.present(SubnetId(0)).await.unwrap().header.time;
    let quiet = ask(&user, &pool, &reads).await.unwrap();

    assert!(busy.is_stale);
    assert!(quiet.certificate.header.time.since(asked) > Duration::from_secs(2), "{quiet:?}");
    assert_eq!(busy.verdict, quiet.verdict);
}

/// Bug 4780. The upgrade runs no handler, so the cell's `seq` stands still.
#[tokio::test(flavor = "multi_thread")]
async fn a_slow_query_never_gives_the_old_modules_answer_for_a_height_after_an_upgrade() {
    let (shop, user) = with_chain().await;
    let source = include_str!("../../../../../testing/cells/listings/src/lib.rs");
    shop.site.json("new changed");
    fs::write(shop.site.path("changed/src/lib.rs"), source.replace("0x100_0000_01b3", "3")).unwrap();
    shop.site.json("build changed -o changed.wasm");
    let (begun, mut has_begun) = mpsc::unbounded_channel();
    let is_upgraded = Arc::new(std::sync::atomic::AtomicBool::new(false));
    let manner = {
        let is_upgraded = is_upgraded.clone();
        move |_, _| {
            _ = begun.send(());
            Page::Holds(Duration::from_millis(if is_upgraded.load(Ordering::Relaxed) { 150 } else { 500 }))
        }
    };
    let (pool, reads) = (pool_through(&shop, manner).await, vec![Read::Follow(300, 30)]);
    let old = user.call("digest", &reads).await;
    let (client, query) = (user.client.clone(), user.query("digest", &reads));
    let asked = tokio::spawn(async move { Querier::default().query(&pool, &client, &query).await.unwrap() });

    has_begun.recv().await;
    shop.site.json("deploy changed.wasm --name listings");
    is_upgraded.store(true, Ordering::Relaxed);
    let upgraded = user.pool.present(SubnetId(0)).await.unwrap().header.height;
    let answer = asked.await.unwrap();

    assert!(answer.verdict != old || answer.certificate.header.height < upgraded, "{answer:?}");
    assert!(answer.verdict == old || answer.verdict == user.call("digest", &reads).await);
    assert_ne!(user.call("digest", &reads).await, old);
}

/// Bug 4781.
#[tokio::test]
async fn a_watch_of_many_rows_fetches_them_again_only_once_its_cell_has_run_a_message() {
    let shop = Shop::with_listings().await;
    let (user, pages) = (User::of(&shop), Arc::new(AtomicUsize::new(0)));
    for from in (0..3_000u32).step_by(500) {
        user.call("fill", &(from, from + 500, 800u16)).await;
    }
    let counted = pages.clone();
    let pool = pool_through(&shop, move |_, count| {
        counted.store(count, Ordering::Relaxed);
        Page::Passes
    });
    let reads = vec![Read::Walk { from: 0, to: 3_000, count: 3_000, is_backwards: false, joins: false }];
    let mut watch =
        Querier::default().watch(&pool.await, &user.client, user.query("digest", &reads), Duration::ZERO);
    let first = watch.next().await.unwrap().verdict;
    let fetched = pages.load(Ordering::Relaxed);
    let mut next_change = async || while watch.next().await.unwrap().verdict == first {};

    assert!(tokio::time::timeout(Duration::from_secs(9), next_change()).await.is_err());

    // A starved machine may cost it the height once.
    assert!(fetched > 10 && pages.load(Ordering::Relaxed) < 5 * fetched / 2, "{fetched}, {pages:?}");
    user.call("link", &vec![(7u32, 1u32)]).await;
    tokio::time::timeout(crate::net::TIMEOUT, next_change()).await.unwrap();
}

/// Bug 4013. The map has 96 MB.
#[tokio::test]
async fn only_the_rows_that_a_query_needs_count_towards_its_limit() {
    const ROWS: u32 = 12_000;
    let shop = Shop::with_listings().await;
    let user = User::of(&shop);
    for from in (0..ROWS).step_by(60) {
        user.call("fill", &(from, from + 60, 8_000u16)).await;
    }
    let other = |row: u32| row.wrapping_mul(2_654_435_761) % (row / 60 * 60 + 60);
    let walk = |count| Read::Walk { from: 0, to: ROWS, count, is_backwards: false, joins: false };
    let walked = |count| (0..count).flat_map(|row| [row, other(row)]);
    let scattered = Vec::from_iter((0..3_000).map(|it| it * 7_919 % ROWS));
    let pool = user.pool.with_timeout(Duration::from_secs(120));

    for (reads, numbers) in [
        (vec![walk(2_500), Read::Get(3_000)], Vec::from_iter(walked(2_500).chain([other(3_000)]))),
        (vec![walk(8_300), Read::Get(ROWS - 1)], walked(8_300).chain([other(ROWS - 1)]).collect()),
        (
            scattered.iter().map(|row| Read::Get(*row)).collect(),
            scattered.iter().map(|row| other(*row)).collect(),
        ),
    ] {
        let digest =
            numbers.iter().fold(1, |digest, it| (digest ^ u64::from(*it)).wrapping_mul(0x100_0000_01b3));
        let verdict = ask(&user, &pool, &reads).await.unwrap().verdict;
        assert!(
            matches!(&verdict, Verdict::Replied(it) | Verdict::Refused(it) if *it == encode(&digest)),
            "{verdict:?}"
        );
    }
    let verdict = ask(&user, &pool, &vec![walk(8_400)]).await.unwrap().verdict;
    assert!(matches!(verdict, Verdict::Failed(Failure::OverQuota(_))), "{verdict:?}");
}

/// Bug 4007.
#[tokio::test]
async fn tess_asks_as_its_user_and_without_a_key_as_nobody_in_particular() {
    let shop = Shop::with_listings().await;
    let caller =
        |verb, flags| shop.site.json(&format!("{verb} listings trick TellTheCaller{flags}"))["value"].take();

    assert_eq!(caller("query", ""), caller("call", ""));
    assert_eq!(caller("call", " --key other.key"), caller("query", " --key other.key"));
    shop.site.expect("query listings trick TellTheCaller --key missing.key", 1, "there is no key in");
    fs::remove_file(shop.site.path(".tess/user.key")).unwrap();
    assert_ne!(caller("query", ""), caller("query", ""));
    assert!(!shop.site.path(".tess/user.key").exists());
}
