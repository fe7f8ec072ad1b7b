# A resize from one process gives its partial sum to every new rank

**Ended:** a variable [now says](../steps-are-functions.md) whether it is shared, a sum or a rank's own. What follows is how it stood before.

## Who found it
The journal of steps admitted it, and a model that wrote none of the code wrote a script for it.

## How it showed
A sum was 7492500 for 2997000 after a resize from 1 to 4 processes, with status 0.

## The cause
A variable moves if all old ranks agree on it. One rank always does.

## The fix
Nothing in the commit can tell, so the resize is refused if a variable has left its first value or a `once` has a result. The message
names `HASHFERRY_SHARED_VALUES=1`, with which the user vouches for them.

## What no fix can tell
Partial sums that happen to be equal on several old ranks still pass for a shared value. On two ranks, a solver that counts its own 6 of 12 items and
one that counts 6 steps make the same calls and the same commit. On three the first needs 4, and the second 6. Any value is wrong for one, and a refusal
would stop every solver with a counter, which the manual shows moving. `known_issue_equal_partial_sums_pass_for_a_shared_value` shows it. Asking for `HASHFERRY_SHARED_VALUES=1` at every
old size was tried. It refuses that case, and also the sound resizes of `state_moves_to_any_number_of_processes_and_builds_run_again`.

## What it cost
Most resizes from one process need that variable. The test that moves state from 1 to 2 now sees the refusal first, and then sets it.

## The test
`a_partial_sum_of_a_single_process_is_not_copied_to_others`.
