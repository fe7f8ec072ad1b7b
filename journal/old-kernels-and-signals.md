# Old kernels, and batch systems' signals

## The lifeline

Each rank holds its own description of one pipe, set to send SIGKILL to its group. When the agent dies, the last writer
closes and the kernel kills them all. Before Linux 5.6, `pipe_release` signals on *every* close of a description, so on
RHEL 8 the first rank to exit killed the rest.

| design | verdict |
| --- | --- |
| a pipe for each rank | Right on every kernel, but ranks no longer die in one stroke, and pipes count against `pipe-user-pages-soft`. |
| one description and one process group | One rank's children could not be killed apart from the others'. |
| `PR_SET_PDEATHSIG` alone | It misses a wrapper's children. |
| the agent keeps every description open | Chosen. It costs a fourth descriptor a rank. |

No kernel before 6.1 could be had, so **none of this has run on 4.18**. The rule was read in the old source, and a test
watches the pipe with `inotify` and fails if any description closes when a child ends.

## The calls

A job with two machines and commits was traced. Its calls that are newer than 4.18, and what happens without them:

| call | from | without it |
| --- | --- | --- |
| `clone3` | 5.3 | the C library uses `clone` |
| `close_range` | 5.9 | a child copies the whole table. It used `unshare` then, which containers forbid |
| `userfaultfd`, asynchronous | 6.7 | [code is shed instead](rank-code-floor.md) |
| `TCP_RTO_MIN_US` | 6.15 | a lost packet waits 200 ms |

A test runs jobs under a seccomp filter that fails every call numbered after those of 4.18. It cannot see a new flag of an
old call. Of the other socket options, advice and `fcntl` flags in the trace, the newest is `MFD_CLOEXEC`, from 3.17.

On glibc 2.28 the static link lacked the archives for threads and the loader, and `libpthread.a` must come first. It was
built and run with a 2.28 sysroot, and `libhashferry.so` asks for no newer symbol. A static binary loads the host's modules for
names, which belong to another C library. With `hosts: files myhostname`, 0.1.0 gave neither an answer nor an error. Now
it uses only built-in sources, and runs `getent` for the rest.

## SIGTERM

Batch systems signal every process, so ranks must outlive SIGTERM until the commit. They started with it ignored, which
passes through `fork` and `exec`, and `multiprocessing.Pool` waited for ever on workers that it could not end.

- A handler does not pass through `exec`, but does through `fork`. So it compares process ids, and a fork dies as usual.
- Replacing an ignored signal by the handler on joining would leave a pool that is made before joining hanging. So ranks
  start with the default.
- A wrapper script now dies of SIGTERM. The agent then leaves its group alone until the solver within has gone.

The price is that a rank which has not yet joined dies of SIGTERM. It has no work to lose.

`ulimit -t` sets the soft and the hard limit alike, so the kernel kills with no warning. The launcher lowers the soft one,
and a rank passes its SIGXCPU to its agent.

## Slurm

On 22.05 with `cons_tres`, the guess was to add `--whole` to `srun --exclusive`. Slurm refuses the pair, since
`--exclusive` implies `--exact`. So the allocation is exclusive and the step is whole.
