# The price of moving gigabytes

**The problem.** On [16 machines with 5 GB each](ten-billion-terms.md), a slow host doubled the time of an answer. Its ranks moved after 302 s, and the move took 42.
On 128, hosts were slow by turns, and none was ever left out.

## What was counted twice

- The price was a restart plus a hand-over. But the restart was that of the running attempt, which had itself begun with a hand-over.
- That sum was doubled, for the host's return. A tenth of the time was also taken off any saving below a half.

The loss itself was measured well. Under a cgroup's quota of a quarter, on seven hosts of 16 ranks, the log said 67% and the answers fell by 65%.

The price is now one move. If ranks have moved before, for any reason, it is at most what that took, scaled by the state's size. The whole saving counts against it, and the tenth is taken off only for the least wait of 15 s.
The return is paid for by staying away: a probation lasts ten times the price at least.

In `noisy_fleet.rs`, 16 machines hold 5.5 GB each, second copies travel at 100 MiB/s, and a move takes 42 s. These are the seconds until the move is decided:

| the host's speed | after a take-over: before | now | with no earlier move: before | now |
| --- | --: | --: | --: | --: |
| a half | 565 | 96 | 328 | 127 |
| a quarter | 270 | 59 | 154 | 77 |

## The true price alone loses

**The wrong guess** was that this would do. Rent-or-buy is safe within a factor of two, and spells that last about as long as the wait come close to that factor.
In the same simulation, each host was slow for a sixteenth of the time, by 1.6 to 5.9 times. Each figure is the work done in 25 minutes, against that with no move. The first two rows have six seeds, and the rest twelve.

| a move waits for | spells of 20 s on average | 60 s | 300 s |
| --- | --: | --: | --: |
| the old price | 0.99 | 0.98 | 1.09 |
| the true price | 0.91 | 0.84 | 1.27 |
| and for what each spell that ended by itself fell short of that | 1.00 | 0.95 | 1.24 |
| or else for twice the cost of the worst such spell | 0.96 | 0.92 | 1.22 |
| **three times** | 0.99 | 0.95 | 1.19 |
| four times | 1.00 | 0.94 | 1.17 |

The last four wait for four prices at most, and forget in twenty minutes. The third row is a little better here. But three hiccups of 5 s would nearly quadruple its wait for a lasting fault, so we took the fifth.
**It still loses 5% where spells last a minute,** and 13% on the worst seed. The old price lost 2%.

## On 128 hosts

`experiments/slow-hosts/turns.py` is a model with none of the product's code. Three hosts are slow at a time on average, which slows the job about as much as in the real run. How long real spells last is not known.
Each figure is the mean rate over twenty seeds of two hours, where no slowness gives 1. A restart with nothing to copy is assumed to take 10 s.

| way | spells of 20 s | 60 s | 300 s | 1,800 s |
| --- | --: | --: | --: | --: |
| never | 0.26 | 0.26 | 0.26 | 0.28 |
| at twice the price | 0.26 | 0.21 | 0.28 | 0.43 |
| at the price | 0.20 | 0.16 | 0.27 | 0.44 |
| and after outlasting other spells | 0.26 | 0.25 | 0.27 | 0.45 |
| every named host joins a move | 0.26 | 0.25 | 0.32 | 0.48 |
| **returns wait for a move** | 0.26 | 0.25 | 0.35 | 0.63 |
| both of those | 0.26 | 0.25 | 0.40 | 0.65 |
| shed part of the ranks | 0.26 | 0.24 | 0.29 | 0.48 |
| copy ahead | 0.24 | 0.25 | 0.37 | 0.53 |
| copy ahead, and returns wait | 0.25 | 0.26 | 0.42 | 0.71 |
| move to the second copies | 0.25 | 0.24 | 0.34 | 0.42 |

Each row after the fourth is a change to the fourth.

- **Nothing helps with spells of a minute or less.** Once one slow host is gone, the job waits for the next.
- Returns were the largest waste, since each stopped the job by itself. A host that has served its probation now comes back with the next move, or once the attempt is ten prices old.
- Letting every named host join gains a little. The model has no memory limit, though, and a move that does not fit costs two attempts. So a host still joins only at half the hurdle.
- Copying ahead would add a fifth at best, and needs a third copy of ranks that are running. It is not built.
- Moving to the second copies doubles one host's work and memory. Shedding part of the ranks saves little of the stop, and leaves the host in the way if it gets slower still.

## On running processes

`benchmarks/unwell` ran each case once, on seven hosts, with `2b048768` for links and `1c345974` for CPU. Other work held the machine at a load of 140 to 220 on 32 cores, so calm answers took six times as long as usual.

| the slow host | its fault | result |
| --- | --- | --- |
| leads | CPU | named after 9 s, and the job resumed without it after 32 |
| leads | 20% loss | after 7 and 23 s |
| leads | 100 Mbit/s | named after 12 s, and not moved in 70. The answers were no slower |
| has the only copy of a destroyed host's ranks | CPU | The job resumed after 5 s, and named it after 17. **It had not been moved by 55 s.** |
| the same | 20% loss | It was named as cut off after 8 s. **The job had not resumed by 70 s.** Once that host was destroyed too, the job built again |

No answer was wrong.

Two jobs with even noise and two with hot keys then ran side by side, for 53 minutes in all, with `2b048768`. Each pair shared four cores, and the other work was not kept off those.
One pair named nobody. In the other, both jobs named the hosts on the same two cores, as 1.8 to 4 times slower, and **each left one out.** One of them also began a move that could not be made.
Probably those cores were busier, but that was not recorded, and nor was whether the moves paid.

The same four jobs ran again with `1c345974`, whose rule for leaving is the same, for 52 minutes in all. **Nothing moved,** and all 560 answers and three results were right. Two more runs of hot keys were stopped unfinished, and their logs were not kept.
Six warnings named the hosts on those two cores again, whose run queues were now seen to be up to twice as long as the others'. One of the six blamed packet loss, which had hit all hosts alike.
