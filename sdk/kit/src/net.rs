//! Blocks, the clock, and the links between subnets.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tess_crypto::PublicKey;
use tess_protocol::api::Rejection;
use tess_protocol::{Addresses, CallId, Identity, IssuedPass, Network, NetworkId, TenantId, Time, Verdict};

use crate::User;
use crate::subnet::Subnet;

/// Some time in 2027.
const EPOCH: Time = Time(1_800_000_000_000_000);
const SETTLING_STEPS_MAX: u32 = 10_000;

pub struct Net {
    pub(crate) id: NetworkId,
    pub(crate) network: Arc<Network>,
    pub(crate) identities: Vec<Identity>,
    pub(crate) subnets: Vec<Subnet>,
    pub(crate) endings: BTreeMap<CallId, Result<Verdict, Rejection>>,
    pub(crate) passes: BTreeMap<(TenantId, PublicKey), IssuedPass>,
    now: Time,
    seed: u64,
}

impl Default for Net {
    fn default() -> Self {
        Self::new()
    }
}

impl Net {
    /// With one subnet.
    pub fn new() -> Self {
        Self::with_subnets(1)
    }

    pub fn with_subnets(subnets: u16) -> Self {
        let operator = User::owner().0.public();
        let (network, identities) = Network::deal([0; 32], operator, subnets, 1, |_| Addresses::default());
        let network = Arc::new(network);
        let subnets = network.subnet_ids().map(|id| Subnet::new(network.clone(), id)).collect();
        Self {
            id: network.id,
            network,
            identities,
            subnets,
            endings: BTreeMap::new(),
            passes: BTreeMap::new(),
            now: EPOCH,
            seed: 0,
        }
    }

    /// Each seed gives other answers to `tess_cell::random`.
    #[must_use]
    pub fn seeded(self, seed: u64) -> Self {
        Self { seed, ..self }
    }

    /// What `cell::time_us()` gives in the next block.
    pub fn time_us(&self) -> u64 {
        self.now.0
    }

    /// Moves the clock, stopping for each timer on the way and all that comes of it.
    pub fn advance(&mut self, duration: Duration) {
        let end = self.now + duration;
        self.settle();
        while self.now < end {
            let timers = self.subnets.iter().filter_map(|subnet| subnet.summary.next_timer);
            self.now = timers.fold(end, Time::min);
            self.settle();
        }
    }

    /// Makes blocks until there is nothing left to do at this time.
    #[track_caller]
    pub fn settle(&mut self) {
        for _ in 0..SETTLING_STEPS_MAX {
            let is_busy = |subnet: &Subnet| {
                subnet.has_work(self.now) || self.subnets.iter().any(|other| subnet.has_news_for(other))
            };
            if !self.subnets.iter().any(is_busy) {
                return;
            }
            self.step();
        }
        panic!("the cells are still calling each other after {SETTLING_STEPS_MAX} blocks");
    }

    /// Makes one block on every subnet. A message from one subnet to another arrives in the next step.
    pub fn step(&mut self) {
        let mut parcels = vec![Vec::new(); self.subnets.len()];
        for (to, parcels) in parcels.iter_mut().enumerate() {
            for from in 0..self.subnets.len() {
                let (source, destination) = (&self.subnets[from], &self.subnets[to]);
                if source.has_news_for(destination) {
                    let (to, from_slice) = (destination.id, destination.head(source.id).received);
                    parcels.push(self.subnets[from].parcel(to, from_slice));
                }
            }
        }
        for (subnet, parcels) in self.subnets.iter_mut().zip(parcels) {
            let rejected = subnet.execute(self.now, &parcels, self.seed).rejected;
            self.endings.extend(rejected.into_iter().map(|(call, why)| (call, Err(why))));
            self.endings.extend(subnet.outcomes().into_iter().map(|it| (it.call, Ok(it.verdict))));
        }
    }

    /// Messages between this subnet and the others wait until it is healed. Users can still call its cells.
    pub fn cut_off(&mut self, subnet: u16) {
        self.subnet(subnet).is_cut_off = true;
    }

    pub fn heal(&mut self, subnet: u16) {
        self.subnet(subnet).is_cut_off = false;
    }

    #[track_caller]
    pub(crate) fn subnet(&mut self, id: u16) -> &mut Subnet {
        let subnet = self.subnets.get_mut(usize::from(id));
        subnet.expect("the net has no such subnet; make it with `Net::with_subnets`")
    }
}
