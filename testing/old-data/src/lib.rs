//! Networks and backups that earlier releases wrote. `record.sh` adds a release's to `archives/`, and the tests open them
//! with this release.
//!
//! ```text
//! network-9.tar.xz
//!     network/      two subnets of four nodes, stopped by `stop_at` with work in every queue
//!     backups/0/    a backup of each subnet, taken at that stop
//!     expected.bin  an `Expected`
//! local-9.tar.xz
//!     network/      what `tess up` left at a Ctrl-C, with saved calls that only the logs hold
//!     expected.bin
//! killed-13.tar.xz  the same, after a SIGKILL
//! stopped-local-9.tar.xz, stopped-killed-13.tar.xz
//!     0.3/          each data folder of that archive, once its release had run it to a `stop_at`, or version 1 for a minute
//! stopped-unsaved-9.tar.xz  the same for local-9, had it been left before its first checkpoint
//! changed-11.tar.xz
//!     network/      two subnets with three governors and a replaced member, stopped by `stop_at`
//!     added/        the one node of a third subnet
//!     backups/0/, resharing.json, expected.bin
//! handed-11.tar.xz  the same network, as its nodes left it for the next version
//! moved-15.tar.xz
//!     shop.export   a tenant with three orders, of which one is unpaid
//!     bridge.key, client/   its bridge, as a SIGKILL left it
//!     expected.json that bridge's answers and posts
//! ```

mod operators;
mod shop;
mod up;

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use tess_client::ConnectionPool;
use tess_cluster::Folder;
use tess_crypto::SecretKey;
use tess_protocol::keys::KeyRange;
use tess_protocol::{CellId, Height, NodeId, SubnetId, TenantId};

pub use operators::{Operators, TWO_GOVERNORS};
pub use shop::{Posts, Shop};
pub use up::Up;

/// Its cells have nothing under way, so none of its rows may change.
pub const AT_REST: TenantId = TenantId(1);
/// It has timers, early calls, stream messages and a draw under way.
pub const ORDINARY: TenantId = TenantId(2);
/// It requires passes, and takes a few guests.
pub const GUARDED: TenantId = TenantId(3);
/// It is suspended on subnet 0, with a timer that is due.
pub const SUSPENDED: TenantId = TenantId(4);
/// Its quotas are small, so its calls wait for room and its messages wait in a lane.
pub const NARROW: TenantId = TenantId(5);
/// It has spent its overdraft of storage on subnet 0, so an answer is held.
pub const OVERDRAWN: TenantId = TenantId(6);
/// It takes only a trickle of new keys.
pub const CROWDED: TenantId = TenantId(7);
/// Its cell has more to run than the last block had gas for.
pub const BACKLOGGED: TenantId = TenantId(8);
/// It was suspended while its cell's map was being converted.
pub const CONVERTING: TenantId = TenantId(9);
/// Its import has taken one part.
pub const IMPORTING: TenantId = TenantId(10);

/// The seeds of the keys. The networks are for these tests alone, so none is a secret.
pub const OWNER: u8 = 1;
pub const USER: u8 = 2;

pub type Row = (Vec<u8>, Vec<u8>);

/// What the old release served at its stop, and what it had promised to do. Archives are never recorded again, so this holds
/// only types whose encoding is public.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct Expected {
    /// Each subnet's height and whole state.
    pub states: Vec<(Height, Vec<Row>)>,
    /// The tags that probes have recorded once all that was under way has run. Each list is in order, and no two lists of one
    /// cell share a tag.
    pub records: Vec<(CellId, Vec<u64>)>,
    /// Calls that were never sent, and that early calls are waiting for.
    pub missing_calls: Vec<Vec<u8>>,
    /// Calls that are in the state, and have no last verdict yet.
    pub unanswered_calls: Vec<Vec<u8>>,
    /// The pass of [`USER`] for [`GUARDED`].
    pub pass: Option<Vec<u8>>,
    /// A node that is proven to have lied.
    pub liar: Option<NodeId>,
}

pub fn key(seed: u8) -> SecretKey {
    SecretKey::from_seed([seed; 32])
}

pub fn cell(subnet: u16, tenant: TenantId, number: u32) -> CellId {
    CellId { subnet: SubnetId(subnet), tenant, number }
}

pub fn archive(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("archives/{name}.tar.xz"))
}

/// Leaves the nodes as they were before their first checkpoint, provided that their logs have not been pruned.
pub fn remove_checkpoints(folder: &Folder) -> Result<()> {
    for node in folder.members() {
        for file in fs::read_dir(folder.data(node))? {
            let file = file?;
            if file.file_name().to_string_lossy().starts_with("state-") {
                fs::remove_file(file.path())?;
            }
        }
    }
    Ok(())
}

/// Returns what the command printed. If it fails, the error holds what it said.
pub fn run(command: &mut Command) -> Result<String> {
    let output = command.output().with_context(|| format!("cannot start {command:?}"))?;
    let [stdout, stderr] = [&output.stdout, &output.stderr].map(|text| String::from_utf8_lossy(text));
    ensure!(output.status.success(), "{command:?} failed:\n{stdout}{stderr}");
    Ok(stdout.into())
}

/// Reads every row that a node has, with the one kind of read that all releases serve. Each page is of its newest height, which
/// is at least `min`. Returns the last page's.
pub async fn whole_state(pool: &ConnectionPool, node: NodeId, min: Height) -> Result<(Height, Vec<Row>)> {
    let (mut unread, mut rows) = (KeyRange::new(vec![], vec![0xff]), vec![]);
    loop {
        let mut reading = pool.read_from(node, min, vec![unread]).await?;
        let page = reading.pages.remove(0);
        rows.extend(page.entries.into_iter().map(|(key, value)| (key.into(), value.into())));
        let Some(rest) = page.rest else { return Ok((reading.certificate.header.height, rows)) };
        unread = rest;
    }
}
