//! Byzantine lattice agreement as synchronous state machines.
