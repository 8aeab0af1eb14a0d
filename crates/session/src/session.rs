//! A user connected to a network: what every command that talks to one starts from.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::fmt::Display;
use std::fs::File;
use std::rc::Rc;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use futures_util::StreamExt;
use futures_util::future::{join_all, select_ok};
use tess_client::{Client, ConnectionPool, Manager, Options, Upstream};
use tess_cluster::Folder;
use tess_crypto::{Hash, PublicKey, SecretKey};
use tess_interface::Interface;
use tess_protocol::{ApiAddress, CellId, Network, SubnetId, TenantId};
use tokio::time::{sleep, timeout};

use crate::Settings;
use crate::heights::SavedHeights;
use crate::home::Home;
use crate::sealing::Sealing;
use crate::upgraded::Upgraded;

pub const NOT_ADMITTED: &str = "Give your own number with --tenant, or ask the operator to admit you";

/// A firewall may drop a dial without a word. So after this long it counts as failed.
const DIAL_TIMEOUT: Duration = Duration::from_secs(1);
const DELEGATE_TIMEOUT: Duration = Duration::from_secs(1);
const DIALS_MAX: usize = 16;
const CATCH_UP_PAUSE: Duration = Duration::from_millis(100);

pub struct Session {
    pub pool: ConnectionPool,
    pub uses_gateways: bool,
    pub client: Client,
    pub tenant: TenantId,
    pub home: Home,
    pub sealing: Sealing,
    pub heights: Rc<SavedHeights>,
    pub(crate) left_out: RefCell<Vec<SubnetId>>,
    on_remark: Box<dyn Fn(String)>,
    /// A command that only looks has none.
    upgraded: Option<Upgraded>,
}

impl Session {
    pub async fn open(settings: &Settings) -> Result<Self> {
        let session = Self::open_as(settings, |home| home.create().and_then(|()| settings.key())).await?;
        Ok(Self { upgraded: Some(Upgraded::default()), ..session })
    }

    /// For a command that signs nothing. It needs no key, and works in a folder that it can only read.
    pub async fn open_to_look(settings: &Settings) -> Result<Self> {
        Self::open_as(settings, |_| crate::home::nobodys_key()).await
    }

    /// The same for a query, whose answer may depend on who asks.
    pub async fn open_to_query(settings: &Settings) -> Result<Self> {
        Self::open_as(settings, |_| settings.key_to_query_as()).await
    }

    async fn open_as(settings: &Settings, key: impl FnOnce(&Home) -> Result<SecretKey>) -> Result<Self> {
        let dir = settings.dir()?;
        ensure!(
            Folder::exists(&dir),
            "there is no network in {}. Start one with `tess up`, or put a network's network.json there",
            dir.display()
        );
        let network = Folder::open(&dir)?.network().clone();
        let home = Home::at(&dir, network.id).with_timeout_of(settings);
        let client = Client::new(key(&home)?);
        let options = Options { timeout: Duration::from_secs(settings.timeout.into()), ..Options::default() };
        let has_gateways = !network.gateways.is_empty();
        ensure!(has_gateways || !settings.via_gateways, "the network file lists no gateways");
        let verifier = Arc::new(home.verifier(network)?);
        let uses_gateways =
            settings.via_gateways || has_gateways && reaches_only_gateways(&verifier.present_network()).await;
        let upstream = if uses_gateways { Upstream::ListedGateways } else { Upstream::AllReplicas };
        let pool = ConnectionPool::with_upstream(verifier, &upstream, options);
        let heights = Rc::new(SavedHeights::new(pool.verifier().clone(), home.clone()));
        let (tenant, sealing) = (TenantId(settings.tenant), Sealing(settings.clone()));
        let session = Self {
            pool,
            uses_gateways,
            client,
            tenant,
            home,
            sealing,
            heights,
            left_out: RefCell::default(),
            on_remark: Box::new(drop),
            upgraded: None,
        };
        session.load_heights(&session.client)?;
        Ok(session)
    }

    /// Without this, remarks are dropped.
    pub fn with_remarks_to(self, on_remark: impl Fn(String) + 'static) -> Self {
        Self { on_remark: Box::new(on_remark), ..self }
    }

    /// Passes on a warning or a notice of progress, which changes no result.
    pub fn remark(&self, text: impl Display) {
        (self.on_remark)(text.to_string());
    }

    /// The operator's key, and a lock that keeps other commands from signing with it meanwhile.
    pub async fn operator(&self, settings: &Settings) -> Result<(Client, File)> {
        let key = Folder::open(settings.dir()?)?
            .operator()
            .context("only the operator admits and suspends tenants")?;
        ensure!(
            self.may_be_delegate(key.public()).await,
            "operator.key is not the governors' delegate, so it cannot act alone. See `tess govern status` and `tess govern propose`"
        );
        let lock = self.home.take_turn(key.public())?;
        let operator = Client::new(key);
        self.load_heights(&operator)?;
        Ok((operator, lock))
    }

    /// The replicas decide, so this only gives an early and clear error. It is brief, since a subnet that lags serves no reads,
    /// and must still take a suspension (rule `admission.operator`).
    async fn may_be_delegate(&self, key: PublicKey) -> bool {
        let is_or_may_be = async |subnet| {
            let terms = async {
                self.catch_up(subnet).await?;
                anyhow::Ok(self.pool.manager(&self.client, subnet, TenantId::OPERATOR).tenant().await?)
            };
            if matches!(terms.await, Ok(Some(terms)) if terms.owner != key) { Err(()) } else { Ok(()) }
        };
        let anywhere =
            select_ok(self.pool.network().subnet_ids().map(|subnet| Box::pin(is_or_may_be(subnet))));
        !matches!(timeout(DELEGATE_TIMEOUT, anywhere).await, Ok(Err(())))
    }

    /// Also reserves the nonces of the folder's pending calls, since the runs that saw those heights may have left some.
    pub fn load_heights(&self, client: &Client) -> Result<()> {
        self.home.pending_calls()?.iter().for_each(|(call, _)| client.reserve_nonce_of(call));
        // Also those of added subnets that this run has yet to learn of.
        for (subnet, height) in (0..=u16::MAX).map(SubnetId).zip(self.home.seen()?) {
            client.see(subnet, height);
        }
        Ok(())
    }

    /// For a command that has changed nothing, and so should fail if later runs could show an older state.
    pub fn remember_heights(&self) -> Result<()> {
        self.heights.save()
    }

    /// Fails if this command may change the subnet, and that runs an older release.
    pub async fn check_upgraded(&self, subnet: SubnetId) -> Result<()> {
        let Some(upgraded) = &self.upgraded else { return Ok(()) };
        upgraded.check(&self.pool, &self.client, subnet).await
    }

    /// Time has passed since the last run, so what it saw is too low a bar for a replica to clear.
    pub async fn catch_up(&self, subnet: SubnetId) -> Result<()> {
        let (newest, upgraded) =
            tokio::join!(self.pool.newest_certificate(subnet), self.check_upgraded(subnet));
        upgraded?;
        self.client.see(subnet, newest?.header.height);
        // Another run may have ended while this one waited for its turn.
        self.load_heights(&self.client)
    }

    /// Whether `subnet` has the tenant, once every admission has ended that may have copied it from one of the `changed` subnets before
    /// they were changed. The question follows that copy through the same stream.
    pub async fn has_arrived(
        &self,
        client: &Client,
        tenant: TenantId,
        subnet: SubnetId,
        changed: &[SubnetId],
    ) -> Result<bool> {
        let ask = |called: &SubnetId| self.ask_through(client, tenant, *called, subnet);
        futures_util::future::try_join_all(changed.iter().map(ask)).await?;
        self.client.see(subnet, client.seen(subnet));
        Ok(self.pool.manager(client, subnet, tenant).tenant().await?.is_some())
    }

    async fn ask_through(
        &self,
        client: &Client,
        tenant: TenantId,
        called: SubnetId,
        subnet: SubnetId,
    ) -> Result<()> {
        // The question changes nothing, so its outcome must not pass for that of the command.
        self.pool.manager(client, called, tenant).catch_up_on(subnet).await.map_err(|error| {
            anyhow!(
                "subnet {called} got no answer from subnet {subnet}, so the command is not done; run it again. After a restore, \
                 the operator must first run `tess realign`. The question ended so: {error}"
            )
        })
    }

    /// Before a command leaves `subnet` alone because of what it reads there, this makes sure that those reads show all that was done to
    /// the tenant before now. The owner's own call proves that. Where the key is not the owner, the subnet `called` asks for it.
    pub async fn catch_up_with(
        &self,
        subnet: SubnetId,
        tenant: TenantId,
        called: SubnetId,
    ) -> Result<Manager> {
        let manager = self.pool.manager(&self.client, subnet, tenant);
        if subnet == called {
            return Ok(manager);
        }
        let is_owner =
            async || anyhow::Ok(manager.tenant().await?.is_some_and(|it| it.owner == self.client.public()));
        self.catch_up(subnet).await?;
        let was_owner = is_owner().await?;
        if !was_owner {
            self.ask_through(&self.client, tenant, called, subnet).await?;
        }
        if was_owner || is_owner().await? {
            manager.guard_reads_beside_upgrades().await.with_context(|| format!("on subnet {subnet}"))?;
        }
        Ok(manager)
    }

    /// Afterwards no read of the subnet is from before that certified time.
    pub async fn catch_up_until(&self, subnet: SubnetId, since: tess_protocol::Time) -> Result<()> {
        let began = Instant::now();
        loop {
            let header = self.pool.newest_certificate(subnet).await?.header;
            self.client.see(subnet, header.height);
            if header.time >= since {
                return Ok(());
            }
            ensure!(
                began.elapsed() < self.pool.timeout(),
                "subnet {subnet} shows no state from after this command began, so it may not be done there; run it again"
            );
            sleep(CATCH_UP_PAUSE).await;
        }
    }

    /// Sends a pass, given in hex, with every call to the tenant.
    pub fn use_pass(&self, tenant: TenantId, pass: Option<&str>) -> Result<()> {
        if let Some(pass) = pass {
            self.client.set_pass(tenant, hex::decode(pass).context("--pass takes hex digits")?.into());
        }
        Ok(())
    }

    pub fn manager(&self, subnet: SubnetId) -> Manager {
        self.pool.manager(&self.client, subnet, self.tenant)
    }

    /// The same, for a command that is about to change something. Replicas would turn another key's call away, but that
    /// proves nothing of the call, so its error could only say that the outcome is unknown.
    pub async fn owners_manager(&self, subnet: SubnetId) -> Result<Manager> {
        self.owners_manager_of(subnet, self.tenant).await
    }

    pub async fn owners_manager_of(&self, subnet: SubnetId, tenant: TenantId) -> Result<Manager> {
        self.check_upgraded(subnet).await?;
        let (manager, key) = (self.pool.manager(&self.client, subnet, tenant), self.client.public());
        let terms = manager.tenant().await?;
        let terms =
            terms.with_context(|| format!("subnet {subnet} has no tenant {tenant}. {NOT_ADMITTED}"))?;
        // One of several owners reaches the manager, whose certified answer says what to do.
        let is_signer =
            async || anyhow::Ok(manager.ownership().await?.is_some_and(|it| it.signers.keys.contains(&key)));
        ensure!(
            terms.owner == key || is_signer().await?,
            "nothing was sent: your key, {key}, is not the owner of tenant {tenant} ({:?}), nor its owners' delegate. \
             Give your own number with --tenant, or the owner's key with --key",
            terms.name
        );
        Ok(manager)
    }

    /// Every subnet that the network has now. All must answer, since a silent one may know of another. It is for a command that
    /// needs the whole list before it acts. Afterwards the pool dials each subnet's present members.
    pub async fn subnets(&self) -> Result<Vec<SubnetId>> {
        let errors = self.on_subnets(None, async |_| Ok(())).await;
        errors.into_iter().next().map_or_else(|| Ok(self.subnets_asked().collect()), Err)
    }

    /// Runs `change` on every subnet that the network has now, or only on the one. A subnet that is down holds up no other.
    /// Returns every error, and none only if no subnet was missed, other than by [`Self::leave_out_silent`].
    pub async fn on_subnets(
        &self,
        only: Option<u16>,
        change: impl AsyncFn(SubnetId) -> Result<()>,
    ) -> Vec<anyhow::Error> {
        let change = async |subnet| {
            self.check_upgraded(subnet).await?;
            change(subnet).await
        };
        if let Some(only) = only {
            return on_each([SubnetId(only)], change).await;
        }
        let ends: BTreeMap<_, _> = self.pool.on_every_subnet_but(self.left_out(), change).collect().await;
        ends.into_iter()
            .filter_map(|(subnet, end)| end.context(format!("on subnet {subnet}")).err())
            .collect()
    }

    /// A pool for questions to single members. It has sockets of its own, since the session's may still lead to a leaver.
    pub fn members_pool(&self, timeout: Duration) -> ConnectionPool {
        let options = Options { timeout: timeout.min(self.pool.timeout()), ..Options::default() };
        ConnectionPool::sharing(self.pool.verifier().clone(), options)
    }

    /// The module that the cell runs now. It may be upgraded at any moment.
    pub async fn module_of(&self, cell: CellId) -> Result<Hash> {
        Ok(self.pool.allowing_any_age().read_cell(&self.client, cell, &[]).await?.summary.module)
    }

    pub async fn interface(&self, cell: CellId, module: &Hash) -> Result<Interface> {
        Ok(self.interface_with_names(cell, module).await?.0)
    }

    /// The interface, and the same with the names of its types. They are from a module of the cell's tenant, so they are as
    /// well certified as anything else.
    pub async fn interface_with_names(&self, cell: CellId, module: &Hash) -> Result<(Interface, Interface)> {
        let wasm = self.wasm(cell, module).await?;
        Ok((Interface::of(&wasm)?.without_ambiguity(), Interface::named_by(&wasm)?))
    }

    /// The bytes of a module that the cell runs.
    pub async fn wasm(
        &self,
        cell: CellId,
        module: &Hash,
    ) -> Result<impl std::ops::Deref<Target = [u8]> + use<>> {
        ensure!(
            !cell.is_manager(),
            "cell {cell} is tenant {}'s manager, which is built in and has no interface. `tess cells` lists its cells",
            cell.tenant
        );
        let wasm = self.pool.manager(&self.client, cell.subnet, cell.tenant).module(module).await?;
        wasm.with_context(|| format!("cell {cell} has just been upgraded; try again"))
    }
}

/// Runs `change` on these subnets at once, so that one that is down holds up no other. Returns every error.
pub async fn on_each(
    subnets: impl IntoIterator<Item = SubnetId>,
    change: impl AsyncFn(SubnetId) -> Result<()>,
) -> Vec<anyhow::Error> {
    let on_subnet = async |subnet| change(subnet).await.with_context(|| format!("on subnet {subnet}"));
    join_all(subnets.into_iter().map(on_subnet)).await.into_iter().filter_map(Result::err).collect()
}

/// Dials the first nodes of every subnet, and then if need be the gateways.
async fn reaches_only_gateways(network: &Network) -> bool {
    let mut nodes: Vec<_> = network.nodes().collect();
    nodes.sort_by_key(|node| node.index);
    let nodes = nodes.into_iter().flat_map(|node| network.addresses_of(node)).map(|it| &it.api);
    !reaches_any(nodes.take(DIALS_MAX)).await && reaches_any(network.gateways.iter()).await
}

async fn reaches_any(addresses: impl Iterator<Item = &String>) -> bool {
    let sockets =
        Vec::from_iter(addresses.flat_map(|address| ApiAddress::parse(address)).map(|it| it.socket()));
    let dials = sockets.iter().map(|socket| Box::pin(tess_net::connect(socket, DIAL_TIMEOUT)));
    !sockets.is_empty() && select_ok(dials).await.is_ok()
}
