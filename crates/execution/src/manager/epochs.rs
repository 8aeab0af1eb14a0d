//! The rows by which a subnet comes to its next epoch. See [`tess_protocol::epoch`].

use tess_protocol::epoch::{Activation, BadChange, Change, EpochConfig, PendingChange};
use tess_protocol::{Block, Epoch, Subnet, SubnetId, TenantId, running_version};
use tess_routing::layout::Rows;
use tess_state::State;

use super::orders::SIGNATURE_GAS;
use crate::runner::Runner;

/// The state after a last block already names the next epoch as the present one, so whoever has that state can enter it.
pub(crate) fn end_epoch(state: &mut State, block: &Block) {
    if block.end.is_reached()
        && let Some(next) = state.read::<EpochConfig>(&EpochConfig::NEXT_KEY)
    {
        state.write(&EpochConfig::KEY, &next);
        state.delete(&EpochConfig::NEXT_KEY);
    }
}

impl Runner<'_> {
    /// Rule `epoch.ordered`.
    pub(super) fn order_change(
        &mut self,
        here: SubnetId,
        order: u64,
        change: Option<Change>,
    ) -> Result<(), BadChange> {
        if let Some(next) = self.ctx().state.read::<EpochConfig>(&EpochConfig::NEXT_KEY) {
            return Err(BadChange::UnderWay(next.epoch));
        }
        let Some(change) = change else {
            self.ctx().state.delete(&PendingChange::KEY);
            return Ok(());
        };
        change.check(&self.present_subnet(here), running_version())?;
        let pending = PendingChange { epoch: Epoch(order as u32), change };
        let bytes = self.ctx().state.write(&PendingChange::KEY, &pending);
        self.ctx().charge_row(TenantId::OPERATOR, bytes);
        Ok(())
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
        pending.change.check(&present, running_version())?;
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
                EpochConfig { epoch, version: running_version(), membership: Some(result.membership) }
            }
            _ => return Err(BadChange::OtherCeremony),
        };
        self.ctx().state.delete(&PendingChange::KEY);
        let bytes = self.ctx().state.write(&EpochConfig::NEXT_KEY, &next);
        self.ctx().charge_row(TenantId::OPERATOR, bytes);
        Ok(())
    }

    fn present_subnet(&mut self, here: SubnetId) -> Subnet {
        let listed = &self.network.subnets[usize::from(here.0)];
        let config = self.ctx().state.read::<EpochConfig>(&EpochConfig::KEY);
        config.map_or_else(|| listed.clone(), |config| config.subnet(listed))
    }
}
