//! Rule `start.begin`. A governor tells a subnet's founders to begin its chain.

use std::future::pending;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use futures_util::future::{join_all, select_ok};
use tess_client::ConnectionPool;
use tess_crypto::SecretKey;
use tess_protocol::begin::{BEGIN, Begin, FOUNDING_NONCE};
use tess_protocol::{Call, CellId, Height, Nonce, Proof, SubnetId, TenantId, encode};
use tess_session::{Session, on_each};
use tokio::time::{sleep, timeout};

const STATUS_TIMEOUT: Duration = Duration::from_secs(2);
const PAUSE: Duration = Duration::from_millis(200);

/// Gives the word to `only`, or else to every founding subnet, and reports each that then has a chain. A subnet that this folder has
/// seen run is begun only if `again`, which gives up its data.
pub async fn begin(
    session: &Session,
    key: &SecretKey,
    only: Option<SubnetId>,
    again: bool,
    on_begun: impl Fn(SubnetId),
) -> Vec<anyhow::Error> {
    let pool = &session.pool;
    let begin = async |subnet| {
        pool.find_subnet(subnet).await?;
        if !again && has_seen(session, subnet) {
            let statuses = pool.with_timeout(STATUS_TIMEOUT).statuses(subnet).await;
            ensure!(
                statuses.iter().any(|it| it.certificate.is_some()),
                "this folder has seen the subnet run, so it was not begun again. Start its nodes on their data folders, or restore a \
                 backup. To give up all of its data, add --again"
            );
        } else {
            let begun = timeout(pool.timeout(), give_word(session, pool, subnet, key)).await;
            begun.ok().context(
                "it has not begun. Every member must be running, and this key must be a governor's. `tess status` shows who waits",
            )??;
        }
        on_begun(subnet);
        Ok(())
    };
    let subnets = only.map_or_else(|| founding_subnets(pool).collect(), |only| vec![only]);
    on_each(subnets, begin).await
}

/// Says at once which of the subnets wait for the word, and ends only if all do. It is to run beside a command that needs their chains.
pub async fn find_unbegun(session: &Session, only: Option<SubnetId>) -> anyhow::Error {
    let find = async |subnet| {
        if !awaits_word(&session.pool, subnet).await {
            return pending().await;
        }
        session.remark(format!(
            "Subnet {subnet} has no chain. If it is new, run `tess begin --subnet {subnet}`. If it has ever run, start its nodes on \
             their data folders, or restore a backup."
        ));
    };
    let subnets = only.map_or_else(|| session.pool.network().subnet_ids().collect(), |only| vec![only]);
    join_all(subnets.into_iter().map(find)).await;
    anyhow!("nothing was changed. A new network needs `tess begin` first")
}

/// Returns true once over f members wait, so that no liar can have a command fail, or false once some member has a certified state.
async fn awaits_word(pool: &ConnectionPool, subnet: SubnetId) -> bool {
    loop {
        let statuses = pool.with_timeout(STATUS_TIMEOUT).statuses(subnet).await;
        if statuses.iter().any(|it| it.certificate.is_some()) {
            return false;
        }
        let waiting = statuses.iter().filter(|it| it.metric(FOUNDING_NONCE).is_some()).count();
        if pool.network().subnet(subnet).is_some_and(|it| waiting > it.faults()) {
            return true;
        }
        sleep(PAUSE).await;
    }
}

/// Signs the nonces of the subnet's waiting founders, until some member has a certified state. `pool` reaches those members.
pub(crate) async fn give_word(
    session: &Session,
    pool: &ConnectionPool,
    subnet: SubnetId,
    key: &SecretKey,
) -> Result<()> {
    let mut has_signed = false;
    loop {
        let statuses = pool.with_timeout(STATUS_TIMEOUT).statuses(subnet).await;
        if statuses.iter().any(|it| it.certificate.is_some()) {
            return Ok(());
        }
        let nonces = Vec::from_iter(statuses.iter().filter_map(|it| it.metric(FOUNDING_NONCE)));
        if !nonces.is_empty() {
            let is_added = usize::from(subnet.0) >= pool.network().founding_subnets();
            let governors = if is_added { Some(prove_governors(session).await?) } else { None };
            let (network, cell) = (pool.network().id, CellId::manager(subnet, TenantId::OPERATOR));
            let args = &encode(&Begin { nonces, governors });
            // No block will take a call with this nonce, whoever passes it on.
            let word = Call { network, cell, nonce: Nonce(u64::MAX), method: BEGIN, args }.sign(key)?;
            // Each copy goes to a random member.
            (0..3 * statuses.len()).for_each(|_| pool.send_once(word.clone()));
            if !std::mem::replace(&mut has_signed, true) {
                session.remark(format!("Subnet {subnet} has no chain yet, and is being told to begin one."));
            }
        }
        sleep(PAUSE).await;
    }
}

async fn prove_governors(session: &Session) -> Result<Proof> {
    let (pool, client) = (&session.pool, &session.client);
    let prove = |subnet| Box::pin(pool.tenant_status(client, subnet, TenantId::OPERATOR));
    let ((_, proof), _) = select_ok(founding_subnets(pool).map(prove)).await?;
    Ok(proof)
}

fn founding_subnets(pool: &ConnectionPool) -> impl Iterator<Item = SubnetId> {
    pool.network().subnet_ids().take(pool.network().founding_subnets())
}

fn has_seen(session: &Session, subnet: SubnetId) -> bool {
    session.client.seen(subnet) > Height::GENESIS
}
