//! The addresses that an operator lists.

use std::net::IpAddr;

use ipnet::IpNet;
use serde::{Deserialize, Serialize};

/// One IP address, or all that share a prefix, such as `10.4.0.0/16`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Prefix(IpNet);

impl Prefix {
    pub(crate) fn any_contains(prefixes: &[Self], address: IpAddr) -> bool {
        prefixes.iter().any(|prefix| prefix.0.contains(&address.to_canonical()))
    }

    pub(crate) fn addresses(self) -> usize {
        2usize.saturating_pow((self.0.max_prefix_len() - self.0.prefix_len()).into())
    }
}

impl From<IpAddr> for Prefix {
    fn from(address: IpAddr) -> Self {
        Self(address.to_canonical().into())
    }
}

impl From<[u8; 4]> for Prefix {
    fn from(address: [u8; 4]) -> Self {
        IpAddr::from(address).into()
    }
}

impl TryFrom<String> for Prefix {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        match (text.parse::<IpAddr>(), text.parse::<IpNet>()) {
            (Ok(address), _) => Ok(address.into()),
            (_, Ok(prefix)) if prefix == prefix.trunc() => Ok(Self(prefix)),
            // This is how `ip address` shows one machine, so it need not mean the whole network.
            (_, Ok(prefix)) => Err(format!(
                "write {} for that one address, or {} for its whole network",
                prefix.addr(),
                prefix.trunc()
            )),
            _ => Err(format!(
                "{text:?} is neither an IP address, such as 10.0.0.7, nor a prefix, such as 10.4.0.0/16"
            )),
        }
    }
}

impl From<Prefix> for String {
    fn from(prefix: Prefix) -> Self {
        if prefix.addresses() == 1 { prefix.0.addr().to_string() } else { prefix.0.to_string() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_prefix_holds_its_addresses_in_either_form_and_a_doubtful_one_is_refused() {
        let listed =
            ["10.4.0.0/16", "10.9.9.9", "2001:db8::/32"].map(|it| Prefix::try_from(it.to_owned()).unwrap());
        let is_listed = |address: &str| Prefix::any_contains(&listed, address.parse().unwrap());

        assert_eq!(["10.4.200.1", "::ffff:10.9.9.9", "2001:db8:7::1"].map(is_listed), [true; 3]);
        assert_eq!(["10.5.0.1", "10.9.9.8", "2001:db9::1"].map(is_listed), [false; 3]);
        assert!(Prefix::try_from("10.4.0.7/16".to_owned()).unwrap_err().contains("or 10.4.0.0/16 for"));
        assert!(Prefix::try_from("gateway.example".to_owned()).unwrap_err().contains("neither"));
    }
}
