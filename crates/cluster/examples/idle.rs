//! What an idle network costs: `cargo run --release -p tess-cluster --example idle -- SUBNETS`.

use std::time::{Duration, Instant};
use std::{env, thread};

use anyhow::{Context, Result};
use tess_cluster::{Binary, Cluster, Options};

const WATCHED: Duration = Duration::from_secs(9);

fn main() -> Result<()> {
    let subnets = env::args().nth(1).context("how many subnets?")?.parse()?;
    let options =
        Options { subnets, nodes: 13, rtt: Duration::from_millis(30), ..Options::new(Binary::Tess.build()?) };
    let (dir, began) = (tempfile::tempdir()?, Instant::now());
    let cluster = Cluster::create(&dir, options)?;
    cluster.wait_ready(Duration::from_secs(120), |_, _| ())?;
    let (ready, before) = (began.elapsed(), cluster.usage());
    thread::sleep(WATCHED);
    let after = cluster.usage();

    let cpu: Duration = after.iter().zip(&before).map(|(after, before)| after.cpu - before.cpu).sum();
    let startup: Duration = before.iter().map(|usage| usage.cpu).sum();
    let rss_mib = after.iter().map(|usage| usage.rss_bytes).max().unwrap_or(0) as f64 / f64::from(1 << 20);
    println!("{} nodes were serving after {ready:.1?}, and {startup:.1?} of CPU", after.len());
    println!("idle, they use {:.2} cores, and the largest {rss_mib:.1} MiB", cpu.div_duration_f64(WATCHED));
    Ok(())
}
