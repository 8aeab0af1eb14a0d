//! Lets a command do without subnets that are down.
//!
//! No subnet can prove what another holds, so this is only for results that say what they lack, or on the user's word.

use std::collections::BTreeSet;
use std::pin::pin;
use std::time::Duration;

use futures_util::StreamExt;
use tess_protocol::{SubnetId, TenantId};
use tokio::time::{Instant, timeout_at};

use crate::session::Session;

/// A subnet that shows no fresh state for this long is taken to be down.
const SILENCE_MAX: Duration = Duration::from_secs(3);

impl Session {
    /// From now on, leaves those that do not answer out of "every subnet", if they are `dispensable`. Returns them.
    pub async fn leave_out_silent(&self, dispensable: impl Fn(SubnetId) -> bool) -> Vec<SubnetId> {
        let (mut heard, deadline) = (BTreeSet::new(), Instant::now() + SILENCE_MAX);
        let mut answers = pin!(self.pool.on_every_subnet(|subnet| self.catch_up(subnet)));
        while let Ok(Some((subnet, answer))) = timeout_at(deadline, answers.next()).await {
            heard.extend(answer.is_ok().then_some(subnet));
        }
        let silent = self.pool.network().subnet_ids().filter(|subnet| !heard.contains(subnet));
        self.left_out.replace(silent.filter(|subnet| dispensable(*subnet)).collect());
        self.left_out()
    }

    /// Rule `restore.compared`. From now on, leaves out the subnets that the governors have given up on, unless they answer.
    /// A subnet that is slow to say which those are makes none dispensable.
    pub async fn leave_out_given_up(&self) {
        let ask = async |subnet| {
            self.catch_up(subnet).await?;
            let peers = self.pool.manager(&self.client, subnet, TenantId::OPERATOR).given_up_peers().await?;
            anyhow::Ok(peers)
        };
        let (mut given_up, mut heard, deadline) =
            (BTreeSet::new(), BTreeSet::new(), Instant::now() + SILENCE_MAX);
        let mut answers = pin!(self.pool.on_every_subnet(ask));
        while let Ok(Some((subnet, answer))) = timeout_at(deadline, answers.next()).await {
            heard.extend(answer.is_ok().then_some(subnet));
            given_up.extend(answer.into_iter().flatten());
        }
        heard.extend(self.left_out());
        for &subnet in given_up.difference(&heard) {
            self.remark(format!("Subnet {subnet} is silent, and the governors have given up on it."));
            self.left_out.borrow_mut().push(subnet);
        }
    }

    pub fn left_out(&self) -> Vec<SubnetId> {
        self.left_out.borrow().clone()
    }

    /// The known subnets that are not left out.
    pub(crate) fn subnets_asked(&self) -> impl Iterator<Item = SubnetId> {
        self.pool.network().subnet_ids().filter(|subnet| !self.left_out.borrow().contains(subnet))
    }
}
