//! Finds the code that this process has loaded, which is part of its job's identity.
#![allow(unsafe_code)]

use std::collections::HashSet;
use std::ffi::{OsStr, c_int, c_void};
use std::fs::{self, File};
use std::io::{self, BufRead, BufReader};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;

use hashferry_control::{Code, CodeKind, Stamp, ToAgent, path_from};

use crate::Result;

/// The agent may hold a message of each of its ranks at once. This keeps one to about 10 KB.
const FILES_IN_A_REPORT: usize = 64;

/// These change with every update of the system, which no job should have to be told of.
const SYSTEM_FOLDERS: [&str; 4] = ["/lib", "/lib64", "/usr/lib", "/usr/lib64"];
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

/// Gives the name and the file of each module that has been loaded since its last call. The first call begins with
/// the folders of the search path, which have no name.
pub(crate) type NewModules = Box<dyn FnMut() -> Result<Vec<(String, PathBuf)>> + Send + Sync>;

/// Makes one for each job that this process joins.
pub(crate) static FIND_MODULES: OnceLock<fn() -> NewModules> = OnceLock::new();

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
            let (path, stamp) = (fs::read_link(OWN_EXECUTABLE)?, look(OWN_EXECUTABLE.as_ref()));
            news.push(Code { stamp, ..code(CodeKind::Program, file_name(&path), path) });
        }
        for (name, path) in self.new_modules.as_mut().map_or(Ok(Vec::new()), |new_modules| new_modules())? {
            news.push(match &*name {
                "" => code(CodeKind::SearchFolder, name, path),
                "__main__" => code(CodeKind::Program, file_name(&path), path),
                _ => code(CodeKind::Module, name, path),
            });
        }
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
            if is_users(path) && self.mapped.insert((inode.into(), path.into())) {
                let library = code(CodeKind::Library, library_name(path), path.into());
                let stamp = if unlinked.is_some() { Err(libc::ENOENT) } else { library.stamp };
                libraries.push(Code { stamp, ..library });
            }
        }
        Ok(libraries)
    }
}

pub fn reports(news: &Result<Vec<Code>>) -> impl Iterator<Item = ToAgent> {
    let parts = news.iter().flat_map(|code| code.chunks(FILES_IN_A_REPORT)).map(|part| ToAgent::Loaded(part.to_vec()));
    parts.chain(news.as_ref().err().map(|error| ToAgent::Failed(error.into())))
}

fn code(kind: CodeKind, name: String, path: PathBuf) -> Code {
    Code { kind, name, stamp: look(&path), path: path.components().collect::<PathBuf>().into() }
}

fn look(path: &Path) -> Result<Stamp, i32> {
    // The working folder may lie below one that the user cannot search, as after `sudo -u`.
    let from_here = || path_from(&std::env::current_dir().ok()?, path).metadata().ok();
    path.metadata().or_else(|error| from_here().ok_or(error.raw_os_error().unwrap_or(libc::EINVAL))).map(Stamp::from)
}

fn is_users(path: &Path) -> bool {
    let text = path.to_string_lossy();
    let is_systems = SYSTEM_FOLDERS.iter().any(|folder| path.starts_with(folder));
    path.is_absolute() && !is_systems && !NOT_THE_USERS.iter().any(|part| text.contains(part))
}

fn file_name(path: &Path) -> String {
    path.file_name().unwrap_or_default().to_string_lossy().into()
}

/// Without its version, so that a new one is a change. One that is installed with a package has that folder too.
fn library_name(path: &Path) -> String {
    let text = path.to_string_lossy();
    let name = text.rsplit_once("-packages/").or(text.rsplit_once('/')).map_or(&*text, |(_, name)| name);
    name.rfind(".so").map_or(name, |start| &name[..start + ".so".len()]).into()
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
