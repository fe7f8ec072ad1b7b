# A `--take-over` that stayed in a script undid confirmed steps

**Found by** a model that wrote none of the code, trying the losses that the manual admitted.

**How it showed.** Each of two hosts started once without its disk, under `--take-over`. Six steps had been confirmed, and the job served with three.

**Cause.** The option vouched for any folders, at any time. So did `--accept-loss`.

**Fix.** Without most of the votes, both count only with the token that the refusal prints. That names the folders which are there, and their newest record. [The options that were weighed](../words-that-work-once.md#too-few-folders).

**Cost.** Such a launch must be refused once before it can go on. A job of two hosts that loses a disk while it runs always stops, since no token can be given ahead.

**Tests.** `random_scripts_that_keep_the_users_word_undo_no_commit` in the simulation, all of whose seeds fail under the old rule, and `a_word_that_holds_for_any_folders_is_caught`. On real processes, `half_of_the_hosts_go_on_beside_empty_ones_only_on_the_users_word`.
