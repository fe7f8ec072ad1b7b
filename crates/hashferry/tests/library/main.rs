//! The library through its public interface, with each rank in a thread and real links between them.

mod add_tape;
mod crowding;
mod drawn_pairs;
mod errors;
mod layers;
mod mismatches;
mod model;
mod pair_tape;
mod pairing;
mod posts;
mod prior_faults;
mod propagator;
mod quiet_ranks;
mod rounds;
mod spreads;
mod stale;
mod steps;
mod table;
mod transport;
mod wave_misuse;
mod waves;
