//! Strangers and tenants attack one subnet, one after another. Gatehouse's buyers, who are behind gateways, must meet the
//! second row throughout. The attackers and the operator share one address.

mod shares;

use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures_util::future::{BoxFuture, join_all, try_join_all};
use gatehouse_onsale::Stage;
use gatehouse_onsale::buyers::{Buyers, Setup};
use gatehouse_onsale::sale::{self, Clock, Part};
use gatehouse_onsale::shop::TENANT as GATEHOUSE;
use gatehouse_onsale::trace::Cell;
use probe::{Op, script};
use tess_client::{Client, ConnectionPool};
use tess_cluster::{Binary, Fault};
use tess_crypto::{PublicKey, SecretKey};
use tess_protocol::api::Request;
use tess_protocol::directory::{self, ORDER, Ownership, SignedOrder};
use tess_protocol::keys::{self, KeyRange};
use tess_protocol::limits::{ARGS_BYTES_MAX, CELL_KEY_BYTES_MAX};
use tess_protocol::manager::{Create, Quotas, Suspend};
use tess_protocol::{Call, CellId, Nonce, TenantId, Verdict, encode};
use tokio::time::timeout_at;
use tokio_tungstenite::Connector;

use self::shares::ShareAttack;
use crate::drill::MEMORY_MIB_MAX;
use crate::flood::{Flood, Heard, Load};
use crate::forgery::{self, forge, key};
use crate::gauges::{Gauges, MEMORY, Span};
use crate::hostile_tenant::{HostileTenant, operator};
use crate::neighbour::Neighbour;
use crate::nodes::SUBNET;
use crate::stranger::{Stranger, newcomers_served, relay_to};
use crate::watchers::connector;
use crate::{Drill, Figures};

/// The second row for a call.
const CALL_MS_MAX: f64 = 1000.0;
/// The operator reads its nonce and then calls, so it has the second row for both.
const SUSPENSION_MS_MAX: f64 = 1500.0;
/// The part of a tenant's turn after which the operator suspends it. The attack goes on to the end.
const SUSPENDED_AFTER: f64 = 0.8;
/// All but one of the connections that a node takes.
const SQUATTED_PLACES: usize = 4095;
const NEWCOMERS: u32 = 50;
/// A gateway's default for its buffers, and 1 GiB more.
const GATEWAY_MEMORY_MIB_MAX: f64 = 1280.0;
const FIRST_TENANT: u16 = 10;

/// What one turn of the drill does.
#[derive(Clone)]
enum Attack {
    UnreadPongs,
    UnfinishedMessages,
    Squatting,
    AbandonedReads,
    ReadsAhead,
    /// Calls of 65 KiB to Gatehouse's manager, in the name of an owner who has been quiet.
    ForgedOwner,
    /// The largest ordinary calls, in the names of keys that have never called.
    ForgedNewcomers,
    /// Forgeries at twice the call rate, on the sockets of the real calls. They are part of the trace.
    SharedSocket,
    /// A read whose proof is nearly all branches, through a client that others share.
    DeepRead,
    /// A tenant deploys modules that are slow to compile, and calls them.
    Deploying(tess_hostile::Attack),
    /// A tenant whose cells are ready calls them.
    Calling(tess_hostile::Attack),
    /// A tenant takes all that it can with valid calls, while forgeries in the operator's name try to keep it in.
    Overload,
    Share(ShareAttack),
}

/// An attack, its name and its time.
struct Turn {
    name: &'static str,
    attack: Attack,
    during: Span,
    tenant: Option<HostileTenant>,
}

fn attacks() -> Vec<(&'static str, Attack, f64)> {
    let mut attacks = vec![
        ("pongs", Attack::UnreadPongs, 25.0),
        ("fragments", Attack::UnfinishedMessages, 15.0),
        ("squat", Attack::Squatting, 10.0),
        ("abandoned-reads", Attack::AbandonedReads, 20.0),
        ("reads-ahead", Attack::ReadsAhead, 20.0),
        ("forged-owner", Attack::ForgedOwner, 15.0),
        ("forged-newcomers", Attack::ForgedNewcomers, 10.0),
        ("shared-socket", Attack::SharedSocket, 10.0),
        ("deep-read", Attack::DeepRead, 10.0),
    ];
    for mut attack in tess_hostile::attacks() {
        let name = attack.name;
        if name == "bomb" {
            // First comes a module that is too tangled to be valid now, and once took the compiler a minute.
            let tangled = tess_hostile::Recipe { operands: 3_000, nesting: 2_600, ..Default::default() };
            attack.modules.splice(..0, tangled.attack(name, 0).modules);
            attacks.push((name, Attack::Deploying(attack), 15.0));
        } else {
            attacks.push((name, Attack::Calling(attack), 15.0));
        }
    }
    attacks.push(("overload", Attack::Overload, 15.0));
    attacks.extend(shares::ATTACKS.map(|(name, attack)| (name, Attack::Share(attack), shares::TURN_S)));
    attacks
}

fn turns(drill: &Drill) -> Result<Vec<Turn>> {
    let attacks = attacks();
    let names: Vec<_> = attacks.iter().map(|(name, ..)| *name).collect();
    for chosen in &drill.choices.attacks {
        ensure!(
            names.contains(&chosen.as_str()),
            "there is no attack `{chosen}`; there are {}",
            names.join(", ")
        );
    }
    let is_chosen = |name: &str| {
        drill.choices.attacks.is_empty() || drill.choices.attacks.iter().any(|chosen| chosen == name)
    };
    let mut end = 0.0;
    let turn = |(name, attack, seconds)| {
        let start = end;
        end += drill.pick(seconds, 1.0);
        Turn { name, attack, during: start..end, tenant: None }
    };
    Ok(attacks.into_iter().filter(|(name, ..)| is_chosen(name)).map(turn).collect())
}

pub(crate) fn run(drill: &Drill) -> Result<Figures> {
    let mut turns = turns(drill)?;
    let end_s = turns.last().map_or(0.0, |turn| turn.during.end);
    let standard = drill.standard(1, end_s as u64);
    let mut trace = standard.trace()?;
    if let Some(turn) = turns.iter().find(|turn| matches!(turn.attack, Attack::SharedSocket)) {
        let per_s = 2.0 * standard.calls_per_s();
        trace = trace.with(forgery::on_shared_sockets(standard.world(), turn.during.clone(), per_s));
    }
    if let Some(turn) =
        turns.iter().find(|turn| matches!(turn.attack, Attack::Share(ShareAttack::LyingReplica)))
    {
        trace = trace.with([Drill::fault(turn.during.start, SUBNET.0, 0..drill.pick(2, 1), Fault::Kill)]);
    }
    let (script, stage) =
        drill.stage(trace, |options| options.named_gateways = vec![Ipv4Addr::LOCALHOST.into()])?;
    // Some attacks are strangers' calls to a section, which cost most where no pass is asked for.
    stage.shop.let_any_key_call()?;
    let neighbour = Neighbour::move_in(&stage, Quotas::default(), &[])?;
    drill.progress.show("preparing the attacks");
    neighbour.runtime.block_on(prepare(drill, &stage, &neighbour, &mut turns))?;
    let pool = neighbour.runtime.block_on(strangers_pool(&stage))?;
    let program = Binary::Tess.build()?.with_file_name("gatehouse-buyers");
    let buyers = Buyers::start(
        &Setup::default(),
        &program,
        stage.cluster.folder(),
        &script,
        Part::default(),
        &drill.out,
    )?;
    let gateways = buyers.fleet().addresses().to_vec();
    let tls = connector(buyers.fleet().certificate_file())?;

    let (mut gauges, mut of_turns) = (Gauges::default(), Vec::new());
    // The lying replica listens on a killed node's port, and may be late to leave it.
    let options = sale::Options { repairs_after_beside: true, ..drill.sale_options() };
    stage.play_with(Some(&buyers), &script, &options, |clock| {
        let attacker =
            Attacker { drill, stage: &stage, pool: &pool, module: &neighbour.module, gateways, tls, clock };
        std::thread::scope(|scope| {
            scope.spawn(|| gauges = Gauges::sample(&stage.cluster, clock, end_s, Duration::from_millis(500)));
            of_turns =
                neighbour.runtime.block_on(try_join_all(turns.iter().map(|turn| attacker.play(turn))))?;
            Ok(())
        })
    })?;

    let gateway_bytes = buyers.fleet().gateways().iter().map(|gateway| gateway.usage().peak_rss_bytes).max();
    drop(buyers);
    let mut figures = drill.figures();
    let report = drill.conclude(stage, &mut figures)?;
    figures.waits(&report, 2);
    figures.add("most memory", report.measured.node_peak_rss_mib, "MiB").at_most(MEMORY_MIB_MAX);
    let gateway_mib = gateway_bytes.unwrap_or(0) as f64 / f64::from(1 << 20);
    figures.add("most memory of a gateway", gateway_mib, "MiB").at_most(GATEWAY_MEMORY_MIB_MAX);
    for (turn, mut of_turn) in turns.iter().zip(of_turns) {
        let percent = drill.percent_of_row(2, &turn.during)?;
        of_turn.add("worst p99, against the second row", percent, "%").in_full().at_most(100.0);
        let memory = gauges.worst(|series| series.peak(&turn.during, |at| at.get(MEMORY)));
        of_turn.add("most memory", memory / f64::from(1 << 20), "MiB");
        figures.include(turn.name, of_turn);
    }
    Ok(figures)
}

/// A pool whose connections, and those of any flood that is given its verifier, come from the attackers' address.
async fn strangers_pool(stage: &Stage) -> Result<ConnectionPool> {
    let mut network = tess_protocol::Network::clone(stage.cluster.network());
    for member in &mut network.subnets[0].members {
        member.addresses.api = relay_to(member.addresses.api.parse()?).await?.to_string();
    }
    Ok(ConnectionPool::new(Arc::new(network), tess_client::Options::default())?)
}

/// Does what each attack needs before the sale.
async fn prepare(drill: &Drill, stage: &Stage, neighbour: &Neighbour, turns: &mut [Turn]) -> Result<()> {
    let pool = &neighbour.pool;
    for (id, turn) in (FIRST_TENANT..).map(TenantId).zip(turns) {
        match &turn.attack {
            Attack::Deploying(attack) | Attack::Calling(attack) => {
                let attack = drill.pick(attack.clone(), shortened(attack));
                let tenant = turn.tenant.insert(HostileTenant::admit(stage, pool, id, attack).await?);
                if matches!(turn.attack, Attack::Calling(_)) {
                    tenant.install().await.with_context(|| format!("could not install `{}`", turn.name))?;
                }
            }
            Attack::ForgedOwner => hand_to_quiet_owner(stage, pool).await?,
            Attack::DeepRead => build_deep_paths(pool).await?,
            Attack::Share(attack) => attack.prepare(stage, neighbour).await?,
            _ => {}
        }
    }
    Ok(())
}

/// For the short form, which must be set up in seconds.
fn shortened(attack: &tess_hostile::Attack) -> tess_hostile::Attack {
    let mut attack = attack.clone();
    attack.modules.truncate(2);
    attack.setup.truncate(2);
    attack.calls.retain(|call| call.cell <= 2);
    attack
}

fn quiet_owner() -> SecretKey {
    key("a quiet owner", 0)
}

/// The real owner has just laid out the shop, and a busy client's calls go last.
async fn hand_to_quiet_owner(stage: &Stage, pool: &ConnectionPool) -> Result<()> {
    let (old, new) = (stage.shop.owner(), quiet_owner());
    let signers = Ownership::sole(new.public()).signers;
    let action = directory::Action::HandOver { signers, delegate: Some(new.public()) };
    let order = Ownership::sole(old.public()).next_order(pool.network().id, GATEHOUSE, action);
    let signed = SignedOrder { approvals: vec![old.approve(&order), order.approve(&new)], order };
    let verdict = pool.call(old, CellId::manager(SUBNET, GATEHOUSE), ORDER, &encode(&signed)).await?.verdict;
    ensure!(matches!(verdict, Verdict::Replied(_)), "the handover ended as {verdict:?}");
    Ok(())
}

/// Gives two of the neighbour's cells a key with a branch at each of its bits.
async fn build_deep_paths(pool: &ConnectionPool) -> Result<()> {
    let put = |bit: usize| {
        let mut key = vec![0; CELL_KEY_BYTES_MAX];
        key.get_mut(bit / 8).into_iter().for_each(|byte| *byte = 0x80 >> (bit % 8));
        Op::Put(key, Vec::new())
    };
    let puts: Vec<_> = (0..=8 * CELL_KEY_BYTES_MAX).map(put).collect();
    let (user, puts) = (&Client::newcomer(key("a digger", 0)), &puts);
    let dig = async |turn| {
        for puts in puts.chunks(48) {
            pool.call(user, Neighbour::cell(SUBNET.0, turn), "run", &script(puts)).await?;
        }
        anyhow::Ok(())
    };
    try_join_all([0, 1].map(dig)).await.map(drop)
}

/// Plays the turns beside a sale.
struct Attacker<'a> {
    drill: &'a Drill,
    stage: &'a Stage,
    pool: &'a ConnectionPool,
    /// The neighbour's.
    module: &'a [u8],
    gateways: Vec<SocketAddr>,
    tls: Connector,
    clock: Clock,
}

impl Attacker<'_> {
    async fn play(&self, turn: &Turn) -> Result<Figures> {
        self.until(turn.during.start).await;
        let (nodes, mut figures) = (self.addresses()?.len(), self.drill.figures());
        // More nodes than the subnet can do without.
        let many = (nodes - 1) / 3 + 1;
        let size = |full, short| self.drill.pick(full, short);
        let (mebibytes, connections, places) = (size(2048, 2), size(600, 4), size(SQUATTED_PLACES, 20));
        let tried = match &turn.attack {
            Attack::UnreadPongs => {
                self.strangers(turn, many, move |it| Box::pin(it.unread_pongs(mebibytes))).await?
            }
            Attack::UnfinishedMessages => {
                self.strangers(turn, many, move |it| Box::pin(it.unfinished_messages(connections))).await?
            }
            Attack::AbandonedReads => {
                self.strangers(turn, nodes, move |it| Box::pin(it.abandoned_reads(connections as u32)))
                    .await?
            }
            Attack::ReadsAhead => {
                self.strangers(turn, nodes, move |it| Box::pin(it.reads_ahead(connections))).await?
            }
            Attack::Squatting => {
                let squat = self.strangers(turn, 1, move |it| Box::pin(it.squat(places, 200)));
                let (tried, served) = tokio::join!(squat, self.newcomers(turn));
                figures
                    .add("newcomers served, of 50", served? as f64, "")
                    .in_full()
                    .at_least(NEWCOMERS.into());
                tried?
            }
            Attack::ForgedOwner => {
                let owner = quiet_owner().public();
                let load = self.forgeries(CellId::manager(SUBNET, GATEHOUSE), 66_000, move |_| owner);
                self.flood(turn, load, 20.0 * nodes as f64).await?.sent
            }
            Attack::ForgedNewcomers => {
                let section = self.stage.shop.cell(Cell::Section(0));
                let load = self.forgeries(section, ARGS_BYTES_MAX, |number| key("a victim", number).public());
                self.flood(turn, load, 200.0 * nodes as f64).await?.sent
            }
            Attack::SharedSocket => return Ok(figures),
            Attack::DeepRead => self.deep_reads(turn, &mut figures).await?,
            Attack::Deploying(_) | Attack::Calling(_) => self.tenant(turn, &mut figures).await?,
            Attack::Overload => self.overload(turn, &mut figures).await?,
            Attack::Share(attack) => self.take_share(turn, *attack, &mut figures).await?,
        };
        figures.add("tried", tried as f64, "").in_full().at_least(1.0);
        Ok(figures)
    }

    async fn until(&self, at_s: f64) {
        self.clock.until((at_s * 1e6) as u64).await;
    }

    fn end_of(&self, turn: &Turn) -> tokio::time::Instant {
        self.clock.instant((turn.during.end * 1e6) as u64).into()
    }

    fn addresses(&self) -> Result<Vec<SocketAddr>> {
        self.stage.cluster.network().subnets[0]
            .members
            .iter()
            .map(|member| Ok(member.addresses.api.parse()?))
            .collect()
    }

    /// Runs one attacker against each of the first nodes, each as a task of its own.
    async fn strangers(
        &self,
        turn: &Turn,
        nodes: usize,
        attack: impl Fn(Stranger) -> BoxFuture<()> + Copy + Send + 'static,
    ) -> Result<u64> {
        let end = self.end_of(turn);
        let attackers = self.addresses()?.into_iter().take(nodes).map(|node| {
            tokio::spawn(async move {
                let tried = AtomicU64::new(0);
                _ = timeout_at(end, attack(Stranger { node, tried: &tried })).await;
                tried.into_inner()
            })
        });
        Ok(try_join_all(attackers).await?.into_iter().sum())
    }

    /// They come in the second half of the turn, when every place has been taken.
    async fn newcomers(&self, turn: &Turn) -> Result<usize> {
        let half_s = (turn.during.end - turn.during.start) / 2.0;
        self.until(turn.during.start + half_s).await;
        Ok(newcomers_served(self.addresses()?[0], NEWCOMERS, Duration::from_secs_f64(half_s * 0.9)).await)
    }

    fn forgeries(
        &self,
        cell: CellId,
        args_bytes: usize,
        victim: impl Fn(u64) -> PublicKey + Send + Sync + 'static,
    ) -> Load {
        let (network, args) = (self.pool.network().id, vec![0; args_bytes]);
        Load::Made(Arc::new(move |number| {
            let call = Call { network, cell, nonce: Nonce(number), method: "x", args: &args };
            Ok(Request::Call(forge(call, victim(number))?))
        }))
    }

    async fn flood(&self, turn: &Turn, load: Load, per_s: f64) -> Result<Heard> {
        let flood = Flood::new(turn.name, load, turn.during.clone(), per_s * self.drill.pick(1.0, 0.05));
        tokio::spawn(flood.pour(self.pool.verifier().clone(), self.clock)).await?
    }

    /// One user reads both deep keys every 200 ms, and another calls through the same client just after.
    async fn deep_reads(&self, turn: &Turn, figures: &mut Figures) -> Result<u64> {
        let options = tess_client::Options { timeout: Duration::from_secs(10), ..Default::default() };
        let pool = ConnectionPool::sharing(self.pool.verifier().clone(), options);
        let cell = |turn| Neighbour::cell(SUBNET.0, turn);
        let deep = |turn| KeyRange::only(keys::cell_data(cell(turn), &[0; CELL_KEY_BYTES_MAX]));
        let visit = async |number: u64| {
            self.until(turn.during.start + number as f64 / 5.0).await;
            let _reading =
                pool.read(None, SUBNET, vec![deep(0), deep(1), KeyRange::only(keys::cell(cell(2)))]);
            tokio::time::sleep(Duration::from_millis(100)).await;
            let (user, began) = (Client::newcomer(key(turn.name, number)), Instant::now());
            let receipt = pool.call(&user, cell(2), "run", &script(&[Op::Add(1)])).await;
            receipt.map_or(f64::INFINITY, |_| began.elapsed().as_secs_f64() * 1e3)
        };
        let visits = ((turn.during.end - turn.during.start) * 5.0) as u64;
        let longest = join_all((0..visits).map(visit)).await.into_iter().fold(0.0, f64::max);
        figures.add("another user's longest call", longest, "ms").in_full().at_most(CALL_MS_MAX);
        Ok(visits)
    }

    async fn tenant(&self, turn: &Turn, figures: &mut Figures) -> Result<u64> {
        let tenant = turn.tenant.as_ref().context("the tenant has not been admitted")?;
        let deploying = async {
            if matches!(turn.attack, Attack::Deploying(_)) {
                _ = timeout_at(self.end_of(turn), deploy_each(tenant)).await;
            }
        };
        let flood = self.flood(turn, tenant.load(), tenant.attack.calls_per_s.into());
        let (heard, ()) = tokio::join!(self.suspend_during(turn, tenant.id, flood, figures), deploying);
        heard
    }

    async fn overload(&self, turn: &Turn, figures: &mut Figures) -> Result<u64> {
        let (network, neighbour) = (self.pool.network(), Neighbour::cell(SUBNET.0, 0).tenant);
        let operator = network.operator;
        let forged = self.forgeries(CellId::manager(SUBNET, TenantId::OPERATOR), 66_000, move |_| operator);
        let floods = async {
            let (valid, ..) = tokio::try_join!(
                self.flood(turn, Load::Calls(vec![Op::Burn(100_000), Op::Add(1)]), 30_000.0),
                self.flood(turn, forged, 260.0),
            )?;
            Ok(valid)
        };
        self.suspend_during(turn, neighbour, floods, figures).await
    }

    /// Has the operator suspend the tenant late in the flood. Returns how many calls the flood sent.
    async fn suspend_during(
        &self,
        turn: &Turn,
        tenant: TenantId,
        flood: impl Future<Output = Result<Heard>>,
        figures: &mut Figures,
    ) -> Result<u64> {
        let suspension = async {
            self.until(turn.during.start + (turn.during.end - turn.during.start) * SUSPENDED_AFTER).await;
            let (began, pool) = (Instant::now(), self.pool.with_timeout(Duration::from_secs(20)));
            let receipt = operator(self.stage, &pool)?.suspend(tenant, Suspend::GRACE_GAS).await;
            let done_s = self.clock.now_us() as f64 / 1e6;
            anyhow::Ok((receipt.map_or(f64::INFINITY, |_| began.elapsed().as_secs_f64() * 1e3), done_s))
        };
        let (heard, (took_ms, done_s)) = tokio::try_join!(flood, suspension)?;
        figures.add("calls that ran", (heard.replies.len() as u64 + heard.failures) as f64, "");
        figures.add("suspensions that failed", f64::from(took_ms.is_infinite()), "").at_most(0.0);
        figures.add("the suspension took", took_ms, "ms").in_full().at_most(SUSPENSION_MS_MAX);
        let late = heard.replies.iter().filter(|at_s| **at_s > done_s + CALL_MS_MAX / 1e3).count();
        figures.add("replies over a second after it", late as f64, "").in_full().at_most(0.0);
        Ok(heard.sent)
    }
}

/// Deploys each module and creates its cell at once. A module that is refused is a fair answer to the attack.
async fn deploy_each(tenant: &HostileTenant) {
    let manager = tenant.manager();
    for (number, module) in (1..).zip(&tenant.attack.modules) {
        if let Ok(module) = manager.deploy(module).await {
            _ = manager.create(&Create { number, name: None, module, args: Vec::new() }).await;
        }
    }
}
