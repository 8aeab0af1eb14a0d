//! Runs an upgrade's conversions and handlers.

use std::collections::{BTreeMap, BTreeSet};

use tess_crypto::Hash;
use tess_interface::{Conversion, Move, Obstacle, map_item};
use tess_protocol::limits::{CELL_KEY_BYTES_MAX, MESSAGE_GAS_MAX};
use tess_protocol::manager::{UpgradeStorage, UpgradeTrial};
use tess_protocol::{CellId, Failure, keys};
use tess_routing::{Answer, CellHandle, layout};

use super::invalid;
use super::upgrade::Change;
use crate::host_context::{Effects, Fence, Mark, StorageLimit, charge_for_row};
use crate::runner::{Runner, Task};
use crate::sandbox::{Entry, Host, PAST_ALL_KEYS, gas};

/// One upgrade under way. Its handlers share one journal, so they are kept or undone together, and one message's gas.
pub(super) struct Upgrading<'a, 'b> {
    pub(super) runner: &'a mut Runner<'b>,
    pub(super) handle: CellHandle,
    pub(super) change: &'a Change<'a>,
    gas: u64,
    /// What the new module's copies of kept conversions have used. They have a message's gas too.
    comparing_gas: u64,
    /// Whether a handler that can write has had the cell's present `seq`.
    is_seq_used: bool,
    /// The maps that have yet to move from where the present stage has them to where the new module does.
    later_moves: Vec<Move<'a>>,
    /// The new prefixes of the maps that a rehearsal has not copied whole.
    partial: Vec<String>,
    /// A rehearsal has ended at a handler that uses one of those maps.
    is_cut_short: bool,
    /// Rule `migration.hidden`. The old prefixes of the maps that have been copied.
    old_copies: Vec<String>,
    /// The storage of the old rows that have been copied, which is freed after the upgrade, by their maps' prefixes.
    old_bytes: BTreeMap<String, u64>,
    /// Why the last handler was stopped, if it used an item that it had to leave alone.
    crossed: Option<Crossed>,
}

struct Crossed {
    /// The item's key or prefix.
    place: String,
    /// Whether the real upgrade would have let it, since only the rehearsal lacks some of the map's rows.
    is_allowed: bool,
}

/// A key in a cell's store, and its value.
type Row = (Vec<u8>, Vec<u8>);

impl<'a, 'b> Upgrading<'a, 'b> {
    /// The caller then commits or undoes the world.
    pub(super) fn begin(runner: &'a mut Runner<'b>, handle: CellHandle, change: &'a Change<'a>) -> Self {
        runner.host().begin(handle, StorageLimit::Quota);
        Self {
            runner,
            handle,
            change,
            gas: 0,
            comparing_gas: 0,
            is_seq_used: false,
            later_moves: Vec::new(),
            partial: Vec::new(),
            is_cut_short: false,
            old_copies: Vec::new(),
            old_bytes: BTreeMap::new(),
            crossed: None,
        }
    }

    /// Compiling is paid for apart from the upgrade's own gas.
    pub(super) fn load_kept(&mut self) -> Result<(), Failure> {
        let tenant = self.runner.ctx().id(self.handle).tenant;
        self.change.kept.modules.iter().try_for_each(|module| self.runner.load(tenant, *module))
    }

    /// All that is left to do once those maps have been copied. If a handler needs one of them in an earlier form, its copy is
    /// dropped, and it moves stage by stage instead. All attempts share the gas, so only a small map can do that.
    pub(super) fn run(
        &mut self,
        copied: &[Move],
        history_bytes: i64,
        has_handler: bool,
    ) -> Result<Answer, Failure> {
        let (cell, mut copied) = (self.runner.ctx().id(self.handle), copied.to_vec());
        let (seq, is_seq_used) = (self.runner.ctx().row(self.handle).summary.seq, self.is_seq_used);
        let (first_mark, old_bytes) = (self.runner.host().mark(), self.old_bytes.clone());
        let mut without_gas = Err(too_much_gas(cell));
        let outcome = loop {
            let start = self.runner.host().mark();
            let outcome = self.run_stages(&copied, history_bytes, has_handler);
            let Some(Crossed { place, is_allowed }) = self.crossed.take() else { break outcome };
            let item = place.strip_suffix('/').map(map_item);
            let Some(index) = copied.iter().position(|map| Some(map.item) == item.as_deref()) else {
                break outcome;
            };
            without_gas = if is_allowed { Ok(Answer::Replied(Vec::new())) } else { outcome };
            self.runner.host().undo_to(start);
            (self.runner.ctx().row_mut(self.handle).summary.seq, self.is_seq_used) = (seq, is_seq_used);
            if let Err(failure) = self.drop_copy(&copied.remove(index)) {
                break Err(failure);
            }
        };
        if !outcome.as_ref().is_err_and(|it| *it == too_much_gas(cell)) {
            return outcome;
        }
        // A rehearsal that cannot try the handlers still measures the copies.
        if without_gas.is_ok() {
            self.runner.host().undo_to(first_mark);
            (self.old_bytes, self.is_cut_short) = (old_bytes, true);
        }
        without_gas
    }

    fn drop_copy(&mut self, map: &Move) -> Result<(), Failure> {
        self.partial.retain(|place| place != map.to);
        while let Some((key, value)) = self.next_row(map.to, map.to.as_bytes())? {
            self.runner.host().delete(&key);
            let levels = self.runner.host().last_access().levels;
            self.spend(gas::of_write(key.len() + value.len(), levels))?;
        }
        Ok(())
    }

    /// Also keeps the handler off the maps of which it would see only a part.
    fn behind_fence(
        &mut self,
        fenced: Vec<String>,
        run: impl FnOnce(&mut Self, Fence) -> Result<Answer, Failure>,
    ) -> Result<Answer, Failure> {
        let outcome = run(self, Fence::Items([&fenced[..], &self.partial].concat()));
        if let Some(Crossed { place, is_allowed }) = &mut self.crossed {
            *is_allowed = !fenced.contains(place);
        }
        outcome
    }

    fn run_stages(
        &mut self,
        copied: &[Move],
        history_bytes: i64,
        has_handler: bool,
    ) -> Result<Answer, Failure> {
        let Change { route, task, .. } = self.change;
        let (mut answer, taker) = (Answer::Replied(Vec::new()), route.handlers_with_arguments().next());
        let copied_items = BTreeSet::from_iter(copied.iter().map(|it| it.item));
        self.old_copies = copied.iter().map(|it| it.from.into()).collect();
        let mut args = task.args;
        self.load_kept()?;
        for (stage, plan) in route.stages.iter().enumerate() {
            let start = self.runner.host().mark();
            self.require_none(route.obstacles(stage, copied))?;
            self.reset_outdated_indexes(plan)?;
            for map in plan.moves().iter().filter(|it| !copied_items.contains(it.item)) {
                self.move_rows(map)?;
            }
            self.later_moves = route.later_moves(stage);
            self.later_moves.retain(|it| !copied_items.contains(it.item));
            for (index, Conversion { name, rows, .. }) in plan.conversions.iter().enumerate() {
                answer = if let Some(rows) = rows {
                    let place = plan.place(&rows.item).filter(|_| !copied_items.contains(&*rows.item));
                    let Some(place) = place else { continue };
                    self.convert_rows(stage, name, place)?
                } else {
                    let is_taker = taker.is_some_and(|(_, it)| it.name == *name);
                    let args = if is_taker { std::mem::take(&mut args) } else { &[] };
                    self.behind_fence(route.fenced(stage, index, copied), |it, fence| {
                        it.convert(stage, name, Entry::Conversion(name), args, fence)
                    })?
                };
                if !matches!(answer, Answer::Replied(_)) {
                    return Ok(answer);
                }
            }
            if stage + 1 < route.stages.len() {
                self.check_messages(stage, start)?;
            } else if has_handler {
                answer = self.behind_fence(Vec::new(), |it, fence| {
                    it.invoke(task.module, Entry::Upgrade, args, fence)
                })?;
                if !matches!(answer, Answer::Replied(_)) {
                    return Ok(answer);
                }
            }
            self.require_none(plan.leftovers())?;
        }
        route.stages.last().map_or(Ok(()), |plan| self.begin_index_builds(plan))?;
        self.runner.host().reserve(history_bytes)?;
        Ok(answer)
    }

    /// Fails if a kept module has set a timer, or awaits an answer, that the new module would misread.
    fn check_messages(&mut self, stage: usize, start: Mark) -> Result<(), Failure> {
        let (cell, host) = (self.runner.ctx().id(self.handle), self.runner.host());
        let found =
            self.change.route.misread_messages(stage).into_iter().find(|(obstacle, _)| match obstacle {
                Obstacle::Timers(handler) => host.has_set_timer(start, handler),
                Obstacle::UnansweredCalls => host.has_asked(start),
                Obstacle::Rows(_) => false,
            });
        found.map_or(Ok(()), |(_, why)| Err(refused(cell, &format!("once its conversions have run, {why}"))))
    }

    /// Tries the rows from the trial's `next_row` on that one message can, and leaves that at the next row, or empty after the last.
    /// With the first rows it tries the handlers too, until one uses a map that is too large to have been copied.
    pub(super) fn rehearse(
        &mut self,
        moves: &[Move],
        history_bytes: i64,
        has_handler: bool,
        UpgradeTrial { next_row: from, storage }: &mut UpgradeTrial,
    ) -> Result<Answer, Failure> {
        let is_first = from.is_empty();
        self.load_kept()?;
        let (_, is_whole) = self.copy_rows(moves, from)?;
        let is_partial =
            |map: &&Move| map.from.as_bytes() > &from[..] || from.starts_with(map.from.as_bytes());
        self.partial = moves.iter().filter(is_partial).map(|map| map.to.into()).collect();
        if is_whole {
            from.clear();
        }
        // Copying only adds rows, so the peak until now is their size.
        let (copy_bytes, _) = self.runner.host().storage_taken();
        (self.gas, self.is_seq_used) = (0, true);
        let answer =
            if is_first { self.run(moves, history_bytes, has_handler)? } else { Answer::Replied(Vec::new()) };
        let (peak_bytes, added_bytes) = self.runner.host().storage_taken();
        let growth_bytes = added_bytes - self.old_bytes.values().sum::<u64>() as i64;
        *storage = UpgradeStorage {
            copy_bytes,
            headroom_bytes: peak_bytes - copy_bytes,
            growth_bytes,
            is_cut_short: self.is_cut_short,
        };
        Ok(answer)
    }

    pub(super) fn require_none<'o>(
        &mut self,
        obstacles: impl IntoIterator<Item = (Obstacle<'o>, String)>,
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
    fn convert_rows(&mut self, stage: usize, handler: &str, item: &str) -> Result<Answer, Failure> {
        let mut from = item.as_bytes().to_vec();
        while let Some((key, old)) = self.next_row(item, &from)? {
            let answer = self.convert(
                stage,
                handler,
                Entry::Row { handler, key: &key[item.len()..] },
                &old,
                Fence::Everything,
            )?;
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
        let cell = self.runner.ctx().id(self.handle);
        let (gas_max, mut copied) = (self.runner.ctx().gas_used() + MESSAGE_GAS_MAX, 0);
        for map in moves {
            *from = std::mem::take(from).max(map.from.into());
            while let Some((key, value)) = self.next_row(map.from, from)? {
                if self.runner.ctx().gas_used() >= gas_max && copied > 0 {
                    return Ok((copied, false));
                }
                *self.old_bytes.entry(map.from.into()).or_default() +=
                    layout::row_bytes(&keys::cell_data(cell, &key), &value);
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
            self.check_key(map, &target)?;
            for &(stage, index) in &map.conversions {
                let handler = &self.change.route.stages[stage].conversions[index].name;
                value = match self.convert(
                    stage,
                    handler,
                    Entry::Row { handler, key },
                    &value,
                    Fence::Everything,
                )? {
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
        (self.gas, self.comparing_gas) = (0, 0);
        Ok(())
    }

    /// Moves a whole map as it is, within the upgrade's own gas.
    fn move_rows(&mut self, map: &Move) -> Result<(), Failure> {
        self.has_rows_to_move(std::slice::from_ref(map))?;
        while let Some((key, value)) = self.next_row(map.from, map.from.as_bytes())? {
            let target = [map.to.as_bytes(), &key[map.from.len()..]].concat();
            self.check_key(map, &target)?;
            self.runner.host().delete(&key);
            self.runner.host().put(&target, &value)?;
            let levels = self.runner.host().last_access().levels;
            self.spend(2 * gas::of_write(target.len() + value.len(), levels))?;
        }
        Ok(())
    }

    fn check_key(&mut self, map: &Move, key: &[u8]) -> Result<(), Failure> {
        if key.len() > CELL_KEY_BYTES_MAX {
            let why = format!("a key of `{}` would have over {CELL_KEY_BYTES_MAX} bytes", map.to);
            return Err(refused(self.runner.ctx().id(self.handle), &why));
        }
        Ok(())
    }

    /// The item's first row at or after `from`.
    pub(super) fn next_row(&mut self, item: &str, from: &[u8]) -> Result<Option<Row>, Failure> {
        if item.len() > CELL_KEY_BYTES_MAX {
            return Ok(None);
        }
        let row = self
            .runner
            .host()
            .seek(from, &PAST_ALL_KEYS, false)
            .map(|(key, value)| (key.to_vec(), value.to_vec()));
        let levels = self.runner.host().last_access().levels;
        self.spend(gas::of_read(row.as_ref().map_or(0, |(key, value)| key.len() + value.len()), levels))?;
        Ok(row.filter(|(key, _)| tess_interface::is_in_item(key, item)))
    }

    /// Runs a conversion from its stage's module. If the new module's copy does anything else, that may be a correction or an
    /// accident, and only its author knows which.
    fn convert(
        &mut self,
        stage: usize,
        name: &str,
        entry: Entry,
        args: &[u8],
        fence: Fence,
    ) -> Result<Answer, Failure> {
        let (module, newest) = (self.change.module_of(stage), self.change.task.module);
        if module == newest || self.change.kept.uncompared.contains(name) {
            return self.invoke(module, entry, args, fence);
        }
        let (start, seq) = (self.runner.host().mark(), self.runner.ctx().row(self.handle).summary.seq);
        let before = (std::mem::replace(&mut self.gas, self.comparing_gas), self.is_seq_used);
        let copy = self.run_newest_copy(entry, args)?;
        self.runner.host().undo_to(start);
        self.runner.ctx().row_mut(self.handle).summary.seq = seq;
        (self.comparing_gas, (self.gas, self.is_seq_used)) = (self.gas, before);

        let answer = self.invoke(module, entry, args, fence)?;
        let is_same = match (&answer, copy) {
            (Answer::Replied(reply), (Answer::Replied(other), effects)) => {
                let released = self.runner.host().effects(start);
                *reply == other && self.without_indexes(effects) == self.without_indexes(released)
            }
            (Answer::Replied(_), _) | (_, (Answer::Replied(_), _)) => false,
            _ => true,
        };
        if is_same {
            return Ok(answer);
        }
        let why = format!(
            "`{name}` gives another result in it than in module {module}, which first released that.\n\
             To run it as it was released, add the word `kept` to its line in conversions.lock. \
             To run it as it is now, add `new` to every line from the first that names that module. Then build or deploy the crate again"
        );
        Err(refused(self.runner.ctx().id(self.handle), &why))
    }

    /// The new module's handler finds the maps where that module keeps them. Its writes are given where the present stage does.
    fn run_newest_copy(&mut self, entry: Entry, args: &[u8]) -> Result<(Answer, Effects), Failure> {
        let moves = if matches!(entry, Entry::Row { .. }) { Vec::new() } else { self.later_moves.clone() };
        moves.iter().try_for_each(|map| self.move_rows(map))?;
        let (cell, start) = (self.runner.ctx().id(self.handle), self.runner.host().mark());
        let answer = self.invoke(self.change.task.module, entry, args, Fence::Items(Vec::new()))?;
        let mut effects = self.runner.host().effects(start);
        for map in moves {
            let [from, to] = [map.from, map.to].map(|place| keys::cell_data(cell, place.as_bytes()));
            let keys::KeyRange { start, end, .. } = keys::KeyRange::under(to.clone());
            let written = Vec::from_iter(effects.0.extract_if(start..end, |_, _| true));
            effects
                .0
                .extend(written.into_iter().map(|(key, value)| ([&from, &key[to.len()..]].concat(), value)));
        }
        Ok((answer, effects))
    }

    fn invoke(&mut self, module: Hash, entry: Entry, args: &[u8], fence: Fence) -> Result<Answer, Failure> {
        let cell = self.runner.ctx().id(self.handle);
        // A handler that has grown its memory needs a new instance, which must not be free for each row.
        let gas_before = self.runner.ctx().gas_used();
        self.runner.load(cell.tenant, module)?;
        self.gas += self.runner.ctx().gas_used() - gas_before;
        self.spend(0)?;

        // Cells make ids from `seq` and a counter in memory, which starts afresh in each handler.
        if !matches!(entry, Entry::Row { .. }) && std::mem::replace(&mut self.is_seq_used, true) {
            self.runner.ctx().row_mut(self.handle).summary.seq += 1;
        }
        self.runner.host().raise_fence(fence);
        if !matches!(entry, Entry::Row { .. }) {
            self.runner.host().hidden.clone_from(&self.old_copies);
        }
        let (ending, gas) =
            self.runner.run_handler(self.handle, Task { module, entry, args, ..self.change.task });
        self.gas += gas;
        self.runner.host().hidden.clear();
        self.crossed = self.runner.host().lower_fence().map(|place| Crossed { place, is_allowed: false });
        match (self.crossed.is_some(), entry) {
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

    pub(super) fn spend(&mut self, gas: u64) -> Result<(), Failure> {
        let cell = self.runner.ctx().id(self.handle);
        self.runner.ctx().charge(cell.tenant, gas);
        self.gas += gas;
        if self.gas <= MESSAGE_GAS_MAX { Ok(()) } else { Err(too_much_gas(cell)) }
    }
}

pub(super) fn too_much_gas(cell: CellId) -> Failure {
    let why = "its conversions need more gas than one message has.\nGive the large map a new generation, as in \
               `Map::new(\"orders@2\")`, and it will be converted over many blocks";
    refused(cell, why)
}

pub(super) fn refused(cell: CellId, why: &str) -> Failure {
    invalid(format!("cell {cell} cannot take the new module: {why}"))
}
