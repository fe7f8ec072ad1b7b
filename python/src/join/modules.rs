//! What Python adds to a job's identity: the modules that a rank has imported, and the seed of its hashes.

use std::collections::HashMap;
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
            news.map_err(|error| Error::Solver(format!("cannot list the imported modules: {error}")))
        })
    });
}

/// The spec of each module that has been looked at, by its address. A reload makes a new one.
#[derive(Default)]
struct Modules(HashMap<usize, Py<PyAny>>);

impl Modules {
    fn news(&mut self, py: Python<'_>) -> PyResult<Vec<(String, PathBuf)>> {
        let (sys, is_first) = (py.import(intern!(py, "sys"))?, self.0.is_empty());
        let all = sys.getattr(intern!(py, "modules"))?.cast_into::<PyDict>()?.copy()?;
        let mut news = Vec::new();
        for (name, module) in &all {
            // Asking a lazy module for an attribute would load it.
            let Ok(globals) = module.cast::<PyModule>().map(|module| module.dict()) else { continue };
            let spec = globals.get_item(intern!(py, "__spec__"))?.filter(|spec| !spec.is_none()).unwrap_or(module);
            if self.0.insert(spec.as_ptr().addr(), spec.unbind()).is_none() {
                news.extend(name.extract().ok().zip(file_of(&globals)));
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
    // Packages make up modules with a `__file__` and no loader.
    let loader = get("__loader__")?;
    let is_zipped = loader.get_type().name().is_ok_and(|name| name == "zipimporter");
    let file: PathBuf = if is_zipped { loader.getattr("archive").ok() } else { get("__file__") }?.extract().ok()?;
    Some(file).filter(|file| !file.to_string_lossy().starts_with('<'))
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
