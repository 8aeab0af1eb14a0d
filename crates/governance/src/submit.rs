//! Delivers a signed order to every subnet, after any that the subnet has missed.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use futures_util::future::select_ok;
use tess_client::{Client, Error, Receipt};
use tess_crypto::Hash;
use tess_protocol::directory::{Action, BadOrder, ORDER, Order, Ownership, SignedOrder, Task};
use tess_protocol::epoch::BadChange;
use tess_protocol::introduction::{ADMISSION_WAITS, Arrival, COMPLETE_ADMISSION, INTRODUCE};
use tess_protocol::keys::KeyRange;
use tess_protocol::manager::{Admit, SetFamily, no_such_tenant};
use tess_protocol::stamp::{SUPERSEDED, Stamps};
use tess_protocol::{CellId, Failure, Proof, SubnetId, TenantId, Verdict, decode, encode};
use tess_session::{NOT_ADMITTED, Session, Settings, on_each};

use super::{delegate, directory, file, key_for, new_subnet, owners, words};

/// One of a tenant's keys, which no other command uses meanwhile.
pub(crate) struct Sender<'a> {
    session: &'a Session,
    tenant: TenantId,
    client: Client,
    /// The proofs of their owners, for the tenants that this run admits. A tenant that no subnet had has none.
    proofs: RefCell<BTreeMap<TenantId, Option<Proof>>>,
    has_failed_a_missed_order: Cell<bool>,
    _turn: Option<File>,
}

/// A subnet has taken an order, now or earlier.
pub struct Taken {
    pub subnet: SubnetId,
    pub tenant: TenantId,
    pub number: u64,
    /// Why the subnet could not carry it out.
    pub failure: Option<String>,
}

/// What became of an order on all subnets together.
pub enum Submission {
    CarriedOut,
    /// All subnets have taken it, but some could not carry out this order or one that they had missed.
    Failed,
    /// Some subnets may lack it, for these reasons.
    Incomplete(Vec<anyhow::Error>),
}

/// `files` are one or more copies of the order, which may have been signed apart.
pub async fn submit(
    session: &Session,
    files: &[PathBuf],
    settings: &Settings,
    on_taken: impl Fn(Taken),
) -> Result<Submission> {
    let mut signed = file::read(&files[0], session.pool.network().id)?;
    for other in &files[1..] {
        let copy = file::read(other, signed.order.network)?;
        ensure!(copy.order == signed.order, "{} holds another order; submit one at a time", other.display());
        signed.approvals.extend(copy.approvals);
    }
    let signed = file::with_each_key_once(signed);
    tokio::select! {
        end = submit_to_all(session, &signed, settings, on_taken) => end,
        never = new_subnet::offer_word(session, &signed.order, settings) => never,
    }
}

async fn submit_to_all(
    session: &Session,
    signed: &SignedOrder,
    settings: &Settings,
    on_taken: impl Fn(Taken),
) -> Result<Submission> {
    let Order { tenant, number, .. } = signed.order;
    let sender = Sender::new(session, tenant, settings)?;
    sender.check_first(&signed.order).await.context("no subnet was sent the order")?;

    let taken = RefCell::new(BTreeSet::new());
    let (failures, is_repeat) = (RefCell::new(Vec::new()), Cell::new(false));
    let is_handover = matches!(signed.order.action, Action::HandOver { .. });
    let submit = async |subnet| {
        if tenant == TenantId::OPERATOR {
            new_subnet::join(session, subnet).await?;
        }
        let Some((_, ownership)) = directory::tenant(session, subnet, tenant).await? else {
            session.remark(format!("Subnet {subnet} has no tenant {tenant}."));
            return Ok(());
        };
        is_repeat.set(is_repeat.get() || ownership.orders >= number);
        let failure = sender.deliver(subnet, signed, ownership).await?;
        failures.borrow_mut().push(failure.clone());
        taken.borrow_mut().insert(subnet);
        on_taken(Taken { subnet, tenant, number, failure });
        // After a handover, this key may have no say.
        if tenant == TenantId::OPERATOR && !is_handover {
            let copied = new_subnet::copy_earlier_orders(session, &sender, subnet, number).await;
            copied.context("it lacks copies of the earlier orders. Submit this one again")?;
        }
        Ok(())
    };
    let mut errors = session.on_subnets(None, &submit).await;
    while is_handover && tenant != TenantId::OPERATOR && errors.is_empty() {
        let taken = taken.borrow().clone();
        let late = owners::late_arrivals(session, &signed.order, taken).await;
        let late = late.context(
            "until this command succeeds, the former keys may have the tenant on a further subnet",
        )?;
        if late.is_empty() {
            break;
        }
        errors = on_each(late, &submit).await;
    }
    // An admission that was under way may have copied the tenant from before the order.
    let changed = Vec::from_iter(taken.borrow().iter().copied());
    if matches!(signed.order.action, Action::Manage { only_on: None, .. })
        && tenant != TenantId::OPERATOR
        && errors.is_empty()
        && !changed.is_empty()
    {
        let submit_if_late = async |subnet| {
            let is_late = session.has_arrived(&sender.client, tenant, subnet, &changed).await?;
            if is_late { submit(subnet).await } else { Ok(()) }
        };
        errors =
            on_each(session.pool.network().subnet_ids().filter(|it| !changed.contains(it)), submit_if_late)
                .await;
    }
    let failures = failures.take();
    if !errors.is_empty() {
        return Ok(Submission::Incomplete(errors));
    }
    ensure!(!failures.is_empty(), "no subnet has a tenant {tenant}");
    // A subnet that catches up is meant to keep a later change. At the first submission, the signers must hear of it.
    let may_yield = is_repeat.get()
        && failures.contains(&Some(SUPERSEDED.into()))
        && sender.is_superseded_alike(&signed.order).await;
    let is_expected = |why: &String| is_harmless(&signed.order, why) || may_yield && why == SUPERSEDED;
    let is_done = failures.contains(&None) && failures.iter().flatten().all(is_expected);
    Ok(if is_done && !sender.has_failed_a_missed_order.get() {
        Submission::CarriedOut
    } else {
        Submission::Failed
    })
}

/// The tenants that an order would admit to `subnet`, or to any.
fn admitted_by(order: &Order, subnet: Option<SubnetId>) -> impl Iterator<Item = &Admit> {
    let tasks = match &order.action {
        Action::Manage { only_on, tasks } if only_on.zip(subnet).is_none_or(|(only, it)| only == it) => {
            &tasks[..]
        }
        _ => &[],
    };
    tasks.iter().filter_map(|task| if let Task::Admit(admit) = task { Some(admit) } else { None })
}

/// Whether the subnet had nothing to do: it lacks the tenant in question, or got it from one that had taken the order.
fn is_harmless(order: &Order, failure: &str) -> bool {
    subject(order).is_some_and(|id| failure == no_such_tenant(id) || failure == Arrival::refusal(id))
}

/// The one tenant that an order for all subnets is about.
fn subject(order: &Order) -> Option<TenantId> {
    match &order.action {
        Action::Recover { tenant, .. } | Action::CancelRecovery { tenant } => Some(*tenant),
        Action::Manage { only_on: None, tasks } => {
            let mut subjects = tasks.iter().map(Task::subject);
            let first = subjects.next()??;
            subjects.all(|it| it == Some(first)).then_some(first)
        }
        _ => None,
    }
}

impl<'a> Sender<'a> {
    pub(crate) fn new(session: &'a Session, tenant: TenantId, settings: &Settings) -> Result<Self> {
        let client = Client::new(key_for(tenant, settings)?);
        let _turn = Some(session.home.take_turn(client.public())?);
        Ok(Self { _turn, ..Self::with_key(session, tenant, client) })
    }

    /// For a caller that has the key's turn.
    pub(crate) fn with_key(session: &'a Session, tenant: TenantId, client: Client) -> Self {
        let (proofs, has_failed_a_missed_order) = Default::default();
        Self { session, tenant, client, proofs, has_failed_a_missed_order, _turn: None }
    }

    /// An order uses up its number even where it fails, so this looks for what would make it fail.
    async fn check_first(&self, order: &Order) -> Result<()> {
        let Self { session, tenant, .. } = *self;
        for Admit { id, tenant } in admitted_by(order, None) {
            if !self.is_taken_anywhere(order).await {
                delegate::catch_up(session, &self.client, *id, None).await?;
            }
            if self.owners_of(*id).await?.is_none() {
                let is_for = |subnet| admitted_by(order, Some(subnet)).next().is_some();
                owners::check_number(session, *id, tenant.owner, is_for).await?;
            }
        }
        if let Action::Manage { tasks, .. } = &order.action {
            for task in tasks {
                // Once one subnet has taken the order, the others must, or they could take no later one.
                if let Task::SetFamily(SetFamily { name, family }) = task
                    && !self.is_taken_anywhere(order).await
                {
                    match family {
                        Some(family) => directory::check_lists_agree(session, tenant, name, family).await?,
                        None => directory::check_no_members(session, tenant, name).await?,
                    }
                }
            }
        }
        match order.action {
            Action::AddSubnet(ref founding) => new_subnet::check(session, order, founding).await,
            Action::Manage { only_on: Some(subnet), .. } if tenant != TenantId::OPERATOR => {
                let found = directory::tenant(session, subnet, tenant).await;
                ensure!(!matches!(found, Ok(None)), "subnet {subnet} has no tenant {tenant}. {NOT_ADMITTED}");
                Ok(())
            }
            _ => Ok(()),
        }
    }

    async fn is_taken_anywhere(&self, order: &Order) -> bool {
        let is_taken = Cell::new(false);
        let look = async |subnet| {
            let found = directory::tenant(self.session, subnet, self.tenant).await?;
            is_taken.set(is_taken.get() || found.is_some_and(|(_, it)| it.orders >= order.number));
            Ok(())
        };
        self.session.on_subnets(None, look).await;
        is_taken.get()
    }

    /// Whether all subnets that answer have the same later changes. If not, the order holds on some and not on others.
    async fn is_superseded_alike(&self, order: &Order) -> bool {
        let Action::Manage { only_on: None, tasks } = &order.action else { return true };
        let date = order.date.clone().unwrap_or_default();
        let (session, id) = (self.session, subject(order).unwrap_or(order.tenant));
        let (pool, kinds) = (session.pool.allowing_any_age(), RefCell::new(BTreeSet::new()));
        let look = async |subnet| {
            if directory::tenant(session, subnet, id).await?.is_some() {
                let row = KeyRange::only(Stamps::key(id));
                let (stamps, _) = directory::rows::<Stamps>(&pool, &session.client, subnet, row).await?;
                let mut later = Vec::from_iter(tasks.iter().flat_map(Task::settings));
                later.retain(|setting| {
                    stamps.iter().filter_map(|it| it.get(setting)).any(|it| date.is_before(setting, it))
                });
                kinds.borrow_mut().insert(later);
            }
            Ok(())
        };
        _ = tokio::time::timeout(delegate::SILENCE_MAX, session.on_subnets(None, look)).await;
        kinds.take().len() <= 1
    }

    async fn owners_of(&self, id: TenantId) -> Result<Option<Proof>> {
        if let Some(proof) = self.proofs.borrow().get(&id) {
            return Ok(proof.clone());
        }
        let proof = owners::prove(self.session, id).await?.map(|(_, proof)| proof);
        self.proofs.borrow_mut().insert(id, proof.clone());
        Ok(proof)
    }

    /// Rule `tenant.ordered`. Admits the tenants that an order has permitted. Returns why it was not carried out.
    async fn complete_admissions(&self, subnet: SubnetId, order: &Order) -> Result<Option<String>> {
        let mut failure = None;
        for &Admit { id, .. } in admitted_by(order, Some(subnet)) {
            if let Some(proof) = self.owners_of(id).await? {
                let source = proof.certificate.header.subnet;
                ensure!(
                    source == subnet || !directory::has_lost_slices(self.session, subnet, source).await?,
                    "run `tess realign {subnet}`, and then `tess admit {id} --subnet {subnet}`"
                );
                self.call(subnet, INTRODUCE, &encode(&(id, proof))).await?;
            }
            failure =
                failure.or(match self.call(subnet, COMPLETE_ADMISSION, &encode(&(order.number, id))).await {
                    Ok((reply, _)) => decode(&reply)?,
                    Err(error) => match error.downcast()? {
                        Error::ManagerDenied(Verdict::Failed(Failure::Invalid(why))) => Some(format!(
                            "{why}. If it has changed since the order, run `tess admit {id} --subnet {subnet}`"
                        )),
                        other => return Err(other.into()),
                    },
                });
        }
        Ok(failure)
    }

    /// Calls the tenant's manager, and returns its reply.
    pub(crate) async fn call(
        &self,
        subnet: SubnetId,
        method: &str,
        args: &[u8],
    ) -> Result<(Vec<u8>, Receipt)> {
        self.call_with(subnet, method, |_| Ok(args.into())).await
    }

    async fn call_with(
        &self,
        subnet: SubnetId,
        method: &str,
        args: impl FnOnce(&Ownership) -> Result<Vec<u8>>,
    ) -> Result<(Vec<u8>, Receipt)> {
        let (Self { session, tenant, client, .. }, key) = (self, self.client.public());
        let (terms, ownership) =
            directory::tenant(session, subnet, *tenant).await?.context("the tenant is gone")?;
        let has_say = key == terms.owner || ownership.signers.keys.contains(&key);
        let has_say = has_say
            || *tenant == TenantId::OPERATOR
                && directory::later_delegate(session, subnet).await? == Some(key);
        ensure!(has_say, "key {key} is not among {}, and is not their delegate", words::group(*tenant));
        let receipt =
            session.pool.call(client, CellId::manager(subnet, *tenant), method, &args(&ownership)?).await?;
        session.client.see(subnet, receipt.height);
        match &receipt.verdict {
            Verdict::Replied(reply) => Ok((reply.clone(), receipt)),
            _ => Err(Error::ManagerDenied(receipt.verdict).into()),
        }
    }

    /// Sends the order unless the subnet has it, and first any that the subnet has missed. Returns why it was not carried out.
    pub(crate) async fn deliver(
        &self,
        subnet: SubnetId,
        signed: &SignedOrder,
        now: Ownership,
    ) -> Result<Option<String>> {
        let waits = |failure: &Option<String>| failure.as_deref() == Some(ADMISSION_WAITS);
        let mut admissions = Vec::new();
        let failure = if (now.orders, now.last_order) == (signed.order.number, signed.order.hash()) {
            now.last_failure
        } else {
            // An admission may need a subnet that a later order adds, and must not hold up one that suspends a tenant.
            for missed in self.missed_before(signed, &now).await {
                match self.give(subnet, &missed).await? {
                    failure if waits(&failure) => admissions.push(missed.order),
                    failure => self.note_missed(subnet, &missed.order, failure).await,
                }
            }
            self.give(subnet, signed).await?
        };
        for order in admissions {
            let failure =
                self.complete_admissions(subnet, &order).await.unwrap_or_else(|it| Some(format!("{it:#}")));
            self.note_missed(subnet, &order, failure).await;
        }
        if !waits(&failure) {
            return Ok(failure);
        }
        let completed = self.complete_admissions(subnet, &signed.order).await;
        completed.context("it has taken the order, but has yet to admit the tenant")
    }

    /// The governors' orders between a subnet's last and this one, as far back as other subnets show them.
    async fn missed_before(&self, signed: &SignedOrder, now: &Ownership) -> Vec<SignedOrder> {
        let (mut missed, mut number, mut previous) = (Vec::new(), signed.order.number, signed.order.previous);
        while self.tenant == TenantId::OPERATOR
            && number > now.orders + 1
            && let Some(earlier) = self.fetch(number - 1, previous).await
        {
            (number, previous) = (earlier.order.number, earlier.order.previous);
            missed.push(earlier);
        }
        missed.reverse();
        missed
    }

    async fn give(&self, subnet: SubnetId, signed: &SignedOrder) -> Result<Option<String>> {
        let (reply, _) = self.call_with(subnet, ORDER, |now| arguments(signed, now)).await?;
        Ok(decode(&reply)?)
    }

    async fn note_missed(&self, subnet: SubnetId, order: &Order, failure: Option<String>) {
        if failure.as_deref() == Some(SUPERSEDED) && !self.is_superseded_alike(order).await {
            self.has_failed_a_missed_order.set(true);
        }
        self.report_missed(subnet, order, failure);
    }

    pub(crate) fn report_missed(&self, subnet: SubnetId, order: &Order, failure: Option<String>) {
        // A restored subnet may be in this order's epoch already, or in a later one (rule `epoch.skipped`).
        let is_moot = |why: &String| {
            is_harmless(order, why) || why == SUPERSEDED || *why == BadChange::Passed.to_string()
        };
        if failure.as_ref().is_some_and(|why| !is_moot(why)) {
            self.has_failed_a_missed_order.set(true);
        }
        // Rule `orders.restrict`.
        let suspends = order.tasks_on(subnet).iter().any(|it| matches!(it, Task::Suspend(_)));
        let ending = if suspends {
            ". It suspends a tenant there, even one that the delegate has resumed since."
        } else {
            "."
        };
        let (number, but) = (order.number, failure.map_or(ending.into(), |why| format!(", in vain: {why}")));
        self.session.remark(format!("Subnet {subnet} had missed order {number}, and has now taken it{but}"));
    }

    /// The governors' order with this number and hash, from any subnet that has taken it.
    pub(crate) async fn fetch(&self, number: u64, hash: Hash) -> Option<SignedOrder> {
        let (pool, client) = (&self.session.pool, &self.session.client);
        let fetch = async |subnet| {
            client.see(subnet, pool.newest_certificate(subnet).await?.header.height);
            let range = KeyRange::only(SignedOrder::key(number));
            let (mut found, _) = directory::rows::<SignedOrder>(pool, client, subnet, range).await?;
            found.pop().filter(|it| it.order.hash() == hash).context("it has another")
        };
        Some(select_ok(pool.network().subnet_ids().map(|subnet| Box::pin(fetch(subnet)))).await.ok()?.0)
    }
}

/// Anyone can sign an order's file, so the signatures of keys without a say are left out.
fn arguments(signed: &SignedOrder, now: &Ownership) -> Result<Vec<u8>> {
    let mut signed = signed.clone();
    loop {
        match signed.check(signed.order.network, signed.order.tenant, now) {
            Err(BadOrder::Stranger(key)) => signed.approvals.retain(|it| it.key != key),
            checked => return checked.map(|()| encode(&signed)).context("the order was not sent"),
        }
    }
}
