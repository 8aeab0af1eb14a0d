//! An upgrade whose conversions run from several modules, of which the cell takes only the last (rule `types.upgrade`).

use crate::plan::lacked_vouch;
use crate::{Handler, Move, Obstacle, Plan, Schema};

pub struct Route<'a> {
    /// From the cell's module to the first that is kept, and so on to the new one.
    pub stages: Vec<Plan<'a>>,
    /// From the cell's module straight to the new one.
    direct: Plan<'a>,
    /// From each stage's module straight to the new one.
    onward: Vec<Plan<'a>>,
}

impl<'a> Route<'a> {
    /// Takes the cell's module, any kept ones and the new one, each with its hash in hex. An error is as for [`Plan::new`].
    pub fn new(modules: &'a [(String, Schema)]) -> Result<Self, String> {
        let [(from, old), .., (to, new)] = modules else { return Err("an upgrade takes two modules".into()) };
        // A cell may go back to a module that its own has vouched for.
        let lacked_vouch = lacked_vouch(old, from, new).filter(|_| !old.replaces.contains_key(to));
        let direct = Plan::of_stage(old, from, new, lacked_vouch.clone())?;
        Plan::check_one_taker(direct.handlers_with_arguments())?;
        let stages =
            modules.windows(2).map(|it| Plan::of_stage(&it[0].1, &it[0].0, &it[1].1, lacked_vouch.clone()));
        let onward =
            modules[1..].iter().map(|it| Plan::without_conversions(&it.1, new, lacked_vouch.clone()));
        let route = Self { stages: stages.collect::<Result<_, _>>()?, direct, onward: onward.collect() };
        Plan::check_one_taker(route.handlers_with_arguments().map(|(_, handler)| handler))?;
        Ok(route)
    }

    /// The handlers that will run and that take the upgrade's arguments, each after its stage. There is at most one.
    pub fn handlers_with_arguments(&self) -> impl Iterator<Item = (usize, &'a Handler)> {
        self.stages.iter().enumerate().flat_map(move |(stage, plan)| {
            let runs = move |handler: &&Handler| {
                stage + 1 == self.stages.len() || plan.conversions.iter().any(|it| it.name == handler.name)
            };
            plan.handlers_with_arguments().filter(runs).map(move |handler| (stage, handler))
        })
    }

    /// The maps that can be copied straight to their last generation before any stage runs, in the order of their old prefixes.
    pub fn moves(&self) -> Vec<Move<'a>> {
        let mut moves = self.direct.moves_through(&self.stages);
        moves.retain(|map| self.stages.iter().all(|plan| plan.new.items.contains_key(map.item)));
        moves
    }

    /// What the cell must not have before this stage, if those maps have been copied. Only the new module will meet its
    /// timers and answers.
    pub fn obstacles(&self, stage: usize, copied: &[Move<'a>]) -> Vec<(Obstacle<'a>, String)> {
        let plan = &self.stages[stage];
        let mut obstacles = Vec::from_iter(plan.misread_rows());
        if stage == 0 {
            obstacles.extend(self.direct.misread_messages());
            return obstacles;
        }
        for map in copied {
            if let Some(why) = plan.misread(map.item, &plan.new.items[map.item]) {
                obstacles.extend([map.from, map.to].map(|place| (Obstacle::Rows(place), why.clone())));
            }
        }
        obstacles
    }

    /// Whether a key of the cell's store is the state or an entry of one of the new module's indexes.
    pub fn is_in_an_index(&self, key: &[u8]) -> bool {
        let name = key.iter().position(|byte| *byte == b'/').map(|end| &key[..end]);
        let name = name.or(key.strip_suffix(b"_state")).and_then(|name| str::from_utf8(name).ok());
        name.is_some_and(|name| self.direct.new.has_index(name))
    }

    /// The timers and calls that this stage's handlers must not leave to the new module.
    pub fn misread_messages(&self, stage: usize) -> Vec<(Obstacle<'a>, String)> {
        self.onward[stage].misread_messages().collect()
    }

    /// The maps that the new module keeps under other prefixes than this stage's module does.
    pub fn later_moves(&self, stage: usize) -> Vec<Move<'a>> {
        self.onward[stage].moves()
    }

    /// What the conversion with this index in its stage must leave alone. A copied map has had all its conversions already.
    pub fn fenced(&self, stage: usize, index: usize, copied: &[Move]) -> Vec<String> {
        let plan = &self.stages[stage];
        let ahead = copied.iter().filter_map(|map| {
            let place = &plan.new.items[map.item].place;
            let has_later = map.conversions.last().is_some_and(|last| *last > (stage, index));
            (place != map.to || has_later).then(|| place.clone())
        });
        plan.unconverted_at(index).into_iter().chain(ahead).collect()
    }
}
