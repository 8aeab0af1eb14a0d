//! What moving a cell from one module to another takes, and what must not be in the cell for that (rule `types.upgrade`).
//!
//! The plan depends on the two modules alone. The manager looks for its obstacles in the cell, and runs its conversions.

use std::collections::BTreeMap;

use crate::declared::Holder;
use crate::described::{Described, Stored};
use crate::identity::{Change, Identities};
use crate::{Conversion, Handler, Schema, Type, check_continues};

const OLDER_SDK: &str = "the new module does not list all that it stores and converts, as one of an SDK before version 10 does not. \
                         Build it again with the present SDK";

pub struct Plan<'a> {
    pub(crate) old: &'a Schema,
    pub(crate) new: &'a Schema,
    /// The conversions that the cell has not had, in order.
    pub conversions: &'a [Conversion],
    identities: Identities<'a>,
}

/// Something that the new module would misread or lose, if the cell has any of it.
pub enum Obstacle<'a> {
    /// The value with this key, or if it ends in `/` the map with this prefix.
    Rows(&'a str),
    /// Timers for this handler.
    Timers(&'a str),
    UnansweredCalls,
}

/// A map that the new module keeps under another generation. It is copied there, and converted on the way, before all else.
#[derive(Clone)]
pub struct Move<'a> {
    /// Its name without its generation, and then `/`.
    pub item: &'a str,
    /// The prefixes.
    pub from: &'a str,
    pub to: &'a str,
    /// Its conversions, in order, each as its stage and its index in that.
    pub conversions: Vec<(usize, usize)>,
}

impl<'a> Plan<'a> {
    /// `old_module` is the old one's hash, in hex. An error says why no cell can go that way, and what to do.
    pub fn new(old: &'a Schema, old_module: &str, new: &'a Schema) -> Result<Self, String> {
        let plan = Self::of_stage(old, old_module, new, lacked_vouch(old, old_module, new))?;
        Self::check_one_taker(plan.handlers_with_arguments()).map(|()| plan)
    }

    /// `lacked_vouch` is that of the whole upgrade, since no line can be added to a kept module.
    pub(crate) fn of_stage(
        old: &'a Schema,
        old_module: &str,
        new: &'a Schema,
        lacked_vouch: Option<String>,
    ) -> Result<Self, String> {
        if let Some(flaw) = &new.flaw {
            return Err(flaw.clone());
        } else if old.is_raw && new.is_raw {
            return Ok(Self::without_conversions(old, new, lacked_vouch));
        } else if !new.is_complete {
            return Err(OLDER_SDK.into());
        }
        let declared = new.replaces.get(old_module).copied();
        if declared.is_none() && (!old.is_complete || old.flaw.is_some()) {
            return Err(format!(
                "its module does not list all that it stores and has converted, as one of an SDK before version 10 does not.\n\
                 Take that module's source, change none of its types, add this line, and deploy that first:\n  \
                 tess_cell::replaces!(\"{old_module}\");"
            ));
        }
        check_continues(new.history(), old.history()).map_err(|why| format!("its store has had {why}"))?;
        let conversions = &new.conversions[declared.unwrap_or(old.conversions.len())..];
        let has_had =
            |name| old.upgrades.contains_key(name) || old.conversions.iter().any(|it| it.name == *name);
        if let Some(Conversion { name, .. }) = conversions.iter().rfind(|it| has_had(&it.name)) {
            return Err(format!(
                "`{name}` would convert its store again, since its module has that handler too. Write:\n  \
                 tess_cell::replaces!(\"{old_module}\", after = {name});"
            ));
        }
        Ok(Self { conversions, ..Self::without_conversions(old, new, lacked_vouch) })
    }

    pub(crate) fn without_conversions(
        old: &'a Schema,
        new: &'a Schema,
        lacked_vouch: Option<String>,
    ) -> Self {
        let identities = Identities::new(&old.declarations, &new.declarations, lacked_vouch);
        Self { old, new, conversions: &[], identities }
    }

    pub(crate) fn check_one_taker(takers: impl Iterator<Item = &'a Handler>) -> Result<(), String> {
        if let [first, second, ..] = Vec::from_iter(takers)[..] {
            return Err(format!(
                "`{}` and `{}` both take arguments. First deploy a release that needs only those of `{0}`",
                first.name, second.name
            ));
        }
        Ok(())
    }

    pub fn conversion_names(&self) -> Vec<&'a str> {
        self.conversions.iter().map(|it| it.name.as_str()).collect()
    }

    /// The described handlers that will run and that take the upgrade's arguments. There is at most one.
    pub fn handlers_with_arguments(&self) -> impl Iterator<Item = &'a Handler> + use<'a> {
        let new = self.new;
        let recurring =
            new.upgrades.values().find(|it| new.conversions.iter().all(|step| step.name != it.name));
        let pending = self.conversions.iter().filter_map(|step| new.upgrades.get(&step.name));
        pending.chain(recurring).filter(|it| it.args != Type::Struct(Vec::new()))
    }

    /// In the order of their old prefixes.
    pub fn moves(&self) -> Vec<Move<'a>> {
        self.moves_through(std::slice::from_ref(self))
    }

    pub(crate) fn moves_through(&self, stages: &[Self]) -> Vec<Move<'a>> {
        let mut moves = BTreeMap::from_iter(
            self.new.items.iter().filter(|(item, _)| self.is_moved(item)).map(|(item, new)| {
                (
                    item,
                    Move { item, from: &self.old.items[item].place, to: &new.place, conversions: Vec::new() },
                )
            }),
        );
        for (stage, plan) in stages.iter().enumerate() {
            for (index, Conversion { rows, .. }) in plan.conversions.iter().enumerate() {
                if let Some(map) = rows.as_ref().and_then(|rows| moves.get_mut(&rows.item)) {
                    map.conversions.push((stage, index));
                }
            }
        }
        let mut moves = Vec::from_iter(moves.into_values());
        moves.sort_by_key(|it| it.from);
        moves
    }

    /// The key or prefix under which the new module keeps an item.
    pub fn place(&self, item: &str) -> Option<&'a str> {
        Some(&self.new.items.get(item)?.place)
    }

    fn is_moved(&self, item: &str) -> bool {
        self.old
            .items
            .get(item)
            .zip(self.new.items.get(item))
            .is_some_and(|(old, new)| old.place != new.place)
    }

    /// What the cell must not have before its conversions, each with the reason and the mend.
    pub fn obstacles(&self) -> impl Iterator<Item = (Obstacle<'a>, String)> {
        self.misread_rows().chain(self.misread_messages())
    }

    pub(crate) fn misread_rows(&self) -> impl Iterator<Item = (Obstacle<'a>, String)> {
        self.new.items.iter().filter_map(|(item, new)| {
            Some((Obstacle::Rows(&self.old.items.get(item).unwrap_or(new).place), self.misread(item, new)?))
        })
    }

    pub(crate) fn misread_messages(&self) -> impl Iterator<Item = (Obstacle<'a>, String)> {
        self.timers().chain(self.answers())
    }

    /// What it must not have after them. An item that was renamed by mistake would otherwise read as empty.
    pub fn leftovers(&self) -> impl Iterator<Item = (Obstacle<'a>, String)> {
        let gone = self.old.items.iter().filter(|(item, _)| !self.new.items.contains_key(*item));
        gone.map(|(item, Stored { place, .. })| {
            let mend =
                "Keep its #[stored] constant in the cell's crate, at least until the item has been emptied";
            (Obstacle::Rows(place), format!("{} is gone, but the cell has data in it.\n{mend}", label(item)))
        })
    }

    /// The items that do not have their declared types yet when the conversion with this index runs, or that have had a later one as they moved.
    pub fn unconverted_at(&self, index: usize) -> Vec<String> {
        let later = self.conversions[index..].iter().filter_map(|it| it.rows.as_ref());
        let is_declared =
            |item, kind: &Described| self.new.items.get(item).is_some_and(|it| it.value == *kind);
        let fenced = later.filter(|rows| !is_declared(&rows.item, &rows.from) || self.is_moved(&rows.item));
        fenced.filter_map(|rows| Some(self.new.items.get(&rows.item)?.place.clone())).collect()
    }

    pub(crate) fn misread(&self, item: &str, new: &Stored) -> Option<String> {
        let Some(old) = self.old.items.get(item) else {
            // `replaces!` has vouched for what an incomplete schema leaves out.
            new.misreader(item, self.conversions, None).filter(|_| self.old.is_complete)?;
            let mend = "Give it another name, or add a #[convert] for it that takes `Raw`";
            return Some(format!(
                "{} is new, but the cell has bytes of no known type there.\n{mend}",
                label(item)
            ));
        };
        if let Some(change) = self.change(new.key.change_from(&old.key), Holder::Key, item) {
            let mend =
                "Keep the map, add one with another name, and move the entries in an #[upgrade] handler";
            return Some(change.explain(&format!("the key of {}", label(item)), "", mend));
        }
        let is_converted = || self.conversions.iter().flat_map(|it| &it.rows).any(|rows| rows.item == item);
        let change = match new.misreader(item, self.conversions, Some(&old.value)) {
            Some(reader) => Change::of_description(reader.change_from(&old.value)?),
            None => self.identities.change(Holder::Value, item).filter(|_| !is_converted())?,
        };
        let mend = "Keep the old type under its old name, as in `mod v1`, and add a conversion:\n  \
                    #[convert(ITEM)] fn a_new_name(old: v1::Old) -> New";
        Some(change.explain(&label(item), "", mend))
    }

    /// The change of the holder's description, or else that of its declaration.
    fn change(&self, described: Option<String>, holder: Holder, name: &str) -> Option<Change> {
        described.map(Change::of_description).or_else(|| self.identities.change(holder, name))
    }

    fn timers(&self) -> impl Iterator<Item = (Obstacle<'a>, String)> {
        let types = |schema: &'a Schema, name| schema.handlers.get(&format!("timer:{name}"));
        let changed = self.old.handlers_of("timer:").filter_map(move |(name, old)| {
            let described =
                types(self.new, name).map_or(Some("is gone".into()), |new| new.args.change_from(&old.args));
            let change = self.change(described, Holder::Timer, name)?;
            let mend = "Keep the old handler until those have run, and give a new one another name";
            Some((
                Obstacle::Timers(name),
                change.explain(&format!("the timer `{name}`"), ", but the cell has set some", mend),
            ))
        });
        let added = self.new.handlers_of("timer:").filter(move |(name, _)| types(self.old, name).is_none());
        changed.chain(added.map(|(name, _)| {
            let why = format!(
                "the timer `{name}` is new, but the cell has set some of no known type.\nGive it another name"
            );
            (Obstacle::Timers(name), why)
        }))
    }

    /// An answer handler ends the calls that have forwarded, so its own reply and refusal count too.
    fn answers(&self) -> Option<(Obstacle<'a>, String)> {
        let but = ", but the cell has calls that await answers";
        let mend = "Try again when it has none, for which `tess pause` turns its clients away, or keep the old handler and give a new one another name";
        let why = self.old.handlers_of("answer:").find_map(|(name, old)| {
            let change = match self.new.handlers.get(&format!("answer:{name}")) {
                Some(new) => new.change_from(old, name),
                None => Some(format!("the answer handler `{name}` is gone")),
            };
            change.map(|change| format!("{change}{but}.\n{mend}")).or_else(|| {
                let change = self.identities.change(Holder::Answer, name)?;
                Some(change.explain(&format!("the argument list of `{name}`"), but, mend))
            })
        })?;
        Some((Obstacle::UnansweredCalls, why))
    }
}

/// The line by which the new source would vouch for the old module's cells, unless it has one.
pub(crate) fn lacked_vouch(old: &Schema, old_module: &str, new: &Schema) -> Option<String> {
    let progress = match (old.conversions.last(), new.conversions.first()) {
        (Some(last), _) => format!(", after = {:.200}", last.name),
        (None, Some(first)) => format!(", before = {:.200}", first.name),
        (None, None) => String::new(),
    };
    (!new.replaces.contains_key(old_module))
        .then(|| format!("tess_cell::replaces!(\"{old_module}\"{progress});"))
}

impl Stored {
    /// The type in which this item is next read, given the conversions that are still to come, unless that reads `written`.
    /// A conversion that takes `Raw` reads anything, even bytes of no known type.
    pub(crate) fn misreader<'a>(
        &'a self,
        item: &str,
        conversions: &'a [Conversion],
        written: Option<&Described>,
    ) -> Option<&'a Described> {
        let next = conversions.iter().filter_map(|it| it.rows.as_ref()).find(|rows| rows.item == item);
        let reader = next.map_or(&self.value, |rows| &rows.from);
        let takes_anything =
            next.is_some() && reader.named.as_ref().or(reader.plain.as_ref()) == Some(&Type::Raw);
        (!takes_anything && !written.is_some_and(|written| reader.reads(written))).then_some(reader)
    }
}

fn label(item: &str) -> String {
    item.strip_suffix('/').map_or_else(|| format!("the value `{item}`"), |name| format!("the map `{name}`"))
}
