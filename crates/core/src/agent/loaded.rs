//! Finds the code that this process has loaded, which is part of its job's identity.
#![allow(unsafe_code)]

use std::collections::HashSet;
use std::ffi::{OsStr, c_int, c_void};
use std::fs::{self, File};
use std::io::{self, BufRead, BufReader};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::time::{Duration, UNIX_EPOCH};

use hashferry_control::{Code, CodeKind, Stamp, ToAgent, env};

use crate::Result;

/// The agent may hold a message of each of its ranks at once. This keeps one to about 10 KB.
const FILES_IN_A_REPORT: usize = 64;

/// Parts of the paths of hashferry's own code, of Python's, and of mappings that are no files.
const NOT_THE_USERS: [&str; 9] = [
    "/libhashferry.so",
    "/libhashferry_c.so",
    "/libhashferry_native.so",
    "/hashferry/_native",
    "/lib-dynload/",
    "/libpython3",
    "/memfd:",
    "/dev/zero",
    "/anon_hugepage",
];
const OWN_EXECUTABLE: &str = "/proc/self/exe";

/// Gives what an interpreter has loaded since its last call. The first call begins with the folders of the search path.
pub(crate) type NewModules = Box<dyn FnMut() -> Result<Vec<Code>> + Send + Sync>;

/// Makes one for each job that this process joins.
pub(crate) static FIND_MODULES: OnceLock<fn() -> NewModules> = OnceLock::new();

/// When the loader ran [`NOTE_START`].
static START: OnceLock<Duration> = OnceLock::new();

#[used]
#[unsafe(link_section = ".init_array")]
static NOTE_START: extern "C" fn() = {
    extern "C" fn note() {
        if std::env::var_os(env::AGENT).is_some() {
            let_clock_tick();
        }
        START.get_or_init(|| UNIX_EPOCH.elapsed().unwrap_or_default());
    }
    note
};

/// A file that a wrapper has just made shows that it is read only from the kernel's next tick on.
fn let_clock_tick() {
    const LONGEST_TICK: Duration = Duration::from_millis(10);
    let changed = |word: std::ffi::OsString| {
        let value = word.as_bytes().rsplit(|byte| *byte == b'=').next()?;
        Some(Stamp::from(fs::metadata(OsStr::from_bytes(value)).ok().filter(fs::Metadata::is_file)?).changed)
    };
    let Some(latest) = std::env::args_os().skip(1).filter_map(changed).max() else { return };
    std::thread::sleep(LONGEST_TICK.saturating_sub(UNIX_EPOCH.elapsed().unwrap_or_default().saturating_sub(latest)));
}

/// What has been reported so far.
#[derive(Default)]
pub struct LoadedCode {
    new_modules: Option<NewModules>,
    /// `None` before the first report.
    library_loads: Option<u64>,
    /// The inode and the path of each mapping, as the kernel prints them.
    mapped: HashSet<(Vec<u8>, PathBuf)>,
}

impl LoadedCode {
    /// What has been loaded since the last call.
    pub fn news(&mut self) -> Result<Vec<Code>> {
        let mut news = Vec::new();
        if self.library_loads.is_none() {
            self.new_modules = FIND_MODULES.get().map(|find| find());
            news.extend(START.get().copied().map(Code::start));
            let stamp = Code::program(OWN_EXECUTABLE.as_ref()).stamp;
            news.push(Code { stamp, ..Code::program(&fs::read_link(OWN_EXECUTABLE)?) });
        }
        news.extend(self.new_modules.as_mut().map_or(Ok(Vec::new()), |new_modules| new_modules())?);
        let loads = library_loads();
        if self.library_loads.replace(loads) != Some(loads) {
            // The program and extension modules are mapped too.
            let named: HashSet<_> = news.iter().filter_map(|code| code.stamp.ok()).collect();
            let is_unnamed = |library: &Code| !library.stamp.as_ref().is_ok_and(|stamp| named.contains(stamp));
            news.extend(self.new_libraries()?.into_iter().filter(is_unnamed));
        }
        Ok(news)
    }

    fn new_libraries(&mut self) -> io::Result<Vec<Code>> {
        let mut libraries = Vec::new();
        for line in BufReader::new(File::open("/proc/self/maps")?).split(b'\n') {
            let line = line?;
            let fields: Vec<_> = line.splitn(6, |byte| *byte == b' ').collect();
            let [_, [_, _, b'x', b'p'], _, _, inode, path] = fields[..] else { continue };
            let unlinked = path.strip_suffix(b" (deleted)");
            let path = Path::new(OsStr::from_bytes(unlinked.unwrap_or(path).trim_ascii_start()));
            if !is_listed(path) || !self.mapped.insert((inode.into(), path.into())) {
                continue;
            }
            let library = Code::library(path);
            libraries.push(if unlinked.is_some() { library.outdated() } else { library });
        }
        // A name that has led to both counts as the user's, whatever their addresses.
        libraries.sort_by_key(|library| library.kind == CodeKind::NoLibrary);
        Ok(libraries)
    }
}

pub fn reports(news: &Result<Vec<Code>>) -> impl Iterator<Item = ToAgent> {
    let parts = news.iter().flat_map(|code| code.chunks(FILES_IN_A_REPORT)).map(|part| ToAgent::Loaded(part.to_vec()));
    parts.chain(news.as_ref().err().map(|error| ToAgent::Failed(error.into())))
}

fn is_listed(path: &Path) -> bool {
    let text = path.to_string_lossy();
    path.is_absolute() && !NOT_THE_USERS.iter().any(|part| text.contains(part))
}

/// How many libraries the loader has ever added. The mappings take a thousand times as long to read.
fn library_loads() -> u64 {
    unsafe extern "C" fn note(first: *mut libc::dl_phdr_info, _: usize, loads: *mut c_void) -> c_int {
        // SAFETY: the loader passes a valid record, and the pointer that it was given below.
        unsafe { *loads.cast::<u64>() = (*first).dlpi_adds };
        1
    }
    let mut loads = 0u64;
    // SAFETY: `loads` outlives the call.
    unsafe { libc::dl_iterate_phdr(Some(note), (&raw mut loads).cast()) };
    loads
}
