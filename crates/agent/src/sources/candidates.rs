//! Files that a wrapper script mentions, watched from before it runs.
//!
//! They are not inputs for that. But if a rank is then given one, it is known whether anybody has opened it yet.

use std::collections::HashMap;
use std::ffi::OsString;
use std::fs;
use std::os::unix::ffi::OsStringExt;
use std::path::Path;

use super::content::Stamp;
use super::watch::Touches;
use super::{Source, Watch, names};

/// No wrapper is longer.
const MOST_SCRIPT_BYTES: u64 = 64 << 10;

/// Those that nobody has opened, by inode, each with its number in the watch.
pub struct Candidates(HashMap<(u64, u64), i32>);

impl Candidates {
    /// Call before the `sources` themselves are watched.
    pub fn watch(sources: &[Source], watch: &Watch) -> Self {
        let small = sources.iter().filter(|source| source.content.stamp.bytes <= MOST_SCRIPT_BYTES);
        let texts = small.filter_map(|source| {
            let text = fs::read(&source.path).ok()?;
            (text.starts_with(b"#!") || Path::new(&source.path).extension() == Some("sh".as_ref())).then_some(text)
        });
        let paths = names::paths_in(&texts.map(OsString::from_vec).collect::<Vec<_>>(), Path::new(""));
        let is_named = |inode| sources.iter().any(|source| source.content.stamp.inode == inode);
        let watched = |path: &OsString| {
            let inode = Stamp::look(path.as_ref()).ok()??.inode;
            Some((inode, (!is_named(inode)).then(|| watch.add(path.as_ref(), true))??))
        };
        Self(paths.iter().filter_map(watched).collect())
    }

    pub fn note(&mut self, touches: &HashMap<i32, Touches>) {
        self.0.retain(|_, number| !touches.contains_key(number));
    }

    pub fn is_unopened(&self, path: &Path) -> bool {
        Stamp::of(path).is_some_and(|stamp| self.0.contains_key(&stamp.inode))
    }
}
