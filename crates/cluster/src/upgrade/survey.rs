//! Reads how far each data folder is from a protocol version, and changes none.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anyhow::{Result, ensure};
use tess_node::DataFolder;
use tess_protocol::{Certificate, NodeId, SubnetId, Time, decode};
use tess_replica::{DiskVersion, Joining};
use tess_state::State;

use crate::Folder;

/// Only a checkpoint's root is read.
const MEMORY_BUDGET_BYTES: usize = 16 << 20;

#[derive(Clone, Copy, Default)]
struct Standing {
    /// The version that wrote the folder's log, or else the one to which it was handed.
    version: Option<u16>,
    /// The `stop_at` that its checkpoint has reached.
    stopped_at: Option<Time>,
    holds_chain: bool,
    /// It holds only a backup, so it needs no older program, and must not outvote a folder that does.
    is_restored: bool,
}

impl Standing {
    fn read(folder: &Folder, node: NodeId, target: u16) -> Result<Self> {
        if !DataFolder::exists(&folder.data(node))? {
            return Ok(Self { holds_chain: folder.has_permit(node), ..Self::default() });
        }
        let disk = Arc::new(DataFolder::read_only(&folder.data(node))?);
        let owner = disk.owner(folder.network().id)?;
        ensure!(owner == node, "{} belongs to node {owner}", folder.data(node).display());
        let marks = DiskVersion::find(&*disk)?;
        let (_, saved) = State::open(disk.clone(), MEMORY_BUDGET_BYTES)?;
        let checkpoint = saved.map(|saved| decode::<Certificate>(&saved.note)).transpose()?;
        let version = marks.handed_to().or(marks.version()).map(u16::try_from).transpose()?;
        let joining = Joining::find(&*disk)?;
        Ok(Self {
            version,
            stopped_at: marks.stop_at().filter(|stop| checkpoint.is_some_and(|it| it.header.time >= *stop)),
            holds_chain: (version.is_some() || checkpoint.is_some()) && joining != Some(Joining::Empty),
            is_restored: marks.is_fresh_restore()
                || joining == Some(Joining::Restored) && marks.version() >= Some(target.into()),
        })
    }
}

pub(super) struct Survey<'a> {
    folder: &'a Folder,
    target: u16,
    /// It is empty if no folder is of an older version.
    nodes: BTreeMap<NodeId, Standing>,
}

impl<'a> Survey<'a> {
    /// Fails if an upgrade is due while some subnet could not run.
    pub(super) fn take(folder: &'a Folder, target: u16) -> Result<Self> {
        let read =
            Vec::from_iter(folder.members().map(|node| Ok((node, Standing::read(folder, node, target)?))));
        // With no upgrade due, a node says best what is wrong with its folder.
        if !read.iter().flatten().any(|(_, it)| it.version.is_some_and(|version| version < target)) {
            return Ok(Self { folder, target, nodes: BTreeMap::new() });
        }
        let survey = Self { folder, target, nodes: read.into_iter().collect::<Result<_>>()? };
        for subnet in folder.network().subnet_ids() {
            let lost = Vec::from_iter(survey.of(subnet).filter(|(_, it)| !it.holds_chain));
            ensure!(lost.len() < folder.quorum(subnet), folder.too_many_lost(lost[0].0));
            if let Some(survivor) = survey
                .left_behind()
                .filter(|node| node.subnet == subnet)
                .max_by_key(|node| survey.nodes[node].holds_chain)
            {
                ensure!(
                    survey.of(subnet).filter(|(_, it)| !it.holds_chain || it.is_restored).count()
                        < folder.quorum(subnet),
                    "most nodes of subnet {subnet} were restored, and {} may hold later calls, which the older release would \
                     not give them. Copy it in the place of theirs, as under \"Two chains\" in docs/operate/repairs.md, and try again",
                    folder.data(survivor).display()
                );
            }
        }
        for subnet in survey.unready_subnets() {
            ensure!(
                survey.of(subnet).count() >= folder.quorum(subnet),
                "too many members of subnet {subnet} run elsewhere for `tess up` to upgrade it. Run the older `tess up`, and \
                 upgrade by an order: see docs/operate/upgrading.md"
            );
        }
        Ok(survey)
    }

    /// The nodes of each subnet in which no quorum can be taken over, with the version that can run each now.
    pub(super) fn unready(&self) -> BTreeMap<NodeId, u16> {
        let nodes_of = |subnet| {
            let newest =
                self.of(subnet).filter(|(_, it)| it.holds_chain).filter_map(|(_, it)| it.version).max();
            self.of(subnet).filter_map(move |(node, it)| Some((node, it.version.or(newest)?)))
        };
        self.unready_subnets().flat_map(nodes_of).collect()
    }

    /// The older versions that those nodes run, or will switch to.
    pub(super) fn programs_needed(&self) -> impl Iterator<Item = u16> {
        let mut versions = BTreeSet::from_iter(self.unready().into_values());
        let oldest = versions.first().copied();
        versions.extend(self.activated().filter(|version| Some(*version) > oldest));
        versions.into_iter().filter(|version| *version < self.target)
    }

    /// Whether some of those nodes are in the middle of a handover to the target version.
    pub(super) fn awaits_staged_release(&self) -> bool {
        self.activated().any(|version| version == self.target)
    }

    /// The nodes whose folders the target version must not take over.
    pub(super) fn left_behind(&self) -> impl Iterator<Item = NodeId> {
        self.nodes.keys().copied().filter(|node| self.is_behind(*node))
    }

    /// The nodes whose folders the target version will take over from an older one. A handover is left out, as it cannot be undone.
    pub(super) fn taken_over(&self) -> impl Iterator<Item = NodeId> {
        let older =
            self.nodes.iter().filter(|(_, it)| it.version.is_some_and(|version| version < self.target));
        older.map(|(node, _)| *node).filter(|node| !self.is_behind(*node))
    }

    fn activated(&self) -> impl Iterator<Item = u16> {
        self.unready_subnets().filter_map(|subnet| Some(self.folder.newest_epoch(subnet)?.version))
    }

    fn unready_subnets(&self) -> impl Iterator<Item = SubnetId> {
        self.folder.network().subnet_ids().filter(|subnet| {
            let is_ready = |(node, it): &(NodeId, Standing)| {
                it.holds_chain && !it.is_restored && it.version.is_some() && !self.is_behind(*node)
            };
            self.of(*subnet).any(|(node, _)| self.is_behind(node))
                && self.of(*subnet).filter(is_ready).count() < self.folder.quorum(*subnet)
        })
    }

    /// A stop that a peer has gone past was called off, so it does not count.
    fn is_behind(&self, node: NodeId) -> bool {
        let Standing { version, stopped_at, is_restored, .. } = self.nodes[&node];
        version.is_some_and(|version| version < self.target)
            && !is_restored
            && (stopped_at.is_none() || self.of(node.subnet).any(|(_, peer)| peer.stopped_at > stopped_at))
    }

    fn of(&self, subnet: SubnetId) -> impl Iterator<Item = (NodeId, Standing)> {
        self.nodes.iter().filter(move |(node, _)| node.subnet == subnet).map(|(node, it)| (*node, *it))
    }
}
