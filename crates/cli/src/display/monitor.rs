//! A running job: a progress bar on a terminal, and plain lines in a log.

use std::ops::RangeInclusive;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::{Duration, Instant};

use bytesize::ByteSize;
use hashferry_agent::{Culprit, Event, Progress, SharedOutlook};
use indicatif::{ProgressBar, ProgressState, ProgressStyle};

use super::outlook::Outlook;
use super::time_left::{self, Course};
use super::{Count, say, step_text, streams};
use crate::error::Error;
use crate::limits;

const BAR: &str = "[{bar:12}] {left}{wide_msg}";
const BAR_STEPS: u64 = 1000;

/// The bar drops its time left once the job has been silent for so long.
const SILENCE: Duration = Duration::from_secs(2);

/// The time left as the bar shows it, and when that was last true.
type Estimate = Arc<Mutex<Option<(String, Instant)>>>;

pub struct Monitor {
    /// Hidden unless standard error is a terminal.
    bar: ProgressBar,
    /// This host's number, if it shares a log with others.
    sharer: Option<u16>,
    /// Of those, the first speaks for the job, and the second when the first is the culprit.
    speakers: Vec<u16>,
    /// Standard output carries JSON, so the ranks' own goes to standard error.
    stdout_is_taken: bool,
    launched: Instant,
    last_line: Instant,
    /// Of a solver that counts its own work.
    course: Course,
    /// Of a propagator.
    outlook: Outlook,
    estimate: Estimate,
    pub shared_outlook: SharedOutlook,
    last_progress: Progress,
    holdup: Option<u32>,
    /// A commit can lie before the first round, and a restart then resumes from it.
    has_committed: bool,
    /// Why a line of a rank's could not be printed.
    pub loss: Option<Error>,
}

impl Monitor {
    pub fn new(sharer: Option<u16>, stdout_is_taken: bool) -> Self {
        let estimate = Estimate::default();
        let bar = if sharer.unwrap_or(0) == 0 { ProgressBar::new(BAR_STEPS) } else { ProgressBar::hidden() };
        let now = Instant::now();
        Self {
            bar: bar.with_style(style(BAR, &estimate)).with_message("starting"),
            sharer,
            speakers: vec![0, 1],
            stdout_is_taken,
            launched: now,
            last_line: now,
            course: Course::default(),
            outlook: Outlook::default(),
            estimate,
            shared_outlook: SharedOutlook::default(),
            last_progress: Progress::default(),
            holdup: None,
            has_committed: false,
            loss: None,
        }
    }

    /// Runs something that may print, with the bar out of its way.
    pub fn aside<T>(&self, action: impl FnOnce() -> T) -> T {
        if self.bar.is_hidden() { action() } else { self.bar.suspend(action) }
    }

    pub fn show(&mut self, event: &Event) {
        match event {
            Event::Output { rank, is_stderr, line } => self.output(*rank, *is_stderr, line),
            Event::Waiting(culprit) if self.reports(culprit) => {
                self.holdup = Some(culprit.rank);
                self.line(format!("waiting: {culprit}"));
            }
            Event::Restarting { culprit, restarts } if self.reports(culprit) => {
                self.line(format!("restart {restarts}: {culprit}"));
            }
            Event::Outgrown { cause, wait, .. } => {
                self.line(format!("warning: {cause}; the job waits {wait:?} for more hosts to --join"))
            }
            Event::Speakers(speakers) => self.speakers.clone_from(speakers),
            Event::LocalNotice(notice) => self.line(notice.clone()),
            Event::Resuming => self.has_committed = true,
            Event::Started { round } => {
                // The ranks have yet to say where they are.
                (self.course, self.holdup, self.last_line) = (Course::default(), None, Instant::now());
                self.outlook = if *round == 0 { Outlook::default() } else { self.outlook.resumed() };
                match round {
                    0 if !self.has_committed => self.log("started".into()),
                    _ => self.tell(format!("resumed from round {round}")),
                }
            }
            Event::Progress(progress) => self.progress(*progress),
            Event::HeldBack(time) => self.log(format!("the ranks waited {:.1} s for a commit", time.as_secs_f64())),
            Event::Committed { round, is_count } => {
                self.has_committed = true;
                self.log(format!("{} round {round}", if *is_count { "count saved at" } else { "committed" }));
            }
            Event::Notice(notice) => self.tell(notice.clone()),
            _ => {}
        }
    }

    /// It is 0 for a log of its own, and 2 for a host that is no speaker.
    pub fn place_in_log(&self) -> usize {
        self.sharer.map_or(0, |own| self.speakers.iter().position(|speaker| *speaker == own).unwrap_or(2))
    }

    fn reports(&self, culprit: &Culprit) -> bool {
        self.place_in_log() == 0 || (self.place_in_log() == 1 && culprit.machine == self.speakers[0])
    }

    fn line(&self, text: String) {
        self.aside(|| say(format_args!("[{:.1}s] {text}", self.launched.elapsed().as_secs_f64())));
    }

    /// What every host knows, and one says.
    fn tell(&self, text: String) {
        if self.place_in_log() == 0 {
            self.line(text);
        }
    }

    /// What the bar shows anyway.
    fn log(&self, text: String) {
        if self.bar.is_hidden() {
            self.tell(text);
        }
    }

    fn output(&mut self, rank: u32, is_stderr: bool, line: &[u8]) {
        let line = [format!("[rank {rank}] ").as_bytes(), line, b"\n"].concat();
        if let Err(error) = self.aside(|| streams::pass_on(&line, is_stderr || self.stdout_is_taken)) {
            self.loss.get_or_insert(error);
        }
    }

    fn progress(&mut self, progress: Progress) {
        if progress.round > std::mem::replace(&mut self.last_progress, progress).round {
            self.holdup = None;
        }
        let (share, left, terms) = if let Some(step) = progress.step {
            self.outlook.note(self.launched.elapsed(), &progress, step);
            (self.outlook.share(), self.outlook.time_left(), self.outlook.terms())
        } else {
            self.course.note(self.launched.elapsed(), &progress);
            (share_done(&progress), self.course.time_left(), progress.terms)
        };
        let left = left.filter(|_| self.holdup.is_none());
        let time_left = left.clone().map(|range| range.into_inner().into());
        self.shared_outlook.set(Some(hashferry_agent::Outlook { share_done: share, time_left }));
        if !self.bar.is_hidden() || (self.place_in_log() == 0 && self.last_line.elapsed() >= limits::LOG_PERIOD) {
            self.show_progress(&Progress { terms, ..progress }, share, left);
        }
    }

    fn show_progress(&mut self, progress: &Progress, share: f64, left: Option<RangeInclusive<Duration>>) {
        let (mut text, step) = (position(progress), progress.step.map(step_text));
        if let Some(rank) = self.holdup {
            text += &format!(", waiting for rank {rank}");
        }
        let left = left.map(|range| format!("{} left, ", time_left::text(&range)));
        // Even a hidden bar would be laid out, with code that then stays resident.
        if self.bar.is_hidden() {
            self.last_line = Instant::now();
            let step = step.map(|step| format!("; {step}")).unwrap_or_default();
            return self.line(format!("{}{}{text}{step}", percent(progress, share), left.unwrap_or_default()));
        }
        let has_estimate = left.is_some();
        let latest = left.map(|text| (text, Instant::now()));
        let earlier = std::mem::replace(&mut *self.estimate.lock().unwrap_or_else(PoisonError::into_inner), latest);
        if has_estimate && earlier.is_none() {
            self.bar.enable_steady_tick(SILENCE / 8);
        }
        if step.is_some() && self.bar.prefix().is_empty() {
            self.bar.set_style(style(&format!("{BAR}\n{{prefix}}"), &self.estimate));
        }
        self.bar.set_prefix(step.unwrap_or_default());
        self.bar.set_position((share * BAR_STEPS as f64) as u64);
        self.bar.set_message(text);
    }
}

impl Drop for Monitor {
    fn drop(&mut self) {
        self.bar.finish_and_clear();
    }
}

fn style(template: &str, estimate: &Estimate) -> ProgressStyle {
    let shown = estimate.clone();
    let write_left = move |_: &ProgressState, line: &mut dyn std::fmt::Write| {
        let shown = shown.lock().unwrap_or_else(PoisonError::into_inner);
        shown.iter().filter(|(_, since)| since.elapsed() < SILENCE).for_each(|(text, _)| _ = line.write_str(text));
    };
    let style = ProgressStyle::with_template(template).expect("the template is valid");
    style.with_key("left", write_left).progress_chars("=> ")
}

fn share_done(progress: &Progress) -> f64 {
    (progress.work_done as f64 / progress.work_total.max(1) as f64).min(1.0)
}

/// Short enough to follow the bar on a terminal of 80 columns.
fn position(progress: &Progress) -> String {
    let Progress { round, committed_round, terms, rss_bytes, .. } = *progress;
    let terms = if terms > 0 { format!("{} terms, ", Count(terms)) } else { String::new() };
    format!("round {round}, commit {committed_round}, {terms}{}", ByteSize(rss_bytes))
}

/// Empty if the solver has not said how far it is.
fn percent(progress: &Progress, share: f64) -> String {
    let is_known = progress.step.is_some() || progress.work_total > 0;
    if is_known { format!("{:.0}%, ", 100.0 * share) } else { String::new() }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_progress_line_has_only_what_the_solver_has_said() {
        let line = |progress: &Progress| percent(progress, share_done(progress)) + &position(progress);
        let silent = Progress { round: 9, committed_round: 7, rss_bytes: 2 << 20, ..Progress::default() };
        assert_eq!(line(&silent), "round 9, commit 7, 2.0 MiB");
        let told = Progress { terms: 1500, work_done: 1, work_total: 4, ..silent };
        assert_eq!(line(&told), "25%, round 9, commit 7, 1,500 terms, 2.0 MiB");
    }
}
