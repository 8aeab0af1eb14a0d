//! `tess passes`: requiring passes of a tenant's callers, and issuing them.

use std::cell::RefCell;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Result, ensure};
use serde_json::json;
use tess_cluster::Folder;
use tess_crypto::PublicKey;
use tess_governance::delegate;
use tess_protocol::{Pass, PassPolicy, PassSubject, TenantId, Time};
use tess_session::NOT_ADMITTED;
use tess_session::text::certified;
use tess_session::values::public_key;

use crate::Globals;
use crate::output::Exit;
use crate::session::Session;

/// A pass is valid from this long before it is issued, because a subnet's time may be behind the issuer's clock.
const BACKDATING: Duration = Duration::from_secs(60);

#[derive(clap::Subcommand)]
pub(crate) enum Policy {
    /// Require a pass of every caller of the tenant's cells, on every subnet that has admitted the tenant
    Require {
        /// The public key that signs passes [default: your own]
        #[arg(long, value_name = "KEY", value_parser = public_key)]
        issuer: Option<PublicKey>,
        /// How many calls a second each subnet still takes from all callers without a pass together
        #[arg(long, default_value_t = 0, value_name = "CALLS")]
        guest_calls_per_s: u32,
        /// How much storage their nonces may take on each subnet, at 64 bytes for each caller and cell
        #[arg(long, default_value_t = 1024, value_name = "KIB")]
        guest_nonce_kib: u32,
    },
    /// Take calls from any key again
    Waive,
}

/// What to do about the tenant's passes.
#[derive(clap::Subcommand)]
pub(crate) enum Action {
    #[command(flatten)]
    Policy(Policy),
    /// Sign a pass with your key, and print it in hex. This does not use the network
    Issue {
        /// The caller's public key, as `tess whoami` prints it
        #[arg(value_parser = public_key)]
        client: PublicKey,
        /// How long the pass is valid
        #[arg(long, default_value_t = 3600)]
        seconds: u32,
    },
}

impl Policy {
    pub(crate) fn resolve(self, globals: &Globals) -> Result<Option<PassPolicy>> {
        let Self::Require { issuer, guest_calls_per_s, guest_nonce_kib } = self else { return Ok(None) };
        let issuer = issuer.map_or_else(|| globals.existing_key().map(|key| key.public()), Ok)?;
        Ok(Some(PassPolicy {
            issuer,
            guest_calls_per_s,
            guest_nonce_bytes: u64::from(guest_nonce_kib) << 10,
        }))
    }
}

pub(crate) async fn run(action: Action, globals: &Globals) -> Result<Exit> {
    match action {
        Action::Policy(policy) => set_policy(policy.resolve(globals)?, globals).await,
        Action::Issue { client, seconds } => {
            issue(client, Duration::from_secs(seconds.into()), globals).map(|()| Exit::Done)
        }
    }
}

async fn set_policy(policy: Option<PassPolicy>, globals: &Globals) -> Result<Exit> {
    let session = Session::open(globals).await?;
    let _turn = session.home.take_turn(session.client.public())?;
    let tenant = session.tenant;
    delegate::check_is_not_retired(&session, tenant, session.client.public()).await?;
    let set_if_admitted = async |subnet| {
        let manager = session.manager(subnet);
        if manager.tenant().await?.is_none() {
            return anyhow::Ok(false);
        }
        let receipt = manager.set_pass_policy(policy).await?;
        let rule = policy.map_or("no passes".into(), |policy| format!("passes signed by {}", policy.issuer));
        session.output.result(
            json!({ "subnet": subnet, "tenant": tenant, "policy": policy, "height": receipt.height }),
            format!("Tenant {tenant} requires {rule}: {}.", certified(&receipt.certificate)),
        );
        Ok(true)
    };
    let (changed, skipped) = (RefCell::new(Vec::new()), RefCell::new(Vec::new()));
    let first_try = async |subnet| {
        session.catch_up(subnet).await?;
        let is_changed = set_if_admitted(subnet).await?;
        if is_changed { &changed } else { &skipped }.borrow_mut().push(subnet);
        Ok(())
    };
    let (mut errors, changed) = (session.on_subnets(None, first_try).await, changed.take());
    if changed.is_empty() {
        ensure!(!errors.is_empty(), "no subnet has a tenant {tenant}. {NOT_ADMITTED}");
    } else {
        let second_try = async |subnet| set_if_admitted(subnet).await.map(drop);
        errors.extend(super::family::on_arrivals(&session, &changed, skipped.take(), second_try).await);
    }
    Ok(session.output.errors(errors))
}

fn issue(client: PublicKey, lifetime: Duration, globals: &Globals) -> Result<()> {
    let network = Folder::open(globals.dir()?)?.network().id;
    let subject = PassSubject { network, tenant: TenantId(globals.tenant), client };
    let now = Time::default() + SystemTime::now().duration_since(UNIX_EPOCH)?;
    let pass = Pass::issue(&globals.existing_key()?, subject, now - BACKDATING, now + lifetime);
    let text = hex::encode(pass.to_bytes());
    globals.output().result(json!({ "pass": text, "valid_until": pass.valid_until }), &text);
    Ok(())
}
