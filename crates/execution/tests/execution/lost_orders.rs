//! Rules `orders.same-cell` and `orders.same-tenant`: an order that a restore has lost changes nothing that took a freed number.

use tess_crypto::Hash;
use tess_protocol::directory::*;
use tess_protocol::manager::*;
use tess_protocol::*;

use crate::governors::{done, signed};
use crate::introductions::{GOVERNORS, admit, everywhere};
use crate::net::*;
use crate::restores::{Rows, backup, restore};

const CELL: CellId = CellId { subnet: SubnetId(0), tenant: SHOP, number: 1 };

fn creation() -> Create {
    Create { number: CELL.number, name: Some("trial".into()), module: Hash::of(&PROBE), args: Vec::new() }
}

/// A shop with two modules and no cell, its backup, and the second module.
fn shop() -> (Net, Rows, Hash) {
    let (mut net, second) = (Net::of(1), [&PROBE[..], &[0, 2, 1, b'x']].concat());
    assert!(net.grants_bytes(OWNER, manager(0, SHOP), DEPLOY, &second));
    let rows = backup(&mut net, 0);
    (net, rows, Hash::of(&second))
}

/// Every task that changes the cell.
fn changes(second: Hash, created_at: Option<Time>) -> [Task; 2] {
    let upgrade = Upgrade { number: CELL.number, module: second, args: Vec::new() };
    [
        Task::delete(CELL.number, created_at),
        Task::upgrade(Hash::of(&PROBE), upgrade, Kept::default(), created_at),
    ]
}

impl Net {
    /// Returns the order, and why it was not carried out.
    fn give(&mut self, tenant: TenantId, action: Action) -> (SignedOrder, Option<String>) {
        let order = signed(&self.next_order(tenant, action), &[OWNER]);
        let failure = self.give_again(&order);
        (order, failure)
    }

    fn give_again(&mut self, order: &SignedOrder) -> Option<String> {
        let tenant = order.order.tenant;
        assert!(self.grants(OWNER, manager(0, tenant), ORDER, order));
        self.record(0, tenant).unwrap().ownership.last_failure
    }

    fn is_untouched(&mut self) -> bool {
        let entry = self.values::<catalog::CellEntry>(0, catalog::CellEntry::key(CELL));
        entry.first().is_some_and(|it| it.module == Hash::of(&PROBE))
    }
}

/// Bug 4004. The new cell has the old one's number, name and module. Version 17's tasks name no time.
#[test]
fn a_lost_order_changes_no_cell_that_has_taken_its_cells_number() {
    for (change, is_of_version_17) in [(0, false), (1, false), (0, true), (1, true)] {
        let (mut net, rows, second) = shop();
        assert!(net.grants(OWNER, manager(0, SHOP), CREATE, &creation()));
        let created_at = net.values(0, catalog::creation_time(CELL)).pop().filter(|_| !is_of_version_17);
        let (lost, failure) = net.give(SHOP, everywhere(changes(second, created_at)[change].clone()));
        assert!(is_of_version_17 || (failure.is_none() && !net.is_untouched()));
        restore(&mut net, 0, &rows);
        net.wait(1);
        net.grants(OWNER, manager(0, GOVERNORS), END_RESTORE, &());
        assert!(!net.grants(OWNER, manager(0, SHOP), CREATE, &creation()), "rule `restore.numbers`");
        assert!(net.grants(OWNER, manager(0, SHOP), CREATE_AT, &(creation(), None::<u32>)));

        let failure = net.give_again(&lost);

        assert!(
            net.is_untouched() && failure.unwrap().contains("not the one that the order was proposed for")
        );
    }
}

/// Bug 4004.
#[test]
fn lost_orders_create_and_change_their_own_cell_again() {
    for change in 0..2 {
        let (mut net, rows, second) = shop();
        let tasks = [Task::Create(creation()), changes(second, None)[change].clone()];
        let lost = tasks.map(|task| net.give(SHOP, everywhere(task)).0);
        restore(&mut net, 0, &rows);
        net.wait(1);
        net.grants(OWNER, manager(0, GOVERNORS), END_RESTORE, &());

        assert_eq!(lost.map(|order| net.give_again(&order)), [None, None]);

        assert!(!net.is_untouched());
    }
}

/// Bug 4004.
#[test]
fn a_lost_order_changes_no_tenant_that_has_taken_its_tenants_number() {
    let (mut net, operator) = (Net::of(1), manager(0, GOVERNORS));
    let mut cut = SetQuotas::from(admit(RIVAL, ALICE));
    cut.cells = Some(1);
    let actions = [
        everywhere(Task::SetQuotas(cut)),
        everywhere(Task::LimitModules(LimitModules { id: RIVAL, modules: 1 })),
        everywhere(Task::Suspend(Suspend { id: RIVAL, grace_gas: 0 })),
        Action::Manage {
            only_on: None,
            tasks: vec![
                Task::Admit(admit(RIVAL, ALICE)),
                Task::LimitModules(LimitModules { id: RIVAL, modules: 2 }),
            ],
        },
        Action::Recover { tenant: RIVAL, owner: key(7).public() },
    ];
    let rows = backup(&mut net, 0);
    assert!(net.grants(OWNER, operator, ADMIT, &admit(RIVAL, ALICE)));
    let lost = actions.map(|action| net.give(GOVERNORS, action));
    assert!(lost.iter().all(|(_, failure)| replied(failure) == done()));
    restore(&mut net, 0, &rows);
    net.wait(1);
    net.grants(OWNER, operator, END_RESTORE, &());
    assert!(net.grants(OWNER, operator, ADMIT, &admit(RIVAL, BOB)));
    let before = net.record(0, RIVAL).unwrap();

    for (order, _) in lost {
        let why = net.give_again(&order).unwrap();
        assert!(why.contains("admitted after the order was proposed") || why.contains("owner"), "{why}");
    }

    assert_eq!(net.record(0, RIVAL).unwrap(), introduction::TenantRecord { governors_orders: 5, ..before });
}
