//! The versions of the state that the state worker keeps for itself.
//!
//! **`state.old`.** An old state is kept for as long as a pin, a lease or a retained height has a handle on
//! it. None goes early for want of memory, unless the disk has no room for it either. After a checkpoint, if unsaved nodes take a quarter of what the
//! index leaves of the memory budget, all old states but the newest are spilled. Once they take three
//! quarters, that one is spilled too, and a checkpoint is due for their sake.
//!
//! On the disk, the records that only old states keep have a budget: twice the checkpoint's, and 256 MiB or
//! four memory budgets, whichever is less. On a small disk it is lower (`disk.space`).

use std::collections::BTreeMap;

use tess_protocol::{Certificate, Height};
use tess_state::{State, Version, VersionTable};

/// A version with the certificate that proofs of it are sent under.
#[derive(Clone)]
pub(crate) struct CertifiedVersion {
    pub(crate) certificate: Certificate,
    pub(crate) version: Version,
}

impl CertifiedVersion {
    /// The version that a certificate is of, if anything still holds it.
    pub(crate) fn find(versions: &VersionTable, certificate: Certificate) -> Option<Self> {
        let version = versions.get(certificate.header.height.0).ok()?;
        (version.root() == certificate.header.root).then_some(Self { certificate, version })
    }

    pub(crate) fn height(&self) -> Height {
        self.certificate.header.height
    }
}

/// A version is freed once it is in none of these, and nothing else has a handle on it.
#[derive(Default)]
pub(super) struct HeldVersions {
    /// Those that may yet be certified, or have streams proven from them (rule `flow.versions`).
    pub(super) recent: BTreeMap<Height, Version>,
    /// The newest that is certified. Absent until the first certificate after the empty state.
    pub(super) certified: Option<CertifiedVersion>,
    /// Rule `disk.space`. While the disk is short, the earlier certified ones that are unsaved, oldest first. It may have room only for
    /// the changes of one at a time.
    pub(super) passed: Vec<CertifiedVersion>,
}

impl HeldVersions {
    pub(super) fn certificate(&self) -> Option<Certificate> {
        self.certified.as_ref().map(|certified| certified.certificate)
    }

    /// Goes on from a state that was not reached by executing.
    pub(super) fn adopt(&mut self, certified: Option<CertifiedVersion>) {
        self.recent.retain(|_, version| version.is_current());
        self.recent.extend(certified.as_ref().map(|it| (it.height(), it.version.clone())));
        (self.certified, self.passed) = (certified, Vec::new());
    }

    /// Rule `state.old`. The versions that only others hold, for peers or for clients, and that should be written so that they can be evicted.
    ///
    /// The newest of them is usually the pin, which is soon replaced. So it is left out unless memory is short.
    pub(super) fn old_to_spill(&self, state: &mut State) -> Vec<Version> {
        let is_own = |height: Height| {
            self.recent.contains_key(&height)
                || self.certified.as_ref().is_some_and(|it| it.height() == height)
        };
        let mut others = Vec::from_iter(state.versions().filter(|height| !is_own(Height(*height))));
        others.pop_if(|_| !state.is_short_of_memory());
        others.into_iter().filter_map(|height| state.version(height).ok()).collect()
    }
}
