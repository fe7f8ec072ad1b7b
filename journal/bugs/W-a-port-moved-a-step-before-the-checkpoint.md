# A port moved a step before the checkpoint

**How it showed.** A solver's folder of `30f970d` lay at a checkpoint. Its port moved a step from behind that checkpoint to before it, and marked it as new. The step was skipped, and the job gave a wrong answer with status 0.

**Cause.** Such a commit counts steps and does not name them. The faithful port of a solver that had this change before its checkpoint makes the same calls.

**Fix.** No rule can take one twin and refuse the other, so both are refused. Every commit of a solver with steps that `30f970d` or an earlier release made now needs `HASHFERRY_TRUST_PORT=1`.
The refusal comes at the first declaration or step, with status 2, and the folder is unchanged.

**What it replaced.** [Two partial checks](N9-a-port-with-a-missing-mark-ran-a-step-twice.md) had tried to ask only where a mistake was possible. One watched how the solver arrived. The other took digests of all state around the single steps after a checkpoint,
and held back cuts meanwhile. They asked for 8 stored folders, and missed this case and an unmarked step that reads a value and then overwrites it. Both are gone.

**What it cost.** All such folders need the variable until they have made a commit. A finished one makes none, and so needs it at each launch. A user who sets it without checking can still get the wrong answer.

**Tests.** `a_stored_folder_that_names_no_steps_goes_on_only_if_its_port_is_vouched_for`, whose first case `6feeafd2` answers wrongly, and `a_port_needs_no_vouching_once_it_has_made_a_commit`. The stored folders of C++ and Python are each refused first, too.

## A second model's check

Ten Python folders of `30f970d` were each launched five times without the user's word. Two launches set the variable to `0` and to `true`. In three, the solver caught the refusal and went on: at the old size, under `--resize`, and with `--accept-loss` too.
All 50 failed, and each folder then resumed to its answer. Nothing was found. The two tests ask for a refusal wherever the five that they replace did.
