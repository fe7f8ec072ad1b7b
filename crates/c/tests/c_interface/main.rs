//! Installs the C library as a user would, builds programs against it, and runs them.
//!
//! It needs `cc`, `c++`, `cmake`, `pkg-config` and Open MPI.

mod declared;
mod example;
mod floor;
mod header;
mod inside_mpi;
mod interface;
mod stored_folders;
mod support;
