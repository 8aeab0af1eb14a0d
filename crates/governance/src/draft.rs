//! Numbers and dates the next order of the governors, or of a tenant's owners.

use std::cell::RefCell;
use std::cmp::Reverse;
use std::time::Instant;

use anyhow::{Result, anyhow, ensure};
use tess_protocol::directory::{Action, Ownership, SignedOrder};
use tess_protocol::epoch::Change;
use tess_protocol::stamp::OrderDate;
use tess_protocol::{SubnetId, TenantId, encode};
use tess_session::Session;

use super::directory;
use super::file::ORDER_BYTES_MAX;

/// An order without signatures. It follows the last order of the subnet `follow`, or else of the one that has taken most.
/// `action` is run only after the date has been read, so that the order yields to any change that `action` did not see.
pub async fn draft(
    session: &Session,
    tenant: TenantId,
    follow: Option<u16>,
    action: impl Future<Output = Result<Action>>,
) -> Result<SignedOrder> {
    let (ownership, mut date) = longest_chain(session, tenant, follow).await?;
    let action = action.await?;
    if let Action::Manage { only_on: Some(subnet), .. } = action {
        session.pool.find_subnet(subnet).await?;
    }
    if let Action::Recover { tenant, .. } = action {
        for &subnet in date.seen.keys() {
            let found = directory::tenant(session, subnet, tenant).await?;
            date.handovers = date.handovers.max(found.map_or(0, |(_, it)| it.handovers));
        }
    }
    let needs_date = match &action {
        Action::Manage { tasks, .. } => tasks.iter().any(|task| !task.settings().is_empty()),
        Action::Recover { .. }
        | Action::CancelRecovery { .. }
        | Action::NextEpoch { change: Some(Change::Roster(_)), .. } => true,
        Action::HandOver { .. } | Action::NextEpoch { .. } | Action::AddSubnet(_) => false,
    };
    let mut order = ownership.next_order(session.pool.network().id, tenant, action);
    order.date = needs_date.then_some(date);
    order.check_form()?;
    let bytes = encode(&order).len();
    ensure!(bytes <= ORDER_BYTES_MAX, "the order would have {bytes} bytes; {ORDER_BYTES_MAX} is the most");

    Ok(SignedOrder { order, approvals: Vec::new() })
}

/// With the date of what was read. A subnet that is down must not keep the others from being governed, so that is only a warning.
async fn longest_chain(
    session: &Session,
    tenant: TenantId,
    only: Option<u16>,
) -> Result<(Ownership, OrderDate)> {
    let (chains, times) = (RefCell::new(Vec::new()), RefCell::new(Vec::new()));
    let read = async |subnet: SubnetId| {
        let (status, proof) = session.pool.tenant_status(&session.client, subnet, tenant).await?;
        if only.is_none_or(|it| it == subnet.0) {
            chains.borrow_mut().extend(status.record().map(|it| (subnet, it.ownership)));
        }
        times.borrow_mut().push((subnet, proof.certificate.header.time, Instant::now()));
        Ok(())
    };
    if only.is_some() {
        // The others may take the order too, and their clocks may differ.
        _ = tokio::time::timeout(super::delegate::SILENCE_MAX, session.on_subnets(None, &read)).await;
    }
    let (mut errors, chains) = (session.on_subnets(only, read).await, chains.take());
    let Some((subnet, longest)) = chains.iter().max_by_key(|(subnet, it)| (it.orders, Reverse(subnet)))
    else {
        return Err(errors.pop().unwrap_or_else(|| anyhow!("no subnet has a tenant {tenant}")));
    };
    errors.iter().for_each(|error| session.remark(format!("warning: {error:#}")));
    for (other, chain) in chains.iter().filter(|(_, chain)| chain.orders == longest.orders) {
        ensure!(
            (chain.last_order, &chain.signers) == (longest.last_order, &longest.signers),
            "subnets {subnet} and {other} differ in the owners or orders of tenant {tenant}. Propose an order for each, with --follow"
        );
    }
    let times = times.take();
    let date = OrderDate {
        seen: times.iter().map(|(subnet, time, _)| (*subnet, *time)).collect(),
        elsewhere: times.iter().map(|(_, time, read)| *time + read.elapsed()).max().unwrap_or_default(),
        handovers: 0,
    };
    Ok((longest.clone(), date))
}
