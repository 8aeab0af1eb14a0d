//! Sealed fields in JSON. In the clear, one is `{"person": NAME, "value": VALUE}`.

use anyhow::{Context, Result, anyhow, ensure};
use serde::Deserialize;
use serde_json::{Value, json};
use tess_client::{Keyring, Opened};
use tess_interface::{Handler, Numbers, Type};
use tess_protocol::TenantId;
use tess_threads::run_blocking;

use crate::{Settings, values};

/// The tenant's keyring, for commands that must not wait for the disk on their own thread.
#[derive(Clone)]
pub struct Sealing(pub Settings);

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Clear {
    person: String,
    value: Value,
}

impl Sealing {
    pub fn keyring(&self) -> Result<Keyring> {
        Ok(Keyring::at(self.0.dir()?.join("sealing"), TenantId(self.0.tenant)))
    }

    pub fn of_tenant(&self, tenant: TenantId) -> Self {
        Self(Settings { tenant: tenant.0, ..self.0.clone() })
    }

    /// Seals each field that is given in the clear, and leaves those that are sealed already.
    pub async fn seal(&self, kind: &Type, json: Value) -> Result<Value> {
        self.change_all(kind, json, |keyring, fields| {
            let mut clear = Vec::new();
            for (content, field) in fields.into_iter().filter(|(_, field)| field.get("sealed").is_none()) {
                let given = Clear::deserialize(field.take()).ok();
                let Clear { person, value } =
                    given.context(r#"give a sealed field as {"person": NAME, "value": VALUE}"#)?;
                // The encoder's error would quote the value, and erasing a person does not reach the logs.
                let value =
                    content.encode(&value).ok().with_context(|| format!("its `value` is not {content}"))?;
                clear.push(((person, value), field));
            }
            let (clear, fields): (Vec<_>, Vec<_>) = clear.into_iter().unzip();
            let keys = keyring.keys_of(&clear.iter().map(|(person, _)| person.as_str()).collect())?;
            for ((person, value), field) in clear.iter().zip(fields) {
                *field = json!({ "sealed": hex::encode(keys[person.as_str()].seal(value)?), "of": [] });
            }
            Ok(())
        })
        .await
        .context("nothing was sent, because a field could not be sealed")
    }

    /// A field for another tenant's cell must not rest on this keyring's persons, or that tenant's `destroy` would miss it.
    pub async fn seal_for(&self, tenant: TenantId, kind: &Type, json: Value) -> Result<Value> {
        let own = TenantId(self.0.tenant);
        if tenant == own {
            return self.seal(kind, json).await;
        }
        self.change_each(kind, json, |keyring, _, field| {
            let is_foreign =
                field.get("sealed").is_some() && keyring.key_behind(&bytes_of(field)?)?.is_none();
            ensure!(is_foreign, "a bridge seals only for its own tenant's cells");
            Ok(())
        })
        .await
        .with_context(|| format!("nothing was sent, because the bridge needs --tenant {tenant}, not {own}"))
    }

    /// As [`Self::seal`], for one word for each of a handler's parameters.
    pub async fn seal_words(&self, handler: Option<&Handler>, mut words: Vec<String>) -> Result<Vec<String>> {
        let parameters = handler.map_or(&[][..], values::parameters);
        for ((name, kind), word) in
            parameters.iter().zip(&mut words).filter(|((_, kind), _)| kind.has_sealed())
        {
            let json = values::parse_json(word.trim_start_matches('\u{feff}'))
                .unwrap_or_else(|_| word.as_str().into());
            *word = self.seal(kind, json).await.with_context(|| format!("`{name}`"))?.to_string();
        }
        Ok(words)
    }

    /// Whether two encodings are of one value. No field is sealed to the same bytes twice.
    pub async fn are_same(&self, kind: &Type, one: &[u8], other: &[u8]) -> Result<bool> {
        let (Ok(one), Ok(other)) = (kind.decode(one), kind.decode(other)) else { return Ok(one == other) };
        Ok(self.open(kind, one).await? == self.open(kind, other).await?)
    }

    /// Opens each field whose key is here, and leaves the others. One whose key cannot be read gets an `error` that says why.
    pub async fn open(&self, kind: &Type, json: Value) -> Result<Value> {
        self.change_each(kind, json, |keyring, content, field| {
            if let Err(error) = open_field(keyring, content, field, Numbers::Readable) {
                field["error"] = error.to_string().into();
            }
            Ok(())
        })
        .await
    }

    /// An outbox's entry as it is posted. It fails if a key is missing or damaged, since a webhook takes a field that is still sealed to be erased for good.
    pub async fn open_for_delivery(&self, kind: &Type, entry: &[u8]) -> Result<Value> {
        self.change_each(kind, kind.decode_with(entry, Numbers::Fixed)?, |keyring, content, field| {
            keyring.require_key_or_erasure(&bytes_of(field)?)?;
            open_field(keyring, content, field, Numbers::Fixed)
        })
        .await
        .map_err(|error| {
            anyhow!("{error:#}. Restore it from a backup, or give it up with `tess sealing destroy --id`")
        })
    }

    async fn change_each(
        &self,
        kind: &Type,
        json: Value,
        mut change: impl FnMut(&Keyring, &Type, &mut Value) -> Result<()> + Send + 'static,
    ) -> Result<Value> {
        self.change_all(kind, json, move |keyring, fields| {
            fields.into_iter().try_for_each(|(content, field)| change(keyring, content, field))
        })
        .await
    }

    /// `change` runs on another thread, and is given each sealed field with the type of its content.
    async fn change_all(
        &self,
        kind: &Type,
        mut json: Value,
        change: impl FnOnce(&Keyring, Vec<(&Type, &mut Value)>) -> Result<()> + Send + 'static,
    ) -> Result<Value> {
        if !kind.has_sealed() {
            return Ok(json);
        }
        let (keyring, kind) = (self.keyring()?, kind.clone());
        run_blocking(move || {
            change(&keyring, kind.sealed_in(&mut json))?;
            Ok(json)
        })
        .await
    }
}

fn open_field(keyring: &Keyring, content: &Type, field: &mut Value, numbers: Numbers) -> Result<()> {
    if let Some(Opened { person, value }) = keyring.open(&bytes_of(field)?)?
        && let Ok(value) = content.decode_with(&value, numbers)
    {
        *field = json!({ "person": person, "value": value });
    }
    Ok(())
}

pub fn bytes_of(field: &Value) -> Result<Vec<u8>> {
    Ok(hex::decode(field["sealed"].as_str().unwrap_or_default())?)
}
