# What is whole on every rank, and a relay under skew

**Found by** a model that listed the limits which the journal admits. Another measured them against the brief's fourth promise, with small solvers of its own, on a debug build.

## A solver's own circuit, point and generators

| what a solver gives every rank | the worst rank at P = 2, in MiB | at P = 8 |
| --- | --: | --: |
| 100 gates | 2.6 | 2.6 |
| 5,000 gates | 2.6 | 2.6 |
| a million gates | 29.5, and 16.9 after the fix | 29.5 before it |
| a million parameters, through `evaluate` | 32.3 | 25.2 |
| a `PairTape` of 5,000 empty layers with keys of 4 words | 2.5 | 2.8 |
| the same with 100,000 | 7.1 | 7.1 |

None of it is routing, none grows with P, and at the brief's 5,000 layers it is lost in the floor. It is the solver's own statement of its problem, which each rank has made or asked for whole.
Spilling it to a file for each rank would only hide it from the resident size. `Circuit::in_file` and `record` are for a solver that must share it.

**Fix.** Half of a long circuit's cost was ours: `finish` copied all gates to put a table before them. It now moves them in place. No test holds that figure.

## A router that relays

Six million records of 32 bytes went through three open rounds, with one rank on each of P machines. The largest agent, in MiB:

| owners | P = 100 | P = 256 |
| --- | --: | --: |
| hashed | 12.9 | 10.4 |
| one hot key | 12.8 | 13.0 |
| a hashed hot key for each sender | 21.1 | 14.9 |
| chosen so that a row of the routers' grid sends all to one column | 32.1 | 23.9 |

A relay holds at most one pass of each rank in its row, for the length of that pass. One hot key is held to its owner's window, which is the same at any P, and the other figures fall.
The last case needs owners that follow from the sender's number, which no hash of a key gives. It has since been [fixed](H11-routers-held-memory-with-no-account.md).

**What was tried.** [A detour](../../experiments/whole-on-every-rank) first sends each bundle to a random router of its column. It was run in the routers' simulation, with 256 real switches on a grid of 16 by 16,
where each rank sends one pass of 4,000 bytes:

| owners | whole passes that the fullest router queues | with the detour | MB on all links | with the detour |
| --- | --: | --: | --: | --: |
| one shift | 2 | 5 | 2.9 | 4.3 |
| random | 3 | 4 | 2.8 | 4.2 |
| a row sends to one column | 15 | 5 | 2.8 | 4.1 |

It cures the skew, and the router's other unit tests pass. But every relayed round then takes three hops for two and half as many bytes again, and the usual owners get fuller relays. The hops' numbers also change on the wire.
It was undone. Without a detour, two routers have one path between them, and all paths from a row to a column meet in one relay.

**Not built.** Ranks could hold back what would meet at one relay only if they knew the routers' grid, and their order of arrival would then depend on the machines.
