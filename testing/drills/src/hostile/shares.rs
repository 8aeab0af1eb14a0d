//! The attacks that try to take more than one account's share of some queue, in a node or in a gateway.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::FutureExt;
use futures_util::future::{BoxFuture, try_join_all};
use gatehouse_onsale::Stage;
use gatehouse_onsale::trace::Cell;
use probe::{Op, script};
use tess_client::{Client, Manager};
use tess_crypto::{Hash, SecretKey};
use tess_protocol::api::Request;
use tess_protocol::keys::{self, KeyRange};
use tess_protocol::limits::ARGS_BYTES_MAX;
use tess_protocol::manager::{Create, DEPLOY, Quotas, Tenant};
use tess_protocol::usage::Statement;
use tess_protocol::{Call, CellId, Nonce, Pass, PassPolicy, PassSubject, TenantId, Time, decode, encode};
use tokio::time::timeout_at;

use super::{Attacker, Turn};
use crate::Figures;
use crate::flood::Load;
use crate::forgery::{forge, key};
use crate::hog::{Hog, large, long_bounds};
use crate::hostile_tenant::operator;
use crate::neighbour::Neighbour;
use crate::nodes::SUBNET;

pub(super) const TURN_S: f64 = 6.0;

/// The lying replica comes last, because it stays down.
pub(super) const ATTACKS: [(&str, ShareAttack); 12] = [
    ("squeeze", ShareAttack::IdleSubscriptionsAtNodes),
    ("fresh", ShareAttack::FreshKeys),
    ("turns", ShareAttack::ManyForgingConnections),
    ("replies", ShareAttack::LargeReplies),
    ("suspended", ShareAttack::SuspendedOwner),
    ("feeds", ShareAttack::IdleFeeds),
    ("hoard", ShareAttack::ModuleFeeds),
    ("big-feeds", ShareAttack::ChangingFeeds),
    ("abandoned-fetches", ShareAttack::AbandonedFetches),
    ("forged-dials", ShareAttack::ForgeriesOnNewConnections),
    ("false-passes", ShareAttack::FalsePasses),
    ("lying-replica", ShareAttack::LyingReplica),
];

const LARGE_MODULE_BYTES: usize = 760_000;
const REPLY_BYTES: usize = 16_000;
/// Rule `gas.routing`. What a byte of a reply costs.
const REPLY_BYTE_GAS: u64 = 64;
const SMALL_QUOTA_BYTES: u64 = 16 << 20;

/// `testing/drills/README.md` describes each.
#[derive(Clone, Copy)]
pub(super) enum ShareAttack {
    IdleSubscriptionsAtNodes,
    FreshKeys,
    ManyForgingConnections,
    LargeReplies,
    SuspendedOwner,
    IdleFeeds,
    ModuleFeeds,
    ChangingFeeds,
    AbandonedFetches,
    ForgeriesOnNewConnections,
    FalsePasses,
    LyingReplica,
}

impl ShareAttack {
    /// A cell of the tenant that this attack has, if it needs one.
    fn cell(self, number: u32) -> CellId {
        CellId { subnet: SUBNET, tenant: TenantId(100 + self as u16), number }
    }

    fn owner(self) -> SecretKey {
        key("a greedy owner", self as u64)
    }

    pub(super) async fn prepare(self, stage: &Stage, neighbour: &Neighbour) -> Result<()> {
        match self {
            Self::LargeReplies => {
                let manager = self.admit(stage, neighbour).await?;
                let module = manager.deploy(&neighbour.module).await?;
                manager.create(&Create { number: 1, name: None, module, args: script(&[]) }).await?;
            }
            Self::SuspendedOwner => {
                self.admit(stage, neighbour).await?;
                operator(stage, &neighbour.pool)?.suspend(self.cell(0).tenant, 0).await?;
            }
            Self::ModuleFeeds => {
                _ = self.admit(stage, neighbour).await?.deploy(&padded(&neighbour.module)).await?
            }
            Self::FalsePasses => {
                let policy =
                    PassPolicy { issuer: self.owner().public(), guest_calls_per_s: 0, guest_nonce_bytes: 0 };
                self.admit(stage, neighbour).await?.set_pass_policy(Some(policy)).await?;
            }
            _ => {}
        }
        Ok(())
    }

    async fn admit(self, stage: &Stage, neighbour: &Neighbour) -> Result<Manager> {
        let (id, quotas) =
            (self.cell(0).tenant, Quotas { storage_bytes: SMALL_QUOTA_BYTES, ..Quotas::default() });
        let tenant = Tenant { name: "greedy".into(), owner: self.owner().public(), quotas };
        operator(stage, &neighbour.pool)?.admit(id, tenant).await?;
        Ok(neighbour.pool.manager(&Client::newcomer(self.owner()), SUBNET, id))
    }
}

impl Attacker<'_> {
    /// Plays the attack beside honest subscribers, and returns how much it tried.
    pub(super) async fn take_share(
        &self,
        turn: &Turn,
        attack: ShareAttack,
        figures: &mut Figures,
    ) -> Result<u64> {
        let users = self.drill.pick(100, 2);
        let watching = self.hogs(turn, &self.gateways, move |it| it.watch(users).boxed());
        let (failed, tried) = tokio::try_join!(watching, self.attack_share(turn, attack, figures))?;
        figures.add("honest subscribers who were failed", failed as f64, "").in_full().at_most(0.0);
        Ok(tried)
    }

    /// It waits until a read covers every reply that has been heard.
    async fn statement(&self, tenant: TenantId) -> Result<Statement> {
        tokio::time::sleep(Duration::from_secs(2)).await;
        let reading = self.pool.read(None, SUBNET, vec![KeyRange::only(Statement::key(tenant))]).await?;
        Ok(decode(&reading.pages[0].entries.first().context("the tenant has no statement")?.1)?)
    }

    async fn attack_share(&self, turn: &Turn, attack: ShareAttack, figures: &mut Figures) -> Result<u64> {
        let (nodes, gateways, network) = (self.addresses()?, &self.gateways, self.pool.network().id);
        let size = |full: usize| self.drill.pick(full, 2);
        let call = move |cell, method, args| Call { network, cell, nonce: Nonce(0), method, args };
        let section = self.stage.shop.cell(Cell::Section(0));
        let forgery =
            |number| Ok(Request::Call(forge(call(section, "x", &[]), key("a victim", number).public())?));
        match attack {
            ShareAttack::IdleSubscriptionsAtNodes => {
                let connections = size(100);
                self.hogs(turn, &nodes, move |it| it.subscribe(connections, 100, long_bounds).boxed()).await
            }
            ShareAttack::FreshKeys => {
                let call = call(CellId { number: u32::MAX, ..section }, "x", &[0; ARGS_BYTES_MAX]);
                let load =
                    Load::Made(Arc::new(move |number| Ok(Request::Call(call.sign(&key("fresh", number))?))));
                Ok(self.flood(turn, load, 1200.0).await?.sent)
            }
            ShareAttack::ManyForgingConnections => {
                let nowhere = CellId { tenant: TenantId::OPERATOR, ..section };
                let frames = frames(size(1000), 6, |number| match number % 6 {
                    0..3 => forgery(number),
                    // One in a frame reaches a tenant that takes anyone's calls, which keeps the connection's record good.
                    3 => Ok(Request::Call(
                        call(CellId { number: u32::MAX, ..section }, "x", &[]).sign(&key("turns", number))?,
                    )),
                    _ => Ok(Request::Call(call(nowhere, "x", &[]).sign(&key("turns", number))?)),
                })?;
                let (connections, interval) = (size(1500), Duration::from_millis(300));
                let pump =
                    move |it: Hog| async move { it.pump(&frames, connections, interval).await }.boxed();
                // More nodes than the subnet can do without.
                self.hogs(turn, &nodes[..(nodes.len() - 1) / 3 + 1], pump).await
            }
            ShareAttack::LargeReplies => {
                let (cell, args) = (attack.cell(1), script(&[Op::Reply(vec![0; REPLY_BYTES])]));
                let load = Load::Made(Arc::new(move |number| {
                    let call = Call { network, cell, nonce: Nonce(0), method: "run", args: &args };
                    Ok(Request::Call(call.sign(&key("replies", number))?))
                }));
                let heard = self.flood(turn, load, 500.0).await?;
                // Rule `outcomes.bytes`. Gas bounds a tenant's replies, and its quota bounds all that outlasts them.
                let Statement { totals, levels, .. } = self.statement(cell.tenant).await?;
                let percent = |used: u64, of: u64| 100.0 * used as f64 / of as f64;
                let bytes = (heard.replies.len() * REPLY_BYTES) as u64;
                let (owed_gas, seconds) = (bytes * REPLY_BYTE_GAS, turn.during.end - turn.during.start);
                figures.add("its replies", heard.replies.len() as f64, "").at_least(1.0);
                figures.add("their rate", bytes as f64 / f64::from(1 << 20) / seconds, "MiB/s");
                figures
                    .add(
                        "its replies' price, against the gas that it paid",
                        percent(owed_gas, totals.gas),
                        "%",
                    )
                    .at_most(100.0);
                figures
                    .add(
                        "its storage, against the quota",
                        percent(levels.storage_bytes, SMALL_QUOTA_BYTES),
                        "%",
                    )
                    .at_most(100.0);
                Ok(heard.sent)
            }
            ShareAttack::SuspendedOwner => {
                let deploy =
                    Call { nonce: Nonce(1000), ..call(attack.cell(0), DEPLOY, &[0; LARGE_MODULE_BYTES]) };
                let deploy = Request::Call(deploy.sign(&attack.owner())?);
                Ok(self.flood(turn, Load::Made(Arc::new(move |_| Ok(deploy.clone()))), 40.0).await?.sent)
            }
            ShareAttack::IdleFeeds => {
                let connections = size(70);
                self.hogs(turn, gateways, move |it| it.subscribe(connections, 64, long_bounds).boxed()).await
            }
            ShareAttack::ModuleFeeds => {
                let module =
                    KeyRange::only(keys::module(attack.cell(0).tenant, &Hash::of(&padded(self.module))));
                let (connections, ranges) = (size(48), move |unique| vec![module.clone(), unique]);
                self.hogs(turn, gateways, move |it| it.subscribe(connections, 64, ranges).boxed()).await
            }
            ShareAttack::ChangingFeeds => {
                let connections = size(128);
                self.hogs(turn, gateways, move |it| it.subscribe(connections, 64, large).boxed()).await
            }
            ShareAttack::AbandonedFetches => {
                let per_s = size(40) as u32;
                self.hogs(turn, gateways, move |it| it.abandon_reads(per_s).boxed()).await
            }
            ShareAttack::ForgeriesOnNewConnections => {
                let (frames, per_s) = (frames(1, 256, forgery)?, size(200) as u32);
                let dial =
                    move |it: Hog| async move { it.send_on_new_connections(&frames[0], per_s).await }.boxed();
                self.hogs(turn, gateways, dial).await
            }
            ShareAttack::FalsePasses => {
                let subject =
                    PassSubject { network, tenant: attack.cell(0).tenant, client: attack.owner().public() };
                let pass =
                    Pass::issue(&key("an impostor", 0), subject, Time::default(), Time::NEVER).to_bytes();
                let frames = frames(size(100), 100, |number| {
                    Ok(Request::CallWithPass(
                        call(attack.cell(1), "x", &[]).sign(&key("false passes", number))?,
                        pass.clone(),
                    ))
                })?;
                let (connections, interval) = (size(100), Duration::from_millis(500));
                self.hogs(turn, gateways, move |it| {
                    async move { it.pump(&frames, connections, interval).await }.boxed()
                })
                .await
            }
            ShareAttack::LyingReplica => {
                self.hogs(turn, &nodes[..self.drill.pick(2, 1)], |it| it.impersonate().boxed()).await
            }
        }
    }

    /// Runs one hog against each server until the turn ends, and returns their count together.
    async fn hogs(
        &self,
        turn: &Turn,
        servers: &[SocketAddr],
        attack: impl FnOnce(Hog) -> BoxFuture<'static, ()> + Clone,
    ) -> Result<u64> {
        let tried = Arc::new(AtomicU64::new(0));
        let spawn = |server: &SocketAddr| {
            let tls = self.gateways.contains(server).then(|| self.tls.clone());
            tokio::spawn(timeout_at(
                self.end_of(turn),
                attack.clone()(Hog { server: *server, tls, tried: tried.clone() }),
            ))
        };
        try_join_all(servers.iter().map(spawn)).await?;
        Ok(tried.load(Ordering::Relaxed))
    }
}

/// Encoded frames of `each` requests, made beforehand so that the attacker need not sign at the rate that it sends.
fn frames(count: usize, each: u64, request: impl Fn(u64) -> Result<Request>) -> Result<Arc<[Vec<u8>]>> {
    let frame =
        |index| Ok(encode(&(index * each..(index + 1) * each).map(&request).collect::<Result<Vec<_>>>()?));
    (0..count as u64).map(frame).collect()
}

/// The module, with a custom section that makes it nearly as large as a module can be.
fn padded(module: &[u8]) -> Vec<u8> {
    let size = LARGE_MODULE_BYTES - module.len();
    let leb128 = [0x80 | size as u8, 0x80 | (size >> 7) as u8, (size >> 14) as u8];
    [module, &[0], &leb128, &[1, b'x'], &vec![0; size - 2]].concat()
}
