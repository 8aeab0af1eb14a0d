//! Lets one thread remember the results of signing, combining and verifying.
//!
//! A simulator runs a whole subnet on one thread, where 13 replicas would each check the same
//! signature. With the memo they pay once, and get exactly the answers that real nodes get. It is
//! a run-time switch because a cargo feature would leak into every binary of the workspace.

use std::any::Any;
use std::cell::RefCell;
use std::collections::BTreeMap;
use std::mem;

use crate::hash::hash_parts;

const GENERATION_ENTRIES_MAX: usize = 1 << 17;

type Key = [u8; 32];

/// Two generations bound the memory while keeping whatever is still being asked for.
#[derive(Default)]
struct Memo {
    young: BTreeMap<Key, Box<dyn Any>>,
    old: BTreeMap<Key, Box<dyn Any>>,
}

thread_local! {
    static MEMO: RefCell<Option<Memo>> = const { RefCell::new(None) };
}

/// Switches the memo on for the rest of this thread's life. It holds up to about 50 MB, secrets
/// among them, so it is for simulations only.
pub fn enable() {
    MEMO.with_borrow_mut(|memo| {
        memo.get_or_insert_default();
    });
}

pub(crate) fn is_enabled() -> bool {
    MEMO.with_borrow(Option::is_some)
}

/// The result of `compute`, which must depend on nothing but `operation` and `inputs`.
pub(crate) fn remember<T: Any + Clone>(operation: &str, inputs: &[&[u8]], compute: impl FnOnce() -> T) -> T {
    recall(operation, inputs).unwrap_or_else(|| {
        let result = compute();
        note(operation, inputs, result.clone());
        result
    })
}

pub(crate) fn recall<T: Any + Clone>(operation: &str, inputs: &[&[u8]]) -> Option<T> {
    MEMO.with_borrow_mut(|memo| {
        let memo = memo.as_mut()?;
        let key = key(operation, inputs);
        if let Some(result) = memo.old.remove(&key) {
            memo.insert(key, result);
        }
        memo.young.get(&key)?.downcast_ref().cloned()
    })
}

/// Records a result that is known without computing it: a signature just made will verify.
pub(crate) fn note<T: Any>(operation: &str, inputs: &[&[u8]], result: T) {
    MEMO.with_borrow_mut(|memo| {
        if let Some(memo) = memo {
            memo.insert(key(operation, inputs), Box::new(result));
        }
    });
}

impl Memo {
    fn insert(&mut self, key: Key, result: Box<dyn Any>) {
        if self.young.len() == GENERATION_ENTRIES_MAX {
            self.old = mem::take(&mut self.young);
        }
        self.young.insert(key, result);
    }
}

fn key(operation: &str, inputs: &[&[u8]]) -> Key {
    hash_parts(operation, inputs.iter().copied()).finalize().into()
}
