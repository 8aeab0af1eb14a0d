//! Rule `restore.numbers`. Picks a new cell's number, so that a lost cell gets its own back, and no other cell gets it.
//!
//! In order: the number that the user gives, the one that this folder gave to the same cell on a lost chain, and a new one.
//! New numbers count upwards until the subnet has been restored or the tenant has moved, and then come from the name.

use std::num::NonZeroU32;

use anyhow::{Context, Result, ensure};
use tess_client::{Error, Manager};
use tess_protocol::CellId;
use tess_protocol::catalog::{CellName, FIRST_MEMBER_NUMBER};
use tess_protocol::manager::Create;

use crate::session::Session;

/// The owner's word on which lost cell a new one replaces.
#[derive(clap::Args, Clone, Copy)]
pub(crate) struct Lost {
    /// The number that this very cell had before a restore lost it. Calls for that number will run in it
    #[arg(long, value_name = "N")]
    number: Option<NonZeroU32>,
    /// Which cell of its name the lost one was, counting from 1. The keys of its payments have that count
    #[arg(long, value_name = "N")]
    pub(crate) nth: Option<NonZeroU32>,
}

impl Lost {
    /// Gives the lost cell's count to one that has come back with the right number. Deleting that would retire the number.
    pub(super) async fn mend_count(self, session: &Session, name: &str) -> Result<()> {
        let (Some(number), Some(nth)) = (self.number, self.nth) else { return Ok(()) };
        let Some(cell) = session.find(name).await?.filter(|it| it.number == number.get()) else {
            return Ok(());
        };
        let manager = session.manager(cell.subnet);
        if let Some(entry) = manager.entry(cell.number).await?.filter(|it| it.nth != nth.get()) {
            let create = Create {
                number: cell.number,
                name: Some(name.into()),
                module: entry.module,
                args: Vec::new(),
            };
            let (number, label) = (cell.number, label(&entry.name, nth.get()));
            Choice { number, nth: Some(nth), needs_word: true, label }
                .create(session, &manager, &create)
                .await?;
            session.output.remark(format!("Cell {cell} now counts as cell {nth} of the name `{name}`."));
        }
        Ok(())
    }

    /// A cell that exists keeps its number.
    pub(super) async fn require_same(self, session: &Session, name: &str, cell: CellId) -> Result<()> {
        let is_same = self.number.is_none_or(|it| it.get() == cell.number)
            && match self.nth {
                Some(nth) => {
                    let manager = session.pool.manager(&session.client, cell.subnet, cell.tenant);
                    manager.entry(cell.number).await?.is_some_and(|it| it.nth == nth.get())
                }
                None => true,
            };
        ensure!(
            is_same,
            "`{name}` is cell {cell}, and a cell cannot change its number, so nothing was done. If that number is the lost cell's, \
             give `tess deploy` both --number and --nth, and do not delete it. If not, delete it first, which drops its data"
        );
        Ok(())
    }
}

pub(crate) struct Choice {
    pub(crate) number: u32,
    /// Only if the subnet would count otherwise.
    nth: Option<NonZeroU32>,
    /// Whether the subnet takes the number only on the owner's word.
    needs_word: bool,
    /// Stands for the name and its count in the folder's notes.
    label: String,
}

fn label(name: &CellName, nth: u32) -> String {
    format!("{}-{nth}", hex::encode(name.digest()))
}

pub(crate) async fn choose(session: &Session, manager: &Manager, name: &str, lost: Lost) -> Result<Choice> {
    let named = CellName::Plain(name.into());
    let (next_nth, is_restored) = (manager.next_nth(&named).await?, manager.has_been_restored().await?);
    // An export does not say whether its network was restored, and its cells may hold a lost one's number.
    let may_have_lost = is_restored || manager.lineage().await?.is_some();
    let nth = lost.nth.filter(|it| it.get() != next_nth);
    let count = nth.map_or(next_nth, NonZeroU32::get);
    let label = label(&named, count);
    let notes = session.home.noted_numbers(manager.cell(0))?;

    let mut own = Vec::new();
    for (number, _) in notes.iter().filter(|(_, it)| *it == label) {
        own.extend(manager.is_free(*number).await?.then_some(*number));
    }
    let number = match (lost.number, &own[..]) {
        (Some(given), _) => given.get(),
        (None, [noted]) => *noted,
        (None, [first, second, ..]) => anyhow::bail!(
            "`{name}` has been cell {} and cell {}, on chains that restores have lost, so nothing was created. Choose with --number",
            manager.cell(*first),
            manager.cell(*second)
        ),
        (None, []) => {
            // A note past the chain's last number shows that the subnet's disks have gone back, though it cannot tell.
            let is_unseen =
                |next: &u32| !notes.iter().any(|(it, _)| (*next..FIRST_MEMBER_NUMBER).contains(it));
            match if may_have_lost { None } else { manager.free_number().await?.filter(is_unseen) } {
                Some(next) => next,
                None => {
                    let number = manager.number_of_name(&named, count).await?;
                    number.context("the tenant has used too many numbers on this subnet")?
                }
            }
        }
    };
    let is_of_name = named.numbers(count).any(|it| it == number);
    Ok(Choice { number, nth, needs_word: nth.is_some() || is_restored && !is_of_name, label })
}

impl Choice {
    pub(super) async fn create(
        &self,
        session: &Session,
        manager: &Manager,
        create: &Create,
    ) -> Result<CellId, Error> {
        let cell = match self.needs_word {
            true => manager.create_at(create, self.nth).await?,
            false => manager.create(create).await?,
        };
        // The cell exists, so this must not fail the command.
        if let Err(error) = session.home.note_number(cell, &self.label) {
            session.output.remark(format!(
                "warning: cannot note the cell's number, so it needs --number {} if a restore loses it: {error}",
                cell.number
            ));
        }
        Ok(cell)
    }
}
