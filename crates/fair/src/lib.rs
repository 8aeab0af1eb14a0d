//! The one way in which nodes and gateways share what is short.
//!
//! All work belongs to an [`Account`], and waits in a [`FairQueue`]. Accounts nest, so a piece of work is named by a
//! *path* of them, such as class, address and connection. See `docs/design/serving.md`.
//!
//! These are all the queues and buffers that someone who is not a node can reach, in a node, a gateway or
//! both. Those that peers can reach are under `peers.budget` and `streams.bounds`. A gateway's limits for one
//! address do not hold for its `reserved` ones.
//!
//! | Where | What | Bound | Charged to | When it is full |
//! |---|---|---|---|---|
//! | both | the kernel's backlog of dials | 4,096 at most | nobody | the kernel ignores the dial, and the client's repeats it |
//! | both | connections | `clients_max`, `connections`; 64 more for each named address | address | a spare or idle one is closed (`clients.eviction`). If none may be, a gateway resets the new one |
//! | both | open files | what the disk and the links leave, for all ports together | as connections | every port's places are lowered in proportion at the start |
//! | both | handshakes | a quarter of a busy thread; 10 s | origin, by CPU time | reset (`clients.handshakes`) |
//! | both | the thread's time | | origin, by CPU time | tasks wait, and TCP holds their clients back (`clients.cpu`) |
//! | both | partly read requests, unwritten responses, the buffers of TLS and HTTP | 256 MiB; 16 MiB a connection | connection | the longest holder of much is closed (`clients.memory`) |
//! | node | requests on their way to the thread that votes | 2 MiB | origin, through the thread's time | no socket is read (`clients.calls`) |
//! | node | requests for the status | 64 a connection, which end with it | origin, by turns | closed, with the reason |
//! | node | unverified calls | 8 MiB; 400 ms | origin, by checks and by bytes | `Overloaded` (`admission.checks`) |
//! | node | verified calls | 8 MiB; as many as are in flight; three rounds (`admission.window`) | tenant, class, origin and client, by the larger of time and bytes | `Overloaded` (`admission.fair`, `admission.window`) |
//! | node | calls that wait for an outcome | 400,000; 8 connections each; 60 s | an address may have three times as many as are free | `Overloaded`. After 60 s the wait ends with `Unavailable` |
//! | node | reads, subscriptions and outcomes to prove | 32 MiB, and 8 KiB a connection | origin, by bytes proved and by memory | `Overloaded`, or closed with the reason (`proofs.fair`) |
//! | node | retained heights | four new ones a second; 16 that are over 10 s old | the new ones by all readers, the old ones by origin, then reader | the read waits for the next, or the reader that has most loses its newest (`proofs.paging`) |
//! | state | early calls | 128 KiB a client; 8 MiB a tenant | client, tenant | `NonceEarly` (`nonces.early`) |
//! | state | inboxes | 16,384 a cell; 65,536 a tenant | cell, tenant | `Overloaded`, except at lightly loaded cells (`calls.share`) |
//! | state | nonces | the storage quota; half of it for callers without a pass, and then one a second | tenant; past that half, author and then address | `Overloaded` (`admission.new-keys`), `TenantFull` or `PassRequired` (`calls.guests`) |
//! | state | replies | 64 MiB a second, and 2 MiB a block | tenant, by gas | messages wait for the next block. No outcome is pruned early (`outcomes.bytes`) |
//! | gateway | requests on their way to the main thread | 2 MiB for each thread | origin, through the thread's time | that thread reads no socket |
//! | gateway | requests under way | 65,536 a subnet; 256 a connection; 1,024 an address, or 8 once the subnet's room is half used | connection, address. A forgery, a false pass or an abandoned call counts for 4 s more | `Overloaded`. For a status, closed with the reason |
//! | gateway | unchecked calls | as above; 1,024 checks a turn | origin; eight times over for an address that has forged | they wait |
//! | gateway | fetches | 32 MiB expected of a subnet; 512 KiB for an address, and 8 fetches, or 32 of cells' rows | origin, by the size of its recent answers | they wait. After 5 s, `Unavailable`. They end with their connection |
//! | gateway | cached proofs | what was asked for in the last 400 ms; 64 MiB | as the fetches | the oldest go |
//! | gateway | proofs to copy out | 4 MiB on their way to each thread; 256 MiB | origin, by bytes | `Overloaded` |
//! | gateway | feeds | two for each place, each of 8 KiB held or fetched in about 2 s; 512 for an address | the addresses that subscribe, equally, by the largest of the three | the heaviest address's subscriptions end with `Overloaded`, or the newest feed's if no address has over eight |
//! | gateway | subscribers | 64 a connection | connection | `Overloaded` |
//! | client, gateway | what a source sends | 100 ms of work a second, and 16 KiB for each request. TLS and WebSocket framing count by their CPU time | that source | it is not read. One that sends what nobody asked for is closed |

#![deny(clippy::disallowed_methods, clippy::disallowed_types)]
#![warn(missing_docs)]

mod account;
mod queue;

pub use account::{Account, ConnectionId, Origin};
pub use queue::{Cost, FairQueue};
