//! `tess govern show` and `tess govern sign`. They read the network file, and reach no node.

use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use serde_json::json;
use tess_cluster::Folder;
use tess_crypto::Hash;
use tess_protocol::directory::{Order, SignedOrder};
use tess_protocol::encode;
use tess_session::home::Home;
use tess_session::secrets;

use super::{file, key_for, words};
use crate::Globals;
use crate::output::{Exit, Output};

#[derive(clap::Args)]
#[group(id = "sign")]
pub(crate) struct Args {
    file: PathBuf,
    /// The hash of another order of the same number that you have signed, and that nobody will submit
    #[arg(long, value_name = "HASH")]
    instead_of: Option<Hash>,
}

pub(super) fn show(file: &Path, globals: &Globals) -> Result<Exit> {
    let signed = file::read(file, Folder::open(globals.dir()?)?.network().id)?;
    Ok(print(&signed, globals.output()))
}

pub(super) fn print(SignedOrder { order, approvals }: &SignedOrder, output: Output) -> Exit {
    let (meaning, keys) = (words::order(order), Vec::from_iter(approvals.iter().map(|it| it.key)));
    let signers = if keys.is_empty() { " nobody yet".into() } else { words::list(&keys) };
    let Order { network, tenant, number, previous, .. } = order;
    output.result(
        json!({ "network": network, "tenant": tenant, "number": number, "previous": previous, "hash": order.hash(),
            "meaning": meaning, "signed_by": keys }),
        format!("{meaning}\nSigned by:{signers}"),
    );
    Exit::Done
}

pub(super) fn run(args: &Args, globals: &Globals) -> Result<Exit> {
    let dir = globals.dir()?;
    let mut signed = file::read(&args.file, Folder::open(&dir)?.network().id)?;
    let Order { network, tenant, number, previous, .. } = signed.order;
    let (key, hash, home) =
        (key_for(tenant, globals)?, signed.order.hash(), Home::at(&dir, network).with_timeout_of(globals));
    home.create()?;

    // Rule `orders.one-per-number`. Whoever held two signed orders of one number could give each to different subnets.
    let _turn = home.take_turn(key.public())?;
    let note = home
        .path()
        .join(format!("signed-{}.json", Hash::of(&encode(&(key.public(), tenant, number, previous)))));
    if note.exists() {
        let earlier: Hash = secrets::read(&note)?;
        ensure!(
            earlier == hash || args.instead_of == Some(earlier),
            "you have signed another order {number}, so this one was not signed. If subnets take different orders, they \
             must be governed apart for good. If nobody will submit the other, add --instead-of {earlier}"
        );
    }
    secrets::write_durably(&note, secrets::PUBLIC, &json!(hash).to_string())?;

    signed.approvals.push(signed.order.approve(&key));
    let signed = file::with_each_key_once(signed);
    file::write(&args.file, &signed)?;
    Ok(print(&signed, globals.output()))
}
