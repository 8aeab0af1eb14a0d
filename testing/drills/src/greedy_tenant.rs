//! A neighbour and its clients try one thing after another, and then all at once. Gatehouse must not suffer.

mod busy_neighbour;

use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::future::{join_all, try_join_all};
use gatehouse_onsale::sale::Clock;
use probe::{Message, Op};
use tess_protocol::limits::ARGS_BYTES_MAX;
use tess_protocol::manager::{Create, Quotas};
use tess_protocol::{CellId, SubnetId, encode};

use crate::flood::{Flood, Load};
use crate::gauges::{Gauges, MEMORY, Span};
use crate::neighbour::Neighbour;
use crate::{Drill, Figures};

const STORAGE_BYTES: u64 = 128 << 20;
/// Twice a subnet's share of the launch, which is what bots may add.
const CALLS_PER_S: f64 = 15_000.0;
/// More than a node holds, on as many nodes as one process has file descriptors for.
const IDLE_CONNECTIONS_A_NODE: usize = 4_300;
const IDLED_NODES: usize = 4;

enum Attack {
    Flood(Load, f64),
    IdleConnections,
    /// Each module differs from the last, and so must be compiled.
    Deployments,
}

/// Those that leave lasting harm come last, since a tenant that is full or congested is easily turned away.
fn attacks() -> Vec<(&'static str, Attack)> {
    let calls = |ops: &[Op], per_s| Attack::Flood(Load::Calls(ops.to_vec()), per_s);
    // These cross to the other subnet, in the stream that Gatehouse's buys take.
    let far = address(1, 0);
    let junk = Message::run(far, &[Op::Reply(vec![0; 4 << 10]), Op::Add(1)], 0);
    let small = Message::run(far, &[Op::Reply(vec![0; 128]), Op::Add(1)], 0);
    let ping = Message::new(far, "ping", encode(&(Neighbour::cell(0, 0), u64::MAX)), 0);
    let ping_at_home = Message { to: address(0, 1), ..ping.clone() };
    vec![
        ("valid calls", calls(&[Op::Add(1)], CALLS_PER_S)),
        ("large calls", calls(&[Op::Reply(vec![0; ARGS_BYTES_MAX - 64]), Op::Add(1)], 2_500.0)),
        ("bad signatures", Attack::Flood(Load::BadSignatures, CALLS_PER_S)),
        ("nonce gaps", Attack::Flood(Load::NonceGaps, CALLS_PER_S)),
        ("fresh keys", Attack::Flood(Load::FreshKeys, CALLS_PER_S)),
        ("large reads", Attack::Flood(Load::Reads, 5_000.0)),
        ("idle connections", Attack::IdleConnections),
        ("deployments", Attack::Deployments),
        ("spinning", calls(&[Op::Spin], 200.0)),
        ("flooding a cell", calls(&[Op::Flood(junk, 32)], 200.0)),
        ("flooding it with small calls", calls(&[Op::Flood(small, 400)], 200.0)),
        ("filling storage", calls(&[Op::Fill { values: 16, bytes: 16 << 10 }], 200.0)),
        ("endless calls", calls(&[Op::Send(ping), Op::Send(ping_at_home)], 200.0)),
    ]
}

/// A cell's id as other cells write it.
fn address(subnet: u16, turn: u64) -> tess_cell::CellId {
    let CellId { tenant, number, .. } = Neighbour::cell(subnet, turn);
    tess_cell::CellId { subnet, tenant: tenant.0, number }
}

type Scenario = fn(&Drill) -> Result<Figures>;

pub(crate) fn run(drill: &Drill) -> Result<Figures> {
    let scenarios: [(_, Scenario); 2] = [("attacks", play_attacks), ("neighbour", busy_neighbour::play)];
    let mut figures = drill.figures();
    for (name, play) in drill.chosen(&scenarios)? {
        figures.include(name, play(&drill.act(name))?);
    }
    Ok(figures)
}

fn play_attacks(drill: &Drill) -> Result<Figures> {
    let (attacks, turn_s) = (attacks(), drill.pick(12.0, 0.5));
    let turn = |index: usize| index as f64 * turn_s..(index + 1) as f64 * turn_s;
    let together = turn(attacks.len()).start..turn(attacks.len() + 1).end;

    let trace = drill.standard(2, together.end as u64).trace()?;
    let (script, stage) = drill.stage(trace, |options| options.admin = true)?;
    let quotas = Quotas { storage_bytes: STORAGE_BYTES, ..Quotas::default() };
    let neighbour = Neighbour::move_in(&stage, quotas, &[Op::Fill { values: 32, bytes: 4 << 10 }])?;

    let (mut gauges, mut efforts) = (Gauges::default(), Vec::new());
    stage.play(&script, &drill.sale_options(), |clock| {
        let assault = Assault { drill, neighbour: &neighbour, clock };
        let twice = attacks.iter().enumerate().map(async |(index, (name, attack))| {
            let alone = assault.make(name, attack, turn(index)).await?;
            assault.make(&format!("{name} again"), attack, together.clone()).await.map(|_| alone)
        });
        std::thread::scope(|scope| {
            let cluster = &stage.cluster;
            scope.spawn(|| gauges = Gauges::sample(cluster, clock, together.end, Duration::from_secs(1)));
            neighbour.runtime.block_on(try_join_all(twice)).map(|made| efforts = made)
        })
    })?;
    drop(neighbour);

    let mut figures = drill.figures();
    let report = drill.conclude(stage, &mut figures)?;
    figures.waits(&report, 2);
    let memory = gauges.worst(|series| series.peak(&(0.0..together.end), |at| at.get(MEMORY)));
    figures.add("most memory", memory / 1e6, "MB");
    for (index, ((name, _), effort)) in attacks.iter().zip(efforts).enumerate() {
        figures.add(format!("{name}: tried"), effort as f64, "").in_full().at_least(1.0);
        figures.add(format!("{name}: worst wait"), drill.percent_of_row(2, &turn(index))?, "% of it");
    }
    figures.add("all at once: worst wait", drill.percent_of_row(2, &together)?, "% of it");
    Ok(figures)
}

struct Assault<'a> {
    drill: &'a Drill,
    neighbour: &'a Neighbour,
    clock: Clock,
}

impl Assault<'_> {
    /// Returns how many requests, connections or modules it came to.
    async fn make(&self, name: &str, attack: &Attack, during: Span) -> Result<u64> {
        self.clock.until((during.start * 1e6) as u64).await;
        let (mut count, end) = (0, self.clock.instant((during.end * 1e6) as u64).into());
        match attack {
            Attack::Flood(load, per_s) => {
                let flood = Flood::new(name, load.clone(), during, per_s * self.drill.pick(1.0, 0.05));
                let verifier = self.neighbour.pool.verifier().clone();
                count = tokio::spawn(flood.pour(verifier, self.clock)).await??.sent;
            }
            Attack::IdleConnections => _ = tokio::time::timeout_at(end, self.idle(&mut count)).await,
            Attack::Deployments => _ = tokio::time::timeout_at(end, self.deploy(name, &mut count)).await,
        }
        Ok(count)
    }

    async fn idle(&self, opened: &mut u64) {
        let members = self.neighbour.pool.network().subnets[0].members.iter().take(IDLED_NODES);
        let held = join_all(members.map(async |member| {
            let mut sockets = Vec::new();
            for _ in 0..self.drill.pick(IDLE_CONNECTIONS_A_NODE, 20) {
                sockets.extend(tokio::net::TcpStream::connect(&member.addresses.api).await);
            }
            sockets
        }))
        .await;
        *opened = held.iter().map(Vec::len).sum::<usize>() as u64;
        std::future::pending().await
    }

    /// Ends at the first refusal.
    async fn deploy(&self, name: &str, deployed: &mut u64) -> Result<()> {
        const PHRASE: &[u8] = b"not a script";
        let (manager, mut wasm) = (self.neighbour.manager(SubnetId(0)), self.neighbour.module.clone());
        let place = wasm.windows(PHRASE.len()).position(|bytes| bytes == PHRASE).context("no such phrase")?;
        for number in 1_000 * name.len() as u32.. {
            wasm[place..][..PHRASE.len()].copy_from_slice(format!("{number:12}").as_bytes());
            let module = manager.deploy(&wasm).await?;
            manager.create(&Create { number, name: None, module, args: Vec::new() }).await?;
            *deployed += 1;
        }
        Ok(())
    }
}
