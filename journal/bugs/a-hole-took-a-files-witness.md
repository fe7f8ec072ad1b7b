# A hole took a file's witness

**Found** by the independent check, in the first run of seed 25786. A bit was flipped on the link that carried a second copy. Half a second later its receiver said that a data file "was cut short while in use", and that its folder had failed.
Nobody had touched the file. The answers were right, but a sound folder was blamed, and the flip went unreported. The checker guessed the cause from the record.

**Cause.** A file keeps one byte that is not 0 beyond its data, so that a write cannot hide a truncation. The broken copy left a block that was set aside and never filled, and that byte lay within it.
The block was dead, so it became a hole, and the next write found a 0.

**Fix.** No hole reaches that byte. Nothing has been written beyond it, so no room is lost.

**Test.** `a_block_that_was_begun_and_never_filled_does_not_take_the_guard_with_it` fails without the fix.
