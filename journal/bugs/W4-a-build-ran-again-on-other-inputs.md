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
holds a digest that does not depend on P. A part that matches neither this nor the commit is in doubt, and the resize is refused if the build borrows it.
So it is if code between steps has changed the part and a C pointer or a numpy view leads to it. A folder of an earlier release has no digests, so
there a part is in doubt if code between steps changes it.

The results of Python's `once` are now compared between ranks as variables are, so equal sets no longer refuse a resize.

## What is left
A build that reads a changed column through a pointer, or a large variable through a name, that was taken before it is not seen. Nor is a table whose keys
were replaced by as many others. Both break the manual's rule for builds, and a pointer that is merely held is what the C example has. `test_variables.py` has the case of a name as an expected failure.

## What it cost
A build hashes each row of a column that has changed since the last. Copies take up to 256 KiB outside the budget. A build that only asks
for the length of a changed column, in Rust or Python, now refuses a resize.

## The tests
`a_build_that_runs_again_finds_what_it_found_or_is_refused` and `test_builds_find_their_settings_after_a_resume_and_a_resize`.
