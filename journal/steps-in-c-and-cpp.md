# Steps as functions in C and C++

## The problem

In C the solver drove its own loop, with `hf_begin_steps`, `hf_next_step` and `hf_end_steps`, and kept pointers to declared state for as long as it liked. Our own
`heat.c` took its pointers before the loop, and `walks.cpp` filled its index between steps. The library could not see a read through such a pointer, so it guessed from
which pointers had been lent. Five tests of wrong answers stood as expected failures. A build read changed weights, replaced keys or a grown table unseen, a freed partial sum
came back as 0, and records of two types were mixed.

## The choices

| question | chosen | what lost, and why |
| --- | --- | --- |
| how a step stops its loop | it returns `HF_STOP`, which is 0x53544F50 | 1 or -1: those are what C programs return on failure, and a failure would be committed as the end of the loop |
| where a step puts its result | in zeroed room of the library's, from which the caller gets the saved bytes | in the caller's own variable: a step that wrote there and did not stop would leave a value that a resumed run lacks |
| one accessor, or one to read and one to write | one. The core hashes the parts around a build, and refuses a change | a `const` pointer for builds: every C++ `heat[slot]` in a build would have needed porting, and a cast defeats it |
| `hf_array_count` outside a step | print the reason and exit with 1. `hf_array_open` returns a status, and C++ throws | return 0 and fail the next call: the program could print a sum over no elements first. A NULL pointer would crash with no word of the cause |
| the name of a round's type | a field of `hf_records`, refused in the first round if it is NULL | an argument: the compiler would say only "too few arguments", and a macro cannot count them past the commas of a compound literal |
| the old calls | macros that expand to `_Pragma("GCC error ...")` | leaving them out: gcc 12 only warns of an undeclared function, and the linker does not say how to port |
| a pair tape's arrays | an `hf_source`, or a lambda in C++, which the tape calls within its own steps | the result of a `once`: each rank has its own number of outputs, and results are now compared between ranks |

`hf_name_type` stays for broadcasts and replies, which C++ has always named through it.

A call holds the world's lock, and a step must make calls. So the call lets go while the step runs, and the handle points at the step's own borrow of the world.
If a call within the step breaks the world, the step fails even if it returns `HF_OK`.

A `once` could return only a value of fixed size. But a report used to be written after the last step, from state that is now closed there. `own_index.cpp` and all the stored
test solvers needed a list, so a result may now have any size.

Ranks compare the bytes of results, and a small struct comes back in registers with anything in its padding. The header clears that with `__builtin_clear_padding`, but only up
to 64 bytes, since [g++ 12 clears data too](bugs/W10-gaps-between-fields-are-hashed.md) in a long array of padded structs. Of 120 such structs, at `-O0` and `-O2`,
the smallest that lost data had 76 bytes. A larger struct, a list of structs, a shared variable, or a compiler without the built-in can still be refused for its padding.

## The hardest port

`walks.cpp` has an index that is not saved. It is now a cache: the first step that needs it fills it from the declared keys. Its sweep set the counts, replayed twice and added
up, all in one step. That became two steps around the replays, marked as new. We first expected that such a step must always run on an old folder. The one before the replays
must be skipped, since the commit holds its effect, and to run it would wipe a replay that is half done.

## What it costs

Old and new ran in turn, five times each, with commits on, on 16 shared cores of a machine with a load of 39 to 53. Each cell has the median and the slowest run.

| | `30f970d` | now |
| --- | --: | --: |
| an empty step, in ns | 211, 213 | 194, 225 |
| a step that opens an array, in ns | 219, 220 | 276, 289 |
| one access to an array, in ns | 15.3, 16.6 | 22.1, 25.8 |
| `walks 1000000 200 10` at P = 2, in s | 1.35, 1.35 | 1.40, 1.47 |
| `own_index 8 6 3e-4 4` at P = 2 | 0.96, 1.03 | 0.97, 1.05 |
| `sparse_layers 2000000 1000 200 5` at P = 2 | 1.64, 1.70 | 1.72, 1.81 |
| `heat.cpp` at P = 1 | 0.44, 0.49 | 0.46, 0.47 |
| `heat.c` at P = 1 | 0.48, 0.59 | 0.44, 0.56 |

An access first took a borrow for writing, with a mutex so that threads would not refuse each other. That cost 34 ns. A shared borrow that counts as a write brought it to 22.
A C++ `Variable` used to keep its pointer, so `*variable` was free. It now costs an access, which is how a look between steps is seen.

## How C++ knows a type

A plain struct of up to 64 KiB is known by its size and the types of its first 32 members, and any other by its size and name. That cannot show two members changing places,
which is why a saved struct also needs [`HF_MEMBERS`](../docs/cpp.md#types).
