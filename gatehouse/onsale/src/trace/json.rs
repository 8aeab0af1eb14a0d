//! A trace as JSON Lines. Reading checks every rule of the format, and names the line that breaks one.

use std::collections::HashSet;
use std::io::{BufRead, Write};

use anyhow::{Context, Result, anyhow, bail, ensure};
use serde::{Deserialize, Serialize};
use tess_cluster::{Fault, Scheduled};

use super::bounds::Bounds;
use super::{Action, Event, Line, Op, Seat, Sender, Trace, World};

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct FirstLine {
    world: World,
}

/// Every field that any op has. Serde's tagged enums buffer each line, and are several times slower.
#[derive(Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct EventLine {
    at_us: u64,
    user: u32,
    op: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    section: Option<u32>,
    #[serde(skip_serializing_if = "Option::is_none")]
    seats: Option<Vec<String>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    seat: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    to: Option<u32>,
    #[serde(skip_serializing_if = "Option::is_none")]
    amount: Option<u64>,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    bot: bool,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    forged: bool,
}

pub struct Reader<R> {
    input: R,
    text: String,
    line_number: u64,
    world: World,
    latest_us: u64,
    users: Vec<History>,
    bounds: Bounds,
    /// Nodes by subnet and index.
    stopped: HashSet<(u16, u8)>,
    saved: HashSet<(u16, u8)>,
}

#[derive(Clone, Copy, Default)]
struct History {
    is_bot: Option<bool>,
    has_called: bool,
}

impl<R: BufRead + Send + 'static> Reader<R> {
    /// Reads the world now, and the other lines as they are asked for.
    pub fn open(mut input: R) -> Result<Trace> {
        let mut text = String::new();
        let mut first_line = || {
            input.read_line(&mut text)?;
            let FirstLine { world } = parse(&text)?;
            world.validate().map(|()| world)
        };
        let world = first_line().context("line 1")?;
        let users = vec![History::default(); world.users as usize];
        let (bounds, stopped, saved) = Default::default();
        let reader = Self { input, text, line_number: 1, world, latest_us: 0, users, bounds, stopped, saved };
        Ok(Trace { world, lines: Box::new(reader) })
    }

    fn read_line(&mut self) -> Result<Option<Line>> {
        self.text.clear();
        while self.text.trim().is_empty() {
            self.line_number += 1;
            if self.input.read_line(&mut self.text)? == 0 {
                return Ok(None);
            }
        }
        let line = if self.text.contains("\"fault\"") {
            Line::Fault(self.fault(parse(&self.text)?)?)
        } else {
            Line::Event(self.event(parse(&self.text)?)?)
        };
        let (at_us, latest_us) = (line.at_us(), self.latest_us);
        ensure!(at_us >= latest_us, "`at_us` goes back from {latest_us} to {at_us}");
        self.latest_us = at_us;
        Ok(Some(line))
    }

    fn event(&mut self, line: EventLine) -> Result<Event> {
        let (user, action) = (exists("user", Some(line.user), self.world.users)?, self.action(&line)?);
        if let Action::Call(op) = &action {
            self.bounds.admit(&self.world, user, op)?;
        }
        let history = &mut self.users[user as usize];
        let sender = if line.forged {
            ensure!(
                matches!(action, Action::Call(_)),
                "only a call can be forged, and `{}` is none",
                line.op
            );
            Sender::Forger
        } else {
            let was_bot = *history.is_bot.get_or_insert(line.bot);
            ensure!(was_bot == line.bot, "user {user} is a bot in some events, and not in others");
            history.has_called |= matches!(action, Action::Call(_));
            ensure!(history.has_called || action != Action::Resend, "user {user} has no call to resend");
            if line.bot { Sender::Bot } else { Sender::Person }
        };
        Ok(Event { at_us: line.at_us, user, sender, action })
    }

    fn action(&self, line: &EventLine) -> Result<Action> {
        let section = || exists("section", line.section, self.world.sections);
        Ok(Action::Call(match line.op.as_str() {
            "look" => return Ok(Action::Look { section: section()? }),
            "tickets" => return Ok(Action::Tickets),
            "resend" => return Ok(Action::Resend),
            "hold" => Op::Hold { section: section()?, seats: self.party(line)? },
            "release" => Op::Release { section: section()?, seats: self.party(line)? },
            "buy" => Op::Buy { section: section()?, seats: self.party(line)? },
            "topup" => Op::Topup { amount: line.amount.context("`amount` is missing")? },
            "give" => Op::Give {
                section: section()?,
                seat: self.world.parse_seat(line.seat.as_ref().context("`seat` is missing")?)?,
                to: exists("to", line.to, self.world.users)?,
            },
            other => bail!("there is no op `{other}`"),
        }))
    }

    fn party(&self, line: &EventLine) -> Result<Vec<Seat>> {
        let (names, limit) = (line.seats.as_ref().context("`seats` is missing")?, self.world.limit);
        let count = names.len();
        ensure!((1..=limit as usize).contains(&count), "`seats` has {count} seats, not 1 to {limit}");
        let mut seats = names.iter().map(|name| self.world.parse_seat(name)).collect::<Result<Vec<_>>>()?;
        seats.sort_unstable();
        ensure!(seats.is_sorted_by(|a, b| a < b), "`seats` names a seat twice");
        Ok(seats)
    }

    fn fault(&mut self, line: Scheduled) -> Result<Scheduled> {
        exists("subnet", Some(line.subnet.0.into()), self.world.subnets.into())?;
        if let Fault::Throttle { cpu_percent } = line.fault {
            ensure!(cpu_percent <= 100, "`cpu_percent` is {cpu_percent}, but must be at most 100");
        }
        for &index in &line.nodes {
            exists("node", Some(index.into()), self.world.nodes.into())?;
            let node = (line.subnet.0, index);
            match line.fault {
                Fault::Kill | Fault::PowerOff => _ = self.stopped.insert(node),
                Fault::Start | Fault::Wipe => _ = self.stopped.remove(&node),
                Fault::SaveDisk => {
                    ensure!(self.stopped.contains(&node), "node {index} must be stopped for `save_disk`");
                    self.saved.insert(node);
                }
                Fault::Rewind => {
                    ensure!(self.saved.contains(&node), "node {index} has no saved disk to rewind to");
                    self.stopped.remove(&node);
                }
                _ => {}
            }
        }
        Ok(line)
    }
}

impl<R: BufRead + Send + 'static> Iterator for Reader<R> {
    type Item = Result<Line>;

    fn next(&mut self) -> Option<Result<Line>> {
        self.read_line().with_context(|| format!("line {}", self.line_number)).transpose()
    }
}

fn exists(field: &str, id: Option<u32>, count: u32) -> Result<u32> {
    let id = id.with_context(|| format!("`{field}` is missing"))?;
    ensure!(id < count, "`{field}` is {id}, but the last one is {}", count - 1);
    Ok(id)
}

/// Serde sees one line at a time, so its own "at line 1" would mislead.
fn parse<'a, T: Deserialize<'a>>(text: &'a str) -> Result<T> {
    serde_json::from_str(text.trim_end())
        .map_err(|error| anyhow!(error.to_string().replace(" at line 1 column", " at column")))
}

pub fn write(trace: Trace, mut output: impl Write) -> Result<()> {
    serde_json::to_writer(&mut output, &FirstLine { world: trace.world })?;
    for line in trace.lines {
        writeln!(output)?;
        match line? {
            Line::Event(event) => serde_json::to_writer(&mut output, &event_line(&trace.world, event))?,
            Line::Fault(fault) => serde_json::to_writer(&mut output, &fault)?,
        }
    }
    writeln!(output)?;
    Ok(output.flush()?)
}

fn event_line(world: &World, Event { at_us, user, sender, action }: Event) -> EventLine {
    let op = match &action {
        Action::Look { .. } => "look",
        Action::Tickets => "tickets",
        Action::Resend => "resend",
        Action::Call(op) => op.kind().name(),
    };
    let (op, section) = (op.to_owned(), action.section());
    let (bot, forged) = (sender == Sender::Bot, sender == Sender::Forger);
    let line = EventLine { at_us, user, op, section, bot, forged, ..EventLine::default() };
    match action {
        Action::Call(Op::Hold { seats, .. } | Op::Release { seats, .. } | Op::Buy { seats, .. }) => {
            EventLine { seats: Some(seats.into_iter().map(|seat| world.seat_name(seat)).collect()), ..line }
        }
        Action::Call(Op::Topup { amount }) => EventLine { amount: Some(amount), ..line },
        Action::Call(Op::Give { seat, to, .. }) => {
            EventLine { seat: Some(world.seat_name(seat)), to: Some(to), ..line }
        }
        Action::Look { .. } | Action::Tickets | Action::Resend => line,
    }
}
