//! The headers in which an HTTP proxy names its client: `Forwarded` (RFC 7239) and `X-Forwarded-For`.

use std::iter;
use std::net::IpAddr;

use hyper::HeaderMap;
use hyper::header::{FORWARDED, HeaderValue};

use crate::Prefix;

/// The client that a request from `peer` names, if that is one of `proxies`.
///
/// A proxy appends to one of the headers, and passes on whatever its client wrote in either. So only the last address that
/// is not a proxy's is believed, and none is if the two headers differ.
pub(super) fn client(proxies: &[Prefix], peer: IpAddr, headers: &HeaderMap) -> Option<IpAddr> {
    if !Prefix::any_contains(proxies, peer) {
        return None;
    }
    let last = |name, take_hop: fn(&mut &[u8]) -> Option<Hop>| {
        let lines = headers.get_all(name).into_iter().rev().map(HeaderValue::as_bytes);
        let mut hops = lines.flat_map(|mut line| iter::from_fn(move || take_hop(&mut line))).peekable();
        hops.peek().filter(|hop| **hop != Hop::Unnamed)?;
        let mut addresses = hops.map(|hop| if let Hop::From(address) = hop { Some(address) } else { None });
        Some(addresses.find(|it| it.is_none_or(|address| !Prefix::any_contains(proxies, address))).flatten())
    };
    match (last(FORWARDED.as_str(), take_element), last("x-forwarded-for", take_node)) {
        (Some(one), Some(other)) if one != other => None,
        (one, other) => one.or(other)?,
    }
}

/// What one proxy has said of its client.
#[derive(PartialEq)]
enum Hop {
    From(IpAddr),
    /// It hides the address, or what it wrote is malformed.
    Unknown,
    /// It has no `for`.
    Unnamed,
}

/// Takes the last address off a line of `X-Forwarded-For`.
fn take_node(line: &mut &[u8]) -> Option<Hop> {
    take_while(line, is_between_elements);
    (!line.is_empty()).then(|| hop_of(take_while(line, |byte| byte != b',').trim_ascii()))
}

/// Takes the last element off a line of `Forwarded`.
///
/// A line is read from its end, since a client may have written its start, with a quote that it never closed.
fn take_element(line: &mut &[u8]) -> Option<Hop> {
    take_while(line, is_between_elements);
    let mut hop = (!line.is_empty()).then_some(Hop::Unnamed)?;
    loop {
        take_while(line, |byte| b"; \t".contains(&byte));
        if line.last().is_none_or(|byte| *byte == b',') {
            return Some(hop);
        }
        match take_pair(line) {
            Some((name, _)) if !name.eq_ignore_ascii_case(b"for") => {}
            Some((_, node)) if hop == Hop::Unnamed => hop = hop_of(&node),
            _ => return Some(Hop::Unknown),
        }
    }
}

/// Takes the last name and value. Proxies often leave out the quotes that a colon or a bracket needs.
fn take_pair<'a>(line: &mut &'a [u8]) -> Option<(&'a [u8], Vec<u8>)> {
    let is_plain = |byte| !b",;=\" \t".contains(&byte);
    let value = match line.strip_suffix(b"\"") {
        Some(rest) => {
            // Each quote inside a string follows a backslash.
            let opening = rest.windows(2).rposition(|pair| pair == b"=\"")? + 1;
            *line = &rest[..opening];
            unquote(&rest[opening + 1..])?
        }
        None => take_while(line, is_plain).to_vec(),
    };
    *line = line.strip_suffix(b"=")?;
    let name = take_while(line, is_plain);
    let follows_a_separator = line.trim_ascii_end().last().is_none_or(|byte| b",;".contains(byte));
    (follows_a_separator && !name.is_empty()).then_some((name, value))
}

fn unquote(inside: &[u8]) -> Option<Vec<u8>> {
    let (mut bytes, mut value) = (inside.iter().copied(), Vec::new());
    while let Some(byte) = bytes.next() {
        value.push(if byte == b'\\' { bytes.next() } else { Some(byte).filter(|it| *it != b'"') }?);
    }
    Some(value)
}

fn is_between_elements(byte: u8) -> bool {
    b", \t".contains(&byte)
}

/// Takes such bytes off the end.
fn take_while<'a>(line: &mut &'a [u8], test: impl Fn(u8) -> bool) -> &'a [u8] {
    let taken;
    (*line, taken) = line.split_at(line.iter().rposition(|byte| !test(*byte)).map_or(0, |at| at + 1));
    taken
}

/// A node may have brackets, and a port that is a number or is obfuscated.
fn hop_of(node: &[u8]) -> Hop {
    let node = String::from_utf8_lossy(node);
    let address = node.parse::<IpAddr>().or_else(|_| match node.strip_prefix('[') {
        Some(rest) => rest.split_once(']').unwrap_or_default().0.parse(),
        None => node.split_once(':').unwrap_or_default().0.parse(),
    });
    address.map_or(Hop::Unknown, |address| Hop::From(address.to_canonical()))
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
            (&[(short, "198.51.100.1, 192.0.2.7, ,")], Some("192.0.2.7")),
            (&[(long, "for=192.0.2.7;;, "), (long, "")], Some("192.0.2.7")),
            (&[(long, r#"for="192.0.2.7:_p""#)], Some("192.0.2.7")),
            (&[(long, r#"for="[::ffff:192.0.2.7]:_p""#)], Some("192.0.2.7")),
            (&[(long, r#"for="192.0.\2.7""#)], Some("192.0.2.7")),
            (&[(long, "for=2001:db8::7; host=a:80")], Some("2001:db8::7")),
            (&[(long, "for=198.51.100.1, proto=https"), (short, "192.0.2.7")], Some("192.0.2.7")),
            (&[(long, "for=198.51.100.1, proto=https")], None),
            (&[(long, "for=198.51.100.1, proto=https, for=10.0.0.2")], None),
            (&[(long, r#"for=192.0.2.7;host="a";for="198.51.100.1""#)], None),
            (&[(long, r#"for=192.0.2.7;host="a"for=198.51.100.1"#)], None),
        ] {
            assert_eq!(named("10.0.0.1", lines).as_deref(), expected, "{lines:?}");
            assert_eq!(named("192.0.2.9", lines), None);
        }
    }

    /// Bug 4036. A client chooses its host, and all that comes before the proxy's element.
    #[test]
    fn nothing_that_a_client_writes_changes_its_address() {
        let pieces = ["", "\"", "\\", ",", ";", "=", " ", "for=198.51.100.1", "for=\"198.51.100.1"];
        let texts = (0..pieces.len().pow(4)).map(|number| {
            [0, 1, 2, 3].map(|it| pieces[number / pieces.len().pow(it) % pieces.len()]).concat()
        });
        for text in texts {
            let host = text.replace('\\', "\\\\").replace('"', "\\\"");
            for own in
                [format!(r#"for=192.0.2.7;host="{host}""#), format!(r#"host="{host}";for="192.0.2.7""#)]
            {
                for line in [own.clone(), format!("{text}, {own}")] {
                    assert_eq!(named("10.0.0.1", &[("forwarded", &line)]).unwrap(), "192.0.2.7", "{line}");
                }
            }
        }
    }
}
