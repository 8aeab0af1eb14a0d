//! Stands in for the resharing ceremony of a local network, all of whose secrets are in one folder.

use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Result};
use tess_crypto::{SecretKey, threshold};
use tess_node::{Config, IdentityFile, KeyFolder};
use tess_protocol::epoch::{EpochShares, Membership, Resharing};
use tess_protocol::{Addresses, Epoch, Member, NodeId, NodeIndex, NodeSet, SubnetId};

use crate::Folder;

/// The files for `tess govern`, and the newcomers' secrets.
pub struct DealtEpoch {
    /// Each newcomer's roster entry.
    pub entries: Vec<(NodeIndex, PathBuf)>,
    pub result: PathBuf,
    newcomers: Vec<(IdentityFile, EpochShares)>,
}

fn random_seed() -> Result<[u8; 32]> {
    let mut seed = [0; 32];
    getrandom::fill(&mut seed)?;
    Ok(seed)
}

impl Folder {
    /// Gives the members that stay their shares for `epoch`. Each newcomer has the addresses of the member that it replaces.
    pub fn deal_next_epoch(&self, id: SubnetId, epoch: Epoch, replaced: NodeSet) -> Result<DealtEpoch> {
        let nodes = self.network().nodes().filter(|node| node.subnet == id);
        let keys = nodes.map(|node| self.keys(node)).collect::<Result<Vec<_>>>()?;
        let network = keys.first().context("there is no such subnet")?.present(self.network())?;
        let present = &network.subnets[usize::from(id.0)];
        let identities =
            keys.iter().map(|keys| keys.identity_in(present)?.context("a member lacks its shares"));
        let mut identities = identities.collect::<Result<Vec<_>>>()?;

        let (mut members, mut entries) = (present.members.clone(), Vec::new());
        let file = |name: String| std::path::absolute(self.path().join(name));
        for seat in replaced.iter() {
            let (identity, member) =
                (&mut identities[usize::from(seat.0)], &mut members[usize::from(seat.0)]);
            (identity.voting, identity.link) =
                (SecretKey::from_seed(random_seed()?), SecretKey::from_seed(random_seed()?));
            (member.voting, member.link) = (identity.voting.public(), identity.link.public());
            member.name = format!("newcomer {seat} of epoch {epoch}");
            let Member { name, voting, link, addresses: Addresses { peer, api } } = member;
            let entry = file(format!("entry-{epoch}-{seat}.toml"))?;
            let keys = format!("voting = '{voting}'\nlink = '{link}'\n");
            fs::write(
                &entry,
                format!("[[node]]\nname = '{name}'\nsubnet = {id}\npeer = '{peer}'\napi = '{api}'\n{keys}"),
            )?;
            entries.push((seat, entry));
        }

        let old = Vec::from_iter(identities.iter().map(|identity| identity.certifying.clone()));
        let (beacon, beacon_shares) = threshold::deal(random_seed()?, old.len(), present.faults() + 1);
        let (certifying, shares) = threshold::deal_again(random_seed()?, &present.certifying, &old);
        let membership = Membership { members, beacon, certifying };
        let mut result =
            Resharing { network: network.id, subnet: id, epoch, membership, sign_offs: Vec::new() };
        let mut newcomers = Vec::new();
        for ((identity, keys), (beacon, certifying)) in
            identities.into_iter().zip(keys).zip(beacon_shares.into_iter().zip(shares))
        {
            result.sign_offs.push(result.sign(&identity.voting));
            let shares = EpochShares { epoch, membership: result.membership.clone(), beacon, certifying };
            let tess_protocol::Identity { network, node, voting, link, .. } = identity;
            match replaced.contains(node.index) {
                true => newcomers.push((
                    IdentityFile { network, node, voting, link, beacon: None, certifying: None },
                    shares,
                )),
                false => keys.save_shares(&shares)?,
            }
        }
        let path = file(format!("resharing-{epoch}.json"))?;
        fs::write(&path, serde_json::to_vec(&result)?)?;
        Ok(DealtEpoch { entries, result: path, newcomers })
    }

    /// For how many epochs the node holds shares.
    pub fn sets_of_shares(&self, node: NodeId) -> Result<usize> {
        let keys = self.keys(node)?;
        Ok(keys.shares()?.len() + usize::from(keys.identity_file()?.certifying.is_some()))
    }

    /// Where all nodes look for staged releases.
    pub fn releases(&self) -> PathBuf {
        self.path().join("releases")
    }

    fn keys(&self, node: NodeId) -> Result<KeyFolder> {
        Ok(KeyFolder::new(&Config::read(&self.config_file(node))?))
    }
}

impl DealtEpoch {
    /// Puts each newcomer's secrets in place of all of its leaver's, which must have been stopped.
    pub fn seat_newcomers(self, folder: &Folder) -> Result<()> {
        for (identity, shares) in self.newcomers {
            let config = Config::read(&folder.config_file(identity.node))?;
            let old_keys = config.identity.with_file_name("keys");
            if old_keys.exists() {
                fs::remove_dir_all(old_keys)?;
            }
            fs::write(&config.identity, serde_json::to_vec(&identity)?)?;
            KeyFolder::new(&config).save_shares(&shares)?;
        }
        Ok(())
    }
}
