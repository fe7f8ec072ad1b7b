# Damage to a piped deck's copy changed the answer

**Fixed.**

**Found by** a model that wrote none of the code, checking what the code assumes of disks.

**How it showed.** A byte changed in the temporary copy, rank 0 restarted before the first commit, and the job answered for the damaged deck.

**Cause.** The copy had no checksum, and its length was the file's.

**Fix.** Each page has a checksum that covers its number. The length is kept in the descriptor's position, so a write that was lost shows too. The job then exits with 75.

**Cost.** Each page is hashed twice more.

**Test.** `a_spool_gives_what_it_took_or_an_error`, which is seeded.
