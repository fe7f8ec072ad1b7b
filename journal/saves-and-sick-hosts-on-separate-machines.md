# Saves and sick hosts on separate machines

## The first questions

[The last runs](shelves-zones-and-rails-on-32-machines.md) found that commits added 35% to a build of 1.16 billion terms, and that a crash could still lose 64% of it. Rehearsals on one host had predicted neither,
since there a second copy costs no core. Cuts are now saved to each machine's own disk where second copies are too dear. Only separate machines can say:

1. What does saving cost that build now, and how much can a crash lose?
2. Have fewer rounds and bytes made the build of `ising-91m` faster than the release's?
3. With one fault each minute, how fast do answers come, beside the release's? On one host, a sick machine's load slows the sound ones too.

The targets are set for 32 one-core machines at P = 512, so that is the cluster.
