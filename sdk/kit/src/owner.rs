//! What a tenant's owner and the operator do through the managers.

use borsh::{BorshDeserialize, BorshSerialize};
use tess_cell::{Call, CellId, Family, Raw};
use tess_crypto::Hash;
use tess_interface::{Plan, Schema};
use tess_protocol::introduction::{INTRODUCE, TenantStatus};
use tess_protocol::keys::CellSummary;
use tess_protocol::limits::MODULE_BYTES_MAX;
use tess_protocol::manager::{
    ADMIT, Admit, CREATE, Create, DELETE, DEPLOY, Kept, ModulePart, Quotas, RESUME, SET_FAMILY,
    SET_PASS_POLICY, SUSPEND, SetFamily, Suspend, Tenant, UPGRADE, UPGRADE_FROM, UPLOAD, Upgrade,
    UpgradeFrom,
};
use tess_protocol::pause::{PAUSE, Paused};
use tess_protocol::{
    IssuedPass, Pass, PassPolicy, PassSubject, Proof, SubnetId, TenantId, Time, catalog, encode, keys,
};
use tess_release::split_file;

use crate::{Failure, Module, Net, No, Outcome, Pending, User, address};

impl Net {
    /// Creates a cell of tenant 1 on subnet 0, with the lowest unused number. Several arguments for `init` make a tuple.
    #[track_caller]
    pub fn create(&mut self, module: &Module, args: &impl BorshSerialize) -> CellId {
        let mut cell = CellId { subnet: 0, tenant: 1, number: 1 };
        let keys_of = |cell| [catalog::CellEntry::key(address(cell)), catalog::retired_number(address(cell))];
        while keys_of(cell).iter().any(|key| self.subnet(0).state.get(key).is_some()) {
            cell.number += 1;
        }
        self.create_at(cell, module, args).expect("the cell was not created");
        cell
    }

    /// Creates a cell at any address, admitting its tenant if need be. A refusal is `init`'s.
    #[track_caller]
    pub fn create_at(
        &mut self,
        cell: CellId,
        module: &Module,
        args: &impl BorshSerialize,
    ) -> Outcome<(), Raw> {
        if self.subnet(cell.subnet).state.get(&keys::tenant(TenantId(cell.tenant))).is_none() {
            self.set_quotas(cell.tenant, Quotas::default());
        }
        let module = self.deploy(cell, module)?;
        let create = Create { number: cell.number, name: None, module, args: encode(args) };
        self.manage::<Raw>(cell, CREATE, &create).map(drop)
    }

    /// Moves a cell to another module. The old one stays if the new one would misread the cell, or a conversion refuses or fails.
    #[track_caller]
    pub fn upgrade(&mut self, cell: CellId, module: &Module, args: &impl BorshSerialize) -> Outcome<(), Raw> {
        let pending = self.begin_upgrade(cell, module, args)?;
        self.wait(pending).map(drop)
    }

    /// Deploys the module, and leaves the upgrade for the next block. Calls that you send meanwhile race with the copying of its maps.
    #[track_caller]
    pub fn begin_upgrade(
        &mut self,
        cell: CellId,
        module: &Module,
        args: &impl BorshSerialize,
    ) -> Outcome<Pending<Raw, Raw>, Raw> {
        let upgrade = Upgrade { number: cell.number, module: self.deploy(cell, module)?, args: encode(args) };
        let manager = CellId { number: 0, ..cell };
        let call = match self.deploy_kept(cell, module)? {
            Some((from, kept)) => {
                Call::new(manager, UPGRADE_FROM, &UpgradeFrom { from, reserved: [0; 2], upgrade, kept })
            }
            None => Call::new(manager, UPGRADE, &upgrade),
        };
        Ok(self.send(&User::owner(), call))
    }

    /// Deploys the kept modules that the cell needs, if any, and returns them after the module that it runs.
    fn deploy_kept(&mut self, cell: CellId, module: &Module) -> Outcome<Option<(Hash, Kept)>, Raw> {
        let (wasm, section) = split_file(&module.0).map_err(invalid)?;
        let state = &mut self.subnet(cell.subnet).state;
        let row = state.get(&keys::cell(address(cell)));
        let Some(CellSummary { module: from, .. }) =
            row.and_then(|mut row| CellSummary::deserialize(&mut row).ok())
        else {
            return Ok(None);
        };
        let old = Schema::of(&tess_execution::modules::read(state, TenantId(cell.tenant), &from));
        let new = Schema::of(wasm);
        // The manager will say why there is no plan.
        let Ok(plan) = Plan::new(&old, &from.to_string(), &new) else { return Ok(None) };
        let (kept, code) = section.for_upgrade(&plan.conversion_names()).map_err(invalid)?;
        code.iter().try_for_each(|wasm| self.deploy(cell, &Module::from_wasm(wasm)).map(drop))?;
        Ok((!code.is_empty()).then_some((from, kept)))
    }

    /// As `tess delete`.
    #[track_caller]
    pub fn delete(&mut self, cell: CellId) -> Outcome<(), Raw> {
        self.manage(cell, DELETE, &cell.number)
    }

    /// As `tess pause`. With 0 it ends the pause.
    #[track_caller]
    pub fn pause(&mut self, cell: CellId, seconds: u32) -> Outcome<(), Raw> {
        let paused = Paused { number: Some(cell.number), module: None };
        self.manage::<u64>(cell, PAUSE, &(paused, seconds)).map(drop)
    }

    /// As `tess family`: lets `creators` create and delete members. New names go to `subnets`, and earlier ones stay. The tenant is that of the creators.
    #[track_caller]
    pub fn set_family(
        &mut self,
        family: Family,
        module: &Module,
        subnets: &[u16],
        creators: &[CellId],
    ) -> Outcome<(), Raw> {
        let tenant = creators.first().expect("name at least one creator").tenant;
        for subnet in 0..self.subnets.len() as u16 {
            let manager = CellId { subnet, tenant, number: 0 };
            let row = self.subnet(subnet).state.get(&catalog::Family::key(TenantId(tenant), family.name()));
            let mut terms = catalog::Family {
                creators: creators.iter().copied().map(address).collect(),
                ..row.and_then(|row| tess_protocol::decode(row).ok()).unwrap_or_default()
            };
            terms.module = self.deploy(manager, module)?;
            terms.place_on(subnets.iter().copied().map(SubnetId).collect());
            self.manage::<()>(
                manager,
                SET_FAMILY,
                &SetFamily { name: family.name().into(), family: Some(terms) },
            )?;
        }
        Ok(())
    }

    /// On every subnet.
    pub fn set_quotas(&mut self, tenant: u16, quotas: Quotas) {
        let terms = Tenant { name: format!("tenant {tenant}"), owner: User::owner().0.public(), quotas };
        let admit = Admit { id: TenantId(tenant), tenant: terms };
        self.operate(0, ADMIT, &admit);
        for subnet in 1..self.subnets.len() as u16 {
            let (header, witness) = self.subnet(0).witness(&TenantStatus::keys(admit.id));
            let certificate =
                self.network.certify(header, &self.identities).expect("the kit has every share");
            self.operate(subnet, INTRODUCE, &(admit.id, Proof { certificate, witness: witness.into() }));
            self.operate(subnet, ADMIT, &admit);
        }
    }

    /// On one subnet. Once the grace is used up, the later steps of its chains wait there until it is resumed.
    pub fn suspend(&mut self, subnet: u16, tenant: u16, grace_gas: u64) {
        self.operate(subnet, SUSPEND, &Suspend { id: TenantId(tenant), grace_gas });
    }

    pub fn resume(&mut self, subnet: u16, tenant: u16) {
        self.operate(subnet, RESUME, &TenantId(tenant));
    }

    fn operate(&mut self, subnet: u16, method: &str, args: &impl BorshSerialize) {
        let operator = CellId { subnet, tenant: TenantId::OPERATOR.0, number: 0 };
        self.manage::<()>(operator, method, args).expect("the operator's call failed");
    }

    /// From now on the tenant takes calls only from its owner, and from the users that [`Net::issue_pass`] names.
    pub fn require_passes(&mut self, tenant: u16) {
        let policy =
            PassPolicy { issuer: User::owner().0.public(), guest_calls_per_s: 0, guest_nonce_bytes: 0 };
        for subnet in 0..self.subnets.len() as u16 {
            let manager = CellId { subnet, tenant, number: 0 };
            self.manage::<()>(manager, SET_PASS_POLICY, &Some(policy)).expect("the tenant has been admitted");
        }
    }

    /// The user's calls to the tenant carry a pass from now on.
    pub fn issue_pass(&mut self, tenant: u16, user: &User) {
        let (owner, tenant, client) = (User::owner().0, TenantId(tenant), user.0.public());
        let pass = Pass::issue(
            &owner,
            PassSubject { network: self.id, tenant, client },
            Time::default(),
            Time::NEVER,
        );
        self.passes.insert((tenant, client), IssuedPass { issuer: owner.public(), pass });
    }

    fn deploy(&mut self, cell: CellId, module: &Module) -> Outcome<Hash, Raw> {
        let (wasm, _) = split_file(&module.0).map_err(invalid)?;
        if wasm.len() <= MODULE_BYTES_MAX {
            return self.manage(cell, DEPLOY, &Raw(wasm.to_vec()));
        }
        ModulePart::all_of(wasm).try_for_each(|part| self.manage::<Raw>(cell, UPLOAD, &part).map(drop))?;
        Ok(Hash::of(wasm))
    }

    fn manage<R: BorshDeserialize>(
        &mut self,
        cell: CellId,
        method: &str,
        args: &impl BorshSerialize,
    ) -> Outcome<R, Raw> {
        self.call(&User::owner(), Call::new(CellId { number: 0, ..cell }, method, args))
    }
}

fn invalid(why: impl ToString) -> No<Raw> {
    No::Failed(Failure::Invalid(why.to_string()))
}
