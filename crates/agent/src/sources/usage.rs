//! Tells the files that a job reads from those that it writes.
//!
//! The kernel does not say who wrote a file, so the order decides: what the job has read is its input, and what is
//! written before that is its output.

use std::io::ErrorKind;
use std::path::Path;
use std::time::Instant;

use serde::{Deserialize, Serialize};

use super::content::Stamp;
use super::watch::{Touches, is_held_by_rank};
use super::{Source, Watch};
use crate::bounds::UPDATE_WINDOW;

/// How the job has used a file on this machine, in all launches so far.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Usage {
    Untouched,
    /// Or not known.
    Opened,
    /// From here on, a change is taken for somebody else's.
    Read,
    Written,
}

/// One file, while the job runs.
pub struct Tracker {
    pub source: Source,
    pub usage: Usage,
    pub watched_as: Option<i32>,
    first_read: Option<Instant>,
}

impl Tracker {
    pub fn start(source: Source, usage: Usage, watch: &Watch) -> Self {
        let usage = if source.is_code() { Usage::Read } else { usage };
        let watched_as = (!source.is_code()).then(|| watch.add(source.path.as_ref(), usage < Usage::Read)).flatten();
        let usage = if watched_as.is_none() { usage.max(Usage::Opened) } else { usage };
        Self { source, usage, watched_as, first_read: None }
    }

    /// Whether the job has read it, though it may yet prove to be updating it.
    pub fn is_read(&self) -> bool {
        self.usage == Usage::Read || (self.usage != Usage::Written && self.first_read.is_some())
    }

    /// `is_polling` looks at the file though nothing has touched it here, as another host may have.
    pub fn note(&mut self, touched: Touches, is_polling: bool, is_committing: bool, watch: &Watch) {
        let (path, known) = (Path::new(&self.source.path), self.source.content.stamp);
        // A look that fails shows no write. At worst, an output is then checked as an input.
        let is_changed = || match Stamp::look(path) {
            Ok(stamp) => stamp.is_none_or(|stamp| !stamp.is_same_data(known)),
            Err(error) => matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory),
        };
        let is_written = match self.usage {
            Usage::Untouched | Usage::Opened => (touched.altered || touched.read || is_polling) && is_changed(),
            Usage::Read => touched.altered && is_changed() && is_held_by_rank(known.inode),
            Usage::Written => return,
        };
        if is_written {
            self.usage = Usage::Written;
            self.watched_as.take().inspect(|number| watch.remove(*number));
            return;
        }
        if touched.opened || touched.read {
            self.usage = self.usage.max(Usage::Opened);
        }
        // Whoever reads an empty file is waiting for it to be written.
        if touched.read && self.usage < Usage::Read && known.bytes > 0 {
            self.first_read.get_or_insert_with(Instant::now);
        }
        if self.first_read.take_if(|since| is_committing || since.elapsed() >= UPDATE_WINDOW).is_some() {
            self.usage = Usage::Read;
            watch.add(path, false);
        }
    }
}

#[test]
#[should_panic = "an output has passed for an input"]
fn known_issue_a_write_is_seen_though_a_look_at_the_file_has_failed() {
    let (dir, watch) = (tempfile::tempdir().unwrap(), Watch::new());
    let [path, aside] = ["count", "aside"].map(|name| dir.path().join(name));
    std::fs::write(&path, "1").unwrap();
    let source = Source::read(Some("count".into()), path.clone().into(), &mut 100).unwrap();
    let mut tracker = Tracker::start(source, Usage::Untouched, &watch);
    std::fs::write(&path, "22").unwrap();
    // A link to itself fails every look.
    std::fs::rename(&path, &aside).unwrap();
    std::os::unix::fs::symlink(&path, &path).unwrap();
    tracker.note(Touches { opened: true, read: true, altered: true }, false, true, &watch);
    std::fs::rename(&aside, &path).unwrap();
    tracker.note(Touches::default(), true, false, &watch);
    assert_eq!(tracker.usage, Usage::Written, "an output has passed for an input");
}
