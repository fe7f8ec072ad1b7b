# `plan` guessed the size of a cut within an evaluation

**Found by** CI under a load of over 100 on 32 cores, and traced by a model that wrote part of the code.

**How it showed.** `a_first_build_asks_for_the_disk_that_it_uses_and_finishes_on_that` failed once: for `ising-1m` at P = 2, `plan` asked for 58.06 MB, and twice the folder was 57.81.
On an idle machine the folder is 0.26 MB larger, which had hidden that. At P = 8 it asked for only 53.4 MB, though the plan and three cuts take about 56.6. No disk was seen to fill for that.

**Cause.** A cut's size was taken as the memory in use, less a guess at what no cut holds. The guess was too small for large ranks, and too large for middling ones.

**Fix.** The replay says how many bytes its arrays have. A rank adds 64 KiB to each cut.

A model that wrote none of the code then filled the disk of a job with 161,700 terms in its observable, by killing a rank at the start, in 12 of 48 launches. The guess had
happened to leave room for the cut that a restart makes at the first safe point. `plan` now counts that cut, and none of 52 launches with up to 280,840 terms filled the disk.
With 447,580 it [still fills](B4-a-stop-cuts-a-build-whatever-the-disk.md), as it did before.

**Cost.** `plan` asks for up to 10% more disk for some `pauli` jobs, and 6% less for `ising-10m` at P = 8.

**Wrong guesses.** The test was first blamed, and changed to allow for the garbage that timed cuts clear. That was up to 0.9% looser, and was undone: the test is as it was.
The 0.26 MB seem also not to be garbage but holes in data files: `du` gives less than `status`.

**Tests.** That one, and `more_ranks_ask_for_no_less_disk_for_the_same_terms`, in `crates/cli/tests/end_to_end/faults/disks.rs`. The old binary's figures, above, fail the second.
`a_wide_observable_asks_for_the_disk_of_its_first_safe_point_beside_the_plan` fails without the count of the first cut.
