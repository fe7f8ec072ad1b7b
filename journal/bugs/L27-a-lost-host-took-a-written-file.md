# A lost host took a written file with it, and the job ended with 0

**Found by** a model that wrote none of the code, trying the losses that the manual admitted.

**How it showed.** A rank wrote a file to its host's own disk with `world.write`. The host came back empty, the job finished with 0, and no log named the file.

**Cause.** Nothing remembered a finished `write`, but for its place among the steps.

**Fix.** A rank's image lists files that it has put on a local disk, with a name for that machine's state folder. It keeps the first and last four of each disk, also through a resize.
At the end, a file is missing if its rank does not see it, and no machine that is still heard has that state folder. The job then prints its result, names the files, and exits with 1. So a file that the user has taken away raises no alarm.

The bytes are not kept. A job may write a large file at every step, and a second copy of each would stay until its end.

**Cost.** A byte in each image, and a path for each listed file. A drained host counts as gone. Folders of earlier releases list nothing.

**Test.** `files_that_have_gone_with_their_host_are_named_and_others_that_were_taken_away_are_not`.
