//! Rules `streams.credit`, `streams.choice`, `streams.partners`, `streams.probes` and `streams.bounds`, at the receiving end.

use std::ops::Range;
use std::time::Duration;

use tess_crypto::Hash;
use tess_protocol::limits::PARCEL_BYTES_MAX;
use tess_protocol::{
    Batch, BatchId, Block, CertifiedSlice, Endorsement, Epoch, Height, NodeIndex, NodeSet, Payload, SubnetId,
    Time,
};
use tess_routing::{SliceSpan, StreamHead};
use tess_streams::{CREDIT, Request, StreamMessage, StreamReceiver, Turn};

use crate::fixture::*;

const PARTNER: u8 = 0;
const BACKUP: u8 = 2;

/// Node 0 of the destination subnet.
struct Maker {
    receiver: StreamReceiver,
    head: StreamHead,
    height: Height,
    now: Time,
    /// The batches of the blocks that are not yet executed.
    chain: Vec<BatchId>,
}

impl Maker {
    fn new(source: &SourceSubnet) -> Self {
        let receiver = StreamReceiver::new(source.network.clone(), node(DESTINATION, 0));
        let mut maker = Self {
            receiver,
            head: StreamHead::default(),
            height: Height::GENESIS,
            now: START,
            chain: Vec::new(),
        };
        maker.execute(1);
        maker
    }

    /// Executes blocks that leave the stream at `self.head`, and returns what is sent out of turn.
    fn execute(&mut self, blocks: u64) -> Vec<(u8, StreamMessage)> {
        for _ in 0..blocks {
            self.height = self.height.next();
            self.receiver.executed(self.now, self.height, &[(SOURCE, self.head)], true);
        }
        self.poll(None)
    }

    /// What is sent when the next block is this node's to make.
    fn turn(&mut self) -> Vec<(u8, StreamMessage)> {
        self.poll(Some(self.height.plus(self.chain.len() as u64).next()))
    }

    fn poll(&mut self, turn: Option<Height>) -> Vec<(u8, StreamMessage)> {
        let sent = self.receiver.poll(turn.map(first_at), false, || self.chain.clone());
        sent.into_iter().map(|(to, message)| (to.index.0, message)).collect()
    }

    fn receive(&mut self, from: u8, slice: CertifiedSlice) {
        self.receiver.receive(self.now, node(SOURCE, from), slice);
    }

    /// Another maker's block, not yet executed, brings these slices.
    fn extend_chain(&mut self, slices: Range<u64>) {
        let batch = BatchId(Hash::of(&slices.end.to_le_bytes()));
        self.receiver.note_carried(
            batch,
            vec![SliceSpan { source: SOURCE, sent: slices.end, slices, acknowledges: 0 }],
        );
        self.chain.push(batch);
    }

    fn pick(&mut self) -> Vec<(SliceSpan, CertifiedSlice)> {
        self.receiver.pick(self.now, &self.chain, usize::MAX)
    }

    /// The first and last slice that a block would bring.
    fn picked_slices(&mut self) -> Option<Range<u64>> {
        let picked = self.pick();
        Some(picked.first()?.0.slices.start..picked.last()?.0.slices.end)
    }
}

fn first_at(height: Height) -> Turn {
    Turn { height, is_first: true }
}

fn request(to: u8, next_slice: u64) -> (u8, StreamMessage) {
    (to, StreamMessage::Request(Request { next_slice: Some(next_slice), acknowledged: 0, credit: CREDIT }))
}

#[test]
fn a_node_asks_only_in_its_turn_and_only_when_its_credit_is_spent() {
    let mut source = SourceSubnet::new();
    let mut maker = Maker::new(&source);
    assert_eq!(maker.execute(5), []);
    assert_eq!(maker.turn(), [request(PARTNER, 0)]);

    for slice in 0..3 {
        maker.execute(1);
        assert_eq!(maker.turn(), []);
        source.append(1, 5_000);
        maker.receive(PARTNER, source.certified(slice));
    }

    assert_eq!(maker.execute(1), []);
    assert_eq!(maker.turn(), [request(PARTNER, 3)]);
    assert_eq!(maker.picked_slices(), Some(0..3));
}

/// A witness of any other part of the state has the same root, so a partner that adds one is not caught lying.
#[test]
fn a_partner_cannot_pad_the_makers_block_with_other_rows() {
    let mut source = SourceSubnet::new();
    let mut maker = Maker::new(&source);
    source.state.put(b"padding", &vec![0; 200_000]);
    let height = source.append(1, 100).height;
    let witness = source.state.version(height.0).unwrap().witness(&[(&[], &[0xff])], usize::MAX).unwrap();
    maker.turn();

    maker.receive(PARTNER, CertifiedSlice { witness: witness.into(), ..source.certified(0) });

    let [(span, slice)] = &maker.pick()[..] else { panic!("expected one certified slice") };
    assert_eq!((&span.slices, tess_routing::inspect(slice, DESTINATION).as_ref()), (&(0..1), Ok(span)));
    assert!(slice.size() < 2_000, "{} bytes", slice.size());
    assert_eq!(maker.receiver.pick(maker.now, &maker.chain, 2_000).len(), 1, "the padding took room");
}

#[test]
fn a_block_carries_only_the_slices_that_its_chain_lacks() {
    let mut source = SourceSubnet::new();
    let mut maker = Maker::new(&source);
    source.append(3, 5_000);
    maker.turn();
    maker.receive(PARTNER, source.certified(0));

    maker.extend_chain(0..2);
    let [(span, slice)] = maker.pick().try_into().unwrap();

    assert!(span.slices == (2..3) && slice.size() < 7_000);
    assert_eq!(tess_streams::verify(&source.network, DESTINATION, &[slice]), Some(vec![span]));
    maker.extend_chain(2..3);
    assert!(!maker.receiver.has_messages(&maker.chain) && maker.pick().is_empty());
}

#[test]
fn slices_of_an_abandoned_block_are_asked_for_again() {
    let source = SourceSubnet::new();
    let mut maker = Maker::new(&source);
    maker.extend_chain(0..2);
    assert_eq!(maker.turn(), [request(PARTNER, 2)]);

    maker.chain.clear();
    maker.execute(2);

    assert_eq!(maker.turn(), [request(PARTNER, 0)]);
}

#[test]
fn a_silent_partner_gets_a_backup_until_it_is_forgiven() {
    let mut source = SourceSubnet::new();
    let mut maker = Maker::new(&source);
    maker.turn();
    assert_eq!(maker.execute(10), []);

    // Other makers bring a slice that the partner has not sent.
    maker.head.received = 1;
    assert_eq!(maker.execute(1), [request(BACKUP, 1)]);
    source.append(2, 5_000);
    maker.receive(BACKUP, source.certified(1));
    assert_eq!(maker.turn(), [request(PARTNER, 1)]);
    assert_eq!(maker.picked_slices(), Some(1..2));

    maker.now = maker.now + 20 * SECOND;
    maker.execute(1);
    assert_eq!(maker.picked_slices(), None);
}

#[test]
fn an_announcement_excuses_only_a_slice_that_was_not_known_when_it_was_asked_for() {
    let asks_a_backup = |sent: u64| {
        let mut source = SourceSubnet::new();
        let mut maker = Maker::new(&source);
        source.append(1, 60_000);
        maker.turn();
        maker.receive(PARTNER, source.certified(0));
        assert_eq!(maker.execute(1), [(PARTNER, StreamMessage::Watch(1))]);
        let span = SliceSpan { source: SOURCE, slices: 0..1, sent, acknowledges: 0 };
        maker.receiver.note_carried(BatchId(Hash::of(b"the first")), vec![span]);
        assert_eq!(maker.turn(), [request(PARTNER, 1)]);
        assert_eq!(maker.execute(1), [(PARTNER, StreamMessage::Watch(1))]);

        maker.receiver.announced(node(SOURCE, PARTNER), 1);
        maker.head.received = 2;

        maker.execute(3).contains(&request(BACKUP, 2))
    };

    assert_eq!([1, 2].map(asks_a_backup), [false, true]);
}

#[test]
fn backups_are_tried_in_turn_and_are_at_most_f() {
    let source = SourceSubnet::new();
    let mut maker = Maker::new(&source);
    maker.turn();

    let mut asked = Vec::new();
    for _ in 0..20 {
        maker.head.received += 1;
        asked.extend(maker.execute(3).into_iter().map(|(node, _)| node));
    }

    assert_eq!(asked, [2, 5, 7, 10]);
}

#[test]
fn unsigned_slices_from_far_ahead_do_not_excuse_a_partner() {
    let mut liar = SourceSubnet::new();
    let mut maker = Maker::new(&liar);
    liar.head.sent = 1 << 60;
    liar.append(1, 5_000);

    maker.turn();
    (0..3).for_each(|_| maker.receive(PARTNER, liar.forged(1 << 60)));
    maker.head.received = 1;

    assert_eq!(maker.execute(3), [request(BACKUP, 1)]);
}

#[test]
fn a_forged_slice_is_never_picked_and_its_sender_is_replaced() {
    let mut source = SourceSubnet::new();
    let mut maker = Maker::new(&source);
    source.append(1, 5_000);
    maker.turn();
    maker.receive(PARTNER, source.forged(0));

    assert_eq!(maker.picked_slices(), None);
    assert_eq!(maker.turn(), []);
    assert_eq!(maker.execute(1), [request(BACKUP, 0)]);

    // The partner is still asked, and offers more than the honest backup.
    assert_eq!(maker.turn(), [request(PARTNER, 0)]);
    maker.receive(BACKUP, source.certified(0));
    source.append(5, 5_000);
    maker.receive(PARTNER, source.forged(0));
    assert_eq!(maker.picked_slices(), Some(0..1));
}

#[test]
fn only_what_was_asked_for_is_read() {
    let mut source = SourceSubnet::new();
    let mut maker = Maker::new(&source);
    source.append(1, 5_000);

    maker.receive(PARTNER, source.certified(0));
    maker.turn();
    (1..13).for_each(|stranger| maker.receive(stranger, source.certified(0)));

    assert_eq!(maker.picked_slices(), None);
}

#[test]
fn a_node_can_fill_only_so_much_memory() {
    let mut source = SourceSubnet::new();
    let mut maker = Maker::new(&source);
    source.append(300, 60_000);

    for _ in 0..20 {
        for (_, message) in maker.turn() {
            let StreamMessage::Request(Request { next_slice: Some(next), .. }) = message else { panic!() };
            (0..10).for_each(|n| maker.receive(PARTNER, source.certified(next + 3 * n)));
        }
    }

    let held: usize = maker.pick().iter().map(|(_, slice)| slice.size()).sum();
    assert!((3 * PARCEL_BYTES_MAX..6 * PARCEL_BYTES_MAX).contains(&held), "{held}");
}

#[test]
fn a_node_that_wastes_its_credit_gets_no_more_in_that_turn() {
    let mut source = SourceSubnet::new();
    let mut maker = Maker::new(&source);
    source.append(1, 5_000);
    maker.turn();

    (0..3).for_each(|_| maker.receive(PARTNER, source.certified(0)));

    assert_eq!(maker.turn(), []);
    maker.execute(1);
    assert_eq!(maker.turn(), [request(PARTNER, 1)]);
}

#[test]
fn a_partner_is_probed_at_the_first_slice_and_then_only_while_acknowledgements_stall() {
    let source = SourceSubnet::new();
    let mut maker = Maker::new(&source);
    let probes = |maker: &mut Maker| {
        maker.now = maker.now + SECOND;
        maker.execute(1).contains(&(PARTNER, StreamMessage::Probe))
    };
    assert!(!probes(&mut maker));

    maker.head.sent = 10;
    assert_eq!([(); 3].map(|()| probes(&mut maker)), [true, false, true]);

    for acknowledged in (1..=10).chain([10; 5]) {
        maker.head.acknowledged = acknowledged;
        assert!(!probes(&mut maker));
    }
}

#[test]
fn a_flood_of_probes_draws_a_request_a_second_and_only_for_the_partner() {
    let source = SourceSubnet::new();
    let mut maker = Maker::new(&source);

    let mut sent = Vec::new();
    for _ in 0..10_000 {
        maker.now = maker.now + SECOND / 1_000;
        (0..13).for_each(|index| maker.receiver.probed(maker.now, node(SOURCE, index)));
        sent.extend(maker.poll(None));
    }

    assert_eq!(sent, vec![request(PARTNER, 0); 11]);
}

#[test]
fn a_stopped_stream_brings_acknowledgements_and_no_work() {
    let mut source = SourceSubnet::new();
    let mut maker = Maker::new(&source);
    source.append(2, 5_000);
    maker.turn();
    maker.receive(PARTNER, source.certified(0));

    maker.head.received = 1;
    maker.receiver.stop_at(SOURCE, 1);
    maker.execute(1);

    assert_eq!(Vec::from_iter(maker.receiver.stopped()), [SOURCE]);
    assert!(!maker.receiver.has_messages(&[]) && maker.pick().is_empty());
    assert_eq!(
        maker.turn(),
        [(PARTNER, StreamMessage::Request(Request { next_slice: None, acknowledged: 0, credit: CREDIT }))]
    );
    source.head.received = 4;
    source.append(0, 0);
    maker.receive(PARTNER, source.certified(2));
    assert_eq!(maker.pick()[0].0.acknowledges, 4);
}

#[test]
fn every_node_of_a_larger_subnet_is_somebodys_partner() {
    let mut network = (*SourceSubnet::new().network).clone();
    network.subnets[1].members.truncate(4);
    let mut receiver = StreamReceiver::new(network.into(), node(DESTINATION, 0));
    receiver.executed(START, Height(1), &[(SOURCE, StreamHead::default())], true);

    let asked =
        receiver.poll(Some(first_at(Height(2))), false, Vec::new).into_iter().map(|(to, _)| to.index.0);

    assert_eq!(Vec::from_iter(asked), [0, 4, 8, 12]);
}

#[test]
fn in_an_idle_subnet_a_node_without_credit_watches_and_expects_a_block_until_its_turn_is_over() {
    let mut maker = Maker::new(&SourceSubnet::new());
    let idle = |maker: &mut Maker| {
        maker.receiver.executed(maker.now, maker.height, &[(SOURCE, maker.head)], true);
        maker.receiver.poll(None, true, Vec::new)
    };
    assert_eq!(idle(&mut maker), [(node(SOURCE, PARTNER), StreamMessage::Watch(0))]);
    assert_eq!(idle(&mut maker), []);

    maker.receiver.announced(node(SOURCE, BACKUP), 0);
    maker.receiver.announced(node(SOURCE, PARTNER), 1);
    assert!(!maker.receiver.has_messages(&[]));
    maker.receiver.announced(node(SOURCE, PARTNER), 0);
    assert_eq!(maker.turn(), [request(PARTNER, 0)]);
    assert!(maker.receiver.has_messages(&[]));

    maker.execute(1);
    assert!(!maker.receiver.has_messages(&[]));
}

#[test]
fn a_node_whose_partner_is_silent_learns_from_a_block_that_the_stream_goes_on() {
    let mut maker = Maker::new(&SourceSubnet::new());
    let batch = BatchId(Hash::of(b"the first two of three"));
    maker
        .receiver
        .note_carried(batch, vec![SliceSpan { source: SOURCE, slices: 0..2, sent: 3, acknowledges: 0 }]);
    maker.chain.push(batch);
    assert!(maker.receiver.has_messages(&maker.chain));

    maker.extend_chain(2..3);
    assert!(!maker.receiver.has_messages(&maker.chain));
}

/// A maker whose stream has had a slice in every block so far, and is spread over three blocks.
fn spread_maker(source: &SourceSubnet) -> Maker {
    let mut network = (*source.network).clone();
    network.subnets.extend([network.subnets[0].clone(), network.subnets[0].clone()]);
    let mut maker =
        Maker { receiver: StreamReceiver::new(network.into(), node(DESTINATION, 0)), ..Maker::new(source) };
    maker.head.received = 1;
    maker.receiver.executed(START, maker.height, &[0, 2, 3].map(|id| (SubnetId(id), maker.head)), true);
    maker.receiver.spread(1, Duration::ZERO, NodeSet::default);
    maker
}

/// The credit that the maker of the block at `height` grants for the stream from `SOURCE`.
fn credit_granted(maker: &mut Maker, height: u64) -> Option<u8> {
    let sent = maker.receiver.poll(Some(first_at(Height(height))), false, || maker.chain.clone());
    sent.into_iter().find_map(|(to, message)| match message {
        StreamMessage::Request(request) if to.subnet == SOURCE => Some(request.credit),
        _ => None,
    })
}

#[test]
fn a_spread_stream_is_asked_for_in_every_third_block_and_once_it_is_overdue() {
    let source = SourceSubnet::new();

    let credits_after = |blocks_without| {
        [5, 6, 7, 8, 9].map(|height| {
            let mut maker = spread_maker(&source);
            maker.execute(blocks_without);
            credit_granted(&mut maker, height)
        })
    };

    assert_eq!(credits_after(1), [None, Some(1), None, None, Some(1)]);
    assert_eq!(credits_after(2), [Some(1); 5]);
}

#[test]
fn a_spread_stream_is_asked_for_once_in_a_turn() {
    let mut source = SourceSubnet::new();
    let mut maker = spread_maker(&source);
    source.append(2, 5_000);
    assert_eq!(credit_granted(&mut maker, 3), Some(1));
    maker.receive(PARTNER, source.certified(1));
    assert_eq!(credit_granted(&mut maker, 3), None);
}

/// The same node, as the carrier of the stream because all others are absent. It has asked for slice 1.
fn carrier(source: &mut SourceSubnet) -> Maker {
    source.append(1, 5_000);
    let mut carrier = spread_maker(source);
    carrier.receiver.spread(1, Duration::ZERO, || (1..13).map(NodeIndex).collect());
    carrier.height = carrier.height.next();
    carrier.receiver.executed(START, carrier.height, &[], true);
    assert!(carrier.poll(None).contains(&request(PARTNER, 1)));
    carrier
}

#[test]
fn a_carrier_renews_spent_credit_out_of_turn_but_only_once_for_each_block() {
    let mut source = SourceSubnet::new();
    let mut carrier = carrier(&mut source);
    let mut spend = |carrier: &mut Maker| {
        for _ in 0..CREDIT {
            source.append(1, 5_000);
            carrier.receive(PARTNER, source.certified(source.head.sent - 1));
        }
        carrier.poll(None)
    };

    assert_eq!(carrier.execute(1), []);
    assert_eq!(spend(&mut carrier), [request(PARTNER, 4)]);
    assert_eq!(spend(&mut carrier), []);
    assert_eq!(carrier.execute(1), [request(PARTNER, 7)]);
}

#[test]
fn a_carrier_seals_each_slice_once_and_again_if_its_batch_is_gone() {
    let mut source = SourceSubnet::new();
    let mut carrier = carrier(&mut source);
    source.append(1, 5_000);
    carrier.receive(PARTNER, source.certified(1));

    let (batch, spans) = carrier.receiver.seal_carried(START, 0, &[]).unwrap();
    carrier.receiver.note_carried(batch.id(), spans.clone());

    assert_eq!(spans[0].slices, 1..2);
    assert!(batch.is_for_any_block() && carrier.receiver.has_current_keys(&batch));
    assert!(carrier.receiver.seal_carried(START, 1, &[batch.id()]).is_none());
    assert_eq!(carrier.receiver.seal_carried(START, 1, &[]).unwrap().1, spans);
}

#[test]
fn a_carrier_seals_no_forgery() {
    let mut source = SourceSubnet::new();
    let mut carrier = carrier(&mut source);
    source.append(1, 5_000);

    carrier.receive(PARTNER, source.forged(1));

    assert!(carrier.receiver.seal_carried(START, 0, &[]).is_none());
}

/// Rule `epoch.slices`.
#[test]
fn a_carriers_keys_are_current_only_if_they_are_those_of_a_quorum_of_the_sources_epoch() {
    let mut source = SourceSubnet::new();
    source.append(1, 5_000);
    let (maker, slice) = (Maker::new(&source), source.certified(0));
    let is_current = |endorsement, signers: Range<usize>| {
        let keys = Vec::from_iter(source.identities[signers].iter().map(|it| it.voting.public()));
        let slice = CertifiedSlice { endorsement, ..slice.clone() };
        maker.receiver.has_current_keys(&Batch::seal_carried(0, &[slice], &keys))
    };

    assert!(is_current(source.endorsement_by(0..9), 0..9));
    assert!(!is_current(source.endorsement_by(0..9), 13..22));
    assert!(!is_current(source.endorsement_by(0..8), 0..8));
    assert!(!is_current(Endorsement { epoch: Epoch(1), ..source.endorsement_by(0..9) }, 0..9));
}

/// Rule `streams.busy`. A node that found a stream busy when its peers do not would blame honest makers.
#[test]
fn only_a_block_that_takes_a_slice_makes_a_stream_busy() {
    let mut maker = Maker::new(&SourceSubnet::new());
    // A snapshot.
    maker.head.received = 5;
    maker.execute(1);
    maker.head.sent = 1;
    maker.head.acknowledged = 1;
    maker.receiver.note_taken(Height(3), &[(SOURCE, maker.head)]);
    maker.execute(1);
    assert!(!maker.receiver.is_busy_at(Height(4)));

    maker.head.received = 6;
    maker.receiver.note_taken(Height(4), &[(SOURCE, maker.head)]);

    assert_eq!([5, 20, 21].map(|height| maker.receiver.is_busy_at(Height(height))), [true, true, false]);
}

/// Rule `streams.busy`. Liars can hide a block's batches and its finality from a maker, while the voters execute it.
#[test]
fn a_maker_has_work_for_as_long_as_an_unfinalized_batch_could_make_a_stream_busy() {
    let maker = Maker::new(&SourceSubnet::new());
    let payload = Payload { batches: vec![BatchId(Hash::of(b"hidden"))], gas: 1 };
    let (hidden, empty) = (Block { payload, ..Block::default() }, Block::default());

    let has_work_after = |empty_blocks| {
        maker.receiver.may_be_busy_after(&[vec![&hidden], vec![&empty; empty_blocks]].concat())
    };

    assert_eq!([0, 15, 16].map(has_work_after), [true, true, false]);
}

fn maker_with_backlog(slice_bytes: usize) -> Maker {
    let mut source = SourceSubnet::new();
    let mut maker = Maker::new(&source);
    source.append(60, slice_bytes);
    maker.turn();
    for _ in 0..CREDIT {
        let next = maker.picked_slices().map_or(0, |slices| slices.end);
        maker.receive(PARTNER, source.certified(next));
    }
    maker
}

/// Rule `streams.credit`.
#[test]
fn a_maker_that_does_not_rank_first_asks_for_large_slices_only_in_an_idle_subnet() {
    let asks = |slice_bytes, is_idle| {
        let mut source = SourceSubnet::new();
        let mut maker = Maker::new(&source);
        maker.turn();
        for slice in 0..3 {
            source.append(1, slice_bytes);
            maker.receive(PARTNER, source.certified(slice));
        }
        maker.extend_chain(0..3);
        let turn = Turn { height: Height(3), is_first: false };
        !maker.receiver.poll(Some(turn), is_idle, || maker.chain.clone()).is_empty()
    };

    assert_eq!([asks(5_000, false), asks(20_000, false), asks(20_000, true)], [true, false, true]);
}

/// Returns how many slices the block takes.
fn make_block(maker: &mut Maker, wins: bool) -> usize {
    maker.height = maker.height.next();
    let picked = maker.receiver.pick_for_block(maker.now, maker.height, &maker.chain, |_| None);
    maker.receiver.note_winner(maker.height, wins);
    picked.into_iter().flat_map(|(span, _)| span.slices).count()
}

/// Makes a block of a backlog of these slices for each of `wins`, which says whether it wins. Returns how many slices each takes.
fn slices_taken<const N: usize>(slice_bytes: usize, wins: [bool; N]) -> [usize; N] {
    let mut maker = maker_with_backlog(slice_bytes);
    wins.map(|wins| make_block(&mut maker, wins))
}

fn maker_with_widest_window() -> Maker {
    let mut maker = maker_with_backlog(16_000);
    let [.., widest] = [true; 6].map(|wins| make_block(&mut maker, wins));
    assert!(widest >= 23, "{widest}");
    maker
}

/// Bug 2141. The first slice after the pause may come in another maker's block.
#[test]
fn a_wide_window_lapses_when_no_stream_moves() {
    let taken_after = |pause, other_blocks| {
        let mut maker = maker_with_widest_window();
        let take_slice = |maker: &mut Maker| {
            maker.head.received += 1;
            maker.receiver.note_taken(maker.height.next(), &[(SOURCE, maker.head)]);
            maker.execute(1);
        };
        take_slice(&mut maker);
        maker.now = maker.now + pause;
        (0..other_blocks).for_each(|_| take_slice(&mut maker));
        make_block(&mut maker, true)
    };

    assert!(taken_after(SECOND, 0) >= 23);
    assert!(taken_after(2 * SECOND, 0) <= 5);
    assert!(taken_after(2 * SECOND, 1) <= 5);
}

/// Bug 2141.
#[test]
fn a_wide_window_narrows_while_blocks_do_not_use_it() {
    let mut maker = maker_with_widest_window();

    maker.extend_chain(0..60);
    assert_eq!([true; 7].map(|wins| make_block(&mut maker, wins)), [0; 7]);
    maker.chain.clear();

    assert!((1..=5).contains(&make_block(&mut maker, true)));
}

/// Bug 2142. The liar is the partner, or the first node that the search asks. Its probes renew its credit.
#[test]
fn a_liar_that_keeps_answering_does_not_hold_the_search() {
    for liar in [PARTNER, 1] {
        let mut source = SourceSubnet::new();
        let mut maker = Maker::new(&source);
        source.append(1, 100);

        let mut sent = Vec::new();
        for _ in 0..100 {
            maker.now = maker.now + SECOND;
            maker.receiver.probed(maker.now, node(SOURCE, 7));
            maker.receiver.probed(maker.now, node(SOURCE, liar));
            sent.extend(maker.execute(1));
            maker.receive(liar, source.forged(0));
        }

        assert!(sent.contains(&request(7, 0)), "node {liar} held the search");
    }
}

/// Bug 708.
#[test]
fn blocks_take_more_of_a_backlog_while_they_win_and_less_after_a_loss() {
    let [first, second, .., widest, after_loss] =
        slices_taken(16_000, [true, true, true, true, true, false, true]);

    assert!((1..=5).contains(&first) && second >= 2 * first, "{first}, {second}");
    assert!(widest >= 23 && (1..=widest / 2).contains(&after_loss), "{widest}, {after_loss}");
}

#[test]
fn a_maker_that_has_lost_with_one_slice_leaves_it_out_for_two_blocks() {
    assert_eq!(slices_taken(60_000, [false, true, true, true]), [1, 0, 0, 1]);
}

/// Bug 710.
#[test]
fn one_probe_from_a_stranger_has_every_node_asked_once_and_leaves_none_with_credit() {
    let mut maker = Maker::new(&SourceSubnet::new());
    maker.receiver.probed(maker.now, node(SOURCE, 7));

    let mut sent = Vec::new();
    for _ in 0..100 {
        maker.now = maker.now + SECOND;
        sent.extend(maker.execute(1));
    }

    let tries = (1..13).flat_map(|index| [request(index, 0), (index, StreamMessage::Watch(u64::MAX))]);
    assert_eq!(sent, Vec::from_iter(tries));
}
