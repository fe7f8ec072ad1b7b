# Resuming gives a Python variable a new object, and the program keeps the old one

**Ended:** Python's variables [now cross steps by copy](../python-steps.md), in the first run too, and nothing searches the heap. What follows is how it stood before.

## Who found it
A model that wrote none of the code, testing Python solvers.

## How it showed
A program took `x = point.value`, and set its first guess in place. After one kill, its steps changed an object that was no longer
the variable's, with status 0. The object that is given to `Variable` as its first value had the same fault.

## The cause
Reading a variable back made a new object.

## The fix
A resume still rebinds, as 94b79f1 did, and never writes into an object of the program's. It watches the objects that it leaves stale, if the program holds them: those that it has read
back and replaced, and those of the first value. A checksum of each is compared before every commit, when the variable is freed, and at the end. A change is an error that names the variable.

Only a change that a straight run would have saved is refused. So the commit says where the held pieces of the first value now lie, and a piece is free once the variable has moved on from it. A mere
piece may also change outside all steps, as settings do. Only arrays, built-in containers and generators are compared. Counts of references tell what is held; one that is too high refuses nothing.

The first run warns once if a first value changes while the program still has it. It cannot refuse, since a kept first guess under `point.value -= step` looks the same.

## What is left, and why
Each is as in 94b79f1, and has an expected failure in `python/tests/test_variables.py`.

- **A read.** Take `x = point.value; x[:] = guess`, and then steps that change `point.value` in place. One program prints `x` at the end, and another never uses it again. Both make the same calls
  and hold the same objects, and Python reports no reads. A refusal stops the second, which follows the manual. Filling and copying were both built, and failed as told below.
- **An instance of a class, and an object that is put in later.** Watching these was built, and refused sound programs.
- **A piece that changes outside all steps, and a change that an assignment follows before the next check.** The first looks like settings that are read under their own name, and the second like
  `trial[:] = k; best.value = maximum(best.value, trial)`. Both of those are sound, and refusing them was built.
- **Two variables that share an object.** Each has a pickle of its own, and one of both would make a variable depend on another's life.
- **The first value in an earlier release's folder.** Its commit does not say whether the variable still has that, and a refusal would stop a program that has put the buffer to another use.

A program that refills its first value and assigns it again in each step is refused after a resume, though it is sound. It makes the same calls as one that adds to the stale array and writes that back.

## What it cost
A region of paths for each variable, and two walks of its containers at the start. While the program holds a piece of the first value, each commit walks them again, and hashes that piece.
Only the first 10,000 containers are followed.

## The tests
`python/tests/test_variables.py` runs each case of `named_pieces.py`, and holds the sound ones to the answers of 94b79f1. It also draws 300 graphs.

## What failed
Five versions filled the old objects in place. The last is in 825172f, as `_objects.py` and `_pieces.py`. A refusal by the count of an object's holders was built too, and stopped sound
programs: a name that is never used again counts the same as one that is.

The first fix filled any object that was put in at the same place, of any type, and refused held pieces. A model that tested it found four
new bugs. It overwrote an object that two variables shared, lost a generator's spawned streams, wiped an `Enum` member, and refused a
piece that was only read.

The second knew the first object by a digest, and filled it at the declaration. Another model found four more. It overwrote a first guess that the
program had yet to read, missed an object whose first value held a time, kept sharing that a step had undone, and its digest walked every path
of a graph, for minutes. The digest now sees sharing, and pickles each object once.

The third labelled pieces by their paths alone, and filled classes with their own pickling. A third model found that it scrambled inputs that were drawn at
random, stripped what `__getstate__` leaves out, refused an `Enum`, and left a name unfilled until arrival. Each has a case in `named_pieces.py`.

The fourth filled a `defaultdict` and an `OrderedDict` with their items alone. A model that tested it found that a resume lost a changed `default_factory`
and the attributes of an `OrderedDict`, both of which 94b79f1 kept.

The fifth mended that, and showed the commit too early to a program that still used the first object as its input: a first guess read 1.0 for 8.0, and halved rates 4, 0, 0 for 4, 2, 1.
94b79f1 was right in both. Filling later gave other wrong answers, since `.value` must show the commit and was the first object. Labels for assigned objects overwrote the wrong one
in `current.value = bins[stage.value]`. Each version had to guess which of a resumed run's objects stood for which of the first run's, so filling was taken out.

The sixth gave the variable a copy of a first value that the program kept, in every run, and refused any change to the pickle of what was left. Resumed runs then agreed with straight ones. But a model that
read it found that a program which read its result under its own name was now wrong with no fault at all. Another found that a SciPy matrix's lazy cache counted as a change, and that a guess which
was filled again for each start could never resume. That is commit 837be79.

The second of those also found that counting references took a job with a dict of 500,000 entries beyond its budget, and that a resize replaced an unchanged object after a build.
`test_looking_for_names_takes_little_memory` and the case `unchanged` of the test of resizes show those.

A further model found two sound programs that never resumed: one swapped two buffers in each step, and one copied its result back to its first guess. What the program has itself taken out of the variable is no
longer watched, and a change outside all steps that only copies the variable's content passes. Letting that pass within steps too gave wrong answers, since a step on a stale array repeats an earlier one. So a
resumed run also hashes what it watches as each outermost section ends. It also found that a freed variable's array did not own its elements, and that many paths pushed its copy over the limit. Each has a case in `named_pieces.py`.
