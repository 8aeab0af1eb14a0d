//! The methods of the built-in manager cells, and their arguments.
//!
//! Each tenant has one manager on each subnet ([`crate::CellId::manager`]), which takes calls from the tenant's
//! own keys alone (see [`crate::directory`]). The operator's manager admits the other tenants, and can suspend them.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use tess_crypto::{Hash, PublicKey};

use crate::catalog::Family;
use crate::limits::{BLOCK_GAS_MAX, MODULE_PART_BYTES};
use crate::{SubnetId, TenantId};

/// Takes an [`Admit`]. Admitting a tenant again changes its name and quotas, and never its owner. A subnet that lacks the
/// tenant may need an [introduction](crate::introduction) first.
pub const ADMIT: &str = "admit";
/// Takes a [`SetQuotas`].
pub const SET_QUOTAS: &str = "set_quotas";
/// Takes a [`Suspend`].
pub const SUSPEND: &str = "suspend";
/// Takes a [`TenantId`], and ends that tenant's suspension.
pub const RESUME: &str = "resume";
/// Takes a [`LimitModules`].
pub const LIMIT_MODULES: &str = "limit_modules";
/// Takes a [`Memory`].
pub const SET_MEMORY: &str = "set_memory";
/// Takes a [`Width`].
pub const SET_WIDTH: &str = "set_width";
/// Takes a [`Realign`]. Without a proof it replies with a question for the peer, and with one whether the streams had to move.
pub const REALIGN: &str = "realign";
/// Takes the restored subnet's number and then its question, and replies whether this subnet has ever dealt with that one.
pub const ANSWER_REALIGN: &str = "answer_realign";
/// Takes the key of a [`Family`] and another subnet's [`crate::Proof`] of it, and adds its later lists to this subnet's copy.
pub const LEARN_FAMILY: &str = "learn_family";
/// Takes nothing, and says that a restored subnet has been compared with its peers. Replies whether a restore was suspected.
pub const END_RESTORE: &str = "end_restore";
/// Takes a module's bytes as they are, and replies with their hash. It stays accepted while a large one is compiled.
pub const DEPLOY: &str = "deploy";
/// Takes a [`ModulePart`]. It replies with nothing, or as `deploy` does once the module is whole.
pub const UPLOAD: &str = "upload";
/// Takes a [`Create`].
pub const CREATE: &str = "create";
/// Rule `restore.numbers`. Takes a [`Create`] whose number a lost cell may have had, and an `Option` of that cell's `nth`.
pub const CREATE_AT: &str = "create_at";
/// Takes an [`Upgrade`].
pub const UPGRADE: &str = "upgrade";
/// Takes an [`UpgradeFrom`].
pub const UPGRADE_FROM: &str = "upgrade_from";
/// Takes an [`UpgradeFrom`], and ends as `upgrade_from` would, but changes nothing.
pub const CHECK_UPGRADE: &str = "check_upgrade";
/// As `check_upgrade`, which tries only the first rows of a large map. It takes a key before the [`UpgradeFrom`], which is empty
/// at first. Its whole reply is the key with which to go on, and is empty after the last row.
pub const CHECK_ROWS: &str = "check_rows";
/// As `check_rows`, but it replies with an [`UpgradeTrial`], so that a client can add up the storage that several upgrades need.
pub const MEASURE_UPGRADE: &str = "measure_upgrade";
/// Takes a cell's number, and fails its upgrade if that is still [copying](crate::migration). Replies whether it was.
pub const CANCEL_UPGRADE: &str = "cancel_upgrade";
/// Does nothing. Its reply shows that the owner's earlier calls to this manager have ended. It takes nothing, or `true` so as not to wait
/// for upgrades that are [copying](crate::migration).
pub const BARRIER: &str = "barrier";
/// Takes another subnet's number, and asks it through the streams. Replies with an `Option` of its height, which is `None` if it lacks the tenant.
pub const PEER_HEIGHT: &str = "peer_height";
/// Takes an `Option` of a [`crate::PassPolicy`]. With `None`, any key may call the tenant's cells.
pub const SET_PASS_POLICY: &str = "set_pass_policy";
/// Takes a cell's number. No other cell will ever have that number, so it is safe to sign anew.
pub const DELETE: &str = "delete";
/// Takes the hash of a module that no cell or family uses.
pub const DELETE_MODULE: &str = "delete_module";
/// Takes a [`SetFamily`].
pub const SET_FAMILY: &str = "set_family";
/// Takes a family's name and a module's hash, and changes nothing else of that family.
pub const SET_FAMILY_MODULE: &str = "set_family_module";
/// Takes a [`crate::import::BeginImport`].
pub const BEGIN_IMPORT: &str = "begin_import";
/// Takes a [`crate::import::Instalment`].
pub const IMPORT: &str = "import";
/// Takes nothing, and opens the tenant. Every subnet must have had all its parts.
pub const END_IMPORT: &str = "end_import";
/// Takes nothing, and frees some rows of an unfinished import. Replies whether none is left.
pub const ABANDON_IMPORT: &str = "abandon_import";
/// Takes the [`crate::CallId`] of a call that is about to be sent, and has all of its steps [recorded](crate::trace).
pub const TRACE: &str = "trace";

// The rest are for the tenant's cells, and not its owner.

/// Takes nothing, and replies with 32 random bytes.
pub const RANDOM: &str = "random";
/// Takes a [`crate::catalog::Member`] and the bytes for its `init`, and replies with a [`crate::catalog::Created`].
pub const CREATE_MEMBER: &str = "create_member";
/// Takes a [`crate::catalog::Member`], and replies with an `Option` of its cell.
pub const FIND_MEMBER: &str = "find_member";
/// Takes a [`crate::catalog::Member`], and replies whether there was one.
pub const DELETE_MEMBER: &str = "delete_member";
/// Takes nothing. The caller must be the member of a family.
pub const DELETE_SELF: &str = "delete_self";

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Admit {
    pub id: TenantId,
    pub tenant: Tenant,
}

/// Changes a tenant's name and quotas, where it has been admitted. What it leaves out stays as each subnet has it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SetQuotas {
    pub id: TenantId,
    pub name: Option<String>,
    pub cells: Option<u32>,
    pub storage_bytes: Option<u64>,
    pub cell_calls_in_flight: Option<u32>,
    pub calls_in_flight: Option<u32>,
    pub assured_gas: Option<u64>,
}

impl SetQuotas {
    pub fn applied_to(&self, Tenant { name, owner, quotas }: Tenant) -> Tenant {
        let quotas = Quotas {
            cells: self.cells.unwrap_or(quotas.cells),
            storage_bytes: self.storage_bytes.unwrap_or(quotas.storage_bytes),
            cell_calls_in_flight: self.cell_calls_in_flight.unwrap_or(quotas.cell_calls_in_flight),
            calls_in_flight: self.calls_in_flight.unwrap_or(quotas.calls_in_flight),
            assured_gas: self.assured_gas.unwrap_or(quotas.assured_gas),
        };
        Tenant { name: self.name.clone().unwrap_or(name), owner, quotas }
    }
}

/// The certified words of a subnet that is asked to change a tenant which it lacks.
pub fn no_such_tenant(id: TenantId) -> String {
    format!("there is no tenant {id}")
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Tenant {
    pub name: String,
    /// The one key that may manage it without an order: its sole owner, or its owners' delegate. All zeros if there is none.
    pub owner: PublicKey,
    pub quotas: Quotas,
}

/// What one tenant may use of one subnet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Quotas {
    pub cells: u32,
    /// Everything stored for the tenant: modules, its cells' entries and logs, nonces and timers. The outcomes of its
    /// calls may take as much again.
    pub storage_bytes: u64,
    /// Unanswered calls from one of its cells to one subnet.
    pub cell_calls_in_flight: u32,
    /// Unanswered calls from all of its cells to one subnet.
    pub calls_in_flight: u32,
    /// Gas for each eighth of a second, on average, that the tenant may use even while others wait for a block to end.
    pub assured_gas: u64,
}

impl Default for Quotas {
    fn default() -> Self {
        Self {
            cells: 100_000,
            storage_bytes: 32 << 30,
            cell_calls_in_flight: 24_000,
            calls_in_flight: 48_000,
            assured_gas: BLOCK_GAS_MAX / 4,
        }
    }
}

/// What the operator has set for a tenant beyond its [`Quotas`]: the value under [`crate::keys::tenant_controls`].
/// A tenant without that row has the default.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Controls {
    /// How many modules it may deploy on one subnet.
    pub modules: u32,
    pub is_suspended: bool,
}

impl Default for Controls {
    fn default() -> Self {
        Self { modules: 4_096, is_suspended: false }
    }
}

/// How much memory each of a subnet's nodes is taken to have for the state. The price of the disk follows this, and never a
/// node's own budget.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Memory {
    pub mib: u32,
}

impl Memory {
    pub const MIB_MIN: u32 = 16;
    /// Half of a machine with 4 GiB. It is also a node's default budget.
    pub const MIB_DEFAULT: u32 = 2_048;
    pub const MIB_MAX: u32 = 65_536;
}

impl Default for Memory {
    fn default() -> Self {
        Self { mib: Self::MIB_DEFAULT }
    }
}

/// How many cores each of a subnet's nodes is taken to have for running cells. What a block runs follows this, and never the
/// threads that a node really has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Width {
    pub cores: u8,
}

impl Width {
    pub const CORES_MAX: u8 = 8;
}

impl Default for Width {
    /// A wider subnet runs several times as many calls, but its blocks overrun their time on nodes that lack the cores. So only
    /// the governors can know when to raise this. See journal/waves.md.
    fn default() -> Self {
        Self { cores: 1 }
    }
}

/// Has a subnet that was restored from a backup go on with its streams from where one peer has them.
///
/// That takes two calls. The first has no proof, and the second proves the peer's answer to the question that the first returned.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Realign {
    pub peer: SubnetId,
    /// The peer's row under [`crate::keys::realign_answer`] of the restored subnet.
    pub head: Option<crate::Proof>,
    /// Rule `slices.origins`. The peer has taken no slice that was made above this height, and any other that it cannot tell of.
    #[borsh(deserialize_with = "crate::or_default")]
    pub backup_height: Option<crate::Height>,
}

/// Stops a tenant's cells from starting anything new. Suspending it again replaces its `grace_gas`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Suspend {
    pub id: TenantId,
    /// The gas that it may still use to finish the calls that it has begun. Those left after that go on only slowly until it is resumed.
    pub grace_gas: u64,
}

impl Suspend {
    /// Enough to finish as many ordinary calls as the default quota lets be in flight.
    pub const GRACE_GAS: u64 = 1_000_000_000;
}

/// Sets [`Controls::modules`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LimitModules {
    pub id: TenantId,
    pub modules: u32,
}

/// A module's parts are sent in order. Each but the last has [`MODULE_PART_BYTES`] bytes.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ModulePart {
    pub module: Hash,
    pub index: u8,
    pub count: u8,
    pub bytes: Vec<u8>,
}

impl ModulePart {
    pub fn all_of(wasm: &[u8]) -> impl Iterator<Item = Self> {
        let (module, parts) = (Hash::of(wasm), wasm.chunks(MODULE_PART_BYTES));
        let count = parts.len().try_into().unwrap_or(u8::MAX);
        (0..count).zip(parts).map(move |(index, bytes)| Self { module, index, count, bytes: bytes.into() })
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Create {
    /// Any but 0 that the tenant has never used on this subnet. Once that has been restored, [`CREATE`] takes only one of the name's.
    pub number: u32,
    pub name: Option<String>,
    pub module: Hash,
    /// For the module's `init`.
    pub args: Vec<u8>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Upgrade {
    pub number: u32,
    pub module: Hash,
    /// For the one `upgrade` handler that will run and takes arguments, if there is one.
    pub args: Vec<u8>,
}

/// An upgrade that fails unless the cell runs `from`, and that is another module than the new one. So however many calls ask
/// for it, and however late they run, the cell is upgraded once, and only from the module that the caller had in mind.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct UpgradeFrom {
    pub from: Hash,
    /// Ignored.
    pub reserved: [u8; 2],
    pub upgrade: Upgrade,
    /// It takes no bytes if it names no module.
    #[borsh(serialize_with = "Kept::write_if_any", deserialize_with = "Kept::read_if_any")]
    pub kept: Kept,
}

/// How far the trial of an upgrade has got, and what its last step would store.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct UpgradeTrial {
    /// The key with which to go on. It is empty before the first row and after the last.
    pub next_row: Vec<u8>,
    pub storage: UpgradeStorage,
}

/// What an upgrade, or one step of it, takes of its tenant's storage.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct UpgradeStorage {
    /// The size of its maps' second copies.
    pub copy_bytes: u64,
    /// What must be free beside those copies.
    pub headroom_bytes: u64,
    /// By how much the tenant's storage has grown once the old copies are freed.
    pub growth_bytes: i64,
    /// Whether the trial ended at a handler that uses a large map. That handler may then fail, or store more than this says.
    pub is_cut_short: bool,
}

impl UpgradeStorage {
    /// Takes in a further step of the same upgrade.
    pub fn add_step(&mut self, step: Self) {
        self.copy_bytes += step.copy_bytes;
        self.headroom_bytes = self.headroom_bytes.max(step.headroom_bytes);
        self.growth_bytes += step.growth_bytes;
        self.is_cut_short |= step.is_cut_short;
    }

    /// What must be free when the upgrade begins.
    pub fn peak_bytes(&self) -> u64 {
        self.copy_bytes + self.headroom_bytes
    }
}

/// The most [`Kept`] modules in one upgrade.
pub const KEPT_MODULES_MAX: usize = 16;

/// Earlier modules, from which an upgrade runs the conversions that they released. The cell never serves from them.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Kept {
    /// Oldest first. Each conversion runs from the first that has it.
    pub modules: Vec<Hash>,
    /// The upgrade fails if the new module's copy of such a conversion does anything else, unless that is named here.
    pub uncompared: std::collections::BTreeSet<String>,
}

impl Kept {
    fn write_if_any(&self, writer: &mut impl std::io::Write) -> std::io::Result<()> {
        if self.modules.is_empty() { Ok(()) } else { BorshSerialize::serialize(self, writer) }
    }

    fn read_if_any(reader: &mut impl std::io::Read) -> std::io::Result<Self> {
        let mut rest = Vec::new();
        if reader.read_to_end(&mut rest)? == 0 { Ok(Self::default()) } else { borsh::from_slice(&rest) }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SetFamily {
    pub name: String,
    /// `None` deletes a family that has no members on this subnet, and has had only one list of subnets.
    pub family: Option<Family>,
}
