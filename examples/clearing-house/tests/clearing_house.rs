use std::time::Duration;

use clearing_house::*;
use clearing_show::{Block, FREE, No as ShowNo, Seat, best};
use tess_cell::CellId;
use tess_kit::{Module, Net, No, Outcome, User};

struct House {
    net: Net,
    cell: CellId,
    /// One on each subnet.
    shows: [(String, CellId); 2],
}

impl House {
    /// Ann's venue lists eight shows in York, on the days 0 to 7, each dearer than the last.
    fn with_halls_of(plan: (u16, u16)) -> Self {
        let mut net = Net::with_subnets(2);
        let cell = net.create(&Module::this_crate(), &());
        net.set_family(SHOWS, &Module::build("../clearing-show"), &[0, 1], &[cell]).unwrap();
        for venue in ["ann", "bob"] {
            net.call(&User::owner(), admit::call(cell, &User::named(venue).key(), &venue.into())).unwrap();
        }
        let all = Vec::from_iter((0..8).map(|day| {
            let (name, pounds) = (format!("show {day}"), 10 + u64::from(day));
            net.call(&User::named("ann"), list::call(cell, &name, &"York".into(), &day, &pounds, &plan))
                .unwrap();
            let show = net.named(1, SHOWS, &name).unwrap();
            (name, show)
        }));
        let shows = [0, 1].map(|subnet| all.iter().find(|(_, show)| show.subnet == subnet).unwrap().clone());
        Self { net, cell, shows }
    }

    /// So many seats of each show.
    fn legs(&self, counts: &[u16]) -> Vec<(String, u16)> {
        self.shows.iter().zip(counts).map(|((name, _), count)| (name.clone(), *count)).collect()
    }

    fn book(&mut self, venue: &str, counts: &[u16]) -> Outcome<Vec<Block>, Refusal> {
        self.net.call(&User::named(venue), book::call(self.cell, &self.legs(counts)))
    }

    fn free_runs(&mut self) -> [Vec<u16>; 2] {
        self.net.advance(Duration::from_secs(1));
        [0, 1].map(|at| {
            self.net.entries(self.shows[at].1, &FREE).into_iter().map(|(_, length)| length).collect()
        })
    }
}

#[test]
fn a_bundle_is_all_or_nothing() {
    let mut house = House::with_halls_of((1, 4));
    house.book("bob", &[1, 3]).unwrap();

    let refusal = Refusal::Show(house.shows[1].0.clone(), ShowNo::SoldOut);
    assert_eq!(house.book("bob", &[2, 2]), Err(No::Refused(refusal)));

    assert_eq!(house.free_runs(), [[3], [1]]);
}

#[test]
fn a_hold_that_lapses_in_an_outage_undoes_the_bundle() {
    let mut house = House::with_halls_of((1, 4));
    house.net.cut_off(1);
    let pending = house.net.send(&User::named("bob"), book::call(house.cell, &house.legs(&[2, 2])));
    house.net.advance(Duration::from_secs(200));
    house.net.heal(1);

    let refusal = Refusal::Show(house.shows[0].0.clone(), ShowNo::Lapsed);
    assert_eq!(house.net.wait(pending), Err(No::Refused(refusal)));
    assert_eq!(house.free_runs(), [[4], [4]]);
}

#[test]
fn a_hall_of_20000_seats_sells_out_and_the_query_names_each_block_first() {
    let mut house = House::with_halls_of((200, 100));
    let show = house.shows[0].1;
    for row in 0..200 {
        let block = Block { first: Seat { row, place: 0 }, count: 100 };
        assert_eq!(house.net.query(&User::named("cat"), best::call(show, &100)), Ok(Some(block)));
        assert_eq!(house.book("ann", &[100]), Ok(vec![block]));
    }
    assert_eq!(house.net.query(&User::named("cat"), best::call(show, &1)), Ok(None));
}

#[test]
fn anyone_can_search_and_see_who_has_sold_most() {
    let (mut house, cat) = (House::with_halls_of((2, 10)), User::named("cat"));
    for (venue, counts) in [("ann", [2, 1]), ("bob", [1, 1]), ("bob", [1, 2])] {
        house.book(venue, &counts).unwrap();
    }

    let found = house.net.query(&cat, search::call(house.cell, &"York".into(), &2, &14)).unwrap();
    let leaders = house.net.query(&cat, leaders::call(house.cell, &5)).unwrap();

    assert!(found.iter().map(|show| &show.key).eq(["show 2", "show 3", "show 4"]));
    assert!(leaders.iter().map(|it| (&*it.key, it.value)).eq([("bob", 5), ("ann", 3)]));
}
