use anyhow::{Result, bail, ensure};
use hex::FromHex;
use serde_json::json;
use tess_protocol::encode;
use tess_session::sealing::Sealing;

use crate::Globals;
use crate::output::Exit;

#[derive(clap::Subcommand)]
pub(crate) enum Action {
    /// Print the public key with which clients seal a person's fields, after making one if need be
    Key {
        /// Any name by which you know the person, such as a customer's number
        person: String,
    },
    /// Print the name of everyone who has a key
    List,
    /// Declare that the keys from before version 14 are this tenant's alone, so that `destroy` may reach them
    Claim,
    /// Destroy a person's key, so that nobody can ever open their fields again
    Destroy {
        #[arg(required_unless_present = "id")]
        person: Option<String>,
        /// In place of a person, the name of a key's file that is damaged or lost. Outbox entries then stop waiting for it. It may be repeated
        #[arg(long, conflicts_with = "person", value_parser = |text: &str| <[u8; 16]>::from_hex(text))]
        id: Vec<[u8; 16]>,
        /// Go ahead. It cannot be undone
        #[arg(long)]
        confirm: bool,
    },
}

pub(crate) fn run(action: Action, globals: &Globals) -> Result<Exit> {
    if matches!(action, Action::Key { .. }) {
        globals.made_dir()?;
    }
    let (keyring, output) = (Sealing(globals.settings.clone()).keyring()?, globals.output());
    match action {
        Action::Key { person } => {
            let key = hex::encode(encode(&keyring.key_of(&person)?));
            output.result(json!({ "person": person, "key": key }), &key);
        }
        Action::List => {
            for person in keyring.persons()? {
                match person {
                    Ok(person) => output.result(json!({ "person": person }), format!("{person:?}")),
                    Err(error) => {
                        output.result(json!({ "warning": error.to_string() }), format!("warning: {error}"))
                    }
                }
            }
        }
        Action::Claim => {
            keyring.claim_old_keys()?;
            let text = format!("The keys from before version 14 are now tenant {}'s.", globals.tenant);
            output.result(json!({ "tenant": globals.tenant }), text);
        }
        Action::Destroy { confirm: false, .. } => {
            bail!(
                "nothing was destroyed. All that is sealed under that key would be lost for good. To go ahead, add --confirm"
            )
        }
        Action::Destroy { id: ids, person: None, .. } => {
            for id in ids {
                let (was_here, id) = (keyring.destroy_key(id)?, hex::encode(id));
                let text = match was_here {
                    true => format!("Destroyed the key {id}."),
                    false => format!("Gave up the key {id}, which is not here. Another keyring may have it."),
                };
                output.result(json!({ "id": id, "destroyed": was_here }), text);
            }
        }
        Action::Destroy { person: Some(person), .. } => {
            ensure!(
                keyring.destroy(&person)?,
                "there is no key for {person:?} of tenant {} in {}",
                globals.tenant,
                globals.dir()?.display()
            );
            output.result(
                json!({ "person": person, "destroyed": true }),
                format!("Destroyed the key of {person:?}."),
            );
        }
    }
    Ok(Exit::Done)
}
