# Edits outside a description went unseen

**How it showed.** [The descriptions of saved types](W-an-edited-element-read-its-old-bytes.md) had left three edits in C++ that gave a wrong answer under `--accept-changes`. A model that had not written the macros
then tried other edits in each language, under g++ 12 and clang 14. Each of these passed before the fix.

| language | edit | now |
| --- | --- | --- |
| C++ | a union's member outside `HF_MEMBERS` | A named union is refused. An anonymous one within the macro has no outside. |
| C++ | such a member in a struct's padding, under clang or past 64 KiB | refused |
| C++ | the value of an enum within the macro, by an outside constant. It was so in long plain structs too. | refused, in favour of `HF_ENUM` |
| C++ | `using Grid = double[1][2]` becomes `[2][1]` | needs `HF_TYPES` |
| C++ | the same with `std::array` of numbers | seen |
| C++ | `struct Bounds range{};` in a long struct, which was taken for the head of a definition | needs `HF_TYPES` |
| C++ | an alignment moves a member within the same size | seen for a type. For a member it needs the macro, and `HF_LENGTHS`. |
| C++ | `optional<int64_t> count; double best;` becomes `int64_t count; optional<double> best;` | needs `HF_MEMBERS` |
| C | a constant in an alignment, or after an inner `]` of a length | seen, or refused |
| Rust | `heads: [f64; 1], tails: [f64; 2]` swap lengths in a serialised value | seen |
| Rust | an array's elements go from `[[f64; 2]; 3]` to `[[f64; 3]; 2]` | seen |
| Python | names change places in a named tuple, a frozen dataclass with slots, or an enum of `auto()` | seen |

## C++

**Cause.** A member outside the macro was found by adding up bits, which needs known padding and members that do not overlap. And aggregate initialisation, which shows a struct's types, shows a C array as its elements and an optional as its value.

**Fix.** Where the padding is unknown, a plain struct's members are counted with empty braces, and held against those of the macro's twin. A twin with one more bit shows that the count reaches the end.
Any other class must have no room: one more bit, before or after its members, must make it larger. A struct needs no text only if its used bits are those that its types would have with nothing packed or aligned. That replaced the sum that looked for bit-fields.

| option, none of them built | why not |
| --- | --- |
| a macro that defines the whole union | It keeps the union's saved name. But `HF_TYPES` and `HF_LENGTHS` would need a place in it, and any such place takes a member too. |
| refuse such types only under `--accept-changes` | Every rebuild needs that option, so the user would learn it with a commit in hand, and no way on. |
| only the rule of no room | Most structs with an optional would be refused under clang, and a struct that holds them has room too. |
| list an enum's outside constants in `HF_LENGTHS` | `HF_ENUM` exists, and the compiler checks its list. |
| count each array's elements, to find aliases | It gives only the product of the lengths. |

**A wrong guess.** `std::pair<const Bounds, const double>` seemed to hide `Bounds`, since the standard library's classes go by their names. It is not trivially copyable, so it cannot be saved.

**What it cost.** More types need a line, which the first run names. Under clang, a class with padding needs a `constexpr` constructor, or its data in a plain struct. That keeps its name and layout.
A struct around a union has another name than the union, so an old folder with a named union needs `hf::members`.
`nested.cpp`, with over 40 saved types, compiles in 14.8 s of CPU for 13.0 s, in one run each.

## Rust and Python

The digest of a serialised value left out the lengths of tuples and arrays, and `6feeafd2` has stored such digests. They are odd. A new one is even, keeps the upper 32 bits, and has the lengths in the others, so an old one is compared by half.

A pickle names a class and gives those three kinds by place or by value. Now the class itself is pickled with its names and places, once for each pickle, and is checked as it is read. Wrapping each instance would have cost a call for each.
A class may gain names. A class with pickling hooks of its own is its author's to keep readable.

## What remains

No compiler shows an edit beneath a text that the user has written. Nor does a plain struct without the macro show its members' names, so `double low; float high;` can become `double high; float low;`.
Only requiring the macro of every struct would close that. Each has an expected failure. Commits of earlier releases hold neither the lengths nor the places.

**Tests.** `edited_types.rs`, `nor_with_other_lengths` and `a_digest_without_lengths_still_holds` in `commit/fields.rs`, those of `memory/element.rs` and `crates/c/src/types.rs`, and `test_edited_classes.py`.
The suite compiles with `c++`. For clang, put a link of that name first on the path.
