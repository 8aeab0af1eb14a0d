//! The working copy and the frozen versions.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use tess_crypto::Hash;

use crate::arena::Arena;
use crate::foresight::Foresight;
use crate::position::Position;
use crate::snapshot::Drafts;
use crate::store::Store;
use crate::trie::{Root, Trie};
use crate::version::Handles;
use crate::{Entry, Error, KEY_BYTES_MAX, VALUE_BYTES_MAX, Version, VersionNumber};

/// How much a scan reads before nodes may be evicted again.
const WALK_BYTES_MAX: usize = 1 << 20;

/// All the tries of one [`crate::State`], which share their nodes. One thread at a time has it.
#[derive(Default)]
pub(crate) struct Forest {
    pub(crate) trie: Trie,
    pub(crate) working: Root,
    pub(crate) frozen: BTreeMap<VersionNumber, Root>,
    pub(crate) drafts: Drafts,
    /// What is left of a damaged checkpoint, until the next is begun. Its unreadable nodes are missing.
    pub(crate) salvaged: Root,
    pub(crate) store: Option<Store>,
    pub(crate) foresight: Foresight,
    pub(crate) handles: Handles,
    failure: Option<Error>,
}

impl Forest {
    pub(crate) fn get(&mut self, root: Root, key: &[u8]) -> Option<&[u8]> {
        let root = root?;
        let leaf = self.attempt(|trie, _| trie.descend(root, key)).ok()?;
        self.trie.nodes.leaf(leaf).get(key)
    }

    pub(crate) fn next(&mut self, from: &[u8], end: &[u8]) -> Option<Entry<'_>> {
        let leaf = self.attempt(|trie, root| trie.first_leaf(*root, (from, end))).ok()??;
        self.trie.nodes.leaf(leaf).entries().find(|(key, _)| *key >= from)
    }

    pub(crate) fn scan(&mut self, from: &[u8], end: &[u8], mut visit: impl FnMut(&[u8], &[u8]) -> bool) {
        let Some(root) = self.working else { return };
        // Nothing is evicted during a walk, so a long scan is made of short ones.
        let mut rest = Some(from.to_vec());
        while let Some(from) = rest.take() {
            let mut bytes = 0;
            let visit = |nodes: &mut Arena, leaf| {
                for (key, value) in
                    nodes.leaf(leaf).entries().filter(|(key, _)| (&from[..]..end).contains(key))
                {
                    if bytes > WALK_BYTES_MAX {
                        rest = Some(key.to_vec());
                    }
                    if rest.is_some() || !visit(key, value) {
                        return ControlFlow::Break(());
                    }
                    bytes += key.len() + value.len();
                }
                ControlFlow::Continue(())
            };
            _ = self.attempt(|trie, _| trie.walk(root, (&from, end), |_, _, _| {}, visit));
        }
    }

    pub(crate) fn put(&mut self, key: &[u8], value: &[u8]) {
        _ = self.attempt(|trie, root| {
            if key.len() > KEY_BYTES_MAX || value.len() > VALUE_BYTES_MAX {
                return Err(Error::TooLarge { key: key.len(), value: value.len() });
            }
            trie.put(root, (key, value))
        });
    }

    pub(crate) fn delete(&mut self, key: &[u8]) {
        _ = self.attempt(|trie, root| trie.delete_in_leaf(root, (key, &[key, &[0]].concat())));
    }

    pub(crate) fn delete_range(&mut self, start: &[u8], end: &[u8]) {
        _ = self.attempt(|trie, root| trie.delete_range(root, (start, end)));
    }

    pub(crate) fn commit(&mut self, version: VersionNumber) -> Result<(), Error> {
        if let Some(newest) = self.versions().next_back().filter(|newest| *newest >= version) {
            return Err(Error::OutOfOrder { version, newest });
        }
        self.attempt(|trie, root| Ok(trie.seal(*root)))?;
        self.frozen.insert(version, self.trie.hold(self.working));
        Ok(())
    }

    pub(crate) fn roll_back(&mut self, version: &Version) -> Result<(), Error> {
        let root = self.trie.hold(self.frozen_root(version)?);
        let working = std::mem::replace(&mut self.working, root);
        for later in self.frozen.split_off(&(version.height() + 1)).into_values().chain([working]) {
            self.trie.release(later);
        }
        Ok(())
    }

    pub(crate) fn versions(&self) -> impl DoubleEndedIterator<Item = VersionNumber> {
        self.frozen.keys().copied()
    }

    pub(crate) fn covering_hash(
        &mut self,
        root: Root,
        (start, end): (&[u8], &[u8]),
    ) -> Result<(Hash, usize), Error> {
        let Some(mut id) = root else { return Ok((self.trie.hash(None), 0)) };
        let parting = Position::parting(start, end);
        self.attempt(|trie, _| {
            let mut depth = 0;
            // Before its two ends part, every key of the range goes the way of `start`.
            while let Some(branch) =
                trie.open(id)?.filter(|it| parting.is_none_or(|parting| it.position < parting))
            {
                (id, depth) = (branch.children[branch.position.side(start)], depth + 1);
            }
            Ok((trie.hash(Some(id)), depth))
        })
    }

    pub(crate) fn is_short_of_memory(&self) -> bool {
        self.trie.nodes.unsaved_bytes > self.trie.nodes.budget_bytes / 4 * 3
    }

    pub(crate) fn records_read(&self) -> u64 {
        self.trie.records_read
    }

    pub(crate) fn health(&self) -> Result<(), Error> {
        self.failure.clone().map_or(Ok(()), Err)
    }

    pub(crate) fn resident_bytes(&self) -> usize {
        self.trie.nodes.resident_bytes
    }

    /// Makes `root` the working copy and the newest version.
    pub(crate) fn start_over_from(&mut self, version: VersionNumber, root: Root) {
        let mut frozen = BTreeMap::from([(version, self.trie.hold(root))]);
        frozen.extend(self.frozen.extract_if(..version, |_, _| true));
        let working = std::mem::replace(&mut self.working, self.trie.hold(root));
        for old in std::mem::replace(&mut self.frozen, frozen).into_values().chain([working]) {
            self.trie.release(old);
        }
        if let Some(store) = &mut self.store {
            store.floor = version;
        }
        self.close_retired_segments();
    }

    pub(crate) fn close_retired_segments(&mut self) {
        let oldest = self.versions().next().unwrap_or(VersionNumber::MAX);
        self.trie.segments.close_retired(oldest);
    }

    /// The hash is compared because another version can take a height after a roll-back or a reset.
    pub(crate) fn frozen_root(&self, version: &Version) -> Result<Root, Error> {
        let root = self.frozen.get(&version.height()).copied();
        root.filter(|root| self.trie.hash(*root) == version.root()).ok_or(Error::NotHeld(version.height()))
    }

    /// Runs `work` on the trie and the working copy's root, unless something has failed before.
    /// Nodes are evicted only here, so that none goes while it is being worked on.
    #[inline]
    pub(crate) fn attempt<T>(
        &mut self,
        work: impl FnOnce(&mut Trie, &mut Root) -> Result<T, Error>,
    ) -> Result<T, Error> {
        self.health()?;
        self.trie.nodes.evict_to_budget();
        work(&mut self.trie, &mut self.working).inspect_err(|error| self.failure = Some(error.clone()))
    }
}
