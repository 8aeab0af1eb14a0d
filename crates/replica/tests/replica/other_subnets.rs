//! Rule `streams.bounds`: how much a node of another subnet can make a replica read.

use std::sync::Arc;
use std::time::Duration;

use tess_crypto::{Hash, SecretKey};
use tess_disk::MemoryDisk;
use tess_protocol::{
    Addresses, BatchId, BlockHash, CertifiedSlice, Endorsement, Epoch, Header, Height, Network, NodeId,
    NodeIndex, NodeSet, SubnetId, Time,
};
use tess_replica::{Config, Core, Input, LinkWork, PeerMessage, Replica, StreamMessage, StreamRequest};

pub(crate) const START: Time = Time(1_800_000_000_000_000);
/// The partner of the replica under test, and another node of that subnet.
const PARTNER: NodeId = NodeId { subnet: SubnetId(1), index: NodeIndex(0) };
const BYSTANDER: NodeId = NodeId { subnet: SubnetId(1), index: NodeIndex(1) };

pub(crate) fn replica() -> Replica {
    let operator = SecretKey::from_seed([1; 32]).public();
    let (network, mut identities) = Network::deal([0; 32], operator, 2, 4, |_| Addresses::default());
    let config = Config {
        network: Arc::new(network),
        identity: identities.swap_remove(0),
        memory_budget_bytes: 1 << 20,
        module_cache: None,
        disk_readers: None,
        stopwatch: None,
        stop_at: None,
        timing: Default::default(),
        test_limits: Default::default(),
        key_store: None,
    };
    tess_replica::open(config, Arc::new(MemoryDisk::new()), START).unwrap().0
}

fn large_slice() -> PeerMessage {
    let (block, root) = (BlockHash::default(), Hash::default());
    let header = Header { subnet: PARTNER.subnet, height: Height(1), time: START, block, root };
    let endorsement =
        Endorsement { epoch: Epoch::FIRST, header, signers: NodeSet::EMPTY, signatures: Vec::new() };
    PeerMessage::Stream(StreamMessage::Slice(CertifiedSlice {
        endorsement,
        witness: vec![0; 250_000].into(),
    }))
}

#[test]
fn a_flood_of_any_kind_is_read_slowly_and_holds_up_no_other_node() {
    let request = StreamRequest { next_slice: Some(0), acknowledged: 0, credit: 3 };
    let floods = [
        (PeerMessage::Stream(StreamMessage::Request(request)), 600),
        (PeerMessage::Stream(StreamMessage::Probe), 600),
        (large_slice(), 25),
        (PeerMessage::FetchSnapshots, 600),
        (PeerMessage::Attest(vec![BatchId(Hash::default()); 8_000]), 25),
    ];
    for (message, messages_max) in floods {
        let (mut replica, mut now, mut read) = (replica(), START, 0);
        while now.since(START) < Duration::from_secs(10) && read <= messages_max {
            replica.handle(now, Input::Peer(PARTNER, message.clone()));
            assert!(replica.ready_for(BYSTANDER) <= now);
            (now, read) = (now.max(replica.ready_for(PARTNER)), read + 1);
        }
        assert!((messages_max * 3 / 4..=messages_max).contains(&read), "{read} messages");
    }
}

#[test]
fn a_slice_that_was_asked_for_is_not_charged() {
    let mut replica = replica();
    replica.handle(START, Input::Peer(PARTNER, PeerMessage::Stream(StreamMessage::Probe)));
    replica.poll(START);
    let before = replica.ready_for(PARTNER);

    replica.handle(START, Input::Peer(PARTNER, large_slice()));
    assert_eq!(replica.ready_for(PARTNER), before);

    // That one was false, so the rest of its credit is gone.
    replica.handle(START, Input::Peer(PARTNER, large_slice()));
    assert!(replica.ready_for(PARTNER) > before);
}

#[test]
fn handshakes_and_unfinished_messages_use_up_a_budget_in_any_subnet() {
    let neighbour = NodeId { subnet: SubnetId(0), index: NodeIndex(1) };
    for (peer, work) in [PARTNER, neighbour]
        .into_iter()
        .flat_map(|peer| [(peer, LinkWork::Handshake), (peer, LinkWork::Reads(16))])
    {
        let mut replica = replica();

        (0..1_000).for_each(|_| replica.handle(START, Input::LinkWork(peer, work)));

        assert!(replica.ready_for(peer) > START && replica.ready_for(BYSTANDER) <= START);
    }
}
