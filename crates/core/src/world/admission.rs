//! The calls by which a solver says what memory it needs.

use hashferry_control::Sizing;

use crate::{Prediction, Result, Sizes, World};

impl World {
    /// A need with a journal, if this launch keeps one.
    pub fn as_launched(&self, need: Prediction) -> Prediction {
        self.admission.as_launched(need)
    }

    /// Predicts the worst process's peak, and fails with [`Error::Budget`](crate::Error::Budget) if that does not fit the budget, or if the
    /// machine cannot hold all of its ranks.
    ///
    /// Call it before the first round. It sends nothing. The user is warned of a solver that does not.
    pub fn declare(&self, sizes: &Sizes) -> Result<Prediction> {
        self.admission.declare(sizes)
    }

    /// Like [`declare`](Self::declare), for a solver that predicts its own peak, [as launched](Self::as_launched) and
    /// [with its libraries](Prediction::with_libraries). It also ends a [trial](Self::begin_trial).
    pub fn admit(&mut self, need_bytes: u64) -> Result<()> {
        self.admission.admit(need_bytes, self.commits.safe_point)
    }

    /// Like [`admit`](Self::admit), for a solver that learns its size as it goes, and may need more later.
    ///
    /// Commits come more often as it nears its budget. If it runs out, the job stops with status 3 and can be resumed.
    pub fn admit_for_now(&mut self, need_bytes: u64) -> Result<()> {
        self.admission.admit_for_now(need_bytes, self.commits.safe_point)
    }

    /// Lets a solver build in order to learn its size. All ranks must call it, before their first safe point.
    ///
    /// Its work is saved like any other. But until it calls [`admit`](Self::admit), the log says that the count was saved,
    /// and not that a round was committed. A job that outgrows its budget goes on from there when it is given more.
    /// After a resize, the old commit stays whole until then, so the resize can still be given up.
    pub fn begin_trial(&mut self) -> Result<()> {
        self.admission.begin_trial()?;
        if self.commits.has_old_commit { self.commits.report_old_commit_stays() } else { Ok(()) }
    }

    /// Admits the job if its need is known and every rank has room for it, and otherwise begins a trial. Returns whether
    /// it was admitted. All ranks must call it.
    ///
    /// One rank's figure serves all, and so does the need at which an earlier attempt of this launch ended its trial.
    pub fn admit_or_begin_trial(&mut self, need_bytes: Option<u64>) -> Result<bool> {
        match self.admission.agreed_need(&mut self.rounds, need_bytes)? {
            Some(need_bytes) => self.admit(need_bytes).map(|()| true),
            None => self.begin_trial().map(|()| false),
        }
    }

    /// Whether the job is between [`begin_trial`](Self::begin_trial) and its verdict.
    pub fn is_on_trial(&self) -> bool {
        self.admission.is_on_trial()
    }

    /// Hands the launcher what a trial has counted, so that it can spare later launches theirs. Call it on rank 0.
    pub fn report_count(&mut self, count: Vec<u8>) -> Result<()> {
        self.admission.tell_sizing(Sizing::Counted(count))
    }
}
