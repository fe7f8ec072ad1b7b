# Timing a link without its hosts' cores

**The problem.** On a loaded machine, the independent check starved one host of CPU. The log blamed its link, with round trips of 5.6 ms against 0.4.
A ping's clock stood still while its sender queued for a core. That left in the far agent's wait, the sender's wait between reading the clock and reading its queueing time, and all stolen time. Which of them it was is not traced.

| option | verdict |
| --- | --- |
| never blame the link of a host that is short of CPU | A core at half speed would hide a broken link for good. |
| TCP's own round trip | Its acknowledgement is delayed until the far agent answers. |
| the kernel's stamp on each arrival, at both ends | Chosen. The echo says how long the ping lay on the far host. |

TCP tells only when the end of a read arrived, so a ping or an echo counts only if it ends one. About one trip in twenty is given up for that.
On a loopback with a load of 120 on 32 cores, a sound host's trip fell from 0.5 ms to 0.07.

## Two wrong guesses

The first version, `338c668b`, passed the trial that had failed. But it did not name a link of 100 Mbit/s on the loaded machine, in three benchmark runs of three and one trial of two.

- **It still took the lower third of all trips.** A host that computes slowly leaves its link's queue empty much of the time. So the figure jumped between 0.1 and 16 ms.
  The lower third was there to leave out slow partners. Now the slower half of the partners is left out by name, and the upper quartile of the other trips counts.
- **It took all stolen time off the trips,** since a hypervisor holds up the kernel's stamps too. That bound is safe and far too wide: with 5% stolen it excused 10 ms, while sound trips stayed at 0.07.
  Now a link is not blamed while a quarter of its host's working time is stolen. That part is a threshold, and was tried only in the simulation.

With both, `slow_hosts` on seed 10080, `slow_link` and `all_alike` passed at a load of 170, once each. The fault was never repeated on the old code, so a pass proves little, and a unit test holds a ping unread instead.

**What it costs.** A link that is full only part of the time is charged for all of its host's waiting. One was named with a cost of 56%, where the load hid any change in the rate of answers.
