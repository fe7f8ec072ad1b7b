# Resuming gives a Python variable a new object, and the program keeps the old one

## Who found it
A model that wrote none of the code, testing Python solvers.

## How it showed
A program took `x = point.value`, and set its first guess in place. After one kill, its steps changed an object that was no longer
the variable's, with status 0. The object that is given to `Variable` as its first value had the same fault.

## The cause
Reading a variable back made a new object.

## The fix
A resumed run makes a variable's first object again. So that object and its pieces get labels, made of the place of the declaration, a digest of the whole
and the path within it. A commit says which labelled objects it still has. If the program holds any, a resumed run fills just those, and those that `.value`
has shown it while catching up, and links all else to them. Otherwise it takes the unpickled object, as earlier releases did. A first object with another
digest, such as a random guess, is filled only if steps had changed it, and its pieces never.

Filling waits for the first `.value`, or the first skipped section that changed the object. Until then a first guess can be read under its own name.

Only types for which filling equals unpickling are filled. An object of another type stays if it is equal to the saved one. If such an object
was changed between steps and is still held, arrival is an error that names the variable.

## What is left
A name still goes stale, with no error, for an object that is assigned to a variable, put into another object, or changed and of a type that cannot
be filled. So does any name in the first resume of an earlier release's folder, which has no labels.

Labels for objects that are assigned between steps were built, and taken out. In `current.value = bins[stage.value]`, a resumed run
[sees the commit's `stage`](W3-a-look-between-steps-sees-the-commit.md), so it labelled another bin, and filling overwrote that: 102 for 111. Equal bins have
equal digests, so nothing tells. A refusal by the count of an object's holders was built too, and stopped sound programs: a name that is never used again
counts the same as one that is.

## What it cost
A region of labels for each variable, and a digest at its declaration. `value += 1` takes 0.55 µs for 0.16, in a lightly optimised build. About 1,000 pieces are followed, among
the first 100 elements of each container. Filling an object that the program holds takes about two more copies of it for a moment.

## The tests
`python/tests/test_variables.py`, with 300 drawn graphs and two expected failures for what is left.
Also `test_names_for_a_variables_object_still_lead_to_it_after_a_restart` and `test_a_held_object_that_resuming_must_replace_is_named`.

## What failed
The first fix filled any object that was put in at the same place, of any type, and refused held pieces. A model that tested it found four
new bugs. It overwrote an object that two variables shared, lost a generator's spawned streams, wiped an `Enum` member, and refused a
piece that was only read.

The second knew the first object by a digest, and filled it at the declaration. Another model found four more. It overwrote a first guess that the
program had yet to read, missed an object whose first value held a time, kept sharing that a step had undone, and its digest walked every path
of a graph, for minutes. The digest now sees sharing, and pickles each object once.

The third labelled pieces by their paths alone, and filled classes with their own pickling. A third model found that it scrambled inputs that were drawn at
random, stripped what `__getstate__` leaves out, refused an `Enum`, and left a name unfilled until arrival. Each has a case in `named_pieces.py`.

The fourth filled a `defaultdict` and an `OrderedDict` with their items alone. A model that tested it found that a resume lost a changed `default_factory`
and the attributes of an `OrderedDict`, both of which 94b79f1 kept. Filling now restores them, which is all else that these types pickle, at the cost of a copy
of the attributes. `test_a_mapping_comes_back_with_its_factory_and_its_attributes` fails without that. An array's `writeable` flag is still not restored.

## A regression of ours that stays open
The same model found that filling shows the commit too early to a program that still uses the first object as its input. 94b79f1 never touched that object,
and gives the right answer in these three cases. We give a wrong one, with status 0.

| between steps, the program | straight | resumed |
| --- | --- | --- |
| halves a rate in a dict that the first object holds, before each of three loops | 4, 2, 1 | 4, 0, 0 |
| reads its first guess after a `once` and a look at `.value` | 8.0 | 1.0 |
| reads its first guess after 20 `once` calls, of which only 16 are watched | 8.0 | 1.0 |

Two changes were built and run. Watching every section mends only the third case, and takes a digest of a held, unchanged object at every section without end.
Not filling at a skipped section mends the first and the third, but `test_names_for_objects_and_their_pieces_outlast_restarts` then gets a wrong answer.
Neither mends the second, since `.value` must show the commit, and is the first object. We kept neither. A variable that is given a `copy.deepcopy` of the
input shares nothing with it. `test_an_input_that_a_first_object_shares_reads_the_same_after_a_restart` is an expected failure for the first two cases.
