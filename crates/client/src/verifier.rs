//! From a replica's bytes to facts. Nothing else in this crate decides what is true.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use parking_lot::Mutex;
use tess_crypto::Hash;
use tess_crypto::threshold::{self, Combiner, Shares};
use tess_protocol::epoch::{EpochConfig, Membership};
use tess_protocol::keys::{self, KeyRange};
use tess_protocol::limits::{PAGE_BYTES_MIN, READ_BYTES_MAX};
use tess_protocol::time_proof::{PATH_STEPS_MAX, TimeProof};
use tess_protocol::{
    CallId, Certificate, Header, Height, Malformed, Network, OutcomeChunk, Proof, Provenance, SubnetId, Time,
    Verdict, decode,
};
use tess_state::Witness;
use tokio::sync::watch;

use crate::Invalid;

/// Replicas answer at their newest height, so older certificates seldom come back.
const HEIGHTS_REMEMBERED: usize = 256;

/// How much a witness may show that nobody asked for.
const PADDING_BYTES_MAX: usize = 4 << 10;

/// Checks certificates and proofs. Share one between threads, and each certificate costs them one pairing in all.
#[derive(Debug)]
pub struct Verifier {
    /// The network file's, and then one more for each subnet that has been added. A subnet's key is there before a network names it.
    networks: boxcar::Vec<Arc<Network>>,
    subnets: boxcar::Vec<SubnetKey>,
    adding: Mutex<()>,
    checks_proofs: bool,
    cache: Option<Box<dyn CertificateCache>>,
}

/// The certificates of one network that have been verified, for verifiers in several processes to share.
/// A verifier believes whatever it contains, so only verifiers may be able to write to it.
pub trait CertificateCache: std::fmt::Debug + Send + Sync {
    fn contains(&self, certificate: &Certificate) -> bool;

    /// It may forget any certificate at any time.
    fn insert(&self, certificate: &Certificate);
}

#[derive(Debug)]
struct SubnetKey {
    key: threshold::Verifier,
    /// It is made when first needed.
    combiner: OnceLock<Option<Combiner>>,
    /// Indexed by height, modulo its length.
    verified: Mutex<Vec<Option<Certificate>>>,
    /// A new certificate reaches every thread at once. All but one should sleep rather than check it too.
    checking: Mutex<()>,
    newest: AtomicU64,
    epoch: watch::Sender<Option<EpochConfig>>,
}

/// One certified outcome of a call.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Receipt {
    pub call: CallId,
    pub verdict: Verdict,
    /// The height at which the verdict was given. The certificate may be of a later one.
    pub height: Height,
    /// Which of that height's outcome chunks holds it.
    pub chunk: u32,
    /// The block time at `height`.
    pub time: Time,
    /// Who made that block, by which [`crate::ConnectionPool::has_block`] can tell whether a restore has lost it.
    pub provenance: Option<Provenance>,
    /// How many messages the called cell had run, the one that gave the verdict included.
    pub seq: u64,
    pub certificate: Certificate,
}

/// Ranges of a subnet's state at the certificate's height: a page for each, in the order asked.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Reading {
    pub certificate: Certificate,
    pub pages: Vec<Page>,
    /// With the certificate, this proves the pages to anyone else.
    pub witness: Bytes,
    /// Whether this state may have been over two seconds old when it was asked for, or when the update came (rule `fresh.window`).
    /// A read that does not wait for the time is stale if the pool has none.
    pub is_stale: bool,
}

/// Every entry of a range that comes before `rest`, in the range's direction and within its limit of entries.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Page {
    pub entries: Vec<(Bytes, Bytes)>,
    /// The part of the range that did not fit in the answer.
    pub rest: Option<KeyRange>,
}

impl Page {
    /// Of its keys and values.
    pub fn bytes(&self) -> usize {
        self.entries.iter().map(|(key, value)| key.len() + value.len()).sum()
    }
}

impl SubnetKey {
    fn of(group: &threshold::Group) -> Result<Self, Malformed> {
        Ok(Self {
            key: threshold::Verifier::new(&group.key).map_err(|error| Malformed(error.to_string()))?,
            combiner: OnceLock::new(),
            verified: Mutex::new(vec![None; HEIGHTS_REMEMBERED]),
            checking: Mutex::new(()),
            newest: AtomicU64::new(0),
            epoch: watch::Sender::default(),
        })
    }

    /// The certificate of this header, if it has passed lately.
    fn recall(&self, header: &Header) -> Option<Certificate> {
        self.verified.lock()[slot(header.height)].filter(|certificate| certificate.header == *header)
    }

    fn remember(&self, certificate: Certificate) {
        self.verified.lock()[slot(certificate.header.height)] = Some(certificate);
        self.newest.fetch_max(certificate.header.height.0, Ordering::Relaxed);
    }
}

fn slot(height: Height) -> usize {
    (height.0 % HEIGHTS_REMEMBERED as u64) as usize
}

impl Verifier {
    pub fn new(network: Arc<Network>) -> Result<Self, Malformed> {
        network.validate()?;
        let subnets =
            network.subnets.iter().map(|it| SubnetKey::of(&it.certifying)).collect::<Result<_, _>>()?;
        Ok(Self {
            networks: boxcar::vec![network],
            subnets,
            adding: Mutex::new(()),
            checks_proofs: true,
            cache: None,
        })
    }

    /// A verifier that spends no pairing on a certificate that is in `cache`, and adds those that it verifies.
    pub fn with_cache(network: Arc<Network>, cache: Box<dyn CertificateCache>) -> Result<Self, Malformed> {
        Ok(Self { cache: Some(cache), ..Self::new(network)? })
    }

    /// A verifier that believes every certificate and witness, and so **proves nothing**. It is only for a gateway that stands
    /// behind its operator's own gateway, which has checked them, and whose clients check them again.
    pub fn trusting(network: Arc<Network>) -> Result<Self, Malformed> {
        Ok(Self { checks_proofs: false, ..Self::new(network)? })
    }

    /// The network file, with the subnets that are known to have been added.
    pub fn network(&self) -> &Arc<Network> {
        &self.networks[self.networks.count() - 1]
    }

    /// Trusts a subnet's key from now on, if that subnet is the next. So no key is ever replaced. It must come from a certified read.
    pub fn add_subnet(&self, subnet: SubnetId, membership: Membership) -> Result<(), Malformed> {
        let (_turn, key) = (self.adding.lock(), SubnetKey::of(&membership.certifying)?);
        let mut network = Network::clone(self.network());
        if network.add_subnet(subnet, membership) {
            network.validate()?;
            self.subnets.push(key);
            self.networks.push(network.into());
        }
        Ok(())
    }

    /// The greatest height among the subnet's certificates that have passed.
    pub fn newest(&self, subnet: SubnetId) -> Height {
        let subnet = self.subnets.get(usize::from(subnet.0));
        Height(subnet.map_or(0, |subnet| subnet.newest.load(Ordering::Relaxed)))
    }

    /// The newest epoch that the subnet is known to have entered, if that is later than the network file's.
    pub fn epoch(&self, subnet: SubnetId) -> Option<EpochConfig> {
        self.subnets.get(usize::from(subnet.0))?.epoch.borrow().clone()
    }

    /// Has every pool of this verifier dial that epoch's members, unless it knows a later one. It must come from a certified read.
    pub fn enter(&self, subnet: SubnetId, config: EpochConfig) {
        let Some(listed) = self.network().subnet(subnet) else { return };
        self.subnets[usize::from(subnet.0)].epoch.send_if_modified(|known| {
            let is_later = config.epoch > known.as_ref().map_or(listed.epoch, |known| known.epoch);
            is_later.then(|| *known = Some(config)).is_some()
        });
    }

    pub(crate) fn watch_epoch(&self, subnet: SubnetId) -> watch::Receiver<Option<EpochConfig>> {
        self.subnets[usize::from(subnet.0)].epoch.subscribe()
    }

    pub fn certificate(&self, subnet: SubnetId, certificate: &Certificate) -> Result<(), Invalid> {
        let header = &certificate.header;
        let subnet = self.subnets.get(usize::from(subnet.0)).filter(|_| header.subnet == subnet);
        let subnet = subnet.ok_or(Invalid::Subnet)?;
        let is_known = || subnet.recall(header) == Some(*certificate);
        if is_known() {
            return Ok(());
        }
        let _turn = subnet.checking.lock();
        if !is_known() {
            if self.checks_proofs && !self.cache.as_ref().is_some_and(|cache| cache.contains(certificate)) {
                if !subnet.key.verify(&header.message(self.network().id), &certificate.signature) {
                    return Err(Invalid::Signature);
                }
                self.cache.iter().for_each(|cache| cache.insert(certificate));
            }
            subnet.remember(*certificate);
        }
        Ok(())
    }

    /// Rule `hints.shares`. The verified certificate of `header`, once enough of the `shares` on it are good.
    ///
    /// Only the subnet's key decides that. The members' keys are those of the network file, and serve only to find bad shares.
    pub(crate) fn combine(&self, header: Header, shares: &mut Shares) -> Option<Certificate> {
        let (network, subnet) = (self.network(), self.subnets.get(usize::from(header.subnet.0))?);
        let group = &network.subnet(header.subnet)?.certifying;
        if shares.members().count() < group.threshold || shares.message() != &header.message(network.id)[..] {
            return subnet.recall(&header);
        }
        let _turn = subnet.checking.lock();
        subnet.recall(&header).or_else(|| {
            let combiner = subnet.combiner.get_or_init(|| Combiner::new(group).ok()).as_ref()?;
            let certificate = Certificate { header, signature: combiner.combine(shares, |_| false)? };
            self.cache.iter().for_each(|cache| cache.insert(&certificate));
            subnet.remember(certificate);
            Some(certificate)
        })
    }

    /// The proof's witness, once it is known to be part of the subnet's certified state.
    pub fn witness<'a>(&self, subnet: SubnetId, proof: &'a Proof) -> Result<Witness<'a>, Invalid> {
        let witness = Witness::parse(&proof.witness).map_err(|_| Invalid::Witness)?;
        self.check(subnet, &witness, &proof.certificate)?;
        Ok(witness)
    }

    /// What the proof shows of `ranges`. Whether its height is new enough is for the caller to say.
    pub fn reading(&self, subnet: SubnetId, proof: &Proof, ranges: &[KeyRange]) -> Result<Reading, Invalid> {
        let witness = self.witness(subnet, proof)?;
        let share = |(key, value)| (proof.witness.slice_ref(key), proof.witness.slice_ref(value));
        let page = |range: &KeyRange| {
            let page = match range.limit.is_backwards {
                true => witness.range_backwards(&range.start, &range.end),
                false => witness.range(&range.start, &range.end),
            };
            let rest = |resume| match range.limit.is_backwards {
                true => KeyRange { start: range.start.clone(), end: resume, limit: range.limit },
                false => KeyRange { start: resume, end: range.end.clone(), limit: range.limit },
            };
            Page { entries: page.entries.into_iter().map(share).collect(), rest: page.resume.map(rest) }
        };
        let mut pages: Vec<_> = ranges.iter().map(page).collect();

        // Without this rule a liar could keep a reader turning empty pages.
        let is_short = |page: &Page| {
            page.rest.as_ref().is_some_and(|rest| !rest.limit.is_reached(page.entries.len(), page.bytes()))
        };
        if let Some(short) = pages.iter().position(is_short)
            && pages[..=short].iter().map(Page::bytes).sum::<usize>() < PAGE_BYTES_MIN
        {
            return Err(Invalid::Incomplete);
        }
        // A gateway passes the whole witness on to every reader and subscriber, at their expense.
        if let Some(bytes @ 1..) = proof.witness.len().checked_sub(PADDING_BYTES_MAX) {
            let bounds: Vec<_> = ranges.iter().map(KeyRange::bounds).collect();
            let is_enough = |range: usize, entries, bytes| ranges[range].limit.is_reached(entries, bytes);
            let is_backwards = &|range: usize| ranges[range].limit.is_backwards;
            let limits = tess_state::PageLimits {
                bytes_max: READ_BYTES_MAX,
                entry_bytes_min: PAGE_BYTES_MIN,
                is_enough: &is_enough,
                is_backwards,
            };
            if bytes > witness.useful_bytes(&bounds, limits) {
                return Err(Invalid::Padded);
            }
        }
        // A witness shows whole leaves, which may have more than was asked for.
        for (page, range) in pages.iter_mut().zip(ranges) {
            if page.entries.len() > range.limit.entries as usize {
                page.entries.truncate(range.limit.entries as usize);
                page.rest =
                    Some(page.entries.last().map_or_else(|| range.clone(), |(key, _)| range.after(key)));
            }
        }
        Ok(Reading { certificate: proof.certificate, pages, witness: proof.witness.clone(), is_stale: false })
    }

    /// Checks that the answer's certificate was made after `salt` was drawn.
    pub fn time(&self, subnet: SubnetId, answer: &TimeProof, salt: Hash) -> Result<(), Invalid> {
        if answer.path.len() > PATH_STEPS_MAX {
            return Err(Invalid::Padded);
        }
        let (witness, root) =
            (Witness::parse(&answer.proof.witness).map_err(|_| Invalid::Witness)?, answer.root(salt));
        let (key, _) = witness.entries().find(|(_, value)| *value == root.0).ok_or(Invalid::Answer)?;
        self.reading(subnet, &answer.proof, &[KeyRange::only(key)]).map(drop)
    }

    /// The outcomes that the proof shows of the calls that are wanted, oldest first.
    ///
    /// A proof with none of them is not checked. Otherwise a liar could have a pairing spent on each of any number of
    /// old, true proofs.
    pub fn receipts(
        &self,
        subnet: SubnetId,
        proof: &Proof,
        is_wanted: impl Fn(CallId) -> bool,
    ) -> Result<Vec<Receipt>, Invalid> {
        let witness = Witness::parse(&proof.witness).map_err(|_| Invalid::Witness)?;
        let chunks = witness.entries().filter_map(|(key, value)| receipts_in(proof.certificate, key, value));
        let receipts: Vec<_> = chunks.flatten().filter(|receipt| is_wanted(receipt.call)).collect();
        if !receipts.is_empty() {
            self.check(subnet, &witness, &proof.certificate)?;
        }
        Ok(receipts)
    }

    fn check(&self, subnet: SubnetId, witness: &Witness, certificate: &Certificate) -> Result<(), Invalid> {
        if self.checks_proofs && witness.root() != certificate.header.root {
            return Err(Invalid::Root);
        }
        self.certificate(subnet, certificate)
    }
}

/// `None` unless this entry is an outcome chunk. The key decides: a cell can store any value it likes.
pub(crate) fn receipts_in(
    certificate: Certificate,
    key: &[u8],
    value: &[u8],
) -> Option<impl Iterator<Item = Receipt> + use<>> {
    let (height, chunk) = keys::parse_outcome_chunk(key)?;
    let OutcomeChunk { time, provenance, outcomes } = decode(value).ok()?;
    Some(outcomes.into_iter().map(move |outcome| Receipt {
        call: outcome.call,
        verdict: outcome.verdict,
        height,
        chunk,
        time,
        provenance,
        seq: outcome.seq,
        certificate,
    }))
}
