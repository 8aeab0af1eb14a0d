use gatehouse_event::Refusal;
use gatehouse_event::cards::enrol;
use gatehouse_event::queue::{DRAW, ENTRANTS};
use gatehouse_event::terms::{Conflict, Terms, amend};
use gatehouse_event::venue::{LISTING, Layout, SECTIONS, Section};
use tess_kit::{Outcome, User};

use crate::festival::{FIELD, Festival, HOUR, STALLS, buyer, fingerprint, office, refused};

impl Festival {
    pub(crate) fn amend(
        &mut self,
        change: impl FnOnce(&mut Terms, &mut Vec<Section>),
    ) -> Outcome<(), Conflict> {
        let (mut terms, mut sections) = (self.terms.clone(), self.sections.clone());
        change(&mut terms, &mut sections);
        self.net.call(&User::owner(), amend::call(self.cell, &terms, &sections))?;
        (self.terms, self.sections) = (terms, sections);
        Ok(())
    }
}

#[test]
fn the_opening_can_be_put_off_but_the_draw_cannot_be_repeated() {
    let mut festival = Festival::announced(0, 3);
    let put_off = |terms: &mut Terms, _: &mut _| terms.opens_us += HOUR.as_micros() as u64;
    festival.amend(put_off).unwrap();
    festival.net.advance(HOUR);
    assert_eq!(festival.net.get(festival.cell, &DRAW), None);

    festival.net.advance(HOUR);
    assert_eq!(festival.net.get(festival.cell, &DRAW).unwrap().entrants, 3);
    assert_eq!(festival.amend(put_off), refused(Conflict::Opened));
}

#[test]
fn new_terms_cannot_take_away_what_buyers_have() {
    let mut festival = Festival::on_sale(1);
    festival.order(0, STALLS, &[Some(0)]).unwrap();
    festival.order(0, FIELD, &[None; 2]).unwrap();
    let section = |index, name: &str| refused(Conflict::Section { index, name: name.into() });
    let narrower = Layout::Seated { rows: 4, seats_per_row: 5 };

    assert_eq!(festival.amend(|terms, _| terms.currency = "EUR".into()), refused(Conflict::Currency));
    assert_eq!(festival.amend(|terms, _| terms.site.origin.push('s')), refused(Conflict::Site));
    assert_eq!(festival.amend(|_, all| all.reverse()), section(0, "Stalls"));
    assert_eq!(festival.amend(|_, all| all[0].layout = narrower), section(0, "Stalls"));
    assert_eq!(festival.amend(|_, all| all.truncate(1)), section(1, "Field"));
    assert_eq!(
        festival.amend(|_, all| all[1].layout = Layout::Standing { capacity: 1 }),
        section(1, "Field")
    );
    assert_eq!(festival.amend(|_, all| all[1].layout = Layout::Standing { capacity: 2 }), Ok(()));
    assert_eq!(festival.amend(|_, all| all.push(Section { name: "Hill".into(), ..all[1] })), Ok(()));

    let Festival { mut net, cell, terms, sections, .. } = festival;
    assert_eq!(net.call(&office(), amend::call(cell, &terms, &sections)), refused(Conflict::Forbidden));
    assert_eq!(net.entries(cell, &SECTIONS), Vec::from_iter((0..).zip(sections)));
}

#[test]
fn an_empty_event_whose_opening_moves_gets_a_new_seed() {
    let [undisturbed, moved] = [false, true].map(|is_moved| {
        let Festival { mut net, cell, terms, sections, .. } = Festival::announced(0, 0);
        let open_at = |opens_us| {
            amend::call(cell, &Terms { opens_us, office: User::owner().key(), ..terms.clone() }, &sections)
        };
        _ = net.send(&User::owner(), open_at(1));
        while net.get(cell, &ENTRANTS).is_none() {
            net.step();
        }
        if is_moved {
            _ = net.send(&User::owner(), open_at(2));
            _ = net.send(&User::owner(), enrol::call(cell, &buyer(0).key(), &fingerprint(0), &None));
        }
        net.advance(HOUR);
        net.get(cell, &DRAW).unwrap()
    });
    assert_eq!([undisturbed.entrants, moved.entrants], [0, 1]);
    assert_ne!(undisturbed.seed, moved.seed);
}

#[test]
fn an_order_gets_the_section_that_its_buyer_saw_or_none_whatever_the_organiser_changes() {
    type Change = fn(&mut Vec<Section>);
    let changes: [(Change, _); 4] = [
        (|all| all.reverse(), Ok(())),
        (|all| all.insert(0, Section { name: "Circle".into(), ..all[0] }), Ok(())),
        (|all| all[0].name = "Circle".into(), refused(Refusal::SectionChanged)),
        (
            |all| all[0].layout = Layout::Seated { rows: 4, seats_per_row: 5 },
            refused(Refusal::SectionChanged),
        ),
    ];
    for (change, outcome) in changes {
        let mut festival = Festival::on_sale(1);
        let seen = festival.sections.clone();
        festival.amend(|_, all| change(all)).unwrap();
        let ids = festival.net.get(festival.cell, &LISTING).unwrap().ids;
        let listed = ids.iter().flat_map(|id| festival.net.entry(festival.cell, &SECTIONS, id));
        assert_eq!(Vec::from_iter(listed), std::mem::replace(&mut festival.sections, seen));

        assert_eq!(festival.order(0, STALLS, &[Some(7)]), outcome);
        let sold = festival.net.entry(festival.cell, &SECTIONS, &STALLS);
        assert_eq!(sold, outcome.ok().map(|()| festival.sections[0].clone()));
    }
}
