//! Rule `family.one-home`. Cells that the owner has allowed create, find and delete the members of a family by name.
//!
//! A cell asks its own subnet's manager, which relays the request to the name's home. One manager thus decides all that
//! happens to a name, one request at a time, so racers get one cell.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use tess_protocol::catalog::{
    self, CREATORS_MAX, CellEntry, CellName, Created, FAMILY_SUBNETS_MAX, Family, Member,
};
use tess_protocol::keys::KeyRange;
use tess_protocol::manager::{CREATE_MEMBER, DELETE_MEMBER, DELETE_SELF, FIND_MEMBER, SetFamily};
use tess_protocol::{Caller, CellId, Failure, TenantId, decode, encode};
use tess_routing::bounds::{LOOKUP_GAS, WAY_BACK_STEPS_MAX};
use tess_routing::layout::{Rows, row_bytes};
use tess_routing::{Answer, Name, Request, Slot, WayBack, count_module_users};

use super::cells::{not_deployed, pay_for_name};
use super::deletion::next_member_number;
use super::{ARGUMENT_BYTE_GAS, check_name, invalid};
use crate::logs;
use crate::runner::Runner;
use crate::world::storage_is_full;

/// From one of the tenant's managers to another. Takes a [`MemberRequest`].
const RELAY: &str = "relay";
/// How many numbers that the owner has taken one request skips, before it ends as busy.
const NUMBERS_SKIPPED_MAX: usize = 1_024;

#[derive(BorshSerialize, BorshDeserialize)]
struct MemberRequest {
    from: CellId,
    member: Member,
    action: Action,
}

#[derive(BorshSerialize, BorshDeserialize)]
enum Action {
    Create { args: Vec<u8> },
    Find,
    Delete,
}

impl MemberRequest {
    fn parse(from: CellId, method: &str, args: &[u8]) -> Result<Self, Failure> {
        let new = |member, action| Self { from, member, action };
        let request = match method {
            CREATE_MEMBER => decode(args).map(|(member, args)| new(member, Action::Create { args })),
            FIND_MEMBER => decode(args).map(|member| new(member, Action::Find)),
            DELETE_MEMBER => decode(args).map(|member| new(member, Action::Delete)),
            RELAY if from.is_manager() => decode(args),
            _ => return Err(Failure::UnknownMethod),
        };
        // The tenant may have another owner on some subnet, whose manager must not speak for this one's cells.
        let request =
            request.ok().filter(|it| (it.from.subnet, it.from.tenant) == (from.subnet, from.tenant));
        let request = request.ok_or_else(|| invalid(format!("those are not the arguments of `{method}`")))?;
        check_name(&request.member.family).and(check_name(&request.member.name))?;
        Ok(request)
    }
}

impl Runner<'_> {
    /// Answers a call from one of the tenant's cells, now or once the name's home has.
    pub(super) fn serve_cell(
        &mut self,
        slot: Slot,
        from: CellId,
        method: &str,
        args: &[u8],
        way_back: WayBack,
    ) {
        let manager = self.traffic().id(slot);
        self.traffic().charge(manager.tenant, args.len() as u64 * ARGUMENT_BYTE_GAS);
        let answer = if method == DELETE_SELF {
            self.delete_member_itself(manager, from)
        } else {
            match MemberRequest::parse(from, method, args).and_then(|it| Ok((self.family_for(&it)?, it))) {
                Ok((family, request)) => match family.home_of(&request.member.name) {
                    home if home == manager.subnet => self.carry_out(manager, &family, request),
                    _ if from.is_manager() => Err(invalid("two subnets have other lists for the family")),
                    _ if way_back.is_full() => Err(Failure::OverQuota(format!(
                        "at most {WAY_BACK_STEPS_MAX} cells may wait for the answer to one call"
                    ))),
                    home => {
                        return self.relay(slot, CellId::manager(home, manager.tenant), &request, way_back);
                    }
                },
                Err(failure) => Err(failure),
            }
        };
        self.answer_cell(slot, from, manager, answer.unwrap_or_else(Answer::Failed), way_back);
    }

    /// A cell is told only the kind of a failure, so the reason goes in its log. `by` is the manager that gave the answer.
    pub(super) fn answer_cell(
        &mut self,
        slot: Slot,
        cell: CellId,
        by: CellId,
        answer: Answer,
        way_back: WayBack,
    ) {
        let traffic = self.traffic();
        if let Answer::Failed(failure) = &answer
            && *failure != Failure::UnknownMethod
            && let Some(asker) = traffic.open_cell(cell)
        {
            logs::report(traffic, asker, format_args!("a request to manager {by}"), failure);
        }
        traffic.answer(slot, way_back, answer);
    }

    /// A later step of the cell's chain (rule Q3), so it needs no room.
    fn relay(&mut self, slot: Slot, to: CellId, request: &MemberRequest, way_back: WayBack) {
        let (method, args, context) = (Name::from(RELAY).into(), encode(request), encode(&request.from));
        let request = Request { to, method, args, handler: Name::from(RELAY).into(), context };
        self.traffic().occupy(slot, to.subnet, &way_back);
        self.traffic().call(slot, request, way_back);
    }

    fn family_for(
        &mut self,
        MemberRequest { from, member, action }: &MemberRequest,
    ) -> Result<Family, Failure> {
        let (traffic, name) = (self.traffic(), &member.family);
        let family: Option<Family> = traffic.state.read(&Family::key(from.tenant, name));
        let family = family.ok_or_else(|| no_family(name))?;
        if !matches!(action, Action::Find) && !family.creators.contains(from) {
            return Err(invalid(format!("cell {from} is not among the creators of family {name:?}")));
        }
        Ok(family)
    }

    fn carry_out(
        &mut self,
        manager: CellId,
        family: &Family,
        request: MemberRequest,
    ) -> Result<Answer, Failure> {
        let MemberRequest { from, member, action } = request;
        let (traffic, key) = (self.traffic(), member.key(manager.tenant));
        pay_for_name(traffic, manager.tenant, &key);
        let found = traffic.state.read(&key).map(|number| CellId { number, ..manager });
        let height = traffic.height();
        let reply = match (action, found) {
            (Action::Find, _) => encode(&found),
            (Action::Delete, None) => encode(&false),
            (Action::Delete, Some(cell)) => self.delete(cell).map(|_| encode(&true))?,
            (Action::Create { .. }, Some(cell)) => encode(&Created { cell, is_new: false, height }),
            (Action::Create { args }, None) => {
                let cell = self.unused_member_number(manager)?;
                let entry = CellEntry { module: family.module, name: CellName::Member(member) };
                match self.create_cell(cell, entry, &args, Caller::Cell(from))? {
                    Answer::Replied(_) => {}
                    Answer::Failed(failure) => return Err(failure),
                    refusal @ Answer::Refused(_) => return Ok(refusal),
                }
                self.traffic().state.write(&catalog::next_member_number(cell.tenant), &(cell.number + 1));
                encode(&Created { cell, is_new: true, height })
            }
        };
        Ok(Answer::Replied(reply))
    }

    /// Rule `delete.numbers`. The owner may have chosen some of the numbers that the counter comes to.
    fn unused_member_number(&mut self, manager: CellId) -> Result<CellId, Failure> {
        let (traffic, tenant) = (self.traffic(), manager.tenant);
        for number in (next_member_number(traffic, tenant)..u32::MAX).take(NUMBERS_SKIPPED_MAX) {
            let cell = CellId { number, ..manager };
            traffic.charge(tenant, 2 * LOOKUP_GAS);
            if traffic.open_cell(cell).is_none()
                && traffic.state.get(&catalog::retired_number(cell)).is_none()
            {
                return Ok(cell);
            }
            traffic.state.write(&catalog::next_member_number(tenant), &(number + 1));
        }
        Err(match next_member_number(traffic, tenant) {
            u32::MAX => {
                Failure::OverQuota("the tenant has used all its members' numbers on this subnet".into())
            }
            _ => Failure::Busy,
        })
    }

    fn delete_member_itself(&mut self, manager: CellId, cell: CellId) -> Result<Answer, Failure> {
        if cell.subnet != manager.subnet {
            return Err(invalid("a cell is deleted by the manager of its own subnet"));
        }
        match self.traffic().state.read(&CellEntry::key(cell)) {
            Some(CellEntry { name: CellName::Member(_), .. }) => self.delete(cell),
            Some(_) => Err(invalid("only the member of a family may delete itself")),
            // It is draining, so it has been deleted already.
            None => Ok(Answer::Replied(Vec::new())),
        }
    }

    pub(super) fn set_family(&mut self, manager: CellId, set: SetFamily) -> Result<Answer, Failure> {
        let (SetFamily { name, family: new }, tenant) = (set, manager.tenant);
        check_name(&name)?;
        let key = Family::key(tenant, &name);
        let old: Option<Family> = self.traffic().state.read(&key);
        match &new {
            Some(new) => self.check_family(manager, &name, old.as_ref(), new)?,
            None => {
                old.as_ref().ok_or_else(|| no_family(&name))?;
                let members = KeyRange::under(Member::prefix(tenant, &name));
                if self.traffic().state.next(&members.start, &members.end).is_some() {
                    return Err(invalid(format!("family {name:?} has members. Delete them first")));
                }
            }
        }
        let traffic = self.traffic();
        let [before, after] = [&old, &new].map(|it| it.as_ref().map_or(0, |it| row_bytes(&key, &encode(it))));
        if after > before && !traffic.account(tenant).can_store(after - before) {
            return Err(storage_is_full());
        }
        for (family, change) in [(&old, -1), (&new, 1)] {
            if let Some(family) = family.as_ref().filter(|it| it.subnets.contains(&manager.subnet)) {
                count_module_users(&mut traffic.state, tenant, &family.module, change);
            }
        }
        match &new {
            Some(new) => _ = traffic.state.write(&key, new),
            None => traffic.state.delete(&key),
        }
        traffic.charge_row(tenant, after);
        let usage = traffic.usage_mut(tenant);
        usage.storage_bytes = (usage.storage_bytes + after).saturating_sub(before);
        Ok(Answer::Replied(Vec::new()))
    }

    fn check_family(
        &mut self,
        CellId { subnet: here, tenant, .. }: CellId,
        name: &str,
        old: Option<&Family>,
        new: &Family,
    ) -> Result<(), Failure> {
        let require = |holds: bool, why: String| if holds { Ok(()) } else { Err(invalid(why)) };
        let Family { subnets, module, creators } = new;
        require(!name.contains('/'), "a family's name cannot have a `/`".into())?;
        require(
            (1..=FAMILY_SUBNETS_MAX).contains(&subnets.len())
                && BTreeSet::from_iter(subnets).len() == subnets.len()
                && subnets.iter().all(|subnet| self.network.subnet(*subnet).is_some()),
            format!("name 1 to {FAMILY_SUBNETS_MAX} different subnets of this network"),
        )?;
        require(
            creators.len() <= CREATORS_MAX
                && creators.iter().all(|it| it.tenant == tenant && !it.is_manager()),
            format!("name at most {CREATORS_MAX} creators, each a cell of this tenant"),
        )?;
        require(
            old.is_none_or(|old| old.subnets == *subnets),
            format!("the subnets of family {name:?} cannot change, since a name would then have two homes"),
        )?;
        if !subnets.contains(&here) {
            return Ok(());
        }
        if self.traffic().state.get(&catalog::ModuleEntry::key(tenant, module)).is_none() {
            return Err(not_deployed(*module));
        }
        let in_use =
            old.filter(|old| old.module != *module && !old.creators.is_empty() && !creators.is_empty());
        require(
            in_use.is_none_or(|old| self.have_one_init(tenant, old, new)),
            "the new module's `init` takes other types than the creators send. \
             Set it with no creators, upgrade them, and then allow them again"
                .into(),
        )
    }

    fn have_one_init(&mut self, tenant: TenantId, old: &Family, new: &Family) -> bool {
        let [old, new] = [old.module, new.module].map(|module| self.schema(tenant, module));
        old.handlers.get("init").map(|it| &it.args) == new.handlers.get("init").map(|it| &it.args)
    }
}

fn no_family(name: &str) -> Failure {
    invalid(format!("the tenant has no family {name:?} on this subnet"))
}
