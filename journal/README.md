# The journal

Each entry tells why a design was chosen: the problem, the options with their figures, and the wrong guesses. Its figures are of the code at that time,
and the code that it names may be gone. [The architecture](../docs/architecture.md) says how things work today.

Start with the twenty decisions below. The [other entries](#the-other-entries) follow by subject, and [the bugs](bugs/README.md) have their own index.
The designs that lost are in [`experiments/`](../experiments/README.md).

P is the number of processes, or *ranks*. `ising-91m` is the main job, with 91 million terms. Many times are from busy machines, and each entry says which.

## Twenty key decisions

### Moving data

1. [A rank owns an interval of hashes, and the hash can be linear](ownership.md). A pass over `ising-91m` was counted at 1,846 messages a rank with a linear hash, and 210,634 with a mixing one.
   *Later:* the propagator's stages (6) have no fixed owner hash.
2. [Open rounds cross a grid, and not NBX's direct links](nbx-or-grid.md). At P = 512, NBX took 1,022 sockets and 8.8 MiB of the kernel's memory a rank, and the grid at most 46 and 0.16.
   *Later:* past 64 ranks, routers (3) replaced the grid of ranks for rounds that do not combine.
3. [Only a machine's routers hold sockets to other machines](routers.md). On 32 machines, a round of 6 million values took 55 to 61 ms, and 128 over the grid of ranks.
   *Later:* [boxes and rails](boxes-and-rails.md) reworked them for fast networks.
4. [A sender waits until its receiver is ready, so a router holds no pass](a-router-that-holds-no-pass.md). The agent of `ising-91m` fell from 19.6 to 6.3 MiB, at P = 512 on 32 machines of one host.
5. [Sparse layers travel together in waves, and what was sent too early is repeated](waves.md). The whole of `uniform-90m` at P = 512 fell from 295 s to 26.

### The propagator

6. [Up to 64 gates make a stage, and share their exchange](stages.md). A gradient of `ising-91m` fell from 4,036 rounds to 124, and on 32 machines [from 36.9 s to 4.1](staged-or-fitted-build.md).
   *Later:* terms no longer go home between stages (7), and [the two passes share their rounds](meeting-in-the-middle.md).
7. [In a build, terms travel from stage to stage, and only zeros are filed](travelling-build.md). Builds became 1.2 to 2.8 times as fast, and a lattice's collectives fell from 629 to 246.
8. [The pruning moves each group to where its outputs go](placing-groups.md). Between 32 machines, an evaluation of `ising-91m` fell from 3,358 MB to 738. The build sends a seventh more.
9. [What is written once lies on a shelf, and goes to the disk when memory is short](shelf.md). The worst rank of `ising-10m` fell from 45 bytes a term to 30, where checkpoints in the replay left 38.
10. [A job is sized by building it on its ranks, within the budget](counting-on-the-ranks.md). This replaced [small pilot runs](pauli-size.md), whose guess could be 30 times too low.
    *Later:* [that first build is saved too](saving-every-phase.md).
11. [An error can be estimated from a sample of what was dropped](an-error-that-can-be-printed.md). On seven new families of circuits it covered the true error in all 250 runs that got one, with a median of 20 times that error.
    [The bound](errors-with-no-gradient.md) stays, though its median is 1,700 times. The estimate is off by default, since it costs 0.45 to 1.2 builds.

### Commits

12. [Agents flood whole states, with no fixed tree and no log](commit-protocol.md). This was decided on paper: any of 1,000 agents may fail, and none may talk to more than a few dozen. It then passed 40,000 simulated schedules.
13. [Each machine has one log-structured store for all of its ranks](commit-store.md). A file for each rank would have taken thousands of syncs a commit.
    *Later:* its way of pacing commits [was dropped](cost-of-commits.md).
14. [Each rank counts its own unsaved time, and waits for a late commit](bounding-the-loss.md). The most work at risk in `ising-91m` at P = 512 fell from 15.5 s to 9.8. The bound is waived where it would cost over a tenth of the run.
15. [A large build makes local saves with parity, in place of second copies](parity-for-saves.md). The fullest disk of `ising-91m` fell from 125 bytes a term to 70, and from 149 to 109 at the build's last commit.
    With [local saves alone](local-saves.md), a destroyed machine could cost 98% of the build.

### Hosts that fail

16. [The leader places ranks and copies, and puts a copy half the list away](placement.md). Destroying four neighbours of 16 hosts used to lose the commit, and now pauses the answers for about 6 s.
17. [One account adds up the time that each host costs the job](sick-hosts.md). A broken link used to stop the answers for 60 s, and now does for 6 to 7. This joined three rules, [that for slow hosts](slow-hosts.md) among them.
18. [Clients keep all the state, and call any host](clients-call-any-host.md). Losing the first host used to end a job that serves. In a trial, each fault now stopped the answers for 4.8 to 7.4 s. This replaced [a relay on the first host](relaying-points.md).

### A solver of your own

19. [Steps are functions, and state opens only within them](steps-are-functions.md). A resumed solver that read its state between two loops had got 14 for 8, with status 0. The rule adds about 0.1 µs to a step that writes.
20. [A tracer lists the files that a job opens](the-files-that-a-job-opens.md). Of 30 changes between two launches, 28 are refused or harmless, where 21 were.
    The tracer fills [the job's list of files](a-job-is-a-list.md), which had replaced [the launcher's guesses](program-and-input.md).

## The other entries

### Rounds and the network

- **Rounds:** [shift rounds and open rounds](two-kinds-of-round.md), [a bound on rounds that combine](crowded-rounds.md), [small exchanges within a machine](small-exchanges.md), [light layers against sparse MPI](light-layers.md), [reductions that leave at once](prompt-reductions.md)
- **Layers:** [their record](layer-record.md), [layers on the disk](layers-on-disk.md), [replays that are bound by memory](memory-bound-replay.md), [lookups that are always right](lookups-that-are-right.md)
- **The network:** [fewer wake-ups and packets](fewer-wakes-and-packets.md), [lost packets](slow-network.md), [checksums between machines](damaged-bytes.md), [choosing the interface and the cores](interfaces-and-cores.md)

### The propagator's engine

- **The build:** [its roofline](build-by-vectors.md), [one pool for its rows](one-pool-of-sheets.md), [shorter rows](shorter-rows.md), [sweeps with many angles](sweeps-of-many-angles.md), [deep, narrow circuits](deep-and-narrow.md), [fewer waits](fewer-waits.md), [resizing in mid-build](resizing-a-build.md)
- **Zeros:** [their table](table-of-zeros.md), [the width of fingerprints](wide-fingerprints.md), [notices that stay on their machine](homes.md)
- **The pruning:** [from the record to the plan](pruning.md), [its traffic](pruning-traffic.md), [fewer passes over a block](fewer-passes-over-a-block.md)
- **The replay:** [finding cosines](staged-replay.md), [inner loops](replay-kernels.md), [gradients with many angles](gradients-with-many-angles.md), [reading past the page cache](direct-reads.md), [many angles on 16 cores](many-angles-on-16-cores.md)
- **Large jobs:** [many parameters and points](many-parameters.md), [ten times the gates, steps or qubits](ten-times-the-size.md), [room for a trillion terms](room-for-a-trillion-terms.md)
- **Before stages, which replaced this engine:** [cosines by windows of gates](pauli-cosines.md), [a random owner hash](pauli-owner-hash.md), [tuning for other circuits](pauli-other-shapes.md)

### Circuits and answers

- **Input:** [job files](job-files.md), [checking the converters](checking-the-converters.md), [Clifford gates and fermions](absorbing-cliffords.md), [quarter turns](absorbing-quarter-turns.md), [preparing the state](preparing-the-state.md), [noise](noise.md)
- **Truncation:** [a limit on the terms](max-terms.md), [a ladder of cut-offs](a-ladder-of-cut-offs.md), [blocks that keep the number of particles](blocks.md), [the slopes of small angles](slopes-of-small-angles.md), [one set of rules for all releases](one-set-of-rules.md)
- **Errors:** [an error for each evaluation](every-answer-has-an-error.md), [how errors reach the user](errors-in-answers.md), [noticing a stale build](noticing-a-stale-build.md), [propagating afresh](propagating-afresh.md), [estimates from their own evidence](estimates-from-their-own-evidence.md), [slopes where terms cancel](slopes-where-terms-cancel.md)
- **Output:** [overlaps, OTOCs and weights](readouts.md), [every term's value](term-values.md), [the operator's files](operator-files.md), [the time left](pauli-time-left.md)
- **Optimising and growing:** [`minimize`](minimize.md), [an objective for any optimiser](an-objective.md), [where a step goes](where-a-step-goes.md), [keeping a job's steps](keeping-what-was-answered.md)

### Memory

- **A rank:** [what it holds](what-a-rank-holds.md), [its resident code](rank-code-floor.md), [what gathered on one rank](what-gathered-on-one-rank.md), [keeping freed pages](keeping-freed-pages.md)
- **An agent:** [as small as a rank](a-small-agent.md), [what an idle leader costs](merging-reports.md), [what it still holds](what-an-agent-still-holds.md), [and at its peak](an-agent-at-its-peak.md)
- **The peak:** [predicting it](predicting-memory.md), [measuring it](a-true-peak.md)

### Saving and recovery

- **Cuts:** [agreeing on where to cut](safe-points.md), [an image or a journal](image-or-journal.md) (since then, [the propagator saves only images](the-propagator-keeps-no-journal.md)), [commits that share the shelf's bytes](commits-share-the-shelf.md), [ranks that write those bytes themselves](ranks-write-deposits.md)
- **The pace:** [why no simpler rule would do](one-rule-for-commits.md), [cuts that outgrow their price](cuts-that-outgrow-their-price.md), [copies that travel ahead](saving-full-machines.md) (replaced by local saves, 15), [the disk after the build](the-disk-after-the-build.md)
- **Resuming:** [restoring only what the next step needs](lazy-restores.md), [catching up behind the job](catching-up-behind.md), [building again when both copies are lost](building-again.md), [judging a save](judging-a-save.md), [words that work once](words-that-work-once.md)
- **Folders:** [put back from a backup](folders-put-back.md), [locks on shared storage](folder-locks.md), [showing that a host sees the shared storage](showing-the-shared-storage.md)

### Hosts and launches

- **Blame:** [naming the culprit](naming-the-culprit.md), [deadlines beyond heartbeats](deadlines.md), [timing a link](timing-a-link.md)
- **Take-overs:** [seconds for a lost machine](seconds-for-a-lost-machine.md), [the price of a move](price-of-a-move.md), [two faults at once](two-faults-at-once.md), [what only one host holds](what-one-host-holds.md) (its wait for the first host was replaced by 18), [hosts that join](hosts-that-join.md), [a desk that grants room to its clients](the-desk-grants-room.md)
- **Launching:** [thousands of ranks on one machine](starting-ranks.md), [launches that failed for the wrong reason](launch-mistakes.md), [old kernels and signals](old-kernels-and-signals.md), [status and metrics](watching-a-job.md), [an install with no compiler](an-install-with-no-compiler.md)

### The library's interfaces

- **State:** [catching a solver's slips](solver-slips.md), [finding what has changed](saved-state.md), [declared state](steps.md) (its steps were replaced by 19), [a solver's own files](a-solvers-files.md), [a shelf for solvers](a-shelf-for-solvers.md), [the kernel's answers as a solver's inputs](the-kernels-answers.md)
- **Engines for solvers:** [tapes](tapes.md), [one engine for pairs](one-engine-for-pairs.md), [the propagator in C, C++ and Python](propagator-in-other-languages.md)
- **Languages:** [the C interface](c-interface.md), [steps in C and C++](steps-in-c-and-cpp.md), [the Python package](python.md), [steps in Python](python-steps.md)
- **MPI:** [joining from inside its job](joining-inside-mpi.md), [pages that it has pinned](pages-and-mpi.md)
- **The source:** [crates and layers](crates.md), [why deleting the guesses did not shorten it](lines-after-the-guesses.md)

### Tests and checks

- **Tests:** [faults on real processes](fault-tests.md), [the time that they take](test-time.md), [tests made strict again](tests-made-strict-again.md), [a fault of the compiler](a-flag-that-was-2.md)
- **Checks of whole jobs:** [the independent check](independent-check.md), [served jobs under faults](a-record-under-faults.md), [storms and power cuts](storms.md), [local saves](checking-local-saves.md), [the pace and the disk](faults-in-the-pace-and-the-disk.md), [storms on joins and solvers](storms-on-joins-and-solvers.md), [storms in pairs](storms-in-pairs.md), [old bugs, run again](old-bugs-run-again.md)
- **The code:** [one meaning for a word, and one copy of a rule](one-meaning-a-word.md)
- **Checks of the manual:** [a port from it alone](independent-port.md), [running a job from it alone](operating-from-the-manual.md), [promises that became weaker](weaker-promises.md)

### Measurements

- [What the fixes to 0.3.0 cost the main job](what-the-fixes-cost.md)
The manual has today's figures, for [one machine](../docs/speed.md), [separate machines](../docs/scale.md) and [faults](../docs/recovery-figures.md). Each line here runs from old to new.

- **One machine:** [the baseline](baseline.md), [with stages and routers](one-machine-figures.md), [optimising, noise and errors](figures-of-circuits.md), [where a build's time goes](where-a-build-goes.md), [against the peers, with shelves](one-machine-against-peers.md), [0.3.0 on a quiet host](a-quiet-host.md)
- **A cluster on one host:** [the method](cluster-on-one-host.md), [the scale of 0.1.0](scale-in-namespaces.md)
- **Separate machines:** [against 0.1.0](separate-machines.md) ([its records](separate-machines.jsonl)), [where a round's time goes](cost-of-a-round.md), [shelves, zones and rails](shelves-zones-and-rails-on-32-machines.md), [saves and sick hosts](saves-and-sick-hosts-on-separate-machines.md),
  [ten billion terms](ten-billion-terms.md) ([with parity](ten-billion-terms-with-parity.md)), [where a job's time goes](where-the-time-goes.md), [the new exchange](the-new-exchange-on-separate-machines.md), [a day's work](a-day-on-separate-machines.md)
- **What safety costs a job without faults:** [the bug fixes](cost-of-the-fixes.md), [steps, errors and checksums](cost-of-steps-errors-and-checksums.md), [growth and guards](cost-of-growth-and-guards.md)
- **Moved out of the manual:** [every run of recovery](recovery-runs.md), [what each fault cost](what-each-fault-cost.md), [figures of earlier releases](figures-of-earlier-releases.md)
