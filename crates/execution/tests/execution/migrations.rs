//! Rule `migration.copy`, beside groups, a twin and a suspension. The kit's tests have the rest.

use probe::Op::Burn;
use tess_crypto::Hash;
use tess_protocol::manager::{CREATE, Create, DEPLOY, RESUME, SUSPEND, Suspend, UPGRADE, Upgrade};
use tess_protocol::migration::Migration;
use tess_protocol::{CellId, TenantId, Verdict, encode, keys};

use crate::net::{ALICE, BOB, OWNER, SHOP, manager, replied};
use crate::waves::{cells_that_burn, of_width};

#[test]
fn a_migration_loses_no_write_on_a_wide_subnet_and_waits_out_a_suspension() {
    const ROWS: u64 = 20_000;
    let (mut net, own, operator) = (of_width(1, 8), manager(0, SHOP), manager(0, TenantId::OPERATOR));
    let [old, new] = ["v1", "v2"].map(|release| {
        let wasm = tess_build::build_cell(format!("../../testing/cells/orders-{release}")).unwrap();
        net.manage(own, DEPLOY, &wasm);
        Hash::of(&wasm)
    });
    let (cell, mut paid) = (CellId { number: 100, ..own }, vec![0u64; ROWS as usize]);
    net.manage(own, CREATE, &encode(&Create { number: 100, name: None, module: old, args: encode(&ROWS) }));
    net.wait(3);
    net.call(BOB, cell, "pay", &encode(&(0u64, 0u64)));
    let others = cells_that_burn(&mut net, SHOP, 40, 1_000_000);

    let upgrade =
        net.call(OWNER, own, UPGRADE, &encode(&Upgrade { number: 100, module: new, args: Vec::new() }));
    for block in 0..12u64 {
        others.iter().for_each(|other| _ = net.send(ALICE, *other, &[Burn(1_000_000)]));
        let calls = Vec::from_iter((0..20).map(|index| {
            let number = (block * 15 + index) * 7_919 % ROWS;
            paid[number as usize] += 1;
            (net.call(BOB, cell, "pay", &encode(&(number, 1u64))), paid[number as usize])
        }));
        net.block(0);
        assert!(calls.iter().all(|(call, pence)| net.verdict(*call) == replied(pence)), "block {block}");
        if block == 3 {
            net.manage(operator, SUSPEND, &encode(&Suspend { id: SHOP, grace_gas: 0 }));
            net.wait(100);
            assert_eq!(net.outcomes(upgrade).last().unwrap().verdict, Verdict::Accepted);
            net.manage(operator, RESUME, &encode(&SHOP));
        }
    }

    assert_eq!((net.verdict(upgrade), net.entries(0, Migration::prefix(SHOP))), (replied(&()), Vec::new()));
    let expected = (0..ROWS).map(|number| (paid[number as usize], (number % 365) as u16, [number; 8]));
    assert!(net.values::<(u64, u16, [u64; 8])>(0, keys::cell_store(cell).into()).into_iter().eq(expected));
}
