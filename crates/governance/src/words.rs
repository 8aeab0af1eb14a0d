//! What an order means, in plain words. Every field that is signed is shown. Names are quoted and escaped, so that whoever
//! proposes an order cannot make it read as another.

use std::fmt::Write;
use std::time::UNIX_EPOCH;

use tess_crypto::{Hash, PublicKey};
use tess_protocol::catalog::Family;
use tess_protocol::directory::{Action, Order, Recovery, Signers, Task};
use tess_protocol::epoch::Change;
use tess_protocol::manager::{
    Admit, Create, LimitModules, Memory, Quotas, SetFamily, SetQuotas, Suspend, Tenant, Upgrade, Width,
};
use tess_protocol::stamp::OrderDate;
use tess_protocol::{Addresses, Member, PassPolicy, SubnetId, TenantId, Time};
use tess_session::text::{count, joined};

pub fn order(order: &Order) -> String {
    let Order { network, tenant, number, previous, date, action } = order;
    let effect = match action {
        Action::HandOver { signers, delegate } => handover(*tenant, signers, *delegate),
        Action::Manage { only_on, tasks } => {
            format!("On {}:{}", place(*only_on), list(tasks.iter().map(task)))
        }
        Action::AddSubnet(founding) => format!(
            "Add subnet {}, whose ceremony had the fingerprint {}. Every subnet will believe what these nodes say that its cells have sent.{}",
            founding.subnet,
            founding.fingerprint(),
            seats(&founding.membership.members)
        ),
        Action::NextEpoch { only_on, change: None } => {
            format!("On {}, call off any change of members or version that has not begun.", place(*only_on))
        }
        Action::NextEpoch { only_on, change: Some(next) } => format!(
            "On {}, {}\nAny one governor or their delegate can then activate that, which cannot be undone.",
            place(*only_on),
            change(next)
        ),
        Action::Recover { tenant, owner } => format!(
            "Take tenant {tenant} from its owners, with all its cells and their data, and give it to key {owner}.\n\
             That can be done after seven days, unless one of the tenant's keys vetoes it first."
        ),
        Action::CancelRecovery { tenant } => format!("Call off the recovery of tenant {tenant}."),
    };
    let handovers = date.as_ref().filter(|_| matches!(action, Action::Recover { .. }));
    let handovers = handovers.map(|it| format!("\nHandovers of the tenant until then: {}.", it.handovers));
    let date = date.as_ref().map(self::date).unwrap_or_default() + &handovers.unwrap_or_default();
    format!(
        "Order {number} of {}, in network {network}.\n\n{effect}{date}\n\nHash: {}\nFollows: {previous}",
        group(*tenant),
        order.hash()
    )
}

fn moment(time: &Time) -> String {
    let mut text = String::new();
    let time = humantime::format_rfc3339_micros(UNIX_EPOCH + time.since(Time::default()));
    write!(text, "{time}").map_or("after the year 9999".into(), |()| text)
}

fn date(OrderDate { seen, elsewhere, .. }: &OrderDate) -> String {
    let seen = seen.iter().map(|(subnet, time)| format!("{} on subnet {subnet}", moment(time)));
    format!(
        "\n\nIt undoes no veto, handover or change by the delegate that is later than:{}",
        list(seen.chain([format!("{} on any other", moment(elsewhere))]))
    )
}

fn handover(tenant: TenantId, signers: &Signers, delegate: Option<PublicKey>) -> String {
    let issuer = delegate.or(signers.keys.first().copied()).filter(|_| tenant != TenantId::OPERATOR);
    format!(
        "Replace {}. Every key that is not named here loses its say.\n{}\n{}Enough of the new keys must sign this too.",
        group(tenant),
        ownership(tenant, signers, delegate),
        issuer.map_or(String::new(), |key| format!(
            "If a former owner or delegate issues the passes, they are void, and key {key} issues them.\n"
        ))
    )
}

fn place(only_on: Option<SubnetId>) -> String {
    only_on.map_or("every subnet".into(), |subnet| format!("subnet {subnet}"))
}

fn seats(members: &[Member]) -> String {
    let seat =
        |(seat, Member { name, voting, link, addresses: Addresses { peer, api } }): (usize, &Member)| {
            format!(
                "Seat {seat}: {name:?}, at {peer:?} and {api:?}, with voting key {voting} and link key {link}"
            )
        };
    list(members.iter().enumerate().map(seat))
}

fn change(change: &Change) -> String {
    match change {
        Change::Version(version) => {
            format!("move to protocol version {version}. A node that has no release of that version stops.")
        }
        Change::Roster(members) => format!(
            "give new shares of its key to these nodes. Any node that is not named here loses its seat.{}",
            seats(members)
        ),
    }
}

pub fn group(tenant: TenantId) -> String {
    if tenant == TenantId::OPERATOR {
        "the governors".into()
    } else {
        format!("the owners of tenant {tenant}")
    }
}

pub fn list(items: impl IntoIterator<Item = impl std::fmt::Display>) -> String {
    items.into_iter().map(|item| format!("\n  {item}")).collect()
}

pub fn ownership(tenant: TenantId, signers: &Signers, delegate: Option<PublicKey>) -> String {
    let powers = if tenant == TenantId::OPERATOR {
        "admit tenants, set their quotas, suspend them and realign streams"
    } else {
        "create and delete cells, replace their code and so their data, and set the pass policy"
    };
    let who = delegate.map_or("No key".into(), |key| format!("Key {key}"));
    let Signers { threshold, keys } = signers;
    format!(
        "An order takes {threshold} of {}:{}\n{who} alone may {powers}.",
        count(keys.len(), "key"),
        list(keys)
    )
}

pub fn recovery(Recovery { tenant, owner, due, .. }: &Recovery, now: Time) -> String {
    let when = match due.since(now).as_secs() / 3600 {
        0 => "now or within the hour".into(),
        hours => format!("in {}", count(hours as usize, "hour")),
    };
    format!(
        "The governors can give tenant {tenant} to key {owner} {when}. Its owners can stop that with `tess govern veto --tenant {tenant}`"
    )
}

fn task(task: &Task) -> String {
    match task {
        Task::Admit(Admit { id, tenant: Tenant { name, owner, quotas } }) => format!(
            "Admit tenant {id}, with {}. If it is new, it belongs to key {owner}. If any subnet has it, it keeps its owners, whose \
             delegate that must be.",
            terms(name, quotas)
        ),
        Task::SetQuotas(SetQuotas {
            id,
            name,
            cells,
            storage_bytes,
            cell_calls_in_flight,
            calls_in_flight,
            assured_gas,
        }) => {
            let changes = [
                name.as_ref().map(|it| format!(" Its name becomes {it:?}.")),
                cells.map(|it| format!(" It may have {it} cells.")),
                storage_bytes.map(|it| format!(" It may store {it} bytes.")),
                calls_in_flight.map(|it| format!(" It may have {it} calls in flight.")),
                cell_calls_in_flight.map(|it| format!(" Each cell may have {it} calls in flight.")),
                assured_gas.map(|it| format!(" It gets {it} assured gas.")),
            ];
            let changes = String::from_iter(changes.into_iter().flatten());
            format!("Change tenant {id}, where it has been admitted.{changes} All else stays as it is.")
        }
        Task::LimitModules(LimitModules { id, modules }) => {
            format!("Let tenant {id} deploy {modules} modules.")
        }
        Task::Suspend(Suspend { id, grace_gas }) => {
            format!(
                "Suspend tenant {id}, so that it takes no calls. It has {grace_gas} gas to finish those under way."
            )
        }
        Task::Resume(id) => format!("End the suspension of tenant {id}."),
        Task::SetMemory(Memory { mib }) => {
            format!("Price the disk as if each node kept {mib} MiB of the state in memory.")
        }
        Task::SetWidth(Width { cores }) => {
            format!("Fill blocks as if each node ran cells on {cores} of its cores.")
        }
        Task::GiveUpOn(peer) => format!(
            "After a restore, open again without comparing with subnet {peer}. Keys that only it knows to be retired get their say back."
        ),
        Task::Deploy(wasm) => format!("Store module {}, of {} bytes.", Hash::of(wasm), wasm.len()),
        Task::Create(Create { number, name, module, args }) => {
            let name = name.as_ref().map_or("no name".into(), |name| format!("the name {name:?}"));
            format!("Create cell number {number} from module {module}, with {name} and {}.", arguments(args))
        }
        Task::UpgradeFrom(from, Upgrade { number, module, args }) => format!(
            "Replace the code of cell number {number}, if that is module {from}, by module {module}, with {}. \
             The new code can change all that the cell holds.",
            arguments(args)
        ),
        Task::UpgradeWithKept(from, upgrade, kept) => format!(
            "{} So can the conversions that it runs from modules {}.{}",
            self::task(&Task::UpgradeFrom(*from, upgrade.clone())),
            joined(&kept.modules),
            String::from_iter(
                kept.uncompared.iter().map(|it| format!(" {it:?} may differ from the new module's."))
            )
        ),
        Task::Delete(number) => format!("Delete cell number {number} and all that it holds, for good."),
        Task::DeleteCreatedAt(created_at, number) => if_created_at(*created_at, &Task::Delete(*number)),
        Task::UpgradeCreatedAt(created_at, from, upgrade, kept) if *kept == Default::default() => {
            if_created_at(*created_at, &Task::UpgradeFrom(*from, upgrade.clone()))
        }
        Task::UpgradeCreatedAt(created_at, from, upgrade, kept) => {
            if_created_at(*created_at, &Task::UpgradeWithKept(*from, upgrade.clone(), kept.clone()))
        }
        Task::Pause(Some(created_at), number, seconds) => {
            if_created_at(*created_at, &Task::Pause(None, *number, *seconds))
        }
        Task::Pause(None, number, 0) => format!("End the pause of cell number {number}."),
        Task::Pause(None, number, seconds) => {
            format!("Turn clients' calls to cell number {number} away for {seconds} s.")
        }
        Task::DeleteModule(module) => format!("Delete module {module}, if nothing uses it."),
        Task::SetFamily(SetFamily { name, family: None }) => {
            format!("Delete family {name:?}, where it has no members.")
        }
        Task::SetFamily(SetFamily { name, family: Some(Family { subnets, module, creators, earlier }) }) => {
            format!(
                "Let {} create and delete the members of family {name:?}, from module {module}, on subnets {}{}.",
                if creators.is_empty() { "no cell".into() } else { format!("cells {}", joined(creators)) },
                joined(subnets),
                String::from_iter(earlier.iter().rev().map(|list| format!(", before that {}", joined(list))))
            )
        }
        Task::SetPassPolicy(None) => "Let any key call the tenant's cells, without a pass.".into(),
        Task::SetPassPolicy(Some(PassPolicy { issuer, guest_calls_per_s, guest_nonce_bytes })) => format!(
            "Require passes signed by key {issuer}. Callers without one share {guest_calls_per_s} calls a second, and \
             {guest_nonce_bytes} bytes of nonces."
        ),
    }
}

fn if_created_at(time: Time, change: &Task) -> String {
    format!("{} That holds only for the cell that was created at {}.", task(change), moment(&time))
}

fn terms(name: &str, quotas: &Quotas) -> String {
    let Quotas { cells, storage_bytes, cell_calls_in_flight, calls_in_flight, assured_gas } = quotas;
    format!(
        "the name {name:?}, and quotas of {cells} cells, {storage_bytes} bytes of storage, {calls_in_flight} calls in flight \
         ({cell_calls_in_flight} for each cell) and {assured_gas} assured gas"
    )
}

fn arguments(bytes: &[u8]) -> String {
    if bytes.is_empty() {
        "no arguments".into()
    } else {
        format!("the arguments {} (in hex)", hex::encode(bytes))
    }
}
