//! What a rank's tracer cannot see of Python: its search path, bytecode that is out of date, and the seed of its hashes.

use std::collections::HashMap;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use hashferry::{Error, World};
use hashferry_control::{Hint, env};
use pyo3::intern;
use pyo3::prelude::*;
use pyo3::types::PyDict;

/// The module of `python/startup`. Python loads it by itself only if the package is not merely on `PYTHONPATH`.
const FINDER: &str = "_hashferry_imports";

/// Call as the package is imported.
pub fn hear_of_failed_imports(py: Python<'_>) -> PyResult<()> {
    std::env::var_os(env::AGENT).map_or(Ok(()), |_| py.import(FINDER).map(drop))
}

/// Call before joining.
pub fn show_modules(py: Python<'_>) -> PyResult<()> {
    py.import(FINDER)?;
    let folders = py.import("sys")?.getattr("path")?.try_iter()?.filter_map(|folder| folder.ok()?.extract().ok());
    let folders = folders.filter_map(|folder: PathBuf| std::path::absolute(Path::new(".").join(folder)).ok());
    folders.for_each(|folder| Hint::Searches(folder).give());
    let suffixes = py.import("importlib.machinery")?.getattr("EXTENSION_SUFFIXES")?.extract::<Vec<String>>()?;
    suffixes.into_iter().for_each(|suffix| Hint::Suffix(suffix).give());
    World::check_code_with(|| {
        let mut specs = HashMap::new();
        Box::new(move || match Python::attach(|py| stale_cache_among_new(py, &mut specs)) {
            Ok(None) => Ok(()),
            Ok(Some(cache)) => Err(Error::Input(format!(
                "Python has run {}, which is not what its source now says; delete it",
                cache.display()
            ))),
            Err(error) => Err(Error::Solver(format!("cannot list the imported modules: {error}"))),
        })
    });
    Ok(())
}

/// `specs` has that of each module that has been found sound, by its address. A reload makes a new one.
fn stale_cache_among_new(py: Python<'_>, specs: &mut HashMap<usize, Py<PyAny>>) -> PyResult<Option<PathBuf>> {
    // Another thread may import meanwhile.
    let modules = py.import(intern!(py, "sys"))?.getattr(intern!(py, "modules"))?.cast_into::<PyDict>()?.values();
    // Asking a lazy module for an attribute would load it.
    for globals in modules.iter().filter_map(|module| Some(module.cast::<PyModule>().ok()?.dict())) {
        let spec = globals.get_item(intern!(py, "__spec__"))?;
        if let Some(spec) = spec.filter(|spec| !specs.contains_key(&spec.as_ptr().addr())) {
            if let Some(cache) = stale_cache(&spec) {
                return Ok(Some(cache));
            }
            specs.insert(spec.as_ptr().addr(), spec.unbind());
        }
    }
    Ok(None)
}

/// Python trusts a cache whose source has kept its size and its second of writing. An installer replaces both files.
fn stale_cache(spec: &Bound<'_, PyAny>) -> Option<PathBuf> {
    let loader = spec.getattr("loader").ok()?;
    loader.get_type().name().ok().filter(|name| *name == "SourceFileLoader")?;
    let (file, cache) = (spec.getattr("origin").ok()?, spec.getattr("cached").ok()?.extract::<PathBuf>().ok()?);
    let changed = |path: &Path| path.metadata().ok().map(|file| (file.ctime(), file.ctime_nsec()));
    if cache.to_string_lossy().contains("-packages/") || changed(&cache)? > changed(&file.extract::<PathBuf>().ok()?)? {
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
