//! Gateways on cores of their own: what their work costs, and what they do when there is too much of it.

pub(crate) mod costs;
pub(crate) mod rush;

use anyhow::{Context, Result};
use gatehouse_onsale::buyers::{Buyers, Setup};
use gatehouse_onsale::record::BuyersUsage;
use gatehouse_onsale::sale::{Clock, Part};
use gatehouse_onsale::trace::{Event, Line, Trace, World};
use gatehouse_onsale::{Report, Standard};
use tess_cluster::{Binary, Cores};

use crate::{Drill, Figures};

/// The short form shares its machine with other tests, and sets no core aside.
fn set_cores_aside(drill: &Drill, count: usize) -> Result<Option<Cores>> {
    drill.pick(Some(count), None).map(Cores::set_aside).transpose()
}

/// The events of the standard trace, which must have no faults.
fn events_of(standard: &Standard) -> Result<impl Iterator<Item = Event>> {
    Ok(standard.trace()?.lines.filter_map(|line| match line {
        Ok(Line::Event(event)) => Some(event),
        _ => None,
    }))
}

/// Plays the events as separate buyers, with `beside` running meanwhile. A run whose players were short of anything is void.
fn play(
    drill: &Drill,
    (world, mut events): (World, Vec<Event>),
    setup: &Setup,
    figures: &mut Figures,
    beside: impl FnOnce(&Buyers, Clock) -> Result<()> + Send,
) -> Result<(Report, BuyersUsage)> {
    events.sort_by_key(|event| event.at_us);
    let (script, stage) =
        drill.stage(Trace::empty(world).with(events.into_iter().map(Line::Event)), |_| {})?;
    let program = Binary::Tess.build()?.with_file_name("gatehouse-buyers");
    let buyers =
        Buyers::start(setup, &program, stage.cluster.folder(), &script, Part::default(), &drill.out)?;
    stage.play_with(Some(&buyers), &script, &drill.sale_options(), |clock| beside(&buyers, clock))?;
    drop(buyers);

    let report = drill.conclude(stage, figures)?;
    let usage = report.measured.buyers.context("the sale had buyers")?;
    figures.add("players short of CPU", usage.players_short_of_cpu as f64, "").in_full().at_most(0.0);
    figures.add("players short of files", usage.players_short_of_files as f64, "").at_most(0.0);
    Ok((report, usage))
}
