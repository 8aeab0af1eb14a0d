//! The cell with which liars fill execution. It belongs to the shop's tenant, where it does the buyers most harm, but
//! is no part of Gatehouse, so the checker still accounts for every message of every section and wallet.

use anyhow::Result;
use futures_util::future::try_join_all;
use tess_cluster::{Fault, Lie, Scheduled};
use tess_protocol::manager::{Create, Quotas};

use super::Shop;

/// Uses about a million gas, on loads that each wait for the store before them. That takes about half a nanosecond for
/// each unit, where plain arithmetic takes a fifth.
fn module() -> String {
    let step =
        "(i32.store8 (i32.const 65) (local.get $a)) (local.set $a (i32.load (i32.const 63)))".repeat(8);
    format!(
        r#"(module (memory 1)
        (global (export "__heap_base") i32 (i32.const 1024))
        (func (export "call:burn") (result i64) (local $turns i32) (local $a i32)
            (loop {step}
                (br_if 0 (i32.ne (i32.const 10000) (local.tee $turns (i32.add (local.get $turns) (i32.const 1))))))
            (i64.const 1)))"#
    )
}

impl Shop {
    /// Creates the cell on every subnet, if any of `faults` will call it.
    pub(crate) fn add_costly_cells(&self, faults: &[Scheduled]) -> Result<()> {
        if !faults.iter().any(|scheduled| scheduled.fault == Fault::Lie { how: Lie::Fill }) {
            return Ok(());
        }
        // The liars have no passes, and their calls would do no harm if they were turned away.
        self.let_any_key_call()?;
        self.change_quotas(Quotas { cells: self.quotas().cells + 1, ..self.quotas() })?;
        let module = wat::parse_str(module())?;
        crate::runtime()?.block_on(async {
            let pool = self.patient_pool();
            let cells = self.network().subnet_ids().map(Lie::costly_cell).map(async |cell| {
                let manager = pool.manager(&self.owner, cell.subnet, cell.tenant);
                let module = manager.deploy(&module).await?;
                manager.create(&Create { number: cell.number, name: None, module, args: Vec::new() }).await?;
                // Routing goes by what a cell's messages have cost so far.
                pool.call(&self.owner, cell, "burn", &[]).await?;
                Ok(())
            });
            try_join_all(cells).await.map(drop)
        })
    }
}
