# Bugs

One file for each bug: who found it, how it showed, its cause, the fix and what that cost, and its test. A name starts with
its kind, and then with the number of its group if it was on the first list of bugs. Some files are about bugs that are still open;
the [known bugs](../../tests/known_bugs/README.md) list all of those. Others stayed open until a new design ended them, and link to it. They keep their old text,
so the code and tests that they name may be gone.

## Lost data

- [A damaged only copy was offered for a resume](a-damaged-only-copy-was-offered-for-a-resume.md)
- [A woken launcher handed its old verdict to a new launch](L1-an-old-verdict-ends-a-new-launch.md)
- [Another run's folder replaced the job](L1-nothing-names-a-run.md)
- [A replaced, added or inherited folder kept its vote](L2-a-vote-belongs-to-a-number.md)
- [A data file's name was used twice](L3-a-data-files-name-was-used-twice.md)
- [Deleted data files were not missed](L3-deleted-data-files-were-not-missed.md)
- [A resumed resize deleted a file of the old commit](L-a-resumed-resize-deleted-the-old-commit.md)
- [Inherited files were not synced](L3-inherited-files-were-not-synced.md)
- [A launch that had lost its folder wrote on](L4-a-launch-that-had-lost-its-folder-wrote-on.md)
- [Leases let a second launch in, or ended the only one](L4-leases-let-a-second-launch-in.md)
- [A bad sector in one slot lost the ledger](L5-a-bad-sector-in-one-slot-lost-the-ledger.md)
- [A slot of the ledger that could not be read undid a reported commit](L5-an-unread-slot-undid-a-reported-commit.md)
- [A failed read passed for a lost commit](L5-a-failed-read-passed-for-a-lost-commit.md)
- [A resize's saved work was dropped if it could not be read](L5-unreadable-work-of-a-resize-was-dropped.md)
- [A host that missed a resize's save stood in for it](L5-a-host-that-missed-a-save-stood-in-for-it.md)
- [A reordered host passed over its folder](L5-a-reordered-host-passed-over-its-folder.md)
- [`--accept-loss` went back too far](L5-accept-loss-went-back-too-far.md)
- [An inherited folder without a ledger was passed over](L5-an-inherited-folder-without-a-ledger-was-passed-over.md)
- [Restored folders were called lost when new hosts came first in the list](L5-copies-are-called-lost-in-a-longer-list.md)
- [A disk that had gone back undid a reported commit](L6-a-disk-that-goes-back-votes.md)
- [A resize that was refused had already replaced the old commit](L7-a-refused-resize-replaced-the-old-commit.md)
- [A resize dropped the evaluations that a journal covered](L7-a-resize-dropped-evaluations-in-a-journal.md)
- [Finished points were lost when a later one ran out of memory](L7-finished-points-were-lost-on-status-3.md)
- [Output that could not be written was dropped](L8-failed-writes-of-output-are-dropped.md)
- [A slow reader lost the lines of committed steps, at a stop or a restart](L8-lines-of-committed-steps-are-lost.md)
- [Points that `mpirun` gave to another host were taken for none](L8-points-under-mpirun-are-dropped.md)
- [The default folder was removed before the result was printed](L8-the-default-folder-goes-before-the-result.md)
- [`--trace` replaced any file that it named](L9-a-trace-replaces-any-file.md)
- [A user's file called `count` was replaced](L9-a-users-file-called-count-was-replaced.md)
- [A machine that was taken over still changed the operator's folder](L9-a-woken-machine-changed-the-operator.md)
- [A woken rank can write a solver's own file](L9-a-woken-rank-can-write-a-solvers-own-file.md): ended by [`write`](../a-solvers-files.md)
- [A user's files in a machine's folder were removed](L9-users-files-in-a-machines-folder-were-removed.md)
- [A signal to a pipeline deleted the default folder](L10-a-signal-to-a-pipeline-deletes-the-default-folder.md)
- [A stop that was stuck on its reader never named the default folder](L10-a-stuck-stop-never-names-the-folder.md)
- [Default folders under `mpirun` could not be resumed](L10-default-folders-under-mpirun-cannot-be-resumed.md)
- [The default folder was held in memory without a word](L10-the-default-folder-is-held-in-memory.md)
- [Lines of committed steps died in a rank's own buffer](L-lines-die-in-a-ranks-own-buffer.md)
- [A host took a leftover folder by its number, and ignored its newer one](L-a-leftover-folder-was-taken-by-its-number.md)
- [A copy that had run on replaced its original](L-a-copy-that-ran-on-replaced-its-original.md)
- [Folders of earlier releases have no run's name](L-folders-of-earlier-releases-have-no-name.md)
- [Whole folders passed for lost after a renaming](L-whole-folders-passed-for-lost-after-a-renaming.md)
- [Three gaps in the votes](L-three-gaps-in-the-votes.md)
- [Folders that were put back in place kept their votes](L-folders-put-back-in-place-kept-their-votes.md)
- [`--accept-loss` let another branch replace the job](L-accept-loss-let-another-branch-pass.md)
- [A tried backup was met with the wrong advice](L-a-tried-backup-was-met-with-the-wrong-advice.md)
- [A rank took the error of a write that a file server had refused](L11-a-rank-took-the-error-of-a-refused-write.md)
- [A repeated `mkdir` left a `write` undone](L11-a-repeated-mkdir-left-a-write-undone.md)
- [A `write` that filled the disk left it full](L11-a-write-that-filled-the-disk-left-it-full.md)
- [Files beside a draft were synced only from another host](L11-files-beside-a-draft-were-synced-from-another-host.md)
- [The log took the error that had lost the result](L11-the-log-took-the-error-of-the-result.md)
- [Without commits, a woken host put an old file back](L11-without-commits-a-woken-host-put-an-old-file-back.md)
- [A cut was not held to the checks of its resume](L12-a-cut-was-not-held-to-the-checks-of-its-resume.md)
- [A resume judged parts that the commit did not hold](L12-a-resume-judged-parts-that-the-commit-did-not-hold.md)
- [A solver's own safe points beside a propagator barred a resume](L12-own-safe-points-beside-a-propagator-barred-a-resume.md)
- [Either half of a list of hosts could go on](L13-either-half-of-a-list-could-go-on.md)
- [Both halves of a list went on, each beside empty hosts](L13-both-halves-of-a-list-went-on.md)
- [The advice to `--resize` erased a solver's work](L13-the-advice-to-resize-erased-a-solvers-work.md)
- [A host with two names kept both copies](L14-a-host-with-two-names-kept-both-copies.md)
- [A take-over under Slurm left both copies in one rack](L14-a-take-over-under-slurm-left-both-copies-in-one-rack.md)
- [Spares put both copies on neighbours](L14-spares-put-both-copies-on-neighbours.md)
- [A commit was given up for a build that could not fit](L15-a-commit-was-given-up-for-a-build-that-could-not-fit.md)
- [A job built again without its reader](L15-a-job-built-again-without-its-reader.md)
- [A launch that served gave up finished points](L15-a-launch-that-served-gave-up-finished-points.md)
- [An outage counted as time waited](L15-an-outage-counted-as-time-waited.md)
- [A folder that was building again passed for an empty one](L16-a-folder-that-built-again-passed-for-empty.md)
- [An unreadable recap was given up](L16-an-unreadable-recap-was-given-up.md)
- [The recap was incomplete](L16-the-recap-was-incomplete.md)
- [A second `publish` dropped the first](L17-a-second-publish-dropped-the-first.md)
- [A table left out answers whose folder was then removed](L17-a-table-left-out-answers-whose-folder-was-then-removed.md)
- [Hosts removed their parts before the result was printed](L17-hosts-removed-their-parts-before-the-result-was-printed.md)
- [`--json` dropped a result that was no text](L17-json-dropped-a-result-that-was-no-text.md)
- [Without `--dir`, the same command started anew after status 75](L17-the-same-command-started-anew-after-a-75.md)
- [Without `--dir`, a stopped job that had grown started anew](L17-a-stopped-job-that-had-grown-started-anew.md)
- [A second task under `srun` lost its points](L-a-second-task-lost-its-points.md)
- [Refusals left their default folders](L17-refusals-left-their-default-folders.md)
- [A deleted file cost a running host its vote](L18-a-deleted-file-cost-a-running-host-its-vote.md)
- [A job reported commits, and succeeded, on a damaged only copy](L18-a-job-succeeded-on-a-damaged-commit.md)
- [A resized job ended on a damaged commit](L18-a-resized-job-ended-on-a-damaged-commit.md)
- [A waiting job did not save again what its only copy had lost](L18-a-waiting-job-did-not-save-again-what-it-had-lost.md)
- [Routine looks hid a disk that hung](H-routine-looks-hid-a-disk-that-hung.md)
- [A write hid that a file was cut short](L18-a-write-hid-that-a-file-was-cut-short.md)
- [Commits rested on a file that had been cut short](L18-commits-rested-on-a-file-that-was-cut-short.md)
- [Deleted files were not always put back](L18-deleted-files-were-not-always-put-back.md)
- [Ranks were ended though they held what the only copy had lost](L18-ranks-were-ended-though-they-held-what-the-only-copy-had-lost.md)
- [Files were deleted or replaced because they were not seen](L19-files-went-because-they-were-not-seen.md)
- [A stale launcher could give the recap](L-a-stale-launcher-could-give-the-recap.md)
- [A build that a resize runs again is never saved](L20-a-build-that-a-resize-runs-again-is-never-saved.md)
- [A new leader dropped the local save of unequal hosts](L20-a-new-leader-dropped-the-local-save-of-unequal-hosts.md)
- [A step that stopped its loop had no safe point](L20-a-step-that-stopped-its-loop-had-no-safe-point.md)
- [A stop between two orders of a line committed nothing](L20-a-stop-between-two-orders-committed-nothing.md)
- [A stop during a restart left a local save uncopied](L20-a-stop-during-a-restart-left-a-local-save-uncopied.md)
- [A stop went by the wrong signs of life](L20-a-stop-went-by-the-wrong-signs-of-life.md)
- [A ladder was refused after its last rung](L-a-ladder-was-refused-after-its-last-rung.md)
- [A served job repeated finished work at each launch](L-a-served-job-repeated-finished-work.md)
- [A clone that had run for long replaced the job](N7-a-clone-that-had-run-long-replaced-the-job.md)
- [A first host that returned erased its stand-in's steps](L-a-first-host-that-returned-erased-its-stand-ins-steps.md)
- [A served job that was stopped repeated its point](L20-a-stopped-served-job-repeated-its-point.md)
- [A host without its mount took the only copy](L-a-host-without-its-mount-took-the-only-copy.md)
- [A second resize dropped a half-done build](L-a-second-resize-dropped-a-half-done-build.md)
- [A job resumed on copies that nobody had read](L21-a-job-resumed-on-copies-that-nobody-had-read.md)
- [A build was dropped while every disk was whole](L22-a-build-was-dropped-while-every-disk-was-whole.md)
- [Parity did not outlast the loss that it promised](L23-parity-did-not-outlast-the-loss-that-it-promised.md)
- [A client took another run for its own](L24-a-client-took-another-run-for-its-own.md)
- [The first host of a job that began alone founded a second run](L24-a-lone-first-host-founded-a-second-run.md)
- [A `--take-over` that stayed in a script undid confirmed steps](L24-a-take-over-that-stayed-undid-confirmed-steps.md)
- [Building again forgot a client's build](L25-building-again-forgot-a-clients-build.md)
- [Hosts that a shorter list left out passed for lost](L25-unlisted-hosts-passed-for-lost.md)
- [A resize dropped a full shelf](L26-a-resize-dropped-a-full-shelf.md)
- [A resize dropped a pairing that was started and had no layer](L26-a-resize-dropped-a-started-pairing.md)
- [A restored array could not grow](L26-a-restored-array-could-not-grow.md)
- [A short file ended a job that could have built again](L26-a-short-file-ended-a-job-that-could-build-again.md)
- [Slow copies brought no local save](L26-slow-copies-brought-no-local-save.md)
- [A killed host lost the lines of committed steps](L27-a-killed-host-lost-lines-of-committed-steps.md)
- [A lost host took a written file with it, and the job ended with 0](L27-a-lost-host-took-a-written-file.md)
- [A second host's late points were dropped with status 0](L27-a-second-hosts-late-points-were-dropped.md)
- [No task of `mpirun` printed the result once its first host was replaced](L27-no-task-of-mpirun-printed-the-result.md)
- [An overlay on a hidden tmpfs passed for a disk](N17-an-overlay-on-a-hidden-tmpfs-passed-for-a-disk.md)
- [Hosts could differ in their settings of errors](hosts-differed-in-their-settings-of-errors.md)

## Wrong answers

- [`minimize` converged on a nearly flat saddle](W1-a-flat-saddle-passes-for-a-minimum.md)
- [Confirming a minimum costs memory, and some verdicts](W1-confirming-a-minimum-costs-memory-and-verdicts.md)
- [`minimize` converged at saddles and on slopes](W1-minimize-converged-at-saddles-and-on-slopes.md)
- [A call that failed halfway is committed as done](W2-a-failed-call-is-committed.md)
- [An exception in a Python step is committed as a finished loop](W2-an-exception-passes-for-a-break.md): ended by [Python's new steps](../python-steps.md)
- [Dropping a loop that had raised passed for a `break`](W2-dropping-a-loop-that-had-raised-passed-for-a-break.md)
- [Dropping an iterator that `next` had asked passed for a `break`](W2-a-drop-after-next-passed-for-a-break.md)
- [A step under `map` that raises `StopIteration` is committed as the loop's end](W2-stop-iteration-under-map-ends-the-loop.md): ended by [Python's new steps](../python-steps.md)
- [A generator that caught its closing passed for a `break`](W2-a-closed-generator-passed-for-a-break.md): ended by [Python's new steps](../python-steps.md)
- [A step was committed half done after a setter had raised](W2-a-setter-raised-after-next.md): ended by [Python's new steps](../python-steps.md)
- [A second loop ran no step](W2-a-second-loop-ran-no-step.md)
- [A section is refused after a comprehension whose loop `zip` has cut short](W2-a-comprehension-over-zip-is-refused.md): ended by [Python's new steps](../python-steps.md)
- [A section was refused after a block that ends with the `next` of `iter(steps)`](W2-the-next-of-a-loops-iterator-was-refused.md): ended by [Python's new steps](../python-steps.md)
- [A variable that had been freed showed its first value](W3-a-freed-variable-showed-its-first-value.md): ended by [the rules for steps](../steps-are-functions.md)
- [A freed array of 16 KiB showed its first value](W3-a-header-pushed-a-freed-array-over-the-limit.md): ended by [the rules for steps](../steps-are-functions.md)
- [A repeated draw from a stale generator passed for a copy](W3-a-repeated-draw-passed-for-a-copy.md): ended by [Python's new steps](../python-steps.md)
- [A `break` from a named loop lost a freed variable](W3-a-named-loop-copied-variables-too-late.md)
- [A freed variable with many named rows lost a change](W3-a-full-copy-dropped-the-watch-on-its-root.md): ended by [Python's new steps](../python-steps.md)
- [A result that is copied back before a section is refused after a resume](W3-a-copy-back-before-a-section-is-refused.md): ended by [Python's new steps](../python-steps.md)
- [A resumed array did not own its elements](W3-a-resumed-array-does-not-own-its-elements.md): partly ended by [Python's new steps](../python-steps.md)
- [A build reached a Python variable unseen](W4-a-build-reached-a-variable-indirectly.md): ended by [Python's new steps](../python-steps.md)
- [A value that is read between steps differs after a resume](W3-a-look-between-steps-sees-the-commit.md): ended by [the rules for steps](../steps-are-functions.md)
- [A skipped step neither returns nor moves another iterator](W3-a-skipped-step-moves-nothing-else.md): ended by [Python's new steps](../python-steps.md)
- [A growing propagation has other bits after a resume](W3-a-recalled-evaluation-keeps-the-terms.md)
- [Code between steps drops the commit's layers, and replaces its radix](W3-code-between-steps-acts-on-the-commit.md)
- [Resuming gives a Python variable a new object, and the program keeps the old one](W3-resuming-swaps-a-variables-object.md): ended by [Python's new steps](../python-steps.md)
- [After a resize, a build ran again on other inputs](W4-a-build-ran-again-on-other-inputs.md): ended by [the rules for steps](../steps-are-functions.md)
- [A resize from one process gives its partial sum to every new rank](W4-a-partial-sum-is-copied.md): ended by [the rules for steps](../steps-are-functions.md)
- [After a resize, a column's values belong to other keys](W4-a-radix-shuffles-the-columns.md)
- [A resize brings dropped layers back, and gives layers other handles](W4-a-resize-makes-other-layers.md)
- [`continue_from(0)` skipped the manual's loop](W5-continue-from-0-skipped-the-manuals-loop.md)
- [The meaning of a `grow` line was guessed](W5-the-meaning-of-a-grow-line-was-guessed.md)
- [A file that was run again took a refused step for an overflow](W-a-rerun-file-took-a-refused-step-for-an-overflow.md)
- [Whether `gates` begin with a preparation was guessed](W6-a-preparation-among-the-gates-was-guessed.md)
- [A `DOCIHamiltonian` lost most of its terms](W7-a-doci-hamiltonian-lost-most-of-its-terms.md)
- [A gate that a nested include defines was replaced](W7-a-gate-in-a-nested-include-was-replaced.md)
- [A gate kept the formula and the angles of its first conversion](W7-a-gate-kept-its-first-definition.md)
- [Under a transpiled layout, the converter read other qubits than were meant](W7-qubits-under-a-transpiled-layout.md)
- [After Ctrl-C, the Python driver lost track of its job](W8-after-ctrl-c-the-driver-lost-track-of-its-job.md)
- [The record of an input stayed with its host](W-the-record-of-an-input-stayed-with-its-host.md): ended by [the list of files](../a-job-is-a-list.md)
- [Hosts were not compared on a package](W-hosts-were-not-compared-on-a-package.md)
- [Large libraries differed from themselves](H-large-libraries-differed-from-themselves.md)
- [An accepted change missed a host that was away](W-an-accepted-change-missed-an-absent-host.md)
- [Some of a rank's libraries were not checked](W-some-libraries-were-not-checked.md)
- [Hosts with different inputs ran as one job](W9-hosts-with-different-inputs-ran-as-one-job.md)
- [A quick host's list passed for the commit's](W-a-quick-hosts-list-passed-for-the-commits.md)
- [The files of a command were guessed](W9-the-files-of-a-command-were-guessed.md): ended by [the list of files](../a-job-is-a-list.md)
- [An edited module passed for generated](W-an-edited-module-passed-for-generated.md): ended by [the list of files](../a-job-is-a-list.md)
- [A module that was loaded by a relative path was not checked](W-a-relative-loader-missed-an-edit.md): ended by [the list of files](../a-job-is-a-list.md)
- [Writing the same bytes made a user's module the job's](W-the-same-bytes-made-a-module-the-jobs.md)
- [A host's old record of a file outweighed the commit's](W-an-old-record-outweighed-the-commit.md): ended by [the list of files](../a-job-is-a-list.md)
- [An old checkout in a cut replaced a newer record](W-an-old-checkout-replaced-a-newer-record.md): ended by [the list of files](../a-job-is-a-list.md)
- [A module whose path had `..` after a link was not checked](W-a-module-behind-a-link-is-not-checked.md): ended by [the list of files](../a-job-is-a-list.md)
- [Of two files with one relative name, the second was not checked](W-one-relative-name-in-two-folders.md): ended by [the list of files](../a-job-is-a-list.md)
- [A module that only a later rank of a machine imports is not checked](W-a-later-ranks-module-was-not-checked.md): ended by [the list of files](../a-job-is-a-list.md)
- [A file that was run took a module's name](W-a-run-file-took-a-modules-name.md): ended by [the list of files](../a-job-is-a-list.md)
- [The start-up hook cut a program's open files short](W-the-hook-cut-output-short.md)
- [One failed `stat` left an input or a program unchecked for good](W-a-failed-stat-unchecked-a-file.md)
- [A library below a folder that the user cannot search was not checked](W-a-library-below-a-private-folder-was-unchecked.md): ended by [the list of files](../a-job-is-a-list.md)
- [A module whose import a signal handler has interrupted is not checked](W-an-interrupted-import-is-not-checked.md): ended by [the list of files](../a-job-is-a-list.md)
- [A module that is replaced by its like before the join is not noticed](W-a-module-replaced-by-its-like.md): ended by [the list of files](../a-job-is-a-list.md)
- [What a refused module had computed was committed](W-a-refused-module-was-committed.md)
- [A moved rank read its heir's other copy of an input](W-an-heir-read-its-own-copy-later.md): ended by [the list of files](../a-job-is-a-list.md)
- [Inputs that a resize or an upgrade brought were never checked](W-new-inputs-passed-for-outputs.md): ended by [the list of files](../a-job-is-a-list.md)
- [A second thread that reads an array finds it empty](W10-a-second-thread-gets-an-empty-array.md)
- [Equal rows of a structured dtype go to different owners](W10-gaps-between-fields-are-hashed.md)
- [Ranks that differ in a type or an operation get a wrong number](W10-ranks-mix-types-and-operations.md)
- [Rounding decided ties with the cut-off](W11-rounding-decided-ties.md)
- [A heavy term that a quarter turn had emptied lost its pairs](W12-an-emptied-heavy-term-lost-its-pairs.md)
- [An upgraded folder mixed two rules of truncation](W12-an-upgrade-mixed-two-rules.md)
- [Tiny worths lost the gradient, and huge coefficients lost pairs](W12-numbers-at-the-ends-of-the-range.md)
- [Quarter turns were not always exact](W12-quarter-turns-were-not-always-exact.md)
- [The slope floor ignored a gate's scale](W12-the-floor-ignored-the-scale.md)
- [The default slope floor went by terms as they were written](W12-the-floor-went-by-terms-as-written.md)
- [A rerun vouched for a damaged operator](W13-a-rerun-vouched-for-a-damaged-operator.md)
- [`operator_parts` took damaged files](W13-operator-parts-took-damaged-files.md)
- [Rounding passed for truncation in `dropped`](W14-rounding-passed-for-truncation.md)
- [Sums and powers missed the tolerance](W14-sums-and-powers-missed-the-tolerance.md)
- [Every job had the same keys that collide](W15-one-map-of-fingerprints.md)
- [What a build does not see: slopes at cosines of 0, and far points](W16-what-a-build-does-not-see.md)
- [A dropped reset let earlier gates through](W-a-dropped-reset-let-earlier-gates-through.md)
- [Qiskit's circuit for a state, or for a controlled matrix, was taken unchecked](W-qiskits-circuit-for-a-state-was-taken-unchecked.md)
- [A rank moved to another host's shard](W-a-rank-moved-to-another-hosts-shard.md)
- [A kept answer named an operator that was not written](W-a-kept-answer-named-an-unwritten-operator.md)
- [A file that was run again went on from a later line's step](W-a-rerun-file-went-on-from-a-later-lines-step.md)
- [A kept `build` line put later points on another build](W-a-kept-build-line-put-points-on-another-build.md)
- [A refused step could stay in the folder](W-a-refused-step-could-stay-in-the-folder.md)
- [A skipped operator was never replaced](W-a-skipped-operator-was-never-replaced.md)
- [A result from the top of a program replaced the committed one](W-an-early-result-replaced-the-committed-one.md)
- [A branch that was moved replaced its original](W-a-moved-branch-replaced-its-original.md)
- [An old pickle barred a resize](H-an-old-pickle-barred-a-resize.md)
- [A port with a missing mark ran a step twice](N9-a-port-with-a-missing-mark-ran-a-step-twice.md)
- [A controlled rotation about the identity lost its phase](W17-a-controlled-rotation-lost-its-phase.md)
- [OpenQASM was read as another circuit](W17-openqasm-was-read-as-another-circuit.md)
- [Newer fields passed the converter's guard](W18-newer-fields-passed-the-converters-guard.md)
- [A noise model missed parts of a circuit](W18-noise-missed-parts-of-a-circuit.md)
- [A C tape replayed a column of another width](W19-a-c-tape-replayed-a-column-of-another-width.md)
- [A call read memory that had moved](W19-a-call-read-memory-that-had-moved.md)
- [C++ mistook the types of values](W19-cpp-mistook-the-types-of-values.md)
- [Python cast values in silence](W19-python-cast-values-in-silence.md)
- [Swapped columns gave wrong answers](W19-swapped-columns-gave-wrong-answers.md)
- [A resume could start with other code, if no listed file had changed](W20-a-resume-could-start-with-other-code.md)
- [An heir brought in its own module, and a solver's own choice was refused](W20-an-heir-brought-its-own-module.md)
- [Code that an accepted change gave to a finished step was never checked](W20-code-that-an-accepted-change-added-was-never-checked.md)
- [Code that Python ran and did not keep was not listed](W20-code-that-python-ran-and-did-not-keep-was-not-listed.md)
- [Inputs that `30f970d` had checked went unchecked](W20-inputs-that-30f970d-checked-went-unchecked.md)
- [A restore kept a change that was accepted later](W21-a-restore-kept-a-change-that-was-accepted-later.md)
- [Hosts with no ranks were not held against the list](W21-hosts-with-no-ranks-were-not-held-against-the-list.md)
- [The list lost names](W21-the-list-lost-names.md)
- [A late clock hid an edit between an import and the join](W22-a-late-clock-hid-an-edit-to-code.md)
- [A file that passed through an input folder left no trace](W22-a-passing-file-in-an-input-folder-left-no-trace.md)
- [A rewritten file of points was answered as a mix](W22-a-rewritten-file-of-points-was-answered-as-a-mix.md)
- [An edit to code reached a running job](W22-an-edit-to-code-reached-a-running-job.md)
- [A wrapper's decks were checked only for rank 0, and its log was refused](W22-a-wrappers-decks-were-checked-only-for-rank-0.md)
- [A job could not run what it had written](W22-a-job-could-not-run-what-it-had-written.md)
- [Three changes passed for the job's own work](W22-three-changes-passed-for-the-jobs-own.md)
- [Changes that look like a sound job](W22-changes-that-look-like-a-sound-job.md): open
- [A script was edited before an upgrade](W20-a-script-was-edited-before-an-upgrade.md)
- [A child's code and closed libraries were not checked](W22-a-childs-code-and-closed-libraries-were-not-checked.md)
- [A starter's standard input did not reach rank 0](W23-a-starters-standard-input-did-not-reach-rank-0.md)
- [A stop committed half of a piped deck](W23-a-stop-committed-half-of-a-piped-deck.md)
- [Damage to a piped deck's copy changed the answer](W23-damage-to-a-piped-decks-copy-changed-the-answer.md)
- [A recalled summary changed the bits of a propagation](W24-a-recalled-summary-changed-the-bits-of-a-propagation.md)
- [A resize guessed what state meant](W24-a-resize-guessed-what-state-meant.md)
- [A file that the solver opens was not checked](W-a-file-that-the-solver-opens-was-not-checked.md)
- [The tracer took a user's code for another's](W-the-tracer-took-a-users-code-for-anothers.md)
- [Names, flags and scripts went unseen](W-names-flags-and-scripts-went-unseen.md)
- [A resolved link and a new folder went unseen](W-a-resolved-link-and-a-new-folder-went-unseen.md)
- [An edited element read its old bytes](W-an-edited-element-read-its-old-bytes.md)
- [Edits outside a description went unseen](W-edits-outside-a-description-went-unseen.md)
- [A written description went stale](W-a-written-description-went-stale.md)
- [An own file was edited while the job was stopped](W-an-own-file-was-edited-while-the-job-was-stopped.md)
- [`publish` repeated or dropped a line](W-publish-repeated-or-dropped-a-line.md)
- [A resize from one rank dealt out neighbours](W-a-resize-dealt-out-neighbours.md)
- [A port moved a step before the checkpoint](W-a-port-moved-a-step-before-the-checkpoint.md)
- [Reductions captured different values](W-reductions-captured-different-values.md)
- [An edited struct read its old bytes](W24-an-edited-struct-read-its-old-bytes.md)
- [A Python safe point gave back other objects](W24-a-safe-point-gave-back-other-objects.md)
- [A tape's function changed state twice](W24-a-tapes-function-changed-state-twice.md)
- [Growing the term values garbled stored evaluations](W24-growing-the-term-values-garbled-stored-evaluations.md)
- [`test-resume` passed a solver whose file differed](W24-test-resume-passed-a-solver-whose-file-differed.md)
- [Ranks that evaluated different points got a mixed answer](W25-ranks-that-evaluated-different-points-got-a-mixed-answer.md)
- [A served circuit took its host's rule for zeros](W26-a-served-circuit-took-its-hosts-rule-for-zeros.md)
- [Noise that was undone left a value of 0](W26-undone-noise-left-a-value-of-0.md)
- [A ladder ended early, or gave a false reason](W27-a-ladder-gave-a-false-reason.md)
- [A warning and a limit ignored the point](W28-a-warning-and-a-limit-ignored-the-point.md)
- [Labels were given in many places](W28-labels-were-given-in-many-places.md)
- [A long gradient had wrong slopes](W29-a-long-gradient-had-wrong-slopes.md)
- [A restart without commits gave a result of 0 terms](W-a-restart-without-commits-gave-a-result-of-0-terms.md)
- [A single excitation had no block](W-a-single-excitation-had-no-block.md)
- [`converge` dropped its operator's name](W-converge-dropped-its-operators-name.md)
- [`minimize` converged on the slopes of weak terms](W-minimize-converged-on-weak-slopes.md)
- [A small gate of a large scale lacked more than is stated](W26-a-small-gate-of-a-large-scale-lacked-more-than-stated.md)
- [A stop changed the answer of a ladder](W27-a-stop-changed-the-answer-of-a-ladder.md)
- [An old ladder with a large scale ended early](W27-an-old-ladder-with-a-large-scale-ended-early.md)
- [A step that passed all gates again lost the series](W-a-step-that-passed-all-gates-again-lost-the-series.md)
- [The reference counted other pairs than the solver](W14-the-reference-counted-other-pairs.md)
- [A lost host changed the answer of a ladder](W27-a-lost-host-changed-the-answer-of-a-ladder.md)
- [Serving an old folder changed its counts](W-serving-an-old-folder-changed-its-counts.md)
- [One wide turn hid the weak terms of another](W-one-wide-turn-hid-the-weak-terms-of-another.md)
- [A noise factor and joined gates meant something else](W18-a-noise-factor-and-joined-gates-meant-something-else.md)
- [Matrix gates under a limit on weight gave zero](matrix-gates-under-a-weight-limit-gave-zero.md)
- [A ladder ended at another cut-off](a-ladder-ended-at-another-cut-off.md)
- [A stale build went unnoticed](a-stale-build-went-unnoticed.md)
- [A limit on weight dulled the growth](a-weight-limit-dulled-the-growth.md)
- [`minimize` left a minimum for truncation's noise](minimize-left-a-minimum-for-noise.md)
- [An `Objective` answered from another thread's build, and let the noise go negative](W-an-objective-answered-from-another-threads-build.md)
- [The tolerances were misstated](the-tolerances-were-misstated.md)
- [A multiplexer's blocks were merged unseen](N18-a-multiplexers-blocks-were-merged-unseen.md)
- [A value drifts over many tiny rotations](N18-a-value-drifts-over-tiny-rotations.md)
- [Files that changed unseen](N18-files-that-changed-unseen.md)
- [Two more kinds of saved struct were edited unseen](N18-two-more-saved-structs-were-edited-unseen.md)
- [A host that had been replaced answered for fewer steps](W-a-replaced-host-answered-for-fewer-steps.md)
- [An error bar was false](W30-an-error-bar-was-false.md)
- [A kernel took back what its step held](W31-a-kernel-took-back-what-its-step-held.md)
- [A passing difference in a shared variable went unseen](W31-a-passing-difference-in-a-shared-variable.md)
- [A ring of C++ handles was turned unseen](W31-a-ring-of-handles-was-turned-unseen.md)
- [A solver's named arrays came back otherwise than they lay](W31-named-arrays-came-back-otherwise.md)
- [Swapped columns were lost at a resume](W31-swapped-columns-were-lost-at-a-resume.md)
- [An `Objective` gave wrong slopes in silence](W32-an-objective-gave-wrong-slopes-in-silence.md)
- [A job's checks lived in Python objects](W33-a-jobs-checks-lived-in-python-objects.md)
- [A first host that returned took a later line's step](W34-a-first-host-that-returned-took-a-later-lines-step.md)
- [A grown job started at step 0 under another `$TMPDIR`](W34-a-grown-job-started-anew-under-another-tmpdir.md)
- [A restore was passed over if the hosts had been reordered since](W34-a-restore-after-a-reorder-was-ignored.md)
- [The batch script appended a file's answers again](W34-the-batch-script-appended-the-answers-again.md)
- [A corrected preparation was another gate](W35-a-corrected-preparation-was-another-gate.md)
- [A matrix that swaps lost its strings halfway](W35-a-matrix-that-swaps-lost-its-strings.md)
- [OpenQASM swallowed a gate, and refused a sum](W35-openqasm-swallowed-a-gate-and-refused-a-sum.md)
- [A call that changed nothing made a deck the job's own](W36-a-call-that-changed-nothing-made-a-deck-the-jobs-own.md)
- [A joiner accepted another standard input](W36-a-joiner-accepted-another-standard-input.md)
- [A solver inside MPI resumed with other arguments](W36-a-solver-inside-mpi-resumed-with-other-arguments.md)
- [A solver resumed with another variable](W36-a-solver-resumed-with-another-variable.md)
- [A user's bytes stayed the job's own](W36-a-users-bytes-stayed-the-jobs-own.md)
- [Listings went unseen](W36-listings-went-unseen.md)
- [Looks past a quota went unseen](W36-looks-past-a-quota-went-unseen.md)
- [The tracer followed paths itself](W36-the-tracer-followed-paths-itself.md)
- [A ladder's cut-offs depended on the processor](W37-a-ladder-climbed-by-the-processor.md)
- [A repeated answer lost its estimate](W37-a-repeated-answer-lost-its-estimate.md)
- [A resized build came back with other bits](W37-a-resized-build-came-back-with-other-bits.md)
- [A stop in the first rung moved a ladder's cut-offs](W37-a-stop-in-the-first-rung-moved-the-cut-offs.md)

## Hangs and crashes

- [A client kept calling on a way that drops large packets](a-client-kept-calling-on-a-way-that-drops-large-packets.md)
- [A rank that worked on after `finish` was killed as cut off](H1-work-after-finish-passes-for-a-network-cut.md)
- [Calls on a hung disk escaped the deadline](H2-calls-on-a-hung-disk-escaped-the-deadline.md)
- [A pause wiped out all the silence before it](H3-a-pause-wipes-out-the-silence-before-it.md)
- [A dead solver, a stopped wrapper or a frozen rank was never named](H3-a-rank-within-a-wrapper-is-never-named.md)
- [A stalled link between routers was called a deadlock](H3-a-stalled-router-link-is-called-a-deadlock.md)
- [An extra barrier before a commit hung the job](H3-an-extra-barrier-before-a-commit-hangs.md)
- [One host's bad setting left the other MPI ranks waiting](H3-one-mpi-hosts-bad-setting.md)
- [A point went to a machine that had woken, and was never answered](H4-a-point-goes-to-a-woken-machine.md)
- [The launcher read far less than 16 MiB of points ahead, or far more](H4-the-launcher-stops-reading-points.md)
- [Points under `srun` stopped for good](H-points-under-srun-hung.md)
- [A wrapper's file for each host ended the job](H-a-wrappers-file-for-each-host-ended-the-job.md)
- [One failed read disowned a file of points](H-a-failed-read-disowned-a-file-of-points.md)
- [A full disk stayed full of the job's own garbage](H5-a-full-disk-stayed-full-of-garbage.md)
- [A full disk had no room for the bin through which it would be freed](H5-a-full-disk-had-no-room-for-a-bin.md)
- [A stop filled the disk that `plan` asked for](H5-stops-filled-the-disk.md)
- [A launch on fewer hosts filled the disk, and so did the way back](H5-fewer-hosts-filled-the-disk.md)
- [Another build in the folder broke the job's own budget](H5-another-build-broke-the-budget.md)
- [A job that uses the name of a freed part again can never resume](H5-a-reused-name-cannot-resume.md)
- [A part that Python's collector has freed bars every resume](H5-a-collected-part-barred-a-resume.md): ended by [Python's new steps](../python-steps.md)
- [A part that is freed within a later step bars a resume](H5-a-part-freed-within-a-step-bars-a-resume.md): ended by [the rules for steps](../steps-are-functions.md)
- [Each resume left a file open for good](H5-each-resume-left-a-file-open.md)
- [A cut between two machines stopped a job that a majority could carry](H6-a-cut-stops-a-job-that-could-go-on.md)
- [Restarts that progress had forgiven counted again](H6-forgiven-restarts-count-again.md)
- [A job that committed a new step in every attempt gave up](H6-steps-without-rounds-are-no-progress.md)
- [The Slurm script did not requeue after a take-over](H6-the-slurm-script-does-not-requeue-after-a-take-over.md)
- [A resumed propagator made committed builds again](H7-committed-builds-were-made-again.md)
- [A job that was hit often crawled](H7-a-job-that-was-hit-often-crawled.md)
- [An attempt that is shorter than its restore gets nowhere](H7-an-attempt-shorter-than-its-restore.md)
- [The launcher kept a descriptor for each agent that had died](H8-a-descriptor-is-kept-for-each-dead-agent.md)
- [A huge block size aborted the rank](H8-a-huge-block-size-aborted-the-rank.md)
- [A path that was not UTF-8 hung the launcher](H8-a-path-that-is-not-utf-8-hangs-the-launcher.md)
- [Some limits on threads gave a panic, or blamed the user](H8-some-limits-on-threads-are-not-named.md)
- [The launcher aborted under a roomy `ulimit -v`](H8-the-launcher-aborts-under-a-roomy-ulimit-v.md)
- [The launcher was killed for an answer that `plan` left out](H8-the-launcher-is-killed-for-a-large-answer.md)
- [The Python driver hung or failed with forks, threads and closed streams](H9-the-driver-hung-with-forks-threads-and-closed-streams.md)
- [conda-forge's Python could not start a job from a dictionary](H-condas-python-could-not-start-a-job.md)
- [An exception beside a thread that was blocked in a call restarted the job](H9-an-exception-beside-a-blocked-thread-was-a-crash.md)
- [An accepted change could not pass a journal](H-an-accepted-change-could-not-pass-a-journal.md)
- [The end of a rank's `with` block hung or crashed](H9-the-end-of-a-ranks-with-block-hung-or-crashed.md)
- [A folder that others can write was resumed](H10-a-folder-that-others-can-write-was-resumed.md)
- [A file of points was requeued without end](H-a-file-of-points-is-requeued-without-end.md)
- [A hung disk under the operator was not named](H-a-hung-disk-under-the-operator-is-not-named.md)
- [A large result reached only the first host](H-a-large-result-reaches-only-the-first-host.md)
- [An ordinary user's job ran out of descriptors in flight](H-descriptors-in-flight-end-the-job.md)
- [Hosts renamed one folder from under each other](H-hosts-raced-to-rename-a-folder.md)
- [A host that died before the first commit on a longer list stopped the job](H-an-added-host-that-died-stopped-the-job.md)
- [A host that was restarted beside a cut stopped the job](H-a-restarted-host-beside-a-cut-stopped-the-job.md)
- [A cut beside a new host used up the restarts](H-a-cut-beside-a-new-host-used-up-the-restarts.md)
- [A longer list waits for a cut between old hosts](H-a-longer-list-waits-for-a-cut-between-old-hosts.md)
- [A failed listing restarted the job at its first commit](H-a-failed-listing-restarted-the-job.md)
- [Old outputs that differed between hosts refused a new job](H-old-outputs-refused-a-new-job.md): ended by [the list of files](../a-job-is-a-list.md)
- [A change that was undone barred every new host](H-an-undone-change-barred-new-hosts.md)
- [A host that got its folder back was never tried again](H-a-host-with-its-folder-back-was-not-tried.md)
- [A refused launch of an earlier release split the run](H-an-earlier-release-split-the-run.md)
- [Sound folders passed for copies](H-sound-folders-passed-for-copies.md)
- [Refused steps kept a file from ending](H-refused-steps-keep-a-file-from-ending.md)
- [A program's own round was held against its propagator's journal](H-an-own-round-was-held-against-a-propagators-journal.md)
- [A failed look at a job's file stops a sound job](H-a-failed-look-stops-a-sound-job.md): partly ended by [the list of files](../a-job-is-a-list.md)
- [The start-up hook swallowed a signal handler's exception](H-the-hook-swallowed-a-timeout.md): ended by [the list of files](../a-job-is-a-list.md)
- [An import under a mock hung or failed](H-an-import-under-a-mock.md): ended by [the list of files](../a-job-is-a-list.md)
- [One failed look picked another program of `PATH`](H-a-failed-look-picked-another-program.md)
- [A C rank's forked child hung the job](H9-a-c-ranks-forked-child-hung-the-job.md)
- [An answer within the limits was computed and never given](H11-an-answer-within-the-limits-was-never-given.md)
- [Each restart added to the agent, until the kernel killed the job](H11-each-restart-added-to-the-agent.md)
- [Routers held memory with no account](H11-routers-held-memory-with-no-account.md)
- [The kernel killed the launcher of an accepted job](H11-the-kernel-killed-the-launcher.md)
- [A rank that computed got others called deadlocked](H12-a-computing-rank-got-others-called-deadlocked.md)
- [A cut between relays was not named](H13-a-cut-between-relays-was-not-named.md)
- [A host with the first of two interfaces down was out of reach](H13-a-host-with-its-first-interface-down-was-out-of-reach.md)
- [A probe's link had no checksum](H13-a-probes-link-had-no-checksum.md)
- [Resetting the first host's links named a sound host](H13-resetting-the-first-hosts-links-named-a-sound-host.md)
- [A leader that got no large packets started another attempt](H14-a-deaf-leader-started-another-attempt.md)
- [A drain ended the job](H15-a-drain-ended-the-job.md)
- [A drained host was said to be catching up](H15-a-drained-host-was-catching-up.md)
- [A new job was accepted on its spares](H15-a-new-job-was-accepted-on-its-spares.md)
- [A sound line was refused in a take-over](H15-a-sound-line-was-refused-in-a-take-over.md)
- [One unfit member stopped a job that had a layout](H15-one-unfit-member-stopped-a-job-that-had-a-layout.md)
- [A rank that was killed in every `write` restarted for ever](H16-a-rank-that-was-killed-in-every-write-restarted-for-ever.md)
- [A drain reported success, and the job then stopped](H16-a-drain-stranded-the-job.md)
- [An exception inside MPI hung the job](H16-an-exception-inside-mpi-hung-the-job.md)
- [Answers without commits were not progress](H16-answers-without-commits-were-not-progress.md)
- [The Slurm script requeued a hung job, and a finished one](H16-the-slurm-script-requeued-hung-and-finished-jobs.md)
- [A woken host and its stand-in evicted each other](H13-a-woken-host-and-its-stand-in-evicted-each-other.md)
- [A damaged verdict was not sent again](N16-a-damaged-verdict-was-not-sent-again.md)
- [Another user could stop a drain](H17-another-user-could-stop-a-drain.md)
- [One call spoilt later ones](H18-one-call-spoilt-later-ones.md)
- [Sound circuits crashed the converter](H18-sound-circuits-crashed-the-converter.md)
- [A test's flipped bit went to a closed link](H-a-tests-flip-went-to-a-closed-link.md)
- [`--accept-changes` lapsed when a local save was lost](H-accept-changes-lapsed-when-a-local-save-was-lost.md)
- [`drain` let the host of standard input go](H-drain-let-the-host-of-standard-input-go.md)
- [An old disk error ended the job](an-old-disk-error-ended-the-job.md)
- [A left-out host quit for its hung disk](a-left-out-host-quit-for-its-hung-disk.md)
- [A healed cut stalled the job for as long again](a-healed-cut-stalled-as-long-again.md)
- [Faults in a restore used up the restarts](faults-in-a-restore-used-up-the-restarts.md)
- [A rank that ran a pass ahead met late lanes](H-a-pass-ahead-met-late-lanes.md)
- [A job on a longer list survived no loss](H-a-longer-list-survived-no-loss.md)
- [A job on a shorter list turned joiners away](H-a-shorter-list-turned-joiners-away.md)
- [Many clients got a serving host killed](H19-many-clients-got-a-serving-host-killed.md)
- [A clock and a quota decided whose a file is](H20-a-clock-and-a-quota-decided-whose-a-file-is.md)
- [A deck that was staged by a hard link stopped the job](H20-a-deck-staged-by-a-hard-link-stopped-the-job.md)
- [A file server within a rank hung the job](H20-a-file-server-within-a-rank-hung-the-job.md)
- [A folder with `.pyc` in its name stopped the job](H20-a-folder-with-pyc-in-its-name-stopped-the-job.md)
- [A linked state folder passed for an input](H20-a-linked-state-folder-passed-for-an-input.md)
- [A rank at its tracer was called stopped](H20-a-rank-at-its-tracer-was-called-stopped.md)
- [A signal for all processes killed the tracer](H20-a-signal-for-all-processes-killed-the-tracer.md)
- [Tracing failed waits and cut writes short](H20-tracing-failed-waits-and-cut-writes-short.md)
- [A resize of a late build filled the disks](H21-a-resize-of-a-late-build-filled-the-disks.md)
- [A stop under parity chased its own saves](H21-a-stop-under-parity-chased-its-own-saves.md)
- [One host's failed mount ended the job](H22-one-hosts-failed-mount-ended-the-job.md)
- [A far joiner never joined](H23-a-far-joiner-never-joined.md)
- [A job that had grown overrode or refused what its commands said](H24-a-job-that-had-grown-overrode-its-commands.md)
- [A stale list of hosts evicted a sound one](H24-a-stale-list-evicted-a-sound-host.md)
- [A client hung, or gave the wrong cause](H25-a-client-hung-or-gave-the-wrong-cause.md)
- [A commit within a note was skipped](H25-a-commit-within-a-note-was-skipped.md)
- [The turn went to the wrong client](H25-the-turn-went-to-the-wrong-client.md)
- [A served job gave up though it answered](H26-a-served-job-gave-up-though-it-answered.md)
- [A copy of an Estimator or an Objective had no ranks of its own](H27-a-copy-had-no-ranks-of-its-own.md)
- [A failed launch closed an Objective](H27-a-failed-launch-closed-an-objective.md)
- [A build that had left nothing barred every resize](N22-a-spent-build-barred-resizes.md)

## Broken bounds and promises

- [An interrupted trace could lack a host](an-interrupted-trace-could-lack-a-host.md)
- [A rank that died as it joined was called stalled](a-rank-that-died-as-it-joined-was-called-stalled.md)
- [A hole took a file's witness](a-hole-took-a-files-witness.md)
- [A refusal left its last commit untold](a-refusal-left-its-last-commit-untold.md)
- [The Estimator was no drop-in, and some sound inputs were refused](the-estimator-was-no-drop-in.md)
- [Three wrong assumptions about Slurm](N-three-assumptions-about-slurm.md)
- [A resize saved a count that left out its finished points](B1-a-resize-saved-too-small-a-count.md)
- [The formula dealt entries out one by one](B1-the-formula-dealt-entries-one-by-one.md)
- [A hot key's writes swelled a wave's table](B1-a-hot-keys-writes-swelled-a-waves-table.md)
- [A hot key's held writes took a rank past its budget](B1-a-hot-keys-held-writes-pass-the-budget.md)
- [The journal took the memory of a declared job](B1-the-journal-took-a-declared-jobs-memory.md)
- [Two tapes that record in one loop never free their layers](B1-two-tapes-never-free-their-layers.md)
- [Wide records flooded their owner](B1-wide-records-flooded-their-owner.md)
- [The allowance for code was outgrown](B1-the-allowance-for-code-was-outgrown.md)
- [A build with no link-time optimisation outgrew its plan](B1-a-build-without-lto-outgrew-its-plan.md)
- [Holes in the heap and a log of zeros broke the count](B1-holes-in-the-heap-and-a-log-broke-the-count.md)
- [A later line, or a later point of its own, stopped a committed job for memory](B2-a-later-line-stopped-a-committed-job.md)
- [A repeated string made a laid-out observable pass for a moved one](B-a-repeated-string-refused-a-layout.md)
- [A folder below a private one passed for a failed disk](B-a-private-parent-passed-for-a-failed-disk.md)
- [The Slurm script had a finished file of points answered again](B-the-slurm-script-answered-a-file-again.md)
- [`status` showed an earlier launch's end](B-status-showed-an-earlier-launchs-end.md)
- [The README's test command failed without root](B-the-tests-failed-without-root.md)
- [An agent outweighs a lone rank](B3-an-agent-outweighs-a-lone-rank.md)
- [Quiet ranks paid for every spread, and the figures hid it](B3-quiet-ranks-paid-for-spreads.md)
- [The worst rank of a `pauli` job stopped falling with P](B3-the-worst-rank-stopped-falling.md)
- [What is whole on every rank, and a relay under skew](B3-what-is-whole-on-every-rank.md)
- [A trial's verdict comes late, and can depend on a fault](B2-a-verdict-comes-late-or-depends-on-a-fault.md)
- [A propagator's move can outgrow the budget](B2-a-move-can-outgrow-the-budget.md)
- [A journal took the room of the job's own build](B2-a-journal-took-the-room-of-the-jobs-own-build.md)
- [An accepted job filled the disk that `plan` asked for](B4-an-accepted-job-filled-its-disk.md)
- [A tiny job filled the disk that `plan` asked for](B4-a-tiny-job-filled-its-disk.md)
- [`plan` guessed the size of a cut within an evaluation](B4-plan-guessed-the-size-of-a-cut.md)
- [Ranks that were suspended in turn left a job idle](B6-suspended-ranks-left-a-job-idle.md)
- [A stop or a restart cuts a build whatever the disk](B4-a-stop-cuts-a-build-whatever-the-disk.md)
- [An upgrade on a full disk needs two launches](B4-an-upgrade-on-a-full-disk-needs-two-launches.md)
- [A take-over filled the disk](B4-a-take-over-filled-the-disk.md)
- [`plan` asked each host for the mean of their disks](B4-plan-asked-for-the-mean-disk.md)
- [The command did not build with Rust 1.89](B5-the-command-does-not-build-with-rust-1-89.md)
- [A sudden long step lost over ten seconds](B6-a-sudden-long-step-lost-over-ten-seconds.md)
- [The bound was waived where saving cost less than a tenth](B6-a-needless-waiver.md)
- [A cut that was ordered far ahead lifted the wait](B6-a-far-cut-lifted-the-wait.md)
- [The waiver's notice understated the loss](B6-the-waivers-notice-understated-the-loss.md)
- [Replays waited for ranks that they did not need](B7-replays-waited-for-ranks-that-they-did-not-need.md)
- [The first half of a replay waited for a late rank](B7-the-first-half-of-a-replay-waited.md)
- [SIGTERM to a solver that joined inside MPI made no last commit](B6-sigterm-inside-mpi-made-no-commit.md)
- [A misuse of `keep` is an error only where a cut falls](B8-a-misuse-of-keep-depends-on-timing.md)
- [A wrong length for a tape ends the job](B8-a-wrong-length-for-a-tape-ends-the-job.md)
- [`test-resume` passes a faulty solver, and fails a sound one](B8-test-resume-misjudges-progress.md)
- [A host took itself for another, or could not tell which it was](B9-a-host-cannot-tell-which-it-is.md)
- [A host never listened at its new address](B9-a-host-never-listens-at-its-new-address.md)
- [A rank under `timeout` outlived its launcher](B9-a-rank-under-timeout-outlives-its-launcher.md)
- [Another job's calls ended a new launch](B9-another-jobs-calls-end-a-new-launch.md)
- [Other hosts' names kept a host out of its job](B9-other-hosts-names-keep-a-host-out.md)
- [A build is not saved on a small disk](B6-a-build-is-not-saved-on-a-small-disk.md)
- [A crash while ranks moved dropped a resize's saved work](B6-a-move-dropped-a-resizes-work.md)
- [A resize's saved work died with the one host that had noted it](B6-a-lone-file-dropped-a-resizes-work.md)
- [A take-over dropped a resize's saved work while its hosts were only away](B6-a-take-over-dropped-a-resizes-work.md)
- [A returning host's newer `provisional` file dropped a resize's saved work](B6-a-returning-host-drops-a-resizes-work.md)
- [An upgraded folder was admitted on a new job's count](B-an-upgraded-folder-was-admitted-on-a-new-jobs-count.md)
- [A resize needed more memory than a new job](B10-a-resize-needed-more-memory-than-a-new-job.md)
- [A resize counted what a folder remembers of its builds](B-a-resize-counted-earlier-builds.md)
- [A sparse `zipf` job is predicted too high](B10-a-sparse-zipf-job-is-predicted-too-high.md)
- [A refusal advised what cannot work](B10-a-refusal-advised-what-cannot-work.md)
- [The budget that a refusal advised was refused too](B10-an-advised-budget-was-refused-too.md)
- [`status` told of the wrong commit](B11-status-told-of-the-wrong-commit.md)
- [`status` called a finished job interrupted](B11-status-called-a-finished-job-interrupted.md)
- [A reset on the disk was blamed on the solver](B12-a-reset-on-the-disk-is-blamed-on-the-solver.md)
- [A host that was short of memory was called absent](B12-a-short-host-was-called-absent.md)
- [Errors named the leader's folder on other hosts](B12-errors-named-the-leaders-folder.md)
- [A host that was cut off called the others absent](B12-a-cut-off-host-called-the-others-absent.md)
- [A cut that reset connections was blamed on a third host](B12-a-reset-cut-blamed-a-third-host.md)
- [A take-over came later than the promised 4 s](B-a-take-over-came-late.md)
- [A sick disk gave status 2, and a new start was not announced](B12-a-sick-disk-and-a-silent-new-start.md)
- [A resumed rank was named in round 0](B12-a-resumed-rank-is-named-in-round-0.md)
- [A step whose answer overflowed was kept](B12-a-step-that-overflowed-was-kept.md)
- [An answer that overflowed under `--points` was not counted as an error](B12-an-overflow-under-points-exits-0.md)
- [Disk errors gave the wrong status or culprit](B12-disk-errors-gave-the-wrong-status-or-culprit.md)
- [Two errors of the operator's folder were misjudged](B12-errors-of-the-operators-folder.md)
- [A rank's line of over 64 KiB was cut without a word](B12-long-lines-are-cut.md)
- [A folder that had taken a `build` line skipped admission](B-a-folder-that-took-a-build-line-skipped-admission.md)
- [A signal at the very start was acted on only after the grace](B-a-signal-at-the-start-is-heard-late.md)
- [A warning that came while the job file was read killed the launcher](B-an-early-warning-kills-the-launcher.md)
- [Installing a release ended a running job at its next restart](B-installing-a-release-ends-a-running-job.md)
- [A resume at round 0 was logged as a start](B-a-resume-at-round-0-was-logged-as-a-start.md)
- [`status` says running beside a frozen host](B-status-says-running-beside-a-frozen-host.md)
- [A folder that was half emptied passed for damaged](B-a-half-emptied-folder-passed-for-damaged.md)
- [A passing leader's status hid the culprit](B-a-passing-leader-hid-the-culprit.md)
- [`status` lacked the reason for a late refusal](B-status-lacked-a-late-refusal.md)
- [A file that was run again called a large step an overflow](B-a-rerun-file-called-a-large-step-an-overflow.md)
- [A kept refusal outlived its cause](B-a-kept-refusal-outlives-its-cause.md)
- [A module that one rank generates for several machines is refused](B-a-module-generated-for-several-machines-is-refused.md): ended by [the list of files](../a-job-is-a-list.md)
- [A module that was generated at once passed for the user's](B-a-module-generated-at-once-passed-for-the-users.md)
- [A launch after a library had moved was sometimes refused](B-an-accepted-move-is-sometimes-refused.md)
- [An idle generator bars a result from being copied back](B-an-idle-generator-bars-a-copy-back.md): ended by [Python's new steps](../python-steps.md)
- [Python 3.12 and 3.13 kept a function's variables alive, and miscounted names](B-a-look-at-the-frames-kept-variables-alive.md)
- [Importing the package can break another thread's unfinished tuple](B-importing-breaks-another-threads-tuple.md): ended by [the list of files](../a-job-is-a-list.md)
- [A refusal said that a host differed from itself](B-a-host-differed-from-itself.md)
- [Logs in an input folder passed for inputs](B-logs-in-an-input-folder-passed-for-inputs.md)
- [A file that was run again answered lines that had been refused](B-a-rerun-file-answered-refused-lines.md)
- [A job that had grown to its budget stopped for memory](B2-a-full-grown-job-stopped-for-memory.md)
- [A folder of 752b25e is refused at the budget that `plan` gives](B-an-old-plan-is-refused-at-the-budget-of-plan.md)
- [A finished ladder committed, and then ran out of memory](N13-a-finished-ladder-committed-and-then-ran-out.md)
- [Restarts and warnings named the wrong cause](N14-restarts-and-warnings-named-the-wrong-cause.md)
- [The largest process, an agent, stopped falling](B13-the-agent-is-the-largest-process.md)
- [Few large classes piled up on one rank](B-few-large-classes-piled-up-on-one-rank.md)
- [Jobs filled the disk that `plan` asked for](B14-jobs-filled-the-disk-that-plan-asked-for.md)
- [`status` missed how a job had ended, and the log that it had resumed](B15-status-missed-how-a-job-had-ended.md)
- [`--accept-loss` passed over a backup that leftovers had displaced](L-accept-loss-passed-over-a-displaced-backup.md)
- [A backup by hard links cost a running job its votes](H-a-backup-by-hard-links-cost-a-running-job-its-votes.md)
- [A damaged data file was never removed](B14-a-damaged-data-file-was-never-removed.md)
- [A freed tape kept its layers](B14-a-freed-tape-kept-its-layers.md)
- [A large shift round travelled in one piece](B14-a-large-shift-round-travelled-in-one-piece.md)
- [A served line passed the budget](B14-a-served-line-passed-the-budget.md)
- [A tape of dependent layers grew with their square](B14-a-tape-of-dependent-layers-grew-with-their-square.md)
- [`status` and `plan` believed a status file over the ledgers](B14-status-and-plan-believed-a-status-file-over-the-ledgers.md)
- [A full disk was reported as too little memory](B15-a-full-disk-was-reported-as-too-little-memory.md)
- [A host that was there was called absent](B15-a-host-that-was-there-was-called-absent.md)
- [`status` took a failed disk for an empty one](B15-status-took-a-failed-disk-for-an-empty-one.md)
- [`test-resume` failed a solver that named its output](B15-test-resume-failed-a-solver-that-named-its-output.md)
- [A returning host stopped all answers](B-a-returning-host-stopped-all-answers.md)
- [A woken leader ended the job that had taken it over](B-a-woken-leader-ended-the-job.md)
- [Another circuit was taken for a step](B-another-circuit-was-taken-for-a-step.md)
- [Jobs stopped though they could go on](N14-jobs-stopped-though-they-could-go-on.md)
- [The work of a resize was not found](N14-the-work-of-a-resize-was-not-found.md)
- [A new layout dropped a whole local save](N15-a-new-layout-dropped-a-whole-local-save.md)
- [A restart repeated old news](N16-a-restart-repeated-old-news.md)
- [Grown steps were lost with a pair that was gone at a launch](N8-grown-steps-were-lost-with-a-pair-at-a-launch.md)
- [A whole commit needs `--accept-loss`](N8-a-whole-commit-needs-accept-loss.md)
- [Declaring a Python variable took four times its size](N13-declaring-a-python-variable-took-four-times-its-size.md)
- [A copied executable was refused at the budget that `plan` gave](N13-a-copied-executable-was-refused-at-plans-budget.md)
- [New code lay outside the order](B-new-code-lay-outside-the-order.md)
- [Qiskit 2.0 refused `ctrl @ x` under a noise model](qiskit-2-0-refused-a-control-under-noise.md)
- [A long step passed the bound on lost time in silence](a-long-step-passed-the-bound-in-silence.md)
- [A sick host cost minutes, where a dead one cost seconds](a-sick-host-cost-minutes.md)
- [A second fault cost the whole timeout, though a majority was alive](a-second-fault-cost-the-whole-timeout.md)
- [A sound host was left out for the first host's slow link](a-sound-host-paid-for-the-readers-slow-link.md)
- [Excused faults passed for progress](excused-faults-passed-for-progress.md)
- [`status` hid a lost host, and a stop left an empty trace](status-hid-a-lost-host.md)
- [`status` showed an old excuse, no terms, and waits that were none](status-showed-an-old-excuse-and-no-terms.md)
- [A container could not listen behind a published port, or restart on its volume](containers-could-not-listen-or-restart.md)
- [A futile filter never backed off](a-futile-filter-never-backed-off.md)
- [A slow machine paid for another's pause](a-slow-machine-paid-for-anothers-pause.md)
- [Requests that waited reached the desk one by one](requests-that-waited-reached-the-desk-one-by-one.md)
- [An upgraded ladder counted what it had restored](an-upgraded-ladder-counted-what-it-had-restored.md)
- [The kernel's peak passed the budget](the-kernels-peak-passes-the-budget.md)
- [A `build` line replaced the job's own build by itself](a-build-line-replaced-the-jobs-own-build.md)
- [A large build that kept going back made commits again](a-build-that-went-back-made-commits-again.md)
- [A refusal's estimate changed after a restart, and was wild](a-refusals-estimate-changed-after-a-restart.md)
- [Tests that failed now and then](K21-tests-that-failed-now-and-then.md)
- [A resumed rank kept the code of its restore](N21-a-resumed-rank-kept-the-code-of-its-restore.md)
- [Tiny early frames took twice their room](N21-tiny-early-frames-took-twice-their-room.md)
- [`test-resume` gave a pipe to its first run alone](test-resume-gave-a-pipe-to-its-first-run-alone.md)
- [`test-resume` passed over results that are no text](test-resume-passed-over-results-that-are-no-text.md)

## Seen once, or only in the code

- [Combining records that share an owner hash takes quadratic time](N3-combining-one-hash-is-quadratic.md)
- [Steps with Clifford gates took the square of the time](N3-steps-with-clifford-gates-took-the-square.md)
- [Pages disagreed with each other, and with the brief](N4-pages-disagreed.md)
- [The stated limits, held against the brief](N6-stated-limits.md)
- [Trials and tests failed on a starved machine](N5-failures-on-a-starved-machine.md)
- [A test's kill came after the phase that it was meant for](N5-a-kill-came-after-its-phase.md)
- [Four notes on weak tests, and what stands today](N5-four-notes-on-weak-tests.md)
- [A stop with a hung disk barely kept its limit](N5-a-stop-barely-kept-its-limit.md)
- [Two defaults were tuned to single jobs, and a trial no longer showed its fault](N5-tuned-defaults-and-a-stale-trial.md)
- [Three tests had become looser](N5-three-tests-had-become-looser.md)
- [Narrowed tests, and three needless stops](N12-narrowed-tests-and-three-needless-stops.md)
- [The independent check had gaps, and was looser than the manual](N5-the-independent-check-had-gaps.md)
- [Loosened tests of memory](N5-loosened-tests-of-memory.md)
- [A test compared the kernel's rough peaks](N5-a-test-compared-the-kernels-rough-peaks.md)
- [A test stopped a finished job for ever](N5-a-test-stopped-a-finished-job-for-ever.md)
- [The compiler can make a flag of 2](N11-the-compiler-can-make-a-flag-of-2.md)
- [The status lacked a lost leader](status-lacked-a-lost-leader.md)
