//! Vetoes or completes a tenant's recovery.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use tess_client::Receipt;
use tess_protocol::directory::{COMPLETE_RECOVERY, VETO};
use tess_protocol::{SubnetId, TenantId, decode, encode};
use tess_session::{Session, Settings};

use super::directory;
use super::submit::Sender;

/// A tenant's recovery, as one subnet has certified it.
pub enum State {
    Vetoed,
    NotUnderWay,
    Complete,
}

/// What the subnets that have the tenant answered.
pub struct Answers {
    pub states: BTreeMap<SubnetId, (State, Receipt)>,
    pub errors: Vec<anyhow::Error>,
}

/// Stops the recovery of the session's tenant.
pub async fn veto(session: &Session, settings: &Settings) -> Result<Answers> {
    let id = session.tenant;
    let state = |reply: &[u8]| Ok(if decode(reply)? { State::Vetoed } else { State::NotUnderWay });
    call_where_admitted(session, settings, id, id, (VETO, &[]), state).await
}

/// Gives the tenant to the key that the governors have named, if its time has come.
pub async fn complete(session: &Session, id: TenantId, settings: &Settings) -> Result<Answers> {
    let call = (COMPLETE_RECOVERY, &encode(&id)[..]);
    call_where_admitted(session, settings, id, TenantId::OPERATOR, call, |_| Ok(State::Complete)).await
}

/// Calls the manager of `caller` on each subnet that has tenant `id`.
async fn call_where_admitted(
    session: &Session,
    settings: &Settings,
    id: TenantId,
    caller: TenantId,
    (method, args): (&str, &[u8]),
    state: impl Fn(&[u8]) -> Result<State>,
) -> Result<Answers> {
    let (sender, is_anywhere) = (Sender::new(session, caller, settings)?, Cell::new(false));
    let results = RefCell::new(BTreeMap::new());
    let call = async |subnet| {
        if directory::tenant(session, subnet, id).await?.is_none() {
            session.remark(format!("Subnet {subnet} has no tenant {id}."));
            return Ok(());
        }
        is_anywhere.set(true);
        let (reply, receipt) = sender.call(subnet, method, args).await?;
        let state = state(&reply)?;
        results.borrow_mut().insert(subnet, (state, receipt));
        Ok(())
    };
    let (errors, results) = (session.on_subnets(None, call).await, results.take());
    ensure!(is_anywhere.get() || !errors.is_empty(), "no subnet has a tenant {id}");
    Ok(Answers { states: results, errors })
}
