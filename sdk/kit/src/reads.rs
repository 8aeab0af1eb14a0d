//! A cell's store and log, as of the newest block.

use tess_cell::{CellId, Data, Family, Key, Map, Value};
use tess_protocol::TenantId;
use tess_protocol::catalog::{self, CellEntry, Member};
use tess_protocol::keys::{self, KeyRange, LogLine};
use tess_protocol::usage::Statement;

use crate::{Net, address};

impl Net {
    #[track_caller]
    pub fn get<T: Data>(&mut self, cell: CellId, value: &Value<T>) -> Option<T> {
        self.stored(cell, value.key())
    }

    #[track_caller]
    pub fn entry<K: Key, V: Data>(&mut self, cell: CellId, map: &Map<K, V>, key: &K) -> Option<V> {
        self.stored(cell, &map.key(key))
    }

    /// In order.
    pub fn entries<K: Key, V: Data>(&mut self, cell: CellId, map: &Map<K, V>) -> Vec<(K, V)> {
        let rows = self.rows(cell, keys::cell_data(address(cell), &map.prefix()));
        let entry = |(key, value): &(Vec<u8>, Vec<u8>)| K::read(&mut &key[..]).zip(tess_cell::decode(value));
        rows.iter().map(|row| entry(row).expect("an entry has another type")).collect()
    }

    /// The tenant's cells, on all subnets, without those that have been deleted.
    pub fn cells(&mut self, tenant: u16) -> Vec<CellId> {
        let mut cells = Vec::new();
        for subnet in 0..self.subnets.len() as u16 {
            let manager = CellId { subnet, tenant, number: 0 };
            let entries = self.rows(manager, CellEntry::prefix(TenantId(tenant)));
            cells
                .extend(entries.iter().map(|(key, _)| CellId { number: catalog::number_in(key), ..manager }));
        }
        cells
    }

    /// The member of the family that has this name.
    pub fn named(&mut self, tenant: u16, family: Family, name: &str) -> Option<CellId> {
        let key = Member { family: family.name().into(), name: name.into() }.key(TenantId(tenant));
        self.subnets.iter_mut().find_map(|subnet| {
            let number = tess_cell::decode(subnet.state.get(&key)?)?;
            Some(CellId { subnet: subnet.id.0, tenant, number })
        })
    }

    /// What `tess usage` shows of the tenant on one subnet.
    #[track_caller]
    pub fn usage(&mut self, subnet: u16, tenant: u16) -> Statement {
        let row = self.subnet(subnet).state.get(&Statement::key(TenantId(tenant)));
        row.and_then(|row| tess_protocol::decode(row).ok()).expect("the subnet has no such tenant")
    }

    /// The newest lines, oldest first.
    pub fn logs(&mut self, cell: CellId) -> Vec<String> {
        let rows = self.rows(cell, keys::cell_logs(address(cell)));
        rows.iter()
            .flat_map(|(_, line)| tess_protocol::decode::<LogLine>(line))
            .map(|line| line.text)
            .collect()
    }

    #[track_caller]
    fn stored<T: Data>(&mut self, cell: CellId, key: &[u8]) -> Option<T> {
        let bytes = self.subnet(cell.subnet).state.get(&keys::cell_data(address(cell), key))?;
        Some(tess_cell::decode(bytes).expect("the stored value has another type"))
    }

    /// With the prefix cut from their keys.
    fn rows(&mut self, cell: CellId, prefix: Vec<u8>) -> Vec<(Vec<u8>, Vec<u8>)> {
        let (range, mut rows) = (KeyRange::under(prefix), Vec::new());
        self.subnet(cell.subnet).state.scan(&range.start, &range.end, |key, value| {
            rows.push((key[range.start.len()..].to_vec(), value.to_vec()));
            true
        });
        rows
    }
}
