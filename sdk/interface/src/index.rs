//! A module's indexes, and which of them an upgrade leaves right (rule `types.indexes`).

use std::collections::BTreeSet;

use crate::{Plan, Schema, map_item};

/// A line of `tess.schema`. The index's rows and its timer are named after it.
#[derive(Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Index {
    pub(crate) name: String,
    /// With its generation. A dropped index has none.
    pub(crate) map: Option<String>,
}

impl Index {
    /// The prefix of its entries.
    pub fn entries(&self) -> String {
        format!("{}/", self.name)
    }

    /// The key of the value that says whether it is ready.
    pub fn state(&self) -> String {
        format!("{}_state", self.name)
    }

    /// The handler that begins to build it, or to empty it if it is dropped.
    pub fn timer(&self) -> String {
        format!("build_{}", self.name)
    }

    /// The prefix of its map's rows.
    pub fn rows(&self) -> Option<String> {
        self.map.as_ref().map(|map| format!("{map}/"))
    }

    /// The items that it writes or follows, as [`Schema`] names them.
    fn items(&self) -> impl Iterator<Item = String> {
        [self.entries(), self.state()].into_iter().chain(self.map.as_deref().map(map_item))
    }
}

impl Schema {
    pub(crate) fn has_index(&self, name: &str) -> bool {
        self.indexes.range(Index { name: name.into(), map: None }..).next().is_some_and(|it| it.name == name)
    }

    pub(crate) fn check_indexes(&self) -> Result<(), String> {
        let mut earlier = None;
        for index @ Index { name, .. } in &self.indexes {
            if earlier.replace(name) == Some(name) {
                return Err(format!("two indexes are named `{name}`. Rename one"));
            } else if !self.handlers.contains_key(&format!("timer:{}", index.timer())) {
                return Err(format!(
                    "it uses a library's map that has the index `{name}`, which it cannot keep. Declare it in the cell's own crate"
                ));
            }
            if let Some(item) = index.items().find(|item| !self.items.contains_key(item)) {
                return Err(format!("the index `{name}` needs the #[stored] item `{item}`"));
            }
        }
        Ok(())
    }
}

impl<'a> Plan<'a> {
    /// Those of the new module.
    pub fn indexes(&self) -> impl Iterator<Item = &'a Index> + use<'a> {
        self.new.indexes.iter()
    }

    /// The indexes that one of the modules does not keep, or whose rows a conversion changes without them.
    pub fn outdated_indexes(&self) -> Vec<&'a Index> {
        let (old, new) = (&self.old.indexes, &self.new.indexes);
        let converted =
            BTreeSet::from_iter(self.conversions.iter().flat_map(|it| &it.rows).map(|it| &it.item));
        let is_converted = |index: &&Index| index.items().any(|item| converted.contains(&item));
        old.symmetric_difference(new).chain(old.intersection(new).filter(is_converted)).collect()
    }
}
