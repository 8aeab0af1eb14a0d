//! Listening ports.

use std::io::ErrorKind;

use anyhow::{Result, anyhow};
use tess_net::Listener;

/// `setting` is the name under `[listen]` that would choose another address.
pub async fn listen(address: &str, setting: &str) -> Result<Listener> {
    let advice = format!("set `{setting}` under [listen] to");
    Listener::bind(address).await.map_err(|error| match error.kind() {
        ErrorKind::AddrInUse => {
            anyhow!("{address} is in use; stop what is using it, or {advice} a free port")
        }
        _ => anyhow!("cannot listen on `{address}`: {error}; {advice} a host:port of this machine"),
    })
}
