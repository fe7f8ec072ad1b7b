//! Spreads slow work on files over a few threads.

use std::panic::resume_unwind;
use std::thread::{self, Builder};

/// The results of `work` on each share of `items`, in order.
///
/// A machine full of ranks may be at its limit of threads. The caller then does the share itself, since a panic of the
/// disk thread would leave the job waiting for ever.
pub(super) fn in_shares<T: Sync, R: Send>(items: &[T], most_threads: usize, work: impl Fn(&[T]) -> R + Sync) -> Vec<R> {
    thread::scope(|scope| {
        let work = &work;
        let start = |share| Builder::new().spawn_scoped(scope, move || work(share)).map_err(|_| work(share));
        let workers: Vec<_> = items.chunks(items.len().div_ceil(most_threads).max(1)).map(start).collect();
        let results = workers.into_iter().map(|worker| match worker {
            Ok(worker) => worker.join().unwrap_or_else(|panic| resume_unwind(panic)),
            Err(result) => result,
        });
        results.collect()
    })
}

#[test]
fn every_item_is_in_one_share() {
    for count in 0..40 {
        let items: Vec<_> = (0..count).collect();
        let shares = in_shares(&items, 8, <[u32]>::to_vec);
        assert!(shares.len() <= 8 && shares.concat() == items);
    }
}
