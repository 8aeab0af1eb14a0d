//! After the sale: a read of every section, user and row of live state that the trace named.

use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::future::try_join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use gatehouse_house::live;
use gatehouse_section::PAGES;
use gatehouse_wallet::ACCOUNTS;
use rustc_hash::FxHashMap;
use tess_client::{Client, ConnectionPool, Keys};
use tess_crypto::SecretKey;
use tess_protocol::SubnetId;
use tess_protocol::limits::READ_RANGES_MAX;

use super::Sale;
use super::ledger::Ledger;
use crate::record::{Entry, Final};
use crate::script::{Cue, Deed};
use crate::shop;
use crate::trace::Cell;

const READS_UNDER_WAY_A_SUBNET: usize = 256;
/// One range of each read is for the cell's `seq`.
const ROWS_A_READ: usize = READ_RANGES_MAX - 1;
const TIMEOUT: Duration = Duration::from_secs(60);

pub(super) async fn audit(sale: &Sale<'_>, pool: &ConnectionPool, ledger: &Ledger) -> Result<()> {
    // Its key is never used. Being a client is what keeps its reads from going back.
    let client = Client::newcomer(SecretKey::from_seed([0xa0; 32]));
    let auditor = Auditor { sale, pool: pool.with_timeout(TIMEOUT), ledger, client };
    let tended = pool.network().subnet_ids().filter(|subnet| sale.options.part.tends(*subnet));
    try_join_all(tended.map(|subnet| auditor.subnet(subnet))).await.map(drop)
}

struct Auditor<'a> {
    sale: &'a Sale<'a>,
    pool: ConnectionPool,
    ledger: &'a Ledger,
    client: Client,
}

impl Auditor<'_> {
    async fn subnet(&self, subnet: SubnetId) -> Result<()> {
        self.pool.with_timeout(Duration::from_secs(5)).newest_certificate(subnet).await?;
        self.client.see(subnet, self.pool.verifier().newest(subnet));
        let world = &self.ledger.world;
        let drawn = self.rows_drawn(subnet).await?;
        let reads =
            stream::iter(world.cells().filter(|cell| world.subnet_of(*cell) == subnet)).map(async |cell| {
                let read = match cell {
                    Cell::Section(section) => self.section(section).await,
                    Cell::Wallet(wallet) => self.wallet(wallet).await,
                };
                read.with_context(|| format!("could not read {cell:?}"))
            });
        reads.buffer_unordered(READS_UNDER_WAY_A_SUBNET).try_collect::<()>().await?;

        let groups = drawn.into_iter().flat_map(|(cell, bits)| {
            let is_drawn = |row: &u32| bits[*row as usize / 64] >> (row % 64) & 1 == 1;
            let rows: Vec<_> = (0..self.sale.shop.live_rows).filter(is_drawn).collect();
            rows.chunks(ROWS_A_READ).map(|rows| (cell, rows.to_vec())).collect::<Vec<_>>()
        });
        let reads = stream::iter(groups).map(|(cell, rows)| self.rows(cell, rows));
        reads.buffer_unordered(READS_UNDER_WAY_A_SUBNET).try_collect().await
    }

    /// For each cell, one bit for each row of live state, which is set if any call of the trace draws it.
    async fn rows_drawn(&self, subnet: SubnetId) -> Result<FxHashMap<Cell, Vec<u64>>> {
        let (shop, mut drawn) = (self.sale.shop, FxHashMap::<_, Vec<u64>>::default());
        if shop.live_rows == 0 {
            return Ok(drawn);
        }
        for cue in self.sale.script.cues(subnet)? {
            let Cue { user, deed: Deed::Call(op), .. } = cue? else { continue };
            let (bits, row) =
                (drawn.entry(op.cell(&shop.world, user)).or_default(), shop.row_drawn(user, &op));
            bits.resize(shop.live_rows.div_ceil(64) as usize, 0);
            bits[row as usize / 64] |= 1 << (row % 64);
            // This task also polls the nodes.
            tokio::task::consume_budget().await;
        }
        Ok(drawn)
    }

    async fn rows(&self, cell: Cell, rows: Vec<u32>) -> Result<()> {
        let keys: Vec<_> = rows.iter().map(|row| live::key(*row)).collect();
        let wanted: Vec<_> = keys.iter().map(|key| Keys::One(key)).collect();
        let reading = self.pool.read_cell(&self.client, self.sale.shop.cell(cell), &wanted).await;
        let reading = reading.with_context(|| format!("could not read the rows of {cell:?}"))?;
        let digest = |key: &[u8]| {
            reading.entries.iter().find(|(its, _)| its[..] == *key).map(|(_, value)| live::digest(value))
        };
        let rows = rows.into_iter().zip(&keys).map(|(row, key)| (row, digest(key))).collect();
        self.ledger.write(&Entry::Final(Final::Rows { cell, at: (&reading).into(), rows }));
        Ok(())
    }

    async fn section(&self, section: u32) -> Result<()> {
        if !self.sale.script.named_sections[section as usize] {
            return Ok(());
        }
        let (reading, mut seats) = (self.read(Cell::Section(section), &PAGES.prefix()).await?, Vec::new());
        shop::claims(&reading, |run, taken| seats.extend(run.map(|seat| (seat, taken))))?;
        seats.sort_unstable_by_key(|(seat, _)| *seat);
        self.ledger.write(&Entry::Final(Final::Section { section, at: (&reading).into(), seats }));
        Ok(())
    }

    /// One read of the whole wallet is much cheaper than one for each user.
    async fn wallet(&self, wallet: u32) -> Result<()> {
        let users = (wallet..self.ledger.world.users).step_by(self.ledger.world.wallets as usize);
        let mut named = users.filter(|user| self.sale.script.named_users[*user as usize]).peekable();
        if named.peek().is_none() {
            return Ok(());
        }
        let reading = self.read(Cell::Wallet(wallet), &ACCOUNTS.prefix()).await?;
        for user in named {
            let key = ACCOUNTS.key(&user);
            let found = reading.entries.binary_search_by(|(other, _)| other[..].cmp(&key)).ok();
            let account = shop::account(&reading.entries[found.context("a user has no account")?].1)?;
            self.ledger.write(&Entry::Final(Final::User { user, at: (&reading).into(), account }));
        }
        Ok(())
    }

    async fn read(&self, cell: Cell, prefix: &[u8]) -> Result<tess_client::CellReading> {
        Ok(self.pool.read_cell(&self.client, self.sale.shop.cell(cell), &[Keys::Prefix(prefix)]).await?)
    }
}
