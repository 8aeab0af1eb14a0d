//! The way of a block through a replica: finalized, executed, certified, and at last forgotten.

use tess_consensus::Output;
use tess_execution::{Executed, Summary};
use tess_protocol::api::Phase;
use tess_protocol::{Certificate, Header, Height, Time};

use super::Replica;
use crate::PeerMessage;
use crate::certifier::CertifierEvent;
use crate::job::{Entry, LogTask};
use crate::ledger::keep_batches;
use crate::supply::Supply;

impl Replica {
    pub(super) fn run_consensus(&mut self, now: Time) {
        let mut supply = Supply {
            lag: self.certifier.lag_behind(self.consensus.finalized(), self.endorser.unendorsed_heights()),
            faults: self.certifier.faults(),
            state_has_work: now >= self.state_wakes_at,
            intake: &mut self.intake,
            streams: &mut self.stream_receiver,
            draws: &self.draws,
            ledger: &self.ledger,
            out: &mut self.out,
        };
        for output in self.consensus.poll(now, &mut supply) {
            match output {
                Output::Send { to, message } => self.out.send(to, PeerMessage::Consensus(message)),
                Output::Log(record) => {
                    if let Some(block) = record.vouches_for() {
                        keep_batches(block, &mut self.intake.pool, &mut self.out);
                    }
                    self.out.append(Entry::Consensus(Box::new(record)));
                }
                Output::Sync(token) => self.out.log(LogTask::Sync(token)),
                Output::Finalized(block) => {
                    let (age, batches) = (now.since(block.time), block.payload.batches.len());
                    tracing::debug!(height = %block.height, maker = %block.maker, batches, ?age, "finalized");
                    self.intake.pool.retire(now, &block.payload.batches);
                    self.admission.finalized(now, block.height);
                    self.ledger.finalized(block);
                }
            }
        }
    }

    pub(super) fn on_executed(&mut self, now: Time, header: Header, executed: &Executed) {
        let took = self.ledger.executed(now, &executed.summary.block);
        tracing::debug!(height = %header.height, ?took, gas = executed.gas_used, executed.messages, "executed");
        self.admission.executed(now, took, executed);
        self.tallies.add("tess_execution_microseconds_total", took.as_micros() as u64);
        self.tallies.executed(executed);

        let signature = self.endorser.executed(header, &executed.summary.streams);
        self.certifier.executed(now, header, signature, &mut self.out);
        executed.undecodable.iter().for_each(|&(from, slice)| self.stream_receiver.stop_at(from, slice));
        let waits =
            self.pending.executed(now, header.height, &executed.outcomes, executed.summary.outcomes_from);
        for (call, why) in &executed.turned_away {
            self.pending.turned_away(*call, why, &mut self.out);
        }
        self.tallies.add("tess_call_wait_microseconds_count", waits.count);
        self.tallies.add("tess_call_wait_microseconds_sum", waits.total.as_micros() as u64);
        executed.turned_away.iter().for_each(|(call, _)| self.intake.recent.remove(*call));
        self.follow(now, &executed.summary);
    }

    /// Tells each part what it needs to know of the newest state.
    pub(super) fn follow(&mut self, now: Time, summary: &Summary) {
        self.admission.follow(now, summary);
        self.intake.follow(summary);
        self.stream_receiver.executed(
            now,
            summary.block.height,
            &summary.streams,
            self.phase == Phase::Serving,
        );
        self.draws.want(now, summary.draw_wanted);
        self.state_wakes_at =
            if summary.has_backlog { now } else { summary.next_timer.unwrap_or(Time::NEVER) };
    }

    pub(super) fn certify(&mut self, now: Time) {
        for event in self.certifier.poll(now, self.peers.round_trip(), &mut self.out) {
            match event {
                CertifierEvent::Certified(certificate) => self.on_certified(now, *certificate),
                CertifierEvent::Diverged(repair) => self.repair(repair),
            }
        }
    }

    fn on_certified(&mut self, now: Time, certificate: Certificate) {
        let height = certificate.header.height;
        tracing::debug!(%height, age = ?now.since(certificate.header.time), "certified");
        self.certified_at = Some(now);
        let history_moved = self.retention.certified(now, certificate, &mut self.out);
        if history_moved {
            self.forget_below(now, self.retention.history_from());
        }
    }

    fn forget_below(&mut self, now: Time, height: Height) {
        self.consensus.forget_below(height);
        self.ledger.forget_below(height);
        self.intake.pool.forget_below(now, height);
        self.stream_receiver.retain_carried(|batch| self.intake.pool.get(batch).is_some());
    }
}
