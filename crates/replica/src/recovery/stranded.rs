//! **`epoch.skipped`.** Decides when a subnet gives up the blocks between its newest state and the start of its epoch.
//!
//! A backup may be older than a handover, and no node signs for an earlier epoch again. If every disk that held the blocks in between
//! is lost, the members are *stranded*: consensus goes on from the epoch's first block, but no state leads there.
//!
//! A member is stranded if it can execute nothing more below the epoch's first block, and is fetching no
//! snapshot. It tells its peers so four times a second. The report has its last header, whether it began on a
//! backup, and its newest proof of a final block from before the handover. Once over f stranded members have
//! begun on a backup, it follows their proofs too.
//!
//! When all members have then named its header for 3 s, it executes the first block on that state, with the
//! epoch's row replaced and no change pending. It signs no header for that block, and goes on reporting until
//! it has a later certificate. A member is left out if over f have been told that it is gone, unless it
//! reports a higher header.
//!
//! The heights in between are lost, and the last block too. So `catch-up.same-chain` ignores a last block
//! that is known only from its proof.

use std::collections::BTreeMap;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use tess_consensus::{Chain, Record, Step};
use tess_protocol::{Block, Header, Height, NodeIndex, NodeSet, Subnet, Time};

const REPORT_INTERVAL: Duration = Duration::from_millis(250);
const REPORT_LIFETIME: Duration = Duration::from_secs(2);
/// Long enough for the members to ask each other for blocks, batches and snapshots several times.
const SETTLING: Duration = Duration::from_secs(3);
const WARN_EVERY: Duration = Duration::from_secs(10);

/// What a stranded replica tells its peers.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct StrandedReport {
    /// Of the last block that it can execute.
    pub tip: Header,
    /// Whether it began on a backup.
    pub is_restored: bool,
    /// The members that its operator has named as gone.
    pub gone: NodeSet,
    /// The newest final block in its log that comes before the handover, with the votes that prove it. A survivor's log goes
    /// further than its certificates, so this is how its peers come as far.
    pub newest_final: Option<Chain>,
}

/// Gathers the members' reports.
pub(crate) struct Stranded {
    pub(crate) is_restored: bool,
    gone: NodeSet,
    pub(crate) newest_final: Option<Chain>,
    /// The header of the present state, unless that is empty or has come through blocks of two chains.
    pub(crate) tip: Option<Header>,
    /// The tip from which this replica has skipped. It goes on reporting that, for the peers that have yet to decide.
    pub(crate) skipped_from: Option<Header>,
    /// The last first block to which the present state's chain has skipped.
    pub(crate) skipped_to: Option<Height>,
    /// Each member's last, this replica's too, and when it came.
    reports: BTreeMap<NodeIndex, (Time, StrandedReport)>,
    report_at: Time,
    agreed_since: Option<Time>,
    /// When to say that the members cannot skip, if that is still so.
    warn_at: Option<Time>,
}

impl Stranded {
    pub(crate) fn new(is_restored: bool, gone: NodeSet, newest_final: Option<Chain>) -> Self {
        Self {
            is_restored,
            gone,
            newest_final,
            tip: None,
            skipped_from: None,
            skipped_to: None,
            reports: BTreeMap::new(),
            report_at: Time(0),
            agreed_since: None,
            warn_at: None,
        }
    }

    pub(crate) fn restart_from(&mut self, tip: Option<Header>) {
        (self.tip, self.skipped_from, self.agreed_since) = (tip, None, None);
    }

    pub(crate) fn receive(&mut self, now: Time, from: NodeIndex, report: &StrandedReport) {
        self.reports.insert(from, (now, StrandedReport { newest_final: None, ..*report }));
    }

    /// This replica's own report, if one is due.
    pub(crate) fn report(&mut self, now: Time, me: NodeIndex, tip: Header) -> Option<StrandedReport> {
        let report =
            StrandedReport { tip, is_restored: self.is_restored, gone: self.gone, newest_final: None };
        self.receive(now, me, &report);
        (now >= self.report_at).then(|| {
            self.report_at = now + REPORT_INTERVAL;
            StrandedReport { newest_final: self.newest_final.clone(), ..report }
        })
    }

    /// To be called whenever this replica is not stranded.
    pub(crate) fn withdraw(&mut self, me: NodeIndex) {
        self.reports.remove(&me);
        self.agreed_since = None;
    }

    pub(crate) fn has_reported(&self, member: NodeIndex) -> bool {
        self.reports.contains_key(&member)
    }

    fn current(&self, now: Time) -> impl Iterator<Item = (NodeIndex, &StrandedReport)> {
        let current = self.reports.iter().filter(move |(_, (heard, _))| now.since(*heard) < REPORT_LIFETIME);
        current.map(|(member, (_, report))| (*member, report))
    }

    /// Whether over f stranded members have been restored. Within the fault assumption that is never so.
    pub(crate) fn is_subnet_restored(&self, now: Time, subnet: &Subnet) -> bool {
        self.current(now).filter(|(_, it)| it.is_restored).count() > subnet.faults()
    }

    /// Whether it is time to tell the operator that a quorum is stranded, and that too few were restored to skip.
    pub(crate) fn should_warn(&mut self, now: Time, subnet: &Subnet) -> bool {
        let is_stuck = self.current(now).count() >= subnet.quorum() && !self.is_subnet_restored(now, subnet);
        self.warn_at = is_stuck.then(|| self.warn_at.unwrap_or(now + WARN_EVERY));
        self.warn_at.take_if(|at| now >= *at).is_some()
    }

    /// Whether the members have agreed for long enough that none of them can get past `tip`.
    pub(crate) fn may_skip(&mut self, now: Time, tip: Header, subnet: &Subnet) -> bool {
        let agreeing =
            NodeSet::from_iter(self.current(now).filter(|(_, it)| it.tip == tip).map(|(member, _)| member));
        let is_gone =
            |member| self.current(now).filter(|(_, it)| it.gone.contains(member)).count() > subnet.faults();
        let is_agreed = agreeing.len() >= subnet.quorum()
            && subnet.everyone().minus(agreeing).iter().all(is_gone)
            && self.is_subnet_restored(now, subnet)
            && self.current(now).all(|(_, it)| it.tip.height <= tip.height);
        self.agreed_since = is_agreed.then(|| self.agreed_since.unwrap_or(now));
        self.agreed_since.is_some_and(|since| now.since(since) >= SETTLING)
    }
}

/// The newest block that these records of a subnet with so many `nodes` prove final, with that proof.
pub(crate) fn newest_final(records: &[Record], nodes: usize) -> Option<Chain> {
    let chains =
        || records.iter().filter_map(|it| if let Record::Adopted(it) = it { Some(it) } else { None });
    let proofs = chains().map(|chain| &chain.quorum).filter(|it| it.settles(nodes).step == Step::Confirm);
    let quorum = proofs.max_by_key(|it| it.ballot.height)?.clone();
    let is_proven = |it: &&Block| it.height == quorum.ballot.height && it.hash() == quorum.ballot.block;
    let block = chains().flat_map(|chain| &chain.blocks).find(is_proven)?;
    Some(Chain { blocks: vec![block.clone()], quorum })
}

#[cfg(test)]
mod tests {
    use tess_crypto::{Hash, SecretKey};
    use tess_protocol::{Addresses, Network, SubnetId};

    use self::Provenance::{Backup, Chain, NotWaiting};
    use super::*;

    #[derive(Clone, Copy, PartialEq)]
    enum Provenance {
        Chain,
        Backup,
        /// It began on a backup, and has been told that member 3 is gone.
        NotWaiting,
    }

    fn tip(height: u64) -> Header {
        let (time, block) = Default::default();
        Header { subnet: SubnetId(0), height: Height(height), time, block, root: Hash::of(b"") }
    }

    /// Whether the first of four members ever skips, if these keep reporting these heights.
    fn skips(members: &[(u64, Provenance)]) -> bool {
        let nowhere = |_| Addresses { peer: String::new(), api: String::new() };
        let (network, _) = Network::deal([0; 32], SecretKey::from_seed([0; 32]).public(), 1, 4, nowhere);
        let mut stranded = Stranded::new(false, NodeSet::EMPTY, None);
        (0..60).map(|second| Time(0) + Duration::from_secs(second)).any(|now| {
            for (index, &(height, provenance)) in (0..).zip(members) {
                let gone = NodeSet::from_iter((provenance == NotWaiting).then_some(NodeIndex(3)));
                let report = StrandedReport {
                    tip: tip(height),
                    is_restored: provenance != Chain,
                    gone,
                    newest_final: None,
                };
                stranded.receive(now, NodeIndex(index), &report);
            }
            stranded.may_skip(now, tip(members[0].0), &network.subnets[0])
        })
    }

    #[test]
    fn blocks_are_given_up_only_if_over_f_members_were_restored() {
        assert!(skips(&[(5, Backup), (5, Backup), (5, Chain), (5, Chain)]));
        assert!(!skips(&[(5, Backup), (5, Chain), (5, Chain), (5, Chain)]));
        assert!(!skips(&[(5, Chain), (5, NotWaiting), (5, Chain), (5, Chain)]));
    }

    /// Bug 4804.
    #[test]
    fn members_that_cannot_skip_for_want_of_a_restore_say_so() {
        let nowhere = |_| Addresses { peer: String::new(), api: String::new() };
        let (network, _) = Network::deal([0; 32], SecretKey::from_seed([0; 32]).public(), 1, 4, nowhere);
        for (members, is_restored, expected) in [(4, false, 2), (4, true, 0), (2, false, 0)] {
            let mut stranded = Stranded::new(false, NodeSet::EMPTY, None);
            let report =
                StrandedReport { tip: tip(5), is_restored, gone: NodeSet::EMPTY, newest_final: None };
            let warnings = (0..25).map(|second| Time(0) + Duration::from_secs(second)).filter(|&now| {
                (0..members).for_each(|index| stranded.receive(now, NodeIndex(index), &report));
                stranded.should_warn(now, &network.subnets[0])
            });
            assert_eq!(warnings.count(), expected);
        }
    }

    #[test]
    fn every_member_must_have_the_same_state() {
        assert!(!skips(&[(5, Backup); 3]));
        assert!(!skips(&[(5, Backup), (5, Backup), (5, Backup), (6, Chain)]));
        assert!(!skips(&[(5, Backup), (5, Backup), (5, Backup), (4, Chain)]));
    }

    #[test]
    fn a_member_that_is_gone_for_good_is_left_out_but_none_that_is_further() {
        assert!(skips(&[(5, NotWaiting), (5, NotWaiting), (5, Chain)]));
        assert!(!skips(&[(5, NotWaiting), (5, Backup), (5, Backup)]));
        assert!(!skips(&[(5, NotWaiting), (5, NotWaiting), (5, NotWaiting), (6, Chain)]));
        assert!(!skips(&[(5, NotWaiting), (5, NotWaiting), (4, Chain), (5, Chain)]));
    }
}
