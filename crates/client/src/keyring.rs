//! Sealed fields: a key for each person, in a folder that only the tenant has. `docs/login.md` has the formats.
//!
//! A key is in one of four states. It is *present*; *erased*, which leaves a marker; *damaged*, which is an error; or *missing*, as
//! from a folder that has not been copied yet. Only the second is for good.

mod claims;
mod erasures;

use std::collections::BTreeSet;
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
/// The file whose bytes keep strangers from telling a slot's name by guessing its person.
const SALT: &str = "salt";
/// The folder in which a person's slots give the ids of their keys. It only saves a search, so it is neither synced nor trusted.
const INDEX: &str = "index";
/// A file begins with this, and then the hash of the rest. Those from before version 14 have neither.
const MAGIC: &[u8] = b"\xff\xff\xff\xfftess";
/// A key's id begins with this if it was made since version 14.
const ID_PREFIX: &[u8; 4] = b"key1";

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
struct KeyFile {
    /// A key from before version 14 has none. It belongs to the tenant that has claimed such keys, and until then to all.
    tenant: Option<TenantId>,
    person: String,
    public: SealingKey,
    secret: Vec<u8>,
    /// It is after every erasure of the person that the folder had then, whatever the clock said. It is 0 before version 15.
    #[borsh(deserialize_with = "read_time_if_any")]
    made_us: u64,
}

fn read_time_if_any(reader: &mut impl io::Read) -> io::Result<u64> {
    let mut rest = Vec::new();
    if reader.read_to_end(&mut rest)? == 0 { Ok(0) } else { borsh::from_slice(&rest) }
}

/// What a file of the keyring holds.
trait Stored: BorshSerialize + BorshDeserialize {
    fn from_version_13(bytes: &[u8]) -> io::Result<Self>;
}

impl Keyring {
    /// The folder is made with the first key. Tenants may share it: each has its own persons, and all can open each other's values.
    pub fn at(folder: impl Into<PathBuf>, tenant: TenantId) -> Self {
        Self { folder: folder.into(), tenant }
    }

    /// Makes one if the person has none. It is on disk when this returns.
    pub fn key_of(&self, person: &str) -> io::Result<SealingKey> {
        if !(1..=PERSON_BYTES_MAX).contains(&person.len()) {
            return Err(io::Error::new(
                ErrorKind::InvalidInput,
                format!("a person's name has 1 to {PERSON_BYTES_MAX} bytes"),
            ));
        }
        let salt = self.read_or_create(SALT, || {
            self.create_folder()?;
            let mut salt = [0; 32];
            getrandom::fill(&mut salt)?;
            Ok(salt)
        })?;
        for slot in self.slots(salt, person) {
            if !slot.try_exists()? {
                self.make_key(person, &slot)?;
            }
            if let Some(file) = self.key_file_of(&fs::read(slot)?)?
                && (file.tenant, &*file.person) == (Some(self.tenant), person)
            {
                // Even if another has made the files, it may not have synced their names yet.
                return self.sync().map(|()| file.public);
            }
        }
        unreachable!("the slots have no end")
    }

    /// Its id is random, so no copy of the folder can make another key under it. Of several that fill a slot at once, the first wins.
    fn make_key(&self, person: &str, slot: &Path) -> io::Result<()> {
        let mut id = KeyId::default();
        getrandom::fill(&mut id)?;
        id[..ID_PREFIX.len()].copy_from_slice(ID_PREFIX);
        self.read_or_create(&name_of(id), || {
            let (HpkePublicKey(point), secret) = HPKE.generate_key_pair().map_err(io::Error::other)?;
            let public = SealingKey { id, point: borsh::from_slice(&point)? };
            Ok(KeyFile {
                tenant: Some(self.tenant),
                person: person.into(),
                public,
                secret: secret.secret_bytes().into(),
                made_us: self.time_after_erasures(person)?,
            })
        })?;
        fs::create_dir_all(self.folder.join(INDEX))?;
        let mut draft = NamedTempFile::new_in(self.folder.join(INDEX))?;
        draft.write_all(&id)?;
        if let Err(lost) = draft.persist_noclobber(slot) {
            unless_missing(fs::remove_file(self.folder.join(name_of(id))))?;
            if lost.error.kind() != ErrorKind::AlreadyExists {
                return Err(lost.error);
            }
        }
        Ok(())
    }

    /// `None` if its key is erased or missing, or the bytes are no sealed value. A damaged key gives [`ErrorKind::InvalidData`].
    pub fn open(&self, sealed: &[u8]) -> io::Result<Option<Opened>> {
        let Some(file) = self.key_file_of(sealed)? else { return Ok(None) };
        // A file of version 13 has no checksum, but a sound secret opens what its public key seals.
        let is_sound = || file.public.seal(&[]).is_ok_and(|probe| file.open(&probe).is_some());
        match file.open(sealed) {
            None if !is_sound() => Err(damaged(&self.folder.join(name_of(file.public.id)))),
            value => Ok(value.map(|value| Opened { person: file.person, value })),
        }
    }

    /// The key that a value was sealed with, if it is here.
    pub fn key_behind(&self, sealed: &[u8]) -> io::Result<Option<SealingKey>> {
        Ok(self.key_file_of(sealed)?.map(|file| file.public))
    }

    /// The key whose id the bytes begin with. A marker outweighs a file that a backup has brought back.
    fn key_file_of(&self, bytes: &[u8]) -> io::Result<Option<KeyFile>> {
        let file: Option<KeyFile> = match bytes.first_chunk() {
            Some(&id) if !self.marker_of(id).try_exists()? => self.read(&name_of(id))?,
            _ => None,
        };
        if let Some(file @ KeyFile { person, made_us, .. }) = &file
            && self.last_erasure(person, self.tenant_of(file)?.unwrap_or(self.tenant))? >= Some(*made_us)
        {
            return Ok(None);
        }
        Ok(file)
    }

    /// Fails if the value's key is missing. Call it before you act on a value that does not open as if it had been erased.
    pub fn require_key_or_erasure(&self, sealed: &[u8]) -> io::Result<()> {
        let Some(&id) = sealed.first_chunk() else { return Ok(()) };
        let path = self.folder.join(name_of(id));
        // The key is looked for first, since its marker is made before it is removed.
        if path.try_exists()? || self.marker_of(id).try_exists()? {
            return Ok(());
        }
        Err(io::Error::new(
            ErrorKind::NotFound,
            format!("the key {} is missing, and was not destroyed here", path.display()),
        ))
    }

    /// Everyone who has a key, in order, and then an error for each key that cannot be read.
    pub fn persons(&self) -> io::Result<Vec<io::Result<String>>> {
        let (mut persons, mut errors) = (BTreeSet::new(), Vec::new());
        for id in self.ids()? {
            match self.person_of(id) {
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
        let (mut own, mut old) = (Vec::new(), BTreeSet::new());
        // A damaged file does not tell its person, but the index may, or in version 13 its name.
        if let Some(salt) = unless_damaged(self.read(SALT))? {
            let slots = self.slots(salt, person).map_while(|slot| fs::read(slot).ok());
            // These get a marker even if their file is missing, since a backup may bring it back.
            own.extend(slots.flat_map(KeyId::try_from));
            let id = id_of(&(salt, person));
            old.extend(self.folder.join(name_of(id)).try_exists()?.then_some(id));
        }
        for id in self.ids()? {
            match unless_damaged(self.read::<KeyFile>(&name_of(id)))?.filter(|file| file.person == person) {
                Some(KeyFile { tenant: None, .. }) => _ = old.insert(id),
                Some(KeyFile { tenant, .. }) if tenant == Some(self.tenant) => own.push(id),
                _ => {}
            }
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

    /// Erases a key by its id, even if it is damaged or missing. Returns whether it had a file.
    pub fn destroy_key(&self, id: [u8; 16]) -> io::Result<bool> {
        self.create_folder()?;
        File::create(self.marker_of(id))?;
        self.sync()?;
        let removed = unless_missing(fs::remove_file(self.folder.join(name_of(id))))?;
        self.sync().map(|()| removed.is_some())
    }

    /// A person takes the next one whenever the keys in all before it are erased or missing.
    fn slots(&self, salt: Salt, person: &str) -> impl Iterator<Item = PathBuf> {
        (0u64..).map(move |at| self.folder.join(INDEX).join(name_of(id_of(&(salt, person, self.tenant, at)))))
    }

    fn ids(&self) -> io::Result<Vec<KeyId>> {
        let mut ids = Vec::new();
        for entry in unless_missing(fs::read_dir(&self.folder))?.into_iter().flatten() {
            let id = entry?.file_name().to_str().and_then(|name| u128::from_str_radix(name, 16).ok());
            ids.extend(id.map(u128::to_be_bytes));
        }
        Ok(ids)
    }

    /// `None` also for another tenant's key.
    fn person_of(&self, id: KeyId) -> io::Result<Option<String>> {
        let Some(file) = self.read::<KeyFile>(&name_of(id))? else { return Ok(None) };
        Ok(self.tenant_of(&file)?.is_none_or(|it| it == self.tenant).then_some(file.person))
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
        let parse = |bytes: Vec<u8>| match bytes.strip_prefix(MAGIC) {
            Some(rest) => {
                let (hash, body) = rest.split_first_chunk()?;
                borsh::from_slice(body).ok().filter(|_| Hash::of(body).0 == *hash)
            }
            None => T::from_version_13(&bytes).ok(),
        };
        unless_missing(fs::read(&path))
            .map_err(|error| io::Error::other(format!("cannot read {}: {error}", path.display())))?
            .map(|bytes| parse(bytes).ok_or_else(|| damaged(&path)))
            .transpose()
    }

    /// Of several that create the file at once, all get the first one's.
    fn read_or_create<T: Stored>(&self, name: &str, make: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
        if !self.folder.join(name).try_exists()? {
            let (body, mut draft) = (encode(&make()?), NamedTempFile::new_in(&self.folder)?);
            draft.write_all(&[MAGIC, &Hash::of(&body).0, &body].concat())?;
            draft.as_file().sync_all()?;
            match draft.persist_noclobber(self.folder.join(name)) {
                Err(lost) if lost.error.kind() != ErrorKind::AlreadyExists => return Err(lost.error),
                _ => {}
            }
        }
        self.read(name)?.ok_or_else(|| io::Error::other("the key was destroyed meanwhile"))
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

impl KeyFile {
    fn open(&self, mut sealed: &[u8]) -> Option<Vec<u8>> {
        let (id, point) = <(KeyId, [u8; POINT_BYTES])>::deserialize(&mut sealed).ok()?;
        let padded =
            HPKE.open(&EncapsulatedSecret(point.into()), INFO, &id, sealed, &self.secret.clone().into());
        Vec::deserialize(&mut &padded.ok()?[..]).ok()
    }
}

impl Stored for KeyFile {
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

fn damaged(file: &Path) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, format!("{} is damaged", file.display()))
}

fn unless_damaged<T>(result: io::Result<Option<T>>) -> io::Result<Option<T>> {
    result.or_else(|error| if error.kind() == ErrorKind::InvalidData { Ok(None) } else { Err(error) })
}

#[cfg(test)]
mod tests;
