# Saving what the solver holds

## The problem

The release took the solver's word. `append` promised that old bytes had not changed, and a cut checked 64 windows of 256
bytes. A solver that changed 3,000 of a million doubles got 12,000 after a crash and 24,000 without one, with status 0.
`keep` meant "as last saved", but most safe points save nothing, so a region came back empty or whole depending on the clock.
A misspelt name restored as an empty array, and `[1.5f64]` as `[0, 1.9375]` in `f32`.

The earlier guess, in [solver-slips.md](solver-slips.md), was that hashing a whole region at each cut would cost what
`append` exists to save. It had not been timed, and hashing costs a tenth of writing.

## Finding changes

| option | verdict |
| --- | --- |
| Hash it all, and refuse an `append` region that has changed | Whether the error comes depends on where cuts fall. Having paid for the hash, saving the change is no dearer. |
| Soft-dirty bits or `mprotect` | Not tried. They need page-aligned memory that the library owns, and regions are any slice. |
| One stream for each piece of a region | Needs no change to the agent, but a gigabyte becomes thousands of names in every message and list. Not built. |
| A checksum for each block, and several edits of one stream in a cut | Chosen. The index on disk keeps its format, since an old cut is the case of one edit. |

A block is 64 KiB with a 64-bit XXH3, which is 2 KiB for a rank of 16 MiB. The checksums are part of the image, so the first
cut after a restart writes little too. A commit of format 2 has none, and is written whole once.

A commit of 256 MiB, waited for, on one rank of a loaded AMD EPYC host:

| changed | ms |
| --- | --: |
| nothing | 28 to 29, or 9 GB/s |
| 1 block in 100 | 32 |
| every other block | 183 |
| all | 272 to 718 |

`append` and `rewrite` are now one call. The store still keeps grown data apart from rewritten data, but it tells them apart
by the shape of the edit. The choice between a journal and an image counts a hashed byte as a sixteenth of a written one, or
a large region that never changes would look free.

## `keep`

The first rule was "only a region that `commit` wrote". It leaves this: commit `x`, rewrite it at a safe point, commit with
`keep`. Without a cut between, the library never sees the rewrite and keeps the old `x` in silence. Holding the committed copy
beside later ones would be the same at every pace, but doubles the disk and still returns the value that the solver did not
mean. So the closure runs, without a cut, at the safe point after a commit, and from then on while it keeps something. A solver
that never keeps pays one call for each commit. A late restore follows the same rule, and fails without commits too.

One dependence is left, and it is between an error and a right answer: `keep` of a region that was never committed, at an
ordinary safe point, is seen only if a cut falls there. `test-resume` sees every one.

## Types

`Plain` has a blanket implementation, so a trait with a name for each type would break every user's struct. `TypeId` changes
between builds. The type's name without its modules does not, and arrays of arrays count as their element. Values are looser:
only their scalars are compared, since saving a borrowed twin of a struct is common. `restore_value` is how a solver asks for
an optional value, so a misspelt name there cannot fail at once. It fails at the first safe point, if a saved value is unread.

In C the type went into the existing `change` field. A new field would warn in every program that lists the old four.

## Waves

A tape will hide waves, so they got checks and no new types. A layer with a wave's notes refuses `begin` and `open_layer`.
A builder shares with the world whether it holds sends, so the refusal outlives a builder that is dropped, and a restart.
