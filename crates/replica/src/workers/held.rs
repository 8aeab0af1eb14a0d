//! The versions of the state that the state worker keeps, by its reason for keeping each.

use std::collections::{BTreeMap, BTreeSet};

use tess_protocol::{Certificate, Height};
use tess_state::{State, Version};

/// A version with the certificate that proofs of it are sent under.
#[derive(Clone)]
pub(crate) struct CertifiedVersion {
    pub(crate) certificate: Certificate,
    pub(crate) version: Version,
}

impl CertifiedVersion {
    pub(crate) fn height(&self) -> Height {
        self.certificate.header.height
    }
}

/// A version is freed once it is in none of these, and no reader has a handle on it.
#[derive(Default)]
pub(super) struct HeldVersions {
    /// Those that may yet be certified, or have streams proven from them (rule `flow.versions`).
    pub(super) recent: BTreeMap<Height, Version>,
    /// The newest that is certified. Absent until the first certificate after the empty state.
    pub(super) certified: Option<CertifiedVersion>,
    /// Those that are offered to peers.
    pub(super) pinned: BTreeMap<Height, Version>,
    /// Rule `snapshot.leases`. Those that are no longer pinned, but that peers are still fetching.
    pub(super) leased: BTreeMap<Height, Version>,
}

impl HeldVersions {
    pub(super) fn certificate(&self) -> Option<Certificate> {
        self.certified.as_ref().map(|certified| certified.certificate)
    }

    /// Replaces the certified version, the pins and the leases. Heights that are not held are left out.
    pub(super) fn certify(
        &mut self,
        state: &State,
        certified: CertifiedVersion,
        pinned: &[Height],
        leased: &BTreeSet<Height>,
    ) {
        let find = |height: &Height| Some((*height, state.version(height.0).ok()?));
        // A version may pass from one to another, so all are found before any is dropped.
        let leased = leased.iter().filter(|height| !pinned.contains(height)).filter_map(find).collect();
        let pinned = pinned.iter().filter_map(find).collect();
        (self.certified, self.pinned, self.leased) = (Some(certified), pinned, leased);
    }

    /// Goes on from a state that was not reached by executing.
    pub(super) fn adopt(&mut self, certified: Option<CertifiedVersion>) {
        for versions in [&mut self.recent, &mut self.pinned, &mut self.leased] {
            versions.retain(|_, version| version.is_current());
        }
        let entry = certified.as_ref().map(|it| (it.height(), it.version.clone()));
        if self.pinned.is_empty() {
            self.pinned.extend(entry.clone());
        }
        self.recent.extend(entry);
        self.certified = certified;
    }

    /// Rule `proofs.paging`. The versions that are held only because clients are reading them.
    pub(super) fn of_readers(&self, state: &State) -> Vec<Version> {
        let is_own = |height: Height| {
            [&self.recent, &self.pinned, &self.leased].iter().any(|versions| versions.contains_key(&height))
                || self.certified.as_ref().is_some_and(|certified| certified.height() == height)
        };
        let others = state.versions().filter(|height| !is_own(Height(*height)));
        others.filter_map(|height| state.version(height).ok()).collect()
    }
}
