use clap::Parser;
use tess_rogue::{Rogue, RogueGateway};

#[global_allocator]
static ALLOCATOR: tess_allocator::Allocator = tess_allocator::Allocator;

/// A node that can lie, lose power and fail to sync. For tests only.
#[derive(Parser)]
enum Command {
    /// Run one node, as `tess node` does
    Node(tess_node::Args),
    /// Run one gateway, as `tess gateway` does
    Gateway(tess_gateway::Args),
}

fn main() -> anyhow::Result<()> {
    tess_allocator::tune_allocator();
    match Command::parse() {
        Command::Node(args) => tess_node::run_build(&args, &Rogue::default()),
        Command::Gateway(args) => tess_gateway::run_intercepted(&args, RogueGateway::default()),
    }
}
