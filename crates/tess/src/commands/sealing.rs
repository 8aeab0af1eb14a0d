use anyhow::{Result, ensure};
use serde_json::json;
use tess_protocol::encode;

use crate::Globals;
use crate::output::Exit;
use crate::sealing::Sealing;

#[derive(clap::Subcommand)]
pub(crate) enum Action {
    /// Print the public key with which clients seal a person's fields, after making one if need be
    Key {
        /// Any name by which you know the person, such as a customer's number
        person: String,
    },
    /// Print the name of everyone who has a key
    List,
    /// Destroy a person's key, so that nobody can ever open their fields again
    Destroy {
        person: String,
        /// Go ahead. It cannot be undone
        #[arg(long)]
        confirm: bool,
    },
}

pub(crate) fn run(action: Action, globals: &Globals) -> Result<Exit> {
    let (keyring, output) = (Sealing(globals.clone()).keyring()?, globals.output());
    match action {
        Action::Key { person } => {
            let key = hex::encode(encode(&keyring.key_of(&person)?));
            output.result(json!({ "person": person, "key": key }), &key);
        }
        Action::List => {
            for person in keyring.persons()? {
                output.result(json!({ "person": person }), format!("{person:?}"));
            }
        }
        Action::Destroy { person, confirm } => {
            ensure!(
                confirm,
                "nothing was destroyed. All that is sealed for {person:?} would be lost for good. To go ahead, add --confirm"
            );
            ensure!(
                keyring.destroy(&person)?,
                "there is no key for {person:?} in {}",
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
