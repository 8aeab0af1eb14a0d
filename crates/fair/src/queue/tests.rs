use super::*;
use crate::{ConnectionId, Origin};

const A: Account = Account::new(1);
const B: Account = Account::new(2);

type Queue = FairQueue<&'static str>;

/// Each item's work is its size.
fn push(
    queue: &mut Queue,
    path: &[Account],
    name: &'static str,
    size: usize,
    copies: usize,
) -> Vec<&'static str> {
    (0..copies).flat_map(|_| queue.push(path, name, Cost { work: size as u64, bytes: size })).collect()
}

/// How many of the next `pops` items have this name.
fn share(queue: &mut Queue, pops: usize, name: &str) -> usize {
    (0..pops).filter(|_| queue.pop() == Some(name)).count()
}

fn accounts<T>(node: &Node<T>) -> usize {
    node.children.values().map(|child| 1 + accounts(&child.node)).sum()
}

#[test]
fn accounts_share_the_work_by_weight_and_not_by_items() {
    let mut queue = Queue::new(usize::MAX);
    push(&mut queue, &[A], "large", 100, 1000);
    push(&mut queue, &[Account::weighted(2, 3)], "small", 10, 1000);

    assert_eq!(share(&mut queue, 310, "large"), 10);
}

#[test]
fn neither_connections_nor_addresses_add_to_a_share() {
    let path =
        |address, is_named, number| ConnectionId { origin: Origin { address, is_named }, number }.path();
    let mut queue = Queue::new(usize::MAX);
    push(&mut queue, &path(0, true, 0), "gateway", 10, 1000);
    (1..1000).for_each(|number| drop(push(&mut queue, &path(number, false, 0), "botnet", 10, 1)));
    assert_eq!(share(&mut queue, 100, "gateway"), 50);

    let mut queue = Queue::new(usize::MAX);
    (0..1000).for_each(|number| drop(push(&mut queue, &path(1, false, number), "many", 10, 1)));
    push(&mut queue, &path(2, false, 0), "one", 10, 100);
    assert_eq!(share(&mut queue, 100, "one"), 50);
}

#[test]
fn an_ipv6_subscriber_is_one_origin() {
    let origin = |address: &str| Origin::new(address.parse().unwrap(), false);

    assert_eq!(origin("2001:db8:0:1::1"), origin("2001:db8:0:1:ffff::2"));
    assert_eq!(origin("2001:db8:0:1::1"), origin("2001:db8:0:ffff::1"));
    assert_ne!(origin("2001:db8:0:1::1"), origin("2001:db8:1:1::1"));
    assert_eq!(origin("::ffff:192.0.2.1"), origin("192.0.2.1"));
    assert_ne!(origin("::ffff:192.0.2.1"), origin("::ffff:192.0.2.2"));
}

#[test]
fn a_named_gateway_shares_no_origin_with_the_rest_of_its_site() {
    let origin = |address: &str| Origin::new(address.parse().unwrap(), true);

    assert_eq!(origin("2001:db8:0:1::1"), origin("2001:db8:0:1:ffff::2"));
    assert_ne!(origin("2001:db8:0:1::1"), origin("2001:db8:0:2::1"));
}

#[test]
fn a_stream_of_new_accounts_cannot_starve_an_old_one() {
    let mut queue = Queue::new(usize::MAX);
    push(&mut queue, &[A], "old", 100, 100);

    let served = (10..1110).map(|id| {
        if queue.len_under(&[A]) == queue.len() {
            push(&mut queue, &[Account::new(id)], "new", 10, 1);
        }
        share(&mut queue, 1, "old")
    });

    assert_eq!(served.sum::<usize>(), 100);
}

#[test]
fn an_account_saves_nothing_up_while_it_is_idle_or_passed_over() {
    let mut queue = Queue::new(usize::MAX);
    push(&mut queue, &[A], "busy", 10, 1000);
    push(&mut queue, &[B], "held back", 10, 1000);
    assert!((0..500).all(|_| queue.pop_where(|_, account| account != B) == Some("busy")));
    push(&mut queue, &[Account::new(3)], "was idle", 10, 1000);

    assert!((32..=34).contains(&share(&mut queue, 100, "busy")));
}

#[test]
fn work_that_is_charged_afterwards_counts_although_the_account_has_only_one_item_at_a_time() {
    let (mut queue, slow) = (Queue::new(usize::MAX), [A, B]);
    push(&mut queue, &[A, A], "quick", 10, 1000);
    push(&mut queue, &slow, "slow", 10, 1);

    let served = (0..110).filter(|_| {
        let is_slow = queue.pop() == Some("slow");
        if is_slow {
            queue.charge(&slow, 90);
            push(&mut queue, &slow, "slow", 10, 1);
        }
        is_slow
    });

    assert_eq!(served.count(), 10);
}

#[test]
fn a_full_queue_drops_from_whoever_holds_most_for_its_weight() {
    let mut queue = Queue::new(1000);
    assert_eq!(push(&mut queue, &[A, A], "hog", 100, 11), ["hog"]);

    assert_eq!(push(&mut queue, &[A, B], "neighbour", 10, 10), ["hog"]);
    assert_eq!(push(&mut queue, &[Account::weighted(2, 4), A], "heavy", 100, 8), ["hog"; 8]);

    assert_eq!((queue.bytes_under(&[]), queue.len_under(&[A])), (1000, 11));
}

#[test]
fn items_of_one_path_leave_in_order_and_the_newest_is_dropped() {
    let mut queue = FairQueue::new(5);
    let dropped: Vec<_> =
        (0..6).flat_map(|item| queue.push(&[A], item, Cost { work: 1, bytes: 1 })).collect();

    assert_eq!((dropped, queue.extract(&[], |item| item % 2 == 1)), (vec![5], vec![1, 3]));
    assert_eq!(Vec::from_iter(std::iter::from_fn(|| queue.pop())), [0, 2, 4]);
}

#[test]
fn any_mix_of_operations_returns_each_item_once_and_forgets_accounts_that_owe_nothing() {
    let mut state = 1_u64;
    let mut below = |bound: u64| {
        state = state.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
        (state >> 33) % bound
    };
    let (mut queue, mut left, mut paths) = (FairQueue::new(2000), Vec::new(), Vec::new());
    for step in 0..50_000 {
        let class = below(3);
        let path =
            [Account::weighted(class, 1 + class), Account::new(step / 10 + below(9)), Account::new(below(3))];
        match below(10) {
            0..5 => {
                left.extend(queue.push(
                    &path,
                    paths.len(),
                    Cost { work: 1 + below(50), bytes: below(50) as usize },
                ));
                paths.push(path);
            }
            5 | 6 => left.extend(queue.pop()),
            7 => left.extend(queue.pop_where(|depth, account| depth != 2 || account.id != class)),
            8 => left.extend(queue.pop().inspect(|item| queue.charge(&paths[*item], below(200)))),
            _ => left.extend(queue.extract(&path[..below(4) as usize], |item| item % 7 == 0)),
        }
        assert!(queue.bytes_under(&[]) <= 2000 && queue.len() == paths.len() - left.len());
        assert!(accounts(&queue.root) < 3 * queue.len() + 1000);
    }
    left.extend(std::iter::from_fn(|| queue.pop()));
    left.sort_unstable();
    assert!(left.into_iter().eq(0..paths.len()) && queue.bytes_under(&[]) == 0);
}
