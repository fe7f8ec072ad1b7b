//! The buffers that the further I/O threads of a crew share. They grow in number with the ranks' size, so that an agent
//! with many cores stays smaller than its ranks.

use std::sync::{Condvar, Mutex, PoisonError};

use crate::bounds::{LEAST_RANK_BYTES_FOR_THREADS, RANK_BYTES_PER_BUFFER};

#[derive(Default)]
pub struct Buffers {
    state: Mutex<State>,
    has_free: Condvar,
}

#[derive(Default)]
struct State {
    free: Vec<Vec<u8>>,
    made: u64,
}

impl Buffers {
    /// Waits for a buffer, unless a rank of `rank_bytes` allows one more. `work` must not wait for any rank.
    pub fn lend<T>(&self, rank_bytes: impl FnOnce() -> u64, work: impl FnOnce(&mut Vec<u8>) -> T) -> T {
        let lock = || self.state.lock().unwrap_or_else(PoisonError::into_inner);
        let free = lock().free.pop();
        let mut buffer = free.unwrap_or_else(|| {
            let most = rank_bytes().max(LEAST_RANK_BYTES_FOR_THREADS) / RANK_BYTES_PER_BUFFER;
            let state = self.has_free.wait_while(lock(), |state| state.free.is_empty() && state.made >= most);
            let mut state = state.unwrap_or_else(PoisonError::into_inner);
            state.made += u64::from(state.free.is_empty());
            state.free.pop().unwrap_or_default()
        });
        let result = work(&mut buffer);
        lock().free.push(buffer);
        self.has_free.notify_one();
        result
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;

    use super::*;

    #[test]
    fn threads_have_as_many_buffers_at_once_as_the_ranks_allow_and_no_more() {
        for most in [4, 8] {
            let (buffers, all_at_work) = (Buffers::default(), Barrier::new(most));
            let rank_bytes = || most as u64 * RANK_BYTES_PER_BUFFER;
            let turn = || buffers.lend(rank_bytes, |buffer| buffer.push(u8::from(all_at_work.wait().is_leader())));
            std::thread::scope(|scope| (0..16).for_each(|_| _ = scope.spawn(turn)));
            let free = buffers.state.into_inner().unwrap().free;
            assert_eq!((free.len(), free.concat().len()), (most, 16));
        }
    }
}
