# A C rank's forked child hung the job

**Found by** a model that wrote none of the code, testing the clients.

**How it showed.** A solver calls `hf_finish` from `atexit`, and forks a helper that calls `exit`. The job hung, and named nobody. A child's reduction was accepted too.

**Cause.** The child shares its parent's links, and only Python checked who was calling.

**Fix.** The C library counts forks with `pthread_atfork`, and refuses a world that was joined before the latest. That covers C++, and costs one load in each call. In Rust a fork is `unsafe`, and is not checked.

**Test.** `fork_a_child` in `types.cpp`.
