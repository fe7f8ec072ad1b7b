# The README's test command failed without root

**Found by** a model that wrote part of the code, running the README's commands as an ordinary user on two cores.

**How it showed.** `a_take_over_that_lacks_the_disk_waits` and `so_does_one_of_a_job_that_may_be_resized` failed in their set-up, with "bad option" from `mount`.

**Cause.** They change the size of a tmpfs in a user namespace. `mount` repeats the options that it finds, and for an ordinary user those include a `uid` that the
namespace does not map. CI runs as root, and never saw it. A test of operator files had the same line. And the test of another user's folder gave it to `nobody`, who was the user.

**Fix.** `--options-mode=ignore`, and an owner who is not the user. The sizes and the assertions are as they were.

**Cost.** None.

**Test.** Those four, run without root.
