# Spares put both copies on neighbours

**Found by** two models that wrote none of the code, one testing placement and one checking a record of requests.

**How it showed.** Five hosts with `--spares 2` lost hosts 0 and 1. A majority was left, but the commit was gone.

**Cause.** Fixed pairs lie half of the *workers* apart, and were held only against the racks. With two or three workers, that is a neighbour.
The test of drawn clusters had under a quarter of its hosts as spares, and so missed it.

**Fix.** A fixed pair stands only if it is far apart by the measure that every other choice of a buddy uses. A worker that loses its pair copies to the farthest member, which may be a spare.
A list of three keeps its pair, since two of three are a majority, whose loss no layout survives.

**Cost.** Such a spare needs the disk for one share. `plan` already asks that of every host.

**Test.** `so_it_is_for_every_count_of_hosts_spares_and_racks_with_any_host_away`, in `crates/protocol/src/placement_tests.rs`.
