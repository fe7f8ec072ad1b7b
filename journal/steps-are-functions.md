# Steps are functions, and state opens only within them

## The problem

A resumed program runs from its top and skips finished steps. The code between them ran again, and saw the commit's state in place of its own. A solver that
read `total` between two loops got 14 for 8, with status 0. [Each patch](bugs/W3-a-look-between-steps-sees-the-commit.md) guessed what the solver had meant:
copies of freed variables, rewinds for builds, notes of borrows and pointers, digests that did not depend on P. Models that tested them found the next hole every
time. The reason is in those files: each wrong program has a sound twin that makes the same calls. So the interface had to change.

## The options

| design | outcome |
| --- | --- |
| give each look its old value | of five trial solvers two were wrong, and columns would need a copy for each section |
| refuse a look at a part that changes later | it stopped three sound solvers for one that it saved, and one stayed wrong |
| a driver and steps that share only bytes, with no closures, and a digest of a module's globals | a prototype in Python. Of 60 programs written to break it, 19 were right, 38 refused, and 3 wrong in ways that no system can see |
| keep closures and `World`, and open state only in a step that starts no section | chosen |

The third asks more than users should bear. The last keeps its main property: a step that can see state is either skipped or run whole.
State in a closure remains the solver's business, and [the manual](../docs/state.md#the-solvers-side-of-the-contract) says so once.

## Every way to see the commit

Opening a part is the plain way. I listed the others, and closed each with a rule that holds alike in the first run.

| way | rule |
| --- | --- |
| a length, or a tape's counts | they need the part to be open |
| `layers`, `rounds`, or a replay that fails for lack of its layer | no section may follow at that level. A resumed run has always arrived before such code, so no signature had to change |
| a scratch column that keeps the last step's values | it is filled again after each step that wrote it. That is 1.3% of `heat`'s samples in `perf` |
| a column's length after its table was freed | it does not open |
| a guard that is stored outside its step | the step's end fails |
| a tape's call, which is a section and needs state | it takes a handle or a function, and opens that in its own step |

A Rust `read()` cannot return an error, and a panic counts as a crash and is restarted. So it tells the agent first.

## Comparing ranks without a barrier

The prototype ran a reduction after each step, so one paused rank would have held up all. Every frame already carried a digest of the routes and types so far.
A shared variable's hash now goes into that when it *changes*, with the step's number: one rank may store a value that another merely keeps. A last empty reduction
covers what no frame follows.

I first meant to save a running digest in the commit, so that a crash could not erase a passing difference. But then one wrong `shared` in a port would spoil a week's
folder for good. Restored variables are compared again instead, and a resize compares all that it copies. Python cannot tell a read from a write, and its digest takes
30 µs or more, so it compares after steps 1, 2, 4 and so on. Comparing at cuts would have made a refusal depend on timing.

## Builds

The plan was to refuse a resize if anything that a build had opened was later opened for writing. But `keys.send` opens a table for writing without adding a key, and
C and Python lend only writable arrays. That rule would have refused nearly all their resizes. So a build records a digest of each part, and when it runs again it can open only
those whose bytes in the commit are the same. That accepts no more wrong programs, and `30f970d` had stored the same digests.

Earlier releases stored none. At first their builds could open tables and nothing else. That was a guess, and wrong both ways: it passed a table whose keys had been swapped, and
refused a column that had never changed. No rule can do better from the commit, since a build that read keys A, later swapped for B, can leave the same bytes as one that read B.
So such a resize is refused unless the user vouches for it. The build then records its digests, so that is needed once.

What is lost: `30f970d` could resize a job whose build had read a small variable that changed later, or looked up keys in a table that grew.

## Old folders

A port adds steps that an old commit lacks. If the commit lies beyond one, it holds that step's changes but not its result. So the step is skipped, or the folder refused.

Ignoring checkpoints at the end was not enough. Take `x *= 2` between the last loop and a checkpoint. If the checkpoint is ignored, the new step doubles `x` again. My next rule let
such steps only read, which refused the faithful port of that program. Now a marked change is skipped and the checkpoint must then follow, and any other step there may only read.
Nothing is committed until that checkpoint is passed, so the restriction holds in each launch.

Some wrong ports cannot be refused, because each has a sound twin with the same calls and the same commit:

| the port | it is wrong if the old program was | and sound if that was |
| --- | --- | --- |
| `once(a); once(b)`, with a commit after one step | `a; once(b)` | `once(a); once(b)` |
| `new_once(a); checkpoint`, with a commit at the checkpoint | `checkpoint; a` | `a; checkpoint` |

Old commits give steps no names, and the old program is gone, so a rule that refused the first would refuse the second. Asking for a mark on old steps too would only move the mistake.
The manual lists these. If the commit lies beyond the run of single steps, their count shows a forgotten mark.

The release's `stepping everything` and the independent check's `stepper` were stopped at each of 42 safe points, and carried on by their ports at 2 and 3 processes. All 84 answers were right.

## Cost

Old and new ran in turn, with commits on, on a shared AMD EPYC machine of 32 cores at a load of 80 to 105. `time-steps 2000000`, three times each, in ns:

| a step that writes | `30f970d` | now |
| --- | --- | --- |
| nothing | 233 to 258 | 215 to 222 |
| a column | 253 to 283 | 335 to 394 |
| a sum | 266 to 267 | 328 to 366 |
| a shared variable | 238 to 276 | 341 to 389 |

Whole launches, nine times each, with the same output. Seconds, as the median and the worst:

| example | `30f970d`, P = 1 | now | `30f970d`, P = 4 | now |
| --- | --- | --- | --- | --- |
| `heat` | 2.91, 3.52 | 3.01, 3.40 | 1.13, 1.35 | 1.21, 1.24 |
| `collatz` | 0.22, 0.24 | 0.17, 0.22 | 0.15, 0.21 | 0.13, 0.16 |
| `pagerank 500000 40` | 0.94, 1.17 | 1.00, 1.14 | 0.44, 0.53 | 0.42, 0.49 |
| `window 1500` | 0.18, 0.20 | 0.17, 0.19 | 0.18, 0.23 | 0.17, 0.28 |

The noise is larger than the differences: an earlier series of five had `heat` at P = 4 and `window` at P = 1 each 12% slower.

I expected the Rust library to shrink, and it grew by about 470 lines. The guesses in it were few, since most lay in Python. Kinds, results of loops, new steps,
sources for tapes and `retain` took more than they had.

## What a second model found

It had written none of this. Each row has a test that failed before the fix.

| fault | the wrong guess | the rule now |
| --- | --- | --- |
| In C, a marked `seen = x; x = 3` before an old commit's checkpoint returned 3 | a change always shows in the bytes. It does not if the commit holds it already | there, a marked step may take no pointer |
| A second resize ran a build on a changed variable, and gave 1 for 0 | a build opens the same parts at every P, so one that runs again may record them all anew | it records only those that are as it first found them |
| A resize was allowed after a build had listed layers that were later dropped | parts are all that a build can read | such a listing bars a resize |
| One single step too many before a finished job's checkpoint was taken for the new one | the added step comes last. The one before it may be the added one, and get the old one's result | it needs its mark if it follows a single step |
| `hf_keys_retain` with flags that lie in a column mixed up the rows, with status 0. Sending keys from a column crashed | Rust's borrows guard C's arguments too | they are copied |
| Threads that called `hf_keys_find` together overwrote each other's slots | sharing the index was enough, but the handle had one buffer | it writes to the caller's array |

**A part that is freed within a step** is now refused in the first run. [Dropping it on arrival](bugs/H5-a-part-freed-within-a-step-bars-a-resume.md) had been tried, and gave wrong answers.
The price is that a Rust `once` cannot own a part's last handle. That was sound, but from within the call it looks just like `Option::take`.

**Naming the variable** in which ranks differ needs more than one digest, and a rank cannot ask its partner, which may be anywhere. A longer header would cost every frame, and bits taken from
the history would weaken the check. The label had 24 unused bits, so each of the first six variables gets four. A name that is given is right, and one time in 16 none is.

**What a reduction's closure captures** cannot be compared. Its bytes are addresses and padding, which differ between sound ranks. Trying it on made-up values can panic, as for a modulus of 0,
and proves nothing about others. Banning captures would refuse `(a + b) % modulus`, and a closure could still read a static. So the manual states the limit.

A C++ program was drawn from a seed in two forms: for `30f970d`, with changes between its steps, and as its port, half of them with `write`. The old form was stopped or killed, and the port
went on through 462 kills and 950 resizes. Of 1,692 folders, 1,515 gave the straight run's answer and files. The rest were refused for a `write` just before an old `once`.
With a quarter of the marks left out, 12 of 976 went wrong, all with a commit between sections, and none that was finished.

## Tests

`drawn_programs` now also draws stops with values, sums, scratch columns, `retain` and pair tapes. With 60 seeds for each of its four tests, no kill or resize changed an answer.
Ten faults were planted together, one in each rule, and each rule's test failed.

## A build that lists the layers

The first fix for a build that had listed layers which were later dropped kept a note of that in every commit. Folders of earlier releases have no such note, so their resizes could still
go wrong. The rule now needs no record. Handles count up, so the place alone says whether any earlier layer is not built again, and a build that then asks for `layers` as it runs again refuses the resize.
That also refuses a build whose earlier layers had all been dropped before it. It can keep the handles that it needs instead.

## What a step costs

A step costs 0.2 to 0.4 µs with commits on, and the most if it changes a shared variable. That is `hashferry run -n 1 -- time-steps 2000000`, with a table, a column
and two variables, on a busy AMD EPYC virtual machine.
