//! Installs the C library as a user would, builds programs against it, and runs them.
//!
//! It needs `cc`, `c++`, `cmake`, `pkg-config` and Open MPI.

mod declared;
mod edited_types;
mod example;
mod floor;
mod header;
mod in_cpp;
mod inside_mpi;
mod interface;
mod kill;
mod misuse;
mod own_arrays;
mod printing;
mod propagator;
mod shelf;
mod stored_folders;
mod support;
mod tape;
