# A kept refusal outlived its cause

**Found by** a model that wrote none of the code, testing files of points in tight budgets.

**How it showed.** A line outgrew the budget of host 1, which was smaller than that of host 0. Once host 1 had enough, each launch still repeated the refusal and exited with 1.

**Cause.** A kept refusal held until the budget grew, and only host 0's budget was compared.

**Fix.** Before an attempt's first request, the ranks tell the launcher their least budget and the sum of all. A refusal is kept with both, and holds until either grows, or
`--commit-every` is left out. The least alone would miss a host that was short although another had less. A share of a machine's free memory counts as grown only by over 1/32.

**Cost.** One reduction in each attempt that serves.

**Tests.** `a_kept_refusal_goes_once_any_host_has_more_memory` in `crates/cli/tests/end_to_end/memory/lines.rs`, and one in `crates/cli/src/commands/points/kept.rs`.
