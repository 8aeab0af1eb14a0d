//! Runs an upgrade's conversions and handlers.

use tess_interface::{Conversion, Move, Obstacle, Plan};
use tess_protocol::limits::{CELL_KEY_BYTES_MAX, MESSAGE_GAS_MAX};
use tess_protocol::{CellId, Failure};
use tess_routing::{Answer, CellHandle, layout};

use super::invalid;
use crate::host_context::{Fence, StorageLimit, charge_for_row};
use crate::runner::{Runner, Task};
use crate::sandbox::{Entry, Host, gas};

/// One upgrade under way. Its handlers share one journal, so they are kept or undone together, and one message's gas.
pub(super) struct Upgrading<'a, 'b> {
    pub(super) runner: &'a mut Runner<'b>,
    handle: CellHandle,
    /// That of the module's `upgrade`, from which those of its conversions are made.
    task: Task<'a>,
    gas: u64,
    /// Whether a handler that can write has had the cell's present `seq`.
    is_seq_used: bool,
}

/// A key in a cell's store, and its value.
type Row = (Vec<u8>, Vec<u8>);

impl<'a, 'b> Upgrading<'a, 'b> {
    /// The caller then commits or undoes the world.
    pub(super) fn begin(runner: &'a mut Runner<'b>, handle: CellHandle, task: Task<'a>) -> Self {
        runner.host().begin(handle, StorageLimit::Quota);
        Self { runner, handle, task, gas: 0, is_seq_used: false }
    }

    /// All but the plan's moves.
    pub(super) fn run(
        &mut self,
        plan: &Plan,
        history_bytes: i64,
        has_handler: bool,
    ) -> Result<Answer, Failure> {
        self.require_none(plan.obstacles())?;
        let (mut answer, taker) = (Answer::Replied(Vec::new()), plan.handlers_with_arguments().next());
        let mut args = self.task.args;
        for (index, Conversion { name, rows, .. }) in plan.conversions.iter().enumerate() {
            answer = if let Some(rows) = rows {
                let Some(item) = plan.in_place(&rows.item) else { continue };
                self.convert_rows(name, item)?
            } else {
                let args =
                    if taker.is_some_and(|it| it.name == *name) { std::mem::take(&mut args) } else { &[] };
                self.invoke(Entry::Conversion(name), args, Fence::Items(plan.unconverted_at(index)))?
            };
            if !matches!(answer, Answer::Replied(_)) {
                return Ok(answer);
            }
        }
        if has_handler {
            answer = self.invoke(Entry::Upgrade, args, Fence::Items(Vec::new()))?;
        }
        if matches!(answer, Answer::Replied(_)) {
            self.require_none(plan.leftovers())?;
            self.runner.host().reserve(history_bytes)?;
        }
        Ok(answer)
    }

    /// Tries as much of an upgrade with moves as one message can. Handlers can be tried only on a whole copy.
    pub(super) fn rehearse(&mut self, plan: &Plan, has_handler: bool) -> Result<Answer, Failure> {
        let (_, is_whole) = self.copy_rows(&plan.moves(), &mut Vec::new())?;
        if !is_whole && (has_handler || plan.conversions.iter().any(|it| it.rows.is_none())) {
            return Ok(Answer::Replied(Vec::new()));
        }
        (self.gas, self.is_seq_used) = (0, true);
        self.run(plan, 0, has_handler)
    }

    pub(super) fn require_none<'o>(
        &mut self,
        obstacles: impl Iterator<Item = (Obstacle<'o>, String)>,
    ) -> Result<(), Failure> {
        let cell = self.runner.ctx().id(self.handle);
        for (obstacle, why) in obstacles {
            let is_there = match obstacle {
                Obstacle::Rows(item) => self.next_row(item, item.as_bytes())?.is_some(),
                Obstacle::Timers(handler) => {
                    let key = layout::timer_count(cell, handler);
                    charge_for_row(self.runner.ctx(), cell, &key, |state| state.get(&key).is_some())
                }
                Obstacle::UnansweredCalls => self.runner.ctx().awaits_answers(self.handle),
            };
            if is_there {
                return Err(refused(cell, &why));
            }
        }
        Ok(())
    }

    /// The handler sees one row and nothing else, and `from` is all that is carried from row to row. So the work could be cut
    /// at any row, and its result would be the same.
    fn convert_rows(&mut self, handler: &str, item: &str) -> Result<Answer, Failure> {
        let mut from = item.as_bytes().to_vec();
        while let Some((key, old)) = self.next_row(item, &from)? {
            let answer =
                self.invoke(Entry::Row { handler, key: &key[item.len()..] }, &old, Fence::Everything)?;
            let Answer::Replied(new) = answer else { return Ok(answer) };
            self.runner.host().put(&key, &new)?;
            let levels = self.runner.host().last_access().levels;
            self.spend(gas::of_write(key.len() + new.len().max(old.len()), levels))?;
            from = [&key[..], &[0]].concat();
        }
        Ok(Answer::Replied(Vec::new()))
    }

    /// Whether any of the maps has a row. It fails if there is something where one is to go.
    pub(super) fn has_rows_to_move(&mut self, moves: &[Move]) -> Result<bool, Failure> {
        let why = |to| format!("it has bytes of no known type under `{to}`. Give the map another generation");
        self.require_none(moves.iter().map(|it| (Obstacle::Rows(it.to), why(it.to))))?;
        moves
            .iter()
            .try_fold(false, |found, it| Ok(found || self.next_row(it.from, it.from.as_bytes())?.is_some()))
    }

    /// Copies the maps' rows from `from` on, until it has used a message's gas. Returns how many, and whether that was all.
    pub(super) fn copy_rows(&mut self, moves: &[Move], from: &mut Vec<u8>) -> Result<(u64, bool), Failure> {
        let (gas_max, mut copied) = (self.runner.ctx().gas_used() + MESSAGE_GAS_MAX, 0);
        for map in moves {
            *from = std::mem::take(from).max(map.from.into());
            while let Some((key, value)) = self.next_row(map.from, from)? {
                if self.runner.ctx().gas_used() >= gas_max && copied > 0 {
                    return Ok((copied, false));
                }
                self.copy(map, &key, Some(value))?;
                *from = key;
                from.push(0);
                copied += 1;
            }
        }
        // Names are UTF-8, so this is above every map's keys.
        *from = vec![u8::MAX];
        Ok((copied, true))
    }

    /// Copies a row that the cell may have written or deleted since it was copied.
    pub(super) fn copy_again(&mut self, moves: &[Move], key: &[u8]) -> Result<(), Failure> {
        let before = &moves[..moves.partition_point(|it| it.from.as_bytes() <= key)];
        let Some(map) = before.last().filter(|it| key.starts_with(it.from.as_bytes())) else { return Ok(()) };
        let value = self.runner.host().get(key).map(Vec::from);
        let levels = self.runner.host().last_access().levels;
        self.spend(gas::of_read(key.len() + value.as_ref().map_or(0, Vec::len), levels))?;
        self.copy(map, key, value)
    }

    /// Each row that is copied has a message's gas to itself.
    fn copy(&mut self, map: &Move, key: &[u8], value: Option<Vec<u8>>) -> Result<(), Failure> {
        let (cell, key) = (self.runner.ctx().id(self.handle), &key[map.from.len()..]);
        let (target, mut bytes) = ([map.to.as_bytes(), key].concat(), 0);
        if let Some(mut value) = value {
            if target.len() > CELL_KEY_BYTES_MAX {
                return Err(refused(
                    cell,
                    &format!("a key of `{}` would have over {CELL_KEY_BYTES_MAX} bytes", map.to),
                ));
            }
            for handler in &map.conversions {
                value = match self.invoke(Entry::Row { handler, key }, &value, Fence::Everything)? {
                    Answer::Replied(new) => new,
                    Answer::Refused(_) => return Err(refused(cell, &format!("`{handler}` refused a row"))),
                    Answer::Failed(failure) => return Err(failure),
                };
            }
            self.runner.host().put(&target, &value)?;
            bytes = value.len();
        } else {
            self.runner.host().delete(&target);
        }
        let access = self.runner.host().last_access();
        self.spend(gas::of_write(target.len() + bytes.max(access.replaced_bytes), access.levels))?;
        self.gas = 0;
        Ok(())
    }

    /// The item's first row at or after `from`.
    fn next_row(&mut self, item: &str, from: &[u8]) -> Result<Option<Row>, Failure> {
        if item.len() > CELL_KEY_BYTES_MAX {
            return Ok(None);
        }
        let row = self.runner.host().next(from).map(|(key, value)| (key.to_vec(), value.to_vec()));
        let levels = self.runner.host().last_access().levels;
        self.spend(gas::of_read(row.as_ref().map_or(0, |(key, value)| key.len() + value.len()), levels))?;
        Ok(row.filter(|(key, _)| tess_interface::is_in_item(key, item)))
    }

    fn invoke(&mut self, entry: Entry, args: &[u8], fence: Fence) -> Result<Answer, Failure> {
        let cell = self.runner.ctx().id(self.handle);
        // A handler that has grown its memory needs a new instance, which must not be free for each row.
        let gas_before = self.runner.ctx().gas_used();
        self.runner.load(cell.tenant, self.task.module)?;
        self.gas += self.runner.ctx().gas_used() - gas_before;
        self.spend(0)?;

        // Cells make ids from `seq` and a counter in memory, which starts afresh in each handler.
        if !matches!(entry, Entry::Row { .. }) && std::mem::replace(&mut self.is_seq_used, true) {
            self.runner.ctx().row_mut(self.handle).summary.seq += 1;
        }
        self.runner.host().raise_fence(fence);
        let (ending, gas) = self.runner.run_handler(self.handle, Task { entry, args, ..self.task });
        self.gas += gas;
        match (self.runner.host().lower_fence(), entry) {
            (false, _) => Ok(self.runner.answer_to_the_owner(ending)),
            (true, Entry::Row { .. }) => Err(refused(
                cell,
                &format!(
                    "{entry} uses the store, a call or a timer, but may see only its own row.\nDo the rest in an #[upgrade] handler"
                ),
            )),
            (true, _) => Err(refused(
                cell,
                &format!(
                    "{entry} uses an item to which a later conversion has yet to give its present type.\n\
                 First deploy a release from before that conversion"
                ),
            )),
        }
    }

    fn spend(&mut self, gas: u64) -> Result<(), Failure> {
        let cell = self.runner.ctx().id(self.handle);
        self.runner.ctx().charge(cell.tenant, gas);
        self.gas += gas;
        let why = "its conversions need more gas than one message has.\nGive the large map a new generation, as in \
                   `Map::new(\"orders@2\")`, and it will be converted over many blocks";
        if self.gas <= MESSAGE_GAS_MAX { Ok(()) } else { Err(refused(cell, why)) }
    }
}

pub(super) fn refused(cell: CellId, why: &str) -> Failure {
    invalid(format!("cell {cell} cannot take the new module: {why}"))
}
