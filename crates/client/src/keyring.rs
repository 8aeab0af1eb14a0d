//! Sealed fields: a key for each person, in a folder that only the tenant has. `docs/build/login.md` has the formats.
//!
//! A key is in one of four states. It is *present*; *erased*, which leaves a marker; *damaged*, which is an error; or *missing*, as
//! from a folder that has not been copied yet. Only the second is for good.

mod claims;
mod erasures;
mod index;
mod packs;

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, DirBuilder, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use rustls::crypto::aws_lc_rs::hpke::DH_KEM_P256_HKDF_SHA256_AES_128 as HPKE;
use rustls::crypto::hpke::{EncapsulatedSecret, Hpke, HpkePublicKey};
use tempfile::NamedTempFile;
use tess_crypto::Hash;
use tess_protocol::{TenantId, encode};

const INFO: &[u8] = b"tess/sealed";
const PERSON_BYTES_MAX: usize = 256;
/// A value is padded to a multiple of this, so that its length says little.
const PADDED_TO: usize = 64;
const POINT_BYTES: usize = 65;
/// The file whose bytes keep strangers from telling a person's entry in the index by guessing the name.
const SALT: &str = "salt";
/// A file or a record begins with this, and then the hash of the rest. Those from before version 14 have neither.
const MAGIC: &[u8] = b"\xff\xff\xff\xfftess";

type KeyId = [u8; 16];
type Salt = [u8; 32];

/// Any number of processes may use one folder at once. Its methods wait for the disk.
#[derive(Clone, Debug)]
pub struct Keyring {
    folder: PathBuf,
    tenant: TenantId,
}

/// What a client needs to seal values for one person. It is no secret, and opens nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SealingKey {
    id: KeyId,
    point: [u8; POINT_BYTES],
}

/// Anyone can copy a sealed value to another place, so check that `person` is the one whom you expect there.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Opened {
    pub person: String,
    pub value: Vec<u8>,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct StoredKey {
    /// A key from before version 14 has none. It belongs to the tenant that has claimed such keys, and until then to all.
    tenant: Option<TenantId>,
    person: String,
    public: SealingKey,
    secret: Vec<u8>,
    /// It is after every erasure of the person that the folder had then, whatever the clock said. It is 0 before version 15.
    #[borsh(deserialize_with = "read_time_if_any")]
    made_us: u64,
}

/// One person's keys: this tenant's, and those from before version 14.
#[derive(Clone, Default)]
struct FoundKeys {
    own: BTreeSet<KeyId>,
    old: BTreeSet<KeyId>,
}

/// It also takes the zeros that fill a record of a pack.
fn read_time_if_any(reader: &mut impl io::Read) -> io::Result<u64> {
    let mut rest = Vec::new();
    if reader.read_to_end(&mut rest)? == 0 { Ok(0) } else { u64::deserialize(&mut &rest[..]) }
}

/// What a file of the keyring, or a record of a pack, holds.
trait Stored: BorshDeserialize {
    fn from_version_13(bytes: &[u8]) -> io::Result<Self>;

    fn from_framed(bytes: &[u8]) -> Option<Self> {
        let (hash, body) = bytes.strip_prefix(MAGIC)?.split_first_chunk()?;
        borsh::from_slice(body).ok().filter(|_| Hash::of(body).0 == *hash)
    }
}

/// Zeros after the body fill it to `bytes_min`.
fn framed(body: &[u8], bytes_min: usize) -> Vec<u8> {
    let mut body = body.to_vec();
    body.resize(body.len().max(bytes_min.saturating_sub(MAGIC.len() + size_of::<Hash>())), 0);
    [MAGIC, &Hash::of(&body).0, &body].concat()
}

impl Keyring {
    /// The folder is made with the first key. Tenants may share it: each has its own persons, and all can open each other's values.
    pub fn at(folder: impl Into<PathBuf>, tenant: TenantId) -> Self {
        Self { folder: folder.into(), tenant }
    }

    /// Makes one if the person has none. It is on disk when this returns.
    pub fn key_of(&self, person: &str) -> io::Result<SealingKey> {
        Ok(self.keys_of(&BTreeSet::from([person]))?[person])
    }

    /// As [`Self::key_of`] for each, with one wait for the disk.
    pub fn keys_of<'a>(&self, persons: &BTreeSet<&'a str>) -> io::Result<BTreeMap<&'a str, SealingKey>> {
        if !persons.iter().all(|person| (1..=PERSON_BYTES_MAX).contains(&person.len())) {
            let why = format!("a person's name has 1 to {PERSON_BYTES_MAX} bytes");
            return Err(io::Error::new(ErrorKind::InvalidInput, why));
        }
        let mut keys = BTreeMap::new();
        while keys.len() < persons.len() {
            let (salt, mut made) = (self.salt()?, Vec::new());
            for &person in persons {
                // Of several that make a person's key at once, all take the one that is first in the index.
                if let Entry::Vacant(entry) = keys.entry(person) {
                    match self.first_key_of(salt, person)? {
                        Some(key) => _ = entry.insert(key),
                        None => made.push(self.make_key(person)?),
                    }
                }
            }
            self.store(&mut made)?;
            made.iter().try_for_each(|key| self.add_to_index(salt, &key.person, key.public.id))?;
        }
        Ok(keys)
    }

    /// It has no id until it is stored.
    fn make_key(&self, person: &str) -> io::Result<StoredKey> {
        let (HpkePublicKey(point), secret) = HPKE.generate_key_pair().map_err(io::Error::other)?;
        Ok(StoredKey {
            tenant: Some(self.tenant),
            person: person.into(),
            public: SealingKey { id: KeyId::default(), point: borsh::from_slice(&point)? },
            secret: secret.secret_bytes().into(),
            made_us: self.time_after_erasures(person)?,
        })
    }

    fn first_key_of(&self, salt: Salt, person: &str) -> io::Result<Option<SealingKey>> {
        for id in self.indexed(salt, person)? {
            if let Some(key) = self.stored_key_of(&id)?
                && (key.tenant, &*key.person) == (Some(self.tenant), person)
            {
                // Before version 17, a key was indexed before its name was synced.
                return if packs::is_packed(id) { Ok(()) } else { self.sync() }.map(|()| Some(key.public));
            }
        }
        Ok(None)
    }

    /// `None` if its key is erased or missing, or the bytes are no sealed value. A damaged key gives [`ErrorKind::InvalidData`].
    pub fn open(&self, sealed: &[u8]) -> io::Result<Option<Opened>> {
        let Some(file) = self.stored_key_of(sealed)? else { return Ok(None) };
        // A file of version 13 has no checksum, but a sound secret opens what its public key seals.
        let is_sound = || file.public.seal(&[]).is_ok_and(|probe| file.open(&probe).is_some());
        match file.open(sealed) {
            None if !is_sound() => Err(self.damaged_key(file.public.id)),
            value => Ok(value.map(|value| Opened { person: file.person, value })),
        }
    }

    /// The key that a value was sealed with, if it is here.
    pub fn key_behind(&self, sealed: &[u8]) -> io::Result<Option<SealingKey>> {
        Ok(self.stored_key_of(sealed)?.map(|file| file.public))
    }

    /// The key whose id the bytes begin with. A marker outweighs a file that a backup has brought back.
    fn stored_key_of(&self, bytes: &[u8]) -> io::Result<Option<StoredKey>> {
        let Some(&id) = bytes.first_chunk() else { return Ok(None) };
        // The marker is looked for last, since it is made before the key is overwritten.
        let file = self.read_key(id);
        let file = if self.marker_of(id).try_exists()? { None } else { file? };
        if let Some(file @ StoredKey { person, made_us, .. }) = &file
            && self.last_erasure(person, self.tenant_of(file)?.unwrap_or(self.tenant))? >= Some(*made_us)
        {
            return Ok(None);
        }
        Ok(file)
    }

    /// Fails if the value's key is missing. Call it before you act on a value that does not open as if it had been erased.
    pub fn require_key_or_erasure(&self, sealed: &[u8]) -> io::Result<()> {
        let Some(&id) = sealed.first_chunk() else { return Ok(()) };
        let path = self.file_of(id);
        // The key is looked for first, since its marker is made before it is removed.
        if path.try_exists()? || self.marker_of(id).try_exists()? {
            return Ok(());
        }
        Err(io::Error::new(
            ErrorKind::NotFound,
            format!("the key {} in {} is missing, and was not destroyed here", name_of(id), path.display()),
        ))
    }

    /// Everyone who has a key, in order, and then an error for each key that cannot be read.
    pub fn persons(&self) -> io::Result<Vec<io::Result<String>>> {
        let (mut persons, mut errors) = (BTreeSet::new(), Vec::new());
        for (_, key) in self.keys()? {
            match key.and_then(|key| self.own_person(key)) {
                Ok(person) => persons.extend(person),
                Err(error) => errors.push(Err(error)),
            }
        }
        Ok(persons.into_iter().map(Ok).chain(errors).collect())
    }

    /// Returns whether the person had a key. Nothing that was sealed under it can be opened again, but from a copy of the folder.
    ///
    /// It reads every key, since a person has several after an upgrade, or once two folders have been merged. It changes nothing, and
    /// gives [`ErrorKind::InvalidInput`], if one is from before version 14 and may be another tenant's: see [`Self::claim_old_keys`].
    pub fn destroy(&self, person: &str) -> io::Result<bool> {
        self.destroy_each(&[person])?.remove(0)
    }

    /// As [`Self::destroy`] for each, with one reading of every key.
    pub fn destroy_each(&self, persons: &[&str]) -> io::Result<Vec<io::Result<bool>>> {
        let mut found = BTreeMap::from_iter(persons.iter().map(|person| (*person, FoundKeys::default())));
        for (id, key) in self.keys()? {
            let Some(key) = unless_damaged(key.map(Some))? else { continue };
            match (found.get_mut(&*key.person), key.tenant) {
                (Some(found), None) => _ = found.old.insert(id),
                (Some(found), Some(tenant)) if tenant == self.tenant => _ = found.own.insert(id),
                _ => {}
            }
        }
        Ok(persons.iter().map(|person| self.destroy_found(person, found[person].clone())).collect())
    }

    fn destroy_found(&self, person: &str, FoundKeys { mut own, mut old }: FoundKeys) -> io::Result<bool> {
        // A damaged file does not tell its person, but the index may, or in version 13 its name.
        if let Some(salt) = unless_damaged(self.read(SALT))? {
            // These get a marker even if their file is missing, since a backup may bring it back.
            own.extend(self.indexed(salt, person)?);
            let id = id_of(&(salt, person));
            old.extend(self.folder.join(name_of(id)).try_exists()?.then_some(id));
        }
        own.extend(self.own_among_old(old)?);
        self.note_erasure(person)?;
        let mut had_key = false;
        for id in own {
            had_key |= self.destroy_key(id)?;
        }
        // Another may have removed the key, and not synced that yet.
        self.sync().map(|()| had_key)
    }

    /// Erases a key by its id, even if it is damaged or missing. Returns whether it was here.
    pub fn destroy_key(&self, id: [u8; 16]) -> io::Result<bool> {
        self.create_folder()?;
        File::create(self.marker_of(id))?;
        self.sync()?;
        let was_here = self.remove_key(id)?;
        self.sync().map(|()| was_here)
    }

    /// Each key whose bytes are in the folder, with its id.
    fn keys(&self) -> io::Result<impl Iterator<Item = (KeyId, io::Result<StoredKey>)>> {
        let mut names = Vec::new();
        for entry in unless_missing(fs::read_dir(&self.folder))?.into_iter().flatten() {
            let name = entry?.file_name().to_str().and_then(|name| u128::from_str_radix(name, 16).ok());
            names.extend(name.map(u128::to_be_bytes));
        }
        Ok(names.into_iter().flat_map(|name| self.keys_in(name)))
    }

    /// `None` for another tenant's key.
    fn own_person(&self, key: StoredKey) -> io::Result<Option<String>> {
        Ok(self.tenant_of(&key)?.is_none_or(|it| it == self.tenant).then_some(key.person))
    }

    fn damaged_key(&self, id: KeyId) -> io::Error {
        let why = format!("the key {} in {} is damaged", name_of(id), self.file_of(id).display());
        io::Error::new(ErrorKind::InvalidData, why)
    }

    fn marker_of(&self, id: KeyId) -> PathBuf {
        self.folder.join(name_of(id)).with_extension("erased")
    }

    fn create_folder(&self) -> io::Result<()> {
        DirBuilder::new().recursive(true).mode(0o700).create(&self.folder)?;
        File::open(self.folder.join(".."))?.sync_all()
    }

    fn sync(&self) -> io::Result<()> {
        File::open(&self.folder)?.sync_all()
    }

    fn read<T: Stored>(&self, name: &str) -> io::Result<Option<T>> {
        let path = self.folder.join(name);
        let parse = |bytes: Vec<u8>| match bytes.starts_with(MAGIC) {
            true => T::from_framed(&bytes),
            false => T::from_version_13(&bytes).ok(),
        };
        if_any(&path, fs::read(&path))?.map(|bytes| parse(bytes).ok_or_else(|| damaged(&path))).transpose()
    }

    /// Makes it if there is none. Of several that do so at once, all get the first one's.
    fn salt(&self) -> io::Result<Salt> {
        loop {
            if let Some(salt) = self.read(SALT)? {
                return Ok(salt);
            }
            self.create_folder()?;
            let mut salt = Salt::default();
            getrandom::fill(&mut salt)?;
            match self.create(SALT, &framed(&salt, 0)) {
                Err(error) if error.kind() != ErrorKind::AlreadyExists => return Err(error),
                _ => {}
            }
        }
    }

    /// The file appears whole, and replaces none. The caller syncs the folder.
    fn create(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        let mut draft = NamedTempFile::new_in(&self.folder)?;
        draft.write_all(bytes)?;
        draft.as_file().sync_all()?;
        Ok(draft.persist_noclobber(self.folder.join(name)).map(drop)?)
    }
}

impl SealingKey {
    /// Gives the bytes of a `Sealed<T>` for those of a `T`.
    pub fn seal(&self, value: &[u8]) -> io::Result<Vec<u8>> {
        let mut padded = encode(&value);
        padded.resize(padded.len().next_multiple_of(PADDED_TO), 0);
        let sealed = HPKE.seal(INFO, &self.id, &padded, &HpkePublicKey(self.point.into()));
        let (EncapsulatedSecret(point), ciphertext) = sealed.map_err(io::Error::other)?;
        Ok([&self.id[..], &point, &ciphertext].concat())
    }
}

impl StoredKey {
    fn open(&self, mut sealed: &[u8]) -> Option<Vec<u8>> {
        let (id, point) = <(KeyId, [u8; POINT_BYTES])>::deserialize(&mut sealed).ok()?;
        let padded =
            HPKE.open(&EncapsulatedSecret(point.into()), INFO, &id, sealed, &self.secret.clone().into());
        Vec::deserialize(&mut &padded.ok()?[..]).ok()
    }
}

impl Stored for StoredKey {
    fn from_version_13(bytes: &[u8]) -> io::Result<Self> {
        let (person, public, secret) = borsh::from_slice(bytes)?;
        Ok(Self { tenant: None, person, public, secret, made_us: 0 })
    }
}

impl Stored for Salt {
    fn from_version_13(bytes: &[u8]) -> io::Result<Self> {
        borsh::from_slice(bytes)
    }
}

fn id_of(parts: &impl BorshSerialize) -> KeyId {
    *Hash::of(&encode(parts)).0.first_chunk().expect("a hash is longer than an id")
}

fn name_of(id: KeyId) -> String {
    format!("{:032x}", u128::from_be_bytes(id))
}

fn unless_missing<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

/// `None` if the file is missing. Any other error names it.
fn if_any(file: &Path, read: io::Result<Vec<u8>>) -> io::Result<Option<Vec<u8>>> {
    unless_missing(read).map_err(|error| io::Error::other(format!("cannot read {}: {error}", file.display())))
}

fn damaged(file: &Path) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, format!("{} is damaged", file.display()))
}

fn unless_damaged<T>(result: io::Result<Option<T>>) -> io::Result<Option<T>> {
    result.or_else(|error| if error.kind() == ErrorKind::InvalidData { Ok(None) } else { Err(error) })
}

#[cfg(test)]
mod tests;
