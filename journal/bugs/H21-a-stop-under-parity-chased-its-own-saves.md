# A stop under parity chased its own saves

**Found by** a model that wrote none of the code, testing saves.

**How it showed.** On disks with no room for second copies, a SIGTERM in round 14 ended the job 43 s later, in round 151, after six renewals of the parity. Its last words named round 1.

**Cause.** The stop waited until no parity was due. The ranks worked on and saved again during each renewal, so more always was.

**Fix.** A stop or a drain is content with parity of any save that was cut after it was asked for, and orders no further cut. The last words name that save, and say whether it has parity.

**Cost.** What the ranks compute during that renewal is not saved.

**Test.** `a_stop_costs_one_save_and_its_parity_even_within_a_restart`, in the simulation.
