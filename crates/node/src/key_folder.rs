//! A node's secrets, and the proofs of the newest epochs that it knows. They lie outside the data folder, which may be wiped,
//! rewound or copied.
//!
//! ```text
//! identity.json          an [`IdentityFile`]
//! keys/shares-7-*.json the [`EpochShares`] from the ceremony for epoch 7
//! keys/epoch-of-2        the newest [`EpochChange`] of subnet 2
//! keys/subnet-8.json     the [`Membership`] with which subnet 8 was added
//! ```

use std::fs::{self, DirBuilder, File};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt, PermissionsExt, fchown};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, ensure};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tess_crypto::SecretKey;
use tess_crypto::threshold::{self, SecretShare};
use tess_protocol::epoch::{EpochChange, EpochShares, Membership};
use tess_protocol::{Epoch, Identity, Member, Network, NetworkId, NodeId, Subnet, SubnetId, decode, encode};
use tess_replica::KeyStore;

use crate::erase::erase;
use crate::{Config, read_text};

const SHARES_PREFIX: &str = "shares-";
const CHANGE_PREFIX: &str = "epoch-of-";

/// Who a node is, for life. A founder's file also has its shares for the first epoch, until it has erased them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct IdentityFile {
    pub network: NetworkId,
    pub node: NodeId,
    pub voting: SecretKey,
    pub link: SecretKey,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub beacon: Option<SecretShare>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub certifying: Option<SecretShare>,
}

/// Reads and writes those files. A ceremony may use it while the node runs.
#[derive(Clone, Debug)]
pub struct KeyFolder {
    identity: PathBuf,
    folder: PathBuf,
    data: PathBuf,
}

impl KeyFolder {
    pub fn new(config: &Config) -> Self {
        let folder = config.keys.clone().unwrap_or_else(|| config.identity.with_file_name("keys"));
        Self { identity: config.identity.clone(), folder, data: config.data.clone() }
    }

    pub fn identity_file(&self) -> Result<IdentityFile> {
        self.read_secret(&self.identity)
            .with_context(|| format!("cannot use the identity {}", self.identity.display()))
    }

    /// The results of the ceremonies that this node has taken part in and has not erased, oldest first.
    pub fn shares(&self) -> Result<Vec<EpochShares>> {
        let read =
            |file: PathBuf| self.read_secret(&file).with_context(|| format!("cannot use {}", file.display()));
        let mut shares: Vec<EpochShares> =
            self.files(SHARES_PREFIX)?.into_iter().map(read).collect::<Result<_>>()?;
        shares.sort_by_key(|shares| shares.epoch);
        Ok(shares)
    }

    /// This node's secrets for `subnet`, if it is a member and has them.
    pub fn identity_in(&self, subnet: &Subnet) -> Result<Option<Identity>> {
        let identity = self.identities()?.into_iter().find(|identity| identity.is_of(subnet));
        Ok(identity.map(|identity| Identity { epoch: subnet.epoch, ..identity }))
    }

    /// Each set of secrets that this node has, with the first epoch that it is for, oldest first.
    pub(crate) fn identities(&self) -> Result<Vec<Identity>> {
        let IdentityFile { network, node, voting, link, beacon, certifying } = self.identity_file()?;
        let reshared =
            self.shares()?.into_iter().map(|shares| (shares.epoch, (shares.beacon, shares.certifying)));
        let founding = beacon.zip(certifying).map(|shares| (Epoch::FIRST, shares));
        let identities = founding.into_iter().chain(reshared).map(|(epoch, (beacon, certifying))| Identity {
            network,
            node,
            epoch,
            voting: voting.clone(),
            link: link.clone(),
            beacon,
            certifying,
        });
        Ok(identities.collect())
    }

    /// The subnets of the network `file`, and the added ones that this node knows, each as it was founded.
    pub fn founded(&self, file: &Network) -> Result<Network> {
        let mut network = file.clone();
        loop {
            let id = SubnetId(network.subnets.len() as u16);
            let file = self.folder.join(subnet_file(id));
            if !file.exists() {
                return Ok(network);
            }
            let read = || anyhow::Ok(serde_json::from_str(&read_text(&file)?)?);
            network.add_subnet(
                id,
                read().with_context(|| {
                    format!("cannot use {}; copy that file from another node", file.display())
                })?,
            );
        }
    }

    /// Returns once that is durable. What is kept already stays, since a replay checks the first epoch's batches with those keys.
    pub fn keep_subnet(&self, id: SubnetId, membership: &Membership) -> Result<()> {
        if self.folder.join(subnet_file(id)).exists() { Ok(()) } else { self.write_subnet(id, membership) }
    }

    fn write_subnet(&self, id: SubnetId, membership: &Membership) -> Result<()> {
        self.write(&subnet_file(id), &serde_json::to_vec_pretty(membership)?)
    }

    /// The network file lacks them, and a node of an added subnet cannot start without its own and those before it.
    pub fn keep_added_subnets(&self, network: &Network) -> Result<()> {
        added_subnets(network).try_for_each(|(id, membership)| self.keep_subnet(id, &membership))
    }

    /// The same for a founder of the last of them, given each as it was founded. What an abandoned ceremony has left is replaced.
    pub fn replace_added_subnets(&self, founded: &Network) -> Result<()> {
        added_subnets(founded).try_for_each(|(id, membership)| self.write_subnet(id, &membership))
    }

    /// Like [`Self::founded`], with each subnet in the newest epoch that this node knows.
    pub fn present(&self, file: &Network) -> Result<Network> {
        let mut network = self.founded(file)?;
        self.changes()?.iter().for_each(|change| _ = network.advance(change.subnet(), &change.config));
        Ok(network)
    }

    /// This node's entry in the `present` network, or else in the last roster that has named it.
    pub fn own_entry(&self, present: &Network, founded: &Network) -> Result<Member> {
        let (IdentityFile { node, link, .. }, shares) = (self.identity_file()?, self.shares()?);
        let named =
            shares.iter().rev().filter_map(|shares| shares.membership.members.get(usize::from(node.index.0)));
        let own = present.member(node).into_iter().chain(named).find(|member| member.link == link.public());
        Ok(own.or(founded.member(node)).context("the network has no such node")?.clone())
    }

    /// Returns once they are durable. Those of an earlier try for the same epoch are kept, since its result may yet be activated.
    pub fn save_shares(&self, shares: &EpochShares) -> Result<()> {
        self.write(&Self::name_of(shares.epoch, &shares.certifying), &serde_json::to_vec_pretty(shares)?)
    }

    /// Gives another number to a newcomer, which has no seat yet. A node that has started has marked its data folder with the old one.
    /// A share belongs to one seat, so all that it holds are erased.
    pub fn renumber(&self, node: NodeId) -> Result<()> {
        let old = self.identity_file()?;
        ensure!(
            !fs::read_dir(&self.data)
                .is_ok_and(|mut files| files.any(|it| it.is_ok_and(|it| it.path().is_file()))),
            "the order makes this node {node}, but it has been started as node {}. Stop it, empty {}, and run this again",
            old.node,
            self.data.display()
        );
        self.files(SHARES_PREFIX)?.iter().try_for_each(|file| self.erase_file(file))?;
        self.replace_identity(IdentityFile { node, ..old })
    }

    /// Rule `epoch.erased`. The identity comes last, since it may be in a folder that the node cannot write to.
    fn erase_before(&self, subnet: &Subnet) -> Result<()> {
        let IdentityFile { certifying: founding, voting, .. } = self.identity_file()?;
        let has_left = subnet.members.iter().all(|member| member.voting != voting.public());
        let blank = has_left.then(|| self.save_blank_shares(subnet)).transpose()?.map(|share| share.public());
        let is_present = |share: &SecretShare| {
            subnet.certifying.members.iter().chain(&blank).any(|it| *it == share.public())
        };
        for file in self.files(SHARES_PREFIX)? {
            let shares: EpochShares = self.read_secret(&file)?;
            if shares.epoch <= subnet.epoch && !is_present(&shares.certifying) {
                self.erase_file(&file)?;
            }
        }
        if founding.is_some_and(|share| !is_present(&share)) {
            self.replace_identity(self.identity_file()?)?;
        }
        Ok(())
    }

    /// A leaver still runs, to show clients the newcomers. A start needs some shares, and finds the node's addresses beside them. So
    /// it gets a share of no subnet's key, with the last roster that has named it.
    fn save_blank_shares(&self, subnet: &Subnet) -> Result<SecretShare> {
        let (blank, mut held) = (threshold::deal([0; 32], 1, 1).1.remove(0), self.shares()?);
        if held.iter().all(|it| it.epoch <= subnet.epoch && it.certifying.public() != blank.public()) {
            let membership = held.pop().map_or_else(|| Membership::of(subnet), |last| last.membership);
            self.save_shares(&EpochShares {
                epoch: subnet.epoch,
                membership,
                beacon: blank.clone(),
                certifying: blank.clone(),
            })?;
        }
        Ok(blank)
    }

    /// Moves a founder's shares of the `present` epoch into the key folder. A node can erase them there, while it often may not write
    /// to its identity's folder.
    pub fn take_over_founding_shares(&self, present: &Subnet) -> Result<()> {
        let IdentityFile { beacon: Some(beacon), certifying: Some(certifying), .. } = self.identity_file()?
        else {
            return Ok(());
        };
        if present.certifying.members.contains(&certifying.public()) {
            let membership = Membership::of(present);
            self.save_shares(&EpochShares { epoch: Epoch::FIRST, membership, beacon, certifying })?;
            self.replace_identity(self.identity_file()?)?;
        }
        Ok(())
    }

    /// A symbolic link goes before its target, or a crash would leave it dangling.
    fn erase_file(&self, name: &Path) -> Result<()> {
        let (file, is_link) = (follow_links(name)?, name.is_symlink());
        erase(&file, || {
            fs::remove_file(name)?;
            File::open(&self.folder)?.sync_all()?;
            if is_link { fs::remove_file(&file) } else { Ok(()) }
        })
    }

    /// Writes `identity` without its shares, and erases the file that had them.
    fn replace_identity(&self, identity: IdentityFile) -> Result<()> {
        let bare = IdentityFile { beacon: None, certifying: None, ..identity };
        let (file, bare) = (follow_links(&self.identity)?, serde_json::to_vec_pretty(&bare)?);
        erase(&file, || self.replace(&file, &bare))
    }

    fn name_of(epoch: Epoch, share: &SecretShare) -> String {
        format!("{SHARES_PREFIX}{epoch}-{:.8}.json", tess_crypto::Hash::of(&share.public().0).to_string())
    }

    fn files(&self, prefix: &str) -> Result<Vec<PathBuf>> {
        let entries = match fs::read_dir(&self.folder) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Vec::new()),
            entries => entries.and_then(Iterator::collect::<io::Result<Vec<_>>>),
        };
        let entries =
            entries.with_context(|| format!("cannot read the key folder {}", self.folder.display()))?;
        let named = entries.iter().filter(|entry| entry.file_name().to_string_lossy().starts_with(prefix));
        Ok(named.map(fs::DirEntry::path).collect())
    }

    fn read_secret<T: DeserializeOwned>(&self, file: &Path) -> Result<T> {
        let shared = fs::metadata(file)?.permissions().mode() & 0o077 != 0;
        let shown = file.canonicalize().unwrap_or_else(|_| file.into());
        ensure!(!shared, "other users can reach it; run `chmod 600 {}`", shown.display());
        self.check_apart_from_data(file)?;
        // The parser's own message might quote a key.
        serde_json::from_str(&read_text(file)?)
            .map_err(|error| anyhow!("it is damaged at line {}, column {}", error.line(), error.column()))
    }

    fn check_apart_from_data(&self, path: &Path) -> Result<()> {
        let real = self.data.canonicalize().ok().zip(path.canonicalize().ok());
        let among_data = real.is_some_and(|(data, path)| path.starts_with(data));
        ensure!(!among_data, "it is in the data folder, which may be wiped or copied; move it out");
        Ok(())
    }

    /// Like [`Self::check_writable`], without writing anything.
    pub(crate) fn seems_writable(&self) -> bool {
        let folder = Path::new(".").join(&self.folder);
        let nearest = folder.ancestors().find(|path| path.exists());
        nearest.is_some_and(|path| {
            path.is_dir() && rustix::fs::access(path, rustix::fs::Access::WRITE_OK).is_ok()
        })
    }

    /// Fails unless the node could keep a change of epoch.
    pub(crate) fn check_writable(&self) -> Result<()> {
        self.write("writable", &[])?;
        Ok(fs::remove_file(self.folder.join("writable"))?)
    }

    fn write(&self, name: &str, bytes: &[u8]) -> Result<()> {
        let write = || {
            if !self.folder.exists() {
                DirBuilder::new().recursive(true).mode(0o700).create(&self.folder)?;
                self.give_to_node(&File::open(&self.folder)?)?;
                File::open(self.folder.join(".."))?.sync_all()?;
            }
            self.check_apart_from_data(&self.folder)?;
            anyhow::Ok(self.replace(&self.folder.join(name), bytes)?)
        };
        write().with_context(|| format!("cannot write to the key folder {}", self.folder.display()))
    }

    /// A crash leaves the old file or the new one.
    fn replace(&self, file: &Path, bytes: &[u8]) -> io::Result<()> {
        let draft = file.with_file_name(format!(".{}", file.file_name().unwrap_or_default().display()));
        _ = fs::remove_file(&draft);
        let mut written = File::options().write(true).create_new(true).mode(0o600).open(&draft)?;
        self.give_to_node(&written)?;
        written.write_all(bytes)?;
        written.sync_all()?;
        fs::rename(draft, file)?;
        File::open(file.with_file_name("."))?.sync_all()
    }

    /// Root may run a ceremony for the node, whose user is the owner of its identity.
    fn give_to_node(&self, file: &File) -> io::Result<()> {
        if !rustix::process::geteuid().is_root() {
            return Ok(());
        }
        let owner = fs::metadata(&self.identity)?;
        fchown(file, Some(owner.uid()), Some(owner.gid()))
    }
}

/// The file that a symbolic link leads to. Unlike its real path, this keeps the way to its folder, which may be a descriptor's because
/// another user could swap a folder above.
pub(crate) fn follow_links(name: &Path) -> io::Result<PathBuf> {
    // This fails for a loop, and for a link that dangles.
    fs::metadata(name)?;
    let mut file = name.to_owned();
    while file.is_symlink() {
        file.set_file_name(fs::read_link(&file)?);
    }
    Ok(file)
}

fn subnet_file(id: SubnetId) -> String {
    format!("subnet-{id}.json")
}

fn added_subnets(network: &Network) -> impl Iterator<Item = (SubnetId, Membership)> {
    network.subnet_ids().zip(network.subnets.iter().map(Membership::of)).skip(network.founding_subnets())
}

fn to_io(error: anyhow::Error) -> io::Error {
    io::Error::other(format!("{error:#}"))
}

impl KeyStore for KeyFolder {
    fn changes(&self) -> io::Result<Vec<EpochChange>> {
        let read = |file: PathBuf| {
            let change = fs::read(&file).and_then(|bytes| Ok(decode(&bytes)?));
            change.with_context(|| format!("cannot use {}; copy that file from another node", file.display()))
        };
        self.files(CHANGE_PREFIX).and_then(|files| files.into_iter().map(read).collect()).map_err(to_io)
    }

    fn keep(&self, change: &EpochChange) -> io::Result<()> {
        self.write(&format!("{CHANGE_PREFIX}{}", change.subnet()), &encode(change)).map_err(to_io)
    }

    fn keep_subnet(&self, id: SubnetId, membership: &Membership) -> io::Result<()> {
        Self::keep_subnet(self, id, membership).map_err(to_io)
    }

    fn replace_subnet(&self, id: SubnetId, membership: &Membership) -> io::Result<()> {
        // The change goes first, since a start refuses one that the subnet's key has not signed.
        match fs::remove_file(self.folder.join(format!("{CHANGE_PREFIX}{id}"))) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
            _ => File::open(&self.folder)?.sync_all()?,
        }
        self.write_subnet(id, membership).map_err(to_io)
    }

    fn identity(&self, subnet: &Subnet) -> io::Result<Option<Identity>> {
        self.identity_in(subnet).map_err(to_io)
    }

    fn erase_shares_before(&self, subnet: &Subnet) -> io::Result<()> {
        self.erase_before(subnet).map_err(to_io)
    }
}

#[cfg(test)]
mod tests {
    use std::os::fd::AsRawFd;

    use super::*;

    /// Bug 64. A path through a descriptor is safe only while nothing looks up the folders above it. The race itself
    /// cannot be timed, so their owner here makes that lookup fail, by a path that is too long.
    #[test]
    fn a_key_that_is_named_by_a_descriptor_does_not_depend_on_the_folders_above() {
        let top = tempfile::TempDir::new().unwrap();
        let deep = PathBuf::from_iter(vec!["x".repeat(200); 12]);
        let [folder, elsewhere] = ["project", "elsewhere"].map(|name| top.path().join(name).join(&deep));
        [&folder, &elsewhere].into_iter().for_each(|it| fs::create_dir_all(it).unwrap());
        let opened = File::open(folder).unwrap();
        let folder = PathBuf::from(format!("/proc/self/fd/{}", opened.as_raw_fd()));
        let keys = KeyFolder { identity: folder.join("identity.json"), data: folder.join("data"), folder };
        fs::write(&keys.identity, "7").unwrap();
        fs::set_permissions(&keys.identity, fs::Permissions::from_mode(0o600)).unwrap();
        assert_eq!(keys.read_secret::<u8>(&keys.identity).unwrap(), 7);

        fs::rename(top.path().join("project"), elsewhere.join("project")).unwrap();

        assert_eq!(fs::read(&keys.identity).unwrap(), b"7");
        assert_eq!(keys.read_secret::<u8>(&keys.identity).unwrap(), 7);
        keys.write("share", b"secret").unwrap();
        let (share, link) = (keys.folder.join("share"), keys.folder.join("link"));
        std::os::unix::fs::symlink("share", &link).unwrap();
        keys.erase_file(&link).unwrap();
        assert!(!share.exists() && !link.is_symlink());
    }
}
