# `status` missed how a job had ended, and the log that it had resumed

**Found by** models that wrote none of the code, testing faults and the operator's tools.

| how it showed | cause | fix |
| --- | --- | --- |
| On a full disk, `status` showed an old state. | The file's draft had no room. | The old file is then written over. |
| A finished job was `running` beside a frozen host. | Any held folder counted. | Claims that stay untouched for three beats do not. `status` waits that long. |
| On a host that was left out, a finished job was `stopped`. | Its ledger lacked the last epoch, so the file passed for one from after a restored backup. | The file says what its own ledger had promised. |
| A resize that made no commit was `finished` at the new P. | Only other states were held against the ledger. | This one is too. |
| A resume from round 0 logged `started`. | The round stood for whether there was a commit. | The leader says so. |

**Tests.** `crates/cli/tests/end_to_end/faults/status.rs`, and for the last, `ranks_save_again_what_an_only_copy_has_lost` in `cleaners.rs`.
