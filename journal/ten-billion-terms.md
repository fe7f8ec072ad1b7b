# Ten billion terms

The target is a gradient of ten billion terms on 128 one-core machines that a cgroup holds to 2.5 GiB each, through the loss of 16 and with one slowed to a quarter.
That is 34 bytes a term, and 30 once the rack is gone. `benchmarks/largest.py` runs it, and was first tried on one host.

## The rehearsal's questions

On one host all machines share a page cache, a disk and their cores, so it cannot answer these:

1. Does a machine with 72 million terms stay within 2.5 GiB through the build, and when it takes over the ranks of a lost eighth? Is a host at a quarter of its speed then dealt with, though memory is nearly full?
   1.16 billion terms on 16 machines have nearly the load a machine of the real run.
2. What do the same terms take on 32 machines, with today's code? The real run's times are held against that. The two also give the value at two P.
