# A first host that returned took a later line's step

**Found by** a model that wrote none of the code, checking a record of clients' requests.

**How it showed.** A file's `steps` line named a step that only a later line makes, which is an error. The first host was paused, and its stand-in got past the later line. The first then took the `steps` line, and answered points for a circuit that the file had not made yet.

**Cause.** A launcher that caught up dropped the marks that say which line made each step.

**Fix.** Every step that enters the launcher's notes brings its mark, by whichever way.

**Cost.** 8 bytes a step.

**Test.** `a_launcher_that_returns_gives_a_file_the_replies_of_a_calm_run`, which pauses the first host at each line of a file.
