//! The answers that a file of points has had, so that the same command need not evaluate those points again.
//!
//! They lie in the state folder until the file has been answered to its end. An answer is valid only with its own
//! request, so whatever happens to them can cost only time.

use std::fs::{self, File};
use std::io::{self, BufReader, Read, Seek, SeekFrom, Write};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use blake3::Hash;
use hashferry_agent::DiskWatch;
use hashferry_control::Budgets;
use hashferry_control::wire::MAX_MESSAGE_BYTES;

use crate::display::say;

const NAME: &str = "answers";

/// A loss of power costs the answers of about this long.
const SYNC_INTERVAL: Duration = Duration::from_secs(2);

/// The commits are left so many times what they take at the first answer, and half of the rest.
const ROOM_PER_FOLDER: u64 = 4;

/// The file is this line, and then for each answer its length in 8 bytes, a checksum and itself.
const FIRST_LINE: &[u8] = b"hashferry answers\n";
const HEADER_BYTES: u64 = 8 + blake3::OUT_LEN as u64;

/// It grows with each answer.
pub fn kept_bytes(dir: &Path) -> u64 {
    dir.join(NAME).metadata().map_or(0, |file| file.len())
}

/// A request's answer, or else what ran out.
pub type Outcome<'a> = Result<&'a [u8], &'a str>;

/// How it is stored. A refusal has the budgets that it was made in.
type Stored<'a> = Result<&'a [u8], (Budgets, &'a str)>;

pub struct KeptAnswers {
    /// Covers the job, the program and P.
    key: [u8; 32],
    /// Those of the latest attempt. None come before its first request.
    budgets: Option<Budgets>,
    /// After which a disk that hangs is named.
    timeout: Duration,
    dir: Option<PathBuf>,
    /// Those of earlier launches that are yet to be asked for: the next with its checksum, and the rest.
    unasked: Option<(Hash, Vec<u8>, BufReader<File>)>,
    /// Where the answers end that this launch has recalled or added.
    end: u64,
    writer: Option<Writer>,
    has_failed: bool,
}

struct Writer {
    file: File,
    most_bytes: u64,
    synced: Instant,
}

impl KeptAnswers {
    /// It changes nothing, since the folder may yet refuse this launch.
    pub fn open(dir: Option<&Path>, key: [u8; 32], timeout: Duration) -> Self {
        let _watch = DiskWatch::over(dir, timeout);
        let unasked = dir.and_then(|dir| {
            let mut file = BufReader::new(File::open(regular(dir.join(NAME))?).ok()?);
            is_ours(&mut file).ok()?.then(|| next_answer(file))?
        });
        let end = FIRST_LINE.len() as u64;
        Self { key, budgets: None, timeout, dir: None, unasked, end, writer: None, has_failed: false }
    }

    /// Says where new answers go.
    pub fn use_folder(&mut self, dir: &Path) {
        self.dir = Some(dir.into());
    }

    pub fn use_budgets(&mut self, budgets: Budgets) {
        self.budgets = Some(budgets);
    }

    /// Whether it takes the ranks' budgets to tell which of the earlier answers hold.
    pub fn awaits_budgets(&self) -> bool {
        self.unasked.is_some() && self.budgets.is_none()
    }

    /// Whether a later launch would have all answers so far.
    pub fn is_complete(&self) -> bool {
        self.dir.is_some() && !self.has_failed
    }

    /// The next answer of an earlier launch, if it is to the request with this hash. A refusal holds until the budgets grow.
    pub fn recall<T>(&mut self, request: Hash, read: impl FnOnce(Outcome<'_>) -> T) -> Option<T> {
        let (stored, answer, _) = self.unasked.as_ref()?;
        let outcome: Stored<'_> =
            (*stored == checksum(self.key, request, answer)).then(|| postcard::from_bytes(answer))?.ok()?;
        if outcome.is_err_and(|(earlier, _)| self.budgets.is_none_or(|budgets| budgets.are_more_than(&earlier))) {
            return None;
        }
        let reply = read(outcome.map_err(|(_, cause)| cause));
        self.end += HEADER_BYTES + answer.len() as u64;
        self.unasked = self.unasked.take().and_then(|(.., rest)| next_answer(rest));
        Some(reply)
    }

    /// Gives up the answers that have not been asked for.
    pub fn end_recall(&mut self) {
        self.unasked = None;
    }

    /// Adds a new answer, in place of those that have not been asked for.
    pub fn keep(&mut self, request: Hash, outcome: Outcome<'_>) {
        let stored: Stored<'_> = outcome.map_err(|cause| (self.budgets.unwrap_or_default(), cause));
        let answer = &postcard::to_stdvec(&stored).expect("plain data serialises");
        self.end_recall();
        let Some(dir) = self.dir.clone().filter(|_| !self.has_failed) else { return };
        let _watch = DiskWatch::over(Some(&dir), self.timeout);
        if let Err(error) = self.append(&dir, checksum(self.key, request, answer), answer, outcome.is_err()) {
            self.has_failed = true;
            say(format_args!("no more answers are kept for a later launch in {}: {error}", dir.join(NAME).display()));
        }
    }

    /// A refusal has cost a restart, so it is synced at once.
    fn append(&mut self, dir: &Path, checksum: Hash, answer: &[u8], is_refusal: bool) -> io::Result<()> {
        let writer = match &mut self.writer {
            Some(writer) => writer,
            none => none.insert(Writer::open(dir, self.end)?),
        };
        self.end += HEADER_BYTES + answer.len() as u64;
        if self.end > writer.most_bytes {
            return Err(io::Error::other("the rest of the disk is left to the commits"));
        }
        writer.file.write_all(&[&(answer.len() as u64).to_le_bytes()[..], checksum.as_bytes(), answer].concat())?;
        if is_refusal || writer.synced.elapsed() >= SYNC_INTERVAL {
            writer.file.sync_data()?;
            writer.synced = Instant::now();
        }
        Ok(())
    }

    /// Call once every reply has been delivered.
    pub fn remove(self) {
        let Some(path) = self.dir.map(|dir| dir.join(NAME)) else { return };
        let _watch = DiskWatch::over(Some(&path), self.timeout);
        if regular(path.clone()).is_some_and(|path| File::open(path).and_then(is_ours).unwrap_or(false)) {
            let _ = fs::remove_file(path);
        }
    }
}

impl Writer {
    fn open(dir: &Path, end: u64) -> io::Result<Self> {
        let (path, taken) = (dir.join(NAME), || io::Error::other("another file has that name"));
        if path.symlink_metadata().is_ok_and(|found| !found.is_file()) {
            return Err(taken());
        }
        // An empty file is not ours either: a shell may have made it for this job's output.
        let is_new = !path.try_exists()?;
        let mut file = File::options().read(true).write(true).create_new(is_new).open(path)?;
        if is_new {
            file.write_all(FIRST_LINE)?;
            file.sync_data().and_then(|()| File::open(dir)?.sync_all())?;
        } else if !is_ours(&mut file)? {
            return Err(taken());
        }
        file.set_len(end).and_then(|()| file.seek(SeekFrom::Start(end)))?;
        let disk = rustix::fs::statvfs(dir)?;
        let folder_bytes = hashferry_agent::glance(dir).map_or(0, |status| status.disk_bytes.saturating_sub(end));
        let spare_bytes = disk.f_bavail.saturating_mul(disk.f_frsize).saturating_sub(ROOM_PER_FOLDER * folder_bytes);
        Ok(Self { file, most_bytes: (end + spare_bytes) / 2, synced: Instant::now() })
    }
}

/// Opening a pipe would wait for a writer.
fn regular(path: PathBuf) -> Option<PathBuf> {
    path.symlink_metadata().ok()?.is_file().then_some(path)
}

fn is_ours(mut file: impl Read) -> io::Result<bool> {
    let mut start = Vec::new();
    file.by_ref().take(FIRST_LINE.len() as u64).read_to_end(&mut start).map(|_| start == FIRST_LINE)
}

fn checksum(key: [u8; 32], request: Hash, answer: &[u8]) -> Hash {
    blake3::Hasher::new_keyed(&key).update(request.as_bytes()).update(answer).finalize()
}

fn next_answer(mut file: BufReader<File>) -> Option<(Hash, Vec<u8>, BufReader<File>)> {
    let (mut length, mut checksum, mut answer) = ([0; 8], [0; blake3::OUT_LEN], Vec::new());
    file.read_exact(&mut length).and_then(|()| file.read_exact(&mut checksum)).ok()?;
    let length = Some(u64::from_le_bytes(length)).filter(|length| *length <= MAX_MESSAGE_BYTES as u64)?;
    file.by_ref().take(length).read_to_end(&mut answer).ok()?;
    Some((checksum.into(), answer, file))
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;

    fn open(dir: &Path, key: u8) -> KeptAnswers {
        let mut kept = KeptAnswers::open(Some(dir), [key; 32], Duration::from_secs(600));
        kept.use_folder(dir);
        kept
    }

    fn request(number: usize) -> Hash {
        blake3::hash(&number.to_le_bytes())
    }

    fn recall(kept: &mut KeptAnswers, number: usize) -> Option<Vec<u8>> {
        kept.recall(request(number), |outcome| outcome.unwrap().to_vec())
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), cases: 64, ..Default::default() })]

        #[test]
        fn damage_costs_only_the_answers_from_there_on_and_the_next_launch_mends_it(
            answers in prop::collection::vec(prop::collection::vec(any::<u8>(), 0..40), 1..6),
            place: prop::sample::Index,
            flip: Option<std::num::NonZeroU8>,
        ) {
            let dir = tempfile::tempdir().unwrap();
            let (path, mut kept) = (dir.path().join(NAME), open(dir.path(), 1));
            answers.iter().enumerate().for_each(|(number, answer)| kept.keep(request(number), Ok(answer)));
            prop_assert_eq!(recall(&mut open(dir.path(), 2), 0), None);
            prop_assert_eq!(recall(&mut open(dir.path(), 1), 9), None);
            let mut bytes = fs::read(&path).unwrap();
            let place = FIRST_LINE.len() + place.index(bytes.len() - FIRST_LINE.len());
            match flip {
                Some(flip) => bytes[place] ^= flip.get(),
                None => bytes.truncate(place),
            }
            fs::write(&path, bytes).unwrap();
            for whole_bytes in [place, usize::MAX] {
                let (mut kept, mut end) = (open(dir.path(), 1), FIRST_LINE.len());
                for (number, answer) in answers.iter().enumerate() {
                    end += HEADER_BYTES as usize + postcard::to_stdvec(&Stored::Ok(answer)).unwrap().len();
                    match recall(&mut kept, number) {
                        Some(recalled) => prop_assert_eq!(&recalled, answer),
                        None if end > whole_bytes => kept.keep(request(number), Ok(answer)),
                        None => prop_assert!(false, "answer {} is lost", number),
                    }
                }
            }
        }
    }

    #[test]
    fn a_refusal_holds_until_the_least_budget_or_their_sum_is_surely_larger_or_the_journal_has_gone() {
        let dir = tempfile::tempdir().unwrap();
        let mut kept = open(dir.path(), 1);
        kept.use_budgets(Budgets { bytes: [10, 100], sure_bytes: [9, 97], has_journal: true });
        kept.keep(request(0), Err("the terms"));
        for (sure_bytes, has_journal, holds) in [
            ([10, 100], true, true),
            ([5, 50], true, true),
            ([11, 90], true, false),
            ([10, 101], true, false),
            ([10, 100], false, false),
        ] {
            let mut kept = open(dir.path(), 1);
            kept.use_budgets(Budgets { bytes: sure_bytes.map(|bytes| bytes + 3), sure_bytes, has_journal });
            assert_eq!(kept.recall(request(0), |outcome| outcome == Err("the terms")), holds.then_some(true));
        }
    }

    #[test]
    fn another_file_of_that_name_is_left_alone() {
        for contents in ["", "42"] {
            let dir = tempfile::tempdir().unwrap();
            fs::write(dir.path().join(NAME), contents).unwrap();
            let mut kept = open(dir.path(), 1);
            kept.keep(request(0), Ok(&[1]));
            assert!(!kept.is_complete());
            kept.remove();
            assert_eq!(fs::read_to_string(dir.path().join(NAME)).unwrap(), contents);
        }
    }
}
