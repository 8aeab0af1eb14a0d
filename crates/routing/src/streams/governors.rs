//! **`restore.governors`.** A restored subnet takes no order from governors whom a peer knows to be retired.
//!
//! A stream's head says how often the governors have handed over, and names their delegate. If a peer has had more handovers
//! than a restored subnet, that subnet takes orders only from the peer's delegate, who brings it the lost ones. It may never have
//! heard of that key. Orders first wait for the peers to answer (`restore.witnessed`).
//!
//! The peer's word lasts for an hour after its last head, so that one which is then lost leaves no subnet closed for good.

use std::time::Duration;

use tess_protocol::directory::Ownership;
use tess_protocol::restore::Delegation;
use tess_protocol::{TenantId, Time};
use tess_state::State;

use crate::layout::Rows;
use crate::{BlockContext, Router};

const BELIEVED_FOR: Duration = Duration::from_hours(1);

impl Router {
    /// This subnet's own, unless the first governors still govern.
    pub(crate) fn delegation(&self, state: &mut State) -> Option<Delegation> {
        let handovers = state.read::<Ownership>(&Ownership::key(TenantId::OPERATOR))?.handovers;
        let delegate = self.account(TenantId::OPERATOR)?.terms.owner;
        (handovers > 0).then_some(Delegation { handovers, delegate })
    }

    /// What a peer has said of governors that are later than this restored subnet's.
    pub fn later_delegation(&self, state: &mut State) -> Option<Delegation> {
        self.knows_restore.then(|| self.heard_delegation(state))?
    }

    fn heard_delegation(&self, state: &mut State) -> Option<Delegation> {
        let (theirs, until): (Delegation, Time) = state.read(&Delegation::KEY)?;
        let handovers = self.delegation(state).map_or(0, |it| it.handovers);
        (self.counters.running < until && theirs.handovers > handovers).then_some(theirs)
    }
}

impl BlockContext {
    /// Has the block write each head that does not name the present delegate, as none of version 19 does. A restored peer is out of
    /// line, so nothing that it sends would.
    pub(crate) fn renew_outdated_heads(&mut self) {
        if self.router.streams.is_empty() {
            return;
        }
        let delegation = self.router.delegation(&mut self.state);
        for (peer, _) in self.router.streams.iter().filter(|(_, head)| head.delegation != delegation) {
            self.streams.outboxes.entry(*peer).or_default();
        }
    }

    /// Takes what a peer's head says.
    pub(crate) fn hear_delegation(&mut self, theirs: Delegation) {
        let (router, state) = (&self.router, &mut self.state);
        if router.suspects_restore
            && router.delegation(state).is_none_or(|own| own.handovers < theirs.handovers)
            && router.heard_delegation(state).is_none_or(|heard| heard.handovers <= theirs.handovers)
        {
            state.write(&Delegation::KEY, &(theirs, router.counters.running + BELIEVED_FOR));
        }
    }

    /// See [`Router::later_delegation`].
    pub fn later_delegation(&mut self) -> Option<Delegation> {
        self.router.later_delegation(&mut self.state)
    }
}
