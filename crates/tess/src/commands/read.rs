use std::time::Instant;

use anyhow::{Context, Result, ensure};
use serde_json::Value;
use tess_client::Keys;
use tess_session::outcomes;
use tess_session::text::certified;
use tess_session::values::{Bounds, Given, Selection};

use crate::Globals;
use crate::output::Exit;
use crate::session::Session;

#[derive(clap::Args)]
pub(crate) struct Args {
    /// A name, or an id such as 0.1.1
    cell: String,
    /// One of the cell's values or maps. Leave it out to read them all
    item: Option<String>,
    /// One key of that map, as JSON. A string is the word itself, with any quotes that it has
    #[arg(allow_negative_numbers = true, id = "entry", value_name = "KEY")]
    key: Option<String>,
    /// Only the map's entries whose keys begin with these members, as in York or '["York", 5]'
    #[arg(long, allow_negative_numbers = true, requires = "item", value_name = "MEMBERS")]
    prefix: Option<String>,
    /// Only those from this key, or these first members, on
    #[arg(long, allow_negative_numbers = true, requires = "item", value_name = "KEY")]
    from: Option<String>,
    /// Only those before it
    #[arg(long, allow_negative_numbers = true, requires = "item", value_name = "KEY")]
    to: Option<String>,
    /// At most so many entries
    #[arg(long, requires = "item", value_name = "N")]
    limit: Option<u32>,
    /// Begin with the last entry
    #[arg(long, requires = "item")]
    reverse: bool,
    /// Read the keys that start with these bytes, as bytes, whatever the cell's interface says
    #[arg(long, conflicts_with = "item", value_name = "PREFIX")]
    hex: Option<String>,
    /// Accept a state that is over 5 s old, which is all that a very slow subnet has. The answer must fit in 128 KiB
    #[arg(long)]
    any_age: bool,
}

pub(crate) async fn run(args: Args, globals: &Globals) -> Result<Exit> {
    let session = Session::open_to_look(globals).await?;
    let cell = session.cell(&args.cell).await?;
    let pool = if args.any_age { session.pool.allowing_any_age() } else { session.pool.clone() };

    let (reading, (value, warning)) = if let Some(prefix) = args.hex {
        let prefix = hex::decode(prefix).context("--hex takes hex digits")?;
        let reading = pool.read_cell(&session.client, cell, &[Keys::Prefix(&prefix)]).await?;
        let entries =
            reading.entries.iter().map(|(key, value)| (hex::encode(key), hex::encode(value).into()));
        let value = Value::Object(entries.collect());
        (reading, (value, None))
    } else {
        let [prefix, from, to] =
            [&args.prefix, &args.from, &args.to].map(|it| it.as_deref().map(Given::Word));
        let bounds = Bounds { prefix, from, to, limit: args.limit, reverse: args.reverse };
        let (mut module, began) = (session.module_of(cell).await?, Instant::now());
        loop {
            let interface = session.interface(cell, &module).await?;
            let selection =
                Selection::new(&interface, args.item.as_deref(), args.key.as_deref().map(Given::Word))?
                    .within(bounds)?;
            let reading = pool.read_cell(&session.client, cell, &[selection.keys()]).await?;
            // Another module's interface could give the same bytes another meaning.
            if reading.summary.module == module {
                let value = selection.open(&session.sealing, &reading).await?;
                break (reading, value);
            }
            ensure!(began.elapsed() < session.pool.timeout(), "cell {cell} keeps being upgraded; try again");
            module = reading.summary.module;
        }
    };
    session.remember_heights()?;

    if reading.is_stale {
        session.output.warn_of_stale(&reading.certificate);
    }
    warning.iter().for_each(|warning| session.output.remark(warning));
    let text = format!("{value:#}");
    session.output.result(outcomes::reading(cell, &reading, (value, warning)), text);
    session.output.remark(format!("({})", certified(&reading.certificate)));
    Ok(Exit::Done)
}
