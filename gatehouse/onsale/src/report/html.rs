//! `report.html`: one page, with no scripts and nothing to fetch.

use maud::{DOCTYPE, Markup, PreEscaped, html};

use super::chart::{Chart, Series, colour};
use super::{Report, Setting, Wait};

pub(super) fn page(report: &Report) -> Markup {
    let Report { world: Setting { trace: world, .. }, seconds, measured, .. } = report;
    html! {
        (DOCTYPE)
        html lang="en" {
            meta charset="utf-8";
            meta name="viewport" content="width=device-width, initial-scale=1";
            title { "Gatehouse on-sale" }
            style { (PreEscaped(include_str!("report.css"))) }
            main {
                h1 { "Gatehouse on-sale" }
                p.note {
                    (world.subnets) " × " (world.nodes) " nodes at " (report.world) " · "
                    (grouped(world.users.into())) " users · "
                    (grouped(u64::from(world.sections) + u64::from(world.wallets))) " cells · "
                    (seconds) " s on " (measured.cores) " cores"
                }
                (cards(report))
                (problems(report))
                h2 { "Waits" }
                (ops(report))
                (sites(report))
                h2 { "Waits over time" }
                p.note { "Milliseconds, by the second in which events were due: p99, and the median in a thin line." }
                (waits_chart(report))
                h2 { "Heights over time" }
                p.note { "Each subnet's newest certified height, and that of its slowest node in a thin line." }
                (heights_chart(report))
                h2 { "Cost" }
                (cost(report))
                (faults(report))
            }
        }
    }
}

fn cards(report: &Report) -> Markup {
    let card = |good: Option<bool>, value: &str, label: &str| {
        html! { .card.good[good == Some(true)].bad[good == Some(false)] { b { (value) } (label) } }
    };
    let (target, is_checked) = (report.target, report.measured.missing.is_empty());
    let kept = is_checked && report.violations.is_empty();
    let row = format!("{} row of the target", target.row());
    let fresh = format!("{:.2}%", report.fresh_reads_percent);
    html! {
        .cards {
            (card(Some(kept), if kept { "Kept" } else if is_checked { "Broken" } else { "Not checked" }, "promises, by the checker"))
            (card(Some(target.waits_met()), if target.waits_met() { "Met" } else { "Missed" }, &row))
            (card(Some(target.freshness_met), &fresh, "of reads were fresh"))
            (card(None, &grouped(report.answered_calls_per_s as u64), "calls answered a second"))
            (card(None, &grouped(report.answered_reads_per_s as u64), "reads answered a second"))
            (card(None, &report.yardsticks(), "yardsticks a call"))
        }
    }
}

fn problems(report: &Report) -> Markup {
    html! {
        @for violation in &report.violations { p.alert { b { (violation.promise) } " " (violation.evidence) } }
        @if report.unheard_calls > 0 { p.alert { "Calls that ran unheard: " (report.unheard_calls) } }
        @for part in &report.measured.missing { p.alert { "The record lacks " (part) "." } }
        @for crash in &report.measured.crashes { pre.alert { (crash) } }
        @if report.driver_fell_behind() {
            p.alert {
                "The driver fell behind: in its worst window, 1% of events were sent "
                (report.driver_lateness.worst_window_p99_ms) " ms late or more. The waits include that."
            }
        }
    }
}

fn ops(report: &Report) -> Markup {
    let titles = [
        "op",
        "events",
        "succeeded",
        "refused",
        "unanswered",
        "p50",
        "p99",
        "max",
        "worst 10 s p99",
        "target",
    ];
    html! {
        table {
            tr { @for title in titles { th { (title) } } }
            @for (index, (kind, op)) in report.ops.iter().enumerate() {
                @let met = op.meets(report.target_ms(*kind));
                tr {
                    td { i style={"background:" (colour(index))} {} (kind.name()) }
                    @for count in [op.count, op.succeeded, op.refused] { td { (grouped(count)) } }
                    td.bad[op.unanswered > 0] { (grouped(op.unanswered)) }
                    @for wait in [op.waits.p50_ms, op.waits.p99_ms, op.waits.max_ms] { td { (wait) " ms" } }
                    td.good[met].bad[!met] { b { (op.waits.worst_window_p99_ms) " ms" } }
                    td { (report.target_ms(*kind)) " ms" }
                }
            }
        }
    }
}

fn sites(report: &Report) -> Markup {
    html! {
        @if !report.sites.is_empty() {
            h2 { "Waits by site" }
            p.note { "The p99 of each site's users in their worst 10 s. Each must meet the target." }
            table {
                tr { th { "site" } @for kind in report.ops.keys() { th { (kind.name()) } } }
                @for site in &report.sites {
                    tr {
                        td { (site.site) }
                        @for (kind, waits) in &site.ops {
                            @let met = waits.meets(report.target_ms(*kind));
                            td.good[met].bad[!met] { (waits.worst_window_p99_ms) " ms" }
                        }
                    }
                }
            }
        }
    }
}

fn waits_chart(report: &Report) -> Markup {
    let points = |waits: &[Option<Wait>]| {
        let point = |(second, wait): (usize, &Option<Wait>)| {
            Some((second as f64 + 0.5, (*wait)?.ms().unwrap_or(f64::INFINITY)))
        };
        waits.iter().enumerate().filter_map(point).collect()
    };
    let series = report.ops.iter().map(|(kind, op)| Series {
        name: kind.name().to_owned(),
        points: points(&op.p99_ms_each_second),
        shadow: points(&op.p50_ms_each_second),
    });
    chart(report, true, series)
}

fn heights_chart(report: &Report) -> Markup {
    let series = (0..report.world.trace.subnets).map(|subnet| {
        let spans = report.heights.range((subnet, 0)..=(subnet, report.seconds));
        let (shadow, points) = spans
            .map(|(&(_, second), &(low, high))| ((second as f64, low as f64), (second as f64, high as f64)))
            .unzip();
        Series { name: format!("subnet {subnet}"), points, shadow }
    });
    chart(report, false, series)
}

fn chart(report: &Report, logarithmic: bool, series: impl Iterator<Item = Series>) -> Markup {
    Chart { seconds: report.seconds as f64, logarithmic, series: series.collect(), faults: &report.faults }
        .draw()
}

fn cost(report: &Report) -> Markup {
    let Report { measured, driver_lateness: late, .. } = report;
    let cpu = |cpu_s: f64| format!("{cpu_s:.1} s, or {:.2} cores", cpu_s / report.seconds as f64);
    let bots =
        format!("{}, of which {} ran as calls", grouped(report.bot_events), grouped(report.bot_calls_run));
    let rows = [
        ("Replicas' CPU", cpu(measured.replica_cpu_s)),
        (
            "Answered calls a second, for each of those cores",
            grouped(report.answered_calls_per_s_per_core as u64),
        ),
        ("One yardstick", format!("{:.1} µs", measured.yardstick_us)),
        ("One signature of a batch", format!("{:.1} µs", measured.batched_check_us)),
        ("Build", measured.build.clone()),
        ("Most memory used by a node", format!("{:.0} MiB", measured.node_peak_rss_mib)),
        ("Cache and disk", report.memory_and_disks()),
        ("Driver's CPU", cpu(measured.driver_cpu_s)),
        ("Driver's lateness", format!("p99 {} ms, at most {} ms", late.p99_ms, late.max_ms)),
        ("Laying out the world", format!("{:.1} s", measured.layout_s)),
        ("Bots' events", bots),
        ("Forged calls", grouped(report.forged_calls)),
    ];
    let links = measured.links.as_ref().map(|links| ("Links", links.describe(report.seconds as f64)));
    html! { table { @for (name, value) in rows.into_iter().chain(links) { tr { td { (name) } td { (value) } } } } }
}

fn faults(report: &Report) -> Markup {
    html! {
        @if !report.faults.is_empty() {
            h2 { "Faults" }
            table {
                tr { @for title in ["fault", "at", "subnet", "nodes", "serving current reads after"] { th { (title) } } }
                @for scheduled in report.faults.iter().map(|fault| &fault.scheduled) {
                    tr {
                        td { (format!("{:?}", scheduled.fault)) }
                        td { (format!("{:.1} s", scheduled.at_us as f64 / 1e6)) }
                        td { (scheduled.subnet) }
                        td { @for node in &scheduled.nodes { " " (node) } }
                        td { (catch_ups(report, scheduled)) }
                    }
                }
            }
        }
    }
}

fn catch_ups(report: &Report, fault: &tess_cluster::Scheduled) -> Markup {
    let caused = report.catch_ups.iter().filter(|catch_up| {
        (catch_up.at_us, catch_up.subnet, catch_up.after) == (fault.at_us, fault.subnet.0, fault.fault)
            && fault.nodes.contains(&catch_up.node)
    });
    html! {
        @for catch_up in caused {
            " " span.bad[catch_up.late] { (catch_up.seconds.map_or("–".to_owned(), |s| format!("{s:.1} s"))) }
        }
    }
}

/// 1234567 as 1,234,567.
fn grouped(number: u64) -> String {
    match number {
        0..1_000 => number.to_string(),
        _ => format!("{},{:03}", grouped(number / 1_000), number % 1_000),
    }
}
