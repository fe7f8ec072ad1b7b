# Narrowed tests, and three needless stops

**Fixed.**

**Found by** models that read the changes since `396046d6`.

| how it showed | cause and fix | test |
| --- | --- | --- |
| An overlong result ended with "a message is too long". | Its refusal and its test had gone when the limit rose. Both are back, at 1,000 MiB. | `json_has_a_result_that_is_no_text_and_*` |
| An heir that lacked rank 0's preloaded library ended the job with 2, where `396046d6` waited for the lost host. | A newer rule came first, and the test had been changed to avoid it. The heir waits again. | `a_host_that_lacks_a_ranks_library_*`, in both ways |
| The Slurm script gave up if an allocation was signalled before its first commit. | It took every allocation for a whole one. It now requeues if over five minutes were left. | `the_slurm_script_takes_only_*` |
| A state folder or a log inside an `--input` folder stopped the job. | They passed for inputs. The launch now leaves out its own. | `an_input_folder_may_hold_*` |

Three more cases had been dropped, and pass again: a line that is too large for host 0, a preloaded library in `so_it_is_in_a_take_over`, and a new job of three machines whose first ranks keep dying. That job used to give up, and now finishes.
The drawn test of lists allows status 75 only for heirs that lack the library and accept no change.

Two tests stay changed: `Checkouts`, and `hosts_are_compared_on_libraries_*`. They let rank 0 start without a library that it had preloaded, which is [a wrong answer](W20-a-resume-could-start-with-other-code.md).

**Cost.** None.
