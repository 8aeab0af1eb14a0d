//! Buyers who never stop coming, and never buy the last seats.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use fastrand::Rng;
use parking_lot::Mutex;
use tess_client::ConnectionPool;
use tess_cluster::Cluster;
use tess_protocol::Verdict;
use tokio::time::sleep;

use crate::record::Taken;
use crate::shop::{Request, Shop, claims};
use crate::trace::{Op, Seat};

/// As a section nears this share sold, ever more buyers think better of it, so that some seats are left for people.
const SOLD_SHARE_MAX: f64 = 0.5;
const BUYING_CHANCE: f64 = 0.3;
const NARRATE_EVERY: Duration = Duration::from_secs(5);

pub(super) struct Crowd {
    shop: Arc<Shop>,
    pool: ConnectionPool,
    /// Of the calls answered since the last line of narration.
    waits: Mutex<Vec<Duration>>,
}

impl Crowd {
    /// They shop until the runtime ends.
    pub(super) fn gather(shop: Arc<Shop>, pool: ConnectionPool, buyers: u32) -> Arc<Self> {
        let crowd = Arc::new(Self { shop, pool, waits: Mutex::default() });
        for _ in 0..buyers {
            let (crowd, mut rng) = (crowd.clone(), Rng::new());
            tokio::spawn(async move {
                loop {
                    sleep(Duration::from_millis(rng.u64(..3_000))).await;
                    // Without a quorum a visit times out. The narration shows that, and the next buyer tries.
                    let _ = crowd.visit(&mut rng).await;
                }
            });
        }
        crowd
    }

    /// Says how the sale is going, for ever.
    pub(super) async fn narrate(&self, cluster: &Cluster) {
        loop {
            sleep(NARRATE_EVERY).await;
            let mut waits = std::mem::take(&mut *self.waits.lock());
            waits.sort_unstable();
            let (up, all) = (cluster.running().len(), cluster.network().nodes().count());
            let waited = waits.last().map(|longest| {
                format!(
                    "; median wait {} ms, longest {} ms",
                    waits[waits.len() / 2].as_millis(),
                    longest.as_millis()
                )
            });
            println!(
                "{up} of {all} nodes run; {} calls saved in 5 s{}",
                waits.len(),
                waited.unwrap_or_default()
            );
        }
    }

    async fn visit(&self, rng: &mut Rng) -> Result<()> {
        let world = &self.shop.world;
        let (user, section) = (rng.u32(..world.users), rng.u32(..world.sections));
        let shelf = self.shop.shelf(user, Some(section));
        let chart = self.pool.read_cell(self.shop.user(user), shelf.cell, &shelf.keys()).await?;
        let (mut free, mut sold) = (vec![true; world.seats() as usize], 0);
        claims(&chart, |seats, taken| {
            sold += if matches!(taken, Taken::Sold { .. }) { seats.len() } else { 0 };
            seats.for_each(|seat| free[seat as usize] = false);
        })?;

        let first = rng.u32(..world.seats());
        let row_end = first - first % world.letters + world.letters;
        let party = (first..row_end).take(rng.usize(1..=4));
        let seats: Vec<Seat> = party.take_while(|seat| free[*seat as usize]).collect();
        if seats.is_empty() || !self.call(user, Op::Hold { section, seats: seats.clone() }).await? {
            return Ok(());
        }
        sleep(Duration::from_millis(rng.u64(1_000..5_000))).await;
        let room = 1.0 - sold as f64 / f64::from(world.seats()) / SOLD_SHARE_MAX;
        let buys = rng.f64() < BUYING_CHANCE * room;
        if !(buys && self.call(user, Op::Buy { section, seats: seats.clone() }).await?) {
            self.call(user, Op::Release { section, seats }).await?;
        }
        Ok(())
    }

    /// Whether the cell said yes.
    async fn call(&self, user: u32, op: Op) -> Result<bool> {
        let (Request { cell, method, args }, started) = (self.shop.request(user, &op), Instant::now());
        let receipt = self.pool.call(self.shop.user(user), cell, method, &args).await?;
        self.waits.lock().push(started.elapsed());
        Ok(matches!(receipt.verdict, Verdict::Replied(_)))
    }
}
