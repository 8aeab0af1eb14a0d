//! Going on from a state that the replica did not reach by executing the last block.

use std::sync::Arc;

use tess_failpoints::probe;
use tess_protocol::{Ancestry, Block, Certificate, NodeIndex, Time};

use super::Replica;
use crate::certification::certifier::Repair;
use crate::job::{Entry, LogTask, Origin, Restored, StateTask};

impl Replica {
    /// Rule `headers.wrong`. No repair touches the disk, because this replica cannot always know that it is the wrong one.
    pub(super) fn repair(&mut self, repair: Repair) {
        self.metrics.add("tess_states_distrusted_total", 1);
        self.metrics.add("tess_wrong_roots_total", 1);
        self.certified_at = None;
        self.catch_up.doubt_own_chain();
        probe!("recovery: blocks are executed again", repair == Repair::Reexecute);
        probe!("recovery: a wrong state is forgotten", repair == Repair::Refetch);
        probe!("recovery: execution waits for a snapshot past a wrong block", repair == Repair::Skip);
        match repair {
            Repair::Reexecute | Repair::Skip => self.out.state(StateTask::RollBack),
            Repair::Refetch => self.out.state(StateTask::Reset),
        }
    }

    /// Rules `catch-up.log` and `snapshot.consensus-ahead`. The blocks may be for a gap, or have that of the snapshot which
    /// is being fetched.
    pub(super) fn on_blocks(&mut self, now: Time, from: NodeIndex, blocks: Vec<Block>) {
        if let Some(certificate) = self.catch_up.target_ahead_of(self.consensus.finalized())
            && let Some(block) = blocks.iter().find(|block| {
                block.height == certificate.header.height && block.hash() == certificate.header.block
            })
        {
            probe!("catch-up: consensus goes ahead of a download");
            self.lacks_state_of = self.lacks_state_of.map(|_| block.height);
            self.jump(now, block, certificate);
            self.store.finalized(block.clone());
            self.retention.expect(certificate);
            self.retention.need_checkpoint(block.height, &mut self.out);
        }
        self.store.fill_gap(blocks.clone());
        self.store.fill_gap_with_skip_blocks(now, from, &blocks);
        self.review_link();
    }

    /// Has consensus go on from a certified block, unless it is past that. The log's later records join that block.
    fn jump(&mut self, now: Time, block: &Block, certificate: Certificate) {
        let proof = self.consensus.signer().committee().check_certificate(&certificate);
        self.link_through(block);
        self.out.append(Entry::Base(block.clone(), Box::new(certificate)));
        self.consensus.jump(now, block.clone(), proof.expect("it was checked when offered"));
        self.batches.pool.skip_ahead();
    }

    /// Rule `disk.scrub`. The checkpoint with this certificate has been read through, and what is sound of it is kept.
    pub(super) fn on_salvaged(&mut self, certificate: Certificate) {
        self.retention.old_states.salvaged = Some(certificate);
        // The log's reads may have been failing too, when the damage was found.
        self.out.log(LogTask::ReadBatches);
        // No peer will offer a lone node anything. This download completes at once if every record is sound, or else never.
        if self.consensus.signer().committee().size == 1 {
            self.out.state(StateTask::Download { certificate, window: 1 });
        }
    }

    /// To be called while the replica is not current.
    pub(super) fn run_catch_up(&mut self, now: Time) {
        if self.catch_up.begin_replay() {
            self.flow.forget_waits(now);
        }
        self.retention.retry_damage(now, &mut self.out);
        self.store.keep_batches(now, self.catch_up.target(), &mut self.batches.pool, &mut self.out);
        let finalized = self.consensus.finalized();
        let ahead = self.catch_up.poll(
            now,
            (&self.store, &self.flow),
            finalized,
            &mut self.certifier,
            &mut self.peers,
            &mut self.out,
        );
        ahead.into_iter().for_each(|certificate| self.retention.expect(certificate));
    }

    pub(super) fn adopt(&mut self, now: Time, restored: Restored, origin: Origin) {
        let (certificate, summary) = (&restored.certificate, &restored.summary);
        let height = summary.block.height;
        match &origin {
            Origin::Snapshot => {
                probe!("catch-up: a snapshot is adopted");
                tracing::info!(%height, "the snapshot is complete");
                self.lacks_state_of = None;
                self.metrics.add("tess_snapshots_fetched_total", 1);
                probe!("catch-up: a snapshot leaves a gap in the log", height > self.consensus.finalized());
                probe!(
                    "catch-up: a snapshot is older than the checkpoint",
                    height < self.retention.durable()
                );
                self.jump(now, &summary.block, certificate.expect("a snapshot is of a certified state"));
            }
            Origin::Damage(error) => {
                probe!("recovery: damage to the state is found while running");
                tracing::error!("{error}; answering nothing until then, and keeping its files");
                self.lacks_state_of = self.lacks_state_of.max(Some(self.certifier.height()));
                self.metrics.add("tess_states_distrusted_total", 1);
                // Rule `catch-up.log`. Batches were freed in favour of pins, which are now gone. The peers' may be gone too.
                self.out.log(LogTask::ReadBatches);
            }
            Origin::Checkpoint | Origin::RollBack | Origin::Reset => {}
        }
        if let Some(left_behind) = &self.release.left_behind
            && let Some(has_lost_nothing) = left_behind.is_within(&summary.block, restored.ancestry.as_ref())
        {
            self.release.left_behind = None;
            self.out.log(LogTask::SettleLeftBehind { has_lost_nothing });
        }
        self.certified_at = None;
        self.catch_up.disk_use = restored.disk_use;
        self.catch_up.finished(now, matches!(origin, Origin::Snapshot));
        if let (Origin::RollBack, Some(impassable)) = (&origin, self.certifier.impassable()) {
            self.catch_up.need_snapshot(impassable);
        }
        self.store.restart_from(&summary.block);
        self.certifier.restart_from(*certificate);
        self.stranded.restart_from(certificate.map(|it| it.header));
        self.flow.restart(now);
        self.flow.certified(height);
        // Blocks that fill a gap come from peers, and are not logged.
        let log_from = self.store.unbroken_from().max(height);
        probe!(
            "recovery: the log has a gap above the checkpoint",
            matches!(origin, Origin::Checkpoint) && log_from > height
        );
        match origin {
            Origin::RollBack => self.retention.old_states.roll_back(*certificate),
            Origin::Checkpoint | Origin::Snapshot => {
                self.retention.restart_from(*certificate, log_from, &mut self.out)
            }
            Origin::Reset | Origin::Damage(_) => {
                self.retention.old_states.salvaged = None;
                let past_suspect_checkpoint = self.retention.durable().next();
                self.retention.restart_from(None, log_from.max(past_suspect_checkpoint), &mut self.out)
            }
        }
        self.pending.restart_from(now, restored.outcomes, &mut self.out);
        self.catch_up.ancestry.note_executed(restored.ancestry.iter().flat_map(Ancestry::latest));
        self.follow(now, summary);
        restored.epoch.iter().for_each(|config| Arc::make_mut(&mut self.directory).note(config));
        certificate.iter().for_each(|certificate| self.end_epoch_if_last(*certificate));
        // A download that is chosen before any block is handed over does not wait for those.
        if matches!(origin, Origin::Snapshot) {
            self.run_catch_up(now);
        }
    }
}
