//! A trace made ready to play: read to its end, so that a bad line is found before any node starts, and sorted
//! into one compact file for each subnet, so that playing it costs little.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use tess_cluster::Scheduled;
use tess_protocol::SubnetId;
use tess_protocol::manager::Width;

use crate::sale::Part;
use crate::trace::{Action, Cell, Event, Line, Op, Sender, Trace, World};
use crate::{Conditions, tape};

/// One core runs about 100,000 calls a second. At a fifth of that, a block's execution adds little to a call's wait.
const CALLS_PER_S_A_CORE: u64 = 20_000;

/// Its files go when it does, unless it is borrowed from another process.
#[derive(Serialize, Deserialize)]
pub struct Script {
    pub world: World,
    pub conditions: Conditions,
    pub faults: Vec<Scheduled>,
    pub events: u64,
    /// When the last line is due.
    pub end_us: u64,
    /// Whether any call comes from a bot or a forger, who will not listen for its outcome.
    pub(crate) has_unheard_calls: bool,
    /// For each subnet, the most events due in any one second.
    pub(crate) peak_per_s: Vec<u64>,
    /// The most calls that people make to one subnet in any one second.
    peak_calls_per_s: u64,
    #[serde(skip)]
    pub(crate) named_sections: Vec<bool>,
    #[serde(skip)]
    pub(crate) named_users: Vec<bool>,
    /// The calls that are sent again later, in order, and once for each resend.
    resent: Vec<u64>,
    dir: PathBuf,
    #[serde(skip)]
    owns_files: bool,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Cue {
    pub(crate) event: u64,
    pub(crate) at_us: u64,
    pub(crate) user: u32,
    pub(crate) sender: Sender,
    pub(crate) deed: Deed,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Deed {
    /// Of a section, or else of the user's tickets.
    Read(Option<u32>),
    Call(Op),
    Resend {
        of: u64,
    },
}

impl Script {
    /// `out` is the run's folder.
    pub fn prepare(trace: Trace, out: &Path) -> Result<Self> {
        Self::prepare_under(Conditions::default(), trace, out)
    }

    pub fn prepare_under(conditions: Conditions, trace: Trace, out: &Path) -> Result<Self> {
        Self::prepare_for(Part::default(), conditions, trace, out)
    }

    /// Keeps only the cues that this part's driver needs. All else is of the whole trace, but that the peaks leave out the others' resends.
    pub(crate) fn prepare_for(part: Part, conditions: Conditions, trace: Trace, out: &Path) -> Result<Self> {
        let Trace { world, lines } = trace;
        conditions.validate(&world)?;
        let subnets = usize::from(world.subnets);
        let mut script = Self {
            world,
            conditions,
            faults: Vec::new(),
            events: 0,
            end_us: 0,
            has_unheard_calls: false,
            peak_per_s: vec![0; subnets],
            peak_calls_per_s: 0,
            named_sections: vec![false; world.sections as usize],
            named_users: vec![false; world.users as usize],
            resent: Vec::new(),
            dir: out.join("onsale-script"),
            owns_files: true,
        };
        let tapes = (0..world.subnets).map(|subnet| tape::Writer::create(script.path(SubnetId(subnet))));
        let mut tapes = tapes.collect::<Result<Vec<_>>>()?;
        let mut latest_calls = FxHashMap::default();
        let mut this_second = vec![(0, 0); subnets];

        for line in lines {
            let line = line?;
            if line.at_us() / 1_000_000 != script.end_us / 1_000_000 {
                this_second.fill((0, 0));
            }
            script.end_us = line.at_us();
            match line {
                Line::Fault(fault) => script.faults.push(fault),
                Line::Event(event) => {
                    let is_own = part.has(event.user);
                    let Some((cell, cue)) = script.cue(event, is_own.then_some(&mut latest_calls))? else {
                        continue;
                    };
                    // The final reads must show each live row that anyone's call has drawn.
                    let is_audited = script.conditions.live && part.tends(world.subnet_of(cell));
                    let subnet = usize::from(world.subnet_of(cell).0);
                    if is_own || is_audited {
                        tapes[subnet].push(&cue)?;
                    }
                    let (events, calls) = &mut this_second[subnet];
                    *events += 1;
                    *calls += u64::from(cue.sender == Sender::Person && matches!(cue.deed, Deed::Call(_)));
                    script.peak_calls_per_s = script.peak_calls_per_s.max(*calls);
                    script.peak_per_s[subnet] = script.peak_per_s[subnet].max(*events);
                }
            }
        }
        tapes.into_iter().try_for_each(tape::Writer::finish)?;
        script.resent.sort_unstable();
        Ok(script)
    }

    /// Gives subnets the width that their operator would for these calls, unless one has been asked for.
    pub fn with_needed_width(mut self) -> Self {
        let cores = self.peak_calls_per_s.div_ceil(CALLS_PER_S_A_CORE).next_power_of_two();
        let needed = (cores > 1).then_some(cores.min(Width::CORES_MAX.into()) as u8);
        self.conditions.width = self.conditions.width.or(needed);
        self
    }

    /// `latest_calls` has the event and the cell of each user's. Without it, a resend gets no cue.
    fn cue(
        &mut self,
        event: Event,
        latest_calls: Option<&mut FxHashMap<u32, (u64, Cell)>>,
    ) -> Result<Option<(Cell, Cue)>> {
        let (Event { at_us, user, sender, action }, event) = (event, self.events);
        self.events += 1;
        self.named_users[user as usize] = true;
        if let Some(section) = action.section() {
            self.named_sections[section as usize] = true;
        }
        let (cell, deed) = match action {
            Action::Look { section } => (Cell::Section(section), Deed::Read(Some(section))),
            Action::Tickets => (self.world.wallet_of(user), Deed::Read(None)),
            Action::Resend => {
                let Some(latest_call) = latest_calls.map(|calls| calls.get(&user)) else { return Ok(None) };
                let &(of, cell) =
                    latest_call.with_context(|| format!("user {user} has no call to resend"))?;
                self.resent.push(of);
                (cell, Deed::Resend { of })
            }
            Action::Call(op) => {
                let cell = op.cell(&self.world, user);
                if let Op::Give { to, .. } = op {
                    self.named_users[to as usize] = true;
                }
                if let Some(latest_calls) = latest_calls.filter(|_| sender != Sender::Forger) {
                    latest_calls.insert(user, (event, cell));
                }
                self.has_unheard_calls |= sender != Sender::Person;
                (cell, Deed::Call(op))
            }
        };
        Ok(Some((cell, Cue { event, at_us, user, sender, deed })))
    }

    /// The same script with only this part's cues, so that many players do not each read all of them during the sale.
    pub(crate) fn narrowed_to(mut self, part: Part, site: Option<usize>) -> Result<Self> {
        let subnets = (0..self.world.subnets).map(SubnetId);
        let all = subnets.clone().map(|subnet| self.cues(subnet)).collect::<Result<Vec<_>>>()?;
        self.dir.push(format!("part-{}-{}", part.index, site.unwrap_or(0)));
        for (subnet, cues) in subnets.zip(all) {
            let mut own = tape::Writer::create(self.path(subnet))?;
            let is_own = |cue: &Cue| part.has(cue.user) && self.conditions.site_of(cue.user) == site;
            for cue in cues.filter(|cue| cue.as_ref().ok().is_none_or(is_own)) {
                own.push(&cue?)?;
            }
            own.finish()?;
        }
        Ok(self)
    }

    pub(crate) fn cues(&self, subnet: SubnetId) -> Result<tape::Reader<Cue>> {
        tape::Reader::open(self.path(subnet))
    }

    pub(crate) fn resends_of(&self, event: u64) -> usize {
        self.resent[self.resent.partition_point(|of| *of < event)..]
            .iter()
            .take_while(|of| **of == event)
            .count()
    }

    fn path(&self, subnet: SubnetId) -> PathBuf {
        self.dir.join(subnet.to_string())
    }
}

impl Drop for Script {
    fn drop(&mut self) {
        if self.owns_files {
            let _ = fs::remove_dir_all(&self.dir);
        }
    }
}
