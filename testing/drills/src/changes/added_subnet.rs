//! New operators found a subnet, the governors add it, and tickets are bought on it.

use std::fs::{self, File};
use std::io::Write;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use futures_util::future::try_join_all;
use gatehouse_onsale::shop::{self, Request, Shop};
use gatehouse_onsale::trace::{Op, World};
use gatehouse_onsale::{Progress, Stage};
use serde_json::json;
use tess_client::ConnectionPool;
use tess_cluster::{Binary, Folder, private_host};
use tess_protocol::epoch::Resharing;
use tess_protocol::{Epoch, Network};

use super::governors::order;
use super::{WAIT_MS_MAX, all_at_once, tess_in};
use crate::Figures;

const BUYERS: u32 = 90;

/// Dropping it stops the nodes.
pub(super) struct AddedSubnet {
    founding: Resharing,
    nodes: Vec<Child>,
}

impl AddedSubnet {
    /// Follows "Add a subnet" in docs/operate/founding.md.
    pub(super) fn found(stage: &Stage, signers: &[&str]) -> Result<Self> {
        let (folder, World { subnets, nodes, rtt_ms, .. }, host) =
            (stage.cluster.folder(), stage.shop.world, private_host()?);
        let homes = Vec::from_iter((0..nodes).map(|number| folder.path().join(format!("added-{number}"))));
        let mut roster = String::new();
        for (home, port) in homes.iter().zip((7_100..).step_by(2)) {
            fs::create_dir(home)?;
            fs::copy(folder.network_file(), home.join("network.json"))?;
            fs::write(
                home.join("node.toml"),
                "network = 'network.json'\nidentity = 'identity.json'\ndata = 'data'\n",
            )?;
            let keygen = format!(
                "keygen --name=added-{port} --subnet={subnets} --peer={host}:{port} --api={host}:{}",
                port + 1
            );
            roster += &tess_in(home, keygen.split(' '))?;
        }
        fs::write(folder.path().join("roster.toml"), roster)?;
        all_at_once(&homes, |home| {
            tess_in(home, ["ceremony", "../roster.toml", "--add-subnet", "--wait=60"])
        })?;

        let mut added = Self {
            founding: serde_json::from_slice(&fs::read(homes[0].join("subnet.json"))?)?,
            nodes: Vec::new(),
        };
        for home in &homes {
            added.nodes.push(start_node(home, rtt_ms)?);
        }
        order(folder, signers, &["subnet", "added-0/subnet.json"])?;
        Ok(added)
    }

    /// Opens a second shop on all subnets, whose buyers start from the founding file. There are buys for every pair of a wallet's
    /// subnet and a section's.
    pub(super) fn buy(&self, stage: &Stage, figures: &mut Figures) -> Result<()> {
        let shop = self.open_shop(stage)?;
        let World { sections, wallets, balance, price, .. } = shop.world;
        let waits_ms =
            tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
                let pool = ConnectionPool::new(stage.cluster.network().clone(), Default::default())?;
                try_join_all((0..BUYERS).map(async |user| {
                    let (section, seat, began) = (user / wallets % sections, user, Instant::now());
                    let Request { cell, method, args } =
                        shop.request(user, &Op::Buy { section, seats: vec![seat] });
                    pool.call(shop.user(user), cell, method, &args).await?;
                    let (wait, shelf) = (began.elapsed(), shop.shelf(user, None));
                    let reading = pool.read_cell(shop.user(user), shelf.cell, &shelf.keys()).await?;
                    let account = shop::account(reading.get(&shelf.prefix).context("an account is gone")?)?;
                    ensure!(
                        account.tickets == [(section, seat)]
                            && account.balance == u128::from(balance - price),
                        "user {user} has {account:?}"
                    );
                    Ok(wait.as_secs_f64() * 1e3)
                }))
                .await
            })?;
        figures
            .add(
                "longest buy in a shop that uses the added subnet",
                waits_ms.into_iter().fold(0.0, f64::max),
                "ms",
            )
            .in_full()
            .at_most(WAIT_MS_MAX);
        Ok(())
    }

    /// A shop is laid out on the subnets of its folder's network file, so it gets a folder that lists this one too.
    fn open_shop(&self, stage: &Stage) -> Result<Shop> {
        let (folder, mut network) = (stage.cluster.folder().path(), Network::clone(stage.cluster.network()));
        network.subnets.push(self.founding.membership.clone().in_epoch(Epoch::FIRST));
        let home = folder.join("second-shop");
        fs::create_dir(&home)?;
        fs::write(home.join("network.json"), serde_json::to_vec(&network)?)?;
        fs::copy(folder.join("operator.key"), home.join("operator.key"))?;

        let subnets = stage.shop.world.subnets + 1;
        let world = World {
            subnets,
            users: BUYERS,
            wallets: subnets.into(),
            sections: subnets.into(),
            cell_kib: 0,
            ..stage.shop.world
        };
        let shop = Shop::new(&Folder::open(home)?, world)?.beside_the_first();
        shop.lay_out(Progress::Hidden)?;
        shop.let_any_key_call()?;
        Ok(shop)
    }
}

fn start_node(home: &Path, rtt_ms: u64) -> Result<Child> {
    let log = File::create(home.join("node.log"))?;
    let mut command = Command::new(Binary::Tess.build()?);
    command.args(["node", "--supervised", "--config"]).arg(home.join("node.toml"));
    let mut node = command.stdin(Stdio::piped()).stdout(log.try_clone()?).stderr(log).spawn()?;
    writeln!(
        node.stdin.as_mut().expect("it was piped"),
        "{}",
        json!({ "conditions": { "rtt_us": rtt_ms * 1_000 } })
    )?;
    Ok(node)
}

impl Drop for AddedSubnet {
    fn drop(&mut self) {
        for node in &mut self.nodes {
            _ = node.kill().and_then(|()| node.wait());
        }
    }
}
