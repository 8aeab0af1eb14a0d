//! The page format. The handlers run on real nodes, in the driver's tests.

use gatehouse_house::Holder;
use gatehouse_section::{Claim, PAGE_SEATS, Page};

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
        for seat in first..PAGE_SEATS.min(first + size) {
            page.set(seat, claim);
            plain[seat as usize] = claim;
        }
        page = Page::parse(&page.to_bytes()).unwrap();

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
    (10..14).for_each(|seat| page.set(seat, held(1, 100)));
    (10..14).for_each(|seat| page.set(seat, Some(Claim::Sold { user: 7 })));

    assert_eq!(page.to_bytes().len(), Page::default().to_bytes().len() + 6);
}

#[test]
fn a_hold_lapses_at_its_expiry_and_not_before() {
    let mut page = Page::default();
    page.set(3, held(1, 100));

    page.drop_lapsed(99);
    assert_eq!(page.claim(3), held(1, 100));
    page.drop_lapsed(100);
    assert_eq!(page.claim(3), None);
}
