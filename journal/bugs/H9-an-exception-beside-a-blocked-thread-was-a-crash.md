# An exception beside a thread that was blocked in a call restarted the job

## Who found it
A model that wrote none of the code, testing the fixes of Python's ranks.

## How it showed
Rank 0 raised while one of its threads waited in a barrier. After 5 s the rank exited as if it had crashed, and the job restarted until it gave up.

## The cause
Only the world could speak to the agent, and the other thread had it.

## The fix
The end of the `with` block reports the exception at once, on the same socket. A lock keeps each message whole.

## What it cost
That lock, for each message to the agent.

## The test
`test_an_exception_does_not_wait_for_a_threads_call_that_never_ends`, which now also asks for status 1 and no restart.
