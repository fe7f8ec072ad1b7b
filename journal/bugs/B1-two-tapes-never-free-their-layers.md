# Two tapes that record in one loop never free their layers

## Who found it
A model that wrote none of the code, testing tapes.

## How it showed
18 of 20 layers stayed after each `clear`, and the job ran out of budget in cycle 14 of 40.

## The cause
The arena could free layers only at its two ends, and a tape forgot the others.

## The fix
The arena frees any ranges of handles in one pass, and moves the later records up.

## What it cost
The next commit writes the records after the first hole again. Drops at the ends cost what they did.

## The tests
`drops_anywhere_leave_the_other_records_in_memory_on_disk_and_in_the_next_image`, a property test, and
`tapes_that_record_in_turn_free_all_their_layers`.
