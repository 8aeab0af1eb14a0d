//! Things to do to nodes. Each takes node numbers, which run on through the subnets.

use std::time::Duration;

use tess_disk::{Disk, MemoryDisk};
use tess_failpoints::probe;
use tess_liar::{Coalition, Lie, Strategy};
use tess_protocol::{Height, NodeSet, SubnetId, Time};
use tess_replica::WorkerKind;

use crate::Sim;
use crate::logged::Logged;
use crate::nemesis::{faults, members};
use crate::node::Node;

/// Rule `vote.follow`. A node votes for a block that is dated this far ahead, if f + 1 others have.
const VOUCHED_AHEAD_MAX: Duration = Duration::from_secs(1);

impl Sim {
    /// Does nothing to a node that is running.
    pub fn start(&mut self, nodes: impl IntoIterator<Item = usize>) {
        for number in nodes {
            if self.nodes[number].process.is_none() {
                self.boot(number);
            }
        }
    }

    pub fn kill(&mut self, nodes: impl IntoIterator<Item = usize>) {
        for number in nodes {
            self.nodes[number].process = None;
            self.close_links_of(number);
            let id = self.nodes[number].identity.node;
            if self.number(id) == number {
                self.dispatchers[usize::from(id.subnet.0)].disconnected(self.now, id.index);
            }
        }
    }

    pub fn power_off(&mut self, nodes: impl IntoIterator<Item = usize>) {
        for number in nodes {
            self.probe_power_cut(number);
            self.kill([number]);
            self.nodes[number].disk.power_cut(self.rng.u64(..));
        }
    }

    /// Restarts them on empty disks.
    pub fn wipe(&mut self, nodes: impl IntoIterator<Item = usize>) {
        nodes.into_iter().for_each(|number| self.restart_on(number, MemoryDisk::new()));
    }

    pub fn save_disk(&mut self, nodes: impl IntoIterator<Item = usize>) {
        self.each(nodes, |node| {
            (node.saved_disk, node.saved_in) = (Some(node.disk.fork()), node.known_epoch())
        });
    }

    /// Restarts them on the disks that were saved.
    pub fn rewind(&mut self, nodes: impl IntoIterator<Item = usize>) {
        for number in nodes {
            let node = &self.nodes[number];
            probe!("epochs: a disk is rewound into an earlier epoch", node.saved_in < node.known_epoch());
            let saved = node.saved_disk.as_ref().expect("save the disk first").fork();
            self.restart_on(number, saved);
        }
    }

    pub fn copy_of_disk(&self, number: usize) -> MemoryDisk {
        self.nodes[number].disk.fork()
    }

    /// What `tess backup` keeps of this node: its checkpoint, and no log.
    pub fn backup(&self, number: usize) -> MemoryDisk {
        let copy = self.nodes[number].disk.fork();
        let others = copy.list().into_iter().flatten().filter(|name| !name.starts_with("state-"));
        others.for_each(|name| copy.remove(&name).expect("the copy is healthy"));
        copy
    }

    /// Restarts them on copies of a [backup](Self::backup).
    pub fn restore(&mut self, nodes: impl IntoIterator<Item = usize>, backup: &MemoryDisk) {
        nodes.into_iter().for_each(|number| self.restart_on(number, backup.fork()));
    }

    /// Restarts them with a byte flipped somewhere on each disk.
    pub fn damage(&mut self, nodes: impl IntoIterator<Item = usize>) {
        for number in nodes {
            let disk = self.nodes[number].disk.fork();
            disk.damage(self.rng.u64(..));
            self.restart_on(number, disk);
        }
    }

    /// Their disks take that many more writes and syncs, and then none until the node is started again.
    pub fn fill_disk(&mut self, nodes: impl IntoIterator<Item = usize>, operations: u64) {
        self.each(nodes, |node| {
            node.disk.fail_after(operations);
            node.disk_fails = true;
        });
    }

    /// Their disks hold so many bytes and no more.
    pub fn limit_disk(&mut self, nodes: impl IntoIterator<Item = usize>, bytes: u64) {
        self.each(nodes, |node| node.disk.set_capacity(Some(bytes)));
    }

    /// Makes every read of their disks fail, or work again.
    pub fn fail_reads(&mut self, nodes: impl IntoIterator<Item = usize>, reads_fail: bool) {
        self.each(nodes, |node| node.disk.fail_reads(reads_fail));
    }

    /// Makes every read fail that includes this byte of the file, as a bad sector does.
    pub fn make_unreadable(&mut self, number: usize, name: &str, offset: u64) {
        self.nodes[number].disk.make_unreadable(name, offset);
    }

    pub fn make_readable(&mut self, nodes: impl IntoIterator<Item = usize>) {
        self.each(nodes, |node| node.disk.make_readable());
    }

    /// Restarts them, to get the state wrong once, at the first block that is new to the subnet.
    pub fn miscompute(&mut self, nodes: impl IntoIterator<Item = usize>) {
        self.miscompute_often(nodes, 1);
    }

    /// The same, but they get it wrong again when they repair themselves, so many times in all.
    pub fn miscompute_often(&mut self, nodes: impl IntoIterator<Item = usize>, times: u32) {
        for number in nodes {
            let height = self.observer.notarized(self.nodes[number].identity.node.subnet).next();
            self.miscompute_at(height, times, number);
        }
    }

    /// Restarts it, to get the state wrong so many times when it comes to that height.
    pub fn miscompute_at(&mut self, height: Height, times: u32, number: usize) {
        self.kill([number]);
        let node = &mut self.nodes[number];
        (node.miscomputes_from, node.has_miscomputed, node.may_diverge) = (Some((height, times)), true, true);
        self.boot(number);
    }

    /// Rule `headers.disowned`. Restarts them, as an operator would who gives up all the headers that they have signed.
    pub fn disown_headers(&mut self, nodes: impl IntoIterator<Item = usize>) {
        for number in nodes {
            self.kill([number]);
            let disk = &self.nodes[number].disk;
            if let Some(last) = Logged::read(disk, Height::GENESIS).last_header() {
                disk.open(&format!("disown-headers-through-{last}")).expect("the disk has room for a name");
            }
            self.boot(number);
        }
    }

    /// Restarts them, to get every block wrong that is new to the subnet, until they are started again.
    pub fn follow_other_rules(&mut self, nodes: impl IntoIterator<Item = usize>) {
        for number in nodes {
            self.kill([number]);
            let node = &mut self.nodes[number];
            node.other_rules_from = Some(self.observer.notarized(node.identity.node.subnet).next());
            node.may_diverge = true;
            self.boot(number);
        }
    }

    /// Restarts them, to get every block from that height on wrong, even in a replay, until they are started again.
    pub fn follow_other_rules_from(&mut self, height: Height, nodes: impl IntoIterator<Item = usize>) {
        for number in nodes {
            self.kill([number]);
            let node = &mut self.nodes[number];
            (node.other_rules_from, node.may_diverge) = (Some(height), true);
            self.boot(number);
        }
    }

    /// Restarts those that are running, with a time at which to stop executing or with none.
    pub fn stop_for_upgrade(&mut self, nodes: impl IntoIterator<Item = usize>, at: Option<Time>) {
        for number in nodes {
            self.nodes[number].stop_at = at;
            if self.nodes[number].process.is_some() {
                self.kill([number]);
                self.boot(number);
            }
        }
    }

    /// For the nodes that start from now on.
    pub fn set_timing(&mut self, timing: tess_replica::Timing) {
        self.setup.timing = timing;
    }

    /// For the nodes that start from now on.
    pub fn set_memory_budget(&mut self, bytes: usize) {
        self.setup.memory_budget_bytes = bytes;
    }

    /// A handle on a node's disk, to look into or to tamper with.
    pub fn disk(&self, number: usize) -> impl Disk + use<> {
        self.nodes[number].disk.clone()
    }

    pub fn disk_bytes(&self, number: usize) -> u64 {
        self.nodes[number].disk.bytes_used()
    }

    /// Starts a second machine with the node's key and a copy of its disk, and returns its number. Both get what
    /// is sent to the node, where they can be reached. Clients know only the first.
    pub fn twin(&mut self, number: usize) -> usize {
        let twin = self.nodes[number].twin.unwrap_or(self.nodes.len());
        if twin == self.nodes.len() {
            self.nodes.push(Node::new(self.nodes[number].identity.clone()));
        }
        self.nodes[number].twin = Some(twin);
        self.nodes[twin].identity = self.nodes[number].identity.clone();
        self.nodes[twin].keys = self.nodes[number].keys.fork().into();
        self.each([number, twin], |node| node.is_two_faced = true);
        self.restart_on(twin, self.nodes[number].disk.fork());
        twin
    }

    pub(crate) fn restart_on(&mut self, number: usize, disk: MemoryDisk) {
        self.kill([number]);
        self.observer.forgot(self.nodes[number].identity.node);
        self.nodes[number].disk = disk;
        self.boot(number);
    }

    pub fn pause(&mut self, nodes: impl IntoIterator<Item = usize>) {
        self.each(nodes, |node| {
            node.process.iter_mut().for_each(|process| _ = process.frozen.get_or_insert_default())
        });
    }

    pub fn resume(&mut self, nodes: impl IntoIterator<Item = usize>) {
        for number in nodes {
            if let Some(process) = &mut self.nodes[number].process {
                let (life, missed) = (process.life, process.frozen.take().unwrap_or_default());
                missed.into_iter().for_each(|happening| self.happen(number, life, happening));
            }
        }
    }

    /// They reach each other, but not the rest of their subnet.
    pub fn partition(&mut self, nodes: impl IntoIterator<Item = usize>) {
        let side = self.rng.u32(1..);
        self.each(nodes, |node| node.side = side);
    }

    /// They and other subnets cannot reach each other.
    pub fn isolate(&mut self, nodes: impl IntoIterator<Item = usize>) {
        self.each(nodes, |node| node.isolated = true);
    }

    /// They miss every message of consensus, and so fall behind until they adopt a snapshot.
    pub fn deafen(&mut self, nodes: impl IntoIterator<Item = usize>, is_deaf: bool) {
        self.each(nodes, |node| node.is_deaf = is_deaf);
    }

    pub fn delay(&mut self, nodes: impl IntoIterator<Item = usize>, delay: Duration) {
        self.each(nodes, |node| node.delay = delay);
    }

    /// Moves their clocks forward.
    pub fn skew(&mut self, nodes: impl IntoIterator<Item = usize>, by: Duration) {
        self.each(nodes, |node| node.skew += by);
    }

    /// Sets their clocks right, while they run.
    pub fn unskew(&mut self, nodes: impl IntoIterator<Item = usize>) {
        self.each(nodes, |node| node.skew = Duration::ZERO);
    }

    /// Puts their wall clocks this many seconds off, while they run. Zero puts them right. Unlike with
    /// [`skew`](Self::skew), block time is never allowed to follow these clocks alone.
    pub fn jump_clock(&mut self, nodes: impl IntoIterator<Item = usize>, seconds: i64) {
        self.each(nodes, |node| node.jump_us = seconds * 1_000_000);
    }

    /// Adds this to every job of one of their workers.
    pub fn slow(&mut self, nodes: impl IntoIterator<Item = usize>, lane: WorkerKind, by: Duration) {
        self.each(nodes, |node| _ = node.slowness.insert(lane, by));
    }

    /// Makes all that they compute take so many `times` as long.
    pub fn slow_cpu(&mut self, nodes: impl IntoIterator<Item = usize>, times: u32) {
        self.each(nodes, |node| node.cpu_slowdown = times);
    }

    pub fn lie(&mut self, nodes: impl IntoIterator<Item = usize>, lie: Lie) {
        self.each(nodes, |node| node.set_lie(Some(lie)));
    }

    /// Makes nodes of one subnet follow a strategy together.
    pub fn collude(&mut self, nodes: &[usize], strategy: Strategy) {
        let ids = || nodes.iter().map(|node| self.nodes[*node].identity.node);
        let costly_call = ids().next().and_then(|node| self.costly_calls.get(&node.subnet).copied());
        let coalition = Coalition { members: ids().map(|node| node.index).collect(), strategy, costly_call };
        self.lie(nodes.iter().copied(), Lie::Adaptive(coalition));
    }

    /// Ends partitions, isolation, delays, slowness, jumps of the clock and lies.
    pub fn heal(&mut self, nodes: impl IntoIterator<Item = usize>) {
        self.each(nodes, |node| {
            (node.side, node.isolated, node.delay) = (0, false, Duration::ZERO);
            node.slowness.clear();
            (node.jump_us, node.cpu_slowdown) = (0, 1);
            node.set_lie(None);
        });
    }

    fn each(&mut self, nodes: impl IntoIterator<Item = usize>, mut change: impl FnMut(&mut Node)) {
        nodes.into_iter().for_each(|number| change(&mut self.nodes[number]));
        // The change may have been to a clock, or to who lies.
        self.nodes.iter().for_each(|node| self.observer.note_skew(node.skew));
        for subnet in self.network.subnet_ids() {
            self.excuse_lead(subnet);
        }
    }

    pub(crate) fn excuse_lead(&mut self, subnet: SubnetId) {
        self.observer.allow_lead(self.now, subnet, self.excused_lead(subnet));
    }

    /// The (f + 1)th greatest lead of the subnet's clocks, since f nodes must not be able to drag block time ahead.
    /// A liar counts as the fastest clock, and a slow clock has no lead. Clocks that have jumped add no more than rule `vote.follow`
    /// lets f + 1 voters add, unless they help to move the median (rule `time.clocks`).
    ///
    /// That is the median of all the clocks, unless an honest node has listened for some in vain. It cannot then tell a
    /// majority of fast clocks among the rest from its own being slow, which must not stop the subnet.
    ///
    /// No node can know that a liar has stopped until it hears from it again. So a false clock counts for as long as it is
    /// the last that f + 1 honest nodes have heard of that liar.
    fn excused_lead(&self, subnet: SubnetId) -> Duration {
        let nodes = &self.nodes[members(self, subnet.0)];
        let fastest = nodes.iter().map(|node| node.skew).max().unwrap_or_default();
        let is_still_believed = |liar: &Node| {
            let true_lead = liar.wall_clock(self.now).since(self.now);
            let honest =
                nodes.iter().filter(|node| node.lie.is_none()).filter_map(|node| node.process.as_ref());
            let claims = honest.map(|process| process.hearing.claimed_lead(liar.identity.node.index));
            claims.filter(|claim| *claim > fastest.max(true_lead)).count() > faults(self)
        };
        let leads = |among: NodeSet, counts_jumps: bool| {
            let lead = |node: &Node| match node.lie {
                Some(_) => fastest,
                None if node.is_two_faced && is_still_believed(node) => fastest,
                None => node.wall_clock(self.now).since(self.now).min(if counts_jumps {
                    fastest
                } else {
                    node.skew
                }),
            };
            let among = nodes.iter().filter(|node| among.contains(node.identity.node.index));
            let mut leads: Vec<_> = among.map(lead).collect();
            leads.sort_unstable();
            leads
        };
        let everyone: NodeSet = nodes.iter().map(|node| node.identity.node.index).collect();
        let heard = nodes
            .iter()
            .filter(|node| node.lie.is_none())
            .filter_map(|node| node.process.as_ref()?.hearing.all_that_speak(self.now));
        let median = heard.chain([everyone]).map(|among| leads(among, true)[(among.len() - 1) / 2]).max();
        let past_f = nodes.len() - 1 - faults(self);
        let dragged = leads(everyone, false)[past_f].max(median.unwrap_or_default());
        leads(everyone, true)[past_f].min(dragged + VOUCHED_AHEAD_MAX)
    }
}

impl Node {
    fn set_lie(&mut self, lie: Option<Lie>) {
        self.lie = lie;
        self.is_two_faced |= lie.is_some();
        self.process.iter_mut().for_each(|process| process.core.lie(lie));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_false_clock_excuses_block_time_until_the_next_heartbeats_and_no_longer() {
        let mut sim = Sim::subnet_of(4);
        let (lead, second) = (Duration::from_secs(120), Duration::from_secs(1));
        let heartbeats = tess_liar::Heartbeats::Clock { ms: 86_400_000 };
        sim.skew([1], lead);
        sim.collude(&[0], Strategy { heartbeats, ..Strategy::HONEST });
        sim.run_for(5 * second);

        sim.heal([0]);

        assert!(sim.excused_lead(SubnetId(0)) > Duration::ZERO);
        sim.run_for(2 * second);
        assert_eq!(sim.excused_lead(SubnetId(0)), Duration::ZERO);
        assert!(sim.observer.excused_time(sim.now, SubnetId(0)) < sim.now + lead);
    }

    #[test]
    fn a_healed_jump_beside_f_fast_clocks_excuses_only_a_second() {
        for nodes in [4, 7, 13] {
            let mut sim = Sim::subnet_of(nodes);
            let fast = faults(&sim);
            sim.skew(0..fast, Duration::from_secs(60));
            sim.jump_clock([fast], 60);

            sim.heal([fast]);

            assert_eq!(sim.observer.excused_time(sim.now, SubnetId(0)), sim.now + VOUCHED_AHEAD_MAX);
        }
    }
}
