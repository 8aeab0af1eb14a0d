//! The headers in which an HTTP proxy names its client: `Forwarded` (RFC 7239) and `X-Forwarded-For`.

use std::net::{IpAddr, SocketAddr};

use hyper::HeaderMap;
use hyper::header::FORWARDED;

use crate::Prefix;

/// The client that a request from `peer` names, if that is one of `proxies`.
///
/// A proxy appends to one of the headers, and passes on whatever its client wrote in either. So only the last address that
/// is not a proxy's is believed, and none is if the two headers differ.
pub(super) fn client(proxies: &[Prefix], peer: IpAddr, headers: &HeaderMap) -> Option<IpAddr> {
    if !Prefix::any_contains(proxies, peer) {
        return None;
    }
    let last = |name, node_of: fn(&str) -> Option<&str>| {
        let elements =
            headers.get_all(name).into_iter().rev().flat_map(|line| line.as_bytes().rsplit(|it| *it == b','));
        let mut addresses = elements.map(|it| address_of(node_of(str::from_utf8(it).ok()?)?)).peekable();
        addresses.peek()?;
        Some(addresses.find(|it| it.is_none_or(|address| !Prefix::any_contains(proxies, address))).flatten())
    };
    match (last(FORWARDED.as_str(), for_parameter), last("x-forwarded-for", |element| Some(element))) {
        (Some(one), Some(other)) if one != other => None,
        (one, other) => one.or(other)?,
    }
}

fn for_parameter(element: &str) -> Option<&str> {
    let mut pairs = element.rsplit(';').filter_map(|pair| pair.trim().split_once('='));
    pairs.find(|(name, _)| name.eq_ignore_ascii_case("for")).map(|(_, node)| node)
}

/// A node may have quotes, brackets and a port.
fn address_of(node: &str) -> Option<IpAddr> {
    let node = node.trim().trim_matches('"');
    let with_port = node.parse().map(|address: SocketAddr| address.ip());
    with_port.or_else(|_| node.trim_matches(['[', ']']).parse()).ok().map(|address| address.to_canonical())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn named(peer: &str, lines: &[(&'static str, &str)]) -> Option<String> {
        let proxies = [Prefix::try_from("10.0.0.0/8".to_owned()).unwrap()];
        let mut headers = HeaderMap::new();
        lines.iter().for_each(|(name, value)| _ = headers.append(*name, value.parse().unwrap()));
        client(&proxies, peer.parse().unwrap(), &headers).map(|address| address.to_string())
    }

    #[test]
    fn only_what_a_listed_proxy_has_added_is_believed() {
        let (short, long) = ("x-forwarded-for", "forwarded");
        for (lines, expected) in [
            (&[(short, "192.0.2.7")][..], Some("192.0.2.7")),
            (&[(short, "198.51.100.1, 192.0.2.7:4000, 10.0.0.2")], Some("192.0.2.7")),
            (&[(short, "198.51.100.1"), (short, "2001:db8::7")], Some("2001:db8::7")),
            (&[(long, r#"for=198.51.100.1, proto=https;For="[2001:db8::7]:99""#)], Some("2001:db8::7")),
            (&[(long, "for=192.0.2.7"), (short, "192.0.2.7")], Some("192.0.2.7")),
            (&[(long, "for=198.51.100.1"), (short, "192.0.2.7")], None),
            (&[(long, "for=unknown"), (short, "198.51.100.1")], None),
            (&[(short, "198.51.100.1, nonsense")], None),
            (&[], None),
        ] {
            assert_eq!(named("10.0.0.1", lines).as_deref(), expected, "{lines:?}");
            assert_eq!(named("192.0.2.9", lines), None);
        }
    }
}
