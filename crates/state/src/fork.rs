//! Forks: copy-on-write views of the working copy, which several threads change side by side.

use std::sync::{Arc, Mutex, PoisonError};

use crate::eviction::Evictable;
use crate::{Pool, State};

const INDEX_BITS: u32 = 8;

/// Names a writer by its index, and by its *wave*: how often the state has forked since the last commit.
#[derive(Clone, Copy)]
pub(crate) struct WriterId(pub(crate) u32);

impl WriterId {
    /// Its wave is always zero, so every fresh node is its own.
    pub(crate) const OWNER: Self = Self(0);

    fn new(wave: u32, index: usize) -> Self {
        assert!(index < 1 << INDEX_BITS && wave <= u32::MAX >> INDEX_BITS, "a block has too many forks");
        Self(wave << INDEX_BITS | index as u32)
    }

    #[inline]
    pub(crate) fn wave(self) -> u32 {
        self.0 >> INDEX_BITS
    }

    #[inline]
    pub(crate) fn index(self) -> usize {
        (self.0 % (1 << INDEX_BITS)) as usize
    }
}

#[derive(Default)]
pub(crate) struct Forks {
    /// Joined forks, which are kept for their buffers. They list their fresh nodes until the commit.
    pub(crate) idle: Vec<State>,
    /// The last, or zero if the state has not forked since its last commit.
    pub(crate) wave: u32,
    pub(crate) pool: Option<Arc<dyn Pool>>,
}

impl State {
    /// Makes copies of the working copy, at a cost that does not depend on its size. Each can be read and written on any thread,
    /// and sees no write of another. Until [`State::join`], this state is one more such fork, and only its rows may be used.
    pub fn fork(&mut self, count: usize) -> Vec<Self> {
        assert!(self.trie.owner.is_none(), "a fork does not fork");
        _ = self.attempt(|_, _| Ok(()));
        let (nodes, Forks { idle, wave, .. }) = (&mut self.trie.nodes, &mut self.forks);
        *wave += 1;
        nodes.evictable = Evictable::Nothing;
        nodes.return_vacant();
        while idle.len() <= count {
            let mut fork = Self::default();
            fork.trie.nodes = nodes.share();
            fork.trie.nodes.writer = WriterId::new(0, idle.len() + 1);
            idle.push(fork);
        }
        let mut forks = Vec::from_iter(idle.drain(..=count));
        for Self { trie, working, failure, .. } in &mut forks {
            trie.nodes.writer = WriterId::new(*wave, trie.nodes.writer.index());
            trie.nodes.newest = nodes.newest;
            (trie.nodes.path_top, *working, *failure) = (None, self.working, self.failure.clone());
        }
        let owner = Arc::new(Mutex::new(std::mem::replace(self, forks.remove(0))));
        forks.iter_mut().chain([self]).for_each(|fork| fork.trie.owner = Some(owner.clone()));
        forks
    }

    /// Takes in what the forks have changed. If two have changed one key, one of their values stays, which is the same on every
    /// replica.
    ///
    /// It takes a step for each node that two forks have both changed, so it is quickest if each kept to a few ranges of keys.
    ///
    /// # Panics
    /// Unless these are all of this state's forks.
    pub fn join(&mut self, mut forks: Vec<Self>) {
        forks.iter_mut().for_each(|fork| fork.trie.owner = None);
        let owner = self.trie.owner.take().and_then(Arc::into_inner).expect("all forks are joined together");
        forks.insert(0, std::mem::replace(self, owner.into_inner().unwrap_or_else(PoisonError::into_inner)));
        for fork in &mut forks {
            assert!(Arc::ptr_eq(fork.trie.nodes.slots.table(), self.trie.nodes.slots.table()));
            self.failure = self.failure.take().or(fork.failure.take());
            self.trie.reading.records += std::mem::take(&mut fork.trie.reading.records);
        }
        let wave = self.forks.wave;
        _ = self.attempt(|trie, root| trie.merge(root, wave, forks.iter().map(|fork| fork.working)));
        self.trie.nodes.evictable = Evictable::Leaves;
        self.forks.idle.splice(..0, forks);
    }
}
