//! The files that a Python source may load, for steps that will never run again.
//!
//! It errs toward naming too much. A name that leads to no file is passed over.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

/// The ends of their paths, from a folder of the search path. `package` is the source's own folder, from there too.
pub fn named_in(source: &str, package: &Path) -> BTreeSet<PathBuf> {
    let (mut ends, mut lines) = (BTreeSet::new(), source.lines().map(|line| line.split('#').next().unwrap_or(line)));
    while let Some(line) = lines.next() {
        let texts = line.split(['"', '\'']).skip(1);
        ends.extend(texts.filter(|text| text.ends_with(".py") || text.ends_with(".so")).map(PathBuf::from));
        if !line.contains("import") && !line.contains("run_module") {
            continue;
        }
        let mut statement = line.to_owned();
        let mut is_open = line.matches('(').count() > line.matches(')').count();
        while let Some(more) = (is_open || statement.ends_with('\\')).then(|| lines.next()).flatten() {
            is_open &= !more.contains(')');
            statement.extend([" ", more]);
        }
        for module in modules_in(&statement, package) {
            for name in module.ancestors().filter(|name| name.file_name().is_some()) {
                ends.extend([name.with_extension("py"), name.join("__init__.py")]);
            }
        }
    }
    ends
}

/// With a folder for each dot.
fn modules_in(statement: &str, package: &Path) -> Vec<PathBuf> {
    let path_of = |name: &str| {
        let rest = name.trim_start_matches('.');
        let base = (name.len() - rest.len()).checked_sub(1).and_then(|ups| package.ancestors().nth(ups));
        base.unwrap_or("".as_ref()).join(rest.replace('.', "/"))
    };
    let words = statement.split(|letter: char| !letter.is_alphanumeric() && !"._".contains(letter));
    let words: Vec<_> = words.filter(|word| !word.is_empty()).collect();
    let is_verb =
        |word: &&str| ["import", "import__", "import_module", "run_module"].iter().any(|verb| word.ends_with(verb));
    let Some(verb) = words.iter().position(is_verb) else { return Vec::new() };
    let parents: Vec<_> = words.windows(2).filter(|pair| pair[0] == "from").map(|pair| path_of(pair[1])).collect();
    let named = words[verb + 1..].iter().map(|word| path_of(word));
    named
        .flat_map(|name| parents.iter().map(|parent| parent.join(&name)).chain([name.clone()]).collect::<Vec<_>>())
        .collect()
}

#[test]
fn each_way_to_load_a_file_names_it_and_no_text_is_too_odd() {
    let sources = [
        ("def f():\n    import a, b.c as d", "b/c.py"),
        ("import b.c", "b/__init__.py"),
        ("from a import (\n    x,  # (\n    y,\n)", "a/y.py"),
        ("from a import \\\n x", "a.py"),
        ("from . import x", "own/inner/x.py"),
        ("from ..a import x", "own/a.py"),
        ("importlib.import_module('a.b')", "a/b.py"),
        ("__import__(\"a\")", "a.py"),
        ("runpy.run_path('in/a.py')", "in/a.py"),
    ];
    let mut random = fastrand::Rng::with_seed(1);
    for (source, end) in sources {
        for _ in 0..200 {
            let letters: Vec<_> = source.chars().chain("é./\0".chars()).collect();
            let noise: String = (0..80).filter_map(|_| random.choice(&letters)).collect();
            let ends = named_in(&format!("{source}\nimport {noise}"), "own/inner".as_ref());
            assert!(ends.contains(Path::new(end)), "{source}");
        }
    }
    assert!(named_in("plot = 1  # import plot", "".as_ref()).is_empty());
}
