# The list lost names

**Fixed.**

**Found by** a model that wrote none of the code, testing the operator's tools, and by another that followed its leads.

**How it showed.** After any `--accept-changes`, another deck on standard input got the first one's answer. So did a deck that had been away at an accepted launch, and a module that one launch had named with `--output`.

**Cause.** Each option dropped entries, and counted on the ranks to bring them back. A skipped step brings nothing back.

**Fix.** No option drops a file. One that is gone gets a value which no file equals. One that `--output` excuses is marked, and a launch without the option is refused until the file is accepted.
An accepted launch reads standard input as far as the commit had. A folder whose `accepted` lacks standard input is held to the commit's again.

The file `accepted` stays. An empty cut at the end of every accepted launch would replace it, but that changes when jobs commit, and old files must be read anyway.

**Cost.** None in time.

**Tests.** `status_0_means_that_every_listed_input_was_equal_or_accepted` draws edits, options, resizes and take-overs on three hosts, against a plain map. It fails on a needless refusal too. `LIST_SEEDS` runs more of it.
