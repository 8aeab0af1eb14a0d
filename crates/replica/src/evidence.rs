//! Proof against a lying node cannot be had again, so it gets a file of its own, which no pruning touches.

use std::io;

use tess_consensus::Equivocation;
use tess_disk::Disk;
use tess_protocol::{Network, SubnetId, decode, encode};

const PREFIX: &str = "liar-";
/// Far more than two blocks can take.
const FILE_BYTES_MAX: u64 = 1 << 20;

pub(crate) fn keep(disk: &dyn Disk, proof: &Equivocation) -> io::Result<()> {
    let (file, bytes) = (disk.open(&format!("{PREFIX}{}", proof.maker()))?, encode(proof));
    file.write_at(0, &bytes)?;
    file.truncate(bytes.len() as u64)?;
    file.sync()
}

/// A file that is torn or garbled accuses nobody.
pub(crate) fn recover(disk: &dyn Disk, network: &Network, subnet: SubnetId) -> Vec<Equivocation> {
    let read = |name: String| -> io::Result<Equivocation> {
        let file = disk.open(&name)?;
        let mut bytes = vec![0; file.size()?.min(FILE_BYTES_MAX) as usize];
        file.read_at(0, &mut bytes)?;
        Ok(decode(&bytes)?)
    };
    let names = disk.list().into_iter().flatten().filter(|name| name.starts_with(PREFIX));
    names.flat_map(read).filter(|proof| proof.is_proven(network, subnet)).collect()
}
