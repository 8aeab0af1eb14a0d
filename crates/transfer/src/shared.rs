//! What a tenant has on all of its subnets, which an import gives to those that the file lacks.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use tess_crypto::Hash;
use tess_protocol::catalog::Family;
use tess_protocol::import::{Part, Phase};
use tess_protocol::{PassPolicy, SubnetId};

use crate::export_file::{Export, Span};

/// Each item is as the file's first subnet that had it.
#[derive(Default)]
pub(crate) struct Shared {
    families: BTreeMap<String, Family>,
    /// The digests of the types that their first `init` took, for the families whose `init` has had others since.
    first_inits: BTreeMap<String, Part>,
    modules: BTreeMap<Hash, Span>,
    pub(crate) pass_policy: Option<PassPolicy>,
}

impl Shared {
    pub(crate) fn of(export: &Export) -> Result<Self> {
        let mut shared = Self::default();
        for contents in &export.index.subnets {
            for span in &contents.modules {
                shared.modules.entry(Hash::of(&export.module(*span)?)).or_insert(*span);
            }
            // Those rows are among the stores', in the last frames.
            let stores = contents.frames.iter().rev().filter(|it| it.phase == Phase::Contents);
            for parts in stores.map(|frame| export.parts(frame)) {
                let former = parts?.into_iter().filter(|it| matches!(it, Part::FormerMethod { .. }));
                if former.map(|part| shared.note(part)).count() == 0 {
                    break;
                }
            }
            for phase in [Phase::Cells, Phase::Opening] {
                export.parts_of(contents, phase)?.into_iter().for_each(|part| shared.note(part));
            }
        }
        Ok(shared)
    }

    fn note(&mut self, part: Part) {
        match part {
            Part::Family(name, family) => _ = self.families.entry(name).or_insert(family),
            Part::FormerMethod { number: 0, ref method, .. } => {
                self.first_inits.entry(method.clone()).or_insert(part);
            }
            Part::End(policy) => self.pass_policy = self.pass_policy.or(policy),
            _ => {}
        }
    }

    /// Every subnet that a family's lists name.
    pub(crate) fn homes(&self) -> BTreeSet<SubnetId> {
        self.families.values().flat_map(Family::lists).flatten().copied().collect()
    }

    /// The families that live on a subnet which the file lacks, and whose module no other subnet had.
    pub(crate) fn without_module(&self, subnet: SubnetId) -> impl Iterator<Item = &String> {
        let lacking = self.living_on(subnet).filter(|(_, family)| !self.modules.contains_key(&family.module));
        lacking.map(|(name, _)| name)
    }

    pub(crate) fn modules_for(&self, subnet: SubnetId) -> impl Iterator<Item = Span> {
        self.living_on(subnet).filter_map(|(_, family)| self.modules.get(&family.module).copied())
    }

    /// All that such a subnet gets before its last part. An import counts its parts, so their order must not change.
    pub(crate) fn parts_for(&self, subnet: SubnetId) -> Vec<Part> {
        let part = |(name, family): (&String, &Family)| Part::Family(name.clone(), family.clone());
        let mut parts = Vec::from_iter(self.families.iter().filter(|(_, it)| !it.lives_on(subnet)).map(part));
        for (name, family) in self.living_on(subnet).filter(|(_, it)| self.modules.contains_key(&it.module)) {
            parts.extend(self.first_inits.get(name).cloned().into_iter().chain([part((name, family))]));
        }
        parts
    }

    fn living_on(&self, subnet: SubnetId) -> impl Iterator<Item = (&String, &Family)> {
        self.families.iter().filter(move |(_, family)| family.lives_on(subnet))
    }
}
