//! All that a module says of the bytes which outlast it: its stored items, its handlers' types and its conversions.
//!
//! Replicas decide upgrades by this, so a change in what it accepts, or in its words, is a change of the protocol.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};

use serde::Deserialize;
use wasmparser::{Parser, Payload};

use crate::declared::Declarations;
use crate::described::{Described, Signature, Stored};
use crate::{Handler, Index, Item, SourceDigests, Type, lines_of, without_generation};

const SECTIONS: [&str; 4] = ["tess.interface", "tess.named", "tess.schema", "tess.declared"];
/// So that a map's prefix is a valid key.
const ITEM_NAME_BYTES_MAX: usize = 255;

#[derive(Debug, Default)]
pub struct Schema {
    /// Whether it has `tess.schema`, and so promises to list every item that it stores and every conversion that it ever had.
    pub(crate) is_complete: bool,
    /// Whether it describes nothing at all.
    pub(crate) is_raw: bool,
    /// Why the module may not be deployed, if it breaks that promise or contradicts itself.
    pub flaw: Option<String>,
    /// By a value's key, or by a map's name without its generation and then `/`.
    pub(crate) items: BTreeMap<String, Stored>,
    /// Every export, by its whole name, such as `call:add`.
    pub handlers: BTreeMap<String, Signature>,
    /// The arguments and reply of each method that it may call, by the number with which its code names them.
    pub callees: BTreeMap<u64, [Described; 2]>,
    /// Oldest first. Their names are the schema's version.
    pub(crate) conversions: Vec<Conversion>,
    /// By an older module's hash in hex, how many of the conversions its cells have had.
    pub(crate) replaces: BTreeMap<String, usize>,
    /// The `upgrade` handlers that its interface describes.
    pub(crate) upgrades: BTreeMap<String, Handler>,
    /// An SDK before version 18 lists none, so its indexes count as plain items.
    pub(crate) indexes: BTreeSet<Index>,
    /// An SDK before version 14 gives none.
    pub(crate) declarations: Declarations,
}

/// One step from a version of the schema to the next.
#[derive(Debug)]
pub struct Conversion {
    pub name: String,
    pub(crate) digests: SourceDigests,
    /// Without this it is an `upgrade` handler, which may do anything but change a type.
    pub rows: Option<RowConversion>,
}

/// A pure function that is applied to each row of one item.
#[derive(Debug)]
pub struct RowConversion {
    /// A value's key, or a map's name without its generation and then `/`.
    pub item: String,
    pub(crate) from: Described,
    pub(crate) to: Described,
}

/// A line of `tess.schema`.
#[derive(Deserialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
enum Line {
    Value {
        name: String,
        value: Described,
    },
    Map {
        name: String,
        key: Described,
        value: Described,
    },
    Callee {
        id: u64,
        args: Described,
        reply: Described,
    },
    Conversion {
        name: String,
        #[serde(default)]
        after: String,
        #[serde(default)]
        digests: SourceDigests,
        value: Option<String>,
        map: Option<String>,
        #[serde(default)]
        from: Described,
        #[serde(default)]
        to: Described,
    },
    Index {
        name: String,
        map: Option<String>,
    },
    Requires {
        name: String,
        after: Option<String>,
        digests: SourceDigests,
    },
    Replaces {
        name: String,
        after: Option<String>,
        before: Option<String>,
    },
}

impl Schema {
    /// A module without `tess.schema` has no flaw. What cannot be read of it is merely unknown.
    pub fn of(wasm: &[u8]) -> Self {
        let Parts { sections, exports, .. } = Parts::of(wasm);
        let mut schema = Self {
            is_complete: !sections[2].is_empty(),
            is_raw: sections[..3].iter().all(Vec::is_empty),
            handlers: exports.into_iter().map(|name| (name.into(), Signature::default())).collect(),
            ..Self::default()
        };
        let read = schema
            .read(&sections)
            .and_then(|()| schema.check_conversions())
            .and_then(|()| schema.check_indexes());
        schema.flaw = read.err().filter(|_| schema.is_complete);
        schema
    }

    /// How much text [`Schema::of`] has to parse. Stepping over any section counts for a few bytes too.
    pub fn text_bytes(wasm: &[u8]) -> usize {
        let Parts { sections, custom_sections, .. } = Parts::of(wasm);
        8 * custom_sections + sections.iter().flatten().map(|text| text.len()).sum::<usize>()
    }

    /// In the order of their names.
    pub fn methods(&self) -> impl Iterator<Item = (&str, &Signature)> {
        self.handlers_of("call:")
    }

    pub fn method(&self, name: &str) -> Option<&Signature> {
        self.handlers.get(&format!("call:{name}"))
    }

    /// Whether its `init` reads all arguments as that of `old` does. If neither describes them, nothing says otherwise.
    pub fn has_init_of(&self, old: &Self) -> bool {
        match [self, old].map(|it| it.handlers.get("init").map(|init| &init.args)) {
            [Some(new), Some(old)] if old.plain.is_some() => new.reads(old),
            [new, old] => new == old,
        }
    }

    pub(crate) fn handlers_of(&self, kind: &str) -> impl Iterator<Item = (&str, &Signature)> {
        self.handlers.iter().filter_map(move |(export, types)| Some((export.strip_prefix(kind)?, types)))
    }

    fn read(&mut self, [plain, named, schema, declared]: &[Vec<&[u8]>; 4]) -> Result<(), String> {
        let unreadable = |section: &str| format!("its section `{section}` cannot be read");
        let mut clashes = BTreeSet::new();
        let forms = [(plain, Described::plain as fn(Type) -> Described), (named, Described::named)];
        for (section, (texts, form)) in SECTIONS.into_iter().zip(forms) {
            for item in lines_of(texts.iter().copied()).map_err(|_| unreadable(section))? {
                clashes.extend(self.add_own(item, form));
            }
            clashes.iter().for_each(|item| self.forget(item, section));
        }
        let (mut unordered, mut required, mut replaced) = (Vec::new(), Vec::new(), Vec::new());
        for line in lines_of(schema.iter().copied()).map_err(|_| unreadable("tess.schema"))? {
            match line {
                Line::Value { name, value } => clashes.extend(self.add_item(name, None, value)),
                Line::Map { name, key, value } => clashes.extend(self.add_item(name, Some(key), value)),
                Line::Callee { id, args, reply } => _ = self.callees.insert(id, [args, reply]),
                Line::Conversion { name, after, digests, value, map, from, to } => {
                    let rows = value.or(map.map(|name| map_item(&name))).map(|item| RowConversion {
                        item,
                        from,
                        to,
                    });
                    unordered.push((after, Conversion { name, digests, rows }));
                }
                Line::Index { name, map } => _ = self.indexes.insert(Index { name, map }),
                Line::Requires { name, after, digests } => required.push((name, after, digests)),
                Line::Replaces { name, after, before } => replaced.push((name, after, before)),
            }
        }
        if let Some(name) = clashes.first().map(|item| item.trim_end_matches('/')) {
            return Err(match name.len() > ITEM_NAME_BYTES_MAX {
                true => format!("the name of a #[stored] item may have {ITEM_NAME_BYTES_MAX} bytes"),
                false => format!(
                    "two #[stored] items are named `{name}`, with different types or generations. Rename one. To change an item's type, use #[convert]"
                ),
            });
        }
        let declared = lines_of(declared.iter().copied()).map_err(|_| unreadable("tess.declared"))?;
        self.declarations = Declarations::new(declared);
        self.order(unordered)?;
        self.check_required(&required)?;
        replaced.into_iter().try_for_each(|(module, after, before)| self.add_replaced(module, after, before))
    }

    /// An older module may describe one item twice, as when a callee's has its name. Nothing says which of the two is stored.
    fn forget(&mut self, item: &str, section: &str) {
        let Some(Stored { key, value, .. }) = self.items.get_mut(item) else { return };
        for Described { plain, named } in [key, value] {
            *(if section == "tess.named" { named } else { plain }) = None;
        }
    }

    /// Returns the item, if it cannot be taken in.
    fn add_own(&mut self, item: Item, form: fn(Type) -> Described) -> Option<String> {
        let (export, handler) = match item {
            Item::Value(it) => return self.add_item(it.name, None, form(it.value)),
            Item::Map(it) => return self.add_item(it.name, Some(form(it.key)), form(it.value)),
            Item::Init(it) => ("init".into(), it),
            Item::Upgrade(it) => {
                self.upgrades.entry(it.name.clone()).or_insert(it);
                return None;
            }
            Item::Call(it) => (format!("call:{}", it.name), it),
            Item::Answer(it) => (format!("answer:{}", it.name), it),
            Item::Timer(it) => (format!("timer:{}", it.name), it),
        };
        // A handler's first description counts, as it does for clients.
        let known = self.handlers.get_mut(&export)?;
        known.args.merge(form(handler.args));
        known.reply.merge(form(handler.reply));
        known.refusal.merge(form(handler.refusal));
        if let Some(Type::Enum(awaited)) = handler.awaited {
            known.awaited.iter_mut().zip(awaited).for_each(|(known, (_, kind))| _ = known.merge(form(kind)));
        }
        None
    }

    fn add_item(&mut self, name: String, key: Option<Described>, value: Described) -> Option<String> {
        let is_short = name.len() <= ITEM_NAME_BYTES_MAX;
        let (item, place) = if key.is_some() { (map_item(&name), name + "/") } else { (name.clone(), name) };
        let known = self
            .items
            .entry(item.clone())
            .or_insert_with(|| Stored { place: place.clone(), ..Stored::default() });
        let fits = is_short && known.place == place;
        (!(fits && known.key.merge(key.unwrap_or_default()) && known.value.merge(value))).then_some(item)
    }

    /// Each conversion comes with the name of the one before it, which is empty for the first.
    fn order(&mut self, unordered: Vec<(String, Conversion)>) -> Result<(), String> {
        let (mut by_predecessor, mut names) = (BTreeMap::new(), BTreeSet::new());
        for (after, conversion) in unordered {
            let (kind, name) =
                (if conversion.rows.is_some() { "convert" } else { "upgrade" }, &conversion.name);
            if !names.insert(name.clone()) || !self.handlers.contains_key(&format!("{kind}:{name}")) {
                return Err(format!("it must export exactly one conversion named `{name}`"));
            }
            match by_predecessor.entry(after) {
                Entry::Vacant(place) => _ = place.insert(conversion),
                Entry::Occupied(other) => {
                    return Err(format!(
                        "nothing says which of the conversions `{}` and `{name}` comes first. Give the later one `after = ` and the name of the one before it",
                        other.get().name
                    ));
                }
            }
        }
        while let Some(next) = by_predecessor.remove(self.conversions.last().map_or("", |last| &last.name)) {
            self.conversions.push(next);
        }
        by_predecessor.first_key_value().map_or(Ok(()), |(after, Conversion { name, .. })| {
            Err(format!(
                "the conversion `{name}` comes after `{after}`, but no list from a first conversion leads there. A module keeps all of its conversions"
            ))
        })
    }

    fn position(&self, name: &str) -> Result<usize, String> {
        let position = self.conversions.iter().position(|it| it.name == name);
        position.ok_or_else(|| format!("it has no conversion `{name}`"))
    }

    fn add_replaced(
        &mut self,
        module: String,
        after: Option<String>,
        before: Option<String>,
    ) -> Result<(), String> {
        let done = match (after, before, self.conversions.first()) {
            (Some(after), _, _) => self.position(&after)? + 1,
            (_, Some(before), _) => self.position(&before)?,
            (None, None, None) => 0,
            (None, None, Some(Conversion { name, .. })) => {
                return Err(format!(
                    "`replaces!` must say which conversions the cells of module {module} have had. After the hash, add \
                     `before = {name}` if they need them all, or else `after = ` and the last one that they do not need"
                ));
            }
        };
        match self.replaces.insert(module, done) {
            Some(other) if other != done => Err("two of its `replaces!` disagree about one module".into()),
            _ => Ok(()),
        }
    }

    /// Each conversion of an item must give what the next one takes, and the last what the item has.
    fn check_conversions(&self) -> Result<(), String> {
        for (index, Conversion { name, rows, .. }) in self.conversions.iter().enumerate() {
            let Some(RowConversion { item, to, .. }) = rows else { continue };
            let stored =
                self.items.get(item).ok_or_else(|| format!("`{name}` converts no #[stored] item"))?;
            if let Some(taken) = stored.misreader(item, &self.conversions[index + 1..], Some(to)) {
                return Err(format!(
                    "the conversion `{name}` gives {to}, but `{item}` is then read as {taken}"
                ));
            }
        }
        Ok(())
    }
}

/// `orders/`, for a map that is named `orders@2`.
pub fn map_item(name: &str) -> String {
    format!("{}/", without_generation(name))
}

/// Whether a key of a cell's store belongs to the item, which is given as a value's key or a map's prefix.
pub fn is_in_item(key: &[u8], item: &str) -> bool {
    key.strip_prefix(item.as_bytes()).is_some_and(|rest| rest.is_empty() || item.ends_with('/'))
}

/// What one pass over a module finds, as far as it can be parsed.
#[derive(Default)]
struct Parts<'a> {
    /// In the order of [`SECTIONS`].
    sections: [Vec<&'a [u8]>; 4],
    custom_sections: usize,
    exports: Vec<&'a str>,
}

impl<'a> Parts<'a> {
    fn of(wasm: &'a [u8]) -> Self {
        let mut parts = Self::default();
        for payload in Parser::new(0).parse_all(wasm).map_while(Result::ok) {
            match payload {
                Payload::ExportSection(exports) => {
                    parts.exports.extend(exports.into_iter().map_while(Result::ok).map(|it| it.name))
                }
                Payload::CustomSection(section) => {
                    parts.custom_sections += 1;
                    if let Some(index) = SECTIONS.iter().position(|name| *name == section.name()) {
                        parts.sections[index].push(section.data());
                    }
                }
                _ => {}
            }
        }
        parts
    }
}
