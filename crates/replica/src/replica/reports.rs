//! What the workers report when a job is done.

use tess_protocol::Time;

use super::Replica;
use crate::PeerMessage;
use crate::job::{Entry, Report, StateTask, Task};

impl Replica {
    pub(super) fn on_report(&mut self, now: Time, report: Report) {
        let out = &mut self.out;
        match report {
            Report::Synced(token) => self.consensus.synced(token),
            Report::SyncedExecuted(height) => self.retention.synced(height),
            Report::CallsChecked(checked) => self.admission.checked(now, checked),
            Report::Verified(batches) => {
                for (batch, spans) in batches {
                    self.intake.verified(&batch, spans.is_some());
                    self.stream_receiver.note_carried(batch.id(), spans.unwrap_or_default());
                }
            }
            Report::Executed { header, executed } => self.on_executed(now, header, &executed),
            Report::StreamProven(proven) => out.send_to_other_subnets(self.stream_sender.proven(now, proven)),

            Report::Outrun(outrun) => self.ledger.hold(now, outrun),
            Report::CheckpointPart(part) => out.work(Task::Checkpoint(part)),
            Report::CheckpointWritten(Ok(written)) => out.state(StateTask::ContinueCheckpoint(written)),
            Report::CheckpointWritten(Err(error)) => {
                out.halt(format!("could not write a checkpoint: {error}"))
            }
            Report::Checkpointed(height) => {
                if let Some(block) = self.ledger.block(height) {
                    out.append(Entry::Base(block.clone()));
                }
                self.retention.checkpointed(height, out);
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
            Report::Adopted(restored, origin) => {
                out.state(StateTask::AcknowledgeAdoption);
                self.adopt(now, *restored, origin);
            }
            Report::Fatal(why) => out.halt(why),
        }
    }
}
