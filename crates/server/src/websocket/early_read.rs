//! **`socket.early-read`.** A read in the socket's URL is served a round trip before the client could have sent it.
//! It is one `Query` request, in hex, in the parameter `read`, and is answered as soon as the socket is open.

use tess_protocol::api::Request;
use tess_protocol::{Malformed, decode, encode};

use crate::requests::Screened;

/// The parameter `read` of `GET /v1/socket`.
pub(crate) struct EarlyRead {
    pub(super) screened: Screened,
    /// The client sends this first, since it cannot tell whether the server or a proxy has ignored the parameter.
    pub(super) repeat: Vec<u8>,
}

impl EarlyRead {
    pub(crate) fn parse(text: &str) -> Result<Self, Malformed> {
        let Ok(Ok(query @ Request::Query(..))) = hex::decode(text).map(|bytes| decode(&bytes)) else {
            return Err(Malformed("`read` is one Query request, in hex".into()));
        };
        let (repeat, mut screened) = (encode(std::slice::from_ref(&query)), Screened::default());
        screened.add(query);
        Ok(Self { screened, repeat })
    }
}
