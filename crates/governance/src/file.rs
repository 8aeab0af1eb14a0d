//! An order's file. It holds the bytes that are signed and no description of them, since whoever sends the file could falsify one.

use std::fs;
use std::io::Write;
use std::os::unix::fs::PermissionsExt;
use std::path::{self, Path};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use tempfile::NamedTempFile;
use tess_protocol::directory::{Approval, BadOrder, SIGNERS_MAX, SignedOrder};
use tess_protocol::limits::MODULE_BYTES_MAX;
use tess_protocol::{NetworkId, decode, encode};
use tess_session::secrets::PUBLIC;

/// What a call to a manager leaves beside the signatures of all the present keys and all the new.
pub const ORDER_BYTES_MAX: usize = MODULE_BYTES_MAX - 4 - 2 * SIGNERS_MAX * size_of::<Approval>();

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct OrderFile {
    #[serde(with = "hex")]
    order: Vec<u8>,
    signatures: Vec<Approval>,
}

/// Returns only a well-formed order of this network, all of whose signatures are true.
pub fn read(file: &Path, network: NetworkId) -> Result<SignedOrder> {
    let read = || {
        ensure!(file.metadata()?.len() <= 3 * ORDER_BYTES_MAX as u64, "no order is so large");
        let OrderFile { order, signatures } = serde_json::from_str(&tess_node::read_text(file)?)
            .context("it should be as `tess govern propose` wrote it, in JSON")?;
        ensure!(signatures.len() <= 2 * SIGNERS_MAX, "no order has so many signatures");
        let order = decode(&order).context("it is damaged, or was made by a later release")?;
        let signed = SignedOrder { order, approvals: signatures };
        ensure!(
            signed.order.network == network,
            "{}, not {network}",
            BadOrder::OtherNetwork(signed.order.network)
        );
        signed.order.check_form()?;
        let hash = signed.order.hash();
        for approval in &signed.approvals {
            ensure!(approval.is_of(hash), BadOrder::Forged(approval.key));
        }
        Ok(with_each_key_once(signed))
    };
    read().with_context(|| format!("cannot use the order in {}", file.display()))
}

pub(crate) fn with_each_key_once(mut signed: SignedOrder) -> SignedOrder {
    signed.approvals.sort_by_key(|approval| approval.key);
    signed.approvals.dedup_by_key(|approval| approval.key);
    signed
}

/// After a crash the file is whole or as it was, so no signature is lost.
pub fn write(file: &Path, signed: &SignedOrder) -> Result<()> {
    let write = || {
        let contents = OrderFile { order: encode(&signed.order), signatures: signed.approvals.clone() };
        let mut draft = NamedTempFile::new_in(path::absolute(file)?.with_file_name("."))?;
        writeln!(draft, "{}", serde_json::to_string_pretty(&contents)?)?;
        draft.as_file().set_permissions(fs::Permissions::from_mode(PUBLIC))?;
        draft.as_file().sync_all()?;
        draft.persist(file)?;
        anyhow::Ok(())
    };
    write().with_context(|| format!("cannot write {}", file.display()))
}
