# `status` told of the wrong commit

**Found by** models that wrote none of the code, testing restores, resizes and power cuts.

**How it showed, and why.**

| symptom | cause | fix |
| --- | --- | --- |
| After a power cut, "holds no job", and a resume was refused for too little disk. | `status.json` was empty, so the folder's own size counted as others' data. | The ledgers stand in for that file. |
| No commit while a launch waits. The old round after a resize. The new P after a failed one. | The ledgers were asked only for a stopped job, and their largest round won, whatever its epoch and P. | The newest record gives round and P, unless an attempt has run on. |
| `running` without a majority, on shared storage. | Only a leader with a majority wrote. | One that has been in an attempt writes too. Readers already prefer a newer epoch. |
| `running`, and an old commit, while the leader was frozen. The independent check found this one. | Only the leader wrote, once a second. | A host that names a silent leader writes that down. The ledgers' last report of the same attempt counts too. |
| A refused launch left its own P and state. | It wrote while it waited for the other hosts. | It puts the old file back. |
| A saved count was shown as a commit. | Nothing told them apart. | The field `is_count`. |

**Cost.** `status` reads every ledger of a running job too.

**Tests.** Those that begin with `status_` in `crates/cli/tests/end_to_end/platform/folders.rs`.
