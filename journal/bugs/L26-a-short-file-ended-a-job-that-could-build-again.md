# A short file ended a job that could have built again

**Found by** a model that wrote none of the code, trying the losses that the manual admitted.

**How it showed.** The data files of a `solve` job on one host were cut to half while its build lay on the disk. The job ended with 1, and so did each later launch.

**Cause.** No job with one copy could build again, lest storage that was not mounted pass for a loss. And a lone agent that started afresh forgot that its launch had seen round 0.

**Fix.** An only copy follows the rule of two copies, once every host is there and reads a record in its folder.

**What is left.** As with two copies, a launch that has resumed needs `--accept-loss`, since it would give up earlier launches' points. A job that serves keeps no recap beside an only copy, so it stops too.

**Cost.** None.

**Tests.** `so_does_one_whose_only_copy_is_cut_short_when_no_rank_has_the_bytes`, and in the simulation `an_only_copy_is_built_again_if_it_is_proven_damaged_and_not_if_it_is_out_of_sight`.
