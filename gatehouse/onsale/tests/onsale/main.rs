mod apart;
mod backlogs;
mod buyers;
mod conditions;
mod links;
mod reports;
mod sales;
mod sites;
mod standard;
mod timeline;
mod traces;

use std::io::Cursor;

use gatehouse_onsale::trace::{Reader, Trace, World};

/// Small enough to lay out in a moment, with its sections and wallets on both subnets.
const VILLAGE: World = World {
    subnets: 2,
    nodes: 1,
    rtt_ms: 0,
    users: 20,
    wallets: 4,
    sections: 2,
    cell_kib: 0,
    ..World::LAUNCH
};

fn trace(world: World, lines: &str) -> Trace {
    let first = serde_json::json!({ "world": world });
    Reader::open(Cursor::new(format!("{first}\n{}", lines.trim()))).unwrap()
}
