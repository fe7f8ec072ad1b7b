//! Reads what `python/startup/_hashferry_loads.py` has noted of a rank's files.
//!
//! One rank may run a file before the one that wrote it has made its next report, so the agent looks for itself.

use std::ffi::OsStr;
use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Read, Seek, SeekFrom};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use super::Digest;

/// Where the listener keeps its memory file.
const DESCRIPTOR: u32 = 213;

#[derive(Debug, PartialEq)]
pub enum Note {
    Made(PathBuf),
    /// The rank has opened it for writing, and has kept its bytes.
    Amended(PathBuf),
    /// The rank has run it since it last wrote it, with this result of [`digest_of`].
    Ran(PathBuf, Digest),
    /// The rank or its child has run a file that it had not written, with this size and `mtime` in nanoseconds.
    Used(PathBuf, (u64, u128)),
    /// It has run it once more, with other bytes.
    Differs(PathBuf),
    /// Another process has changed it between its reading and the join. It had this `ctime` before.
    Edited(PathBuf, Duration),
}

pub struct PythonLog {
    pid: u32,
    read_bytes: u64,
}

impl PythonLog {
    pub fn of(pid: u32) -> Self {
        Self { pid, read_bytes: 0 }
    }

    /// Those since the last call. A rank with no such file has none.
    pub fn news(&mut self) -> Vec<Note> {
        let (mut notes, mut record) = (Vec::new(), Vec::new());
        let Ok(Some(mut log)) = self.open() else { return notes };
        while log.read_until(0, &mut record).is_ok() && record.pop() == Some(0) {
            self.read_bytes += record.len() as u64 + 1;
            notes.extend(decode(&std::mem::take(&mut record)));
        }
        notes
    }

    fn open(&self) -> io::Result<Option<BufReader<File>>> {
        let link = format!("/proc/{}/fd/{DESCRIPTOR}", self.pid);
        if !fs::read_link(&link)?.as_os_str().as_bytes().starts_with(b"/memfd:HASHFERRY_LOADS") {
            return Ok(None);
        }
        let mut file = File::open(link)?;
        file.seek(SeekFrom::Start(self.read_bytes)).map(|_| Some(BufReader::new(file)))
    }
}

/// The listener's `_digest`, which must do without imports. `None` if the file is gone.
pub fn digest_of(path: &Path) -> io::Result<Option<Digest>> {
    const PRIME: u128 = (1 << 120) - 119;
    let mut bytes = match File::open(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        file => BufReader::new(file?).bytes(),
    };
    let rest = bytes.try_fold(1, |rest: u128, byte| byte.map(|byte| (rest << 8 | u128::from(byte)) % PRIME))?;
    Ok(Some(rest.to_le_bytes()))
}

fn decode(record: &[u8]) -> Option<Note> {
    let mut fields = record.splitn(3, |byte| *byte == b'\n');
    let (kind, number, path) = (fields.next()?, fields.next()?, OsStr::from_bytes(fields.next()?));
    let path = PathBuf::from(path).components().collect();
    match kind {
        b"made" => Some(Note::Made(path)),
        b"amended" => Some(Note::Amended(path)),
        b"ran" => Some(Note::Ran(path, str::from_utf8(number).ok()?.parse::<u128>().ok()?.to_le_bytes())),
        b"script" => {
            let mut stamp = str::from_utf8(number).ok()?.split(' ').skip(1);
            Some(Note::Used(path, (stamp.next()?.parse().ok()?, stamp.next()?.parse().ok()?)))
        }
        b"differs" => Some(Note::Differs(path)),
        b"edited" => Some(Note::Edited(path, Duration::from_nanos(str::from_utf8(number).ok()?.parse().ok()?))),
        _ => None,
    }
}

#[test]
fn any_path_is_read_back_and_no_record_is_too_odd() {
    let mut random = fastrand::Rng::with_seed(1);
    for _ in 0..10_000 {
        let noise: Vec<_> = (0..random.usize(..30)).filter_map(|_| random.choice(*b"\n\xff 9-a")).collect();
        let record = |start: &str| decode(&[start.as_bytes(), &noise].concat());
        assert_eq!(record("made\n\n"), Some(Note::Made(OsStr::from_bytes(&noise).into())));
        assert!(!matches!(record("script\n"), Some(Note::Made(_))));
        assert!(!matches!(record("edited\n"), Some(Note::Made(_))) && record("").is_none());
    }
}
