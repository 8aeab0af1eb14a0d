//! Users' calls, and what comes of them.

use std::marker::PhantomData;
use std::time::Duration;

use borsh::BorshDeserialize;
use tess_cell::Call;
use tess_protocol::api::Rejection;
use tess_protocol::{CallId, Failure, TypeDigest, Verdict, decode};

use crate::{Net, User, address};

const TIME_TO_FIND_TROUBLE: Duration = Duration::from_secs(10);

/// A reply, or why there is none.
pub type Outcome<R, E> = Result<R, No<E>>;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum No<E> {
    Refused(E),
    /// For a panic, this has the file, line and message.
    Failed(Failure),
    /// The call did not run.
    TurnedAway(Rejection),
}

/// A call that has been sent.
pub struct Pending<R, E> {
    call: CallId,
    /// The digests of `R` and `E`, if the call is typed.
    types: Option<[TypeDigest; 2]>,
    outcome: PhantomData<(R, E)>,
}

impl Net {
    /// Sends a call, and waits for its outcome.
    #[track_caller]
    pub fn call<R: BorshDeserialize, E: BorshDeserialize>(
        &mut self,
        user: &User,
        call: Call<R, E>,
    ) -> Outcome<R, E> {
        let pending = self.send(user, call);
        self.wait(pending)
    }

    /// Puts a call in the next block. Calls that are sent together race.
    #[track_caller]
    pub fn send<R, E>(&mut self, user: &User, call: Call<R, E>) -> Pending<R, E> {
        let digest = |[plain, named]: [String; 2]| TypeDigest::of_json(&plain).with_names(&named);
        let types = call.types().map(|types| types.map(digest));
        let (to, method, args) = call.into_parts();
        let (network, cell) = (self.id, address(to));
        let nonce = self.subnet(to.subnet).next_nonce(cell, user.0.public());
        let call = tess_protocol::Call { network, cell, nonce, method, args: &args };
        let signed = match types {
            Some([args_type, ..]) => call.sign_typed(&user.0, [0; 8], args_type),
            None => call.sign(&user.0),
        };
        let signed = signed.expect("no node would take this call");
        let signed = match self.passes.get(&(cell.tenant, signed.sender())) {
            Some(pass) => signed.with_pass(*pass),
            None => signed,
        };
        self.endings.remove(&signed.id());
        let pending =
            Pending { call: signed.id(), types: types.map(|[_, rest @ ..]| rest), outcome: PhantomData };
        self.subnet(to.subnet).calls.push(signed);
        pending
    }

    /// Settles the net, and gives the call's outcome. If it has none by then, the clock is moved on by 10 s, since a call
    /// without room is told `Busy` only once its subnet has been silent for some time.
    #[track_caller]
    pub fn wait<R: BorshDeserialize, E: BorshDeserialize>(
        &mut self,
        pending: Pending<R, E>,
    ) -> Outcome<R, E> {
        self.settle();
        if self.outcome(&pending).is_none() {
            self.advance(TIME_TO_FIND_TROUBLE);
        }
        self.outcome(&pending).expect("the call has no outcome; does it need a subnet that is cut off?")
    }

    /// `None` while the call is under way.
    #[track_caller]
    pub fn outcome<R: BorshDeserialize, E: BorshDeserialize>(
        &self,
        pending: &Pending<R, E>,
    ) -> Option<Outcome<R, E>> {
        let [reply_type, refusal_type] = pending.types.map_or([None; 2], |types| types.map(Some));
        Some(match self.endings.get(&pending.call)? {
            Ok(Verdict::Accepted) => return None,
            Ok(Verdict::Replied(reply)) => Ok(read(reply, reply_type).expect("the reply has another type")),
            Ok(Verdict::Refused(why)) => {
                Err(No::Refused(read(why, refusal_type).expect("the refusal has another type")))
            }
            Ok(Verdict::Failed(failure)) => Err(No::Failed(failure.clone())),
            Err(rejection) => Err(No::TurnedAway(rejection.clone())),
        })
    }
}

/// The reply or refusal of a typed call starts with the digest of its type.
fn read<T: BorshDeserialize>(bytes: &[u8], expected: Option<TypeDigest>) -> Option<T> {
    let value = match expected {
        Some(expected) => TypeDigest::split_off(bytes).filter(|(named, _)| named.fits(expected))?.1,
        None => bytes,
    };
    decode(value).ok()
}
