//! The shipped TypeScript client, in Node.js and in Chromium, beside a sale with lying nodes and gateways.
//!
//! The clients buy from a second shop on the same nodes, since the checker replays every call to the first.

mod plan;

use std::collections::BTreeMap;
use std::path::Path;
use std::process::Command;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use fastrand::Rng;
use gatehouse_onsale::buyers::Fleet;
use gatehouse_onsale::report::{Waits, first_row_ms};
use gatehouse_onsale::trace::{Kind, World};
use gatehouse_onsale::{Schedule, Shop, Standard};
use plan::Visit;
use serde::Deserialize;
use tess_cluster::{Binary, Gateway};
use tess_protocol::Network;

use crate::archive::Archive;
use crate::distance::{NarrowLink, at_a_distance};
use crate::player::Player;
use crate::{Drill, Figures};

/// One of these replays old proofs, swallows calls and crashes, in turn. So does one of the two behind them.
const GATEWAYS: usize = 6;
/// One Node.js process verifies for this many, which keeps its one thread mostly idle, as a buyer's own would be.
const CLIENTS_A_PROCESS: usize = 19;
/// With faults, a read must reflect every outcome that was verified this long before it was due.
const FRESHNESS_MS: f64 = 2_000.0;
/// Every tenth client has a link of 1 Mbit/s, and reads a map of 430 rows of 1 KiB once.
const CLIENTS_A_SLOW_ONE: usize = 10;
const SLOW_BITS_PER_S: f64 = 1e6;
const MAP_KIB: u32 = 430;
const MAP_S_MAX: f64 = 10.0;

/// What one process saw. `gatehouse/storefront/drill/visits.ts` writes it.
#[derive(Deserialize)]
struct Results {
    timings: Vec<Timing>,
    maps: Vec<MapRead>,
    troubles: Vec<Trouble>,
    /// Only a page has one.
    longest_task_ms: Option<f64>,
    /// Only a Node.js process has one.
    busy_percent: Option<f64>,
}

/// A read of the large map. One that failed has no bytes.
#[derive(Deserialize)]
struct MapRead {
    wait_ms: f64,
    bytes: u32,
}

/// Something that a client worked around.
#[derive(Deserialize)]
struct Trouble {
    kind: String,
}

/// One event, in ms since the start of the sale.
#[derive(Deserialize)]
struct Timing {
    op: Kind,
    is_slow: bool,
    due_ms: f64,
    #[serde(flatten)]
    ending: Ending,
}

/// The height is that of a read's certificate, or of a call's verdict.
#[derive(Deserialize)]
#[serde(untagged)]
enum Ending {
    Verified { verified_ms: f64, subnet: u16, height: u64 },
    Failed { error: String },
}

pub(crate) fn run(drill: &Drill) -> Result<Figures> {
    let (in_node, in_chromium) = drill.pick((190, 10), (9, 1));
    let standard = Standard { faults: Some(Schedule::Lie), ..drill.standard(2, drill.pick(60, 12)) };
    let (script, stage) = drill.stage(standard.trace()?, |_| {})?;
    let mut fleet = Fleet::start(stage.cluster.folder(), &Binary::Rogue.build()?, GATEWAYS)?;
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
    let round_trip = Duration::from_millis(standard.rtt_ms);
    let mut network = Network::clone(stage.cluster.network());
    let gateways_by = |link: Option<Arc<NarrowLink>>| {
        let proxy = |gateway: &_| runtime.block_on(at_a_distance(*gateway, round_trip, link.clone()));
        fleet.addresses().iter().map(|it| Ok(format!("https://{}", proxy(it)?))).collect::<Result<Vec<_>>>()
    };
    network.gateways = gateways_by(None)?;
    Archive::lay_out(&stage, u64::from(MAP_KIB) << 10, drill.progress)?;

    let users = (in_node + in_chromium) as u32 * plan::visits_a_client(standard.seconds);
    let world = World { users, wallets: 16, sections: 8, cell_kib: 0, ..script.world };
    let shop = Shop::new(stage.cluster.folder(), world)?.beside_the_first();
    shop.lay_out(drill.progress)?;
    shop.let_any_key_call()?;

    drill.progress.show("starting the clients");
    let mut clients = draw_clients(&shop, in_node + in_chromium, &standard);
    let mut rng = Rng::with_seed(standard.seed);
    for visits in clients.iter_mut().rev().step_by(CLIENTS_A_SLOW_ONE) {
        let gateways = gateways_by(Some(NarrowLink::new(SLOW_BITS_PER_S)))?;
        visits.iter_mut().for_each(|visit| visit.slow_gateways = Some(gateways.clone()));
        let reader = rng.choice(visits).expect("a client has a visit");
        reader.map_at_ms = rng.choice(&reader.events).map(|event| event.at_ms);
    }
    let map = serde_json::json!({ "cell": Archive::cell(0).to_string(), "rows": MAP_KIB });
    let pages = clients.split_off(in_node);
    let groups = clients.chunks(CLIENTS_A_PROCESS).map(|group| (group, "node"));
    let groups = groups.chain(pages.chunks(1).map(|page| (page, "chromium")));
    let start = |(index, (group, place)): (_, (&[Vec<Visit>], _))| {
        let visits: Vec<_> = group.iter().flatten().collect();
        let plan =
            serde_json::json!({ "network": network, "shop": shop.to_json(), "map": map, "visits": visits });
        let file = std::path::absolute(drill.out.join(format!("plan-{index}.json")))?;
        std::fs::write(&file, plan.to_string())?;
        start_player(&file, place, fleet.certificate_file())
    };
    let mut players = groups.enumerate().map(start).collect::<Result<Vec<_>>>()?;
    players.iter_mut().try_for_each(Player::wait_until_ready)?;

    let mut results = serde_json::Value::Null;
    stage.play(&script, &drill.sale_options(), |clock| {
        players.iter_mut().try_for_each(|player| player.send(&(clock.start_unix_us as f64 / 1e3)))?;
        let faults_us = standard.faults_us().expect("the sale has faults");
        fleet.suffer_faults(clock.instant(faults_us.start)..clock.instant(faults_us.end))?;
        results = players.into_iter().map(Player::finish::<serde_json::Value>).collect::<Result<_>>()?;
        Ok(())
    })?;

    let mut figures = drill.figures();
    figures.none_of("gateways that stopped", fleet.gateways().iter_mut().filter_map(Gateway::exit));
    drop(fleet);
    drill.conclude(stage, &mut figures)?;
    std::fs::write(drill.out.join("clients.json"), results.to_string())?;
    judge(&Vec::deserialize(results)?, &mut figures);
    Ok(figures)
}

/// For each client, the buyers who take its place in turn.
fn draw_clients(shop: &Shop, count: usize, standard: &Standard) -> Vec<Vec<Visit>> {
    let (mut rng, mut users) = (Rng::with_seed(standard.seed), 0..);
    let mut visit = |events| {
        let user = users.next().expect("the range is endless");
        Visit {
            user,
            secret_key: hex::encode(shop.user_key(user).seed()),
            events,
            slow_gateways: None,
            map_at_ms: None,
        }
    };
    let client =
        |_| plan::draw(&shop.world, standard.seconds, &mut rng).into_iter().map(&mut visit).collect();
    (0..count).map(client).collect()
}

fn start_player(plan: &Path, place: &str, certificate: &Path) -> Result<Player> {
    let mut command = Command::new("node");
    command.current_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join("../../gatehouse/storefront"));
    command.env("NODE_EXTRA_CA_CERTS", certificate);
    Player::start(command.args(["--import", "tsx", "drill/main.ts"]).arg(plan).arg(place))
}

fn judge(results: &[Results], figures: &mut Figures) {
    let timings: Vec<_> = results.iter().flat_map(|results| &results.timings).collect();
    figures.add("clients' events", timings.len() as f64, "").at_least(1.0);
    let errors = timings.iter().filter_map(|timing| match &timing.ending {
        Ending::Failed { error } => Some(format!("{} at {} ms: {error}", timing.op.name(), timing.due_ms)),
        Ending::Verified { .. } => None,
    });
    figures.none_of("clients' events without an answer", errors);
    for (op, waits) in waits_by_op(timings.iter().copied().filter(|timing| !timing.is_slow)) {
        let spread = waits.spread();
        figures.add(format!("{}: median", op.name()), spread.p50_ms.ms().unwrap_or(f64::INFINITY), "ms");
        let p99_ms = spread.worst_window_p99_ms.ms().unwrap_or(f64::INFINITY);
        let added = figures.add(format!("{}: p99 in the worst window", op.name()), p99_ms, "ms");
        added.in_full().at_most((2 * first_row_ms(op)) as f64);
    }
    figures.add("fresh reads", fresh_percent(&timings), "%").in_full().at_least(99.0);

    let maps = || results.iter().flat_map(|results| &results.maps);
    figures.add("large maps read on slow links", maps().count() as f64, "").at_least(1.0);
    let least_kib = maps().map(|map| map.bytes >> 10).min().unwrap_or(0);
    figures.add("smallest of them", least_kib.into(), "KiB").at_least(MAP_KIB.into());
    let longest_s = maps().map(|map| map.wait_ms / 1e3).fold(0.0, f64::max);
    figures.add("longest wait for one", longest_s, "s").in_full().at_most(MAP_S_MAX);
    for (op, waits) in waits_by_op(timings.iter().copied().filter(|timing| timing.is_slow)) {
        let max_ms = waits.spread().max_ms.ms().unwrap_or(f64::INFINITY);
        figures.add(format!("{}: longest on a slow link", op.name()), max_ms, "ms");
    }

    let pages = || results.iter().filter(|results| results.longest_task_ms.is_some());
    for (op, waits) in waits_by_op(pages().flat_map(|page| &page.timings).filter(|timing| !timing.is_slow)) {
        let max_ms = waits.spread().max_ms.ms().unwrap_or(f64::INFINITY);
        figures.add(format!("{}: longest in Chromium", op.name()), max_ms, "ms");
    }
    let longest_task_ms = pages().filter_map(|page| page.longest_task_ms).fold(0.0, f64::max);
    figures.add("longest task on a page's thread, if 50 ms or more", longest_task_ms, "ms");
    let busy_percent = results.iter().filter_map(|results| results.busy_percent).fold(0.0, f64::max);
    figures.add("busiest thread of Node.js", busy_percent, "%");

    // A run in which no client met a bad gateway would show nothing.
    for (kind, name) in [("unreachable", "dead"), ("silent", "silent"), ("stale", "replaying")] {
        let count = results.iter().flat_map(|results| &results.troubles).filter(|it| it.kind == kind).count();
        figures.add(format!("requests that met a {name} gateway"), count as f64, "").in_full().at_least(1.0);
    }
}

fn waits_by_op<'a>(timings: impl Iterator<Item = &'a Timing>) -> BTreeMap<Kind, Waits> {
    let mut waits = BTreeMap::<_, Waits>::new();
    for timing in timings {
        let ended_us = match timing.ending {
            Ending::Verified { verified_ms, .. } => Some((verified_ms * 1e3) as u64),
            Ending::Failed { .. } => None,
        };
        waits.entry(timing.op).or_default().add((timing.due_ms * 1e3) as u64, ended_us);
    }
    waits
}

/// A read is fresh if its height is at least that of every verdict of its subnet that any of the clients had verified.
fn fresh_percent(timings: &[&Timing]) -> f64 {
    let verified = timings.iter().filter_map(|timing| match timing.ending {
        Ending::Verified { verified_ms, subnet, height } => Some((timing, verified_ms, subnet, height)),
        Ending::Failed { .. } => None,
    });
    let (reads, calls): (Vec<_>, Vec<_>) =
        verified.partition(|(timing, ..)| matches!(timing.op, Kind::Look | Kind::Tickets));
    let fresh = reads.iter().filter(|(read, _, subnet, height)| {
        let known = calls.iter().filter(|call| call.2 == *subnet && call.1 <= read.due_ms - FRESHNESS_MS);
        known.map(|call| call.3).max() <= Some(*height)
    });
    100.0 * fresh.count() as f64 / reads.len() as f64
}
