//! One thread's share of the events: those for one subnet, from some of the users.
//!
//! A cell is on one subnet, so each user's calls to it still leave in trace order. And a node hears from a few
//! threads, not from all of them, so it gets fewer and fuller frames.

use std::cell::RefCell;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use rustc_hash::FxHashMap;
use tess_client::{CellReading, Client, Error, Receipt};
use tess_crypto::{PublicKey, SecretKey};
use tess_protocol::{CallId, Height, SignedCall, SubnetId};

use super::ledger::{Ledger, Open};
use super::ticks::Ticks;
use super::unheard::Unheard;
use super::{Part, Sale, Transport};
use crate::record::{Answer, Call, Outcome, Read, Resend, View};
use crate::script::{Cue, Deed};
use crate::shop::{self, Request};
use crate::trace::{Op, Sender};

/// A lane that has fallen behind stops this often to let its transport send and receive.
const EVENTS_A_TURN: usize = 512;

/// Whose events a lane plays.
#[derive(Clone, Copy)]
pub(crate) struct Share {
    pub(crate) subnet: SubnetId,
    pub(crate) users: Part,
    /// With sites, a lane has the users of only one.
    pub(crate) site: Option<usize>,
}

pub(crate) struct Lane<'a, T> {
    sale: &'a Sale<'a>,
    share: Share,
    transport: &'a T,
    ledger: Arc<Ledger>,
    unheard: &'a Arc<Unheard>,
    /// The calls that a later event sends again, by their own event, each with the number of its resends to come.
    kept: FxHashMap<u64, (SignedCall, Op, usize)>,
    forger: SecretKey,
}

impl<'a, T: Transport> Lane<'a, T> {
    pub(crate) fn new(
        sale: &'a Sale<'a>,
        share: Share,
        transport: &'a T,
        ledger: Arc<Ledger>,
        unheard: &'a Arc<Unheard>,
    ) -> Self {
        let forger = SecretKey::from_seed([0xf0; 32]);
        Self { sale, share, transport, ledger, unheard, kept: FxHashMap::default(), forger }
    }

    /// Gathers events for up to `linger`, which is reported as lateness. Returns when the last has been
    /// sent. The transport works on while its runtime does.
    pub(crate) async fn play(&mut self, linger: Duration) -> Result<()> {
        let (clock, script, share) = (self.ledger.clock, self.sale.script, self.share);
        let is_ours =
            |cue: &Cue| share.users.has(cue.user) && script.conditions.site_of(cue.user) == share.site;
        let mut cues =
            script.cues(share.subnet)?.filter(|cue| cue.as_ref().ok().is_none_or(is_ours)).peekable();
        clock.until(0).await;
        let verifier = &self.sale.shop.verifier;
        let (mut ticks, mut turn) = (Ticks::new(linger, verifier.newest(share.subnet)), Vec::new());
        while let Some(first) = cues.next().transpose()? {
            let due_us = ticks.end_after(first.at_us, verifier.newest(share.subnet));
            if due_us > clock.now_us() {
                clock.until(due_us).await
            } else {
                tokio::task::yield_now().await
            }
            let now_us = clock.now_us();
            turn.push(first);
            while turn.len() < EVENTS_A_TURN
                && let Some(cue) = cues.next_if(|cue| cue.as_ref().is_ok_and(|cue| cue.at_us <= now_us))
            {
                turn.push(cue?);
            }
            turn.iter().for_each(|cue| self.transport.client(cue.user).prefetch());
            let calls = turn.iter().filter(|cue| matches!(cue.deed, Deed::Call(_)));
            calls.for_each(|cue| self.transport.client(cue.user).prefetch_for_call());
            for cue in turn.drain(..) {
                match cue.deed {
                    Deed::Read(section) => self.read(&cue, section),
                    Deed::Call(ref op) => self.call(&cue, op.clone())?,
                    Deed::Resend { of } => self.resend(&cue, of)?,
                }
            }
        }
        Ok(())
    }

    fn read(&self, &Cue { event, at_us: due_us, user, sender, .. }: &Cue, section: Option<u32>) {
        let (client, shelf) = (self.transport.client(user), self.sale.shop.shelf(user, section));
        // In this order, so that all it had seen had been verified by the time it was sent.
        let (seen_height, sent_us) = (client.seen(self.share.subnet).0, self.ledger.clock.now_us());
        let read = Read { event, user, sender, section, due_us, sent_us, seen_height, answer: None };
        let open = self.ledger.open(sender, due_us, read);
        let done = |reading| note_reading(open, reading);
        if sender == Sender::Person {
            self.transport.read(user, shelf, done);
        } else {
            self.transport.read_once(user, shelf, done);
        }
    }

    fn call(&mut self, &Cue { event, at_us: due_us, user, sender, .. }: &Cue, op: Op) -> Result<()> {
        let (client, network) = (self.transport.client(user), self.sale.shop.network().id);
        let Request { cell, method, args } = self.sale.shop.request(user, &op);
        let signed = if sender == Sender::Forger {
            let nonce = client.next_nonce(cell).context("every user is a newcomer")?;
            forge(
                &tess_protocol::Call { network, cell, nonce, method, args: &args },
                client.public(),
                &self.forger,
            )?
        } else {
            client.sign_without_keeping(network, cell, method, &args)?
        };
        if let resends @ 1.. = self.sale.script.resends_of(event) {
            self.kept.insert(event, (signed.clone(), op.clone(), resends));
        }

        let (key, nonce, sent_us) =
            (shop::key_tag(&client.public()), signed.nonce().0, self.ledger.clock.now_us());
        let call =
            Call { event, user, key, sender, op, nonce, due_us, sent_us, accepted: false, outcome: None };
        let id = signed.id();
        self.unheard.expect(id, self.ledger.open(sender, due_us, call));
        if sender == Sender::Person {
            let (unheard, client) = (self.unheard.clone(), client.clone());
            let done = move |receipt| note_receipt(&unheard, id, &client, receipt);
            self.transport.send(user, signed, false, done);
        } else {
            self.transport.send_once(user, signed);
        }
        Ok(())
    }

    fn resend(&mut self, &Cue { event, at_us: due_us, user, sender, .. }: &Cue, of: u64) -> Result<()> {
        let (signed, op, resends) = self.kept.remove(&of).context("a resend came before its call")?;
        if resends > 1 {
            self.kept.insert(of, (signed.clone(), op.clone(), resends - 1));
        }
        let sent_us = self.ledger.clock.now_us();
        let resend = Resend { event, user, sender, of, kind: op.kind(), due_us, sent_us, outcome: None };
        let mut open = self.ledger.open(sender, due_us, resend);
        if sender == Sender::Person {
            let client = self.transport.client(user).clone();
            let done = move |receipt: Result<Receipt, Error>| {
                let (resend, ledger) = open.parts();
                resend.outcome = receipt.ok().map(|receipt| learn(&client, ledger, user, &op, &receipt));
            };
            self.transport.send(user, signed, true, done);
        } else {
            self.transport.send_once(user, signed);
        }
        Ok(())
    }
}

fn note_reading(mut open: Open<Read>, reading: Result<CellReading, Error>) {
    let (Ok(reading), (read, ledger)) = (reading, open.parts()) else { return };
    let verified_us = ledger.clock.now_us();
    let at = (&reading).into();
    match view(reading, read.section.is_some()) {
        Ok(view) => read.answer = Some(Answer { verified_us, at, view }),
        Err(error) => ledger.fail(error.context(format!("event {} read nonsense", read.event))),
    }
}

/// Looks that have shared a proof are answered one after another, and a full seat map takes long to sum up.
fn view(reading: CellReading, is_look: bool) -> Result<View> {
    thread_local!(static LAST_LOOK: RefCell<Option<(CellReading, View)>> = const { RefCell::new(None) });
    if !is_look {
        return shop::view(&reading, false);
    }
    LAST_LOOK.with_borrow_mut(|last| match last {
        Some((same, view)) if *same == reading => Ok(view.clone()),
        _ => shop::view(&reading, true).inspect(|view| *last = Some((reading, view.clone()))),
    })
}

fn note_receipt(unheard: &Unheard, id: CallId, client: &Client, receipt: Result<Receipt, Error>) {
    match receipt {
        Ok(receipt) => {
            let mut open = unheard.take(id).expect("only its own client ends a person's call");
            let (call, ledger) = open.parts();
            call.outcome = Some(learn(client, ledger, call.user, &call.op, &receipt));
        }
        Err(error) => unheard.give_up(id, matches!(error, Error::Pending { .. })),
    }
}

/// The client library knows only the wallet's height. A buy or give also shows the heights of its steps on other
/// subnets, and with those the buyer's next look cannot miss the sale.
fn learn(client: &Client, ledger: &Ledger, user: u32, op: &Op, receipt: &Receipt) -> Outcome {
    let outcome = shop::outcome(&ledger.world, user, op, receipt, 0);
    for step in &outcome.steps {
        client.see(ledger.world.subnet_of(step.cell), Height(step.height));
    }
    Outcome { verified_us: ledger.clock.now_us(), ..outcome }
}

/// The call as its victim would send it, but under the forger's signature.
fn forge(call: &tess_protocol::Call, victim: PublicKey, forger: &SecretKey) -> Result<SignedCall> {
    let own = call.sign(forger)?;
    let rest = &own.bytes()[size_of_val(&own.signature()) + size_of_val(&victim)..];
    let under = |signature: tess_crypto::Signature| {
        SignedCall::parse([&signature.0[..], &victim.0, rest].concat().into())
    };
    let id = under(own.signature())?.id();
    Ok(under(forger.sign(SignedCall::NAMESPACE, &id.0.0))?)
}
