# Code that an accepted change gave to a finished step was never checked

**Fixed**, for code that a Python source names.

**Found by** a model that wrote none of the code, trying suspected wrong answers.

**How it showed.** A constant moved into a module that a finished `once` imports, under `--accept-changes`. Later edits to it got the old answer.

**Cause.** Nothing runs that step again, so no rank reports the module.

**Fix.** On accepting, the agent reads each changed source, and lists the modules, scripts and libraries that it names and that can be found, and so on down to the first file of an installed package.
Python's own parser would be more exact, but only the agent knows which unloaded sources have changed. Naming too much costs only a check.

**Cost.** A module that such a source names and never imports is checked too.

**Tests.** `test_code_that_an_accepted_change_gives_to_a_finished_step_is_checked`, and a seeded one in `identity/imports.rs`.

**Still unseen.** A name that the changed step would compute, or that stands in a compiled program. No saved state comes from such a file.
