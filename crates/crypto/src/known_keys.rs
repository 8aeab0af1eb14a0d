//! **`keys.tables`.** A signature of a key that signs again and again, such as a member's, is checked from a table of that key's
//! multiples, in a third of the time. That can only show it to be valid, and any other is then checked as usual. So the verdict is the same.
//!
//! A process makes a table when it has checked a *known* key eight times, and has 256 at most, of 64 KiB each. So its own subnet's
//! keys come first. When 65,536 checks have found no table, it forgets all keys, which ends the tables of those that are retired.

use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock, Mutex, PoisonError};

use curve25519_dalek::constants::ED25519_BASEPOINT_COMPRESSED;

use crate::avx2::{Avx2, Claim, Comb};
use crate::equation::Challenged;

/// A table takes about as long to make as it saves in so many checks.
const USES_BEFORE_TABLE: u8 = 8;
const TABLES_MAX: usize = 256;
const MISSES_MAX: usize = 1 << 16;

static KEYS: Mutex<KnownKeys> = Mutex::new(KnownKeys::EMPTY);
static BASE: LazyLock<Option<(Avx2, Comb)>> =
    LazyLock::new(|| Avx2::detect().and_then(|it| Some((it, it.comb(&ED25519_BASEPOINT_COMPRESSED.0)?))));

struct KnownKeys {
    tables: BTreeMap<[u8; 32], Arc<Comb>>,
    /// Of the keys that have none.
    uses: BTreeMap<[u8; 32], u8>,
    misses: usize,
}

/// Those of the `signatures` that tables do not show to be valid. `read` gives each one's key, and its bytes for [`Challenged::read`].
pub(crate) fn unproven<'a, T: Copy>(
    signatures: &[T],
    read: impl Fn(T) -> (&'a [u8; 32], &'a [u8]),
) -> Vec<T> {
    let Some((avx2, base)) = &*BASE else { return signatures.to_vec() };
    let mut keys = KEYS.lock().unwrap_or_else(PoisonError::into_inner);
    let tables = Vec::from_iter(signatures.iter().map(|it| keys.table(*avx2, read(*it).0)));
    drop(keys);
    let (places, claims): (Vec<_>, Vec<_>) = (tables.iter().enumerate())
        .filter_map(|(place, table)| {
            let (key, Challenged { r, s, h, .. }) =
                (table.as_deref()?, Challenged::read(read(signatures[place]).1)?);
            Some((place, Claim { key, r: *r, s, h }))
        })
        .unzip();
    let mut is_proven = vec![false; signatures.len()];
    if !claims.is_empty() {
        places.into_iter().zip(avx2.check(base, &claims)).for_each(|(place, holds)| is_proven[place] = holds);
    }
    signatures.iter().zip(is_proven).filter(|(_, is_proven)| !is_proven).map(|(it, _)| *it).collect()
}

impl KnownKeys {
    const EMPTY: Self = Self { tables: BTreeMap::new(), uses: BTreeMap::new(), misses: 0 };

    /// Counts one use.
    fn table(&mut self, avx2: Avx2, key: &[u8; 32]) -> Option<Arc<Comb>> {
        if let Some(table) = self.tables.get(key) {
            return Some(table.clone());
        }
        if self.misses == MISSES_MAX {
            *self = Self::EMPTY;
        }
        self.misses += 1;
        if self.tables.len() < TABLES_MAX {
            let uses = self.uses.entry(*key).or_default();
            *uses += 1;
            if *uses == USES_BEFORE_TABLE {
                self.uses.remove(key);
                self.tables.extend(avx2.comb(key).map(|table| (*key, Arc::new(table))));
            }
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Hash, SecretKey};

    #[test]
    fn tables_are_bounded_and_retired_keys_make_room_for_new_ones() {
        let Some(avx2) = Avx2::detect() else { return };
        let (mut known, key) = (KnownKeys::EMPTY, |seed: usize| {
            SecretKey::from_seed(Hash::of(&seed.to_le_bytes()).0).public().0
        });
        let mut uses_without =
            |key: [u8; 32]| (0..2 * MISSES_MAX).take_while(|_| known.table(avx2, &key).is_none()).count();

        assert!((0..TABLES_MAX).all(|seed| uses_without(key(seed)) == USES_BEFORE_TABLE.into()));
        assert_eq!(uses_without(key(0)), 0);
        assert!((MISSES_MAX / 2..MISSES_MAX).contains(&uses_without(key(TABLES_MAX))));
        assert_eq!(known.tables.len(), 1);
    }
}
