//! Executes the blocks that an older release logged after its newest checkpoint, and certifies the result.
//!
//! They run under today's rules, with their own heights, times and draws. What a handler does with those is the same in every
//! version. Prices, quotas and the manager's checks are not, so a block whose result rests on one of them is refused.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use tess_crypto::Hash;
use tess_crypto::threshold::{Combiner, Shares};
use tess_disk::{Disk, Log};
use tess_execution::{Executed, Executor, Summary};
use tess_protocol::api::Rejection;
use tess_protocol::keys::KeyRange;
use tess_protocol::limits::ARGS_BYTES_MAX;
use tess_protocol::manager::Tenant;
use tess_protocol::{
    Block, Certificate, Failure, FinalizedBlock, Header, Identity, Network, NodeId, OutcomeChunk, SubnetId,
    Verdict, decode, encode, keys,
};
use tess_replica::DiskVersion;
use tess_state::{Progress, State};

use super::NodeDisk;
use super::old_log::OldLog;
use crate::Folder;
use crate::folder::IDENTITY_FILE;

const MEMORY_BUDGET_BYTES: usize = 512 << 20;
const STATE_FILES: &str = "state-";
const LIAR_FILES: &str = "liar-";
/// Slices that are made today bear stamps (rule `slices.stamps`), which the receiver's log of an earlier version does not show.
const FIRST_WITH_STAMPS: u16 = 6;
const LAST_WITH_AN_OUTCOME_ALLOWANCE: u16 = 9;
const OUTCOME_ALLOWANCE_MIN: u64 = 16 << 20;
/// Earlier versions ran messages from different senders in an order that this release cannot repeat.
const FIRST_WITH_A_KNOWN_ORDER: u16 = 10;

/// Writes a new data folder under `draft` for each node of the subnet, and returns how many calls it ran.
pub(super) fn subnet(folder: &Folder, subnet: SubnetId, version: u16, draft: &Path) -> Result<usize> {
    let (mut members, mut old, mut new) = (Vec::<Identity>::new(), Vec::new(), Vec::new());
    for node in folder.network().nodes().filter(|node| node.subnet == subnet) {
        let file = folder.data(node).with_file_name(IDENTITY_FILE);
        let keys = fs::read(&file).with_context(|| format!("cannot read {}", file.display()))?;
        members.push(serde_json::from_slice(&keys)?);
        old.push(NodeDisk::open(folder, node, folder.data(node))?);
        new.push(NodeDisk::open(folder, node, draft.join(node.to_string()))?);
    }

    let mut log = OldLog::new(version, &members);
    let mut newest: Option<(Option<Header>, State, NodeId)> = None;
    for (old, new) in old.iter().zip(&new) {
        // Opening a log or a state may tidy its files, so only copies are opened.
        old.copy_to(new, "")?;
        Log::open(new.disk.clone())?.1.records.iter().try_for_each(|record| log.add(record))?;
        let (state, saved) = State::open(new.disk.clone(), MEMORY_BUDGET_BYTES)?;
        let header = saved.map(|saved| decode::<Certificate>(&saved.note)).transpose()?.map(|it| it.header);
        if newest.as_ref().is_none_or(|(best, ..)| header > *best) {
            newest = Some((header, state, new.node));
        }
    }
    let (checkpoint, mut state, source) = newest.context("the subnet has no nodes")?;

    let blocks = log.blocks_after(checkpoint).with_context(|| format!("on subnet {subnet}"))?;
    let executor = Executor::new(folder.network().clone(), subnet, None);
    let (block, root, calls) = execute(executor, &mut state, version, blocks).with_context(|| {
        format!("the last blocks of subnet {subnet} might run differently under this release")
    })?;
    let header = Header { subnet, height: block.height, time: block.time, block: block.hash(), root };
    let version = state.version(block.height.0)?;
    let mut part = state.checkpoint(&version, encode(&certify(folder.network(), &members, header)?))?;
    while let Progress::More(next) = state.checkpointed(part.write()?)? {
        part = next;
    }
    drop(state);

    let source = &new[usize::from(source.index.0)];
    for new in &new {
        let is_source = new.node == source.node;
        let is_kept = |name: &str| name.starts_with(LIAR_FILES) || is_source && name.starts_with(STATE_FILES);
        new.disk.list()?.iter().filter(|name| !is_kept(name)).try_for_each(|name| new.disk.remove(name))?;
        if !is_source {
            source.copy_to(new, STATE_FILES)?;
        }
        DiskVersion::mark(&*new.disk)?;
    }
    Ok(calls)
}

/// Returns the last block, the root after it, and how many calls ended.
fn execute(
    mut executor: Executor,
    state: &mut State,
    version: u16,
    blocks: Vec<FinalizedBlock>,
) -> Result<(Block, Hash, usize)> {
    let before = executor.summary(state);
    let (mut last, mut calls) = (before.block.clone(), 0);
    let mut outcome_bytes = bytes_of(state, KeyRange::under(keys::outcomes()));
    for finalized in blocks {
        let executed = executor.execute(state, &finalized)?;
        let chunks = keys::outcome_chunk(finalized.block.height, 0);
        outcome_bytes += bytes_of(state, KeyRange { start: chunks, ..KeyRange::under(keys::outcomes()) });
        ensure!(
            version > LAST_WITH_AN_OUTCOME_ALLOWANCE
                || outcome_bytes + executed.messages * (ARGS_BYTES_MAX as u64)
                    < least_allowance(state, &executed.summary)?,
            "in block {}, calls may have been turned away for the size of their outcomes",
            finalized.block.height
        );
        last = finalized.block;
        ensure!(
            version >= FIRST_WITH_A_KNOWN_ORDER || !may_have_a_race(&executed),
            "in block {}, messages may have run in another order",
            last.height
        );
        check_is_alike_in_all_versions(state, &executed)
            .with_context(|| format!("in block {}", last.height))?;
        ensure!(
            version >= FIRST_WITH_STAMPS || slices_sent(&executed.summary) == slices_sent(&before),
            "block {} sends messages to another subnet",
            last.height
        );
        calls += executed.outcomes.iter().filter(|(.., is_last)| *is_last).count();
    }
    // No client has seen a certificate of this height, so the new one contradicts none.
    let block = Block { opinions: Vec::new(), ..last.skip_block() };
    let executed = executor.execute(state, &FinalizedBlock { block: block.clone(), batches: Vec::new() })?;
    Ok((block, executed.root, calls))
}

/// Whether the block ran several calls, and also messages between cells, by which their chains could meet.
fn may_have_a_race(executed: &Executed) -> bool {
    let calls = BTreeSet::from_iter(executed.outcomes.iter().map(|(call, ..)| call));
    calls.len() > 1 && executed.messages > calls.len() as u64
}

fn bytes_of(state: &mut State, range: KeyRange) -> u64 {
    let mut bytes = 0;
    state.scan(&range.start, &range.end, |_, value| {
        bytes += value.len() as u64;
        true
    });
    bytes
}

/// Earlier versions turned a tenant's calls away once its outcomes, and the largest reply for each message that waited, came to this.
fn least_allowance(state: &mut State, summary: &Summary) -> Result<u64> {
    let mut least = u64::MAX;
    for (id, _) in &summary.tenants {
        let terms = state.get(&keys::tenant(*id)).map(decode::<Tenant>).transpose()?;
        least = terms.map_or(least, |terms| least.min(terms.quotas.storage_bytes));
    }
    Ok(least.max(OUTCOME_ALLOWANCE_MIN))
}

fn slices_sent(summary: &Summary) -> BTreeMap<SubnetId, u64> {
    summary.streams.iter().map(|(peer, head)| (*peer, head.sent)).filter(|(_, sent)| *sent > 0).collect()
}

fn check_is_alike_in_all_versions(state: &mut State, executed: &Executed) -> Result<()> {
    let Summary { block, has_backlog, .. } = &executed.summary;
    ensure!(!has_backlog || block.payload.gas == 0, "there is more work than gas");
    ensure!(executed.undecodable.is_empty() && executed.out_of_line.is_empty(), "a stream stops");
    for (_, why) in &executed.rejected {
        let is_alike =
            matches!(why, Rejection::NonceUsed { .. } | Rejection::UnknownCell(_) | Rejection::NotOwner);
        ensure!(is_alike, "a call is turned away: {why}");
    }
    for (_, chunk, _) in &executed.outcomes {
        let row = state.get(&keys::outcome_chunk(block.height, *chunk)).context("an outcome is missing")?;
        for outcome in decode::<OutcomeChunk>(row)?.outcomes {
            match outcome.verdict {
                Verdict::Failed(Failure::UnknownCell | Failure::UnknownMethod | Failure::Trapped(_)) => {}
                Verdict::Failed(failure) => bail!("a call fails: {failure}"),
                _ => {}
            }
        }
    }
    Ok(())
}

fn certify(network: &Network, members: &[Identity], header: Header) -> Result<Certificate> {
    let mut shares = Shares::new(&header.message(network.id));
    for (index, member) in members.iter().enumerate() {
        shares.add(index, shares.sign(&member.certifying));
    }
    let combiner = Combiner::new(&network.subnets[usize::from(header.subnet.0)].certifying)?;
    let signature =
        combiner.combine(&mut shares, |_| false).context("the nodes' keys are not the network's")?;
    Ok(Certificate { header, signature })
}
