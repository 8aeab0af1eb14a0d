//! Rule `epoch.skipped`. How a replica whose state is older than its epoch finds out that it is stranded, and goes on from there.

use tess_consensus::Chain;
use tess_protocol::{Header, Height, NodeIndex, Time};

use super::Replica;
use crate::PeerMessage;
use crate::job::StateTask;
use crate::recovery::stranded::StrandedReport;

impl Replica {
    /// The height of the last block of the epoch before.
    fn handover_height(&self) -> Option<Height> {
        Some(self.directory.change_of(self.me.subnet)?.certificate.header.height)
    }

    /// Whether this replica is waiting for its peers to agree on a skip.
    pub(super) fn is_stranded(&self) -> bool {
        self.stranded.has_reported(self.me.index) && self.stranded.skipped_from.is_none()
    }

    /// The present state's header, if this replica holds nothing that takes it nearer to its epoch.
    fn stranded_at(&self) -> Option<Header> {
        let is_stranded = Some(self.store.executed_height()) < self.handover_height()
            && self.is_member()
            && self.may_execute()
            && self.read_retries.is_empty()
            && !self.catch_up.is_syncing()
            && self.store.lacks_next(&self.batches.pool, &self.directory);
        self.stranded.tip.filter(|_| is_stranded)
    }

    /// It needs no timer of its own, since a replica that is not current is polled whenever it asks for offers.
    pub(super) fn skip_if_stranded(&mut self, now: Time) {
        let is_unconfirmed = Some(self.certifier.height()) < self.handover_height();
        self.stranded.skipped_from.take_if(|_| !is_unconfirmed);
        let Some(tip) = self.stranded.skipped_from.or_else(|| self.stranded_at()) else {
            return self.stranded.withdraw(self.me.index);
        };
        // Rule `epoch.left-behind`. Its peers cannot skip without its report.
        if let Some(left_behind) = &mut self.release.left_behind {
            return left_behind.warn(now);
        }
        if let Some(report) = self.stranded.report(now, self.me.index, tip) {
            self.out.broadcast(PeerMessage::Stranded(self.consensus.epoch(), Box::new(report)));
        }
        if self.stranded.should_warn(now, self.directory.subnet()) {
            tracing::error!(
                "the members' data folders are older than the epoch in their key folders, and none has the blocks in between. If those \
                 are lost, create the file `restored` in each. See \"If data folders have been copied\" in docs/operate/backups.md"
            );
        }
        if self.stranded.skipped_from.is_none() && self.stranded.may_skip(now, tip, self.directory.subnet()) {
            self.skip(now, tip);
        }
    }

    fn skip(&mut self, now: Time, tip: Header) {
        let Some(change) = self.directory.change_of(self.me.subnet) else { return };
        let Some(first) = change.last_block().and_then(|last| last.first_of_next_epoch()) else { return };
        tracing::warn!(
            from = %tip.height, to = %first.height, epoch = %first.epoch,
            "no member has the blocks between the restored state and the start of this epoch; going on without them"
        );
        self.stranded.skipped_from = Some(tip);
        self.store.skip_to(now, first.height);
        self.batches.pool.stop_gathering();
        self.retention.need_checkpoint(first.height, &mut self.out);
        self.out.state(StateTask::SkipTo(Box::new((change.config.clone(), first))));
        self.link();
    }

    /// The lost chain may have a certificate for the state after the epoch's first block. If this chain had one too, a node that
    /// starts from that state could not tell which of them it is on.
    pub(super) fn is_end_of_skip(&self, height: Height) -> bool {
        self.stranded.skipped_from.is_some() && Some(height.minus(1)) == self.handover_height()
    }

    /// To be called with each header that is computed. A gap is filled from above, so its blocks may be another chain's.
    pub(super) fn advance_tip(&mut self, header: Header) {
        let next = |tip: &Header| self.store.block(tip.height.next());
        let has_forked =
            |tip: &Header| tip.height > Height::GENESIS && next(tip).is_some_and(|it| it.parent != tip.block);
        let is_sound = match &self.stranded.tip {
            Some(tip) => self.stranded.skipped_from.is_some() || !has_forked(tip),
            None => header.height == Height::GENESIS.next(),
        };
        self.stranded.tip = is_sound.then_some(header);
    }

    pub(super) fn on_stranded(&mut self, now: Time, from: NodeIndex, report: StrandedReport) {
        self.stranded.receive(now, from, &report);
        let Some(Chain { blocks, quorum }) = report.newest_final else { return };
        if let [block] = &blocks[..]
            && self.is_stranded()
            && self.stranded.is_subnet_restored(now, self.directory.subnet())
            && block.height > self.store.executed_height()
            && Some(block.height) < self.handover_height()
            && self.store.block(block.height).is_none()
            && let Some(earlier) = self.directory.subnet_in(block.epoch)
            && self.consensus.signer().committee().was_final_in(earlier, block, &quorum)
        {
            self.store.finalized(block.clone());
            self.review_link();
        }
    }
}
