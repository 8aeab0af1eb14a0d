//! `tess govern show`, `sign`, `submit` and `activate`.

use std::path::{Path, PathBuf};

use anyhow::Result;
use serde_json::json;
use tess_cluster::Folder;
use tess_crypto::Hash;
use tess_governance::epochs::{self, Activated};
use tess_governance::{Submission, Taken, file, words};
use tess_protocol::directory::{Order, SignedOrder};

use crate::Globals;
use crate::output::{Exit, Output};
use crate::session::Session;

#[derive(clap::Args)]
#[group(id = "sign")]
pub(crate) struct SignArgs {
    file: PathBuf,
    /// The hash of another order of the same number that you have signed, and that nobody will submit
    #[arg(long, value_name = "HASH")]
    instead_of: Option<Hash>,
}

#[derive(clap::Args)]
pub(crate) struct ActivateArgs {
    /// The result of a resharing ceremony. Without one, the new version that was ordered is activated on every subnet
    result: Option<PathBuf>,
    /// The protocol version that was ordered. With it, the command may be repeated after it has succeeded
    #[arg(long, value_name = "VERSION", conflicts_with = "result")]
    release: Option<u16>,
    /// Go ahead if a quorum of each subnet is ready, and do not wait for all
    #[arg(long)]
    quorum: bool,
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

pub(super) fn sign(args: &SignArgs, globals: &Globals) -> Result<Exit> {
    Ok(print(&tess_governance::sign(&args.file, args.instead_of, globals)?, globals.output()))
}

pub(super) async fn submit(files: &[PathBuf], globals: &Globals) -> Result<Exit> {
    let session = Session::open(globals).await?;
    let print = |Taken { subnet, tenant, number, failure }| {
        let but = failure.as_ref().map_or(".".into(), |why| format!(", but could not carry it out: {why}"));
        session.output.result(
            json!({ "subnet": subnet, "tenant": tenant, "number": number, "failure": failure }),
            format!("Subnet {subnet} has taken order {number} of {}{but}", words::group(tenant)),
        );
    };
    Ok(match tess_governance::submit(&session, files, globals, print).await? {
        Submission::CarriedOut => Exit::Done,
        Submission::Failed => Exit::CertifiedNo,
        Submission::Incomplete(errors) => session.output.errors(errors),
    })
}

pub(super) async fn activate(
    ActivateArgs { result, release, quorum }: ActivateArgs,
    globals: &Globals,
) -> Result<Exit> {
    let session = Session::open(globals).await?;
    let print = |Activated { subnet, epoch, has_entered }| {
        let text = if has_entered { "has entered" } else { "has activated, but has yet to enter," };
        session.output.result(
            json!({ "subnet": subnet, "epoch": epoch, "entered": has_entered }),
            format!("Subnet {subnet} {text} epoch {epoch}."),
        );
    };
    Ok(session
        .output
        .errors(epochs::activate(&session, result.as_deref(), release, quorum, globals, print).await?))
}
