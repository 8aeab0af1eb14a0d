//! A request for a call, and the digest by which a repeat of it is known.

use anyhow::{Result, bail};
use borsh::{BorshDeserialize, BorshSerialize};
use serde_json::Value;
use tess_client::Keyring;
use tess_crypto::Hash;
use tess_protocol::encode;
use tess_session::sealing;

pub(super) struct CallRequest {
    pub(super) cell: String,
    pub(super) method: String,
    pub(super) args: Value,
    /// Its `Idempotency-Key`.
    pub(super) key: Option<String>,
}

/// A value can be guessed from its hash, so the hash of a field that is sealed is sealed too, and is erased with it.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(super) struct Digest {
    /// Of the request, with `null` in place of those fields.
    hash: Hash,
    /// Each field's JSON pointer and sealed hash.
    fields: Vec<(String, Vec<u8>)>,
}

impl From<Hash> for Digest {
    fn from(hash: Hash) -> Self {
        Self { hash, fields: Vec::new() }
    }
}

impl CallRequest {
    /// It hides nothing, and so must not be stored.
    pub(super) fn plain_digest(&self) -> Digest {
        self.hash_with(&self.args).into()
    }

    /// `sealed` is the arguments after sealing.
    pub(super) fn digest_to_store(&self, sealed: &Value, keyring: &Keyring) -> Result<Digest> {
        let (mut args, mut fields) = (self.args.clone(), Vec::new());
        let mut unvisited = vec![(String::new(), &mut args, sealed)];
        while let Some((pointer, clear, sealed)) = unvisited.pop() {
            if sealed.get("sealed").is_some() && clear.get("sealed").is_none() {
                let (hash, key) = (hash_of(&clear.take()), keyring.key_behind(&sealing::bytes_of(sealed)?)?);
                fields.push((pointer, key.map(|key| key.seal(&hash.0)).transpose()?.unwrap_or_default()));
            } else if let Value::Array(items) = clear {
                unvisited.extend(
                    items.iter_mut().enumerate().map(|(at, it)| (format!("{pointer}/{at}"), it, &sealed[at])),
                );
            } else if let Value::Object(members) = clear {
                let below = |name: &str| format!("{pointer}/{}", name.replace('~', "~0").replace('/', "~1"));
                unvisited.extend(members.iter_mut().map(|(name, it)| (below(name), it, &sealed[name])));
            }
        }
        Ok(Digest { hash: self.hash_with(&args), fields })
    }

    /// It fails if that cannot be told, because the key to a field's hash is damaged, missing or erased.
    pub(super) fn matches(&self, digest: &Digest, keyring: &Keyring) -> Result<bool> {
        let mut args = self.args.clone();
        let take = |(pointer, _): &(String, _)| args.pointer_mut(pointer).map(Value::take);
        let fields: Option<Vec<Value>> = digest.fields.iter().map(take).collect();
        let Some(fields) = fields.filter(|_| self.hash_with(&args) == digest.hash) else { return Ok(false) };
        for (field, (_, sealed)) in fields.iter().zip(&digest.fields) {
            match keyring.open(sealed)? {
                Some(hash) if hash.value == hash_of(field).0 => {}
                Some(_) => return Ok(false),
                None => {
                    keyring.require_key_or_erasure(sealed)?;
                    bail!("the key to its sealed field has been erased, so the two cannot be compared");
                }
            }
        }
        Ok(true)
    }

    fn hash_with(&self, args: &Value) -> Hash {
        Hash::of(&encode(&(&self.cell, &self.method, args.to_string())))
    }
}

fn hash_of(field: &Value) -> Hash {
    Hash::of(field.to_string().as_bytes())
}
