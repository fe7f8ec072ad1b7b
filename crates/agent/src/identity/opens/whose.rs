//! Tells the user's files from those of the system, of Python, of MPI's launcher and of hashferry.
//!
//! The others change with every update or launch, which no job should have to be told of.

use std::ffi::OsString;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

const SYSTEM_FOLDERS: &str = "/bin /boot /dev /etc /lib /lib32 /lib64 /proc /run /sbin /sys /usr/bin /usr/include /usr/lib \
    /usr/lib32 /usr/lib64 /usr/libexec /usr/sbin /usr/share /var/cache /var/db /var/lib /var/log /var/run /var/spool";
const USERS_FOLDERS: [&str; 2] = ["/dev/shm", "/run/media"];
/// Users keep code among the system's data there, as in a service's home or below `/run/user`.
const MIXED_FOLDERS: [&str; 4] = ["/etc", "/run", "/usr/share", "/var"];
/// Not even what Python runs from there is the user's.
const CLOSED_FOLDERS: [&str; 7] = ["/dev", "/lib", "/lib64", "/proc", "/sys", "/usr/lib", "/usr/lib64"];
/// Debian's `sitecustomize.py` lies in a folder whose path starts so.
const PYTHONS_SETTINGS: &[u8] = b"/etc/python";

/// Tools read and rewrite their data there, as `git describe --dirty` does when a solver asks for its own version.
const TOOLS_FOLDERS: [&str; 3] = [".cache", ".git", "__pycache__"];
/// The ends of the files from which Python imports, but for libraries.
const MODULES_ENDS: [&str; 6] = ["py", "pyc", "zip", "pyz", "egg", "whl"];

/// Parts of the paths of hashferry's own code, of Python's and its installers' files, and of files with no name.
const OTHERS_PARTS: [&str; 10] = [
    "/libhashferry.so",
    "/libhashferry_c.so",
    "/libhashferry_native.so",
    "hashferry.pth",
    "_hashferry_imports",
    "/libpython3.",
    "/pyvenv.cfg",
    ".dist-info/",
    ".egg-info/",
    "/memfd:",
];

/// Each names a folder or a file that MPI's launcher makes for one launch.
const LAUNCHERS_VARIABLES: [&str; 7] = [
    "OMPI_FILE_LOCATION",
    "OMPI_MCA_orte_top_session_dir",
    "OMPI_MCA_orte_jobfam_session_dir",
    "PMIX_SERVER_TMPDIR",
    "PMIX_DSTORE_21_BASE_PATH",
    "PMIX_DSTORE_ESH_BASE_PATH",
    "HWLOC_XMLFILE",
];

/// The folder in which `World::write` makes a file has a name that ends so, after a token of 16 digits.
pub const DRAFTS_END: &str = ".unfinished";

/// Whether it lies in such a folder, and so is the job's own, whichever host has written it.
pub fn is_draft(path: &Path) -> bool {
    let has_token =
        |start: &[u8]| start.last_chunk::<16>().is_some_and(|token| token.iter().all(u8::is_ascii_hexdigit));
    path.iter().any(|folder| folder.as_bytes().strip_suffix(DRAFTS_END.as_bytes()).is_some_and(has_token))
}

pub fn folders_of_launchers() -> Vec<OsString> {
    // One of them may be the temporary folder itself.
    let is_its_own = |folder: &OsString| !folder.is_empty() && !std::env::temp_dir().starts_with(folder);
    LAUNCHERS_VARIABLES.into_iter().filter_map(std::env::var_os).filter(is_its_own).collect()
}

pub struct Owners {
    /// All in it is the user's, wherever it lies.
    working_folder: Option<PathBuf>,
    launchers_folders: Vec<OsString>,
}

impl Owners {
    pub fn new(launchers_folders: Vec<OsString>) -> Self {
        let holds_system =
            |folder: &PathBuf| SYSTEM_FOLDERS.split(' ').any(|system| Path::new(system).starts_with(folder));
        Self { working_folder: std::env::current_dir().ok().filter(|folder| !holds_system(folder)), launchers_folders }
    }

    pub fn is_systems(&self, path: &Path) -> bool {
        let is_users_code = is_loadable(path)
            && MIXED_FOLDERS.iter().any(|folder| path.starts_with(folder))
            && !path.as_os_str().as_bytes().starts_with(PYTHONS_SETTINGS);
        SYSTEM_FOLDERS.split(' ').any(|folder| path.starts_with(folder))
            && !USERS_FOLDERS
                .iter()
                .map(Path::new)
                .chain(self.working_folder.as_deref())
                .any(|own| path.starts_with(own))
            && !is_installed(path)
            && !is_users_code
    }

    /// As far as its path shows.
    pub fn may_be_users(&self, path: &Path) -> bool {
        !self.is_systems(path) && self.may_be_script(path)
    }

    /// Whether it counts once Python has run it, though it may lie among the system's data.
    pub fn may_be_script(&self, path: &Path) -> bool {
        let text = path.to_string_lossy();
        let is_closed = CLOSED_FOLDERS.iter().any(|folder| path.starts_with(folder))
            || path.as_os_str().as_bytes().starts_with(PYTHONS_SETTINGS);
        let is_systems = is_closed && self.is_systems(path);
        path.is_absolute()
            && !is_systems
            && !OTHERS_PARTS.iter().any(|part| text.contains(part))
            && !is_draft(path)
            && !text.ends_with("/hashferry")
            && !self.launchers_folders.iter().any(|folder| path.starts_with(folder))
    }

    /// Takes a path as the rank has given it, since a link of the user's may lead to an input that a tool keeps there.
    pub fn is_tools_data(&self, path: &Path) -> bool {
        let from_here = self.working_folder.as_ref().and_then(|folder| path.strip_prefix(folder).ok());
        from_here.unwrap_or(path).iter().any(|folder| TOOLS_FOLDERS.iter().any(|name| folder == *name))
            && !is_code(path)
            && !is_loadable(path)
    }
}

/// Whether it is part of Python's own library or of hashferry's package. `has` tells whether a file is there.
pub fn is_of_python_or_hashferry(path: &Path, mut has: impl FnMut(PathBuf) -> bool) -> bool {
    let mut folders =
        path.ancestors().skip(1).take_while(|folder| !folder.as_os_str().as_bytes().ends_with(b"-packages"));
    // No user gives a file either name, as one may with `os.py`.
    folders
        .any(|folder| has(folder.join(if folder.ends_with("hashferry") { "_native.pyi" } else { "_sitebuiltins.py" })))
}

/// Whether it is part of a Python package that an installer has put there.
pub fn is_installed(path: &Path) -> bool {
    path.to_string_lossy().contains("-packages/")
}

/// Whether only an installer or an importer would look for it. That holds for all but the data within a package.
pub fn is_installers(path: &Path) -> bool {
    let text = path.join("").to_string_lossy().into_owned();
    text.rsplit_once("-packages/").is_some_and(|(_, rest)| Path::new(rest).iter().count() < 2 || is_loadable(path))
}

/// Python writes its cache under a name that ends in a number, and renames that.
pub fn is_bytecode(path: &Path) -> bool {
    let name = path.file_name().unwrap_or_default().to_string_lossy();
    name.trim_end_matches(|letter: char| letter.is_ascii_digit()).trim_end_matches('.').ends_with(".pyc")
}

pub fn is_code(path: &Path) -> bool {
    library_name(path).is_some() || path.extension().is_some_and(|end| end == "py" || end == "sh")
}

fn is_loadable(path: &Path) -> bool {
    library_name(path).is_some() || path.extension().is_some_and(|end| MODULES_ENDS.iter().any(|known| end == *known))
}

/// A library goes by its name without its version, so that a new one is a change. One that is installed with a package
/// has that folder too.
pub fn library_name(path: &Path) -> Option<String> {
    let text = path.to_string_lossy();
    let name = text.rsplit_once("-packages/").or(text.rsplit_once('/')).map_or(&*text, |(_, name)| name);
    let (stem, version) = name.rsplit_once(".so")?;
    version.bytes().all(|byte| byte == b'.' || byte.is_ascii_digit()).then(|| format!("{stem}.so"))
}

/// The sources that a file of Python's cache may stand for. It lies beside its source, or under a prefix of the user's.
pub fn sources_of(cache: &Path) -> Option<Vec<PathBuf>> {
    let (name, tag) = cache.file_name()?.to_str()?.strip_suffix(".pyc")?.split_once('.')?;
    let (folder, name) = (cache.parent().filter(|_| tag.contains(char::is_numeric))?, format!("{name}.py"));
    if folder.ends_with("__pycache__") {
        return Some(vec![folder.with_file_name(name)]);
    }
    let ends = (2..folder.iter().count()).map(|skipped| folder.iter().skip(skipped).collect::<PathBuf>());
    Some(ends.map(|end| Path::new("/").join(end).join(&name)).collect())
}

#[test]
fn only_the_users_files_count() {
    let owners = Owners { working_folder: Some("/var/lib/ci".into()), launchers_folders: vec!["/tmp/ompi".into()] };
    let users = "/var/lib/ci/deck /usr/local/lib/libm.so /usr/lib/python3/dist-packages/a.py /dev/shm/deck /library/a \
                 /home/u/.cache/uv/a.py /tmp/ompi2/a /var/lib/other/a.py /run/user/7/libm.so /etc/lab/a.py";
    let others = "/var/lib/sss/passwd /usr/lib/libm.so /dev/null /tmp/ompi/contact pipe:[7] /etc/ld.so.cache \
                  /etc/python3.11/sitecustomize.py";
    assert!(users.split(' ').all(|path| owners.may_be_users(path.as_ref())));
    assert!(!others.split(' ').any(|path| owners.may_be_users(path.as_ref())));
    assert!(owners.is_tools_data("/home/u/.cache/fonts".as_ref()) && !owners.is_tools_data("/.cache/a.py".as_ref()));
    let name = |path: &str| library_name(path.as_ref());
    assert_eq!(
        [name("/a/libz.so.1.2"), name("/a/b.solver"), name("/etc/ld.so.cache")],
        [Some("libz.so".into()), None, None]
    );
    assert_eq!(sources_of("/a/__pycache__/m.cpython-311.opt-1.pyc".as_ref()).unwrap(), [Path::new("/a/m.py")]);
    assert!(sources_of("/pre/fix/a/m.cpython-311.pyc".as_ref()).unwrap().contains(&"/a/m.py".into()));
}
