//! Holds an outbox back if a restore has lost entries that were posted, and they would come back under other keys.
//!
//! That is so if their ids came from the time, as before protocol version 16, or if the settings' name now stands for a cell with
//! other keys. Only the bridge's folder can show it, since the chain has forgotten.
//!
//! An outbox is also held if a bridge from before version 17 may have posted its open entries, under that release's keys.

use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use tess_crypto::Hash;
use tess_protocol::{BlockMark, Header, NetworkId, SubnetId, decode, encode};
use tess_session::Session;
use tess_session::home::sync_name;

use super::payer::Payer;
use crate::config::OutboxConfig;

/// In `DIR/client`. It has a [`Posted`] for each outbox that has been served.
const FOLDER: &str = "outboxes";

#[derive(BorshSerialize, BorshDeserialize)]
struct Posted {
    network: NetworkId,
    subnet: SubnetId,
    /// As [`Payer::identity`].
    payer: Hash,
    /// If the chain has this block, it has the cell, and each entry with an id from the time that has been posted.
    block: BlockMark,
    has_ids_from_the_time: bool,
}

/// Whether the key ends in an id that begins with a time since 2020, in microseconds, as `Outbox::push` once made it.
pub(super) fn is_from_the_time(key: &[u8]) -> bool {
    key.last_chunk()
        .is_some_and(|id| (1_577_836_800_000_000..1 << 53).contains(&(u128::from_be_bytes(*id) >> 64)))
}

/// It must succeed before [`note`]. `may_have_other_keys` counts only the first time, since later entries are this release's own.
pub(super) fn take_over(session: &Session, config: &OutboxConfig, may_have_other_keys: bool) -> Result<()> {
    let file = file_of(session, config);
    let [is_taken_over, hold] = ["taken-over", "held"].map(|it| file.with_extension(it));
    let mark = |file: &Path| {
        fs::create_dir_all(file.with_file_name(""))
            .and_then(|()| File::create(file))
            .and_then(|_| file.ancestors().take(2).try_for_each(sync_name))
            .with_context(|| format!("cannot write {}", file.display()))
    };
    if may_have_other_keys && !file.try_exists()? && !is_taken_over.try_exists()? {
        mark(&hold)?;
        mark(&is_taken_over)?;
    }
    ensure!(
        !hold.try_exists()?,
        "nothing is posted. A bridge from before version 17 seems to have served this cell, so an entry that it has posted would now get \
         another key, and be paid twice. Compare the waiting entries with the webhook's records, and have it answer those that it \
         knows without acting. Then delete {}",
        hold.display()
    );
    Ok(())
}

/// It must succeed before a payer's first post, and before the first post of any id from the time. `header` is of their reading.
pub(super) async fn note(
    session: &Session,
    config: &OutboxConfig,
    payer: Payer,
    header: Header,
    has_ids_from_the_time: bool,
) -> Result<()> {
    let file = file_of(session, config);
    let (network, payer) = (session.pool.network().id, payer.identity());
    let last = read(&file).with_context(|| format!("cannot read {}", file.display()))?;
    if let Some(last) = last.filter(|it| it.network == network) {
        let may_differ = last.payer != payer || last.has_ids_from_the_time;
        ensure!(
            !may_differ || session.pool.has_block(last.subnet, last.block).await?,
            "nothing is posted. A restore has lost {}, so an entry that was posted then would now get another key, and be paid twice. \
             Compare the waiting entries with the webhook's records, and have it answer those that it knows without acting. Then delete {}",
            if last.payer == payer {
                "entries of a module from before version 16"
            } else {
                "the cell that was served before"
            },
            file.display()
        );
        if last.payer == payer && !has_ids_from_the_time {
            return Ok(());
        }
    }
    let block = BlockMark { height: header.height, time: header.time, provenance: None };
    let posted = Posted { network, subnet: header.subnet, payer, block, has_ids_from_the_time };
    // Bridges that share the folder each have a draft of their own.
    let draft = file.with_extension(session.client.public().to_string());
    write(&file, &draft, &posted).with_context(|| format!("cannot write {}", file.display()))
}

fn file_of(session: &Session, config: &OutboxConfig) -> PathBuf {
    let name = Hash::of(&encode(&(session.tenant, &config.cell, config.posted_name())));
    session.home.path().with_file_name(FOLDER).join(name.to_string())
}

fn read(file: &Path) -> Result<Option<Posted>> {
    match fs::read(file) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        bytes => Ok(Some(decode(&bytes?)?)),
    }
}

fn write(file: &Path, draft: &Path, posted: &Posted) -> std::io::Result<()> {
    fs::create_dir_all(file.with_file_name(""))?;
    let mut handle = File::create(draft)?;
    handle.write_all(&encode(posted))?;
    handle.sync_all()?;
    fs::rename(draft, file)?;
    file.ancestors().take(2).try_for_each(sync_name)
}
