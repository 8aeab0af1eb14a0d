//! Strangers open and close lots in a bare auction house, whose owner's key is used only to set it up.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::try_join_all;
use lot::Bid;
use lots::Refusal;
use serde_json::json;
use tess_client::{Client, ConnectionPool, Manager, Options};
use tess_cluster::{Binary, Cluster};
use tess_crypto::{Hash, SecretKey};
use tess_protocol::catalog::{self, Created, FIRST_MEMBER_NUMBER, Family};
use tess_protocol::keys::{self, KeyRange};
use tess_protocol::manager::{Create, Quotas, SetFamily, Tenant};
use tess_protocol::{CellId, SubnetId, TenantId, Verdict, decode, encode};
use tokio::time::sleep;

use crate::nodes::{TIMEOUT, kill_in_turn_until};
use crate::player::Player;
use crate::{Drill, Figures};

const TENANT: TenantId = TenantId(1);
const FAMILY: &str = "lot";
/// One lot in so many is sent a bid that was signed while it was open, after it has closed.
const LATE_BID_EVERY: usize = 10;

enum Scenario {
    Churn,
    Browsers,
    Rates,
}

const SCENARIOS: [(&str, Scenario); 3] =
    [("churn", Scenario::Churn), ("rates", Scenario::Rates), ("browsers", Scenario::Browsers)];

pub(crate) fn run(drill: &Drill) -> Result<Figures> {
    let runtime = tokio::runtime::Builder::new_multi_thread().enable_all().build()?;
    let mut figures = drill.figures();
    // The tests in Rust have no browser, so a short run uses one only if it is asked to.
    let scenarios = if drill.choices.scenarios.is_empty() {
        drill.pick(&SCENARIOS[..], &SCENARIOS[..2])
    } else {
        &SCENARIOS
    };
    for (name, scenario) in drill.chosen(scenarios)? {
        let act = drill.act(name);
        match scenario {
            Scenario::Churn => figures.include(name, runtime.block_on(churn(&act))?),
            Scenario::Browsers => figures.include(name, runtime.block_on(browsers(&act))?),
            Scenario::Rates => figures.append(runtime.block_on(rates(&act))?),
        }
    }
    Ok(figures)
}

fn user(role: &str, number: usize) -> Client {
    Client::newcomer(SecretKey::from_seed(Hash::of(&encode(&(role, number as u64))).0))
}

fn build(cell: &str) -> Result<Vec<u8>> {
    tess_build::build_cell_once(format!("{}/../cells/{cell}", env!("CARGO_MANIFEST_DIR")))
}

struct House {
    cluster: Cluster,
    pool: ConnectionPool,
    cell: CellId,
}

impl House {
    async fn found(drill: &Drill, subnets: u16, cells: u32) -> Result<Self> {
        let (house, lot) = (build("lots")?, build("lot")?);
        let (nodes, rtt) = (drill.pick(13, 4), Duration::from_millis(drill.pick(30, 0)));
        let options = tess_cluster::Options {
            subnets,
            nodes,
            rtt,
            ..tess_cluster::Options::new(Binary::Tess.build()?)
        };
        let cluster = Cluster::create(&drill.out, options)?;
        cluster.wait_ready(TIMEOUT, |_, _| {})?;
        let pool = ConnectionPool::new(
            cluster.network().clone(),
            Options { timeout: TIMEOUT, ..Options::default() },
        )?;

        let (operator, owner) = (Client::new(cluster.folder().operator()?), user("owner", 0));
        let (cell, subnets) = (
            CellId { subnet: SubnetId(0), tenant: TENANT, number: 1 },
            Vec::from_iter(pool.network().subnet_ids()),
        );
        for subnet in &subnets {
            let quotas = Quotas { cells, ..Quotas::default() };
            let tenant = Tenant { name: "auctions".into(), owner: owner.public(), quotas };
            pool.manager(&operator, *subnet, TenantId::OPERATOR).admit(TENANT, tenant).await?;
            let manager = pool.manager(&owner, *subnet, TENANT);
            let family = Family {
                subnets: subnets.clone(),
                module: manager.deploy(&lot).await?,
                creators: vec![cell],
                earlier: Vec::new(),
            };
            manager.set_family(&SetFamily { name: FAMILY.into(), family: Some(family) }).await?;
        }
        let manager = pool.manager(&owner, cell.subnet, TENANT);
        let module = manager.deploy(&house).await?;
        manager.create(&Create { number: cell.number, name: None, module, args: Vec::new() }).await?;
        Ok(Self { cluster, pool, cell })
    }

    fn manager(&self, subnet: SubnetId) -> Manager {
        let reader = user("reader", 0);
        reader.see(subnet, self.pool.verifier().newest(subnet));
        self.pool.manager(&reader, subnet, TENANT)
    }

    async fn open(&self, seller: &Client, name: &str) -> Result<Result<Created, Refusal>> {
        match self.pool.call(seller, self.cell, "open", &encode(&name)).await?.verdict {
            Verdict::Replied(lot) => Ok(Ok(decode(&lot)?)),
            Verdict::Refused(refusal) => Ok(Err(decode(&refusal)?)),
            other => bail!("opening lot {name} ended as {other:?}"),
        }
    }

    /// Returns the winning amount.
    async fn close(&self, seller: &Client, lot: CellId) -> Result<Option<u64>> {
        match self.pool.call(seller, lot, "close", &[]).await?.verdict {
            Verdict::Replied(best) => Ok(decode::<Option<Bid>>(&best)?.map(|best| best.amount)),
            other => bail!("closing lot {lot} ended as {other:?}"),
        }
    }

    /// Waits until no subnet has a row of any lot: no store, nonce, name or entry in the catalog.
    async fn wait_until_empty(&self) -> Result<()> {
        let began = Instant::now();
        for subnet in self.pool.network().subnet_ids() {
            let [first, last] =
                [FIRST_MEMBER_NUMBER, u32::MAX].map(|number| CellId { number, subnet, ..self.cell });
            let mut ranges = vec![
                KeyRange::new(keys::cell(first).into(), keys::cell(last).into()),
                KeyRange::new(catalog::CellEntry::key(first), catalog::CellEntry::key(last)),
                KeyRange::under(catalog::Member::prefix(TENANT, FAMILY)),
                KeyRange::under(catalog::deletions()),
            ];
            ranges.iter_mut().for_each(|range| range.limit.entries = 1);
            let reader = user("reader", 0);
            reader.see(subnet, self.pool.verifier().newest(subnet));
            while self
                .pool
                .read(Some(&reader), subnet, ranges.clone())
                .await?
                .pages
                .iter()
                .any(|it| !it.entries.is_empty())
            {
                ensure!(began.elapsed() < TIMEOUT, "subnet {subnet} still has rows of deleted lots");
                sleep(Duration::from_millis(20)).await;
            }
        }
        Ok(())
    }

    fn unplanned_exits(&self) -> Vec<String> {
        self.cluster.unexpected_exits().iter().map(ToString::to_string).collect()
    }
}

/// What the sellers have been told.
#[derive(Default)]
struct Tally {
    /// By name, from when a lot's opening is confirmed until its closing is sent.
    open: BTreeMap<String, CellId>,
    all: BTreeSet<CellId>,
    taken: usize,
    full: usize,
    wrong: Vec<String>,
}

/// More sellers than the quotas have room for race for few names, on two subnets, while nodes are killed.
async fn churn(drill: &Drill) -> Result<Figures> {
    let (lots, quota, sellers): (usize, usize, usize) = drill.pick((10_000, 100, 400), (200, 10, 60));
    let house = House::found(drill, 2, quota as u32).await?;
    let (tally, began) = (RefCell::new(Tally::default()), Instant::now());
    let is_over = || tally.borrow().all.len() >= lots;
    let sell = async |index: usize| {
        let (seller, bidder, mut names) =
            (user("seller", index), user("bidder", index), fastrand::Rng::with_seed(index as u64));
        while !is_over() {
            let name = names.usize(..2 * sellers).to_string();
            match house.open(&seller, &name).await? {
                Ok(lot) => sell_one(&house, &tally, [&seller, &bidder], &name, lot).await?,
                Err(Refusal::Taken(_)) => tally.borrow_mut().taken += 1,
                Err(Refusal::Full) => tally.borrow_mut().full += 1,
                Err(Refusal::NotOpened(why)) => bail!("lot {name} was not opened: {why:?}"),
            }
        }
        Ok(())
    };
    let (_, killed) =
        tokio::try_join!(try_join_all((0..sellers).map(sell)), kill_in_turn_until(&house.cluster, is_over))?;
    let seconds = began.elapsed().as_secs_f64();
    house.wait_until_empty().await?;

    let (Tally { all, taken, full, wrong, .. }, mut figures) = (tally.take(), drill.figures());
    figures.add("lots opened and closed", all.len() as f64, "").at_least(lots as f64);
    figures.add("time", seconds, "s");
    figures.add("nodes killed", killed as f64, "").at_least(1.0);
    figures.add("told that the name was taken", taken as f64, "").at_least(1.0);
    figures.add("told that the quota was full", full as f64, "").at_least(1.0);
    figures.none_of("wrong answers", wrong);
    figures.none_of("unplanned exits", house.unplanned_exits());
    Ok(figures)
}

async fn sell_one(
    house: &House,
    tally: &RefCell<Tally>,
    [seller, bidder]: [&Client; 2],
    name: &str,
    Created { cell: lot, height, .. }: Created,
) -> Result<()> {
    let (pool, network) = (&house.pool, house.pool.network().id);
    let expect = |holds: bool, what: &str| {
        tally.borrow_mut().wrong.extend((!holds).then(|| format!("lot {lot}: {what}")))
    };
    let (rival, is_unused, amount) = {
        let mut tally = tally.borrow_mut();
        (tally.open.insert(name.into(), lot), tally.all.insert(lot), tally.all.len())
    };
    expect(rival.is_none(), "another cell had its name");
    expect(is_unused, "its number was used before");

    bidder.see(lot.subnet, height);
    let args = encode(&(amount as u64));
    let (found, bid) =
        tokio::try_join!(pool.named(bidder, TENANT, FAMILY, name), pool.call(bidder, lot, "bid", &args))?;
    expect(found == Some(lot), "its name stood for another cell, or none");
    expect(bid.verdict == Verdict::Replied(Vec::new()), "it refused the first bid");

    tally.borrow_mut().open.remove(name);
    expect(house.close(seller, lot).await? == Some(amount as u64), "another bid won");
    if amount.is_multiple_of(LATE_BID_EVERY) {
        // Its nonce is 0, as the first call of this key to a successor would be.
        let late = user("late", amount);
        let outcome = pool.send(&late, late.sign(network, lot, "bid", &encode(&u64::MAX))?).await;
        expect(
            outcome.is_err_and(|error| error.rejection().is_some()),
            "a bid was not turned away after it closed",
        );
    }
    Ok(())
}

/// As [`churn`], but the sellers are pages in Chromium. They stop at the first wrong answer.
async fn browsers(drill: &Drill) -> Result<Figures> {
    let (lots, quota, sellers): (u32, u32, u32) = drill.pick((10_000, 100, 320), (60, 4, 16));
    let house = House::found(drill, 2, quota).await?;
    let modules = [hex::encode(build("lots")?), hex::encode(build("lot")?)];
    let mut command = Command::new("node");
    command.current_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/../../sdk/typescript"));
    let mut player = Player::start(command.args(["--import", "tsx", "tests/lots/main.ts"]))?;
    player.wait_until_ready()?;
    let (network, began) = (&**house.cluster.network(), Instant::now());
    player.send(&json!({ "network": network, "modules": modules, "lots": lots, "sellers": sellers }))?;
    let playing = tokio::task::spawn_blocking(|| player.finish::<[f64; 3]>());
    let killed = kill_in_turn_until(&house.cluster, || playing.is_finished()).await?;
    let ([closed, taken, full], mut figures) = (playing.await??, drill.figures());
    figures.add("lots opened and closed", closed, "").at_least(lots.into());
    figures.add("time", began.elapsed().as_secs_f64(), "s");
    house.wait_until_empty().await?;

    figures.add("nodes killed", killed as f64, "").at_least(1.0);
    figures.add("told that the name was taken", taken, "").at_least(1.0);
    figures.add("told that the quota was full", full, "").at_least(1.0);
    figures.none_of("unplanned exits", house.unplanned_exits());
    Ok(figures)
}

/// How fast one house on one subnet opens, lists and closes lots, for a number of them and for ten times as many.
async fn rates(drill: &Drill) -> Result<Figures> {
    let (few, sellers): (usize, usize) = drill.pick((10_000, 5_000), (20, 10));
    let (house, mut figures) = (House::found(drill, 1, 10 * few as u32 + 1).await?, drill.figures());
    let sellers = Vec::from_iter((0..sellers).map(|index| user("seller", index)));
    for lots in [few, 10 * few] {
        let began = Cell::new(Instant::now());
        let per_s = || lots as f64 / began.replace(Instant::now()).elapsed().as_secs_f64();
        let open_some = async |(index, seller)| {
            let mut opened = Vec::new();
            for name in (index..lots).step_by(sellers.len()) {
                let lot = house.open(seller, &name.to_string()).await?.ok();
                opened.push(lot.with_context(|| format!("lot {name} was refused"))?.cell);
            }
            anyhow::Ok((seller, opened))
        };
        let opened = try_join_all(sellers.iter().enumerate().map(open_some)).await?;
        let added = figures.add(format!("{lots} lots: opened"), per_s(), "/s");
        if lots > few {
            added.in_full().at_least(10_000.0);
        }

        let listed = house.manager(house.cell.subnet).cells().await?.len();
        ensure!(listed == lots + 1, "{listed} cells are listed, beside {lots} lots and the house");
        figures.add(format!("{lots} lots: listed"), per_s(), "/s");

        let close_some = async |(seller, opened): (&Client, Vec<CellId>)| {
            for lot in opened {
                house.close(seller, lot).await?;
            }
            anyhow::Ok(())
        };
        try_join_all(opened.into_iter().map(close_some)).await?;
        figures.add(format!("{lots} lots: closed"), per_s(), "/s");
        house.wait_until_empty().await?;
        figures.add(
            format!("{lots} lots: all rows freed, after the last"),
            began.get().elapsed().as_secs_f64(),
            "s",
        );
    }
    figures.none_of("unplanned exits", house.unplanned_exits());
    Ok(figures)
}
