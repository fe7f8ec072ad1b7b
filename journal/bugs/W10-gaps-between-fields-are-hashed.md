# Equal rows of a structured dtype go to different owners

## Who found it
Two models that wrote none of the code, testing Python solvers and resumes.

## How it showed
Two fields of a wider table gave 150 distinct keys for 50. Aligned records from `np.empty` also made a job under `--commit-every`
fail at every resume, since it seemed to send something else than before.

## The cause
Rows are hashed, compared and sent as bytes, gaps included.

## The fix
In Python, rows with gaps are copied with zeros there, for `mixing_hash`, rounds and replies. So are the unused bytes of a
`longdouble`, which the first fix missed.

## What failed
In C the library gets only bytes, and a byte of padding looks like one of a field. The C++ header knows the type, and was made to send a copy that GCC's
`__builtin_clear_padding` had masked. A model that tested this found that g++ 12.2 clears data too, in a struct with a long array of padded structs: a sum was
21 for 24. The copy also lay outside the budget. It was taken out again, and C++ has no other way to find padding. So in both it stays the solver's duty.

## What it cost
A copy, for such dtypes only.

## The tests
`test_gaps_between_fields_are_neither_hashed_nor_sent`, and `known_issue_the_padding_of_a_struct_is_sent`, which is expected to fail.
