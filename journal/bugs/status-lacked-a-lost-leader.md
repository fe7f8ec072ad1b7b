# The status lacked a lost leader

**How it showed.** `faults::status::any_machine_with_the_secret_sees_which_hosts_are_away` failed once on a busy machine. Just after the log had told of a take-over, `status --hosts` did not say that the frozen leader was not heard.

**The cause,** by reading. A leader listed the absent hosts only at its beats, and a new one starts with an empty list. A small job can be taken over within one beat.

**The fix.** A leader that succeeds a silent one lists them at once. The failure was not reproduced, so no test has been seen to fail without this.

**Tried first:** listing them at every step. The simulation `an_outage_is_no_time_waited_for_those_whose_links_come_back_last` then had a needless take-over. That sends more directives, and so draws other delays.
Whether other delays alone can bring that take-over is not traced.
