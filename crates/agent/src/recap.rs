//! How the requests that a job must not forget get from their source to ranks that build again.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use hashferry_control::Requests;
use hashferry_store::Recap;

/// For [`Rebuild::WithRecap`](crate::Rebuild): requests that give new ranks all that the answered ones have left in the
/// commits, beyond what follows from the job. The ranks must carry them out without passing a safe point.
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
    on_reply: Option<Arc<dyn Fn() + Send + Sync>>,
}

impl RecapSource {
    /// Adds requests, if any, and says that the recap now covers every answer so far.
    pub fn complete(&self, more: Vec<Vec<u8>>) {
        let mut state = self.state();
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

    pub(crate) fn get(&self) -> Option<Recap> {
        let state = self.state();
        state.is_complete.then(|| state.requests.clone())
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// Rank 0's way through a recap, in one attempt.
#[derive(Default)]
pub struct Recapping {
    pub requests: Recap,
    pub answered: usize,
}

impl Recapping {
    pub fn has_id(&self, id: u64) -> bool {
        id >= u64::MAX - self.requests.len() as u64
    }

    /// The one that has no answer yet. Its id is above those of any launcher.
    pub fn due(&self) -> Option<Requests> {
        let request = self.requests.get(self.answered)?;
        Some((u64::MAX - (self.requests.len() - self.answered) as u64, vec![request.clone()]))
    }
}
