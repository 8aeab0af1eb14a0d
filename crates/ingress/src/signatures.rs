//! Checks the signatures of calls and their passes, many at once.
//!
//! **`passes.remembered`.** A node remembers up to 65,536 good passes, whole, and does not check their
//! signatures again, in its clients' calls or in batches. In a batch, a pass leaves out its issuer and its
//! times if they are those of the pass before it.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use tess_crypto::SignatureBatch;
use tess_protocol::api::Rejection;
use tess_protocol::{IssuedPass, Pass, PassSubject, SignedCall};

/// They take 12 MB when all are in use.
const PLACES: usize = 1 << 16;

/// Rule `passes.remembered`. Checks calls, and remembers the good passes that it has seen lately. Clones share that memory.
///
/// A pass is remembered whole, with all that its issuer signed. So the memory saves work, and never changes a verdict.
#[derive(Clone)]
pub struct CallVerifier {
    /// Each pass has one place, and displaces whatever was there.
    good_passes: Arc<Mutex<Vec<Place>>>,
}

type Place = Option<Box<(PassSubject, IssuedPass)>>;

impl Default for CallVerifier {
    fn default() -> Self {
        Self { good_passes: Arc::new(Mutex::new(vec![None; PLACES])) }
    }
}

impl CallVerifier {
    /// Whether every call bears its sender's signature, and every pass its issuer's.
    pub fn all_signed<'a>(&self, calls: impl IntoIterator<Item = &'a SignedCall>) -> bool {
        self.all_signed_with(SignatureBatch::new(), calls)
    }

    /// The same, and whether some `others` are good too. They are checked in one equation.
    pub fn all_signed_with<'a>(
        &self,
        others: SignatureBatch,
        calls: impl IntoIterator<Item = &'a SignedCall>,
    ) -> bool {
        let calls = Vec::from_iter(calls);
        let (signatures, with_new_passes) = self.signatures(others, &calls);
        let are_good = signatures.verify();
        if are_good {
            self.remember(with_new_passes.into_iter().map(|index| calls[index]));
        }
        are_good
    }

    /// For each call, what is wrong with its signature or else with its pass, if anything.
    pub(crate) fn faults(&self, calls: &[&SignedCall]) -> Vec<Option<Rejection>> {
        let (signatures, with_new_passes) = self.signatures(SignatureBatch::new(), calls);
        let mut faults = vec![None; calls.len()];
        for position in signatures.forged() {
            match position.checked_sub(calls.len()) {
                None => faults[position] = Some(Rejection::BadSignature),
                Some(nth) => _ = faults[with_new_passes[nth]].get_or_insert(Rejection::BadPass),
            }
        }
        self.remember(with_new_passes.into_iter().filter(|it| faults[*it].is_none()).map(|it| calls[it]));
        faults
    }

    /// Adds the signatures of all the calls, and then those of the passes that are not remembered, with the indices of their calls.
    fn signatures(
        &self,
        mut signatures: SignatureBatch,
        calls: &[&SignedCall],
    ) -> (SignatureBatch, Vec<usize>) {
        let good_passes = self.lock();
        let is_new = |call: &SignedCall| {
            call.pass().is_some_and(|pass| {
                good_passes[place_of(pass)].as_deref() != Some(&(call.pass_subject(), *pass))
            })
        };
        let with_new_passes = Vec::from_iter((0..calls.len()).filter(|index| is_new(calls[*index])));
        drop(good_passes);

        for call in calls {
            signatures.push(call.sender(), SignedCall::NAMESPACE, &call.id().0.0, call.signature());
        }
        for call in with_new_passes.iter().map(|index| calls[*index]) {
            let IssuedPass { issuer, pass } = call.pass().expect("it has a new one");
            signatures.push(*issuer, Pass::NAMESPACE, &pass.message(call.pass_subject()), pass.signature);
        }
        (signatures, with_new_passes)
    }

    fn remember<'a>(&self, calls: impl Iterator<Item = &'a SignedCall>) {
        let mut good_passes = self.lock();
        for (subject, pass) in calls.filter_map(|call| Some((call.pass_subject(), *call.pass()?))) {
            match &mut good_passes[place_of(&pass)] {
                Some(older) => **older = (subject, pass),
                empty => *empty = Some(Box::new((subject, pass))),
            }
        }
    }

    fn lock(&self) -> MutexGuard<'_, Vec<Place>> {
        self.good_passes.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// An issuer can aim its passes at one place, which only has them and that place's owner checked again.
fn place_of(IssuedPass { pass, .. }: &IssuedPass) -> usize {
    usize::from(u16::from_le_bytes([pass.signature.0[0], pass.signature.0[1]])) % PLACES
}
