# A resolved link and a new folder went unseen

**How it showed.** Two changes between launches gave status 0 and a mixed answer.

- A step read `Path("deck").resolve()`, and the link `deck` was then pointed at another file. The job had opened only the old file, by its own name, and that had not changed.
- A step called `glob("**/deck")` in the working folder, and a folder with another deck was added. So it was with `*/deck`, and with `Path.rglob`, whose pattern Python's hook did not hear at all.

[An earlier entry](W-names-flags-and-scripts-went-unseen.md) had argued that each looks like a sound job. Neither rule had been built, and both arguments were wrong.

## Links

The tracer now stops at `readlink`, which `realpath` calls too. A link that a solver or its child has read must have the same text at the next launch. Its note is that of a listing of one name, so no stored type has changed.

| rule | the 307 tests of `test_opened_files.py` and `test_changed_modules.py` |
| --- | --- |
| Hold each link of the user's, unless the job has made it or `--output` names it. | One fails, which is new: the solver is started as `now/solver.py`, and `now` leads to another copy. Python resolves its script's folder. |
| The same, but not a link on the way to the solver, its search path or the working folder. **Kept.** | None fails. Code is compared by its bytes anyway. |
| Hold only links that are read after the join. | Not built. It would miss the commonest form, in which a solver resolves its folder of decks at its start. |

A link directly in `/`, such as `/scratch`, is the machine's and is not held.

**What it costs.** A link to the place for results may no longer be changed between launches, if the solver resolves it. The refusal names `--output`. Freeing a link once the job has written behind it was not built, since a folder of decks often takes the results too.

**What stays.** A link that a wrapper makes is the job's own, since it may lead to a new temporary folder at each start. So a wrapper can still lead a finished step elsewhere, if the solver resolves the link and does not open it.

## Folders

A folder for plots holds nothing that fits the pattern, and a folder of inputs does. So Python now tells all steps of a pattern that begins with `*` or `**`, and the agent holds the paths that fit it.
A step with no wildcard now fits only that very name, or `plots/deck.png` would count as a deck. No sound job of the tests is refused.

The agent's `**` follows no link, since one may lead in a circle. As in any listing, none of the paths is held if one is the job's own.

## Time

These are three alternating runs of the development build, with four Python ranks on four cores, at a load of several hundred.

| each rank | before, s | after, s |
| --- | --: | --: |
| finds 5,000 of 50,000 files in 500 folders with `**` | 1.54 to 1.67 | 1.69 to 2.05 |
| calls `readlink` 20,000 times, and `realpath` 2,000 times | 1.22 to 1.46 | 1.92 to 2.69 |

**Tests.** Six forms of `test_a_change_to_what_a_finished_step_*`, and `test_a_link_may_lead_to_the_solver_*`. All seven failed before. New forms of `test_a_jobs_own_files_*` and `test_a_name_may_come_*` hold the other side.
