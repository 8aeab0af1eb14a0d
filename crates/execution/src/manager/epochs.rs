//! The rows by which a subnet comes to its next epoch, and knows of added subnets. See [`tess_protocol::epoch`].
//!
//! **`epoch.ordered`.** An order of the governors names the next roster or the next version. A roster has the
//! same number of seats, and at most f of them get new keys. The epoch will have the order's number, which
//! must be above the present epoch's. A later order replaces it or calls it off. A roster names every
//! member, so a dated order for one fails if another has been activated since its date. It could give a leaver
//! its seat back.
//!
//! **`epoch.activated`.** Any governor then activates the order. To activate a roster, it must
//! bring the new threshold keys under the signatures of all n next members, with the certifying key
//! unchanged.
//!
//! **`epoch.called-off`.** The members may never be ready (`epoch.ready`). So after a minute, a later order calls an activation off. Makers
//! and voters that have yet to execute that order may end the epoch all the same, so the state keeps what was called off, and
//! enters whichever epoch its last block names.
//!
//! **`subnet.added`.** An order adds the subnet with the next free number, with the keys that all of its
//! members have signed. Execution counts subnets by its own state, so until it has taken that order a call to
//! the new one fails like any to a missing cell.

use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use tess_protocol::directory::Ownership;
use tess_protocol::epoch::{
    Activation, BadChange, Change, EpochConfig, Membership, PendingChange, Resharing,
};
use tess_protocol::introduction::SubnetGenesis;
use tess_protocol::stamp::{OrderDate, Setting};
use tess_protocol::{
    Block, Epoch, EpochEnd, Height, Network, PROTOCOL_VERSION, Subnet, SubnetId, TenantId, Time,
};
use tess_routing::layout::Rows;
use tess_state::State;

use super::orders::SIGNATURE_GAS;
use crate::runner::Runner;

/// An order that comes sooner was meant to follow the handover.
const UNDER_WAY_FOR: Duration = Duration::from_mins(1);

/// The row under [`EpochConfig::ACTIVATIONS_KEY`].
#[derive(Default, BorshSerialize, BorshDeserialize)]
struct Activations {
    last_at: Time,
    called_off: Vec<EpochConfig>,
}

impl Activations {
    fn read(state: &mut State) -> Self {
        state.read(&EpochConfig::ACTIVATIONS_KEY).unwrap_or_default()
    }
}

/// What the replica must know of the directory. Only the operator's manager, a last block and a skip change it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct EpochRows {
    /// The epoch that has been activated, until the last block of the present one.
    pub next: Option<EpochConfig>,
    /// Rule `epoch.called-off`. Those that were activated before it in the present epoch.
    pub called_off: Vec<EpochConfig>,
    /// The subnets after those of the network file.
    pub added: Vec<Membership>,
    /// Rule `epoch.skipped`. The height of the last first block to which the chain has skipped.
    pub skipped_to: Option<Height>,
}

impl EpochRows {
    pub(crate) fn read(state: &mut State) -> Arc<Self> {
        let mut added = Vec::new();
        state.read_all(Membership::ADDED_PREFIX.into(), |_, membership| added.push(membership));
        Arc::new(Self {
            next: state.read(&EpochConfig::NEXT_KEY),
            called_off: Activations::read(state).called_off,
            added,
            skipped_to: state.read(&EpochConfig::SKIPPED_KEY),
        })
    }
}

/// The state after a last block already names the next epoch as the present one, so whoever has that state can enter it.
pub(crate) fn end_epoch(state: &mut State, block: &Block) {
    let EpochEnd::Last(named) = block.end else { return };
    let mut configs =
        state.read(&EpochConfig::NEXT_KEY).into_iter().chain(Activations::read(state).called_off);
    if let Some(next) = configs.find(|it: &EpochConfig| it.epoch == named.epoch) {
        enter(state, &next);
    }
}

fn enter(state: &mut State, config: &EpochConfig) {
    state.write(&EpochConfig::KEY, config);
    state.delete(&EpochConfig::NEXT_KEY);
    state.delete(&EpochConfig::ACTIVATIONS_KEY);
}

pub(crate) fn skip_to_epoch(state: &mut State, config: &EpochConfig, first: Height) {
    state.write(&EpochConfig::SKIPPED_KEY, &first);
    enter(state, config);
    state.delete(&PendingChange::KEY);
}

impl Runner<'_> {
    /// Rule `epoch.ordered`.
    pub(super) fn order_change(
        &mut self,
        here: SubnetId,
        order: u64,
        date: Option<&OrderDate>,
        change: Option<Change>,
    ) -> Result<(), BadChange> {
        if let Some(next) = self.ctx().state.read::<EpochConfig>(&EpochConfig::NEXT_KEY)
            && self.ctx().time().since(Activations::read(&mut self.ctx().state).last_at) < UNDER_WAY_FOR
        {
            return Err(BadChange::UnderWay(next.epoch));
        }
        let Some(change) = change else {
            self.call_off_activation();
            self.ctx().state.delete(&PendingChange::KEY);
            return Ok(());
        };
        let present = self.present_subnet(here);
        // After a restore, the orders that led to the present epoch come again (rule `epoch.skipped`).
        if order <= present.epoch.0.into() {
            return Err(BadChange::Passed);
        }
        if matches!(change, Change::Roster(_))
            && date.is_some_and(|date| self.is_changed_since(date, TenantId::OPERATOR, &Setting::Members))
        {
            return Err(BadChange::Outdated);
        }
        change.check(&present, PROTOCOL_VERSION)?;
        self.call_off_activation();
        let pending = PendingChange { epoch: Epoch(order as u32), change };
        let bytes = self.ctx().state.write(&PendingChange::KEY, &pending);
        self.ctx().charge_row(TenantId::OPERATOR, bytes);
        Ok(())
    }

    /// Rule `epoch.called-off`.
    fn call_off_activation(&mut self) {
        if let Some(next) = self.ctx().state.read(&EpochConfig::NEXT_KEY) {
            self.ctx().state.delete(&EpochConfig::NEXT_KEY);
            self.change_activations(|it| it.called_off.push(next));
        }
    }

    fn change_activations(&mut self, change: impl FnOnce(&mut Activations)) {
        let ctx = self.ctx();
        let mut activations = Activations::read(&mut ctx.state);
        change(&mut activations);
        let bytes = ctx.state.write(&EpochConfig::ACTIVATIONS_KEY, &activations);
        ctx.charge_row(TenantId::OPERATOR, bytes);
    }

    /// Rule `epoch.activated`.
    pub(super) fn activate(
        &mut self,
        here: SubnetId,
        Activation { epoch, resharing }: Activation,
    ) -> Result<(), BadChange> {
        let pending = self.ctx().state.read::<PendingChange>(&PendingChange::KEY);
        let pending = pending.filter(|it| it.epoch == epoch).ok_or(BadChange::NotPending(epoch))?;
        // An upgrade by hand may have passed the version that was ordered.
        let present = self.present_subnet(here);
        pending.change.check(&present, PROTOCOL_VERSION)?;
        let next = match (pending.change, resharing) {
            (Change::Version(version), None) => {
                let present = self.ctx().state.read::<EpochConfig>(&EpochConfig::KEY);
                EpochConfig { epoch, version, membership: present.and_then(|it| it.membership) }
            }
            (Change::Roster(roster), Some(result))
                if (result.network, result.subnet, result.epoch) == (self.network.id, here, epoch)
                    && result.membership.members == roster =>
            {
                self.ctx().charge(TenantId::OPERATOR, roster.len() as u64 * SIGNATURE_GAS);
                result.check(&present)?;
                self.stamp(TenantId::OPERATOR, vec![Setting::Members], None);
                EpochConfig { epoch, version: PROTOCOL_VERSION, membership: Some(result.membership) }
            }
            _ => return Err(BadChange::OtherCeremony),
        };
        self.ctx().state.delete(&PendingChange::KEY);
        let now = self.ctx().time();
        self.change_activations(|it| it.last_at = now);
        let bytes = self.ctx().state.write(&EpochConfig::NEXT_KEY, &next);
        self.ctx().charge_row(TenantId::OPERATOR, bytes);
        Ok(())
    }

    /// Rule `subnet.added`. The outcome follows from the chain of orders alone, so all subnets agree on it.
    pub(super) fn add_subnet(&mut self, founding: &Resharing, governors: Ownership) -> Result<(), BadChange> {
        let next = self.network.founding_subnets() + EpochRows::read(&mut self.ctx().state).added.len();
        if usize::from(founding.subnet.0) != next {
            return Err(BadChange::NotNextSubnet(next));
        }
        founding.check_founding()?;
        self.ctx().charge(TenantId::OPERATOR, founding.membership.members.len() as u64 * SIGNATURE_GAS);
        self.list_subnet(founding.subnet, &founding.membership);
        let ctx = self.ctx();
        let added = SubnetGenesis::digest(&EpochRows::read(&mut ctx.state).added);
        let genesis =
            SubnetGenesis { governors, delegate: ctx.account(TenantId::OPERATOR).terms.owner, added };
        let bytes = ctx.state.write(&SubnetGenesis::key(founding.subnet), &genesis);
        ctx.charge_row(TenantId::OPERATOR, bytes);
        Ok(())
    }

    pub(super) fn list_subnet(&mut self, subnet: SubnetId, membership: &Membership) {
        let bytes = self.ctx().state.write(&Membership::added_key(subnet), membership);
        self.ctx().charge_row(TenantId::OPERATOR, bytes);
        self.ctx().add_subnet(subnet);
    }

    /// With the added subnets that this state lists.
    pub(super) fn listed_network(&mut self) -> Network {
        let mut network = self.network.clone();
        let added = EpochRows::read(&mut self.ctx().state).added.clone();
        for (id, added) in (network.founding_subnets() as u16..).zip(added) {
            network.add_subnet(SubnetId(id), added);
        }
        network
    }

    /// Rule `subnet.joins`. Until then, a new subnet has no governors.
    pub(super) fn has_been_added(&mut self, here: SubnetId) -> bool {
        usize::from(here.0) < self.network.founding_subnets()
            || self.ctx().state.get(&Membership::added_key(here)).is_some()
    }

    fn present_subnet(&mut self, here: SubnetId) -> Subnet {
        let listed = &self.network.subnets[usize::from(here.0)];
        let config = self.ctx().state.read::<EpochConfig>(&EpochConfig::KEY);
        config.map_or_else(|| listed.clone(), |config| config.subnet(listed))
    }
}
