//! Rule `streams.endorsement`.

use std::sync::Arc;

use tess_protocol::{CertifiedSlice, Endorsement, Epoch, Header, NodeIndex};
use tess_streams::{Endorser, verify};

use crate::fixture::*;

/// Node 0's endorser.
fn endorser(source: &SourceSubnet) -> Endorser {
    Endorser::new(source.network.id, &source.network.subnets[0], NodeIndex(0))
}

fn execute(source: &mut SourceSubnet, endorser: &mut Endorser) -> Header {
    let header = source.append(1, 10);
    endorser.executed(header, Some(source.signature(0, header)), &[(DESTINATION, source.head)]);
    header
}

fn sign(
    source: &SourceSubnet,
    endorser: &mut Endorser,
    signers: impl IntoIterator<Item = u8>,
    header: Header,
) {
    for signer in signers {
        endorser.receive(NodeIndex(signer), header, source.signature(signer, header));
    }
}

fn is_believed(source: &mut SourceSubnet, endorsement: Endorsement) -> bool {
    let slice = CertifiedSlice { endorsement, ..source.certified(0) };
    verify(&source.network, DESTINATION, &[slice]).is_some()
}

#[test]
fn another_subnet_believes_nine_of_thirteen_and_no_fewer() {
    let mut source = SourceSubnet::new();
    source.append(1, 10);

    for signers in 0..=9 {
        let endorsement = source.endorsement_by(0..signers);
        assert_eq!(is_believed(&mut source, endorsement), signers == 9, "{signers} signers");
    }
}

#[test]
fn a_bad_signature_is_passed_over_and_the_honest_nine_suffice() {
    let mut source = SourceSubnet::new();
    let mut endorser = endorser(&source);
    let header = execute(&mut source, &mut endorser);

    // Two liars sign something else under the right header, and two sign a wrong header.
    let wrong = Header { root: Default::default(), ..header };
    (1..3).for_each(|liar| endorser.receive(NodeIndex(liar), header, source.signature(liar, wrong)));
    sign(&source, &mut endorser, 3..5, wrong);
    sign(&source, &mut endorser, 5..12, header);
    assert!(endorser.poll().is_none());
    sign(&source, &mut endorser, [12], header);

    let endorsement = (*endorser.poll().unwrap().endorsement).clone();
    assert!(is_believed(&mut source, endorsement));
}

#[test]
fn a_header_that_this_node_did_not_compute_is_never_endorsed() {
    let mut source = SourceSubnet::new();
    let mut endorser = endorser(&source);
    let header = execute(&mut source, &mut endorser);

    sign(&source, &mut endorser, 1..13, Header { root: Default::default(), ..header });

    assert!(endorser.poll().is_none());
}

#[test]
fn signatures_that_come_before_the_block_is_executed_are_kept() {
    let mut source = SourceSubnet::new();
    let mut endorser = endorser(&source);
    let header = source.append(1, 10);

    sign(&source, &mut endorser, 1..13, header);
    assert!(endorser.poll().is_none());
    endorser.executed(header, Some(source.signature(0, header)), &[(DESTINATION, source.head)]);

    assert_eq!(endorser.poll().unwrap().endorsement.signers.len(), 9);
}

#[test]
fn heights_count_as_lag_until_a_later_one_is_endorsed() {
    let mut source = SourceSubnet::new();
    let mut endorser = endorser(&source);
    let headers: Vec<_> = (0..10).map(|_| execute(&mut source, &mut endorser)).collect();
    assert_eq!(endorser.unendorsed_heights(), 10);

    sign(&source, &mut endorser, 1..9, headers[6]);

    assert_eq!(endorser.poll().unwrap().endorsement.header, headers[6]);
    assert_eq!(endorser.unendorsed_heights(), 3);
}

#[test]
fn an_endorsement_of_another_epoch_is_not_believed_under_either_label() {
    let mut source = SourceSubnet::new();
    source.append(1, 10);
    let old = source.endorsement_by(0..9);
    Arc::make_mut(&mut source.network).subnets[0].epoch = Epoch(3);
    let new = source.endorsement_by(0..9);

    assert!(!is_believed(&mut source, old.clone()));
    assert!(!is_believed(&mut source, Endorsement { epoch: Epoch(3), ..old }));
    assert!(is_believed(&mut source, new));
}
