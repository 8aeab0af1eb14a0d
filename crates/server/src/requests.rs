//! Decodes a client's requests. One that is only too large is rejected by itself, because others share its socket.

use borsh::BorshDeserialize;
use bytes::Bytes;
use tess_protocol::api::{self, Rejection, Request, Response};
use tess_protocol::limits::{FRAME_REQUESTS_MAX, FRAME_STATUS_REQUESTS_MAX, PASS_BYTES_MAX};
use tess_protocol::{Malformed, SignedCall};

/// The first bytes of [`Request::Call`] and [`Request::CallWithPass`].
const CALL: u8 = 0;
const CALL_WITH_PASS: u8 = 4;

/// The requests of one message, parted into those for the service and the answers to the others.
#[derive(Debug, Default, PartialEq)]
pub(crate) struct Screened {
    pub(crate) requests: Vec<Request>,
    pub(crate) rejections: Vec<Response>,
}

/// Why a whole message is ignored.
#[derive(Debug, PartialEq, thiserror::Error)]
pub(crate) enum BadMessage {
    #[error("malformed: a frame has at most {0} {1}")]
    TooMany(usize, &'static str),
    #[error("the frame was ignored: {0}")]
    Malformed(#[from] Malformed),
}

impl Screened {
    /// Decodes a Borsh list of requests.
    pub(crate) fn decode(mut bytes: &[u8]) -> Result<Self, BadMessage> {
        let count = take::<u32>(&mut bytes)? as usize;
        if count > FRAME_REQUESTS_MAX {
            return Err(BadMessage::TooMany(FRAME_REQUESTS_MAX, "requests"));
        }
        let mut screened =
            Self { requests: Vec::with_capacity(count.min(bytes.len())), rejections: Vec::new() };
        for _ in 0..count {
            if let [kind @ (CALL | CALL_WITH_PASS), rest @ ..] = bytes {
                bytes = rest;
                let call = take::<Vec<u8>>(&mut bytes)?;
                let pass = (*kind == CALL_WITH_PASS).then(|| take::<Vec<u8>>(&mut bytes)).transpose()?;
                screened.add_call(call.into(), pass.map(Bytes::from))?;
            } else {
                screened.add(take(&mut bytes)?);
            }
        }
        if !bytes.is_empty() {
            return Err(Malformed("bytes are left over".into()).into());
        }
        let statuses = screened.requests.iter().filter(|request| matches!(request, Request::Status(_)));
        if statuses.count() > FRAME_STATUS_REQUESTS_MAX {
            return Err(BadMessage::TooMany(FRAME_STATUS_REQUESTS_MAX, "requests for the status"));
        }
        Ok(screened)
    }

    pub(crate) fn add_call(&mut self, call: Bytes, pass: Option<Bytes>) -> Result<(), Malformed> {
        if let Some(id) = SignedCall::id_if_oversize(&call) {
            self.rejections.push(Response::NotAccepted(id, Rejection::ReadTooLarge));
            return Ok(());
        }
        let call = SignedCall::parse(call)?;
        self.add(match pass {
            Some(pass) => Request::CallWithPass(call, pass),
            None => Request::Call(call),
        });
        Ok(())
    }

    pub(crate) fn add(&mut self, request: Request) {
        let too_large = Rejection::ReadTooLarge;
        self.rejections.push(match &request {
            Request::CallWithPass(call, pass) if pass.len() > PASS_BYTES_MAX => {
                Response::NotAccepted(call.id(), too_large)
            }
            Request::Read(tag, api::Read { ranges, .. })
            | Request::Query(tag, api::Query { ranges, .. })
            | Request::QueryFor(tag, api::Query { ranges, .. }, _)
                if api::is_too_large(ranges) =>
            {
                Response::Read(*tag, Err(too_large))
            }
            Request::Subscribe(tag, subscription) if api::is_too_large(&subscription.ranges) => {
                // A rejection ends the subscription, and so also an earlier one with this tag.
                self.requests.push(Request::Unsubscribe(*tag));
                Response::Update(*tag, Err(too_large))
            }
            _ => return self.requests.push(request),
        });
    }
}

fn take<T: BorshDeserialize>(bytes: &mut &[u8]) -> Result<T, Malformed> {
    T::deserialize(bytes).map_err(|error| Malformed(error.to_string()))
}
