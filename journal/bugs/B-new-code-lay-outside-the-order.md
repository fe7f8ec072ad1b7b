# New code lay outside the order

**Found by** CI, in `the_order_of_code_keeps_a_small_rank_small`.

**How it showed.** A small rank took 1,816 KiB, where it had taken 1,420.

**Cause.** Fixes had added and renamed functions that ranks run. Those that `crates/cli/code-order.txt` lacks take about a page each.

**Fix.** `scripts/order-code.py` has written the list anew. The rank takes about 1,490 KiB.
