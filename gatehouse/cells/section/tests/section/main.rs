//! The page format. The handlers run on real nodes, in the driver's tests.

use gatehouse_house::Holder;
use gatehouse_section::{Claim, PAGE_SEATS, Page, RUN_SEATS_MAX};

fn held(holder: u8, until_us: u64) -> Option<Claim> {
    Some(Claim::Held { holder: Holder([holder; 16]), until_us })
}

#[test]
fn a_page_remembers_what_a_plain_array_would() {
    let mut rng = fastrand::Rng::with_seed(1);
    let (mut page, mut plain) = (Page::default(), [None; PAGE_SEATS as usize]);
    for _ in 0..3_000 {
        let claims = [None, held(rng.u8(..3), rng.u64(..3)), Some(Claim::Sold { user: rng.u32(..3) })];
        let (claim, first, size) =
            (claims[rng.usize(..3)], rng.u32(..PAGE_SEATS), [1, 2, 6, 300][rng.usize(..4)]);
        let end = PAGE_SEATS.min(first + size);
        let seats = &mut plain[first as usize..end as usize];
        let standing = || seats.iter().flatten().filter(|it: &&Claim| it.stands_at(1));
        let is_open = standing().all(|it| it.is_held_by(Holder([0; 16])));
        assert_eq!(
            page.held_among(first..end, Holder([0; 16]), 1),
            is_open.then(|| standing().count() as u32)
        );

        let step = [1, RUN_SEATS_MAX][rng.usize(..2)];
        (first..end).step_by(step as usize).for_each(|seat| page.set(seat..end.min(seat + step), claim));
        seats.fill(claim);
        if rng.u8(..8) == 0 {
            page.drop_lapsed(1);
            plain.iter_mut().for_each(|claim| _ = claim.take_if(|it| !it.stands_at(1)));
        }
        page = Page::parse(page.as_bytes()).unwrap();

        assert!((0..PAGE_SEATS).map(|seat| page.claim(seat)).eq(plain));
        assert_eq!(
            page.claims().map(|(seats, _)| seats.len()).sum::<usize>(),
            plain.iter().flatten().count()
        );
        let standing = plain.iter().filter(|claim| **claim == held(0, 2)).count();
        assert_eq!(page.held_by(Holder([0; 16]), 1) as usize, standing);
    }
}

#[test]
fn a_party_that_sits_together_costs_six_bytes_once_sold() {
    let mut page = Page::default();
    (10..14).for_each(|seat| page.set(seat..seat + 1, held(1, 100)));
    (10..14).for_each(|seat| page.set(seat..seat + 1, Some(Claim::Sold { user: 7 })));

    assert_eq!(page.as_bytes().len(), Page::default().as_bytes().len() + 6);
}

#[test]
fn a_hold_lapses_at_its_expiry_and_not_before() {
    let mut page = Page::default();
    page.set(3..4, held(1, 100));

    page.drop_lapsed(99);
    assert_eq!(page.claim(3), held(1, 100));
    page.drop_lapsed(100);
    assert_eq!(page.claim(3), None);
}
