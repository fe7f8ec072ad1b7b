# A restart without commits gave a result of 0 terms

**Found by** a model that wrote none of the code, checking a record of requests.

**How it showed.** Under `--no-commit`, a served job with no gradient ended with status 0 and 0 terms and pairs, if its ranks had restarted since its last new answer.

**Cause.** The ranks read those counts from their notes. The launcher sends lost notes again only with its next record.

**Fix.** Such a job's last request carries the counts, and is never answered, so every later attempt gets it too. Sending the notes once more at the end would have left a window after that.

**Cost.** One more request.

**Test.** `it_ends_with_the_counts_of_its_last_step_though_its_ranks_have_restarted_since`, in `crates/cli/tests/end_to_end/faults/rebuilds.rs`.
