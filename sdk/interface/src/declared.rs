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
    #[serde(default)]
    digest: String,
    #[serde(default)]
    generic: String,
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
    /// Every `#[data]` type by its path, with a digest of its members as they are written.
    types: BTreeMap<String, String>,
    /// A hash of the description of each that a holder has, unless it is generic, and so may have many.
    shapes: BTreeMap<String, u64>,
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
        let (mut all, mut generics) = (Self::default(), BTreeSet::new());
        for Line { kind, name, module, digest, generic, declared } in lines {
            let Some(declared) = declared else {
                let path = format!("{module}::{name}");
                if !generic.is_empty() {
                    generics.insert(path.clone());
                }
                all.types.insert(path, digest);
                continue;
            };
            let key = match kind.as_str() {
                "timer" => (Holder::Timer, name),
                "answer" => (Holder::Answer, name),
                "key" => (Holder::Key, map_item(&name)),
                "map" => (Holder::Value, map_item(&name)),
                "keyless" => continue,
                _ => (Holder::Value, name),
            };
            all.add_shapes(&declared);
            let agrees = all.holders.get(&key).is_none_or(|known| known.as_ref() == Some(&declared));
            all.holders.insert(key, agrees.then_some(declared));
        }
        all.shapes.retain(|path, _| !generics.contains(path));
        all
    }

    /// Returns an FNV-1a hash of the type without its modules and aliases.
    fn add_shapes(&mut self, kind: &Type) -> u64 {
        let label = Label::of(kind);
        let own: String = match (&label, kind) {
            (Some(label), _) => last(label.path).into(),
            (_, Type::Struct(members) | Type::Enum(members)) => {
                members.iter().flat_map(|it| [&it.0, " "]).collect()
            }
            (_, Type::Array(_, len)) => len.to_string(),
            (_, Type::Option(_)) => "?".into(),
            (_, Type::List(_)) => "*".into(),
            (_, Type::Tuple(_)) => ",".into(),
            (_, primitive) => primitive.to_string(),
        };
        let inner = members(kind).into_iter().flat_map(|member| self.add_shapes(member).to_le_bytes());
        let step = |hash: u64, byte| (hash ^ u64::from(byte)).wrapping_mul(0x100_0000_01b3);
        let hash = own.bytes().chain(inner).fold(0xcbf2_9ce4_8422_2325, step);
        if let Some(Label { path, .. }) = label {
            self.shapes.insert(path.into(), hash);
        }
        hash
    }

    /// Whether this release describes both types, and differently.
    fn tells_apart(&self, paths: [&str; 2]) -> bool {
        matches!(paths.map(|path| self.shapes.get(path)), [Some(one), Some(other)] if one != other)
    }

    fn pairs<'a>(&'a self, old: &'a Self, holder: Holder, name: &str) -> Option<Vec<[Label<'a>; 2]>> {
        let (key, mut pairs) = ((holder, name.into()), Vec::new());
        pair_labels(old.holders.get(&key)?.as_ref()?, self.holders.get(&key)?.as_ref()?, &mut pairs);
        Some(pairs)
    }

    /// Says how the holder's type differs from the one that it has in `old`, given that their descriptions agree.
    pub(crate) fn change_from(&self, old: &Self, holder: Holder, name: &str) -> Option<String> {
        let pairs = self.pairs(old, holder, name)?;
        if let Some(paths) = self.namesake(old, &pairs) {
            let [was, is] = paths.map(|path| path.trim_start_matches("::"));
            return Some(format!(
                "was declared with `{was:.200}`, and now has `{is:.200}`, which is another type"
            ));
        }
        // The arguments of a map's alias may name its key's types too.
        let of_key = self.pairs(old, Holder::Key, name).filter(|_| holder == Holder::Value);
        let data_types = pairs.iter().chain(of_key.iter().flatten()).map(|[was, _]| last(was.path));
        let [was, is] = changed_name(&pairs, &data_types.collect())?;
        Some(format!(
            "was declared with `{was:.200}`, and now has {} (if it means the same, write the old name there, or the bare type)",
            if was == is { "that in another place".into() } else { format!("`{is:.200}`") }
        ))
    }

    /// Two types of one name, of which one has replaced the other. If either is in both releases, it has not merely moved.
    /// But a type that has moved, as to `mod v1`, may take copies of others with it.
    fn namesake<'a>(&self, old: &Self, pairs: &[[Label<'a>; 2]]) -> Option<[&'a str; 2]> {
        let is_in_both = |path: &str| old.types.get(path).is_some_and(|it| self.types.get(path) == Some(it));
        // A successor may be written just as the type that has made way for it, with other types behind the names.
        let is_unchanged = |path: &str| old.shapes.get(path) == self.shapes.get(path);
        let is_replaced = |&[was, is]: &[&str; 2]| {
            is_in_both(was) && (is_unchanged(was) || !self.tells_apart([was, is]))
                || is_in_both(is) && (is_unchanged(is) || !old.tells_apart([was, is]))
        };
        let changed = pairs.iter().map(|[was, is]| [was.path, is.path]).filter(|[was, is]| was != is);
        let (replaced, moved): (Vec<_>, Vec<_>) = changed.partition(is_replaced);
        let modules = |paths: [&'a str; 2]| paths.map(|path| path.rsplit_once("::").map(|it| it.0));
        let moves = BTreeSet::from_iter(moved.into_iter().map(modules));
        replaced.into_iter().find(|paths| !moves.contains(&modules(*paths)))
    }
}

fn last(path: &str) -> &str {
    path.rsplit("::").next().unwrap_or(path)
}

/// An alias that another has replaced, or that has left one place for another within one named member.
fn changed_name<'a>(pairs: &[[Label<'a>; 2]], data_types: &BTreeSet<&str>) -> Option<[&'a str; 2]> {
    let is_an_alias = |path| !data_types.contains(last(path));
    pairs.iter().find_map(|[old, new]| {
        let (mut dropped, mut added, mut hidden) = (BTreeSet::new(), BTreeSet::new(), None);
        // In this order, the positions of a name's arguments come straight after its own.
        for at in BTreeSet::from_iter(old.names.keys().chain(new.names.keys())) {
            if hidden.as_ref().is_some_and(|prefix: &String| at.starts_with(prefix)) {
                continue;
            }
            let ([was, is], member) = ([old, new].map(|it| it.names.get(at).copied()), at.split('.').next());
            if was.map(last) != is.map(last) {
                // A generic alias may put its arguments anywhere.
                hidden = Some(format!("{at}."));
            }
            match (was, is) {
                _ if !was.into_iter().chain(is).all(is_an_alias) => {}
                (Some(was), Some(is)) if was.rsplit("::").zip(is.rsplit("::")).any(|(was, is)| was != is) => {
                    return Some([was, is]);
                }
                (Some(was), None) => _ = dropped.insert((member, last(was))),
                (None, Some(is)) => _ = added.insert((member, last(is))),
                _ => {}
            }
        }
        dropped.intersection(&added).next().map(|(_, name)| [*name; 2])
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
