//! Keeps a machine's folder from being carried on with another program or input.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;
use std::time::Instant;

use super::content::Content;
use super::record::{self, Input};
use super::usage::{Tracker, Usage};
use super::{Source, Sources, Watch};
use crate::bounds::{MAX_NAMED_CHANGES, SOURCE_POLL};
use crate::store::{Folder, Job, Standing};
use crate::{Error, ErrorKind};

/// A file of this launch.
struct Named {
    tracker: Tracker,
    /// As of the last check. `None` if it had gone.
    current: Option<Content>,
    /// What the commits come from. `None` for a file that the job has made.
    recorded: Option<Content>,
}

/// What a guard must know of its launch.
pub struct GuardSettings<'a> {
    pub sources: &'a Sources,
    pub host: &'a str,
    pub accepts_changes: bool,
    /// Another launcher has started the ranks.
    pub is_adopted: bool,
    pub has_other_hosts: bool,
}

pub struct Guard {
    pub watch: Arc<Watch>,
    /// For the user, who has yet to be told.
    pub notices: Vec<String>,
    folder: Folder,
    host: String,
    accepts_changes: bool,
    /// The way to set that.
    flag: &'static str,
    has_other_hosts: bool,
    files: Vec<Named>,
    /// Inputs in the record that this launch has not found.
    missing: Vec<Input>,
    has_record: bool,
    /// The attempt under way carries on from a commit.
    is_resuming: bool,
    /// An attempt has been let in, so the record is this launch's to keep up.
    is_admitted: bool,
    next_poll: Instant,
}

fn has_commit(standing: &Standing) -> bool {
    standing.record.is_some_and(|record| record.commit.is_some())
}

impl Guard {
    /// Reads the folder's record, and writes nothing.
    pub fn open(settings: GuardSettings<'_>, folder: Folder, standing: &Standing) -> io::Result<Self> {
        let (sources, mut notices) = (&settings.sources.0, Vec::new());
        let record = if sources.is_empty() { None } else { record::read(&folder, &mut notices)? };
        let (has_record, watch) = (record.is_some(), Watch::new(sources.iter().any(|source| !source.is_code())));
        let mut inputs: HashMap<_, _> = record.into_iter().flatten().map(|input| (input.name.clone(), input)).collect();
        // Ranks that another launcher started may have read their input by now, and so may those of 0.1.0.
        let is_past_unknown = settings.is_adopted || (!has_record && has_commit(standing));
        let unrecorded_usage = if is_past_unknown { Usage::Opened } else { Usage::Untouched };
        let name = |source: &Source| {
            let input = inputs.remove(&source.name);
            let usage = input.as_ref().map_or(unrecorded_usage, |input| input.usage);
            let tracker = Tracker::start(source.clone(), if source.is_output { Usage::Written } else { usage }, &watch);
            Named { tracker, current: Some(source.content), recorded: input.map(|input| input.content) }
        };
        Ok(Self {
            files: sources.iter().map(name).collect(),
            missing: inputs.into_values().collect(),
            watch: Arc::new(watch),
            host: settings.host.into(),
            accepts_changes: settings.accepts_changes,
            flag: if settings.is_adopted { "the setting accept_changes" } else { "--accept-changes" },
            has_other_hosts: settings.has_other_hosts,
            is_resuming: false,
            is_admitted: false,
            next_poll: Instant::now(),
            has_record,
            folder,
            notices,
        })
    }

    /// Call before each job of the disk. If it returns a refusal, the job must not be done.
    ///
    /// A promise comes once the ranks have loaded their program, and before the attempt's first write. A survey shows
    /// that there is a commit, also to a machine that was away for it. No rank can commit until the store is open.
    pub fn before(&mut self, job: &Job, standing: &Standing) -> io::Result<Option<Error>> {
        match job {
            _ if self.files.is_empty() => {}
            Job::Promise { .. } | Job::Survey { .. } => {
                self.is_resuming = matches!(job, Job::Survey { .. }) || has_commit(standing);
                self.look_closely()?;
                for Named { tracker, current, .. } in
                    self.files.iter_mut().filter(|file| file.tracker.usage == Usage::Read)
                {
                    *current = current.unwrap_or(tracker.source.content).refreshed(tracker.source.path.as_ref());
                }
                return Ok(self.changes().filter(|_| !self.accepts_changes).map(|changes| self.refusal(&changes)));
            }
            Job::Open { .. } => self.admit()?,
            Job::Record(_) => self.note(true)?,
            _ => {}
        }
        Ok(None)
    }

    /// Call often while the job runs.
    pub fn look(&mut self) -> io::Result<()> {
        self.note(false)
    }

    /// The same, and it finds at once what other hosts have written.
    pub fn look_closely(&mut self) -> io::Result<()> {
        self.next_poll = Instant::now();
        self.look()
    }

    fn note(&mut self, is_committing: bool) -> io::Result<()> {
        let (touches, now) = (self.watch.touches(), Instant::now());
        let is_polling = now >= self.next_poll;
        if is_polling {
            self.next_poll = now + SOURCE_POLL;
        }
        let mut is_news = false;
        for Named { tracker, recorded, .. } in &mut self.files {
            let (touched, usage) = (tracker.watched_as.and_then(|number| touches.get(&number)), tracker.usage);
            tracker.note(touched.copied().unwrap_or_default(), is_polling, is_committing, &self.watch);
            is_news |= tracker.usage != usage && recorded.is_some();
        }
        if is_news && self.is_admitted { self.write() } else { Ok(()) }
    }

    /// What differs from the record, if the attempt would carry on from a commit in spite of it.
    fn changes(&self) -> Option<String> {
        // A file that no rank has opened here is left to the hosts that have, which also see who writes it.
        let counts = |usage| usage != Usage::Written && (usage != Usage::Untouched || !self.has_other_hosts);
        let changed = self.files.iter().filter(|file| counts(file.tracker.usage)).filter_map(|file| {
            let (source, recorded) = (&file.tracker.source, file.recorded?);
            let how = file.current.map_or(Some("is gone".into()), |current| current.change_from(&recorded))?;
            Some(format!("{} {how}", source.title()))
        });
        let missing = self.missing.iter().filter(|input| counts(input.usage)).filter_map(|input| input.name.as_ref());
        let missing = missing.map(|name| format!("{} is gone, or is no longer named", name.display()));
        let mut changes: Vec<_> = changed.chain(missing).collect();
        if let more @ 1.. = changes.len().saturating_sub(MAX_NAMED_CHANGES) {
            changes.splice(MAX_NAMED_CHANGES.., [format!("{more} more files differ")]);
        }
        (self.is_resuming && !changes.is_empty()).then(|| changes.join("; "))
    }

    fn refusal(&self, changes: &str) -> Error {
        let (Self { host, flag, .. }, dir) = (self, self.folder.path.parent().unwrap_or(&self.folder.path).display());
        let message = format!(
            "{dir} holds commits of another program or input: on {host}, {changes}. Undo that, start afresh in another \
             folder, or carry on anyway with {flag}"
        );
        Error::new(ErrorKind::Usage, message)
    }

    /// Makes the files of this attempt those of the folder.
    fn admit(&mut self) -> io::Result<()> {
        self.notices.extend(self.changes().map(|changes| format!("{changes}; carrying on anyway")));
        // A file that the record lacks has been made by the job, unless it stands in for one that is no longer named.
        let takes_all = !(self.has_record && self.is_resuming && self.missing.is_empty());
        let mut is_news = takes_all || !self.is_admitted;
        for file in self.files.iter_mut().filter(|file| takes_all || file.recorded.is_some()) {
            is_news |= std::mem::replace(&mut file.recorded, file.current) != file.current;
        }
        (self.missing, self.has_record, self.is_admitted) = (Vec::new(), true, true);
        if is_news { self.write() } else { Ok(()) }
    }

    fn write(&self) -> io::Result<()> {
        let input = |Named { tracker, recorded, .. }: &Named| {
            Some(Input { name: tracker.source.name.clone(), content: (*recorded)?, usage: tracker.usage })
        };
        let inputs: Vec<_> =
            self.files.iter().filter_map(input).filter(|input| input.usage != Usage::Written).collect();
        record::write(&self.folder, &inputs)
    }
}
