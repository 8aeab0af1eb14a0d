//! What a gateway counts, and its form for Prometheus.

use std::fmt::Write;

/// Totals since the gateway started.
#[derive(Default)]
pub(crate) struct Counters {
    pub(crate) calls: u64,
    pub(crate) forged_calls: u64,
    pub(crate) reads: u64,
    /// Reads that went upstream. The others shared a fetch, or came from the cache.
    pub(crate) fetches: u64,
    pub(crate) updates: u64,
    /// Requests that were refused because a budget was used up.
    pub(crate) overloaded: u64,
}

/// Prometheus's text format. The samples of a family must be next to each other.
pub(crate) fn exposition(samples: impl IntoIterator<Item = (String, u64)>) -> String {
    let (mut text, mut last_family) = (String::new(), String::new());
    for (name, value) in samples {
        let family = name.split('{').next().unwrap_or(&name);
        if family != last_family {
            let kind = if family.ends_with("_total") { "counter" } else { "gauge" };
            _ = writeln!(text, "# TYPE tess_gateway_{family} {kind}");
            last_family = family.into();
        }
        _ = writeln!(text, "tess_gateway_{name} {value}");
    }
    text
}
