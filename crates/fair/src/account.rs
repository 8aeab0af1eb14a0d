//! Whom work is charged to.

use std::net::IpAddr;

use borsh::{BorshDeserialize, BorshSerialize};

/// A party or a class of work that has a share of a queue: a peer, an address, a tenant or a verified client, say.
///
/// An id only has to differ from the others under the same parent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Account {
    /// Names the account.
    pub id: u64,
    pub(crate) weight: u64,
}

impl Account {
    /// An account with a weight of 1.
    pub const fn new(id: u64) -> Self {
        Self { id, weight: 1 }
    }

    /// Accounts under the same parent share in proportion to their weights. A weight of 0 counts as 1.
    pub const fn weighted(id: u64, weight: u64) -> Self {
        Self { id, weight: if weight == 0 { 1 } else { weight } }
    }
}

/// Where a connection comes from. Connections cost nothing to open, so all that have one origin share one account.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct Origin {
    /// An IPv4 address, or the first 48 bits of an IPv6 address, since one site may have all the addresses under those.
    /// A named address keeps 64.
    pub address: u64,
    /// Whether the operator has named the address as a gateway's.
    pub is_named: bool,
}

impl Origin {
    /// The origin of a connection from `address`.
    pub fn new(address: IpAddr, is_named: bool) -> Self {
        let address = match address.to_canonical() {
            IpAddr::V4(address) => address.to_bits().into(),
            IpAddr::V6(address) => (address.to_bits() >> 64) as u64 & if is_named { !0 } else { !0 << 16 },
        };
        Self { address, is_named }
    }

    /// The name under which a gateway tells replicas of this reader. It is the same at every gateway, and too short to give the
    /// address away.
    pub fn digest(self) -> u16 {
        (self.address.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 48) as u16
    }
}

/// One client's connection. It carries its origin, so that the account follows the work through every queue.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct ConnectionId {
    /// Where it comes from.
    pub origin: Origin,
    /// Never reused.
    pub number: u64,
}

impl ConnectionId {
    /// A connection with the default origin, for a shell that has no addresses.
    pub const fn local(number: u64) -> Self {
        Self { origin: Origin { address: 0, is_named: false }, number }
    }

    /// The path of the work that comes by this connection: the class, the address, and the connection.
    ///
    /// The named addresses are one class and all others are the second. So each class is assured half, however many
    /// addresses the other has.
    pub fn path(self) -> [Account; 3] {
        [self.origin.is_named.into(), self.origin.address, self.number].map(Account::new)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_ipv6_site_is_one_origin_unless_the_operator_has_named_its_networks() {
        let origins = |is_named| {
            ["2001:db8:7:1::1", "2001:db8:7:ff00::1", "2001:db8:8::1"]
                .map(|it| Origin::new(it.parse().unwrap(), is_named))
        };

        assert!(matches!(origins(false), [one, same, other] if one == same && one != other));
        assert!(matches!(origins(true), [one, other, _] if one != other));
    }
}
