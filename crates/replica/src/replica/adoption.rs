//! Going on from a state that the replica did not reach by executing the last block.

use tess_failpoints::probe;
use tess_protocol::Time;

use super::Replica;
use crate::certifier::Repair;
use crate::job::{Entry, Origin, Restored, StateTask};

impl Replica {
    /// Rule H2. No repair touches the disk, because this replica cannot always know that it is the wrong one.
    pub(super) fn repair(&mut self, repair: Repair) {
        self.tallies.add("tess_states_distrusted_total", 1);
        self.tallies.add("tess_wrong_roots_total", 1);
        self.certified_at = None;
        probe!("recovery: blocks are executed again", repair == Repair::Reexecute);
        probe!("recovery: a wrong state is forgotten", repair == Repair::Refetch);
        probe!("recovery: execution waits for a snapshot past a wrong block", repair == Repair::Skip);
        match repair {
            Repair::Reexecute => self.out.state(StateTask::RollBack),
            Repair::Refetch => {
                self.certifier.refetching(self.consensus.finalized());
                self.out.state(StateTask::Reset);
            }
            Repair::Skip => self.catch_up.need_snapshot(),
        }
    }

    pub(super) fn adopt(&mut self, now: Time, restored: Restored, origin: Origin) {
        let Restored { certificate, summary, .. } = &restored;
        let height = summary.block.height;
        match &origin {
            Origin::Snapshot => {
                probe!("catch-up: a snapshot is adopted");
                tracing::info!(%height, "the snapshot is complete");
                self.tallies.add("tess_snapshots_fetched_total", 1);
                probe!("catch-up: a snapshot leaves a gap in the log", height > self.consensus.finalized());
                probe!(
                    "catch-up: a snapshot is older than the checkpoint",
                    height < self.retention.durable()
                );
                let certificate = certificate.expect("a snapshot is of a certified state");
                let proof = self.consensus.signer().committee().check_certificate(&certificate);
                self.out.append(Entry::Base(summary.block.clone(), Box::new(certificate)));
                self.consensus.jump(now, summary.block.clone(), proof.expect("it was checked when offered"));
                self.batches.pool.skip_ahead();
            }
            Origin::Damage(error) => {
                probe!("recovery: damage to the state is found while running");
                tracing::error!("{error}; answering nothing until then, and keeping its files");
                self.tallies.add("tess_states_distrusted_total", 1);
            }
            Origin::Checkpoint | Origin::RollBack | Origin::Reset => {}
        }
        self.certified_at = None;
        self.catch_up.finished();
        self.ledger.restart_from(now, &summary.block);
        self.certifier.restart_from(*certificate);
        // Blocks that fill a gap come from peers, and are not logged.
        let log_from = self.ledger.unbroken_from().max(height);
        probe!(
            "recovery: the log has a gap above the checkpoint",
            matches!(origin, Origin::Checkpoint) && log_from > height
        );
        match origin {
            Origin::RollBack => self.retention.roll_back(height),
            Origin::Checkpoint | Origin::Snapshot => {
                self.retention.restart_from(*certificate, log_from, &mut self.out)
            }
            Origin::Reset | Origin::Damage(_) => {
                let past_suspect_checkpoint = self.retention.durable().next();
                self.retention.restart_from(None, log_from.max(past_suspect_checkpoint), &mut self.out)
            }
        }
        self.pending.restart_from(now, &restored.outcomes, &mut self.out);
        self.follow(now, summary);
    }
}
