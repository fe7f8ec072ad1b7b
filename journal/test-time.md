# The time that the tests take

## The problem

`scripts/test.sh` took 51 minutes on a fresh machine of two cores at `30f970d`, and had grown since. It should take 30, with its build,
and no test may be loosened for that. Two cores give 3,600 CPU seconds in that time.

## Method

The machine had 16 AMD EPYC cores for this work, at a load of 80 to 600, so the clock said little. I counted CPU seconds instead.
`benchmarks/test_time.py` runs each Rust test alone, adopts its orphans, and samples whether all of its processes sleep. A wrapper
around `rustc` timed each crate. Each figure is from one run, and compile times varied by up to a fifth.

Two runs tie that to the clock. Ten tests took 0.84 of their CPU time on cores of their own, and a compile took the same there. The 133
tests of `faults` that stay in the command took 165 s on two cores, four at a time, for about 365 CPU seconds under load. So I reckon
0.5 s on the clock for a CPU second of building, and 0.45 s for one of testing.

| CPU seconds | before | after | how |
| --- | --- | --- | --- |
| building the workspace | 1,213 | 1,143 | no line tables, and `cbindgen` not optimised |
| building it again for the C install | about 330 | 0 | it asks for the tests' features |
| building it again for the wheel's executable | about 400 | 0 | the wheel takes the tests' executable |
| the Python extension and its environment | about 300 | 300 | |
| end-to-end tests | 2,800 | 1,415 | long fault tests moved |
| other Rust tests | 500 | 400 | the seven longest simulations moved |
| C and C++ | 230 | 230 | |
| Python tests | at least 360 | about 360 | |
| all | about 6,100 | about 3,850 | |
| minutes on two cores, reckoned | 48, and the waits and linters | 30 | |

The two repeated builds are estimated from their crates' times. The second column's code was some thousand lines longer than the first's.

## What was done

- **One build.** Cargo unifies features only over what it is asked for. So `-p hashferry-c -p hashferry-cli` gave `serde` and `rustix`
  other features than the tests had, and everything above them was compiled again. It also replaced the binary under the other tests.
  `--workspace --examples` selects just the features of `cargo test --workspace`.
- **A cheaper build.** The router compiles in 12.2 s as `cargo test` builds it. Without line tables, which `test.sh` leaves out, the same machine code
  takes 9.8 s.
- **Waits overlap.** All Rust tests together sleep for only 520 s. Four now run at a time even on two cores, and two Python tests.
- **80 long fault tests** are in `scripts/long-tests.txt`, and CI runs them beside the rest. Most cost 10 to 20 s each, because their job
  makes 2,000 commits so as not to escape the fault. It is a list and not `#[ignore]`, so that a plain `cargo test` still runs everything.
- **A cheaper way to test a fault.** The solver of `faults/default_pace.rs` rests between steps, and runs until the test lets it end.
  Its eleven tests need no `--commit-every`, and a formula gives the sum that they must reach.
- **monoprop gets one thread.** Its threads spin while they wait for each other. Under load, two tests burnt some 280 s and timed out.
- **The linters** moved to `python/lint.sh`, which CI runs.

## What failed, and wrong guesses

- I expected waits to be most of the time. They are under a tenth of it, and builds were over a third.
- One code unit a crate builds the workspace in 918 s. But its code is a seventh smaller, so ranks are too, and two tests then find
  `plan`'s prediction 1.5 times the peak or more, which is over their limit.
- An unoptimised Python extension builds in about 120 s instead of 273. But the diffusion example then takes 5.5 s instead of 0.8, and two
  tests ran out of time. At level 1 it takes 259 s.
- `pip install --no-compile` made each rank compile numpy anew where `PYTHONDONTWRITEBYTECODE` was set. The script now unsets it.
- Eight Python fault tests looked long on the clock, but cost only 40 CPU seconds. They stay in the first command.
- `lto = "off"` compiles the router in 7.3 s, but inlines less, and the tests take twice as long as the build. I did not try it further.

## Tests that raced their jobs

On an idle machine of 32 cores, a job of 604 rounds ended before its test had found a rank to suspend. Signals cannot cure that, since
the test that sends them may itself be waiting for a core, and longer jobs cost time and only make it rarer. So such a job is kept on a
leash: rank 0 reads a byte from a pipe at each safe point, and the test writes a few only while it waits for something.

To find the races that were left, I suspended the test program for 0.4 s at a time, three quarters of the time, while its jobs ran freely.
Two of 617 tests failed. One is now on the leash. The other, `every_pass_resumes_with_the_same_bits`, aims its signals by the clock
until one has landed in each stretch, and did not get there in three minutes.

The same machine failed a bound on a rank's memory by 23 KiB. I expected noise, but it was code: as results filled the budget, passes
went from eight points to four and to one, and the rank kept the code of all three. It now sheds that, which leaves 290 KiB or more to spare.

## Thin margins

I ran the suites as CI does, on 32 cores at a load of 70 to 200. A copy of the end-to-end tests logged both sides of 172 comparisons, which I ranked by
their margin over its spread. Five tests failed, and two of those were the product's fault.

| failure | cause | cure |
| --- | --- | --- |
| A job that should outgrow 6 MiB finished. | It took 6.5 MiB, but its charges fitted. Only the look at the real size, every 250 ms, could refuse it, so a quick machine accepted it. | A count with no gradient ends by holding its real peak against the budget. |
| A resumed job passed its planned budget by 11 KiB. | A build sheds the code of the rank's start, and a propagation afresh did not. | It does. The margin was 25 to 117 KiB in 12 runs, and is 465 to 541 in 18. |
| A job never reached the round that its test awaited. | The test took the round from a run whose slow build had narrowed the passes. | That run makes no commits, so the clock has no say. |
| A host that was rebooted found its ranks taken over. | The test took 4 s to bring it back. | The others are suspended meanwhile. |
| Two hosts never met. | Each gave up after 2 s, and was refused by the other's port. | One starts first, and waits. |

To judge that count as `plan` does would be exact too. But it would refuse finished jobs that had kept their budget, since a plan has a margin.

Two ratios of prediction to peak are 1.47 to 1.48, for a limit of 1.5. I expected noise to decide them. But in 20 runs each, on 2 and on 30 cores, the peaks
were 3,224 to 3,280 KiB where 3,175 would do, and 7,536 to 7,556 where 7,417 would. They stay, and will fail if a small rank loses some 45 KiB and its prediction does not.

## On two cores

Each of the README's commands ran once at `afd763bc`, in a fresh clone on two cores, without root. Other work kept the machine's 32 cores at a load of 10 to 250.
The first took 7:46 minutes. The tests passed in 37:07, which misses the 30: 12 to build, 17 for Rust and C, and 8 for Python with its build.
They used 64 CPU minutes, and left out ten tests' cgroups. `scripts/check-installs.sh` passed on the same code.

## CI on 32 cores

At `945eb5a1`, `.ci/run` took 25 to 27 minutes, and should take 20. One log had the end-to-end and the long tests ending after 770 s, of which the former took 182.
The rest was a chain of things that each leave most cores idle: the unit tests of twelve crates, one program at a time; pip and the extension's build;
pytest on six workers; and the Python linters. The tests also waited for the linters, and for a second Python's install and tests.

| | before | now |
| --- | --- | --- |
| first | build, lint, the wheel with its tests | build, the wheel. Lint and the scan start too, and nothing waits for them |
| then | all Rust tests, beside the long ones | Rust's whole jobs, beside the long tests and the package's install |
| then | the install, then pytest on 6 workers | pytest on 10 workers, beside the unit tests on 8 threads |
| last | Python's lint and the known bugs | nothing: those two and the wheel's tests follow the long tests |

- **The same tests run.** `cargo test --unit-graph` lists no test program or doctest for the plain command that `--test '*'`, `--lib --bins` and `--doc` lack between them, and no other features.
  Choosing crates with `-p` would have changed the features, and compiled everything again.
- **pytest does not run beside the end-to-end tests.** That would save some three minutes more. But both have deadlines, and 40 jobs at once already fill the cores.
- **The install waits for the wheel,** since both stage their files in `target/python/data`.
- **Under 16 cores** `test.sh` runs its four parts in turn.
- A failed test no longer ends `test.sh`, so one run shows all failures. With stand-ins for the tools, a failure of each of 13 steps failed `.ci/run`.

Its first run shared the cores with other work, at a load of up to 900, and took 1,550 s. The end-to-end tests took 411 s in place of 182, so that is no measure of an idle machine.
The build ended after 299 s and the wheel after 415. pytest took 294 s, beside 380 s of unit tests. One test failed, whose ranks had outrun their commits on the busy disk. It now holds them within the pass.
The tests could also start before the wheel has ended. I left that, since its compiler would then run beside the tests with deadlines.

## What is left

The command has no room to grow. `python/` still compiles the library for itself, for about 190 s. To share that, it would have to join the workspace and be
built without maturin. The tests of memory take 620 s, and four property tests against the reference solver 130. Nine and two of those, with four more fault
tests, have since joined the long ones. Each took 20 s or more on the clock in a run at a load of about 45.

Tests in which a fault must outlast `--timeout` still give a few seconds, so a process that is starved for that long can be blamed
wrongly. None of them failed that way in one run at a load of 400.
