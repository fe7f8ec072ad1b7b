# Resuming gives a Python variable a new object, and the program keeps the old one

## Who found it
A model that wrote none of the code, testing Python solvers.

## How it showed
A program took `x = point.value`, and set its first guess in place. After one kill, its steps changed an object that was no longer
the variable's, with status 0. The object that is given to `Variable` as its first value had the same fault.

## The cause
Reading a variable back made a new object.

## The fix
Whatever a program gives to a variable between steps, as its first value or by assignment, a resumed run gives again. So that object and its
pieces get labels, made of the place among the steps and the path within the object. A commit says which labelled objects it still has, by their
numbers in the pickle's memo. A resumed run fills just those, and those that `.value` has shown it while catching up, and links all else to them.
It does so at the first `.value`, in a build, or on arriving, so a first guess can be read under its own name until then.

It fills only types for which that equals unpickling. An object of another type stays if it is equal to the saved one. If such an object
was changed between steps and is still held, arrival is an error that names the variable.

## What is left
A name still goes stale, with no error, for an object that is assigned within a step, put into another object, or changed and of a type that cannot
be filled. A resumed run skips the step, so nothing in it ties the name to the variable, and the library sees no call when one object is put
into another. It can count the holders of an object, but a name that is never used again, such as a loop's last `x = point.value`, counts
the same as one that is. A refusal by that count was built in the first fix, and stopped sound programs.

## What it cost
A region of labels for each variable. A `.value` takes one more Python call. Only the first 1,000 elements of an object are searched for pieces.
Folders of earlier releases have no labels, and their objects are replaced as before.

## The tests
`python/tests/test_variables.py`, with 300 drawn graphs and an expected failure for what is left.
Also `test_names_for_a_variables_object_still_lead_to_it_after_a_restart` and `test_a_held_object_that_resuming_must_replace_is_named`.

## What failed
The first fix filled any object that was put in at the same place, of any type, and refused held pieces. A model that tested it found four
new bugs. It overwrote an object that two variables shared, lost a generator's spawned streams, wiped an `Enum` member, and refused a
piece that was only read.

The second knew the first object by a digest, and filled it at the declaration. Another model found four more. It overwrote a first guess that the
program had yet to read, missed an object whose first value held a time, kept sharing that a step had undone, and its digest walked every path
of a graph, for minutes. No digest is now taken at a declaration. The one that a resize needs sees sharing, and pickles each object once.
