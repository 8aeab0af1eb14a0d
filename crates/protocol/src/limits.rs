//! Every bound that replicas and clients must agree on. Bounds on one node's own queues sit beside them.

use std::time::Duration;

const KIB: usize = 1024;
const MIB: usize = 1024 * KIB;

pub const SUBNET_NODES_MAX: usize = 64;
/// One frame between nodes, or between a node and a client.
pub const FRAME_BYTES_MAX: usize = 4 * MIB;
/// A request may be five bytes and its answer thousands, so bytes alone do not bound what a frame costs.
pub const FRAME_REQUESTS_MAX: usize = 4096;
pub const FRAME_STATUS_REQUESTS_MAX: usize = 16;

/// The name of a handler, a cell or a tenant.
pub const NAME_BYTES_MAX: usize = 64;
/// The arguments of a call to an ordinary cell, and any reply.
pub const ARGS_BYTES_MAX: usize = 16 * KIB;
pub const INIT_ARGS_BYTES_MAX: usize = 256 * KIB;
/// What a cell may save for its answer handler.
pub const CONTEXT_BYTES_MAX: usize = KIB;
/// The arguments of a call to a manager, and so a module that is deployed in one. A larger one is stored in rows of this size.
pub const MODULE_BYTES_MAX: usize = 768 * KIB;
/// A module that is uploaded in parts.
pub const LARGE_MODULE_BYTES_MAX: usize = 3 * MIB;
pub const MODULE_PART_BYTES: usize = 512 * KIB;
pub const CELL_KEY_BYTES_MAX: usize = 256;
pub const CELL_VALUE_BYTES_MAX: usize = 64 * KIB;

pub const BATCH_BYTES_MAX: usize = MIB;
/// Enough for a block to bring three from each of 76 subnets, and so make up for a round that brought none.
pub const BATCH_PARCELS_MAX: usize = 256;
/// A draw is small and costly to check, so bytes alone do not bound what a batch costs.
pub const BATCH_DRAWS_MAX: usize = 1;
/// The sum of a block's batches.
pub const BLOCK_BYTES_MAX: usize = 2 * MIB;
pub const BLOCK_BATCHES_MAX: usize = 256;
/// A small call costs far more to check and to route than to send, so bytes alone do not bound what a block costs.
/// This is about as many calls with passes as fill a block.
pub const BLOCK_CALLS_MAX: usize = 9_600;

/// One unit of gas stands for about a nanosecond.
pub const MESSAGE_GAS_MAX: u64 = 20_000_000;
pub const BLOCK_GAS_MAX: u64 = 150_000_000;
/// Rule `gas.long-rounds`. A block may ask for that much gas for each such time since its parent, up to a limit.
pub const BLOCK_GAS_PERIOD: Duration = Duration::from_millis(200);
pub const LONG_ROUND_GAS_MAX: u64 = 3 * BLOCK_GAS_MAX;

/// How far ahead of a cell's next nonce a call may arrive and still wait for its turn.
pub const NONCES_AHEAD_MAX: u64 = 256;

/// Once keys without a pass have filled their part of a tenant's storage, it takes one more this often. That is 2 GB a year.
pub const NEW_KEY_INTERVAL: Duration = Duration::from_secs(1);
/// What is not used of that is saved up for this long.
pub const NEW_KEYS_SAVED_FOR: Duration = Duration::from_secs(3_600);

/// An outcome chunk is closed once it passes this size, so a reply carries little that is not its own.
pub const OUTCOME_CHUNK_BYTES: usize = KIB;
/// Counted only while the subnet makes blocks, so that an outage does not eat into it.
pub const OUTCOME_LIFETIME: Duration = Duration::from_secs(90);
/// A block starts no more turns once its replies have so many bytes for each second that it adds to the running time. So the
/// replies in a state stay under 6 GiB, whatever gas a block has and however quick the rounds are.
pub const REPLY_BYTES_PER_S: u64 = 64 << 20;
/// The least and the most that this comes to for one block.
pub const BLOCK_REPLY_BYTES_MIN: u64 = 16 << 10;
pub const BLOCK_REPLY_BYTES_MAX: u64 = 2 << 20;

pub const READ_RANGES_MAX: usize = 8;
/// The start or end of a range: the longest key, and one byte to end a range just after it.
pub const RANGE_BOUND_BYTES_MAX: usize = 321;
pub const READ_BYTES_MAX: usize = 128 * KIB;
/// A read is not cut off before it shows this much of the keys and values asked for, so a liar cannot keep a reader
/// turning empty pages.
pub const PAGE_BYTES_MIN: usize = 16 * KIB;
/// How long a height stays readable after a replica has answered a page from it.
pub const RETAINED_HEIGHT_LIFETIME: Duration = Duration::from_secs(10);
/// A subscription is proved this often when nothing in it changes, so that silence shows a fault.
pub const SUBSCRIPTION_HEARTBEAT: Duration = Duration::from_secs(2);
pub const CONNECTION_SUBSCRIPTIONS_MAX: usize = 1024;
pub const PASS_BYTES_MAX: usize = 256;

pub const SLICE_BYTES_MAX: usize = 64 * KIB;
pub const PARCEL_BYTES_MAX: usize = 256 * KIB;
