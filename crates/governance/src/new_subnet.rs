//! What a submission does for a subnet that is being added.

use anyhow::{Context, Result, ensure};
use futures_util::StreamExt;
use futures_util::future::try_join_all;
use futures_util::stream::FuturesUnordered;
use tess_client::{Client, ConnectionPool, Error, Options, Reading, Verifier};
use tess_protocol::directory::{Action, Order, SignedOrder};
use tess_protocol::epoch::{BadChange, Resharing};
use tess_protocol::introduction::{INTRODUCE, JOIN, Join, SubnetGenesis, joining_key};
use tess_protocol::keys::{KeyRange, Limit};
use tess_protocol::limits::{MODULE_BYTES_MAX, PAGE_BYTES_MIN};
use tess_protocol::{CellId, PROTOCOL_VERSION, Proof, SubnetId, TenantId, encode};
use tess_session::{Session, Settings};

use super::submit::Sender;
use super::{begin, directory, epochs, key_for};

/// Adding a subnet cannot be undone, so this first makes sure that it runs, can join, and can exchange calls with all the others.
pub(crate) async fn check(session: &Session, order: &Order, founding: &Resharing) -> Result<()> {
    let (new, listed) = (founding.subnet, session.subnets().await);
    let key = &founding.membership.certifying.key;
    if session.pool.network().subnet(new).is_some_and(|it| it.certifying.key == *key) {
        return Ok(());
    }
    let listed = listed?;
    ensure!(usize::from(new.0) == listed.len(), BadChange::NotNextSubnet(listed.len()));

    let pool = pool_with(session, founding)?;
    let bytes = encode(&Join::added_up_to(new, pool.network())).len();
    ensure!(bytes + PAGE_BYTES_MIN <= MODULE_BYTES_MAX, "the added subnets' keys would not fit in one call");

    // No gateway serves the new subnet before it is added, so there its members' sign-offs must do.
    let awaits = session.uses_gateways
        || awaits_governors(&pool, &Client::new(joining_key()), new)
            .await
            .with_context(|| format!("the nodes of subnet {new} were not reached"))?;
    let old = epochs::status_pool(session);
    let check_version = async |subnet| {
        let runs_ours = if subnet != new {
            epochs::runs_version(&old, subnet, PROTOCOL_VERSION).await?
        } else if session.uses_gateways {
            founding.is_founded_with(PROTOCOL_VERSION)
        } else {
            epochs::runs_version(&pool, subnet, PROTOCOL_VERSION).await?
        };
        ensure!(
            runs_ours,
            "subnet {subnet} does not run protocol version {PROTOCOL_VERSION}. The old subnets, the new one and this `tess` must \
             all be of one version"
        );
        Ok(())
    };
    try_join_all(pool.network().subnet_ids().map(check_version)).await?;
    ensure!(
        awaits || has_joined_by(&pool, order, new).await?,
        "subnet {new} has governors of its own. Its operators must hold a new ceremony"
    );
    Ok(())
}

/// Whether the subnet's chain of orders goes on from this one. The subnets that took the order have then lost it in a restore.
async fn has_joined_by(pool: &ConnectionPool, order: &Order, subnet: SubnetId) -> Result<bool> {
    let client = &Client::new(joining_key());
    let governors = pool.tenant_status(client, subnet, TenantId::OPERATOR).await?.0.record();
    let next = KeyRange::only(SignedOrder::key(order.number + 1));
    let (next, _) = directory::rows::<SignedOrder>(pool, client, subnet, next).await?;
    let last = next.first().map(|it| it.order.previous).or(governors.map(|it| it.ownership.last_order));
    Ok(last == Some(order.hash()))
}

/// The session must not trust the new subnet's key until a subnet lists it.
fn pool_with(session: &Session, founding: &Resharing) -> Result<ConnectionPool> {
    let verifier = Verifier::new(session.pool.network().clone())?;
    verifier.add_subnet(founding.subnet, founding.membership.clone())?;
    for subnet in session.pool.network().subnet_ids() {
        session.pool.verifier().epoch(subnet).into_iter().for_each(|config| verifier.enter(subnet, config));
    }
    let options = Options { timeout: session.pool.timeout(), ..Options::default() };
    Ok(ConnectionPool::sharing(verifier.into(), options))
}

/// Rule `start.begin`. Gives the word to a subnet that this order is yet to add, and which therefore has no data to lose. It never
/// ends, and is to run beside the submission, which reports a subnet that does not serve.
pub(crate) async fn offer_word<T>(session: &Session, order: &Order, settings: &Settings) -> T {
    let offer = async |founding: &Resharing| {
        ensure!(
            session.subnets().await?.len() == usize::from(founding.subnet.0),
            "it is not the next subnet"
        );
        // A gateway serves the subnet only once the order has been taken.
        let pool = if session.uses_gateways { session.pool.clone() } else { pool_with(session, founding)? };
        begin::give_word(session, &pool, founding.subnet, &key_for(TenantId::OPERATOR, settings)?).await
    };
    if let Action::AddSubnet(founding) = &order.action {
        _ = offer(founding).await;
    }
    std::future::pending().await
}

async fn awaits_governors(pool: &ConnectionPool, client: &Client, subnet: SubnetId) -> Result<bool> {
    let governors = pool.tenant_status(client, subnet, TenantId::OPERATOR).await?.0.record();
    Ok(governors.is_none_or(|it| it.terms.owner == joining_key().public()))
}

/// Rule `subnet.joins`. Gives an added subnet its governors, unless it has them.
pub(crate) async fn join(session: &Session, subnet: SubnetId) -> Result<()> {
    let (pool, client) = (&session.pool.allowing_any_age(), &session.client);
    if usize::from(subnet.0) < pool.network().founding_subnets()
        || !awaits_governors(pool, client, subnet).await?
    {
        return Ok(());
    }
    let found = prove_by_an_older(session, subnet, KeyRange::only(SubnetGenesis::key(subnet))).await?;
    let (genesis, _) = found.context("no older subnet has taken the order that adds it")?;
    let args = encode(&Join { genesis, added: Join::added_up_to(subnet, pool.network()) });
    let (sender, manager) = (Client::new(joining_key()), CellId::manager(subnet, TenantId::OPERATOR));
    let answer = pool.call(&sender, manager, JOIN, &args).await;
    // Anyone may have sent the same first, so only the state counts.
    if awaits_governors(pool, &sender, subnet).await? {
        return Err(Error::ManagerDenied(answer?.verdict)).context("it has not taken its governors");
    }
    client.see(subnet, sender.seen(subnet));
    Ok(())
}

/// Gives an added subnet copies of the orders up to `last` that it never took, so that it can give them back after a restore.
pub(crate) async fn copy_earlier_orders(
    session: &Session,
    sender: &Sender<'_>,
    subnet: SubnetId,
    last: u64,
) -> Result<()> {
    let pool = session.pool.allowing_any_age();
    if usize::from(subnet.0) < pool.network().founding_subnets() {
        return Ok(());
    }
    session.load_heights(&session.client)?;
    let (kept, _) =
        directory::rows::<SignedOrder>(&pool, &session.client, subnet, SignedOrder::keys(1, last)).await?;
    let mut next =
        1 + kept.iter().zip(1..).take_while(|(it, number)| it.order.number == *number).count() as u64;
    let limit = Limit { bytes: PAGE_BYTES_MIN as u32, ..Limit::NONE };
    while next <= last
        && let Some((proof, orders)) =
            prove_by_an_older(session, subnet, KeyRange { limit, ..SignedOrder::keys(next, last) }).await?
    {
        sender.call(subnet, INTRODUCE, &encode(&(TenantId::OPERATOR, proof))).await?;
        next += orders as u64;
    }
    Ok(())
}

/// A proof of the range's first rows, and their number. `None` if all the subnets before this one show that they have none.
async fn prove_by_an_older(
    session: &Session,
    subnet: SubnetId,
    range: KeyRange,
) -> Result<Option<(Proof, usize)>> {
    let read = async |older| {
        session.catch_up(older).await?;
        anyhow::Ok(
            session.pool.allowing_any_age().read(Some(&session.client), older, vec![range.clone()]).await?,
        )
    };
    let (mut readings, mut end) =
        (FuturesUnordered::from_iter((0..subnet.0).map(|it| read(SubnetId(it)))), Ok(None));
    while let Some(reading) = readings.next().await {
        match reading {
            Ok(Reading { pages, .. }) if pages[0].entries.is_empty() => {}
            Ok(Reading { certificate, pages, witness, .. }) => {
                return Ok(Some((Proof { certificate, witness }, pages[0].entries.len())));
            }
            Err(error) => end = Err(error),
        }
    }
    end
}
