//! A file in the working folder that leads to a [`Barrier`](super::Barrier).
//!
//! A barrier lies in a default folder, which a launch on another host or under another `$TMPDIR` never sees. That is how a
//! batch job is requeued, and its stream may then send a step that is meant to follow those of the stopped job.

use std::ffi::OsStr;
use std::fs::{self, File, TryLockError};
use std::io::{self, Write};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

const PREFIX: &str = ".hashferry-stopped-";

fn start_of_name(key: &[u8; 32]) -> String {
    format!("{PREFIX}{}-", &blake3::Hash::from(*key).to_hex()[..16])
}

/// An empty file beside the job's folder. Whatever empties `$TMPDIR` takes it too, and a user who removes the folder does not.
fn witness_of(dir: &Path) -> PathBuf {
    dir.with_file_name(format!("stopped-{}", dir.file_name().unwrap_or_default().display()))
}

/// Returns its path. Like the barrier, it counts once its file has been closed.
pub fn put_up(dir: &Path, key: &[u8; 32]) -> io::Result<(PathBuf, File)> {
    let here = std::env::current_dir()?;
    let mut draft = tempfile::Builder::new().prefix(".hashferry-").tempfile_in(&here)?;
    let _ = draft.as_file().try_lock();
    draft.write_all(
        &[rustix::system::uname().nodename().to_bytes(), b"\n", std::path::absolute(dir)?.as_os_str().as_bytes()]
            .concat(),
    )?;
    draft.as_file().sync_data()?;
    let path = here.join(start_of_name(key) + &dir.file_name().unwrap_or_default().to_string_lossy());
    File::create(witness_of(dir))?;
    let file = draft.persist(&path)?;
    File::open(here)?.sync_all().map(|()| (path, file))
}

/// Does nothing to a path that is no signpost's.
pub fn take_down(path: &Path) {
    if path.file_name().is_some_and(|name| name.as_bytes().starts_with(PREFIX.as_bytes())) {
        read(path).inspect(|signpost| _ = fs::remove_file(witness_of(&signpost.dir)));
        let _ = fs::remove_file(path);
    }
}

/// Where a stopped job lies.
pub struct Signpost {
    pub path: PathBuf,
    pub host: String,
    pub dir: PathBuf,
}

fn read(path: &Path) -> Option<Signpost> {
    let text = fs::read(path).ok()?;
    let (host, dir) = text.split_at(text.iter().position(|byte| *byte == b'\n')?);
    let (host, dir) = (String::from_utf8_lossy(host).into(), OsStr::from_bytes(&dir[1..]).into());
    Some(Signpost { path: path.into(), host, dir })
}

/// One for this key, unless the user has removed its folder. Such signposts are taken down.
pub fn find(key: &[u8; 32]) -> Option<Signpost> {
    let entries = fs::read_dir(std::env::current_dir().ok()?).ok()?.flatten();
    let start = start_of_name(key);
    entries.filter(|entry| entry.file_name().as_bytes().starts_with(start.as_bytes())).find_map(|entry| {
        let path = entry.path();
        File::open(&path).ok().filter(|it| !matches!(it.try_lock_shared(), Err(TryLockError::WouldBlock)))?;
        let signpost = read(&path)?;
        if !signpost.dir.exists() && witness_of(&signpost.dir).exists() {
            take_down(&path);
            return None;
        }
        Some(signpost)
    })
}
