//! What the checker leaves alone: whether everyone was answered, and how soon. Worked out from the record, so that
//! the driver's report is not taken on trust.

use std::path::Path;
use std::{fmt, fs};

use anyhow::Result;
use gatehouse_checker::record::{Cell, Entry, FaultKind, Kind, Op, Run, Sender, Verdict, World};

const SECOND_US: u64 = 1_000_000;
/// The longest that any node is allowed. The checker excuses a subnet for as long as its wiped nodes stay behind.
pub(crate) const CATCH_UP_US_MAX: u64 = 30 * SECOND_US;
/// "A subnet finalizes again within 5 s of getting its quorum back."
pub(crate) const STALL_US_MAX: u64 = 5 * SECOND_US;

#[derive(Default)]
pub(crate) struct Figures {
    events: usize,
    pub(crate) unanswered: usize,
    /// Buys and gives. A trial in which none succeeds has tested little.
    pub(crate) tickets_moved: usize,
    busy: usize,
    /// The worst op's p99 as a part of the second row of the target, for events that need no subnet that was struck.
    bystanders: Option<f64>,
    /// The same for events that were due 20 s or more after the last fault or repair.
    aftermath: Option<f64>,
    fresh_percent: f64,
    /// The slowest node, or the longest that one was watched in vain. A wait for a quorum is included.
    comeback_us: u64,
    refill_us: u64,
    /// The longest that a subnet with a sound quorum showed no new height.
    pub(crate) stall_us: u64,
    /// The most that the driver itself was late with a read. When this is large, the waits measure the machine.
    late_us: u64,
}

struct Event {
    kind: Kind,
    subnets: Vec<u16>,
    due_us: u64,
    verified_us: Option<u64>,
}

impl Figures {
    pub(crate) fn of(record: &Path) -> Result<Self> {
        let run: Run = serde_json::from_slice(&fs::read(record.join("run.json"))?)?;
        let (world, entries) = (&run.world, entries(record)?);
        let mut figures = Self { fresh_percent: fresh_percent(world, &entries), ..Self::default() };
        figures.stall_us = gatehouse_checker::longest_stall_us(record)?;
        for entry in &entries {
            figures.count(&run, entry);
        }

        let events: Vec<_> = entries.iter().filter_map(|entry| Event::of(world, entry)).collect();
        let in_time = |event: &&Event| event.verified_us.is_some_and(|at| at <= run.end_us + 30 * SECOND_US);
        figures.events = events.len();
        figures.unanswered = events.len() - events.iter().filter(in_time).count();

        let was_struck = |subnet: &u16| run.faults.iter().any(|fault| fault.subnet == *subnet);
        figures.bystanders =
            part_of_target(events.iter().filter(|event| !event.subnets.iter().any(was_struck)));
        let last_us = run.faults.iter().map(|fault| fault.applied_us).filter(|at| *at < run.end_us).max();
        let calm_us = last_us.unwrap_or(0) + 20 * SECOND_US;
        figures.aftermath = part_of_target(events.iter().filter(|event| event.due_us >= calm_us));
        Ok(figures)
    }

    pub(crate) fn slowest_return_us(&self) -> u64 {
        self.comeback_us.max(self.refill_us)
    }

    fn count(&mut self, run: &Run, entry: &Entry) {
        match entry {
            Entry::Call(call) => {
                match (call.op.kind(), call.outcome.as_ref().map(|outcome| &outcome.verdict)) {
                    (Kind::Buy | Kind::Give, Some(Verdict::Done)) => self.tickets_moved += 1,
                    (_, Some(Verdict::Busy)) => self.busy += 1,
                    _ => {}
                }
            }
            Entry::Read(read) => self.late_us = self.late_us.max(read.sent_us - read.due_us),
            Entry::CatchUp(catch_up) => {
                let fault = &run.faults[catch_up.fault as usize];
                let slowest = match fault.fault {
                    FaultKind::Wipe | FaultKind::Rewind => &mut self.refill_us,
                    _ => &mut self.comeback_us,
                };
                let took = catch_up.served_us.unwrap_or(catch_up.until_us).saturating_sub(fault.began_us);
                *slowest = took.max(*slowest);
            }
            _ => {}
        }
    }
}

impl fmt::Display for Figures {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { events, unanswered, tickets_moved, busy, fresh_percent, .. } = self;
        write!(
            f,
            "{events} events, {unanswered} unanswered, {tickets_moved} sales and gifts, {busy} busy, "
        )?;
        write!(f, "{fresh_percent:.2}% fresh")?;
        write!(f, ", stalled for {:.1} s", self.stall_us as f64 / SECOND_US as f64)?;
        for (name, us) in [("back", self.comeback_us), ("refilled", self.refill_us)] {
            if us > 0 {
                write!(f, ", {name} in {:.1} s", us as f64 / SECOND_US as f64)?;
            }
        }
        for (name, part) in [("bystanders", self.bystanders), ("aftermath", self.aftermath)] {
            if let Some(part) = part {
                write!(f, ", {name} at {:.0}% of the target", 100.0 * part)?;
            }
        }
        write!(f, "; driver {} ms late", self.late_us / 1_000)
    }
}

impl Event {
    /// Bots and forgers are owed nothing.
    fn of(world: &World, entry: &Entry) -> Option<Self> {
        let wallet = |user: u32| Cell::Wallet(user % world.wallets);
        let (kind, cells, due_us, verified_us) = match entry {
            Entry::Call(call) if call.sender == Sender::Person => {
                let cells = match call.op {
                    Op::Hold { section, .. } | Op::Release { section, .. } => vec![Cell::Section(section)],
                    Op::Topup { .. } => vec![wallet(call.user)],
                    Op::Buy { section, .. } => vec![wallet(call.user), Cell::Section(section)],
                    Op::Give { section, to, .. } => {
                        vec![wallet(call.user), Cell::Section(section), wallet(to)]
                    }
                };
                (call.op.kind(), cells, call.due_us, call.outcome.as_ref().map(|it| it.verified_us))
            }
            Entry::Read(read) if read.sender == Sender::Person => {
                let cell = read.section.map_or(wallet(read.user), Cell::Section);
                (Kind::Look, vec![cell], read.due_us, read.answer.as_ref().map(|it| it.verified_us))
            }
            // The entry does not name its cells, so it is taken to need every subnet.
            Entry::Resend(resend) if resend.sender == Sender::Person => {
                let cells = (0..world.subnets.into()).map(Cell::Section).collect();
                (resend.kind, cells, resend.due_us, resend.outcome.as_ref().map(|it| it.verified_us))
            }
            _ => return None,
        };
        let subnets = cells.into_iter().map(|cell| subnet_of(world, cell)).collect();
        Some(Self { kind, subnets, due_us, verified_us })
    }
}

fn subnet_of(world: &World, (Cell::Section(number) | Cell::Wallet(number)): Cell) -> u16 {
    (number % u32::from(world.subnets)) as u16
}

fn entries(record: &Path) -> Result<Vec<Entry>> {
    let mut entries = Vec::new();
    for file in fs::read_dir(record)? {
        let path = file?.path();
        if path.extension().is_some_and(|extension| extension == "rec") {
            let bytes = fs::read(path)?;
            let mut rest = &bytes[..];
            while !rest.is_empty() {
                let entry;
                (entry, rest) = postcard::take_from_bytes(rest)?;
                entries.push(entry);
            }
        }
    }
    Ok(entries)
}

fn part_of_target<'a>(events: impl Iterator<Item = &'a Event> + Clone) -> Option<f64> {
    let targets_s = [
        (Kind::Look, 0.5),
        (Kind::Hold, 1.0),
        (Kind::Release, 1.0),
        (Kind::Topup, 1.0),
        (Kind::Buy, 2.0),
        (Kind::Give, 4.0),
    ];
    let part = |(kind, target_s): (Kind, f64)| {
        let of_kind = events.clone().filter(|event| event.kind == kind);
        let mut waits_us: Vec<_> = of_kind.map(|it| it.verified_us.unwrap_or(u64::MAX) - it.due_us).collect();
        waits_us.sort_unstable();
        Some(*waits_us.get(waits_us.len() * 99 / 100)? as f64 / SECOND_US as f64 / target_s)
    };
    targets_s.into_iter().filter_map(part).reduce(f64::max)
}

/// The reads that reflect every outcome that was verified 2 s before they were due.
fn fresh_percent(world: &World, entries: &[Entry]) -> f64 {
    // For each subnet, (when, the highest step that was known by then).
    let mut known = vec![vec![(0, 0)]; world.subnets.into()];
    let outcomes = entries.iter().filter_map(|entry| match entry {
        Entry::Call(call) => call.outcome.as_ref(),
        _ => None,
    });
    for outcome in outcomes {
        for step in &outcome.steps {
            known[usize::from(subnet_of(world, step.cell))].push((outcome.verified_us, step.height));
        }
    }
    for history in &mut known {
        history.sort_unstable();
        history.dedup_by(|later, kept| later.1 <= kept.1);
    }

    let (mut reads, mut fresh) = (0, 0);
    for entry in entries {
        if let Entry::Read(read) = entry
            && let Some(answer) = &read.answer
        {
            let history = &known[usize::from(answer.at.subnet)];
            let past =
                history.partition_point(|(at_us, _)| *at_us <= read.due_us.saturating_sub(2 * SECOND_US));
            reads += 1;
            fresh += u32::from(answer.at.height >= history[past - 1].1);
        }
    }
    100.0 * f64::from(fresh) / f64::from(reads)
}
