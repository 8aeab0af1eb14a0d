//! Which conversions are the same, and whether a module keeps all that an earlier release had.

use serde::Deserialize;

use crate::Schema;

/// Digests of a conversion's source: its own, and then those that it names with `same_as`. Another SDK may give none.
#[derive(Debug, Default, Deserialize)]
#[serde(from = "String")]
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

    pub(crate) fn all(&self) -> impl Iterator<Item = &str> {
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

    /// Fails unless its history begins with that one. The error names a conversion, and goes on to say what to do.
    pub fn check_continues<'a>(
        &self,
        earlier: impl IntoIterator<Item = (&'a str, &'a SourceDigests)>,
    ) -> Result<(), String> {
        let mut kept = self.history();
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
}
