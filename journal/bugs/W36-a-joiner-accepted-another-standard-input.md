# A joiner accepted another standard input

**Found by** a model that wrote none of the code, testing operations.

**How it showed.** A job ran with `--accept-changes`. Its first host was replaced in mid-launch by one with an outdated deck on standard input, and the result mixed both.

**Cause.** Each host took the first commit that it saw for an earlier launch's.

**Fix.** A host accepts nothing if the leader says that the launch had committed before it came. An accepted change of standard input is now logged. That costs nothing.

**Test.** `a_host_that_comes_once_the_launch_has_committed_accepts_no_other_standard_input`.
