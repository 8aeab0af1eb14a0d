use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde_json::json;
use tess_ceremony::{Charter, Keys, Mesh, Patience, Roster, Rounds, generate, sign_off};
use tess_net::Listener;
use tess_node::FoundingPermit;

use crate::output::{Exit, count};
use crate::{Globals, secrets};

/// A round takes well under a second. This leaves room for a machine that holds a hundred participants.
const ROUND: Duration = Duration::from_secs(30);

#[derive(clap::Args)]
#[group(id = "ceremony")]
pub(crate) struct Args {
    /// What `tess keygen --operator` printed, and then what `tess keygen` printed for each node
    roster: PathBuf,
    /// Where to listen, if not at this node's peer address in the roster
    #[arg(long, value_name = "HOST:PORT")]
    listen: Option<String>,
    /// How long to wait for all the others to start
    #[arg(long, default_value_t = 600, value_name = "SECONDS")]
    wait: u32,
}

pub(crate) async fn run(args: Args, globals: &Globals) -> Result<Exit> {
    let (dir, output) = (globals.dir()?, globals.output());
    let (identity_file, network_file) = (dir.join(secrets::IDENTITY), dir.join("network.json"));
    ensure!(
        !identity_file.exists(),
        "{} holds the shares of an earlier ceremony. If anyone finished that one, copy their network.json; \
         if nobody did, delete the file",
        identity_file.display()
    );
    let keys: Keys = secrets::read(&dir.join(secrets::KEYS)).context("run `tess keygen` first")?;
    let read = || Roster::parse(&tess_node::read_text(&args.roster)?);
    let roster = read().with_context(|| format!("cannot use the roster {}", args.roster.display()))?;
    let me = roster.find(&keys).context("the roster lacks this node; add what `tess keygen` prints")?;
    let address = args.listen.as_ref().or(roster.entry(me).map(|entry| &entry.peer)).context("no address")?;
    let port = Listener::bind(address).await;
    let port =
        port.with_context(|| format!("cannot listen on {address}; --listen chooses another address"))?;

    let others = count(roster.entries().count() - 1, "other");
    output.remark(format!("This is node {me} of roster {}. Waiting for {others}.", roster.fingerprint()));
    tess_node::raise_open_files();
    let mut mesh = Mesh::open(&roster, &keys, port)?;
    let patience = Patience { roll_call: Duration::from_secs(args.wait.into()), round: ROUND };
    let charter: Result<Charter> = async {
        let mut rounds = Rounds::new(&roster, me, &mut mesh, patience);
        let (identity, network) = generate(&mut rounds, &keys).await?;
        let permit = serde_json::to_string(&FoundingPermit::issue(&identity))? + "\n";
        secrets::write_durably(&dir.join(FoundingPermit::FILE), secrets::PUBLIC, &permit)?;
        // Our signature tells the others that they can count on our shares.
        secrets::create(&identity_file, &identity)?;
        Ok(sign_off(&mut rounds, &identity, network).await?)
    }
    .await;
    mesh.close().await;

    let charter = charter?;
    let text = serde_json::to_string_pretty(&charter)? + "\n";
    secrets::write_durably(&network_file, secrets::PUBLIC, &text)?;
    let (id, fingerprint) = (charter.network.id, charter.fingerprint());
    output.result(
        json!({ "node": me.to_string(), "network": id, "fingerprint": fingerprint }),
        format!(
            "Every node has signed {}, whose fingerprint is {fingerprint}.\nThe secrets of node {me} are in {}. \
             They cannot be made again: keep a copy somewhere safe.\nStart the node within a week, with {} beside them.",
            network_file.display(),
            identity_file.display(),
            FoundingPermit::FILE
        ),
    );
    Ok(Exit::Done)
}
