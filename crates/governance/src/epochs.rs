//! A subnet's next epoch: reading how far it is, proposing its roster, and activating it.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::{join_all, try_join_all};
use serde::{Deserialize, Serialize};
use tess_ceremony::Entry;
use tess_client::ConnectionPool;
use tess_node::read_text;
use tess_protocol::api::Status;
use tess_protocol::epoch::{ACTIVATE, Activation, Change, EpochConfig, PendingChange, Resharing};
use tess_protocol::keys::{self, KeyRange};
use tess_protocol::{
    Addresses, Block, Epoch, Member, NodeId, NodeSet, Subnet, SubnetId, TenantId, decode, encode,
};
use tess_session::text::joined;
use tess_session::{Session, Settings, on_each};
use tokio::time::{Instant, sleep, timeout};

use super::submit::Sender;

const STATUS_TIMEOUT: Duration = Duration::from_secs(5);
const LOOK_INTERVAL: Duration = Duration::from_millis(200);

/// A subnet has activated an epoch.
pub struct Activated {
    pub subnet: SubnetId,
    pub epoch: Epoch,
    /// Whether it entered that epoch within the session's timeout.
    pub has_entered: bool,
}

/// What a subnet's directory says of its epochs, with proof.
#[derive(Serialize)]
pub struct Epochs {
    #[serde(skip)]
    id: SubnetId,
    #[serde(skip)]
    pub present: Subnet,
    /// The one that began the present epoch, unless that is the first.
    #[serde(skip)]
    config: Option<EpochConfig>,
    pending: Option<PendingChange>,
    activated: Option<EpochConfig>,
}

impl Epochs {
    pub async fn read(session: &Session, pool: &ConnectionPool, id: SubnetId) -> Result<Self> {
        let listed = pool.network().subnet(id).with_context(|| format!("there is no subnet {id}"))?.clone();
        let [present, pending, next] =
            [EpochConfig::KEY, PendingChange::KEY, EpochConfig::NEXT_KEY].map(KeyRange::only);
        let ranges = [present, pending, next, KeyRange::only(keys::last_block())];
        let pages = pool.read(Some(&session.client), id, ranges.into()).await?.pages;
        ensure!(
            pages.iter().all(|page| page.rest.is_none() || !page.entries.is_empty()),
            "a node cut its answer short; try again"
        );
        let row = |page: usize| pages[page].entries.first().map(|(_, row)| &row[..]);
        let config: Option<EpochConfig> = row(0).map(decode).transpose()?;
        config.iter().for_each(|config| pool.verifier().enter(id, config.clone()));
        let present = config.as_ref().map(|config| config.subnet(&listed)).unwrap_or(listed);
        // An upgrade by hand leaves the order for a release, which nobody can activate any more.
        let running = row(3).and_then(|row| decode::<Block>(row).ok()).map(|block| block.version);
        let is_due =
            |it: &PendingChange| !matches!(it.change, Change::Version(next) if Some(next) <= running);
        let pending = row(1).map(decode).transpose()?.filter(is_due);
        Ok(Self { id, present, config, pending, activated: row(2).map(decode).transpose()? })
    }

    async fn read_newest(session: &Session, id: SubnetId) -> Result<Self> {
        session.pool.find_subnet(id).await?;
        session.pool.learn_directory(id).await?;
        session.catch_up(id).await?;
        Self::read(session, &session.pool, id).await
    }

    /// The members that stay, and do not say that they are ready for the pending change.
    pub fn unready<'a>(&self, statuses: impl Iterator<Item = (NodeId, &'a Status)>) -> Vec<NodeId> {
        let Some(PendingChange { epoch, change }) = &self.pending else { return Vec::new() };
        let (metric, awaited) = match change {
            Change::Version(version) => {
                (format!(r#"tess_release_staged{{version="{version}"}}"#), self.present.everyone())
            }
            Change::Roster(roster) => {
                (shares_for(*epoch), self.present.everyone().minus(self.present.seats_replaced_by(roster)))
            }
        };
        let runs_it = |status: &Status| matches!(change, Change::Version(it) if status.metric("tess_protocol_version") == Some((*it).into()));
        let ready = statuses.filter(|(_, status)| status.metric(&metric) == Some(1) || runs_it(status));
        let unready = awaited.minus(ready.map(|(node, _)| node.index).collect());
        unready.iter().map(|index| NodeId { subnet: self.id, index }).collect()
    }

    /// The change that is under way, if any, and who must act next.
    pub fn describe(&self, unready: &[NodeId]) -> Option<String> {
        if let Some(next) = &self.activated {
            return Some(format!(
                "the handover to epoch {} has been activated, and begins once n - f members are ready",
                next.epoch
            ));
        }
        let PendingChange { epoch, change } = self.pending.as_ref()?;
        let (what, step) = match change {
            Change::Version(version) => {
                (format!("moves to protocol version {version}"), format!("stage tess-protocol-{version}"))
            }
            Change::Roster(roster) => {
                let replaced = self.present.seats_replaced_by(roster).iter();
                let seats = replaced
                    .map(|seat| format!(", and gives seat {seat} to {:?}", roster[usize::from(seat.0)].name));
                (format!("renews the shares{}", String::from_iter(seats)), "finish the resharing".into())
            }
        };
        let next = match unready {
            [] => "A governor can now run `tess govern activate`".into(),
            _ => format!("Yet to {step}: {}", joined(unready.iter().map(|node| self.name(*node)))),
        };
        Some(format!("order {epoch} {what}. {next}"))
    }

    /// The members that would stop at the next handover, and a sentence that says so.
    pub fn unable<'a>(
        &self,
        statuses: impl Iterator<Item = (NodeId, &'a Status)>,
    ) -> Option<(usize, String)> {
        let leavers = self.newcomers().unwrap_or(NodeSet::EMPTY);
        let unable = statuses.filter(|(node, it)| {
            !leavers.contains(node.index) && it.metric("tess_key_folder_unwritable") == Some(1)
        });
        let names = Vec::from_iter(unable.map(|(node, _)| self.name(node)));
        let text = format!(
            "{} cannot write to the key folder, and would stop at a handover; see `keys` in node.toml",
            joined(&names)
        );
        (!names.is_empty()).then_some((names.len(), text))
    }

    fn name(&self, node: NodeId) -> String {
        let named = self.present.member(node.index).filter(|member| !member.name.is_empty());
        named.map_or(node.to_string(), |member| format!("{node} ({:?})", member.name))
    }

    /// A subnet stops for as long as less than a quorum can enter its epoch, and for good if those lack their shares. A ceremony's
    /// result shows only that each member had them then.
    async fn check_ready(
        &self,
        session: &Session,
        result: Option<&Resharing>,
        settles_for_quorum: bool,
    ) -> Result<()> {
        let began = Instant::now();
        loop {
            let mut statuses = statuses(&status_pool(session), self.id).await?;
            if let Some(result) = result {
                statuses.iter_mut().for_each(|status| discount_other_shares(status, result));
            }
            match self.judge(&statuses, settles_for_quorum) {
                // A node takes a moment to notice new shares.
                Err(_) if self.newcomers().is_some() && began.elapsed() < STATUS_TIMEOUT => {
                    sleep(LOOK_INTERVAL).await
                }
                verdict => return verdict,
            }
        }
    }

    fn judge(&self, statuses: &[Status], settles_for_quorum: bool) -> Result<()> {
        let (heard, faults) = (statuses.iter().map(|it| (it.node, it)), self.present.faults());
        if let Some((unable, why)) = self.unable(heard.clone()) {
            ensure!(settles_for_quorum && unable <= faults, "nothing was activated: {why}");
        }
        let unready = self.unready(heard);
        let (is_ready, has_quorum) = match self.newcomers() {
            None => (unready.is_empty(), unready.len() <= faults),
            // Newcomers cannot be asked. They and the silent are trusted to have what they signed for, unless a member has lost it.
            Some(newcomers) => {
                let has_lost_shares = statuses.iter().any(|it| unready.contains(&it.node));
                (!has_lost_shares && unready.len() <= faults, unready.len() + newcomers.len() <= faults)
            }
        };
        ensure!(
            is_ready || has_quorum && settles_for_quorum,
            "nothing was activated. On subnet {}, {}{}",
            self.id,
            self.describe(&unready).unwrap_or_default(),
            if has_quorum { ". To go on without them, add --quorum" } else { "" }
        );
        Ok(())
    }

    /// The seats that change hands, if a roster waits to be activated.
    fn newcomers(&self) -> Option<NodeSet> {
        let Change::Roster(roster) = &self.pending.as_ref()?.change else { return None };
        Some(self.present.seats_replaced_by(roster))
    }

    /// Whether this very result has been activated, and no later change has.
    fn has_activated(&self, result: &Resharing) -> bool {
        let newest = self.activated.as_ref().or(self.config.as_ref());
        newest
            .is_some_and(|it| it.epoch == result.epoch && it.membership.as_ref() == Some(&result.membership))
    }

    fn pending_version(&self) -> Option<u16> {
        if let Change::Version(version) = self.pending.as_ref()?.change { Some(version) } else { None }
    }

    /// Fails unless the subnet waits for this version, has activated it or runs it.
    async fn check_bound_for(&self, session: &Session, version: u16) -> Result<()> {
        let next = self.pending_version().or(self.activated.as_ref().map(|it| it.version));
        let is_bound = match next {
            Some(next) => next == version,
            None => {
                self.config.as_ref().is_some_and(|it| it.version == version)
                    || runs_version(&status_pool(session), self.id, version).await?
            }
        };
        ensure!(
            is_bound,
            "nothing was activated, since subnet {} does not wait for protocol version {version}. If it missed that order, submit it \
             again. Otherwise order the release anew",
            self.id
        );
        Ok(())
    }
}

/// Only this result's shares count. A node may also hold those of another attempt, or of a later order that a restore has undone.
fn discount_other_shares(status: &mut Status, result: &Resharing) {
    let wanted = format!(r#"tess_shares_held{{membership="{}"}}"#, result.membership.digest());
    let held = status.metric(&wanted).map(|_| (shares_for(result.epoch), 1));
    status.metrics.retain(|(name, _)| *name != shares_for(result.epoch));
    status.metrics.extend(held);
}

/// The metric by which a node says that it holds shares for that order.
fn shares_for(epoch: Epoch) -> String {
    format!(r#"tess_shares_for{{epoch="{epoch}"}}"#)
}

pub(crate) fn status_pool(session: &Session) -> ConnectionPool {
    if session.uses_gateways { session.pool.clone() } else { session.members_pool(STATUS_TIMEOUT) }
}

/// Those of the members that answer, which must be more than can lie.
async fn statuses(pool: &ConnectionPool, id: SubnetId) -> Result<Vec<Status>> {
    let statuses = pool.with_timeout(STATUS_TIMEOUT).statuses(id).await;
    ensure!(
        pool.network().subnet(id).is_some_and(|subnet| statuses.len() > subnet.faults()),
        "nothing was done, since only {} of the members of subnet {id} could be reached",
        statuses.len()
    );
    Ok(statuses)
}

/// Whether more of the subnet's members say so than can lie.
pub(crate) async fn runs_version(pool: &ConnectionPool, id: SubnetId, version: u16) -> Result<bool> {
    let statuses = statuses(pool, id).await?;
    let running = statuses.iter().filter(|it| it.metric("tess_protocol_version") == Some(version.into()));
    Ok(pool.network().subnet(id).is_some_and(|subnet| running.count() > subnet.faults()))
}

fn read_entry(file: &Path, subnet: SubnetId) -> Result<Member> {
    #[derive(Deserialize)]
    #[serde(deny_unknown_fields)]
    struct EntryFile {
        node: Vec<Entry>,
    }
    let Ok([entry]) = <[Entry; 1]>::try_from(toml::from_str::<EntryFile>(&read_text(file)?)?.node) else {
        bail!("it must have one [[node]]");
    };
    ensure!(entry.subnet == subnet, "it is for subnet {}", entry.subnet);
    entry.check_addresses()?;
    let Entry { name, peer, api, voting, link, .. } = entry;
    Ok(Member { name, voting, link, addresses: Addresses { peer, api } })
}

/// The present roster, with each of these seats given to the newcomer whose entry is in that file.
pub async fn roster(session: &Session, subnet: SubnetId, seats: &[(usize, PathBuf)]) -> Result<Change> {
    let Epochs { id, present, pending, activated, .. } = Epochs::read_newest(session, subnet).await?;
    ensure!(
        activated.is_none(),
        "subnet {id} is in the middle of a handover. Propose this once it has entered its next epoch, or once the order \
         `cancel-change` has called that off"
    );
    if let Some(PendingChange { epoch, .. }) = pending {
        session.remark(format!(
            "warning: order {epoch} has yet to be activated on subnet {id}. This order calls it off, and starts from the present members."
        ));
    }
    let mut members = present.members.clone();
    for (seat, file) in seats {
        let member = members.get_mut(*seat).with_context(|| format!("subnet {id} has no seat {seat}"))?;
        ensure!(*member == present.members[*seat], "seat {seat} is named twice");
        *member = read_entry(file, id).with_context(|| format!("cannot use {}", file.display()))?;
    }
    let change = Change::Roster(members.clone());
    change.check(&present, tess_protocol::PROTOCOL_VERSION)?;
    let mut addresses = BTreeSet::new();
    for address in members.iter().flat_map(|it| [&it.addresses.peer, &it.addresses.api]) {
        ensure!(addresses.insert(address), "the roster would have the address {address} twice");
    }
    Ok(change)
}

fn read_result(file: &Path) -> Result<Resharing> {
    let read = || anyhow::Ok(serde_json::from_str(&read_text(file)?)?);
    read().with_context(|| format!("cannot use {}", file.display()))
}

pub fn read_founding(file: &Path) -> Result<Resharing> {
    let founding = read_result(file)?;
    founding.check_founding().with_context(|| format!("{} does not found a subnet", file.display()))?;
    Ok(founding)
}

/// Begins the handover to the shares in a ceremony's `result`, or else to the version that was ordered. With `quorum` it does not
/// wait until all members are ready. With `release`, it takes only that version, and can be repeated. A subnet that does not enter the
/// epoch within the session's timeout is an error.
pub async fn activate(
    session: &Session,
    result: Option<&Path>,
    release: Option<u16>,
    quorum: bool,
    settings: &Settings,
    on_activated: impl Fn(Activated),
) -> Result<Vec<anyhow::Error>> {
    let result = result.map(read_result).transpose()?;
    let ids = match &result {
        Some(result) => vec![result.subnet],
        None => session.subnets().await?,
    };
    let mut due = try_join_all(ids.into_iter().map(|id| Epochs::read_newest(session, id))).await?;
    let await_entry = async |subnet, epoch| {
        let has_entered =
            timeout(session.pool.timeout(), wait_for_epoch(session, subnet, epoch)).await.is_ok();
        on_activated(Activated { subnet, epoch, has_entered });
        ensure!(
            has_entered,
            "subnet {subnet} was not seen to enter epoch {epoch} in time. The activation stands, and `tess status` shows what \
             the members wait for"
        );
        Ok(())
    };
    if let Some(result) = result.as_ref().filter(|result| due[0].has_activated(result)) {
        return Ok(Vec::from_iter(await_entry(result.subnet, result.epoch).await.err()));
    }
    let mut repeated = Vec::new();
    if result.is_none() {
        let version = release.or(due.iter().filter_map(Epochs::pending_version).max()).context(
            "no subnet waits for a new version. To repeat its activation, name it with --release. For new members or shares, name the \
             ceremony's result",
        )?;
        // Streams between two versions wait, so no subnet goes ahead unless all can.
        try_join_all(due.iter().map(|it| it.check_bound_for(session, version))).await?;
        for done in Vec::from_iter(due.extract_if(.., |it| it.pending_version().is_none())) {
            let epoch = done.activated.map_or(done.present.epoch, |it| it.epoch);
            if release.is_some() {
                repeated.push((done.id, epoch));
            }
        }
    }
    try_join_all(due.iter().map(|it| it.check_ready(session, result.as_ref(), quorum))).await?;

    let sender = Sender::new(session, TenantId::OPERATOR, settings)?;
    let activate = async |id| {
        let pending = due.iter().find(|it| it.id == id).and_then(|it| it.pending.as_ref());
        let epoch = pending.context("no order waits to be activated there")?.epoch;
        sender.call(id, ACTIVATE, &encode(&Activation { epoch, resharing: result.clone() })).await?;
        await_entry(id, epoch).await
    };
    let mut errors = on_each(due.iter().map(|it| it.id), activate).await;
    let entries = join_all(repeated.into_iter().map(|(id, epoch)| await_entry(id, epoch))).await;
    errors.extend(entries.into_iter().filter_map(Result::err));
    Ok(errors)
}

async fn wait_for_epoch(session: &Session, id: SubnetId, epoch: Epoch) {
    while !Epochs::read(session, &session.pool, id).await.is_ok_and(|now| now.present.epoch >= epoch) {
        sleep(LOOK_INTERVAL).await;
    }
}
