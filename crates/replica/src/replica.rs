//! Which part of the replica hears of what, and in which order they act.

use std::collections::BTreeMap;
use std::time::Duration;

use tess_consensus::{Consensus, Output};
use tess_execution::{Executed, Summary};
use tess_protocol::api::{Evidence, Phase, Rejection, Request, Response, Status};
use tess_protocol::{
    Certificate, Endorsement, Header, Height, NetworkId, NodeId, NodeIndex, SignedCall, Time, encode,
};

use crate::catch_up::CatchUp;
use crate::certifier::{Certifier, Finding};
use crate::courier::Courier;
use crate::desk::Desk;
use crate::draws::Draws;
use crate::intake::Intake;
use crate::job::{Entry, LogTask, Report, Restored, StateTask, Task};
use crate::ledger::{Ledger, keep_batches};
use crate::mailroom::{BUSY_STREAMS_MAX, Mailroom};
use crate::outbox::Outbox;
use crate::rations::Rations;
use crate::retention::Retention;
use crate::status::Tallies;
use crate::supply::Supply;
use crate::{Config, ConnectionId, Core, Effect, Input, OpenError, PeerMessage};

/// A replica whose newest certificate is older than this, or this many heights behind a quorum, serves nobody.
const STALE_AFTER: Duration = Duration::from_secs(5);
const STALE_HEIGHTS: u64 = 12;
/// A block that takes this much longer than twice its gas accounts for has had to wait for a processor.
const STRAIN: Duration = Duration::from_millis(40);
/// The log reaches this far below the checkpoint, for peers whose own is older after a power cut.
const LOG_SLACK_HEIGHTS: u64 = 64;
/// Snapshot pieces that one peer may have waiting for the state worker.
const PIECES_ASKED_MAX: usize = 16;

pub struct Replica {
    network: NetworkId,
    me: NodeId,
    intake: Intake,
    consensus: Consensus,
    ledger: Ledger,
    certifier: Certifier,
    desk: Desk,
    courier: Courier,
    mailroom: Mailroom,
    draws: Draws,
    retention: Retention,
    catch_up: CatchUp,
    /// When the state next has something to run, even if nothing more comes in.
    state_wakes_at: Time,
    /// Whether the newest certificate is for a block that this replica executed since it started.
    certified_live: bool,
    pieces_asked: BTreeMap<NodeIndex, usize>,
    rations: Rations,
    /// As of the last poll.
    phase: Phase,
    tallies: Tallies,
    out: Outbox,
}

impl Core for Replica {
    fn handle(&mut self, now: Time, input: Input) {
        match input {
            Input::Peer(from, message) if from.subnet == self.me.subnet => {
                self.on_peer(now, from.index, message)
            }
            Input::Peer(from, message) => self.on_foreigner(now, from, message),
            Input::Requests(connection, requests) => {
                let phase = self.phase(now);
                requests.into_iter().for_each(|request| self.on_request(now, phase, connection, request));
            }
            // What waits for a closed connection is dropped by the shell, or expires.
            Input::Closed(_) => {}
            Input::Done(done) => self.on_report(now, done.0),
        }
    }

    fn poll(&mut self, now: Time) -> Vec<Effect> {
        self.run_consensus(now);
        self.collect_parcels(now);
        if !self.catch_up.is_syncing() {
            self.ledger.poll(now, &mut self.intake.pool, &mut self.out);
            self.certify(now);
            self.draws.poll(now, &mut self.certifier, &mut self.out);
        }
        self.intake.poll(now, self.consensus.next_proposal_due(), &mut self.out);
        self.desk.poll(now, self.certifier.height(), &mut self.out);

        let phase = self.phase(now);
        if phase != std::mem::replace(&mut self.phase, phase) {
            tracing::info!(?phase, certified = %self.certifier.height(), "the replica's phase has changed");
        }
        if phase != Phase::Serving {
            self.catch_up.poll(now, &self.ledger, &self.certifier, &mut self.out);
        }
        let effects = self.out.take();
        self.tallies.polled(&effects, self.consensus.ended_rounds());
        effects
    }

    fn deadline(&self) -> Time {
        let by_phase = match self.phase {
            Phase::Serving => self.certifier.deadline(),
            Phase::Behind => self.certifier.deadline().min(self.catch_up.deadline()),
            Phase::Syncing => self.catch_up.deadline(),
        };
        by_phase.min(self.consensus.deadline()).min(self.intake.deadline()).min(self.desk.deadline())
    }

    fn status(&self, now: Time) -> Status {
        let gauges = [
            ("tess_checkpoint_height", self.retention.durable().0),
            ("tess_finalized_bytes_total", self.ledger.bytes()),
            ("tess_quorum_executed_height", self.certifier.frontier().0),
            ("tess_snapshot_target_height", self.catch_up.target().0),
            ("tess_admission_queue_calls", self.intake.waiting_calls() as u64),
            ("tess_own_unfinalized_bytes", self.intake.pool.own_backlog().1 as u64),
        ];
        Status {
            node: self.me,
            phase: self.phase(now),
            notarized: self.consensus.notarized(),
            finalized: self.consensus.finalized(),
            executed: self.ledger.executed_height(),
            certificate: self.certifier.newest().copied(),
            rounds: self.consensus.rounds(),
            backlogs: self.courier.backlogs(),
            busiest: self.tallies.busiest(),
            liars: self.consensus.liars().iter().collect(),
            metrics: self.tallies.metrics(gauges),
            evidence: self.consensus.evidence().map(|proof| Evidence(encode(proof))).collect(),
        }
    }
}

impl Replica {
    pub(crate) fn new(
        config: Config,
        restored: Restored,
        log: Vec<Entry>,
        now: Time,
    ) -> Result<Self, OpenError> {
        let Config { network, identity, timing, rigging, .. } = config;
        let me = identity.node;
        let subnet = network.subnet(me.subnet).ok_or(OpenError::Stranger)?;
        // Secret, so that clients cannot choose ids that collide in this node's tables.
        let seed =
            tess_ingress::fingerprint(tess_protocol::CallId(tess_crypto::Hash::of(&identity.link.seed())));

        let mut intake = Intake::new(now, me.index, subnet, timing, seed);
        let (mut records, mut base) = (Vec::new(), restored.summary.block.clone());
        for entry in log {
            match entry {
                Entry::Consensus(record) => records.push(*record),
                Entry::Batch(height, batch) => intake.pool.restore(now, height, batch),
                Entry::Base(block) if block.height > base.height => base = block,
                Entry::Base(_) => {}
            }
        }
        let ledger = Ledger::from_log(now, &base, &records);
        let mut replica = Self {
            network: network.id,
            me,
            intake,
            ledger,
            certifier: Certifier::new(subnet, &identity)?,
            desk: Desk::new(seed),
            courier: Courier::new(&network, me.index),
            mailroom: Mailroom::new(
                network.clone(),
                me,
                rigging.busy_streams_max.unwrap_or(BUSY_STREAMS_MAX),
            ),
            draws: Draws::new(&identity),
            retention: Retention::new(now, me.index, subnet.members.len(), restored.summary.block.height),
            catch_up: CatchUp::new(now, me.subnet, subnet.faults()),
            state_wakes_at: Time::NEVER,
            certified_live: false,
            pieces_asked: BTreeMap::new(),
            rations: Rations::default(),
            phase: Phase::Behind,
            tallies: Tallies::default(),
            out: Outbox::new(me, subnet.everyone()),
            consensus: Consensus::new(network.clone(), &identity, timing, base, records, now),
        };
        replica.restart_from(now, restored);
        Ok(replica)
    }

    /// Rule H5. A replica takes calls and serves reads only while it can tell that it is current.
    fn phase(&self, now: Time) -> Phase {
        let is_fresh = |Certificate { header, .. }: &Certificate| {
            now.since(header.time) < STALE_AFTER
                && self.certifier.frontier().above(header.height) < STALE_HEIGHTS
        };
        if self.catch_up.is_syncing() {
            Phase::Syncing
        } else if self.certified_live
            && self.consensus.is_caught_up()
            && self.consensus.has_outlived_its_past()
            && self.certifier.newest().is_some_and(is_fresh)
        {
            Phase::Serving
        } else {
            Phase::Behind
        }
    }

    fn on_request(&mut self, now: Time, phase: Phase, connection: ConnectionId, request: Request) {
        let available = if phase == Phase::Serving { Ok(()) } else { Err(Rejection::Unavailable) };
        match request {
            Request::Call(call) => {
                let id = call.id();
                if let Err(why) = self
                    .check_address(&call)
                    .and(available)
                    .and_then(|()| self.on_call(now, connection, call))
                {
                    self.out.reject(connection, id, why);
                }
            }
            Request::Read(tag, read) => {
                self.tallies.add("tess_reads_total", 1);
                let certified = self.certifier.height();
                if let Err(why) =
                    available.and_then(|()| self.desk.read(now, certified, connection, tag, read))
                {
                    self.out.respond(connection, Response::Read(tag, Err(why)));
                }
            }
            Request::Certificate(tag, height) => {
                let certificate = height.map_or(self.certifier.newest(), |height| self.certifier.at(height));
                self.out.respond(connection, Response::Certificate(tag, certificate.copied()));
            }
            Request::Status(tag) => {
                self.out.respond(connection, Response::Status(tag, Box::new(self.status(now))))
            }
        }
    }

    fn check_address(&self, call: &SignedCall) -> Result<(), Rejection> {
        if call.network() != self.network {
            Err(Rejection::WrongNetwork)
        } else if call.cell().subnet != self.me.subnet {
            Err(Rejection::WrongSubnet(self.me.subnet))
        } else {
            Ok(())
        }
    }

    fn on_call(&mut self, now: Time, connection: ConnectionId, call: SignedCall) -> Result<(), Rejection> {
        let is_coming = self.intake.recent.contains(call.id()) && !self.desk.loses_patience(now, call.id());
        if is_coming || self.desk.knows(call.id()) {
            self.desk.watch(now, connection, call.id(), &mut self.out);
            Ok(())
        } else {
            self.intake.offer(now, call, connection)
        }
    }

    fn on_peer(&mut self, now: Time, from: NodeIndex, message: PeerMessage) {
        let out = &mut self.out;
        match message {
            PeerMessage::Consensus(message) => self.consensus.handle(now, from, message),
            PeerMessage::Batch(batch) => self.intake.pool.receive(now, from, batch),
            PeerMessage::Attest(batches) => self.intake.attested(now, from, &batches),
            PeerMessage::FetchBatches(wanted) => {
                self.rations.serve(now, from, || self.intake.serve(from, &wanted, out))
            }
            PeerMessage::HeaderShare(share) => self.certifier.receive_share(from, share),
            PeerMessage::FetchCertificate(height) => {
                if let Some(certificate) = self.certifier.at(height) {
                    out.tell(from, PeerMessage::Certificate(*certificate));
                }
            }
            PeerMessage::Certificate(certificate) => self.certifier.receive_certificate(from, certificate),
            PeerMessage::DrawShare(height, share) => self.draws.receive(from, height, share),
            PeerMessage::FetchBlocks(height) => self.rations.serve(now, from, || {
                let blocks = self.ledger.blocks_below(height);
                let bytes = borsh::object_length(&blocks).unwrap_or(0);
                out.tell(from, PeerMessage::Blocks(blocks));
                bytes
            }),
            PeerMessage::Blocks(blocks) => self.ledger.fill_gap(&blocks),
            PeerMessage::FetchSnapshots => out.tell(from, PeerMessage::Snapshots(self.retention.pins())),
            PeerMessage::Snapshots(offers) => self.catch_up.receive_offers(from, offers),
            PeerMessage::FetchPiece(request) => {
                let asked = self.pieces_asked.entry(from).or_default();
                if *asked < PIECES_ASKED_MAX {
                    *asked += 1;
                    out.state(StateTask::ServePiece(from, request));
                }
            }
            PeerMessage::Piece(piece) => {
                self.tallies.received_piece(&piece);
                self.catch_up.receive_piece(now, from, piece, out);
            }
            PeerMessage::Parcel(_) | PeerMessage::Subscribe(_) | PeerMessage::Collect(_) => {}
        }
    }

    fn on_foreigner(&mut self, now: Time, from: NodeId, message: PeerMessage) {
        match message {
            PeerMessage::Parcel(parcel) => {
                let repeats = self.mailroom.receive(from, parcel);
                if repeats {
                    self.courier.acknowledge_again(from.subnet);
                }
            }
            PeerMessage::Subscribe(from_slice) => {
                self.courier.subscribe(now, from, from_slice, &mut self.out)
            }
            PeerMessage::Collect(from_slice) => self.courier.collect(now, from, from_slice, &mut self.out),
            _ => {}
        }
    }

    fn on_report(&mut self, now: Time, report: Report) {
        let out = &mut self.out;
        match report {
            Report::Synced(token) => self.consensus.synced(token),
            Report::Screened { signed, forged } => {
                for (call, connection) in forged {
                    out.reject(connection, call.id(), Rejection::BadSignature);
                }
                for (call, connection) in &signed {
                    self.desk.watch(now, *connection, call.id(), out);
                }
                self.intake.screened(now, signed.into_iter().map(|(call, _)| call).collect(), out);
            }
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

    fn run_consensus(&mut self, now: Time) {
        let mut supply = Supply {
            lag: self.certifier.lag_behind(self.consensus.finalized()),
            faults: self.certifier.faults(),
            state_has_work: now >= self.state_wakes_at,
            intake: &mut self.intake,
            mailroom: &mut self.mailroom,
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
                    self.ledger.finalized(block);
                }
            }
        }
    }

    fn collect_parcels(&mut self, now: Time) {
        self.consensus.look_ahead(self.mailroom.is_crowded());
        if let Some(height) = self.consensus.own_turn_ahead() {
            let chain = || self.ledger.unexecuted_batches(&self.consensus.unfinalized());
            self.mailroom.collect(now, height, chain, &mut self.out);
        }
    }

    fn on_executed(&mut self, now: Time, header: Header, executed: &Executed) {
        let took = self.ledger.executed(now, &executed.summary.block);
        tracing::debug!(height = %header.height, ?took, gas = executed.gas_used, executed.messages, "executed");
        self.intake.review(now, took > 2 * Duration::from_nanos(executed.gas_used) + STRAIN);
        self.tallies.add("tess_execution_microseconds_total", took.as_micros() as u64);
        self.tallies.executed(executed);

        self.certifier.executed(now, header, &mut self.out);
        let (waits, waited) = self.desk.executed(now, header.height, executed, &mut self.out);
        self.tallies.add("tess_call_wait_microseconds_count", waits);
        self.tallies.add("tess_call_wait_microseconds_sum", waited.as_micros() as u64);
        executed.turned_away.iter().for_each(|(call, _)| self.intake.recent.remove(*call));
        executed.deployed.iter().for_each(|wasm| self.out.work(Task::Compile(wasm.clone())));
        self.follow(now, &executed.summary);
    }

    /// Tells each part what it needs to know of the newest state.
    fn follow(&mut self, now: Time, summary: &Summary) {
        self.intake.follow(summary);
        self.mailroom.executed(now, &summary.streams, self.phase == Phase::Serving, &mut self.out);
        self.courier.executed(summary.block.height, summary.streams.clone());
        self.draws.want(now, summary.draw_wanted);
        self.state_wakes_at =
            if summary.has_backlog { now } else { summary.next_timer.unwrap_or(Time::NEVER) };
    }

    fn certify(&mut self, now: Time) {
        for finding in self.certifier.poll(now, &mut self.out) {
            match finding {
                Finding::Certified(certificate, endorsement) => {
                    self.on_certified(now, certificate, endorsement)
                }
                Finding::Diverged { ours, theirs } => {
                    tracing::error!(
                        height = %ours.height, ours = %ours.root, certified = %theirs.root,
                        "this replica's state differs from the certified one; answering nothing until it is fetched again"
                    );
                    return self.distrust_state();
                }
            }
        }
    }

    fn on_certified(&mut self, now: Time, certificate: Certificate, endorsement: Option<Endorsement>) {
        let height = certificate.header.height;
        tracing::debug!(%height, age = ?now.since(certificate.header.time), "certified");
        self.certified_live = true;
        let history_moved = self.retention.certified(certificate, &mut self.out);
        self.courier.certified(now, height, endorsement, &mut self.out);
        self.desk.certified(height);
        self.retention.checkpoint_if_due(now, height, &mut self.out);
        if history_moved {
            self.forget_below(now, self.retention.history_from());
        }
    }

    fn forget_below(&mut self, now: Time, height: Height) {
        self.consensus.forget_below(height);
        self.ledger.forget_below(height);
        self.intake.pool.forget_below(now, height);
        self.mailroom.retain_carried(|batch| self.intake.pool.get(batch).is_some());
    }

    fn distrust_state(&mut self) {
        self.tallies.add("tess_states_distrusted_total", 1);
        self.retention.restart_from(None);
        self.catch_up.need_snapshot();
    }

    /// Goes on from a checkpoint or a snapshot.
    fn restart_from(&mut self, now: Time, restored: Restored) {
        self.certified_live = false;
        self.catch_up.finished();
        self.ledger.restart_from(now, &restored.summary.block);
        self.certifier.restart_from(restored.certificate);
        self.retention.restart_from(restored.certificate);
        self.desk.restart_from(&restored);
        self.follow(now, &restored.summary);
    }
}
