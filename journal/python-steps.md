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

The list misses the aim, at 11 ns an element. Nothing shows which elements a step has touched, so all are looked at. A proxy that recorded changes would not be a list to numpy or `json`.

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

30f970d did not save how a loop ended. In Rust the type shows whether the caller wants that, but not in Python. Refusing would bar every old folder, and `None` would claim that the loop ran out. So such a loop returns
an object that raises when it is used. Only a test by identity or by type, such as `is None`, gets past it.

## The prototype's 60 programs

Sixteen keep state in a closure, a global or the environment, which is the solver's side of the contract. `test-resume` found all sixteen. One declares equal partial sums as shared, which nothing can see, and was not run.
One kept the prototype's own `Step`, which does not exist here. The others are right or refused. They are in `python/tests/solvers/cases.py` and `test_steps.py`, some merged, but for the one that scipy drives, which passed `test-resume`.

Sixty drawn programs kept their answers through three kills each, and two thirds of them through resizes. With the check of references and the keeping of parts both taken out, 49 of 114 tests failed, and one of the six drawn programs among them.
