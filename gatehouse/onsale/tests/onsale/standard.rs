//! The generator against "The standard on-sale" in `gatehouse/onsale/README.md`.

use std::collections::{HashMap, HashSet};

use gatehouse_onsale::trace::{Action, Cell, Event, Line, Op, Seat, Sender, World};
use gatehouse_onsale::{Conditions, Schedule, Script, Standard};
use tess_cluster::{Fault, Scheduled};

fn draw(standard: &Standard) -> (Vec<Event>, Vec<Scheduled>) {
    let (mut events, mut faults) = (Vec::new(), Vec::new());
    for line in standard.trace().unwrap().lines {
        match line.unwrap() {
            Line::Event(event) => events.push(event),
            Line::Fault(fault) => faults.push(fault),
        }
    }
    (events, faults)
}

fn at_scale(scale: f64) -> Standard {
    Standard { scale, ..Standard::default() }
}

fn share<T>(items: impl IntoIterator<Item = T>, is_counted: impl Fn(&T) -> bool) -> f64 {
    let (counted, all) =
        items.into_iter().fold((0, 0), |(n, all), item| (n + u32::from(is_counted(&item)), all + 1));
    f64::from(counted) / f64::from(all)
}

#[track_caller]
fn assert_near(found: f64, wanted: f64) {
    assert!((found / wanted - 1.0).abs() < 0.06, "{found} is not near {wanted}");
}

fn name(event: &Event) -> &'static str {
    match &event.action {
        Action::Look { .. } => "look",
        Action::Tickets => "tickets",
        Action::Resend => "resend",
        Action::Call(op) => op.kind().name(),
    }
}

#[test]
fn every_op_comes_at_its_rate_from_the_first_second() {
    let (events, _) = draw(&Standard { seconds: 1, ..Standard::default() });
    let calls =
        [("hold", 0.45), ("buy", 0.3), ("topup", 0.1), ("release", 0.1), ("give", 0.03), ("resend", 0.02)];
    let rates = calls.map(|(op, share)| (op, share * 60_000.0));
    for (op, per_s) in rates.into_iter().chain([("look", 96_000.0), ("tickets", 24_000.0)]) {
        assert_near(events.iter().filter(|event| name(event) == op).count() as f64, per_s);
    }
}

#[test]
fn parties_are_of_one_to_six_and_two_at_the_median() {
    let (events, _) = draw(&at_scale(0.005));
    let size = |event: &Event| match &event.action {
        Action::Call(Op::Hold { seats, .. }) => Some(seats.len()),
        _ => None,
    };
    let mut sizes: Vec<_> = events.iter().filter_map(size).collect();
    sizes.sort_unstable();
    assert_eq!([sizes[0], sizes[sizes.len() / 2], sizes[sizes.len() - 1]], [1, 2, 6]);
}

#[test]
fn section_0_gets_a_tenth_even_when_sold_out_and_the_rest_follow_zipf() {
    let standard = at_scale(0.05);
    let (events, _) = draw(&standard);
    let late_calls = events.iter().filter(|event| event.at_us > 40_000_000 && name(event) != "look");
    assert_near(share(late_calls.filter_map(|event| event.action.section()), |section| *section == 0), 0.1);

    let mut counts = vec![0; standard.world().sections as usize];
    events
        .iter()
        .filter_map(|event| event.action.section())
        .for_each(|section| counts[section as usize] += 1);
    counts.sort_unstable_by(|a, b| b.cmp(a));
    assert_near(f64::from(counts[1]) / f64::from(counts[100]), 10.0);
}

#[test]
fn subnet_0_gets_twice_its_share_unless_the_load_is_even() {
    for (subnets, even, shares) in [(4, false, 2.0), (8, false, 2.0), (16, false, 2.0), (8, true, 1.0)] {
        let standard = Standard { subnets, even, seconds: 10, ..at_scale(0.05) };
        let (world, (events, _)) = (standard.world(), draw(&standard));
        let cells = events.iter().filter_map(|event| match &event.action {
            Action::Look { section } => Some(Cell::Section(*section)),
            Action::Tickets => Some(world.wallet_of(event.user)),
            Action::Call(op) => Some(op.cell(&world, event.user)),
            Action::Resend => None,
        });
        assert_near(share(cells, |cell| world.subnet_of(*cell).0 == 0), shares / f64::from(subnets));
    }
}

#[test]
fn bots_are_one_user_in_a_hundred_and_call_twice_as_often_as_the_rest() {
    let standard = Standard { bots: true, seconds: 20, ..at_scale(0.01) };
    let (bots, people): (Vec<_>, Vec<_>) =
        draw(&standard).0.into_iter().partition(|event| event.sender == Sender::Bot);
    assert_near(bots.len() as f64, 20.0 * 1_200.0);
    assert_near(people.len() as f64, 20.0 * 1_800.0);
    let users: HashSet<_> = bots.iter().map(|event| event.user).collect();
    assert_eq!(users.len() as u32, standard.world().users / 100);
}

#[test]
fn faults_strike_four_nodes_of_each_subnet_between_the_10th_and_the_45th_second() {
    for schedule in [Schedule::Crash, Schedule::Slow, Schedule::Lie, Schedule::Chaos, Schedule::Adaptive] {
        let (_, faults) = draw(&Standard { faults: Some(schedule), ..at_scale(0.0001) });
        assert_eq!([faults[0].at_us, faults[faults.len() - 1].at_us], [10_000_000, 45_000_000]);

        let nodes =
            faults.iter().flat_map(|line| line.nodes.iter().map(|node| ((line.subnet.0, *node), line.fault)));
        let last: HashMap<_, _> = nodes.collect();
        assert!((0..8).all(|subnet| last.keys().filter(|node| node.0 == subnet).count() == 4));
        let is_repair =
            |fault| matches!(fault, Fault::Start | Fault::Resume | Fault::Heal | Fault::Wipe | Fault::Rewind);
        assert!(last.into_values().all(is_repair));

        let kinds: HashSet<_> = faults.iter().map(|line| std::mem::discriminant(&line.fault)).collect();
        assert!(schedule != Schedule::Chaos || kinds.len() == 14);
    }
}

#[test]
fn adaptive_liars_play_each_strategy_for_five_seconds_or_one_throughout() {
    let adaptive = Standard { faults: Some(Schedule::Adaptive), subnets: 1, ..at_scale(0.0001) };
    let seconds_of_faults = |strategy| {
        let (events, faults) = draw(&Standard { strategy, ..adaptive.clone() });
        (events[0].at_us / 1_000_000, Vec::from_iter(faults.iter().map(|line| line.at_us / 1_000_000)))
    };

    assert_eq!(seconds_of_faults(None), (0, vec![10, 15, 20, 25, 30, 35, 40, 45]));
    assert_eq!(seconds_of_faults(Some(tess_cluster::Lie::Fill)), (0, vec![10, 45]));
    assert_eq!(seconds_of_faults(Some(tess_cluster::Lie::Clog)), (30, vec![0, 75]));
}

#[test]
fn many_holds_and_buys_succeed_and_many_are_refused_at_any_scale() {
    for (scale, even) in [(0.001, false), (0.01, false), (0.2, false), (0.01, true)] {
        let standard = Standard { even, ..at_scale(scale) };
        let mut model = Model { world: standard.world(), seats: HashMap::new(), accounts: HashMap::new() };
        let (mut holds, mut buys, mut held, mut follows) =
            (Vec::new(), Vec::new(), HashSet::new(), Vec::new());
        for Event { user, action, .. } in draw(&standard).0 {
            let Action::Call(op) = action else { continue };
            let succeeded = model.run(user, &op);
            if let Op::Hold { section, seats } = op {
                holds.push(succeeded);
                held.insert((user, section, seats));
            } else if let Op::Buy { section, seats } = op {
                buys.push(succeeded);
                follows.push(held.contains(&(user, section, seats)));
            }
        }
        let [holds, buys, follows] = [holds, buys, follows].map(|flags| share(flags, |flag| *flag));
        println!(
            "scale {scale}: {holds:.3} of holds and {buys:.3} of buys succeed; {follows:.3} follow a hold"
        );
        // With room for what a real run's delays change.
        assert!((0.45..0.75).contains(&holds) && (0.45..0.75).contains(&buys) && follows > 0.75);
    }
}

/// The rules, with every call finished the moment it is due. No hold lapses within a minute.
struct Model {
    world: World,
    /// The user, and whether the seat is sold.
    seats: HashMap<u32, HashMap<Seat, (u32, bool)>>,
    /// Money and tickets.
    accounts: HashMap<u32, (u64, usize)>,
}

impl Model {
    fn run(&mut self, user: u32, op: &Op) -> bool {
        let World { balance, price, limit, .. } = self.world;
        let map = self.seats.entry(Action::Call(op.clone()).section().unwrap_or(0)).or_default();
        let (money, tickets) = self.accounts.entry(user).or_insert((balance, 0));
        let mine = (user, false);
        let are_open =
            |seats: &[Seat]| seats.iter().all(|seat| map.get(seat).is_none_or(|claim| *claim == mine));
        match op {
            Op::Hold { seats, .. } if are_open(seats) => {
                let others =
                    map.iter().filter(|(seat, claim)| **claim == mine && !seats.contains(seat)).count();
                let fits = others + seats.len() <= limit as usize;
                map.extend(seats.iter().filter(|_| fits).map(|seat| (*seat, mine)));
                return fits;
            }
            Op::Buy { seats, .. }
                if are_open(seats)
                    && *tickets + seats.len() <= limit as usize
                    && *money >= price * seats.len() as u64 =>
            {
                (*money, *tickets) = (*money - price * seats.len() as u64, *tickets + seats.len());
                map.extend(seats.iter().map(|seat| (*seat, (user, true))));
            }
            Op::Give { seat, to, .. } if map.get(seat) == Some(&(user, true)) => {
                *tickets -= 1;
                map.insert(*seat, (*to, true));
                self.accounts.entry(*to).or_insert((balance, 0)).1 += 1;
            }
            Op::Release { seats, .. } => map.retain(|seat, claim| *claim != mine || !seats.contains(seat)),
            Op::Topup { amount } => *money += amount,
            _ => return false,
        }
        true
    }
}

#[test]
fn a_hot_cell_gets_its_calls_and_every_hold_there_is_released() {
    let (events, _) = draw(&Standard { hot_cell: Some(1_200.0), seconds: 10, ..at_scale(0.1) });
    let calls = Vec::from_iter(events.iter().filter(|event| !["look", "tickets"].contains(&name(event))));
    assert_near(calls.len() as f64, 60_000.0);
    let hot = Vec::from_iter(calls.into_iter().filter(|event| event.action.section() == Some(0)));
    assert_near(hot.len() as f64, 12_000.0);

    let mut held = Vec::new();
    for event in hot {
        match &event.action {
            Action::Call(Op::Hold { seats, .. }) => held.push((event.user, seats)),
            Action::Call(Op::Release { seats, .. }) => assert_eq!(held.remove(0), (event.user, seats)),
            _ => panic!("a {} would sell the section out", name(event)),
        }
        assert!(held.len() < 400);
    }
    assert!(Standard { hot_cell: Some(6_001.0), ..at_scale(0.1) }.trace().is_err());
}

#[test]
fn subnets_state_the_width_that_the_busiest_needs() {
    let width = |subnets, asked| {
        let (out, standard) =
            (tempfile::tempdir().unwrap(), Standard { subnets, seconds: 1, ..at_scale(0.8) });
        let conditions = Conditions { width: asked, ..Conditions::default() };
        let script = Script::prepare_under(conditions, standard.trace().unwrap(), out.path()).unwrap();
        script.with_needed_width().conditions.width
    };
    assert_eq!([width(8, None), width(1, None), width(1, Some(1))], [None, Some(4), Some(1)]);
}

#[test]
fn the_launch_keeps_the_default_width_and_memory() {
    let (out, standard) = (tempfile::tempdir().unwrap(), Standard { seconds: 1, ..at_scale(1.0) });
    let conditions = Conditions::default().with_memory_for(&standard.world());
    let script = Script::prepare_under(conditions, standard.trace().unwrap(), out.path()).unwrap();

    let conditions = &script.with_needed_width().conditions;

    assert_eq!((conditions.width, conditions.memory_mib), (None, None));
}
