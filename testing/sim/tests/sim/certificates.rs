//! What liars can make a certificate cost, in pairings and in time.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use tess_protocol::{CellId, Certificate, Height, NodeIndex, decode};
use tess_replica::{HeaderShare, PeerMessage, Timing};
use tess_sim::{Sending, Setup, Sim};

use crate::stories::{SECOND, add, assert_reached, metric};

const FIRST_LIAR: usize = 9;
const CALLS: u32 = 100;

fn subnet_of_13() -> (Sim, CellId) {
    let mut sim = Sim::new(Setup { real_signatures: false, ..Setup::default() });
    let cell = sim.install_probe(0, 1);
    (sim, cell)
}

/// The mean wait of calls made one after another, and the forgeries that node 0 checked meanwhile. The liars' shares
/// come first, and `lie` may change each or, by returning false, withhold it.
/// The last honest node's shares may come later than the rest.
fn waits_beside(
    last_is_late: bool,
    mut lie: impl FnMut(&mut HeaderShare) -> bool + 'static,
) -> (Duration, u64) {
    let (mut sim, cell) = subnet_of_13();
    (FIRST_LIAR..13).for_each(|liar| sim.distrust(liar));
    sim.meddle(move |Sending { from, to, message, held_for, .. }| match message {
        PeerMessage::HeaderShare(_) if last_is_late && *from == FIRST_LIAR - 1 => *held_for = SECOND / 40,
        PeerMessage::HeaderShare(_) if *from < FIRST_LIAR => *held_for = SECOND / 100,
        PeerMessage::HeaderShare(signed) => *to = if lie(signed) { *to } else { Default::default() },
        _ => {}
    });
    let began = sim.now();
    (0..CALLS).for_each(|_| _ = add(&mut sim, cell, 1));
    (sim.now().since(began) / CALLS, metric(&sim, 0, "tess_threshold_forgeries_total"))
}

#[test]
fn liars_shares_hold_up_no_certificate_and_are_seldom_checked() {
    let (beside_silence, _) = waits_beside(false, |_| false);
    let lies: [fn(&mut HeaderShare); 4] = [
        |signed| signed.share.0[47] ^= 1,
        |signed| signed.header.root.0 = signed.share.0[..32].try_into().unwrap(),
        |signed| signed.header.height = Height(u64::MAX),
        |signed| signed.header.height = Height::GENESIS,
    ];
    for (number, lie) in lies.into_iter().enumerate() {
        let (wait, forgeries) = waits_beside(false, move |signed| {
            lie(signed);
            true
        });

        assert!(wait < beside_silence * 11 / 10, "lie {number}: {wait:?} against {beside_silence:?}");
        // Four liars, once in every 8 seconds.
        assert!(forgeries <= 4 * (1 + (wait * CALLS).as_secs() / 8), "lie {number}: {forgeries} forgeries");
    }

    // A node waits a moment for the last shares (`headers.sign`). Bad ones are sure to be tried only if an honest one is later than that.
    let (beside_silence, _) = waits_beside(true, |_| false);
    let (wait, forgeries) = waits_beside(true, move |signed| {
        lies[0](signed);
        true
    });
    assert!(wait < beside_silence * 11 / 10, "{wait:?} against {beside_silence:?}");
    assert!(forgeries > 0, "the bad shares never came first");
    assert!(forgeries <= 4 * (1 + (wait * CALLS).as_secs() / 8), "{forgeries} forgeries");
}

#[test]
fn a_certificate_that_nobody_asked_for_is_not_checked() {
    let (mut sim, cell) = subnet_of_13();
    let newest = Rc::new(Cell::new(None));
    let seen = newest.clone();
    sim.meddle(move |sending| match &sending.message {
        PeerMessage::HeaderShare(signed) if sending.from == 0 => seen.set(Some(signed.header)),
        PeerMessage::HeaderShare(_) => sending.held_for = SECOND / 40,
        _ => {}
    });

    for _ in 0..1000 {
        let client = sim.new_client();
        sim.begin_call(&client, cell, "add", &1u64);
        sim.run_for(SECOND / 200);
        if let Some(header) = newest.take() {
            let forgery =
                PeerMessage::Certificate(Certificate { header, signature: decode(&[1; 48]).unwrap() });
            (FIRST_LIAR..13).for_each(|liar| sim.inject(liar, 0, &forgery));
        }
    }

    assert_eq!(metric(&sim, 0, "tess_threshold_forgeries_total"), 0);
}

#[test]
fn forgers_that_have_been_repaired_make_up_the_quorum_at_once() {
    let (mut sim, cell) = subnet_of_13();
    sim.meddle(|sending| match &mut sending.message {
        // If all the honest shares came together, the forgers' would never be looked at.
        PeerMessage::HeaderShare(_) if sending.from == FIRST_LIAR - 1 => sending.held_for = SECOND / 50,
        PeerMessage::HeaderShare(_) if sending.from < FIRST_LIAR => sending.held_for = SECOND / 100,
        PeerMessage::HeaderShare(signed) => signed.share.0[47] ^= 1,
        _ => {}
    });
    add(&mut sim, cell, 1);
    assert_eq!(metric(&sim, 0, "tess_threshold_forgeries_total"), 4);
    let before = sim.status(0).unwrap().executed;

    sim.meddle(|_| {});
    sim.kill(5..FIRST_LIAR);

    let is_certified = |sim: &Sim| sim.status(0).unwrap().certificate.unwrap().header.height > before.next();
    assert!(sim.run_until(5 * SECOND, is_certified), "{}", sim.describe());
}

/// Rule `pins.converge`.
#[test]
fn a_node_that_passes_heights_over_finds_its_peers_pins_with_few_questions() {
    let timing = Timing { idle_pace: Timing::default().busy_pace, ..Timing::default() };
    let mut sim = Sim::new(Setup { nodes: 4, timing, real_signatures: false, ..Setup::default() });
    sim.run_for(2 * SECOND);
    let questions = Rc::new(Cell::new(0));
    let counted = questions.clone();
    sim.meddle(move |sending| match &sending.message {
        PeerMessage::HeaderShare(HeaderShare { header, .. })
        | PeerMessage::Certificate(Certificate { header, .. })
            if header.height.0 % 3 != 0 =>
        {
            sending.to = sending.to.without(NodeIndex(0))
        }
        PeerMessage::FetchSnapshots => counted.set(counted.get() + 1),
        _ => {}
    });

    sim.run_for(30 * SECOND);

    assert_reached(&["catch-up: a pin moves down to a peer's"]);
    assert!(questions.get() < 60, "{} questions", questions.get());
}
