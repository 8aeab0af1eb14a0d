//! **`types.indexes`.** An index keeps its state through an upgrade only if every module on the way lists it for the same map, and
//! no conversion changes that map's rows. Otherwise the manager deletes the state, so that the index is not ready. At the end it sets
//! the timer of each index that has no state, unless there is no row to add or to remove.
//!
//! A module cannot do this for itself, since it does not know which modules ran before it, and no handler of it need run.

use tess_interface::Plan;
use tess_protocol::{Failure, keys};

use super::upgrading::Upgrading;
use crate::host_context::Effects;
use crate::sandbox::{Host, Timer, gas};

impl Upgrading<'_, '_> {
    /// Call it before the stage's conversions, which must not read an index that is out of date.
    pub(super) fn reset_outdated_indexes(&mut self, plan: &Plan) -> Result<(), Failure> {
        for state in plan.outdated_indexes().into_iter().map(|index| index.state()) {
            self.runner.host().delete(state.as_bytes());
            let access = self.runner.host().last_access();
            self.spend(gas::of_write(state.len() + access.replaced_bytes, access.levels))?;
        }
        Ok(())
    }

    pub(super) fn begin_index_builds(&mut self, plan: &Plan) -> Result<(), Failure> {
        for index in plan.indexes() {
            let mut has_rows = |item: String| self.next_row(&item, item.as_bytes()).map(|row| row.is_some());
            if !has_rows(index.state())?
                && (has_rows(index.entries())? || index.rows().map_or(Ok(false), has_rows)?)
            {
                let at = self.runner.ctx().time();
                self.runner.host().set_timer(Timer {
                    at,
                    handler: index.timer().as_str().into(),
                    args: Vec::new(),
                })?;
            }
        }
        Ok(())
    }

    /// An index follows from its map, so two releases of a conversion do the same though only one of them updates it.
    pub(super) fn without_indexes(&mut self, mut effects: Effects) -> Effects {
        let prefix_len = keys::cell_store(self.runner.ctx().id(self.handle)).len();
        effects.0.retain(|key, _| !self.change.route.is_in_an_index(&key[prefix_len..]));
        effects
    }
}
