# The bound was waived where saving cost less than a tenth

**Found by** the [independent check](../independent-check.md), in `builds-33865-0`, beside a whole run of the tests. `builds-12002-0` had shown it before.

**How it showed.** A build on one core gave the waiver, and had 11.4 and 12.8 s between commits.

**Cause.** The pacer's own figures were logged for that build, at a load average of 50 to 80 on 32 cores. Like cuts of 300 to 400 MB held the ranks up for 0.3 to 1.5 s, in no order.

- The price was that of the last cut alone, and the credit had to cover all of it. One run had spent 2.0 s of 25 on saving, and was waived for a price of 1.57 s against a credit of 1.40. The cut then took 0.15 s.
- Cuts come early by three times the longest step, in case steps grow. Those precautions used up the credit, at every 5 s where every 8 s would have done.
- Once a cut had been put off, the waiver came at 8.5 s, even if that cut was by then under way and in time. The leader also counted the last handing over as work at risk, which ranks do not.

**Fix.** The manual already allowed saving a tenth and 3 s more, but only the waiver for waits used those 3 s. They are now a second account, the margin (`protocol/credit.rs`). It pays for a cut that the bound needs,
if either of the last two large cuts prices it at twice its share or less. A precaution must leave enough there for the next cut. A cut that is under way brings no waiver if the margin covers the wait for it.
An overrun used to be forgiven, and is now taken from what later cuts leave over.

**Cost.** A job whose cuts cost between a tenth and a fifth pays up to 2.1 s more before it is waived. Nothing on a rank's path changes.

**What failed.** The margin first paid for any cut of up to 2 s. A state that grows by 100 MB a second then paid 2.3 s of 20, and `a_state_that_grows_fast_is_priced_before_it_is_dear` failed.

**What is left.** With a dozen compilers on the machine, the same cuts took 1.5 to 3 s each. Saving then does cost over a tenth, so the waiver is right, and `builds` still fails: it takes its core to be its own.
The trial was not changed. The same holds for the build of `ising-91m` on one-core machines, whose cuts take 3 s and more.

**Tests.** In `crates/agent/src/protocol/pace_tests.rs`: `one_slow_cut_brings_no_waiver`, `cuts_that_allow_for_longer_steps_do_not_use_up_what_the_bound_needs` and `a_spell_of_slow_syncs_brings_no_waiver`.
`saving_takes_a_tenth_and_three_seconds_at_most_beyond_what_was_not_foreseen` guards the other side, and passed before too.
