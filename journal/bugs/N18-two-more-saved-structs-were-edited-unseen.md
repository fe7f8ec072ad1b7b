# Two more kinds of saved struct were edited unseen

**Found by** a model that wrote none of the code, reading the journal of 0.3.0.

**How it showed.** Under `--accept-changes`, old bytes were read as new fields if a solver's inner type had a name that starts with `hf_`. So they were for a named struct on the shelf of a C solver with its own safe points.

**The causes.** Any name with that prefix passed for the library's. A shelf's region never got the description that `hf_name_region` gave it.

**The fix.** Only the types that the header defines are the library's, so any other needs its description. A shelf is saved and restored with its description, like an array.

**What remains.** No compiler shows an edit beneath a text that the user has written, and the commits of the oldest releases hold no description. [The list of a union](W-a-written-description-went-stale.md#the-list-of-a-union) with private members is still unchecked.

**Tests.** `a_type_within_a_definition_must_be_known` and `nor_does_a_named_struct_on_a_shelf`.

**Cost.** The C library holds the header's text, which it reads only for a name with that prefix.
