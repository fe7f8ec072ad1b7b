# A second fault cost the whole timeout, though a majority was alive

## Who found it

A model that wrote none of the code, running [faults in pairs](../a-record-under-faults.md) on served jobs.

## How it showed

One host of three was cut off, taken over and healed. While it waited its 30 s to be taken in, a member died, and answers stopped for 32 s instead of 5. Four hosts did the same.
It was first seen on seven hosts, of which one was on probation and two were catching up. A member whose disk hung was not left out in time either.

## The cause

A silent member gets the short patience only if the job can do without it. That was judged by the members of the running attempt alone, and they were a bare majority.
The gathering after the timeout then took in the hosts outside, which it could have done at once.

## The fix

Hosts outside the attempt count, if they are heard and have a vote. A host on probation counts against a silent member, since the gathering takes it back when it is needed.
It does not count against a slow one, or two slow hosts would be swapped for each other.

A host whose launcher was restarted counts as far as the rule of the quorum allows, which on three hosts is not at all. The gap is now 4.1 s on three hosts, and on four with a restarted launcher, in one run each.

The first fix counted only sound hosts whose launchers had kept running. But probation lasts 300 s and more, ten times as long as a healed host waits.

## Other options

| option | outcome |
| --- | --- |
| The leader works out how many votes it can spare, by the rule of the quorum. | Built. The gap on real processes fell to 5 s. It needs the reports of silent members too, and counting the hosts outside does the same with less. |
| A healed host is taken in at once whenever the members are a bare majority. | Not built. A host that comes and goes would cost a restart each time. |

## Tests

`machines_that_are_back_make_up_the_majority_without_a_sick_member` in `crates/protocol/src/simulation/gaps.rs` draws 3 to 7 hosts, with a cut, a pause or a hung disk on any member.
`overlooking_those_on_probation_is_caught` plants the first fix's gap.
