use tess_protocol::SubnetId;

/// One of `count` even shares of the users.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Part {
    pub index: u32,
    pub count: u32,
}

impl Part {
    /// The one of `count` parts that has this user. A user's number decides its wallet, and so its subnet. Scrambled,
    /// it decides nothing.
    pub fn of(user: u32, count: u32) -> Self {
        Self { index: (user.wrapping_mul(0x9e37_79b9) >> 8) % count, count }
    }

    pub(crate) fn has(self, user: u32) -> bool {
        Self::of(user, self.count) == self
    }

    pub(crate) fn split(self, ways: u32) -> impl Iterator<Item = Self> {
        (0..ways).map(move |way| Self { index: self.index + way * self.count, count: self.count * ways })
    }

    /// Whether this part's driver lays out the subnet, watches its nodes and makes its final reads.
    pub(crate) fn tends(self, subnet: SubnetId) -> bool {
        u32::from(subnet.0) % self.count == self.index
    }

    /// The first part's driver gathers and checks the record.
    pub fn leads(self) -> bool {
        self.index == 0
    }
}

impl Default for Part {
    fn default() -> Self {
        Self { index: 0, count: 1 }
    }
}
