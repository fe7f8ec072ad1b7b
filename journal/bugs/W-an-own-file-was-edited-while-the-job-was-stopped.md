# An own file was edited while the job was stopped

**How it showed.** A step wrote a table, and the job was stopped. Somebody edited the table, and the resumed job read it, with status 0.

**Cause.** A file of the job's own was held only from its first reading. [An earlier entry](W-names-flags-and-scripts-went-unseen.md#what-stays-and-why) argued that its bytes cannot be known sooner, since a rank may write through an old descriptor or a map at any time.
That is true only while a rank lives.

**Fix.** When the last rank of a host has ended, the agent notes what is in the files that they wrote. The note lies beside the time of the write, in the file `written`, so the job's next write replaces it. It is compared only when a rank reads the file, so a result that the job never reads may be edited freely.

- A file of up to 4 MiB goes by its digest. A larger one goes by its size and time of writing, so a stop does not wait to hash a dump. A host looks at 4,096 files and hashes 64 MiB at most.
- On several hosts, each now says that it has written a file, and not only that somebody has. The note binds only if no other host has. That doubles those entries of the list.
- A change since the launch began is excused on several hosts, where word of a write may be on its way, and at a rank's start, since no log is read of a start that has failed.

| option, none of them built | why not |
| --- | --- |
| A digest at each commit | A log that stays open changes after the last commit, and the resume would be refused. |
| The same, for files on which a read lease shows that nobody has them open to write | It would outlast a killed agent. But NFS gives a lease only with a delegation, a lease can make the job's own open fail, and a write is logged before its open, so the lease can come between the two. |
| Refuse any file whose time lies between two launches | Every copy of a project would be refused, and the end of a killed launch is not known. |

No rule was found that deletes code. This one adds about 120 lines.

**A wrong guess.** An accepted launch first left the old note in place, so the next was refused again. Such a launch has no list to compare with, and had been taken for a new job.

**The sound job that it refuses.** `cp -r` gives a large file a new time, as an edit does. `cp -a` and `tar` pass. Only hashing all of it at each stop could tell the two apart.

**What stays unseen.** An edit within the attempt that wrote the file. One after the agent was killed, or inside MPI, where no agent sees the ranks end. One to a file that another host reads or has written too, or that the job adds to before it reads it.

**Tests.** `test_own_files.py`. The five that expect a refusal failed before. The sound job and the killed agent are expected failures there.
