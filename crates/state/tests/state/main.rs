mod checkpoints;
mod model;
mod snapshots;
mod trie;
mod witnesses;
