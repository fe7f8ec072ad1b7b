//! The `hashferry` binary, run as its users run it. One test program, so that it is linked once.

mod afresh;
mod answers;
mod bad_input;
mod budget;
mod changed_input;
mod cluster;
mod declared_state;
mod determinism;
mod faults;
mod first_host;
mod growing;
mod late_commits;
mod memory;
mod own_propagator;
mod own_solvers;
mod pagerank;
mod pauli_stops;
mod platform;
mod points;
mod safe_defaults;
mod saved_state;
mod seeing;
mod slips;
mod stored_folders;
mod support;
