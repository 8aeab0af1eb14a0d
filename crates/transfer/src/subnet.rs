//! Reads all that a tenant has on one subnet.

use std::cell::RefCell;
use std::collections::BTreeMap;

use anyhow::{Result, bail};
use bytes::Bytes;
use tess_client::Scan;
use tess_crypto::Hash;
use tess_execution::export as rows;
use tess_protocol::api::ReadAt;
use tess_protocol::catalog::{self, CellEntry, Family};
use tess_protocol::import::{Lineage, LineageRow, Part};
use tess_protocol::keys::{self, KeyRange};
use tess_protocol::limits::MODULE_BYTES_MAX;
use tess_protocol::migration::Migration;
use tess_protocol::{Ancestry, CellId, LastIncarnations, Malformed, SubnetId, decode};
use tess_session::Session;

use crate::export_file::{Contents, Span, Writer};

/// Rows are gathered from many pages, so that they fill whole frames.
const UNWRITTEN_BYTES_MAX: usize = 1 << 20;

pub(crate) struct SubnetReader<'a> {
    pub(crate) session: &'a Session,
    pub(crate) subnet: SubnetId,
    pub(crate) at: ReadAt,
    /// Without one, the parts are only counted and hashed.
    pub(crate) writer: Option<&'a RefCell<Writer>>,
    /// By cell number, the highest `seq` to report.
    pub(crate) seqs_max: BTreeMap<u32, u64>,
}

impl SubnetReader<'_> {
    /// Also returns whether every cell was idle, but for deferred timers, which are among the parts.
    pub(crate) async fn run(&self) -> Result<(Contents, bool)> {
        let (subnet, tenant) = (self.subnet, self.session.tenant);
        let manager = CellId::manager(subnet, tenant);
        let [timers, former] = rows::ranges(manager);
        let retired = [0, u32::MAX].map(|number| catalog::retired_number(CellId { number, ..manager }));
        let (migrations, entries, families, retired, next_member, policy, timers, former) = tokio::try_join!(
            self.table(KeyRange::under(Migration::prefix(tenant))),
            self.table(KeyRange::under(CellEntry::prefix(tenant))),
            self.table(KeyRange::under(Family::key(tenant, ""))),
            self.table(KeyRange::new(retired[0].clone(), KeyRange::only(&*retired[1]).end)),
            self.table(KeyRange::only(catalog::next_member_number(tenant))),
            self.table(KeyRange::only(keys::pass_policy(tenant))),
            self.table(timers),
            self.table(former),
        )?;
        let (deleted_names, lineage, ancestry, held, waiting) = tokio::try_join!(
            self.table(KeyRange::under(catalog::deleted_names(tenant))),
            self.table(KeyRange::only(Lineage::key(tenant))),
            self.table(keys::ancestry()),
            self.table(rows::held_messages(tenant)),
            self.table(rows::waiting_calls()),
        )?;
        let leftovers = migrations.iter().map(|(key, row)| match (catalog::number_in(key), decode(row)?) {
            (number, Migration::Freeing { prefixes }) => Ok((number, prefixes)),
            (number, _) => bail!(
                "cell {} is being upgraded. Try again when that has ended",
                CellId { number, ..manager }
            ),
        });
        let leftovers = leftovers.collect::<Result<_>>()?;
        let entries = entries.iter().map(|(key, row)| Ok((catalog::number_in(key), decode(row)?)));
        let entries: BTreeMap<u32, CellEntry> = entries.collect::<Result<_>>()?;
        let lineage = lineage.values().next().map(|row| decode::<LineageRow>(row)).transpose()?;
        let lineage = lineage.and_then(|row| row.lineage).unwrap_or_default();
        let ancestry = Ancestry::read::<Malformed>(|key| Ok(ancestry.get(key).map(|row| row.to_vec())))?;
        let (incarnations, gaps) = (LastIncarnations::of(&ancestry), ancestry.gaps);

        let mut contents = Contents {
            subnet,
            cells: entries.len() as u32,
            lineage,
            gaps,
            incarnations,
            ..Contents::default()
        };
        let (modules, (mut parts, mut is_idle)) =
            tokio::try_join!(self.modules(), self.stores(&mut contents, &entries, &leftovers))?;
        contents.modules = modules;
        for row in waiting.values() {
            is_idle &= rows::waiting_callee(row)?.tenant != tenant;
        }
        let deferred = held.iter().filter_map(|(key, row)| rows::deferred_timer(key, row).transpose());
        let mut deferred: Vec<_> = deferred.collect::<Result<_, _>>()?;
        is_idle &= deferred.len() == held.len();
        deferred.sort_by_key(|(ticket, _)| *ticket);
        parts.extend(deferred.into_iter().map(|(_, timer)| timer));
        parts.extend(retired.keys().map(|key| Part::RetiredNumber(catalog::number_in(key))));
        let name_of = |key: &[u8]| String::from_utf8_lossy(&key[Family::key(tenant, "").len()..]).into();
        let others = (former.iter().map(|(key, row)| rows::former_method(manager, key, row)))
            .chain(next_member.values().map(|row| decode(row).map(Part::NextMemberNumber)))
            .chain(deleted_names.iter().map(|(key, row)| {
                Ok(Part::DeletedName(decode(&key[catalog::deleted_names(tenant).len()..])?, decode(row)?))
            }))
            .chain(families.iter().map(|(key, row)| Ok(Part::Family(name_of(key), decode(row)?))))
            .chain(timers.values().map(|row| rows::timer(row)))
            .chain([policy.values().next().map(|row| decode(row)).transpose().map(Part::End)]);
        parts.extend(others.collect::<Result<Vec<_>, _>>()?);
        // A deleted cell's rows may not all have been freed yet.
        parts.retain(|it| !matches!(it, Part::Timer { number, .. } | Part::FormerMethod { number, .. } if *number != 0 && !entries.contains_key(number)));
        for part in &parts {
            if let Part::Family(name, family) = part
                && family.lives_on(subnet)
            {
                contents.earlier_lists.insert(name.clone(), family.earlier.len());
            }
        }
        parts.sort_by_key(Part::phase);
        self.add(&mut contents, &parts)?;
        Ok((contents, is_idle))
    }

    async fn modules(&self) -> Result<Vec<Span>> {
        let Some(writer) = self.writer else { return Ok(Vec::new()) };
        let all = keys::modules_of(self.session.tenant);
        let (key_bytes, mut scan) = (all.len() + size_of::<Hash>(), self.scan(KeyRange::under(all)));
        // A large module's rows come in no order, so they are joined at the end.
        let (mut spans, mut rows) = (Vec::new(), BTreeMap::new());
        while let Some(page) = scan.next(|_| None).await? {
            for (key, row) in page.entries {
                match key.len() == key_bytes && row.len() < MODULE_BYTES_MAX {
                    true => spans.push(writer.borrow_mut().append(&row)?),
                    false => _ = rows.insert(key, row),
                }
            }
        }
        for rows in Vec::from_iter(rows).chunk_by(|(a, _), (b, _)| a[..key_bytes] == b[..key_bytes]) {
            let wasm = Vec::from_iter(rows.iter().map(|(_, row)| &row[..])).concat();
            spans.push(writer.borrow_mut().append(&wasm)?);
        }
        Ok(spans)
    }

    /// Writes the cells' stores as they come, and returns the cells themselves, and whether all their rows are idle.
    /// `leftovers` are the prefixes that migrations are freeing.
    async fn stores(
        &self,
        contents: &mut Contents,
        entries: &BTreeMap<u32, CellEntry>,
        leftovers: &BTreeMap<u32, Vec<String>>,
    ) -> Result<(Vec<Part>, bool)> {
        let manager = CellId::manager(self.subnet, self.session.tenant);
        let cell_of = |key: &[u8]| CellId { number: keys::parse_cell_number(key).unwrap_or(0), ..manager };
        // Logs follow each store and its nonces, and can be larger.
        let skip = |key: &[u8]| {
            let (cell, row) = (cell_of(key), keys::cell(cell_of(key)));
            (key >= &keys::cell_logs(cell)[..]).then(|| KeyRange::under(row[..row.len() - 1].into()).end)
        };
        let (mut scan, mut cells) =
            (self.scan(KeyRange::under(keys::cells_of(manager.tenant))), BTreeMap::new());
        let (mut parts, mut unwritten, mut are_idle) = (Vec::new(), 0, true);
        while let Some(page) = scan.next(skip).await? {
            for (key, value) in &page.entries {
                let cell @ CellId { number, .. } = cell_of(key);
                let entry = entries.get(&number);
                if let Some(key) = entry.and(key.strip_prefix(&keys::cell_store(cell))) {
                    let is_left_over = leftovers
                        .get(&number)
                        .is_some_and(|all| all.iter().any(|it| key.starts_with(it.as_bytes())));
                    parts.extend((!is_left_over).then(|| Part::Row {
                        number,
                        key: key.into(),
                        value: value.to_vec(),
                    }));
                } else if let Some(client) = entry.and(key.strip_prefix(&keys::cell_nonces(cell))) {
                    parts.push(Part::Nonce { number, client: decode(client)?, next: decode(value)? });
                } else if key[..] == keys::cell(cell) {
                    let (mut part, is_idle) = rows::cell(number, entry.cloned(), value)?;
                    if let (Some(Part::Cell { seq, .. }), Some(max)) = (&mut part, self.seqs_max.get(&number))
                    {
                        *seq = (*seq).min(*max);
                    }
                    let guests = rows::guest_nonces(value)?;
                    if let Some(part) = part {
                        let count = guests.count();
                        cells.insert(
                            number,
                            (part, (count > 0).then_some(Part::GuestNonces { number, count })),
                        );
                        contents.storage_bytes += guests.uncounted_bytes();
                    }
                    are_idle &= is_idle;
                }
            }
            unwritten += page.bytes();
            if unwritten >= UNWRITTEN_BYTES_MAX {
                self.add(contents, &std::mem::take(&mut parts))?;
                unwritten = 0;
            }
        }
        self.add(contents, &parts)?;
        Ok((
            cells.into_values().flat_map(|(cell, guests)| [cell].into_iter().chain(guests)).collect(),
            are_idle,
        ))
    }

    fn add(&self, contents: &mut Contents, parts: &[Part]) -> Result<()> {
        contents.add(parts, self.writer.map(RefCell::borrow_mut).as_deref_mut())
    }

    fn scan(&self, range: KeyRange) -> Scan {
        self.session.pool.scan_at(self.subnet, self.at, range)
    }

    async fn table(&self, range: KeyRange) -> Result<BTreeMap<Bytes, Bytes>> {
        let (mut scan, mut rows) = (self.scan(range), BTreeMap::new());
        while let Some(page) = scan.next(|_| None).await? {
            rows.extend(page.entries);
        }
        Ok(rows)
    }
}
