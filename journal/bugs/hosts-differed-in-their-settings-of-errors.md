# Hosts could differ in their settings of errors

**Found by** a model that wrote none of the code, testing the operator's tools in 0.3.0.

**How it showed.** A joiner that lacked `--estimate`, or a host with another `errors` or `error_terms`, ended the job on every host with `out of step`. If a commit fell first, it held ranks that disagreed, and no later launch at that P could resume it. That befell 48 of 286 drawn jobs under `--commit-every 1`.

**The cause.** Those settings may change between launches, so they are no part of a job's name. But hosts compared only that name. `--within` and `--tolerance` were left out in the same way.

**The fix.** A launch has `settings` beside its name. Hosts compare both when they meet, while folders and clients still go by the name.

A folder that 0.3.0 has already spoilt is not mended. The finder got past it with `--resize` to a larger P. A solver of one's own that gives its ranks' propagators different settings was not tried.

**Test.** `hosts_that_differ_in_their_settings_of_errors_or_of_a_fit_commit_nothing`.

**Cost.** None.
