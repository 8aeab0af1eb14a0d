mod model;
mod trie;
mod witnesses;
