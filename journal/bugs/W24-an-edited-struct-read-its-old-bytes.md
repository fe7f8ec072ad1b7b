# An edited struct read its old bytes

**Found by** a model that was fixing the types of C++ state, and looked for the same mistake in Rust.

**How it showed.** Two fields of a Rust struct change places, or a `u64` within it becomes an `i64`. With `--accept-changes`, the old bytes were read as the new type, with status 0.

**Cause.** A commit knew only the scalars in a type's name, and `postcard` names no field.

**Fix.** Each value is already read back before a cut. That reading now notes which fields, variants and kinds of number the type asks for, and the image holds their digest. A resume compares it. Results of steps get the same.
The digest follows from the type and the bytes alone, so an unchanged program is never refused. Nor is one that renames a type, or adds a variant at the end.

**What was weighed.** Tracing the writing would differ for a type that tidies its value as it is read. `serde-reflection` makes up values, which a type's own checks can refuse.

**What it cost.** A hash for each number in such a value, at a cut. A result is read twice. A renamed field needs `#[serde(rename)]`.

**What remains.** The elements of columns and arrays are plain bytes, as are C's structs, and nothing shows their fields. Values in earlier releases' commits have no digest.

**Tests.** `an_edited_struct_does_not_read_the_old_bytes_as_other_fields`, and those in `commit/fields.rs`, which also hold the reader against `postcard` on drawn bytes.
