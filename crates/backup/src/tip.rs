//! **`backup.same-chain`.** Where a backup's chain ends, which decides what may replace it.
//!
//! The state says so itself. A copy is kept beside it, so that a state that no longer opens can still be repaired from its own chain.
//!
//! A refresh applies the test of `catch-up.same-chain` to each maker's last block in the backup, and goes on
//! only if they are proven. It also keeps those blocks in the file `state-chain-tip`, for when the state does
//! not open. With neither the state nor that file, it changes nothing.

use std::sync::Arc;

use anyhow::{Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use tess_crypto::Hash;
use tess_disk::Disk;
use tess_node::DataFolder;
use tess_protocol::{Ancestry, Certificate, Header, Incarnation, NodeIndex, Presence, decode, encode};
use tess_state::State;

use crate::copy::MEMORY_BUDGET_BYTES;
use crate::shelf::{MANIFEST_PREFIX, UNFINISHED, lost_refresh, read_small_file, was_interrupted};

const FILE: &str = "state-chain-tip";

/// Why the source's state may not replace the folder's.
#[derive(Debug)]
pub(crate) struct NoSuccessor(String);

impl std::fmt::Display for NoSuccessor {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        f.write_str(&self.0)
    }
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Tip {
    header: Header,
    latest_blocks: Vec<(NodeIndex, Incarnation)>,
}

impl Tip {
    pub(crate) fn new(header: Header, ancestry: Option<&Ancestry>) -> Self {
        Self { header, latest_blocks: ancestry.into_iter().flat_map(Ancestry::latest).collect() }
    }

    /// `None` if no backup was ever finished there. Fails if one was, and nothing tells of which chain.
    pub(crate) fn of_backup(folder: &Arc<DataFolder>) -> Result<Option<Self>> {
        let names = folder.list()?;
        let state_files = Vec::from_iter(names.iter().filter(|name| tess_state::is_own_file(name)));
        if state_files.is_empty() {
            return Ok(None);
        }
        let (kept, is_unfinished) = (Self::read(folder), names.iter().any(|name| name == UNFINISHED));
        let without_state = |kept: Option<Self>, damage: &str| {
            ensure!(
                kept.is_some() || is_unfinished,
                "the backup is damaged ({damage}), and has no sound file `{FILE}` to show that it is of the source's chain. It is \
                 left as it is, since it may be the last copy of saved calls; use an empty folder"
            );
            Ok(kept)
        };
        if !state_files.iter().any(|name| name.starts_with(MANIFEST_PREFIX)) {
            let kept = without_state(kept, "its manifest is missing")?;
            // A state that opens without any manifest deletes its segments. Beside a damaged one they stay until they are replaced.
            if kept.is_some() {
                folder.open(&format!("{MANIFEST_PREFIX}0"))?;
            }
            return Ok(kept);
        }
        if let Some(damage) = lost_refresh(folder)? {
            return without_state(kept, &damage);
        }

        let (mut state, saved) = State::open(folder.clone(), MEMORY_BUDGET_BYTES)?;
        if let Some(damage) = state.damage_at_open().first()
            && (saved.is_none() || !was_interrupted(folder)?)
        {
            return without_state(kept, damage);
        }
        let Some(saved) = saved else { return Ok(None) };
        let (header, ancestry) = (decode::<Certificate>(&saved.note)?.header, read_ancestry(&mut state).ok());
        let tip = Self::new(header, ancestry.as_ref());
        match kept {
            Some(kept) if kept.header == header => Ok(Some(kept)),
            _ => tip.keep(folder).map(|()| Some(tip)),
        }
    }

    fn read(folder: &DataFolder) -> Option<Self> {
        let (tip, hash): (Self, Hash) = decode(&read_small_file(folder, FILE).ok()??).ok()?;
        (Hash::of(&encode(&tip)) == hash).then_some(tip)
    }

    pub(crate) fn keep(&self, folder: &DataFolder) -> Result<()> {
        Ok(folder.write_whole(FILE, &encode(&(self, Hash::of(&encode(self)))))?)
    }

    /// Fails unless the state under `fetched`, whose ancestry this is, is proven to descend from this tip.
    pub(crate) fn check_leads_to(&self, fetched: &Header, ancestry: &Ancestry, faults: usize) -> Result<()> {
        let held = &self.header;
        check_may_lead_to(held, fetched, ancestry)?;
        let presence = ancestry.presence_of_chain(&self.latest_blocks, faults);
        ensure!(held == fetched || presence != Presence::Absent, on_another_chain(held));
        ensure!(
            held == fetched || presence == Presence::Present,
            NoSuccessor(format!(
                "nothing shows that the source's chain has the folder's block at height {}, which is of protocol version 13 or older, \
                 of very many restarts ago, or just above a restore. The folder keeps its state, and can still be restored; use an empty one",
                held.height
            ))
        );
        Ok(())
    }
}

/// The part of [`Tip::check_leads_to`] that needs only the heights and the dates.
pub(crate) fn check_may_lead_to(held: &Header, fetched: &Header, ancestry: &Ancestry) -> Result<()> {
    check_not_behind(held, fetched)?;
    let may_descend =
        held.height < fetched.height && held.time < fetched.time && !ancestry.gaps.contains(held.time);
    ensure!(held == fetched || may_descend, on_another_chain(held));
    Ok(())
}

fn on_another_chain(held: &Header) -> NoSuccessor {
    NoSuccessor(format!(
        "the source is on another chain, which lacks the folder's block at height {}. The subnet has been restored or founded \
         again. The folder keeps its state, which may be the last copy of saved calls; use an empty one",
        held.height
    ))
}

pub(crate) fn check_not_behind(held: &Header, offered: &Header) -> Result<()> {
    let (held, offered) = (held.height, offered.height);
    ensure!(
        held <= offered,
        NoSuccessor(format!("the folder is at height {held} already, and the source only at {offered}"))
    );
    Ok(())
}

pub(crate) fn read_ancestry(state: &mut State) -> Result<Ancestry> {
    let ancestry = Ancestry::read(|key| anyhow::Ok(state.get(key).map(<[u8]>::to_vec)));
    state.health()?;
    ancestry
}
