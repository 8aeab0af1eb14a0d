//! Outboxes whose webhook is answered by the test itself, while keys, modules and other entries change.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::mpsc;
use std::time::Instant;

use tess_crypto::Hash;
use tess_protocol::encode;
use tess_protocol::manager::Create;

use super::*;
use crate::exports::two_subnets;
use crate::net::TIMEOUT;

/// A post that has yet to be answered.
pub(super) struct Post {
    socket: TcpStream,
    pub(super) head: Vec<String>,
    pub(super) value: Value,
}

pub(super) struct Hook(pub(super) mpsc::Receiver<Post>);

impl Post {
    pub(super) fn answer(self, status: u16) {
        self.send(&format!("HTTP/1.1 {status} X\r\nConnection: close\r\nContent-Length: 0\r\n\r\n"));
    }

    fn send(mut self, reply: &str) {
        _ = self.socket.write_all(reply.as_bytes());
    }
}

impl Hook {
    /// It takes the place of the shop's provider.
    pub(super) fn of(shop: &Shop) -> Self {
        let (listener, (posts, queue)) = (listen(shop, "http"), mpsc::channel());
        let post = |mut socket| read_post(&mut socket).map(|(head, value)| Post { socket, head, value });
        thread::spawn(move || {
            listener.incoming().flatten().filter_map(post).any(|it| posts.send(it).is_err())
        });
        Self(queue)
    }

    pub(super) fn next(&self) -> Post {
        self.0.recv_timeout(TIMEOUT).expect("a post")
    }
}

fn listen(shop: &Shop, scheme: &str) -> TcpListener {
    let listener = TcpListener::bind(shop.site.free_address()).unwrap();
    let url = format!("{scheme}://{}", listener.local_addr().unwrap());
    fs::write(shop.site.path("bridge.toml"), settings(&shop.address, &url)).unwrap();
    listener
}

impl Shop {
    fn place(&self, customer: &str) {
        assert_eq!(self.ask("/call/shop/place", &["--data", &json!([customer, 500]).to_string()]).0, 200);
    }

    fn limit_posts(&self, count: u16) {
        self.edit_settings("[[outbox]]", &format!("[[outbox]]\nposts_at_once = {count}"));
    }

    /// Returns the file of the person's key.
    fn subscribe(&self, person: &str) -> PathBuf {
        self.site.json(&format!("call news subscribe {}", json!({ "person": person, "value": "address" })));
        let key = self.site.json(&format!("sealing key {person}"))["key"].take();
        self.site.path(".tess/sealing").join(&key.as_str().unwrap()[..32])
    }
}

async fn newsletter() -> (Shop, Hook) {
    let shop = Shop::new(1).await;
    let hook = Hook::of(&shop);
    shop.deploy_newsletter();
    (shop, hook)
}

/// Bug 829.
#[tokio::test]
async fn an_erased_value_is_in_no_later_post_whether_that_is_a_repeat_or_has_waited_for_its_turn() {
    let (shop, hook) = newsletter().await;
    shop.limit_posts(1);
    ["ann", "bob"].iter().for_each(|person| drop(shop.subscribe(person)));
    let _bridge = shop.bridge();

    let first = hook.next();
    assert_eq!(first.value["to"]["value"], "address");
    ["ann", "bob"]
        .iter()
        .for_each(|person| drop(shop.site.json(&format!("sealing destroy {person} --confirm"))));
    first.answer(503);

    for _ in 0..2 {
        let post = hook.next();
        assert!(post.value["to"]["sealed"].is_string(), "{}", post.value);
        post.answer(200);
    }
}

/// Bugs 836, 842 and 846.
#[tokio::test]
async fn an_entry_whose_key_is_missing_or_damaged_waits_alone_until_the_key_is_restored_or_given_up() {
    let (shop, hook) = newsletter().await;
    let files = ["missing", "flipped", "cut", "lost", "sound"].map(|person| shop.subscribe(person));
    let backup = files.each_ref().map(|file| fs::read(file).unwrap());
    let mut flipped = backup[1].clone();
    *flipped.last_mut().unwrap() ^= 1;
    fs::write(&files[1], flipped).unwrap();
    fs::write(&files[2], &backup[2][..20]).unwrap();
    [0, 3].iter().for_each(|at| fs::remove_file(&files[*at]).unwrap());
    let _bridge = shop.bridge();
    let next_person = || {
        let mut post = hook.next();
        let person = post.value["to"]["person"].take();
        post.answer(200);
        person
    };

    assert_eq!(next_person(), "sound");
    for (at, person) in ["missing", "flipped", "cut"].into_iter().enumerate() {
        fs::write(&files[at], &backup[at]).unwrap();
        assert_eq!(next_person(), person);
    }
    shop.site.json(&format!("sealing destroy --confirm --id {}", files[3].file_name().unwrap().display()));
    assert_eq!(next_person(), Value::Null);
}

/// Bug 1021.
#[tokio::test]
async fn an_entry_that_has_no_sealed_value_needs_no_keyring() {
    let shop = Shop::new(1).await;
    let hook = Hook::of(&shop);
    let edits = [
        ("pub pence: u64,", "pub pence: u64, pub email: Option<Sealed<String>>,"),
        ("pence }", "pence, email: None }"),
    ];
    shop.site.json("delete shop --confirm 0.1.2");
    shop.deploy_edited_checkout("checkout-with-email", &edits, &format!(" --init {}", shop.bridge_key()));
    let _bridge = shop.bridge();

    shop.place("ann");

    assert_eq!(hook.next().value["customer"], "ann");
}

/// Bug 833.
#[tokio::test]
async fn an_answer_without_a_length_is_the_last_word_though_tls_is_closed_without_notice() {
    let shop = Shop::new(1).await;
    let listener = listen(&shop, "https");
    let certified =
        rcgen::generate_simple_self_signed([listener.local_addr().unwrap().ip().to_string()]).unwrap();
    let _bridge = shop.bridge_trusting(certified.cert.pem()).await;
    shop.place("ann");

    let mut socket = accept_tls(&listener, &certified);
    read_post(&mut socket).unwrap();
    socket.write_all(b"HTTP/1.0 200 OK\r\n\r\nreceipt 1").unwrap();
    drop(socket);

    shop.settle().await;
    assert_eq!(shop.read("shop/orders/1"), json!({ "Paid": { "receipt": "receipt 1" } }));
}

/// Bug 833.
#[tokio::test]
async fn a_body_that_is_cut_short_is_asked_for_twice_more_and_then_taken_as_it_is() {
    let shop = Shop::new(1).await;
    let hook = Hook::of(&shop);
    let _bridge = shop.bridge();
    shop.place("ann");

    (0..3).for_each(|_| hook.next().send("HTTP/1.1 200 OK\r\nContent-Length: 9\r\n\r\nreceipt"));

    shop.settle().await;
    assert_eq!(shop.read("shop/orders/1"), json!({ "Paid": { "receipt": "receipt" } }));
}

/// Bug 845.
#[tokio::test]
async fn the_cell_is_told_with_the_parameters_that_its_method_has_by_then() {
    let shop = Shop::new(1).await;
    let hook = Hook::of(&shop);
    let edit =
        (", body: String) -> Result<(), Refusal> {", ") -> Result<(), Refusal> { let body = String::new();");
    shop.deploy_edited_checkout("checkout-without-body", &[edit], "");
    let _bridge = shop.bridge();
    shop.place("ann");

    let post = hook.next();
    shop.site.json("deploy checkout.wasm --name shop");
    post.send("HTTP/1.1 200 OK\r\nContent-Length: 9\r\n\r\nreceipt 1");

    shop.settle().await;
    assert_eq!(shop.read("shop/orders/1"), json!({ "Paid": { "receipt": "receipt 1" } }));
}

/// Bug 847.
#[tokio::test]
async fn a_new_bridge_serves_an_outbox_by_its_cells_id_while_another_subnet_is_down() {
    let shop = Shop::on(Site::with_counter(two_subnets()).await);
    let hook = Hook::of(&shop);
    let cell = shop.site.json("call shop place ann 500 --key .tess/bridge.key")["cell"].take();
    shop.edit_settings("'shop'", &cell.to_string());
    fs::remove_dir_all(shop.site.path(".tess/client")).unwrap();
    shop.far_subnet_suffers(Fault::Kill);

    let _bridge = shop.site.start("bridge --config bridge.toml --timeout 3");

    assert_eq!(hook.next().value["customer"], "ann");
}

/// Bug 847. The shop is given by its id, and the other cell by a name that the silent subnet may have too.
#[tokio::test]
async fn a_new_bridge_serves_no_namesake_of_a_cell_on_a_silent_subnet() {
    let shop = Shop::on(Site::with_counter(two_subnets()).await);
    let hook = Hook::of(&shop);
    shop.site.json(&format!("deploy checkout.wasm --name other --subnet 0 --init {}", shop.site.whoami()));
    shop.site.json("call other place namesake 500");
    let cell = shop.site.json("call shop place ann 500 --key .tess/bridge.key")["cell"].take();
    let settings = fs::read_to_string(shop.site.path("bridge.toml")).unwrap();
    let second = settings[settings.find("[[").unwrap()..].replace("'shop'", "'other'");
    fs::write(shop.site.path("bridge.toml"), settings.replace("'shop'", &cell.to_string()) + &second)
        .unwrap();
    fs::remove_dir_all(shop.site.path(".tess/client")).unwrap();
    shop.far_subnet_suffers(Fault::Kill);

    let _bridge = shop.site.start("bridge --config bridge.toml --timeout 3");

    for _ in 0..4 {
        let post = hook.next();
        assert_eq!(post.value["customer"], "ann");
        post.answer(500);
    }
}

/// Bug 847. The settings mean the cell on the silent subnet. A third cell, given by its id, shows that the bridge is posting.
#[tokio::test]
async fn a_new_bridge_serves_no_namesake_though_its_key_has_called_both() {
    let shop = Shop::on(Site::with_counter(two_subnets()).await);
    let hook = Hook::of(&shop);
    shop.site.json("call shop place namesake 500 --key .tess/bridge.key");
    shop.site.json(&format!("deploy checkout.wasm --name other --subnet 1 --init {}", shop.bridge_key()));
    let (module, args) = (Hash::of(&module("examples/checkout")), hex::decode(shop.bridge_key()).unwrap());
    let create = Create { number: 7, name: Some("shop".into()), module, args };
    shop.site.json(&format!("call 1.1.0 create --hex {}", hex::encode(encode(&create))));
    shop.site.json("call 1.1.7 place ann 500 --key .tess/bridge.key");
    let third = format!("deploy checkout.wasm --name third --subnet 0 --init {}", shop.site.whoami());
    let third = shop.site.json(&third)["cell"].take();
    let settings = fs::read_to_string(shop.site.path("bridge.toml")).unwrap();
    let second = settings[settings.find("[[").unwrap()..].replace("'shop'", &third.to_string());
    fs::write(shop.site.path("bridge.toml"), settings + &second).unwrap();
    fs::remove_dir_all(shop.site.path(".tess/client")).unwrap();
    shop.far_subnet_suffers(Fault::Kill);

    let log = fs::File::create(shop.site.path("bridge.log")).unwrap();
    let _bridge = Running::start(shop.site.command("bridge --config bridge.toml --timeout 3").stderr(log));

    let has_refused = async || {
        assert!(hook.0.try_recv().is_err(), "the namesake's entry was posted");
        fs::read_to_string(shop.site.path("bridge.log")).unwrap().find("may have another of that name")
    };
    eventually("a look-up that ends without a cell", has_refused).await;
    shop.site.json(&format!("call {} place later 500", third.as_str().unwrap()));
    for _ in 0..3 {
        let post = hook.next();
        assert_eq!(post.value["customer"], "later");
        post.answer(500);
    }
}

/// Bug 860.
#[tokio::test]
async fn a_post_names_its_agent_and_is_not_repeated_before_retry_after() {
    let shop = Shop::new(1).await;
    let listener = listen(&shop, "http");
    let _bridge = shop.bridge();
    shop.place("ann");
    let mut socket = listener.accept().unwrap().0;
    let (head, value) = read_post(&mut socket).unwrap();

    let answered = std::time::Instant::now();
    Post { socket, head: head.clone(), value }
        .send("HTTP/1.1 429 X\r\nRetry-After: 3\r\nConnection: close\r\n\r\n");
    listener.accept().unwrap();

    assert!(answered.elapsed() >= Duration::from_secs(3));
    assert_eq!(header_in(&head, "user-agent"), Some("tess-bridge"));
}

/// Bug 848.
#[tokio::test]
async fn repeats_that_hang_leave_a_place_for_a_first_post() {
    let shop = Shop::new(1).await;
    let hook = Hook::of(&shop);
    shop.limit_posts(4);
    let _bridge = shop.bridge();
    let mut hanging = Vec::new();

    for order in 1..=8 {
        shop.place("ann");
        loop {
            let post = hook.next();
            if post.value["order"] == order {
                break post.answer(500);
            }
            hanging.push(post);
            assert!(hanging.len() < 4);
        }
    }
}

/// Bug 1020.
#[tokio::test]
async fn no_entry_is_posted_once_its_cell_has_been_deleted() {
    let shop = Shop::new(1).await;
    let hook = Hook::of(&shop);
    shop.limit_posts(1);
    let _bridge = shop.bridge();
    ["ann", "bob"].iter().for_each(|customer| shop.place(customer));

    let first = hook.next();
    shop.site.json("delete shop --confirm 0.1.2");
    // A reading stands for a second.
    thread::sleep(Duration::from_millis(1100));
    first.answer(503);

    assert!(hook.0.recv_timeout(Duration::from_secs(3)).is_err());
}

/// Bug 2220. The node stops just after the last acknowledgements, so that no scan may have shown their entries gone.
#[tokio::test]
async fn an_entry_whose_acknowledgement_a_restore_has_lost_is_posted_again() {
    const ORDERS: usize = 24;
    let shop = Shop::new(1).await;
    let hook = Hook::of(&shop);
    let _bridge = shop.bridge();
    (0..ORDERS).for_each(|_| shop.place("ann"));
    let posts = Vec::from_iter((0..ORDERS).map(|_| hook.next()));
    shop.site.back_up("safe");
    for post in posts {
        post.answer(200);
        shop.ask("/call/counter/add", &["--data", "[1]"]);
    }

    shop.site.restore(&[0], "safe");
    shop.site.suffer(&[0], Fault::Start);

    // An acknowledged entry is left alone for a minute.
    let (mut orders, deadline) = (BTreeSet::new(), Instant::now() + TIMEOUT + Duration::from_secs(60));
    // If the last acknowledgement was still open, the bridge sends that again in place of a post.
    while orders.len() < ORDERS - 1 || shop.read("shop/charges") != json!([]) {
        assert!(Instant::now() < deadline, "the outbox is not empty, and {} were posted again", orders.len());
        if let Ok(post) = hook.0.recv_timeout(Duration::from_millis(200)) {
            orders.insert(post.value["order"].as_u64());
            post.answer(200);
        }
    }
}

/// Bug 4720. The bridge's timeout outlasts the test.
#[tokio::test]
async fn acknowledgements_behind_lost_ones_do_not_wait_for_the_timeout() {
    let shop = Shop::new(1).await;
    let hook = Hook::of(&shop);
    let _bridge = shop.bridge_with(" --timeout 600");
    shop.place("ann");
    let post = hook.next();
    shop.site.back_up("safe");
    post.answer(200);
    shop.settle().await;
    // Unless a scan has shown the entry gone, its next post takes a minute.
    thread::sleep(Duration::from_secs(1));

    shop.site.restore(&[0], "safe");
    shop.site.suffer(&[0], Fault::Start);

    hook.next().answer(200);
    shop.settle().await;
}

/// Bug 1034.
#[tokio::test]
async fn entries_that_keep_failing_hold_up_no_later_one() {
    let shop = Shop::new(1).await;
    let hook = Hook::of(&shop);
    let _bridge = shop.bridge();
    (0..11).for_each(|_| assert_eq!(shop.call_at_once("shop/place", r#"["odd", 1]"#, 100), [200; 100]));
    shop.place("ann");

    eventually("Ann's charge", async || {
        let fail_others = |post: Post| {
            if post.value["customer"] == "ann" {
                Some(())
            } else {
                post.answer(500);
                None
            }
        };
        (0..1000).find_map(|_| fail_others(hook.next()))
    })
    .await;
}

/// Bug 1785. A webhook may refuse a repeat whose body is not the one that an earlier release posted.
#[tokio::test]
async fn a_post_has_the_largest_u64_as_a_number() {
    let shop = Shop::new(1).await;
    let hook = Hook::of(&shop);
    let _bridge = shop.bridge();

    assert_eq!(shop.ask("/call/shop/place", &["--data", &json!(["ann", u64::MAX]).to_string()]).0, 200);

    assert_eq!(hook.next().value["pence"], u64::MAX);
}

/// Bugs 3070, 3071 and 3072.
#[tokio::test]
async fn an_order_is_paid_only_by_an_answer_that_says_so_and_can_be_read() {
    let shop = Shop::new(1).await;
    let hook = Hook::of(&shop);
    let _bridge = shop.bridge();
    shop.place("ann");

    let mut retired = hook.next();
    assert_eq!(header_in(&retired.head, "accept-encoding"), Some("identity"));
    retired.socket.write_all(b"HTTP/1.1 503 X\r\nContent-Length: 0\r\n\r\n").unwrap();
    assert_eq!(retired.socket.read(&mut [0]).unwrap(), 0, "the connection is used again");
    hook.next().answer(202);
    hook.next().send("HTTP/1.1 200 X\r\nConnection: close\r\nContent-Encoding: gzip\r\n\r\n\x1f");
    hook.next().send("HTTP/1.1 200 X\r\nConnection: close\r\n\r\nreceipt");

    shop.settle().await;
    assert_eq!(shop.read("shop/orders/1"), json!({ "Paid": { "receipt": "receipt" } }));
}

/// Bug 3071. The newsletter is not told the status.
#[tokio::test]
async fn a_202_ends_an_entry_only_if_the_settings_say_so() {
    let (shop, hook) = newsletter().await;
    shop.subscribe("ann");
    let bridge = shop.bridge();
    (0..2).for_each(|_| hook.next().answer(202));
    drop(bridge);
    shop.edit_settings("[[outbox]]", "[[outbox]]\nalso_final = [202]");

    let _bridge = shop.bridge();

    eventually("the acknowledgement", async || {
        hook.0.try_iter().for_each(|post| post.answer(202));
        (shop.site.json("read news welcomes")["value"] == json!([])).then_some(())
    })
    .await;
}
