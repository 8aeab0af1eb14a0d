//! **`start.joining`.** Tells a disk that is empty because its network is new from one that has been lost.
//!
//! Like a disk's version, both are told by the names of empty files, and so is a restore. A disk without any holds a chain already.
//!
//! This applies to a node that began on an empty disk and is not founding the network. It also applies to one
//! that has lost a segment of the log which its file `has-voted-N` says it had, if no later segment holds a
//! mark. Such a node reports its mark to no peer until it has reached the rounds that f + 1 peers report,
//! since one of those was in every quorum so far. So empty nodes cannot start each other, however many they
//! are, and f of them can still join a bare quorum, even in round 1.
//!
//! This holds at every start until the node is repaired. A node without peers casts no vote instead. It is
//! the replica that withholds the reports, so to the signers they are only lost messages.
//!
//! **`start.restored`.** A node that began on a backup, or with a permit to found, follows `start.joining`.
//! But it also reports once every peer has said where it is, and it has come as far itself. So such nodes
//! start each other only if no member has more than they do. They never outvote a survivor, whether that is
//! running, cut off or down.
//!
//! The operator can name a member or a subnet as gone, each by a file. A restored node still waits for all the others.

use std::collections::BTreeSet;
use std::io;

use tess_disk::Disk;
use tess_protocol::{Height, Network, NodeId, NodeSet, SubnetId};

use crate::OpenError;
use crate::recovery::left_behind::LeftBehind;

const FOUNDING: &str = "founding";
/// It outlasts restarts, since what a node fetches before it has joined may be the state of one peer that lags.
const JOINING: &str = "joining";
/// The same for a disk that has lost only its log, which may be put back.
const LOG_LOST: &str = "lost-its-log";
/// It outlasts restarts too.
pub(crate) const RESTORED: &str = "restored";
/// It comes and goes with that one and means the same, so that an operator who removes that one outvotes no survivor.
pub(crate) const FROM_BACKUP: &str = "from-backup";
/// The operator makes such a file. It is followed by a member, such as `0.3`, or by a subnet, such as `subnet-1`.
pub(crate) const GONE: &str = "do-not-wait-for-";
/// It outlasts restarts as well.
pub(crate) const PERMITTED: &str = "permitted";
/// The folder is a copy, and so may be an old one. It outlasts restarts too.
const COPIED: &str = "copied";
/// It is followed by the folder's [`first_height`]. Of several, the highest counts.
const FIRST_HEIGHT: &str = "first-height-";

/// Why a replica cannot tell from its own disk how far the chain has come, and so reports to no peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Joining {
    /// Rule `start.joining`.
    Empty,
    /// Rule `start.restored`.
    Restored,
    /// Rule `start.restored` too, since a permit may be a copy that was put back long after the founding.
    Founding,
}

impl Joining {
    /// As the disk was last marked.
    pub fn find(disk: &dyn Disk) -> io::Result<Option<Self>> {
        let names = disk.list()?;
        let marks = [
            (JOINING, Self::Empty),
            (LOG_LOST, Self::Empty),
            (RESTORED, Self::Restored),
            (FROM_BACKUP, Self::Restored),
            (PERMITTED, Self::Founding),
        ];
        Ok(marks.into_iter().find(|(mark, _)| names.iter().any(|name| name == mark)).map(|(_, why)| why))
    }

    /// Whether the replica may also go on once it has come as far as every member.
    pub(crate) fn awaits_members(self) -> bool {
        self != Self::Empty
    }

    pub(crate) fn log(self) {
        match self {
            Self::Empty => tracing::warn!(
                "the data folder was empty, and this node is not founding its network, so it waits for over f peers that hold the \
                 chain. If none does, see NodeWaitingToJoin in docs/operate/alerts.md"
            ),
            Self::Founding => tracing::info!(
                "this node begins its subnet's chain once a governor has run `tess begin`, every member has answered, and none has a \
                 chain already"
            ),
            Self::Restored => tracing::warn!(
                "the data folder was restored from a backup, and a peer may hold later calls. So this node waits until it has \
                 caught up with every member, or with over f that were not restored. See docs/operate/backups.md"
            ),
        }
    }
}

/// Lets the replica of this disk begin its subnet's chain, unless the disk holds one. Do this once in a node's life.
pub fn mark_founder(disk: &dyn Disk) -> io::Result<()> {
    disk.open(FOUNDING).map(drop)
}

/// The same, for a founder that cannot be sure that this is the only time. It first hears from a governor and from every member.
pub fn mark_permitted(disk: &dyn Disk) -> io::Result<()> {
    disk.open(PERMITTED).and_then(|_| mark_founder(disk))
}

/// Undoes [`mark_permitted`].
pub fn unmark_founder(disk: &dyn Disk) -> io::Result<()> {
    remove(disk, &[FOUNDING, PERMITTED])
}

/// Rule `start.first-height`. The replica of this disk vouches for its chain only as far back as its peers do.
pub fn mark_copied(disk: &dyn Disk) -> io::Result<()> {
    disk.open(COPIED).map(drop)
}

/// To be called before anything is logged in place of a lost log.
pub(crate) fn mark_log_lost(disk: &dyn Disk) -> io::Result<()> {
    disk.open(LOG_LOST).map(drop)
}

/// Undoes [`mark_log_lost`].
pub(crate) fn unmark_log_lost(disk: &dyn Disk) -> io::Result<()> {
    remove(disk, &[LOG_LOST])
}

/// Those that a restored replica has been told not to wait for.
#[derive(Debug, Default, PartialEq)]
pub(crate) struct Gone {
    pub(crate) members: NodeSet,
    pub(crate) subnets: BTreeSet<SubnetId>,
}

impl Gone {
    fn find(names: &[String], network: &Network, me: NodeId) -> Result<Self, OpenError> {
        let peers = network.subnet(me.subnet).map_or(NodeSet::EMPTY, |it| it.everyone().without(me.index));
        let mut gone = Self::default();
        for (name, who) in names.iter().filter_map(|name| Some((name, name.strip_prefix(GONE)?))) {
            let member = peers.iter().find(|&index| who == NodeId { index, ..me }.to_string());
            let subnet = network.subnet_ids().find(|id| *id != me.subnet && who == format!("subnet-{id}"));
            match (member, subnet) {
                (Some(member), _) => _ = gone.members.insert(member),
                (_, Some(subnet)) => _ = gone.subnets.insert(subnet),
                // Every restored node may be given the same files.
                _ if who == me.to_string() => {}
                _ => return Err(OpenError::NamesNobody(name.clone())),
            }
        }
        Ok(gone)
    }
}

/// What the disk's marks say at a start.
pub(crate) struct Start {
    pub(crate) joining: Option<Joining>,
    pub(crate) is_restored: bool,
    pub(crate) left_behind: Option<LeftBehind>,
    pub(crate) gone: Gone,
    pub(crate) first_height: Option<Height>,
}

impl Start {
    /// Records whether the replica must join a chain that its peers hold. To be called before anything else is logged.
    pub(crate) fn mark(
        disk: &dyn Disk,
        is_empty: bool,
        network: &Network,
        me: NodeId,
    ) -> Result<Self, OpenError> {
        let names = disk.list().map_err(OpenError::Mark)?;
        let has = |mark| names.iter().any(|name| name == mark);
        let (is_restored, left_behind) =
            (is_from_backup(&names), LeftBehind::find(disk).map_err(OpenError::Mark)?);
        if is_restored && left_behind.is_some() {
            return Err(OpenError::LeftBehind);
        }
        let gone = if is_restored { Gone::find(&names, network, me)? } else { Gone::default() };
        let mark = || {
            if is_restored {
                disk.open(FROM_BACKUP)?;
            }
            // A founder may have run before it was given its permit, and have a log from then.
            if has(FOUNDING) && !is_restored {
                remove(disk, &[JOINING])?;
            } else if is_empty {
                disk.open(JOINING)?;
            }
            Ok(Self {
                joining: Joining::find(disk)?,
                is_restored,
                left_behind,
                gone,
                first_height: first_height(disk)?,
            })
        };
        mark().map_err(OpenError::Mark)
    }
}

/// Whether a disk with files of these names has been restored, and has yet to join.
pub(crate) fn is_from_backup(names: &[String]) -> bool {
    names.iter().any(|name| name == RESTORED || name == FROM_BACKUP)
}

/// Rule `start.first-height`. It is unknown until an empty, restored or copied disk has joined.
fn first_height(disk: &dyn Disk) -> io::Result<Option<Height>> {
    let names = disk.list()?;
    let is_joining =
        names.iter().any(|name| [JOINING, RESTORED, FROM_BACKUP, COPIED].contains(&name.as_str()));
    let marked = names.iter().filter_map(|name| name.strip_prefix(FIRST_HEIGHT)?.parse().ok()).max();
    Ok((!is_joining).then_some(Height(marked.unwrap_or(0))))
}

/// Does nothing unless the disk has joined, and says a higher one.
pub(crate) fn lower_first_height(disk: &dyn Disk, height: Height) -> io::Result<()> {
    if first_height(disk)? <= Some(height) {
        return Ok(());
    }
    let mark = format!("{FIRST_HEIGHT}{height}");
    disk.open(&mark)?;
    let others = disk.list()?.into_iter().filter(|name| name.starts_with(FIRST_HEIGHT) && *name != mark);
    others.into_iter().try_for_each(|name| disk.remove(&name))
}

/// To be called once the replica is repaired (rule `start.repaired`), so that its log speaks for itself.
pub(crate) fn mark_joined(disk: &dyn Disk, executed: Height) -> io::Result<()> {
    if first_height(disk)?.is_none() {
        disk.open(&format!("{FIRST_HEIGHT}{}", executed.next()))?;
    }
    remove(disk, &[FOUNDING, PERMITTED, JOINING, LOG_LOST, FROM_BACKUP, RESTORED, COPIED])?;
    disk.list()?.iter().filter(|name| name.starts_with(GONE)).try_for_each(|name| disk.remove(name))
}

pub(crate) fn remove(disk: &dyn Disk, marks: &[&str]) -> io::Result<()> {
    disk.list()?.iter().filter(|name| marks.contains(&name.as_str())).try_for_each(|name| disk.remove(name))
}
