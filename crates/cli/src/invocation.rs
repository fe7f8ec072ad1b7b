//! What makes two launches of `solve` the very same command.

use std::env;
use std::fs::Metadata;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::Duration;

use crate::input;

/// A digest of the arguments and the working folder, and of the size and time of any file of points.
pub fn digest(points: Option<&Path>, timeout: Duration) -> Option<[u8; 32]> {
    let mut hasher = blake3::Hasher::new();
    if let Some(path) = points {
        let _watch = input::watch(path, timeout);
        let path = if input::is_standard(path) { Path::new("/dev/stdin") } else { path };
        let file = path.metadata().ok().filter(Metadata::is_file);
        let stamp = file.map_or([-1; 3], |file| [file.size() as i64, file.mtime(), file.mtime_nsec()]);
        hasher.update(stamp.map(i64::to_le_bytes).as_flattened());
    }
    for word in env::args_os().skip(1).chain([env::current_dir().ok()?.into()]) {
        hasher.update(word.as_encoded_bytes()).update(&[0]);
    }
    Some(hasher.finalize().into())
}
