//! Fetching a certified state from one source into one folder.

use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use tess_crypto::threshold::Verifier;
use tess_disk::Disk;
use tess_node::DataFolder;
use tess_protocol::{Ancestry, Certificate, Header, Network, SubnetId, decode, encode};
use tess_state::{Checkpoint, Download, Error, KEY_BYTES_MAX, Progress, Received, State};
use tess_state::{SnapshotRequest, SnapshotResponse};

use crate::Copied;
use crate::tip::{check_may_lead_to, check_not_behind, read_ancestry};

pub(crate) const MEMORY_BUDGET_BYTES: usize = 256 << 20;
/// Rule `snapshot.pieces`. A copy whose download has started again so often would never end.
const RESTARTS_MAX: u32 = 3;

pub(crate) trait Source {
    /// Of the newest state that it can serve.
    fn certificate(&mut self) -> Result<Certificate>;

    fn serve(&mut self, request: SnapshotRequest) -> Result<SnapshotResponse>;

    /// See [`Copied::passed_over`].
    fn passed_over(&self) -> Option<String> {
        None
    }
}

/// Succeeds only if each record of the new checkpoint has been fetched, or read back and checked, by this call.
/// `approve` is shown the fetched state before that replaces the folder's.
pub(crate) fn copy(
    network: &Network,
    subnet: SubnetId,
    source: &mut impl Source,
    to: Arc<DataFolder>,
    mut approve: impl FnMut(Header, &Ancestry) -> Result<()>,
) -> Result<Copied> {
    let old_files = Vec::from_iter(to.list()?.into_iter().filter(|name| tess_state::is_own_file(name)));
    // The cache would hide damage. A file that cannot be opened is an error only if it is needed.
    old_files.iter().flat_map(|name| to.open(name)).for_each(|file| file.shelve());
    let (mut state, held) = State::open(to.clone(), MEMORY_BUDGET_BYTES)?;
    // A checkpoint that may be sound and newer than the source's must not be replaced.
    if let Some(unread) = state.unread_at_open().first() {
        anyhow::bail!("{unread}; try again, or use an empty folder on another disk");
    }
    let ruined = state.damage_at_open().first().filter(|_| held.is_none()).cloned();
    let held = held.map(|held| decode::<Certificate>(&held.note)).transpose()?.map(|held| held.header);
    // What a download took over would stay in the old format.
    if state.has_old_format() {
        state.reset();
    }
    // Each copy that failed has left what it fetched. One of them serves as well as all.
    trim(&mut state, 1)?;
    let mut bytes = 0;
    let mut attempt = |state: &mut State| {
        let certificate = check(network, subnet, source.certificate()?)?;
        held.iter().try_for_each(|held| check_not_behind(held, &certificate.header))?;
        let certificate = fetch(network, source, certificate, state, &mut bytes)?;
        // A download takes over the folder's subtrees by their hashes, without reading them.
        if !old_files.is_empty() {
            state.scan(&[], &[u8::MAX; KEY_BYTES_MAX + 1], |_, _| true);
        }
        let ancestry = read_ancestry(state)?;
        held.iter().try_for_each(|held| check_may_lead_to(held, &certificate.header, &ancestry))?;
        approve(certificate.header, &ancestry)?;
        let version = state.version(certificate.header.height.0)?;
        let first = state.checkpoint(&version, encode(&certificate))?;
        write(state, first)?;
        anyhow::Ok(certificate)
    };

    let (outcome, mended) = match (attempt(&mut state), state.health()) {
        (Err(_), Err(Error::Damaged(damage))) => {
            salvage(&mut state)?;
            (attempt(&mut state), Some(damage))
        }
        (outcome, _) => (outcome, ruined),
    };
    state.health().context("the folder cannot be filled; use an empty one, on another disk")?;
    let certificate = outcome?;
    state.clean()?;
    // This removes the manifest before the new one. Were it kept, a folder that lost the new one would pass for the earlier backup.
    drop(state);
    let (_, kept) = State::open(to.clone(), MEMORY_BUDGET_BYTES)?;
    ensure!(
        kept.is_some_and(|kept| kept.note == encode(&certificate)),
        "what was written cannot be read back; use an empty folder, on another disk"
    );
    // An interrupted copy leaves bytes past the end of its segments, which would pass for those of a lost manifest.
    tess_state::cut_segments_to_manifest(&*to)?;
    Ok(Copied { certificate, bytes, passed_over: source.passed_over(), mended })
}

/// Frees all that failed copies have fetched into the folder, beside its state.
pub(crate) fn discard_fetched(folder: Arc<DataFolder>) -> Result<()> {
    let (mut state, _) = State::open(folder, MEMORY_BUDGET_BYTES)?;
    if state.unread_at_open().is_empty() && !state.has_old_format() {
        trim(&mut state, 0)?;
    }
    Ok(())
}

fn trim(state: &mut State, partial_tries: usize) -> Result<()> {
    if let Some(first) = state.trim_partial_tries(partial_tries)? {
        write(state, first)?;
        state.clean()?;
    }
    Ok(())
}

/// Rule `disk.scrub`. Forgets all but the sound records of the last checkpoint, whose files stay until the next is durable.
fn salvage(state: &mut State) -> Result<()> {
    state.reset();
    if let Some(mut scrub) = state.scrub(&[]) {
        while !scrub.is_done() {
            scrub.read();
        }
        state.salvage(scrub)?;
    }
    Ok(())
}

/// Makes the state under `certificate`, or a later one, the working copy, and returns its certificate.
fn fetch(
    network: &Network,
    source: &mut impl Source,
    mut certificate: Certificate,
    state: &mut State,
    bytes: &mut u64,
) -> Result<Certificate> {
    let Header { subnet, height, root, .. } = certificate.header;
    let mut download = Download::new(height.0, root);
    while let Some(request) = download.requests(state, 1).pop() {
        let response = source.serve(request)?;
        *bytes += encode(&response).len() as u64;
        let received = download.receive(state, response);
        let restarts = download.restarts();
        if let Some(first) = download.spill(state)? {
            write(state, first)?;
        }
        if download.restarts() > restarts {
            state.clean()?;
            ensure!(
                download.restarts() < RESTARTS_MAX,
                "the source's state changes faster than it can be fetched. Try from a nearer machine, or when the subnet is less busy"
            );
        }
        state.health()?;
        ensure!(received != Received::Ignored, "the source answered another question");
        ensure!(received != Received::False, "the source gave a piece that is not under the certified root");

        // A running node holds a state for some seconds only. What has been fetched mostly serves for the next.
        if received == Received::Gone {
            let newer = check(network, subnet, source.certificate()?)?;
            if newer.header.height <= certificate.header.height {
                bail!("the source cannot serve the state of height {}", certificate.header.height);
            }
            certificate = newer;
            download.retarget(newer.header.height.0, newer.header.root);
        }
    }
    download.finish(state)?;
    Ok(certificate)
}

/// The error for a state of a subnet that the given network lacks. It may have been added since.
#[derive(Clone, Copy, Debug)]
pub struct UnknownSubnet(pub SubnetId);

impl std::fmt::Display for UnknownSubnet {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(f, "there is no subnet {}", self.0)
    }
}

pub(crate) fn check(network: &Network, subnet: SubnetId, certificate: Certificate) -> Result<Certificate> {
    let Certificate { header, signature } = certificate;
    ensure!(header.subnet == subnet, "the source is of subnet {}, not of {subnet}", header.subnet);
    let key = &network.subnet(subnet).context(UnknownSubnet(subnet))?.certifying.key;
    let is_genuine = Verifier::new(key)?.verify(&header.message(network.id), &signature);
    ensure!(is_genuine, "the certificate is not that of subnet {subnet} of network {}", network.id);
    Ok(certificate)
}

fn write(state: &mut State, mut part: Checkpoint) -> Result<()> {
    while let Progress::More(next) = state.checkpointed(part.write()?)? {
        part = next;
    }
    Ok(())
}
