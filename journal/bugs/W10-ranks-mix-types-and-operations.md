# Ranks that differ in a type or an operation get a wrong number

## Who found it
The journal of Python admitted it, and models that wrote none of the code wrote scripts for it.

## How it showed
An `int64_t` among doubles, a maximum among sums, or an empty float64 array on an idle rank gave wrong sums with status 0.

## The cause
Frames compared only the size of a value.

## The fix
Every frame already carries a digest of the choices that ranks must make alike. The type of each reduction, broadcast, move and replay
now goes into it. C and Python add the operation, and Python the dtype of records and replies. Python's own check of scalars is gone.

So do the type of records in Rust and C++, the name of a Rust function such as `f64::max` in a reduction, the shapes of Python's arrays, and the
`LinearHash` of a table or a `PairTape`. A table's hash is a closure, so it is tried on the keys 0 to 3, and counts if it is linear there. C's records and
broadcasts are bytes, and have a type only if the solver gives one to `hf_name_type`, as the C++ header does.

## What cannot be compared
- **Two closures.** `|a, b| a + b` on one rank and `|a, b| b + a` on another is a right program, so their identities cannot decide. Whether two
  functions agree cannot be computed, and trying them on made-up values can overflow, or index a table that only real values fit.
- **Hashes that the solver computes itself.** Equal records with different hashes are also how a rank sends one message to several owners. The
  library sees the same calls in both programs.
- **C records with no name.** The library gets a `void*` and a width. A rank that sends the integer 4607182418800017408 among floats makes the same call, byte for byte, as one that sends 1.0.
  Asking every caller for a name would refuse the C programs of earlier releases.

Each has a `known_issue_*` test, in `crates/hashferry/tests/library/mismatches.rs` or `crates/c/tests/c_interface/interface.rs`.

[Trying closures on real values](../../experiments/trying-closures) was built. Only the first rank of each 16 combines anything, so it sent its last pair with the result, and each rank tried its own closure on that:

| a sum on some ranks, and a maximum on others | outcome |
| --- | --- |
| every rank gives 1 | refused |
| the last rank gives 0, or the first element is 0 on all | missed |
| whole groups of 16 differ, or the values take over 4 KiB | missed |
| no mistake: two ways to write a maximum, given 0.0 and -0.0 | **refused** |

A verdict that depends on the data can stop a sound job after hours, and it leaves the hole open. A whole check would have every rank combine all ranks' values. It was not kept.

## What it cost
Up to three short hashes for each call. Frames and journals are as they were.

## The tests
`values_of_one_size_and_different_types`, `ranks_that_differ_in_an_operation_are_refused` and
`test_ranks_that_differ_in_a_dtype_or_an_operation_are_refused`, with their neighbours for records, functions, shapes and seeds.

## What failed
Dtypes were first compared as numpy prints them, and a model that tested the fix found equal ones refused. Their fields and offsets are
compared now: see `test_equal_dtypes_need_not_be_made_in_the_same_way`.
