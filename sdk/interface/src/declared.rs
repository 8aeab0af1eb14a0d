//! Tells apart types that have one description: those of one name in two Rust modules, and aliases (rule `types.upgrade`).
//!
//! A name is not part of a type as a field's is, since a release may move a type, or begin or cease to use an alias. So these
//! count only where two releases contradict each other, and a module that has none contradicts nothing.

use std::collections::{BTreeMap, BTreeSet};

use serde::Deserialize;

use crate::Type;
use crate::schema::map_item;

/// A line of `tess.declared`. Each declaration in its type is a struct of one field, whose name is a [`Label`].
#[derive(Deserialize)]
pub(crate) struct Line {
    kind: String,
    name: String,
    #[serde(default)]
    module: String,
    declared: Option<Type>,
}

/// Whose bytes a declaration describes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Holder {
    Key,
    Value,
    Timer,
    Answer,
}

/// How a module's source names the types of the bytes that outlast it.
#[derive(Debug, Default)]
pub(crate) struct Declarations {
    /// An item that is declared in two ways has none.
    holders: BTreeMap<(Holder, String), Option<Type>>,
    /// Every `#[data]` type by its path, with a hash of its description if one of those has it.
    types: BTreeMap<String, Option<u64>>,
}

/// `module::Name position=path ...`
struct Label<'a> {
    path: &'a str,
    names: BTreeMap<&'a str, &'a str>,
}

impl<'a> Label<'a> {
    fn of(kind: &'a Type) -> Option<Self> {
        let Type::Struct(fields) = kind else { return None };
        let mut words = fields.first()?.0.split(' ');
        let path = words.next().filter(|path| path.contains("::"))?;
        Some(Self { path, names: words.filter_map(|word| word.split_once('=')).collect() })
    }
}

impl Declarations {
    pub(crate) fn new(lines: Vec<Line>) -> Self {
        let mut all = Self::default();
        for Line { kind, name, module, declared } in lines {
            let Some(declared) = declared else {
                all.types.entry(format!("{module}::{name}")).or_default();
                continue;
            };
            all.add_types(&declared);
            let key = match kind.as_str() {
                "timer" => (Holder::Timer, name),
                "answer" => (Holder::Answer, name),
                "key" => (Holder::Key, map_item(&name)),
                "map" => (Holder::Value, map_item(&name)),
                _ => (Holder::Value, name),
            };
            let agrees = all.holders.get(&key).is_none_or(|known| known.as_ref() == Some(&declared));
            all.holders.insert(key, agrees.then_some(declared));
        }
        all
    }

    /// Returns an FNV-1a hash of the type without its labels.
    fn add_types(&mut self, kind: &Type) -> u64 {
        let label = Label::of(kind);
        let mut bytes = match kind {
            _ if label.is_some() => String::new(),
            Type::Struct(members) | Type::Enum(members) => {
                members.iter().flat_map(|it| [&it.0, " "]).collect()
            }
            Type::Array(_, len) => len.to_string(),
            Type::Option(_) => "?".into(),
            Type::List(_) => "*".into(),
            Type::Tuple(_) => ",".into(),
            primitive => primitive.to_string(),
        }
        .into_bytes();
        bytes.extend(members(kind).into_iter().flat_map(|member| self.add_types(member).to_le_bytes()));
        let step = |hash: u64, byte| (hash ^ u64::from(byte)).wrapping_mul(0x100_0000_01b3);
        let hash = bytes.into_iter().fold(0xcbf2_9ce4_8422_2325, step);
        if let Some(Label { path, .. }) = label {
            self.types.entry(path.into()).or_default().get_or_insert(hash);
        }
        hash
    }

    /// Says how the holder's type differs from the one that it has in `old`, given that their descriptions agree.
    pub(crate) fn change_from(&self, old: &Self, holder: Holder, name: &str) -> Option<String> {
        let (key, mut pairs) = ((holder, name.into()), Vec::new());
        pair_labels(old.holders.get(&key)?.as_ref()?, self.holders.get(&key)?.as_ref()?, &mut pairs);
        // If either of two types is in both releases, then one has not merely moved to the other's place.
        let is_in_both = |path| match (old.types.get(path), self.types.get(path)) {
            (Some(Some(was)), Some(Some(is))) => was == is,
            (was, is) => was.is_some() && is.is_some(),
        };
        let mut paths = pairs.iter().map(|[was, is]| [was.path, is.path]);
        if let Some(paths) = paths.find(|[was, is]| was != is && (is_in_both(*was) || is_in_both(*is))) {
            let [was, is] = paths.map(|path| path.trim_start_matches("::"));
            return Some(format!(
                "was declared with `{was:.200}`, and now has `{is:.200}`, which is another type"
            ));
        }
        let [was, is] = changed_name(&pairs)?;
        Some(format!(
            "was declared with `{was:.200}`, and now has {} (if it means the same, write the old name there, or the bare type)",
            if was == is { "that in another place".into() } else { format!("`{is:.200}`") }
        ))
    }
}

/// A name that another has replaced, or that has left one place for another.
fn changed_name<'a>(pairs: &[[Label<'a>; 2]]) -> Option<[&'a str; 2]> {
    let last = |path: &'a str| path.rsplit("::").next().unwrap_or(path);
    let data_types = BTreeSet::from_iter(pairs.iter().map(|[was, _]| last(was.path)));
    let is_an_alias = |path| !data_types.contains(last(path));
    pairs.iter().find_map(|[old, new]| {
        let mut in_both = old.names.iter().filter_map(|(at, was)| Some([*was, *new.names.get(at)?]));
        let replaced = in_both.find(|&[was, is]| match last(was) == last(is) {
            true => was.rsplit("::").zip(is.rsplit("::")).any(|(was, is)| was != is),
            false => is_an_alias(was) && is_an_alias(is),
        });
        let [dropped, added] = [(old, new), (new, old)].map(|(one, other)| {
            let alone = one.names.iter().filter(|(at, _)| !other.names.contains_key(*at));
            BTreeSet::from_iter(alone.map(|(_, name)| last(name)).filter(|name| is_an_alias(name)))
        });
        replaced.or(dropped.intersection(&added).next().map(|name| [*name; 2]))
    })
}

fn pair_labels<'a>(old: &'a Type, new: &'a Type, pairs: &mut Vec<[Label<'a>; 2]>) {
    match (Label::of(old), Label::of(new)) {
        (Some(was), Some(is)) => pairs.push([was, is]),
        // A description that is written by hand has no label.
        (Some(_), None) => return pair_labels(members(old)[0], new, pairs),
        (None, Some(_)) => return pair_labels(old, members(new)[0], pairs),
        (None, None) => {}
    }
    members(old).into_iter().zip(members(new)).for_each(|(old, new)| pair_labels(old, new, pairs));
}

fn members(kind: &Type) -> Vec<&Type> {
    match kind {
        Type::Option(inner) | Type::List(inner) | Type::Array(inner, _) => vec![inner],
        Type::Tuple(members) => members.iter().collect(),
        Type::Struct(members) | Type::Enum(members) => members.iter().map(|(_, kind)| kind).collect(),
        _ => Vec::new(),
    }
}
