# A file server within a rank hung the job

**Found by** a model that wrote none of the code, testing assumptions about the platform.

**How it showed.** A rank's wrapper started a FUSE server, as Apptainer without setuid does for its image. The job stood still for ever.

**Cause.** The tracer had one thread, which both served stops and looked at files. The server descends from the rank, so it stopped for the tracer while the tracer waited for its answer.

**Fix.** The thread that serves stops reads only registers. Workers look at files and memory, and a new one starts whenever all are busy. No look on behalf of a server may lead through its own mount, so only its opens and changes are logged.

A real Apptainer 1.4.5 from conda-forge then showed two more causes.

- It still hung, with its server idle. The tracer waited in a `statx` that asked for the time of birth, as Rust's standard library always does, and `squashfuse_ll` on libfuse 3.17.4 did not answer it. The check now asks only for the basic fields.
- With `--writable-tmpfs` the container's root lets no outside process in, so a bound deck was said to have changed. The agent now finds it through the two lists of mounts. Files of such a root itself are checked only as the files that its server opens, such as the image.

With and without that option, a job now runs, resumes, and refuses an edited deck.

**Test.** `test_a_rank_may_read_its_deck_from_a_file_server_that_it_has_started`. No test has Apptainer, that libfuse, or a closed root.

**Cost.** A second thread for each rank, and 56 KiB. [The design's entry](../the-kernels-answers.md#cost) has the times.
