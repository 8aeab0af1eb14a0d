//! Wallets and sections together, in the test kit.

mod buying;
mod giving;
mod holding;
mod impostors;
mod village;
