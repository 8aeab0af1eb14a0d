//! One node of 13, with the operator and two tenants of equal weight. Its verifier takes no time.

use std::time::Duration;

use tess_crypto::SecretKey;
use tess_fair::{ConnectionId, Origin};
use tess_ingress::{Admission, CallVerifier, TenantTerms};
use tess_protocol::api::Rejection;
use tess_protocol::{Call, CellId, NetworkId, Nonce, SignedCall, SubnetId, TenantId, Time};

use crate::START;

pub(crate) const NODES: usize = 13;
pub(crate) const ROUND: Duration = Duration::from_millis(50);
/// The seeds of the keys of every tenant's owner, and of its issuer of passes.
pub(crate) const OWNER: u8 = 250;
pub(crate) const ISSUER: u8 = 251;

/// Names a connection. One like `forger@7` comes from address 7, and any other from address 0. A `named gateway` is named.
pub(crate) type Name = &'static str;

pub(crate) struct Node {
    pub(crate) admission: Admission,
    pub(crate) verifier: CallVerifier,
    /// By the numbers of their connections.
    names: Vec<Name>,
    pub(crate) now: Time,
    refused_at_once: Vec<(Name, Rejection)>,
}

pub(crate) fn key(seed: u8) -> SecretKey {
    SecretKey::from_seed([seed; 32])
}

pub(crate) fn to_manager(client: u8, tenant: u16, args_bytes: usize) -> SignedCall {
    let (cell, args) = (CellId::manager(SubnetId(0), TenantId(tenant)), vec![0; args_bytes]);
    Call { network: NetworkId([0; 8]), cell, nonce: Nonce(0), method: "run", args: &args }
        .sign(&key(client))
        .unwrap()
}

/// The call with its last byte changed, so that its signature is well formed and wrong.
pub(crate) fn forged(call: &SignedCall) -> SignedCall {
    let mut bytes = call.bytes().to_vec();
    *bytes.last_mut().unwrap() ^= 1;
    SignedCall::parse(bytes.into()).unwrap()
}

pub(crate) fn count(calls: &[(SignedCall, Name)], name: Name) -> usize {
    calls.iter().filter(|(_, from)| *from == name).count()
}

impl Node {
    pub(crate) fn new() -> Self {
        Self::with(|_| {})
    }

    /// `adjust` changes the terms of tenant 1.
    pub(crate) fn with(adjust: impl FnOnce(&mut TenantTerms)) -> Self {
        let mut node = Self {
            admission: Admission::new(NODES, 0),
            verifier: CallVerifier::default(),
            names: Vec::new(),
            now: START,
            refused_at_once: Vec::new(),
        };
        node.follow(adjust);
        node
    }

    /// Takes a new state, in which `adjust` has changed the usual terms of tenant 1.
    pub(crate) fn follow(&mut self, adjust: impl FnOnce(&mut TenantTerms)) {
        let mut terms = [TenantTerms {
            owner: key(OWNER).public(),
            owner_nonce: Nonce(0),
            weight: 1000,
            pass_policy: None,
            is_suspended: false,
            is_private: false,
            trickle_used_until: None,
        }; 3];
        terms[0].is_private = true;
        adjust(&mut terms[1]);
        self.admission.follow(START, START, (0..).map(TenantId).zip(terms).collect());
    }

    pub(crate) fn connection(&mut self, name: Name) -> ConnectionId {
        let number = self.names.iter().position(|known| *known == name).unwrap_or_else(|| {
            self.names.push(name);
            self.names.len() - 1
        });
        let address = name.split_once('@').map_or(0, |(_, address)| address.parse().unwrap());
        ConnectionId { origin: Origin { address, is_named: name == "named gateway" }, number: number as u64 }
    }

    pub(crate) fn named(&self, calls: Vec<(SignedCall, ConnectionId)>) -> Vec<(SignedCall, Name)> {
        calls.into_iter().map(|(call, from)| (call, self.names[from.number as usize])).collect()
    }

    pub(crate) fn offer(&mut self, from: Name, call: &SignedCall, copies: usize) {
        let connection = self.connection(from);
        for _ in 0..copies {
            let offered = self.admission.offer(self.now, call.clone(), None, connection);
            self.refused_at_once.extend(offered.err().map(|why| (from, why)));
        }
    }

    pub(crate) fn offer_with_pass(&mut self, from: Name, call: &SignedCall, pass: &[u8]) {
        let connection = self.connection(from);
        let offered = self.admission.offer(self.now, call.clone(), Some(pass), connection);
        self.refused_at_once.extend(offered.err().map(|why| (from, why)));
    }

    /// Runs the next check of signatures, however soon that is. Returns whether there was one.
    pub(crate) fn check_once(&mut self) -> bool {
        let due = self.admission.next_check(self.now);
        if due == Time::NEVER {
            return false;
        }
        self.now = self.now.max(due);
        let check = self.admission.start_check(self.now, self.now).unwrap();
        self.admission.finish_check(self.now, check.run(&self.verifier));
        true
    }

    pub(crate) fn check(&mut self) {
        while self.check_once() {}
    }

    pub(crate) fn take(&mut self, bytes_max: usize) -> Vec<(SignedCall, Name)> {
        let taken = self.admission.take(self.now, bytes_max, |_| false);
        self.named(taken.calls)
    }

    /// Checks all that was offered, and takes a batch at the end of the round.
    pub(crate) fn round(&mut self, bytes_max: usize) -> Vec<(SignedCall, Name)> {
        let end = self.now + ROUND;
        self.check();
        self.now = self.now.max(end);
        self.take(bytes_max)
    }

    /// Those since the last time, in order of connection.
    pub(crate) fn refusals(&mut self) -> Vec<(Name, Rejection)> {
        let mut refusals = std::mem::take(&mut self.refused_at_once);
        refusals.extend(
            self.admission
                .take_refusals(self.now)
                .into_iter()
                .map(|it| (self.names[it.connection.number as usize], it.why)),
        );
        refusals.sort_by_key(|(name, _)| *name);
        refusals
    }
}
