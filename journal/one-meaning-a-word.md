# One meaning for a word, and one copy of a rule

## The problem

At `945eb5a1`, `Loan` named four types and `Post`, `Probe`, `Spare` and `Lane` three each. A parcel was three things, and a segment four.
Layers and engines each packed bits for themselves, and the probe had its own elimination. No stored byte, no bit of an answer and no name of the manual could change.

## Names

Older entries of this journal use the words on the left.

| was | where | is |
| --- | --- | --- |
| segment, lane, parcel | the store | data file, tier, shipment |
| post, `Post` | a rank's place on its host | local rank, `BoardEntry` |
| parcel | between routers | hop message |
| `Loan`, `Spare`, `Post`, `Segments` | the router | `LentBytes`, `Parking`, `Handover`, `Packets` |
| `Loan`, `Probe`, `Frames` | the agent | `Lender`, `Pinger`, `MessageReader` |
| `Loan`, `Loans` | C's arguments in declared state | `KeptReadable`, `Arguments` |
| `Loan`, `Loans` | Python's steps | `SeatGuard`, `StepBorrows` |
| `Segment`, `Lane`, `Lanes` | pruning and replay | `OutputRun`, `RequestLane`, `PerPoint` |
| `Spare`, `Probe`, `Frame` | a build, a table, Clifford gates | `Leftover`, `Lookup`, `Tableau` |

Commits hold the last name of an array's element type, and a digest of the fields of a saved value. So no such type and no such field was renamed.

- I first renamed the pruning's parcel to "packed group". That gave "appends a group's packed group", so it kept the word and the other two gave it up.
- "Pin" for C's arguments failed too, since Python's views already have pins.
- As plain words, "loan" still serves both for ranks that a host hands over and for frames that a router reads in place, and "lane" for a vector's lanes.
  Private types such as `State`, `Entry` and `Stage` still repeat, each in its own module.

## Copies

**The interleaved packing** is now `rounds/src/interleaved.rs`, for both a layer's blocks and an engine's columns. Layers keep their AVX2 loop, which also adds each value's origin.

My first form drew the origins from an iterator inside the packing loop, and a layer took up to half as long again to retain. In a loop of their own they cost nothing that I could measure.
These are nanoseconds for an entry, on one rank, in four runs of each in turn, on a pinned core of a busy machine. Slots were drawn evenly.

| entries, and bits of a slot | profile | retain, before | after | replay, before | after |
| --- | --- | --- | --- | --- | --- |
| 200,000 and 20, first form | dev | 5.3 to 7.2 | 7.9 to 10.1 | 3.1 to 4.7 | 3.4 to 4.7 |
| 200,000 and 10 | quick | 2.4 to 2.8 | 2.3 to 2.8 | 1.4 to 1.7 | 1.4 to 1.7 |
| 200,000 and 20 | quick | 3.2 to 3.8 | 3.3 to 4.0 | 2.7 to 3.3 | 2.6 to 3.3 |

Both trials also had one reader of bit fields for layers and engines. **That was not kept.** Most of a light layer's record lies in its last word, so its reader wants no branch there,
while an engine's wants one comparison and a cold path. The writers differ for a reason too: an engine knows its size beforehand, and a layer would be charged for a guess.

**The elimination** is `BasisVector`. The probe takes the highest bit as a pivot and leaves earlier vectors alone, and the engines take the lowest and reduce them.
Both choices decide owners, and so bits, and both stay. A hash is made blind from the last vector to the first, which is right for either basis.
On 2,000 drawn bases, the probe's old code and the new gave the same pivots and columns. `benchmarks/bits.py` gave the same bits for `ising-1m` and the five examples, at P = 1 and 6.

The other runs of six or more like lines that I read were lists of fields, signatures and the bindings' getters. They stay.

## Kept for an earlier release

`drain` still finds a running agent of `396046d6`, which takes one expression. Without it, it would say that the host has no part in a job.
