//! Clusters as they are: old kernels, batch systems' limits, and file systems that lack calls.

mod clones;
mod floor;
mod folders;
mod leftovers;
mod limits;
mod locks;
mod missing_calls;
mod network_disks;
pub mod seccomp;
mod shared_storage;

pub use floor::code_is_mapped_by_page;

const JOB: &str = "solve shifts.json -n 4 --json";
