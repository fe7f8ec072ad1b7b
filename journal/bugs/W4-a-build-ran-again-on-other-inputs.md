# After a resize, a build ran again on other inputs

**Ended:** a build that runs again [can now open only what has not changed](../steps-are-functions.md#builds), and a pointer dies with its step. What follows is how it stood before.

## Who found it
Models that wrote none of the code, testing resizes of solvers with declared state.

## How it showed
Two builds, each after a `once` that set a stride, both read the last stride: 8550 for 31758, with status 0. A setting that was doubled between
steps was doubled again if it had changed since, or if a resume had given it another pickle.

## The cause
A commit had only a digest of each part as a build found it. If the commit's part differed, the build ran on whatever the code between
steps had made of that.

## The fix
A commit holds a copy of each variable of up to 16 KiB as each build found it, and the build runs again on that. For columns and larger variables it
holds a digest that does not depend on P. A part that matches neither this nor the commit is in doubt, and the resize is refused if the build uses it.
A table is in doubt if its keys have changed and it has not grown.

| the build reads it | how that is seen |
| --- | --- |
| by a borrow, `.value`, or asking for a pointer | the call |
| through an earlier C pointer or numpy view | it is not: the resize is refused if code between steps has changed the part, or if it is a small variable whose copy found no room |
| by a Python name for a variable's object | it is not: the resize is refused if references lead from the build's function to that object. That holds for small variables too, since a name does not follow the copy |

A folder of an earlier release has no digests. There a part is in doubt if code between steps changes it, or if it has changed since the first resume under this release.

The results of Python's `once` are now compared between ranks as variables are, so equal sets no longer refuse a resize.

## What is left
A build that reads a changed table, column or large variable through an earlier pointer is not seen. Nor is one that goes through a table which has grown, unless it makes more entries: a build that only looks up its
keys there is sound, and borrows it just the same. Both break the manual's rule for builds. Each has a `known_issue_*` test in `crates/c/tests/c_interface/declared.rs`.

Nothing tells whether steps changed a build's input under an earlier release: a solver that set a stride before its build, and one that changed it afterwards, leave the same commit.
That release's manual forbids the second, and refusing would stop the first. A Python build that finds a name through `globals()` or `getattr` on a module is not seen.

## What it cost
A build hashes each row of a column or table that has changed since the last. Copies take up to 256 KiB outside the budget. A build that only asks
for the length of a changed column, in Rust or Python, now refuses a resize, and so does a Python method whose object has a name for a changed variable. So does a small C variable that no build
reads, once its copies have no room: `known_issue_an_unread_variable_refuses_a_resize_after_many_builds`.

## What failed
The first fix saw only borrows, and refused a pointer if code between steps had changed the part. Models that tested it got wrong sums through a C++ `Variable` once the copies had
outgrown their room, and in an upgraded folder. Refusing every pointer would stop any C++ solver that changes a large variable after a build. A digest of what a build sends would miss what it
returns or keeps for itself, and slots and ranks within records would make it differ for sound builds.

[Protecting the pages](../../experiments/protected-pages) of a part in doubt was built. It saw every read by the solver's own code, and let a pointer that was merely held pass. A model that tested it
found that `fwrite` of such a column failed with EFAULT, unseen, and gave a wrong sum. A forked worker was not seen either, a write passed for a read, and a handler that the build had set was removed. It was taken out.

## The tests
`what_a_commit_has_left_behind_comes_back_or_may_not_be_read`, `test_a_resize_is_refused_only_if_a_build_reads_changed_state_by_an_earlier_name`,
`an_earlier_releases_build_is_held_to_the_state_at_the_upgrade`, `a_build_that_runs_again_finds_what_it_found_or_is_refused` and `test_builds_find_their_settings_after_a_resume_and_a_resize`.
