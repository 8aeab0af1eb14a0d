//! Finds the definitions that a conversion uses, directly or not, in the source of its crate and of libraries used by `path`.
//!
//! A conversion's own digest sees only its words. A cell that skips a release runs the conversion with a later release's constants
//! and functions, so those must not have changed either. Types are not inferred, so a method counts wherever its name and type both occur.

mod index;
mod words;

use std::collections::BTreeSet;

pub(crate) use self::index::Definitions;
use self::index::{Definition, Reach, Target};

impl Definitions {
    /// Each as `name:digest`. A digest stays the same when its definition, or one that it names, moves to another module.
    pub(crate) fn used_by(&self, crate_name: &str, conversion: &str) -> BTreeSet<String> {
        let is_it = |it: &Definition| {
            it.may_be_conversion
                && it.names.iter().any(|name| name == conversion)
                && self.crates.get(crate_name) == Some(&self.modules[it.module].root)
        };
        let roots = Vec::from_iter((0..self.all.len()).filter(|id| is_it(&self.all[*id])));
        let (mut reached, mut names, mut unread) = (BTreeSet::new(), BTreeSet::new(), roots.clone());
        while !unread.is_empty() {
            while let Some(id) = unread.pop() {
                if reached.insert(id) {
                    let Definition { module, words, .. } = &self.all[id];
                    names.extend(words.iter().map(String::as_str));
                    unread.extend(self.named_in(*module, words));
                }
            }
            unread.extend(
                (0..self.all.len())
                    .filter(|id| !reached.contains(id) && self.is_implied(&self.all[*id], &reached, &names)),
            );
        }
        reached
            .into_iter()
            .filter(|id| !roots.contains(id))
            .flat_map(|id| self.digests(&self.all[id]))
            .collect()
    }

    fn named_in(&self, module: usize, words: &[String]) -> Vec<usize> {
        let targets = words::paths(words).into_iter().flat_map(|path| self.resolve(module, &path));
        let definitions = |target| match target {
            Target::Definition(id) => vec![id],
            Target::Module(named) => (0..self.all.len()).filter(|id| self.all[*id].module == named).collect(),
        };
        targets.flat_map(definitions).collect()
    }

    /// Whether code that has reached those definitions, and has those names in it, may use this one with no path to it.
    fn is_implied(&self, member: &Definition, reached: &BTreeSet<usize>, names: &BTreeSet<&str>) -> bool {
        let Reach::Member { of_type, of_trait } = &member.reach else { return false };
        let [types, traits] = [of_type, of_trait].map(|words| self.named_in(member.module, words));
        let has_reached = |ids: &[usize]| ids.iter().any(|id| reached.contains(id));
        let is_named = member.names.iter().any(|name| names.contains(name.as_str()));
        // Operators, `into` and `?` call a trait's methods without naming them.
        let is_implicit = !of_trait.is_empty() && (has_reached(&types) || has_reached(&traits));
        is_implicit || is_named && (types.is_empty() || has_reached(&types))
    }

    fn digests<'a>(&'a self, definition: &'a Definition) -> impl Iterator<Item = String> + 'a {
        let is_module = |path: &[String]| {
            self.resolve(definition.module, path).iter().any(|it| matches!(it, Target::Module(_)))
        };
        let digest = move |(name, words): &(String, Vec<String>)| {
            let hash = blake3::hash(words::without_modules(words, is_module).join(" ").as_bytes());
            format!("{name}:{}", &hash.to_hex()[..8])
        };
        definition.meanings.iter().map(digest)
    }
}

#[cfg(test)]
mod tests;
