//! P6. The driver states what each user had seen, but that is worked out again here from what it verified.

use crate::batch::Batch;
use crate::findings::{Findings, broken};
use crate::record::{Outcome, Sender, World};

/// A user learned of a height, or sent a read that was answered at it. Sorts by user, subnet and time.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Moment {
    user: u32,
    subnet: u16,
    at_us: u64,
    /// A read sent in the very microsecond of a reply may not have known of it, and so sorts first.
    learned: bool,
    height: u64,
    event: u64,
}

pub(crate) fn check(batch: &Batch, findings: &Findings) {
    let world = &batch.run.world;
    let reads = batch.reads.iter().filter_map(|read| Some((read, read.answer.as_ref()?)));
    reads.clone().filter(|(read, answer)| answer.at.height < read.seen_height).for_each(|(read, answer)| {
        let (event, seen) = (read.event, read.seen_height);
        broken!(findings, ReadFloor, "event {event} asked for height {seen} or more and got {:?}", answer.at);
    });

    // Bots do not listen for outcomes, so they learn from their reads alone.
    let calls = batch.calls.iter().map(|call| (call.sender, call.user, call.event, &call.outcome));
    let resends = batch.resends.iter().map(|r| (r.sender, r.user, r.event, &r.outcome));
    let mut moments: Vec<Moment> = calls
        .chain(resends)
        .filter(|(sender, ..)| *sender == Sender::Person)
        .filter_map(|(_, user, event, outcome)| Some(learned_from(outcome.as_ref()?, user, event, world)))
        .flatten()
        .chain(reads.flat_map(|(read, answer)| {
            let (user, event, subnet, height) = (read.user, read.event, answer.at.subnet, answer.at.height);
            [(read.sent_us, false), (answer.verified_us, true)].map(|(at_us, learned)| Moment {
                user,
                subnet,
                at_us,
                learned,
                height,
                event,
            })
        }))
        .collect();
    moments.sort_unstable();

    moments.chunk_by(|a, b| (a.user, a.subnet) == (b.user, b.subnet)).for_each(|moments| {
        let (mut seen, mut source) = (0, 0);
        for &Moment { user, subnet, learned, height, event, .. } in moments {
            if learned && height > seen {
                (seen, source) = (height, event);
            } else if !learned && height < seen {
                broken!(
                    findings,
                    ReadFloor,
                    "event {event} read subnet {subnet} at {height}; user {user} saw {seen} in event {source}"
                );
            }
        }
    });
}

/// An outcome shows its certificate's height, and the height of each step on another subnet.
fn learned_from(outcome: &Outcome, user: u32, event: u64, world: &World) -> impl Iterator<Item = Moment> {
    let steps = outcome.steps.iter().map(|step| (world.subnet_of(step.cell), step.height));
    let elsewhere = steps.filter(|(subnet, _)| *subnet != outcome.subnet);
    elsewhere.chain([(outcome.subnet, outcome.certified_height)]).map(move |(subnet, height)| Moment {
        user,
        subnet,
        at_us: outcome.verified_us,
        learned: true,
        height,
        event,
    })
}
