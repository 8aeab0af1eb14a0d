//! Endorsements and resting lanes. See `journal/streams.md`.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use tess_protocol::{CellId, Endorsement, NodeIndex, Parcel};
use tess_replica::{PeerMessage, Rigging};
use tess_sim::{Lie, Setup, Sim};

use crate::stories::{SECOND, add_at};

/// Two subnets of 13, with a cell on each.
fn pair(rigging: Rigging) -> (Sim, CellId, CellId) {
    let mut sim = Sim::new(Setup { subnets: 2, rigging, real_signatures: false, ..Setup::default() });
    let (here, there) = (sim.install_probe(0, 1), sim.install_probe(1, 1));
    (sim, here, there)
}

fn crowded() -> Rigging {
    Rigging { busy_streams_max: Some(0), ..Rigging::default() }
}

fn overhear_parcels(sim: &mut Sim) -> Rc<RefCell<Vec<Parcel>>> {
    let parcels = Rc::new(RefCell::new(Vec::new()));
    let heard = parcels.clone();
    sim.meddle(move |sending| {
        if let PeerMessage::Parcel(parcel) = &sending.message {
            heard.borrow_mut().push(parcel.clone());
        }
    });
    parcels
}

/// Sends 20 calls a second across for 10 seconds. Returns how many were not answered `within` that of their sending.
fn late_crossings(sim: &mut Sim, here: CellId, there: CellId, within: Duration) -> usize {
    let step = SECOND / 20;
    let (steps_allowed, mut calls, mut late) = (within.div_duration_f64(step) as usize, Vec::new(), 0);
    for now in 0..200 + steps_allowed {
        let client = sim.new_client();
        calls.extend((now < 200).then(|| sim.begin_call(&client, here, "run", &add_at(there))));
        let due = now.checked_sub(steps_allowed).map(|sent| &calls[sent]);
        late += usize::from(due.is_some_and(|call| !matches!(call.answer(), Some(Ok(_)))));
        sim.run_for(step);
    }
    late
}

#[test]
fn it_takes_five_of_thirteen_to_forge_a_parcel() {
    let (mut twin, here, there) = pair(Rigging::default());
    let heard = overhear_parcels(&mut twin);
    twin.call::<u64>(here, "run", &add_at(there));
    let Parcel { endorsement: Endorsement { header, .. }, witness } = heard.borrow()[0].clone();

    // The same keys, in a world where that call was never made.
    let count_after_forgery = |signers: &[u8], keys: &[usize]| {
        let (mut sim, _, there) = pair(Rigging::default());
        let sign = |liar: &usize| {
            let identity = sim.take_over(*liar);
            identity.voting.sign(Endorsement::NAMESPACE, &header.message(identity.network))
        };
        let signatures = keys.iter().map(sign).collect();
        let signers = signers.iter().copied().map(NodeIndex).collect();
        let endorsement = Endorsement { header, signers, signatures };
        let forgery = PeerMessage::Parcel(Parcel { endorsement, witness: witness.clone() });
        (13..26).for_each(|node| sim.inject(0, node, &forgery));
        sim.run_for(3 * SECOND);
        sim.read::<u64>(there, b"count")
    };

    assert_eq!(count_after_forgery(&[0, 1, 2, 3], &[0, 1, 2, 3]), None);
    assert_eq!(count_after_forgery(&[0, 1, 2, 3, 4], &[0, 1, 2, 3]), None);
    assert_eq!(count_after_forgery(&[0, 1, 2, 3, 4], &[0, 1, 2, 3, 3]), None);
    assert_eq!(count_after_forgery(&[0, 1, 2, 3, 13], &[0, 1, 2, 3, 13]), None);
    assert_eq!(count_after_forgery(&[0, 1, 2, 3, 4], &[0, 1, 2, 3, 4]), Some(1));
}

#[test]
fn resting_lanes_carry_under_half_the_parcels_and_as_promptly() {
    let [open, resting] = [Rigging::default(), crowded()].map(|rigging| {
        let (mut sim, here, there) = pair(rigging);
        let heard = overhear_parcels(&mut sim);
        assert_eq!(late_crossings(&mut sim, here, there, SECOND), 0);
        heard.borrow().len()
    });

    assert!(resting < open / 2, "{resting} parcels against {open}");
}

#[test]
fn a_call_after_the_crowd_has_gone_finds_a_lane() {
    let (mut sim, here, there) = pair(crowded());
    late_crossings(&mut sim, here, there, SECOND);

    for pause in [1, 2, 4, 8] {
        sim.run_for(pause * SECOND);
        let client = sim.new_client();
        let call = sim.begin_call(&client, here, "run", &add_at(there));
        sim.run_for(SECOND);
        assert!(call.answer().is_some(), "after {pause} s");
    }
}

#[test]
fn resting_lanes_get_past_four_liars_at_each_end() {
    for lie in [Lie::Equivocate, Lie::Corrupt] {
        let (mut sim, here, there) = pair(crowded());
        late_crossings(&mut sim, here, there, SECOND);

        sim.lie((0..4).chain(17..21), lie);

        assert_eq!(late_crossings(&mut sim, here, there, 2 * SECOND), 0, "{lie:?}");
        assert_eq!(sim.read(there, b"count"), Some(400u64));
    }
}
