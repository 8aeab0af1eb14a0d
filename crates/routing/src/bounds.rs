//! Routing's bounds and prices. They decide what is in the state, so all replicas must agree on them.

use std::time::Duration;

use tess_protocol::limits::BLOCK_GAS_MAX;

const KIB: u64 = 1024;
const MIB: u64 = 1024 * KIB;

/// The most running time that one block adds, however long the subnet stood still before it.
pub const RUNNING_STEP_MAX: Duration = Duration::from_secs(2);

/// How long, in running time, an early call waits for the gap before it to be filled.
pub const EARLY_LIFETIME: Duration = Duration::from_secs(20);
/// One client's early calls to one tenant.
pub const CLIENT_EARLY_BYTES_MAX: u64 = 128 * KIB;
/// The same for an owner's calls to its manager, which carry whole modules.
pub const OWNER_EARLY_BYTES_MAX: u64 = 4 * MIB;
pub const TENANT_EARLY_BYTES_MAX: u64 = 8 * MIB;
/// What an early call is taken to weigh beyond its own bytes: its row and its place in the index.
pub const EARLY_OVERHEAD_BYTES: u64 = 256;

/// With this many messages waiting, a cell or a tenant takes no more calls from clients.
pub const CELL_INBOX_MAX: u64 = 16_384;
pub const TENANT_INBOX_MAX: u64 = 65_536;

/// From this many messages, or this much expected gas, ingress is asked to hold back.
pub const CELL_CONGESTED_MESSAGES: u64 = CELL_INBOX_MAX / 4;
pub const CELL_CONGESTED_GAS: u64 = 3 * BLOCK_GAS_MAX;
pub const TENANT_CONGESTED_MESSAGES: u64 = TENANT_INBOX_MAX / 4;
pub const TENANT_CONGESTED_GAS: u64 = 6 * BLOCK_GAS_MAX;

/// How much expected gas of one tenant's calls a block accepts: the first, less the tenant's backlog, but never less than the
/// second. That is below what a block runs, so the backlog shrinks whatever a maker puts in its blocks. What the block delivers
/// to the tenant comes off that too, down to the third.
pub const ACCEPTED_GAS_MAX: u64 = BLOCK_GAS_MAX * 3 / 2;
pub const ACCEPTED_GAS_WITH_BACKLOG: u64 = BLOCK_GAS_MAX / 2;
pub const ACCEPTED_GAS_MIN: u64 = BLOCK_GAS_MAX / 4;
/// In how much running time the most that an author has had in one block is forgotten.
pub const AUTHOR_PEAK_LIFETIME: Duration = Duration::from_secs(4);
/// Calls that are expected to end within this gas of their cells' work, which is one turn, rank alike.
pub const FIRST_RANK_GAS: u64 = 250_000;

/// A cell is lightly loaded while fewer messages than this wait for it, and they are expected to take less than this gas.
pub const LIGHT_MESSAGES: u64 = 64;
pub const LIGHT_GAS: u64 = BLOCK_GAS_MAX / 32;

/// The most that a message from a cell's own tenant counts for when its queue takes turns with others. It is four turns of the
/// cell, so such a queue keeps about one in five, however costly its messages and however cheap the others'.
pub const OWN_MESSAGE_TURN_GAS_MAX: u64 = 1_000_000;

/// A tenant forwards as many of another's calls at once as were answered in this time, and [`PACED_CALLS_MIN`] more.
pub const PACING_PERIOD: Duration = Duration::from_secs(1);
pub const PACED_CALLS_MIN: u64 = 32;
/// But never more than this, since the calls that were answered may have cost far less than the next will.
pub const PACED_CALLS_MAX: u64 = 256;
/// How many old forwards are taken to be stuck, and left out of a pace. They may as well be queued at the next cell.
pub const STUCK_CALLS_MAX: u64 = 256;

/// How many cells of one chain may be waiting for an answer.
pub const RETURN_STACK_STEPS_MAX: usize = 16;
/// New chains stop, towards every subnet, once later steps have overdrawn this many whole quotas.
pub const OVERDRAFT_QUOTAS_MAX: u64 = 2;
/// Later steps may send without room until their tenant has overdrawn so many whole quotas, and so many calls more. New chains have
/// stopped long before, so this only holds back handlers that multiply their own calls (rule `waiting.ceiling`).
pub const LATE_SEND_QUOTAS_MAX: u64 = 2 * OVERDRAFT_QUOTAS_MAX;
pub const LATE_SENDS_MIN: u64 = 16_384;
/// So many places that waiting messages hold do not count towards that.
pub const PARKED_PLACES_MAX: u64 = 262_144;
/// For a message that has waited [`FREE_TURN_AFTER`], and at each doubling of its wait, the ceiling rises by so many calls.
pub const CEILING_STEP: u64 = 32_768;
/// Rule `waiting.sparing`. How many calls a handler may send to a subnet without room, and by what that is multiplied each time that it gives up.
pub const SPARING_SENDS_MAX: u32 = 8;
pub const SPARING_FACTOR: u32 = 4;
/// A subnet that owes this one something is in trouble once its newest header that has come here is this old. A subnet
/// with a quorum is promised to make progress within as long.
pub const SILENCE_MAX: Duration = Duration::from_secs(5);
/// One that owes nothing, and towards which calls wait for room, is sent an empty slice after this much silence.
pub const PROBE_AFTER: Duration = Duration::from_secs(2);
/// The most runs about which a restored subnet asks a peer (rule `realign.proof`). The question must fit in a reply.
pub const QUESTION_RUNS_MAX: usize = 1024;
/// For how many cells a block writes off the calls in flight, after a restore. Each may take a read of the disk.
pub const WRITTEN_OFF_CELLS_MAX: u64 = 128;
/// Clients' calls leave this part of a cell's quota of calls in flight to its timers and the sends of its later steps,
pub const CELL_RESERVE_DIVISOR: u32 = 8;
/// and this part of a tenant's to those, and to cells with little in flight.
pub const TENANT_RESERVE_DIVISOR: u32 = 4;
/// As many calls may wait for room as the quota allows in flight, within these bounds. Then new ones are tried first.
pub const WAITING_CALLS_MIN: u64 = 64;
pub const CELL_WAITING_CALLS_MAX: u64 = CELL_CONGESTED_MESSAGES;
pub const TENANT_WAITING_CALLS_MAX: u64 = TENANT_CONGESTED_MESSAGES;
/// After this much running time a call waits no longer, since the chains that hold its room may never end.
pub const WAITING_MAX: Duration = Duration::from_secs(600);
/// Free turns overdraw by so many calls at once. Past that they are for calls that have waited so long, by when an outage has been found.
pub const PROMPT_OVERDRAFT_MAX: u64 = 64;
pub const FREE_TURN_AFTER: Duration = Duration::from_secs(10);
/// For how many of a tenant's cells a block looks whether their calls still have to wait.
pub const WAITING_CELLS_WOKEN_MAX: usize = 1_024;
/// How often a subnet with nothing else to do makes a block for that.
pub const WAITING_RECHECK: Duration = Duration::from_millis(250);

/// Later steps may pass the storage quota by this much, plus this part of the quota.
pub const STORAGE_OVERDRAFT_BYTES: u64 = MIB;
pub const STORAGE_OVERDRAFT_DIVISOR: u64 = 8;
/// While a tenant's later steps are held, it is given more this often: so much grace, which is a 60th of what a subnet
/// runs in that time, or so much storage.
pub const RENEWAL_INTERVAL: Duration = Duration::from_secs(5);
pub const RENEWED_GRACE_GAS: u64 = 100_000_000;
pub const RENEWED_STORAGE_BYTES: u64 = KIB;
/// Each time that renewals of storage add up to this, which first takes about four days, they come half as often.
pub const RENEWED_STORAGE_HALVING_BYTES: u64 = 64 * MIB;
/// A deleted cell's answers may pass the overdraft by what one message can store, and by the largest answer and context for each call
/// that its tenant had in flight. Held answers take as much of the state.
pub const DRAIN_BYTES_MIN: u64 = 8 * MIB;
pub const DRAINED_ANSWER_BYTES: u64 = 17 * KIB;
/// How many of a tenant's cells a block wakes for each kind of message that is no longer held.
pub const HELD_CELLS_WOKEN_MAX: usize = 1_024;
/// A block stops looking at a tenant's deferred messages once it has found so many cells whose shortages go on.
pub const DEFERRED_CELLS_SKIPPED_MAX: usize = 64;
/// How often, in running time, one of those cells is retried all the same. That takes at most a 300th of a subnet's gas.
pub const FORCED_RETRY_INTERVAL: Duration = Duration::from_secs(5);
/// What a timer counts for in its tenant's storage, beyond its handler's name and its arguments.
pub const TIMER_ROW_BYTES: u64 = 64;

/// Tenants' storage is taken to fill this part of the subnet's stated memory. Outcomes, queues and old versions need the rest.
pub const WARM_MEMORY_DIVISOR: u64 = 2;

/// What a row is taken to weigh beyond its key and value.
pub const ROW_OVERHEAD_BYTES: u64 = 16;

/// A tenant's `assured_gas` is for this much running time. So its part of the CPU does not follow the pace of blocks.
pub const ASSURED_GAS_PERIOD: Duration = Duration::from_millis(125);
/// About how far back a tenant's use of gas is remembered, in those periods.
pub const GAS_MEMORY_PERIODS: u32 = 8;
/// A debt is paid at the tenant's `assured_gas` for each period, but at least at this, so that every debt ends.
pub const REPAYMENT_GAS_MIN: u64 = BLOCK_GAS_MAX / 4;

/// Looking at a call: its cell and its nonce.
pub const LOOKUP_GAS: u64 = 1_000;
/// Writing one row of routing's own: a nonce, an early call, a message that must wait.
pub const ROW_GAS: u64 = 2_000;
pub const ROW_BYTE_GAS: u64 = 4;
/// A byte that travels with a certificate, in a stream or an outcome. Every replica stores, hashes and sends
/// it, and a stream carries so much a block and no more.
pub const CERTIFIED_BYTE_GAS: u64 = 64;
/// About what a stream carries in a block. A tenant's part of each stream is its `assured_gas` as a part of
/// [`BLOCK_GAS_MAX`].
pub const STREAM_BLOCK_BYTES: u64 = 512 * KIB;
/// For each byte past that part. A whole block's gas buys only a quarter of what a stream carries.
pub const EXCESS_BYTE_GAS: u64 = 1_024;
/// How many unacknowledged bytes a tenant that is assured a whole block may have in one stream. The other
/// subnet takes about a second for them, which is longer than an acknowledgement takes.
pub const WINDOW_BYTES: u64 = 8 * STREAM_BLOCK_BYTES;
/// All the streams into one subnet may have so many times that. More streams than this get carriers, who take about as long for it.
pub const WHOLE_WINDOWS_MAX: u64 = 3;
/// What all those streams may have of any tenant's messages to other tenants, since those others can cause them.
pub const FOREIGN_WINDOW_BYTES_MAX: u64 = STREAM_BLOCK_BYTES;
/// The least window in one stream.
pub const WINDOW_BYTES_MIN: u64 = 4 * KIB;
/// A call to another tenant's cell, which takes a place in that cell's inbox and a part of that tenant's gas.
pub const FOREIGN_CALL_GAS: u64 = 100_000;

/// A tenant's cells are split into one group for each time this much gas that they are expected to take.
pub const GROUP_GAS: u64 = 4_000_000;
/// A group has about so many ranges of cells. Neighbours tend to be busy in the same wave, so one range would often leave it idle.
pub const GROUP_RANGES: u64 = 8;
/// Making one group, and joining it to the block again.
pub const SPLIT_GAS: u64 = 50_000;
/// Starting the groups, and passing on what they have sent each other.
pub const WAVE_GAS: u64 = 50_000;
