# Shelves, zones and rails on 32 machines

## The questions

On one host, placing groups by their outputs cut an evaluation's bytes between 32 machines from 3.4 GB to 0.74. But there all machines share the cores, the network is loopback, and they have one disk. So only separate machines can say:

1. Does that halve an evaluation's time, or does latency decide?
2. Are rails no worse where 16 ranks and their router share one core?
3. Now that commits share the shelves' bytes, how much of a build of 1.16 billion terms can a crash lose, and what do commits and a lost machine cost?

The targets are set for 32 one-core machines at P = 512, so that is the cluster.
