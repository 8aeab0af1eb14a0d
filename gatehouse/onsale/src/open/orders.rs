//! What a person at the terminal can do to the nodes and the shop.

use std::io::{IsTerminal, stdin};

use anyhow::{Context, Result, bail, ensure};
use tess_cluster::{Cluster, Fault};
use tess_protocol::{NodeIndex, SubnetId};
use tokio::sync::mpsc;

use super::guests::Guests;

pub(super) const HELP: &str = "Type `kill 0 3` to kill node 3 of subnet 0, or `kill 0 1 2 3 4` to kill four of them.\n\
    `start`, `pause`, `resume` and `wipe` take the same numbers. `invite` prints a link for another visitor, and `quit` closes the shop.";

/// Returns when told to quit.
pub(super) async fn obey(cluster: &Cluster, guests: &Guests) {
    let (typed, mut lines) = mpsc::channel(1);
    // A thread of its own, since a read of standard input cannot be cancelled.
    std::thread::spawn(move || {
        stdin().lines().map_while(Result::ok).try_for_each(|line| typed.blocking_send(line))
    });
    while let Some(line) = lines.recv().await {
        match line.split_whitespace().collect::<Vec<_>>()[..] {
            [] => {}
            ["quit"] => return,
            ["invite"] => match guests.invite().await {
                Ok(link) => println!("invited: {link}"),
                Err(error) => println!("error: {error:#}"),
            },
            [verb, ref numbers @ ..] => match strike(cluster, verb, numbers) {
                Ok(()) => println!("done: {line}"),
                Err(error) => println!("error: {error:#}\n{HELP}"),
            },
        }
    }
    // At a terminal that was Ctrl-D. Otherwise there was never anyone to listen to.
    if !stdin().is_terminal() {
        std::future::pending().await
    }
}

fn strike(cluster: &Cluster, verb: &str, numbers: &[&str]) -> Result<()> {
    let fault = match verb {
        "kill" => Fault::Kill,
        "start" => Fault::Start,
        "pause" => Fault::Pause,
        "resume" => Fault::Resume,
        "wipe" => Fault::Wipe,
        _ => bail!("`{verb}` is not an order"),
    };
    let [subnet, nodes @ ..] = numbers else { bail!("name a subnet") };
    ensure!(!nodes.is_empty(), "name some nodes");
    let subnet: u16 = subnet.parse().context("a subnet is a number")?;
    let members =
        &cluster.network().subnets.get(usize::from(subnet)).context("there is no such subnet")?.members;
    let index = |word: &&str| {
        let index = word.parse().ok().filter(|index| usize::from(*index) < members.len());
        index.map(NodeIndex).with_context(|| format!("there is no node {word}"))
    };
    cluster.apply(SubnetId(subnet), nodes.iter().map(index).collect::<Result<_>>()?, fault)?;
    cluster.settle();
    Ok(())
}
