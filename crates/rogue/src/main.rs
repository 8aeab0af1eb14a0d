use clap::Parser;
use tess_rogue::Rogue;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// A node that can lie, lose power and fail to sync. For tests only.
#[derive(Parser)]
enum Command {
    /// Run one node, as `tess node` does
    Node(tess_node::Args),
}

fn main() -> anyhow::Result<()> {
    let Command::Node(args) = Command::parse();
    tess_node::run_build(&args, &Rogue::default())
}
