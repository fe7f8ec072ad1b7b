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

**What remains.** A commit of an earlier release has no description, so the first resume takes any. A text that is written by hand is not held against its struct. C++'s unions and enums are known only by their size and name.

**Tests.** `nor_do_the_elements_of_an_array`, `an_edited_struct_does_not_read_its_old_bytes` in C, the edits `swapped` and `bare` of `values_keep_their_types_and_come_back_as_no_other`, and those in `memory/element.rs` and `crates/c/src/types.rs`.
