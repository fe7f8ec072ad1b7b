//! What Python adds to a job's identity: the modules that a rank has imported, and the seed of its hashes.

use std::collections::{HashMap, HashSet};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use hashferry::{Error, World};
use pyo3::intern;
use pyo3::prelude::*;
use pyo3::types::PyDict;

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
}

impl Modules {
    fn news(&mut self, py: Python<'_>) -> PyResult<Vec<(String, PathBuf)>> {
        let (sys, is_first) = (py.import(intern!(py, "sys"))?, self.seen.is_empty());
        let all = sys.getattr(intern!(py, "modules"))?.cast_into::<PyDict>()?.copy()?;
        let mut news = Vec::new();
        for (name, module) in &all {
            // Asking a lazy module for an attribute would load it.
            let Ok(globals) = module.cast::<PyModule>().map(|module| module.dict()) else {
                let name = name
                    .extract::<String>()
                    .ok()
                    .filter(|name| !module.is_none() && self.stand_ins.insert(name.clone()));
                news.extend(name.and_then(|name| find(&all, &name).map(|file| (name, file))));
                continue;
            };
            let spec = globals.get_item(intern!(py, "__spec__"))?.filter(|spec| !spec.is_none()).unwrap_or(module);
            if self.seen.insert(spec.as_ptr().addr(), spec.unbind()).is_none() {
                let Ok(name) = name.extract::<String>() else { continue };
                let is_made_up = globals.get_item("__loader__")?.is_none_or(|loader| loader.is_none());
                news.extend(if is_made_up { find(&all, &name) } else { file_of(&globals) }.map(|file| (name, file)));
                self.stale_cache = self.stale_cache.take().or_else(|| stale_cache(&globals));
            }
        }
        if !news.is_empty() {
            // Python and hashferry may be upgraded under a job.
            let folder_of = |name| Some(file_of(&py.import(name).ok()?.dict())?.parent()?.to_owned());
            let (standard, own) = (folder_of("os"), folder_of("hashferry"));
            let lies_in = |folder: &Option<PathBuf>, file: &Path| {
                let rest = folder.as_ref().and_then(|folder| file.strip_prefix(folder).ok());
                rest.is_some_and(|rest| !rest.to_string_lossy().contains("-packages/"))
            };
            news.retain(|(_, file)| !lies_in(&standard, file) && !lies_in(&own, file));
        }
        if is_first {
            let folders = sys.getattr("path")?.try_iter()?.filter_map(|folder| folder.ok()?.extract::<PathBuf>().ok());
            let folders = folders.filter_map(|folder| std::path::absolute(Path::new(".").join(folder)).ok());
            news.splice(..0, folders.map(|folder| (String::new(), folder)));
        }
        Ok(news)
    }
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
