//! `tess reshare`: one member's part in the ceremony for its subnet's next epoch.

use std::path::PathBuf;
use std::pin::pin;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use futures_util::StreamExt;
use serde_json::json;
use tess_ceremony::{Keys, ReshareOrder};
use tess_client::{Client, ConnectionPool, Options, Page};
use tess_node::{Config, DataFolder, IdentityFile, KeyFolder};
use tess_protocol::epoch::{Change, EpochConfig, Membership, PendingChange};
use tess_protocol::keys::KeyRange;
use tess_protocol::{SubnetId, decode};
use tess_session::secrets;

use crate::Globals;
use crate::commands::ceremony::Meeting;
use crate::output::Exit;

#[derive(clap::Args)]
#[group(id = "reshare")]
pub(crate) struct Args {
    /// This node's settings. The node may be running
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Where to write the public result [default: resharing-ORDER.json, beside the settings]
    #[arg(long, short, value_name = "FILE")]
    out: Option<PathBuf>,
    /// How far above its peer port each member listens for the ceremony. All must give the same
    #[arg(long, default_value_t = 10_000, value_name = "N", allow_negative_numbers = true)]
    port_offset: i32,
    #[command(flatten)]
    meeting: Meeting,
}

pub(crate) async fn run(args: Args, globals: &Globals) -> Result<Exit> {
    let (config, output) = (Config::read(&args.config)?, globals.output());
    let folder = KeyFolder::new(&config);
    let identity = config.identity.exists().then(|| folder.identity_file()).transpose()?;
    let keys = match &identity {
        Some(IdentityFile { voting, link, .. }) => Keys { voting: voting.clone(), link: link.clone() },
        None => secrets::read(&config.identity.with_file_name(secrets::KEYS)).with_context(|| {
            format!(
                "there is no {}, so this is a newcomer, which runs `tess keygen` first",
                config.identity.display()
            )
        })?,
    };
    let file = tess_server::process::read_network(&config.network)?;
    let network = folder.present(&file)?;
    let options = Options { timeout: Duration::from_secs(globals.timeout.into()), ..Options::default() };
    let pool = ConnectionPool::new(network.into(), options)?;
    let order = find_order(&pool, &keys, identity.as_ref()).await?;

    let mut founded = folder.founded(&file)?;
    for (id, subnet) in pool.network().subnet_ids().zip(&pool.network().subnets).skip(founded.subnets.len()) {
        founded.add_subnet(id, Membership::of(subnet));
    }
    let (roster, ReshareOrder { subnet, epoch, .. }) =
        (order.roster_with(&founded, args.port_offset)?, &order);
    let me = roster.find(&keys).context("the order does not name this node")?;
    let newcomers = order.present.seats_replaced_by(&order.members);
    let share = match newcomers.contains(me.index) {
        true => None,
        false => Some(folder.identity_in(&order.present)?.map(|it| it.certifying).with_context(|| {
            format!(
                "this node has no share of epoch {}. Put back the copy of its key folder, or have the governors replace it",
                order.present.epoch
            )
        })?),
    };
    // A container's volume has other paths on its host. The new shares would be saved where the node never looks.
    ensure!(
        share.is_none() || !folder.shares()?.is_empty() || DataFolder::exists(&config.data)?,
        "nothing was changed: {} is no node's data folder, so the node may not see this key folder either. Run this where the node \
         runs, with its volumes",
        config.data.display()
    );
    let file = args.out.unwrap_or_else(|| args.config.with_file_name(format!("resharing-{epoch}.json")));
    tempfile::tempfile_in(std::path::absolute(&file)?.with_file_name(".")).with_context(|| {
        format!("nothing was changed: {} cannot be written. Name another file with --out", file.display())
    })?;
    output.remark(format!("Subnet {subnet} has certified order {epoch}, for new shares of its key."));
    for (seat, new) in newcomers.iter().map(|seat| (seat, &order.members[usize::from(seat.0)])) {
        output.remark(format!("Seat {seat} goes to {:?}, whose voting key is {}.", new.name, new.voting));
    }
    if identity.is_none() {
        let Keys { voting, link } = keys.clone();
        let new =
            IdentityFile { network: order.network, node: me, voting, link, beacon: None, certifying: None };
        secrets::create(&config.identity, &new)?;
    } else if identity.is_some_and(|it| it.node != me) && newcomers.contains(me.index) {
        folder.renumber(me)?;
    }
    folder.keep_added_subnets(pool.network())?;

    let result = args.meeting.attend(&roster, &keys, output, async |rounds| {
        let shares = order.reshare(rounds, share).await?;
        // Our signature tells the others that they can count on our shares.
        folder.save_shares(&shares)?;
        Ok(order.sign_off(rounds, &keys, shares.membership).await?)
    });
    let result = result.await?;
    secrets::write_durably(
        &std::path::absolute(&file)?,
        secrets::PUBLIC,
        &(serde_json::to_string_pretty(&result)? + "\n"),
    )?;
    if let Err(error) = folder.take_over_founding_shares(&order.present) {
        output.remark(format!(
            "warning: {error:#}. After the handover, see OldSharesKept in docs/operate/alerts.md"
        ));
    }
    output.result(
        json!({ "node": me.to_string(), "epoch": epoch, "file": file, "fingerprint": result.fingerprint() }),
        format!(
            "Every next member has its shares, and has signed {0}, which is public.\nKeep a copy of this node's key folder somewhere safe. \
             Nothing changes until a governor runs `tess govern activate {0}`.",
            file.display()
        ),
    );
    Ok(Exit::Done)
}

/// A newcomer's keys do not say which subnet it joins, so it asks all.
async fn find_order(
    pool: &ConnectionPool,
    keys: &Keys,
    identity: Option<&IdentityFile>,
) -> Result<ReshareOrder> {
    if let Some(identity) = identity {
        return read_order(pool, identity.node.subnet, keys).await;
    }
    let (mut answers, mut errors) =
        (pin!(pool.on_every_subnet(|subnet| read_order(pool, subnet, keys))), Vec::new());
    while let Some((_, answer)) = answers.next().await {
        match answer {
            Ok(order) => return Ok(order),
            Err(error) => errors.push(error),
        }
    }
    // A silent subnet may have the order, so its error comes before the others' "no order".
    Err(errors
        .into_iter()
        .max_by_key(anyhow::Error::is::<tess_client::Error>)
        .context("there is no subnet")?)
}

async fn read_order(pool: &ConnectionPool, subnet: SubnetId, keys: &Keys) -> Result<ReshareOrder> {
    let (network, reader) = (pool.network(), Client::new(keys.link.clone()));
    reader.see(subnet, pool.newest_certificate(subnet).await?.header.height);
    let ranges = [PendingChange::KEY, EpochConfig::KEY].map(|key| KeyRange::only(key.to_vec()));
    let pages = pool.read(Some(&reader), subnet, ranges.into()).await?.pages;
    let row = |page: &Page| page.entries.first().map(|(_, value)| value.clone());

    let known = network.subnet(subnet).context("the network file lacks that subnet")?;
    let present = match row(&pages[1]) {
        Some(row) => decode::<EpochConfig>(&row)?.subnet(known),
        None => known.clone(),
    };
    match row(&pages[0]).map(|row| decode(&row)).transpose()? {
        Some(PendingChange { epoch, change: Change::Roster(members) })
            if present.epoch >= known.epoch && members.iter().any(|it| it.voting == keys.voting.public()) =>
        {
            Ok(ReshareOrder { network: network.id, subnet, present, epoch, members })
        }
        _ => Err(anyhow!(
            "no order that names this node as a next member is waiting. The governors give one with `tess govern propose members`"
        )),
    }
}
