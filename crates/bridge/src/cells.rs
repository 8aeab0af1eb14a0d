//! What the bridge has lately learned of cells and modules, so that a request costs one round trip.
//!
//! A stale entry gives no wrong value: a call names its types, and a read shows its cell's module.

use std::cell::{Cell, RefCell};
use std::collections::HashMap;
use std::future::pending;
use std::hash::Hash;
use std::rc::Rc;
use std::time::{Duration, Instant};

use futures_util::future::{join, try_join_all};
use tess_interface::{Interface, Item};
use tess_protocol::{CellId, SignedCall, SubnetId};
use tess_session::outcomes::Method;
use tokio::sync::OnceCell;
use tokio::time::sleep;

use super::answer::Answer;
use super::freshness::Freshness;
use super::identity::Identity;
use super::upstream::Sessions;

/// How long a name may go on standing for a cell that it no longer names.
const CELL_LIFETIME: Duration = Duration::from_secs(10);
const MODULE_LIFETIME: Duration = Duration::from_secs(600);
/// How long a request waits for a load that began before it, which may be searching a dead subnet for what has since been made.
const EARLIER_LOAD_WAIT_MAX: Duration = Duration::from_millis(500);

pub(super) struct Cells {
    session: Rc<Sessions>,
    pub(super) freshness: Freshness,
    by_name: Cache<String, Described>,
    modules: Cache<tess_crypto::Hash, Rc<Module>>,
}

#[derive(Clone)]
pub(super) struct Described {
    pub(super) id: CellId,
    /// `None` if the cell is being deleted.
    pub(super) identity: Option<Rc<Identity>>,
    pub(super) module: Rc<Module>,
}

pub(super) struct Module {
    pub(super) hash: tess_crypto::Hash,
    pub(super) interface: Interface,
    pub(super) methods: HashMap<String, Rc<Method>>,
    /// Whether a call may make ids, here or in a cell that it is forwarded to.
    pub(super) may_make_ids: bool,
}

impl Module {
    /// Whether it has the call's method, with the types that the call was signed for.
    pub(super) fn takes(&self, call: &SignedCall) -> bool {
        self.methods.get(call.method()).map(|it| it.args_type) == call.args_type()
    }
}

impl Cells {
    pub(super) fn new(session: Rc<Sessions>) -> Self {
        Self {
            session,
            freshness: Freshness::default(),
            by_name: Cache::new(CELL_LIFETIME),
            modules: Cache::new(MODULE_LIFETIME),
        }
    }

    pub(super) async fn describe(&self, name_or_id: &str) -> Result<Described, Answer> {
        if let Some(found) = self.by_name.found(name_or_id) {
            return Ok(found);
        }
        Box::pin(self.load(name_or_id)).await
    }

    async fn load(&self, name_or_id: &str) -> Result<Described, Answer> {
        let look_up = async || {
            let id = self.session.cell(name_or_id).await?;
            let (hash, identity) = join(self.session.module_of(id), Identity::of(&self.session, id)).await;
            let module = self.module(id, hash?).await?;
            Ok(Described { id, identity: identity?.map(Rc::new), module })
        };
        let load = async {
            match look_up().await {
                // An earlier answer may have told of the cell. Only an absence waits, so that calls to a slow subnet go on.
                Err(Answer { status: 404, .. }) => {
                    let may_have_it =
                        |it: &SubnetId| name_or_id.parse().map_or(true, |id: CellId| id.subnet == *it);
                    let subnets = self.session.pool.network().subnet_ids().filter(may_have_it);
                    try_join_all(subnets.map(|subnet| self.freshness.catch_up(&self.session, subnet)))
                        .await?;
                    look_up().await
                }
                found => found,
            }
        };
        self.by_name.get(name_or_id.into(), load).await
    }

    /// For when a request shows that the cell may have been upgraded or deleted.
    pub(super) fn forget(&self, name_or_id: &str) {
        self.by_name.entries.borrow_mut().remove(name_or_id);
    }

    pub(super) async fn module(&self, cell: CellId, hash: tess_crypto::Hash) -> Result<Rc<Module>, Answer> {
        let load = async {
            let wasm = self.session.wasm(cell, &hash).await?;
            let describe =
                || anyhow::Ok((Interface::of(&wasm)?.without_ambiguity(), Interface::named_by(&wasm)?));
            let described = describe()?;
            let may_make_ids = tess_interface::imports(&wasm, "new_id")
                || described.0.items.iter().any(|it| matches!(it, Item::Answer(_)));
            let methods = described.0.items.iter().filter_map(|item| match item {
                Item::Call(handler) => Some((handler.name.clone(), Method::of(&described, &handler.name)?)),
                _ => None,
            });
            Ok(Rc::new(Module { hash, methods: methods.collect(), may_make_ids, interface: described.0 }))
        };
        self.modules.get(hash, load).await
    }
}

type Load<V> = Rc<OnceCell<Result<V, Answer>>>;

struct Entry<V> {
    /// By any load, even one that has been replaced.
    found: OnceCell<V>,
    latest: RefCell<Load<V>>,
}

/// Requests for one key share one load, and its error, which is then forgotten. All entries lapse together.
pub(super) struct Cache<K, V> {
    entries: RefCell<HashMap<K, Rc<Entry<V>>>>,
    lifetime: Duration,
    emptied_at: Cell<Instant>,
}

impl<K: Clone + Eq + Hash, V: Clone> Cache<K, V> {
    pub(super) fn new(lifetime: Duration) -> Self {
        Self { entries: RefCell::default(), lifetime, emptied_at: Cell::new(Instant::now()) }
    }

    /// As [`Self::get`], if that needs no load.
    fn found<Q: Eq + Hash + ?Sized>(&self, key: &Q) -> Option<V>
    where
        K: std::borrow::Borrow<Q>,
    {
        let is_current = self.emptied_at.get().elapsed() <= self.lifetime;
        self.entries.borrow().get(key).filter(|_| is_current)?.found.get().cloned()
    }

    pub(super) async fn get(
        &self,
        key: K,
        load: impl Future<Output = Result<V, Answer>>,
    ) -> Result<V, Answer> {
        if self.emptied_at.get().elapsed() > self.lifetime {
            self.emptied_at.set(Instant::now());
            self.entries.take();
        }
        let load = RefCell::new(Some(load));
        // A load that began before this request speaks for it only by succeeding. The next one always does.
        let mut began_after_request = false;
        loop {
            let empty = || Rc::new(Entry { found: OnceCell::new(), latest: RefCell::default() });
            let entry = self.entries.borrow_mut().entry(key.clone()).or_insert_with(empty).clone();
            if let Some(found) = entry.found.get() {
                return Ok(found.clone());
            }
            let shared = entry.latest.borrow().clone();
            let is_recent = || began_after_request || load.borrow().is_none();
            let patience = async {
                sleep(EARLIER_LOAD_WAIT_MAX).await;
                if is_recent() {
                    pending::<()>().await;
                }
            };
            let start = || Box::pin(load.take().expect("a request loads once"));
            let loaded = tokio::select! {
                biased;
                loaded = shared.get_or_init(start) => Some(loaded.clone()),
                () = patience => None,
            };
            let is_latest = Rc::ptr_eq(&shared, &entry.latest.borrow());
            match loaded {
                Some(Ok(found)) => {
                    _ = entry.found.set(found.clone());
                    return Ok(found);
                }
                Some(Err(answer)) => {
                    let mut entries = self.entries.borrow_mut();
                    if is_latest && entries.get(&key).is_some_and(|present| Rc::ptr_eq(present, &entry)) {
                        entries.remove(&key);
                    }
                    if is_recent() {
                        return Err(answer);
                    }
                }
                None if is_latest => drop(entry.latest.take()),
                None => {}
            }
            began_after_request = true;
        }
    }
}

#[cfg(test)]
mod tests {
    use futures_util::future::join;
    use hyper::StatusCode;

    use super::*;

    /// Bug 1025.
    #[tokio::test]
    async fn an_absence_is_not_shared_with_a_request_that_came_after_its_load_began() {
        let cache = Cache::new(MODULE_LIFETIME);
        let slow_absence = async {
            tokio::task::yield_now().await;
            Err(Answer::error(StatusCode::NOT_FOUND, "no such cell"))
        };

        let (earlier, later) =
            join(cache.get("vase", slow_absence), cache.get("vase", async { Ok(7) })).await;

        assert_eq!((earlier.ok(), later.ok()), (None, Some(7)));
    }

    /// Bug 1724.
    #[tokio::test]
    async fn a_request_does_not_wait_out_a_load_that_began_before_it() {
        let cache = Cache::new(MODULE_LIFETIME);
        let later = tokio::time::timeout(Duration::from_secs(10), cache.get("vase", async { Ok(7) }));

        tokio::select! {
            biased;
            _ = cache.get("vase", std::future::pending()) => unreachable!(),
            later = later => assert_eq!(later.unwrap().ok(), Some(7)),
        }

        assert_eq!(cache.get("vase", async { Ok(8) }).await.ok(), Some(7));
    }
}
