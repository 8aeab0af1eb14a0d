//! The one place that knows how earlier protocol versions laid out their rows.
//!
//! A state is migrated whenever it is opened, downloaded or rolled back to, before any other row is
//! read. Only the working copy changes, and the next block commits it. So the old state stays as it was certified, peers
//! and clients are still served from it, and a crash leaves nothing half done: the next start migrates it again.

mod catalog;
mod dated_slices;
mod first_versions;
mod inboxes;
mod migration_owners;
mod outcome_allowance;
mod short_rows;
mod timer_counts;
mod timer_storage;
mod warm_nodes;

use std::io;

use borsh::BorshDeserialize;
use tess_protocol::epoch::Membership;
use tess_protocol::introduction::{Census, Introduction, REGISTRAR};
use tess_protocol::manager::Tenant;
use tess_protocol::{Network, PROTOCOL_VERSION, SubnetId, TenantId, Time, keys};
use tess_state::State;

use crate::layout::Rows;

/// The version to which the state was last migrated, if it ever was.
const MIGRATED_TO: [u8; 2] = [keys::PRIVATE, 254];

/// All that a step may depend on, since every replica must reach the same root.
pub struct Migration<'a> {
    pub state: &'a mut State,
    pub network: &'a Network,
    pub here: SubnetId,
}

type Step = fn(&mut Migration<'_>);

/// Each step, with the first version that needs none of it. Those that a state lacks run once, in this order.
const STEPS: &[(u16, Step)] = &[
    (3, first_versions::rewrite_block_and_usage),
    (10, |it| outcome_allowance::forget(it.state)),
    (10, |it| short_rows::pad(it.state)),
    (10, |it| inboxes::rebuild(it.state, it.here)),
    (10, |it| timer_storage::count_due_timers(it.state)),
    (10, |it| timer_counts::count(it.state)),
    (10, |it| warm_nodes::drop_lists(it.state)),
    (10, catalog::build),
    (14, migration_owners::add),
    (14, |it| short_rows::pad_places(it.state)),
    (15, begin_census),
    (16, dated_slices::note_last_taken),
    (17, shorten_introductions),
    (18, catalog::note_counted_cells),
];

impl Migration<'_> {
    /// Returns the version that the state was of, if that is an older one.
    pub fn run(mut self) -> Option<u16> {
        let written_by = first_versions::last_block(self.state)?.version;
        // Until the next block, only this row shows that the working copy has been migrated already.
        let from = written_by.max(self.state.read(&MIGRATED_TO).unwrap_or(0));
        if from >= PROTOCOL_VERSION {
            return None;
        }
        STEPS.iter().filter(|(version, _)| from < *version).for_each(|(_, step)| step(&mut self));
        self.state.write(&MIGRATED_TO, &PROTOCOL_VERSION);
        Some(from)
    }
}

/// Rule `tenant.census`. A state of version 14 does not show whether the network is older than that.
fn begin_census(Migration { state, network, here }: &mut Migration<'_>) {
    let has_peer =
        network.founding_subnets() > 1 || state.get(&Membership::added_key(Census::FIRST.subnet)).is_some();
    if *here == REGISTRAR && has_peer {
        state.write(&Census::KEY, &Census::FIRST);
    }
}

/// They had the tenant's owners too. Each is left as expired, and still keeps the registrar from giving out its number.
fn shorten_introductions(Migration { state, .. }: &mut Migration<'_>) {
    let mut sources = Vec::new();
    state.read_all(Introduction::PREFIX.into(), |key, Leading(source)| sources.push((key.to_vec(), source)));
    for (key, source) in sources {
        state.write(&key, &Introduction { source, proven_at: Time::default(), families: Vec::new() });
    }
}

/// The first field of a row.
struct Leading<T>(T);

impl<T: BorshDeserialize> BorshDeserialize for Leading<T> {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let first = T::deserialize_reader(reader)?;
        io::copy(reader, &mut io::sink()).map(|_| Self(first))
    }
}

fn tenants(state: &mut State) -> Vec<TenantId> {
    let mut tenants = Vec::new();
    state.read_all(keys::tenants(), |key, _: Tenant| {
        tenants.extend(key.last_chunk().map(|id| TenantId(u16::from_be_bytes(*id))));
    });
    tenants
}
