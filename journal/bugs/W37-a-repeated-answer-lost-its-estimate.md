# A repeated answer lost its estimate

**Found by** a model that wrote none of the code, checking a record of clients' requests.

**How it showed.** Under `solve --serve --estimate` with no gradient, a point had its verdict only if nobody had asked for it before.

**Cause.** A client gives stored answers itself, and filtered their errors by its own job file, which lacks the option.

**Fix.** Ranks send the job's settings with their notes.

**Cost.** A few bytes for each client.

**Test.** `a_stored_answer_has_the_errors_that_the_job_asks_for_whatever_its_client_does`.
