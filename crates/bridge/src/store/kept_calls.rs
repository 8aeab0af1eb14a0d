//! The signed calls that have taken effect. Each is kept for as long as answers are, or until it is shown to have made no ids.

use anyhow::Result;
use borsh::{BorshDeserialize, BorshSerialize};
use redb::{ReadableDatabase, ReadableTable, TableDefinition, WriteTransaction};
use tess_protocol::{BlockMark, CellId, Nonce, SignedCall, decode, encode};

use super::{
    ANSWER_LIFETIME, BY_AGE, EXTRA_EXPIRIES_MAX, IdempotencyKey, OPEN, OpenCall, Store, begin, from_row,
    to_row,
};
use crate::identity::Identity;

/// Each [`KeptCall`], by its cell and its nonce.
const KEPT: TableDefinition<(&[u8], u64), &[u8]> = TableDefinition::new("kept");
/// Their keys, after the store's time at which each replied.
const KEPT_BY_AGE: TableDefinition<(u64, &[u8], u64), ()> = TableDefinition::new("kept_by_age");

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct KeptCall {
    pub(crate) call: SignedCall,
    pub(crate) key: Option<IdempotencyKey>,
    /// The cell that ran it, unless that could not be read.
    pub(crate) identity: Option<Identity>,
    replied_s: u64,
}

impl Store {
    pub(crate) fn cells_with_kept_calls(&self) -> Result<Vec<CellId>> {
        let (table, mut cells, mut last) =
            (self.database.begin_read()?.open_table(KEPT)?, Vec::new(), Vec::new());
        while let Some((key, _)) = table.range((&last[..], u64::MAX)..)?.next().transpose()? {
            last = key.value().0.to_vec();
            cells.push(decode(&last)?);
        }
        Ok(cells)
    }

    /// In order, those of one cell from this nonce on.
    pub(crate) fn kept_calls(
        &self,
        cell: CellId,
        Nonce(from): Nonce,
    ) -> Result<impl DoubleEndedIterator<Item = Result<KeptCall>> + use<>> {
        let (table, cell) = (self.database.begin_read()?.open_table(KEPT)?, encode(&cell));
        let rows = table.range_owned((&cell[..], from)..(&cell[..], u64::MAX))?;
        Ok(rows.map(move |row| from_row(&cell, row?.1.value())))
    }

    /// A store that cannot say may have it.
    pub(crate) fn may_keep(&self, call: &SignedCall) -> bool {
        let first = self.kept_calls(call.cell(), call.nonce()).and_then(|mut it| it.next().transpose());
        first.map_or(true, |it| it.is_some_and(|kept| kept.call == *call))
    }

    pub(crate) fn discard(&self, kept: &[KeptCall]) -> Result<()> {
        let transaction = begin(&self.database)?;
        remove(&transaction, kept.iter().map(|it| &it.call))?;
        Ok(transaction.commit()?)
    }

    /// Makes these calls open again, together with the fillers for the nonces between them, all for the cell that is
    /// `identity` at `block`. They stay kept, since the replicas may turn them away.
    pub(crate) fn reopen(
        &self,
        kept: Vec<KeptCall>,
        fillers: Vec<SignedCall>,
        identity: Option<&Identity>,
        block: BlockMark,
    ) -> Result<()> {
        let transaction = begin(&self.database)?;
        for it in &kept {
            // The new answer has a lifetime of its own.
            if let Some(key) = &it.key {
                transaction.open_table(BY_AGE)?.remove((it.replied_s, &*key.text))?;
            }
        }
        let mut calls = transaction.open_table(OPEN)?;
        for (call, key) in
            kept.into_iter().map(|it| (it.call, it.key)).chain(fillers.into_iter().map(|it| (it, None)))
        {
            let id = call.id().0.0;
            let open = OpenCall {
                identity: identity.cloned(),
                signed_after: Some(block),
                ..OpenCall::new(call, key)
            };
            calls.insert(id, &to_row(&id, &open)[..])?;
        }
        drop(calls);
        Ok(transaction.commit()?)
    }
}

pub(super) fn create_tables(transaction: &WriteTransaction) -> Result<()> {
    transaction.open_table(KEPT)?;
    transaction.open_table(KEPT_BY_AGE)?;
    Ok(())
}

/// It also forgets some that are past their lifetime.
pub(super) fn keep<'a>(
    transaction: &WriteTransaction,
    calls: impl Iterator<Item = &'a OpenCall>,
    now_s: u64,
) -> Result<()> {
    let (mut kept, mut by_age) = (transaction.open_table(KEPT)?, transaction.open_table(KEPT_BY_AGE)?);
    let mut expiries_max = EXTRA_EXPIRIES_MAX;
    for OpenCall { call, key, identity, .. } in calls {
        let (cell, Nonce(nonce)) = (encode(&call.cell()), call.nonce());
        let row = to_row(
            &cell,
            &KeptCall { call: call.clone(), key: key.clone(), identity: identity.clone(), replied_s: now_s },
        );
        // A call that is sent again has a new lifetime. A damaged row is only being replaced, and must not stop the store.
        if let Some(earlier) = kept.insert((&cell[..], nonce), &row[..])?
            && let Ok(earlier) = from_row::<KeptCall>(&cell, earlier.value())
        {
            by_age.remove((earlier.replied_s, &cell[..], nonce))?;
        }
        by_age.insert((now_s, &cell[..], nonce), ())?;
        expiries_max += 1;
    }
    for _ in 0..expiries_max {
        if by_age.first()?.is_none_or(|(row, _)| row.value().0 + ANSWER_LIFETIME.as_secs() >= now_s) {
            break;
        }
        if let Some((row, _)) = by_age.pop_first()? {
            let (_, cell, nonce) = row.value();
            kept.remove((cell, nonce))?;
        }
    }
    Ok(())
}

pub(super) fn remove<'a>(
    transaction: &WriteTransaction,
    calls: impl Iterator<Item = &'a SignedCall>,
) -> Result<()> {
    let (mut kept, mut by_age) = (transaction.open_table(KEPT)?, transaction.open_table(KEPT_BY_AGE)?);
    for call in calls {
        let (cell, Nonce(nonce)) = (encode(&call.cell()), call.nonce());
        if let Some(row) = kept.remove((&cell[..], nonce))?
            && let Ok(KeptCall { replied_s, .. }) = from_row(&cell, row.value())
        {
            by_age.remove((replied_s, &cell[..], nonce))?;
        }
    }
    Ok(())
}
