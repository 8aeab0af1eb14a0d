use std::path::PathBuf;

use anyhow::Result;
use serde_json::json;
use tess_node::Config;

use crate::Globals;
use crate::output::Exit;

#[derive(clap::Args)]
#[group(id = "found")]
pub(crate) struct Args {
    /// The node's configuration file
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

pub(crate) fn run(args: &Args, globals: &Globals) -> Result<Exit> {
    let config = Config::read(&args.config)?;
    let node = tess_node::found(&config)?;
    globals.output().result(
        json!({ "node": node.to_string(), "data": config.data }),
        format!(
            "Node {node} may now begin its subnet's chain in {}, on a governor's word, unless there is one already.",
            config.data.display()
        ),
    );
    Ok(Exit::Done)
}
