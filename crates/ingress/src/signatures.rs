//! Checks the signatures of calls and their passes, many at once.
//!
//! **`passes.remembered`.** A node remembers up to 65,536 good passes, whole, and does not check their
//! signatures again, in its clients' calls or in batches. In a batch, a pass leaves out its issuer and its
//! times if they are those of the pass before it.
//!
//! **`batches.coordinates`.** Two fifths of a check are spent on finding the x of each point, unless the processor has IFMA. While CPU is
//! short (`time.stretch`), an author that has found them sends them after its batch, in 96 bytes for each call. They are no part of the
//! batch, and are not logged or served. A checker tests them, and finds any that are false or missing for itself.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use tess_crypto::{BatchLibrary, Coordinates, SignatureBatch};
use tess_protocol::api::Rejection;
use tess_protocol::{IssuedPass, Pass, PassSubject, SignedCall};

/// They take 12 MB when all are in use.
const PLACES: usize = 1 << 16;

/// Rule `batches.coordinates`. The x of a call's R, of its sender's key and of its pass's R, with zeros for any that is not known.
pub type CallCoordinates = [[u8; 32]; 3];

/// Rule `passes.remembered`. Checks calls, and remembers the good passes that it has seen lately. Clones share that memory.
///
/// A pass is remembered whole, with all that its issuer signed. So the memory saves work, and never changes a verdict.
#[derive(Clone)]
pub struct CallVerifier {
    /// Each pass has one place, and displaces whatever was there.
    good_passes: Arc<Mutex<Vec<Place>>>,
    library: BatchLibrary,
}

type Place = Option<Box<(PassSubject, IssuedPass)>>;

impl Default for CallVerifier {
    fn default() -> Self {
        Self::with_library(BatchLibrary::default())
    }
}

impl CallVerifier {
    /// For tests, which must reach both libraries on any processor.
    pub fn with_library(library: BatchLibrary) -> Self {
        Self { good_passes: Arc::new(Mutex::new(vec![None; PLACES])), library }
    }

    /// Whether every call bears its sender's signature, and every pass its issuer's.
    pub fn all_signed<'a>(&self, calls: impl IntoIterator<Item = &'a SignedCall>) -> bool {
        self.all_signed_with(
            SignatureBatch::with_library(self.library),
            calls.into_iter().map(|call| (call, None)),
        )
    }

    /// The same, and whether some `others` are good too. They are checked in one equation.
    pub fn all_signed_with<'a>(
        &self,
        others: SignatureBatch,
        calls: impl IntoIterator<Item = (&'a SignedCall, Option<&'a CallCoordinates>)>,
    ) -> bool {
        let (calls, given): (Vec<_>, Vec<_>) = calls.into_iter().unzip();
        let (signatures, with_new_passes) = self.signatures(others, &calls, &given);
        let are_good = signatures.verify();
        if are_good {
            self.remember(with_new_passes.into_iter().map(|index| calls[index]));
        }
        are_good
    }

    /// For each call, what the check has found, or what is wrong with its signature or else with its pass.
    pub(crate) fn verdicts(&self, calls: &[&SignedCall]) -> Vec<Result<CallCoordinates, Rejection>> {
        let (signatures, with_new_passes) =
            self.signatures(SignatureBatch::with_library(self.library), calls, &[]);
        let mut verdicts = vec![Ok(CallCoordinates::default()); calls.len()];
        // Which call each signature belongs to, and whether it is its pass's.
        let owner = |position: usize| {
            position.checked_sub(calls.len()).map_or((position, false), |nth| (with_new_passes[nth], true))
        };
        match signatures.coordinates_or_forged() {
            Ok(found) => {
                for (position, Coordinates { r, key }) in found.into_iter().enumerate() {
                    let (call, is_pass) = owner(position);
                    if let Ok(it) = &mut verdicts[call] {
                        *it = if is_pass { [it[0], it[1], r] } else { [r, key, it[2]] };
                    }
                }
            }
            Err(forged) => {
                for (call, is_pass) in forged.into_iter().rev().map(owner) {
                    verdicts[call] = Err(if is_pass { Rejection::BadPass } else { Rejection::BadSignature });
                }
            }
        }
        self.remember(with_new_passes.into_iter().filter(|it| verdicts[*it].is_ok()).map(|it| calls[it]));
        verdicts
    }

    /// Adds the signatures of all the calls, and then those of the passes that are not remembered, with the indices of their calls.
    fn signatures(
        &self,
        mut signatures: SignatureBatch,
        calls: &[&SignedCall],
        given: &[Option<&CallCoordinates>],
    ) -> (SignatureBatch, Vec<usize>) {
        let good_passes = self.lock();
        let is_new = |call: &SignedCall| {
            call.pass().is_some_and(|pass| {
                good_passes[place_of(pass)].as_deref() != Some(&(call.pass_subject(), *pass))
            })
        };
        let with_new_passes = Vec::from_iter((0..calls.len()).filter(|index| is_new(calls[*index])));
        drop(good_passes);

        let given = |index: usize| given.get(index).copied().flatten().copied().unwrap_or_default();
        for (index, call) in calls.iter().enumerate() {
            let [r, key, _] = given(index);
            signatures.push_with(
                call.sender(),
                SignedCall::NAMESPACE,
                &call.id().0.0,
                call.signature(),
                Coordinates { r, key },
            );
        }
        for &index in &with_new_passes {
            let (call, given) = (calls[index], Coordinates { r: given(index)[2], ..Coordinates::default() });
            let IssuedPass { issuer, pass } = call.pass().expect("it has a new one");
            signatures.push_with(
                *issuer,
                Pass::NAMESPACE,
                &pass.message(call.pass_subject()),
                pass.signature,
                given,
            );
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
