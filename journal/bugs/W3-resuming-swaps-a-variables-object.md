# Resuming gives a Python variable a new object, and the program keeps the old one

## Who found it
A model that wrote none of the code, testing Python solvers.

## How it showed
A program took `x = point.value`, and set its first guess in place. After one kill, its steps changed an object that was no longer
the variable's, with status 0. The object that is given to `Variable` as its first value had the same fault.

## The cause
Reading a variable back made a new object.

## The fix
A resume still rebinds, as 94b79f1 did, and never writes into an object of the program's. Two rules cover the names that this leaves stale.

- **A variable copies a first value that the program keeps, in every run.** A kept first guess then reads the same with and without a resume. The copy is made at the
  first `.value` or section, so `x[0] = 1` just after the declaration still counts.
- **What the program holds of an object that a variable has left is watched.** Its checksum is compared before each commit, when the variable is freed, and at the end,
  and a change is an error that names the variable. For a first value that happens in the first run too. Counts of references tell what is held. They decide only what
  is copied and watched, so one that is too high refuses nothing.

Two changes are sound, and pass: one to a first value that is another variable's object, and one to a buffer that is given to the variable again.
The commit has only the pickle, as in earlier releases, so their folders get the same checks.

## What is left, and why
A *read* through a name that a resume has left stale gives old values. Take `x = point.value; x[:] = guess`, and then steps that change `point.value` in place. One program
prints `x` at the end, and another never uses it again. Both make the same calls and hold the same objects, and Python reports no reads. A refusal stops the second, which follows
the manual. A new object is wrong for the first. The old object, filled, is wrong for a third whose steps assign to `point.value` and which prints `x` as its guess; telling that one
apart took the labels below, which failed. The same holds for a name that outlives the steps of a freed variable. `test_a_read_through_a_stale_name_is_right_or_refused` is expected to fail.

A change through such a name fails only after a resume. The first run cannot tell `history = state.value.setdefault("history", [])`, which changes nothing in a commit and so
keeps its name, from a change that does.

## What it cost
A program that changes `.value` in place and reads the result under its own first name now sees the first value, with no error. 94b79f1 did that only after a resume. Its manual
and examples keep no such name. A program that changes its first value as an input of its own, such as a dict of settings, is refused, where 94b79f1 was right if the variable's
share was never read; nothing shows which name is read. It must give the variable a deep copy.

A first value is pickled once more. One that is kept takes its memory twice, as it did after any resume, and is pickled twice at each commit.

## The tests
`python/tests/test_variables.py` runs each case of `named_pieces.py`: it is right, refused in the first run, or refused after a resume. It also draws 300 graphs.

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
