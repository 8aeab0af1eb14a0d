use anyhow::Result;
use serde_json::json;
use tess_protocol::CellId;
use tess_protocol::pause::{PAUSE_SECONDS_MAX, Paused};
use tess_session::text::certified;

use crate::Globals;
use crate::output::Exit;
use crate::session::Session;

/// Clients send such a call again until their wait ends. Messages from cells, answers and timers go on.
#[derive(clap::Args)]
#[group(id = "pause")]
pub(crate) struct Args {
    /// A name, or an id such as 0.1.1
    cell: String,
    /// The pause ends by itself after so long. Run it again to make it longer
    #[arg(long, default_value_t = 600, value_parser = clap::value_parser!(u32).range(1..=i64::from(PAUSE_SECONDS_MAX)))]
    seconds: u32,
    /// End the pause now
    #[arg(long, conflicts_with = "seconds")]
    end: bool,
}

impl Args {
    /// The cell, and for how many seconds it is to be paused.
    pub(crate) async fn resolve(&self, session: &Session) -> Result<(CellId, u32)> {
        Ok((session.cell(&self.cell).await?, if self.end { 0 } else { self.seconds }))
    }
}

pub(crate) async fn run(args: Args, globals: &Globals) -> Result<Exit> {
    let session = Session::open(globals).await?;
    let _turn = session.home.take_turn(session.client.public())?;
    let (cell, seconds) = args.resolve(&session).await?;
    let manager = session.owners_manager_of(cell.subnet, cell.tenant).await?;
    let receipt = manager.pause(Paused { number: Some(cell.number), module: None }, seconds).await?;
    let state = if args.end { "is no longer paused".into() } else { format!("is paused for {seconds} s") };
    session.output.result(
        json!({ "cell": cell.to_string(), "seconds": seconds, "height": receipt.height }),
        format!("Cell {cell} {state}: {}.", certified(&receipt.certificate)),
    );
    Ok(Exit::Done)
}
