//! Compares a restored subnet's tenants with its peers'. A row that only one side has is a difference.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use tess_client::SharedSettings;
use tess_protocol::catalog::{Family, Member};
use tess_protocol::restore::{Difference, OwnersDigest, Part};
use tess_protocol::{CellId, SubnetId, TenantId};

/// One subnet's tenants.
pub type Tenants = BTreeMap<TenantId, SharedSettings>;

/// One way in which the restored subnet differs from a peer.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Finding {
    pub tenant: TenantId,
    pub peer: SubnetId,
    pub kind: Kind,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Kind {
    /// With the peer's.
    Owners(OwnersDigest),
    Recovery,
    PassPolicy,
    Suspension,
    /// The restored subnet lacks the tenant, though this family lives on it.
    Admission(String),
    /// With the restored subnet's copy and the peer's.
    Family(String, Box<[Option<Family>; 2]>),
    TwoCells(Member, [CellId; 2]),
}

impl Kind {
    pub fn name(&self) -> String {
        match self {
            Self::Owners(_) => "its owners".into(),
            Self::Recovery => "its recovery".into(),
            Self::PassPolicy => "its pass policy".into(),
            Self::Suspension => "its suspension".into(),
            Self::Admission(_) => "its admission".into(),
            Self::Family(name, _) => format!("family {name:?}"),
            Self::TwoCells(Member { family, name }, _) => {
                format!("the cell of member {name:?} of family {family:?}")
            }
        }
    }
}

/// Lists each difference once, with the first peer that has it.
pub fn compare(here: SubnetId, ours: &Tenants, peers: &BTreeMap<SubnetId, Tenants>) -> Vec<Finding> {
    let mut findings = Vec::<Finding>::new();
    for (&peer, tenants) in peers {
        for (&tenant, theirs) in tenants {
            for kind in compare_tenant(here, ours.get(&tenant), theirs) {
                if !findings.iter().any(|it| it.tenant == tenant && it.kind == kind) {
                    findings.push(Finding { tenant, peer, kind });
                }
            }
        }
    }
    findings
}

fn compare_tenant(here: SubnetId, ours: Option<&SharedSettings>, theirs: &SharedSettings) -> Vec<Kind> {
    let Some(ours) = ours else {
        let at_home = theirs.families.iter().filter(|(_, family)| family.lives_on(here));
        return at_home.map(|(name, _)| Kind::Admission(name.clone())).collect();
    };
    // Each subnet counts the seven days by its own clock. A peer that has completed the recovery has not seen it vetoed.
    let is_recovery_doubtful = ours.recovery.is_some_and(|recovery| {
        theirs.recovery.map(|it| it.order) != Some(recovery.order)
            && theirs.ownership.recoveries() <= ours.ownership.recoveries()
    });
    let settings = [
        (
            !have_same_owners(ours, theirs),
            Kind::Owners(OwnersDigest::of(&theirs.ownership.signers, theirs.delegate)),
        ),
        (is_recovery_doubtful, Kind::Recovery),
        (ours.pass_policy != theirs.pass_policy, Kind::PassPolicy),
        // The operator may suspend a tenant here while its owners compare their cells.
        (theirs.is_suspended && !ours.is_suspended, Kind::Suspension),
    ];
    let names = BTreeSet::from_iter(ours.families.keys().chain(theirs.families.keys()));
    let families = names.into_iter().map(|name| {
        let copies = [ours, theirs].map(|it| it.families.get(name).cloned());
        (copies[0] != copies[1], Kind::Family(name.clone(), copies.into()))
    });
    settings.into_iter().chain(families).filter_map(|(differs, kind)| differs.then_some(kind)).collect()
}

pub(crate) fn have_same_owners(a: &SharedSettings, b: &SharedSettings) -> bool {
    let owners = |it: &SharedSettings| (it.delegate, it.ownership.signers.clone(), it.ownership.handovers);
    owners(a) == owners(b)
}

/// Rule `restore.closed`. Ordinary calls go on, so a pass policy or a suspension closes nothing.
pub fn parts_to_close(findings: &[Finding]) -> BTreeMap<Part, Difference> {
    let mut parts = BTreeMap::new();
    for Finding { tenant, kind, .. } in findings {
        let (part, why) = match kind {
            // If the peers disagree, one may have followed a retired key.
            Kind::Owners(_) if parts.contains_key(&Part::Owners(*tenant)) => {
                parts.insert(Part::Owners(*tenant), Difference::Copies);
                continue;
            }
            Kind::Owners(theirs) => (Part::Owners(*tenant), Difference::Owners(*theirs)),
            Kind::Recovery => (Part::Recovery(*tenant), Difference::Copies),
            Kind::Family(name, copies) => (Part::Family(*tenant, name.clone()), between(copies)),
            Kind::TwoCells(member, _) => (Part::Family(*tenant, member.family.clone()), Difference::Names),
            Kind::PassPolicy | Kind::Suspension | Kind::Admission(_) => continue,
        };
        parts.entry(part).and_modify(|it: &mut Difference| *it = why.max(*it)).or_insert(why);
    }
    parts
}

fn between(copies: &[Option<Family>; 2]) -> Difference {
    match copies {
        [Some(ours), Some(theirs)] if !ours.continues(theirs) && !theirs.continues(ours) => Difference::Names,
        _ => Difference::Copies,
    }
}

/// What differs, and who can mend it how.
impl fmt::Display for Finding {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Self { tenant, peer, kind } = self;
        match kind {
            Kind::Owners(_) if *tenant == TenantId::OPERATOR => write!(
                f,
                "Subnet {peer} has other governors. Submit the orders that one of the two subnets has missed."
            ),
            Kind::Owners(_) => write!(
                f,
                "Tenant {tenant} has other owners on subnet {peer}, so it cannot be managed here. Its owners must submit the \
                 orders that one of the subnets has missed, or the governors complete its recovery again."
            ),
            Kind::Recovery => write!(
                f,
                "Tenant {tenant} is being recovered here, and not on subnet {peer}, so that cannot be completed. Its owners can \
                 run `tess govern veto`, or the governors order `cancel-recovery`."
            ),
            Kind::PassPolicy => write!(
                f,
                "Tenant {tenant} has another pass policy on subnet {peer}. Its owner must run `tess passes require` or \
                 `tess passes waive` again."
            ),
            Kind::Suspension => write!(
                f,
                "Tenant {tenant} is suspended on subnet {peer}, and not here. Run `tess suspend {tenant}` or `tess resume {tenant}`."
            ),
            Kind::Admission(name) => write!(
                f,
                "Tenant {tenant} is missing here, where subnet {peer} sends names of its family {name:?}. Admit it with \
                 `tess admit {tenant} --subnet N`."
            ),
            Kind::Family(name, copies) => {
                write!(f, "Family {name:?} of tenant {tenant} ")?;
                let Some(Family { creators, module, .. }) = &copies[1] else {
                    return write!(
                        f,
                        "is missing on subnet {peer}, so it is closed here. Its owner must run `tess delete --family NAME` \
                         or `tess family` with that name."
                    );
                };
                let creators = match &creators[..] {
                    [] => " --no-creators".into(),
                    creators => String::from_iter(creators.iter().map(|cell| format!(" --creator {cell}"))),
                };
                write!(
                    f,
                    "differs on subnet {peer}, so it is closed here. If that copy is right, its owner must run \
                     `tess family SOURCE --name NAME{creators}` with that name and the source of module {module}."
                )?;
                match between(copies) {
                    Difference::Names => write!(
                        f,
                        " The lists differ, so first delete the members that are here, by their ids."
                    ),
                    _ => Ok(()),
                }
            }
            Kind::TwoCells(Member { family, name }, [ours, theirs]) => write!(
                f,
                "Cells {ours} and {theirs} are both member {name:?} of family {family:?}, so that family is closed here. \
                 The owner of tenant {tenant} must delete one of them, by its id."
            ),
        }
    }
}
