//! Tells apart stored types that have one description (rule `types.upgrade`). See journal/type-identity.md.
//!
//! 1. A `#[data]` type or alias is its path, unless `moved!` says that it has another.
//! 2. A field, parameter or tuple may gain aliases or lose some, but not both in one upgrade.
//! 3. Where a module does not say what its aliases stand for, `replaces!` must vouch that they mean what the other's do.

use std::collections::{BTreeMap, BTreeSet};

use crate::declared::{Declarations, Holder, Member, Name, Names, Place, last};

/// So that a refusal's advice fits in an outcome.
const LISTED_MAX: usize = 8;

/// Compares the declarations of two releases.
pub(crate) struct Identities<'a> {
    old: &'a Declarations,
    new: &'a Declarations,
    /// Each pair is one type's path in the old release and in the new.
    moves: BTreeSet<(&'a str, &'a str)>,
    /// Where the type has gone that had this path, which any other type now only has the name of.
    vacated: BTreeMap<&'a str, &'a str>,
    /// The `replaces!` that the new source lacks. It is `None` if either module vouches for the other.
    lacked_vouch: Option<String>,
}

/// How a holder's type differs, and how to declare that it means the same.
pub(crate) struct Change {
    what: String,
    advice: Option<String>,
}

impl Change {
    pub(crate) fn of_description(what: String) -> Self {
        Self { what, advice: None }
    }

    /// `mend` is what to do about a real change.
    pub(crate) fn explain(&self, holder: &str, but: &str, mend: &str) -> String {
        match &self.advice {
            Some(advice) => {
                format!("{holder} {}{but}.\n{advice}\nIf its meaning has changed:\n{mend}", self.what)
            }
            None => format!("{holder} {}{but}.\n{mend}", self.what),
        }
    }
}

impl<'a> Identities<'a> {
    pub(crate) fn new(old: &'a Declarations, new: &'a Declarations, lacked_vouch: Option<String>) -> Self {
        let (mut moves, mut vacated) = (BTreeSet::new(), BTreeMap::new());
        for line @ (from, to) in &new.moves {
            let has_arrived = new.paths.contains(to) && !old.paths.contains(to);
            // A line stays in the source, but says nothing of a release that had it already.
            let is_new = !old.moves.contains(line);
            if has_arrived || is_new {
                moves.insert((from.as_str(), to.as_str()));
            }
            // The type may since have moved again or been deleted, and the cell may have skipped the release between.
            let has_left =
                is_new && !old.paths.contains(to) && !new.moves.contains(&(to.clone(), from.clone()));
            if has_arrived || has_left {
                vacated.insert(from.as_str(), to.as_str());
            }
        }
        // A rollback undoes a move. If a successor has taken the old path, only a vouch tells a rollback from a change to that.
        for (from, to) in old.moves.difference(&new.moves) {
            if !new.paths.contains(to) && (!old.paths.contains(from) || lacked_vouch.is_none()) {
                moves.insert((to, from));
            }
        }
        Self { old, new, moves, vacated, lacked_vouch }
    }

    /// The holder's descriptions must agree. An SDK before version 14 has no declarations.
    pub(crate) fn change(&self, holder: Holder, name: &str) -> Option<Change> {
        let key = (holder, name.into());
        let (old, new) = (self.old.holders.get(&key), self.new.holders.get(&key));
        let contradiction =
            old.zip(new).and_then(|(old, new)| self.of_types(old, new).or_else(|| self.of_aliases(old, new)));
        contradiction.or_else(|| self.of_unknown_meanings(old, new))
    }

    fn is_same(&self, was: &str, is: &str) -> bool {
        self.moves.contains(&(was, is)) || was == is && !self.vacated.contains_key(was)
    }

    fn of_types(&self, old: &Names, new: &Names) -> Option<Change> {
        let mut replaced = BTreeSet::new();
        for (were, are) in new.types.iter().filter_map(|(place, are)| Some((old.types.get(place)?, are))) {
            let others = are.iter().filter(|is| !were.iter().any(|was| self.is_same(was, is)));
            replaced.extend(others.filter_map(|is| Some((were.first()?.as_str(), is.as_str()))));
        }
        let (was, is) = replaced.iter().find(|(was, is)| was == is).or(replaced.first())?;
        let what = match self.vacated.get(was).filter(|_| was == is) {
            Some(to) => {
                format!("`{}`, which has moved to `{}`, and now has its successor", shown(was), shown(to))
            }
            None => format!("`{}`, and now has `{}`, which is another type", shown(was), shown(is)),
        };
        let advice = self.lacked_moves(&replaced).map(|lines| format!("If it has only moved, add:{lines}"));
        Some(Change { what: format!("was declared with {what}"), advice })
    }

    fn of_aliases(&self, old: &Names, new: &Names) -> Option<Change> {
        // Without aliases, the parameters of a generic type differ only as their descriptions do.
        if ![old, new].iter().all(|it| it.all().any(|(.., name)| name.is_an_alias())) {
            return None;
        }
        new.members.iter().find_map(|(member, are)| {
            let were = old.members.get(member)?;
            let lost = unmatched(were, are, |was, is| self.is_same_name(was, is))?;
            let gained = unmatched(are, were, |is, was| self.is_same_name(was, is))?;
            let ((_, was), (_, is)) = lost.first().zip(gained.first())?;
            let what = match (was, is, self.vacated.get(was.text())) {
                (Name::Parameter(_), ..) | (_, Name::Parameter(_), _) => "a type parameter that has changed places".into(),
                (.., Some(to)) => format!("`{}`, which has moved to `{}`", shown(was.text()), shown(to)),
                _ if self.is_same_name(was, is) => format!("`{}`, and now has that in another place", shown(was.text())),
                _ => format!("`{}`, and now has `{}`", shown(was.text()), shown(is.text())),
            };
            let renamed = lost.iter().zip(&gained).map(|pair| match pair {
                ((at, was), (now_at, Name::Marked(is))) if at == now_at && was.is_an_alias() => Some((was.text(), &**is)),
                _ => None,
            });
            let advice = match renamed.collect::<Option<_>>().and_then(|pairs| self.lacked_moves(&pairs)) {
                Some(lines) => format!("If the alias has only been moved or renamed, add:{lines}"),
                None => "If it means the same, write it as it was, or first deploy a release that has the bare type there.".into(),
            };
            Some(Change { what: format!("was declared with {what}"), advice: Some(advice) })
        })
    }

    fn is_same_name(&self, was: &Name, is: &Name) -> bool {
        let (old, new) = (was.text(), is.text());
        match (was, is) {
            (Name::Parameter(_), _) | (_, Name::Parameter(_)) => was == is,
            (Name::Marked(_), Name::Marked(_)) => self.is_same(old, new),
            // A written path is the end of a real one.
            _ => {
                self.moves.contains(&(old, new)) || old.rsplit(':').zip(new.rsplit(':')).all(|(a, b)| a == b)
            }
        }
    }

    /// The lines that would declare these moves, unless one of them could not.
    fn lacked_moves(&self, pairs: &BTreeSet<(&str, &str)>) -> Option<String> {
        let line = |&(was, is): &(&str, &str)| {
            let would_help = was != is && !self.new.moves.contains(&(was.into(), is.into()));
            would_help.then(|| format!("\n  tess_cell::moved!({} => {});", in_source(was), in_source(is)))
        };
        let lines: Option<Vec<_>> = pairs.iter().map(line).collect();
        Some(lines?.into_iter().take(LISTED_MAX).collect())
    }

    fn of_unknown_meanings(&self, old: Option<&Names>, new: Option<&Names>) -> Option<Change> {
        let vouch = format!("If the stored data means what it did, add:\n  {}", self.lacked_vouch.as_ref()?);
        let Some(new) = new else {
            let what = format!(
                "has {}, but the new module does not say what it has there",
                doubtful(old?, self.old)?
            );
            return Some(Change { what, advice: Some("Build it again with the present SDK.".into()) });
        };
        let unmarked = listed(new, |_, _, name| matches!(name, Name::Unmarked(_)));
        let marking = unmarked.as_ref().map(|names| {
            format!(
                "So that upgrades can check them, write this line above every `type` that is named {names}, in libraries too:\n  \
                 #[tess_cell::data]\n\
                 It also goes above an `impl Describe`. Write out an alias that is generic, is a whole item, or comes from `use .. as`."
            )
        });
        let what = if let Some(old) = old {
            listed(new, |_, _, name| name.is_an_alias())?;
            // An SDK before version 16 gives no sign of an alias that has the name of a `#[data]` type.
            let before = listed(old, |member, at, was| match was {
                Name::Data(was) => {
                    new.at(member, at).any(|is| is.is_an_alias() && last(is.text()) == last(was))
                }
                _ => matches!(was, Name::Unmarked(_)),
            });
            let Some(before) = before else {
                listed(old, |_, _, name| name.is_an_alias())?;
                let what = format!("has {}, and the new module does not say what that stands for", unmarked?);
                return Some(Change { what, advice: marking });
            };
            format!("has {before}, and the cell's module does not say what that stands for")
        } else {
            format!("has {}, but the cell's module does not say what it had there", doubtful(new, self.new)?)
        };
        Some(Change { what, advice: Some(Vec::from_iter(marking.into_iter().chain([vouch])).join("\n")) })
    }
}

/// The aliases and parameters of a member that the other release lacks at their positions. It is `None` if one of them is an alias
/// with arguments, which may put those anywhere.
fn unmatched<'a>(
    ours: &'a Member,
    theirs: &Member,
    is_same: impl Fn(&Name, &Name) -> bool,
) -> Option<Vec<(&'a str, &'a Name)>> {
    let mut found = Vec::new();
    for (at, names) in ours {
        let is_matched = |name: &Name| theirs.get(at).into_iter().flatten().any(|other| is_same(name, other));
        for name in names.iter().filter(|name| !matches!(name, Name::Data(_)) && !is_matched(name)) {
            let arguments = format!("{at}.");
            let has_arguments =
                ours.range(arguments.clone()..).next().is_some_and(|it| it.0.starts_with(&arguments));
            if has_arguments && matches!(name, Name::Unmarked(_)) {
                return None;
            }
            found.push((at.as_str(), name));
        }
    }
    Some(found)
}

/// What a module without declarations may have had something else for: the aliases, and the types that have namesakes.
fn doubtful(names: &Names, all: &Declarations) -> Option<String> {
    let namesakes = names.types.values().flatten().filter(|path| all.namesakes.contains(last(path)));
    let aliases = names.all().filter(|(.., name)| name.is_an_alias()).map(|(.., name)| name.text());
    list(aliases.chain(namesakes.map(String::as_str)))
}

fn listed(names: &Names, is_wanted: impl Fn(Place, &str, &Name) -> bool) -> Option<String> {
    list(names.all().filter(|(member, at, name)| is_wanted(*member, at, name)).map(|(.., name)| name.text()))
}

/// It is `None` if there are no paths.
fn list<'a>(paths: impl Iterator<Item = &'a str>) -> Option<String> {
    let paths = BTreeSet::from_iter(paths).into_iter().take(LISTED_MAX);
    Some(Vec::from_iter(paths.map(|path| format!("`{}`", shown(path)))).join(", "))
        .filter(|it| !it.is_empty())
}

fn shown(path: &str) -> String {
    format!("{:.100}", path.trim_start_matches("::"))
}

fn in_source(path: &str) -> String {
    format!("{}{path:.200}", if path.starts_with("::") { "crate" } else { "" })
}
