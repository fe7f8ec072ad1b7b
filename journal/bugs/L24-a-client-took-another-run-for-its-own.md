# A client took another run for its own

**Found by** a model that wrote none of the code, checking a record of clients' requests.

**How it showed.** A served job that grows was interrupted, and another folder was then served at its address. The old client went on there, and spliced its notes into that folder's.
Either no client could read the folder any more, or it gave 0.8879 at its own point and 0.8044 at 1e-12 from there. A take-over also sent a client to a drained host that had been given another circuit.

**Cause.** Nothing bound a client to a run, and the two sides' notes were compared by length.

**Fix.** There are two rules, since a folder that goes back unseen keeps its run's name.

- Each host names its run, and a client [pins](../../crates/protocol/src/serving/pin.rs) the first settled one. Any other run's host counts as absent: its list, its hints and its last words are ignored. Copies that go on without their originals are another run.
- Ranks name their notes by a digest. A client writes only where one side's notes continue the other's, and ranks keep an answer only beside the notes that the client has judged.

**Folders that went back to a snapshot.** This was tried on an ext4 image, with one step in the snapshot and three confirmed. A client that outlives it stores the two lost steps again with its next line, and warns.
If another client has grown the job meanwhile, the old one exits with 75 and changes nothing; 0.3.0 ruined that folder. A snapshot still goes unseen if no such client is left.

**Cost.** Ranks hash each note once, and all notes once after a restart. An order and its report each have up to 26 bytes more. A client no longer follows a job into restored or new folders: it exits with 75 after its `--timeout`.

**Tests.** `simulation::clients::two_runs`, which catches the planted `FollowAnyRun` and `FollowCopies`; `a_client_writes_only_into_notes_that_its_own_continue`; `ranks_keep_no_answer_that_was_judged_by_other_notes`; `a_client_takes_no_other_run_for_its_own`.
