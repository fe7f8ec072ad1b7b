# The tracer followed paths itself

**Found by** models that wrote none of the code, testing solvers, containers and odd paths.

**How it showed.** An edited deck resumed with status 0 if the solver reached it by an absolute link in a container, or by a path through `/proc` such as `/proc/self/fd/N/deck`.

**Cause.** The tracer sought the file before the call, from its own root, and passed over what it did not find.

**Fix.** It reads the file through the descriptor that the kernel has returned. Where it or the agent must follow a path, absolute links start from the rank's root. Looks, listings and links in a container are asked again in that container; before, they were asked on the host.
A 32-bit program is refused, and `io_uring` is turned off, since neither's opens can be seen.

**Tests.** `test_a_path_is_followed_as_the_ranks_container_has_it`, the cases with `/proc` in `test_a_change_to_what_a_finished_step_has_used_is_refused`, `test_a_32_bit_program_is_refused` and `test_no_file_is_opened_through_a_ring`.

**Cost.** A second stop for each open, and in a container a `readlink` for each step of a path.
