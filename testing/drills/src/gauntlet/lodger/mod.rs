//! A second tenant, for what Gatehouse never does: timers, upgrades, randomness, failing handlers and tight quotas.
//!
//! Its cells are diaries. Its record is every order that was sent, the certified outcome of each, and a certified
//! read of each diary once all is at rest.

mod check;
mod doctor;
mod play;
mod quotas;

use std::collections::BTreeMap;

use anyhow::Result;
use borsh::{BorshDeserialize, BorshSerialize};
use gatehouse_diary::{Errand, Line};
pub(crate) use play::Lodger;
use tess_cell::{CellId, PublicKey};
use tess_protocol::manager::Quotas;
use tess_protocol::{Failure, Verdict};

use crate::{Drill, Figures};

const TENANT: u16 = 2;
/// On each subnet at the start, numbered from 1.
pub(crate) const DIARIES: u32 = 4;
const FILE: &str = "lodger.borsh";

pub(crate) fn cell(subnet: u32, number: u32) -> CellId {
    CellId { subnet: subnet as u16, tenant: TENANT, number }
}

/// An errand goes to its cell, and any other act to a manager on that cell's subnet.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Order {
    pub(crate) at_us: u64,
    pub(crate) who: Who,
    pub(crate) cell: CellId,
    pub(crate) act: Act,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) enum Who {
    Operator,
    Owner,
    Client(u32),
}

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) enum Act {
    Errand(Errand),
    Deploy { edition: u8 },
    Upgrade { edition: u8, refuses: bool },
    Create,
    Admit(Quotas),
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
struct Record {
    module_bytes: u64,
    /// In the order signed. A call's tag is its place here.
    calls: Vec<Call>,
    diaries: BTreeMap<CellId, Diary>,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
struct Call {
    order: Order,
    key: PublicKey,
    end: End,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
enum End {
    Saved(Outcome),
    NotOwner,
    /// Any other error of the client library.
    Unanswered(String),
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
struct Outcome {
    verdict: Verdict,
    seq: u64,
    height: u64,
}

#[derive(Clone, PartialEq, BorshSerialize, BorshDeserialize)]
struct Diary {
    seq: u64,
    lines: Vec<Line>,
}

impl Record {
    /// Then each kind of quota is meant to be reached.
    fn has_tight_quotas(&self) -> bool {
        let is_tight = |quotas: Quotas| quotas.cells < Quotas::default().cells;
        self.calls.iter().any(|call| matches!(call.order.act, Act::Admit(quotas) if is_tight(quotas)))
    }
}

impl Call {
    fn outcome(&self) -> Option<&Outcome> {
        if let End::Saved(outcome) = &self.end { Some(outcome) } else { None }
    }

    fn succeeded(&self) -> bool {
        self.outcome().is_some_and(|outcome| matches!(outcome.verdict, Verdict::Replied(_)))
    }

    fn was_busy(&self) -> bool {
        self.outcome().is_some_and(|outcome| outcome.verdict == Verdict::Failed(Failure::Busy))
    }

    fn was_over_quota(&self) -> bool {
        self.outcome()
            .is_some_and(|outcome| matches!(outcome.verdict, Verdict::Failed(Failure::OverQuota(_))))
    }

    /// The subnet that it has its cell call, if any.
    fn destination(&self) -> Option<u16> {
        match self.order.act {
            Act::Errand(Errand::Draw) => Some(self.order.cell.subnet),
            _ => self.host().map(|host| host.subnet),
        }
    }

    /// The diary that it has its cell visit, if any.
    fn host(&self) -> Option<CellId> {
        use Errand::{Forward, Send, Spoil, Upset, Wake};
        match self.order.act {
            Act::Errand(Send(to) | Forward(to) | Upset(to) | Wake(to, _) | Spoil(to, _)) => Some(to),
            _ => None,
        }
    }
}

/// Holds the record in a trial's folder to the promises, and then the check to doctored copies of that record.
pub(crate) fn judge(drill: &Drill) -> Result<Figures> {
    let record: Record = borsh::from_slice(&std::fs::read(drill.out.join(FILE))?)?;
    let mut figures = drill.figures();
    let violations = check::check(&record).into_iter();
    figures
        .none_of("broken promises", violations.map(|(promise, evidence)| format!("P{promise}: {evidence}")));
    if figures.are_met() {
        figures.add("doctored records caught", doctor::try_all(&record)? as f64, "");
    }

    let count = |counts: fn(&Call) -> bool| record.calls.iter().filter(|call| counts(call)).count() as f64;
    figures.add("calls", record.calls.len() as f64, "");
    figures.add("timers", count(|call| matches!(call.order.act, Act::Errand(Errand::Wake(..)))), "");
    let upgrades = count(|call| matches!(call.order.act, Act::Upgrade { .. }) && call.succeeded());
    figures.add("upgrades", upgrades, "");
    let outlasted = check::outlasted_an_upgrade(&record) as f64;
    figures.add("errands in flight during an upgrade", outlasted, "").at_least(upgrades.min(1.0));

    let no_cell = count(|call| call.was_over_quota() && matches!(call.order.act, Act::Create));
    let no_storage = count(Call::was_over_quota) - no_cell;
    for (quota, calls) in
        [("calls in flight", count(Call::was_busy)), ("cells", no_cell), ("storage", no_storage)]
    {
        figures
            .add(format!("calls over the quota of {quota}"), calls, "")
            .at_least(record.has_tight_quotas().into());
    }
    Ok(figures)
}
