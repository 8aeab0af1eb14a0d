//! What the command keeps beside a network's file:
//!
//! ```text
//! user.key        the seed of the user's key, in hex
//! bridge.key      that of `tess bridge`, and bridge.token its token
//! client/         bridge-*.sock, on which bridges that run side by side ask each other
//! client/NETWORK/ signed-*.json, the orders that each key has signed; bridge-*.redb, each bridge's store;
//!                 seen*.json, the newest heights seen; subnet-* and epoch-*, the directory; calls/, those without a last verdict;
//!                 accepted/, the blocks in which some of those were accepted; names/, the cell that each name was last seen to stand for;
//!                 numbers/, those of the cells that were deployed from here; and locks
//! ```
//!
//! Nonces are not kept. Each run reads its own from the subnet, so a run that is killed strands nothing.
//!
//! **`nonce.reserved`.** While a subnet is silent, a restore looks like an outage, so a call that the subnet
//! has lost still reads as pending. That stays true as long as nothing takes its nonce: it gets its verdict
//! when it is sent again.
//!
//! So no command of `tess` signs or resends another call with the nonce of one that its folder notes as
//! pending. The command names that call, which the user must resend, or give up with `tess resend NAME
//! --discard`. It never resends that call by itself, since another subnet may have kept its effects.
//!
//! A call of unknown outcome has no such claim. The next call takes its nonce if that is unused, so that a
//! retry runs only once.

use std::fs::{self, File, OpenOptions, TryLockError};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{process, thread};

use anyhow::{Context, Result, ensure};
use hex::FromHex;
use tess_client::{Acceptance, Verifier};
use tess_crypto::{Hash, PublicKey, SecretKey};
use tess_node::KeyStore;
use tess_protocol::epoch::{EpochConfig, Membership};
use tess_protocol::{
    CallId, CellId, Height, Network, NetworkId, SignedCall, SubnetId, TenantId, decode, encode,
};

use crate::Settings;
use crate::default_dir::is_ours;

const LOCK_RETRY_PAUSE: Duration = Duration::from_millis(10);
/// After so long a run saves its heights in a file of its own.
const SEEN_LOCK_WAIT: Duration = Duration::from_secs(1);

impl Settings {
    pub fn key(&self) -> Result<SecretKey> {
        key_in(&self.key_file_named("user.key")?)
    }

    /// For a command that a new key would make useless.
    pub fn existing_key(&self) -> Result<SecretKey> {
        let file = self.key_file_named("user.key")?;
        ensure!(file.exists(), "there is no key in {}", file.display());
        key_in(&file)
    }

    /// A user who has no key yet is nobody, and none is made.
    pub(crate) fn key_to_query_as(&self) -> Result<SecretKey> {
        let has_one = self.key.is_some() || self.key_file_named("user.key")?.try_exists()?;
        if has_one { self.existing_key() } else { nobodys_key() }
    }

    /// That of `--key`, or else the folder's file of this name.
    pub fn key_file_named(&self, name: &str) -> Result<PathBuf> {
        self.key.clone().map_or_else(|| self.private_file(name, "with --key"), Ok)
    }

    /// A secret whose file the user has not named must be known to the user alone.
    pub fn private_file(&self, name: &str, how_to_name: &str) -> Result<PathBuf> {
        let file = self.dir()?.join(name);
        ensure!(
            file.metadata().map_or(true, |secret| is_ours(&secret) && secret.mode() & 0o077 == 0),
            "{} belongs to another user, or is open to others. If it is yours, run `chmod 600` on it, or name it {how_to_name}",
            file.display()
        );
        Ok(file)
    }
}

/// It is random, since anyone could sign as a fixed key, and so choose what a cell shows to it.
pub(crate) fn nobodys_key() -> Result<SecretKey> {
    let mut seed = [0; 32];
    getrandom::fill(&mut seed)?;
    Ok(SecretKey::from_seed(seed))
}

/// Makes 64 random hex digits if the file is missing.
pub fn secret_in(file: &Path) -> io::Result<String> {
    if !file.exists() {
        make_secret(file)?;
    }
    Ok(tess_node::read_text(file)?.trim().into())
}

/// Makes one if the file is missing.
pub fn key_in(file: &Path) -> Result<SecretKey> {
    let read = || anyhow::Ok(FromHex::from_hex(secret_in(file)?)?);
    let mend = "it should hold 64 hex digits";
    read().map(SecretKey::from_seed).with_context(|| format!("cannot use the key {}; {mend}", file.display()))
}

/// Written aside and then linked, so that of two runs that race, both end up with the same whole secret.
fn make_secret(file: &Path) -> io::Result<()> {
    let mut seed = [0; 32];
    getrandom::fill(&mut seed)?;
    let draft = file.with_extension(format!("new.{}", process::id()));
    let mut written = OpenOptions::new().write(true).create(true).truncate(true).mode(0o600).open(&draft)?;
    writeln!(written, "{}", hex::encode(seed))?;
    written.sync_all()?;
    let linked = fs::hard_link(&draft, file);
    fs::remove_file(draft)?;
    linked.or_else(|error| if error.kind() == ErrorKind::AlreadyExists { Ok(()) } else { Err(error) })?;
    sync_name(file)
}

/// A new file may be lost in a power cut until its folder is synced.
pub fn sync_name(file: &Path) -> io::Result<()> {
    File::open(std::path::absolute(file)?.with_file_name("."))?.sync_all()
}

/// What `tess resend` knows a kept call by.
pub fn name_of(CallId(id): CallId) -> String {
    hex::encode(&id.0[..8])
}

/// A missing folder has none.
/// `None` if no file has that name, which may be a user's word.
fn read_if_there(file: &Path) -> Result<Option<Vec<u8>>> {
    use ErrorKind::{InvalidFilename, IsADirectory, NotADirectory, NotFound};
    match fs::read(file) {
        Err(error) if matches!(error.kind(), NotFound | IsADirectory | NotADirectory | InvalidFilename) => {
            Ok(None)
        }
        bytes => bytes.map(Some).with_context(|| format!("cannot read {}", file.display())),
    }
}

fn names_in(folder: &Path) -> io::Result<Vec<String>> {
    let entries = match fs::read_dir(folder) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Vec::new()),
        entries => entries?.collect::<io::Result<Vec<_>>>()?,
    };
    Ok(entries.iter().filter_map(|entry| entry.file_name().into_string().ok()).collect())
}

/// The user's memory of one network.
#[derive(Clone)]
pub struct Home {
    dir: PathBuf,
    folder: PathBuf,
    /// How long one other run may keep this one waiting for a key.
    timeout: Duration,
}

impl Home {
    pub fn at(dir: &Path, network: NetworkId) -> Self {
        Self { dir: dir.into(), folder: dir.join("client").join(network.to_string()), timeout: Duration::MAX }
    }

    pub fn with_timeout_of(self, settings: &Settings) -> Self {
        Self { timeout: Duration::from_secs(settings.timeout.into()), ..self }
    }

    pub fn create(&self) -> Result<()> {
        fs::create_dir_all(self.folder.join("calls"))
            .with_context(|| format!("cannot create {}", self.folder.display()))
    }

    pub fn path(&self) -> &Path {
        &self.folder
    }

    /// Two runs that signed with one key at once would pick the same nonce.
    pub fn take_turn(&self, signer: PublicKey) -> io::Result<File> {
        self.lock(&signer.to_string(), self.timeout)
    }

    /// For each subnet in turn.
    pub fn seen(&self) -> Result<Vec<Height>> {
        self.highest(Vec::new(), &self.heights_aside()?)
    }

    /// A user who may not write to the folder has no memory there, so each of its runs is a new client.
    pub(crate) fn raise_seen(&self, heights: Vec<Height>) -> Result<()> {
        let lock = fs::create_dir_all(&self.folder).and_then(|()| self.lock("seen", SEEN_LOCK_WAIT));
        let _lock = match lock.as_ref().map_err(io::Error::kind) {
            Err(ErrorKind::ReadOnlyFilesystem | ErrorKind::PermissionDenied) => return Ok(()),
            // The holder may be paused, and will replace `seen.json` when it goes on.
            Err(ErrorKind::TimedOut) => {
                let mut name = [0; 16];
                getrandom::fill(&mut name).map_err(io::Error::from)?;
                return self.write_heights(&format!("seen-{}.json", hex::encode(name)), &heights);
            }
            _ => lock?,
        };
        let aside = self.heights_aside()?;
        self.write_heights("seen.json", &self.highest(heights, &aside)?)?;
        aside.iter().for_each(|file| _ = fs::remove_file(file));
        Ok(())
    }

    /// The files of runs that could not get the lock. None ever changes, and each is removed once `seen.json` has its heights.
    fn heights_aside(&self) -> io::Result<Vec<PathBuf>> {
        let names = names_in(&self.folder)?.into_iter();
        let aside = names.filter(|name| name.starts_with("seen-") && name.ends_with(".json"));
        Ok(aside.map(|name| self.folder.join(name)).collect())
    }

    /// `seen.json` is read last, since it has the heights of any file that has gone meanwhile.
    fn highest(&self, mut heights: Vec<Height>, aside: &[PathBuf]) -> Result<Vec<Height>> {
        for file in aside.iter().chain([&self.folder.join("seen.json")]) {
            let saved: Vec<Height> = match fs::read(file) {
                Err(error) if error.kind() == ErrorKind::NotFound => continue,
                text => serde_json::from_slice(&text?)
                    .with_context(|| format!("{} is damaged", file.display()))?,
            };
            // Another run may know more subnets than this one.
            heights.resize(heights.len().max(saved.len()), Height::GENESIS);
            heights.iter_mut().zip(saved).for_each(|(height, saved)| *height = saved.max(*height));
        }
        Ok(heights)
    }

    fn write_heights(&self, name: &str, heights: &[Height]) -> Result<()> {
        let path = self.folder.join(format!("{name}.new"));
        let mut draft = File::create(&path)?;
        draft.write_all(&serde_json::to_vec(heights)?)?;
        draft.sync_all()?;
        fs::rename(path, self.folder.join(name))?;
        Ok(File::open(&self.folder)?.sync_all()?)
    }

    /// Returns the name to ask for it by.
    pub fn keep_call(&self, call: &SignedCall) -> io::Result<String> {
        let name = name_of(call.id());
        let file = self.folder.join("calls").join(&name);
        if fs::read(&file).ok().is_none_or(|kept| kept[..] != call.bytes()[..]) {
            let mut written = File::create(&file)?;
            written.write_all(call.bytes())?;
            written.sync_all()?;
            File::open(self.folder.join("calls"))?.sync_all()?;
        }
        Ok(name)
    }

    pub fn forget_call(&self, name: &str) {
        _ = fs::remove_file(self.folder.join("calls").join(name));
        self.forget_accepted(name);
    }

    pub fn forget_accepted(&self, name: &str) {
        _ = fs::remove_file(self.folder.join("accepted").join(name));
    }

    /// Rule `nonce.reserved` rests on this note, so it is replaced whole and synced.
    pub fn note_accepted(&self, name: &str, acceptance: Acceptance) -> io::Result<()> {
        let (folder, draft) =
            (self.folder.join("accepted"), self.folder.join(format!("accepted.new.{}", process::id())));
        fs::create_dir_all(&folder)?;
        let mut written = File::create(&draft)?;
        written.write_all(&encode(&acceptance))?;
        written.sync_all()?;
        fs::rename(draft, folder.join(name))?;
        sync_name(&folder.join(name)).and_then(|()| sync_name(&folder))
    }

    pub fn accepted_at(&self, name: &str) -> Result<Option<Acceptance>> {
        let file = self.folder.join("accepted").join(name);
        let damaged =
            || format!("{} is damaged. `tess resend --discard {name}` forgets its call", file.display());
        read_if_there(&file)?.map(|note| decode(&note).with_context(damaged)).transpose()
    }

    /// The calls that were last reported as pending, in the order of their acceptance. A damaged one can never be sent, and is left out.
    pub fn pending_calls(&self) -> Result<Vec<(SignedCall, Acceptance)>> {
        let mut calls = Vec::new();
        for name in names_in(&self.folder.join("accepted"))? {
            let kept = read_if_there(&self.folder.join("calls").join(&name))?;
            if let Some(call) = kept.and_then(|bytes| SignedCall::parse(bytes.into()).ok()) {
                calls.extend(self.accepted_at(&name)?.map(|acceptance| (call, acceptance)));
            }
        }
        calls.sort_by_key(|(_, acceptance)| acceptance.time);
        Ok(calls)
    }

    pub fn kept_call(&self, name: &str) -> Result<Option<SignedCall>> {
        let kept =
            read_if_there(&self.folder.join("calls").join(name)).context("cannot read the kept call")?;
        Ok(kept.map(|bytes| SignedCall::parse(bytes.into())).transpose()?)
    }

    /// The only cell that had this name when all subnets last answered.
    pub(crate) fn known_cell(&self, tenant: TenantId, name: &str) -> Option<CellId> {
        serde_json::from_slice::<String>(&fs::read(self.name_file(tenant, name)).ok()?).ok()?.parse().ok()
    }

    /// A note that is lost or cut short costs only the use of the name while a subnet is down, so errors are ignored.
    pub fn note_cell(&self, tenant: TenantId, name: &str, cell: Option<CellId>) {
        let text = serde_json::json!(cell.map(|cell| cell.to_string())).to_string();
        _ = fs::create_dir_all(self.folder.join("names"))
            .and_then(|()| fs::write(self.name_file(tenant, name), text));
    }

    /// Rule `restore.numbers`. By [`Self::note_number`], the cells that were created under that manager, each with its label.
    pub fn noted_numbers(&self, manager: CellId) -> Result<Vec<(u32, String)>> {
        let folder = self.numbers_under(manager);
        let notes = names_in(&folder).with_context(|| format!("cannot read {}", folder.display()))?;
        let parse = |note: &String| {
            let (number, label) = note.split_once('-')?;
            Some((number.parse().ok()?, label.into()))
        };
        Ok(notes.iter().filter_map(parse).collect())
    }

    /// The note is an empty file's name, so it is never cut short. It outlasts its cell, and any restore.
    pub fn note_number(&self, cell: CellId, label: &str) -> io::Result<()> {
        let note = self.numbers_under(CellId { number: 0, ..cell }).join(format!("{}-{label}", cell.number));
        fs::create_dir_all(note.with_file_name(""))?;
        File::create(&note)?;
        note.ancestors().take(3).try_for_each(sync_name)
    }

    fn numbers_under(&self, manager: CellId) -> PathBuf {
        self.folder.join("numbers").join(manager.to_string())
    }

    /// A verifier that knows the added subnets and the epochs which earlier runs have verified, or the node that runs from this folder.
    pub fn verifier(&self, network: Arc<Network>) -> Result<Verifier> {
        let verifier = Verifier::new(network)?;
        for subnet in (verifier.network().subnets.len() as u16..).map(SubnetId) {
            let Some(membership) = self.noted("subnet", subnet) else { break };
            verifier.add_subnet(subnet, membership)?;
        }
        for subnet in verifier.network().subnet_ids() {
            self.noted("epoch", subnet).into_iter().for_each(|config| verifier.enter(subnet, config));
        }
        // Like the notes, these only spare a search, and a user other than the node's may be unable to read them.
        let changes = crate::secrets::key_folder(&self.dir).changes().unwrap_or_default();
        for change in changes.into_iter().filter(|it| it.is_genuine(verifier.network())) {
            verifier.enter(change.subnet(), change.config);
        }
        Ok(verifier)
    }

    /// Without these notes a run learns it all again, as long as it reaches one member. So errors are ignored.
    pub(crate) fn note_directory(&self, verifier: &Verifier) {
        let note = |kind: &str, subnet: SubnetId, bytes: Vec<u8>| {
            let draft = self.folder.join(format!("{kind}.new.{}", process::id()));
            _ = fs::write(&draft, bytes)
                .and_then(|()| fs::rename(draft, self.folder.join(format!("{kind}-{subnet}"))));
        };
        let network = verifier.network();
        for (id, subnet) in network.subnet_ids().zip(&network.subnets) {
            if usize::from(id.0) >= network.founding_subnets()
                && self.noted::<Membership>("subnet", id).is_none()
            {
                note("subnet", id, encode(&Membership::of(subnet)));
            }
            let is_news = |it: &EpochConfig| {
                self.noted("epoch", id).is_none_or(|known: EpochConfig| known.epoch < it.epoch)
            };
            verifier.epoch(id).filter(is_news).inspect(|config| note("epoch", id, encode(config)));
        }
    }

    fn noted<T: borsh::BorshDeserialize>(&self, kind: &str, subnet: SubnetId) -> Option<T> {
        decode(&fs::read(self.folder.join(format!("{kind}-{subnet}"))).ok()?).ok()
    }

    fn name_file(&self, tenant: TenantId, name: &str) -> PathBuf {
        self.folder.join("names").join(format!("{tenant}.{}", Hash::of(name.as_bytes())))
    }

    /// A run that is paused keeps its lock. Each holder sets the file's time, so a queue that moves is waited for however long it is.
    fn lock(&self, name: &str, timeout: Duration) -> io::Result<File> {
        let path = self.folder.join(name).with_extension("lock");
        let mut file = OpenOptions::new().write(true).create(true).truncate(false).open(&path)?;
        let (mut taken_at, mut waits_since) = (None, Instant::now());
        while let Err(error) = file.try_lock() {
            let TryLockError::WouldBlock = error else { return Err(error.into()) };
            let modified = file.metadata()?.modified()?;
            if taken_at.replace(modified) != Some(modified) {
                waits_since = Instant::now();
            } else if waits_since.elapsed() >= timeout {
                let path = path.display();
                let why = format!(
                    "another run of tess has held {path} for {timeout:?}, and may be paused. Let it end, or give a longer --timeout"
                );
                return Err(io::Error::new(ErrorKind::TimedOut, why));
            }
            thread::sleep(LOCK_RETRY_PAUSE);
        }
        _ = file.write_all(b"\n");
        Ok(file)
    }
}

#[cfg(test)]
mod tests {
    use tess_protocol::{Call, NetworkId, Nonce};

    use super::*;

    /// Bug 4027. A link to itself cannot be read, even by root.
    #[test]
    fn a_pending_call_or_its_note_that_cannot_be_read_is_not_taken_for_absent() {
        for folder in ["calls", "accepted"] {
            let (dir, network) = (tempfile::tempdir().unwrap(), NetworkId(Default::default()));
            let home = Home::at(dir.path(), network);
            home.create().unwrap();
            let call =
                Call { network, cell: "0.1.1".parse().unwrap(), nonce: Nonce(0), method: "add", args: &[] };
            let name = home.keep_call(&call.sign(&SecretKey::from_seed([1; 32])).unwrap()).unwrap();
            let acceptance = Acceptance { height: Height(1), time: Default::default(), provenance: None };
            home.note_accepted(&name, acceptance).unwrap();
            assert_eq!(home.pending_calls().unwrap().len(), 1);

            let file = home.folder.join(folder).join(&name);
            fs::remove_file(&file).unwrap();
            std::os::unix::fs::symlink(&file, &file).unwrap();

            assert!(home.pending_calls().is_err());
        }
    }
}
