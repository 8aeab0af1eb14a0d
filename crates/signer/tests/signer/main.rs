//! The signer's rules in every state of a small subnet, and its keys against a caller that asks for the wrong things.

mod handover;
mod keys;
mod model;
mod rules;
