//! The limit on what a process may map, which ranks inherit from their agent.

use rustix::process::{Resource, getrlimit};

/// The lesser of `ulimit -v` and `ulimit -d`, if either is set.
pub fn address_space_bytes() -> Option<u64> {
    [Resource::As, Resource::Data].into_iter().filter_map(|resource| getrlimit(resource).current).min()
}
