//! A second Gatehouse, whose quotas the operator lowers and which it suspends, in the middle of buys and gifts.
//!
//! Calls may then be turned away, undone or kept waiting, which the checker's rules for a sale do not allow. So this shop
//! has its own record, which is its users' certified outcomes, and is held only to P15 and P19: in the end each user has
//! exactly the money and the tickets that those outcomes add up to, and each sold seat has that one holder.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use fastrand::Rng;
use futures_util::future::{try_join, try_join_all};
use gatehouse_onsale::record::{Taken, Verdict};
use gatehouse_onsale::sale::Clock;
use gatehouse_onsale::shop::{self, Request, Shop};
use gatehouse_onsale::trace::{Op, World};
use gatehouse_onsale::{Progress, Stage};
use tess_client::{CellReading, Client, ConnectionPool, Error, Options};
use tess_protocol::manager::{Quotas, Tenant};
use tess_protocol::{SubnetId, TenantId};

const USERS: u32 = 120;
/// After the trace's end, as for the events of a sale.
const GRACE_US: u64 = 30_000_000;

/// What the operator does to the shop on one subnet.
#[derive(Clone, Copy)]
pub(crate) enum Measure {
    Grant(Quotas),
    Suspend { grace_gas: u64 },
    Resume,
}

pub(crate) struct Squeeze {
    pub(crate) seed: u64,
    /// In order of time. The last ones must leave the shop free to finish what it has begun.
    pub(crate) measures: Vec<(u64, SubnetId, Measure)>,
}

pub(crate) struct SqueezedShop<'a> {
    squeeze: &'a Squeeze,
    shop: Shop,
    operator: Client,
}

/// One call, and what its user was told.
struct Deal {
    user: u32,
    op: Op,
    verdict: Verdict,
    /// When it was sent, and when its last verdict came.
    span_us: (u64, u64),
}

impl<'a> SqueezedShop<'a> {
    /// Its ballast is over 2 MiB on each subnet, so a quota can be lowered by more than any overdraft.
    pub(crate) fn lay_out(stage: &Stage, squeeze: &'a Squeeze) -> Result<Self> {
        let (wallets, sections, balance, limit, cell_kib) = (6, 6, 100_000, 2_000, 600);
        let world = World {
            users: USERS,
            wallets,
            sections,
            rows: 400,
            balance,
            limit,
            cell_kib,
            ..stage.shop.world
        };
        let shop = Shop::new(stage.cluster.folder(), world)?.beside_the_first();
        shop.lay_out(Progress::Hidden)?;
        for user in (0..USERS).map(|user| shop.user(user)) {
            user.set_pass(shop.tenant, shop.issue_pass(user.public())?.to_bytes());
        }
        Ok(Self { squeeze, shop, operator: Client::new(stage.cluster.folder().operator()?) })
    }

    pub(crate) async fn play(&self, clock: Clock, end_us: u64) -> Result<()> {
        let options = Options { timeout: Duration::from_micros(end_us + GRACE_US), ..Options::default() };
        let pool = ConnectionPool::sharing(self.shop.verifier.clone(), options);
        let users = try_join_all((0..USERS).map(|user| self.shop_until(&pool, user, clock, end_us)));
        let (deals, spared) = try_join(users, self.take_measures(&pool, clock)).await?;
        let deals = Vec::from_iter(deals.into_iter().flatten());
        self.audit(&pool, &deals).await?;

        let done = || deals.iter().filter(|deal| deal.verdict == Verdict::Done);
        let gifts = done().filter(|deal| matches!(deal.op, Op::Give { .. })).count();
        let outlasted = |(from_us, until_us): &(u64, u64)| {
            done().filter(|deal| deal.span_us.0 < *from_us && *until_us < deal.span_us.1).count()
        };
        let held: Vec<_> = spared.iter().map(outlasted).collect();
        let failed =
            deals.iter().filter(|deal| matches!(deal.verdict, Verdict::Failed(_) | Verdict::Busy)).count();
        ensure!(
            gifts > 0 && failed > 0 && !held.contains(&0),
            "the squeeze has missed its aim: {gifts} gifts were made, {failed} calls failed or were undone, \
             and {held:?} outlasted each suspension"
        );
        Ok(())
    }

    /// Buys seats and gives them away, one call after another.
    async fn shop_until(
        &self,
        pool: &ConnectionPool,
        user: u32,
        clock: Clock,
        end_us: u64,
    ) -> Result<Vec<Deal>> {
        let (world, client) = (&self.shop.world, self.shop.user(user));
        let mut rng = Rng::with_seed(self.squeeze.seed ^ u64::from(user) << 32);
        let (mut deals, mut tickets) = (Vec::new(), Vec::new());
        while clock.now_us() < end_us {
            let op = match rng.bool().then(|| tickets.pop()).flatten() {
                Some((section, seat)) => Op::Give { section, seat, to: rng.u32(..USERS) },
                None => Op::Buy { section: rng.u32(..world.sections), seats: vec![rng.u32(..world.seats())] },
            };
            let (sent_us, Request { cell, method, args }) = (clock.now_us(), self.shop.request(user, &op));
            let call = client.sign(pool.network().id, cell, method, &args)?;
            // A call that is turned away has not used its nonce, so the same bytes must be sent until they run.
            let receipt = loop {
                match pool.send(client, call.clone()).await {
                    Err(Error::Unknown { .. }) if clock.now_us() < end_us + GRACE_US => {
                        tokio::time::sleep(Duration::from_millis(200)).await;
                    }
                    result => {
                        break result.with_context(|| format!("user {user}'s {op:?} has no outcome"))?;
                    }
                }
            };
            let verdict = shop::outcome(world, user, &op, &receipt, 0).verdict;
            if let (Op::Buy { section, seats }, Verdict::Done) = (&op, &verdict) {
                tickets.push((*section, seats[0]));
            }
            deals.push(Deal { user, op, verdict, span_us: (sent_us, clock.now_us()) });
            tokio::time::sleep(Duration::from_millis(rng.u64(..200))).await;
        }
        Ok(deals)
    }

    /// Returns, for each suspension, a time throughout which it was in force.
    async fn take_measures(&self, pool: &ConnectionPool, clock: Clock) -> Result<Vec<(u64, u64)>> {
        let (id, mut suspended_at, mut suspensions) = (self.shop.tenant, BTreeMap::new(), Vec::new());
        for &(at_us, subnet, measure) in &self.squeeze.measures {
            clock.until(at_us).await;
            let manager = pool.manager(&self.operator, subnet, TenantId::OPERATOR);
            match measure {
                Measure::Grant(quotas) => {
                    let tenant =
                        Tenant { name: "squeezed".into(), owner: self.shop.owner().public(), quotas };
                    manager.admit(id, tenant).await?;
                }
                Measure::Suspend { grace_gas } => {
                    manager.suspend(id, grace_gas).await?;
                    suspended_at.insert(subnet, clock.now_us());
                }
                Measure::Resume => {
                    suspensions.extend(suspended_at.remove(&subnet).map(|from_us| (from_us, clock.now_us())));
                    manager.resume(id).await?;
                }
            }
        }
        Ok(suspensions)
    }

    async fn audit(&self, pool: &ConnectionPool, deals: &[Deal]) -> Result<()> {
        let world = &self.shop.world;
        // Only a ticket's buyer gives it away, and each user's deals are in order, so this order will do.
        let (mut spent, mut owners) = (BTreeMap::<u32, u128>::new(), BTreeMap::new());
        for Deal { user, op, .. } in deals.iter().filter(|deal| deal.verdict == Verdict::Done) {
            match *op {
                Op::Buy { section, ref seats } => {
                    *spent.entry(*user).or_default() += u128::from(world.price);
                    let earlier = owners.insert((section, seats[0]), *user);
                    ensure!(earlier.is_none(), "P15: seat {seats:?} of section {section} was sold twice");
                }
                Op::Give { section, seat, to } => _ = owners.insert((section, seat), to),
                _ => {}
            }
        }

        for subnet in pool.network().subnet_ids() {
            self.operator.see(subnet, pool.verifier().newest(subnet));
        }
        for user in 0..USERS {
            let reading = self.read(pool, user, None).await?;
            let account = shop::account(&reading.entries.first().context("a user has no account")?.1)?;
            let balance = u128::from(world.balance) - spent.get(&user).unwrap_or(&0);
            ensure!(
                account.balance == balance,
                "P19: user {user} has {}, and should have {balance}",
                account.balance
            );
            let tickets = Vec::from_iter(owners.iter().filter(|it| *it.1 == user).map(|it| *it.0));
            ensure!(
                account.tickets == tickets,
                "P15: user {user} has {:?}, and should have {tickets:?}",
                account.tickets
            );
        }
        let mut sold = BTreeMap::new();
        for section in 0..world.sections {
            shop::claims(&self.read(pool, 0, Some(section)).await?, |seats, taken| {
                if let Taken::Sold { user } = taken {
                    sold.extend(seats.map(|seat| ((section, seat), user)));
                }
            })?;
        }
        let stray = sold.keys().chain(owners.keys()).find(|seat| sold.get(seat) != owners.get(seat));
        ensure!(stray.is_none(), "P15: the section and the wallets differ on (section, seat) {stray:?}");
        Ok(())
    }

    async fn read(&self, pool: &ConnectionPool, user: u32, section: Option<u32>) -> Result<CellReading> {
        let shelf = self.shop.shelf(user, section);
        Ok(pool.read_cell(&self.operator, shelf.cell, &shelf.keys()).await?)
    }
}
