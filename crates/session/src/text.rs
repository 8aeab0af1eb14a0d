//! Phrases that many messages share.

use std::fmt::Display;

use tess_protocol::Certificate;

pub fn certified(certificate: &Certificate) -> String {
    format!("certified by subnet {} at height {}", certificate.header.subnet, certificate.header.height)
}

/// "1 node", "4 nodes".
pub fn count(number: usize, noun: &str) -> String {
    format!("{number} {noun}{}", if number == 1 { "" } else { "s" })
}

/// "0, 1, 2".
pub fn joined(items: impl IntoIterator<Item = impl Display>) -> String {
    Vec::from_iter(items.into_iter().map(|item| item.to_string())).join(", ")
}
