//! How the requests that a job must not forget get from their source to ranks that build again.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use hashferry_protocol::Bytes;
use hashferry_store::Recap;

/// For [`Rebuild::WithRecap`](crate::Rebuild): requests that give new ranks all that the answered ones have left in the
/// commits, beyond what follows from the job. The ranks take them before their first safe point.
#[derive(Clone, Default)]
pub struct RecapSource(Arc<Mutex<State>>);

impl std::fmt::Debug for RecapSource {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("RecapSource").finish_non_exhaustive()
    }
}

#[derive(Default)]
struct State {
    requests: Recap,
    /// They cover every answer so far.
    is_complete: bool,
    /// The counter of the last attempt that has asked this launcher for requests.
    last_attempt: Option<u64>,
    /// The job has gone on from a commit of an attempt that has not, so another launcher may have added steps.
    may_be_behind: bool,
    on_reply: Option<Arc<dyn Fn() + Send + Sync>>,
}

impl State {
    fn has_missed(&self, attempt: u64) -> bool {
        self.last_attempt.is_some_and(|last| last < attempt)
    }
}

impl RecapSource {
    /// Adds requests, if any, and says that the recap now covers every answer so far. Requests may be added only
    /// once the earlier ones are known to be all that the ranks have.
    pub fn complete(&self, more: Vec<Vec<u8>>) {
        let mut state = self.state();
        state.may_be_behind &= more.is_empty();
        Arc::make_mut(&mut state.requests).extend(more);
        state.is_complete = true;
    }

    /// Says that the requests of a whole line are answered. A single one may be asked again, and so is no progress.
    pub fn note_reply(&self) {
        let on_reply = self.state().on_reply.clone();
        on_reply.inspect(|on_reply| on_reply());
    }

    pub(crate) fn on_reply(&self, call: impl Fn() + Send + Sync + 'static) {
        self.state().on_reply = Some(Arc::new(call));
    }

    pub(crate) fn note_answer(&self) {
        self.state().is_complete = false;
    }

    /// An attempt asks for requests. `origin` is the one that made the state which it goes on from. A state that is
    /// only this launcher's own `recap` holds no other's steps.
    pub(crate) fn note_attempt(&self, attempt: u64, origin: u64, recap: Option<[u8; 32]>) {
        let mut state = self.state();
        state.may_be_behind |= state.has_missed(origin) && recap != Some(digest(&state.requests));
        state.last_attempt = state.last_attempt.max(Some(attempt));
    }

    /// `None` unless it is sure to cover the last commit of this attempt.
    pub(crate) fn get(&self, origin: u64) -> Option<Recap> {
        let state = self.state();
        (state.is_complete && !state.may_be_behind && !state.has_missed(origin)).then(|| state.requests.clone())
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// Rank 0's way through a recap, in one attempt.
#[derive(Default)]
pub struct Recapping {
    pub requests: Recap,
    taken: usize,
    digest: std::cell::OnceCell<[u8; 32]>,
}

fn digest(requests: &[Vec<u8>]) -> [u8; 32] {
    requests.iter().fold(&mut blake3::Hasher::new(), |hasher, request| hasher.update(request)).finalize().into()
}

impl Recapping {
    pub fn digest(&self) -> Option<[u8; 32]> {
        (!self.requests.is_empty()).then(|| *self.digest.get_or_init(|| digest(&self.requests)))
    }

    pub fn take_next(&mut self) -> Option<Bytes> {
        let request = self.requests.get(self.taken)?;
        self.taken += 1;
        Some(request.clone().into())
    }
}

#[test]
fn a_launcher_that_another_has_stood_in_for_gives_no_recap_until_it_has_caught_up() {
    let source = RecapSource::default();
    source.note_attempt(3, 2, None);
    source.complete(vec![vec![1]]);
    source.note_attempt(5, 3, None);
    assert!(source.get(5).is_some() && source.get(6).is_none());
    source.note_attempt(7, 6, Some(digest(&[vec![1], vec![2]])));
    source.complete(Vec::new());
    assert!(source.get(7).is_none());
    source.complete(vec![vec![2]]);
    assert_eq!(source.get(7), Some(Arc::new(vec![vec![1], vec![2]])));
}

#[test]
fn a_new_build_that_is_restarted_before_it_asks_leaves_its_own_launcher_current() {
    let source = RecapSource::default();
    source.note_attempt(3, 2, None);
    source.complete(vec![vec![1]]);
    let recapping = Recapping { requests: source.get(3).unwrap(), ..Recapping::default() };
    source.note_attempt(5, 4, recapping.digest());
    assert!(source.get(5).is_some());
}
