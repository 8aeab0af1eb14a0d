use std::cell::RefCell;
use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::try_join_all;
use hyper::body::Bytes;
use indicatif::{HumanBytes, HumanCount};
use serde_json::json;
use tess_client::{Error, Reading};
use tess_execution::export as rows;
use tess_protocol::catalog::{self, CellEntry, Family};
use tess_protocol::import::Part;
use tess_protocol::keys::{self, KeyRange};
use tess_protocol::migration::Migration;
use tess_protocol::usage::Statement;
use tess_protocol::{CellId, Header, decode};
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::sleep;

use crate::Globals;
use crate::export_file::{Contents, Index, Span, Writer};
use crate::output::{Exit, count};
use crate::session::{NOT_ADMITTED, Session};

/// A height may be kept by only one replica, and four of thirteen may fail.
const TRIES_MAX: u32 = 5;
/// Rows are gathered from many pages, so that they fill whole frames.
const UNWRITTEN_BYTES_MAX: usize = 1 << 20;
const SETTLING_MAX: Duration = Duration::from_secs(5);
/// A replica retains at most four heights a second.
const SETTLING_PAUSE: Duration = Duration::from_millis(300);
const UNSETTLED: &str = "nothing was written: the tenant has work under way, which an export would lose. \
    Stop its callers with `tess passes`, or have the operator suspend it. For a copy that may lack such work, add --while-running";

#[derive(clap::Args)]
pub(crate) struct Args {
    /// It must not exist yet
    file: PathBuf,
    /// Export even while calls between cells are under way. The copy then has some of their steps, and never runs the others
    #[arg(long)]
    while_running: bool,
}

/// A height that some replica has retained, with the tenant's statement there.
type Cut = (Header, Statement);

pub(crate) async fn run(args: Args, globals: &Globals) -> Result<Exit> {
    ensure!(!args.file.exists(), "{} exists already", args.file.display());
    let session = Session::open(globals).await?;
    let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    // A signal must not end the process before the unfinished file has been removed.
    tokio::select! {
        ended = export_with_retries(&session, &args) => return ended,
        _ = interrupt.recv() => {}
        _ = terminate.recv() => {}
    }
    bail!("nothing was written: the export was interrupted")
}

async fn export_with_retries(session: &Session, args: &Args) -> Result<Exit> {
    for _ in 1..TRIES_MAX {
        match export(session, args).await {
            Err(error) if matches!(error.downcast_ref(), Some(Error::HeightExpired(_))) => {
                session
                    .output
                    .remark("A replica has stopped serving its height, so the export begins again.");
            }
            ended => return ended,
        }
    }
    export(session, args).await
}

async fn export(session: &Session, &Args { ref file, while_running }: &Args) -> Result<Exit> {
    let writer = RefCell::new(Writer::beside(file)?);
    try_join_all(session.subnets().await?.into_iter().map(|subnet| session.catch_up(subnet))).await?;
    let began = Instant::now();
    let (cuts, mut is_settled) = loop {
        let (cuts, is_settled) = cut(session).await?;
        if is_settled || while_running {
            break (cuts, is_settled);
        }
        ensure!(began.elapsed() < SETTLING_MAX, UNSETTLED);
        sleep(SETTLING_PAUSE).await;
    };

    let of_subnet = async |(header, statement): Cut| {
        let export = SubnetExport { session, writer: &writer, header };
        export
            .run(&statement)
            .await
            .with_context(|| format!("nothing was written: on subnet {}", header.subnet))
    };
    let mut subnets = Vec::new();
    for (contents, is_idle) in try_join_all(cuts.into_iter().map(of_subnet)).await? {
        is_settled &= is_idle;
        subnets.extend(contents);
    }
    ensure!(is_settled || while_running, UNSETTLED);

    let index = Index { network: session.pool.network().id, tenant: session.tenant, is_settled, subnets };
    let (bytes, (cells, rows), digest) =
        (writer.into_inner().finish(&index, file)?, index.size(), index.digest());
    let heights = BTreeMap::from_iter(index.subnets.iter().map(|it| (it.subnet.0, it.height)));
    session.output.result(
        json!({ "file": file, "bytes": bytes, "cells": cells, "rows": rows, "heights": heights, "is_settled": is_settled, "digest": digest }),
        format!("Exported {} with {} rows, in {}. Their digest is {digest}.", count(cells as usize, "cell"), HumanCount(rows), HumanBytes(bytes)),
    );
    Ok(Exit::Done)
}

/// Retains a height of each of the tenant's subnets, and says whether no call between its cells spans them.
///
/// A whole call could fit between two subnets' heights. So each subnet is read before any is retained, and must have run nothing since.
async fn cut(session: &Session) -> Result<(Vec<Cut>, bool)> {
    let Session { pool, client, .. } = session;
    let key = || vec![KeyRange::only(Statement::key(session.tenant))];
    let statements = |readings: Vec<Reading>| {
        let of_subnet = |it: Reading| {
            Some(decode(&it.pages[0].entries.first()?.1).map(|row| (it.certificate.header, row)))
        };
        readings.into_iter().filter_map(of_subnet).collect::<Result<Vec<Cut>, _>>()
    };
    let subnets = || pool.network().subnet_ids();
    let before = statements(try_join_all(subnets().map(|it| pool.read(Some(client), it, key()))).await?)?;
    let cuts = statements(try_join_all(subnets().map(|it| pool.retain(client, it, key()))).await?)?;
    ensure!(!cuts.is_empty(), "there is no tenant {}. {NOT_ADMITTED}", session.tenant);
    let messages = |cuts: &[Cut]| Vec::from_iter(cuts.iter().map(|(_, it)| it.totals.messages));
    let is_on_one_subnet = cuts.iter().filter(|(_, it)| it.levels.modules > 0).count() <= 1;
    let awaits_nothing = cuts.iter().all(|(_, it)| it.levels.calls_in_flight == 0);
    let is_settled = awaits_nothing && (is_on_one_subnet || messages(&before) == messages(&cuts));
    Ok((cuts, is_settled))
}

struct SubnetExport<'a> {
    session: &'a Session,
    writer: &'a RefCell<Writer>,
    header: Header,
}

impl SubnetExport<'_> {
    /// Returns no contents if the tenant has never had a module here. Also returns whether no cell awaited an answer, and no timer its turn.
    async fn run(&self, statement: &Statement) -> Result<(Option<Contents>, bool)> {
        let (Header { subnet, height, time, .. }, tenant) = (self.header, self.session.tenant);
        let manager = CellId::manager(subnet, tenant);
        let [timers, counts, former] = rows::ranges(manager);
        let retired = [0, u32::MAX].map(|number| catalog::retired_number(CellId { number, ..manager }));
        let (migrations, entries, families, retired, next_member, policy, timers, counts, former) = tokio::try_join!(
            self.table(KeyRange::under(Migration::prefix(tenant))),
            self.table(KeyRange::under(CellEntry::prefix(tenant))),
            self.table(KeyRange::under(Family::key(tenant, ""))),
            self.table(KeyRange::new(retired[0].clone(), KeyRange::only(&*retired[1]).end)),
            self.table(KeyRange::only(catalog::next_member_number(tenant))),
            self.table(KeyRange::only(keys::pass_policy(tenant))),
            self.table(timers),
            self.table(counts),
            self.table(former),
        )?;
        let leftovers = migrations.iter().map(|(key, row)| match (catalog::number_in(key), decode(row)?) {
            (number, Migration::Freeing { prefixes }) => Ok((number, prefixes)),
            (number, _) => bail!(
                "cell {} is being upgraded. Try again when that has ended",
                CellId { number, ..manager }
            ),
        });
        let leftovers = leftovers.collect::<Result<_>>()?;
        let entries = entries.iter().map(|(key, row)| Ok((catalog::number_in(key), decode(row)?)));
        let entries: BTreeMap<u32, CellEntry> = entries.collect::<Result<_>>()?;
        let counted = counts.values().map(|row| rows::timer_count(row)).sum::<Result<u64, _>>()?;
        if statement.levels.modules == 0
            && families.is_empty()
            && retired.is_empty()
            && next_member.is_empty()
        {
            return Ok((None, true));
        }

        let (cells, storage_bytes) = (entries.len() as u32, statement.levels.storage_bytes);
        let mut contents = Contents { subnet, height, time, cells, storage_bytes, ..Contents::default() };
        let (modules, (mut parts, is_waiting)) =
            tokio::try_join!(self.modules(), self.stores(&mut contents, &entries, &leftovers))?;
        contents.modules = modules;
        parts.extend(retired.keys().map(|key| Part::RetiredNumber(catalog::number_in(key))));
        let name_of = |key: &[u8]| String::from_utf8_lossy(&key[Family::key(tenant, "").len()..]).into();
        let others = (former.iter().map(|(key, row)| rows::former_method(manager, key, row)))
            .chain(next_member.values().map(|row| decode(row).map(Part::NextMemberNumber)))
            .chain(families.iter().map(|(key, row)| Ok(Part::Family(name_of(key), decode(row)?))))
            .chain(timers.values().map(|row| rows::timer(row)))
            .chain([policy.values().next().map(|row| decode(row)).transpose().map(Part::End)]);
        parts.extend(others.collect::<Result<Vec<_>, _>>()?);
        // A deleted cell's rows may not all have been freed yet.
        parts.retain(|it| !matches!(it, Part::Timer { number, .. } | Part::FormerMethod { number, .. } if !entries.contains_key(number)));
        parts.sort_by_key(Part::phase);
        self.writer.borrow_mut().add(&mut contents, &parts)?;
        Ok((Some(contents), counted == timers.len() as u64 && !is_waiting))
    }

    async fn modules(&self) -> Result<Vec<Span>> {
        let range = KeyRange::under(keys::modules_of(self.session.tenant));
        let (mut scan, mut spans) = (self.session.pool.scan(self.header, range), Vec::new());
        while let Some(page) = scan.next(|_| None).await? {
            for (_, wasm) in page.entries {
                spans.push(self.writer.borrow_mut().append(&wasm)?);
            }
        }
        Ok(spans)
    }

    /// Writes the cells' stores as they come, and returns the cells themselves, and whether any awaits an answer.
    /// `leftovers` are the prefixes that migrations are freeing.
    async fn stores(
        &self,
        contents: &mut Contents,
        entries: &BTreeMap<u32, CellEntry>,
        leftovers: &BTreeMap<u32, Vec<String>>,
    ) -> Result<(Vec<Part>, bool)> {
        let manager = CellId::manager(self.header.subnet, self.session.tenant);
        let cell_of = |key: &[u8]| CellId { number: keys::parse_cell_number(key).unwrap_or(0), ..manager };
        // Nonces and logs follow each store, and can be larger.
        let skip = |key: &[u8]| {
            let (cell, row) = (cell_of(key), keys::cell(cell_of(key)));
            (key >= &keys::cell_nonces(cell)[..]).then(|| KeyRange::under(row[..row.len() - 1].into()).end)
        };
        let (mut scan, mut cells) = (
            self.session.pool.scan(self.header, KeyRange::under(keys::cells_of(manager.tenant))),
            BTreeMap::new(),
        );
        let (mut parts, mut unwritten) = (Vec::new(), 0);
        while let Some(page) = scan.next(skip).await? {
            for (key, value) in &page.entries {
                let cell @ CellId { number, .. } = cell_of(key);
                let Some(entry) = entries.get(&number) else { continue };
                if let Some(key) = key.strip_prefix(&keys::cell_store(cell)) {
                    let is_left_over = leftovers
                        .get(&number)
                        .is_some_and(|all| all.iter().any(|it| key.starts_with(it.as_bytes())));
                    parts.extend((!is_left_over).then(|| Part::Row {
                        number,
                        key: key.into(),
                        value: value.to_vec(),
                    }));
                } else if key[..] == keys::cell(cell) {
                    cells.insert(number, rows::cell(number, entry.clone(), value)?);
                }
            }
            unwritten += page.bytes();
            if unwritten >= UNWRITTEN_BYTES_MAX {
                self.writer.borrow_mut().add(contents, &std::mem::take(&mut parts))?;
                unwritten = 0;
            }
        }
        self.writer.borrow_mut().add(contents, &parts)?;
        let is_waiting = cells.values().any(|(_, is_waiting)| *is_waiting);
        Ok((cells.into_values().map(|(cell, _)| cell).collect(), is_waiting))
    }

    async fn table(&self, range: KeyRange) -> Result<BTreeMap<Bytes, Bytes>> {
        let (mut scan, mut rows) = (self.session.pool.scan(self.header, range), BTreeMap::new());
        while let Some(page) = scan.next(|_| None).await? {
            rows.extend(page.entries);
        }
        Ok(rows)
    }
}
