//! Routing's rows that grow with the number of tenants, past what the state takes as one value (bug 111).

use probe::Op;
use tess_crypto::Hash;
use tess_protocol::manager::{Quotas, Tenant};
use tess_protocol::{Block, CellId, Failure, SubnetId, TenantId, Verdict, encode, keys};
use tess_routing::{BlockContext, Body, Message, Request, ReturnStack, Router};
use tess_state::{Download, State, VALUE_BYTES_MAX};

use crate::net::*;

/// The table of what did not fit under its own key.
const RESTS: [u8; 2] = [keys::PRIVATE, 33];

#[test]
fn a_subnet_goes_on_with_more_paces_in_flight_than_one_value_holds() {
    const TENANTS: u16 = 22;
    const PEERS: u16 = 30;
    let mut net = Net::of(PEERS + 1);
    let cells = Vec::from_iter((1..=TENANTS).map(|tenant| {
        net.admit(TenantId(tenant), Quotas::default());
        net.probe(0, TenantId(tenant), 1)
    }));
    // Each tenant has each other one forward a call to every other subnet, and none of those makes a block yet.
    for origin in &cells {
        for forwarder in cells.iter().filter(|cell| *cell != origin) {
            let ops = Vec::from_iter((1..=PEERS).map(|subnet| {
                let nobody = CellId { subnet: SubnetId(subnet), ..*forwarder };
                Op::Send(ask(*forwarder, &[Op::Forward(ask(nobody, &[], 0))], 0))
            }));
            net.send(ALICE, *origin, &ops);
        }
        while net.block(0).summary.has_backlog {}
    }
    assert_eq!(net.entries(0, vec![keys::PRIVATE, 0])[0].1.len(), VALUE_BYTES_MAX);
    assert_eq!(net.entries(0, RESTS.into()).len(), 1);
    replace_twin_by_snapshot_and_roll_it_back(&mut net);
    assert_eq!(net.run(cells[0], &[Op::Add(1)]), replied(&1u64));

    let others = usize::from((TENANTS - 1) * PEERS);
    for cell in &cells {
        let events = Vec::from_iter(net.records(*cell).into_iter().map(|record| record.event));
        let as_forwarder = probe::Event::Failed(tess_cell::Failure::UnknownCell);
        let as_origin = probe::Event::Refused(encode(&Failure::UnknownCell));
        assert_eq!(events.len(), 2 * others);
        for event in [as_forwarder, as_origin] {
            assert_eq!(events.iter().filter(|it| **it == event).count(), others);
        }
    }
    assert!(matches!(net.run(cells[0], &[]), Verdict::Replied(_)));
    assert_eq!(net.entries(0, RESTS.into()), []);
}

/// Subnet 0's twin, which must agree with it on every later block, also runs a block of its own and takes that back.
fn replace_twin_by_snapshot_and_roll_it_back(net: &mut Net) {
    let mut stray = net.make_block(0);
    stray.block.time = stray.block.time + BLOCK_INTERVAL;
    let host = &mut net.subnets[0];
    let (height, (executor, state)) = (host.summary.block.height.0, host.twin.as_mut().unwrap());
    *state = State::in_memory();
    let mut download = Download::new(height, host.state.version(height).unwrap().root());
    while !download.is_complete() {
        for request in download.requests(state, 4) {
            download.receive(state, host.state.serve(&request));
        }
    }
    download.finish(state).unwrap();
    let fetched = state.version(height).unwrap();
    assert_eq!(executor.summary(state), host.summary);
    executor.execute(state, &stray).unwrap();
    state.roll_back(&fetched).unwrap();
}

/// One block of routing alone, on subnet 0 of two, by a router that knows only what the state holds.
fn route(mut state: State, height: u64, work: impl FnOnce(&mut BlockContext)) -> State {
    let router = Router::load(&mut state, SubnetId(0), 2);
    let block = Block { height: tess_protocol::Height(height), ..Block::default() };
    let mut ctx = BlockContext::open(router, state, &block);
    work(&mut ctx);
    let (_, mut state, _) = ctx.close();
    state.commit(height).unwrap();
    state
}

fn terms() -> Tenant {
    Tenant { name: "tenant".into(), owner: key(OWNER).public(), quotas: Quotas::default() }
}

fn has_rests(state: &mut State) -> bool {
    let range = keys::KeyRange::under(RESTS.into());
    state.next(&range.start, &range.end).is_some()
}

#[test]
fn a_cell_may_have_messages_waiting_from_every_tenant() {
    let to = CellId { number: 1, ..manager(0, SHOP) };
    let senders = || (2..=u16::MAX).map(|tenant| CellId { number: 1, ..manager(1, TenantId(tenant)) });
    let mut state = route(State::in_memory(), 1, |ctx| {
        ctx.admit_tenant(SHOP, terms());
        ctx.create_cell(to, Hash::default());
        for from in senders() {
            let body = Body::Call { from, method: "run".into(), args: Vec::new() };
            ctx.deliver(Message { to, body, return_stack: ReturnStack::default() });
        }
    });
    assert!(has_rests(&mut state));

    let mut state = route(state, 2, |ctx| {
        let handle = ctx.open_cell(to).unwrap();
        for sender in senders() {
            assert!(matches!(ctx.take(handle).unwrap().body, Body::Call { from, .. } if from == sender));
        }
        assert!(ctx.take(handle).is_none());
    });
    assert!(!has_rests(&mut state));
}

#[test]
fn every_tenant_may_have_messages_in_one_stream() {
    let tenants = || (1..=u16::MAX).map(TenantId);
    let state = route(State::in_memory(), 1, |ctx| {
        for tenant in tenants() {
            ctx.admit_tenant(tenant, terms());
            let handle = ctx.create_cell(CellId { number: 1, ..manager(0, tenant) }, Hash::default());
            let (to, [method, handler], [args, context]) =
                (manager(1, tenant), Default::default(), Default::default());
            ctx.call(handle, Request { to, method, args, handler, context }, ReturnStack::default());
        }
    });
    let mut state = route(state, 2, |_| {});
    assert!(has_rests(&mut state));

    // Realigning frees every slice, and gives each lane back just what it had.
    let mut state = route(state, 3, |ctx| {
        let (peer, ours) = ctx.router().streams().next().unwrap();
        let (received, received_stamp) = (ours.sent + 1, ours.sent_stamp);
        assert!(ctx.realign(peer, &tess_routing::StreamHead { received, received_stamp, ..ours }, |_| true));
    });
    assert!(!has_rests(&mut state));
    assert_eq!(state.get(&[keys::PRIVATE, 10, 0, 1, 0]), None);
}
