//! What a fleet goes through during a sale, and what it uses meanwhile.

use std::ops::Range;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use parking_lot::Mutex;
use tess_cluster::GatewayLie;

use super::{Fleet, Setup};
use crate::record::BuyersUsage;
use crate::sale::Clock;

/// A slow gateway runs for one of every four such times, as a node does under `throttle`.
const SLOW_TURN_US: u64 = 25_000;

/// What befalls a faulty gateway, in turn.
#[derive(Clone, Copy)]
enum Fault {
    Crash,
    Lie(GatewayLie),
}

const FAULTS: [Fault; 3] = [Fault::Lie(GatewayLie::Replay), Fault::Lie(GatewayLie::Swallow), Fault::Crash];

impl Fleet {
    /// Measures the gateways over the trace, and gives them their faults. Blocks until the trace ends.
    pub(crate) fn serve_sale(
        fleet: &Mutex<Self>,
        setup: &Setup,
        clock: Clock,
        end_us: u64,
    ) -> Result<BuyersUsage> {
        let sleep_until =
            |at_us| thread::sleep(clock.instant(at_us).saturating_duration_since(Instant::now()));
        sleep_until(0);
        let before = fleet.lock().usage();
        if let Some(Range { start, end }) = setup.faults_us {
            fleet.lock().suffer_faults(clock.instant(start)..clock.instant(end))?;
        } else if let Some(seed) = setup.slow_seed {
            let slow = fleet.lock().slow_quarter(seed);
            for turn in 0..end_us / SLOW_TURN_US {
                slow.iter()
                    .for_each(|&(it, own_turn)| fleet.lock().gateways[it].freeze(turn % 4 != own_turn));
                sleep_until((turn + 1) * SLOW_TURN_US);
            }
            slow.iter().for_each(|&(it, _)| fleet.lock().gateways[it].freeze(false));
        }
        sleep_until(end_us);
        let fleet = fleet.lock();
        let after = fleet.usage();
        Ok(BuyersUsage {
            gateways: fleet.gateways.len() as u64,
            gateway_cpu_s: Duration::saturating_sub(after.cpu, before.cpu).as_secs_f64(),
            gateway_peak_rss_mib: after.peak_rss_bytes as f64 / f64::from(1 << 20),
            ..BuyersUsage::default()
        })
    }

    /// This machine's part of a quarter of each tier, each with the turn in which it runs.
    fn slow_quarter(&self, seed: u64) -> Vec<(usize, u64)> {
        let tiers = [0..self.addresses.len(), self.addresses.len()..self.gateways.len()];
        let draw = |tier: Range<usize>| {
            let all = quarter_of(self.machine.count * tier.len(), seed).into_iter().zip((0..4).cycle());
            let own = all.filter(|(it, _)| it / tier.len() == self.machine.index);
            Vec::from_iter(own.map(|(it, turn)| (tier.start + it % tier.len(), turn)))
        };
        tiers.into_iter().flat_map(draw).collect()
    }

    /// A sixth of those that serve clients, and one of each upstream pair, each replay old proofs, swallow calls and
    /// crash, for a third of the time each. They begin at different places in that cycle. Blocks until all are well.
    pub fn suffer_faults(&mut self, during: Range<Instant>) -> Result<()> {
        let (count, machine) = (self.addresses.len(), &self.machine);
        let first = machine.index * count;
        let own = 0..(machine.count * count).div_ceil(6).saturating_sub(first).min(count);
        let victims: Vec<_> = own.chain((count..self.gateways.len()).step_by(2)).collect();
        let turn = (during.end - during.start) / FAULTS.len() as u32;
        for step in 0..=FAULTS.len() {
            thread::sleep((during.start + turn * step as u32).saturating_duration_since(Instant::now()));
            for (place, &victim) in victims.iter().enumerate() {
                let (gateway, fault) =
                    (&mut self.gateways[victim], |step| FAULTS[(first + place + step) % FAULTS.len()]);
                match step.checked_sub(1).map(fault) {
                    Some(Fault::Crash) => gateway.restart()?,
                    Some(Fault::Lie(_)) => gateway.lie(None)?,
                    None => {}
                }
                match (step < FAULTS.len()).then(|| fault(step)) {
                    Some(Fault::Crash) => gateway.kill(),
                    Some(Fault::Lie(lie)) => gateway.lie(Some(lie))?,
                    None => {}
                }
            }
        }
        Ok(())
    }
}

fn quarter_of(count: usize, seed: u64) -> Vec<usize> {
    let mut all = Vec::from_iter(0..count);
    fastrand::Rng::with_seed(seed).shuffle(&mut all);
    all.truncate(count.div_ceil(4));
    all
}
