//! Sees that a module calls each library's conversions, even where several crates have written the same one.
//!
//! The same words give the same digest, though in each crate they convert that crate's own items. Replicas know only the digests.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use tess_build::{Conversion, Library};
use tess_interface::{Schema, SourceDigests};

pub(crate) fn check(schema: &Schema, libraries: &[Library]) -> Result<()> {
    for library in libraries {
        // How many libraries had the conversion before, and the place of its last caller.
        let mut before = (0, None);
        for Conversion { name, digests, .. } in library.conversions.iter().filter(|it| it.is_required) {
            let digests = SourceDigests::from(digests.clone());
            let has_it = |it: &&Library| {
                it.conversions.iter().any(|it| it.is_required && it.digests.starts_with(digests.own()))
            };
            let owners =
                BTreeSet::from_iter(libraries.iter().filter(has_it).map(|it| format!("`{}`", it.name)));
            let names_it =
                |caller: &SourceDigests| caller.all().skip(1).any(|it| digests.all().any(|of| of == it));
            let callers = Vec::from_iter((0..).zip(schema.history()).filter(|(_, (_, it))| names_it(it)));
            let (count, last) = (owners.len(), callers.last().map(|(place, _)| *place));
            ensure!(
                callers.len() >= count,
                "more than one crate has the conversion `{name}` in the same words, each for its own items. \
                 This module needs a separate conversion that calls it for each of {}, with `same_as = \"{}\"` in its attribute. \
                 It has {}",
                Vec::from_iter(owners).join(", "),
                digests.own(),
                callers.len()
            );
            ensure!(
                count == 1 || before.0 != count || before.1 <= last,
                "this module calls a library's conversion `{name}` before the one that it comes after"
            );
            before = (count, last);
        }
    }
    Ok(())
}
