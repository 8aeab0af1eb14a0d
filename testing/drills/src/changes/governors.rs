//! Giving orders, and replacing those who give them.

use std::fs;

use anyhow::{Context, Result, ensure};
use tess_cluster::Folder;

use super::{tess, tess_in};

/// A governor is named by the folder that holds its key, within the network's.
pub(super) const FOUNDER: &str = ".";

pub(super) fn order(folder: &Folder, signers: &[&str], proposal: &[impl AsRef<str>]) -> Result<()> {
    tess(folder, ["govern", "propose"].into_iter().chain(proposal.iter().map(AsRef::as_ref)))?;
    for signer in signers {
        tess(folder, ["govern", "sign", "order.json", &format!("--key={signer}/operator.key")])?;
    }
    let submitted = tess(folder, ["govern", "submit", "order.json"]);
    fs::remove_file(folder.path().join("order.json"))?;
    submitted.map(drop)
}

/// Hands the network to three governors, two of whom then replace the third. Returns two who can give orders, the newcomer among them.
pub(super) fn replace_one(folder: &Folder) -> Result<[&'static str; 2]> {
    let key_of = |governor| {
        let home = folder.path().join(governor);
        fs::create_dir_all(&home)?;
        let said: serde_json::Value =
            serde_json::from_str(&tess_in(&home, ["keygen", "--operator", "--json"])?)?;
        anyhow::Ok(said["operator"].as_str().context("no key was printed")?.to_owned())
    };
    let (founder, second) = (key_of(FOUNDER)?, key_of("second")?);
    for third in ["leaver", "newcomer"] {
        order(
            folder,
            &[FOUNDER, "second"],
            &["governors", &founder, &second, &key_of(third)?, "--delegate", &founder],
        )?;
    }
    ensure!(
        order(folder, &["second", "leaver"], &["members", "--subnet=0"]).is_err(),
        "a retired governor was obeyed"
    );
    Ok([FOUNDER, "newcomer"])
}
