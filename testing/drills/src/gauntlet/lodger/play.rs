//! Moves the lodger in, sends its orders on time, and writes its record.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::future::try_join_all;
use gatehouse_diary::{IMPRINT, LINES};
use gatehouse_onsale::Stage;
use gatehouse_onsale::sale::Clock;
use tess_client::{Client, ConnectionPool, Keys};
use tess_crypto::{Hash, SecretKey};
use tess_protocol::api::Rejection;
use tess_protocol::manager::{ADMIT, Admit, CREATE, Create, DEPLOY, Quotas, Tenant, UPGRADE, Upgrade};
use tess_protocol::{CellId, SubnetId, TenantId, decode, encode};

use super::{Act, Call, DIARIES, Diary, End, FILE, Order, Outcome, Record, TENANT, Who, cell, check};

/// After the trace's end, as for the events of a sale.
const GRACE_US: u64 = 30_000_000;
const REST: Duration = Duration::from_secs(2);

pub(crate) struct Lodger<'a> {
    orders: &'a [Order],
    pool: ConnectionPool,
    clients: BTreeMap<Who, Client>,
    module: Vec<u8>,
    edition_offset: usize,
}

impl<'a> Lodger<'a> {
    /// It starts with the default quotas, and diaries of edition 0.
    pub(crate) async fn move_in(stage: &Stage, orders: &'a [Order]) -> Result<Self> {
        let module = gatehouse_onsale::shop::module("gatehouse_diary", "gatehouse/cells/diary")?;
        let imprint = module.windows(IMPRINT.len() - 1).position(|bytes| IMPRINT.starts_with(bytes));
        let edition_offset = imprint.context("the diary's module has no imprint")? + IMPRINT.len() - 1;

        let everyone = orders.iter().map(|order| order.who).chain([Who::Owner]);
        let mut clients = BTreeMap::new();
        for who in everyone {
            let key = || SecretKey::from_seed(Hash::of(&encode(&("lodger", who))).0);
            clients.entry(who).or_insert_with(|| Client::newcomer(key()));
        }
        clients.insert(Who::Operator, Client::new(stage.cluster.folder().operator()?));

        let pool = ConnectionPool::new(stage.cluster.network().clone(), tess_client::Options::default())?;
        let lodger = Self { orders, pool, clients, module, edition_offset };
        try_join_all(stage.cluster.network().subnet_ids().map(|subnet| lodger.furnish(subnet))).await?;
        Ok(lodger)
    }

    pub(crate) async fn play(&self, clock: Clock, end_us: u64, out: &Path) -> Result<()> {
        let mut answers = Vec::new();
        for (tag, order) in (0..).zip(self.orders) {
            clock.until(order.at_us).await;
            let (client, (cell, method, args)) = (&self.clients[&order.who], self.request(tag, order));
            let call = client.sign(self.pool.network().id, cell, method, &args)?;
            let pool = self.pool.with_timeout(Duration::from_micros(end_us + GRACE_US - order.at_us));
            answers.push((*order, client.public().0, pool.send(client, call)));
        }

        let mut calls = Vec::new();
        for (order, key, answer) in answers {
            let end = match answer.await {
                Ok(it) => End::Saved(Outcome { verdict: it.verdict, seq: it.seq, height: it.height.0 }),
                Err(error) if error.rejection() == Some(&Rejection::NotOwner) => End::NotOwner,
                Err(error) => End::Unanswered(error.to_string()),
            };
            calls.push(Call { order, key, end });
        }

        // Nobody waits for a timer or a send, so only the diaries can tell when all is at rest.
        clock.until(end_us).await;
        let mut record = Record { module_bytes: self.module.len() as u64, calls, diaries: BTreeMap::new() };
        loop {
            let earlier = std::mem::replace(&mut record.diaries, self.read_diaries().await?);
            let is_at_rest = earlier == record.diaries && check::check(&record).is_empty();
            if is_at_rest || clock.now_us() > end_us + GRACE_US {
                return Ok(std::fs::write(out.join(FILE), encode(&record))?);
            }
            tokio::time::sleep(REST).await;
        }
    }

    async fn furnish(&self, subnet: SubnetId) -> Result<()> {
        let operator = self.pool.manager(&self.clients[&Who::Operator], subnet, TenantId::OPERATOR);
        operator.admit(TenantId(TENANT), self.tenant(Quotas::default())).await?;
        let manager = self.pool.manager(&self.clients[&Who::Owner], subnet, TenantId(TENANT));
        manager.deploy(&self.module).await?;
        Ok(manager.create_all((1..=DIARIES).map(|number| self.creation(number)), |_| {}).await?)
    }

    fn request(&self, tag: u64, &Order { who, cell, act, .. }: &Order) -> (CellId, &'static str, Vec<u8>) {
        let tenant = if who == Who::Operator { TenantId::OPERATOR } else { TenantId(TENANT) };
        let manager = CellId::manager(SubnetId(cell.subnet), tenant);
        match act {
            Act::Errand(errand) => (address(cell), "run", encode(&(tag, errand))),
            Act::Deploy { edition } => (manager, DEPLOY, self.edition(edition)),
            Act::Upgrade { edition, refuses } => {
                let (module, args) = (Hash::of(&self.edition(edition)), encode(&(tag, refuses)));
                (manager, UPGRADE, encode(&Upgrade { number: cell.number, module, args }))
            }
            Act::Create => (manager, CREATE, encode(&self.creation(cell.number))),
            Act::Admit(quotas) => {
                (manager, ADMIT, encode(&Admit { id: TenantId(TENANT), tenant: self.tenant(quotas) }))
            }
        }
    }

    async fn read_diaries(&self) -> Result<BTreeMap<tess_cell::CellId, Diary>> {
        let (reader, prefix, mut diaries) = (&self.clients[&Who::Owner], LINES.prefix(), BTreeMap::new());
        for subnet in self.pool.network().subnet_ids() {
            reader.see(subnet, self.pool.newest_certificate(subnet).await?.header.height);
            for cell in (1..=DIARIES).map(|number| cell(subnet.0.into(), number)) {
                let reading = self.pool.read_cell(reader, address(cell), &[Keys::Prefix(&prefix)]).await?;
                let lines = reading.entries.iter().map(|(_, line)| decode(line)).collect::<Result<_, _>>()?;
                diaries.insert(cell, Diary { seq: reading.summary.seq, lines });
            }
        }
        Ok(diaries)
    }

    fn edition(&self, edition: u8) -> Vec<u8> {
        let mut module = self.module.clone();
        module[self.edition_offset] = edition;
        module
    }

    fn creation(&self, number: u32) -> Create {
        Create { number, name: None, module: Hash::of(&self.module), args: Vec::new() }
    }

    fn tenant(&self, quotas: Quotas) -> Tenant {
        Tenant { name: "lodger".into(), owner: self.clients[&Who::Owner].public(), quotas }
    }
}

fn address(tess_cell::CellId { subnet, tenant, number }: tess_cell::CellId) -> CellId {
    CellId { subnet: SubnetId(subnet), tenant: TenantId(tenant), number }
}
