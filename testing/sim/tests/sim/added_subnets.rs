//! Rules `subnet.added` and `subnet.joins`.

use tess_protocol::catalog::Family;
use tess_protocol::{CellId, Failure, SubnetId, TenantId, Verdict, encode};
use tess_sim::{Setup, Sim};

use crate::stories::{SECOND, add_at, comes_back};

fn network() -> Sim {
    Sim::new(Setup { subnets: 3, later_subnets: 2, nodes: 4, ..Setup::default() })
}

fn add_subnet(sim: &mut Sim, added: u16, to: u16) -> bool {
    if to == added {
        let join = sim.join(added, added - 1);
        return sim.wait(&join).verdict == Verdict::Replied(Vec::new());
    }
    let order = sim.add_subnet(added, to);
    sim.wait(&order).verdict == Verdict::Replied(encode(&None::<String>))
}

#[test]
fn added_subnets_exchange_calls_with_one_that_has_none_of_its_founders_left() {
    let mut sim = network();
    let first = sim.install_probe(0, 1);
    for node in 0..4 {
        sim.hand_over(0, Some(&[node]));
        comes_back(&mut sim, node, 10 * SECOND);
    }
    sim.save_disk([0]);

    for added in 1..3 {
        assert!((0..=added).all(|to| add_subnet(&mut sim, added, to)));
    }

    let (second, third) = (sim.install_probe(1, 1), sim.install_probe(2, 1));
    let call_around = |sim: &mut Sim| {
        [(third, first), (first, second), (second, third)]
            .map(|(from, to)| sim.call::<u64>(from, "run", &add_at(to)))
    };
    assert_eq!(call_around(&mut sim), [1; 3]);
    sim.hand_over(2, Some(&[9]));
    comes_back(&mut sim, 9, 10 * SECOND);
    sim.power_off(0..12);
    sim.rewind([0]);
    sim.wipe([4]);
    sim.start([1, 2, 5, 6, 8, 9, 10]);
    assert_eq!(call_around(&mut sim), [2; 3]);
}

#[test]
fn subnets_are_added_in_order_and_have_no_governors_until_then() {
    let mut sim = network();

    assert!(!add_subnet(&mut sim, 2, 0) && add_subnet(&mut sim, 1, 0) && !add_subnet(&mut sim, 1, 0));

    let call = sim.join(2, 0);
    assert!(
        matches!(sim.wait(&call).verdict, Verdict::Failed(Failure::Invalid(why)) if why.contains("no proof"))
    );
}

/// Bug 553. Only a node that has restarted finds the added subnet among its files.
#[test]
fn nodes_agree_on_calls_that_name_an_added_subnet_whether_or_not_they_have_restarted() {
    let mut sim = network();
    sim.install_probe(0, 1);
    assert!((0..2).all(|to| add_subnet(&mut sim, 1, to)));
    sim.run_for(SECOND);
    sim.power_off(0..2);
    sim.start(0..2);

    let family = Family {
        subnets: vec![SubnetId(1)],
        module: Default::default(),
        creators: Vec::new(),
        earlier: Vec::new(),
    };
    let manager = CellId::manager(SubnetId(0), TenantId::OPERATOR);
    let call = sim.begin_call(&sim.operator(), manager, "set_family", &("lots", Some(family)));

    assert_eq!(sim.wait(&call).verdict, Verdict::Replied(Vec::new()));
    assert!(!crate::restores::realign(&mut sim));
}
