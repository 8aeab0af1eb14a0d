//! What the workers report when a job is done.

use tess_protocol::Time;

use super::Replica;
use crate::PeerMessage;
use crate::job::{Entry, LogTask, Report, StateTask, Task};

/// The log reaches this far below the checkpoint, for peers whose own is older after a power cut.
const LOG_SLACK_HEIGHTS: u64 = 64;

impl Replica {
    pub(super) fn on_report(&mut self, now: Time, report: Report) {
        let out = &mut self.out;
        match report {
            Report::Synced(token) => self.consensus.synced(token),
            Report::Screened { signed, forged } => self.admission.screened(now, signed, forged, out),
            Report::Verified(batches) => {
                for (batch, spans) in batches {
                    self.intake.verified(&batch, spans.is_some());
                    self.mailroom.note_carried(batch.id(), spans.unwrap_or_default());
                }
            }
            Report::Executed { .. } if self.catch_up.is_syncing() => {}
            Report::Executed { header, executed, wants_checkpoint } => {
                self.on_executed(now, header, &executed);
                if wants_checkpoint {
                    self.retention.checkpoint_soon(now);
                }
            }
            Report::Proven(responses) => self.desk.proven(responses, out),
            Report::Packed { to, parcels, end } => self.courier.packed(to, parcels, end, out),

            Report::Outrun(outrun) => self.ledger.hold(now, outrun),
            Report::CheckpointPart(part) => out.work(Task::Checkpoint(part)),
            Report::CheckpointWritten(Ok(written)) => out.state(StateTask::ContinueCheckpoint(written)),
            Report::CheckpointWritten(Err(error)) => {
                out.halt(format!("could not write a checkpoint: {error}"))
            }
            Report::CheckpointEnded(durable) => {
                self.retention.checkpoint_ended(durable);
                if let Some(block) = durable.and_then(|height| self.ledger.block(height)) {
                    out.append(Entry::Base(block.clone()));
                }
                out.log(LogTask::PruneBelow(self.retention.durable().minus(LOG_SLACK_HEIGHTS)));
            }

            Report::PieceServed(peer, piece) => {
                self.pieces_asked.entry(peer).and_modify(|asked| *asked -= 1);
                out.tell(peer, PeerMessage::Piece(piece));
            }
            Report::PiecesWanted(requests) => {
                requests
                    .into_iter()
                    .for_each(|(peer, request)| out.tell(peer, PeerMessage::FetchPiece(request)));
            }
            Report::PieceTaken(from) => self.catch_up.piece_taken(from),
            Report::Stranded => self.catch_up.stranded(),
            Report::Downloaded(restored) => {
                tracing::info!(height = %restored.summary.block.height, "the snapshot is complete");
                self.tallies.add("tess_snapshots_fetched_total", 1);
                out.append(Entry::Base(restored.summary.block.clone()));
                self.consensus.jump(now, restored.summary.block.clone());
                self.restart_from(now, *restored);
                self.retention.checkpoint_soon(now);
            }
            Report::Damaged(why) => {
                tracing::error!("the state is damaged ({why}); answering nothing until it is fetched again");
                out.state(StateTask::Reset);
                self.distrust_state();
            }
            Report::DiskFailed(why) => out.halt(why),
        }
    }
}
