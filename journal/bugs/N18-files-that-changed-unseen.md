# Files that changed unseen

**Found by** a model that wrote none of the code, reading what the project had written down. These rows had a sound twin each, and some had seen no attempt.

| change | now | test |
| --- | --- | --- |
| a new name in the working folder or among results | [refused](W36-listings-went-unseen.md), though among results only on one host and after an orderly end | `test_a_change_to_what_a_finished_step_has_used_is_refused` |
| a file with bytes that was only looked for, and is gone | refused | the same |
| a wrapper's resolved link to a file | refused, by the file's bytes | `test_a_link_that_a_wrapper_makes_*` |
| `io_uring` and 32-bit programs | [turned off, and refused](W36-the-tracer-followed-paths-itself.md) | `test_tracer.py` |
| an own file that is edited during a stop: past 4,096 files, read or written by another host, or first added to | refused. Hosts tell each other the digests that they have left | `test_own_files.py` |
| an empty flag that the job polls for | open | `test_a_name_that_passes_for_a_signal_*` |
| a variable | [open, with a warning](W36-a-solver-resumed-with-another-variable.md) | |

**Flags.** The strict rule was built: any look must get its first answer again. It refused six tests of sound jobs that are steered by an empty file, which 0.3.0 documents. So it was taken out again.

**Not tried.** A deck in `.cache` or opened for both in `/dev/shm`, a wrapper's link to a folder, and an edit to an own file within its attempt or after its agent was killed.

**Cost.** One more entry of the list for each own file that a host tells of at the start of an attempt.
