# A sound host was left out for the first host's slow link

## Who found it

A model that wrote none of the code, holding each host that a log named against the [faults that it had made](../a-record-under-faults.md). The bug came with the rule for [sick hosts](../sick-hosts.md), and was never released.

## How it showed

The host that reads the points had its link cut to 300 kbit/s, and was named as slow. The job then restarted, and left out a sound host for 300 s, because the two "cannot reach each other".
Only later did it leave out the slow one. That happened in 2 of 4 runs on six hosts.

## The cause

A choked link starves one connection for seconds at a time, which looks like a broken link. Of its two ends, the job prefers to lose the one that does not read the points. It did so even when it knew that the reader was slow.

## The fix

If the reader has been named as slow, its silent links are put down to it. It then gives up its ranks like any slow host. In 8 runs, no other host was left out and nothing restarted. The reader was out after 19 to 27 s.

## A wrong guess

The first fix blamed any end that had been named, and did as well in eight runs. But where two hosts were paused in turn, it cost a restart, and `several_that_grow_slower_are_given_longer_still` failed.
The rule now holds only for the reader.

## What it costs

A link that really breaks between a slow reader and another host is no longer settled in 6 s by leaving out that host. The reader's ranks move first.

## Tests

`or_to_the_end_that_is_known_to_be_slow_whether_or_not_it_reads_the_points` in `crates/protocol/src/simulation/slowness.rs`, which also catches the planted `BlameFarEnd`.
