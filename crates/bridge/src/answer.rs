//! What the bridge answers a request with.

use std::fmt::Display;
use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use hyper::StatusCode;
use serde_json::{Value, json};
use tess_client::Error;
use tess_session::names::NoSuchName;

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(super) struct Answer {
    pub(super) status: u16,
    pub(super) json: String,
}

impl Answer {
    pub(super) fn new(status: StatusCode, json: &Value) -> Self {
        Self { status: status.as_u16(), json: format!("{json}\n") }
    }

    /// For a request that has changed nothing.
    pub(super) fn error(status: StatusCode, error: impl Display) -> Self {
        Self::new(status, &json!({ "error": format!("{error:#}") }))
    }

    /// For a failure to seal, which lies either in the request or in the keyring's disk.
    pub(super) fn of_sealing(error: anyhow::Error) -> Self {
        match error.downcast_ref::<io::Error>() {
            Some(cause) if cause.kind() != io::ErrorKind::InvalidInput => error.into(),
            _ => Self::bad_request(error),
        }
    }

    /// For a request whose idempotency key cannot be looked up.
    pub(super) fn of_unreadable_store(error: anyhow::Error) -> Self {
        let error = format!("a request with this key may have run: {error:#}");
        Self::new(StatusCode::BAD_GATEWAY, &json!({ "verdict": "unknown", "error": error }))
    }

    pub(super) fn bad_request(error: impl Display) -> Self {
        Self::error(StatusCode::BAD_REQUEST, error)
    }
}

/// For an error of the network, before any call was signed.
impl From<anyhow::Error> for Answer {
    fn from(error: anyhow::Error) -> Self {
        if matches!(error.downcast_ref(), Some(Error::Rejected(_))) {
            return Self::bad_request(error);
        }
        let is_absent = error.is::<NoSuchName>()
            || matches!(error.downcast_ref(), Some(Error::UnknownCell { .. } | Error::UnknownSubnet(_)));
        Self::error(if is_absent { StatusCode::NOT_FOUND } else { StatusCode::SERVICE_UNAVAILABLE }, error)
    }
}

impl From<Error> for Answer {
    fn from(error: Error) -> Self {
        anyhow::Error::new(error).into()
    }
}

impl From<tess_query::Error> for Answer {
    fn from(error: tess_query::Error) -> Self {
        match error {
            tess_query::Error::Client(error) => error.into(),
            tess_query::Error::Unfit(error) => Self::bad_request(error),
            tess_query::Error::TooManyRounds => Self::error(StatusCode::UNPROCESSABLE_ENTITY, error),
        }
    }
}
