# Each restart added to the agent, until the kernel killed the job

**Found by** a model that wrote none of the code, testing budgets.

**How it showed.** A job ran on 5 machines of 16 ranks, in a cgroup that `plan` accepted. The largest agent's heap went from 22 MiB to 38, 59, 70 and on to 86 over six restarts, and then the kernel killed.

**Cause.** Agents tell glibc to keep freed memory, since routers free their buffers in every round. It keeps that in each thread's own heap. The next attempt's routers got other heaps, and filled those too.

**Fix.** A thread's free pages go back to the kernel when it ends. A router's go once the attempt's last records have been freed too. Over 14 restarts the heap then stayed between 21.5 and 26.4 MiB.
`malloc_trim` spares the top of a thread's heap, so one block of that heap is freed while the threshold for trimming is zero.

**What was not done.** One heap for all threads ends the growth too, but up to 32 routers would share its lock for every record. A pool of parts would need several sizes, which could not take each other's place as they do in a heap.

**Cost.** Each attempt faults its buffers in once. No code changed in a round. With the fixes of H12 and H13, on 32 cores, in three runs each by turns:

| `uniform` job | before, in s | after |
| --- | --- | --- |
| 5.5 million terms, 80 ranks on 5 machines | 16.6, 17.0, 17.6 | 16.2, 16.4, 17.4 |
| 3,000 terms, 12 ranks on 4 machines | 8.5, 11.5, 12.1 | 8.3, 9.1, 13.5 |

**Test.** `restarts_add_nothing_to_an_agent`, in `crates/cli/tests/end_to_end/faults/spreads.rs`.
