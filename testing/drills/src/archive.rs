//! A second tenant, whose cells hold as many rows of 1 KiB as a drill wants.

use std::ops::Range;
use std::sync::atomic::{AtomicU32, Ordering};

use anyhow::{Result, bail, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use gatehouse_archive::ROW_BYTES;
use gatehouse_onsale::{Progress, Stage};
use tess_client::{Client, ConnectionPool, Error, Options, Receipt};
use tess_crypto::{Hash, SecretKey};
use tess_protocol::limits::BLOCK_GAS_MAX;
use tess_protocol::manager::{Create, Quotas, Tenant};
use tess_protocol::{CellId, SignedCall, TenantId, Verdict, decode, encode};
use tokio::runtime::Runtime;

use crate::nodes::{SUBNET, TIMEOUT};

const TENANT: TenantId = TenantId(7);
const ROWS_A_CELL: u32 = 1_000;
/// Rows are written in bulk a *shelf* at a time, which is a small part of a message's gas.
const ROWS_A_SHELF: u32 = 100;
const SHELVES_UNDER_WAY: usize = 256;
const USERS: u32 = 1_000;

pub(crate) struct Archive {
    pub(crate) rows: u32,
    runtime: Runtime,
    pool: ConnectionPool,
    users: Vec<Client>,
}

impl Archive {
    /// Fills at least this many bytes, in the first edition.
    pub(crate) fn lay_out(stage: &Stage, bytes: u64, progress: Progress) -> Result<Self> {
        let module = gatehouse_onsale::shop::module("gatehouse_archive", "gatehouse/cells/archive")?;
        let cells = bytes.div_ceil(u64::from(ROWS_A_CELL) * ROW_BYTES as u64) as u32;
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
        let options = Options { timeout: TIMEOUT, ..Options::default() };
        let pool =
            runtime.block_on(async { ConnectionPool::new(stage.cluster.network().clone(), options) })?;
        let user =
            |user: u32| Client::newcomer(SecretKey::from_seed(Hash::of(&encode(&("archive", user))).0));
        let users = (0..USERS).map(user).collect();
        let archive = Self { rows: cells * ROWS_A_CELL, runtime, pool, users };

        let (operator, owner) = (Client::new(stage.cluster.folder().operator()?), user(USERS));
        archive.runtime.block_on(async {
            let quotas = Quotas { assured_gas: BLOCK_GAS_MAX, ..Quotas::default() };
            let tenant = Tenant { name: "archive".into(), owner: owner.public(), quotas };
            archive.pool.manager(&operator, SUBNET, TenantId::OPERATOR).admit(TENANT, tenant).await?;
            let manager = archive.pool.manager(&owner, SUBNET, TENANT);
            let module = manager.deploy(&module).await?;
            let create = |number| Create { number, name: None, module, args: Vec::new() };
            manager.create_all((1..=cells).map(create), |_| {}).await
        })?;
        archive.revise_shelves(0..archive.shelves(), 1, 1, progress)?;
        Ok(archive)
    }

    /// The cell that holds this row.
    pub(crate) fn cell(row: u32) -> CellId {
        CellId { subnet: SUBNET, tenant: TENANT, number: 1 + row / ROWS_A_CELL }
    }

    pub(crate) fn shelves(&self) -> u32 {
        self.rows / ROWS_A_SHELF
    }

    /// Rewrites every `step`th row of these shelves, which must bring each to that edition.
    pub(crate) fn revise_shelves(
        &self,
        shelves: Range<u32>,
        step: u32,
        edition: u64,
        progress: Progress,
    ) -> Result<()> {
        let (count, total, done) = (ROWS_A_SHELF / step, shelves.len(), AtomicU32::new(0));
        let calls = stream::iter(shelves).map(async |shelf| {
            let (user, call) = self.sign(shelf, shelf * ROWS_A_SHELF, count, step)?;
            let editions = editions_in(self.pool.send(user, call).await)?;
            ensure!(editions == edition * u64::from(count), "shelf {shelf} has rows of the wrong edition");
            done.fetch_add(1, Ordering::Relaxed);
            Ok(())
        });
        let line = || format!("writing the archive: {} of {total} shelves", done.load(Ordering::Relaxed));
        self.runtime.block_on(progress.during(calls.buffer_unordered(SHELVES_UNDER_WAY).try_collect(), line))
    }

    /// `done` gets the row's new edition, and must not block.
    pub(crate) fn revise_row(
        &self,
        user: u32,
        row: u32,
        done: impl FnOnce(Result<u64>) + Send + 'static,
    ) -> Result<()> {
        let (user, call) = self.sign(user, row, 1, 1)?;
        self.pool.send_then(user, call, |receipt| done(editions_in(receipt)));
        Ok(())
    }

    fn sign(&self, user: u32, first: u32, count: u32, step: u32) -> Result<(&Client, SignedCall)> {
        let cell = Self::cell(first);
        let (user, args) =
            (&self.users[(user % USERS) as usize], encode(&(first % ROWS_A_CELL, count, step)));
        Ok((user, user.sign(self.pool.network().id, cell, "revise", &args)?))
    }
}

fn editions_in(receipt: Result<Receipt, Error>) -> Result<u64> {
    match receipt?.verdict {
        Verdict::Replied(reply) => Ok(decode(&reply)?),
        verdict => bail!("the archive answered with {verdict:?}"),
    }
}
