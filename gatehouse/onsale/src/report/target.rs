//! What a run is held to.

use std::time::Duration;

use serde::Serialize;

use crate::Conditions;
use crate::trace::Kind;

/// The longest round trip between the sites of `europe`.
const EUROPE_RTT_MAX: Duration = Duration::from_millis(46);
/// How much of a limited link a wiped node must use until it has caught up.
pub(super) const WIPED_LINK_PERCENT_MIN: f64 = 70.0;

#[derive(Clone, Copy, Debug, Serialize)]
pub struct Target {
    pub line: Line,
    /// Whether the run had faults or bots, and so is held to the second row.
    pub second_row_applies: bool,
    /// With sites, a row is met only if it is met for each site's users.
    pub first_row_met: bool,
    pub second_row_met: bool,
    pub freshness_allowance_ms: u32,
    pub freshness_met: bool,
    pub catch_up_met: bool,
}

/// Which waits make up the first row. The second allows twice as long.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Line {
    Launch,
    /// Sites that are no further apart than Europe's, which must meet the launch's waits.
    Europe,
    World,
}

/// The first row of the launch's target.
pub fn first_row_ms(kind: Kind) -> u64 {
    Line::Launch.first_row_ms(kind)
}

impl Line {
    pub(super) fn of(conditions: &Conditions) -> Self {
        match conditions.sites.as_ref().and_then(|sites| sites.table().concat().into_iter().max()) {
            None => Self::Launch,
            Some(longest) if longest <= EUROPE_RTT_MAX => Self::Europe,
            Some(_) => Self::World,
        }
    }

    pub fn first_row_ms(self, kind: Kind) -> u64 {
        let (near, far) = match kind {
            Kind::Look | Kind::Tickets => (250, 500),
            Kind::Hold | Kind::Release | Kind::Topup => (500, 1_250),
            Kind::Buy => (1_000, 2_500),
            Kind::Give => (2_000, 4_000),
        };
        if self == Self::World { far } else { near }
    }
}

impl Target {
    pub fn waits_met(&self) -> bool {
        if self.second_row_applies { self.second_row_met } else { self.first_row_met }
    }

    pub(super) fn row(&self) -> &'static str {
        match (self.line, self.second_row_applies) {
            (Line::World, false) => "World's first",
            (Line::World, true) => "World's second",
            (_, false) => "first",
            (_, true) => "second",
        }
    }
}
