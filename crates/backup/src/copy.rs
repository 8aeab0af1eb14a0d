//! Fetching a certified state from one source into one folder.

use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use tess_crypto::threshold::Verifier;
use tess_node::DataFolder;
use tess_protocol::{Certificate, Header, Network, SubnetId, encode};
use tess_state::{Checkpoint, Download, Progress, Received, SnapshotRequest, SnapshotResponse, State};

use crate::Copied;

pub(crate) const MEMORY_BUDGET_BYTES: usize = 256 << 20;

pub(crate) trait Source {
    /// Of the newest state that it can serve.
    fn certificate(&mut self) -> Result<Certificate>;

    fn serve(&mut self, request: SnapshotRequest) -> Result<SnapshotResponse>;

    /// See [`Copied::passed_over`].
    fn passed_over(&self) -> Option<String> {
        None
    }
}

pub(crate) fn copy(
    network: &Network,
    subnet: SubnetId,
    source: &mut impl Source,
    to: Arc<DataFolder>,
) -> Result<Copied> {
    let (mut state, held) = State::open(to, MEMORY_BUDGET_BYTES)?;
    let mut certificate = check(network, subnet, source.certificate()?)?;
    let Header { height, root, .. } = certificate.header;
    if let Some(held) = held.map(|held| held.version) {
        ensure!(held <= height.0, "the folder is at height {held} already, and the source only at {height}");
    }

    let (mut download, mut bytes) = (Download::new(height.0, root), 0);
    while !download.is_complete() {
        let mut received = Received::Ignored;
        for request in download.requests(&mut state, 1) {
            let response = source.serve(request)?;
            bytes += encode(&response).len() as u64;
            received = download.receive(&mut state, response);
        }
        if let Some(first) = download.spill(&mut state)? {
            write(&mut state, first)?;
        }
        state.health().context("the folder being filled is damaged; use an empty one")?;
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
    download.finish(&mut state)?;
    let first = state.checkpoint(certificate.header.height.0, encode(&certificate))?;
    write(&mut state, first)?;
    Ok(Copied { certificate, bytes, passed_over: source.passed_over() })
}

fn check(network: &Network, subnet: SubnetId, certificate: Certificate) -> Result<Certificate> {
    let Certificate { header, signature } = certificate;
    ensure!(header.subnet == subnet, "the source is of subnet {}, not of {subnet}", header.subnet);
    let key = &network.subnet(subnet).with_context(|| format!("there is no subnet {subnet}"))?.certifying.key;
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
