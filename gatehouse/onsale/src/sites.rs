//! `--sites`: where the nodes and the users are, and the round trips between those places.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

/// Every user is this round trip beyond its site.
pub(crate) const USER_RTT: Duration = Duration::from_millis(50);
/// Each site costs the driver a thread for each subnet.
const SITES_MAX: usize = 64;
const RTT_MS_MAX: f64 = 10_000.0;

/// Node i of every subnet is at site i. Users are at all sites, even if there are fewer nodes.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Sites {
    /// As the command line gave it, unless the file has a name of its own.
    #[serde(default)]
    pub name: String,
    /// Whose figures these are.
    #[serde(default)]
    source: String,
    #[serde(rename = "sites")]
    pub names: Vec<String>,
    rtt_ms: Vec<Vec<f64>>,
}

impl Sites {
    /// `name` is `europe`, `world` or a file.
    pub fn named(name: &str) -> Result<Self> {
        let text = match name {
            "europe" => include_str!("../sites/europe.json").to_owned(),
            "world" => include_str!("../sites/world.json").to_owned(),
            file => tess_cluster::read_text(file)
                .context("it is not `europe` or `world`, and cannot be read as a file")?,
        };
        let sites: Self = serde_json::from_str(&text)?;
        sites.validate()?;
        Ok(if sites.name.is_empty() { Self { name: name.to_owned(), ..sites } } else { sites })
    }

    /// The draw is even, and independent of the user's wallet and of the driver's thread that plays it.
    pub fn of_user(&self, user: u32) -> usize {
        (crate::record::mix(user.into()) % self.names.len() as u64) as usize
    }

    pub(crate) fn between(&self, one: usize, another: usize) -> Duration {
        Duration::from_secs_f64(self.rtt_ms[one][another] / 1e3)
    }

    /// The round trip from a user of one site to the nodes of another, or of the same.
    pub(crate) fn user_to_node(&self, users: usize, nodes: usize) -> Duration {
        USER_RTT + self.between(users, nodes)
    }

    pub(crate) fn table(&self) -> Vec<Vec<Duration>> {
        let all = || 0..self.names.len();
        all().map(|from| all().map(|to| self.between(from, to)).collect()).collect()
    }

    fn validate(&self) -> Result<()> {
        let (names, count, rows) = (&self.names, self.names.len(), self.rtt_ms.len());
        ensure!(
            (1..=SITES_MAX).contains(&count),
            "`sites` has {count} names, but must have 1 to {SITES_MAX}"
        );
        ensure!(rows == count, "`rtt_ms` has {rows} rows, but there are {count} sites");
        for (from, (name, row)) in names.iter().zip(&self.rtt_ms).enumerate() {
            ensure!(!names[..from].contains(name), "`sites` has {name:?} twice");
            ensure!(
                row.len() == count,
                "row {} of `rtt_ms` ({name}) has {} numbers, but there are {count} sites",
                from + 1,
                row.len()
            );
        }
        for (from, to) in (0..count).flat_map(|from| (0..count).map(move |to| (from, to))) {
            let (ms, back) = (self.rtt_ms[from][to], self.rtt_ms[to][from]);
            let found = format!(
                "row {}, column {} of `rtt_ms` ({} to {}) is {ms}",
                from + 1,
                to + 1,
                names[from],
                names[to]
            );
            ensure!((0.0..=RTT_MS_MAX).contains(&ms), "{found}, but must be from 0 to {RTT_MS_MAX}");
            ensure!(from != to || ms == 0.0, "{found}, but must be 0");
            ensure!(
                ms == back,
                "{found}, but the other direction is {back}; a round trip is the same from both ends"
            );
        }
        Ok(())
    }
}
