//! Where the client API is served, as people write it.

use crate::Malformed;

/// `host[:port]` or `https://host[:port]`, and then a path if a proxy serves the API under one.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ApiAddress<'a> {
    pub uses_tls: bool,
    /// The host, and the port if one was given.
    authority: &'a str,
    has_port: bool,
    /// It has no `/` at its end.
    path: &'a str,
}

impl<'a> ApiAddress<'a> {
    pub fn parse(text: &'a str) -> Result<Self, Malformed> {
        let (uses_tls, rest) = text.strip_prefix("https://").map_or((false, text), |rest| (true, rest));
        let (authority, path) = rest.split_at(rest.find('/').unwrap_or(rest.len()));
        let (host, port) = match authority.rsplit_once(':').filter(|_| !authority.ends_with(']')) {
            Some((host, port)) => (host, Some(port)),
            None => (authority, None),
        };
        let is_valid = !host.is_empty()
            && (!host.contains(':') || host.starts_with('[') && host.ends_with(']'))
            && port.is_none_or(|port| port.parse::<u16>().is_ok())
            && rest.bytes().all(|byte| byte.is_ascii_graphic() && !b"?#@".contains(&byte));
        if !is_valid {
            return Err(Malformed(format!(
                "`{text}` is not an address. Write `host:port`, or `https://host:port` for TLS, with an IPv6 address in brackets"
            )));
        }
        Ok(Self { uses_tls, authority, has_port: port.is_some(), path: path.trim_end_matches('/') })
    }

    /// `host:port`.
    pub fn socket(&self) -> String {
        let usual = if self.uses_tls { 443 } else { 80 };
        if self.has_port { self.authority.into() } else { format!("{}:{usual}", self.authority) }
    }

    pub fn websocket_url(&self) -> String {
        format!("{}://{}{}/v1/socket", if self.uses_tls { "wss" } else { "ws" }, self.authority, self.path)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_address_may_leave_out_its_port_and_may_have_a_path() {
        for (text, socket, url) in [
            ("shop:7200", "shop:7200", "ws://shop:7200/v1/socket"),
            ("shop", "shop:80", "ws://shop/v1/socket"),
            ("https://shop", "shop:443", "wss://shop/v1/socket"),
            ("https://shop:443/", "shop:443", "wss://shop:443/v1/socket"),
            ("https://[::1]", "[::1]:443", "wss://[::1]/v1/socket"),
            ("[::1]:80/tess/", "[::1]:80", "ws://[::1]:80/tess/v1/socket"),
        ] {
            let address = ApiAddress::parse(text).unwrap();
            assert_eq!((&*address.socket(), &*address.websocket_url()), (socket, url));
        }
    }

    #[test]
    fn any_other_address_is_refused_by_name() {
        for text in
            ["", "wss://shop:443", "http://shop:80", "shop:99999", "::1:80", "shop:80 ", "https://", "a:1?b"]
        {
            assert!(ApiAddress::parse(text).unwrap_err().0.starts_with(&format!("`{text}`")));
        }
    }
}
