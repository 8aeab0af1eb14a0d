use std::str::FromStr;

/// One of `count` even shares of the users. Written `index/count`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Part {
    pub index: u32,
    pub count: u32,
}

impl Part {
    /// A user's number decides its wallet, and so its subnet. Scrambled, it decides nothing.
    pub(super) fn has(self, user: u32) -> bool {
        (user.wrapping_mul(0x9e37_79b9) >> 8) % self.count == self.index
    }

    pub(super) fn split(self, ways: u32) -> impl Iterator<Item = Self> {
        (0..ways).map(move |way| Self { index: self.index + way * self.count, count: self.count * ways })
    }

    /// The first part also watches the nodes, and makes the final reads.
    pub fn leads(self) -> bool {
        self.index == 0
    }
}

impl Default for Part {
    fn default() -> Self {
        Self { index: 0, count: 1 }
    }
}

impl FromStr for Part {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse = |(index, count): (&str, &str)| {
            Some(Self { index: index.parse().ok()?, count: count.parse().ok()? })
        };
        let part = text.split_once('/').and_then(parse).filter(|part| part.index < part.count);
        part.ok_or("three parts, for instance, are 0/3, 1/3 and 2/3")
    }
}
