//! Exits with 1 under a compiler that can make a `bool` of 2. The scan must then find `both`.

use std::hint::black_box;
use std::sync::Arc;

#[derive(Clone, Copy)]
pub struct Work {
    pub bytes: u64,
    pub is_built: bool,
}

pub struct Found {
    pub are_set: bool,
    pub shared: Arc<u8>,
    pub bytes: u64,
}

/// The branch in `clone` parts the loads of the two flags from their use.
#[inline(never)]
pub fn both(work: &Option<(Work, bool)>, shared: &Arc<u8>) -> Found {
    Found { are_set: matches!(*work, Some((Work { is_built: true, .. }, true))), shared: shared.clone(), bytes: 0 }
}

fn main() {
    // The next block of this size has all bits set, and `None` writes only one byte of it.
    drop(black_box(vec![u64::MAX; 3]));
    let mut work = black_box(Vec::with_capacity(1));
    work.push(None);
    let shared = Arc::new(0u8);
    let found = black_box(both as fn(_, _) -> Found)(&work[0], &shared);
    std::process::exit(i32::from(black_box(u8::from(black_box(&found).are_set)) != 0));
}
