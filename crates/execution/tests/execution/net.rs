//! A network of executors, joined by real parcels and by nothing else.
//!
//! Each subnet is executed twice: once as usual, and once by a twin that forgets all it can before every
//! block. So every story also checks that no cache changes a result, and that no call has two last verdicts.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use probe::{Message, Op, Record, script};
use tess_crypto::{Hash, SecretKey};
use tess_execution::{Executed, Executor, Summary};
use tess_hostile::Attack;
use tess_protocol::api::Rejection;
use tess_protocol::directory::Ownership;
use tess_protocol::keys::{self, CellSummary, KeyRange};
use tess_protocol::limits::BLOCK_GAS_MAX;
use tess_protocol::manager::{ADMIT, Admit, CREATE, Create, DEPLOY, Quotas, Tenant};
use tess_protocol::stamp::OrderDate;
use tess_protocol::*;
use tess_protocol::{Epoch, NodeIndex};
use tess_routing::StreamHead;
use tess_routing::{BlockContext, Router};
use tess_state::State;

pub(crate) static PROBE: LazyLock<Vec<u8>> = LazyLock::new(|| {
    tess_build::build_cell_once(concat!(env!("CARGO_MANIFEST_DIR"), "/../../testing/cells/probe")).unwrap()
});

pub(crate) const SHOP: TenantId = TenantId(1);
pub(crate) const RIVAL: TenantId = TenantId(2);

/// A client is known by the seed of its key. One owner has all the tenants.
pub(crate) type Client = u32;
pub(crate) const OWNER: Client = 1_000_000;
pub(crate) const ALICE: Client = 1_000_001;
pub(crate) const BOB: Client = 1_000_002;

pub(crate) const BLOCK_INTERVAL: Duration = Duration::from_millis(100);

pub(crate) struct Net {
    pub(crate) network: Arc<Network>,
    pub(crate) identities: Vec<Identity>,
    pub(crate) subnets: Vec<Host>,
    pub(crate) now: Time,
    /// What makers put in their blocks.
    pub(crate) gas: u64,
    /// These exchange no parcels with the others.
    pub(crate) cut_off: BTreeSet<u16>,
    /// Nor do the two of each pair, of which the lower is first, with each other.
    pub(crate) partitions: BTreeSet<[u16; 2]>,
    /// A subnet that was restored runs again what it had under way.
    pub(crate) may_answer_twice: bool,
    nonces: BTreeMap<(Client, CellId), Nonce>,
    pub(crate) outcomes: BTreeMap<CallId, Vec<Outcome>>,
    rejections: BTreeMap<CallId, Rejection>,
}

pub(crate) struct Host {
    pub(crate) executor: Executor,
    pub(crate) state: State,
    pub(crate) summary: Summary,
    pub(crate) twin: Option<(Executor, State)>,
    /// For the next block.
    pub(crate) incarnation: Time,
    pub(crate) maker_since: Height,
    /// Without one, node 0 makes the blocks, but the nodes take turns while a restore is suspected.
    pub(crate) maker: Option<NodeIndex>,
    /// By how many microseconds its clocks are fast.
    pub(crate) clock_error: i64,
    pub(crate) calls: Vec<SignedCall>,
    pub(crate) parcels: Vec<CertifiedSlice>,
    pub(crate) draws: Vec<Draw>,
}

pub(crate) fn key(client: Client) -> SecretKey {
    SecretKey::from_seed(Hash::of(&client.to_le_bytes()).0)
}

/// The call with a pass that `issuer` has truly signed, and that has always been valid.
pub(crate) fn with_pass(call: SignedCall, issuer: Client, valid_until: Time) -> SignedCall {
    let pass = Pass::issue(&key(issuer), call.pass_subject(), Time::default(), valid_until);
    call.with_pass(IssuedPass { issuer: key(issuer).public(), pass })
}

pub(crate) fn manager(subnet: u16, tenant: TenantId) -> CellId {
    CellId::manager(SubnetId(subnet), tenant)
}

/// The same address, in the SDK's words.
pub(crate) fn at(cell: CellId) -> tess_cell::CellId {
    decode(&encode(&cell)).unwrap()
}

/// A call that has `cell` run these ops. Its answer is recorded under `tag`.
pub(crate) fn ask(cell: CellId, ops: &[Op], tag: u64) -> Message {
    Message::run(at(cell), ops, tag)
}

pub(crate) fn replied(value: &impl BorshSerialize) -> Verdict {
    Verdict::Replied(encode(value))
}

impl Net {
    /// With [`SHOP`] admitted everywhere.
    pub(crate) fn of(subnets: u16) -> Self {
        Self::with_nodes(subnets, 1)
    }

    /// The number of nodes matters only to the authors' shares, and to rule `restore.suspected`.
    pub(crate) fn with_nodes(subnets: u16, nodes: u8) -> Self {
        let mut net = Self::without_tenants(subnets, 0, nodes);
        net.admit(SHOP, Quotas::default());
        net
    }

    /// The last `added` subnets are not in the network file.
    pub(crate) fn without_tenants(subnets: u16, added: usize, nodes: u8) -> Self {
        let (network, identities) =
            Network::deal([7; 32], key(OWNER).public(), subnets, nodes, |_| Addresses::default());
        let network = Arc::new(Network { added, ..network });
        let host = |id| {
            let replica = || (Executor::new(network.clone(), id, None), State::in_memory());
            let (mut executor, mut state) = replica();
            let summary = executor.summary(&mut state);
            let (calls, parcels, draws) = Default::default();
            Host {
                executor,
                state,
                summary,
                twin: Some(replica()),
                incarnation: Time(1),
                maker_since: Height::GENESIS,
                maker: None,
                clock_error: 0,
                calls,
                parcels,
                draws,
            }
        };
        Self {
            subnets: network.subnet_ids().map(host).collect(),
            network: network.clone(),
            identities,
            now: Time(1_800_000_000_000_000),
            gas: BLOCK_GAS_MAX,
            cut_off: BTreeSet::new(),
            partitions: BTreeSet::new(),
            may_answer_twice: false,
            nonces: BTreeMap::new(),
            outcomes: BTreeMap::new(),
            rejections: BTreeMap::new(),
        }
    }

    /// Admits the tenant to every subnet, or changes its quotas there, and deploys the probe.
    pub(crate) fn admit(&mut self, id: TenantId, quotas: Quotas) {
        let tenant = Tenant { name: format!("tenant {id}"), owner: key(OWNER).public(), quotas };
        for subnet in 0..self.subnets.len() as u16 {
            let admit = Admit { id, tenant: tenant.clone() };
            if subnet > 0 && self.entries(subnet, keys::tenant(id)).is_empty() {
                self.plant(subnet, &admit);
            }
            assert_eq!(
                self.manage(manager(subnet, TenantId::OPERATOR), ADMIT, &encode(&admit)),
                replied(&())
            );
            assert_eq!(self.manage(manager(subnet, id), DEPLOY, &PROBE), replied(&Hash::of(&PROBE)));
        }
    }

    /// Writes the tenant's rows. Unlike an admission, this leaves the streams empty.
    fn plant(&mut self, subnet: u16, Admit { id, tenant }: &Admit) {
        let subnets = self.subnets.len();
        let Host { executor, state, twin, summary, .. } = &mut self.subnets[usize::from(subnet)];
        for (executor, state) in [(executor, state)].into_iter().chain(twin.as_mut().map(|(a, b)| (a, b))) {
            let router = Router::load(state, SubnetId(subnet), subnets);
            let mut ctx =
                BlockContext::open(router, std::mem::replace(state, State::in_memory()), &summary.block);
            ctx.admit_tenant(*id, tenant.clone());
            *state = ctx.close().1;
            *summary = executor.summary(state);
        }
    }

    /// What a proposer reads who hears from every subnet.
    pub(crate) fn date(&mut self) -> OrderDate {
        let seen =
            self.network.subnet_ids().zip(self.subnets.iter().map(|it| it.summary.block.time)).collect();
        let handovers = self.values(0, Ownership::key(SHOP)).pop().map_or(0, |it: Ownership| it.handovers);
        OrderDate { seen, elsewhere: self.now, handovers }
    }

    pub(crate) fn prove<const N: usize>(&mut self, subnet: u16, keys: [Vec<u8>; N]) -> Proof {
        let host = &mut self.subnets[usize::from(subnet)];
        let Block { height, time, .. } = host.summary.block;
        let (block, version) = (host.summary.block.hash(), host.state.version(height.0).unwrap());
        let header = Header { subnet: SubnetId(subnet), height, time, block, root: version.root() };
        let witness = version.witness(&keys.map(KeyRange::only).each_ref().map(KeyRange::bounds), usize::MAX);
        Proof {
            certificate: self.network.certify(header, &self.identities).unwrap(),
            witness: witness.unwrap().into(),
        }
    }

    /// Calls a manager as its owner, and makes one block.
    pub(crate) fn manage(&mut self, manager: CellId, method: &str, args: &[u8]) -> Verdict {
        let call = self.call(OWNER, manager, method, args);
        self.block(manager.subnet.0);
        self.verdict(call)
    }

    pub(crate) fn probe(&mut self, subnet: u16, tenant: TenantId, number: u32) -> CellId {
        let create = Create { number, name: None, module: Hash::of(&PROBE), args: Vec::new() };
        assert_eq!(self.manage(manager(subnet, tenant), CREATE, &encode(&create)), replied(&()));
        CellId { number, ..manager(subnet, tenant) }
    }

    /// Deploys an attack's modules on subnet 0, creates its cells and sets them up. Returns the cells, and the gas.
    pub(crate) fn install(&mut self, tenant: TenantId, attack: &Attack) -> (Vec<CellId>, u64) {
        let (manager, mut gas) = (manager(0, tenant), 0);
        let mut run = |net: &mut Self, cell, method, args: &[u8]| {
            let call = net.call(OWNER, cell, method, args);
            gas += net.block(0).gas_used;
            assert!(matches!(net.verdict(call), Verdict::Replied(_)), "{method}: {:?}", net.verdict(call));
        };
        for (wasm, number) in attack.modules.iter().zip(1..) {
            run(self, manager, DEPLOY, wasm);
            let create = Create { number, name: None, module: Hash::of(wasm), args: Vec::new() };
            run(self, manager, CREATE, &encode(&create));
        }
        for call in &attack.setup {
            run(self, CellId { number: call.cell, ..manager }, call.method, &call.args);
        }
        ((1..=attack.modules.len() as u32).map(|number| CellId { number, ..manager }).collect(), gas)
    }

    /// One of the shop's probes on each of these subnets, numbered from 1.
    pub(crate) fn probes<const N: usize>(&mut self, subnets: [u16; N]) -> [CellId; N] {
        std::array::from_fn(|index| self.probe(subnets[index], SHOP, index as u32 + 1))
    }

    pub(crate) fn sign(&self, client: Client, cell: CellId, nonce: u64, ops: &[Op]) -> SignedCall {
        self.sign_call(client, cell, Nonce(nonce), "run", &script(ops))
    }

    pub(crate) fn sign_call(
        &self,
        client: Client,
        cell: CellId,
        nonce: Nonce,
        method: &str,
        args: &[u8],
    ) -> SignedCall {
        Call { network: self.network.id, cell, nonce, method, args }.sign(&key(client)).unwrap()
    }

    /// Puts the call in the next block of its cell's subnet.
    pub(crate) fn submit(&mut self, call: &SignedCall) -> CallId {
        self.subnets[usize::from(call.cell().subnet.0)].calls.push(call.clone());
        self.rejections.remove(&call.id());
        call.id()
    }

    /// Signs with the client's next nonce, and submits.
    pub(crate) fn call(&mut self, client: Client, cell: CellId, method: &str, args: &[u8]) -> CallId {
        let next = self.nonces.entry((client, cell)).or_default();
        let nonce = std::mem::replace(next, next.next());
        self.submit(&self.sign_call(client, cell, nonce, method, args))
    }

    pub(crate) fn send(&mut self, client: Client, cell: CellId, ops: &[Op]) -> CallId {
        self.call(client, cell, "run", &script(ops))
    }

    /// Has Alice send a script, and waits for all that comes of it.
    pub(crate) fn run(&mut self, cell: CellId, ops: &[Op]) -> Verdict {
        let call = self.send(ALICE, cell, ops);
        self.settle();
        self.verdict(call)
    }

    /// Makes blocks everywhere until nothing more happens.
    pub(crate) fn settle(&mut self) {
        for _ in 0..1_000 {
            let before: Vec<_> = self.subnets.iter().map(|host| host.summary.streams.clone()).collect();
            self.round();
            let is_still =
                |(host, before): (&Host, _)| host.summary.streams == before && !host.summary.has_backlog;
            if self.subnets.iter().zip(before).all(is_still) {
                return;
            }
        }
        panic!("the network does not settle");
    }

    /// Rule `restore.witnessed`. If the subnet's last block came after a pause, makes rounds until its peers have had their say, and the
    /// managing `call` has had its turn.
    pub(crate) fn answer_for_a_pause(&mut self, subnet: u16, call: CallId) {
        let awaits_peers = |net: &mut Self| {
            let (subnets, host) = (net.subnets.len(), &mut net.subnets[usize::from(subnet)]);
            host.summary.suspects_restore
                && Router::load(&mut host.state, SubnetId(subnet), subnets).awaits_witnesses()
        };
        while awaits_peers(self) {
            self.round();
        }
        let is_held = self.outcomes(call).last().is_some_and(|it| it.verdict == Verdict::Accepted);
        if is_held && self.subnets[usize::from(subnet)].summary.suspects_restore {
            self.block(subnet);
        }
    }

    /// One block on each subnet.
    pub(crate) fn round(&mut self) {
        (0..self.subnets.len() as u16).for_each(|subnet| _ = self.block(subnet));
    }

    /// Rounds, one each second.
    pub(crate) fn wait(&mut self, seconds: u64) {
        for _ in 0..seconds {
            self.now = self.now + Duration::from_secs(1) - BLOCK_INTERVAL * self.subnets.len() as u32;
            self.round();
        }
    }

    /// One block, with what has been submitted and with a parcel from each subnet in reach.
    pub(crate) fn block(&mut self, subnet: u16) -> Executed {
        let block = self.make_block(subnet);
        self.execute(subnet, block)
    }

    pub(crate) fn execute(&mut self, subnet: u16, block: FinalizedBlock) -> Executed {
        let host = &mut self.subnets[usize::from(subnet)];
        let executed = host.executor.execute(&mut host.state, &block).unwrap();
        if let Some((executor, state)) = &mut host.twin {
            assert_eq!(executor.summary(state), host.summary);
            assert_eq!(executor.execute(state, &block).unwrap(), executed);
        }
        host.summary = executed.summary.clone();
        self.note_outcomes(subnet, &executed);
        executed
    }

    pub(crate) fn make_block(&mut self, subnet: u16) -> FinalizedBlock {
        for source in 0..self.subnets.len() as u16 {
            let (ours, theirs) = (self.head(subnet, source), self.head(source, subnet));
            let has_news = theirs.sent > ours.received || theirs.received > ours.acknowledged;
            let is_partitioned = self.partitions.contains(&[source.min(subnet), source.max(subnet)]);
            if has_news
                && !is_partitioned
                && !self.cut_off.contains(&source)
                && !self.cut_off.contains(&subnet)
            {
                let parcel = self.parcel(source, subnet, ours.received.max(theirs.acknowledged));
                self.subnets[usize::from(subnet)].parcels.push(parcel);
            }
        }
        // All subnets share one clock, and a round must not be a pause for any.
        self.now = self.now + BLOCK_INTERVAL.min(Duration::from_secs(2) / self.subnets.len() as u32);
        let nodes = self.network.subnets[usize::from(subnet)].members.len() as u64;
        let host = &mut self.subnets[usize::from(subnet)];
        let batch = Batch::seal(0, &host.calls, &host.parcels, &host.draws);
        (host.calls, host.parcels, host.draws) = Default::default();
        let parent = &host.summary.block;
        let payload = Payload { batches: vec![batch.id()], gas: self.gas };
        let time = Time(self.now.0.saturating_add_signed(host.clock_error)).max(parent.time + Block::TICK);
        let (height, parent) = (parent.height.next(), parent.hash());
        let turn = if host.summary.suspects_restore { height.0 % nodes } else { 0 };
        let block = Block {
            height,
            parent,
            maker: host.maker.unwrap_or(NodeIndex(turn as u8)),
            time,
            payload,
            incarnation: host.incarnation,
            maker_since: host.maker_since,
            ..Block::default()
        };
        FinalizedBlock { block, batches: vec![Arc::new(batch)] }
    }

    fn note_outcomes(&mut self, subnet: u16, executed: &Executed) {
        let state = &mut self.subnets[usize::from(subnet)].state;
        let mut listed = Vec::new();
        for index in 0.. {
            let Some(bytes) = state.get(&keys::outcome_chunk(executed.summary.block.height, index)) else {
                break;
            };
            for outcome in decode::<OutcomeChunk>(bytes).unwrap().outcomes {
                let is_last = outcome.verdict != Verdict::Accepted;
                listed.push((outcome.call, index, is_last));
                let earlier = self.outcomes.entry(outcome.call).or_default();
                let may_follow = |earlier: &Outcome| is_last && earlier.verdict == Verdict::Accepted;
                assert!(
                    self.may_answer_twice || earlier.iter().all(may_follow),
                    "{outcome:?} after {earlier:?}"
                );
                earlier.push(outcome);
            }
        }
        assert_eq!(listed, executed.outcomes);
        self.rejections.extend(executed.rejected.iter().cloned());
    }

    /// As the source's replicas would send it now, but for the signature, which is not routing's to check.
    pub(crate) fn parcel(&mut self, source: u16, to: u16, from_slice: u64) -> CertifiedSlice {
        let host = &mut self.subnets[usize::from(source)];
        let Block { height, time, .. } = host.summary.block;
        let version = host.state.version(height.0).unwrap();
        let (witness, end) = tess_routing::pack(&version, SubnetId(to), from_slice).unwrap();
        let (block, root) = (host.summary.block.hash(), version.root());
        let header = Header { subnet: SubnetId(source), height, time, block, root };
        let endorsement =
            Endorsement { epoch: Epoch::FIRST, header, signers: NodeSet::EMPTY, signatures: Vec::new() };
        let parcel = CertifiedSlice { endorsement, witness: witness.into() };
        let span = tess_routing::inspect(&parcel, SubnetId(to)).unwrap();
        assert!(end == from_slice || (span.slices.start <= from_slice && span.slices.end == end), "{span:?}");
        parcel
    }

    pub(crate) fn head(&self, subnet: u16, peer: u16) -> StreamHead {
        let streams = &self.subnets[usize::from(subnet)].summary.streams;
        streams.iter().find(|(id, _)| id.0 == peer).map(|(_, head)| *head).unwrap_or_default()
    }

    pub(crate) fn outcomes(&self, call: CallId) -> &[Outcome] {
        self.outcomes.get(&call).map_or(&[], Vec::as_slice)
    }

    /// The newest.
    #[track_caller]
    pub(crate) fn verdict(&self, call: CallId) -> Verdict {
        let Some(outcome) = self.outcomes(call).last() else {
            panic!("no outcome: {:?}", self.rejection(call))
        };
        outcome.verdict.clone()
    }

    pub(crate) fn rejection(&self, call: CallId) -> Option<Rejection> {
        self.rejections.get(&call).cloned()
    }

    pub(crate) fn entries(&mut self, subnet: u16, prefix: Vec<u8>) -> Vec<(Vec<u8>, Vec<u8>)> {
        let (range, mut entries) = (KeyRange::under(prefix), Vec::new());
        self.subnets[usize::from(subnet)].state.scan(&range.start, &range.end, |key, value| {
            entries.push((key.to_vec(), value.to_vec()));
            true
        });
        entries
    }

    pub(crate) fn values<T: BorshDeserialize>(&mut self, subnet: u16, prefix: Vec<u8>) -> Vec<T> {
        let entries = self.entries(subnet, prefix);
        entries.iter().map(|(_, value)| T::deserialize(&mut &value[..]).unwrap()).collect()
    }

    pub(crate) fn summary_of(&mut self, cell: CellId) -> Option<CellSummary> {
        self.values(cell.subnet.0, keys::cell(cell).into()).pop()
    }

    pub(crate) fn count(&mut self, cell: CellId) -> u64 {
        self.values(cell.subnet.0, keys::cell_data(cell, probe::COUNT.key())).pop().unwrap_or(0)
    }

    pub(crate) fn records(&mut self, cell: CellId) -> Vec<Record> {
        self.values(cell.subnet.0, keys::cell_data(cell, &probe::RECORDS.prefix()))
    }

    pub(crate) fn tags(&mut self, cell: CellId) -> Vec<u64> {
        self.records(cell).iter().map(|record| record.tag).collect()
    }
}
