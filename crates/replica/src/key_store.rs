//! What a node must remember though its data folder is wiped or rewound: its shares, and the newest epoch of each subnet.

use std::io;
use std::sync::Arc;

use tess_protocol::epoch::{EpochChange, Membership};
use tess_protocol::{Identity, NextEpoch, Subnet, SubnetId};

use crate::job::JobResult;

/// Each method may block, and returns once its effect is durable.
pub trait KeyStore: Send + Sync {
    /// The last change that was kept of each subnet.
    fn changes(&self) -> io::Result<Vec<EpochChange>>;

    fn keep(&self, change: &EpochChange) -> io::Result<()>;

    /// Later starts are to have this added subnet in their [`crate::Config::network`].
    fn keep_subnet(&self, id: SubnetId, membership: &Membership) -> io::Result<()>;

    /// The same, in place of another subnet of that number, whose last change is forgotten.
    fn replace_subnet(&self, id: SubnetId, membership: &Membership) -> io::Result<()>;

    /// This node's secrets for that epoch of its subnet, if it is a member and has them.
    fn identity(&self, subnet: &Subnet) -> io::Result<Option<Identity>>;

    /// Erases the shares that are older than those for that epoch.
    fn erase_shares_before(&self, subnet: &Subnet) -> io::Result<()>;
}

/// Work on the key store. The log worker does it, so that it is done in order.
pub(crate) enum KeyTask {
    /// For another subnet's change.
    Keep(Arc<EpochChange>),
    /// Keep a change of the node's own subnet, and find the secrets for this, its next epoch.
    Enter(Arc<EpochChange>, Box<Subnet>),
    /// Rule `epoch.checked`. Only says whether there are secrets for this epoch.
    FindShares(Box<Subnet>),
    /// Rule `epoch.ready`. The same for the epoch that has been activated.
    CheckShares(NextEpoch, Box<Subnet>),
    EraseBefore(Box<Subnet>),
    KeepSubnet(SubnetId, Box<Membership>),
    ReplaceSubnet(SubnetId, Box<Membership>),
}

/// Rule `epoch.entered`. Shows that no later start can be in an earlier epoch.
pub(crate) struct KeptChange {
    pub(crate) change: Arc<EpochChange>,
    pub(crate) identity: Option<Identity>,
}

impl KeyTask {
    pub(crate) fn run(self, store: &dyn KeyStore) -> Option<JobResult> {
        match self {
            Self::Keep(change) => {
                let error = store.keep(&change).err()?;
                tracing::error!(subnet = %change.subnet(), "{error}; a restart will forget that subnet's epoch, until a peer shows it");
                None
            }
            Self::Enter(change, subnet) => {
                Some(match store.keep(&change).and_then(|()| store.identity(&subnet)) {
                    Ok(identity) => JobResult::ChangeKept(Box::new(KeptChange { change, identity })),
                    Err(error) => JobResult::ChangeNotKept(error),
                })
            }
            Self::FindShares(subnet) => {
                let found = store.identity(&subnet).inspect_err(|error| tracing::error!("{error}"));
                Some(JobResult::SharesFound(subnet.epoch, found.ok().map(|it| it.is_some())))
            }
            Self::CheckShares(next, subnet) => {
                let found = store.identity(&subnet).inspect_err(|error| tracing::error!("{error}"));
                Some(JobResult::SharesChecked(next, found.is_ok_and(|it| it.is_some())))
            }
            Self::KeepSubnet(subnet, membership) => {
                let error = store.keep_subnet(subnet, &membership).err()?;
                tracing::error!(%subnet, "{error}; a restart will forget that subnet's epoch, until a peer shows it");
                None
            }
            Self::ReplaceSubnet(subnet, membership) => {
                let replaced = store.replace_subnet(subnet, &membership).inspect_err(|error| {
                    tracing::error!(%subnet, "{error}; this node cannot hear that subnet. Repair the key folder, and restart it")
                });
                replaced.is_ok().then_some(JobResult::SubnetReplaced)
            }
            Self::EraseBefore(subnet) => {
                let error = store.erase_shares_before(&subnet).err()?;
                tracing::error!(
                    "old shares are still on the disk: {error}. See OldSharesKept in docs/operate/alerts.md"
                );
                Some(JobResult::SharesNotErased)
            }
        }
    }
}
