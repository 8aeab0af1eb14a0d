use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde_json::json;
use tess_ceremony::{
    Keys, Mesh, Patience, Roster, Rounds, generate, generate_subnet, sign_off, sign_off_subnet,
};
use tess_net::Listener;
use tess_node::{FoundingPermit, Places};
use tess_protocol::{Identity, Network};
use tess_session::default_dir::shown;
use tess_session::secrets;
use tess_session::text::count;

use crate::Globals;
use crate::output::{Exit, Output};
use crate::session::Session;

/// A round takes well under a second. This leaves room for a machine that holds a hundred participants.
const ROUND: Duration = Duration::from_secs(30);

#[derive(clap::Args)]
#[group(id = "ceremony")]
pub(crate) struct Args {
    /// What `tess keygen --operator` printed, and then what `tess keygen` printed for each node
    roster: PathBuf,
    /// Make the keys of one more subnet for the running network whose file is in the folder. The roster then names no operator
    #[arg(long)]
    add_subnet: bool,
    #[command(flatten)]
    meeting: Meeting,
}

/// How a participant meets the others.
#[derive(clap::Args)]
pub(crate) struct Meeting {
    /// Where to listen, if not where the others will call
    #[arg(long, value_name = "HOST:PORT")]
    listen: Option<String>,
    /// How long to wait for all the others to start
    #[arg(long, default_value_t = 600, value_name = "SECONDS")]
    wait: u32,
}

impl Meeting {
    /// Connects to the others, and takes `part`. Whatever comes of it, they get this participant's last messages.
    pub(crate) async fn attend<T>(
        &self,
        roster: &Roster,
        keys: &Keys,
        output: Output,
        part: impl AsyncFnOnce(&mut Rounds<'_, Mesh>) -> Result<T>,
    ) -> Result<T> {
        let me = roster.find(keys).context("the roster lacks this node")?;
        let places = self.listen.clone().map(Places::from).or(roster.places(me)).context("no address")?;
        let listen = async |address: &str| {
            let port = Listener::bind(address).await;
            port.with_context(|| format!("cannot listen on {address}; --listen chooses another address"))
        };
        let (mut ports, mut errors) = places.open(listen).await;
        let Some(mut port) = ports.pop() else { return Err(errors.remove(0)) };
        ports.into_iter().for_each(|other| port.merge(other));

        let others = count(roster.entries().count() - 1, "other");
        output.remark(format!("This is node {me} of roster {}. Waiting for {others}.", roster.fingerprint()));
        tess_node::raise_open_files();
        let mut mesh = Mesh::open(roster, keys, port)?;
        let patience = Patience { roll_call: Duration::from_secs(self.wait.into()), round: ROUND };
        let ending = part(&mut Rounds::new(roster, me, keys, &mut mesh, patience)).await;
        mesh.close().await;
        ending
    }
}

pub(crate) async fn run(args: Args, globals: &Globals) -> Result<Exit> {
    let (dir, output) = (globals.made_dir()?, globals.output());
    let (identity_file, network_file) = (dir.join(secrets::IDENTITY), dir.join("network.json"));
    ensure!(
        !identity_file.exists(),
        "{} holds the shares of an earlier ceremony. If anyone finished that one, copy their network.json; \
         if nobody did, delete the file, and the data of any node that was started with it",
        identity_file.display()
    );
    let keys: Keys = secrets::read(&dir.join(secrets::KEYS)).context("run `tess keygen` first")?;
    if args.add_subnet {
        return add_subnet(&args, &keys, globals).await;
    }
    let read = || Roster::parse(&tess_node::read_text(&args.roster)?);
    let roster = read().with_context(|| format!("cannot use the roster {}", args.roster.display()))?;
    let me = roster.find(&keys).context("the roster lacks this node; add what `tess keygen` prints")?;
    let signed_genesis = args.meeting.attend(&roster, &keys, output, async |rounds| {
        let (identity, network) = generate(rounds, &keys).await?;
        keep(&dir, &identity)?;
        Ok(sign_off(rounds, &identity, network).await?)
    });
    let signed_genesis = signed_genesis.await?;
    let text = serde_json::to_string_pretty(&signed_genesis)? + "\n";
    secrets::write_durably(&network_file, secrets::PUBLIC, &text)?;
    let (id, fingerprint) = (signed_genesis.network.id, signed_genesis.fingerprint());
    output.result(
        json!({ "node": me.to_string(), "network": id, "fingerprint": fingerprint }),
        format!(
            "Every node has signed {}, whose fingerprint is {fingerprint}.\nThe secrets of node {me} are in {}. \
             They cannot be made again: keep a copy somewhere safe.\nStart the node within a week, with {} beside them.",
shown(network_file.display()), shown(identity_file.display()),
            FoundingPermit::FILE
        ),
    );
    Ok(Exit::Done)
}

async fn add_subnet(args: &Args, keys: &Keys, globals: &Globals) -> Result<Exit> {
    let (dir, session) = (globals.dir()?, Session::open_to_look(globals).await?);
    session.subnets().await?;
    let network = session.pool.network();
    let read = || Roster::parse_for(network, &tess_node::read_text(&args.roster)?);
    let roster = read().with_context(|| format!("cannot use the roster {}", args.roster.display()))?;
    let me = roster.find(keys).context("the roster lacks this node; add what `tess keygen` prints")?;
    let result = args.meeting.attend(&roster, keys, *session.output, async |rounds| {
        let (identity, membership) = generate_subnet(rounds, keys, network.id).await?;
        keep(&dir, &identity)?;
        let mut founded = Network::clone(network);
        founded.add_subnet(me.subnet, membership.clone());
        secrets::key_folder(&dir).replace_added_subnets(&founded)?;
        Ok(sign_off_subnet(rounds, &identity, membership).await?)
    });
    let (result, file) = (result.await?, dir.join("subnet.json"));
    secrets::write_durably(&file, secrets::PUBLIC, &(serde_json::to_string_pretty(&result)? + "\n"))?;
    let fingerprint = result.fingerprint();
    session.output.result(
        json!({ "node": me.to_string(), "file": file, "fingerprint": fingerprint }),
        format!(
            "Every node has signed {}, whose fingerprint is {fingerprint}. Send it to the governors.\n\
             Keep a copy of {} and of the folder `keys` somewhere safe, and start the node within a week.",
            shown(file.display()),
            secrets::IDENTITY
        ),
    );
    Ok(Exit::Done)
}

/// It comes before the sign-off, which tells the others that they can count on this node's shares.
fn keep(dir: &Path, identity: &Identity) -> Result<()> {
    let permit = serde_json::to_string(&FoundingPermit::issue(identity))? + "\n";
    secrets::write_durably(&dir.join(FoundingPermit::FILE), secrets::PUBLIC, &permit)?;
    secrets::create(&dir.join(secrets::IDENTITY), identity)
}
