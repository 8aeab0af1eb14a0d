use std::time::Duration;

use anyhow::Result;
use tess_protocol::Verdict;
use tess_query::{Querier, Query};
use tess_session::text::certified;
use tess_session::{outcomes, values};

use crate::Globals;
use crate::output::Exit;
use crate::session::Session;

const WATCH_INTERVAL: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
#[group(id = "query")]
pub(crate) struct Args {
    /// A name, or an id such as 0.1.1
    cell: String,
    /// One of the cell's #[query] methods. `tess call CELL` lists them
    method: String,
    /// One JSON value for each parameter. A string is the word itself, with any quotes that it has
    #[arg(allow_negative_numbers = true)]
    args: Vec<String>,
    /// Go on, and print each new answer
    #[arg(long)]
    watch: bool,
}

pub(crate) async fn run(args: Args, globals: &Globals) -> Result<Exit> {
    let session = Session::open_to_query(globals).await?;
    let (cell, querier) = (session.cell(&args.cell).await?, Querier::default());
    let mut module = session.module_of(cell).await?;
    loop {
        let (interface, named) = session.interface_with_names(cell, &module).await?;
        let handler = values::query(&interface, &args.method)?;
        let bytes = values::handler_args(Some(handler), &args.args)?;
        values::refuse_repeats(named.call(&args.method), &bytes)?;
        let query = Query { cell, method: args.method.clone(), args: bytes };
        let mut watch = querier.watch(&session.pool, &session.client, query, WATCH_INTERVAL);
        module = loop {
            let answer = watch.next().await?;
            // Another module's interface could give the same bytes another meaning.
            if answer.summary.module != module {
                break answer.summary.module;
            }
            session.remember_heights()?;
            let json = outcomes::answered(&session, cell, handler, &answer).await?;
            let (text, exit) = match &answer.verdict {
                Verdict::Replied(_) => (format!("{:#}", json["value"]), Exit::Done),
                Verdict::Failed(failure) => (format!("failed: {failure}"), Exit::CertifiedNo),
                _ => (format!("refused: {}", json["value"]), Exit::CertifiedNo),
            };
            if answer.is_stale {
                session.output.warn_of_stale(&answer.certificate);
            }
            json["warning"].as_str().into_iter().for_each(|warning| session.output.remark(warning));
            session.output.result(json, text);
            session.output.remark(format!("({})", certified(&answer.certificate)));
            if !args.watch {
                return Ok(exit);
            }
        };
    }
}
