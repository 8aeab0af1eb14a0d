//! Fifty thousand subscribers of one busy seat map, behind gateways. The nodes must hardly notice them.
//!
//! The same sale is played twice, with one subscriber and with all. The map is a second shop's, whose buyers hold
//! and release seats all the time, since the standard sale's busiest section is sold out within seconds.

mod subscribers;

use std::process::Command;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures_util::future::try_join_all;
use gatehouse_onsale::Shop;
use gatehouse_onsale::buyers::Fleet;
use gatehouse_onsale::sale::Clock;
use gatehouse_onsale::shop::Request;
use gatehouse_onsale::trace::{Op, World};
pub(crate) use subscribers::connector;
pub use subscribers::serve_as_subscribers;
use subscribers::{LAG_MS_MAX, Plan, Results, Seen};
use tess_client::ConnectionPool;
use tess_cluster::Binary;
use tess_protocol::Verdict;

use crate::player::Player;
use crate::{Drill, Figures};

/// Well within the 20,000 files that a process may have open.
const SUBSCRIBERS_A_PROCESS: usize = 12_500;
/// Two more stand between these and the nodes.
const GATEWAYS: usize = 8;
const SECTION: u32 = 0;
/// Each buyer has two seats of the 500 to itself, so about half of the map is held at any time.
const BUYERS: u32 = 250;
/// 50 changes a second, so nearly every block has some.
const CHANGE_EVERY_US: u64 = 20_000;
const LAG_MS_ALLOWED: usize = 1_000;

pub(crate) fn run(drill: &Drill) -> Result<Figures> {
    let mut figures = drill.figures();
    let mut cpu_s = Vec::new();
    for (name, subscribers) in [("one", 1), ("all", drill.pick(50_000, 200))] {
        let mut part = drill.figures();
        cpu_s.push(sale(&drill.act(name), subscribers, &mut part)?);
        figures.include(name, part);
    }
    let percent = 100.0 * (cpu_s[1] / cpu_s[0] - 1.0);
    figures.add("replicas' CPU with all, over that with one", percent, "%").in_full().at_most(10.0);
    Ok(figures)
}

/// Returns the replicas' CPU, in seconds.
fn sale(drill: &Drill, subscribers: usize, figures: &mut Figures) -> Result<f64> {
    let standard = drill.standard(1, drill.pick(60, 4));
    let (script, stage) = drill.stage(standard.trace()?, |_| {})?;
    let fleet = Fleet::start(stage.cluster.folder(), &Binary::Tess.build()?, drill.pick(GATEWAYS, 4))?;
    let world = World { users: BUYERS, wallets: 1, sections: 1, cell_kib: 0, ..script.world };
    let shop = Shop::new(stage.cluster.folder(), world)?.beside_the_first();
    shop.lay_out(drill.progress)?;
    shop.let_any_key_call()?;

    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
    let options = tess_client::Options { timeout: Duration::from_secs(120), ..Default::default() };
    let pool = runtime.block_on(async { ConnectionPool::sharing(shop.verifier.clone(), options) });
    runtime.block_on(try_join_all((0..BUYERS / 2).map(|buyer| change(&shop, &pool, buyer, true))))?;

    drill.progress.show("connecting the subscribers");
    let mut players = start_players(&fleet, &shop, subscribers)?;
    let (mut changes, mut gateway_cpu) = (Vec::new(), Duration::ZERO);
    stage.play(&script, &drill.sale_options(), |clock| {
        runtime.block_on(clock.until(0));
        let before = fleet.usage().cpu;
        changes = runtime.block_on(keep_changing(&shop, &pool, clock, standard.seconds))?;
        gateway_cpu = fleet.usage().cpu - before;
        Ok(())
    })?;
    // The last change has as long to arrive as any, and in the short form far longer.
    std::thread::sleep(Duration::from_millis(drill.pick(2 * LAG_MS_ALLOWED, LAG_MS_MAX / 2) as u64));
    players.iter_mut().try_for_each(|player| player.send(&changes))?;
    let results: Vec<Results> = players.into_iter().map(Player::finish).collect::<Result<_>>()?;

    figures.add("gateways' CPU", gateway_cpu.as_secs_f64(), "s");
    figures.add("gateways' peak memory", fleet.usage().peak_rss_bytes as f64 / 1e6, "MB");
    drop(fleet);
    let cpu_s = drill.conclude(stage, figures)?.measured.replica_cpu_s;
    figures.add("replicas' CPU", cpu_s, "s");
    figures.add("subscribers", subscribers as f64, "");
    figures.add("changes", changes.len() as f64, "").at_least(1.0);
    judge(results, figures);
    Ok(cpu_s)
}

fn start_players(fleet: &Fleet, shop: &Shop, subscribers: usize) -> Result<Vec<Player>> {
    let program = Binary::Tess.build()?.with_file_name("gatehouse-watchers");
    let shelf = shop.shelf(0, Some(SECTION));
    let mut players = Vec::new();
    for first in (0..subscribers).step_by(SUBSCRIBERS_A_PROCESS) {
        let mut player = Player::start(&mut Command::new(&program))?;
        player.send(&Plan {
            network: (**shop.network()).clone(),
            certificate: fleet.certificate_file().into(),
            gateways: fleet.addresses().to_vec(),
            subscribers: SUBSCRIBERS_A_PROCESS.min(subscribers - first),
            cell: shelf.cell,
            prefix: shelf.prefix.clone(),
        })?;
        players.push(player);
    }
    players.iter_mut().try_for_each(Player::wait_until_ready)?;
    Ok(players)
}

/// Buyers hold and release in turn, so that every call changes the map. Returns each change's height and time of reply.
async fn keep_changing(shop: &Shop, pool: &ConnectionPool, clock: Clock, seconds: u64) -> Result<Vec<Seen>> {
    try_join_all((0..seconds * 1_000_000 / CHANGE_EVERY_US).map(async |turn| {
        clock.until(turn * CHANGE_EVERY_US).await;
        // The buyers who hold seats are half of a ring, whose front takes one in as its back lets one go.
        let (step, holds) = ((turn / 2) as u32, turn % 2 == 0);
        change(shop, pool, (step + if holds { BUYERS / 2 } else { 0 }) % BUYERS, holds).await
    }))
    .await
}

async fn change(shop: &Shop, pool: &ConnectionPool, buyer: u32, holds: bool) -> Result<Seen> {
    let (section, seats) = (SECTION, vec![2 * buyer, 2 * buyer + 1]);
    let op = if holds { Op::Hold { section, seats } } else { Op::Release { section, seats } };
    let Request { cell, method, args } = shop.request(buyer, &op);
    let receipt = pool.call(shop.user(buyer), cell, method, &args).await?;
    ensure!(matches!(receipt.verdict, Verdict::Replied(_)), "a {method} got {:?}", receipt.verdict);
    Ok(Seen::now(receipt.height))
}

fn judge(results: Vec<Results>, figures: &mut Figures) {
    let lags: Vec<u64> = (0..=LAG_MS_MAX).map(|ms| results.iter().map(|it| it.lags[ms]).sum()).collect();
    let pairs = lags.iter().sum::<u64>() as f64;
    let percent_within = |ms: usize| 100.0 * lags[..=ms].iter().sum::<u64>() as f64 / pairs;
    figures
        .add("changes seen within 1 s of the reply", percent_within(LAG_MS_ALLOWED), "%")
        .in_full()
        .at_least(99.0);
    figures.add("changes seen within 10 s", percent_within(LAG_MS_MAX - 1), "%").at_least(99.0);
    for (name, percent) in [("median", 50.0), ("p99", 99.0)] {
        let ms = (0..LAG_MS_MAX).find(|ms| percent_within(*ms) >= percent);
        figures.add(format!("lag: {name}"), ms.map_or(f64::INFINITY, |ms| ms as f64), "ms");
    }
    let updates = results.iter().map(|it| it.updates).sum::<u64>() as f64;
    figures.add("updates verified", updates, "");
    figures.add(
        "size of an update",
        results.iter().map(|it| it.update_bytes).sum::<u64>() as f64 / updates,
        "bytes",
    );
    figures.none_of("subscribers that failed", results.into_iter().flat_map(|it| it.failures));
}
