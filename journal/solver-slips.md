# Catching a solver's slips

The bundled workloads keep the library's rules, so the fault tests could not show what happens to a solver that breaks
one. Where a cut falls depends on the clock, so such a solver can pass all of its own tests and go wrong in its first
long run. Each slip below was run before it was fixed (`end_to_end/slips.rs`, `library/layers.rs`).

| slip | what happened | now |
| --- | --- | --- |
| A replay is dropped with its frame half sent. | The partner read the next frame, header included, as the rest of the values. | Links remember an unfinished round, and refuse the next call. |
| An error from a round is ignored. | The next safe point was passed, with part of the arrivals missing. | The same check. |
| `[1, 2, 3]` is saved with `append`, and then `[7, 8, 9, 10]`. | A restart restored `[1, 2, 3, 10]`, with exit status 0. | The cut is refused. |
| Two sweeps each begin with `restore_value("step")`. | The second got the first one's step: 3 rounds of 6, with exit status 0. | The late read is refused. |
| Some ranks pass more safe points than others. | Cuts from different rounds were reported as a commit, which no restart can use. | Rounds are compared, in the store and in the vote. |
| Only rank 0 calls `commit`. | It waited, and nobody was named. | `commit` begins with a barrier, whose waits can be named. |
| The radix is set only in a new job. | After a restart, rounds took other hops: 6 messages in place of 3. | The image holds the radix. |

## Checking an append-only region

Hashing all of the old part would be a proof, but makes each cut cost as much as the region is long, which is what
`append` exists to avoid. Writing the region again whenever samples differ would hide the slip in small tests, where
the samples cover everything, and leave it for large runs, where they do not. So a cut hashes 64 windows of 256 bytes,
and a difference is an error. These were weighed, not timed, and the choice was wrong: see
[saved-state.md](saved-state.md).

## Suspicions that came to nothing

- Shifts past the cap of 320 were right at P = 1, 7, 8, 12, 13 and 16, in both directions. That test is kept.
- A hold finds safe point 0 on ranks that are still reading their journal. The order is then for a safe point long past,
  so every rank obeys it at the first one that it counts, which is the same on all.
