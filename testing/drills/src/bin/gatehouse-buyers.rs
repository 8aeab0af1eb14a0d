//! Plays some of the buyers of `cargo xtask drill storms` or `hostile`, which starts it.

#[global_allocator]
static ALLOCATOR: tess_allocator::Allocator = tess_allocator::Allocator;

fn main() -> anyhow::Result<()> {
    gatehouse_onsale::buyers::run_player()
}
