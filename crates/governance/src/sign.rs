//! Signs an order. That reads the network file, and reaches no node.
//!
//! **`orders.one-per-number`.** A key signs no second order of one number, unless its holder adds
//! `--instead-of`.

use std::path::Path;

use anyhow::{Result, ensure};
use serde_json::json;
use tess_cluster::Folder;
use tess_crypto::Hash;
use tess_protocol::directory::{Order, SignedOrder};
use tess_protocol::encode;
use tess_session::home::Home;
use tess_session::{Settings, secrets};

use super::{file, key_for};

/// Adds the user's signature to the order in `file`. `instead_of` is the hash of another order of the same number that the user
/// has signed, and that nobody will submit.
pub fn sign(file: &Path, instead_of: Option<Hash>, settings: &Settings) -> Result<SignedOrder> {
    let dir = settings.dir()?;
    let mut signed = file::read(file, Folder::open(&dir)?.network().id)?;
    let Order { network, tenant, number, previous, .. } = signed.order;
    let (key, hash, home) =
        (key_for(tenant, settings)?, signed.order.hash(), Home::at(&dir, network).with_timeout_of(settings));
    home.create()?;

    // Rule `orders.one-per-number`. Whoever held two signed orders of one number could give each to different subnets.
    let _turn = home.take_turn(key.public())?;
    let note = home
        .path()
        .join(format!("signed-{}.json", Hash::of(&encode(&(key.public(), tenant, number, previous)))));
    if note.exists() {
        let earlier: Hash = secrets::read(&note)?;
        ensure!(
            earlier == hash || instead_of == Some(earlier),
            "you have signed another order {number}, so this one was not signed. If subnets take different orders, they \
             must be governed apart for good. If nobody will submit the other, add --instead-of {earlier}"
        );
    }
    secrets::write_durably(&note, secrets::PUBLIC, &json!(hash).to_string())?;

    signed.approvals.push(signed.order.approve(&key));
    let signed = file::with_each_key_once(signed);
    file::write(file, &signed)?;
    Ok(signed)
}
