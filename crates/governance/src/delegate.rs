//! Gives subnets the orders that they have missed, when the governors' delegate acts.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use futures_util::future::try_join_all;
use tess_client::Client;
use tess_crypto::PublicKey;
use tess_protocol::directory::{BadOrder, Ownership, SignedOrder};
use tess_protocol::keys::KeyRange;
use tess_protocol::{SubnetId, TenantId};
use tess_session::{Session, on_each};
use tokio::sync::Notify;
use tokio::time::timeout;

use super::directory;
use super::submit::Sender;

/// How long a silent subnet can hold up the others' results.
pub(crate) const SILENCE_MAX: Duration = Duration::from_secs(3);

/// A subnet that has missed a delegate's retirement would take its change, and keep that over the orders from before the retirement.
pub async fn check_is_not_retired(session: &Session, group: TenantId, key: PublicKey) -> Result<()> {
    let found = RefCell::new(Vec::new());
    let read = async |subnet| {
        let record = directory::tenant(session, subnet, group).await?;
        found.borrow_mut().extend(record.map(|(terms, chain)| (subnet, terms.owner == key, chain)));
        Ok(())
    };
    _ = timeout(SILENCE_MAX, session.on_subnets(None, read)).await;
    let (obeying, others): (Vec<_>, Vec<_>) = found.take().into_iter().partition(|(_, obeys, _)| *obeys);
    let Some((behind, _, known)) = obeying.iter().max_by_key(|(.., chain)| chain.handovers) else {
        return Ok(());
    };
    for (ahead, _, chain) in others {
        // A subnet with more handovers in no more orders is on another chain, unless a recovery has begun that anew.
        let is_other_chain = chain.orders <= known.orders && chain.recoveries() == known.recoveries();
        if chain.handovers > known.handovers
            && !is_other_chain
            && !(group == TenantId::OPERATOR && has_parted(session, ahead, known).await)
        {
            bail!(
                "key {key} has been retired on subnet {ahead}, so nothing was changed. Subnet {behind} has missed that handover: submit it again"
            );
        }
    }
    Ok(())
}

/// Whether the subnet proves that it has taken another of the governors' orders in place of this chain's last.
async fn has_parted(session: &Session, subnet: SubnetId, chain: &Ownership) -> bool {
    let range = KeyRange::only(SignedOrder::key(chain.orders));
    let read = directory::rows::<SignedOrder>(&session.pool, &session.client, subnet, range);
    let Ok(Ok((taken, _))) = timeout(SILENCE_MAX, read).await else { return false };
    taken.iter().any(|it| it.order.hash() != chain.last_order)
}

/// Like [`Session::on_subnets`], for a change that is safe to repeat. A subnet that has missed orders is
/// given them, and is changed again, since one may admit the tenant or have no date. Only then does its result go to `on_result`.
pub async fn on_subnets<T>(
    session: &Session,
    delegate: &Client,
    only: Option<u16>,
    change: impl AsyncFn(SubnetId) -> Result<Option<T>>,
    on_result: impl Fn(T),
) -> Vec<anyhow::Error> {
    if let Err(error) = check_is_not_retired(session, TenantId::OPERATOR, delegate.public()).await {
        return vec![error];
    }
    let sender = Sender::with_key(session, TenantId::OPERATOR, delegate.clone());
    let chains = RefCell::new(BTreeMap::<SubnetId, Ownership>::new());
    let (results, all_asked) = (RefCell::new(BTreeMap::new()), Notify::new());
    let change = async |subnet| {
        let result = change(subnet).await?;
        results.borrow_mut().extend(result.map(|it| (subnet, it)));
        anyhow::Ok(())
    };
    let read_chain = async |subnet| {
        session.client.see(subnet, delegate.seen(subnet));
        let governors = directory::tenant(session, subnet, TenantId::OPERATOR).await?;
        chains.borrow_mut().extend(governors.map(|(_, chain)| (subnet, chain)));
        Ok(())
    };
    let change_and_read = async |subnet| {
        change(subnet).await?;
        read_chain(subnet).await
    };
    let ask_all = async {
        let errors = session.on_subnets(only, change_and_read).await;
        let read_other =
            async |subnet: SubnetId| if only == Some(subnet.0) { Ok(()) } else { read_chain(subnet).await };
        if only.is_some() {
            _ = timeout(SILENCE_MAX, session.on_subnets(None, read_other)).await;
        }
        all_asked.notify_one();
        errors
    };
    let settle = async || {
        let known = chains.borrow().clone();
        let Some(longest) = known.values().max_by_key(|chain| chain.orders) else { return Vec::new() };
        let catch_up = async |subnet| {
            chains.borrow_mut().insert(subnet, longest.clone());
            results.borrow_mut().remove(&subnet);
            // It may have taken some of the orders even if this fails.
            let end = give_orders(&sender, subnet, &known[&subnet], longest).await;
            change(subnet).await?;
            end.context("it has missed orders that may undo this. Submit those, and run this again")
        };
        let behind =
            known.iter().filter(|(_, chain)| chain.orders < longest.orders).map(|(subnet, _)| *subnet);
        on_each(behind.filter(|subnet| only.is_none_or(|it| it == subnet.0)), catch_up).await
    };
    let show = async {
        let (mut errors, mut is_last) = (Vec::new(), false);
        while !is_last {
            is_last = timeout(SILENCE_MAX, all_asked.notified()).await.is_ok();
            let changed = Vec::from_iter(results.borrow().keys().copied());
            errors.extend(settle().await);
            let mut results = results.borrow_mut();
            for (_, result) in results.extract_if(.., |subnet, _| is_last || changed.contains(subnet)) {
                on_result(result);
            }
        }
        errors
    };
    let (errors, more) = futures_util::future::join(ask_all, show).await;
    errors.into_iter().chain(more).collect()
}

/// Before an admission, gives missed orders to each subnet that has the tenant, and to `target`. Every subnet must answer.
pub async fn catch_up(session: &Session, key: &Client, id: TenantId, target: Option<SubnetId>) -> Result<()> {
    let read = async |subnet| {
        let has_tenant = directory::tenant(session, subnet, id).await?.is_some();
        let governors = directory::tenant(session, subnet, TenantId::OPERATOR).await?;
        anyhow::Ok(governors.map(|(_, chain)| (subnet, has_tenant, chain)))
    };
    let found = try_join_all(session.subnets().await?.into_iter().map(|it| Box::pin(read(it)))).await?;
    let found = || found.iter().flatten();
    let longest = found().map(|(.., chain)| chain).max_by_key(|chain| chain.orders);
    let Some(longest) = longest.filter(|_| found().any(|(_, has_tenant, _)| *has_tenant)) else {
        return Ok(());
    };
    let sender = Sender::with_key(session, TenantId::OPERATOR, key.clone());
    for (subnet, has_tenant, chain) in found() {
        if (*has_tenant || target == Some(*subnet)) && chain.orders < longest.orders {
            let given = give_orders(&sender, *subnet, chain, longest).await;
            given
                .with_context(|| format!("subnet {subnet} must first take the orders that it has missed"))?;
        }
    }
    Ok(())
}

async fn give_orders(
    sender: &Sender<'_>,
    subnet: SubnetId,
    chain: &Ownership,
    longest: &Ownership,
) -> Result<()> {
    let last =
        sender.fetch(longest.orders, longest.last_order).await.context("no subnet shows the last order")?;
    match sender.deliver(subnet, &last, chain.clone()).await {
        // Chains that have parted take none of each other's orders.
        Err(error) if matches!(error.downcast_ref(), Some(BadOrder::OtherChain(_))) => {}
        failure => sender.report_missed(subnet, &last.order, failure?),
    }
    Ok(())
}
