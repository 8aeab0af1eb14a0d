//! Rule `streams.preview`, between thirteen senders and one maker.

use std::ops::Range;
use std::time::Duration;

use tess_protocol::{Epoch, Height, NodeId, NodeIndex};
use tess_routing::StreamHead;
use tess_streams::{PreviewWindow, StreamMessage, StreamReceiver, StreamSender, Turn, verify};

use crate::fixture::*;

const WINDOW: Duration = Duration::from_millis(40);

/// The maker is node 0 of the destination, whose chain has just taken slice 0. It has asked for previews.
struct Crossing {
    source: SourceSubnet,
    senders: Vec<StreamSender>,
    maker: StreamReceiver,
}

impl Crossing {
    fn new() -> Self {
        let source = SourceSubnet::new();
        let maker = StreamReceiver::new(source.network.clone(), node(DESTINATION, 0));
        let mut crossing =
            Self { source, senders: (0..13).map(|_| StreamSender::default()).collect(), maker };
        assert_eq!(crossing.execute(Duration::ZERO, 1, 100), []);
        let head = StreamHead { received: 1, ..StreamHead::default() };
        crossing.maker.executed(START, Height(1), &[(SOURCE, head)], true);
        let window = PreviewWindow::new(START + WINDOW / 4..START + WINDOW, START).unwrap();
        crossing.maker.ask_for_previews(Height(2), window);
        for (to, message) in
            crossing.maker.poll(Some(Turn { height: Height(2), is_first: true }), false, Vec::new)
        {
            if let StreamMessage::PreviewRequest(window) = message {
                assert_eq!(to, node(SOURCE, 0));
                crossing.senders[0].preview_requested(START, node(DESTINATION, 0), window);
            }
        }
        let [StreamMessage::PreviewRequestOf(maker, window)] =
            crossing.senders[0].take_preview_relays(START)[..]
        else {
            panic!("the partner passes the request on");
        };
        assert_eq!(crossing.senders[0].take_preview_relays(START), []);
        crossing.senders[1..]
            .iter_mut()
            .for_each(|it| it.preview_relayed(START, NodeIndex(0), maker, window));
        crossing
    }

    /// Every node of the source executes a block, so long after the request came. Returns who sends the maker what.
    fn execute(&mut self, after: Duration, slices: u64, bytes: usize) -> Vec<(NodeId, StreamMessage)> {
        let (now, header, mut sent) = (START + after, self.source.append(slices, bytes), Vec::new());
        for (index, sender) in (0..).zip(&mut self.senders) {
            let signature = Some(self.source.signature(index, header));
            let mut messages =
                sender.executed(now, (header, Epoch::FIRST), signature, &[(DESTINATION, self.source.head)]);
            for job in sender.poll(now) {
                let version = self.source.versions.get(&job.height());
                messages.extend(sender.proven(now, job.run(version)));
            }
            sent.extend(messages.into_iter().map(|(_, message)| (node(SOURCE, index), message)));
        }
        sent
    }

    /// The slices that the maker's block takes after these messages. Any voter accepts them.
    fn block_after(&mut self, messages: Vec<(NodeId, StreamMessage)>) -> Vec<Range<u64>> {
        for (from, message) in messages {
            match message {
                StreamMessage::Signature(header, signature) => self.maker.signed(from, header, signature),
                StreamMessage::Preview(slice) => self.maker.previewed(from, slice),
                other => panic!("{other:?}"),
            }
        }
        let (spans, slices): (Vec<_>, Vec<_>) = self.maker.pick(START, &[], usize::MAX).into_iter().unzip();
        assert_eq!(verify(&self.source.network, DESTINATION, &slices).as_ref(), Some(&spans));
        spans.into_iter().map(|span| span.slices.start.max(1)..span.slices.end).collect()
    }
}

#[test]
fn a_maker_takes_slices_that_no_node_of_the_source_has_yet_seen_endorsed() {
    let mut crossing = Crossing::new();

    let messages = crossing.execute(WINDOW / 2, 2, 100);

    assert_eq!(messages.len(), 13 + 1, "every node signs, and only the partner sends the slices");
    assert_eq!(crossing.block_after(messages), vec![1..3; 1]);
}

#[test]
fn a_preview_outlasts_four_forged_signatures_but_is_not_taken_with_eight_good_ones() {
    for (forgers, blocks) in [(4, 1), (5, 0)] {
        let mut crossing = Crossing::new();
        let mut messages = crossing.execute(WINDOW / 2, 1, 100);
        for (_, message) in messages.iter_mut().filter(|(from, _)| from.index.0 >= 13 - forgers) {
            if let StreamMessage::Signature(_, signature) = message {
                signature.0[0] ^= 1;
            }
        }

        assert_eq!(crossing.block_after(messages).len(), blocks);
    }
}

#[test]
fn a_false_preview_is_not_taken_and_does_not_displace_the_endorsed_slices() {
    let mut crossing = Crossing::new();
    let mut messages = crossing.execute(WINDOW / 2, 1, 100);
    let mut other = SourceSubnet::new();
    other.append(1, 100);
    other.append(5, 200);
    messages.push((node(SOURCE, 0), StreamMessage::Preview(other.certified(1))));
    crossing.maker.receive(START, node(SOURCE, 0), crossing.source.certified(1));

    assert_eq!(crossing.block_after(messages), vec![1..2; 1]);
}

#[test]
fn nothing_is_previewed_outside_the_window_or_for_a_block_that_adds_no_slice_and_a_large_slice_is_left_to_credit()
 {
    assert_eq!(Crossing::new().execute(WINDOW / 8, 1, 100), []);
    assert_eq!(Crossing::new().execute(WINDOW, 1, 100), []);
    assert_eq!(Crossing::new().execute(WINDOW / 2, 0, 0), []);

    let messages = Crossing::new().execute(WINDOW / 2, 1, 40_000);
    assert!(
        messages.len() == 13 && messages.iter().all(|(_, it)| matches!(it, StreamMessage::Signature(..)))
    );
}

#[test]
fn a_lying_peer_can_have_only_four_signatures_sent_for_a_block() {
    let mut crossing = Crossing::new();
    let window = PreviewWindow::new(START..START + WINDOW, START).unwrap();
    (1..13).for_each(|it| {
        crossing.senders[1].preview_relayed(START, NodeIndex(12), node(DESTINATION, it), window)
    });

    let messages = crossing.execute(WINDOW / 2, 1, 100);

    assert_eq!(messages.iter().filter(|(from, _)| from.index.0 == 1).count(), 1 + 4);
}
