//! The kernel's word on what this host has done to the inputs' folders, where their times do not show it.

use std::collections::{HashMap, HashSet};
use std::ffi::{OsStr, OsString};
use std::io;
use std::mem::MaybeUninit;
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use hashferry_control::Stamp;
use rustix::fs::inotify::{self, CreateFlags, ReadFlags, WatchFlags};

use super::hashing::stamp_of;
use super::inputs::{BYTECODE, Inputs, WrittenFolder};
use super::opens::DRAFTS_END;
use crate::DiskWatch;

#[derive(Default)]
pub struct FolderEvents {
    /// `None` if the user has no queue left.
    queue: Option<OwnedFd>,
    /// Those on the way to an input, by their watches. A new file in one wipes a rename from its times.
    steps: HashMap<i32, Vec<OsString>>,
    renamed: Vec<OsString>,
    /// The watches of the folders in which the job makes files.
    watches: HashMap<OsString, i32>,
    /// The names that each has been given. A file that is renamed within it counts by its last.
    arrivals: HashMap<i32, HashSet<OsString>>,
    /// The first half of a rename, with the number that the second has too.
    moving: HashMap<u32, (i32, OsString)>,
    /// The stamps of those that Python has given its cache.
    cached: HashMap<OsString, Option<Stamp>>,
}

impl FolderEvents {
    pub fn watch(inputs: &Inputs) -> Self {
        let mut events = Self::default();
        let is_needed = !inputs.way.is_empty() || !inputs.written_folders.is_empty();
        let Some(Ok(queue)) = is_needed.then(|| inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK)) else {
            return events;
        };
        let watch = |folder: &OsString, flags| {
            DiskWatch::note_life();
            inotify::add_watch(&queue, folder, flags | WatchFlags::ONLYDIR | WatchFlags::MASK_ADD)
        };
        for step in inputs.way.keys() {
            if let Ok(watch) = watch(step, WatchFlags::MOVE_SELF | WatchFlags::DONT_FOLLOW) {
                events.steps.entry(watch).or_default().push(step.clone());
            }
        }
        for WrittenFolder { path, .. } in &inputs.written_folders {
            events
                .watches
                .extend(watch(path, WatchFlags::CREATE | WatchFlags::MOVE).map(|watch| (path.clone(), watch)));
        }
        Self { queue: Some(queue), ..events }
    }

    pub fn renamed(&mut self) -> Vec<OsString> {
        self.read();
        self.renamed.clone()
    }

    /// A file that the folder has gained, if only for a while, and that is not the job's. Or else the folder itself, if
    /// only its times show that.
    pub fn gain_of(&mut self, folder: &WrittenFolder, inputs: &Inputs) -> io::Result<Option<OsString>> {
        let path = Path::new(&folder.path);
        let is_gain =
            |file: &OsString| !folder.files.contains(file) && !file.as_bytes().ends_with(DRAFTS_END.as_bytes());
        let present = inputs.files_in(path)?;
        self.read();
        let arrivals = self.watches.get(&folder.path).and_then(|watch| self.arrivals.get(watch)).into_iter().flatten();
        let arrivals = arrivals
            .map(|name| path.join(name))
            .filter(|file| !inputs.is_made_by_job(file) && !is_beside_output(file, inputs));
        let gain = present.into_iter().chain(arrivals.map(OsString::from)).find(is_gain);
        if gain.is_some() || folder.stamp.is_none() {
            return Ok(gain);
        }
        // The cache may come between any two of these looks.
        let (before, has_cache, after) = (stamp_of(path)?, stamp_of(&path.join(BYTECODE))?.is_some(), stamp_of(path)?);
        let is_same = match has_cache && !folder.has_cache {
            true => *self.cached.entry(folder.path.clone()).or_insert(after) == after,
            false => before.zip(folder.stamp).is_some_and(|(now, old)| now.has_times_of(&old)),
        };
        Ok((!is_same).then(|| folder.path.clone()))
    }

    fn read(&mut self) {
        let Some(queue) = &self.queue else { return };
        let mut buffer = [MaybeUninit::uninit(); 1024];
        let mut events = inotify::Reader::new(queue, &mut buffer);
        while let Ok(event) = events.next() {
            match event.file_name().map(|name| OsStr::from_bytes(name.to_bytes()).to_owned()) {
                Some(name) if event.events().contains(ReadFlags::MOVED_FROM) => {
                    self.moving.insert(event.cookie(), (event.wd(), name));
                }
                Some(name) => {
                    if let Some((watch, old)) = self.moving.remove(&event.cookie()) {
                        self.arrivals.entry(watch).or_default().remove(&old);
                    }
                    self.arrivals.entry(event.wd()).or_default().insert(name);
                }
                None if event.events().contains(ReadFlags::MOVE_SELF) => {
                    self.renamed.extend(self.steps.remove(&event.wd()).unwrap_or_default());
                }
                None => {}
            }
        }
    }
}

/// Whether it is named after one, as a database's journal is.
fn is_beside_output(file: &Path, inputs: &Inputs) -> bool {
    let name = file.file_name().unwrap_or_default().as_bytes();
    let mut ends = (1..name.len()).filter(|end| !name[*end].is_ascii_alphanumeric());
    ends.any(|end| inputs.is_output(&file.with_file_name(OsStr::from_bytes(&name[..end]))))
}
