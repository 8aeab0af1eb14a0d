//! Switches and counters for one experiment. See journal/one-show.md.
#![allow(missing_docs)]
use std::sync::LazyLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

static SWITCHES: LazyLock<String> = LazyLock::new(|| std::env::var("X").unwrap_or_default());
pub fn on(name: &str) -> bool {
    SWITCHES.contains(name)
}
const NAMES: [&str; 14] = [
    "offered", "no_room", "refused", "light", "heavy", "seals", "by_bytes", "by_window", "room_kib", "waited", "gain", "limited",
    "by_size", "by_pace",
];
static COUNTS: [AtomicU64; 14] = [const { AtomicU64::new(0) }; 14];
pub fn add(index: usize, count: u64) {
    COUNTS[index].fetch_add(count, Relaxed);
}
pub fn take() -> String {
    NAMES.iter().zip(&COUNTS).map(|(name, count)| format!("{name}={} ", count.swap(0, Relaxed))).collect()
}
