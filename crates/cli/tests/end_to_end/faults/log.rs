//! Reads what a launcher has told its user.

/// Standard error of one launch, or of several in turn.
#[derive(Clone, Copy)]
pub struct Log<'a>(pub &'a str);

impl<'a> Log<'a> {
    /// The lines, without their times.
    fn lines(self) -> impl DoubleEndedIterator<Item = &'a str> {
        self.0.lines().map(|line| line.split_once("s] ").map_or(line, |(_, text)| text))
    }

    /// The round from which each attempt started.
    pub fn starts(self) -> impl Iterator<Item = u64> {
        self.lines().filter_map(start)
    }

    /// The culprit of each restart.
    pub fn restarts(self) -> Vec<&'a str> {
        self.lines().filter_map(|line| Some(line.strip_prefix("restart ")?.split_once(": ")?.1)).collect()
    }

    /// Everybody whom the job said that it waited for.
    pub fn waits(self) -> Vec<&'a str> {
        self.lines().filter_map(|line| line.strip_prefix("waiting: ")).collect()
    }

    /// What follows a new job's start. Until then, it may have waited only for those that were a second late.
    #[track_caller]
    pub fn once_started(self) -> Self {
        let (starting, running) = self.0.split_once("] started\n").unwrap_or_else(|| panic!("no start:\n{}", self.0));
        assert!(Self(starting).waits().iter().all(|wait| wait.contains(" is absent in round 0: ")), "{}", self.0);
        assert!(!starting.lines().any(|line| line.contains(" [0.") && line.contains("s] waiting: ")), "{}", self.0);
        Self(running)
    }

    pub fn committed_round(self) -> u64 {
        self.lines().filter_map(commit).max().unwrap_or(0)
    }

    /// Whether a commit has come since the last start or restart.
    pub fn is_committing(self) -> bool {
        let mut newest = self.lines().rev().take_while(|line| start(line).is_none() && !line.starts_with("restart "));
        newest.any(|line| commit(line).is_some())
    }

    #[track_caller]
    pub fn assert_no_commit_is_lost(self) {
        let mut promised = 0;
        for line in self.lines() {
            assert!(start(line).is_none_or(|round| round >= promised), "round {promised} was lost:\n{}", self.0);
            promised = promised.max(commit(line).or(start(line)).unwrap_or(0));
        }
    }

    /// Insists on one restart, blamed as in "rank 3 on machine-1 is dead", in a round of the running job.
    #[track_caller]
    pub fn assert_blames_only(self, culprit: &str) {
        let round =
            |line: &str| line.strip_prefix(culprit)?.strip_prefix(" in round ")?.split_once(':')?.0.parse().ok();
        let is_right = matches!(self.restarts()[..], [only] if round(only).is_some_and(|round: u64| round > 0));
        assert!(is_right, "not one restart for {culprit:?}:\n{}", self.0);
    }
}

fn start(line: &str) -> Option<u64> {
    if line == "started" { Some(0) } else { line.strip_prefix("resumed from round ")?.parse().ok() }
}

/// A saved count is a commit too, so that faults land in a first build, and must not lose it.
fn commit(line: &str) -> Option<u64> {
    line.strip_prefix("committed round ").or(line.strip_prefix("count saved at round "))?.parse().ok()
}
