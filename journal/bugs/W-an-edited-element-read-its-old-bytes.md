# An edited element read its old bytes

**How it showed.** A struct's fields were swapped or given other types of the same size. With `--accept-changes`, the old bytes were read as the new fields, with status 0. That held for the elements of Rust's columns and arrays,
and for C's results, state and regions. C++ had it too, unlisted, where two members of one type changed places.

**Cause.** [Serialised values](W24-an-edited-struct-read-its-old-bytes.md) show their fields as they are read. Plain bytes do not, and a commit knew at most a name and a size.

**Fix.** Each such struct has a description, whose digest goes where that of a value's fields already lay. No format changed.

| language | description | what enforces it |
| --- | --- | --- |
| Rust | `element!` lists the fields, and the compiler gives their offsets and types | Saved arrays need `Element`. A list that lacks a field does not compile. |
| C | `HF_TYPE` defines the type and keeps its text | Bytes with no named type are refused in the first run. So is a definition with an inner type that is not described. |
| C++ | `HF_MEMBERS` declares the members and keeps their text | The first run refuses a struct without it, unless its members' types all differ. |

Python's columns have their dtype in their name, so they were never affected.

| option | why not |
| --- | --- |
| require `Deserialize` of Rust's elements, and trace one | serde has no arrays of over 32 elements or of a generic length. A blanket `impl` would bar one for arrays, so `[f64; 64]` could no longer be saved. |
| describe the engines' own structs too | Renaming a private field would then refuse stored folders. Their layouts have versions, so they take `versioned_elements!`. |
| refuse undescribed bytes only on a resume after an edit | By then the commit has no description to compare, and the user is stuck. |
| exempt C's results of up to 8 bytes | A `double` that becomes a `uint64_t` is the same bug. |
| a `type` field in `hf_region` | It breaks each initialiser under `-Wextra -Werror`, those of numbers too. |
| find C++ members' names through structured bindings | That does not compile for bit-fields, bases or local structs, and cannot be asked beforehand. |

**What it cost.** Every C solver with a result gains a line for each. A section with a result in C or C++ hashes a few words.

**What remains.** A commit of an earlier release has no description, so the first resume takes any. A text that is written by hand is not held against its struct.

**Tests.** `nor_do_the_elements_of_an_array`, `an_edited_struct_does_not_read_its_old_bytes` in C, the edits `swapped` and `bare` of `values_keep_their_types_and_come_back_as_no_other`, and those in `memory/element.rs` and `crates/c/src/types.rs`.

## A second model's check

It wrote 48 pairs of programs, 19 in C and 29 in C++, each with an edit that changes what the bytes mean and keeps their size. 18 edits passed with status 0, and 3 sound C structs were refused with no sensible advice.

| find | fix |
| --- | --- |
| A C region that was named after its restore, and before its first save, was never checked. | It is checked as it is named. Refusing the restore would have stopped a sound job, and only once it resumed. |
| In a C++ class with a constructor, no member's own type was looked at: a struct, an alias or a template's argument. That was 4 edits. | `HF_MEMBERS` also declares a plain struct of the same members, and that shows their types. |
| A Rust field went from `[[f64; 2]; 3]` to `[[f64; 3]; 2]`. | The lengths count. |
| A Rust field of `Wrapping` or `PhantomData` could not be listed, and a solver cannot implement the trait for those. | They are elements. |
| C's `__attribute__`, `_Alignas(sizeof(double))` and `ssize_t` were taken for types that lack a description. | Brackets are counted, and more numbers are known. |

Thirteen edits still passed. One gave a user's type a name that starts with `hf_`, which is the library's. Eleven are in C++, which shows neither bases, nor the choices of an enum, a union or a variant, nor any member past the 32nd or in a struct of over 64 KiB.
Lengths by constants, widths of bit-fields without `HF_MEMBERS`, and members outside it are among those. The last is C's lengths by an enum's constants. Refusing all such types would stop many sound programs, and leave them only a text that they write by hand.
They were left as four expected failures.

## Closing those

The rule is now that a description is whole, or the first run refuses the type. The remedy is a list whose meaning the compiler supplies, so it cannot go stale as a written text can.
Only the descriptions changed, which no release has stored. The names of types, which releases have stored, did not.

| edit | what sees it | what shows that nothing is missing |
| --- | --- | --- |
| an enum's constants | `HF_ENUM` gives names and values | a `switch` under `-Wswitch` as an error |
| lengths and widths by constants, in C++ | `HF_LENGTHS` gives their values | each that the text has must be listed |
| the same in C | the digest of the enum that defines the constant | any other name is refused |
| a member past the 32nd, in over 64 KiB, or in an anonymous union | `HF_TYPES` describes their types | each type in the text must be a number or be listed |
| a named union | the plain twin that `HF_MEMBERS` declares | one without the macro is refused |
| like bases, and like choices of a variant | their types' names | |
| a base of a class that is not plain, a member outside the macro, bare bit-fields | refused | the bits that are not padding must add up |

| option, none of them built | why not |
| --- | --- |
| read an enum's names from `__PRETTY_FUNCTION__` | It needs no list, but tries only a range of values, and cannot show that none lies outside. |
| find offsets and widths by setting each member to ones | Those are no valid `bool` or `optional`, and where padding is unknown, it could make equal programs differ. |
| raise the limit of 32 | It moves the hole, and each element of an array costs compile time. |
| a macro that lists bases | A first member does the same, with no more code. |

**What has no fix.** A field that keeps its name and type and changes its meaning gives the compiler the same type, and so does any edit beneath a text that the user has written. The manual states both as rules.

**What is only a rule, though a fix may exist.** A union's bits do not add up, so a member outside its `HF_MEMBERS` is not found. Nor is one in a struct's padding where the padding is unknown.
An enum within the macro of a class that is not plain counts by its text alone. A C type of the user's that starts with `hf_` is taken for the library's.
All but the last [have since been closed](W-edits-outside-a-description-went-unseen.md).

**What it cost.** A line for each such type. A constant that is added to an enum now counts as an edit.

**Tests.** The four expected failures are ordinary tests in `edited_types.rs`, with 9 edits that are refused on a resume and 8 types that are refused at once. They ran under g++ 12 only. The 48 pairs were not run again.
