# A solver inside MPI resumed with other arguments

**Found by** a model that wrote none of the code, reading the manual's caveats.

**How it showed.** `solver 0.5` went on from `solver 0.3`, and gave 8 for 10 with status 0.

**Cause.** Only `hashferry run` had the command in the job's name.

**Fix.** Each rank's cut holds the arguments that `hashferry watch` was given, and others are refused. The setting `accept_changes` covers them. It may itself come by an argument, so the launch after it may leave words out.

**Test.** `so_are_other_arguments` in `inside_mpi.rs`.

**Cost.** 9 bytes an argument in each rank's cut. A program that takes its settings from arguments must accept a change to them. Two of the tests' programs did, and now take them from a variable. Folders of 0.3.0 are held from their next commit on.
