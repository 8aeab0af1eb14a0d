//! Runs a tenant's cells in `cargo test`.
//!
//! A [`Net`] has the nodes' own sandbox, gas, quotas and streams, but no consensus and no sockets. It makes a block
//! when a test asks for one, and its clock stands still until the test moves it. So each run is the same.
//!
//! ```
//! use counter::{COUNT, add};
//! use tess_kit::{Module, Net, User};
//!
//! let mut net = Net::new();
//! let counter = net.create(&Module::build("../../examples/counter"), &());
//!
//! assert_eq!(net.call(&User::named("ann"), add::call(counter, &5)), Ok(5));
//! assert_eq!(net.get(counter, &COUNT), Some(5));
//! ```
//!
//! A mistake in the test itself, such as a cell that does not compile, is a panic.

mod authenticator;
mod calls;
mod module;
mod net;
mod owner;
mod queries;
mod reads;
mod subnet;
mod user;

pub use authenticator::Authenticator;
pub use calls::{No, Outcome, Pending};
pub use module::Module;
pub use net::Net;
pub use tess_protocol::Failure;
pub use tess_protocol::manager::Quotas;
pub use user::User;

/// The same address, in the platform's words.
fn address(tess_cell::CellId { subnet, tenant, number }: tess_cell::CellId) -> tess_protocol::CellId {
    let (subnet, tenant) = (tess_protocol::SubnetId(subnet), tess_protocol::TenantId(tenant));
    tess_protocol::CellId { subnet, tenant, number }
}
