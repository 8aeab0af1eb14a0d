//! Keeps what the governors' delegate does from being undone by an older order.

use std::cell::RefCell;
use std::time::Duration;

use anyhow::{Context, Result};
use tess_client::Client;
use tess_protocol::directory::BadOrder;
use tess_protocol::{SubnetId, TenantId};
use tokio::time::timeout;

use super::directory;
use super::submit::Sender;
use crate::session::{Session, on_each};

/// How long the subnets that a command does not change can hold it up.
const SILENCE_MAX: Duration = Duration::from_secs(3);

/// Like [`Session::on_subnets`], for a change that is safe to repeat. A subnet that has missed orders would carry them out over
/// this change, with the next order. So it is given them now, and is then changed again.
pub(crate) async fn on_subnets(
    session: &Session,
    delegate: &Client,
    only: Option<u16>,
    change: impl AsyncFn(SubnetId) -> Result<()>,
) -> Vec<anyhow::Error> {
    let chains = RefCell::new(Vec::new());
    let read_chain = async |subnet| {
        let governors = directory::tenant(session, subnet, TenantId::OPERATOR).await?;
        chains.borrow_mut().extend(governors.map(|(_, chain)| (subnet, chain)));
        Ok(())
    };
    let change_and_read = async |subnet| {
        change(subnet).await?;
        read_chain(subnet).await
    };
    let mut errors = session.on_subnets(only, change_and_read).await;
    let changed = chains.borrow().clone();
    if only.is_some()
        && !timeout(SILENCE_MAX, session.on_subnets(None, read_chain)).await.is_ok_and(|it| it.is_empty())
    {
        session.output.remark("warning: not all subnets have answered. If this one has missed an order, that may undo the change.");
    }
    let Some((_, longest)) = chains.take().into_iter().max_by_key(|(_, chain)| chain.orders) else {
        return errors;
    };
    let sender = Sender::with_key(session, TenantId::OPERATOR, delegate.clone());
    for (subnet, chain) in changed.iter().filter(|(_, chain)| chain.orders < longest.orders) {
        let catch_up = async |subnet| {
            let last = sender
                .fetch(longest.orders, longest.last_order)
                .await
                .context("no subnet shows the last order")?;
            match sender.deliver(subnet, &last, chain.clone()).await {
                // Chains that have parted take none of each other's orders.
                Err(error) if matches!(error.downcast_ref(), Some(BadOrder::OtherChain(_))) => return Ok(()),
                end => {
                    end.context("it has missed orders that may undo this. Submit those, and run this again")?
                }
            };
            change(subnet).await
        };
        errors.extend(on_each([*subnet], catch_up).await);
    }
    errors
}
