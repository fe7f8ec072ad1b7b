# Jobs filled the disk that `plan` asked for

**Found by** a model that wrote none of the code, testing budgets. The new property then failed on 6 seeds of 10.

**How it showed.** Accepted jobs ended with 75 and `No space left`: at the least budget, after stops, or as they served their second point.

| cause | fix |
| --- | --- |
| Ranks heard of a commit before its garbage had gone, and a quarter of the state, or half of any file, could stay | Unless the disk has room for four times the store, that goes first. Files with an eighth of garbage are copied, as far as the copies fit |
| `plan` left out the cuts of a build, which a stop makes | It counts them |
| With no gradient, it took cuts to share the shelves, and left out the terms that a served job keeps | It counts both |
| It allowed nothing for garbage | It adds an eighth |
| A refusal could round its figure down | It gives whole MiB, rounded up |

**Cost.** `plan` asks for an eighth more at least, and for about twice as much for some circuits.
On a tight disk, ranks that await a commit also wait for its tidy-up.

**What did not suffice.** With the first two fixes and the eighth, 2 seeds of 20 still failed. Both had no gradient. With the build left out, 4 jobs of 16 with a gradient failed.

## Jobs that were accepted on less

A job was still accepted down to the old figure, `least_disk_bytes`. With stops, 7 of 20 drawn jobs filled that disk.

| cause | fix |
| --- | --- |
| A stop cut a build whatever the disk, and that cut stays until the plan is committed | If the disk is under `plan`'s figure, a build's cuts, even a stop's, may take only what it has beyond the least |
| With no gradient, the least left out the shelves beside two cuts | It counts them, and is a fifth more |
| Under a budget that forces shelves onto the disk, it left out their garbage | It is then an eighth more |

**Cost.** On the least disk, a stop loses the build so far, and says so. A few jobs that might have finished are refused. The disk that `plan` asks for is the same.

**What did not work.** Refusing below `plan`'s figure turned away jobs that finish, such as a large build with a tiny plan. Having a stop obey the rule of half the disk left 7 of 20 jobs with a gradient failing:
half the disk is more than such a job can spare. Adding the eighth at any budget asked for more than two commits, which a test forbids.

**Tests.** Both in `crates/cli/tests/end_to_end/memory/just_enough.rs`. It uses ext4 if it may mount that, and otherwise a tmpfs, on which jobs have no shelves.
