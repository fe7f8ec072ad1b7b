# A rank that computed got others called deadlocked

**Found by** a model that wrote none of the code, testing the transport.

**How it showed.** A rank that only receives in a layer computed for longer than `--timeout`. Two of its senders were named as deadlocked with each other, or a hub with itself. Each restart met the same, and a sound job exited with 1.

**Cause.** A router sends a rank's frames in order, so one that lacks credit holds up those for all other partners. The rank still shows its first missing receive. The leader took a cycle of such waits for proof, and also any wait for a rank that had finished.

**Fix.** A deadlock needs every rank to have finished, or to have waited for another without a step, for a whole timeout. The waits only word the message, and a wait of a rank for itself is not shown.
A link that opens counts as a step, since ranks may wait for many to open in turn.

**What was not done.** The router could show whose credit it lacks. But then the next wrong wait would be as fatal as these.

**What failed.** The rule alone lost a true deadlock. Under `--commit-every`, a rank that needs no other runs ahead until its agent takes no more cuts. It then waits for no rank, so the job hung unnamed.
Agents now report which cut such a rank waits for, and that counts as a wait for the rank that has not reached it.

**Cost.** A true deadlock is named a timeout after the last rank has blocked, and not while any rank computes or waits inside MPI.

**Tests.** `crates/cli/tests/end_to_end/faults/deadlocks.rs` draws layers whose receiver is first late and then deserts. `crates/protocol/src/blame_tests.rs` draws waits, and asserts the very beat of the verdict.
The first passed without the fix for as long as it drew the late rank too. With rank 1 as the late one, its hub fails under the old rule.
