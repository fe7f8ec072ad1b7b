//! What Python adds to a job's identity: the files that a rank has run, and the seed of its hashes.

use std::collections::{HashMap, HashSet};
use std::io::ErrorKind::{InvalidFilename, InvalidInput, NotADirectory, NotFound, PermissionDenied};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use hashferry::{Error, World};
use hashferry_control::{Code, CodeKind};
use pyo3::intern;
use pyo3::prelude::*;
use pyo3::types::PyDict;

/// The module of `python/startup`. If Python has not loaded it at its start, it listens from the join on.
const LISTENER: &str = "_hashferry_loads";

/// Call as the package is imported, since a rank may start its workers before it joins.
pub fn hear_children(py: Python<'_>) -> PyResult<()> {
    let listener = py.import("sys")?.getattr("modules")?.cast_into::<PyDict>()?.get_item(LISTENER)?;
    listener.map_or(Ok(()), |listener| listener.call_method1("hear_children", (false,)).map(drop))
}

/// Call before joining.
pub fn report_modules() {
    World::find_modules_with(|| {
        let mut modules = Modules::default();
        Box::new(move || {
            let news = Python::attach(|py| modules.news(py));
            if let Some(cache) = &modules.stale_cache {
                return Err(Error::Input(format!(
                    "Python has run {}, which is not what its source now says; delete it",
                    cache.display()
                )));
            }
            news.map_err(|error| Error::Solver(format!("cannot list the imported modules: {error}")))
        })
    });
}

#[derive(Default)]
struct Modules {
    /// The spec of each module that has been looked at, by its address. A reload makes a new one.
    seen: HashMap<usize, Py<PyAny>>,
    /// The names that stand for other things than modules.
    stand_ins: HashSet<String>,
    stale_cache: Option<PathBuf>,
    search_path: Vec<PathBuf>,
    /// The folders of Python's own modules and of hashferry's, which may be upgraded under a job.
    unlisted: Vec<PathBuf>,
    /// How many of the listener's loads and failed imports have been looked at.
    loads: usize,
    failed_imports: usize,
}

impl Modules {
    fn news(&mut self, py: Python<'_>) -> PyResult<Vec<Code>> {
        let (sys, listener) = (py.import(intern!(py, "sys"))?, py.import(LISTENER)?);
        let (is_first, mut news) = (self.seen.is_empty(), Vec::new());
        if is_first {
            listener.call_method1("hear_children", (true,))?;
            listener.call_method0("note_edits")?;
            let folders = sys.getattr("path")?.try_iter()?.filter_map(|folder| folder.ok()?.extract::<PathBuf>().ok());
            self.search_path =
                folders.filter_map(|folder| std::path::absolute(Path::new(".").join(folder)).ok()).collect();
            news.extend(self.search_path.iter().map(|folder| Code::new(CodeKind::SearchFolder, String::new(), folder)));
            let folder_of = |name| Some(file_of(&py.import(name).ok()?.dict())?.parent()?.to_owned());
            self.unlisted =
                ["os", "hashferry"].into_iter().filter_map(folder_of).chain(file_of(&listener.dict())).collect();
        }
        // Another thread may import meanwhile, so these come before the modules.
        let mut loads: Vec<(bool, PathBuf, bool)> = listener.call_method1("loads_from", (self.loads,))?.extract()?;
        self.loads += loads.len();
        if is_first {
            loads.extend(files_on_stack(&sys).map(|file| (false, file, true)));
        }
        let all = sys.getattr(intern!(py, "modules"))?.cast_into::<PyDict>()?.copy()?;
        for (name, file) in self.new_modules(&all)? {
            match &*name {
                "__main__" if self.is_listed(&file) => news.push(Code::program(&file)),
                _ if self.is_listed(&file) => news.push(Code::new(CodeKind::Module, name, &file)),
                _ if name.contains('.') || name.starts_with("__") => {}
                _ => news.push(Code::name_only(CodeKind::NoModule, name)),
            }
        }
        self.add_loads(&mut news, loads);
        for name in listener.getattr("failed_imports")?.try_iter()?.skip(self.failed_imports) {
            self.failed_imports += 1;
            let name: String = name?.extract()?;
            if !all.contains(&name)? && find(&all, &name).is_none() {
                news.push(Code::name_only(CodeKind::NoModule, name));
            }
        }
        Ok(news)
    }

    fn is_listed(&self, file: &Path) -> bool {
        let mut rests = self.unlisted.iter().filter_map(|folder| file.strip_prefix(folder).ok());
        rests.all(|rest| rest.to_string_lossy().contains("-packages/"))
    }

    /// Adds the files that are no modules, and marks all that have changed since they were loaded.
    fn add_loads(&self, news: &mut Vec<Code>, loads: Vec<(bool, PathBuf, bool)>) {
        let mut positions: HashMap<_, _> =
            news.iter().enumerate().filter_map(|(position, code)| Some((code.stamp.ok()?, position))).collect();
        // Code may be given any name, and a temporary file may be gone by now.
        let may_be_file = |path: &Path| path.metadata().map_or_else(|error| !is_absence(&error), |file| file.is_file());
        for (is_library, path, is_as_loaded) in loads {
            if !self.is_listed(&path) || !may_be_file(&path) {
                continue;
            }
            let code =
                if is_library { Code::library(&path.canonicalize().unwrap_or(path)) } else { self.script(&path) };
            let position = code.stamp.map_or(news.len(), |stamp| *positions.entry(stamp).or_insert(news.len()));
            news.extend((position == news.len()).then_some(code));
            if !is_as_loaded {
                news[position] = news[position].clone().outdated();
            }
        }
    }

    /// It goes by the shortest end of its path that the search path leads to, or else by its file's name.
    fn script(&self, path: &Path) -> Code {
        let ends = self.search_path.iter().filter_map(|folder| path.strip_prefix(folder).ok().map(Path::as_os_str));
        let name = ends.min_by_key(|end| end.len()).or(path.file_name()).unwrap_or_default();
        Code::new(CodeKind::Script, name.to_string_lossy().into(), path)
    }

    fn new_modules(&mut self, all: &Bound<'_, PyDict>) -> PyResult<Vec<(String, PathBuf)>> {
        let py = all.py();
        let mut news = Vec::new();
        for (name, module) in all {
            // Asking a lazy module for an attribute would load it.
            let Ok(globals) = module.cast::<PyModule>().map(|module| module.dict()) else {
                let name = name
                    .extract::<String>()
                    .ok()
                    .filter(|name| !module.is_none() && self.stand_ins.insert(name.clone()));
                news.extend(name.and_then(|name| find(all, &name).map(|file| (name, file))));
                continue;
            };
            let spec = globals.get_item(intern!(py, "__spec__"))?.filter(|spec| !spec.is_none()).unwrap_or(module);
            if self.seen.insert(spec.as_ptr().addr(), spec.unbind()).is_none() {
                let Ok(name) = name.extract::<String>() else { continue };
                let is_made_up = globals.get_item("__loader__")?.is_none_or(|loader| loader.is_none());
                news.extend(if is_made_up { find(all, &name) } else { file_of(&globals) }.map(|file| (name, file)));
                self.stale_cache = self.stale_cache.take().or_else(|| stale_cache(&globals));
            }
        }
        Ok(news)
    }
}

fn is_absence(error: &std::io::Error) -> bool {
    matches!(error.kind(), NotFound | NotADirectory | InvalidFilename | InvalidInput | PermissionDenied)
}

/// The listener has missed these if it has begun only now.
fn files_on_stack<'py>(sys: &Bound<'py, PyModule>) -> impl Iterator<Item = PathBuf> + 'py {
    let caller = |frame: &Bound<'py, PyAny>| frame.getattr("f_back").ok().filter(|frame| !frame.is_none());
    std::iter::successors(sys.call_method0("_getframe").ok(), caller).filter_map(|frame| {
        let file: PathBuf = frame.getattr("f_code").ok()?.getattr("co_filename").ok()?.extract().ok()?;
        file.is_absolute().then_some(file)
    })
}

/// `None` for a module that has come from no file. One in a zip file is known by that.
fn file_of(globals: &Bound<'_, PyDict>) -> Option<PathBuf> {
    let get = |name| globals.get_item(name).ok().flatten().filter(|value| !value.is_none());
    let loader = get("__loader__")?;
    let is_zipped = loader.get_type().name().is_ok_and(|name| name == "zipimporter");
    let file: PathBuf = if is_zipped { loader.getattr("archive").ok() } else { get("__file__") }?.extract().ok()?;
    Some(file).filter(|file| !file.to_string_lossy().starts_with('<'))
}

/// The file that a name would be imported from. A module may put something else in its own place.
fn find(modules: &Bound<'_, PyDict>, name: &str) -> Option<PathBuf> {
    let global = |module, key| modules.get_item(module).ok()??.cast::<PyModule>().ok()?.dict().get_item(key).ok()?;
    let folders = match name.rsplit_once('.') {
        Some((package, _)) => Some(global(package, "__path__")?),
        None => None,
    };
    let finder = modules.py().import("importlib.machinery").ok()?.getattr("PathFinder").ok()?;
    let spec = finder.call_method1("find_spec", (name, folders)).ok()?;
    spec.getattr("loader").ok()?.getattr("archive").or_else(|_| spec.getattr("origin")).ok()?.extract().ok()
}

/// Python trusts a cache whose source has kept its size and its second of writing. An installer replaces both files.
fn stale_cache(globals: &Bound<'_, PyDict>) -> Option<PathBuf> {
    let get = |name| globals.get_item(name).ok().flatten();
    let loader =
        get("__loader__").filter(|loader| loader.get_type().name().is_ok_and(|name| name == "SourceFileLoader"))?;
    let (file, cache) = (get("__file__")?, get("__cached__")?.extract::<PathBuf>().ok()?);
    let changed = |path: &Path| path.metadata().ok().map(|file| (file.ctime(), file.ctime_nsec()));
    if cache.to_string_lossy().contains("-packages/") || changed(&cache)? > changed(&file_of(globals)?)? {
        return None;
    }
    let source = loader.call_method1("get_data", (&file,)).ok()?;
    let fresh = loader.call_method1("source_to_code", (source, file)).ok()?;
    loader.call_method1("get_code", (loader.getattr("name").ok()?,)).ok()?.ne(fresh).ok()?.then_some(cache)
}

/// Sets of strings follow the seed, so a resumed rank with another would go through them in another order.
pub fn check_hash_seed(py: Python<'_>) -> Result<(), Error> {
    let flag =
        |name| py.import("sys").and_then(|sys| sys.getattr("flags")?.getattr(name)?.is_truthy()).unwrap_or(false);
    // What the program has put into `os.environ` comes too late.
    let environment = std::fs::read("/proc/self/environ").unwrap_or_default();
    let mut seeds = environment.split(|byte| *byte == 0).filter_map(|entry| entry.strip_prefix(b"PYTHONHASHSEED="));
    let remedy = match (flag("hash_randomization"), flag("ignore_environment")) {
        (true, true) => "run Python without -E and -I",
        (true, false) if seeds.all(<[u8]>::is_empty) => "set it for all ranks, as with mpirun -x PYTHONHASHSEED=0",
        _ => return Ok(()),
    };
    Err(Error::Input(format!(
        "Python has started without PYTHONHASHSEED, so sets of strings would have another order after a resume; {remedy}"
    )))
}
