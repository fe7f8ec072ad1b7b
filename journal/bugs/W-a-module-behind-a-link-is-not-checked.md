# A module whose path had `..` after a link was not checked

**Ended:** a module [now goes by its name](../a-job-is-a-list.md) in `sys.modules`. A file that is only run by its path is checked if `--input` names it. What follows is how it stood before.

**Fixed** for edits.

**Found by** a model that wrote none of the code, trying to break the check of modules.

**How it showed.** `sys.path` had `link/..`, as with `../lib` beside a script in a linked folder. After an edit to a module from there, the resume went on with status 0.

**Cause.** `os.path.abspath`, in `_modules._entry` and in the early hook, folds `link/..` as text. The result did not exist, so the entry was dropped.

**Fix.** The part up to the last `..` is resolved, if folding it would lead to another folder. Every other path is recorded as before, with its links, so that a link that is turned still shows.
The same goes for the folders of `sys.path`, which give a module its name, and for the package's own folder. The Rust code folds no path: `std::path::absolute` keeps `..`.

**Still open.** A module that is loaded by such a path, from outside `sys.path`, is named by where the path leads. If the link is turned, the other tree's passes for a new module. No fix was built, and the file's last test is the expected failure.

**Cost.** Two calls of `realpath` for each path with `..`.

**Test.** In `python/tests/test_linked_modules.py`, the six cases of `test_an_edited_module_is_refused` that go through the link fail without the fix.
