# Both halves of a list went on, each beside empty hosts

## Who found it

A model that tested [a shorter list](L13-either-half-of-a-list-could-go-on.md). It stayed open as a bug with no fix, until another model questioned the premise.

## How it showed

Of two hosts, the first went on beside an empty one and committed. Later the second was launched beside an empty one too. It resumed from its older commit, with a warning, and ended with 0.
A scheduler that swaps the hosts of a small job in turn can do that.

## The cause

With every listed host there, half of the folders were enough. Half meets the majority of every commit of the old folders, but two halves do not meet each other.

## The fix

More than half of the folders must have a vote. Exactly half go on only with `--take-over` or `--accept-loss`, and the refusal says so. The same holds for half of the folders as copies.
The earlier proof still stands: a half that was left behind equals one whose other half is lost. It shows that no rule can resume the one and stop the other. But nothing requires that either resumes unasked.

## Other options

| option | outcome |
| --- | --- |
| The half with machine 0 goes on. | Run: it protects 2, 4 and 6 hosts, but a reordered list makes either half machine 0, and a commit was undone again. |
| A bit in one ledger breaks the tie. | Not built. It changes the ledger, and the other half would still need the option. |
| A half goes on if its own agents have kept running. | Not built. A host that was replaced may only be paused or cut off, and later meet an empty host in the same way. |
| It goes on if all agents have stayed together, and one has only lost its folder. | Built and removed. It is sound, but an agent that loses its folder starts a new life, so the rule never applied. |
| A folder whose ledger is ruined vouches by its index. | Not built. The index would show whether that folder has gone on, so this could spare the option where only a ledger is damaged. |

## What it cost

A job of two hosts stops with 1 when one comes back wiped, or with its ledger beyond repair. So does one of two equal racks. In the simulation that is 49 of 600 random schedules, none of which lost a commit before.
Three hosts, or two and a spare, still survive the loss of any one unasked. An option that stays in a script brings the bug back.

Twenty tests of the simulation, and about fifteen of whole jobs, lost half of their folders and expected the job to go on. They now give the option. The simulation's user does so only once the job has asked for it,
and never for a folder that has only been away from a list of more than two.

## Tests

`the_second_half_does_not_go_on_beside_empty_hosts_in_any_order_or_as_copies` and `trusting_half_of_the_folders_is_caught` in `crates/protocol/src/simulation/votes.rs`, and
`half_of_the_hosts_go_on_beside_empty_ones_only_on_the_users_word` in `crates/cli/tests/end_to_end/faults/votes.rs`.

## A second model's check

It made 50 launches of a growing job on one to four hosts: racks swapped in turn, reordered, longer and shorter lists, spares, shared storage, copies, folders of `6feeafd2`, and a folder wiped in mid-run.
None lost a step, and only those with half of their folders gone were refused. In 60 jobs on two and four hosts, all hosts were killed one to three times as they made their first ledgers. None then asked for the option.

The tests had become looser in one way. On two machines, the simulation's user gave the option whenever asked, and the random schedules and the independent check gave it always. So nothing would have noticed if a mere crash had made such a job ask.
The simulation's user now gives it only after a disk has been harmed, and the others only where their faults can harm one. The simulation and the schedules still pass.
