//! Hashing a block's changes and freeing a version, on several threads if there is enough to do.
//!
//! Both go down one trie breadth first. The owner begins alone, and then cuts its frontier into *shares*, which it or the idle forks
//! take one at a time. A node is in one trie only once, so no two of them meet at a node.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use crate::State;
use crate::arena::Freed;
use crate::eviction::Evictable;
use crate::slots::NodeId;
use crate::trie::Trie;

/// A frontier is dealt out once it has so many nodes. A block that never gets there takes well under a millisecond.
const FRONTIER_NODES: usize = 2048;
/// Forks free the fresh nodes that they have left over on their threads, if they have made so many.
const POOLED_FRESH_NODES: usize = 32 << 10;
/// A thread finishes so many subtrees before it begins more. Otherwise its frontier would outgrow the processor's cache.
const SHARE_NODES: usize = 128;
/// The same on a pool, whose other threads end by waiting for the last share.
const POOLED_SHARE_NODES: usize = 32;

/// After a block, half as much again as it has made may be freed, or at least so much.
const FREED_BYTES_MIN: usize = 4 << 20;
/// A block that makes less is a lull, after which all may be freed.
const LULL_BYTES: usize = 64 << 10;

/// Versions that have no handles any more. One that was held for seconds has the garbage of all the blocks since, and freeing that
/// at once would hold up the next. So while memory is plentiful, it is spread over the following blocks.
#[derive(Default)]
pub(crate) struct Unfreed {
    /// For each version, the nodes on which it still has a hold. Only those of one version are sure to have none in common.
    tops: VecDeque<Vec<NodeId>>,
    /// How much more may be freed before the next commit. Any amount may, if it is absent.
    allowed_bytes: Option<usize>,
}

/// Threads that the caller waits for.
pub trait Pool: Send + Sync {
    /// Runs the tasks in any order, or side by side, and returns when all have ended.
    fn run_all<'a>(&self, tasks: Vec<Box<dyn FnOnce() + Send + 'a>>);
}

/// What a share has come to.
trait Work: Send {
    fn bytes(&self) -> usize;
}

impl Work for usize {
    fn bytes(&self) -> usize {
        *self
    }
}

impl Work for Freed {
    fn bytes(&self) -> usize {
        self.bytes
    }
}

impl State {
    /// From now on large blocks are hashed and freed on `pool`, in as many tasks as the state has ever had forks.
    pub fn set_pool(&mut self, pool: Arc<dyn Pool>) {
        self.forks.pool = Some(pool);
    }

    /// Hashes and counts the working copy's fresh nodes, and gives the caller a hold on its root.
    pub(crate) fn seal(&mut self) {
        let trie = &mut self.trie;
        trie.nodes.frontier.extend(self.working);
        let own_bytes = trie.nodes.seal_frontier(&mut trie.top_sealing, FRONTIER_NODES);
        let dealt = self.deal_frontier(usize::MAX, |trie| {
            let bytes = trie.nodes.seal_frontier(&mut trie.sealing, usize::MAX);
            trie.nodes.finish_sealing(&mut trie.sealing);
            bytes
        });
        self.trie.nodes.finish_sealing(&mut self.trie.top_sealing);
        let bytes = own_bytes + dealt.iter().sum::<usize>();
        self.trie.nodes.count_added(bytes);
        self.trie.nodes.trimming.committed_bytes = bytes;
        self.unfreed.allowed_bytes = (bytes >= LULL_BYTES).then_some(FREED_BYTES_MIN.max(bytes / 2 * 3));
        // Only forks leave nodes over.
        if self.forks.wave == 0 {
            self.trie.nodes.fresh.clear();
        }
        self.free_fresh();
    }

    /// Frees every node that is still fresh. The working copy must have none.
    pub(crate) fn free_fresh(&mut self) {
        let listed: usize = self.forks.idle.iter().map(|fork| fork.trie.nodes.fresh.len()).sum();
        if listed >= POOLED_FRESH_NODES && self.may_use_pool() {
            self.run_on_forks(|trie| trie.nodes.free_fresh());
        }
        for fork in &mut self.forks.idle {
            fork.trie.nodes.free_fresh();
            fork.trie.nodes.return_vacant();
        }
        self.trie.nodes.free_fresh();
        (self.forks.wave, self.trie.nodes.evictable, self.trie.nodes.path_top) = (0, Evictable::All, None);
    }

    /// Gives up the holds on the roots of these versions, and goes on freeing earlier ones.
    pub(crate) fn release(&mut self, roots: impl Iterator<Item = NodeId>) {
        self.unfreed.tops.extend(roots.map(|root| vec![root]));
        let is_short = self.trie.nodes.is_nearly_full();
        // The forks have the other threads.
        if self.trie.nodes.evictable == Evictable::Nothing && !is_short {
            return;
        }
        while let allowed_bytes @ 1.. = self.unfreed.allowed_bytes.filter(|_| !is_short).unwrap_or(usize::MAX)
            && let Some(tops) = self.unfreed.tops.pop_front()
        {
            let nodes = &mut self.trie.nodes;
            nodes.path_top = None;
            nodes.frontier.extend(tops);
            let own = nodes.release_frontier(FRONTIER_NODES);
            let dealt = self.deal_frontier(allowed_bytes, |trie| trie.nodes.release_frontier(usize::MAX));
            if !self.trie.nodes.frontier.is_empty() {
                self.unfreed.tops.push_front(self.trie.nodes.frontier.drain(..).collect());
            }
            for freed in dealt.into_iter().chain([own]) {
                self.unfreed.allowed_bytes.iter_mut().for_each(|it| *it = it.saturating_sub(freed.bytes()));
                self.trie.nodes.count_freed(freed);
            }
        }
    }

    /// Garbage must not push rows out of memory, or pass for unsaved writes.
    #[inline]
    pub(crate) fn release_rest_if_short(&mut self) {
        if !self.unfreed.tops.is_empty() && self.trie.nodes.is_nearly_full() {
            self.release(std::iter::empty());
        }
    }

    fn may_use_pool(&self) -> bool {
        let is_forked = self.trie.nodes.evictable == Evictable::Nothing;
        self.forks.pool.is_some() && self.forks.idle.len() > 2 && !is_forked
    }

    /// Has `work` take the frontier a share at a time, until that is empty or the work has come to `bytes_max`. A thread that is slow, or has no processor, takes fewer.
    fn deal_frontier<T: Work>(&mut self, bytes_max: usize, work: impl Fn(&mut Trie) -> T + Sync) -> Vec<T> {
        let (tops, next) = (Vec::from_iter(self.trie.nodes.frontier.drain(..)), AtomicUsize::new(0));
        let is_pooled = !tops.is_empty() && self.may_use_pool();
        let share_nodes = if is_pooled { POOLED_SHARE_NODES } else { SHARE_NODES };
        let done_bytes = AtomicUsize::new(0);
        let take_shares = |trie: &mut Trie| {
            let mut done = Vec::new();
            while done_bytes.load(Relaxed) < bytes_max
                && let Some(share) = tops.chunks(share_nodes).nth(next.fetch_add(1, Relaxed))
            {
                share.iter().for_each(|id| trie.nodes.prefetch(*id));
                trie.nodes.frontier.extend(share);
                let result = work(trie);
                done_bytes.fetch_add(result.bytes(), Relaxed);
                done.push(result);
            }
            done
        };
        let done = if is_pooled {
            self.run_on_forks(take_shares).into_iter().flatten().collect()
        } else {
            take_shares(&mut self.trie)
        };
        self.trie.nodes.frontier.extend(tops.chunks(share_nodes).skip(next.into_inner()).flatten());
        done
    }

    /// The first idle fork only ever stands in for the owner, and gets no task.
    fn run_on_forks<T: Default + Send>(&mut self, work: impl Fn(&mut Trie) -> T + Sync) -> Vec<T> {
        let (forks, work) = (&mut self.forks.idle[1..], &work);
        let mut results = Vec::from_iter(forks.iter().map(|_| T::default()));
        let tasks = forks.iter_mut().zip(&mut results).map(|(fork, result)| {
            Box::new(move || {
                *result = work(&mut fork.trie);
                fork.trie.nodes.return_vacant();
            }) as Box<dyn FnOnce() + Send>
        });
        self.forks.pool.as_ref().expect("without a pool nothing is dealt out").run_all(tasks.collect());
        results
    }
}
