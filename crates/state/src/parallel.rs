//! Hashing a block's changes and freeing a version, on several threads if there is enough to do.
//!
//! Both go down one trie breadth first. The owner begins alone, and then deals its frontier out to the idle forks, or
//! takes it in shares itself. A node is in
//! one trie only once, so no two of them meet at a node.

use std::sync::Arc;

use crate::State;
use crate::eviction::Evictable;
use crate::slots::NodeId;
use crate::trie::Trie;

/// A frontier is dealt out once it has so many nodes. A block that never gets there takes well under a millisecond.
const FRONTIER_NODES: usize = 2048;
/// Neighbours are dealt out together, so many at a time.
const DEALT_NODES: usize = 16;
/// A thread finishes so many subtrees before it begins more. Otherwise its frontier would outgrow the processor's cache.
const SHARE_NODES: usize = 128;

/// Threads that the caller waits for.
pub trait Pool: Send + Sync {
    /// Runs the tasks in any order, or side by side, and returns when all have ended.
    fn run_all<'a>(&self, tasks: Vec<Box<dyn FnOnce() + Send + 'a>>);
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
        let dealt = self.deal_frontier(|trie| {
            let bytes = trie.nodes.seal_frontier(&mut trie.sealing, usize::MAX);
            trie.nodes.finish_sealing(&mut trie.sealing);
            bytes
        });
        self.trie.nodes.finish_sealing(&mut self.trie.top_sealing);
        self.trie.nodes.count_added(own_bytes + dealt.iter().sum::<usize>());
        // Only forks leave nodes over.
        if self.forks.wave == 0 {
            self.trie.nodes.fresh.clear();
        }
        self.free_fresh();
    }

    /// Frees every node that is still fresh. The working copy must have none.
    pub(crate) fn free_fresh(&mut self) {
        let listed: usize = self.forks.idle.iter().map(|fork| fork.trie.nodes.fresh.len()).sum();
        if listed / DEALT_NODES >= FRONTIER_NODES && self.may_use_pool() {
            self.run_on_forks(|trie| trie.nodes.free_fresh());
        }
        for fork in &mut self.forks.idle {
            fork.trie.nodes.free_fresh();
        }
        self.trie.nodes.free_fresh();
        (self.forks.wave, self.trie.nodes.evictable, self.trie.nodes.path_top) = (0, Evictable::All, None);
    }

    /// Gives up a hold on the root of a version.
    pub(crate) fn release(&mut self, root: NodeId) {
        let nodes = &mut self.trie.nodes;
        nodes.path_top = None;
        nodes.frontier.push_back(root);
        let own = nodes.release_frontier(FRONTIER_NODES);
        let dealt = self.deal_frontier(|trie| trie.nodes.release_frontier(usize::MAX));
        dealt.into_iter().chain([own]).for_each(|freed| self.trie.nodes.count_freed(freed));
    }

    fn may_use_pool(&self) -> bool {
        let is_forked = self.trie.nodes.evictable == Evictable::Nothing;
        self.forks.pool.is_some() && self.forks.idle.len() > 2 && !is_forked
    }

    /// Has `work` empty the frontier, a share at a time.
    fn deal_frontier<T: Send>(&mut self, work: impl Fn(&mut Trie) -> T + Sync) -> Vec<T> {
        let in_shares = |trie: &mut Trie| {
            let tops = Vec::from_iter(trie.nodes.frontier.drain(..));
            Vec::from_iter(tops.chunks(SHARE_NODES).map(|share| {
                share.iter().for_each(|id| trie.nodes.prefetch(*id));
                trie.nodes.frontier.extend(share);
                work(trie)
            }))
        };
        if self.trie.nodes.frontier.is_empty() || !self.may_use_pool() {
            return in_shares(&mut self.trie);
        }
        let forks = &mut self.forks.idle[1..];
        for (index, id) in self.trie.nodes.frontier.drain(..).enumerate() {
            forks[index / DEALT_NODES % forks.len()].trie.nodes.frontier.push_back(id);
        }
        self.run_on_forks(in_shares).into_iter().flatten().collect()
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
