# `test-resume` passed a solver whose file differed

**Found by** a model that wrote none of the code, following the manual.

**How it showed.** A solver keeps a history in a plain list, and saves it with `write`. The verdict was "the result is the same", and the file held `[]`.

**Cause.** No written file was compared.

**Fix.** In a rehearsal, the rank that installs a file notes its digest. The last form of each file must be the same in both runs.

**What it cost.** A file that holds a time now fails the test, as a published time always did.

**Test.** `test_a_file_that_differs_after_restarts_fails_the_test_of_resuming`.
