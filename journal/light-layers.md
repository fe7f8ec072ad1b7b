# Light layers against sparse MPI

## The problem

A trial with a solver of its own found that layers with a few sends a rank replay in 1.3 to 2.8 times sparse MPI's time, and build in up to 5 times. Beside a loop of idle priority, layers over TCP slowed by 3 to 8 times, and MPI's not at all.
The aim was 1.1 times MPI on the same links, with and without that loop, and with ranks that share cores. **It is met for builds in some settings, and missed for most replays.** [The manual](../docs/speed.md#light-layers) has today's figures.

[`benchmarks/light_layers`](../benchmarks/light_layers/compare.py) has such a solver and its twin. A row such as `tcp/4/100` names the link, P and the sends of a rank in a layer. All ranks share four cores.
hashferry commits and MPI does not, and MPI's ranks are pinned.

Times are µs a layer, as medians of runs in turn, from a build with thin link-time optimisation and [all variants behind switches](../experiments/light-layers/README.md). Unless they are marked *busy*, they are from a virtual machine
with 32 AMD EPYC cores and Linux 7.3 that ran four to seven rows at once, and nothing else. Even there `memory/4/4` took from 1.4 to 2.9 µs, and MPI from 0.5 to 1.3. Most cells have two to four runs, so differences under a fifth mean little.
The hypervisor took a tenth of the time during `memory/64` and `tcp/16`.

## The roofline

- **In shared memory** a layer needs one cache line to cross between cores, and 4 loads and stores. MPI's best run took 0.5 µs. Callgrind counts 9,900 instructions for one of our layers beside its waiting, which is about 0.85 µs at three a cycle and 4 GHz.
  Some 2,900 of them find and unpack the record, 1,700 lay out the lanes and 2,800 frame them. No function has a tenth. MPI's twin keeps its lanes unpacked, which is why it needs more memory. A ring's counter and its data also lie in two lines.
- **Over TCP** both make a write and a read for each partner, and that is nearly all of MPI's 20 to 30 µs. We add at least two switches between a rank and its router, at 2.5 µs each, and a turn of each. So with routers the floor is about 1.25 times MPI.
- **With shared cores** each rank needs a turn for each hop. At P = 64 an open round has two hops, and MPI's messages have one.

## What gained

| change | row | before | with this alone | MPI |
| --- | --- | --: | --: | --: |
| small mappings are reused | `memory/4/4`, build | 38 | 7.5 | 7.8 |
| | `memory/4/100`, build | 35 | 12.8 | 11.8 |
| | `memory/16/100`, build | 679 | 360 | 254 |
| time slices of 0.1 ms | `tcp/4/4/idle`, replay | 159 | 53 | 30 |
| | `tcp/4/100/idle`, replay | 153 | 50 | 36 |
| | `memory/4/4` beside a busy loop on each core, replay | 219 | 160 | |
| 64 turns before a sleep, for 8 | `memory/16/100`, build | 679 | 333 | 254 |
| | its replay | 51 | 42 | 38 |
| | `memory/16/4`, replay | 26 | 29 | 13 |
| less fixed work | `memory/4/100`, replay | 2.9 | 2.5 | 1.9 |
| | `memory/16/400` on 16 cores, replay | 15.9 | 14.9 | 11.8 |

**The build's gap was one page.** The C interface copies a round's records, since `receive` may overwrite them. That copy was a `Buffer`, so every round mapped a page, faulted on it, read `/proc/self/stat` for the peak, and unmapped it.
`hf_forward`, `hf_backward` and Python's rounds do the like. So the cure is below all of them: a process keeps 16 KiB of the mappings that it has freed. A job of 2,000 layers at P = 4 fell from 17,500 page faults to 9,500, and its peak stayed at 3.6 MiB.

**The idle loop was paid by our yields.** A rank and its router hand each other the core by yielding, two or three times a layer. As I understand this kernel, a yield forfeits the rest of a slice, which is about 3 ms. A task of idle priority is owed 0.3% of that, and once it runs
it keeps the core for a tick of 4 ms. All ranks wait meanwhile. MPI never yields. The figures fit: slices of 0.4 ms gave 69 µs, and those of 0.1 ms, which are the least, 53. The job's sleeps fell from 65,500 to 2,800.
Kernels before 6.12 ignore the request, and I had none to try. Threads that a rank starts later inherit its slice. [An earlier trial](fewer-wakes-and-packets.md#what-gained-nothing) shortened slices only once a thread had stopped polling, and found nothing.

**Eight turns were too few** for 16 ranks on four cores. Sleeps in `memory/16/100` fell from 21,400 to 1,500. Among 64 ranks the same change gained nothing by itself, and cost the propagator 13% and 6% more CPU time in two sets. So it holds only up to 16 ranks.

**The fixed work** is a record's last word read without a loop, one load for a count, no copies of empty stretches and no calls for an idle router. I measured those only together, and the gain is at the edge of the noise.

Other work, before and with the first three changes. All but the last two rows are the propagator on a kicked Ising lattice, and those two are the trial's own solver on layers, with 470,000 terms:

| ms | gradient | build | CPU s |
| --- | --- | --- | --- |
| P = 4 | 29.7, 29.9 | 597, 607 | 2.76, 2.68 |
| over TCP | 27.5, 28.0 | 501, 486 | 2.45, 2.41 |
| the same beside busy loops | 117, 100 | 2,130, 1,660 | 2.96, 2.64 |
| P = 16 | 46, 44 | 799, 771 | 3.35, 3.39 |
| P = 64, with the short slices alone, in a quiet and a *busy* set | 80, 91; 94, 85 | 1,230, 1,420; 1,340, 1,390 | 5.62, 6.11; 5.69, 5.77 |
| layers at P = 16, where MPI has 110 and 467 | 513, 123 | 2,690, 943 | 11.1, 6.1 |
| layers over TCP beside idle loops, where MPI has 100 and 382 | 333, 155 | 1,250, 729 | 8.9, 6.4 |

The hypervisor took a fifth of the time in the last two rows.

The manual's quiet rows are from the same runs. They had all four changes on, and two that gained nothing: the fetch at the first look, and no yield between the halves.
The product itself was timed only on the *busy* machine, at a load of 300 to 450, against the code before. These are medians of three:

| row | replay: before, now, MPI | build: before, now, MPI |
| --- | --- | --- |
| `memory/16/100` | 81, 49, 59 | 1,160, 171, 558 |
| `memory/64/4` | 2,290, 1,230, 366 | 6,660, 3,300, 2,360 |
| `memory/64/100` | 4,760, 2,820, 1,590 | 8,000, 3,670, 9,930 |
| `tcp/4/100/idle` | 165, 103, 47 | 331, 228, 167 |

There the propagator at P = 64 took 163 and 146 ms a gradient, and 6.2 and 6.3 CPU s. Its answers at P = 16, and those of the trial's solver on both links, kept their bits.

## What gained nothing

| attempt | row | without, with |
| --- | --- | --- |
| longer breaks from polling, sooner | `tcp/4/4/idle` | 159, 189 |
| no breaks at all, beside short slices | the same | 49, 71 |
| a rank and its router wake each other, and never yield | the same; `tcp/4/100/idle`; `tcp/4/4` | 159, 332; 153, 68; 45, 265 |
| the router yields five times as seldom, beside short slices | `tcp/4/4/idle` | 49, 85 |
| no yield between the halves of a replay with no local work | `tcp/4/4`; `tcp/4/100` | 45, 42; 45, 45 |
| the router yields as soon as it has delivered | the same | 45, 42; 45, 46 |
| ranks and routers that share cores poll by yielding | `tcp/16/4`; `tcp/16/100` | 526, 466; 2,100, 1,950 |
| ranks that share cores start evenly spread | `memory/16/4`; `memory/64/4`, and *busy* with no breaks | 26, 25; 876, 599, and 296, 293 |
| one call wakes all of a rank's partners | `memory/16/4`; `memory/64/4` | 26, 26; 1,530, 1,920 |
| a frame is fetched ahead only at the first look | `memory/4/100`; `memory/16/4` on 16 cores | 2.5, 2.6; 3.8, 3.7 |
| the writer takes its ring's next lines early | `memory/4/100` | 2.5, 3.1 |
| the fence is put off until the wait | the same | 2.5, 2.7 |
| a record is sought beside the last one | the same | 2.5, 2.6 |
| the next layer's route is unpacked while values travel | the same | 2.5, 2.7 |

My wrong guesses:

- That sleeping would be the cure beside the idle loop, since a woken thread goes before it. Every variant that sleeps more was slower, or fast in one row and very slow in the next.
- That half of the switches were waste. Never yielding between the halves cut them from 3.1 to 2.2 a layer, and the time stayed.
- That the unpacking could hide in the wait. The best runs of the last five attempts all lie within 1.25 to 1.30 µs for `memory/4/4`, so the rank that comes last seems not to wait at all.

## What remains

- **Replays in shared memory** need about a third of today's instructions. That means a second, flat form of small layers, which costs the memory that layers are there to save. [A tape](tapes.md) avoids the exchanges instead.
- **Replays over TCP** need ranks that hold their own sockets, which [routers](routers.md) replaced. Beside the idle loop a yield still forfeits 0.1 ms.
- **At P = 64 on four cores** times swing by a factor of five between sets. A yield there often lasts over a millisecond because of the job's own ranks, and starts a break from polling. With no breaks, a *busy* set built in 1,170 µs for 1,900, and replayed as before. I did not try that beside busy loops, for which breaks exist.
- **Short builds over TCP** take either about 60 or about 170 µs a layer, so something costs 0.1 s once. It does so without commits too, and I did not find it.
- **A rank dies under Valgrind** before `main`. `rustix` reads the kernel's own auxiliary vector, and touches a vDSO that Valgrind has unmapped. Its feature `use-libc-auxv` cures that, and the counts above were made with it. It is not in the product, since it changes every build and had no other test.
