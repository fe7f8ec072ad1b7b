# Cuts that cost ten times their price

## The problem

The independent check's trial `tenth` runs a build on one core while `strace` holds each write of 128 KiB for 1 to 3 ms. Ranks may wait for a tenth of the build and 3 s more. With seeds
19061 and 23480 they waited 7.3 s of 19.4, and `30f970d` failed too. In every failing record, all of the waiting was one cut.

## Two causes

**The first large cut had no price.** Unknown bytes counted at 2 GB/s, and a small early cut was meant to correct that. But a job that may end within 9 s makes no cut in its first 4 s.
By then the "small" cut took 4.8 s.

I took that for the whole cause. With it mended, three of four runs still failed, and waited 8.4 to 10.0 s.

**The cut was far larger than its forecast.** Those three cuts all fell at the end of the build. That is the first cheap safe point, and one that has not been seen is priced at half of an
ordinary one. On this deep, narrow circuit the last step of the pruning compiles nearly the whole plan, so it was many times as large instead. Any solver can do that in one step.

## Options

| option | verdict |
| --- | --- |
| Make the early cut in short jobs too | The check's statement 25 forbids it, and it would not help a state that is large from the start. |
| Time seven writes to a nameless file, and price all unknown bytes by them | In the model, the honest price put off the early cut of a 100 MB state, and five cases of `pace_tests.rs` then brought a waiver or changed their cuts. |
| The same, but only where that price is over 1.8 s | Chosen. Below that, the cut is still its own best measure, since it also times the copies. |
| Give a cut up when it overruns | It would cover every cause, but the time is spent by then. Ranks would have to keep their old checksums, and stores take back entries that they had voted for. Not built. |
| Let the propagator announce the plan's size | It mends one solver. |
| The order names a size, and the ranks add up their bytes before they cut | Chosen. |

An earlier entry had said that an order which ranks decline has no place in the protocol. It needed little: all ranks are at one safe point, one reduction makes their verdict unanimous, and each shows the
order's number on its board. The reduction is a barrier, so an order names a size only if eight times the ranks' memory would be too dear.

Each cause has a case in `pace_tests.rs`.

Both seeds then passed, but one with 6.0 s where 6.2 were allowed. Its two ranks had cut one after the other, so the mean rank's time was half of what the job lost. A cut now costs at least the time
in which its bytes were written.

## Left

A disk that takes gigabytes into the page cache and only then throttles its writers fools both the timed writes and the early cut. The first cut that passes that limit costs more than its price, once.
