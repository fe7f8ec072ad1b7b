# A written description went stale

**How it showed.** Under `--accept-changes`, two edits to a saved C++ struct read the old bytes as other members, with status 0. `double low; float high;` became `double high; float low;` in a struct without `HF_MEMBERS`.
Or two members changed places beneath a text that the user had written as `hf::members`.

**Cause.** In both, nothing that the compiler had made held the names. [An earlier entry](W-edits-outside-a-description-went-unseen.md) took the second for unfixable. But the written text did two jobs, and each can be done with no text that stands alone.

**Fix.** `hf::members` is gone. No release had it, and none has stored a description, so old folders open as before.

| need | now | why it cannot go stale |
| --- | --- | --- |
| a struct whose types all differ | `HF_MEMBERS`, like any other. A plain struct of one member needs none. | The text is the declaration. |
| a class of somebody else's, private members, a base with data, an old named union | `HF_MEMBERS_OF(Theirs, x, y)` | Each name becomes a pointer to a member, which gives its type and offset. An explicit instantiation may name private ones. A used byte outside all of them is refused. |
| a new name, or a new constant of an enum | `hf::edited<T> = {.was, .is}` | It replaces one piece of the real text, so any other edit still changes the digest. |

| option, none of them built | why not |
| --- | --- |
| Names from `__PRETTY_FUNCTION__` and structured bindings | That does not compile for bit-fields, bases or local structs, and cannot be asked beforehand. |
| Refuse to read a struct without names into a changed program | Every rebuild is one. The user would learn it with a commit in hand, and the only way on would be a second option that says what `--accept-changes` says. |
| Names from debugging information | Many builds have none. |

**What it cost.** One more line for a struct whose types differ, which the first run asks for. Its name in a commit stays the same. The tests' programs had eight such structs.

**What remains.** A list of a union is not known to be whole, nor one that lacks a member which fits in padding that the compiler does not show. In C, a text that the user hands to `hf_describe_type` is still taken as it stands.

**Tests.** The two expected failures had shown that the edits passed. They are now `nor_does_a_type_that_is_described_from_outside`, and "no text" and "partly listed" in `a_type_whose_edits_could_not_be_seen_*`.
