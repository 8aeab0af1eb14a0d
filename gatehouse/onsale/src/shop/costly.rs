//! The cell with which liars fill execution. It belongs to the shop's tenant, where it does the buyers most harm, but
//! is no part of Gatehouse, so the checker still accounts for every message of every section and wallet.

use anyhow::Result;
use futures_util::future::try_join_all;
use tess_cluster::{Fault, Lie, Scheduled};
use tess_protocol::manager::{Create, Quotas};

use super::Shop;

/// Uses about a million gas, on multiplications that each wait for the last.
const MODULE: &str = r#"(module (memory 1)
    (global (export "__heap_base") i32 (i32.const 1024))
    (func (export "call:burn") (result i64) (local $turns i64) (local $product i64)
        (loop
            (local.set $product (i64.mul (i64.add (local.get $product) (local.get $turns)) (local.get $product)))
            (br_if 0 (i64.ne (i64.const 70000) (local.tee $turns (i64.add (local.get $turns) (i64.const 1))))))
        (i64.store (i32.const 0) (local.get $product))
        (i64.const 1)))"#;

impl Shop {
    /// Creates the cell on every subnet, if any of `faults` will call it.
    pub(crate) fn add_costly_cells(&self, faults: &[Scheduled]) -> Result<()> {
        if !faults.iter().any(|scheduled| scheduled.fault == Fault::Lie { how: Lie::Fill }) {
            return Ok(());
        }
        self.change_quotas(Quotas { cells: self.quotas().cells + 1, ..self.quotas() })?;
        let module = wat::parse_str(MODULE)?;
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
