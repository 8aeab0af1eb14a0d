//! Reads `tess.declared`, in which a module says which `#[data]` types and aliases its stored bytes have.

use std::collections::{BTreeMap, BTreeSet};

use serde::Deserialize;

use crate::Type;
use crate::schema::map_item;

/// Two releases are compared name by name at each position, so this bounds the work for a byte of their text.
const NAMES_AT_A_POSITION_MAX: usize = 16;
/// The member of a value's declaration that has the type of the whole item, if that is an alias.
const WHOLE_ITEM: &str = "1";

/// A line of `tess.declared`. Each declaration in its type is a struct of one field, whose name is a label.
#[derive(Deserialize)]
pub(crate) struct Line {
    kind: String,
    name: String,
    #[serde(default)]
    module: String,
    #[serde(default)]
    to: String,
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

/// Paths in the cell's own crate begin with `::`, and those in a library with its name.
#[derive(Debug, Default)]
pub(crate) struct Declarations {
    pub(crate) holders: BTreeMap<(Holder, String), Names>,
    /// Of all `#[data]` types and aliases, stored or not.
    pub(crate) paths: BTreeSet<String>,
    /// The last names that several of those have.
    pub(crate) namesakes: BTreeSet<String>,
    /// The two paths of each `moved!`.
    pub(crate) moves: BTreeSet<(String, String)>,
}

/// A hash of the way from a holder to a part of its type. It is the same in two releases whose descriptions agree.
pub(crate) type Place = u64;

/// The names in one field, parameter or tuple, by their positions in it.
pub(crate) type Member = BTreeMap<String, BTreeSet<Name>>;

/// All that the declarations of one holder name.
#[derive(Debug, Default)]
pub(crate) struct Names {
    /// The paths of the `#[data]` types.
    pub(crate) types: BTreeMap<Place, BTreeSet<String>>,
    pub(crate) members: BTreeMap<Place, Member>,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Name {
    /// The path of a `#[data]` alias, or of a type that is described by hand.
    Marked(String),
    /// An alias as it is written. Nothing says what it stands for.
    Unmarked(String),
    /// A `#[data]` type as it is written.
    Data(String),
    /// A generic type's parameter, by its index.
    Parameter(String),
}

impl Declarations {
    pub(crate) fn new(lines: Vec<Line>) -> Self {
        let (mut all, mut last_names) = (Self::default(), BTreeSet::new());
        let mut holders = BTreeMap::<_, Vec<Type>>::new();
        for Line { kind, name, module, to, declared } in lines {
            let (key, declared) = match (kind.as_str(), declared) {
                ("moved", _) => {
                    all.moves.insert((name, to));
                    continue;
                }
                ("keyless", _) => continue,
                (_, None) => {
                    if all.paths.insert(format!("{module}::{name}")) {
                        all.namesakes.extend(last_names.replace(name));
                    }
                    continue;
                }
                ("timer", Some(declared)) => ((Holder::Timer, name), declared),
                ("answer", Some(declared)) => ((Holder::Answer, name), declared),
                ("key", Some(declared)) => ((Holder::Key, map_item(&name)), declared),
                ("map", Some(declared)) => ((Holder::Value, map_item(&name)), declared),
                (_, Some(declared)) => ((Holder::Value, name), declared),
            };
            holders.entry(key).or_default().push(declared);
        }
        // Several constants may declare one item.
        for (key, declarations) in holders {
            let (mut names, mut last_names) = (Names::default(), BTreeSet::new());
            declarations.iter().for_each(|it| add_last_names(it, &mut last_names));
            declarations.iter().for_each(|it| names.add(it, 0, &last_names));
            // The arguments of a map's alias may be its key. Keys sort first, so that has been read.
            let whole = names.members.get(&step(step(0, ""), WHOLE_ITEM)).filter(|_| key.0 == Holder::Value);
            if let Some((whole, of_key)) = whole.zip(all.holders.get_mut(&(Holder::Key, key.1.clone()))) {
                of_key.members.insert(step(step(0, ""), WHOLE_ITEM), whole.clone());
            }
            all.holders.insert(key, names);
        }
        all
    }
}

impl Names {
    /// A name that is written plainly is an alias, unless it is one of `data_types`.
    fn add(&mut self, kind: &Type, mut place: Place, data_types: &BTreeSet<&str>) {
        let Some((path, words, inner)) = label(kind) else {
            for (index, member) in members(kind).into_iter().enumerate() {
                self.add(member, step(place, &index.to_string()), data_types);
            }
            return;
        };
        if words == "by-hand" {
            // Its name is in no other section, so like an alias it may come and go.
            self.add_name(step(place, words), "", Name::Marked(path.into()));
            return self.add(inner, place, data_types);
        }
        place = step(place, last(path));
        if !last(path).is_empty() {
            let paths = self.types.entry(place).or_default();
            match paths.len() < NAMES_AT_A_POSITION_MAX {
                true => _ = paths.insert(path.into()),
                false => self.add_name(place, "", Name::Unmarked(path.into())),
            }
        }
        for word in words.split(' ') {
            let (position, rest) = word.split_at(word.find(['=', '?', '@', '<']).unwrap_or(word.len()));
            let name = match rest.split_at_checked(1) {
                Some(("=", written)) if data_types.contains(last(written)) => Name::Data(written.into()),
                Some(("=" | "?", written)) => Name::Unmarked(written.into()),
                Some(("@", path)) => Name::Marked(path.into()),
                Some((_, index)) => Name::Parameter(index.into()),
                None => continue,
            };
            self.add_name(step(place, position.split('.').next().unwrap_or(position)), position, name);
        }
        self.add(inner, place, data_types);
    }

    fn add_name(&mut self, member: Place, position: &str, name: Name) {
        let names = self.members.entry(member).or_default().entry(position.into()).or_default();
        names.insert(match names.len() < NAMES_AT_A_POSITION_MAX {
            true => name,
            false => Name::Unmarked("...".into()),
        });
    }

    pub(crate) fn at(&self, member: Place, position: &str) -> impl Iterator<Item = &Name> {
        self.members.get(&member).and_then(|it| it.get(position)).into_iter().flatten()
    }

    /// Each with its member and its position.
    pub(crate) fn all(&self) -> impl Iterator<Item = (Place, &str, &Name)> {
        let positions = self.members.iter().flat_map(|(member, it)| it.iter().map(move |it| (member, it)));
        positions.flat_map(|(member, (at, names))| names.iter().map(|name| (*member, at.as_str(), name)))
    }
}

impl Name {
    pub(crate) fn text(&self) -> &str {
        let (Self::Marked(text) | Self::Unmarked(text) | Self::Data(text) | Self::Parameter(text)) = self;
        text
    }

    pub(crate) fn is_an_alias(&self) -> bool {
        matches!(self, Self::Marked(_) | Self::Unmarked(_))
    }
}

/// The path and the other words of a declaration's label, and its shape. An item or a handler has the path `::`.
fn label(kind: &Type) -> Option<(&str, &str, &Type)> {
    let Type::Struct(fields) = kind else { return None };
    let [(label, inner)] = &fields[..] else { return None };
    let (path, words) = label.split_once(' ').unwrap_or((label, ""));
    path.contains("::").then_some((path, words, inner))
}

fn add_last_names<'a>(kind: &'a Type, names: &mut BTreeSet<&'a str>) {
    names.extend(label(kind).map(|(path, ..)| last(path)));
    members(kind).into_iter().for_each(|member| add_last_names(member, names));
}

pub(crate) fn last(path: &str) -> &str {
    path.rsplit("::").next().unwrap_or(path)
}

/// FNV-1a.
fn step(place: Place, word: &str) -> Place {
    word.bytes().chain(*b"/").fold(place, |hash, byte| (hash ^ u64::from(byte)).wrapping_mul(0x100_0000_01b3))
}

fn members(kind: &Type) -> Vec<&Type> {
    match kind {
        Type::Option(inner) | Type::List(inner) | Type::Array(inner, _) => vec![inner],
        Type::Tuple(members) => members.iter().collect(),
        Type::Struct(members) | Type::Enum(members) => members.iter().map(|(_, kind)| kind).collect(),
        _ => Vec::new(),
    }
}
