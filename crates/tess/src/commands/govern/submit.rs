//! `tess govern submit`.

use std::cell::Cell;
use std::fs::File;
use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::select_ok;
use serde_json::json;
use tess_client::{Client, ConnectionPool, Error, Options, Receipt};
use tess_protocol::directory::{Action, BadOrder, ORDER, Order, Ownership, SignedOrder};
use tess_protocol::epoch::{BadChange, Resharing};
use tess_protocol::keys::KeyRange;
use tess_protocol::{CellId, Network, SubnetId, TenantId, Verdict, decode, encode};

use super::{directory, file, key_for, words};
use crate::Globals;
use crate::output::Exit;
use crate::session::Session;

/// One of a tenant's keys, which no other command uses meanwhile.
pub(super) struct Sender<'a> {
    session: &'a Session,
    tenant: TenantId,
    client: Client,
    /// Where the orders that a subnet has missed are read.
    orders_from: ConnectionPool,
    _turn: File,
}

pub(super) async fn run(files: &[PathBuf], globals: &Globals) -> Result<Exit> {
    let mut session = Session::open(globals).await?;
    let mut signed = file::read(&files[0], session.pool.network().id)?;
    for other in &files[1..] {
        let copy = file::read(other, signed.order.network)?;
        ensure!(copy.order == signed.order, "{} holds another order; submit one at a time", other.display());
        signed.approvals.extend(copy.approvals);
    }
    let signed = file::with_each_key_once(signed);
    let Order { tenant, number, .. } = signed.order;
    if let Action::AddSubnet(founding) = &signed.order.action {
        let prepared = prepare_subnet(&mut session, &signed, founding, globals).await;
        prepared.with_context(|| {
            format!("the new subnet {} has not taken the order, so no other was sent it", founding.subnet)
        })?;
    }

    let (sender, exit) = (Sender::new(&session, tenant, globals)?, Cell::new(None));
    let submit = async |subnet| {
        let Some((_, ownership)) = directory::tenant(&session, subnet, tenant).await? else {
            session.output.remark(format!("Subnet {subnet} has no tenant {tenant}."));
            return Ok(());
        };
        let failure = sender.deliver(subnet, &signed, ownership).await?;
        exit.set(if failure.is_some() { Some(Exit::CertifiedNo) } else { exit.get().or(Some(Exit::Done)) });
        let but = failure.as_ref().map_or(".".into(), |why| format!(", but could not carry it out: {why}"));
        session.output.result(
            json!({ "subnet": subnet, "tenant": tenant, "number": number, "failure": failure }),
            format!("Subnet {subnet} has taken order {number} of {}{but}", words::group(tenant)),
        );
        Ok(())
    };
    let errors = session.on_subnets(None, submit).await;
    if errors.is_empty() {
        exit.get().with_context(|| format!("no subnet has a tenant {tenant}"))
    } else {
        Ok(session.output.errors(errors))
    }
}

/// Rule `subnet.orders-first`. A subnet is added only once it has shown that it is on the governors' chain of orders.
async fn prepare_subnet(
    session: &mut Session,
    signed: &SignedOrder,
    founding: &Resharing,
    globals: &Globals,
) -> Result<()> {
    session.subnets().await?;
    let mut network = Network::clone(session.pool.network());
    network.add_subnet(founding.subnet, founding.membership.clone());
    let is_next = network
        .subnet(founding.subnet)
        .is_some_and(|it| it.certifying.key == founding.membership.certifying.key);
    ensure!(is_next, BadChange::NotNextSubnet(network.subnets.len()));

    let options = Options { timeout: session.pool.timeout(), ..Options::default() };
    let others = std::mem::replace(&mut session.pool, ConnectionPool::new(network.into(), options)?);
    let (_, ownership) = directory::tenant(session, founding.subnet, TenantId::OPERATOR)
        .await?
        .context("it has no governors")?;
    let sender = Sender { orders_from: others.clone(), ..Sender::new(session, TenantId::OPERATOR, globals)? };
    let failure = sender.deliver(founding.subnet, signed, ownership).await?;
    drop(sender);
    session.pool = others;
    failure.map_or(Ok(()), |why| bail!(why))
}

impl<'a> Sender<'a> {
    pub(super) fn new(session: &'a Session, tenant: TenantId, globals: &Globals) -> Result<Self> {
        let client = Client::new(key_for(tenant, globals)?);
        Ok(Self {
            session,
            tenant,
            orders_from: session.pool.clone(),
            _turn: session.home.take_turn(client.public())?,
            client,
        })
    }

    /// Calls the tenant's manager, and returns its reply.
    pub(super) async fn call(
        &self,
        subnet: SubnetId,
        method: &str,
        args: &[u8],
    ) -> Result<(Vec<u8>, Receipt)> {
        self.call_with(subnet, method, |_| Ok(args.into())).await
    }

    async fn call_with(
        &self,
        subnet: SubnetId,
        method: &str,
        args: impl FnOnce(&Ownership) -> Result<Vec<u8>>,
    ) -> Result<(Vec<u8>, Receipt)> {
        let (Self { session, tenant, client, .. }, key) = (self, self.client.public());
        let (terms, ownership) =
            directory::tenant(session, subnet, *tenant).await?.context("the tenant is gone")?;
        let has_say = key == terms.owner || ownership.signers.keys.contains(&key);
        ensure!(has_say, "key {key} is not among {}, and is not their delegate", words::group(*tenant));
        let receipt =
            session.pool.call(client, CellId::manager(subnet, *tenant), method, &args(&ownership)?).await?;
        match &receipt.verdict {
            Verdict::Replied(reply) => Ok((reply.clone(), receipt)),
            _ => Err(Error::ManagerDenied(receipt.verdict).into()),
        }
    }

    /// Sends the order unless the subnet has it, and first any that the subnet has missed. Returns why it was not carried out.
    async fn deliver(
        &self,
        subnet: SubnetId,
        signed: &SignedOrder,
        now: Ownership,
    ) -> Result<Option<String>> {
        if (now.orders, now.last_order) == (signed.order.number, signed.order.hash()) {
            return Ok(now.last_failure);
        }
        let (mut next, mut later) = (signed.clone(), Vec::new());
        while self.tenant == TenantId::OPERATOR
            && next.order.number > now.orders + 1
            && let Some(earlier) = self.predecessor(&next.order).await
        {
            later.push(std::mem::replace(&mut next, earlier));
        }
        loop {
            let (reply, _) = self.call_with(subnet, ORDER, |now| arguments(&next, now)).await?;
            let failure: Option<String> = decode(&reply)?;
            let Some(following) = later.pop() else { return Ok(failure) };
            let (number, but) =
                (next.order.number, failure.map_or(".".into(), |why| format!(", in vain: {why}")));
            self.session
                .output
                .remark(format!("Subnet {subnet} had missed order {number}, and has now taken it{but}"));
            next = following;
        }
    }

    /// The governors' order before this one, from any subnet that has taken it.
    async fn predecessor(&self, order: &Order) -> Option<SignedOrder> {
        let (pool, client) = (&self.orders_from, &self.session.client);
        let fetch = async |subnet| {
            client.see(subnet, pool.newest_certificate(subnet).await?.header.height);
            let range = KeyRange::only(SignedOrder::key(order.number - 1));
            let (mut found, _) = directory::rows::<SignedOrder>(pool, client, subnet, range).await?;
            found.pop().filter(|it| it.order.hash() == order.previous).context("it has another")
        };
        Some(select_ok(pool.network().subnet_ids().map(|subnet| Box::pin(fetch(subnet)))).await.ok()?.0)
    }
}

/// Anyone can sign an order's file, so the signatures of keys without a say are left out.
fn arguments(signed: &SignedOrder, now: &Ownership) -> Result<Vec<u8>> {
    let mut signed = signed.clone();
    loop {
        match signed.check(signed.order.network, signed.order.tenant, now) {
            Err(BadOrder::Stranger(key)) => signed.approvals.retain(|it| it.key != key),
            checked => return checked.map(|()| encode(&signed)).context("the order was not sent"),
        }
    }
}
