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
use tess_protocol::{Caller, CellId, Failure, TenantId, TypeDigest, decode, encode};
use tess_routing::bounds::{LOOKUP_GAS, RETURN_STACK_STEPS_MAX};
use tess_routing::layout::{self, Rows, row_bytes};
use tess_routing::{
    Answer, Body, CellHandle, Message, Name, Need, RELAY, Request, ReturnStack, TypedName, count_module_users,
};

use super::cells::{new_entry, not_deployed, pay_for_name};
use super::deletion::is_retired;
use super::methods::digest_of_init;
use super::{ARGUMENT_BYTE_GAS, check_name, invalid};
use crate::host_context::{charge_for_row, storage_is_full};
use crate::logs;
use crate::runner::{Runner, Task};
use crate::sandbox::Ending;
use crate::typing::Claim;

/// How many numbers a new member tries. While a tenant has used under half of them, one is free but for a chance of 2^-64.
const NUMBERS_TRIED_MAX: usize = 64;

/// The arguments of [`RELAY`].
#[derive(BorshSerialize, BorshDeserialize)]
struct MemberRequest {
    /// It must come first, since routing reads it to keep each cell's requests in order.
    from: CellId,
    member: Member,
    action: Action,
}

#[derive(BorshSerialize, BorshDeserialize)]
enum Action {
    Create {
        args: Vec<u8>,
    },
    Find,
    Delete,
    /// With the digest of the types for which the creator has written `args`.
    CreateTyped {
        args: Vec<u8>,
        types: [u8; 8],
    },
}

impl MemberRequest {
    fn parse(from: CellId, method: &str, args: &[u8], types: Option<TypeDigest>) -> Result<Self, Failure> {
        let new = |member, action| Self { from, member, action };
        let request = match method {
            CREATE_MEMBER => decode(args).map(|(member, args)| match types {
                Some(TypeDigest(types)) => new(member, Action::CreateTyped { args, types }),
                None => new(member, Action::Create { args }),
            }),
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
        handle: CellHandle,
        from: CellId,
        method: &TypedName,
        args: &[u8],
        mut return_stack: ReturnStack,
    ) {
        let manager = self.ctx().id(handle);
        self.ctx().charge(manager.tenant, args.len() as u64 * ARGUMENT_BYTE_GAS);
        let answer = if method.name == DELETE_SELF {
            self.delete_member_itself(manager, from)
        } else {
            match MemberRequest::parse(from, &method.name, args, method.args_type)
                .and_then(|it| Ok((self.family_for(&it)?, it)))
            {
                Ok((family, request)) => match family.home_of(&request.member.name) {
                    home if home == manager.subnet => {
                        let body = Body::Call { from, method: method.clone(), args: args.into() };
                        let (message, mut awaited) = (Message { to: manager, body, return_stack }, None);
                        let answer = self.carry_out(&message, &family, request, &mut awaited);
                        if let Some(need) = awaited {
                            return self.wait_for_room(handle, message, need);
                        }
                        return_stack = message.return_stack;
                        answer
                    }
                    _ if from.is_manager() => Err(invalid("two subnets have other lists for the family")),
                    _ if return_stack.is_full() => Err(Failure::OverQuota(format!(
                        "at most {RETURN_STACK_STEPS_MAX} cells may wait for the answer to one call"
                    ))),
                    home => {
                        return self.relay(
                            handle,
                            CellId::manager(home, manager.tenant),
                            &request,
                            return_stack,
                        );
                    }
                },
                Err(failure) => Err(failure),
            }
        };
        self.answer_cell(handle, from, manager, answer.unwrap_or_else(Answer::Failed), return_stack);
    }

    /// A cell is told only the kind of a failure, so the reason goes in its log. `by` is the manager that gave the answer.
    pub(super) fn answer_cell(
        &mut self,
        handle: CellHandle,
        cell: CellId,
        by: CellId,
        answer: Answer,
        return_stack: ReturnStack,
    ) {
        let ctx = self.ctx();
        if let Answer::Failed(failure) = &answer
            && *failure != Failure::UnknownMethod
            && let Some(asker) = ctx.open_cell(cell)
        {
            logs::report(ctx, asker, format_args!("a request to manager {by}"), failure);
        }
        ctx.answer(handle, return_stack, answer);
    }

    /// A later step of the cell's chain (rule `quota.later-step`), so it needs no room.
    fn relay(&mut self, handle: CellHandle, to: CellId, request: &MemberRequest, return_stack: ReturnStack) {
        let (method, args, context) = (Name::from(RELAY).into(), encode(request), encode(&request.from));
        let request = Request { to, method, args, handler: Name::from(RELAY).into(), context };
        self.ctx().occupy(handle, to.subnet, &return_stack);
        self.ctx().call(handle, request, return_stack);
    }

    fn family_for(
        &mut self,
        MemberRequest { from, member, action }: &MemberRequest,
    ) -> Result<Family, Failure> {
        let (ctx, name) = (self.ctx(), &member.family);
        let family: Option<Family> = ctx.state.read(&Family::key(from.tenant, name));
        let family = family.ok_or_else(|| no_family(name))?;
        if !matches!(action, Action::Find) && !family.creators.contains(from) {
            return Err(invalid(format!("cell {from} is not among the creators of family {name:?}")));
        }
        Ok(family)
    }

    /// Rule `waiting.cells`. If a member's `init` must wait for room, this changes nothing, and sets `awaited`.
    fn carry_out(
        &mut self,
        message: &Message,
        family: &Family,
        request: MemberRequest,
        awaited: &mut Option<Need>,
    ) -> Result<Answer, Failure> {
        let manager = message.to;
        let MemberRequest { from, member, action } = request;
        let (ctx, key) = (self.ctx(), member.key(manager.tenant));
        pay_for_name(ctx, manager.tenant, &key);
        let found = ctx.state.read(&key).map(|number| CellId { number, ..manager });
        let height = ctx.height();
        let claim = match action {
            Action::CreateTyped { types, .. } => {
                Claim::CellCall { args: TypeDigest(types), awaits_reply: false }
            }
            _ => Claim::Trusted,
        };
        let reply = match (action, found) {
            (Action::Find, _) => encode(&found),
            (Action::Delete, None) => encode(&false),
            (Action::Delete, Some(cell)) => self.delete(cell).map(|_| encode(&true))?,
            (Action::Create { .. } | Action::CreateTyped { .. }, Some(cell)) => {
                encode(&Created { cell, is_new: false, height })
            }
            (Action::Create { .. }, None) if self.has_other_init(manager, &member.family) => {
                return Err(invalid(format!(
                    "the request names no types, and the `init` of family {:?} has had others. Use `typed_init::create`",
                    member.family
                )));
            }
            (Action::Create { args } | Action::CreateTyped { args, .. }, None) => {
                let entry = new_entry(self.ctx(), manager.tenant, family.module, CellName::Member(member))?;
                let cell = self.unused_member_number(manager, &entry)?;
                let run_init = |runner: &mut Self, handle, task: Task| {
                    let ending = runner.invoke(handle, task);
                    runner.overdraw_if_short(handle, message, task, ending).unwrap_or_else(|need| {
                        *awaited = Some(need);
                        Ending::Failed(Failure::Busy)
                    })
                };
                match self.create_cell(cell, entry, &args, claim, Caller::Cell(from), run_init)? {
                    Answer::Replied(_) => {}
                    Answer::Failed(failure) => return Err(failure),
                    refusal @ Answer::Refused(_) => return Ok(refusal),
                }
                encode(&Created { cell, is_new: true, height })
            }
        };
        Ok(Answer::Replied(reply))
    }

    /// Rule `delete.numbers`. A member that is created again after a restore gets the same number, whichever other creations were lost.
    fn unused_member_number(&mut self, manager: CellId, entry: &CellEntry) -> Result<CellId, Failure> {
        let ctx = self.ctx();
        let cells = entry.name.member_numbers(entry.nth).map(|number| CellId { number, ..manager });
        let unused = cells.take(NUMBERS_TRIED_MAX).find(|cell| {
            ctx.charge(cell.tenant, 3 * LOOKUP_GAS);
            ctx.open_cell(*cell).is_none() && !is_retired(ctx, *cell)
        });
        unused.ok_or_else(|| {
            Failure::OverQuota("the tenant has used too many of its members' numbers on this subnet".into())
        })
    }

    fn delete_member_itself(&mut self, manager: CellId, cell: CellId) -> Result<Answer, Failure> {
        if cell.subnet != manager.subnet {
            return Err(invalid("a cell is deleted by the manager of its own subnet"));
        }
        match self.ctx().state.read(&CellEntry::key(cell)) {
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
        let old: Option<Family> = self.ctx().state.read(&key);
        match &new {
            Some(new) => self.check_family(manager, &name, old.as_ref(), new)?,
            None => {
                let members = KeyRange::under(Member::prefix(tenant, &name));
                if self.ctx().state.next(&members.start, &members.end).is_some() {
                    return Err(invalid(format!("family {name:?} has members. Delete them first")));
                }
            }
        }
        let init_key = layout::former_method(manager, &name);
        let first_init = self.ctx().state.read(&init_key);
        let next_init = match (&old, &new) {
            (_, None) => None,
            (Some(old), Some(new)) if old.module != new.module && new.subnets.contains(&manager.subnet) => {
                let [old, new] = [old.module, new.module].map(|module| self.schema(tenant, module));
                let first = first_init.or((!new.has_init_of(&old)).then(|| digest_of_init(&old).0));
                first.filter(|first| *first != digest_of_init(&new).0)
            }
            _ => first_init,
        };
        let ctx = self.ctx();
        let [before, after] = [(&old, first_init), (&new, next_init)].map(|(family, init)| {
            family.as_ref().map_or(0, |it| row_bytes(&key, &encode(it)))
                + init.map_or(0, |it| row_bytes(&init_key, &it))
        });
        if after > before && !ctx.account(tenant).can_store(after - before) {
            return Err(storage_is_full());
        }
        for (family, change) in [(&old, -1), (&new, 1)] {
            if let Some(family) = family.as_ref().filter(|it| it.subnets.contains(&manager.subnet)) {
                count_module_users(&mut ctx.state, tenant, &family.module, change);
            }
        }
        match &new {
            Some(new) => _ = ctx.state.write(&key, new),
            None => ctx.state.delete(&key),
        }
        match next_init {
            Some(first) => ctx.state.put(&init_key, &first),
            None => ctx.state.delete(&init_key),
        }
        ctx.charge_row(tenant, after);
        let usage = ctx.usage_mut(tenant);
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
                && subnets.iter().all(|subnet| self.ctx().router().destination(*subnet) == *subnet),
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
        if self.ctx().state.get(&catalog::ModuleEntry::key(tenant, module)).is_none() {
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

    /// Rule `types.untyped`. Whether the family's `init` has lost the types that it first had.
    fn has_other_init(&mut self, manager: CellId, family: &str) -> bool {
        let key = layout::former_method(manager, family);
        charge_for_row(self.ctx(), manager, &key, |state| state.get(&key).is_some())
    }

    fn have_one_init(&mut self, tenant: TenantId, old: &Family, new: &Family) -> bool {
        let [old, new] = [old.module, new.module].map(|module| self.schema(tenant, module));
        new.has_init_of(&old)
    }
}

fn no_family(name: &str) -> Failure {
    invalid(format!("the tenant has no family {name:?} on this subnet"))
}
