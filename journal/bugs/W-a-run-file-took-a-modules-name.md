# A file that was run took a module's name

**Ended:** a module [now goes by its name](../a-job-is-a-list.md) in `sys.modules`. A file that is only run by its path is checked if `--input` names it. What follows is how it stood before.

**Fixed.** A false refusal of the same cause stays **open**.

**Found by** a model that wrote none of the code, testing the check of modules on several hosts.

**How it showed.** A solver ran `model.cfg` with `runpy.run_path`, and then imported `model`. Two hosts with checkouts at different paths, and different `model.py`, ran as one job with status 0.

**Cause.** A name ends at the first dot, so the first file became `model`. The module then went by its path, which differed between the hosts, and was not compared.

**Fix.** A file that is no module or extension keeps its last ending. It costs nothing.

**Still open.** Ranks that run `params.0.py` and `params.1.py` give both one name, so like hosts are refused. Keeping the middle would let `model.v2.py` pass for a new file beside `model.v1.py`.

**Tests.** `test_a_file_that_is_run_does_not_hide_a_module_in_which_hosts_differ`, in `python/tests/test_early_hook.py`, fails without the fix. The test before it has the expected failure.
