# A grown job started at step 0 under another `$TMPDIR`

**Found by** a model that wrote none of the code, trying suspected wrong answers.

**How it showed.** A job with no `--dir` grew by two steps, and was stopped. The same command then got the third step under another `$TMPDIR`, as after a requeue. It answered 0.921 for 0.367, with status 0.

**Cause.** The file that bars a new start lay in the stopped job's folder, which the new launch never looked at.

**Fix.** The barrier's key is the job and its working folder, so a hidden file there now leads to it. It names the host and the folder. It lapses if the user removes that folder, which an empty file beside the folder shows. The first version looked for `$TMPDIR` itself, and a tester emptied that.
Asking every stream for `{"steps": 0}` would have broken the plain use. A file in the home folder would have outlived the projects that it was for.

**Cost.** Two small files, from a job's first step until it finishes. A working folder that cannot be written to gets none, and is as exposed as before.

**Test.** `so_it_is_under_another_tmpdir_even_if_the_first_is_gone`.
