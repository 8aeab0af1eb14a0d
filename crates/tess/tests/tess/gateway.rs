//! `tess gateway` processes in front of a subnet.

use std::cell::Cell;
use std::path::Path;
use std::time::Duration;

use futures_util::future::{join_all, try_join_all};
use futures_util::{SinkExt, StreamExt};
use probe::{Op, script};
use tess_client::{Client, ConnectionPool, Keys, Options, Upstream};
use tess_cluster::{Fault, Gateway, GatewayConfig, private_host};
use tess_protocol::api::{Query, ReadAt, Rejection, Request, Response};
use tess_protocol::keys::{self, KeyRange};
use tess_protocol::*;
use tokio::net::{TcpSocket, TcpStream};
use tokio_tungstenite::tungstenite::client::IntoClientRequest;
use tokio_tungstenite::tungstenite::handshake::client::Request as Upgrade;
use tokio_tungstenite::tungstenite::{Error, Message};
use tokio_tungstenite::{MaybeTlsStream, WebSocketStream, client_async, connect_async};

use crate::net::*;

/// A running gateway, and a client's pool that uses nothing else.
pub(crate) struct Front {
    pub(crate) process: Gateway,
    pub(crate) address: String,
    pool: ConnectionPool,
}

pub(crate) struct Socket(pub(crate) WebSocketStream<MaybeTlsStream<TcpStream>>);

impl Front {
    pub(crate) fn start(net: &Net, adjust: impl FnOnce(&mut GatewayConfig)) -> Self {
        Self::start_as(TESS.as_ref(), net, adjust)
    }

    pub(crate) fn start_as(program: &Path, net: &Net, adjust: impl FnOnce(&mut GatewayConfig)) -> Self {
        let (folder, address) = (net.cluster.folder(), format!("{}:7200", private_host().unwrap()));
        let mut config = Gateway::config(folder, &address).unwrap();
        adjust(&mut config);
        let mut process = Gateway::start(program, folder, &address, &config).unwrap();
        process.wait_ready(TIMEOUT).unwrap();
        let (upstream, options) =
            (Upstream::Gateways(vec![address.clone()]), Options { timeout: TIMEOUT, ..Options::default() });
        Self {
            process,
            address,
            pool: ConnectionPool::with_upstream(net.pool.verifier().clone(), &upstream, options),
        }
    }

    /// One that asks only this gateway.
    fn another_in_front(&self, net: &Net) -> Self {
        Self::start(net, |config| config.upstream.gateways = vec![self.address.clone()])
    }

    pub(crate) fn upgrade(&self) -> Upgrade {
        format!("ws://{}/v1/socket", self.address).into_client_request().unwrap()
    }

    pub(crate) fn metric(&self, name: &str) -> u64 {
        self.process.metrics().unwrap()[&format!("tess_gateway_{name}")]
    }

    async fn connect(&self) -> Result<Socket, Error> {
        Ok(Socket(connect_async(format!("ws://{}/v1/socket", self.address)).await?.0))
    }
}

impl Socket {
    /// From an address that nobody else has.
    async fn of_stranger(address: &str) -> Self {
        Self::from_host(9, format!("ws://{address}/v1/socket").into_client_request().unwrap(), address).await
    }

    pub(crate) async fn from_host(host: u8, upgrade: Upgrade, address: &str) -> Self {
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind(([127, 0, 0, host], 0).into()).unwrap();
        let stream = MaybeTlsStream::Plain(socket.connect(address.parse().unwrap()).await.unwrap());
        Self(client_async(upgrade, stream).await.unwrap().0)
    }

    pub(crate) async fn send(&mut self, requests: &[Request]) {
        self.0.send(Message::Binary(encode(requests).into())).await.unwrap();
    }

    /// At least this many responses.
    pub(crate) async fn receive(&mut self, count: usize) -> Vec<Response> {
        let mut responses = Vec::new();
        while responses.len() < count {
            let message = tokio::time::timeout(TIMEOUT, self.0.next()).await.unwrap().unwrap().unwrap();
            responses.extend(decode::<Vec<Response>>(&message.into_data()).unwrap());
        }
        responses
    }
}

pub(crate) fn read_row(net: &Net, tag: u32, min: Height) -> Request {
    let ranges = vec![KeyRange::only(keys::cell(net.counter))];
    Request::Query(tag, Query { subnet: SUBNET, at: ReadAt::Newest { min }, ranges })
}

#[tokio::test]
async fn calls_and_reads_pass_through_two_gateways_and_around_replicas_that_fail() {
    let net = Net::of_13().await;
    let inner = Front::start(&net, |_| {});
    let outer = inner.another_in_front(&net);
    let add = async |number| {
        let client = user(number);
        outer.pool.send(&client, net.sign_add(&client, 1)).await
    };
    try_join_all((0..50).map(add)).await.unwrap();

    net.kill(0..2);
    net.suffer(2..4, Fault::Pause);
    try_join_all((50..100).map(add)).await.unwrap();

    let reading =
        outer.pool.read_cell(&user(0), net.counter, &[Keys::One(probe::COUNT.key())]).await.unwrap();
    assert_eq!(decode(&reading.entries[0].1), Ok(100u64));
    assert!(outer.pool.status(node(0)).await.is_ok() && inner.metric("calls_total") >= 100);
}

/// One address asks for the time four times as often as a tree has room, at a gateway and at each replica.
#[tokio::test]
async fn a_flood_of_requests_for_the_time_costs_the_chain_few_calls_and_shuts_nobody_out() {
    let net = Net::of_any_size(crate::site::options()).await;
    let front = Front::start(&net, |_| {});
    let salt = |tag: u32| tess_crypto::Hash::of(&tag.to_le_bytes());
    let flood = Vec::from_iter((0..4096).map(|tag| Request::Time(tag, SUBNET, salt(tag))));
    let began = std::time::Instant::now();

    for address in [&front.address, &net.addresses(0).api] {
        let mut socket = Socket::of_stranger(address).await;
        let mut honest = Socket(connect_async(format!("ws://{address}/v1/socket")).await.unwrap().0);
        let flooded = eventually("a flood that the subnet is up for", async || {
            socket.send(&flood).await;
            honest.send(&[Request::Time(5000, SUBNET, salt(5000))]).await;
            let answers = [honest.receive(1).await, socket.receive(flood.len()).await].concat();
            assert_ne!(answers[0], Response::Time(5000, Err(Rejection::Overloaded)));
            matches!(answers[..], [Response::Time(_, Ok(_)), ..]).then_some(answers)
        });
        let mut proved = 0;
        for response in flooded.await {
            let Response::Time(tag, answer) = response else { panic!("{response:?}") };
            proved +=
                answer.iter().map(|it| net.pool.verifier().time(SUBNET, it, salt(tag)).unwrap()).count();
        }
        assert!(proved >= 1000, "{proved}");
    }

    let rows = KeyRange::under(keys::time_row(NodeIndex(0), 0)[..2].to_vec());
    let calls = net.pool.read(None, SUBNET, vec![rows]).await.unwrap().pages[0].entries.len();
    assert!(calls as u64 <= 20 * (began.elapsed().as_secs() + 1), "{calls}");
}

#[tokio::test]
async fn a_forgery_stops_at_the_gateway_and_a_reply_shows_only_its_own_chunk() {
    let net = Net::of_13().await;
    let inner = Front::start(&net, |_| {});
    let outer = inner.another_in_front(&net);
    let (mut socket, real) = (outer.connect().await.unwrap(), net.sign_add(&user(0), 1));
    let forged = [&net.sign_add(&user(1), 1).bytes()[..64], &real.bytes()[64..]].concat();
    let forged = Request::Call(SignedCall::parse(forged.into()).unwrap());

    socket.send(&[forged]).await;
    assert_eq!(socket.receive(1).await, [Response::NotAccepted(real.id(), Rejection::BadSignature)]);
    assert_eq!((outer.metric("forged_calls_total"), inner.metric("calls_total")), (1, 0));

    // The crowd's calls fill many chunks of the same block.
    let crowd: Vec<_> = (2..200).map(|number| Request::Call(net.sign_add(&user(number), 1))).collect();
    let mut other = outer.connect().await.unwrap();
    tokio::join!(other.send(&crowd), async { socket.send(&[Request::Call(real.clone())]).await });
    let answers = socket.receive(1).await;
    let [Response::Outcomes(proof)] = &answers[..] else { panic!("{answers:?}") };
    let verifier = net.pool.verifier();
    assert_eq!(verifier.receipts(SUBNET, proof, |call| call == real.id()).unwrap().len(), 1);
    let shown: usize = verifier.witness(SUBNET, proof).unwrap().entries().map(|(_, value)| value.len()).sum();
    assert!(shown < 2 * limits::OUTCOME_CHUNK_BYTES, "{shown} bytes");
}

#[tokio::test]
async fn a_false_pass_keeps_using_its_addresses_room_and_a_missing_one_is_reported_as_such() {
    let net = Net::of_13().await;
    let policy = PassPolicy { issuer: user(99).public(), guest_calls_per_s: 0, guest_nonce_bytes: 0 };
    net.manager.set_pass_policy(Some(policy)).await.unwrap();
    let front = Front::start(&net, |_| {});
    let call = net.sign_add(&user(1), 1);
    let refused = |why| [Response::NotAccepted(call.id(), why)];

    let mut socket = front.connect().await.unwrap();
    socket.send(&[Request::CallWithPass(call.clone(), vec![0; 80].into())]).await;
    assert_eq!(socket.receive(1).await, refused(Rejection::BadPass));
    drop(socket);
    assert_eq!(front.metric("requests_under_way"), 1);

    // A parameter that the server does not know changes nothing.
    for query in ["", "?rejections=16"] {
        let mut socket =
            Socket(connect_async(format!("ws://{}/v1/socket{query}", front.address)).await.unwrap().0);
        socket.send(&[Request::Call(call.clone())]).await;
        assert_eq!(socket.receive(1).await, refused(Rejection::PassRequired));
    }
}

#[tokio::test]
async fn a_read_in_the_url_is_answered_unasked_and_only_its_first_repeat_is_dropped() {
    let (net, front) = small_tenant(1 << 20).await;
    let [early, other] = [1, 2].map(|tag| read_row(&net, tag, Height::GENESIS));
    for address in [&front.address, &net.addresses(0).api] {
        let open = |read| connect_async(format!("ws://{address}/v1/socket?read={read}"));
        let mut socket = Socket(open(hex::encode(encode(&early))).await.unwrap().0);
        assert!(matches!(socket.receive(1).await[..], [Response::Read(1, Ok(_))]));

        socket.send(std::slice::from_ref(&early)).await;
        socket.send(std::slice::from_ref(&other)).await;
        assert!(matches!(socket.receive(1).await[..], [Response::Read(2, Ok(_))]));
        socket.send(std::slice::from_ref(&early)).await;
        assert!(matches!(socket.receive(1).await[..], [Response::Read(1, Ok(_))]));

        for bad in ["xyz".into(), hex::encode(encode(&Request::Call(net.sign_add(&user(1), 1))))] {
            assert!(matches!(open(bad).await, Err(Error::Http(reply)) if reply.status() == 400));
        }
    }
}

/// Four nodes, whose tenant may store so much, and a gateway that they name.
async fn small_tenant(storage_bytes: usize) -> (Net, Front) {
    small_tenant_with(storage_bytes, (1, 4), true).await
}

async fn small_tenant_with(
    storage_bytes: usize,
    (subnets, nodes): (u16, u8),
    is_named: bool,
) -> (Net, Front) {
    let named_gateways = Vec::from_iter(is_named.then_some([127, 0, 0, 1].into()));
    let net = Net::of_any_size(tess_cluster::Options {
        nodes,
        subnets,
        named_gateways,
        ..tess_cluster::Options::new(TESS)
    })
    .await;
    let operator = Client::new(net.cluster.folder().operator().unwrap());
    let quotas = manager::Quotas { storage_bytes: storage_bytes as u64, ..Default::default() };
    let tenant = manager::Tenant { name: "small".into(), owner: key(u32::MAX).public(), quotas };
    net.pool.manager(&operator, SUBNET, TenantId::OPERATOR).admit(net.counter.tenant, tenant).await.unwrap();
    let front = Front::start(&net, |_| {});
    (net, front)
}

/// Sends a script through the gateway from ever new keys, from an address of its own. `seen` is set once 2,000 have been sent
/// and one more is answered, or refused if the flood `is_limited`. It never returns.
async fn flood(net: &Net, front: &Front, ops: &[Op], is_limited: bool, seen: &Cell<bool>) {
    let mut socket = Socket::of_stranger(&front.address).await;
    for first in (1_000..).step_by(200) {
        let sign = |number| user(number).sign(net.id(), net.counter, "run", &script(ops)).unwrap();
        socket.send(&Vec::from_iter((first..first + 200).map(sign).map(Request::Call))).await;
        while let Ok(responses) = tokio::time::timeout(Duration::from_millis(200), socket.receive(1)).await {
            let is_refused = responses.iter().any(|it| matches!(it, Response::NotAccepted(..)));
            seen.set(seen.get() || ((is_refused || !is_limited) && first >= 3_000));
        }
    }
}

/// Has `users` call through the gateway, one after another, once the flood has been going on for a while.
async fn serve_beside_a_flood(net: &Net, front: &Front, ops: &[Op], is_limited: bool, users: u32) {
    let seen = Cell::new(false);
    let serve = async {
        eventually("the flood to be under way", async || seen.get().then_some(())).await;
        // The gateway reads what the tenants are short of every 5 s.
        tokio::time::sleep(Duration::from_secs(6)).await;
        for client in (0..users).map(user) {
            let call = client.sign(net.id(), net.counter, "run", &script(ops)).unwrap();
            let receipt = tokio::time::timeout(Duration::from_secs(50), front.pool.send(&client, call)).await;
            assert!(
                matches!(receipt, Ok(Ok(_))),
                "the stranger shuts the gateway's other users out: {receipt:?}"
            );
        }
    };
    tokio::select! {
        () = flood(net, front, ops, is_limited, &seen) => {}
        () = serve => {}
    }
}

/// Bug 48.
#[tokio::test]
async fn a_flood_of_large_replies_does_not_shut_a_gateways_other_users_out() {
    let (net, front) = small_tenant(16 << 20).await;
    let client = user(u32::MAX - 1);
    let put = client.sign(net.id(), net.counter, "run", &script(&[Op::Put(vec![1], vec![0; 16_000])]));
    front.pool.send(&client, put.unwrap()).await.unwrap();

    serve_beside_a_flood(&net, &front, &[Op::Get(vec![1])], false, 10).await;
}

/// Bug 48. The stranger's calls wait for a subnet that is paused, and then all get large replies, more than the tenant may store.
/// With `outer` gateways in front of that one, the stranger uses them all, and the users the first.
async fn serve_after_delayed_replies(is_named: bool, outer: usize) {
    // Of two nodes a gateway uses only one, so it cannot get round a refusal at a node that the stranger's calls have missed.
    let (net, front) = small_tenant_with(16 << 20, (2, 2), is_named).await;
    let inner = (outer > 0)
        .then(|| Front::start(&net, |config| config.listen.reserved = vec![[127, 0, 0, 1].into()]));
    let fronts = match &inner {
        Some(inner) => Vec::from_iter((0..outer).map(|_| inner.another_in_front(&net))),
        None => vec![front],
    };
    let far = CellId { subnet: SubnetId(1), ..net.counter };
    let put = script(&[Op::Put(vec![1], vec![0; 16_000])]);
    net.pool.call(&user(u32::MAX - 1), net.counter, "run", &put).await.unwrap();
    let suffer = |fault| net.cluster.apply(far.subnet, (0..2).map(NodeIndex).collect(), fault).unwrap();
    let forward = probe::Message::run(decode(&encode(&far)).unwrap(), &[], 0);
    let delayed = script(&[Op::Add(1), Op::Forward(forward.then(&[Op::Add(1), Op::Get(vec![1])]))]);
    let (watcher, mut keys) = (user(u32::MAX - 2), 1_000..);
    let mut ask_until = async |count: u64, addresses: &[&str]| {
        let mut sockets = join_all(addresses.iter().map(|address| Socket::of_stranger(address))).await;
        let ask = async || {
            for socket in &mut sockets {
                let sign = |number| user(number).sign(net.id(), net.counter, "run", &delayed).unwrap();
                let calls = keys.by_ref().take(16).map(sign).map(Request::Call);
                socket.send(&Vec::from_iter(calls)).await;
                while tokio::time::timeout(Duration::from_millis(20), socket.receive(1)).await.is_ok() {}
            }
            (net.count(&watcher).await >= count).then_some(())
        };
        eventually("the stranger's calls to be accepted", ask).await
    };
    suffer(Fault::Pause);
    ask_until(192 * fronts.len() as u64, &Vec::from_iter(fronts.iter().map(|it| &*it.address))).await;
    ask_until(1_100, &[0, 1].map(|index| &*net.addresses(index).api)).await;
    suffer(Fault::Resume);
    eventually("the replies", async || (net.count(&watcher).await >= 2_200).then_some(())).await;

    for client in (0..10).map(user) {
        let call = client.sign(net.id(), net.counter, "run", &script(&[Op::Get(vec![1])])).unwrap();
        let receipt = tokio::time::timeout(Duration::from_secs(40), fronts[0].pool.send(&client, call)).await;
        assert!(matches!(receipt, Ok(Ok(_))), "a user is shut out with the stranger: {receipt:?}");
    }
}

#[tokio::test]
async fn delayed_replies_do_not_shut_out_the_users_of_a_named_gateway() {
    serve_after_delayed_replies(true, 0).await;
}

#[tokio::test]
async fn delayed_replies_do_not_shut_out_the_users_of_an_unnamed_gateway() {
    serve_after_delayed_replies(false, 0).await;
}

#[tokio::test]
async fn delayed_replies_through_three_outer_gateways_do_not_shut_out_the_inner_ones_users() {
    serve_after_delayed_replies(true, 3).await;
}

#[tokio::test]
async fn a_crowd_behind_a_reserved_load_balancer_gets_all_its_large_replies() {
    let (net, _) = small_tenant_with(16 << 20, (1, 2), true).await;
    let front = Front::start(&net, |config| config.listen.reserved = vec![[127, 0, 0, 1].into()]);
    let (put, get) = (script(&[Op::Put(vec![1], vec![0; 16_000])]), script(&[Op::Get(vec![1])]));
    net.pool.call(&user(u32::MAX - 1), net.counter, "run", &put).await.unwrap();

    for first in (0..300).step_by(20) {
        let ask = async |number| front.pool.call(&user(number), net.counter, "run", &get).await;
        let replies = try_join_all((first..first + 20).map(ask));
        let replies = tokio::time::timeout(Duration::from_secs(50), replies).await;
        assert!(matches!(replies, Ok(Ok(_))), "the crowd is refused after {first} replies");
    }
}

/// Rule `admission.new-keys`.
#[tokio::test]
async fn one_address_behind_a_gateway_cannot_take_all_of_a_tenants_places_for_new_keys() {
    let (net, front) = small_tenant(3 * PROBE.len()).await;

    serve_beside_a_flood(&net, &front, &[], true, 4).await;
}

#[tokio::test]
async fn equal_reads_are_fetched_once_but_never_served_below_the_readers_height_nor_past_its_budget() {
    let net = Net::of_13().await;
    let front = Front::start(&net, |config| config.limits.requests_a_connection = 100);
    let mut socket = front.connect().await.unwrap();

    socket.send(&Vec::from_iter((0..101).map(|tag| read_row(&net, tag, Height::GENESIS)))).await;
    let answers = socket.receive(101).await;
    assert_eq!(answers[0], Response::Read(100, Err(Rejection::Overloaded)));
    assert!(answers[1..].iter().all(|answer| matches!(answer, Response::Read(_, Ok(_)))));
    assert_eq!(front.metric("fetches_total"), 1);

    socket.send(&[read_row(&net, 0, Height::GENESIS), read_row(&net, 1, Height(u64::MAX))]).await;
    let answers = socket.receive(2).await;
    assert!(matches!(
        answers[..],
        [Response::Read(0, Ok(_)), Response::Read(1, Err(Rejection::Stale { .. }))]
    ));
}

#[tokio::test]
async fn subscribers_share_one_feed_which_outlives_its_replica_and_ends_with_them() {
    let net = Net::of_13().await;
    let inner = Front::start(&net, |_| {});
    let outer = inner.another_in_front(&net);
    let (watcher, keys) = (user(0), [Keys::One(probe::COUNT.key())]);
    let subscribe = |_| outer.pool.subscribe_cell(&watcher, net.counter, &keys, Duration::ZERO);
    let mut subscriptions = try_join_all((0..20).map(subscribe)).await.unwrap();

    // Every replica is killed in turn, so the feed has to move.
    for (count, victims) in (1..).zip([0..4, 4..8, 8..12, 12..13]) {
        net.kill(victims.clone());
        let height = net.add(&user(count), 1).await.height;
        for subscription in &mut subscriptions {
            let seen = async { while subscription.next().await.unwrap().summary.seq < count.into() {} };
            tokio::time::timeout(TIMEOUT, seen).await.unwrap();
        }
        net.start(victims.clone());
        for index in victims {
            net.reaches(index, height).await;
        }
    }
    assert_eq!([outer.metric("subscribers"), outer.metric("feeds"), inner.metric("subscribers")], [20, 1, 1]);

    drop(subscriptions);
    eventually("the feed to end", async || (inner.metric("feeds") == 0).then_some(())).await;
}

/// Bug 4077. Calls keep the subnet busy, so an update's time shows how long it has waited.
#[tokio::test]
async fn a_subscriber_with_a_long_interval_gets_no_update_that_has_waited_for_all_of_it() {
    let net = Net::of_13().await;
    let (front, verified) = (Front::start(&net, |_| {}), Cell::new(tess_protocol::Time(0)));
    let mut socket = front.connect().await.unwrap();
    let ranges = vec![KeyRange::only(keys::cell_data(net.counter, b"never written"))];
    let subscription = tess_protocol::api::Subscription {
        subnet: SUBNET,
        height_min: Height::GENESIS,
        interval_ms: 2000,
        ranges,
    };
    socket.send(&[Request::Subscribe(0, subscription)]).await;
    let busy = async {
        let caller = user(1);
        loop {
            verified.set(net.add(&caller, 1).await.certificate.header.time);
        }
    };
    let ages = async {
        let mut ages = Vec::new();
        for _ in 0..5 {
            let [Response::Update(_, Ok(proof))] = &socket.receive(1).await[..] else { panic!() };
            ages.push(verified.get().since(proof.certificate.header.time));
        }
        ages
    };

    let mut ages = tokio::select! { ages = ages => ages, () = busy => unreachable!() };

    ages.sort();
    assert!(ages[2] < Duration::from_millis(1600), "{ages:?}");
}

#[tokio::test]
async fn a_subscriber_is_never_handed_an_update_from_before_its_own_call() {
    let (net, alice) = (Net::of_13().await, user(1));
    let (keys, seldom) = ([Keys::One(probe::COUNT.key())], Duration::from_secs(1));
    let mut subscription = net.pool.subscribe_cell(&alice, net.counter, &keys, seldom).await.unwrap();

    for _ in 0..3 {
        net.add(&alice, 1).await;
        let height = net.add(&alice, 1).await.height;
        assert!(subscription.next().await.unwrap().certificate.header.height >= height);
    }
}

#[tokio::test]
async fn a_large_busy_cell_is_read_at_one_height_through_a_gateway() {
    let (net, alice) = (Net::of_13().await, user(1));
    let front = Front::start(&net, |_| {});
    for _ in 0..5 {
        let fill = script(&[Op::Fill { values: 50, bytes: 2000 }]);
        net.pool.call(&alice, net.counter, "run", &fill).await.unwrap();
    }

    let mut cursor = front.pool.cursor(&alice, net.counter, &[Keys::Prefix(b"fill/")]).await.unwrap();
    let first = cursor.next(100).await.unwrap();
    net.pool
        .call(&alice, net.counter, "run", &script(&[Op::Fill { values: 50, bytes: 2000 }]))
        .await
        .unwrap();
    let rest = cursor.next(1000).await.unwrap();

    assert_eq!((first.entries.len(), rest.entries.len(), rest.certificate), (100, 150, first.certificate));
    let whole = front.pool.read_cell(&alice, net.counter, &[Keys::From(b"fill/")]).await.unwrap();
    assert_eq!(whole.entries.iter().filter(|(key, _)| key.starts_with(b"fill/")).count(), 300);
}

#[tokio::test]
async fn a_full_gateway_refuses_and_a_stopping_one_finishes_what_it_has_begun() {
    let net = Net::of_13().await;
    let mut front = Front::start(&net, |config| (config.limits.connections, config.drain_s) = (Some(2), 90));
    let (mut busy, mut idle) = (front.connect().await.unwrap(), front.connect().await.unwrap());
    assert!(
        matches!(front.connect().await, Err(Error::Io(refusal)) if refusal.kind() == std::io::ErrorKind::ConnectionReset)
    );
    assert_eq!(front.metric("refused_dials_total"), 1);

    net.suffer(ALL, Fault::Pause);
    let call = [Request::Call(net.sign_add(&user(1), 1))];
    busy.send(&call).await;
    eventually("the call to arrive", async || (front.metric("calls_total") == 1).then_some(())).await;
    front.process.terminate().unwrap();
    assert!(
        matches!(idle.0.next().await, Some(Ok(Message::Close(Some(close)))) if close.reason.contains("stopping"))
    );
    assert!(front.metric("ready") == 0 && front.connect().await.is_err());

    // A repeat of a call that is under way is not a new request, and is not refused.
    busy.send(&call).await;
    eventually("the repeat to arrive", async || (front.metric("calls_total") == 2).then_some(())).await;
    net.suffer(ALL, Fault::Resume);
    assert!(matches!(busy.receive(1).await[..], [Response::Outcomes(_)]));
    let exit = eventually("the gateway to stop", async || front.process.exit()).await;
    assert!(exit.contains("exit status: 0"), "{exit}");
}

#[tokio::test]
async fn a_gateway_says_at_once_that_a_subnet_has_stalled_until_it_is_back() {
    let net = Net::of_13().await;
    let front = Front::start(&net, |_| {});
    let (mut socket, call) = (front.connect().await.unwrap(), net.sign_add(&user(1), 1));
    net.suffer(ALL, Fault::Pause);
    eventually("the gateway to notice", async || (front.metric("ready") == 0).then_some(())).await;

    socket.send(&[Request::Call(call.clone())]).await;
    assert_eq!(socket.receive(1).await, [Response::NotAccepted(call.id(), Rejection::Unavailable)]);

    net.suffer(ALL, Fault::Resume);
    assert_eq!(sum(&front.pool.send(&user(1), call).await.unwrap()), 1);
}

/// Bug 153.
#[tokio::test]
async fn a_client_starts_through_a_gateway_that_is_listed_after_more_dead_ones_than_there_are_nodes() {
    let (site, _gateway) = behind_dead_gateways(2).await;

    assert_eq!(site.json("call counter add 5 --via-gateways")["value"], 5);
}

#[tokio::test]
async fn a_client_starts_through_a_gateway_behind_64_dead_ones() {
    let (site, _gateway) = behind_dead_gateways(64).await;

    site.json("call counter add 5 --via-gateways --timeout 10");
}

#[tokio::test]
async fn a_client_starts_through_a_gateway_behind_100_silent_ones() {
    let (site, _gateway) = behind_dead_gateways(100).await;
    for address in &site.cluster.network().gateways[..100] {
        let listener = tokio::net::TcpListener::bind(address).await.unwrap();
        tokio::spawn(async move {
            let mut sockets = Vec::new();
            while let Ok((socket, _)) = listener.accept().await {
                sockets.push(tokio_tungstenite::accept_async(socket).await);
            }
        });
    }

    let call =
        tokio::task::spawn_blocking(move || site.json("call counter add 5 --via-gateways --timeout 60"));

    assert_eq!(call.await.unwrap()["value"], 5);
}

/// Bug 94. With messages of 2 s, no certificate is ever under 5 s old.
#[tokio::test]
async fn a_very_slow_subnet_takes_calls_and_refuses_reads_directly_and_through_a_gateway() {
    let (site, _gateway) = with_listed_gateway(4, 0).await;
    site.cluster
        .apply(SUBNET, site.cluster.network().subnets[0].everyone(), Fault::Delay { ms: 2000 })
        .unwrap();
    site.cluster.settle();
    assert_eq!(site.json("call counter add 1 --timeout 120")["value"], 1);

    for (way, sum) in [("", 2), (" --via-gateways", 3)] {
        assert_eq!(site.json(&format!("call counter add 1 --timeout 120{way}"))["value"], sum);
        assert_eq!(site.json(&format!("read counter count --any-age --timeout 120{way}"))["value"], sum);
        site.expect(&format!("read counter count --timeout 8{way}"), 1, "nothing was read");
    }
}

async fn behind_dead_gateways(dead: u8) -> (crate::site::Site, Gateway) {
    with_listed_gateway(1, dead).await
}

/// The network file lists it after so many dead ones.
async fn with_listed_gateway(nodes: u8, dead: u8) -> (crate::site::Site, Gateway) {
    let options = tess_cluster::Options { nodes, gateways: dead + 1, ..crate::site::options() };
    let site = crate::site::Site::with_counter(options).await;
    let (folder, last) = (site.cluster.folder(), &site.cluster.network().gateways[usize::from(dead)]);
    let mut gateway =
        Gateway::start(TESS.as_ref(), folder, "2", &Gateway::config(folder, last).unwrap()).unwrap();
    gateway.wait_ready(TIMEOUT).unwrap();
    (site, gateway)
}

/// Bug 857.
#[tokio::test]
async fn calls_that_wait_for_a_stalled_subnet_give_way_to_their_connections_other_requests() {
    let net = Net::of_any_size(crate::exports::two_subnets()).await;
    let front = Front::start(&net, |config| config.limits.requests_a_connection = 1);
    let far = CellId { subnet: SubnetId(1), ..net.counter };
    let suffer = |fault| net.cluster.apply(far.subnet, NodeSet::only(NodeIndex(0)), fault).unwrap();
    suffer(Fault::Pause);
    net.cluster.settle();
    let forward = script(&[Op::Forward(probe::Message::run(decode(&encode(&far)).unwrap(), &[], 0))]);
    let call = user(1).sign(net.id(), net.counter, "run", &forward).unwrap();
    let mut socket = front.connect().await.unwrap();

    let mut is_waiting = false;
    eventually("the call gives way to a read", async || {
        let read = read_row(&net, 0, Height::GENESIS);
        socket.send(&[if is_waiting { read } else { Request::Call(call.clone()) }]).await;
        for response in socket.receive(1).await {
            match response {
                Response::NotAccepted(_, Rejection::Overloaded) if is_waiting => return Some(()),
                Response::NotAccepted(..) => is_waiting = false,
                Response::Outcomes(_) => is_waiting = true,
                _ => {}
            }
        }
        None
    })
    .await;

    let read = async || {
        socket.send(&[read_row(&net, 1, Height::GENESIS)]).await;
        socket.receive(1).await.iter().any(|it| matches!(it, Response::Read(_, Ok(_)))).then_some(())
    };
    eventually("a read", read).await;
    suffer(Fault::Resume);
}
