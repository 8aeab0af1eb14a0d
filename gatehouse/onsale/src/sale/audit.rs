//! After the sale: a read of every section and user that the trace named.

use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::future::try_join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use gatehouse_section::PAGES;
use gatehouse_wallet::ACCOUNTS;
use tess_client::{Client, ConnectionPool, Keys};
use tess_crypto::SecretKey;
use tess_protocol::SubnetId;

use super::Sale;
use super::ledger::Ledger;
use crate::record::{Entry, Final};
use crate::shop;
use crate::trace::Cell;

const READS_UNDER_WAY_A_SUBNET: usize = 256;
const PATIENCE: Duration = Duration::from_secs(60);

pub(super) async fn audit(sale: &Sale<'_>, pool: &ConnectionPool, ledger: &Ledger) -> Result<()> {
    // Its key is never used. Being a client is what keeps its reads from going back.
    let client = Client::newcomer(SecretKey::from_seed([0xa0; 32]));
    let auditor = Auditor { sale, pool: pool.with_timeout(PATIENCE), ledger, client };
    try_join_all(pool.network().subnet_ids().map(|subnet| auditor.subnet(subnet))).await.map(drop)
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
        let reads =
            stream::iter(world.cells().filter(|cell| world.subnet_of(*cell) == subnet)).map(async |cell| {
                let read = match cell {
                    Cell::Section(section) => self.section(section).await,
                    Cell::Wallet(wallet) => self.wallet(wallet).await,
                };
                read.with_context(|| format!("could not read {cell:?}"))
            });
        reads.buffer_unordered(READS_UNDER_WAY_A_SUBNET).try_collect().await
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
