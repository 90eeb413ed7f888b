"""A black-box audit of docs/promises.md that shares no code with the Rust crates."""
