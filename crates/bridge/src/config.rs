//! The bridge's settings.

use std::collections::BTreeMap;
use std::num::NonZeroU16;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use hyper::Uri;
use hyper::header::{HeaderName, HeaderValue};
use serde::Deserialize;
use tess_interface::without_generation;
use tess_server::process::Log;
use tess_session::Settings;

#[derive(Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Config {
    pub(super) listen: String,
    token_file: Option<PathBuf>,
    /// Turning this off spares local scripts a header, and lets anyone who can reach the port act with the bridge's key.
    require_token: bool,
    /// Turning this off spares the disk, and a wait for the owner after a restore. It is for a bridge whose calls name no payment
    /// by `new_id`, in any cell that they reach. `journal/unknown-pasts.md` has the cost.
    pub(super) keep_calls: bool,
    #[serde(rename = "outbox")]
    pub(super) outboxes: Vec<OutboxConfig>,
    pub log: Log,
}

#[derive(Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct OutboxConfig {
    pub(super) cell: String,
    pub(super) name: String,
    /// Only for an outbox that a bridge from before version 14 has served under a `name` with a generation.
    posted_as: Option<String>,
    /// Which cell of its name may be served though a later one has been, which a restore has lost.
    pub(super) nth: Option<u32>,
    /// The owner's word, given beforehand, that none of its present or coming payments has been posted.
    #[serde(default)]
    pub(super) is_new: bool,
    pub(super) url: Url,
    /// The method that is told the webhook's answer.
    pub(super) acknowledge: String,
    #[serde(default)]
    pub(super) headers: Headers,
    #[serde(default = "default_posts_at_once")]
    pub(super) posts_at_once: NonZeroU16,
    /// Statuses such as 202 that are this webhook's last word. By default they are not, since a firewall may answer so and pass nothing on.
    #[serde(default)]
    pub(super) also_final: Vec<u16>,
}

#[derive(Clone, Deserialize)]
#[serde(try_from = "String")]
pub(super) struct Url(pub(super) Uri);

#[derive(Clone, Default, Deserialize)]
#[serde(try_from = "BTreeMap<String, String>")]
pub(super) struct Headers(pub(super) hyper::HeaderMap);

fn default_posts_at_once() -> NonZeroU16 {
    const { NonZeroU16::new(32).unwrap() }
}

impl Default for Config {
    fn default() -> Self {
        let (token_file, outboxes, log) = Default::default();
        Self {
            listen: "127.0.0.1:7300".into(),
            token_file,
            require_token: true,
            keep_calls: true,
            outboxes,
            log,
        }
    }
}

impl Config {
    pub fn read(file: &Path) -> Result<Self> {
        let text = tess_node::read_text(file).with_context(|| format!("cannot read {}", file.display()))?;
        let parse = || {
            let config: Self = toml::from_str(&text)?;
            ensure!(
                config.require_token || config.token_file.is_none(),
                "it has a `token_file`, but requires no token"
            );
            for (index, OutboxConfig { cell, name, also_final, .. }) in config.outboxes.iter().enumerate() {
                ensure!(
                    also_final.iter().all(|status| (200..300).contains(status)),
                    "`also_final` takes only statuses from 200 to 299"
                );
                let is_repeated = config.outboxes[..index]
                    .iter()
                    .any(|it| it.cell == *cell && without_generation(&it.name) == without_generation(name));
                ensure!(
                    !is_repeated,
                    "it has the outbox `{name}` of `{cell}` twice, but an entry goes to one webhook"
                );
            }
            Ok(Self { token_file: config.token_file.map(|it| file.with_file_name("").join(it)), ..config })
        };
        parse().with_context(|| format!("there is a mistake in {}", file.display()))
    }

    /// `None` if no token is required.
    pub(super) fn token_file(&self, settings: &Settings) -> Result<Option<PathBuf>> {
        let file = || {
            self.token_file
                .clone()
                .map_or_else(|| settings.private_file("bridge.token", "as `token_file`"), Ok)
        };
        self.require_token.then(file).transpose()
    }
}

impl OutboxConfig {
    /// The outbox's name in each post, and in its `Idempotency-Key`. It must not depend on how the settings spell it.
    pub(super) fn posted_name(&self) -> &str {
        self.posted_as.as_deref().unwrap_or(without_generation(&self.name))
    }

    /// Version 13 made keys with `name` as it was spelt. Only the settings can tell every bridge of an outbox to go on with those.
    pub(super) fn require_keys_of_version_13(&self) -> Result<()> {
        let (name, plain) = (&self.name, without_generation(&self.name));
        ensure!(
            name == plain || self.posted_as.is_some(),
            "nothing was posted, because the open entries of `{name}` must keep their keys. If the earlier release's settings had \
             that name, add `posted_as = {name:?}` to this outbox, for all its bridges. If they had `{plain}`, put that name back"
        );
        Ok(())
    }
}

impl TryFrom<String> for Url {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        let uri = text.parse::<Uri>().map_err(|error| format!("this is no URL: {error}"))?;
        let (Some("http" | "https"), Some(authority)) = (uri.scheme_str(), uri.authority()) else {
            return Err("a webhook's URL begins with https:// or http://".into());
        };
        if authority.as_str().contains('@') {
            return Err("give a webhook's password under `headers`, and not in its URL".into());
        }
        if authority.host().is_empty()
            || authority.as_str() != authority.host() && authority.port_u16().is_none()
        {
            return Err("a webhook's URL needs a host, and any port must be from 0 to 65535".into());
        }
        Ok(Self(uri))
    }
}

impl TryFrom<BTreeMap<String, String>> for Headers {
    type Error = String;

    fn try_from(given: BTreeMap<String, String>) -> Result<Self, String> {
        let parse = |(name, value): (String, String)| {
            let parsed = HeaderName::try_from(&name).map_err(|_| format!("`{name}` is no header's name"))?;
            if ["idempotency-key", "content-type", "content-length", "transfer-encoding"]
                .contains(&parsed.as_str())
            {
                return Err(format!("the bridge sets `{name}` itself"));
            }
            Ok((
                parsed,
                HeaderValue::try_from(value).map_err(|_| format!("`{name}` has a control character"))?,
            ))
        };
        given.into_iter().map(parse).collect::<Result<_, _>>().map(Self)
    }
}
