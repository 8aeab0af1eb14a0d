//! `tess usage` and `tess top`.

use std::cell::RefCell;
use std::cmp::Reverse;

use anyhow::{Result, ensure};
use indicatif::{HumanBytes, HumanCount, HumanDuration};
use serde_json::{Map, json};
use tess_client::CertifiedUsage;
use tess_protocol::usage::{RECENT, Statement, Totals};
use tess_protocol::{CellId, SubnetId};
use tess_session::NOT_ADMITTED;
use tess_session::text::certified;

use crate::Globals;
use crate::commands::list::shown;
use crate::output::Exit;
use crate::session::Session;

const MICROS_PER_SECOND: u128 = 1_000_000;
const BYTE_SECONDS_PER_GIB_HOUR: f64 = (3_600u64 << 30) as f64;

#[derive(clap::Args)]
pub(crate) struct Usage {
    /// Show every tenant's, and not only yours
    #[arg(long)]
    all: bool,
    #[command(flatten)]
    top: Top,
}

#[derive(clap::Args)]
pub(crate) struct Top {
    /// Only on this subnet
    #[arg(long)]
    subnet: Option<u16>,
}

pub(crate) async fn usage(Usage { all, top }: Usage, globals: &Globals) -> Result<Exit> {
    let session = Session::open_to_look(globals).await?;
    let (mut found, errors) = read(&session, top.subnet).await;
    found.retain(|it| all || it.usage.tenant == session.tenant);
    ensure!(!found.is_empty() || !errors.is_empty(), "there is no tenant {}. {NOT_ADMITTED}", session.tenant);
    found.sort_by_key(|it| (it.usage.tenant, it.certificate.header.subnet));
    found.iter().for_each(|it| show_statement(&session, it));
    Ok(session.output.errors(errors))
}

fn show_statement(session: &Session, CertifiedUsage { name, usage, certificate }: &CertifiedUsage) {
    let Statement { since, as_of, totals, levels, .. } = usage.statement;
    let Totals { gas, messages, calls, call_bytes, stored_byte_us } = totals;
    let (header, byte_seconds) = (certificate.header, stored_byte_us / MICROS_PER_SECOND);
    let quotas =
        usage.quotas().map(|(quota, used, limit)| (quota.into(), json!({ "used": used, "limit": limit })));
    // A total can pass 2^53, above which many readers of JSON round a number.
    let json = json!({
        "subnet": header.subnet, "tenant": usage.tenant, "name": name, "height": header.height, "since_us": since, "time_us": as_of,
        "gas": gas.to_string(), "messages": messages, "calls": calls, "call_bytes": call_bytes,
        "stored_byte_seconds": byte_seconds.to_string(), "queued_messages": levels.queued_messages,
        "quotas": Map::from_iter(quotas), "certificate": certificate,
    });

    let gib_hours = byte_seconds as f64 / BYTE_SECONDS_PER_GIB_HOUR;
    let mut lines = vec![
        format!("tenant {} ({}), {}", usage.tenant, shown(name), certified(certificate)),
        format!("  {:<17}{}", "counted for", HumanDuration(as_of.since(since))),
        format!("  {:<17}{}", "gas", HumanCount(gas)),
        format!(
            "  {:<17}{}, and {} queued",
            "messages",
            HumanCount(messages),
            HumanCount(levels.queued_messages)
        ),
        format!("  {:<17}{}, of {}", "calls", HumanCount(calls), HumanBytes(call_bytes)),
        format!("  {:<17}{gib_hours:.6} GiB-hours", "stored"),
    ];
    lines.extend(usage.quotas().map(|(quota, used, limit)| {
        format!(
            "  {:<17}{} of {} ({}%)",
            quota.replace('_', " "),
            HumanCount(used),
            HumanCount(limit),
            percent(used, limit)
        )
    }));
    session.output.result(json, lines.join("\n"));
}

pub(crate) async fn top(Top { subnet }: Top, globals: &Globals) -> Result<Exit> {
    let session = Session::open_to_look(globals).await?;
    let (mut found, errors) = read(&session, subnet).await;
    let per_second = |gas: u64| gas / RECENT.as_secs();
    let place = |it: &CertifiedUsage| {
        (it.certificate.header.subnet, Reverse(per_second(it.usage.statement.recent.in_all)))
    };
    found.retain(|it| place(it).1 != Reverse(0));
    found.sort_by_key(place);
    for it @ CertifiedUsage { name, usage, certificate } in &found {
        let ((subnet, Reverse(gas)), tenant, statement) = (place(it), usage.tenant, &usage.statement);
        let of_subnet =
            found.iter().map(place).filter(|(other, _)| *other == subnet).map(|(_, Reverse(gas))| gas).sum();
        let line = |gas| format!("{:>14} gas/s {:>3}%", HumanCount(gas).to_string(), percent(gas, of_subnet));
        let queued = statement.levels.queued_messages;
        let mut lines = vec![format!(
            "{}  subnet {subnet}, tenant {tenant} ({}), {queued} queued",
            line(gas),
            shown(name)
        )];
        let mut cells = Vec::new();
        for &(number, recent) in &statement.recent.cells {
            let cell = CellId { subnet, tenant, number };
            let entry = session.pool.manager(&session.client, subnet, tenant);
            cells.push(async move {
                let name = entry.entry(number).await.ok().flatten().and_then(|it| it.name.text());
                (cell, name, per_second(recent))
            });
        }
        let cells = futures_util::future::join_all(cells).await;
        lines.extend(cells.iter().map(|(cell, name, gas)| {
            let unnamed = if cell.is_manager() { "(the manager)" } else { "" };
            format!("{}    {cell} {}", line(*gas), shown(name.as_deref().unwrap_or(unnamed)))
        }));
        let cells = cells
            .iter()
            .map(|(cell, name, gas)| json!({ "cell": cell.to_string(), "name": name, "gas_per_s": gas }));
        let json = json!({
            "subnet": subnet, "tenant": tenant, "name": name, "height": certificate.header.height,
            "gas_per_s": gas, "queued_messages": queued, "cells": Vec::from_iter(cells),
        });
        session.output.result(json, lines.join("\n"));
    }
    if found.is_empty() && errors.is_empty() {
        session.output.remark(format!("No tenant has used gas in the last {} s.", RECENT.as_secs()));
    }
    Ok(session.output.errors(errors))
}

/// A subnet that is down is an error, but the others' tenants are still returned.
async fn read(session: &Session, only: Option<u16>) -> (Vec<CertifiedUsage>, Vec<anyhow::Error>) {
    let found = RefCell::new(Vec::new());
    let read = async |subnet: SubnetId| {
        session.catch_up(subnet).await?;
        let usage = session.pool.usage(&session.client, subnet).await?;
        found.borrow_mut().extend(usage);
        Ok(())
    };
    let errors = session.on_subnets(only, read).await;
    (found.take(), errors)
}

fn percent(part: u64, whole: u64) -> u128 {
    (u128::from(part) * 100).checked_div(whole.into()).unwrap_or(100)
}
