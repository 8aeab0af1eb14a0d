//! Plays some of the subscribers of `cargo xtask drill watchers`, which starts it.

#[global_allocator]
static ALLOCATOR: tess_allocator::Allocator = tess_allocator::Allocator;

fn main() -> anyhow::Result<()> {
    gatehouse_drills::serve_as_subscribers()
}
