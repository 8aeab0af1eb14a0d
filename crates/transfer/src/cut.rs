//! Chooses the height of each subnet at which a tenant is exported.
//!
//! No subnet's heights say anything of another's, and a replica may show an old one. So each cut is a state that is proved to be newer than
//! a salt which the export has drawn. No clock decides anything.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures_util::future::try_join_all;
use tess_client::Reading;
use tess_execution::export as rows;
use tess_protocol::import::Import;
use tess_protocol::keys::{self, KeyRange};
use tess_protocol::manager::Controls;
use tess_protocol::usage::Statement;
use tess_protocol::{Header, SubnetId, TenantId, Time, decode};
use tess_session::{NOT_ADMITTED, Session};
use tokio::time::sleep;

/// Promise P14: a block's time is within this of real time.
const CLOCK_ERROR_MAX: Duration = Duration::from_secs(2);
const SETTLING_MAX: Duration = Duration::from_secs(5);
/// A replica retains at most four heights a second.
const PAUSE: Duration = Duration::from_millis(300);

/// The tenant at one height of a subnet.
#[derive(Clone)]
pub(crate) struct Cut {
    pub(crate) header: Header,
    pub(crate) statement: Statement,
    progress: Progress,
}

/// It changes whenever one of the tenant's handlers runs on the subnet.
#[derive(Clone, Copy, PartialEq)]
enum Progress {
    Messages(u64),
    /// Other tenants can go on calling a suspended one. Those calls fail unrun, but count as messages.
    Grace((u64, Time)),
}

/// Retains a height of each of the tenant's subnets, which has all that was saved before this began. Also returns whether they
/// fit together, provided that every cell turns out to be idle.
///
/// A whole call could fit between two subnets' heights. So each subnet is read first, and must have run nothing since. Whatever
/// has run anywhere then came before those readings, and every cut is later than all of them, so it has the cause too.
pub(crate) async fn choose(session: &Session, while_running: bool) -> Result<(Vec<Cut>, bool)> {
    let Session { pool, client, tenant, .. } = session;
    let subnets = session.subnets().await?;
    let read = async |&subnet| anyhow::Ok(pool.read(Some(client), subnet, Cut::ranges(*tenant)).await?);
    let (mut before, mut first_try) =
        (Cut::all(*tenant, try_join_all(subnets.iter().map(read)).await?)?, None);
    loop {
        let retain = async |&subnet| {
            let present = pool.present(subnet).await.context("nothing was written")?;
            client.see(subnet, present.header.height);
            anyhow::Ok(pool.retain(client, subnet, Cut::ranges(*tenant)).await?)
        };
        let cuts = Cut::all(*tenant, try_join_all(subnets.iter().map(retain)).await?)?;

        let progress = |cuts: &[Cut]| Vec::from_iter(cuts.iter().map(|it| (it.header.subnet, it.progress)));
        let levels = || cuts.iter().map(|it| it.statement.levels);
        let fit_together =
            levels().filter(|it| it.modules > 0).count() <= 1 || progress(&before) == progress(&cuts);
        // The rows decide whether the cells are idle. This only spares a long read that would be in vain.
        let is_settled =
            fit_together && levels().all(|it| it.calls_in_flight == 0 && it.queued_messages == 0);
        if is_settled || while_running || first_try.get_or_insert_with(Instant::now).elapsed() >= SETTLING_MAX
        {
            return Ok((cuts, is_settled));
        }
        if !fit_together {
            before = cuts;
        }
        sleep(PAUSE).await;
    }
}

/// Waits until the session's client has seen a height of the subnet whose certified time is past `time`.
pub(crate) async fn await_time(session: &Session, subnet: SubnetId, time: Time) -> Result<()> {
    let began = Instant::now();
    loop {
        let header = session.pool.newest_certificate(subnet).await?.header;
        session.client.see(subnet, header.height);
        if header.time > time {
            return Ok(());
        }
        ensure!(
            began.elapsed() < session.pool.timeout() + 2 * CLOCK_ERROR_MAX,
            "the newest state that subnet {subnet} shows is {:.1?} too old",
            time.since(header.time)
        );
        sleep(PAUSE).await;
    }
}

impl Cut {
    fn ranges(tenant: TenantId) -> Vec<KeyRange> {
        vec![
            KeyRange::only(Statement::key(tenant)),
            KeyRange::only(keys::tenant_controls(tenant)),
            rows::usage(tenant),
            KeyRange::only(Import::key(tenant)),
        ]
    }

    /// From readings of those ranges. It leaves out the subnets that have not admitted the tenant.
    fn all(tenant: TenantId, readings: Vec<Reading>) -> Result<Vec<Self>> {
        let mut cuts = Vec::new();
        for Reading { certificate, pages, .. } in readings {
            let rows = std::array::from_fn(|page| pages[page].entries.first().map(|(_, row)| &row[..]));
            let [Some(statement), controls, usage, import] = rows else { continue };
            ensure!(
                import.map(decode::<Import>).transpose()?.is_none_or(|it| it.has_ended()),
                "nothing was written: the tenant's import has not ended"
            );
            let statement: Statement = decode(statement)?;
            let is_suspended =
                controls.map(decode::<Controls>).transpose()?.is_some_and(|it| it.is_suspended);
            let progress = match usage.filter(|_| is_suspended) {
                Some(usage) => Progress::Grace(rows::grace(usage)?),
                None => Progress::Messages(statement.totals.messages),
            };
            cuts.push(Self { header: certificate.header, statement, progress });
        }
        ensure!(!cuts.is_empty(), "there is no tenant {tenant}. {NOT_ADMITTED}");
        Ok(cuts)
    }
}
