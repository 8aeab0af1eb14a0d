//! Which conversions are the same, and whether a module keeps all that an earlier release had.

use std::collections::{BTreeMap, BTreeSet};

use serde::Deserialize;

use crate::Schema;

/// Digests of a conversion's source: its own, and then those that it names with `same_as`. Another SDK may give none.
#[derive(Debug, Default, Deserialize)]
#[serde(from = "String")]
#[derive(Clone)]
pub struct SourceDigests(Vec<String>);

impl From<String> for SourceDigests {
    fn from(text: String) -> Self {
        Self(text.split_ascii_whitespace().map(Into::into).collect())
    }
}

impl SourceDigests {
    /// It is empty if there is none.
    pub fn own(&self) -> &str {
        self.0.first().map_or("", String::as_str)
    }

    pub fn all(&self) -> impl Iterator<Item = &str> {
        self.0.iter().map(String::as_str)
    }

    /// Either may name the other, so that a release which only rewords a conversion can be rolled back.
    fn matches(&self, other: &Self) -> bool {
        let names = |it: &Self, other: &Self| it.all().any(|digest| digest == other.own());
        self.0.is_empty() || names(self, other) || names(other, self)
    }
}

impl Schema {
    /// The names and digests of its conversions, oldest first.
    pub fn history(&self) -> impl Iterator<Item = (&str, &SourceDigests)> {
        self.conversions.iter().map(|it| (it.name.as_str(), &it.digests))
    }

    /// Fails unless it has a conversion for each of its libraries', in their order. Each is given with the name of the one before it.
    pub(crate) fn check_required(
        &self,
        required: &[(String, Option<String>, SourceDigests)],
    ) -> Result<(), String> {
        let mut places = BTreeMap::new();
        for (place, conversion) in self.conversions.iter().enumerate().rev() {
            places.extend(conversion.digests.all().map(|digest| (digest, place)));
        }
        let place_of = |digests: &SourceDigests| digests.all().filter_map(|it| places.get(it)).min();
        let missing = Vec::from_iter(required.iter().filter(|(.., digests)| place_of(digests).is_none()));
        let names = BTreeSet::from_iter(missing.iter().map(|(name, ..)| name));
        let oldest =
            missing.iter().min_by_key(|(_, after, _)| after.as_ref().is_some_and(|it| names.contains(it)));
        if let Some((name, _, digests)) = oldest {
            return Err(format!(
                "a library has the conversion `{name}`, and this module uses its items. Add a conversion that calls it, with \
                 `same_as = \"{}\"` in its attribute. If one calls it already, add only that, and only if the library's code still does \
                 the same. If it does not, the library must put its old code back. If it is only the crate of a cell that this one calls, \
                 leave your conversion empty",
                digests.own()
            ));
        }
        // Two libraries may use one name, so the earliest of that name stands for all.
        let mut earliest = BTreeMap::new();
        for (name, _, digests) in required {
            earliest
                .entry(name)
                .and_modify(|it| *it = place_of(digests).min(*it))
                .or_insert(place_of(digests));
        }
        required.iter().try_for_each(|(name, after, digests)| match after {
            Some(after) if earliest.get(after).is_some_and(|before| *before > place_of(digests)) => Err(format!(
                "a library's conversion `{name}` comes after its `{after}`, but this module calls them in the other order"
            )),
            _ => Ok(()),
        })
    }
}

/// Fails unless the history `now` begins with the `earlier` one. The error names a conversion, and goes on to say what to do.
pub fn check_continues<'a>(
    now: impl IntoIterator<Item = (&'a str, &'a SourceDigests)>,
    earlier: impl IntoIterator<Item = (&'a str, &'a SourceDigests)>,
) -> Result<(), String> {
    let mut kept = now.into_iter();
    earlier.into_iter().try_for_each(|(name, digests)| match kept.next().filter(|it| it.0 == name) {
        Some((_, now)) if digests.matches(now) => Ok(()),
        Some(_) => Err(format!(
            "the conversion `{name}`, whose code is different in the new module.\n\
             Put its code back, and give new work a new conversion after it. If it still does the same, add \
             `same_as = \"{}\"` to its attribute",
            digests.own()
        )),
        None => Err(format!(
            "the conversion `{name}`, which the new module lacks, or has in another place.\n\
             Keep every conversion in the source, in the same order. To undo one, add another after it"
        )),
    })
}
