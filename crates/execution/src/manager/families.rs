//! The owner's changes to a family, and what a restored subnet learns of those that it has lost.
//!
//! **`family.lists`.** A subnet's copy of a family only gains lists, up to 8, and needs no storage for that.
//! A family with several is never deleted, since its members' payments have the first home in their keys.
//!
//! **`family.restored`.** A restore can lose a list, or the removal of a creator. So while one is suspected, a request
//! waits if it would create or delete a member, or report that a name has never had one. `learn_family`
//! brings the peers' lists. If the copies still differ, the family is closed (`restore.closed`), and such
//! requests fail. Its owner may then give it other lists here, as long as it has no member here.

use std::collections::BTreeSet;

use tess_crypto::Hash;
use tess_protocol::catalog::{self, CREATORS_MAX, FAMILY_LISTS_MAX, FAMILY_SUBNETS_MAX, Family, Member};
use tess_protocol::keys::KeyRange;
use tess_protocol::manager::SetFamily;
use tess_protocol::restore::Part;
use tess_protocol::{CellId, Failure, Proof, TenantId, decode, encode};
use tess_routing::layout::{self, Rows, row_bytes};
use tess_routing::{Answer, count_module_users};

use super::cells::not_deployed;
use super::methods::digest_of_init;
use super::restored::require_open;
use super::{check_name, invalid};
use crate::host_context::storage_is_full;
use crate::runner::Runner;

impl Runner<'_> {
    pub(super) fn set_family(&mut self, manager: CellId, set: SetFamily) -> Result<Answer, Failure> {
        let (SetFamily { name, family: mut new }, tenant) = (set, manager.tenant);
        check_name(&name)?;
        let key = Family::key(tenant, &name);
        let old: Option<Family> = self.ctx().state.read(&key);
        let members = KeyRange::under(Member::prefix(tenant, &name));
        let has_members = self.ctx().state.next(&members.start, &members.end).is_some();
        // A change that was drafted before a later list was added leaves the lists alone.
        if let (Some(old), Some(new)) = (&old, &mut new)
            && old.continues(new)
        {
            (new.subnets, new.earlier) = (old.subnets.clone(), old.earlier.clone());
        }
        match &new {
            Some(new) => {
                // Rule `family.restored`. The family may have been deleted since the backup, and set up anew.
                let is_void =
                    !has_members && require_open(self.ctx(), &Part::Family(tenant, name.clone())).is_err();
                let kept = old.as_ref().filter(|old| !is_void || new.continues(old));
                self.check_family(manager, &name, kept, new)?
            }
            // Rule `family.lists`. An import that is being abandoned has made no cell.
            None if old.as_ref().is_some_and(|it| !it.earlier.is_empty())
                && !self.ctx().account(tenant).is_importing =>
            {
                return Err(invalid(Family::why_kept(&name)));
            }
            None if has_members => {
                return Err(invalid(format!("family {name:?} has members. Delete them first")));
            }
            None => {}
        }
        let init_key = layout::former_method(manager, &name);
        let first_init = self.ctx().state.read(&init_key);
        let next_init = match (&old, &new) {
            (_, None) => None,
            (Some(old), Some(new)) if old.module != new.module && new.lives_on(manager.subnet) => {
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
        // A further list is how a full subnet is relieved, so it needs no room. All of a family's come to about 4 KiB at most.
        let lists_bytes = |it: &Family| it.lists().map(|list| encode(list).len() as u64).sum::<u64>();
        let unchecked = match (&old, &new) {
            (Some(old), Some(new)) if new.earlier != old.earlier && new.continues(old) => {
                lists_bytes(new) - lists_bytes(old) + size_of::<u32>() as u64
            }
            _ => 0,
        };
        if after > before + unchecked && !ctx.account(tenant).can_store(after - before) {
            return Err(storage_is_full());
        }
        for (family, change) in [(&old, -1), (&new, 1)] {
            if let Some(family) = family.as_ref().filter(|it| it.lives_on(manager.subnet)) {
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

    pub(super) fn family_with_module(
        &mut self,
        tenant: TenantId,
        (name, module): (String, Hash),
    ) -> Result<SetFamily, Failure> {
        check_name(&name)?;
        let old: Family =
            self.ctx().state.read(&Family::key(tenant, &name)).ok_or_else(|| no_family(&name))?;
        Ok(SetFamily { name, family: Some(Family { module, ..old }) })
    }

    /// Rule `family.restored`. A subnet that is in none of its own copy's lists creates no member, so it needs no later one.
    pub(super) fn learn_family(&mut self, (key, proof): (Vec<u8>, Proof)) -> Result<Answer, Failure> {
        let theirs =
            self.check_proof(&proof)?.get(&key).ok().flatten().and_then(|row| decode::<Family>(row).ok());
        let ((tenant, name), theirs) =
            Family::parse_key(&key).zip(theirs).ok_or_else(|| invalid("that is no proof of a family"))?;
        let here = self.ctx().router().here();
        match self.ctx().state.read::<Family>(&key) {
            Some(ours) if ours.lives_on(here) && theirs.continues(&ours) => {
                let family = Some(Family { subnets: theirs.subnets, earlier: theirs.earlier, ..ours });
                self.set_family(CellId::manager(here, tenant), SetFamily { name: name.into(), family })
            }
            _ => Ok(Answer::Replied(Vec::new())),
        }
    }

    fn check_family(
        &mut self,
        CellId { subnet: here, tenant, .. }: CellId,
        name: &str,
        old: Option<&Family>,
        new: &Family,
    ) -> Result<(), Failure> {
        let require = |holds: bool, why: String| if holds { Ok(()) } else { Err(invalid(why)) };
        let Family { module, creators, earlier, .. } = new;
        require(!name.contains('/'), "a family's name cannot have a `/`".into())?;
        require(
            earlier.len() < FAMILY_LISTS_MAX,
            format!("a family may have {FAMILY_LISTS_MAX} lists of subnets in its life"),
        )?;
        for subnets in new.lists() {
            require(
                (1..=FAMILY_SUBNETS_MAX).contains(&subnets.len())
                    && BTreeSet::from_iter(subnets).len() == subnets.len()
                    && subnets.iter().all(|subnet| self.ctx().router().destination(*subnet) == *subnet),
                format!("name 1 to {FAMILY_SUBNETS_MAX} different subnets of this network"),
            )?;
        }
        require(
            creators.len() <= CREATORS_MAX
                && creators.iter().all(|it| it.tenant == tenant && !it.is_manager()),
            format!("name at most {CREATORS_MAX} creators, each a cell of this tenant"),
        )?;
        require(
            old.is_none_or(|old| new.continues(old)),
            format!(
                "the lists of family {name:?} cannot change, or a name could get two cells. Add a further list"
            ),
        )?;
        if !new.lives_on(here) {
            return Ok(());
        }
        if self.ctx().state.get(&catalog::ModuleEntry::key(tenant, module)).is_none() {
            return Err(not_deployed(*module));
        }
        let in_use = old.filter(|old| {
            old.lives_on(here) && old.module != *module && !old.creators.is_empty() && !creators.is_empty()
        });
        require(
            in_use.is_none_or(|old| self.have_one_init(tenant, old, new)),
            "the new module's `init` takes other types than the creators send. \
             Set it with no creators, upgrade them, and then allow them again"
                .into(),
        )
    }

    fn have_one_init(&mut self, tenant: TenantId, old: &Family, new: &Family) -> bool {
        let [old, new] = [old.module, new.module].map(|module| self.schema(tenant, module));
        new.has_init_of(&old)
    }
}

pub(super) fn no_family(name: &str) -> Failure {
    invalid(format!("the tenant has no family {name:?} on this subnet"))
}
