//! Has a subnet that was restored go on with its streams from where a peer has them (rules `slices.stamps` and `realign.proof`).
//!
//! The restored subnet asks a question, the peer writes its answer in its state, and a proof of that row comes back. The operator
//! carries both, since the streams have stopped. No clock is involved.
//!
//! **`realign.proof`.** A false or outdated head would drop messages. So a first call of `realign` returns a
//! question, with a number from its block's hash and up to 1,024 runs of the unacknowledged slices.
//! `answer_realign` has the peer write that in its state, with its head and its position in each run. The
//! next `realign` for that peer uses the question up, and must bring a certified proof of its answer.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use tess_crypto::threshold::Verifier;
use tess_protocol::restore::NEEDS_BACKUP_HEIGHT;
use tess_protocol::{Certificate, Height, Network, Proof, SubnetId, Time, TimeGaps, decode, keys};
use tess_state::Witness;

use crate::bounds::{QUESTION_RUNS_MAX, ROW_BYTE_GAS, ROW_GAS};
use crate::layout::{self, Rows, numbered};
use crate::streams::origins::{Origin, Progress, Run, digest};
use crate::streams::stamps::{Stamp, Stamps};
use crate::{BlockContext, StreamHead};

/// Asks a peer how far it has got in the runs that made the slices which it has not acknowledged.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct RealignQuestion {
    /// Nobody knew it before the question was asked, so a state that holds the answer is later than that.
    challenge: Stamp,
    runs: Vec<Run>,
}

/// The row under [`keys::realign_answer`].
#[derive(BorshSerialize, BorshDeserialize)]
struct RealignAnswer {
    question: RealignQuestion,
    /// The answering subnet's.
    #[borsh(serialize_with = "write_head", deserialize_with = "read_head")]
    head: StreamHead,
    /// For each run of the question.
    progress: Vec<Progress>,
    gaps: TimeGaps,
}

/// Subnets of different versions realign with each other, so an answer has only the fields that a head had in version 19.
fn write_head(head: &StreamHead, to: &mut impl io::Write) -> io::Result<()> {
    let counts = [head.sent, head.acknowledged, head.received];
    let stamps = [head.sent_stamp, head.received_stamp, head.acknowledged_stamp];
    (counts, stamps, head.outage, head.peers_outage, head.realigned_at).serialize(to)
}

fn read_head(from: &mut impl io::Read) -> io::Result<StreamHead> {
    let (counts, stamps, outage, peers_outage, realigned_at): ([u64; 3], [Stamp; 3], _, _, _) =
        BorshDeserialize::deserialize_reader(from)?;
    let ([sent, acknowledged, received], [sent_stamp, received_stamp, acknowledged_stamp]) = (counts, stamps);
    Ok(StreamHead {
        sent,
        acknowledged,
        received,
        sent_stamp,
        received_stamp,
        acknowledged_stamp,
        outage,
        peers_outage,
        realigned_at,
        delegation: None,
    })
}

impl RealignAnswer {
    /// `None` if it cannot tell. A run that was not asked about has begun since the question.
    fn has_taken(&self, origin: Origin) -> Option<bool> {
        match self.question.runs.iter().zip(&self.progress).find(|(run, _)| **run == origin.run) {
            Some((_, progress)) => origin.is_taken(*progress, &self.gaps),
            None => Some(false),
        }
    }
}

/// The proof's witness, if it is of a state that the subnet in its header has certified. This costs a pairing.
pub fn certified_witness<'a>(network: &Network, proof: &'a Proof) -> Option<Witness<'a>> {
    let Certificate { header, signature } = proof.certificate;
    let verifier = Verifier::new(&network.subnet(header.subnet)?.certifying.key).ok()?;
    if !verifier.verify(&header.message(network.id), &signature) {
        return None;
    }
    Witness::parse(&proof.witness).ok().filter(|witness| witness.root() == header.root)
}

impl BlockContext {
    /// The operator's first step, on the restored subnet.
    pub fn begin_realigning(&mut self, peer: SubnetId) -> RealignQuestion {
        let head = self.router.streams.get(&peer).copied().unwrap_or_default();
        // Each run comes with its place among its maker's, so that a liar's many runs are the first to be left out.
        let mut runs = Vec::<(usize, Run)>::new();
        for number in head.acknowledged..head.sent {
            self.meter.gas_used += ROW_GAS;
            let Some(Stamps { origin: Origin { run, .. }, .. }) = self.stamps_of(peer, number) else {
                continue;
            };
            if !runs.iter().any(|(_, it)| *it == run) {
                runs.push((runs.iter().filter(|(_, it)| it.maker == run.maker).count(), run));
                runs.sort_by_key(|(place, _)| *place);
                runs.truncate(QUESTION_RUNS_MAX);
            }
        }
        let (challenge, _) = self.streams.stamper.stamp(&mut self.state, 0);
        let question = RealignQuestion { challenge, runs: runs.into_iter().map(|(_, run)| run).collect() };
        self.router.counters.liveness.entry(peer).or_default().open_question = digest(&question);
        question
    }

    /// The second step, on the peer. It changes no stream.
    pub fn answer_realigning(
        &mut self,
        restored: SubnetId,
        question: RealignQuestion,
    ) -> Result<bool, &'static str> {
        if question.runs.len() > QUESTION_RUNS_MAX {
            return Err("no subnet asks about so many runs");
        }
        let head = self.router.streams.get(&restored).copied();
        let progress = question.runs.iter().map(|run| self.progress_in(restored, *run)).collect();
        let gaps = self.state.read(&keys::stamp_gaps(restored)).unwrap_or_default();
        let answer = RealignAnswer { question, head: head.unwrap_or_default(), progress, gaps };
        self.meter.gas_used += self.state.write(&keys::realign_answer(restored), &answer) * ROW_BYTE_GAS;
        Ok(head.is_some())
    }

    /// The third step, on the restored subnet. Returns whether a stream had to move. The error's words are certified.
    pub fn finish_realigning(
        &mut self,
        network: &Network,
        peer: SubnetId,
        proof: &Proof,
        backup_height: Option<Height>,
    ) -> Result<bool, &'static str> {
        let liveness = self.router.counters.liveness.get_mut(&peer);
        let asked = liveness
            .map(|liveness| std::mem::take(&mut liveness.open_question))
            .filter(|asked| *asked != 0)
            .ok_or("`realign` must first be called without a proof")?;
        let answer: RealignAnswer = certified_witness(network, proof)
            .filter(|_| proof.certificate.header.subnet == peer)
            .and_then(|witness| decode(witness.get(&keys::realign_answer(self.router.here)).ok()??).ok())
            .ok_or("that is no proof of an answer of the peer's")?;
        // A genuine head may be from a time that the peer has since lost.
        if digest(&answer.question) != asked {
            return Err("the proof is older than the first call of `realign`, or answers another question");
        }
        let doubted = self.first_doubted_height();
        let has_taken = |origin: Origin| match (answer.has_taken(origin), origin.height(), backup_height) {
            (_, Some(height), Some(backup)) if height > backup => Some(false),
            // A peer takes slices in order, so one that has forgotten runs since the backup has taken all that the backup holds.
            (None, _, Some(_)) => Some(true),
            // A liar may have gone on with its run after the restore, if the clocks hid the pause.
            (Some(true), Some(height), None) if doubted.is_some_and(|first| height >= first) => None,
            (taken, ..) => taken,
        };
        let head = self.router.streams.get(&peer).copied().unwrap_or_default();
        let slices = (head.acknowledged..head.sent).filter_map(|number| self.stamps_of(peer, number));
        let is_unsure = slices.map(|it| has_taken(it.origin)).rfind(|it| *it != Some(false)) == Some(None);
        if is_unsure && self.must_renumber(peer, &head, &answer.head) {
            return Err(NEEDS_BACKUP_HEIGHT);
        }
        Ok(self.realign(peer, &answer.head, |origin| has_taken(origin) == Some(true)))
    }

    /// Goes on with both streams from where the peer has them. Any head that the peer has had leaves streams that are in line as they are.
    pub fn realign(
        &mut self,
        peer: SubnetId,
        theirs: &StreamHead,
        has_taken: impl Fn(Origin) -> bool,
    ) -> bool {
        let before = self.router.streams.get(&peer).copied().unwrap_or_default();
        let mut head = before;
        if self.must_renumber(peer, &head, theirs) {
            self.renumber(peer, &mut head, theirs, has_taken);
        }
        // The peer has freed these, so this subnet took them in the time that it has lost.
        if theirs.acknowledged > head.received {
            // The peer may lose this head in a restore of its own. The stamp then keeps its new slices from passing for these.
            let stamp = if theirs.acknowledged == theirs.sent {
                theirs.sent_stamp
            } else {
                theirs.acknowledged_stamp
            };
            (head.received, head.received_stamp) = (theirs.acknowledged, stamp);
        }
        if head != before {
            self.router.streams.insert(peer, head);
            self.streams.outboxes.entry(peer).or_default();
            // The peer may know of a realignment that this subnet has lost, and whose date is later than its own clock.
            let last = self.router.write_off.realigned_at.max(theirs.realigned_at);
            self.note_realignment(self.time().max(Time(last.0.saturating_add(1))));
        }
        head != before
    }

    fn must_renumber(&mut self, peer: SubnetId, head: &StreamHead, theirs: &StreamHead) -> bool {
        // Two histories may also have got equally far, and then no acknowledgement shows that they differ.
        let last_freed =
            self.stamps_of(peer, head.acknowledged).map_or(head.sent_stamp, |next| next.previous);
        let is_level_with_another = theirs.received == head.acknowledged
            && ![Stamp::default(), last_freed].contains(&theirs.received_stamp);
        self.has_forgotten(peer, head, theirs) || is_level_with_another
    }

    /// Frees the slices up to the last that the peer has taken, and moves the others to follow its last.
    fn renumber(
        &mut self,
        peer: SubnetId,
        head: &mut StreamHead,
        theirs: &StreamHead,
        has_taken: impl Fn(Origin) -> bool,
    ) {
        let is_taken = |number: &u64| self.stamps_of(peer, *number).is_some_and(|it| has_taken(it.origin));
        let first_new =
            (head.acknowledged..head.sent).rfind(is_taken).map_or(head.acknowledged, |last| last + 1);
        // Only a false head leaves the count no room to grow.
        if theirs.received >= u64::MAX / 2 {
            return;
        }
        self.free_slices(peer, first_new);
        let moved = |number: u64| number - first_new + theirs.received;
        let mut numbers = Vec::from_iter(first_new..head.sent);
        // No slice may land on one that has yet to move.
        if theirs.received > first_new {
            numbers.reverse();
        }
        for number in numbers {
            for table in [layout::slices(peer), layout::slice_bytes(peer)] {
                let key = numbered(table.clone(), number);
                let Some(row) = self.state.get(&key).map(<[u8]>::to_vec) else { continue };
                self.meter.gas_used += row.len() as u64 * ROW_BYTE_GAS;
                self.state.delete(&key);
                self.state.put(&numbered(table, moved(number)), &row);
            }
        }
        let first = numbered(layout::slices(peer), theirs.received);
        if let Some((stamps, messages)) = self.state.get(&first).map(Stamps::split) {
            let slice = Stamps { previous: theirs.received_stamp, ..stamps }.join(messages);
            self.state.put(&first, &slice);
        } else {
            head.sent_stamp = theirs.received_stamp;
        }
        (head.sent, head.acknowledged) = (moved(head.sent), theirs.received);
        head.acknowledged_stamp = theirs.received_stamp;
    }
}

#[cfg(test)]
mod tests {
    use tess_protocol::encode;

    use super::*;

    /// Bug 4803.
    #[test]
    fn an_answer_has_the_bytes_that_it_had_in_version_19() {
        let question = RealignQuestion { challenge: Stamp(7), runs: Vec::new() };
        let head = ([1u64, 2, 3, 4, 5, 6], None::<u64>, Some(8u64), Time(9));
        let older = encode(&(&question, head, Vec::<Progress>::new(), TimeGaps::default()));

        let answer: RealignAnswer = decode(&older).unwrap();

        assert_eq!((answer.head.received, answer.head.realigned_at), (3, Time(9)));
        assert_eq!(encode(&answer), older);
    }
}
