# After a resize, a build ran again on other inputs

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
| by a borrow, or `.value` | the call |
| through a C pointer, a numpy view or an earlier borrow | its pages are protected while the build runs. The first touch faults, and a handler notes it and gives them back |
| by a Python name for a variable's object | it is not: the resize is refused if references lead from the build's function to that object. That holds for small variables too, since a name does not follow the copy |

A folder of an earlier release has no digests. There a part is in doubt if code between steps changes it, or if it has changed since the first resume under this release.

The results of Python's `once` are now compared between ranks as variables are, so equal sets no longer refuse a resize.

## What is left
Nothing tells whether steps changed a build's input under an earlier release: a solver that set a stride before its build, and one that changed it afterwards, leave the same commit.
That release's manual forbids the second, and refusing would stop the first. A Python build that finds a name through `globals()` or `getattr` on a module is not seen.

## What it cost
A build hashes each row of a column or table that has changed since the last. Copies take up to 256 KiB outside the budget. A build that only asks
for the length of a changed column, in Rust or Python, now refuses a resize, and so does a Python method whose object has a name for a changed variable. A system call that reads
protected pages fails, and a thread that blocks SIGSEGV is killed by them. Neither happens outside a resize that would be refused.

## What failed
The first fix saw only borrows, and refused a pointer if code between steps had changed the part. Models that tested it got wrong sums through a C++ `Variable` once the copies had
outgrown their room, and in an upgraded folder. Refusing every pointer would stop any C++ solver that changes a large variable after a build. A digest of what a build sends would miss what it
returns or keeps for itself, and slots and ranks within records would make it differ for sound builds.

## The tests
`what_a_commit_has_left_behind_comes_back_or_may_not_be_read_even_through_a_pointer`, `test_a_resize_is_refused_only_if_a_build_reads_changed_state_by_an_earlier_name`,
`an_earlier_releases_build_is_held_to_the_state_at_the_upgrade`, `a_build_that_runs_again_finds_what_it_found_or_is_refused` and `test_builds_find_their_settings_after_a_resume_and_a_resize`.
