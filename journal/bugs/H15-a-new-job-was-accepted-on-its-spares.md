# A new job was accepted on its spares

**Found by** a model that wrote none of the code, testing placement.

**How it showed.** A job that was too large for two workers ran a third of its ranks on the spare, and one loss ended it.

**Cause.** Sharing by free memory counted spares as workers.

**Fix.** It uses only as many spares as workers are away. A job that has been accepted uses the others only where it would otherwise stop, since it must not stop for memory once it has committed.
My first version forgot the spares when it asked whether a host that is away could help. In 4 of 3,000 random schedules, an accepted job then exited with 3 where it should have waited.

**Cost.** Such a new job is refused with 3, and needs fewer `--spares`.

**Tests.** `a_new_job_must_fit_without_its_spares_but_an_accepted_one_uses_them_rather_than_stop`, in `crates/protocol/src/simulation/heirs.rs`.
