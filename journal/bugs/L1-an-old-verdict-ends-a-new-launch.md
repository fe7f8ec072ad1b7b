# A woken launcher handed its old verdict to a new launch

## Who found it

A model that wrote none of the code, testing the guards of a launch.

## How it showed

One host was frozen while the others finished. They were launched again with another input and folder, and the frozen host woke. A host of the
new launch printed the old result and exited with 0.

## The cause

The woken agent read its old leader's last directive from its socket, and flooded it on the new launch's links. Any agent obeyed any verdict.

## The fix

Hosts are started one by one, so a launch has no name that all could know. But each agent has a random life. A verdict now lists the lives that its
leader has heard, and an agent obeys only if it is listed, or has been in an attempt with that leader. The news of an attempt is told on the same
terms. An agent that has taken part in a run follows no leader of another.

A launch that is refused before any attempt still ends the agents that come too late to be heard, if they have had no attempt either. At first such a refusal
could reach the next launch through a frozen host. Now an agent that has slept passes it on in that form only over links from before its sleep. One whose clock stood still, as in some paused virtual machines, cannot know.

## What it cost

Up to 10 bytes a machine in the last directive. A host that arrives just as the job ends is no longer handed the result: it waits like any later one.
A new launch that is still gathering may follow the dead leader for up to one `--timeout`.

## The tests

`the_last_words_of_an_earlier_launch_mean_nothing_to_this_one` and `a_host_that_slept_through_a_refusal_does_not_hand_it_to_the_next_launch`, in `simulation/votes.rs`.
