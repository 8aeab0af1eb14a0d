//! Sealed fields: a key for each person, in a folder that only the tenant has. `docs/login.md` has the formats.

use std::fs::{self, DirBuilder, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::PathBuf;

use borsh::{BorshDeserialize, BorshSerialize};
use rustls::crypto::aws_lc_rs::hpke::DH_KEM_P256_HKDF_SHA256_AES_128 as HPKE;
use rustls::crypto::hpke::{EncapsulatedSecret, Hpke, HpkePublicKey};
use tempfile::NamedTempFile;
use tess_crypto::Hash;
use tess_protocol::encode;

const INFO: &[u8] = b"tess/sealed";
const PERSON_BYTES_MAX: usize = 256;
/// A value is padded to a multiple of this, so that its length says little.
const PADDED_TO: usize = 64;
const POINT_BYTES: usize = 65;
/// The file whose bytes keep strangers from telling a key's id by guessing its person.
const SALT: &str = "salt";

type KeyId = [u8; 16];

/// Any number of processes may use one folder at once. Its methods wait for the disk.
#[derive(Clone, Debug)]
pub struct Keyring(PathBuf);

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
    person: String,
    public: SealingKey,
    secret: Vec<u8>,
}

impl Keyring {
    /// The folder is made with the first key.
    pub fn at(folder: impl Into<PathBuf>) -> Self {
        Self(folder.into())
    }

    /// Whether it has ever had a key.
    pub fn exists(&self) -> bool {
        self.0.join(SALT).exists()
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
            DirBuilder::new().recursive(true).mode(0o700).create(&self.0)?;
            File::open(self.0.join(".."))?.sync_all()?;
            let mut salt = [0; 32];
            getrandom::fill(&mut salt)?;
            Ok(salt)
        })?;
        let id = id_of(salt, person);
        let file = self.read_or_create(&name_of(id), || {
            let (HpkePublicKey(point), secret) = HPKE.generate_key_pair().map_err(io::Error::other)?;
            let public = SealingKey { id, point: borsh::from_slice(&point)? };
            Ok(KeyFile { person: person.into(), public, secret: secret.secret_bytes().into() })
        })?;
        // Even if another has made the files, it may not have synced their names yet.
        File::open(&self.0)?.sync_all()?;
        Ok(file.public)
    }

    /// `None` if its key has been destroyed or was never here, or the bytes are no sealed value.
    pub fn open(&self, mut sealed: &[u8]) -> io::Result<Option<Opened>> {
        let Ok((id, point)) = <(KeyId, [u8; POINT_BYTES])>::deserialize(&mut sealed) else { return Ok(None) };
        let Some(KeyFile { person, secret, .. }) = self.read(&name_of(id))? else { return Ok(None) };
        let padded = HPKE.open(&EncapsulatedSecret(point.into()), INFO, &id, sealed, &secret.into()).ok();
        Ok(padded
            .and_then(|padded| Vec::deserialize(&mut &padded[..]).ok())
            .map(|value| Opened { person, value }))
    }

    /// Everyone who has a key, in no order.
    pub fn persons(&self) -> io::Result<Vec<String>> {
        let mut persons = Vec::new();
        for entry in unless_missing(fs::read_dir(&self.0))?.into_iter().flatten() {
            let name = entry?.file_name();
            if let Some(id) = name.to_str().and_then(|name| u128::from_str_radix(name, 16).ok()) {
                persons.extend(self.read::<KeyFile>(&name_of(id.to_be_bytes()))?.map(|file| file.person));
            }
        }
        Ok(persons)
    }

    /// Returns whether the person had a key. Nothing that was sealed under it can be opened again, but from a copy of the folder.
    pub fn destroy(&self, person: &str) -> io::Result<bool> {
        let Some(salt) = self.read(SALT)? else { return Ok(false) };
        let removed = unless_missing(fs::remove_file(self.0.join(name_of(id_of(salt, person)))))?;
        File::open(&self.0)?.sync_all().map(|()| removed.is_some())
    }

    fn read<T: BorshDeserialize>(&self, name: &str) -> io::Result<Option<T>> {
        let path = self.0.join(name);
        let read = unless_missing(fs::read(&path).and_then(|bytes| borsh::from_slice(&bytes)));
        read.map_err(|error| io::Error::other(format!("cannot read {}: {error}", path.display())))
    }

    /// Of several that create the file at once, all get the first one's.
    fn read_or_create<T>(&self, name: &str, make: impl FnOnce() -> io::Result<T>) -> io::Result<T>
    where
        T: BorshSerialize + BorshDeserialize,
    {
        if !self.0.join(name).try_exists()? {
            let (bytes, mut draft) = (encode(&make()?), NamedTempFile::new_in(&self.0)?);
            draft.write_all(&bytes)?;
            draft.as_file().sync_all()?;
            match draft.persist_noclobber(self.0.join(name)) {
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

fn id_of(salt: [u8; 32], person: &str) -> KeyId {
    *Hash::of(&encode(&(salt, person))).0.first_chunk().expect("a hash is longer than an id")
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
