//! Rules `streams.credit` and `streams.bounds`, at the sending end.

use std::ops::Range;

use tess_protocol::Time;
use tess_streams::{CREDIT, Request, StreamMessage, StreamSender};

use crate::fixture::*;

/// One node of the source subnet, which one node of the destination asks.
struct Server {
    source: SourceSubnet,
    sender: StreamSender,
    now: Time,
    bytes_sent: usize,
    /// What each request grants.
    credit: u8,
}

impl Server {
    fn new() -> Self {
        Self {
            source: SourceSubnet::new(),
            sender: StreamSender::default(),
            now: START,
            bytes_sent: 0,
            credit: CREDIT,
        }
    }

    fn block(&mut self, slices: u64, bytes: usize) -> Vec<Range<u64>> {
        self.source.append(slices, bytes);
        self.sender.endorsed(self.now, self.source.endorsed());
        self.sent()
    }

    fn request(&mut self, next_slice: Option<u64>, acknowledged: u64) -> Vec<Range<u64>> {
        self.sender
            .requested(node(DESTINATION, 0), Request { next_slice, acknowledged, credit: self.credit });
        self.sent()
    }

    /// Runs the jobs that are due, and returns the slices in each message that results.
    fn sent(&mut self) -> Vec<Range<u64>> {
        let mut sent = Vec::new();
        while let Some(job) = self.sender.poll(self.now).pop() {
            let version = self.source.versions.get(&job.height());
            for (_, message) in self.sender.proven(self.now, job.run(version)) {
                let StreamMessage::Slice(slice) = message else { panic!("{message:?}") };
                self.bytes_sent += slice.size();
                sent.push(
                    tess_streams::verify(&self.source.network, DESTINATION, &[slice])
                        .unwrap()
                        .remove(0)
                        .slices,
                );
            }
        }
        sent
    }
}

#[test]
fn a_request_buys_three_messages_however_long_they_take() {
    let mut server = Server::new();
    assert!(server.block(2, 5_000).is_empty());

    let mut sent = server.request(Some(1), 0);
    for _ in 0..5 {
        server.now = server.now + 60 * SECOND;
        sent.extend(server.block(1, 5_000));
    }

    assert_eq!(sent, [1..2, 2..3, 3..4]);
}

#[test]
fn a_request_may_ask_for_fewer_messages_but_not_for_more() {
    for (credit, messages) in [(1, 1), (u8::MAX, 3)] {
        let mut server = Server { credit, ..Server::new() };
        server.request(Some(0), 0);

        assert_eq!((0..5).flat_map(|_| server.block(1, 5_000)).count(), messages);
    }
}

#[test]
fn a_backlog_goes_out_in_order_as_fast_as_it_is_asked_for() {
    let mut server = Server::new();
    server.block(90, 60_000);

    let mut next = 0;
    for _ in 0..10 {
        for slices in server.request(Some(next), 0) {
            assert_eq!(slices.start, next);
            next = slices.end;
        }
    }

    assert_eq!(next, 90);
}

#[test]
fn an_acknowledgement_goes_alone_only_once_the_stream_is_quiet() {
    let mut server = Server::new();
    server.block(1, 5_000);
    server.source.head.received = 1;

    assert!(server.request(Some(1), 0).is_empty());
    assert!(server.block(0, 0).is_empty());
    server.now = server.now + SECOND;

    assert!(matches!(&server.block(0, 0)[..], [slices] if slices.is_empty()));
    assert!(server.block(0, 0).is_empty());
}

#[test]
fn a_stopped_stream_is_sent_acknowledgements_and_no_slices() {
    let mut server = Server::new();
    assert!(server.request(None, 0).is_empty());
    assert!(server.block(1, 5_000).is_empty());

    server.source.head.received = 1;

    assert!(matches!(&server.block(1, 5_000)[..], [slices] if slices.is_empty()));
}

#[test]
fn a_flood_of_requests_draws_few_bytes_and_few_proofs() {
    for (next_slice, slice_bytes) in [(Some(0), 60_000), (Some(0), 10), (None, 10)] {
        let mut server = Server::new();
        server.source.head.received = 1;
        server.block(20, slice_bytes);

        let mut proofs = 0;
        for _ in 0..10_000 {
            server.now = server.now + SECOND / 1_000;
            proofs += server.request(next_slice, 0).len();
        }

        // Ten seconds at the rate for repeats, the burst, the first copy and the last overdraft.
        assert!(server.bytes_sent < 4_500_000, "{} bytes", server.bytes_sent);
        assert!((2..200).contains(&proofs), "{proofs} proofs");
    }
}

#[test]
fn a_version_that_is_gone_is_not_tried_again_and_costs_no_credit() {
    let mut server = Server::new();
    server.block(1, 5_000);
    server.source.versions.clear();

    assert!(server.request(Some(0), 0).is_empty());

    assert_eq!([(); 3].map(|()| server.block(1, 5_000)).concat(), [0..2, 2..3, 3..4]);
}

#[test]
fn a_watch_withdraws_credit_and_is_answered_once() {
    let mut server = Server::new();
    server.request(Some(0), 0);
    server.sender.watched(node(DESTINATION, 0), 0);
    assert_eq!(server.sender.take_announcements(), []);

    assert_eq!(server.block(1, 5_000), []);
    assert_eq!(server.sender.take_announcements(), [(node(DESTINATION, 0), StreamMessage::Available(0))]);
    server.block(1, 5_000);
    assert_eq!(server.sender.take_announcements(), []);
}
