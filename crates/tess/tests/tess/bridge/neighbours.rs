//! Bug 3082. Bridges with different keys run in one folder, and a request goes to more than one of them.

use super::*;
use crate::desk::signal;

impl Shop {
    /// Another bridge of the folder, and its address.
    fn neighbour(&self, name: &str, flags: &str) -> (Running, String) {
        let address = self.site.free_address();
        fs::write(self.site.path(&format!("{name}.toml")), format!("listen = '{address}'")).unwrap();
        (self.site.start(&format!("bridge --config {name}.toml --key {name}.key{flags}")), address)
    }

    /// Adds 1 to the counter, and returns the status.
    fn add_at(&self, address: &str, key: &str) -> u16 {
        let token = fs::read_to_string(self.site.path(".tess/bridge.token")).unwrap();
        let mut socket = TcpStream::connect(address).unwrap();
        let head = format!("Authorization: Bearer {}\r\nIdempotency-Key: {key}", token.trim());
        write!(socket, "POST /call/counter/add HTTP/1.0\r\n{head}\r\nContent-Length: 3\r\n\r\n[1]").unwrap();
        std::io::read_to_string(socket).unwrap().split(' ').nth(1).unwrap().parse().unwrap()
    }
}

#[tokio::test]
async fn a_request_that_one_bridge_has_run_is_refused_by_another_that_runs_beside_it() {
    let shop = Shop::new(1).await;
    let _old = shop.bridge();
    assert_eq!(shop.add_at(&shop.address, "first"), 200);
    let (_new, new) = shop.neighbour("new", "");

    assert_eq!(["first", "second"].map(|key| shop.add_at(&new, key)), [502, 200]);
    assert_eq!(["first", "second"].map(|key| shop.add_at(&shop.address, key)), [200, 502]);
    assert_eq!(shop.call("counter/add", "second", "[10]").0, 200);
    assert_eq!(shop.site.add(0), 12);
}

#[tokio::test]
async fn a_request_that_reaches_two_bridges_at_once_runs_once() {
    let shop = Shop::new(1).await;
    let bridges = ["left", "right"].map(|name| shop.neighbour(name, ""));
    let keys = Vec::from_iter((0..40).map(|number| format!("key-{number}")));

    thread::scope(|scope| {
        for (key, (_, address)) in keys.iter().flat_map(|key| bridges.iter().map(move |it| (key, it))) {
            scope.spawn(|| assert!([200, 502, 504].contains(&shop.add_at(address, key))));
        }
    });

    for key in &keys {
        let mut statuses = bridges.each_ref().map(|(_, address)| shop.add_at(address, key));
        statuses.sort();
        assert_eq!(statuses, [200, 502], "{key}");
    }
    assert_eq!(shop.site.add(0), keys.len());
}

#[tokio::test]
async fn a_paused_bridge_holds_up_its_neighbours_new_keys_until_it_is_stopped() {
    let shop = Shop::new(1).await;
    let old = shop.bridge();
    assert_eq!(shop.add_at(&shop.address, "first"), 200);
    signal(&old.child, "STOP");
    let (_new, new) = shop.neighbour("new", " --timeout 3");
    let last_answer = |key| {
        eventually(key, async || Some(shop.add_at(&new, key)).filter(|it| ![202, 503, 504].contains(it)))
    };

    assert_eq!(shop.add_at(&new, "first"), 504);
    drop(old);

    assert_eq!([last_answer("first").await, last_answer("second").await], [502, 200]);
    assert_eq!(shop.site.add(0), 2);
}

#[tokio::test]
async fn a_new_bridge_takes_no_key_beside_one_that_runs_with_an_older_copy_of_its_store() {
    let shop = Shop::new(1).await;
    drop(shop.bridge());
    let (copy, old) = (fs::read(shop.store_file()).unwrap(), shop.bridge());
    assert_eq!(shop.add_at(&shop.address, "first"), 200);
    drop(old);
    fs::write(shop.store_file(), copy).unwrap();

    let (_old, (_new, new)) = (shop.bridge(), shop.neighbour("new", ""));

    assert_eq!((shop.add_at(&new, "first"), shop.site.add(0)), (502, json!(1)));
}

/// Bug 3083.
#[tokio::test]
async fn a_request_is_new_though_another_tenants_bridge_has_had_the_same_words() {
    let shop = Shop::new(1).await;
    shop.site.json(&format!("admit 2 --name second --owner {}", shop.site.whoami()));
    shop.site.json("deploy probe.wasm --name counter --tenant 2");
    let first = shop.bridge();
    assert_eq!(shop.add_at(&shop.address, "basket-1"), 200);
    drop(first);

    let (_second, second) = shop.neighbour("second", " --tenant 2");

    assert_eq!(shop.add_at(&second, "basket-1"), 200);
}
