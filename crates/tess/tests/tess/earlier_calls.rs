//! Bug 184. A run of `tess deploy` that was cut short has left calls behind, and the owner runs it again.

use std::fs;

use probe::Op::{Add, Burn};
use probe::{Op, script};
use tess_client::{Client, ConnectionPool};
use tess_cluster::Options;
use tess_crypto::{Hash, SecretKey};
use tess_protocol::keys::{self, KeyRange};
use tess_protocol::manager::{CREATE, Create, UPGRADE, Upgrade};
use tess_protocol::{Call, CellId, Nonce, SubnetId, TenantId, decode, encode};

use crate::net::{PROBE, TIMEOUT, eventually, user};
use crate::site::{Site, options};

/// The cells `counter` on subnet 0 and `other` on subnet 1 run the probe. Cell 9 of each subnet is there to keep its manager busy.
struct FirstRun {
    site: Site,
    pool: ConnectionPool,
    owner: Client,
}

/// The probe, with an empty custom section that makes it another module.
fn second() -> Vec<u8> {
    [&PROBE[..], &[0, 2, 1, b'x']].concat()
}

fn manager(subnet: u16) -> CellId {
    CellId::manager(SubnetId(subnet), TenantId(1))
}

fn upgrade(number: u32, ops: &[Op]) -> Vec<u8> {
    encode(&Upgrade { number, module: Hash::of(&second()), args: script(ops) })
}

pub(crate) fn owners_key(site: &Site) -> SecretKey {
    let seed = hex::decode(fs::read_to_string(site.path(".tess/user.key")).unwrap().trim()).unwrap();
    SecretKey::from_seed(seed.try_into().unwrap())
}

impl FirstRun {
    async fn new() -> Self {
        let site = Site::with_counter(Options { subnets: 2, nodes: 1, ..options() }).await;
        site.json("deploy probe.wasm --name other --subnet 1");
        fs::write(site.path("second.wasm"), second()).unwrap();
        let options = tess_client::Options { timeout: TIMEOUT, ..Default::default() };
        let pool = ConnectionPool::new(site.cluster.network().clone(), options).unwrap();
        let owner = Client::new(owners_key(&site));
        for subnet in pool.network().subnet_ids() {
            let manager = pool.manager(&owner, subnet, TenantId(1));
            manager.guard_reads().await.unwrap();
            let module = manager.deploy(&second()).await.unwrap();
            manager.create(&Create { number: 9, name: None, module, args: Vec::new() }).await.unwrap();
        }
        Self { site, pool, owner }
    }

    /// Returns once the call has taken its nonce, behind many blocks of work.
    async fn leaves_queued(&self, manager: CellId, method: &str, args: &[u8]) {
        let Self { pool, owner, .. } = self;
        let send = |method, args: &[u8]| {
            pool.send(owner, owner.sign(pool.network().id, manager, method, args).unwrap())
        };
        let mut answers: Vec<_> = (0..200).map(|_| send(UPGRADE, &upgrade(9, &[Burn(15_000_000)]))).collect();
        answers.push(send(method, args));
        let nonce = KeyRange::only(keys::nonce(manager, &owner.public()));
        eventually("the call to be accepted", async || {
            let reading = pool.read(Some(owner), manager.subnet, vec![nonce.clone()]).await.ok()?;
            (decode::<Nonce>(&reading.pages[0].entries[0].1).ok() == owner.next_nonce(manager)).then_some(())
        })
        .await;
    }

    /// Leaves a call to the manager of subnet 0 that will run just after the owner's next one.
    async fn leaves_behind_a_gap(&self, method: &str, args: &[u8]) {
        let (pool, network, cell) = (&self.pool, self.pool.network().id, manager(0));
        let nonce = self.owner.next_nonce(cell).unwrap().next();
        let early = Call { network, cell, nonce, method, args };
        let _answer = pool.send(&user(1), early.sign_salted(&owners_key(&self.site), [0; 8]).unwrap());
        // These follow it to the only node, so it waits in the state by the time that they have run.
        let caller = user(2);
        for _ in 0..3 {
            pool.call(&caller, CellId { number: 1, ..cell }, "add", &encode(&0u64)).await.unwrap();
        }
    }

    /// As of now, with all of the owner's calls run.
    async fn module_of_the_counter(&self) -> Hash {
        let manager = self.pool.manager(&Client::new(owners_key(&self.site)), SubnetId(0), TenantId(1));
        manager.guard_reads().await.unwrap();
        manager.summary(1).await.unwrap().unwrap().module
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn deploy_does_not_convert_a_store_whose_upgrade_is_queued() {
    let first = FirstRun::new().await;
    first.leaves_queued(manager(1), UPGRADE, &upgrade(1, &[Add(1)])).await;

    let add = hex::encode(script(&[Add(1)]));
    first.site.json(&format!(r#"deploy second.wasm --name counter --all --upgrade "{add}""#));

    assert_eq!([first.site.add(0), first.site.json("call other add 0")["value"].take()], [1, 1]);
}

#[tokio::test(flavor = "multi_thread")]
async fn deploy_takes_back_an_upgrade_that_is_queued() {
    let first = FirstRun::new().await;
    first.leaves_queued(manager(0), UPGRADE, &upgrade(1, &[])).await;

    assert_eq!(first.site.json("deploy probe.wasm --name counter")["action"], "upgraded");

    assert_eq!(first.module_of_the_counter().await, Hash::of(&PROBE));
}

#[tokio::test(flavor = "multi_thread")]
async fn deploy_takes_back_an_upgrade_that_its_own_first_call_lets_in() {
    let first = FirstRun::new().await;
    first.leaves_behind_a_gap(UPGRADE, &upgrade(1, &[])).await;

    assert_eq!(first.site.json("deploy probe.wasm --name counter")["action"], "upgraded");

    assert_eq!(first.module_of_the_counter().await, Hash::of(&PROBE));
}

#[tokio::test(flavor = "multi_thread")]
async fn deploy_makes_no_namesake_of_a_cell_whose_creation_is_queued_on_another_subnet() {
    let first = FirstRun::new().await;
    let create = Create { number: 2, name: Some("twin".into()), module: Hash::of(&PROBE), args: Vec::new() };
    first.leaves_queued(manager(1), CREATE, &encode(&create)).await;

    let (_, said) = first.site.run("deploy probe.wasm --name twin");

    assert!(said.contains("after all") || said.contains("runs this module already"), "{said}");
}

/// Bug 1642.
#[tokio::test(flavor = "multi_thread")]
async fn deploy_takes_a_creation_that_its_own_first_call_lets_in_for_its_own() {
    let first = FirstRun::new().await;
    let create = Create { number: 2, name: Some("late".into()), module: Hash::of(&PROBE), args: Vec::new() };
    first.leaves_behind_a_gap(CREATE, &encode(&create)).await;

    assert_eq!(first.site.json("deploy probe.wasm --name late")["action"], "unchanged");
}

/// Bug 1003.
#[tokio::test(flavor = "multi_thread")]
async fn guarded_reads_show_an_earlier_upgrade_that_had_maps_to_copy() {
    let site = Site::with_counter(Options { nodes: 1, ..options() }).await;
    let cell = crate::migrations::deploy_orders(&site, 150_000).await;
    let options = tess_client::Options { timeout: TIMEOUT, ..Default::default() };
    let pool = ConnectionPool::new(site.cluster.network().clone(), options).unwrap();
    let manager = pool.manager(&Client::new(owners_key(&site)), cell.subnet, cell.tenant);
    let module = async || manager.summary(cell.number).await.unwrap().unwrap().module;
    let old = module().await;
    let deploy = crate::site::Leashed::spawn(&mut site.command("deploy v2.wasm --name orders"));
    eventually("the upgrade to begin", async || {
        (manager.migration(cell.number).await.ok()?.is_some() || module().await != old).then_some(())
    })
    .await;
    drop(deploy);

    manager.guard_reads().await.unwrap();

    assert_ne!(module().await, old);
}
