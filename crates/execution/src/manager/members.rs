//! **`family.one-home`.** Cells that the owner has allowed create, find and delete the members of a family by name.
//!
//! A cell asks its own subnet's manager, which relays the request to the name's home by the family's first list. A home that has
//! never had the name passes it on to its home by the next list, if it knows of one. Every request for a name thus takes one path,
//! and only that path's end creates, one request at a time. So racers get one cell, whichever subnets have heard of a new list.
//!
//! Each of a family's lists of subnets gives a name a *home*, by its hash. Requests are relayed as later
//! steps (`quota.later-step`). A home that has had the name answers, and each home checks the creator, so no
//! name has two cells.
//!
//! A request whose `init` lacks room waits or overdraws, like any cell's call. Only the same cell's later
//! requests to that manager wait behind it, whether or not they are relayed.

use borsh::{BorshDeserialize, BorshSerialize};
use tess_protocol::catalog::{self, CellEntry, CellName, Created, Family, Member};
use tess_protocol::manager::{CREATE_MEMBER, DELETE_MEMBER, DELETE_SELF, FIND_MEMBER};
use tess_protocol::restore::{Difference, Part};
use tess_protocol::{Caller, CellId, Failure, SubnetId, TypeDigest, decode, encode, or_default};
use tess_routing::bounds::{LOOKUP_GAS, RETURN_STACK_STEPS_MAX};
use tess_routing::layout::{self, Rows};
use tess_routing::{Answer, Body, CellHandle, Message, Name, Need, RELAY, Request, ReturnStack, TypedName};

use super::cells::{new_entry, pay_for_name};
use super::deletion::is_retired;
use super::families::no_family;
use super::restored::is_closed;
use super::{ARGUMENT_BYTE_GAS, check_name, invalid};
use crate::host_context::charge_for_row;
use crate::logs;
use crate::runner::{Runner, Task};
use crate::sandbox::Ending;
use crate::typing::Claim;

const RESTORE_SUSPECTED: &str = "a request for a member waits while the subnet may have been restored. \
                                 If it was, its operator must run `tess realign`";

/// The arguments of [`RELAY`].
#[derive(BorshSerialize, BorshDeserialize)]
struct MemberRequest {
    /// It must come first, since routing reads it to keep each cell's requests in order.
    from: CellId,
    member: Member,
    action: Action,
    /// By which of the family's lists the receiver is the name's home. Version 16 had only the first.
    #[borsh(deserialize_with = "or_default")]
    list: u8,
}

/// What a manager does with a request.
enum Route {
    /// With the member that has the name.
    Here(Option<CellId>),
    To(SubnetId),
    /// Rule `family.restored`.
    Wait,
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
        let new = |member, action| Self { from, member, action, list: 0 };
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
        let request = request
            .ok()
            .filter(|it| it.from.tenant == from.tenant && (it.from.subnet == from.subnet || it.list > 0));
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
            let routed =
                MemberRequest::parse(from, &method.name, args, method.args_type).and_then(|mut it| {
                    let family = self.family_for(&it)?;
                    Ok((self.route(from, &family, &mut it)?, family, it))
                });
            let message = |return_stack| {
                let body = Body::Call { from, method: method.clone(), args: args.into() };
                Message { to: manager, body, return_stack }
            };
            match routed {
                Ok((Route::Here(found), family, request)) => {
                    let (message, mut awaited) = (message(return_stack), None);
                    let answer = self.carry_out(&message, &family, request, found, &mut awaited);
                    if let Some(need) = awaited {
                        return self.wait_for_room(handle, &message, need);
                    }
                    return_stack = message.return_stack;
                    answer
                }
                Ok((Route::Wait, _, request)) => {
                    if let Some(asker) = self.ctx().open_cell(request.from) {
                        logs::warn(self.ctx(), asker, RESTORE_SUSPECTED.into());
                    }
                    self.ctx().take_back(handle);
                    return self.ctx().wait(&message(return_stack), None);
                }
                Ok((Route::To(_), ..)) if return_stack.is_full() => Err(Failure::OverQuota(format!(
                    "at most {RETURN_STACK_STEPS_MAX} cells may wait for the answer to one call"
                ))),
                Ok((Route::To(home), _, request)) => {
                    return self.relay(handle, CellId::manager(home, manager.tenant), &request, return_stack);
                }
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

    /// Advances the request's `list` to the one that picks the subnet to which it goes.
    fn route(
        &mut self,
        sender: CellId,
        family: &Family,
        request: &mut MemberRequest,
    ) -> Result<Route, Failure> {
        let (ctx, MemberRequest { member, list, action, .. }) = (self.ctx(), request);
        let (here, tenant) = (ctx.router().here(), sender.tenant);
        let part = Part::Family(tenant, member.family.clone());
        let difference = ctx.state.read(&part.key());
        if difference == Some(Difference::Names) {
            return Err(is_closed(&part));
        }
        // Rule `family.restored`.
        let is_in_doubt = ctx.suspects_restore() || difference.is_some();
        let in_doubt = || if difference.is_some() { Err(is_closed(&part)) } else { Ok(Route::Wait) };
        let homes = Vec::from_iter(family.homes_of(&member.name));
        if *list == 0 && homes[0] != here && !sender.is_manager() {
            return Ok(Route::To(homes[0]));
        }
        // The sender may know of a list that is still on its way here. A subnet of any list has the module.
        let is_home = if *list == 0 {
            homes[0] == here
        } else {
            family.lives_on(here) && family.lives_on(sender.subnet)
        };
        if !is_home {
            return Err(invalid("two subnets have other lists for the family. Its owner must set it again"));
        }
        let key = member.key(tenant);
        pay_for_name(ctx, tenant, &key);
        if let Some(number) = ctx.state.read(&key) {
            return match action {
                Action::Delete if is_in_doubt => in_doubt(),
                _ => Ok(Route::Here(Some(CellId { subnet: here, tenant, number }))),
            };
        }
        let next = (0..).zip(homes).skip(usize::from(*list) + 1).find(|(_, home)| *home != here);
        if next.is_none() && !is_in_doubt {
            return Ok(Route::Here(None));
        }
        // A name stays on its subnet for good, since a restore could bring its deleted cell back.
        let key = catalog::deleted_name(tenant, &CellName::Member(member.clone()).digest());
        pay_for_name(ctx, tenant, &key);
        match (ctx.state.get(&key).is_some(), next) {
            (true, _) if !is_in_doubt || matches!(action, Action::Find) => Ok(Route::Here(None)),
            (false, Some((next, home))) => {
                *list = next;
                Ok(Route::To(home))
            }
            _ => in_doubt(),
        }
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
        MemberRequest { from, member, action, .. }: &MemberRequest,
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
        found: Option<CellId>,
        awaited: &mut Option<Need>,
    ) -> Result<Answer, Failure> {
        let manager = message.to;
        let MemberRequest { from, member, action, .. } = request;
        let height = self.ctx().height();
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
                let first_home = family.homes_of(&member.name).next().filter(|it| *it != manager.subnet);
                let entry = new_entry(self.ctx(), manager.tenant, family.module, CellName::Member(member))?;
                let entry = CellEntry { first_home, ..entry };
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
        let mut cells = entry.name.numbers(entry.nth).map(|number| CellId { number, ..manager });
        let unused = cells.find(|cell| {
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

    /// Rule `types.untyped`. Whether the family's `init` has lost the types that it first had.
    fn has_other_init(&mut self, manager: CellId, family: &str) -> bool {
        let key = layout::former_method(manager, family);
        charge_for_row(self.ctx(), manager, &key, |state| state.get(&key).is_some())
    }
}
