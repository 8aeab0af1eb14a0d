//! An open shop: a small festival on a real network, with a crowd of simulated buyers and room for people.

mod crowd;
mod guests;
mod orders;
mod site;

use std::io::{IsTerminal, stdin};
use std::net::Ipv4Addr;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use crowd::Crowd;
use guests::Guests;
use site::Site;
use tess_client::{ConnectionPool, Keyring};
use tess_cluster::{Binary, Cluster, Gateway};
use tokio::net::TcpListener;

use crate::progress::Progress;
use crate::shop::Shop;
use crate::trace::World;

/// Users with no account yet, set aside for people who come to the storefront.
const GUESTS: u32 = 10_000;
/// As many as a browser compares when it doubts one.
const GATEWAYS: u8 = 3;
const USUAL_PORT: u16 = 8140;
const UNATTENDED_SECONDS: u64 = 15;
const READY_WITHIN: Duration = Duration::from_secs(240);

#[derive(Clone, Debug, Default, clap::Args)]
pub struct OpenShop {
    /// How many subnets there are [default: 2]
    #[arg(long)]
    subnets: Option<u16>,
    /// In each subnet [default: 13, or 4 on a small machine]
    #[arg(long)]
    nodes: Option<u8>,
    /// How many simulated buyers keep coming [default: 150]
    #[arg(long)]
    crowd: Option<u32>,
    /// Closes after this long [default: when told to; after 15 s if there is no terminal]
    #[arg(long)]
    seconds: Option<u64>,
}

impl OpenShop {
    /// The network lives in `out/shop-nodes` until the shop closes.
    pub fn run(&self, out: &Path, progress: Progress) -> Result<()> {
        let (world, dir) = (self.world()?, out.join("shop-nodes"));
        world.validate()?;
        if dir.exists() {
            std::fs::remove_dir_all(&dir).with_context(|| format!("could not clear {}", dir.display()))?;
        }
        progress.show("opening the shop");
        let binary = Binary::Tess.build()?;
        let mut options = tess_cluster::Options { gateways: GATEWAYS, ..tess_cluster::Options::new(&binary) };
        (options.subnets, options.nodes) = (world.subnets, world.nodes);
        options.rtt = Duration::from_millis(world.rtt_ms);
        let cluster = Cluster::create(&dir, options)?;
        cluster.wait_ready(READY_WITHIN, |_, _| {})?;
        let gateways = Gateway::start_listed(&binary, cluster.folder(), READY_WITHIN)?;
        let shop = Shop::new(cluster.folder(), world)?.with_room_for(GUESTS);
        shop.lay_out(progress)?;
        progress.clear();

        crate::runtime()?.block_on(self.trade(Arc::new(shop), &cluster))?;
        drop(gateways);
        cluster.stop();
        Ok(std::fs::remove_dir_all(&dir)?)
    }

    fn world(&self) -> Result<World> {
        let usual_nodes = if std::thread::available_parallelism()?.get() >= 8 { 13 } else { 4 };
        Ok(World {
            subnets: self.subnets.unwrap_or(2),
            nodes: self.nodes.unwrap_or(usual_nodes),
            users: 2_000,
            wallets: 16,
            sections: 8,
            rows: 16,
            letters: 14,
            cell_kib: 0,
            ..World::LAUNCH
        })
    }

    async fn trade(&self, shop: Arc<Shop>, cluster: &Cluster) -> Result<()> {
        let pool = ConnectionPool::sharing(shop.verifier.clone(), tess_client::Options::default());
        let listener = match TcpListener::bind((Ipv4Addr::LOCALHOST, USUAL_PORT)).await {
            Ok(listener) => listener,
            Err(_) => TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await?,
        };
        // Browsers make no passkey for a site that has only an address.
        let origin = format!("http://localhost:{}", listener.local_addr()?.port());
        let keyring =
            Keyring::at(cluster.folder().network_file().with_file_name("sealing"), crate::shop::TENANT);
        let guests = Arc::new(Guests::expect(shop.clone(), pool.clone(), &origin, keyring).await?);
        let link = guests.invite().await?;
        println!("\nThe shop is open.\n\n  storefront  {link}\n  console     {origin}/console/\n");
        println!("{}\n", orders::HELP);

        let site = Site::new(shop.clone(), guests.clone(), &cluster.folder().network_file())?;
        let crowd = Crowd::gather(shop, pool, self.crowd.unwrap_or(150));
        let seconds = self.seconds.or((!stdin().is_terminal()).then_some(UNATTENDED_SECONDS));
        tokio::select! {
            failed = site.serve(listener) => failed?,
            () = crowd.narrate(cluster) => {}
            () = orders::obey(cluster, &guests) => {}
            () = tokio::time::sleep(seconds.map_or(Duration::MAX, Duration::from_secs)) => {}
        }
        println!("The shop is closed.");
        Ok(())
    }
}
