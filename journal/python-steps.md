# Python's steps are functions, and values cross by copy

## The problem

In 30f970d a step was the body of `for step in world.steps(n)`. Python does not tell an iterator whether its loop was left by `break` or by an exception, so
305 lines read bytecode to guess. A resume gave each variable a new object, so 436 more searched the heap for names of the old one. Each patch was a better guess, and
a dozen known issues on wrong answers remained. A prototype with steps as functions met 60 programs that were written to break it with 19 right answers and 38 refusals.
It banned closures and digested a module's globals, which is more than users should have to bear. This is the milder form.

## Lending the world to its own step

The library hands a step a `&mut World`, but a Python function calls the `world` that it already has.

| option | why not |
| --- | --- |
| pass each step a second `World` object | every closure, table and tape already holds the first |
| keep `begin`, `next` and `end` in the library for bindings | that is the interface whose misuse was the problem |
| **seat the borrow in the session while the function runs** | chosen. It takes one raw pointer, in `seat.rs` |

A step does not return to the library until it has its borrow back. If another thread has begun steps within it, the rank fails and waits for those to end.

## Copies that cost nothing

The rule is that a variable takes a copy of what each step leaves in it. The aim was a step of at most twice the old cost, which was about 3 µs.

| option | outcome |
| --- | --- |
| pickle after each step, as the prototype did | it grows with the value, so an array of 8 MB rules it out. Not timed |
| copy when the next step opens the variable | too late: a kept name can change the object in between |
| refuse a kept name | `best.value = x` with an `x` from outside is ordinary Python |
| **pickle unless no program could tell** | chosen |

No program can tell if the variable has the only reference to each mutable piece, and each is of a type that a pickle brings back as it was. That takes a walk over the value alone,
with reference counts, much as numpy reuses temporaries. Unlike the old search, it is safe when in doubt: any doubt gives a copy. Sets are always copied, since
they may come back in another order. So are instances with pickling hooks. The variable then keeps the bytes, so the next step starts from just what a commit would hold.

Microseconds a step, the slowest of three runs that alternated, at P = 2, with a load of about 90 on the shared machine. Only the old build had LTO.

| the variable holds | old loop | new loop | old `once` | new `once` |
| --- | --: | --: | --: | --: |
| nothing that is used | 3.6 | 1.4 | 5.5 | 1.9 |
| a number | 3.9 | 1.6 | 5.9 | 2.5 |
| numpy's generator | 4.3 | 2.6 | 23 | 4.0 |
| Python's generator | 3.7 | 1.6 | 43 | 3.3 |
| a dataclass | 4.3 | 3.1 | 34 | 4.5 |
| a set of 10 | 3.7 | 4.1 | 6.0 | 5.3 |
| an array of 8 MB | 4.5 | 2.1 | 10 | 16 |
| a list of 1,000 | 3.7 | 13 | 18 | 14 |

The list missed the aim, at 11 ns an element. Nothing shows which elements a step has touched, so all are looked at. A proxy that recorded changes would not be a list to numpy or `json`.
The looking was not what cost: under the stable ABI, an iterator calls into Python for the length, the element and each change of its count. The container's own `tp_traverse`, which the collector uses,
takes 2.4 ns an element. Three alternating runs at a load of 60 gave 3.5, 3.9 and 3.6 µs, against the old 3.1, 2.6 and 3.7. The cost still grows with the length, and the old one did not.

The examples at P = 4, in seconds: the median and the range, under a load of about 95.

| example | runs | old | new |
| --- | --: | --- | --- |
| `diffusion.py` | 15 | 0.40 (0.36 to 0.50) | 0.41 (0.36 to 0.53) |
| `sparse_layers.py 1000000 2000 500 8` | 7 | 1.17 (1.11 to 1.41) | 1.26 (1.25 to 1.40) |
| `sparse_layers.py 30000 400 100 200` | 7 | 0.69 (0.66 to 0.73) | 0.73 (0.64 to 1.19) |

numpy leaves a long array inside the bytes of its pickle, where it cannot be resized and looks like a view. So each array is pickled within a call of `numpy.array`, which names nothing of this package.

## Comparing ranks

Equal values have unequal pickles: sets and dicts in another order, one string or two, `0` against `0.0`, padding in records. So the digest walks the value. The old one fell back on the pickle when
a set led back to itself, and so could refuse equal graphs. The new one stops at depth 64 and remembers each object for each depth, so a cycle gives the same wherever it is entered.

Reading `.value` cannot be told from writing it, and a digest takes 30 µs for a generator and 1.6 ms for 8 MB. So a variable is compared after steps 1, 2, 4 and so on. At first it was also compared after every section beside
its declaration, on the guess that those are few. An optimiser that calls `once` makes thousands: each took 1,598 µs, against the old 7. Now only the first eight are, and the end of the job. A resize compares exactly,
and it alone could turn a difference into a wrong answer.

## The collector

A view in a garbage cycle has not outlived its step. If a view is left, the generations are collected from the youngest, and only a survivor is an error. That raised a false alarm in 3 of 42 runs of a
related case with ranks in threads: `gc.collect` returns at once, having done nothing, while another thread is collecting. Now a callback shows whether it has run.

A part used to be freed when its Python object was. The collector does that within any step, and at other times on other ranks, which left folders that could not resume.

| option | why not |
| --- | --- |
| collect before each section | milliseconds for each `once` |
| keep every part until its step or the job ends | `del table` would free nothing, and a function could not be called twice |
| **free it only if the program drops it between the steps beside its declaration** | chosen |

The price is that state in a cycle stays until its name is declared again or its step ends, even after an explicit `gc.collect()`.

## Results that old folders lack

30f970d did not save how a loop ended. In Rust the type shows whether the caller wants that, but not in Python. Refusing would bar every old folder, and `None` would claim that the loop ran out.

| option | outcome |
| --- | --- |
| return a stand-in that raises when it is used | the first design. `is None` cannot raise, and is just how a program asks whether its loop ran out |
| a keyword with which a program asks for the result | a port that forgot it would never run the step that shows the mistake, if its first launch were in a finished folder |
| **always return an `Outcome`, whose `.value` raises if it is missing** | chosen, also for `new_once`. Every run gets the same type, so only asking can tell them apart |

## What a second model found

Each of these gave a wrong answer with status 0.

| what happened | the wrong guess | the rule now |
| --- | --- | --- |
| A build made a layer for each key of a dict. A later step reordered that, and a resize gave 4,693,050 for 4,737,450 | the digest that compares ranks would also do for "unchanged since the build". It ignores order on purpose | that test takes the saved bytes |
| The same with a set that a later step only read: 8,855,500 for 8,826,100 | a copy of a copy has the same order. It had another in 15% of drawn sets of 3 integers, and 63% of those of 50 | a step that leaves its copy unchanged leaves the pickle. That takes one more pickle, about 1.5 µs for a set of 10 |
| A replay's `factors` drew from a generator in a variable, and a run that resumed within the replay drew again | fetching an array has no effect | what gives a tape an array may only read |
| Shares `[2]` and `[0, 0, 1]` of a histogram were merged into `[2, 2, 3]` | `+` refuses unequal shapes. numpy broadcasts | shapes must be equal, or one share a lone 0 |
| Under numpy 1.26, `generator.value.spawn` gave other numbers in each run | a pickle keeps a generator's seeds. Only numpy 2's does | the pickle holds them |

Two hundred drawn programs were begun under 30f970d, killed, ported, killed again and resized. None was wrong, but 35 were refused: a build that had read any Python variable could not be resized.
That release's digest took in a second region, which is gone. It is now taken out of the digest when the folder is read.

The first fix for the seeds knew numpy's generators by the name of their module. Under numpy 2.2 that broke every copy of one, since the type of its compiled functions has no such name. Now the types themselves are listed.
The tests of steps pass under Python 3.10 with numpy 1.26 and 2.2, and under 3.11 and 3.13. Drawn values of 44 kinds, changed through kept names, agreed with a model that pickles after every step.

A pool's thread lets go of its arguments only after it has given its result, so a view could seem to outlive its step. Drawn timing never showed it in 14,000 steps, but a slow callback does.
A survivor now gets two seconds to go. That decides only when an error is raised, and never an answer.

## The prototype's 60 programs

Sixteen keep state in a closure, a global or the environment, which is the solver's side of the contract. `test-resume` found all sixteen. One declares equal partial sums as shared, which nothing can see, and was not run.
One kept the prototype's own `Step`, which does not exist here. The others are right or refused. They are in `python/tests/solvers/cases.py` and `test_steps.py`, some merged, but for the one that scipy drives, which passed `test-resume`.

Sixty drawn programs kept their answers through three kills each, and two thirds of them through resizes. With the check of references and the keeping of parts both taken out, 49 of 114 tests failed, and one of the six drawn programs among them.
