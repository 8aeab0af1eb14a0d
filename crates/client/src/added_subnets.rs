//! Learns the subnets that the governors have added since the network file was made.

use futures_util::future::select_ok;
use tess_protocol::api::ReadAt;
use tess_protocol::epoch::Membership;
use tess_protocol::keys::KeyRange;
use tess_protocol::{SubnetId, decode};

use crate::{ConnectionPool, Error};

/// So many subnets are asked at once, since some may be down.
pub const SUBNETS_ASKED: usize = 3;

impl ConnectionPool {
    /// Adds to [`Self::network`] the subnets that the directory of `known` lists. Their keys are taken on that subnet's certified word.
    pub async fn learn_subnets_from(&self, known: SubnetId) -> Result<(), Error> {
        loop {
            let next = self.network().subnets.len() as u16;
            let unknown = KeyRange {
                start: Membership::added_key(SubnetId(next)),
                ..KeyRange::under(Membership::ADDED_PREFIX.into())
            };
            let at = ReadAt::AnyAge { min: self.verifier().newest(known) };
            let page = self.query(None, known, at, vec![unknown]).await?.pages.remove(0);
            for (id, (_, row)) in (next..).map(SubnetId).zip(&page.entries) {
                self.verifier().add_subnet(id, decode(row)?)?;
            }
            if page.rest.is_none() {
                return Ok(());
            }
        }
    }

    /// Fails if the first subnet to answer does not know this one either.
    pub(crate) async fn find_subnet(&self, subnet: SubnetId) -> Result<(), Error> {
        if self.network().subnet(subnet).is_none() {
            let known = self.network().subnet_ids().take(SUBNETS_ASKED);
            select_ok(known.map(|known| Box::pin(self.learn_subnets_from(known)))).await?;
        }
        self.network().subnet(subnet).map(drop).ok_or(Error::UnknownSubnet(subnet))
    }
}
