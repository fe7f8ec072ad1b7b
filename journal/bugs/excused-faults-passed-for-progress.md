# Excused faults passed for progress, so the next commit was not hurried

## Who found it

The simulation's `a_job_that_keeps_losing_disks_still_gets_further`, at seed 10. It failed from the [fix for faults in a restore](faults-in-a-restore-used-up-the-restarts.md) on, and was never released.

## How it showed

Three hosts lost their disks in turn, 5 s apart. The job went back to round 5 each time. The two attempts between those losses saved nothing, though a commit is to come sooner after an attempt that saved nothing.

## The cause

A further host's first fault uses up no restart. That was done by adding it to the failures that progress has forgiven. But the pace reads the same count.
It saw one failure, concluded that the last attempt had made progress, and so made no cut that cost more than its credit.

## The fix

The pace goes by the number of hosts that have been blamed since the last progress, if that is more than the counted failures. No message has changed.

## A wrong guess

Local saves are barred only after the loss of one that a later attempt has made, and no later attempt had made any. Barring them sooner would probably have passed the seed, and left the cause.
The first failing commit pointed elsewhere.

## Tests

That test is unchanged, and passes again.
