# Changes that look like a sound job

**Open.** These are the changes to inputs and code that can still give a wrong answer. [The known bugs](../../tests/known_bugs/README.md#inputs-and-code) name their tests.

**Found by** models that wrote none of the code, trying to break the check of inputs, and by those that mended it.

hashferry sees a file's bytes and times, a process's arguments, variables and mappings, and Python's audit events. It traces no system calls, since that would bar debuggers and miss the ranks that MPI starts.
Within that, each case but those at the end has a failed attempt, or a sound job that leaves the very same traces. A rule that refuses one of those two refuses both.

## Attempts that failed

**A child that is not Python.** The listener was made to note each program that a rank starts by its path. Five small jobs were each launched, edited and launched again:

| the rank's step | without | with the attempt |
| --- | --- | --- |
| runs `./helper` by `subprocess` | edit unseen | refused |
| runs it by `os.system` | edit unseen | edit unseen |
| runs `sh own.sh` | edit unseen | edit unseen |
| has a child make a program, and runs that | sound | stopped with 2 |
| runs its machine's own build | sound | sound |

So it closed one form of three, and stopped a sound job. Sparing new programs would mend that stop. But only the child knows which of its words are code, a compiled rank has no listener, and a child may be gone before any look. It was not kept.

**A closed library.** [Wrapping `dlclose`](W22-a-childs-code-and-closed-libraries-were-not-checked.md) was built and undone.

## Where a sound job leaves the same traces

| the wrong history | the sound one |
| --- | --- |
| The user edits a wrapper's file that compiled code has read, before the join. | The solver writes its log there, and closes it. A file does not say who wrote it. |
| The user edits a file that the wrapper has made in this launch. | The solver reads it and then writes its own result there. |
| The user edits a script between its writing and its first run. | The job finishes that script through a descriptor that is still open, or through `sed`. Python reports an open, and neither a write nor a close. |
| The user edits a script of `396046d6` before that release's last commit. | The job has had those bytes all along. That folder has no hash of it. |
| A restart chooses other code by a flag that the user has made. | It does so by a cache that its compiled code has made. Python reports no `stat`. |
| A library is overwritten 5 s after the start, on a server whose clock is 60 s behind. | It was built 55 s before the start. The stamp is the same, and a mapping shows only the new bytes. |

[The other two kinds of edit](../a-job-is-a-list.md#what-no-look-can-find) to a running job have such pairs too.

## What could still be narrowed

The time of the last commit of `396046d6` could outlast the upgrade's first commit. That needs a new field in a commit, and was not built.

A resize could hand the scripts of a rank that it removes to that rank's heir. That needs no new field, and was not tried.
