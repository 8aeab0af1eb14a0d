//! Rule `calls.share`: a block shares each tenant's gas between the authors of its batches.

use std::sync::Arc;

use probe::Op;
use tess_crypto::Hash;
use tess_protocol::manager::Quotas;
use tess_protocol::time_proof::TimeCall;
use tess_protocol::{Batch, CellId, NodeIndex, SubnetId, encode, keys};

use crate::net::{Net, RIVAL, SHOP};

/// A fourth of a block's gas pays for eight such calls.
const COSTLY: [Op; 1] = [Op::Burn(5_000_000)];

fn subnet_of_four() -> (Net, [CellId; 2]) {
    let mut net = Net::with_nodes(1, 4);
    net.admit(RIVAL, Quotas::default());
    let cells = [SHOP, RIVAL].map(|tenant| net.probe(0, tenant, 1));
    cells.into_iter().for_each(|cell| (0..30).for_each(|_| _ = net.run(cell, &COSTLY)));
    (net, cells)
}

/// Executes one block, each of whose batches is an author's calls to a cell. Returns how many of each were accepted.
fn accepted<const N: usize>(net: &mut Net, batches: [(usize, CellId, u32); N]) -> [usize; N] {
    let mut clients = 0..;
    let batches = batches.map(|(author, cell, calls)| {
        let calls = Vec::from_iter(
            clients.by_ref().take(calls as usize).map(|client| net.sign(client, cell, 0, &COSTLY)),
        );
        Arc::new(Batch::seal(0, &calls, &[], &[]).signed_by(&net.identities[author]))
    });
    let mut block = net.make_block(0);
    block.batches = batches.to_vec();
    net.execute(0, block);
    batches.map(|batch| batch.calls().iter().filter(|call| net.rejection(call.id()).is_none()).count())
}

#[test]
fn a_liar_gets_one_share_however_many_batches_it_puts_first() {
    let (mut net, [cell, _]) = subnet_of_four();

    assert_eq!(accepted(&mut net, [(0, cell, 50), (0, cell, 50), (1, cell, 2)]), [8, 0, 2]);
}

/// Rule `calls.time`.
#[test]
fn a_liars_time_calls_fill_only_its_own_rows_and_cost_no_tenant_anything() {
    let mut net = Net::with_nodes(1, 4);
    let call = |slot, root| TimeCall { slot, root: Hash([root; 32]) }.sign(net.network.id, SubnetId(0));
    let (honest, flood) =
        (vec![call(0, 1)], Vec::from_iter((0..=u8::MAX).cycle().take(1000).map(|it| call(it, 2))));
    let mut block = net.make_block(0);
    block.batches = [(0, honest), (1, flood)]
        .map(|(author, calls)| Arc::new(Batch::seal(0, &calls, &[], &[]).signed_by(&net.identities[author])))
        .into();

    let executed = net.execute(0, block);

    assert!(executed.rejected.is_empty() && executed.loads.values().all(|load| load.calls == 0));
    let rows = net.entries(0, keys::time_row(NodeIndex(0), 0)[..2].to_vec());
    assert_eq!((rows.len(), &rows[0].1[..]), (1 + 256, &[1; 32][..]));
}

#[test]
fn two_busy_authors_of_four_get_more() {
    let (mut net, [cell, _]) = subnet_of_four();

    assert_eq!(accepted(&mut net, [(0, cell, 24), (1, cell, 14)]), [24, 14]);
}

/// So many calls of one author, alone in their block, which is then run to its end. Returns how many were accepted.
fn accepted_alone(net: &mut Net, author: usize, cell: CellId, calls: u32) -> usize {
    let first = 1_000 * net.subnets[0].summary.block.height.0 as u32;
    let calls = Vec::from_iter((first..first + calls).map(|client| net.sign(client, cell, 0, &COSTLY)));
    let mut block = net.make_block(0);
    block.batches = vec![Arc::new(Batch::seal(0, &calls, &[], &[]).signed_by(&net.identities[author]))];
    let turned_away = net.execute(0, block).rejected.len();
    net.settle();
    calls.len() - turned_away
}

/// Bug 320.
#[test]
fn busy_authors_get_more_though_their_batches_fall_in_different_blocks() {
    let (mut net, [cell, _]) = subnet_of_four();

    let found = [0, 1, 2, 3, 0, 1].map(|author| accepted_alone(&mut net, author, cell, 24));

    assert_eq!(found, [8, 16, 24, 24, 24, 24]);
}

#[test]
fn a_liars_share_is_back_to_the_least_4_s_after_the_honest_authors_were_busy() {
    let (mut net, [cell, _]) = subnet_of_four();
    [1, 2, 3, 1, 2].into_iter().for_each(|author| _ = accepted_alone(&mut net, author, cell, 24));

    let found = Vec::from_iter((0..40).map(|_| accepted_alone(&mut net, 0, cell, 12)));

    assert_eq!((found[0], found[39]), (12, 8));
}

#[test]
fn one_tenants_calls_do_not_use_up_their_authors_share_for_another() {
    let (mut net, [shop, rival]) = subnet_of_four();

    assert_eq!(accepted(&mut net, [(0, rival, 50), (0, shop, 2)]), [8, 2]);
}

#[test]
fn a_liar_cannot_raise_its_share_by_sending_an_honest_author_calls_that_never_run() {
    let (mut net, [cell, _]) = subnet_of_four();
    let [of_liar, early] = [(0..50, 0), (50..100, 1)]
        .map(|(clients, nonce)| Vec::from_iter(clients.map(|it| net.sign(it, cell, nonce, &COSTLY))));
    let mut block = net.make_block(0);
    for (calls, author) in [&of_liar, &early].into_iter().zip(&net.identities) {
        block.batches.push(Arc::new(Batch::seal(0, calls, &[], &[]).signed_by(author)));
    }

    net.execute(0, block);

    assert_eq!(of_liar.iter().filter(|call| net.rejection(call.id()).is_none()).count(), 8);
}

/// An early call leaves its cell lightly loaded, and takes no gas until it is released.
#[test]
fn a_liar_cannot_store_early_calls_without_limit() {
    let (mut net, [cell, _]) = subnet_of_four();
    let early = Vec::from_iter((0..200).map(|client| net.sign(client, cell, 1, &COSTLY)));
    let mut block = net.make_block(0);
    block.batches.push(Arc::new(Batch::seal(0, &early, &[], &[]).signed_by(&net.identities[0])));

    net.execute(0, block);

    assert_eq!(early.iter().filter(|call| net.rejection(call.id()).is_none()).count(), 8);
}

/// As when a shop's cells are loaded before its sale.
#[test]
fn costly_calls_of_one_method_do_not_throttle_the_calls_of_another() {
    let mut net = Net::of(1);
    let cells = Vec::from_iter((1..=100).map(|number| net.probe(0, SHOP, number)));
    cells.iter().for_each(|cell| _ = net.run(*cell, &COSTLY));
    net.call(0, cells[0], "add", &encode(&1u64));
    net.block(0);

    let calls = cells.iter().flat_map(|cell| (1..=10).map(move |client| (client, *cell)));
    let calls = Vec::from_iter(calls.map(|(client, cell)| net.call(client, cell, "add", &encode(&1u64))));
    net.block(0);

    assert_eq!(calls.iter().filter(|call| net.rejection(**call).is_some()).count(), 0);
}

#[test]
fn cheap_calls_of_one_method_do_not_hide_the_cost_of_another() {
    let (mut net, [cell, _]) = subnet_of_four();
    (100..200).for_each(|client| _ = net.call(client, cell, "add", &encode(&1u64)));
    net.settle();

    assert_eq!(accepted(&mut net, [(0, cell, 100)]), [8]);
}

#[test]
fn a_call_to_an_idle_cell_gets_in_behind_its_authors_flood_of_another() {
    let (mut net, [hot, _]) = subnet_of_four();
    let idle = net.probe(0, SHOP, 2);
    net.run(idle, &COSTLY);

    let [flood, late] = accepted(&mut net, [(0, hot, 200), (0, idle, 1)]);

    assert!(flood <= 8 && late == 1, "{flood} and {late}");
}

/// Four of the first authors' calls are more than a tenant with a backlog is given.
#[test]
fn the_last_author_gets_a_call_to_an_idle_cell_in_though_the_budget_is_spent() {
    let mut net = Net::with_nodes(1, 7);
    let [hot, huge, idle] = net.probes([0; 3]);
    for (cell, gas) in [(hot, 5_000_000), (huge, 19_000_000), (idle, 5_000_000)] {
        net.run(cell, &[Op::Burn(gas)]);
    }
    net.gas = 0;
    for client in 9_000..9_060 {
        net.send(client, hot, &COSTLY);
        net.block(0);
    }

    let found = accepted(
        &mut net,
        [0, 1, 2, 3, 4, 5].map(|author| (author, if author < 5 { huge } else { idle }, 3)),
    );

    assert_eq!(found, [1, 1, 1, 1, 0, 1]);
}
