//! The modules of `hashferry-rounds` and of the core lie in layers, and none may name one above it.
//! Within a crate the compiler does not see to that.

use std::fs;
use std::path::{Path, PathBuf};

/// From the bottom up. The modules of one layer may use each other.
const LAYERS: [&[&str]; 12] = [
    &["bounds", "error", "hops", "interleaved", "limits", "owner", "printing", "signals", "vector"],
    &["memory"],
    &["table"],
    &["link"],
    &["round"],
    &["layer"],
    &["agent"],
    &["shelf"],
    &["layers"],
    &["admission"],
    &["commit"],
    // A step is handed the world, so state stands beside that.
    &["state", "world", "adopt", "drafts", "engine", "join", "local", "serving", "timelines"],
];

fn layer_of(module: &str) -> Option<usize> {
    LAYERS.iter().position(|layer| layer.contains(&module))
}

fn files_in(path: &Path) -> Vec<PathBuf> {
    match fs::read_dir(path) {
        Ok(entries) => entries.flat_map(|entry| files_in(&entry.unwrap().path())).collect(),
        Err(_) => vec![path.to_owned()],
    }
}

/// A file without its comments, and without the tests at its end, which may start a whole world.
fn code_of(file: &Path) -> String {
    let text = fs::read_to_string(file).unwrap();
    let lines = text.lines().take_while(|line| !matches!(*line, "#[cfg(test)]" | "#[test]"));
    lines.filter(|line| !line.trim_start().starts_with("//")).collect()
}

fn words(text: &str) -> impl Iterator<Item = &str> {
    text.split(|letter: char| !letter.is_alphanumeric() && letter != '_').filter(|word| !word.is_empty())
}

/// What the code takes from the crate's root: modules, and items that the root exports.
fn names_from_root(code: &str) -> impl Iterator<Item = &str> {
    code.split("crate::").skip(1).flat_map(|path| match path.strip_prefix('{') {
        Some(group) => words(group.split(';').next().unwrap()).take(usize::MAX),
        None => words(path).take(1),
    })
}

#[test]
fn no_module_names_one_above_it() {
    for source in ["../rounds/src", "src"] {
        check(&Path::new(env!("CARGO_MANIFEST_DIR")).join(source));
    }
}

fn check(source: &Path) {
    let root = code_of(&source.join("lib.rs"));
    let exports: Vec<Vec<&str>> = root.split("pub use").skip(1).map(|export| words(export).collect()).collect();
    for file in files_in(source).into_iter().filter(|file| !file.ends_with("lib.rs") && !file.ends_with("tests.rs")) {
        let module = words(file.strip_prefix(source).unwrap().to_str().unwrap()).next().unwrap();
        let own = layer_of(module).unwrap_or_else(|| panic!("`{module}` has no place among the layers"));
        for name in names_from_root(&code_of(&file)) {
            let home = exports.iter().find(|export| export.contains(&name)).map_or(name, |export| export[0]);
            assert!(layer_of(home) <= Some(own), "{} names `{name}` of `{home}`, which lies above it", file.display());
        }
    }
}
