//! Rule `calls.paused`. An owner can keep clients' calls from some cells for a while, so that those come to rest.

use borsh::{BorshDeserialize, BorshSerialize};
use tess_crypto::Hash;

use crate::keys::TENANTS;
use crate::{TenantId, Time};

/// A manager's method. It takes a [`Paused`] and a number of seconds, which replaces any earlier time for the same. 0 ends the pause.
pub const PAUSE: &str = "pause";
/// Every pause ends by itself, so a command that is killed leaves no cell paused for good.
pub const PAUSE_SECONDS_MAX: u32 = 24 * 60 * 60;
/// For one tenant on one subnet.
pub const PAUSES_MAX: usize = 64;

const PAUSES: u8 = 0x27;

/// The cells that have this number and run this module, as far as each is given. A cell that is upgraded leaves a pause of its old module.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Paused {
    pub number: Option<u32>,
    pub module: Option<Hash>,
}

/// A tenant's pauses on one subnet, each with its end. Some may have ended.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Pauses(pub Vec<(Paused, Time)>);

impl Pauses {
    pub fn key(tenant: TenantId) -> [u8; 4] {
        let [high, low] = tenant.0.to_be_bytes();
        [TENANTS, PAUSES, high, low]
    }

    #[inline]
    pub fn cover(&self, number: u32, module: &Hash, now: Time) -> bool {
        self.0.iter().any(|(paused, end)| {
            now < *end
                && paused.number.is_none_or(|it| it == number)
                && paused.module.is_none_or(|it| it == *module)
        })
    }
}
