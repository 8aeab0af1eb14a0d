//! What one tenant, one stranger or one cut-off subnet can do to calls that have nothing to do with it. No node lies.

use std::sync::LazyLock;
use std::time::Duration;

use borsh::BorshSerialize;
use probe::Op;
use tess_client::{Client, Receipt};
use tess_crypto::{Hash, SecretKey};
use tess_protocol::limits::BLOCK_GAS_MAX;
use tess_protocol::manager::{ADMIT, Admit, CREATE, Create, DEPLOY, Quotas, Tenant};
use tess_protocol::{Call, CellId, Nonce, SignedCall, SubnetId, TenantId, Verdict, encode};
use tess_sim::{Setup, Sim, Ticket};

use crate::stories::{SECOND, add_at};

pub(crate) const SHOP: TenantId = TenantId(1);
const HOSTILE: TenantId = TenantId(2);

pub(crate) static PROBE: LazyLock<Vec<u8>> = LazyLock::new(|| {
    tess_build::build_cell_once(concat!(env!("CARGO_MANIFEST_DIR"), "/../cells/probe")).unwrap()
});

fn network(subnets: u16, nodes: u8) -> Sim {
    Sim::new(Setup { subnets, nodes, real_signatures: false, ..Setup::default() })
}

/// What Gatehouse is granted.
pub(crate) fn whole_block() -> Quotas {
    Quotas { assured_gas: BLOCK_GAS_MAX, ..Quotas::default() }
}

fn run(sim: &mut Sim, client: &Client, cell: CellId, method: &str, args: &[u8]) -> Verdict {
    let ticket = sim.send(client, sim.sign(client, cell, method, args));
    sim.wait(&ticket).verdict
}

/// Admits the tenant to the subnet, and creates two cells of the module there.
pub(crate) fn move_in(sim: &mut Sim, subnet: u16, id: TenantId, quotas: Quotas, wasm: &[u8]) -> [CellId; 2] {
    let (operator, owner, manager) = (
        sim.operator(),
        Client::newcomer(SecretKey::from_seed(Hash::of(&encode(&id)).0)).with_salts_from(0),
        CellId::manager(SubnetId(subnet), id),
    );
    let tenant = Tenant { name: format!("tenant {id}"), owner: owner.public(), quotas };
    run(
        sim,
        &operator,
        CellId { tenant: TenantId::OPERATOR, ..manager },
        ADMIT,
        &encode(&Admit { id, tenant }),
    );
    run(sim, &owner, manager, DEPLOY, wasm);
    [1, 2].map(|number| {
        let create = Create { number, name: None, module: Hash::of(wasm), args: Vec::new() };
        assert_eq!(run(sim, &owner, manager, CREATE, &encode(&create)), Verdict::Replied(Vec::new()));
        CellId { number, ..manager }
    })
}

/// A cell that sends `copies` of one call whenever its timer fires, which is in every block. Each call of `start` sets a timer.
fn sender(to: CellId, method: &str, args: Vec<u8>, copies: u32) -> Vec<u8> {
    let (call, timer) =
        (encode(&(to, method, args, "", [0u8; 0].to_vec())), encode(&(0u64, "go", [0u8; 0].to_vec())));
    let text = |bytes: &[u8]| bytes.iter().map(|byte| format!("\\{byte:02x}")).collect::<String>();
    wat::parse_str(format!(
        r#"(module
            (import "tess" "send" (func $send (param i32 i32) (result i32)))
            (import "tess" "set_timer" (func $set_timer (param i32 i32)))
            (memory 1) (global (export "__heap_base") i32 (i32.const 32768))
            (data (i32.const 64) "{}") (data (i32.const 128) "{}")
            (func $again (export "call:start") (result i64)
                (call $set_timer (i32.const 64) (i32.const {})) (i64.const 1))
            (func (export "timer:go") (result i64) (local $sent i32)
                (loop
                    (drop (call $send (i32.const 128) (i32.const {})))
                    (br_if 0 (i32.ne (i32.const {copies}) (local.tee $sent (i32.add (local.get $sent) (i32.const 1))))))
                (call $again)))"#,
        text(&timer),
        text(&call),
        timer.len(),
        call.len()
    ))
    .unwrap()
}

/// The calls of some period, and how long the answered ones waited.
#[derive(Debug)]
struct Served {
    sent: usize,
    answered: usize,
    longest: Duration,
}

/// New users make ten calls a second for `seconds`, and are then given five more. `meanwhile` runs every 10 ms.
fn serve(
    sim: &mut Sim,
    (cell, method, args): (CellId, &str, &impl BorshSerialize),
    seconds: u32,
    mut meanwhile: impl FnMut(&mut Sim),
) -> Served {
    let (mut open, mut waits) = (Vec::<(_, Ticket<Receipt>)>::new(), Vec::new());
    for step in 0..(seconds + 5) * 100 {
        if step % 10 == 0 && step < seconds * 100 {
            let client = sim.new_client();
            open.push((sim.now(), sim.begin_call(&client, cell, method, args)));
        }
        meanwhile(sim);
        sim.run_for(SECOND / 100);
        let is_replied = |it: &Receipt| matches!(it.verdict, Verdict::Replied(_));
        let answered =
            open.extract_if(.., |(_, call)| matches!(call.answer(), Some(Ok(it)) if is_replied(it)));
        waits.extend(answered.map(|(sent, _)| sim.now().since(sent)));
    }
    Served {
        sent: waits.len() + open.len(),
        answered: waits.len(),
        longest: waits.into_iter().max().unwrap_or_default(),
    }
}

fn assert_served(before: Served, during: Served, limit: Duration) {
    println!("before: {before:?}\nduring: {during:?}");
    assert!(before.answered == before.sent && before.longest < limit, "the control failed");
    assert!(during.answered == during.sent && during.longest < limit, "{during:?}");
}

/// A tenant with the default quotas keeps within its part of each stream (rule `gas.streams`), and all of them lead to subnet 0.
fn flood_streams_into_one_subnet(subnets: u16, nodes: u8, link_mbit_s: u32) {
    let link_model = tess_sim::LinkModel { link_mbit_s, ..Default::default() };
    let mut sim = Sim::new(Setup { subnets, nodes, real_signatures: false, link_model, ..Setup::default() });
    let [[section, _], [wallet, _]] =
        [0, 1].map(|subnet| move_in(&mut sim, subnet, SHOP, whole_block(), &PROBE));
    // It is not even admitted to subnet 0, so that subnet's operator has nobody to suspend.
    let wasm = sender(CellId { tenant: HOSTILE, ..section }, "none", vec![0; 16_000], 8);
    let senders: Vec<_> =
        (1..subnets).map(|it| move_in(&mut sim, it, HOSTILE, Quotas::default(), &wasm)[0]).collect();
    let buy = (wallet, "run", &add_at(section));
    let before = serve(&mut sim, buy, 2, |_| ());

    senders.into_iter().for_each(|cell| sim.call::<()>(cell, "start", &()));
    for _ in 0..3 {
        println!(
            "{:?}, backlogs {:?}",
            serve(&mut sim, buy, 2, |_| ()),
            sim.status(nodes.into()).unwrap().backlogs
        );
    }

    assert_served(before, serve(&mut sim, buy, 2, |_| ()), 2 * SECOND);
}

#[test]
fn control_a_tenant_that_fills_its_part_of_one_stream_holds_nobody_up() {
    flood_streams_into_one_subnet(2, 4, 10_000);
}

#[test]
fn a_tenant_that_fills_its_part_of_seven_streams_holds_nobody_up() {
    flood_streams_into_one_subnet(8, 4, 10_000);
}

#[test]
fn a_tenant_that_fills_its_part_of_two_streams_between_subnets_of_13_holds_nobody_up() {
    flood_streams_into_one_subnet(3, 13, 480);
}

/// A tenant with the default quotas calls one of the shop's cells from other subnets. The shop's users call another cell.
fn flood_a_cell_from_other_subnets(subnets: u16, timers: u32, method: &str, args: Vec<u8>) {
    let mut sim = network(subnets, 4);
    let [target, cell] = move_in(&mut sim, 0, SHOP, whole_block(), &PROBE);
    let wasm = sender(target, method, args, 150);
    let senders: Vec<_> =
        (1..subnets).map(|it| move_in(&mut sim, it, HOSTILE, Quotas::default(), &wasm)[0]).collect();
    let before = serve(&mut sim, (cell, "add", &1u64), 2, |_| ());

    // Each timer sends 150 calls in each block, for 16 million gas.
    senders.iter().for_each(|cell| (0..timers).for_each(|_| sim.call::<()>(*cell, "start", &())));
    for _ in 0..2 {
        println!("{:?}", serve(&mut sim, (cell, "add", &1u64), 2, |_| ()));
    }

    assert_served(before, serve(&mut sim, (cell, "add", &1u64), 5, |_| ()), SECOND);
}

#[test]
fn another_tenants_calls_to_one_cell_do_not_shut_the_users_of_all_cells_out() {
    flood_a_cell_from_other_subnets(4, 2, "run", encode(&vec![Op::Burn(100_000)]));
}

/// Promise P18. Three subnets send one cell three times what it can run, for long enough to fill their quotas.
#[test]
fn a_rush_on_one_cell_from_three_subnets_is_delayed_and_nobody_is_told_busy() {
    let mut sim = network(4, 4);
    let quotas = Quotas { calls_in_flight: 1_500, ..whole_block() };
    let [[section, _], wallets @ ..] = [0, 1, 2, 3].map(|it| move_in(&mut sim, it, SHOP, quotas, &PROBE));
    let to = tess_protocol::decode(&encode(&section)).unwrap();
    let buy = vec![Op::Forward(probe::Message::run(to, &[Op::Burn(1_000_000)], 0))];

    let mut calls = Vec::new();
    for _ in 0..300 {
        for wallet in wallets.as_flattened().iter().cycle().take(30) {
            let client = sim.new_client();
            calls.push(sim.begin_call(&client, *wallet, "run", &buy));
        }
        sim.run_for(SECOND / 100);
    }
    sim.run_for(20 * SECOND);

    let is_served = |call: &&Ticket<Receipt>| matches!(call.answer(), Some(Ok(it)) if it.verdict == Verdict::Replied(Vec::new()));
    let unserved = Vec::from_iter(calls.iter().filter(|call| !is_served(call)));
    assert!(unserved.is_empty(), "{} calls, such as {:?}", unserved.len(), unserved[0].answer());
}

/// The stranger's calls wait for a nonce that never comes. So they never run, cost no gas and are never held back.
#[test]
fn a_strangers_early_calls_do_not_use_up_the_honest_authors_shares() {
    let mut sim = network(1, 13);
    let [costly, cell] = move_in(&mut sim, 0, SHOP, whole_block(), &PROBE);
    // Once, some message to some cell of the tenant has cost much.
    sim.call::<()>(costly, "run", &vec![Op::Burn(12_000_000)]);
    let before = serve(&mut sim, (cell, "add", &1u64), 2, |_| ());

    // A hundred small calls a second to each node. Each key makes three, so that some are in the class that weighs most.
    let (network, mut steps) = (sim.sign(&sim.operator(), cell, "", &[]).network(), 0u64..);
    let during = serve(&mut sim, (cell, "add", &1u64), 20, |sim| {
        let step = steps.next().unwrap();
        for node in 0..13 {
            let key = SecretKey::from_seed(Hash::of(&encode(&(step / 3, node as u8))).0);
            let call = Call { network, cell: costly, nonce: Nonce(1 + step % 3), method: "", args: &[] };
            sim.send_as_stranger(node, vec![call.sign(&key).unwrap()]);
        }
    });

    assert_served(before, during, SECOND);
}

/// Bug 41. The tenant has little storage, and its calls that wait for a subnet must keep nothing from the others.
#[test]
fn a_subnet_that_is_cut_off_holds_up_only_the_calls_that_need_it() {
    let mut sim = network(3, 4);
    let quotas = Quotas { storage_bytes: 64 << 20, ..whole_block() };
    let [[wallet, cell], [healthy, _], [cut_off, _]] =
        [0, 1, 2].map(|it| move_in(&mut sim, it, SHOP, quotas, &PROBE));
    let before = serve(&mut sim, (cell, "run", &add_at(healthy)), 2, |_| ());

    // Far fewer calls than the 24,000 that one cell may have in flight to one subnet.
    sim.isolate(8..12);
    for _ in 0..45 {
        for _ in 0..100 {
            let client = sim.new_client();
            sim.send_to(
                sim.elapsed().subsec_millis() as usize / 100 % 4,
                sim.sign(&client, wallet, "run", &encode(&add_at(cut_off))),
            );
        }
        sim.run_for(SECOND / 10);
    }
    println!("within the subnet: {:?}", serve(&mut sim, (cell, "add", &1u64), 2, |_| ()));

    assert_served(before, serve(&mut sim, (cell, "run", &add_at(healthy)), 10, |_| ()), 2 * SECOND);
}

/// The stranger calls for large replies, and the users of another cell for small ones.
#[test]
fn large_replies_to_a_stranger_do_not_hold_up_the_users_of_another_cell() {
    let mut sim = network(1, 4);
    let [store, cell] =
        move_in(&mut sim, 0, SHOP, Quotas { storage_bytes: 16 << 20, ..whole_block() }, &PROBE);
    sim.call::<()>(store, "run", &vec![Op::Put(vec![1], vec![0; 16_000])]);
    let before = serve(&mut sim, (cell, "add", &1u64), 2, |_| ());

    let (network, mut keys) = (sim.sign(&sim.operator(), cell, "", &[]).network(), 0u64..);
    let args = encode(&vec![Op::Get(vec![1])]);
    let mut stranger = |sim: &mut Sim| {
        for node in 0..4 {
            let key = SecretKey::from_seed(Hash::of(&encode(&keys.next())).0);
            let call = Call { network, cell: store, nonce: Nonce(0), method: "run", args: &args };
            sim.send_as_stranger(node, vec![call.sign(&key).unwrap()]);
        }
    };
    let mut during = Served { sent: 0, answered: 0, longest: Duration::ZERO };
    for _ in 0..20 {
        let Served { sent, answered, longest } = serve(&mut sim, (cell, "add", &1u64), 10, &mut stranger);
        print!("{answered} ");
        during = Served {
            sent: during.sent + sent,
            answered: during.answered + answered,
            longest: during.longest.max(longest),
        };
    }

    assert_served(before, during, SECOND);
}

/// The users call the very cell that gives the stranger its large replies.
#[test]
fn large_replies_to_a_stranger_do_not_hold_up_the_users_of_that_cell() {
    let mut sim = network(1, 4);
    let [store, _] = move_in(&mut sim, 0, SHOP, Quotas { storage_bytes: 16 << 20, ..whole_block() }, &PROBE);
    sim.call::<()>(store, "run", &vec![Op::Put(vec![1], vec![0; 16_000])]);
    let (network, mut keys) = (sim.sign(&sim.operator(), store, "", &[]).network(), 0u64..);
    let args = encode(&vec![Op::Get(vec![1])]);

    let during = serve(&mut sim, (store, "add", &1u64), 10, |sim| {
        for node in 0..4 {
            let key = SecretKey::from_seed(Hash::of(&encode(&keys.next())).0);
            let call = Call { network, cell: store, nonce: Nonce(0), method: "run", args: &args };
            sim.send_as_stranger(node, vec![call.sign(&key).unwrap()]);
        }
    });

    assert_eq!(during.answered, during.sent, "the stranger has the cell to itself");
}

/// A stranger's call, from a key that only `number` names.
fn strangers_call(sim: &Sim, number: u64, cell: CellId, nonce: u64, ops: &[Op]) -> SignedCall {
    let (network, args) = (sim.sign(&sim.operator(), cell, "", &[]).network(), encode(&ops));
    let call = Call { network, cell, nonce: Nonce(nonce), method: "run", args: &args };
    call.sign(&SecretKey::from_seed(Hash::of(&encode(&number)).0)).unwrap()
}

/// A cell of a tenant with little storage, which replies to [`get_large`] with 16 KB.
fn small_store(sim: &mut Sim) -> CellId {
    let [store, _] = move_in(sim, 0, SHOP, Quotas { storage_bytes: 16 << 20, ..whole_block() }, &PROBE);
    sim.call::<()>(store, "run", &vec![Op::Put(vec![1], vec![0; 16_000])]);
    store
}

fn get_large() -> Vec<Op> {
    vec![Op::Get(vec![1])]
}

/// The users want large replies too. The stranger's calls come all at once, or wait in the state and are released at once.
#[test]
fn a_burst_of_calls_for_large_replies_leaves_them_for_the_users() {
    for nonces in [1, 100] {
        let mut sim = network(1, 4);
        let store = small_store(&mut sim);
        // With one nonce for each key, there are ten bursts of new keys.
        let bursts = if nonces == 1 { 10 } else { 1 };
        let keys = 3_000 / nonces;
        for (first, nonce) in
            (0..bursts).flat_map(|it| (0..nonces).rev().map(move |nonce| (it * keys, nonce)))
        {
            for node in 0..4 {
                let calls = (first + node..first + keys)
                    .step_by(4)
                    .map(|key| strangers_call(&sim, key, store, nonce, &get_large()));
                sim.send_as_stranger(node as usize, calls.collect());
            }
            sim.run_for(SECOND / 10);
        }
        sim.run_for(2 * SECOND);

        let after = serve(&mut sim, (store, "run", &get_large()), 10, |_| ());

        assert!(after.answered == after.sent && after.longest < SECOND, "{nonces} nonces: {after:?}");
    }
}

/// The stranger asks a cell for large replies that come from a subnet which is cut off, so that all come at once.
fn ask_for_large_replies_that_are_delayed(has_given_them_before: bool) -> (Sim, CellId) {
    delay_large_replies(has_given_them_before, |sim, node, call| sim.send_as_stranger(node, vec![call]))
}

fn delay_large_replies(
    has_given_them_before: bool,
    send: impl Fn(&mut Sim, usize, SignedCall),
) -> (Sim, CellId) {
    let mut sim = network(2, 4);
    let (store, [far, _]) = (small_store(&mut sim), move_in(&mut sim, 1, SHOP, whole_block(), &PROBE));
    let to = tess_protocol::decode(&encode(&far)).unwrap();
    let (delayed, mut keys) = ([Op::Forward(probe::Message::run(to, &[], 0).then(&get_large()))], 0..);
    let mut ask = |sim: &mut Sim, ops: &[Op]| {
        for (node, key) in (0..4).zip(&mut keys) {
            let call = strangers_call(sim, key, store, 0, ops);
            send(sim, node, call);
        }
        sim.run_for(SECOND / 50);
    };
    ask(&mut sim, &if has_given_them_before { get_large() } else { Vec::new() });
    sim.isolate(4..8);
    (0..500).for_each(|_| ask(&mut sim, &delayed));
    sim.heal(4..8);
    sim.run_for(10 * SECOND);

    let after = serve(&mut sim, (store, "add", &1u64), 2, |_| ());

    assert_eq!(after.answered, after.sent, "the delayed replies have shut the users out");
    (sim, store)
}

#[test]
fn delayed_large_replies_shut_nobody_out_of_a_cell_that_has_given_one() {
    ask_for_large_replies_that_are_delayed(true);
}

#[test]
fn delayed_large_replies_shut_nobody_out_of_a_cell_that_has_given_none() {
    ask_for_large_replies_that_are_delayed(false);
}

/// The stranger goes on asking, and the users want large replies too.
#[test]
fn users_get_large_replies_while_a_stranger_whose_replies_were_delayed_goes_on() {
    let ((mut sim, store), mut keys) = (ask_for_large_replies_that_are_delayed(false), 10_000..);

    let during = serve(&mut sim, (store, "run", &get_large()), 10, |sim| {
        for (node, key) in (0..4).zip(&mut keys) {
            sim.send_as_stranger(node, vec![strangers_call(sim, key, store, 0, &get_large())]);
        }
    });

    assert!(during.answered == during.sent && during.longest < SECOND, "{during:?}");
}

/// Bug 48. Nodes see all of a gateway's users at one address.
#[test]
fn delayed_replies_do_not_shut_out_those_who_share_the_strangers_gateway() {
    for is_named in [false, true] {
        let (mut sim, store) =
            delay_large_replies(false, |sim, node, call| sim.send_as_gateway(node, is_named, call));
        let client = sim.new_client();
        let count = |sim: &mut Sim| {
            let call = sim.begin_call(&client, store, "add", &0u64);
            sim.wait(&call).verdict
        };
        let before = count(&mut sim);

        let call = strangers_call(&sim, 10_000, store, 0, &[Op::Add(1)]);
        (0..4).for_each(|node| sim.send_as_gateway(node, is_named, call.clone()));
        sim.run_for(5 * SECOND);

        assert_ne!(count(&mut sim), before, "a user is shut out with the stranger");
    }
}

/// The stranger goes on asking for large replies, through the gateway and directly, and the gateway's users want them too.
#[test]
fn a_gateways_users_get_large_replies_while_a_stranger_behind_it_goes_on() {
    for is_named in [false, true] {
        let (mut sim, store) =
            delay_large_replies(false, |sim, node, call| sim.send_as_gateway(node, is_named, call));
        let before: u64 = sim.call(store, "add", &0u64);

        for step in 0..400u64 {
            let call = |key: u64, ops: &[Op]| strangers_call(&sim, 10_000 + 3 * step + key, store, 0, ops);
            let calls = [call(0, &get_large()), call(1, &[]), call(2, &[Op::Add(1), Op::Get(vec![1])])];
            let ([large, small, users], node) = (calls, (step / 10 % 4) as usize);
            sim.send_as_gateway(node, is_named, large);
            sim.send_as_stranger(node, vec![small]);
            if step % 10 == 9 {
                sim.send_as_gateway(node, is_named, users);
            }
            sim.run_for(SECOND / 100);
        }
        sim.run_for(SECOND);

        assert_eq!(sim.call::<u64>(store, "add", &0u64), before + 40, "users are shut out with the stranger");
    }
}

/// Bug 41. A gateway's client has a large outcome, and then makes many calls that wait for a subnet which is cut off.
#[test]
fn a_gateway_is_not_held_to_its_calls_that_wait_for_a_subnet() {
    for is_named in [false, true] {
        let mut sim = network(2, 4);
        let (store, [far, _]) = (small_store(&mut sim), move_in(&mut sim, 1, SHOP, whole_block(), &PROBE));
        let cell = if is_named { store } else { CellId { number: 2, ..store } };
        let send = |sim: &mut Sim, key, cell, ops: &[Op]| {
            sim.send_as_gateway(0, is_named, strangers_call(sim, key, cell, 0, ops));
            sim.run_for(SECOND / 20);
        };
        send(&mut sim, 0, store, &get_large());
        sim.isolate(4..8);
        (1..300).for_each(|key| send(&mut sim, key, cell, &add_at(far)));
        sim.run_for(3 * SECOND);

        send(&mut sim, 300, cell, &[Op::Add(1)]);
        sim.run_for(SECOND);

        assert_eq!(
            sim.call::<u64>(cell, "add", &0u64),
            1,
            "one subnet has stopped all of the client's calls"
        );
    }
}

#[test]
fn a_client_of_a_small_tenant_can_send_many_calls_at_once() {
    let mut sim = network(1, 13);
    let (store, client) = (small_store(&mut sim), sim.new_client());

    let calls = Vec::from_iter((0..250).map(|_| sim.begin_call(&client, store, "add", &1u64)));
    sim.run_for(10 * SECOND);

    assert_eq!(calls.iter().filter(|call| matches!(call.answer(), Some(Ok(_)))).count(), 250);
}

/// Rule `admission.new-keys`. The stranger fills the tenant's room for new keys, and goes on sending 400 a second.
#[test]
fn newcomers_get_in_while_a_stranger_goes_on_sending_new_keys() {
    let mut sim = network(1, 4);
    let storage_bytes = 5 * PROBE.len() as u64;
    let [cell, _] = move_in(&mut sim, 0, SHOP, Quotas { storage_bytes, ..whole_block() }, &PROBE);
    let mut keys = 0..;
    let mut flood = |sim: &mut Sim, steps| {
        for _ in 0..steps {
            (0..4).zip(&mut keys).for_each(|(node, key)| {
                sim.send_as_stranger(node, vec![strangers_call(sim, key, cell, 0, &[])]);
            });
            sim.run_for(SECOND / 100);
        }
    };
    flood(&mut sim, storage_bytes / 64 / 4);

    let newcomers = [(); 12].map(|()| {
        let client = sim.new_client();
        let call = sim.begin_call(&client, cell, "add", &1u64);
        flood(&mut sim, 500);
        call
    });
    flood(&mut sim, 1_000);

    let got_in = newcomers.iter().filter(|call| matches!(call.answer(), Some(Ok(_)))).count();
    assert_eq!(got_in, 12, "a newcomer never got in");
}

/// A cell whose `burn` takes 19 million gas, and whose `look` takes next to none.
const TWO_HANDLERS: &str = r#"(module (memory 1)
    (global (export "__heap_base") i32 (i32.const 1024))
    (func (export "call:look") (result i64) (i64.const 1))
    (func (export "call:burn") (result i64) (local $turns i32)
        (loop
            (drop (memory.grow (i32.const -1)))
            (br_if 0 (i32.ne (i32.const 3800) (local.tee $turns (i32.add (local.get $turns) (i32.const 1))))))
        (i64.const 1)))"#;

/// The cell's cost is not known yet, so the whole burst is accepted.
#[test]
fn one_burst_at_a_costly_handler_does_not_shut_the_users_of_other_cells_out() {
    let mut sim = network(1, 4);
    let [target, cell] = move_in(&mut sim, 0, SHOP, whole_block(), &wat::parse_str(TWO_HANDLERS).unwrap());
    let before = serve(&mut sim, (cell, "look", &()), 2, |_| ());

    // 3,000 calls of 125 bytes, once, from one address.
    for node in 0..4 {
        let calls = Vec::from_iter((0..750).map(|_| {
            let client = sim.new_client();
            sim.sign(&client, target, "burn", &[])
        }));
        sim.send_as_stranger(node, calls);
    }
    sim.run_for(SECOND);

    assert_served(before, serve(&mut sim, (cell, "look", &()), 40, |_| ()), SECOND);
}

/// Early calls are accepted whatever the load when their turn comes (rule `nonces.early`).
#[test]
fn early_calls_that_are_released_at_once_do_not_shut_the_users_of_other_cells_out() {
    let mut sim = network(1, 4);
    let [target, cell] = move_in(&mut sim, 0, SHOP, whole_block(), &wat::parse_str(TWO_HANDLERS).unwrap());
    let before = serve(&mut sim, (cell, "look", &()), 2, |_| ());

    // 3,000 calls of 125 bytes, once, from one address to one node.
    let mut first_calls = Vec::new();
    for _ in 0..12 {
        let client = sim.new_client();
        first_calls.push(sim.sign(&client, target, "burn", &[]));
        let early = Vec::from_iter((1..250).map(|_| sim.sign(&client, target, "burn", &[])));
        sim.send_as_stranger(0, early);
        sim.run_for(SECOND / 5);
    }
    sim.send_as_stranger(0, first_calls);
    sim.run_for(SECOND);

    assert_served(before, serve(&mut sim, (cell, "look", &()), 60, |_| ()), SECOND);
}

/// Unless its drop ends the wait for an early call, each takes one of a node's 400,000 places for a minute.
#[test]
fn a_strangers_early_calls_do_not_take_all_places_for_calls_that_wait() {
    let mut sim = network(1, 4);
    let [unused, cell] = move_in(&mut sim, 0, SHOP, whole_block(), &PROBE);
    let before = serve(&mut sim, (cell, "add", &1u64), 2, |_| ());
    let (network, mut nonces) = (sim.sign(&sim.operator(), cell, "", &[]).network(), 0u64..);
    for _ in 0..4_200 {
        let key = SecretKey::from_seed(Hash::of(&encode(&nonces.next())).0);
        let call = |nonce| {
            Call { network, cell: unused, nonce: Nonce(nonce), method: "", args: &[] }.sign(&key).unwrap()
        };
        let calls = Vec::from_iter((1..=100).map(call));
        (0..4).for_each(|node| sim.send_as_stranger(node, calls.clone()));
        sim.run_for(SECOND / 100);
    }
    sim.run_for(SECOND);
    let refusals = |sim: &Sim| {
        (0..4)
            .map(|node| sim.metric(node, r#"tess_refusals_total{request="call",reason="overloaded"}"#))
            .sum::<u64>()
    };
    let refused = refusals(&sim);

    let after = serve(&mut sim, (cell, "add", &1u64), 5, |_| ());

    println!("{before:?} {after:?}");
    assert_eq!(refusals(&sim) - refused, 0, "an idle subnet has told 50 honest calls that it is overloaded");
}
