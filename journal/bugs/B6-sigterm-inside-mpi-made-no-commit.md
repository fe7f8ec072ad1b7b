# SIGTERM to a solver that joined inside MPI made no last commit

## Who found it
The manual admitted it, and a model that wrote none of the code wrote a script for it.

## How it showed
After SIGTERM to `mpirun` at step 50, the next launch began at step 0.

## The cause
`mpirun` signals its ranks, and the agents are in process groups of their own. So the ranks died, and no agent was asked to commit.

## The fix
While its world lives, such a rank catches SIGTERM and passes it to its agent, unless the solver has a handler. The job commits at its next
safe point and stops. Once the world or the agent has gone, the signal ends the rank as before.

## What it cost
A rank now outlives SIGTERM until its next call of the library, or the launcher's SIGKILL. Open MPI sends that about a second later, and a commit
that takes longer is not made.

## The test
`sigterm_to_a_rank_makes_a_last_commit`.
