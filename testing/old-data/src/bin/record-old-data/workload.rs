//! Puts rows in every table that a small state can use.

use std::fs;
use std::time::Duration;

use anyhow::Result;
use probe::{Message, Op, script};
use tess_client::Client;
use tess_crypto::{Hash, SecretKey};
use tess_old_data::{
    AT_REST, BACKLOGGED, CROWDED, GUARDED, NARROW, ORDINARY, OVERDRAWN, OWNER, SUSPENDED, USER, cell, key,
};
use tess_protocol::catalog::Family;
use tess_protocol::directory::{Action, Ownership, SignedOrder, Task};
use tess_protocol::manager::{Memory, Quotas};
use tess_protocol::{Call, CellId, Nonce, Pass, PassPolicy, PassSubject, Time, TypeDigest, decode, encode};
use tess_protocol::{SubnetId, TenantId};

use crate::Release;
use crate::driver::Driver;

/// The first protocol versions, of those that are recorded, to have each feature.
const PASSES_AND_SUSPENSIONS: u16 = 3;
const WAITING_AND_HOLDING: u16 = 9;
const TYPED_CALLS: u16 = 9;
const ORDERS_AND_FAMILIES: u16 = 10;

pub(crate) fn message(to: CellId, ops: &[Op], tag: u64) -> Message {
    Message::run(decode(&encode(&to)).expect("cells and replicas encode an id alike"), ops, tag)
}

pub(crate) fn timer(at: Time, ops: &[Op]) -> Op {
    Op::SetTimer { at_us: at.0, script: script(ops) }
}

/// All that has ended before the stop: tenants, modules, cells, stores, logs, passes and outcomes.
pub(crate) async fn store(driver: &mut Driver, release: &Release) -> Result<()> {
    let [probe, counter] = ["probe.wasm", "counter.wasm"].map(|name| fs::read(release.folder.join(name)));
    let (probe, counter) = (probe?, counter?);
    let homes = [AT_REST, ORDINARY, GUARDED, SUSPENDED, NARROW, OVERDRAWN, BACKLOGGED].map(|it| (0, it));
    for (subnet, tenant) in homes.into_iter().chain([(1, AT_REST), (1, ORDINARY), (1, NARROW)]) {
        driver.admit(subnet, tenant, Quotas::default()).await?;
        driver.create(cell(subnet, tenant, 1), None, &probe).await?;
    }
    driver.create(cell(0, BACKLOGGED, 2), None, &probe).await?;
    driver.create(cell(0, AT_REST, 2), Some("counter"), &counter).await?;
    driver.call(&key(USER), cell(0, AT_REST, 2), "add", &encode(&41u64)).await?;

    for subnet in [0, 1] {
        let resting = cell(subnet, AT_REST, 1);
        let mut ops = Vec::from_iter((0..300u32).map(|n| Op::Put(encode(&n), format!("row {n}").into())));
        ops.extend([Op::Fill { values: 2, bytes: 60_000 }, Op::Log("grüß dich".into())]);
        ops.push(Op::Reply(vec![7; 4_000]));
        driver.run(resting, &ops).await?;
        driver.run(resting, &[Op::Forward(message(cell(1 - subnet, AT_REST, 1), &[Op::Note(1)], 2))]).await?;
        driver.expect(resting, [1]);
        driver.expect(resting, [2]);
        for ending in [Op::Refuse(vec![9]), Op::Trap] {
            anyhow::ensure!(driver.run(resting, &[ending]).await.is_err(), "the probe replied");
        }
    }
    // An empty custom section makes it another module.
    let (upgraded, successor) = (cell(0, AT_REST, 1), [&probe[..], &[0, 2, 1, b'2']].concat());
    driver.manage(upgraded, "deploy", &successor).await?;
    driver.manage(upgraded, "upgrade", &encode(&(1u32, Hash::of(&successor), Vec::<u8>::new()))).await?;

    if release.version >= PASSES_AND_SUSPENSIONS {
        require_passes(driver).await?;
    }
    if release.version >= WAITING_AND_HOLDING {
        crowd(driver, &counter).await?;
        overdraw(driver).await?;
    }
    if release.version >= ORDERS_AND_FAMILIES {
        let deleted = cell(0, AT_REST, 3);
        driver.create(deleted, Some("deleted"), &counter).await?;
        driver.manage(deleted, "delete", &encode(&deleted.number)).await?;
        let family = Family {
            subnets: vec![SubnetId(0)],
            module: Hash::of(&counter),
            creators: vec![upgraded],
            earlier: Vec::new(),
        };
        driver.manage(upgraded, "set_family", &encode(&("counters", Some(family)))).await?;
        govern(driver).await?;
    }
    Ok(())
}

async fn govern(driver: &mut Driver) -> Result<()> {
    let mut chain = Ownership::sole(driver.operator.public());
    for action in [
        Action::Manage { only_on: None, tasks: vec![Task::SetMemory(Memory { mib: 1_024 })] },
        Action::Recover { tenant: CROWDED, owner: key(USER).public() },
    ] {
        let order = chain.next_order(driver.pool.network().id, TenantId::OPERATOR, action);
        (chain.orders, chain.last_order) = (order.number, order.hash());
        let signed = SignedOrder { approvals: vec![order.approve(&driver.operator)], order };
        for subnet in [0, 1] {
            driver.operate(subnet, "order", &signed).await?;
        }
    }
    Ok(())
}

async fn require_passes(driver: &mut Driver) -> Result<()> {
    let (guarded, holder) = (cell(0, GUARDED, 1), Client::new(key(USER)));
    let policy = PassPolicy { issuer: key(OWNER).public(), guest_calls_per_s: 100, guest_nonce_bytes: 64 };
    driver.manage(guarded, "set_pass_policy", &encode(&Some(policy))).await?;
    driver.call(&key(10), guarded, "note", &encode(&1u64)).await?;

    let subject = PassSubject { network: driver.pool.network().id, tenant: GUARDED, client: holder.public() };
    let pass = Pass::issue(&key(OWNER), subject, Time(0), Time::NEVER).to_bytes();
    driver.expected.pass = Some(pass.to_vec());
    driver.expect(guarded, [1]);
    driver.operate(0, "limit_modules", (GUARDED, 17u32)).await
}

/// Guests' nonces take half of the tenant's quota, and the module nearly all the rest.
async fn crowd(driver: &mut Driver, counter: &[u8]) -> Result<()> {
    const NONCE_BYTES: u64 = 64;
    let (crowded, guests) = (cell(0, CROWDED, 1), counter.len() as u64 / NONCE_BYTES + 20);
    driver.admit(0, CROWDED, Quotas::default()).await?;
    driver.create(crowded, None, counter).await?;
    let mut answers = Vec::new();
    for guest in (0..guests).map(|n| SecretKey::from_seed(Hash::of(&encode(&n)).0)) {
        let call = driver.sign(&guest, crowded, "add", &encode(&1u64))?;
        answers.push(driver.pool.send(&Client::new(guest), call));
    }
    for answer in answers {
        answer.await?;
    }
    driver.admit(0, CROWDED, Quotas { storage_bytes: 2 * guests * NONCE_BYTES, ..Quotas::default() }).await
}

async fn overdraw(driver: &mut Driver) -> Result<()> {
    let overdrawn = cell(0, OVERDRAWN, 1);
    driver.admit(0, OVERDRAWN, Quotas { storage_bytes: 200_000, ..Quotas::default() }).await?;
    let fills = message(overdrawn, &[], 1).then(&[Op::Fill { values: 24, bytes: 60_000 }]);
    driver.run(overdrawn, &[Op::Send(fills), Op::Flood(message(overdrawn, &[], 2), 2)]).await?;
    driver.expect(overdrawn, 1..=3);
    Ok(())
}

/// Timers that fall due around the stop, and after it.
pub(crate) async fn set_timers(driver: &mut Driver, release: &Release, stop: Time) -> Result<()> {
    let ordinary = cell(0, ORDINARY, 1);
    let after = stop + Duration::from_secs(10);
    for probe in [ordinary, cell(1, ORDINARY, 1)] {
        let never = timer(Time(1 << 62), &[Op::Note(0)]);
        driver.run(probe, &[timer(after, &[Op::Note(1)]), timer(after, &[Op::Note(2)]), never]).await?;
        driver.expect(probe, [1, 2]);
    }

    // Only a timer can act in the very block of the stop, and so leave a draw unanswered and inboxes full.
    let costly = [Op::Note(1), Op::Burn(8_000_000)];
    let before = |ms| stop - Duration::from_millis(ms);
    driver.run(ordinary, &[timer(stop, &[Op::Random(3)])]).await?;
    driver.expect(ordinary, [3]);
    for (number, lead_ms) in [(1, 700), (2, 300)] {
        let (backlogged, tag) = (cell(0, BACKLOGGED, number), 1_000 + lead_ms);
        driver
            .run(ordinary, &[timer(before(lead_ms), &[Op::Flood(message(backlogged, &costly, tag), 60)])])
            .await?;
        driver.expect(ordinary, tag..tag + 60);
        driver.expect(backlogged, [1; 60]);
        let overtaking = (0..7).map(|n| timer(before(300 - 50 * n), &[Op::Note(10 + n)]));
        driver.run(backlogged, &Vec::from_iter(overtaking)).await?;
        driver.expect(backlogged, 10..17);
    }

    if release.version >= PASSES_AND_SUSPENSIONS {
        driver.run(cell(0, SUSPENDED, 1), &[timer(before(3_000), &[Op::Note(1)])]).await?;
        driver.operate(0, "suspend", (SUSPENDED, 0u64)).await?;
        driver.expect(cell(0, SUSPENDED, 1), [1]);
    }
    if release.version >= WAITING_AND_HOLDING {
        driver.call(&key(11), cell(0, CROWDED, 1), "add", &encode(&1u64)).await?;
    }
    Ok(())
}

/// Work that cannot end, since the subnets no longer reach each other or a nonce is missing.
pub(crate) async fn begin_calls(driver: &mut Driver, release: &Release) -> Result<()> {
    let (here, there) = (cell(0, ORDINARY, 1), cell(1, ORDINARY, 1));
    for (from, to) in [(here, there), (there, here)] {
        let mut ops = Vec::from_iter((0..5).map(|n| Op::Send(message(to, &[Op::Note(100 + n)], 110 + n))));
        ops.push(Op::Forward(message(to, &[Op::Note(105)], 115)));
        let call = driver.sign(&key(20), from, "run", &script(&ops))?;
        driver.leave_unanswered(call);
        driver.expect(to, 100..=105);
        driver.expect(from, 110..=115);
    }

    // More chains of another tenant than the pace allows.
    let forwarding = message(here, &[Op::Forward(message(there, &[Op::Note(200)], 201))], 2_000);
    driver.call(&key(OWNER), cell(0, GUARDED, 1), "run", &script(&[Op::Flood(forwarding, 60)])).await?;
    driver.expect(there, [200; 60]);
    driver.expect(here, [201; 60]);
    driver.expect(cell(0, GUARDED, 1), 2_000..2_060);

    if release.version >= WAITING_AND_HOLDING {
        use_up_room(driver).await?;
    }

    let missing = driver.sign(&key(21), here, "note", &encode(&300u64))?;
    driver.expected.missing_calls.push(missing.bytes().to_vec());
    let early = driver.sign(&key(21), here, "note", &encode(&301u64))?;
    driver.leave_unanswered(early);
    let args = encode(&302u64);
    let last = Call { network: missing.network(), cell: here, nonce: Nonce(2), method: "note", args: &args };
    driver.leave_unanswered(match release.version {
        ..TYPED_CALLS => last.sign(&key(21))?,
        _ => last.sign_typed(&key(21), [5; 8], TypeDigest::of_json(r#"{"struct":[["tag","u64"]]}"#))?,
    });
    driver.expect(here, 300..=302);
    Ok(())
}

/// Four chains pass through the cell itself to the other subnet, so it has no room left towards its own.
async fn use_up_room(driver: &mut Driver) -> Result<()> {
    let (here, there) = (cell(0, NARROW, 1), cell(1, NARROW, 1));
    let quotas = Quotas { cell_calls_in_flight: 4, assured_gas: 200_000, ..Quotas::default() };
    driver.admit(0, NARROW, quotas).await?;
    let large = message(there, &[Op::Note(1), Op::Reply(vec![3; 4_000]), Op::Reply(vec![])], 2);
    driver.run(here, &[Op::Flood(message(here, &[Op::Forward(large)], 10), 4)]).await?;
    driver.expect(there, [1; 4]);
    driver.expect(here, [2; 4]);
    driver.expect(here, 10..14);
    for tag in [20, 21] {
        let call = driver.sign(&key(22), here, "run", &script(&[Op::Forward(message(here, &[], tag))]))?;
        driver.leave_unanswered(call);
    }
    driver.expect(here, [20, 21]);
    Ok(())
}
