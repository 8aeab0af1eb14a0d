//! Tells whether a subnet has been restored from a backup. The chain records that itself, so a new folder or an older copy learns it too.

use std::cell::RefCell;
use std::collections::HashMap;
use std::fs;
use std::io::ErrorKind;
use std::path::Path;
use std::rc::Rc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures_util::future::join_all;
use tess_client::{Page, Reading};
use tess_node::birth;
use tess_protocol::keys::{self, KeyRange};
use tess_protocol::{Ancestry, BlockMark, Fork, Header, Height, Provenance, SubnetId, decode};
use tess_session::Session;
use tokio::sync::OnceCell;
use tokio::time::sleep;

use super::others::StoreFile;
use super::store::{ANSWER_LIFETIME, Store, SubnetRecord};
use super::upstream::Sessions;

const SUSPICION_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// A bridge that stops this soon after a restore needs the owner's word, as if it had been stopped during it.
const FOLLOW_INTERVAL: Duration = Duration::from_secs(30);

pub(super) fn mark_of(header: Header) -> BlockMark {
    BlockMark { height: header.height, time: header.time, provenance: None }
}

/// Who made the last block, by a page of [`keys::recent_ancestry`].
fn provenance_in(Page { entries, .. }: &Page) -> Result<Option<Provenance>> {
    let row = |key: &[u8]| anyhow::Ok(entries.iter().find(|it| it.0 == key).map(|it| it.1.to_vec()));
    let last = Ancestry::read(row)?.latest().max_by_key(|(_, made)| made.height);
    Ok(last.map(|(maker, made)| Provenance::new(maker, made)))
}

/// The value of a page that was read for one key.
pub(super) fn row_in<T: borsh::BorshDeserialize>(page: &Page) -> Result<Option<T>> {
    Ok(page.entries.first().map(|(_, row)| decode(row)).transpose()?)
}

/// Whether the subnet has been restored since it had that block, or ever. Also returns the block at which that was read.
pub(super) async fn restored_since(
    Session { pool, client, .. }: &Session,
    subnet: SubnetId,
    since: Option<BlockMark>,
) -> Result<(bool, BlockMark)> {
    let rows = [
        keys::suspected_restore(),
        keys::forks(),
        keys::cleared_restore(),
        keys::time_gaps(),
        keys::reported_restore(),
    ];
    let began = Instant::now();
    let Reading { certificate, pages, .. } = loop {
        let ranges =
            Vec::from_iter(rows.iter().cloned().map(KeyRange::only).chain([keys::recent_ancestry()]));
        let reading = pool.allowing_any_age().read(Some(client), subnet, ranges).await?;
        // Rule `restore.suspected`. The makers of the next few blocks settle it.
        if row_in::<u8>(&reading.pages[0])? != Some(0) {
            break reading;
        }
        ensure!(
            began.elapsed() < pool.timeout(),
            "subnet {subnet} cannot yet tell whether it has been restored"
        );
        sleep(SUSPICION_POLL_INTERVAL).await;
    };
    let forks: Vec<Fork> = row_in(&pages[1])?.unwrap_or_default();
    // Before version 18 a restore left only the height of its `realign`.
    let last = forks.iter().map(|it| it.highest).max().or(row_in::<Height>(&pages[2])?);
    let last = last.max(row_in(&pages[4])?);
    let now = BlockMark { provenance: provenance_in(&pages[rows.len()])?, ..mark_of(certificate.header) };
    let Some(since) = since else { return Ok((last.is_some(), now)) };
    let gaps: tess_protocol::TimeGaps = row_in(&pages[3])?.unwrap_or_default();
    // A lost block is above its fork, and slow clocks leave it in no gap. Only its provenance then shows the loss.
    let is_above_a_fork = last.is_some() && since.provenance.is_some();
    let seems_lost =
        since.height >= now.height && since != now || gaps.contains(since.time) || is_above_a_fork;
    Ok((last > Some(since.height) || seems_lost && !pool.has_block(subnet, since).await?, now))
}

/// A launcher's folder that is copied whole has the nodes and the store, which may have gone back together. Rule `start.copied` excuses
/// the nodes, so the chain records nothing. The launcher's file `born` then changes, and the store keeps its last text beside it.
pub(super) async fn doubt_a_copied_launcher(
    session: &Session,
    file: &StoreFile,
    store: &Store,
) -> Result<()> {
    let (born, note) = (file.client_folder().with_file_name(birth::FILE), file.path.with_extension("born"));
    let (Some(mut now), then) = (contents(&born)?, contents(&note)?) else { return Ok(()) };
    // The launcher may have yet to start.
    now.push(birth::is_copy(&born).into());
    if then.as_ref() == Some(&now) {
        return Ok(());
    }
    for subnet in session.pool.network().subnet_ids() {
        if let Some(record) = store.subnet_record(subnet)?.filter(|_| then.is_some()) {
            let doubted_until_s = store.now_s() + ANSWER_LIFETIME.as_secs();
            store.note_subnet(subnet, SubnetRecord { doubted_until_s, ..record }).await;
        }
    }
    // A note that is cut short only raises the doubt again.
    fs::write(&note, now).with_context(|| format!("cannot write {}", note.display()))
}

/// `None` if there is no such file.
pub(super) fn contents(file: &Path) -> Result<Option<Vec<u8>>> {
    match fs::read(file) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        bytes => bytes.map(Some).with_context(|| format!("cannot read {}", file.display())),
    }
}

/// Tells whether a subnet was restored while the store was closed. The store may then be an older copy, and the chain has lost the
/// nonces that would show it. A store that is open through a restore has had every call.
pub(super) struct MissedRestores {
    /// Whether the owner has said that the store has missed no call which will be repeated.
    is_vouched_for: bool,
    /// By subnet, the store's time until which it is in doubt.
    doubts: RefCell<HashMap<SubnetId, Rc<OnceCell<u64>>>>,
    /// The last that this run has noted of each subnet.
    blocks: RefCell<HashMap<SubnetId, BlockMark>>,
}

impl MissedRestores {
    pub(super) fn new(is_vouched_for: bool) -> Self {
        Self { is_vouched_for, doubts: RefCell::default(), blocks: RefCell::default() }
    }

    pub(super) fn last_block(&self, subnet: SubnetId) -> Option<BlockMark> {
        self.blocks.borrow().get(&subnet).copied()
    }

    pub(super) async fn is_in_doubt(
        &self,
        session: &Session,
        store: &Store,
        subnet: SubnetId,
    ) -> Result<bool> {
        Ok(self.doubted_until_s(session, store, subnet).await? > store.now_s())
    }

    async fn doubted_until_s(&self, session: &Session, store: &Store, subnet: SubnetId) -> Result<u64> {
        let judge = async || {
            let last = store.subnet_record(subnet)?;
            let (is_restored, block) = restored_since(session, subnet, last.map(|it| it.block)).await?;
            let doubted_until_s = match (self.is_vouched_for, is_restored) {
                (true, _) => 0,
                (false, true) => store.now_s() + ANSWER_LIFETIME.as_secs(),
                (false, false) => last.map_or(0, |it| it.doubted_until_s),
            };
            self.blocks.borrow_mut().insert(subnet, block);
            drop(store.note_subnet(subnet, SubnetRecord { block, doubted_until_s }));
            anyhow::Ok(doubted_until_s)
        };
        let doubt = self.doubts.borrow_mut().entry(subnet).or_default().clone();
        doubt.get_or_try_init(|| Box::pin(judge())).await.copied()
    }

    /// Keeps noting each subnet's newest block, so that the next run does not doubt a restore that this one has been through.
    pub(super) async fn follow(&self, session: &Sessions, store: &Store) {
        let note = async |subnet| {
            let doubted_until_s = self.doubted_until_s(session, store, subnet).await?;
            let (_, block) = restored_since(session, subnet, None).await?;
            self.blocks.borrow_mut().insert(subnet, block);
            store.note_subnet(subnet, SubnetRecord { block, doubted_until_s }).await;
            anyhow::Ok(())
        };
        loop {
            join_all(session.pool.network().subnet_ids().map(note)).await;
            sleep(FOLLOW_INTERVAL).await;
        }
    }
}
