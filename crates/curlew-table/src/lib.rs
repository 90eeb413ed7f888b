//! The routing-table lattice: prefixes, routes, Merkle trie, join, diff and proofs.
