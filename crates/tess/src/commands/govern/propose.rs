//! `tess govern propose`.

use std::collections::BTreeSet;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use tess_crypto::PublicKey;
use tess_execution::sandbox::{COMPILE_GAS_MAX, validate};
use tess_governance::file::ORDER_BYTES_MAX;
use tess_governance::{directory, draft, epochs, file, owners};
use tess_protocol::directory::{Action, Signers, Task};
use tess_protocol::epoch::Change;
use tess_protocol::manager::{Admit, Create, LimitModules, Memory, SetFamily, Suspend, Upgrade, Width};
use tess_protocol::{CellId, SubnetId, TenantId, encode};
use tess_session::values::public_key;

use super::orders::print;
use crate::commands::{admit, build, delete, deploy, family, passes, pause, size, suspend};
use crate::output::Exit;
use crate::session::Session;
use crate::{Globals, upgrade_path};

/// More than all that an order has besides its tasks.
const ORDER_HEADING_BYTES_MAX: usize = 256;

#[derive(clap::Args)]
#[group(id = "propose")]
pub(crate) struct Args {
    #[command(subcommand)]
    proposal: Proposal,
    /// Where to write the order. No file is replaced
    #[arg(long, short, global = true, default_value = "order.json", value_name = "FILE")]
    out: PathBuf,
    /// Follow this subnet's last order [default: that of the subnet which has taken most]
    #[arg(long, global = true, value_name = "SUBNET")]
    follow: Option<u16>,
}

#[derive(clap::Subcommand)]
enum Proposal {
    /// Governors: replace the governors, and the key that may admit and suspend tenants alone
    Governors(HandOver),
    /// Governors: admit a tenant, or change its quotas
    Admit(admit::Args),
    /// Governors: suspend a tenant
    Suspend(suspend::Suspend),
    /// Governors: end a tenant's suspension
    Resume(suspend::Target),
    /// Governors: state how much memory the nodes have, as `tess memory` does
    Memory {
        /// The least `memory_budget_mib` among the nodes
        #[arg(value_parser = size::mib_parser())]
        mib: u32,
        /// Only on this subnet [default: on each]
        #[arg(long)]
        subnet: Option<u16>,
    },
    /// Governors: state on how many cores the nodes run cells, as `tess width` does
    Width {
        /// The fewest that any of the nodes can spare
        #[arg(value_parser = size::cores_parser())]
        cores: u8,
        /// Only on this subnet [default: on each]
        #[arg(long)]
        subnet: Option<u16>,
    },
    /// Governors: give a tenant whose keys are lost to a new one, after seven days without its veto
    Recover {
        /// The tenant's number
        id: u16,
        /// The new owner's public key
        #[arg(long, value_name = "KEY", value_parser = public_key)]
        owner: PublicKey,
    },
    /// Governors: call off a recovery
    CancelRecovery {
        /// The tenant's number
        id: u16,
    },
    /// Governors: renew a subnet's shares, and replace up to f of its members
    Members(MembersArgs),
    /// Governors: add a subnet, whose nodes have held their ceremony and are running
    Subnet {
        /// The result of that ceremony
        result: PathBuf,
    },
    /// Governors: move every subnet to another protocol version
    Release {
        /// The protocol version, as the new release's `tess --version` shows it
        protocol: u16,
    },
    /// Governors: call off an order for members or a release that has not been activated, or has waited a minute for the members
    CancelChange {
        /// Only on this subnet [default: on each]
        #[arg(long)]
        subnet: Option<u16>,
    },
    /// Governors: let `tess realign` do without a subnet that is gone for good
    GiveUp {
        /// The subnet that is gone
        peer: u16,
        /// The subnet that was restored
        #[arg(long)]
        subnet: u16,
    },
    /// A tenant's owners: replace the owners, and the key that may deploy alone
    Owners(HandOver),
    /// A tenant's owners: create or upgrade one cell, as `tess deploy` does
    Deploy(deploy::Args),
    /// A tenant's owners: set a family, as `tess family` does
    Family(family::Args),
    /// A tenant's owners: delete a cell, a family or one module, as `tess delete` does
    Delete(delete::Args),
    /// A tenant's owners: turn clients' calls to a cell away for a while, as `tess pause` does
    Pause(pause::Args),
    /// A tenant's owners: require passes, or waive them
    #[command(subcommand)]
    Passes(passes::Policy),
}

#[derive(clap::Args)]
struct HandOver {
    /// All the public keys that are to have a say, those that stay included
    #[arg(required = true, value_name = "KEY", value_parser = public_key)]
    keys: Vec<PublicKey>,
    /// How many of them must sign an order [default: over half]
    #[arg(long, value_name = "K")]
    threshold: Option<u8>,
    /// The one key that may act without an order [default: none, unless only one key is named]
    #[arg(long, value_name = "KEY", value_parser = public_key)]
    delegate: Option<PublicKey>,
}

#[derive(clap::Args)]
struct MembersArgs {
    /// The subnet that gets new shares
    #[arg(long)]
    subnet: u16,
    /// Give seat N to the newcomer whose roster entry is in FILE. Without any, only the shares are renewed
    #[arg(long = "seat", value_name = "N=FILE", value_parser = parse_seat)]
    seats: Vec<(usize, PathBuf)>,
}

fn parse_seat(text: &str) -> Result<(usize, PathBuf)> {
    let (seat, file) =
        text.split_once('=').context("write the seat's number, `=` and a file, as in 3=entry.toml")?;
    Ok((seat.parse()?, file.into()))
}

pub(super) async fn run(Args { proposal, out, follow }: Args, globals: &Globals) -> Result<Exit> {
    ensure!(!out.exists(), "{} exists, and may hold signatures. Name another file with --out", out.display());
    let session = Session::open(globals).await?;
    let tenant = match proposal {
        Proposal::Owners(_)
        | Proposal::Deploy(_)
        | Proposal::Family(_)
        | Proposal::Delete(_)
        | Proposal::Pause(_)
        | Proposal::Passes(_) => session.tenant,
        _ => TenantId::OPERATOR,
    };
    let unsigned = draft(&session, tenant, follow, proposal.action(&session, globals)).await?;
    file::write(&out, &unsigned)?;
    session.output.remark(format!("Wrote {0}. Each signer now runs `tess govern sign {0}`.", out.display()));
    Ok(print(&unsigned, *session.output))
}

fn manage(only_on: Option<u16>, tasks: impl IntoIterator<Item = Task>) -> Action {
    Action::Manage { only_on: only_on.map(SubnetId), tasks: tasks.into_iter().collect() }
}

impl Proposal {
    async fn action(self, session: &Session, globals: &Globals) -> Result<Action> {
        Ok(match self {
            Self::Governors(HandOver { keys, threshold, delegate })
            | Self::Owners(HandOver { keys, threshold, delegate }) => {
                let threshold = threshold.unwrap_or((keys.len() / 2 + 1) as u8);
                if keys.len() > 1 && 2 * usize::from(threshold) < keys.len() + 2 {
                    session.output.remark(
                        "warning: two sets of signers need share at most one key, so that key's holder could give two subnets different \
                         orders of one number, and part their chains for good. Three of four keys, or four of six, prevent that.",
                    );
                }
                let delegate = delegate.or((keys.len() == 1).then(|| keys[0]));
                Action::HandOver { signers: Signers { threshold, keys }, delegate }
            }
            Self::Admit(args) => {
                let id = TenantId(args.id);
                let admit = admission(session, &args).await?;
                let limit = args.modules.map(|modules| Task::LimitModules(LimitModules { id, modules }));
                manage(args.subnet, [admit].into_iter().chain(limit))
            }
            Self::Suspend(suspend::Suspend { target, grace_gas }) => {
                manage(target.subnet, [Task::Suspend(Suspend { id: TenantId(target.id), grace_gas })])
            }
            Self::Resume(target) => manage(target.subnet, [Task::Resume(TenantId(target.id))]),
            Self::Memory { mib, subnet } => manage(subnet, [Task::SetMemory(Memory { mib })]),
            Self::Width { cores, subnet } => manage(subnet, [Task::SetWidth(Width { cores })]),
            Self::Recover { id, owner } => Action::Recover { tenant: TenantId(id), owner },
            Self::CancelRecovery { id } => Action::CancelRecovery { tenant: TenantId(id) },
            Self::Members(args) => Action::NextEpoch {
                only_on: Some(SubnetId(args.subnet)),
                change: Some(epochs::roster(session, SubnetId(args.subnet), &args.seats).await?),
            },
            Self::Subnet { result } => Action::AddSubnet(Box::new(epochs::read_founding(&result)?)),
            Self::Release { protocol } => {
                Action::NextEpoch { only_on: None, change: Some(Change::Version(protocol)) }
            }
            Self::CancelChange { subnet } => {
                Action::NextEpoch { only_on: subnet.map(SubnetId), change: None }
            }
            Self::GiveUp { peer, subnet } => manage(Some(subnet), [Task::GiveUpOn(SubnetId(peer))]),
            Self::Deploy(args) => deployment(session, &args).await?,
            Self::Family(args) => {
                let family::Plan { release, name, family, .. } = args.plan(session).await?;
                release.record()?;
                let homes = BTreeSet::from_iter(family.lists().flatten().copied());
                let deploy = deploy_task(session, homes, release.wasm).await?;
                manage(
                    None,
                    deploy.into_iter().chain([Task::SetFamily(SetFamily { name, family: Some(family) })]),
                )
            }
            Self::Delete(delete::Args { family: Some(name), .. }) => {
                manage(None, [Task::SetFamily(SetFamily { name, family: None })])
            }
            Self::Delete(delete::Args { module: Some(module), .. }) => {
                manage(None, [Task::DeleteModule(module)])
            }
            Self::Delete(args) => {
                let (cell, _) = delete::confirmed_cell(session, &args).await?;
                manage(
                    Some(cell.subnet.0),
                    [Task::delete(cell.number, directory::creation_time(session, cell).await?)],
                )
            }
            Self::Pause(args) => {
                let (cell @ CellId { subnet, tenant, number }, seconds) = args.resolve(session).await?;
                ensure!(tenant == session.tenant, "cell {cell} is of tenant {tenant}; say so with --tenant");
                session.module_of(cell).await?;
                manage(
                    Some(subnet.0),
                    [Task::Pause(directory::creation_time(session, cell).await?, number, seconds)],
                )
            }
            Self::Passes(policy) => manage(None, [Task::SetPassPolicy(policy.resolve(globals)?)]),
        })
    }
}

/// An admission gives all its subnets the same terms, so it is ordered only if one of them lacks the tenant.
async fn admission(session: &Session, args: &admit::Args) -> Result<Task> {
    let (id, only) = (TenantId(args.id), args.subnet.map(SubnetId));
    if !args.may_create() {
        return Ok(Task::SetQuotas(args.quotas()));
    } else if let Some(subnet) = only
        && let Some((terms, _)) = directory::tenant(session, subnet, id).await?
    {
        return args.change(Some(terms)).map(|_| Task::SetQuotas(args.quotas()));
    }
    let copies = owners::copies(session, id).await?;
    let changed = copies.iter().map(|(record, _)| args.change(Some(record.terms.clone())));
    let changed: Vec<_> = changed.collect::<Result<_>>()?;
    if changed.len() == session.pool.network().subnets.len() {
        return Ok(Task::SetQuotas(args.quotas()));
    }
    let tenant = changed.first().cloned().map_or_else(|| args.change(None), Ok)?;
    ensure!(
        only.is_some() || changed.iter().all(|it| *it == tenant),
        "tenant {id} has other quotas on some subnets, which this order would overwrite. Admit it to one at a time, with --subnet"
    );
    Ok(Task::Admit(Admit { id, tenant }))
}

/// No order can carry a large module, so that is uploaded now. Nothing runs it until an order names its hash.
async fn deploy_task(
    session: &Session,
    subnets: impl IntoIterator<Item = SubnetId>,
    wasm: Vec<u8>,
) -> Result<Option<Task>> {
    let is_large = validate(&wasm).is_ok_and(|gas| gas > COMPILE_GAS_MAX);
    if !is_large && wasm.len() + ORDER_HEADING_BYTES_MAX <= ORDER_BYTES_MAX {
        return Ok(Some(Task::Deploy(wasm)));
    }
    let _turn = session.home.take_turn(session.client.public())?;
    for subnet in subnets {
        let upload = async { anyhow::Ok(session.owners_manager(subnet).await?.upload(&wasm).await?) };
        let module =
            upload.await.context("the module is too large for an order, so an owner's key must upload it")?;
        session.output.remark(format!(
            "Uploaded module {module} to subnet {subnet}, since it is too large for an order."
        ));
    }
    Ok(None)
}

async fn deployment(session: &Session, args: &deploy::Args) -> Result<Action> {
    ensure!(!args.all, "an order upgrades one cell. For --all, appoint a delegate, and remove it afterwards");
    let name = args.name.clone().map_or_else(|| build::name_of(&args.source), Ok)?;
    let mut release = build::release(&args.source, *session.output)?;
    upgrade_path::consult_deployed(session, &mut release).await?;
    let (subnet, tasks) = match deploy::existing_cell(session, &name, args).await? {
        Some(cell @ CellId { subnet, tenant, number }) => {
            ensure!(tenant == session.tenant, "cell {cell} is of tenant {tenant}; say so with --tenant");
            let from = session.module_of(cell).await?;
            ensure!(from != release.module, "{name} runs this module already");
            let old = session.manager(subnet).module(&from).await?.context("the cell's module is missing")?;
            let path = upgrade_path::find(session, &release, cell, (from, &old), &args.upgrade).await?;
            let scope = (false, &args.without_conversion[..]);
            upgrade_path::require_no_lost_conversion(session, &release, cell, (from, &old), scope).await?;
            ensure!(args.upgrade.is_empty() || path.taker.is_some(), deploy::NO_TAKER);
            let stored = session.manager(subnet).modules().await?;
            let missing = (path.kept.modules.iter().zip(path.kept_wasm))
                .filter(|(module, _)| stored.iter().all(|(it, _)| it != *module));
            let mut tasks = Vec::new();
            for (_, wasm) in missing {
                tasks.extend(deploy_task(session, [subnet], wasm).await?);
            }
            let (missing, upgrade) =
                (tasks.len(), Upgrade { number, module: release.module, args: path.args });
            tasks.extend(deploy_task(session, [subnet], release.wasm.clone()).await?);
            tasks.push(Task::upgrade(
                from,
                upgrade,
                path.kept,
                directory::creation_time(session, cell).await?,
            ));
            let fits = |tasks: &[Task]| encode(&tasks).len() + ORDER_HEADING_BYTES_MAX <= ORDER_BYTES_MAX;
            if missing > 0 && !fits(&tasks) {
                tasks.truncate((1..=missing).rfind(|count| fits(&tasks[..*count])).unwrap_or(1));
                session.output.remark(format!(
                    "warning: the modules do not fit in one order, so this one only stores kept modules, and leaves {name} as it is. \
                     When it has been taken, propose the same again."
                ));
            }
            (subnet, tasks)
        }
        None => {
            let subnet = SubnetId(args.subnet.unwrap_or(0));
            ensure!(args.lost.nth.is_none(), "an order takes no --nth. Submit the lost orders again instead");
            let number =
                deploy::number::choose(session, &session.manager(subnet), &name, args.lost).await?.number;
            let args = deploy::init_args(session, &release.wasm, &args.init).await?;
            let create = Create { number, name: Some(name), module: release.module, args };
            let deploy = deploy_task(session, [subnet], release.wasm.clone()).await?;
            (subnet, Vec::from_iter(deploy.into_iter().chain([Task::Create(create)])))
        }
    };
    release.record()?;
    Ok(manage(Some(subnet.0), tasks))
}
