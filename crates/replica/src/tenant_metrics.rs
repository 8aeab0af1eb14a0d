//! Each tenant's usage, by Prometheus names. The figures are those of the state, so they do not begin again at a restart.

use tess_protocol::usage::TenantUsage;

/// A quota of gas is for an eighth of a second.
const ASSURED_PERIODS_PER_SECOND: u64 = 8;

pub(crate) fn samples(usage: &TenantUsage) -> impl Iterator<Item = (String, u64)> {
    let (tenant, totals) = (usage.tenant, usage.statement.totals);
    let plain = [
        ("gas_total", totals.gas),
        ("messages_total", totals.messages),
        ("calls_total", totals.calls),
        ("call_bytes_total", totals.call_bytes),
        ("queued_messages", usage.statement.levels.queued_messages),
        ("assured_gas_per_second", usage.quotas.assured_gas.saturating_mul(ASSURED_PERIODS_PER_SECOND)),
    ];
    let quotas = usage.quotas().into_iter().flat_map(move |(quota, used, limit)| {
        [("used", used), ("limit", limit)].map(|(name, value)| {
            (format!(r#"tess_tenant_quota_{name}{{tenant="{tenant}",quota="{quota}"}}"#), value)
        })
    });
    plain
        .map(|(name, value)| (format!(r#"tess_tenant_{name}{{tenant="{tenant}"}}"#), value))
        .into_iter()
        .chain(quotas)
}
