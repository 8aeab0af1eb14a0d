//! Tenants, modules and cells: calls to a manager, and reads of what it keeps.

use std::collections::BTreeMap;
use std::num::NonZeroU32;
use std::time::Duration;

use bytes::Bytes;
use futures_util::StreamExt;
use futures_util::future::join_all;
use futures_util::stream::FuturesOrdered;
use tess_crypto::{Hash, PublicKey};
use tess_protocol::api::Rejection;
use tess_protocol::directory::{Ownership, Signers};
use tess_protocol::import::{BeginImport, Instalment};
use tess_protocol::keys::{self, CellSummary, KeyRange};
use tess_protocol::limits::MODULE_BYTES_MAX;
use tess_protocol::limits::{BLOCK_BYTES_MAX, NONCES_AHEAD_MAX};
use tess_protocol::manager::{
    ABANDON_IMPORT, BARRIER, BEGIN_IMPORT, CANCEL_UPGRADE, CREATE, CREATE_AT, Controls, Create, DELETE,
    DELETE_MODULE, DEPLOY, END_IMPORT, IMPORT, Kept, LIMIT_MODULES, LimitModules, MEASURE_UPGRADE, Memory,
    ModulePart, PEER_HEIGHT, RESUME, SET_FAMILY, SET_FAMILY_MODULE, SET_MEMORY, SET_PASS_POLICY, SET_WIDTH,
    SUSPEND, SetFamily, Suspend, TRACE, Tenant, UPGRADE_FROM, UPLOAD, UpgradeFrom, UpgradeStorage,
    UpgradeTrial, Width,
};
use tess_protocol::migration::Migration;
use tess_protocol::pause::{PAUSE, Paused};
use tess_protocol::{
    CallId, CellId, Failure, Nonce, PassPolicy, SignedCall, SubnetId, TenantId, Verdict, decode, encode,
};
use tokio::time::sleep;

use crate::cell::summary_of;
use crate::{Client, ConnectionPool, Error, Page, Receipt};

/// Enough to fill the next blocks, and no more to send again if a replica fails.
const BYTES_UNDER_WAY_MAX: usize = 4 * BLOCK_BYTES_MAX;
/// They go to one replica, and so arrive in order. If that fails, those that are too early are turned away and sent again.
const CALLS_UNDER_WAY_MAX: usize = 4 * NONCES_AHEAD_MAX as usize;
/// A barrier can lose its nonce to a call that an earlier run left behind. If that keeps happening, the key is in use elsewhere.
const BARRIER_RETRIES: u32 = 3;
const MIGRATION_PAUSE: Duration = Duration::from_secs(1);

/// One tenant's manager on one subnet. Anyone may look; only the tenant's owner may change anything.
#[derive(Clone, Debug)]
pub struct Manager {
    pub(crate) pool: ConnectionPool,
    pub(crate) client: Client,
    cell: CellId,
}

/// The keys that have a say in a tenant.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Owners {
    pub signers: Signers,
    pub delegate: PublicKey,
}

/// What a barrier does about upgrades that are copying maps.
#[derive(Clone, Copy)]
enum Upgrades {
    Await,
    Pass,
}

impl ConnectionPool {
    /// Its reads allow any age, so that a slow subnet can still be managed.
    pub fn manager(&self, client: &Client, subnet: SubnetId, tenant: TenantId) -> Manager {
        Manager {
            pool: self.allowing_any_age(),
            client: client.clone(),
            cell: CellId::manager(subnet, tenant),
        }
    }
}

impl Manager {
    /// To be called before reading anything on which a call to this manager will depend, such as a row that it writes back.
    ///
    /// It waits until this key's earlier calls to the manager have run, and fixes the nonce of the client's next call. So that
    /// call runs only if this key has changed nothing since the state that was read, however old a state a liar showed.
    /// Reading the nonce is not enough, because a call takes its nonce when it is accepted, and may run many blocks later.
    ///
    /// That includes upgrades that are copying maps, so it can take as long as they do.
    pub async fn guard_reads(&self) -> Result<(), Error> {
        self.guard(Upgrades::Await).await
    }

    /// The same, but an earlier upgrade may still be copying maps, and can then still be cancelled. So read [`Manager::migration`] before a cell's module.
    pub async fn guard_reads_beside_upgrades(&self) -> Result<(), Error> {
        self.guard(Upgrades::Pass).await
    }

    async fn guard(&self, upgrades: Upgrades) -> Result<(), Error> {
        let mut retries = 0;
        loop {
            let has_run = match self.barrier(upgrades).await {
                Ok(_) => true,
                Err(error)
                    if retries < BARRIER_RETRIES
                        && matches!(error.rejection(), Some(Rejection::NonceUsed { .. })) =>
                {
                    retries += 1;
                    self.client.see(
                        self.cell.subnet,
                        self.pool.newest_certificate(self.cell.subnet).await?.header.height,
                    );
                    false
                }
                Err(error) => return Err(error),
            };
            // The barrier may have filled a gap before early calls (rule `nonces.early`). Those are now accepted, and queue behind it.
            let next = self.get(keys::nonce(self.cell, &self.client.public()).into()).await?;
            let next = next.map_or(Ok(Nonce(0)), |next| decode(&next))?;
            if has_run && Some(next) <= self.client.next_nonce(self.cell) {
                return Ok(());
            }
            self.client.skip_to(self.cell, next);
        }
    }

    /// For a subnet that this key cannot call. Afterwards the client's reads there show all that was done to the tenant before now.
    pub async fn catch_up_on(&self, peer: SubnetId) -> Result<(), Error> {
        match self.call(PEER_HEIGHT, &encode(&peer)).await?.verdict {
            Verdict::Replied(reply) => {
                // A subnet that lacks the tenant has never had it, so any of its states will do.
                if let Some(height) = decode(&reply)? {
                    self.client.see(peer, height);
                }
                Ok(())
            }
            other => Err(Error::ManagerDenied(other)),
        }
    }

    async fn barrier(&self, upgrades: Upgrades) -> Result<Receipt, Error> {
        self.call(BARRIER, &encode(&matches!(upgrades, Upgrades::Pass))).await
    }

    /// [`Manager::guard_reads_beside_upgrades`] after an import may have been cut off. Its calls can wait behind several gaps, and would take later calls' nonces.
    pub async fn fill_gaps(&self) -> Result<(), Error> {
        self.pool.learn_nonce(&self.client, self.cell).await?;
        // A barrier that loses its nonce to such a call has done its work too.
        join_all((0..NONCES_AHEAD_MAX).map(|_| self.barrier(Upgrades::Pass))).await;
        self.guard_reads_beside_upgrades().await
    }

    /// For the operator's manager alone. [`Suspend::GRACE_GAS`] suits most tenants.
    pub async fn suspend(&self, id: TenantId, grace_gas: u64) -> Result<Receipt, Error> {
        self.call(SUSPEND, &encode(&Suspend { id, grace_gas })).await
    }

    /// For the operator's manager alone.
    pub async fn resume(&self, id: TenantId) -> Result<Receipt, Error> {
        self.call(RESUME, &encode(&id)).await
    }

    /// For the operator's manager alone.
    pub async fn limit_modules(&self, id: TenantId, modules: u32) -> Result<Receipt, Error> {
        self.call(LIMIT_MODULES, &encode(&LimitModules { id, modules })).await
    }

    /// For the operator's manager alone.
    pub async fn set_memory(&self, memory: Memory) -> Result<Receipt, Error> {
        self.call(SET_MEMORY, &encode(&memory)).await
    }

    /// The subnet's stated memory.
    pub async fn memory(&self) -> Result<Memory, Error> {
        Ok(self.get(keys::memory()).await?.map(|row| decode(&row)).transpose()?.unwrap_or_default())
    }

    /// For the operator's manager alone.
    pub async fn set_width(&self, width: Width) -> Result<Receipt, Error> {
        self.call(SET_WIDTH, &encode(&width)).await
    }

    /// The subnet's stated width.
    pub async fn width(&self) -> Result<Width, Error> {
        Ok(self.get(keys::width()).await?.map(|row| decode(&row)).transpose()?.unwrap_or_default())
    }

    /// Returns the hash by which cells name the module.
    pub async fn deploy(&self, module: &[u8]) -> Result<Hash, Error> {
        if module.len() > MODULE_BYTES_MAX {
            return self.upload(module).await;
        }
        match self.call(DEPLOY, module).await?.verdict {
            Verdict::Replied(hash) => Ok(decode(&hash)?),
            other => Err(Error::ManagerDenied(other)),
        }
    }

    /// The same in parts, which takes 2 s longer. Any key that signs the tenant's orders may do this.
    pub async fn upload(&self, module: &[u8]) -> Result<Hash, Error> {
        for part in ModulePart::all_of(module) {
            if self.call(UPLOAD, &encode(&part)).await?.verdict != Verdict::Replied(Vec::new()) {
                break;
            }
        }
        Ok(Hash::of(module))
    }

    /// Rule `restore.numbers`. A subnet that has been restored takes only [`Self::number_of_name`].
    pub async fn create(&self, create: &Create) -> Result<CellId, Error> {
        self.call(CREATE, &encode(create)).await?;
        Ok(self.cell(create.number))
    }

    /// The same with any free number, for a caller who knows that no other cell has had it, even on a chain that a restore has lost.
    /// `nth` is that of the lost cell which this one replaces, if the next count of its name is another.
    pub async fn create_at(&self, create: &Create, nth: Option<NonZeroU32>) -> Result<CellId, Error> {
        self.call(CREATE_AT, &encode(&(create, nth))).await?;
        Ok(self.cell(create.number))
    }

    /// Lays out cells whose numbers say what each is, so that they have the same ones after a restore, as for [`Self::create_at`].
    ///
    /// It creates them as fast as the subnet takes them, and calls `created` for each. The iterator is drawn on only
    /// as there is room. After an error, cells later in the list may have been created too.
    pub async fn create_all(
        &self,
        creates: impl IntoIterator<Item = Create>,
        mut created: impl FnMut(CellId),
    ) -> Result<(), Error> {
        let (method, no_nth) =
            if self.has_been_restored().await? { (CREATE_AT, &[0][..]) } else { (CREATE, &[][..]) };
        self.pipeline(
            method,
            creates.into_iter().map(|create| (create.number, [&encode(&create), no_nth].concat())),
            |cell, _| created(cell),
        )
        .await
    }

    /// If the upgrade copies maps, this waits for as long as that takes, whatever the pool's timeout.
    pub async fn upgrade(&self, upgrade: &UpgradeFrom) -> Result<Receipt, Error> {
        self.pool.learn_nonce(&self.client, self.cell).await?;
        let call = self.client.sign(self.pool.network().id, self.cell, UPGRADE_FROM, &encode(upgrade))?;
        granted(self.send_about(upgrade.upgrade.number, call).await?)
    }

    /// Returns whether the cell had an upgrade that was still copying. It then goes on with its old module.
    pub async fn cancel_upgrade(&self, number: u32) -> Result<bool, Error> {
        Ok(self.call(CANCEL_UPGRADE, &encode(&number)).await?.verdict == Verdict::Replied(encode(&true)))
    }

    /// All of the tenant's on this subnet, by the numbers of their cells.
    pub async fn migrations(&self) -> Result<Vec<(u32, Migration)>, Error> {
        let rows = self.rows(Migration::prefix(self.cell.tenant)).await?;
        Ok(rows.into_iter().map(|(key, it)| (tess_protocol::catalog::number_in(&key), it)).collect())
    }

    /// While there is one, the cell takes no other upgrade.
    pub async fn migration(&self, number: u32) -> Result<Option<Migration>, Error> {
        self.row(Migration::key(self.cell(number))).await
    }

    /// The arguments of the cell's upgrade, while that is copying.
    pub async fn migration_args(&self, number: u32) -> Result<Option<Vec<u8>>, Error> {
        let request = self.get(Migration::request_key(self.cell(number))).await?;
        Ok(request.and_then(|row| borsh::BorshDeserialize::deserialize(&mut &row[..]).ok()))
    }

    /// The kept modules of the cell's upgrade, while that is copying.
    pub async fn migration_kept(&self, number: u32) -> Result<Kept, Error> {
        Ok(self.row(Migration::kept_key(self.cell(number))).await?.unwrap_or_default())
    }

    /// Like [`Manager::create_all`]. It passes over cells that have been deleted meanwhile.
    pub async fn upgrade_all(
        &self,
        upgrades: impl IntoIterator<Item = UpgradeFrom>,
        mut upgraded: impl FnMut(CellId),
    ) -> Result<(), Error> {
        let calls = upgrades.into_iter().map(|it| (it.upgrade.number, encode(&it)));
        self.pipeline(UPGRADE_FROM, calls, |cell, _| upgraded(cell)).await
    }

    /// Fails as the first of these upgrades would that cannot be made now. It changes no cell.
    /// Each is tried alone, so it returns the storage that each needs, for the cells that still exist.
    pub async fn check_upgrades(
        &self,
        upgrades: impl IntoIterator<Item = UpgradeFrom>,
    ) -> Result<BTreeMap<CellId, UpgradeStorage>, Error> {
        let mut needs = BTreeMap::<CellId, UpgradeStorage>::new();
        let upgrades = BTreeMap::from_iter(upgrades.into_iter().map(|it| (it.upgrade.number, it)));
        let mut next_rows = Vec::from_iter(upgrades.keys().map(|number| (*number, Vec::<u8>::new())));
        while !next_rows.is_empty() {
            let calls = std::mem::take(&mut next_rows).into_iter();
            let calls = calls.map(|(number, row)| (number, encode(&(row, &upgrades[&number]))));
            let mut trials = Vec::new();
            self.pipeline(MEASURE_UPGRADE, calls, |cell, reply| trials.push((cell, decode(reply)))).await?;
            for (cell, trial) in trials {
                let UpgradeTrial { next_row, storage } = trial?;
                needs.entry(cell).or_default().add_step(storage);
                next_rows.extend((!next_row.is_empty()).then_some((cell.number, next_row)));
            }
        }
        Ok(needs)
    }

    /// Closes the tenant until [`Manager::end_import`]. It is safe to repeat.
    pub async fn begin_import(&self, begin: &BeginImport) -> Result<Receipt, Error> {
        self.call(BEGIN_IMPORT, &encode(begin)).await
    }

    /// Call it only once every subnet has had all its parts.
    pub async fn end_import(&self) -> Result<Receipt, Error> {
        self.call(END_IMPORT, &[]).await
    }

    /// Like [`Manager::create_all`]. It is safe to send any instalment again.
    pub async fn import_all(
        &self,
        instalments: impl IntoIterator<Item = Instalment>,
        mut taken: impl FnMut(),
    ) -> Result<(), Error> {
        self.pipeline(IMPORT, instalments.into_iter().map(|it| (0, encode(&it))), |_, _| taken()).await
    }

    /// Frees all the rows of an import that has made no cell yet.
    pub async fn abandon_import(&self) -> Result<(), Error> {
        while self.call(ABANDON_IMPORT, &[]).await?.verdict != Verdict::Replied(encode(&true)) {}
        Ok(())
    }

    /// Deletes the cell and all that it holds, for good.
    pub async fn delete(&self, number: u32) -> Result<Receipt, Error> {
        self.call(DELETE, &encode(&number)).await
    }

    /// Turns clients' calls to those cells away for so long, or with 0 no longer.
    pub async fn pause(&self, cells: Paused, seconds: u32) -> Result<Receipt, Error> {
        self.call(PAUSE, &encode(&(cells, seconds))).await
    }

    /// Fails if a cell or a family uses it.
    pub async fn delete_module(&self, module: &Hash) -> Result<Receipt, Error> {
        self.call(DELETE_MODULE, &encode(module)).await
    }

    /// Changes only the module of the family's new members.
    pub async fn set_family_module(&self, family: &str, module: Hash) -> Result<Receipt, Error> {
        self.call(SET_FAMILY_MODULE, &encode(&(family, module))).await
    }

    /// Every subnet of the tenant must be given the same lists of subnets.
    pub async fn set_family(&self, set: &SetFamily) -> Result<Receipt, Error> {
        self.call(SET_FAMILY, &encode(set)).await
    }

    /// Has this subnet record every step of a call that is sent within a minute, for [`ConnectionPool::trace`].
    pub async fn trace(&self, call: CallId) -> Result<Receipt, Error> {
        self.call(TRACE, &encode(&call)).await
    }

    /// With `None`, any key may call the tenant's cells on this subnet.
    pub async fn set_pass_policy(&self, policy: Option<PassPolicy>) -> Result<Receipt, Error> {
        self.call(SET_PASS_POLICY, &encode(&policy)).await
    }

    /// `None` if the tenant has not been admitted to this subnet.
    pub async fn tenant(&self) -> Result<Option<Tenant>, Error> {
        Ok(self.get(keys::tenant(self.cell.tenant)).await?.map(|row| decode(&row)).transpose()?)
    }

    /// `None` if the tenant has given no order, and so has the one owner that it was admitted with.
    pub async fn ownership(&self) -> Result<Option<Ownership>, Error> {
        self.row(Ownership::key(self.cell.tenant)).await
    }

    /// Those of every tenant on this subnet.
    pub async fn owners_of_tenants(&self) -> Result<BTreeMap<TenantId, Owners>, Error> {
        let tenants = self.by_tenant::<Tenant>(keys::tenants()).await?;
        let mut ownerships = self.by_tenant::<Ownership>(Ownership::PREFIX.into()).await?;
        let owners = |(id, Tenant { owner, .. })| {
            let signers = ownerships.remove(&id).unwrap_or(Ownership::sole(owner)).signers;
            (id, Owners { signers, delegate: owner })
        };
        Ok(tenants.into_iter().map(owners).collect())
    }

    /// The tenant's quota of modules, and whether it is suspended.
    pub async fn controls(&self) -> Result<Controls, Error> {
        let row = self.get(keys::tenant_controls(self.cell.tenant)).await?;
        Ok(row.map(|row| decode(&row)).transpose()?.unwrap_or_default())
    }

    /// All the tenants that are suspended on this subnet.
    pub async fn suspended_tenants(&self) -> Result<Vec<TenantId>, Error> {
        let rows = self.rows::<Controls>(keys::controls_of_tenants()).await?;
        let suspended = rows.iter().filter(|(_, controls)| controls.is_suspended);
        Ok(suspended
            .filter_map(|(id, _)| id.last_chunk())
            .map(|id| TenantId(u16::from_be_bytes(*id)))
            .collect())
    }

    pub async fn find(&self, name: &str) -> Result<Option<CellId>, Error> {
        let number = self.get(keys::cell_name(self.cell.tenant, name)).await?;
        Ok(number.map(|number| decode(&number)).transpose()?.map(|number| self.cell(number)))
    }

    /// `None` if the tenant has no cell with this number.
    pub async fn summary(&self, number: u32) -> Result<Option<CellSummary>, Error> {
        Ok(self.get(keys::cell(self.cell(number)).into()).await?.map(|row| summary_of(&row)).transpose()?)
    }

    /// The WebAssembly that was deployed under this hash.
    pub async fn module(&self, module: &Hash) -> Result<Option<Bytes>, Error> {
        // Its hash is what vouches for it. In the client's own name, each outcome that came meanwhile would have a large row read again.
        let (mut wasm, subnet) = (Vec::new(), self.cell.subnet);
        let reader = self.client.stand_in(subnet);
        for key in keys::module_rows(self.cell.tenant, module) {
            let mut reading = self.pool.read(Some(&reader), subnet, vec![KeyRange::only(key)]).await?;
            self.client.see(subnet, reading.certificate.header.height);
            let Some((_, row)) = reading.pages[0].entries.pop() else { break };
            wasm.extend(&row[..]);
            if row.len() < MODULE_BYTES_MAX {
                break;
            }
        }
        // It may have been deleted between two rows.
        Ok(Some(wasm.into()).filter(|wasm: &Bytes| Hash::of(wasm) == *module))
    }

    pub fn cell(&self, number: u32) -> CellId {
        CellId { number, ..self.cell }
    }

    pub(crate) async fn get(&self, key: Vec<u8>) -> Result<Option<Bytes>, Error> {
        Ok(self.page(KeyRange::only(key)).await?.entries.pop().map(|(_, value)| value))
    }

    pub(crate) async fn page(&self, range: KeyRange) -> Result<Page, Error> {
        Ok(self.pool.read(Some(&self.client), self.cell.subnet, vec![range]).await?.pages.remove(0))
    }

    pub(crate) async fn call(&self, method: &str, args: &[u8]) -> Result<Receipt, Error> {
        granted(self.pool.call(&self.client, self.cell, method, args).await?)
    }

    /// Sends a call that concerns the cell, at once. An upgrade that has been accepted is sent again while the cell is migrating, and
    /// once more after that.
    fn send_about(&self, number: u32, call: SignedCall) -> impl Future<Output = Result<Receipt, Error>> {
        let answer = self.pool.send(&self.client, call.clone());
        async move {
            let pending = answer.await;
            let mut is_migrating =
                call.method() == UPGRADE_FROM && matches!(pending, Err(Error::Pending { .. }));
            while is_migrating && let Ok(migration) = self.migration(number).await {
                is_migrating = migration.is_some();
                match self.pool.send(&self.client, call.clone()).await {
                    // After 90 s the replicas know only that its nonce is used.
                    Err(_) => sleep(MIGRATION_PAUSE).await,
                    receipt => return receipt,
                }
            }
            pending
        }
    }

    async fn pipeline(
        &self,
        method: &str,
        mut calls: impl Iterator<Item = (u32, Vec<u8>)>,
        mut done: impl FnMut(CellId, &[u8]),
    ) -> Result<(), Error> {
        self.pool.learn_nonce(&self.client, self.cell).await?;
        let (mut under_way, mut bytes) = (FuturesOrdered::new(), 0);
        loop {
            while under_way.len() < CALLS_UNDER_WAY_MAX
                && bytes < BYTES_UNDER_WAY_MAX
                && let Some((number, args)) = calls.next()
            {
                let call = self.client.sign(self.pool.network().id, self.cell, method, &args)?;
                bytes += args.len();
                let (size, answer) = (args.len(), self.send_about(number, call));
                under_way.push_back(async move { (number, size, answer.await) });
            }
            let Some((number, size, answer)) = under_way.next().await else { return Ok(()) };
            let receipt = answer?;
            bytes -= size;
            match receipt.verdict {
                Verdict::Replied(reply) => done(self.cell(number), &reply),
                Verdict::Failed(Failure::UnknownCell) => {}
                denial => return Err(Error::ManagerDenied(denial)),
            }
        }
    }
}

fn granted(receipt: Receipt) -> Result<Receipt, Error> {
    match receipt.verdict {
        Verdict::Replied(_) => Ok(receipt),
        denial => Err(Error::ManagerDenied(denial)),
    }
}
