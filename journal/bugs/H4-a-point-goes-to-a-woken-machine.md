# A point went to a machine that had woken, and was never answered

## Who found it

A model that wrote none of the code, testing the command line as a client.

## How it showed

Under `--machines`, machine 0's agent was paused, taken over and woken. In about a quarter of the trials the next point had
no answer, and nobody was named.

## The cause

The launcher remembered only the last agent that had asked for a request. The woken one passed on a wish of its old rank 0,
which replaced that of the real one.

## The fix

Every agent that has asked gets the request. One whose attempt is over drops it, and a request is settled by its first
answer, as before. So the launcher need not know which attempt is the newest.

## What it cost

Nothing.

## Tests

`an_agent_that_opens_late_takes_no_request_from_another` in `crates/agent/src/clients/client.rs`. On real processes the
pause must land between two points, so that case is no test.
