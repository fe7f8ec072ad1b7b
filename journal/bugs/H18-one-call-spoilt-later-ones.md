# One call spoilt later ones

**Found by** models that wrote none of the code, testing the connectors and following the manual.

| how it showed | cause | fix |
| --- | --- | --- |
| After a NaN, later calls were refused | The line was no JSON, and passed for a bad step | It is refused before it is sent |
| A refusal was raised again at `close`, and first as a plain `ValueError` | The launcher's exit status repeats it | It is raised once, as an `InputError` that is also a `ValueError` |
| An Estimator with a `dir` refused another width | Its jobs shared the folder | Each has one within it |
| A wide Estimator kept its dead job | Only one of two paths closed it | `run` does, whatever the error |
| After Ctrl-C, the next call waited for 32 values | So many lines are sent ahead, to fill passes | Other circuits share no pass, so two are |
| An interrupt at the start left the ranks running | Nothing owned the pipes for a moment | They have an owner before they are opened |
| After `pip install --target`, no job started | pip moves the command after it has recorded its place | It is looked for beside the package first |

**Weighed and dropped.** Closing the Estimator's job at Ctrl-C. That leaves a state folder and a warning each time.

**Cost.** After a refused call, `summary` may be `None`.

**Tests.** `python/tests/test_later_calls.py`.
