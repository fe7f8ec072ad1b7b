# The status lacked a lost leader

**How it showed.** `faults::status::any_machine_with_the_secret_sees_which_hosts_are_away` failed once on a busy machine. Just after the log had told of a take-over, `status --hosts` did not say that the frozen leader was not heard.

**The cause,** by reading. A leader listed the absent hosts only at its beats, and a new one starts with an empty list. A small job can be taken over within one beat.

**The fix.** It lists them at every step, which reads every report anyway. The failure was not reproduced, so no test has been seen to fail without this.
