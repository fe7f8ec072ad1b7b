# Three wrong assumptions about Slurm

## Who found them

A model that held the manual and the batch script against Slurm's own manual, and then tried them on Slurm 22.05 with four nodes.

## How they showed, and why

| what happened | cause | fix |
| --- | --- | --- |
| A spare took over from a dead node and answered. Once Slurm marked that node as down, every launcher left with 75. | By default the failure of a node ends the whole allocation. | `--no-kill` for `salloc` or `sbatch`, and also for `srun` |
| One task of an array was signalled, and all three went back in the queue. | One task has the array's own number as its `SLURM_JOB_ID`, and to `scontrol` that means every task. | `${SLURM_ARRAY_JOB_ID}_$SLURM_ARRAY_TASK_ID` |
| Under `sbatch --export=NAME=VALUE`, every launcher asked for a secret. | `srun` inherits that list. | `srun --export=ALL` |

Earlier trials had killed processes, but never told Slurm that a node was gone.

## A wrong guess

With `--no-kill`, a job that finishes without a node was expected to end with 0. Slurm kills the lost node's task, so `srun` gives 137. The script already allowed for that status:
it does not requeue a finished file of points, and another job's next allocation only prints the result.

## What it cost

Nothing while no node fails. A batch job still ends if the node that runs its script fails.

## Tests

`examples/slurm/try-locally.sh` tries all three on a real Slurm. `the_slurm_script_requeues_one_task_of_an_array_and_outlives_a_node` in `crates/cli/tests/end_to_end/launchers.rs` needs none.
