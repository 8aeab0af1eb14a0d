//! Holds an outbox back while a payment that it has, or will get, may have been posted under another key.
//!
//! A payment's key changes only with its cell's identity, with an id that comes from the time, or with a bridge from before
//! version 17. The folder has a note for each outbox that it has served, by the outbox's keys and not by the settings' words.
//!
//! * A folder without that note knows nothing of what others have posted. It goes on only if the chain shows the cell's whole past.
//! * A folder with it goes on, unless ids come from the time and the subnet has been restored since.
//!
//! A hold is a file, and the owner's word is to delete it.

use std::cell::Cell;
use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use tess_crypto::Hash;
use tess_protocol::keys::{self, KeyRange};
use tess_protocol::{BlockMark, CellId, Header, NetworkId, SubnetId, catalog, decode, encode};
use tess_session::Session;
use tess_session::home::sync_name;

use super::{Outbox, Payer};
use crate::restores::{contents, mark_of, restored_since};

/// In `DIR/client`. It has a [`Posted`] for each outbox that has been served.
const FOLDER: &str = "outboxes";

const RESTORED: &str =
    "This folder has not served the cell before, and a restore may have lost another cell that it stands for";
const OLDER_BRIDGE: &str = "This folder has not served the cell before, and a bridge from before version 17 may have. Stop any such bridge";
const MOVED: &str = "This folder has not served the cell before, and its past is on another network";
const FROM_THE_TIME: &str =
    "A restore may have lost entries of a module from before version 16, whose ids come from the time";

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

/// It must succeed before a payer's first post, and before the first post of any id from the time. `header` is of their reading.
pub(super) async fn note(
    outbox: &Outbox,
    payer: Payer,
    header: Header,
    has_ids_from_the_time: bool,
) -> Result<()> {
    let (session, config) = (&**outbox.session, &outbox.config);
    let (network, identity, name) = (session.pool.network().id, payer.identity(), config.posted_name());
    let file_for = |words: Vec<u8>| folder_of(session).join(Hash::of(&words).to_string());
    // Version 18 named its notes by the settings.
    let files = [encode(&(identity, name)), encode(&(session.tenant, &config.cell, name))].map(file_for);
    require_no_hold(&files)?;
    let last = match read(&files[0])? {
        None => read(&files[1])?.filter(|it| it.payer == identity),
        last => last,
    };
    let is_dated = has_ids_from_the_time || last.as_ref().is_some_and(|it| it.has_ids_from_the_time);
    let doubt = match last {
        None => doubt_of_a_newcomer(outbox, payer).await?,
        Some(_) if !is_dated => None,
        Some(last) if last.network != network => Some(FROM_THE_TIME),
        Some(last) => {
            restored_since(session, last.subnet, Some(last.block)).await?.0.then_some(FROM_THE_TIME)
        }
    };
    if let Some(doubt) = doubt {
        write(session, &hold_beside(&files[0]), doubt.as_bytes())?;
    }
    let has_ids_from_the_time = if doubt.is_some() { has_ids_from_the_time } else { is_dated };
    let block = match has_ids_from_the_time {
        true => restored_since(session, header.subnet, None).await?.1,
        false => mark_of(header),
    };
    let posted = Posted { network, subnet: header.subnet, payer: identity, block, has_ids_from_the_time };
    write(session, &files[0], &encode(&posted))?;
    outbox.is_new.set(false);
    // Another bridge in the folder may have written the note that this one read.
    require_no_hold(&files)
}

/// Why a folder that has no note of the outbox cannot vouch for its past.
async fn doubt_of_a_newcomer(outbox: &Outbox, payer: Payer) -> Result<Option<&'static str>> {
    let (session, config) = (&**outbox.session, &outbox.config);
    if outbox.is_new.get() {
        return Ok(None);
    }
    if has_lost_a_served_cell(session).await? {
        return Ok(Some(RESTORED));
    }
    let (Session { pool, client, .. }, cell) = (session, payer.cell);
    let rows = vec![KeyRange::only(catalog::creation_time(cell)), KeyRange::under(keys::realign_answers())];
    let pages = pool.read(Some(client), cell.subnet, rows).await?.pages;
    // Only a cell that was created on this network since version 18 has one.
    if pages[0].entries.is_empty() {
        if payer.origin != pool.network().id && !outbox.calls.has_former_store() {
            return Ok(Some(MOVED));
        }
        if payer.may_have_had_other_keys(&session.home.path().with_file_name(""))? {
            return Ok(Some(OLDER_BRIDGE));
        }
    }
    // The subnet that was restored may be down now.
    if !pages[1].entries.is_empty() {
        return Ok(Some(RESTORED));
    }
    let is_restored = Cell::new(restored_since(session, cell.subnet, None).await?.0);
    let ask = async |subnet| {
        let is_it = subnet != cell.subnet && restored_since(session, subnet, None).await?.0;
        is_restored.update(|any| any || is_it);
        Ok(())
    };
    // An outbox that is given by its cell's id is served while other subnets are down.
    match session.on_subnets(None, ask).await.pop() {
        Some(error) if !is_restored.get() && config.cell.parse::<CellId>().is_err() => Err(error),
        _ => Ok(is_restored.get().then_some(RESTORED)),
    }
}

/// Disks that go back to snapshots may leave no record in the chain, but the folder's other notes may show it.
async fn has_lost_a_served_cell(session: &Session) -> Result<bool> {
    let files = match fs::read_dir(folder_of(session)) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(false),
        files => files?.map(|it| Ok(it?.path())).collect::<Result<Vec<_>>>()?,
    };
    let notes = files.iter().filter(|it| it.extension().is_none()).filter_map(|it| read(it).transpose());
    for Posted { network, subnet, block, .. } in notes.collect::<Result<Vec<_>>>()? {
        // A subnet that does not answer is left to the caller, which asks each.
        if network == session.pool.network().id
            && !session.pool.has_block(subnet, block).await.unwrap_or(true)
        {
            return Ok(true);
        }
    }
    Ok(false)
}

fn require_no_hold(notes: &[PathBuf]) -> Result<()> {
    for hold in notes.iter().map(|it| hold_beside(it)) {
        let doubt = contents(&hold)?.map(|it| String::from_utf8_lossy(&it).into_owned());
        ensure!(
            doubt.is_none(),
            "nothing is posted, since a payment that has been made could now get another key, and be made twice. {}. \
             Unless this outbox is a new one, compare its entries with the webhook's records, and have that answer those that it knows \
             without acting. Then delete {}",
            doubt.filter(|it| !it.is_empty()).as_deref().unwrap_or(OLDER_BRIDGE),
            hold.display()
        );
    }
    Ok(())
}

fn folder_of(session: &Session) -> PathBuf {
    session.home.path().with_file_name(FOLDER)
}

fn hold_beside(note: &Path) -> PathBuf {
    note.with_extension("held")
}

fn read(file: &Path) -> Result<Option<Posted>> {
    contents(file)?
        .map(|it| decode(&it))
        .transpose()
        .with_context(|| format!("cannot read {}", file.display()))
}

fn write(session: &Session, file: &Path, bytes: &[u8]) -> Result<()> {
    // Bridges that share the folder each have a draft of their own.
    let draft = file.with_extension(session.client.public().to_string());
    let write = || {
        fs::create_dir_all(file.with_file_name(""))?;
        let mut handle = File::create(&draft)?;
        handle.write_all(bytes)?;
        handle.sync_all()?;
        fs::rename(&draft, file)?;
        file.ancestors().take(2).try_for_each(sync_name)
    };
    write().with_context(|| format!("cannot write {}", file.display()))
}
