//! A job's count on disk: in the file that `--count` names, and in the state folder.

use std::fs;
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use hashferry_agent::{DiskWatch, Launch};
use hashferry_workloads::{COUNT_FORMAT, Count, Job};

use crate::args::Options;
use crate::display::say;
use crate::error::{Result, usage};
use crate::input;

/// A file is this line, a checksum that covers the job too, and the count.
const FIRST_LINE: &[u8] = b"hashferry count\n";
const NAME_IN_FOLDER: &str = "count";

/// For what holds only for one job, one program and one size of page, as a count of what ranks charge does.
#[inline(never)] // Its 64 KiB of stack would stay in the frame of a whole launch.
pub fn program_key(format: &str, job: &Job) -> [u8; 32] {
    let mut hasher = blake3::Hasher::new_derive_key(format);
    // A program that may not read itself goes by its release.
    let _ = fs::File::open("/proc/self/exe").and_then(|program| hasher.update_reader(program).map(drop));
    hasher.update(env!("CARGO_PKG_VERSION").as_bytes()).update(&rustix::param::page_size().to_le_bytes());
    hasher.update(&job.fingerprint()).update(&job.settings()).finalize().into()
}

/// Whether a file is empty, or holds some count. Any other is the user's.
fn may_be_replaced(bytes: &[u8]) -> bool {
    bytes.is_empty() || bytes.starts_with(FIRST_LINE)
}

/// The disk that a state folder's count takes. It lies beside the machines' parts.
pub(super) fn count_disk_bytes(dir: &Path) -> u64 {
    dir.join(NAME_IN_FOLDER).metadata().map_or(0, |file| 512 * file.blocks())
}

/// Where one job's count is kept.
pub struct SavedCount {
    named: Option<PathBuf>,
    dir: Option<PathBuf>,
    key: [u8; 32],
    /// After which a disk that hangs is named.
    timeout: Duration,
}

impl SavedCount {
    pub fn new(job: &Job, named: Option<&Path>, options: &Options) -> Self {
        let dir = options.commits.dir.clone().filter(|_| !options.commits.no_commit);
        let is_kept = matches!(job, Job::Pauli(_)) && (named.is_some() || dir.is_some());
        let timeout = options.commits.timeout.unwrap_or(Launch::TIMEOUT);
        Self {
            named: named.map(PathBuf::from),
            dir,
            key: if is_kept { program_key(COUNT_FORMAT, job) } else { [0; 32] },
            timeout,
        }
    }

    /// `None` if there is none, or only that of another job or program, or a damaged one. A new count replaces those.
    pub fn load(&self) -> Result<Option<Count>> {
        let _watch = DiskWatch::over(self.dir.as_deref().or(self.named.as_deref()), self.timeout);
        let named = self.named.as_deref().filter(|path| path.exists());
        let named_bytes = named.map(|path| input::small_file(path, self.timeout)).transpose()?.unwrap_or_default();
        if let Some(path) = named.filter(|_| !may_be_replaced(&named_bytes)) {
            return Err(usage(format!("--count {} is not a file of counts; name a new file", path.display())));
        }
        let in_folder =
            || self.decode(&input::small_file(&self.dir.as_ref()?.join(NAME_IN_FOLDER), self.timeout).ok()?);
        Ok(self.decode(&named_bytes).or_else(in_folder))
    }

    fn decode(&self, bytes: &[u8]) -> Option<Count> {
        let (checksum, count) = bytes.strip_prefix(FIRST_LINE)?.split_first_chunk()?;
        (blake3::keyed_hash(&self.key, count) == *checksum).then(|| postcard::from_bytes(count).ok())?
    }

    fn encode(&self, count: &Count) -> Vec<u8> {
        let count = postcard::to_stdvec(count).expect("plain numbers serialise");
        [FIRST_LINE, blake3::keyed_hash(&self.key, &count).as_bytes(), &count].concat()
    }

    pub fn save_in_named_file(&self, count: &Count) {
        self.named.iter().for_each(|path| self.save(path, count));
    }

    /// Only a launch that the folder has let in may call this.
    pub fn save_in_folder(&self, count: &Count) {
        self.dir.iter().for_each(|dir| self.save(&dir.join(NAME_IN_FOLDER), count));
    }

    /// A count that is lost costs only time, so the job goes on.
    fn save(&self, path: &Path, count: &Count) {
        let (bytes, _watch) = (self.encode(count), DiskWatch::over(Some(path), self.timeout));
        let write = || -> io::Result<()> {
            match path.try_exists()?.then(|| input::small_file(path, self.timeout)) {
                Some(Ok(old)) if old == bytes => return Ok(()),
                Some(old) if !old.as_ref().is_ok_and(|old| may_be_replaced(old)) => {
                    return Err(io::Error::other("another file has that name"));
                }
                _ => {}
            }
            let mut file = fs::File::create(path)?;
            file.write_all(&bytes).and_then(|()| file.sync_all())
        };
        if let Err(error) = write() {
            say(format_args!("cannot save the job's count in {}: {error}", path.display()));
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn only_the_whole_count_of_the_same_job_is_believed(at in any::<prop::sample::Index>(), change in 1..=u8::MAX) {
            let of_job = |job| SavedCount { named: None, dir: None, key: [job; 32], timeout: Launch::TIMEOUT };
            let mut bytes = of_job(1).encode(&Count::default());
            let at = at.index(bytes.len());
            prop_assert_eq!(of_job(1).decode(&bytes), Some(Count::default()));
            prop_assert_eq!(of_job(2).decode(&bytes), None);
            prop_assert_eq!(of_job(1).decode(&bytes[..at]), None);
            bytes[at] ^= change;
            prop_assert_eq!(of_job(1).decode(&bytes), None);
        }
    }
}
