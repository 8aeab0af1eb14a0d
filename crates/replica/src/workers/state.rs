use std::sync::Arc;

use tess_disk::Disk;
use tess_execution::Executor;
use tess_protocol::api::{Rejection, Response};
use tess_protocol::keys::KeyRange;
use tess_protocol::limits::{FRAME_BYTES_MAX, READ_BYTES_MAX};
use tess_protocol::{
    Certificate, Endorsement, FinalizedBlock, Header, Height, NodeId, NodeIndex, NodeSet, Parcel, Proof,
    SubnetId, Time, decode, encode,
};
use tess_state::{Download, Error, FORESEEN_KEYS, Progress, State, Written};

use crate::certifier::UNCERTIFIED_MAX;
use crate::job::{Question, Report, Restored, StateTask, Task};
use crate::{Config, ConnectionId, Done, Job, Worker};

/// Proofs made in one go, so that a flood of large reads can neither hold up a block nor fill memory.
const PROOF_BYTES_MAX: usize = 16 << 20;
/// This much is better written while there is nothing else to do than in the next surge.
const LULL_CHECKPOINT_BYTES: usize = 16 << 20;
const PARCELS_AT_ONCE_MAX: usize = 4;

/// Owns the state: executes blocks, and between them makes proofs, checkpoints and snapshot pieces.
pub(crate) struct StateWorker {
    subnet: SubnetId,
    state: State,
    executor: Executor,
    /// What proofs are made under. Absent while the state cannot be trusted, or before the first certificate.
    certificate: Option<Certificate>,
    pinned: Vec<Height>,
    download: Option<(Certificate, Download)>,
    /// Everyone who has been named for the download's target. Naming one again does not wipe its slate.
    sources: NodeSet,
    /// How many states it has taken up.
    adopted: u64,
    /// From a failed check until the replica has answered it with a reset.
    damaged: bool,
    /// As last reported.
    outrun: bool,
    reports: Vec<Report>,
}

impl Worker for StateWorker {
    fn run(&mut self, jobs: Vec<Job>) -> Vec<Done> {
        for job in jobs {
            if let Task::State(task) = job.0
                && let Err(error) = self.perform(task).and_then(|()| self.state.health())
                && !std::mem::replace(&mut self.damaged, true)
            {
                (self.certificate, self.download) = (None, None);
                self.reports.push(Report::Damaged(error.to_string()));
            }
        }
        if self.outrun != self.state.is_outrun() {
            self.outrun = !self.outrun;
            self.reports.push(Report::Outrun(self.outrun));
        }
        self.reports.drain(..).map(Done).collect()
    }

    fn with_state(&mut self, visit: &mut dyn FnMut(&mut State)) {
        visit(&mut self.state);
    }
}

impl StateWorker {
    pub(crate) fn open(config: &Config, disk: Arc<dyn Disk>) -> Result<(Self, Restored), Error> {
        let subnet = config.identity.node.subnet;
        let (state, checkpoint) = State::open(disk, config.memory_budget_bytes)?;
        state
            .damage_at_open()
            .iter()
            .for_each(|damage| tracing::warn!("{damage}; it will be fetched from peers"));
        let mut worker = Self {
            subnet,
            state,
            executor: Executor::new(config.network.clone(), subnet, config.module_cache.clone()),
            certificate: None,
            pinned: Vec::new(),
            download: None,
            sources: NodeSet::EMPTY,
            adopted: 0,
            damaged: false,
            outrun: false,
            reports: Vec::new(),
        };
        let certificate = checkpoint.and_then(|checkpoint| decode(&checkpoint.note).ok());
        let restored = worker.adopt(certificate).or_else(|error| {
            tracing::warn!("the checkpoint is damaged ({error}); the state will be fetched from peers");
            worker.state.reset()?;
            worker.adopt(None)
        })?;
        Ok((worker, restored))
    }

    /// Takes up a state that came from the disk or from peers.
    fn adopt(&mut self, certificate: Option<Certificate>) -> Result<Restored, Error> {
        let summary = self.executor.summary(&mut self.state);
        let outcomes = tess_routing::outcomes_in(&mut self.state);
        self.state.health()?;
        self.certificate = certificate;
        self.adopted += 1;
        self.pinned = certificate.iter().map(|certificate| certificate.header.height).collect();
        Ok(Restored { certificate, summary, outcomes })
    }

    /// Every task that the replica counts is answered, whatever goes wrong.
    fn perform(&mut self, task: StateTask) -> Result<(), Error> {
        match task {
            StateTask::Execute(_) if self.damaged => {}
            StateTask::Execute(block) => self.execute(&block)?,
            StateTask::Certified { certificate, pinned } => {
                let is_held = self.state.root(certificate.header.height.0) == Some(certificate.header.root);
                if is_held && !self.damaged {
                    (self.certificate, self.pinned) = (Some(certificate), pinned);
                    self.release_below(certificate.header.height);
                }
            }
            StateTask::Prove(questions) => self.prove(questions),
            StateTask::Pack { to, from_slice, endorsement } => self.pack(to, from_slice, &endorsement),
            StateTask::StartCheckpoint => self.start_checkpoint(),
            StateTask::ContinueCheckpoint(written) => self.continue_checkpoint(written),
            StateTask::ServePiece(peer, request) => {
                self.reports.push(Report::PieceServed(peer, self.state.serve(&request)));
            }
            StateTask::Reset => match self.state.reset() {
                Ok(()) => self.damaged = false,
                Err(error) => {
                    self.reports.push(Report::DiskFailed(format!("could not clear the state: {error}")))
                }
            },
            StateTask::Download { attempt, .. } | StateTask::StartOver { attempt }
                if self.damaged || attempt < self.adopted => {}
            StateTask::StartOver { .. } => {
                self.download = None;
                self.state.reset()?;
                let restored = self.adopt(None)?;
                self.reports.push(Report::Downloaded(Box::new(restored)));
            }
            StateTask::Download { now, certificate, peers, .. } => {
                self.aim_download(certificate, peers);
                self.advance_download(now)?;
            }
            StateTask::ReceivePiece { now, from, piece } => {
                self.reports.push(Report::PieceTaken(from));
                if let Some((_, download)) = &mut self.download {
                    download.receive(&mut self.state, from.0.into(), piece, millis(now));
                    self.advance_download(now)?;
                }
            }
        }
        Ok(())
    }

    fn execute(&mut self, finalized: &FinalizedBlock) -> Result<(), Error> {
        let executed = Box::new(self.executor.execute(&mut self.state, finalized)?);
        let block = &finalized.block;
        let (height, time) = (block.height, block.time);
        let header = Header { subnet: self.subnet, height, time, block: block.hash(), root: executed.root };
        // Further back than the certifier looks, since it hears of this block only later.
        self.release_below(height.minus(2 * UNCERTIFIED_MAX as u64));
        let is_a_lull = executed.messages == 0 && self.state.changed_bytes() > LULL_CHECKPOINT_BYTES;
        let wants_checkpoint = is_a_lull || self.state.wants_checkpoint();
        self.reports.push(Report::Executed { header, executed, wants_checkpoint });
        Ok(())
    }

    fn release_below(&mut self, height: Height) {
        let serving = self.certificate.map(|certificate| certificate.header.height);
        let is_needed = |version: &Height| {
            *version >= height || Some(*version) == serving || self.pinned.contains(version)
        };
        let spent: Vec<_> = self.state.versions().map(Height).filter(|version| !is_needed(version)).collect();
        spent.into_iter().for_each(|version| self.state.release(version.0));
    }

    fn prove(&mut self, questions: Vec<(ConnectionId, Question)>) {
        let (mut responses, mut bytes) = (Vec::with_capacity(questions.len()), 0);
        for questions in questions.chunks(FORESEEN_KEYS) {
            self.foresee(questions);
            responses.extend(
                questions.iter().map(|(asker, question)| (*asker, self.answer(question, &mut bytes))),
            );
        }
        self.reports.push(Report::Proven(responses));
    }

    fn foresee(&mut self, questions: &[(ConnectionId, Question)]) {
        let Some(certificate) = &self.certificate else { return };
        self.state.foresee_at(certificate.header.height.0, |foresight| {
            for (_, Question::Read(_, ranges) | Question::Outcomes(ranges)) in questions {
                ranges.iter().take(FORESEEN_KEYS).for_each(|range| foresight.expect([&range.start]));
            }
        });
    }

    /// `bytes` counts what reads have taken.
    fn answer(&mut self, question: &Question, bytes: &mut usize) -> Option<Response> {
        match question {
            Question::Outcomes(ranges) => self.proof(ranges, FRAME_BYTES_MAX * 3 / 4).map(Response::Outcomes),
            Question::Read(tag, _) if *bytes > PROOF_BYTES_MAX => {
                Some(Response::Read(*tag, Err(Rejection::Overloaded)))
            }
            Question::Read(tag, ranges) => {
                let proof = self.proof(ranges, READ_BYTES_MAX);
                *bytes += proof.as_ref().map_or(0, |proof| proof.witness.len());
                Some(Response::Read(*tag, proof.ok_or(Rejection::Unavailable)))
            }
        }
    }

    fn proof(&mut self, ranges: &[KeyRange], bytes_max: usize) -> Option<Proof> {
        let certificate = self.certificate?;
        let ranges: Vec<_> = ranges.iter().map(KeyRange::bounds).collect();
        let witness = self.state.witness(certificate.header.height.0, &ranges, bytes_max).ok()?;
        Some(Proof { certificate, witness: witness.into() })
    }

    fn pack(&mut self, to: NodeId, from_slice: u64, endorsement: &Endorsement) {
        let (mut parcels, mut end) = (Vec::new(), from_slice);
        while self.certificate.is_some_and(|certificate| certificate.header == endorsement.header)
            && let Ok((witness, next)) =
                tess_routing::pack(&mut self.state, endorsement.header.height, to.subnet, end)
            && (next > end || parcels.is_empty())
        {
            let is_full = witness.len() >= tess_protocol::limits::SLICE_BYTES_MAX;
            parcels.push(Parcel { endorsement: endorsement.clone(), witness: witness.into() });
            end = next;
            if !is_full || parcels.len() == PARCELS_AT_ONCE_MAX {
                break;
            }
        }
        self.reports.push(Report::Packed { to, parcels, end });
    }

    /// A checkpoint is always of a certified state, and carries its certificate.
    fn start_checkpoint(&mut self) {
        let part = self.certificate.filter(|_| !self.state.is_checkpointing()).and_then(|certificate| {
            self.state.checkpoint(certificate.header.height.0, encode(&certificate)).ok()
        });
        self.reports.push(part.map_or(Report::CheckpointEnded(None), Report::CheckpointPart));
    }

    fn continue_checkpoint(&mut self, written: Written) {
        self.reports.push(match self.state.checkpointed(written) {
            Ok(Progress::More(part)) => Report::CheckpointPart(part),
            Ok(Progress::Durable(version)) => Report::CheckpointEnded(Some(Height(version))),
            Ok(Progress::Done) | Err(_) => Report::CheckpointEnded(None),
        });
    }

    fn aim_download(&mut self, certificate: Certificate, peers: NodeSet) {
        let Header { height, root, .. } = certificate.header;
        let is_same = self.download.as_ref().is_some_and(|(target, _)| *target == certificate);
        let named = if is_same { self.sources } else { NodeSet::EMPTY };
        self.sources = named.union(peers);
        let peers: Vec<_> = peers.iter().map(|peer| peer.0.into()).collect();
        match &mut self.download {
            Some((target, download)) if !is_same || self.sources != named || download.is_stranded() => {
                download.retarget(height.0, root, &peers);
                *target = certificate;
            }
            None => {
                self.download = Some((certificate, Download::new(height.0, root, &peers)));
                self.certificate = None;
            }
            Some(_) => {}
        }
        self.download.iter_mut().for_each(|(_, download)| download.keep_only(&peers));
    }

    fn advance_download(&mut self, now: Time) -> Result<(), Error> {
        let Some((_, download)) = &mut self.download else { return Ok(()) };
        let requests = download.requests(&mut self.state, millis(now)).into_iter();
        let requests = requests.map(|(peer, request)| (NodeIndex(peer as u8), request));
        self.reports.push(Report::PiecesWanted(requests.collect()));
        self.reports.extend(download.spill(&mut self.state)?.map(Report::CheckpointPart));

        if let Some((certificate, download)) = self.download.take_if(|(_, download)| download.is_complete()) {
            download.finish(&mut self.state)?;
            let restored = self.adopt(Some(certificate))?;
            self.reports.push(Report::Downloaded(Box::new(restored)));
        } else if self.download.as_ref().is_some_and(|(_, download)| download.is_stranded()) {
            self.reports.push(Report::Stranded);
        }
        Ok(())
    }
}

fn millis(now: Time) -> u64 {
    now.0 / 1000
}
