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
21 for 24. The copy also lay outside the budget. It was taken out again.

## C++, at the second attempt
That fault lies in the loop that g++ makes for a long array, and it makes none within a union. So the header finds each type's mask once, through a union. Under clang it asks which bytes of a constant
have a value. Optionals and variants within a struct are found by building it with one member marked. Keys, combined records, results and shared variables are all zeroed by that one function.

My first probe missed optionals, whose own constructor took it for their value. Drawn structs with arrays, bases, bit-fields and optionals showed that. None lost a bit of its value, under g++ 12 or clang 19.
A model that tested it found that the probe ran the initializers of later members, such as `id = next_id++`: a sum was 12 for 6. It now gives every member.
Padded records that are combined cost a charged copy.

## What it cost
A copy, for such dtypes only.

## The tests
`test_gaps_between_fields_are_neither_hashed_nor_sent`, `records_that_differ_only_in_their_padding_are_combined` and `equal_values_are_equal_whatever_their_unused_bytes`.
