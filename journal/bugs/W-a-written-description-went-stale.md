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

**What remains.** A list may lack a member which fits in padding that the compiler does not show. In C, a text that the user hands to `hf_describe_type` is still taken as it stands.

**Tests.** The two expected failures had shown that the edits passed. They are now `nor_does_a_type_that_is_described_from_outside`, and "no text" and "partly listed" in `a_type_whose_edits_could_not_be_seen_*`.

## The list of a union

All members of a union lie at offset 0, so no gap shows that one is missing. An edit within such a member then read the old bytes. That was first taken for unknowable.

But C++20's `std::is_layout_compatible` holds for two unions only if they have equally many members of each type. So `HF_MEMBERS_OF` declares a twin with just the listed types, and the first run refuses a union that differs from it.
A plain twin had another size than a packed union, so the twin is packed and takes the union's alignment. A bit-field or an anonymous struct cannot be matched, and must move into a named member.

The trait says no for every union without a standard layout, such as one with both public and private members. Refusing those would close their old folders, so they pass unchecked, as all do where the library lacks the trait. Only g++ 12 was tried.
The tests are "partly listed union", which the old header accepted, and `known_issue_nor_does_an_unlisted_member_*`.
